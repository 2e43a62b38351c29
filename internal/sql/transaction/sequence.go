package transaction

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// sequenceTracker holds the session's state of sequences, none of which a rollback undoes.
type sequenceTracker struct {
	// current has the values of currval. The checkpoints between two changes share snapshot, which is nil if current
	// may have changed since it was copied.
	current, snapshot *exec.SequenceState
	// createdIDs lists the sequences that the transaction has created, whose states are among its writes.
	createdIDs []uint32
}

func (t *sequenceTracker) getSnapshot() *exec.SequenceState {
	if t.snapshot == nil {
		t.snapshot = t.current.Clone()
	}
	return t.snapshot
}

func (t *sequenceTracker) restore(snapshot *exec.SequenceState) {
	if t.snapshot != snapshot {
		*t.current, t.snapshot = *snapshot.Clone(), snapshot
	}
}

// ChangeSequences returns the values of currval and lastval, for a change that no sequence function makes.
func (r *Runner) ChangeSequences() *exec.SequenceState {
	r.sequences.snapshot = nil
	return r.sequences.current
}

// rollBackWrites discards the writes since target, except for the states of the sequences that existed by then.
func (t *storageTxn) rollBackWrites(target *Checkpoint) error {
	r := t.runner
	var states map[uint32]kv.SequenceState
	for _, id := range r.sequences.createdIDs[:min(target.createdSequenceCount, len(r.sequences.createdIDs))] {
		// The temporary store does not version the state of a sequence.
		if id >= keys.FirstTemporaryIndexID || !t.IsWrittenSince(keys.AppendIndexID(nil, id), target.storage) {
			continue
		}
		state, err := t.GetSequence(r.environment.StatementContext, id)
		if err != nil {
			return err
		} else if states == nil {
			states = map[uint32]kv.SequenceState{}
		}
		states[id] = state
	}
	t.RollbackTo(target.storage)
	for id, state := range states {
		if err := t.Txn.CreateSequence(id, state); err != nil {
			return err
		}
	}
	return nil
}

func (t *storageTxn) CreateSequence(id uint32, state kv.SequenceState) error {
	t.runner.sequences.createdIDs = append(t.runner.sequences.createdIDs, id)
	return t.Txn.CreateSequence(id, state)
}

// prepareSequenceChange reports whether the sequence is private. A re-execution then creates it again, and so repeats the
// change.
func (t *storageTxn) prepareSequenceChange(command string, id uint32) (isPrivate bool, err error) {
	r := t.runner
	if id < keys.FirstTemporaryIndexID {
		if err = r.CheckWritable(command); err == nil {
			err = t.lockPatchedRows()
		}
	}
	r.sequences.snapshot = nil
	return slices.Contains(r.sequences.createdIDs, id), err
}

func (t *storageTxn) AdvanceSequence(ctx context.Context, sequence kv.Sequence, count int) (_ int64, _ int, err error) {
	r, request := t.runner, valueRequest{kind: sequenceValues, key: int64(sequence.OID), argument: int64(count)}
	r.catalogReads.add(sequence.OID)
	if isPrivate, err := t.prepareSequenceChange("nextval()", sequence.ID); err != nil {
		return 0, 0, err
	} else if isPrivate {
		return t.Txn.AdvanceSequence(ctx, sequence, count)
	}
	if repeated, found := r.record.takeOriginalValue(request); found {
		if isValid, err := t.canRepeatValues(ctx, sequence, repeated); err != nil {
			return 0, 0, err
		} else if isValid {
			r.record.recordValue(repeated)
			return repeated.first, repeated.allocatedCount, nil
		}
	}
	r.record.markNewValue()
	changes := &r.retryScope.sequenceChanges
	change, isKept, err := t.takeEarlierValues(ctx, sequence, count)
	if err != nil {
		return 0, 0, err
	}
	if !isKept {
		change = sequenceChange{valueRequest: request, increment: sequence.Increment, followsRead: t.hasReadOrLocked()}
		if change.first, change.allocatedCount, err = t.Txn.AdvanceSequence(ctx, sequence, count); err != nil {
			return 0, 0, err
		}
		change.version = t.GetSequenceVersion(sequence.ID)
		// The states that an earlier execution has read precede this allocation.
		changes.earlierStates = slices.DeleteFunc(changes.earlierStates, func(earlier sequenceStateRead) bool { return earlier.id == sequence.ID })
	}
	changes.add(change)
	r.record.recordValue(recordedValue{valueRequest: request, first: change.first, allocatedCount: change.allocatedCount, sequenceVersion: change.version})
	return change.first, change.allocatedCount, nil
}

// takeEarlierValues returns at most count values that an earlier execution of the retry scope has allocated, and reports whether they are
// ordered like new ones.
func (t *storageTxn) takeEarlierValues(ctx context.Context, sequence kv.Sequence, count int) (change sequenceChange, isKept bool, err error) {
	key, changes := int64(sequence.OID), &t.runner.retryScope.sequenceChanges
	var use sequenceUse
	if len(changes.earlier) > 0 && changes.hasAssignment(key) {
		use = collectSequenceUses(nil, &t.runner.retryScope)[key]
	}
	if change = changes.takeValues(key, count); change.allocatedCount == 0 || change.increment != sequence.Increment {
		return change, false, nil
	}
	_, isSetLater := changes.findAssignment(key)
	isKept, err = t.keepValues(ctx, sequence, change.first, change.allocatedCount, change.version)
	if isKept = isKept || isSetLater; err != nil || !isKept || !t.hasReadOrLocked() || isSetLater && !change.followsRead {
		return change, isKept, err
	}
	// The restart may have read a row with a later value, or waited for the lock under which that was taken.
	if !use.isAssigned {
		use = sequenceUse{firstValue: change.first, valueCount: change.allocatedCount + countValues(changes.earlier, key) + changes.omittedCounts[key]}
	}
	if isKept, err = t.areValuesLatest(ctx, sequence, use.firstValue, max(use.valueCount, 1)); err != nil || isKept {
		return change, isKept, err
	} else if isSetLater {
		// A new value would follow the setval that it must precede.
		return change, false, sqlstate.Errorf(sqlstate.SerializationFailure, "could not serialize access due to concurrent use of a sequence that this query has set")
	}
	changes.earlier = slices.DeleteFunc(changes.earlier, func(earlier sequenceChange) bool { return earlier.key == key })
	return change, false, nil
}

