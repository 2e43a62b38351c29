package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// tombstoneReaderCount bounds the concurrent requests to the backup store.
	tombstoneReaderCount = 64
	// diskCheckTimeout outlasts the time in which a starting node asks its peers and witnesses about its disk.
	diskCheckTimeout = 10 * time.Second
	// lostRecoveryVersionGap, 407 days of versions, covers earlier recoveries of 2,048 ranges, each of which has advanced the version clock.
	lostRecoveryVersionGap kv.Version = 1 << 45
	// maxClockOriginError bounds how far nodeRecord.VersionClockOrigin is late, and so how often it is written.
	maxClockOriginError = 10 * time.Minute
	// minWallClockYear excludes a wall clock that has not been set, whose origin would be kept as the earliest.
	minWallClockYear = 2026
)

// GetVersionClock implements membership.VersionClock.
func (n *node) GetVersionClock() kv.Version { return n.server.GetVersionClock() }

// ObserveVersionClock implements membership.VersionClock.
func (n *node) ObserveVersionClock(version kv.Version) {
	n.server.ObserveVersionClock(version)
	if time.Now().Year() < minWallClockYear {
		return
	}
	origin := time.Now().Round(0).Add(-time.Duration(n.server.GetVersionClock()) * time.Microsecond)
	if stored := n.getRecord().VersionClockOrigin; !stored.IsZero() && stored.Sub(origin) < maxClockOriginError {
		return
	}
	if err := n.updateRecord(func(record *nodeRecord) error {
		record.VersionClockOrigin = origin
		return nil
	}); err != nil {
		n.logger.Error("cannot store the origin of the version clock", "error", err)
	}
}

// estimateVersionClock includes the time for which the node was down, which no peer may be left to tell.
func (n *node) estimateVersionClock() kv.Version {
	if origin := n.getRecord().VersionClockOrigin; !origin.IsZero() {
		return kv.Version(max(0, time.Since(origin).Microseconds()))
	}
	return 0
}

// awaitResult returns what start passes to its callback, unless ctx ends first.
func awaitResult[T any](ctx context.Context, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	start(func(value T) { results <- value })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

func (n *node) handleListSurvivors(ctx context.Context, span keys.Span) ([]control.ReplicaReport, error) {
	reports, err := n.handleListReplicas(ctx, span)
	if err != nil {
		return nil, err
	}
	ends, err := awaitResult(ctx, n.store.ListLogEnds)
	for index, report := range reports {
		end := ends[report.Descriptor.RangeID]
		reports[index].LastLogTerm, reports[index].LastLogIndex = end.Term, end.Index
	}
	return reports, err
}

func (n *node) handleRecover(ctx context.Context, request control.RecoveryRequest) ([]keys.Span, error) {
	descriptor := request.Descriptor
	for deadline := time.Now().Add(diskCheckTimeout); !n.store.IsServing(); {
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("node %d has the most advanced replica, but its disk may be an old copy; "+
				"start its peers, or follow the advice in its log", n.id)
		} else if err := clock.SystemRuntime.Sleep(ctx, checkPollInterval); err != nil {
			return nil, err
		}
	}
	statuses, err := n.findDeletedDatabases(ctx, descriptor)
	if errors.Is(err, backup.ErrUnknownStore) {
		return nil, fmt.Errorf("node %d: %w", n.id, err)
	} else if err != nil {
		return nil, n.makeStoreError("read the tombstones of deleted databases", err)
	}
	isDeleted, err := selectOwnDeletions(statuses, n.getRecord().Identity.ClusterID)
	if err != nil {
		return nil, err
	}
	if err := n.markBackupGaps(ctx, request); err != nil {
		return nil, err
	}
	versionClock, wallTime := n.estimateVersionClock(), time.Now()
	if request.FollowsLostRecovery {
		versionClock = max(versionClock, n.GetVersionClock()) + lostRecoveryVersionGap
	}
	makeCommand, err := n.prepareRecovery(ctx, descriptor.Span, concurrency.ForcedRecovery{
		EstimatedVersionClock: versionClock, IsDeleted: isDeleted, SystemSequenceIDs: []uint32{nodeSequence.ID, rangeSequence.ID},
		IndexIDCounter: n.config.IndexIDCounter, WallTime: wallTime,
	})
	if err != nil {
		return nil, err
	}
	recovery := replica.Recovery{
		Descriptor: descriptor, OtherDescriptors: request.OtherDescriptors, RoutedDescriptors: request.RoutedDescriptors,
		AbsentNodeIDs: request.AbsentNodeIDs, WallTime: wallTime, MakeCommand: makeCommand, MeasureSpan: n.server.MeasureSpan,
	}
	type result struct {
		spans []keys.Span
		err   error
	}
	recovered, err := awaitResult(ctx, func(done func(result)) {
		n.store.RecoverRange(recovery, func(spans []keys.Span, err error) {
			if err == nil && request.FollowsLostRecovery {
				// The next ranges continue from the clock, which only a home range advances by itself.
				n.server.ObserveVersionClock(versionClock)
			}
			done(result{spans, err})
		})
	})
	return recovered.spans, errors.Join(err, recovered.err)
}

