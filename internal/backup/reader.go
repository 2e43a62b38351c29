package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// probeTimeout bounds a request to the store that an admin request waits for, and that transfers nothing.
	probeTimeout = 10 * time.Second
	// A flush polls the home range with a delay that grows to maxFlushPollDelay. It may need a large base image.
	maxFlushPollDelay, flushTimeout = 20 * time.Millisecond, 5 * time.Minute
	// pollsPerProbe is the period at which a flush checks that the store is reachable.
	pollsPerProbe = 50
)

var errIncompleteStore = errors.New("the backup store lacks an object")

// Reader returns past states of the databases of a running cluster. It is safe for concurrent use.
type Reader struct {
	config  *Config
	replays *replayLimiter
}

// NewReader makes no request.
func NewReader(config Config) *Reader {
	return &Reader{config: config.applyDefaults(), replays: newReplayLimiter()}
}

// ReadVersion returns a database's state at version, which is in the restore window or is that of a snapshot.
func (r *Reader) ReadVersion(ctx context.Context, name string, databaseID, version kv.Version) (kv.State, error) {
	return r.readState(ctx, databaseKey{name: name, id: databaseID}, makeVersionPosition(version))
}

// ReadTime returns a database's state at a time in the restore window. A future time gives the current state.
func (r *Reader) ReadTime(ctx context.Context, name string, databaseID kv.Version, at time.Time) (kv.State, error) {
	if at.UnixMicro() < r.config.getWindowStart() {
		return nil, fmt.Errorf("%w: the restore window is %v", kv.ErrBeforeHistory, r.config.getWindow())
	}
	return r.readState(ctx, databaseKey{name: name, id: databaseID}, position{version: latestPosition.version, time: at.UnixMicro()})
}

// Flush returns once the store has the state of a database with every commit that was acknowledged before the call.
func (r *Reader) Flush(ctx context.Context, name string, databaseID kv.Version) error {
	database := databaseKey{name: name, id: databaseID}
	err := r.flushState(ctx, database, latestPosition.version, latestPosition)
	if errors.Is(err, errIncompleteStore) {
		// The second attempt finds a new base image.
		err = r.flushState(ctx, database, latestPosition.version, latestPosition)
	}
	if errors.Is(err, errIncompleteStore) {
		return fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
	}
	return err
}

// FlushVersion returns once the current store has every commit of a database up to version.
func (r *Reader) FlushVersion(ctx context.Context, name string, databaseID, version kv.Version) error {
	_, err := r.flushVersion(ctx, databaseKey{name: name, id: databaseID}, version)
	return err
}

// flushVersion returns the identities of a store that has got the database's last base image.
func (r *Reader) flushVersion(ctx context.Context, database databaseKey, version kv.Version) (storeIDs []uint64, err error) {
	list := &message.ListExtents{DatabaseID: database.id, FlushVersion: version}
	if list.StoreIDs, err = r.probeStore(ctx); err != nil {
		return nil, err
	}
	_, err = r.listExtents(ctx, database.name, list)
	return list.StoreIDs, err
}

// FlushSnapshot returns once the store has the snapshot of version, with its state. It returns kv.ErrHistoryGap or
// kv.ErrBeforeHistory if the store will never have that state.
func (r *Reader) FlushSnapshot(ctx context.Context, name string, databaseID, version kv.Version) error {
	// The change that records a snapshot follows its state.
	err := r.flushState(ctx, databaseKey{name: name, id: databaseID}, version+1, makeVersionPosition(version))
	if errors.Is(err, errIncompleteStore) {
		return fmt.Errorf("%w: %w", kv.ErrHistoryGap, err)
	}
	return err
}

// flushState flushes version, and then looks for each object of the chain to target. A copy of a store can lack any of them.
func (r *Reader) flushState(ctx context.Context, database databaseKey, version kv.Version, target position) error {
	storeIDs, err := r.flushVersion(ctx, database, version)
	if err != nil {
		return err
	}
	var missing []message.Extent
	for {
		chain, isLastChain, err := r.loadChain(ctx, database, target)
		if err != nil {
			return err
		}
		// The collector deletes an object only after the index has ceased to name it.
		if index := slices.IndexFunc(missing, func(extent message.Extent) bool { return slices.Contains(chain, extent) }); index >= 0 {
			return r.handleMissingExtent(ctx, database.name, missing[index], isLastChain, storeIDs)
		}
		if missing, err = r.config.Store.findMissingExtents(ctx, chain); err != nil {
			return fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
		} else if len(missing) == 0 {
			return nil
		}
	}
}

