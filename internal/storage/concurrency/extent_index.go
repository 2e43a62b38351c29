package concurrency

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// maxListedExtentCount is the length of a page of the extent index.
const maxListedExtentCount = 1024

// makeBackupSuffix places a key below every row of its database, so that it stays in the home range.
func makeBackupSuffix(databaseID kv.Version) []byte {
	return codec.AppendFixedUint(make([]byte, 1, 32), uint64(databaseID))
}

func (a *attempt) hasDatabaseID(databaseID kv.Version) bool {
	return a.header != nil && a.header.GetCreationVersion() == databaseID
}

// getIndexedBackupState returns a state whose extents are all in the engine, and a version up to which it knows every change.
func (a *attempt) getIndexedBackupState() (state message.BackupState, resolved kv.Version, err error) {
	err = a.withLock(func() error {
		for _, other := range slices.Backward(a.view.proposals) {
			if other.changesExtents {
				return a.waitLocked(&other.waiters, message.WaitTimeout)
			}
		}
		a.granted = a.view.expireRegistrationsLocked(a.now, a.granted)
		state, resolved = a.view.backup, a.getResolvedVersionLocked()
		return nil
	})
	return state, resolved, err
}

func (a *attempt) writeExtents(databaseID kv.Version, extents ...message.Extent) {
	for _, extent := range extents {
		a.writer.Set(keys.ExtentSpace, a.tenant.prefix, extent.AppendKey(makeBackupSuffix(databaseID)), extent.Append(nil))
	}
}

func (a *attempt) advanceBackup(advance *message.AdvanceBackup) error {
	if !a.hasDatabaseID(advance.DatabaseID) {
		return nil
	}
	home, pending := a.view, &proposal{changesExtents: true}
	pending.checkLocked = func() error {
		if home.headerBarrier != nil || home.header != a.header {
			return errRepeat
		}
		return nil
	}
	return a.propose(pending, 0, func(kv.Version) {
		home.advanceCount.Add(1)
		if home.backup.Cursor == advance.Cursor && home.backup.StoreID == advance.ExpectedStoreID {
			a.writeExtents(advance.DatabaseID, advance.Extents...)
			a.setBackupStateLocked(pending, home.getAdvancedStateLocked(advance))
			if len(advance.Extents) > 0 {
				home.backlog.advancedAt = a.now
			}
			// Without a pending version, no change remains.
			a.recordUploadLocked(cmp.Or(home.backup.PendingVersion, newVersion) - 1)
		}
		// A former leader can record an upload to another store after this leader has searched for work.
		if home.backup.PendingVersion != 0 || home.isInFormerStoreLocked() {
			home.reportChangeWhenApplied(pending, home.backup.PendingTime, home.backlog.size >= urgentBacklogSize || home.isInFormerStoreLocked())
		}
	})
}

func (v *view) getAdvancedStateLocked(advance *message.AdvanceBackup) message.BackupState {
	state := v.backup
	state.StoreID, state.ReplayCost = cmp.Or(advance.StoreID, state.StoreID), advance.ReplayCost
	for _, extent := range advance.Extents {
		state.Cursor, state.PendingTime = extent.To, max(state.PendingTime, extent.LastTime)
	}
	if state.PendingVersion == 0 || v.loggedAt <= advance.ResolvedVersion {
		state.PendingVersion, state.PendingTime, state.HasGap = 0, 0, false
		return state
	}
	state.PendingVersion = max(state.PendingVersion, advance.ResolvedVersion+1)
	if !state.HasGap {
		// The last uploaded change can be a whole round older than the first remaining one.
		state.PendingTime = max(state.PendingTime, v.backlog.findFirstTimeAbove(advance.ResolvedVersion))
	}
	if advance.ClosesGap && v.leader.server.config.Backup != nil && advance.ResolvedVersion >= v.gapVersion {
		state.HasGap = false
	}
	return state
}

