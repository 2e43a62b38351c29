package concurrency

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// BackupListener learns which of a node's databases need an upload. Its methods do not block, and may retain their arguments.
type BackupListener interface {
	// GetWallTime dates a change. No guarantee depends on it.
	GetWallTime() time.Time
	// ObserveLeadership reports a span whose earlier work Server.ListBackupWork finds.
	ObserveLeadership(span keys.Span)
	// ObserveChange reports a database whose backup lacks changes from pendingTime on. It is not called for later ones
	// until a message.AdvanceBackup. If isUrgent is set, the upload should not wait for the next round.
	ObserveChange(name string, pendingTime int64, isUrgent bool)
	// ExpediteUpload moves a database's upload to the front, and reports whether the store has worked since pendingTime.
	ExpediteUpload(name string, pendingTime int64) bool
	// IsOtherStore reports whether the node's backup store is known not to have the identity storeID.
	IsOtherStore(storeID uint64) bool
	// ObserveDeletion reports an applied deletion. state describes what the store lacks until it has the tombstone.
	ObserveDeletion(name string, databaseID kv.Version, state message.BackupState)
}

// logChangeLocked adds a command at home to its database's change log, and returns its version. The caller also holds the
// leader's mutex.
func (a *attempt) logChangeLocked(pending *proposal, version kv.Version) kv.Version {
	home, listener := a.view, a.server.config.Backup
	switch {
	case pending.decision == nil && !pending.changesHeader && !pending.isLogged, !home.isHome, bytes.Equal(a.tenant.prefix, keys.SystemPrefix):
		return version
	case pending.changesHeader && pending.header == nil:
		a.logDeletionLocked(pending, version)
		return version
	case listener == nil && home.backup.HasGap:
		home.loggedAt = max(home.loggedAt, version)
		return version
	case version == 0:
		version = home.leader.issueVersionLocked()
	}
	home.loggedAt = max(home.loggedAt, version)
	state, change, isUrgent := home.backup, a.describeChange(pending, version), false
	if listener != nil {
		change.Time = home.dateChangeLocked(version, listener.GetWallTime().UnixMicro())
		encoded := a.writer.LogChange(a.tenant.prefix, &change, pending.mutations, pending.deltas, pending.loggedCommitID)
		home.outcomeWindow.AddChange(version, len(encoded))
		home.addToTailLocked(version, encoded)
		isUrgent = home.addToBacklogLocked(backlogPart{lastVersion: version, firstTime: change.Time, size: len(encoded) + home.measureChunksLocked(&change)}, a.now)
	} else {
		change.Time, state.HasGap = time.Now().UnixMicro(), true
	}
	if state.PendingVersion == 0 {
		state.PendingVersion, state.PendingTime = version, change.Time
		// The image of a database that is in use precedes those of the idle ones.
		home.reportChangeWhenApplied(pending, change.Time, isUrgent || home.needsImageLocked())
	} else if isUrgent {
		home.reportChangeWhenApplied(pending, state.PendingTime, true)
	}
	// A two-phase commit is logged after commits with higher versions.
	state.PendingVersion = min(state.PendingVersion, version)
	state.WasSplit = state.WasSplit || bytes.HasPrefix(home.leader.span.End, a.tenant.prefix)
	a.setBackupStateLocked(pending, state)
	return version
}

// dateChangeLocked returns the time of the change of version that is logged at now. A two-phase commit gets that of the first
// commit that has overtaken it, so that the times ascend with the versions.
func (v *view) dateChangeLocked(version kv.Version, now int64) int64 {
	for _, undecided := range v.registrations {
		if undecided.version == version {
			now = cmp.Or(undecided.overtakenTime, now)
		}
	}
	for _, undecided := range v.registrations {
		if undecided.version != 0 && undecided.version < version {
			undecided.overtakenTime = cmp.Or(undecided.overtakenTime, now)
		}
	}
	return now
}

// needsImageLocked reports whether the database's changes wait for the base image that replaces a chain of storage format 2,
// or one in a former store.
func (v *view) needsImageLocked() bool {
	return v.isInFormerStoreLocked() || v.backup.ReplayCost >= message.UntrustedReplayCost
}

func (v *view) isInFormerStoreLocked() bool {
	listener := v.leader.server.config.Backup
	return v.backup.StoreID != 0 && listener != nil && listener.IsOtherStore(v.backup.StoreID)
}

func (a *attempt) describeChange(pending *proposal, version kv.Version) message.Change {
	change := message.Change{Version: version, Incarnation: a.request.Incarnation}
	if pending.decision != nil {
		change.Drops = pending.decision.Drops
		if !pending.isOnePhase {
			change.Kind = message.ChangeTwoPhase
		}
	} else if pending.changesHeader {
		change.Incarnation, change.Kind = pending.header.Incarnation, message.ChangeSettings
		if a.header == nil && pending.usageDelta == 0 {
			change.Kind = message.ChangeEmptyIncarnation
		} else if a.header == nil || a.header.Incarnation != change.Incarnation {
			change.Kind = message.ChangeIncarnation
		}
	} else {
		a.describeSnapshotChange(&change)
	}
	return change
}