// prepareRecovery chooses a version above those of the recoveries in the backup store, whose nodes may be lost, and adds this one to them.
func (n *node) prepareRecovery(ctx context.Context, span keys.Span, recovery concurrency.ForcedRecovery) (replica.MakeRecoveryCommand, error) {
	store := n.getBackupStore()
	if store == nil {
		_, makeCommand, err := n.server.PrepareRecovery(recovery)
		return makeCommand, err
	}
	earlierRecoveries, err := store.ListRangeRecoveries(ctx)
	if err != nil {
		return nil, n.makeStoreError("list the earlier recoveries", err)
	}
	for _, earlier := range earlierRecoveries {
		recovery.EstimatedVersionClock = max(recovery.EstimatedVersionClock, extrapolateVersion(earlier, recovery.WallTime))
	}
	version, makeCommand, err := n.server.PrepareRecovery(recovery)
	if err != nil {
		return nil, err
	}
	completeUntil, err := n.server.FindLastUploadStart(span)
	if err != nil {
		return nil, err
	}
	record := backup.RangeRecovery{Version: version, Time: recovery.WallTime.UnixMicro(), CompleteUntil: completeUntil}
	if err := store.RecordRangeRecovery(ctx, record); err != nil {
		return nil, n.makeStoreError("record the recovery", err)
	}
	return makeCommand, nil
}

// extrapolateVersion returns the version clock that the node of an earlier recovery would have at wallTime, and at least its version.
func extrapolateVersion(earlier backup.RangeRecovery, wallTime time.Time) kv.Version {
	if time.UnixMicro(earlier.Time).Year() < minWallClockYear {
		return earlier.Version
	}
	return earlier.Version + kv.Version(max(0, wallTime.UnixMicro()-earlier.Time))
}

// getBackupStore returns the cluster's part of the backup store, or nil.
func (n *node) getBackupStore() *backup.Store {
	if n.config.Backup.Store == nil {
		return nil
	}
	return n.config.Backup.Store.SelectCluster(n.getRecord().Identity.ClusterID)
}

func (n *node) makeStoreError(action string, cause error) error {
	return fmt.Errorf("node %d cannot %s; repair its access to the backup store, or, if that store is lost, "+
		"restart it without --backup-url, which returns the databases whose deletion it has missed; then repeat the command: %w", n.id, action, cause)
}