// handleMissingExtent always fails. Only the last chain of a database is known to have been written under storeIDs.
func (r *Reader) handleMissingExtent(ctx context.Context, name string, missing message.Extent, isLastChain bool, storeIDs []uint64) error {
	key := r.config.Store.makeObjectKey(missing.Object)
	if isLastChain {
		r.config.Logger.Warn("the backup store lacks an object, so its database gets a new base image", "database", name, "key", key)
		if err := errors.Join(r.config.replaceChain(ctx, name, storeIDs), r.config.Store.requestVerification(ctx)); err != nil {
			return fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
		}
	}
	return fmt.Errorf("%w: %s", errIncompleteStore, key)
}

// findMissingExtents returns the extents whose object is absent or too short.
func (s *Store) findMissingExtents(ctx context.Context, extents []message.Extent) (missing []message.Extent, _ error) {
	sizes := make([]int64, len(extents))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxIdleConnectionCount)
	for index, extent := range extents {
		group.Go(func() (err error) {
			sizes[index], err = s.getSize(ctx, s.makeObjectKey(extent.Object))
			return ignoreMissingObject(err)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, extent := range extents {
		if sizes[index] < extent.Offset+extent.Size+trailerSize {
			missing = append(missing, extent)
		}
	}
	return missing, nil
}

// FlushDeletions returns once the store has the tombstone of every deleted database of a name, and disk versions that contain the deletion.
func (r *Reader) FlushDeletions(ctx context.Context, name string) error {
	deletionTimes, err := r.config.Client.OpenChangeLog(name).ListDeletions(ctx)
	if err != nil || len(deletionTimes) == 0 {
		return err
	}
	if err := r.writeTombstones(ctx, name, deletionTimes); err != nil {
		return err
	}
	return r.config.saveReplicaVersions(ctx, name)
}

func (r *Reader) writeTombstones(ctx context.Context, name string, deletionTimes map[kv.Version]int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A written tombstone is an answer of the store, and restarts the timeout.
	timeout := time.AfterFunc(probeTimeout, func() { cancel(errNoProgress) })
	defer timeout.Stop()
	storeIDs, err := r.config.loadStoreIDs(ctx)
	if err == nil {
		err = r.config.Store.refreshLastRecovery(ctx)
	}
	for id, deletionTime := range deletionTimes {
		database, deletionTime := databaseKey{name: name, id: id}, cmp.Or(deletionTime, r.config.getTime())
		if err == nil {
			err = r.config.writeTombstone(ctx, database, deletionTime)
		}
		if err == nil {
			timeout.Reset(probeTimeout)
			err = r.config.recordDeletion(ctx, storeIDs[0], database, deletionTime)
		}
	}
	if err != nil {
		return fmt.Errorf("%w, so a restore of the fleet would undo the deletion of %q: %w", kv.ErrHistoryUnavailable, name, cmp.Or(context.Cause(ctx), err))
	}
	if err := r.config.getManifestWriter().MergeSegments(ctx); err != nil {
		r.config.Logger.Debug("cannot merge the manifest segments of deletions; the next deletion retries", "error", err)
	}
	return nil
}

// saveReplicaVersions is part of each deletion. Old copies of the disks would serve the database, unless the store contradicts them.
func (c *Config) saveReplicaVersions(ctx context.Context, name string) error {
	if c.SaveReplicaVersions == nil {
		return nil
	} else if err := c.SaveReplicaVersions(ctx, name); err != nil {
		return fmt.Errorf("%w: it lacks the disk versions of the replicas, so old disks would undo the deletion of %q: %w", kv.ErrHistoryUnavailable, name, err)
	}
	return nil
}

// listExtents returns the next page of list, and waits for its flush.
func (r *Reader) listExtents(ctx context.Context, name string, list *message.ListExtents) ([]message.Extent, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, flushTimeout, fmt.Errorf("%w: the upload took more than %v", kv.ErrHistoryUnavailable, flushTimeout))
	defer cancel()
	for pollCount := 1; ; pollCount++ {
		extents, err := r.config.Client.OpenChangeLog(name).ListExtents(ctx, list)
		switch {
		case errors.Is(err, message.StatusNotFound):
			return nil, kv.ErrDatabaseNotFound
		case errors.Is(err, message.StatusAborted):
			return nil, fmt.Errorf("%w: the database's storage node has no backup store", kv.ErrHistoryUnavailable)
		case !errors.Is(err, message.StatusUndecided):
			return extents, err
		case pollCount%pollsPerProbe == 0:
			storeIDs, err := r.probeStore(ctx)
			if err != nil {
				return nil, err
			} else if list.StoreIDs != nil {
				list.StoreIDs = storeIDs
			}
		}
		if clock.SystemRuntime.Sleep(ctx, min(time.Duration(pollCount)*time.Millisecond, maxFlushPollDelay)) != nil {
			return nil, context.Cause(ctx)
		}
	}
}

func (r *Reader) probeStore(ctx context.Context) (storeIDs []uint64, err error) {
	if storeIDs, err = r.config.loadStoreIDs(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
	}
	return storeIDs, nil
}

// loadIndexSuffix returns the index from the last base image that starts by target, or from an earlier extent.
func (r *Reader) loadIndexSuffix(ctx context.Context, database databaseKey, target position) (extents []message.Extent, _ error) {
	isChainStart := func(extent message.Extent) bool {
		return extent.IsBase && !target.precedes(extent.FirstVersion, extent.FirstTime)
	}
	for list := (&message.ListExtents{DatabaseID: database.id, IsReverse: true, FlushVersion: target.version}); ; {
		page, err := r.listExtents(ctx, database.name, list)
		if err != nil {
			return nil, err
		}
		extents = append(extents, page...)
		if list.Resume == nil || slices.ContainsFunc(page, isChainStart) {
			break
		}
	}
	slices.Reverse(extents)
	return extents, nil
}

// loadChain returns the extents that rebuild the state at target, and whether no base image follows them.
func (r *Reader) loadChain(ctx context.Context, database databaseKey, target position) (chain []message.Extent, isLast bool, _ error) {
	extents, err := r.loadIndexSuffix(ctx, database, target)
	if err != nil {
		return nil, false, err
	}
	start, end, err := findChain(extents, target)
	if err == nil && end < len(extents) {
		err = r.config.Store.checkNoLostCommits(ctx, extents[end-1], extents[end], target)
	}
	return extents[start:end], !slices.ContainsFunc(extents[end:], func(extent message.Extent) bool { return extent.IsBase }), err
}

func (r *Reader) readState(ctx context.Context, database databaseKey, target position) (kv.State, error) {
	chain, err := r.loadChainWithLostExtents(ctx, database, target)
	if err != nil {
		return nil, err
	}
	return func(yield func([]kv.Pair, error) bool) {
		isSmall := func() (bool, error) { return r.config.Store.isSmallWhenDecoded(ctx, chain) }
		err := r.replays.runReplay(ctx, database, chain, isSmall, func(memorySize int) {
			for pairs, err := range r.replayChainOrCopies(ctx, database, chain, target, memorySize) {
				if isMissingObject(err) && r.isChainLost(ctx, database, target, chain) {
					err = fmt.Errorf("%w, as after \"backup set-store --abandon-former\": %w", kv.ErrHistoryMissing, err)
				} else if err != nil {
					err = fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
				}
				if !yield(pairs, err) {
					return
				}
			}
		})
		if err != nil {
			yield(nil, err)
		}
	}, nil
}

// replayChainOrCopies repeats a replay with the result of Config.relocateChain, if an object is missing before its first rows.
func (r *Reader) replayChainOrCopies(ctx context.Context, database databaseKey, chain []message.Extent, target position, memorySize int) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		store, hasRows := r.config.Store, false
		for pairs, err := range store.replayChainWithMemoryLimit(ctx, chain, target, memorySize) {
			if isMissingObject(err) && !hasRows {
				relocated, searchError := r.config.relocateChain(ctx, database, chain)
				if relocated != nil {
					store.replayChainWithMemoryLimit(ctx, relocated, target, memorySize)(yield)
					return
				} else if searchError != nil {
					// This hides an archive that a collection has just deleted from isMissingObject, since its copy may exist.
					err = errors.New(searchError.Error())
				}
			}
			if !yield(pairs, err) {
				return
			}
			hasRows = true
		}
	}
}

