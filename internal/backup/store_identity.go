package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/control"
)

const (
	// maxConfirmationAge lets the deletions of a burst share one confirmation.
	maxConfirmationAge = time.Second
	// An identity is its creation time in Unix milliseconds, followed by storeIDNonceBitCount random bits. One of storage
	// format 2 is 32 random bits.
	storeIDNonceBitCount = 20
	// rangeReplicaCount is the smallest number of nodes that can hold all replicas of a range.
	rangeReplicaCount = 3
)

var errOtherStore = errors.New("the storage nodes do not confirm that this node has their backup store; check its --backup-url, and that a directory is mounted")

var errNoWitness = errors.New("no other storage node can confirm the backup store now; retry when they are live and reach it")

func (s *Store) makeIdentityPrefix() string { return s.clusterPrefix + "identity/" }

func (s *Store) listStoreIDs(ctx context.Context) (ids []uint64, err error) {
	err = s.visitNames(ctx, s.makeIdentityPrefix(), func(listed listedKey) bool {
		if id, err := strconv.ParseUint(listed.name, 10, 64); err == nil {
			ids = append(ids, id)
		}
		return true
	})
	return ids, err
}

// getIdentityTime returns the creation time of storeID in Unix microseconds, or zero for storage format 2.
func getIdentityTime(storeID uint64) int64 {
	if storeID <= math.MaxUint32 {
		return 0
	}
	return time.UnixMilli(int64(storeID >> storeIDNonceBitCount)).UnixMicro()
}

// selectCurrentIDs removes the identities that were not added concurrently with the newest, and so were copied from a former store.
func selectCurrentIDs(ids []uint64) []uint64 {
	if len(ids) == 0 {
		return nil
	}
	minTime := getIdentityTime(slices.Max(ids)) - probeTimeout.Microseconds()
	return slices.DeleteFunc(ids, func(id uint64) bool { return getIdentityTime(id) < minTime })
}

// loadIdentityTime returns the time of the oldest current identity, or zero. An extent with an older one is from a former store.
func (s *Store) loadIdentityTime(ctx context.Context) (int64, error) {
	ids, err := s.listStoreIDs(ctx)
	if err != nil || len(ids) == 0 {
		return 0, err
	}
	return getIdentityTime(slices.Min(selectCurrentIDs(ids))), nil
}

// loadStoreIDs returns the current identities of the store, at least one. Nodes that find none at the same time each add one.
func (s *Store) loadStoreIDs(ctx context.Context, now int64) ([]uint64, error) {
	ids, err := s.listStoreIDs(ctx)
	if err != nil || len(ids) > 0 {
		return selectCurrentIDs(ids), err
	}
	id := uint64(time.UnixMicro(now).UnixMilli())<<storeIDNonceBitCount | uint64(generateNonce())%(1<<storeIDNonceBitCount)
	return []uint64{id}, s.writeMarker(ctx, s.makeIdentityPrefix()+strconv.FormatUint(id, 10))
}

// deleteStoreIDs makes the cluster upload every database and tombstone again.
func (s *Store) deleteStoreIDs(ctx context.Context, ids []uint64) error {
	for _, id := range ids {
		if err := s.deleteKey(ctx, s.makeIdentityPrefix()+strconv.FormatUint(id, 10)); ignoreMissingObject(err) != nil {
			return err
		}
	}
	return nil
}

// checkIdentity follows a write. It fails if the store has been emptied or unmounted since it had the identity id.
func (s *Store) checkIdentity(ctx context.Context, id uint64) error {
	if _, err := s.getSize(ctx, s.makeIdentityPrefix()+strconv.FormatUint(id, 10)); err != nil {
		return fmt.Errorf("read the identity of the backup store: %w", err)
	}
	return nil
}

// storeIdentity keeps a node from using another store than the cluster's, such as an empty mount point. To one node, that
// looks like a store that was emptied or replaced. So a new identity counts once most storage nodes see it too.
type storeIdentity struct {
	config *Config
	// isStorageNode gives this node a vote.
	isStorageNode bool
	// lastIDs is the last result of the store, and confirmedIDs the last that another node has confirmed.
	lastIDs, confirmedIDs atomic.Pointer[[]uint64]
	// confirmationTime is that of confirmedIDs.
	confirmationTime atomic.Int64
}