// logDeletionLocked stores the obligation to upload a tombstone, which does not expire.
func (a *attempt) logDeletionLocked(pending *proposal, version kv.Version) {
	listener, name, databaseID := a.server.config.Backup, keys.GetDatabaseName(a.tenant.prefix), a.header.GetCreationVersion()
	databaseIDs := []kv.Version{databaseID}
	if a.header.RecoveryVersion != 0 || a.header.CreationVersion != 0 && replica.HasBeenRecovered(a.view.leader.leadership.GetDescriptor()) {
		// A forced recovery may have lost a database of the name above a recovered or imported ID. version covers it as in deleteAbsentDatabase.
		databaseIDs = append(databaseIDs, version)
	}
	for _, id := range databaseIDs {
		writeDeletion(&a.writer, listener, a.tenant.prefix, id, listener != nil || a.view.backup.StoreID != 0)
	}
	if listener != nil {
		state := addPendingDeletion(a.view.backup, listener)
		pending.reportToBackup = func() {
			for _, id := range databaseIDs {
				listener.ObserveDeletion(name, id, state)
			}
		}
	}
	a.view.backup = message.BackupState{}
	a.recordUploadLocked(newVersion)
}

func (v *view) reportChangeWhenApplied(pending *proposal, pendingTime int64, isUrgent bool) {
	if listener := v.leader.server.config.Backup; listener != nil {
		pending.reportToBackup = func() { listener.ObserveChange(keys.GetDatabaseName(v.tenant.prefix), pendingTime, isUrgent) }
	}
}

// setBackupStateLocked makes pending store state, free of charge.
func (a *attempt) setBackupStateLocked(pending *proposal, state message.BackupState) {
	if state != a.view.backup && pending.usageDelta == 0 && !pending.storesUsage {
		a.view.chargeLocked(0, a.now)
		pending.storesUsage = true
		a.writer.Cost -= admission.WrittenKeyCost
	}
	a.view.backup = state
}

func (a *attempt) logEmptyChange(*message.LogEmptyChange) error {
	return a.propose(&proposal{isLogged: true}, newVersion, nil)
}

// markSplitDatabase sets BackupState.WasSplit if a split at leftSpan.End divides a database whose home is leftSpan.
func markSplitDatabase(engine *pebble.DB, leftSpan keys.Span, batch *pebble.Batch) error {
	prefix := keys.GetDatabasePrefix(leftSpan.End)
	if !keys.IsInsideDatabase(leftSpan.End) || !leftSpan.Contains(prefix) {
		return nil
	}
	usage, backup, err := loadUsage(engine, prefix)
	// Without a state, the first base image is yet to be read.
	if err != nil || backup == (message.BackupState{}) {
		return err
	}
	backup.WasSplit = true
	return batch.Set(keys.UsageSpace.AppendKey(nil, prefix), usage.encode(&backup), nil)
}

// getResolvedVersionLocked returns a version at or below which every change is applied.
func (a *attempt) getResolvedVersionLocked() kv.Version {
	resolved := a.appliedVersion
	for _, undecided := range a.view.registrations {
		if undecided.version != 0 {
			resolved = min(resolved, undecided.version-1)
		}
	}
	return resolved
}

// readChanges needs no confirmation of the leadership, since what a deposed leader has resolved is still resolved.
func (a *attempt) readChanges(read *message.ReadChanges) error {
	if a.header == nil {
		return message.StatusNotFound
	}
	var state message.BackupState
	var resolved kv.Version
	var usage kv.Usage
	var result kv.Result
	isInTail := false
	err := a.withLock(func() error {
		a.granted = a.view.expireRegistrationsLocked(a.now, a.granted)
		state, resolved, usage = a.view.backup, a.getResolvedVersionLocked(), a.view.getUsageLocked()
		switch {
		case !read.IgnoresState:
			a.view.backlog.isLastPartRead = true
			return nil
		case state.HasGap && (a.server.config.Backup == nil || read.After < a.view.gapVersion):
			return message.StatusTooOld
		case !read.Follows:
			return nil
		}
		if err := a.followLogLocked(read.After, resolved); err != nil {
			return err
		}
		// A page is within one epoch.
		a.response.Version = resolved
		if resolved <= mvcc.GetEpochEnd(read.After+1) {
			result.Pairs, isInTail = a.view.tail.readChanges(read.After, resolved)
		}
		return nil
	})
	if err == nil && !isInTail {
		result.Pairs, err = a.readStoredChanges(read, &state, resolved)
	}
	if err != nil {
		return err
	} else if a.view.leader.isStopped.Load() {
		return errNotLeader
	} else if a.response.Version < resolved {
		result.Resume = []byte{1}
	}
	details := a.getDetails()
	details.Databases, details.BackupState = []kv.DatabaseInfo{{Header: *a.header, Usage: usage}}, state.Append(nil)
	a.response.Results = append(a.response.Results, result)
	return nil
}