func (a *attempt) listExtents(list *message.ListExtents) error {
	state, resolved, err := a.getIndexedBackupState()
	if err != nil {
		return err
	}
	if list.FlushVersion != 0 {
		a.response.Version = min(list.FlushVersion, a.appliedVersion)
		if err := a.checkFlushed(list, state); err != nil {
			return err
		} else if resolved < a.response.Version {
			// A two-phase commit with a lower version is logged only at its decision.
			return message.StatusUndecided
		}
	}
	prefix := append(keys.ExtentSpace.AppendKey(nil, a.tenant.prefix), makeBackupSuffix(list.DatabaseID)...)
	span, start, step := keys.MakePrefixSpan(prefix), (*pebble.Iterator).First, (*pebble.Iterator).Next
	resumedBound := &span.Start
	if list.IsReverse {
		start, step, resumedBound = (*pebble.Iterator).Last, (*pebble.Iterator).Prev, &span.End
	}
	if list.Resume != nil {
		*resumedBound = slices.Concat(prefix, list.Resume)
	}
	iterator, err := a.server.config.Engine.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	var result kv.Result
	for isValid := start(iterator); isValid; isValid = step(iterator) {
		if len(result.Pairs) == invariants.VaryValue("maxListedExtentCount", maxListedExtentCount, 4) {
			result.Resume = bytes.Clone(iterator.Key()[len(prefix):])
			break
		}
		result.Pairs = append(result.Pairs, kv.Pair{Value: bytes.Clone(iterator.Value())})
	}
	if result.Resume != nil && list.IsReverse {
		result.Resume = keys.MakeSuccessor(result.Resume)
	}
	a.response.Results = append(a.response.Results, result)
	return iterator.Close()
}

// checkFlushed starts an upload unless the backup covers the response's version.
func (a *attempt) checkFlushed(list *message.ListExtents, state message.BackupState) error {
	if !a.hasDatabaseID(list.DatabaseID) {
		return message.StatusNotFound
	} else if state.Covers(a.response.Version) && (len(list.StoreIDs) == 0 || slices.Contains(list.StoreIDs, state.StoreID)) {
		return nil
	}
	listener := a.server.config.Backup
	if listener == nil {
		return message.StatusAborted
	}
	listener.ObserveChange(keys.GetDatabaseName(a.tenant.prefix), state.PendingTime, true)
	return message.StatusUndecided
}

func (a *attempt) updateExtents(update *message.UpdateExtents) error {
	advanceCount := a.view.advanceCount.Load()
	if _, _, err := a.getIndexedBackupState(); err != nil {
		return err
	}
	suffix := makeBackupSuffix(update.DatabaseID)
	for index, original := range update.Originals {
		stored, err := mvcc.GetCopy(a.server.config.Engine, slices.Concat(keys.ExtentSpace[:], a.tenant.prefix, original.AppendKey(suffix)))
		if err != nil {
			return err
		} else if bytes.Equal(stored, original.Append(nil)) {
			a.writeExtents(update.DatabaseID, update.Copies[index])
		}
	}
	for _, extent := range update.Removed {
		a.writer.Set(keys.ExtentSpace, a.tenant.prefix, extent.AppendKey(suffix), nil)
	}
	if update.EndsDeletion {
		a.writer.Set(keys.DeletionSpace, a.tenant.prefix, suffix, nil)
		record := codec.AppendUint(codec.AppendUint(nil, update.DatabaseID), update.StoreID)
		a.writer.Set(keys.DeletedIDSpace, a.tenant.prefix, suffix, codec.AppendInt(record, update.DeletionTime))
	}
	pending := &proposal{changesExtents: true, checkLocked: func() error {
		// An upload may have replaced one of the originals since the comparison.
		if a.view.advanceCount.Load() != advanceCount {
			return errRepeat
		}
		return nil
	}}
	return a.propose(pending, 0, func(kv.Version) {
		if a.hasDatabaseID(update.DatabaseID) && (update.StoreID == 0 || update.StoreID == a.view.backup.StoreID) {
			a.writeExtents(update.DatabaseID, update.Added...)
		}
	})
}

// ListBackupWork calls visitDatabase for each database whose home is in span, and visitDeletion for each deletion there whose
// tombstone may not be uploaded.
func (s *Server) ListBackupWork(span keys.Span, visitDatabase func(name string, state message.BackupState), visitDeletion func(name string, databaseID kv.Version)) (err error) {
	span, states := span.Intersect(keys.DatabasesSpan), map[string]message.BackupState{}
	visitSpace := func(space keys.Space, visit func(name string, value []byte) error) {
		s.useEngine(func() {
			err = cmp.Or(err, mvcc.IterateSpace(s.config.Engine, space, span, func(clusterKey, value []byte) (bool, error) {
				return true, visit(keys.GetDatabaseName(keys.GetDatabasePrefix(clusterKey)), value)
			}))
		})
	}
	if span.IsEmpty() {
		return nil
	}
	visitSpace(keys.UsageSpace, func(name string, value []byte) (err error) {
		_, states[name], err = decodeUsage(value)
		return err
	})
	visitSpace(keys.HeaderSpace, func(name string, _ []byte) error {
		visitDatabase(name, states[name])
		return nil
	})
	visitSpace(keys.DeletionSpace, func(name string, value []byte) error {
		decoder := codec.NewDecoder(value)
		visitDeletion(name, kv.Version(decoder.ReadUint()))
		return nil
	})
	return err
}