// hasReadOrLocked reports whether the transaction may have observed a commit that has a later sequence value than an earlier execution's.
func (t *storageTxn) hasReadOrLocked() bool {
	return t.hasRead || t.hasLockedSpans || t.hasAcquiredAdvisoryLock
}

// mayHaveObservedCommit is hasReadOrLocked that also counts a write, which can wait for its key.
func (t *storageTxn) mayHaveObservedCommit() bool {
	return t.hasReadOrLocked() || t.mayHaveStoredWrites
}

// areValuesLatest reports whether sequence has issued exactly count values from first on.
func (t *storageTxn) areValuesLatest(ctx context.Context, sequence kv.Sequence, first int64, count int) (bool, error) {
	if sequence.ID >= keys.FirstTemporaryIndexID {
		return true, nil
	}
	state, err := t.Txn.GetSequence(ctx, sequence.ID)
	return state.LastValue == computeLastValue(sequence, first, count), err
}

// computeLastValue returns the last of count successive values of sequence that start at first.
func computeLastValue(sequence kv.Sequence, first int64, count int) int64 {
	if !sequence.Cycle {
		return first + int64(count-1)*sequence.Increment
	}
	state := kv.SequenceState{LastValue: first}
	for count > 0 {
		_, allocatedCount, next, _ := sequence.Advance(state, count) // A cyclic sequence is never exhausted.
		count -= allocatedCount
		if state.IsCalled {
			count %= allocatedCount // If values remain, allocatedCount is the length of the cycle.
		}
		state = next
	}
	return state.LastValue
}

// keepValues reports false if another transaction has set the sequence while this one held no lock.
func (t *storageTxn) keepValues(ctx context.Context, sequence kv.Sequence, first int64, count int, version kv.Version) (bool, error) {
	if sequence.ID >= keys.FirstTemporaryIndexID {
		return true, nil
	}
	return t.KeepSequenceValue(ctx, sequence, first+int64(count-1)*sequence.Increment, version)
}

// canRepeatValues reports whether the recorded values are ordered like new ones: the replay has not yet observed or awaited any commit,
// or the sequence has issued no other value since. Otherwise it fails if the block has set the sequence, because a replay omits setval.
func (t *storageTxn) canRepeatValues(ctx context.Context, sequence kv.Sequence, recorded recordedValue) (bool, error) {
	use := t.runner.record.replay.sequenceUses[recorded.key]
	isKept, err := t.keepValues(ctx, sequence, recorded.first, recorded.allocatedCount, recorded.sequenceVersion)
	switch {
	case err != nil || !isKept && !use.isAssigned:
		return false, err
	case !t.mayHaveObservedCommit():
		return true, nil
	}
	isLatest, err := t.areValuesLatest(ctx, sequence, use.firstValue, max(use.valueCount, 1))
	if err == nil && !isLatest && use.isAssigned {
		err = errDiverged
	}
	return isLatest, err
}

func (t *storageTxn) GetSequence(ctx context.Context, id uint32) (kv.SequenceState, error) {
	r := t.runner
	if err := t.lockPatchedRows(); err != nil {
		return kv.SequenceState{}, err
	}
	// DDL copies the latest state.
	if r.catalogReads.isEditing || slices.Contains(r.sequences.createdIDs, id) {
		return t.Txn.GetSequence(ctx, id)
	}
	return r.retryScope.sequenceChanges.readState(id, func() (kv.SequenceState, error) { return t.Txn.GetSequence(ctx, id) })
}

func (t *storageTxn) SetSequence(ctx context.Context, sequence kv.Sequence, state kv.SequenceState, onlyAdvances bool) error {
	r, request := t.runner, valueRequest{kind: sequenceAssignment, key: int64(sequence.OID), argument: state.LastValue, flags: [2]bool{state.IsCalled}}
	// Check must not adopt a catalog in which sequence has another ID. An entry for sequence.OID would suppress the lock of a later nextval.
	r.catalogReads.addDefinition(sequence.OID)
	if isPrivate, err := t.prepareSequenceChange("setval()", sequence.ID); err != nil {
		return err
	} else if isPrivate {
		return t.Txn.SetSequence(ctx, sequence, state, onlyAdvances)
	}
	_, err := r.runRecorded(request, func() (bool, error) {
		changes := &r.retryScope.sequenceChanges
		// With another argument than before, the sequence must still not return below the values that it has issued since.
		if earlier, isRepeated := changes.findAssignment(request.key); earlier != request {
			// No rollback undoes the change, so it must not follow from a violated condition or a provisional read.
			if err := r.Verifier.Check(); err != nil {
				return false, err
			} else if err := t.Txn.SetSequence(ctx, sequence, state, onlyAdvances || isRepeated); err != nil {
				return false, err
			}
		}
		changes.passAssignment(request)
		if changes.add(sequenceChange{valueRequest: request}) {
			return true, nil
		}
		return true, r.RecordEffect(EffectIrreversible)
	})
	return err
}
