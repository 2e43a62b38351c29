package backup

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// rangeRecoveryNameFormat names an empty object in rollbacks/ by the fields of a RangeRecovery.
const rangeRecoveryNameFormat = "recovery.%d.%d.%d"

// RangeRecovery is the store's record of a forced recovery, which outlasts the node that has made it. Times are Unix microseconds.
type RangeRecovery struct {
	// Version is the one at which the range continues at Time.
	Version kv.Version
	Time    int64
	// CompleteUntil is a time up to which the surviving replica had every commit.
	CompleteUntil int64
}

// RecordRangeRecovery precedes the recovery. The record of one that then fails only raises the versions of later ones.
func (s *Store) RecordRangeRecovery(ctx context.Context, recovery RangeRecovery) error {
	return s.writeMarker(ctx, s.makeRollbackPrefix()+fmt.Sprintf(rangeRecoveryNameFormat, recovery.Version, recovery.Time, recovery.CompleteUntil))
}

// ListRangeRecoveries returns the arguments of RecordRangeRecovery, in any order.
func (s *Store) ListRangeRecoveries(ctx context.Context) (recoveries []RangeRecovery, err error) {
	err = s.visitNames(ctx, s.makeRollbackPrefix(), func(listed listedKey) bool {
		var recovery RangeRecovery
		if _, err := fmt.Sscanf(listed.name, rangeRecoveryNameFormat, &recovery.Version, &recovery.Time, &recovery.CompleteUntil); err == nil {
			recoveries = append(recoveries, recovery)
		}
		return true
	})
	return recoveries, err
}

// getLastRecoveryVersion includes a forced recovery that ran without the store. It is zero before clusterconfig.TombstoneRecoveryVersion.
func (s *Store) getLastRecoveryVersion() kv.Version {
	if !s.recordsRecoveryOfTombstones() {
		return 0
	}
	return clusterconfig.RecoveryKey.Get(s.cluster.source.Cache.GetSettings().Merge(s.cluster.fetched.GetSettings())).Version
}

func (s *Store) recordsRecoveryOfTombstones() bool {
	return s.cluster != nil && s.cluster.source.Cache.IsActive(clusterconfig.TombstoneRecoveryVersion)
}

// refreshLastRecovery fetches the settings. A storage node learns of a recovery before that takes effect, but a query node only at its
// next poll. An unavailable system range is an error only if the store has a recovery above getLastRecoveryVersion.
func (s *Store) refreshLastRecovery(ctx context.Context) error {
	if !s.recordsRecoveryOfTombstones() {
		return nil
	}
	fetchContext, cancel := context.WithTimeout(ctx, maxAnswerDelay)
	defer cancel()
	if _, err := s.cluster.FetchSetting(fetchContext); err == nil {
		return nil
	}
	recoveries, err := s.ListRangeRecoveries(ctx)
	knownVersion := s.getLastRecoveryVersion()
	if err != nil || !slices.ContainsFunc(recoveries, func(recovery RangeRecovery) bool { return recovery.Version > knownVersion }) {
		return err
	} else if _, err := s.cluster.FetchSetting(ctx); err != nil {
		return fmt.Errorf("read the last recovery from the system range: %w", err)
	}
	return nil
}

// checkNoLostCommits returns kv.ErrHistoryGap if a forced recovery may have lost commits before target, which lies between the
// successive extents last and next. The index has lost their extents too, so next is an image whose gap starts only at the recovery.
func (s *Store) checkNoLostCommits(ctx context.Context, last, next message.Extent, target position) error {
	if !next.IsBase || next.From == next.To || target.time <= last.LastTime || target.time >= next.FirstTime {
		return nil
	}
	recoveries, err := s.ListRangeRecoveries(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
	}
	for _, recovery := range recoveries {
		if recovery.Time == next.FirstTime && target.time > recovery.CompleteUntil {
			return fmt.Errorf("%w: from %s to %s, in which `range recover` may have lost commits; `backup restore --timestamp` into another cluster "+
				"returns those that were uploaded", kv.ErrHistoryGap, formatTime(max(last.LastTime, recovery.CompleteUntil)), formatTime(next.LastTime))
		}
	}
	return nil
}

// listRecentGaps returns the images of index, which is not empty, that end a gap in the restore window. If the store has an extent that
// starts at maxFrom beyond index, it adds the version interval of the image that each forced recovery in the window may yet cause.
func (c *Config) listRecentGaps(ctx context.Context, index []message.Extent, maxFrom kv.Version) (gaps []message.Extent, _ error) {
	windowStart, cursor := c.getWindowStart(), index[len(index)-1].To
	for _, extent := range index {
		if extent.IsBase && extent.FirstTime < extent.LastTime && extent.LastTime > windowStart {
			gaps = append(gaps, extent)
		}
	}
	if maxFrom < cursor {
		return gaps, nil
	}
	recoveries, err := c.Store.ListRangeRecoveries(ctx)
	for _, recovery := range recoveries {
		if recovery.Time > windowStart {
			gaps = append(gaps, message.Extent{From: cursor, To: recovery.Version})
		}
	}
	return gaps, err
}

// makeLostNodePrefix is followed by a recovery's version in the name of an empty object.
func (s *Store) makeLostNodePrefix(nodeID kv.NodeID) string {
	return fmt.Sprintf("%slost/%d/", s.makeRollbackPrefix(), nodeID)
}

// RecordLostNodes records that the recovery with version has declared nodeIDs lost. It needs clusterconfig.RecoveryFenceVersion.
func (s *Store) RecordLostNodes(ctx context.Context, version kv.Version, nodeIDs []kv.NodeID) error {
	for _, nodeID := range nodeIDs {
		if err := s.writeMarker(ctx, fmt.Sprint(s.makeLostNodePrefix(nodeID), uint64(version))); err != nil {
			return err
		}
	}
	return nil
}

// LoadLostVersion returns the version of the last recovery that has declared a node lost, or zero.
func (s *Store) LoadLostVersion(ctx context.Context, nodeID kv.NodeID) (lostVersion kv.Version, err error) {
	err = s.visitNames(ctx, s.makeLostNodePrefix(nodeID), func(listed listedKey) bool {
		version, _ := strconv.ParseInt(listed.name, 10, 64)
		lostVersion = max(lostVersion, kv.Version(version))
		return true
	})
	return lostVersion, err
}