// isChainLost follows a missing object of chain. It rules out a compaction, and a store that is not the cluster's.
func (r *Reader) isChainLost(ctx context.Context, database databaseKey, target position, chain []message.Extent) bool {
	current, err := r.loadChainWithLostExtents(ctx, database, target)
	if err != nil || !slices.Equal(current, chain) {
		return false
	}
	_, err = r.probeStore(ctx)
	return err == nil
}

// findChain returns the interval of a database's index that rebuilds its state at target. The extent at end, if any,
// proves that no change is missing between the chain and target.
func findChain(index []message.Extent, target position) (start, end int, err error) {
	end = len(index)
	for end > 0 && target.precedes(index[end-1].FirstVersion, index[end-1].FirstTime) {
		end--
	}
	if end == 0 || index[end-1].IsImported() && target.version != index[end-1].To {
		return 0, 0, kv.ErrBeforeHistory
	}
	last := index[end-1]
	if isWithinLast := target.precedes(last.To, last.LastTime); isWithinLast && last.IsBase {
		return 0, 0, fmt.Errorf("%w: from %s to %s", kv.ErrHistoryGap, formatTime(last.FirstTime), formatTime(last.LastTime))
	} else if !isWithinLast && end < len(index) && index[end].From != last.To {
		return 0, 0, kv.ErrBeforeHistory
	}
	for start = end - 1; !index[start].IsBase; start-- {
		if start == 0 || index[start-1].To != index[start].From {
			return 0, 0, kv.ErrBeforeHistory
		}
	}
	return start, end, nil
}

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano)
}