// readStoredChanges sets the response's version to the end of the page, and state.HasGap if the backup's changes have expired.
func (a *attempt) readStoredChanges(read *message.ReadChanges, state *message.BackupState, resolved kv.Version) ([]kv.Pair, error) {
	if !a.isLarge {
		return nil, errNeedsSlot
	}
	a.response.Version = resolved
	pendingVersion, isLogged := state.PendingVersion, state.PendingVersion != 0 && !state.HasGap
	if read.IgnoresState {
		pendingVersion, isLogged = read.After+1, true
	}
	// A forced recovery makes the version clock skip many epochs.
	a.view.leader.mutex.Lock()
	firstVersion := a.view.leader.watermarks.SkipUnwrittenEpochs(pendingVersion)
	a.view.leader.mutex.Unlock()
	start := max(firstVersion, read.After+1)
	if !isLogged || start > resolved {
		return nil, nil
	}
	// A continued read stays in the epoch of its first page.
	changes, end, err := a.reader.ReadChanges(a.tenant.prefix, start, min(resolved, mvcc.GetEpochEnd(max(firstVersion, read.After))))
	switch {
	case err != nil:
		return nil, err
	case !errors.Is(a.reader.Close(), message.StatusTooOld):
		a.response.Version = end
		return changes, nil
	case read.IgnoresState:
		return nil, message.StatusTooOld
	}
	state.HasGap = true
	a.selectIncarnation(a.header.Incarnation)
	return nil, nil
}

func (a *attempt) readLoggedChunks(read *message.ReadLoggedChunks) error {
	if !a.bounds.Contains(read.Start) {
		return message.StatusWrongRange
	}
	result, err := a.reader.ReadLoggedChunks(read, a.bounds.End)
	a.addRangePage(result)
	return err
}

// addRangePage answers with result, which resumes in the next range once it has covered this one.
func (a *attempt) addRangePage(result kv.Result) {
	if result.Resume == nil && keys.RelativeSpan.Contains(a.bounds.End) {
		result.Resume = a.bounds.End
	}
	a.response.Results = append(a.response.Results, result)
}

// readSequences reads the first key of each index. That of a sequence is the index ID alone.
func (a *attempt) readSequences(read *message.ReadSequences) error {
	if !a.bounds.Contains(read.Start) {
		return message.StatusWrongRange
	}
	var result kv.Result
	for start := read.Start; start != nil; {
		span := keys.Span{Start: start, End: a.bounds.End}
		start = nil
		err := a.reader.Iterate(span, false, func(key []byte, record *mvcc.Record) (_ bool, err error) {
			index := keys.MakeEnclosingIndexSpan(key)
			if key[0] >= keys.FirstUserIndexID && len(key) == len(index.Start) {
				result.Pairs, err = a.reader.AppendSequenceRecords(result.Pairs, key, *record, read.MinVersion)
			}
			start = index.End
			return false, err
		})
		if err != nil {
			return err
		}
		a.pacer.Pace()
	}
	a.addRangePage(result)
	return nil
}

func (a *attempt) listTasks(*message.ListTasks) error { return a.listValues(keys.TaskSpace) }

// listDeletions reads the finished deletion last, so it cannot miss one that ends meanwhile.
func (a *attempt) listDeletions(list *message.ListDeletions) error {
	if err := a.listValues(keys.DeletionSpace); err != nil || list.FinishedID == 0 {
		return err
	}
	record, err := mvcc.GetCopy(a.server.config.Engine, slices.Concat(keys.DeletedIDSpace[:], a.tenant.prefix, makeBackupSuffix(list.FinishedID)))
	decoder := codec.NewDecoder(record)
	// The time follows the ID and the store's ID.
	decoder.ReadUint()
	decoder.ReadUint()
	if decoder.Err() == nil && decoder.HasMore() {
		result := &a.response.Results[0]
		result.Pairs = append(result.Pairs, kv.Pair{Value: codec.AppendInt(codec.AppendUint(nil, list.FinishedID), decoder.ReadInt())})
	}
	return err
}

func (a *attempt) listValues(space keys.Space) error {
	var result kv.Result
	err := mvcc.IterateSpace(a.server.config.Engine, space, keys.MakePrefixSpan(a.tenant.prefix), func(_, value []byte) (bool, error) {
		result.Pairs = append(result.Pairs, kv.Pair{Value: bytes.Clone(value)})
		return true, nil
	})
	a.response.Results = append(a.response.Results, result)
	return err
}
