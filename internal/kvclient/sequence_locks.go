package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A statement that writes locks its tables and the sequence before it takes a value. Otherwise another transaction could
// lock the table, miss the row, and set the sequence below that value.

// maxLockedIDCount bounds sequenceLocks.lockedIDs. A forgotten lock is requested again.
const maxLockedIDCount = 32

// sequenceLocks is a transaction's state for those locks.
type sequenceLocks struct {
	// targetIDs has the arguments of the statement's first targetCount calls of AnnounceInsert, without duplicates.
	targetIDs   [8]uint32
	targetCount int
	// lockedIDs are indexes and sequences whose locks have been granted.
	lockedIDs []uint32
	// values has the last value of each locked sequence, in a transaction that recovers lost locks.
	values []sequenceValue
}

// sequenceValue is a value of sequence. position is that of the first value that it stands for.
type sequenceValue struct {
	sequence kv.Sequence
	value    int64
	position kv.Savepoint
}

func (l *sequenceLocks) rollBackTo(savepoint kv.Savepoint) {
	l.values = slices.DeleteFunc(l.values, func(taken sequenceValue) bool { return taken.position >= savepoint })
}

// AnnounceInsert implements kv.Txn.
func (t *txn) AnnounceInsert(indexID uint32) {
	if l := &t.locks.sequences; indexID < keys.FirstTemporaryIndexID && !slices.Contains(l.targetIDs[:l.targetCount], indexID) {
		l.targetCount = min(l.targetCount+1, len(l.targetIDs))
		l.targetIDs[l.targetCount-1] = indexID
	}
}

// listUnlockedIDs returns what the statement must still lock before it takes a value of the sequence id.
func (l *sequenceLocks) listUnlockedIDs(id uint32) []uint32 {
	if l.targetCount == 0 {
		return nil
	}
	return slices.DeleteFunc(append([]uint32{id}, l.targetIDs[:l.targetCount]...), func(id uint32) bool { return slices.Contains(l.lockedIDs, id) })
}

// callWithSequenceLocks sends body to home with the locks of ids. Each is a single key, which lies in the span of a table
// lock and is cheaper to compare.
func (t *txn) callWithSequenceLocks(ctx context.Context, ids []uint32, body message.Body, response *message.Response) error {
	if err := t.prepareLocks(ctx, true); err != nil {
		return err
	}
	locks := make([]message.Lock, len(ids))
	for index, id := range ids {
		locks[index] = message.Lock{Span: keys.Span{Start: keys.AppendIndexID(nil, id)}, Mode: message.ModeTableRowExclusive, LockOrigin: t.makeLockOrigin()}
	}
	request := message.Request{Body: body, Snapshot: t.snapshot, Locker: t.makeLocker(kv.LockWait)}
	request.Locker.Locks, request.Locker.IsOptional = append(request.Locker.Locks, locks...), false
	if err := t.callWithLocker(ctx, &request, response); err != nil {
		return err
	}
	t.locks.hold(locks...)
	l := &t.locks.sequences
	l.lockedIDs = append(l.lockedIDs[max(0, len(l.lockedIDs)+len(ids)-maxLockedIDCount):], ids...)
	return nil
}

func (t *txn) recordSequenceValue(sequence kv.Sequence, value int64) {
	l := &t.locks.sequences
	if l.targetCount == 0 || sequence.Cycle || !t.wantsReadLocks() {
		return
	}
	if index := slices.IndexFunc(l.values, func(taken sequenceValue) bool { return taken.sequence.ID == sequence.ID }); index >= 0 {
		l.values[index].value = value
	} else {
		l.values = append(l.values, sequenceValue{sequence: sequence, value: value, position: t.writes.usePosition()})
	}
}

// isValueTaken reports whether the sequence will not issue value again before it wraps around.
func (t *txn) isValueTaken(ctx context.Context, sequence kv.Sequence, value int64) (bool, error) {
	destination, err := t.database.locate(ctx, keys.AppendIndexID(nil, sequence.ID))
	if err != nil {
		return false, err
	}
	state, err := t.readSequence(ctx, destination.clusterKey, sequence.ID)
	return err == nil && (sequence.Cycle || !sequence.IsBefore(state, kv.SequenceState{LastValue: value, IsCalled: true})), err
}

// verifySequenceValues follows the recovery of lost locks, and returns StatusConflict if a sequence has been set back.
func (t *txn) verifySequenceValues(ctx context.Context) error {
	for _, taken := range t.locks.sequences.values {
		if isTaken, err := t.isValueTaken(ctx, taken.sequence, taken.value); err != nil {
			return err
		} else if !isTaken {
			return message.StatusConflict
		}
	}
	return nil
}

// KeepSequenceValue implements kv.Txn.
func (t *txn) KeepSequenceValue(ctx context.Context, sequence kv.Sequence, value int64) (isKept bool, err error) {
	err = t.retryRouting(ctx, func() (err error) {
		if ids := t.locks.sequences.listUnlockedIDs(sequence.ID); len(ids) > 0 {
			if err := t.callWithSequenceLocks(ctx, ids, &message.Acquire{}, new(message.Response)); err != nil {
				return err
			}
		}
		isKept, err = t.isValueTaken(ctx, sequence, value)
		return err
	})
	if isKept {
		t.recordSequenceValue(sequence, value)
	}
	return isKept, err
}
