package kvclient

import (
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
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
	// values has one element for each locked sequence that has issued a value.
	values []sequenceValue
	// token is zero, or is valid for the locks of lockedIDs and values. Only a transaction without read locks needs it.
	token uint64
}

// sequenceValue stands for the values that the sequence id has issued at version, from position on.
type sequenceValue struct {
	id       uint32
	version  kv.Version
	position kv.Savepoint
}

func (l *sequenceLocks) rollBackTo(savepoint kv.Savepoint) {
	l.values = slices.DeleteFunc(l.values, func(taken sequenceValue) bool { return taken.position >= savepoint })
	if len(l.values) == 0 {
		l.forgetLocks()
	}
}

func (l *sequenceLocks) forgetLocks() { l.lockedIDs, l.token = nil, 0 }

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
	l.token = response.Token
	l.lockedIDs = append(l.lockedIDs[max(0, len(l.lockedIDs)+len(ids)-maxLockedIDCount):], ids...)
	return nil
}

// recordSequenceValue keeps the first version, because the locks may have been lost since.
func (t *txn) recordSequenceValue(sequence kv.Sequence, version kv.Version) {
	if l := &t.locks.sequences; l.targetCount > 0 && !sequence.Cycle && t.GetSequenceVersion(sequence.ID) == 0 {
		l.values = append(l.values, sequenceValue{id: sequence.ID, version: version, position: t.writes.usePosition()})
	}
}

// GetSequenceVersion implements kv.Txn.
func (t *txn) GetSequenceVersion(id uint32) kv.Version {
	for _, taken := range t.locks.sequences.values {
		if taken.id == id {
			return taken.version
		}
	}
	return 0
}

func (t *txn) locateAndReadSequence(ctx context.Context, id uint32) (kv.SequenceState, kv.Version, error) {
	destination, err := t.database.locate(ctx, keys.AppendIndexID(nil, id))
	if err != nil {
		return kv.SequenceState{}, 0, err
	}
	return t.readSequence(ctx, destination.clusterKey, id)
}

// verifySequenceValues follows the recovery of lost locks, and returns StatusConflict if a sequence has been set or is gone.
// Its state would not tell, because it may have issued the same values again.
func (t *txn) verifySequenceValues(ctx context.Context) error {
	for _, taken := range t.locks.sequences.values {
		_, version, err := t.locateAndReadSequence(ctx, taken.id)
		// taken.id can be from an earlier schema version, so DDL may have removed its record.
		if failure, ok := errors.AsType[*sqlstate.Error](err); ok && failure.Code == sqlstate.DataCorrupted {
			return message.StatusConflict
		} else if err != nil {
			return err
		} else if version != taken.version {
			return message.StatusConflict
		}
	}
	return nil
}

// recoverSequenceLocks is prepareLocks for a transaction without read locks, whose commit validates everything else.
func (t *txn) recoverSequenceLocks(ctx context.Context) error {
	l := &t.locks
	if l.sequences.token != 0 || len(l.sequences.values) == 0 {
		return nil
	}
	request, response := message.Request{Body: &message.Acquire{}, Snapshot: t.snapshot, Locker: t.makeEmptyLocker()}, new(message.Response)
	request.Locker.Locks = slices.DeleteFunc(slices.Clone(l.held.locks), func(lock message.Lock) bool { return lock.Mode != message.ModeTableRowExclusive })
	if err := t.call(ctx, t.database.prefix, &request, response); err != nil {
		return err
	}
	err := t.verifySequenceValues(ctx)
	if err == nil {
		l.sequences.token = response.Token
	}
	return err
}

// KeepSequenceValue implements kv.Txn.
func (t *txn) KeepSequenceValue(ctx context.Context, sequence kv.Sequence, value int64, version kv.Version) (isKept bool, err error) {
	var storedVersion kv.Version
	err = t.retryRouting(ctx, func() (err error) {
		if ids := t.locks.sequences.listUnlockedIDs(sequence.ID); len(ids) > 0 {
			if err := t.callWithSequenceLocks(ctx, ids, &message.Acquire{}, new(message.Response)); err != nil {
				return err
			}
		}
		var state kv.SequenceState
		state, storedVersion, err = t.locateAndReadSequence(ctx, sequence.ID)
		isTaken := sequence.Cycle || !sequence.IsBefore(state, kv.SequenceState{LastValue: value, IsCalled: true})
		isKept = err == nil && isTaken && (version == 0 || version == storedVersion)
		return err
	})
	if isKept {
		t.recordSequenceValue(sequence, storedVersion)
	}
	return isKept, err
}