// selectOwnDeletions fails if only the operator can tell whether a tombstone is this cluster's.
func selectOwnDeletions(statuses map[concurrency.DatabaseKey]backup.DeletionStatus, clusterID string) (map[concurrency.DatabaseKey]bool, error) {
	isDeleted := map[concurrency.DatabaseKey]bool{}
	var ambiguousNames []string
	for database, status := range statuses {
		isDeleted[database] = status == backup.DeletedByCluster
		if status == backup.DeletedByUnknownCluster {
			ambiguousNames = append(ambiguousNames, fmt.Sprintf("%s.%d", database.Name, database.ID))
		}
	}
	if len(ambiguousNames) > 0 {
		slices.Sort(ambiguousNames)
		return nil, fmt.Errorf("the tombstones %v in deleted/ of the backup store name no cluster; rename each with the suffix .%s if this cluster "+
			"has deleted that database, or with the suffix .unknown to keep it, and repeat the command", ambiguousNames, clusterID)
	}
	return isDeleted, nil
}

// findDeletedDatabases returns the databases of a local replica that have a tombstone in the backup store.
func (n *node) findDeletedDatabases(ctx context.Context, descriptor *kv.RangeDescriptor) (map[concurrency.DatabaseKey]backup.DeletionStatus, error) {
	store := n.getBackupStore()
	if store == nil {
		return nil, nil
	}
	storeIDs, err := collectRecoverable(ctx, n, descriptor.RangeID, keys.UsageSpace, concurrency.DecodeStoreID)
	if err != nil {
		return nil, err
	}
	delete(storeIDs, 0)
	if err := store.RequireIdentity(ctx, slices.Collect(maps.Keys(storeIDs))); err != nil {
		return nil, err
	}
	return n.findTombstones(ctx, store, descriptor.RangeID)
}

// findTombstones is findDeletedDatabases for a store that is known to be this cluster's.
func (n *node) findTombstones(ctx context.Context, store *backup.Store, rangeID kv.RangeID) (map[concurrency.DatabaseKey]backup.DeletionStatus, error) {
	candidates, err := collectRecoverable(ctx, n, rangeID, keys.HeaderSpace, concurrency.DecodeDatabaseKey)
	if err != nil {
		return nil, err
	}
	findLastUploadTime := sync.OnceValues(func() (int64, error) { return n.findLastUploadTime(ctx, rangeID) })
	var mutex sync.Mutex
	statuses := map[concurrency.DatabaseKey]backup.DeletionStatus{}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(tombstoneReaderCount)
	for database := range candidates {
		group.Go(func() error {
			status, err := store.LoadDeletionStatus(groupContext, database.Name, database.ID, findLastUploadTime)
			mutex.Lock()
			defer mutex.Unlock()
			if status != backup.NotDeleted {
				statuses[database] = status
			}
			return err
		})
	}
	err = group.Wait()
	return statuses, err
}

// findLastUploadTime returns the highest message.Extent.LastTime in a local replica.
func (n *node) findLastUploadTime(ctx context.Context, rangeID kv.RangeID) (int64, error) {
	var lastTime int64
	scanError, err := awaitResult(ctx, func(done func(error)) {
		n.store.VisitRecoverablePairs(rangeID, keys.ExtentSpace, func(_, value []byte) { lastTime = max(lastTime, concurrency.DecodeExtentTime(value)) }, done)
	})
	if err != nil {
		return 0, err
	}
	return lastTime, scanError
}

// collectRecoverable returns the results of decode for what a recovery of a range can leave in space.
func collectRecoverable[T comparable](
	ctx context.Context, n *node, rangeID kv.RangeID, space keys.Space, decode func(prefix, value []byte) (T, error),
) (map[T]bool, error) {
	collected := map[T]bool{}
	var decodeError error
	scanError, err := awaitResult(ctx, func(done func(error)) {
		n.store.VisitRecoverablePairs(rangeID, space, func(prefix, value []byte) {
			decoded, err := decode(prefix, value)
			collected[decoded], decodeError = true, errors.Join(decodeError, err)
		}, done)
	})
	if err != nil {
		return nil, err
	}
	return collected, errors.Join(scanError, decodeError)
}