func hasCommonID(left, right []uint64) bool {
	return slices.ContainsFunc(left, func(id uint64) bool { return slices.Contains(right, id) })
}

// getLastIDs returns nil until the store has answered.
func (i *storeIdentity) getLastIDs() []uint64 {
	if last := i.lastIDs.Load(); last != nil {
		return *last
	}
	return nil
}

// loadIDs returns the current identities of the cluster's store.
func (i *storeIdentity) loadIDs(ctx context.Context) ([]uint64, error) {
	storeContext, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	ids, err := i.config.Store.loadStoreIDs(storeContext, i.config.getTime())
	if err != nil {
		return nil, err
	}
	i.lastIDs.Store(&ids)
	return ids, i.confirmIDs(ctx, ids)
}

// confirmIDs makes no request for an identity that is confirmed.
func (i *storeIdentity) confirmIDs(ctx context.Context, ids []uint64) error {
	if confirmed := i.confirmedIDs.Load(); confirmed != nil && hasCommonID(*confirmed, ids) {
		return nil
	}
	return i.askWitnesses(ctx, ids)
}

// reconfirmIDs precedes a tombstone. During a rolling change of the store, the other nodes may have uploaded the database to the next one.
func (i *storeIdentity) reconfirmIDs(ctx context.Context, ids []uint64) error {
	if i.config.getTime()-i.confirmationTime.Load() < maxConfirmationAge.Microseconds() {
		return i.confirmIDs(ctx, ids)
	}
	return i.askWitnesses(ctx, ids)
}

// checkConfirmation revokes the confirmation at the end of a rolling change, once other nodes can take over all uploads:
// one other store has most witnesses, and a replica of every range.
func (i *storeIdentity) checkConfirmation(ctx context.Context) {
	confirmed := i.confirmedIDs.Load()
	if confirmed == nil {
		return
	}
	reports := i.config.AskWitnesses(ctx, control.StoreQuery{UsesCachedIDs: true})
	majorityIndex := slices.IndexFunc(reports, func(report control.StoreReport) bool {
		return countReportsOfStore(reports, report.StoreIDs) > 1+countReportsOfStore(reports, *confirmed)
	})
	if majorityIndex < 0 {
		return
	}
	allReports := i.config.AskWitnesses(ctx, control.StoreQuery{UsesCachedIDs: true, AsksAllMembers: true})
	if remainingNodeCount := 1 + len(allReports) - countReportsOfStore(allReports, reports[majorityIndex].StoreIDs); remainingNodeCount < rangeReplicaCount {
		i.confirmedIDs.CompareAndSwap(confirmed, nil)
	}
}

func countReportsOfStore(reports []control.StoreReport, ids []uint64) (count int) {
	for _, report := range reports {
		if hasCommonID(report.StoreIDs, ids) {
			count++
		}
	}
	return count
}

// askWitnesses succeeds without another node, and then confirms nothing.
func (i *storeIdentity) askWitnesses(ctx context.Context, ids []uint64) error {
	reports := i.config.AskWitnesses(ctx, control.StoreQuery{})
	if len(reports) == 0 {
		return nil
	}
	agreeingCount, disagreeingCount := 0, 0
	for _, report := range reports {
		if hasCommonID(report.StoreIDs, ids) {
			agreeingCount++
		} else if report.IsReachable || len(report.StoreIDs) > 0 {
			disagreeingCount++
		}
	}
	if agreeingCount == 0 || agreeingCount < disagreeingCount || agreeingCount == disagreeingCount && !i.isStorageNode {
		if disagreeingCount == 0 {
			return errNoWitness
		}
		// Only tombstones stop. checkConfirmation stops the uploads, once other nodes can take them over.
		i.confirmationTime.Store(0)
		return errOtherStore
	}
	i.confirmedIDs.Store(&ids)
	i.confirmationTime.Store(i.config.getTime())
	return nil
}
