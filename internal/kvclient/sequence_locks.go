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

// maxLockedIDCount bounds sequenceClient.lockedIDs. A forgotten lock is requested again.
const maxLockedIDCount = 32

// sequenceClient sends a transaction's sequence requests, and holds those locks.
type sequenceClient struct {
	txn *txn
	// unfinishedSet is the request of a SetSequence that has failed, and may have had its effect. Its retry sends the same.
	unfinishedSet *message.SetSequence
	// unusedAllocation was made outside home, which then reported a schema change. No caller has its values, and only the same statement may take them.
	unusedAllocation *sequenceAllocation
	// targetIDs has the arguments of the statement's first targetCount calls of AnnounceInsert, without duplicates.
	targetIDs   [8]uint32
	targetCount int
	// lockedIDs are indexes and sequences whose locks have been granted.
	lockedIDs []uint32
	// values has one element for each locked sequence that has issued a value.
	values []sequenceValue
	// lastSerial is the last message.AdvanceSequence.Serial.
	lastSerial uint64
	// hasShownValue is message.Locker.HasShownSequenceValue.
	hasShownValue bool
	// token is zero, or is valid for the locks of lockedIDs and values. Only a transaction without read locks needs it.
	token uint64
}

// sequenceValue stands for the values that the sequence id has issued at version, from position on.
type sequenceValue struct {
	id       uint32
	version  kv.Version
	position kv.Savepoint
	// isSet follows the transaction's own SetSequence, after which another execution could take no new values.
	isSet bool
}

func (s *sequenceClient) rollBackTo(savepoint kv.Savepoint) {
	s.values = slices.DeleteFunc(s.values, func(taken sequenceValue) bool { return taken.position >= savepoint })
	if len(s.values) == 0 {
		s.forgetLocks()
	}
}

func (s *sequenceClient) forgetLocks() { s.lockedIDs, s.token = nil, 0 }

// AnnounceInsert implements kv.Txn.
func (t *txn) AnnounceInsert(indexID uint32) {
	if l := &t.sequences; indexID < keys.FirstTemporaryIndexID && !slices.Contains(l.targetIDs[:l.targetCount], indexID) {
		l.targetCount = min(l.targetCount+1, len(l.targetIDs))
		l.targetIDs[l.targetCount-1] = indexID
	}
}

// listUnlockedIDs returns what the statement must still lock before it takes a value of the sequence id.
func (s *sequenceClient) listUnlockedIDs(id uint32) []uint32 {
	if s.targetCount == 0 {
		return nil
	}
	return slices.DeleteFunc(append([]uint32{id}, s.targetIDs[:s.targetCount]...), func(id uint32) bool { return slices.Contains(s.lockedIDs, id) })
}

// callWithSequenceLocks sends body to home with the locks of ids. Each is a single key, which lies in the span of a table
// lock and is cheaper to compare.
func (s *sequenceClient) callWithSequenceLocks(ctx context.Context, ids []uint32, body message.Body, response *message.Response) error {
	t := s.txn
	if err := t.prepareLocks(ctx, true); err != nil {
		return err
	}
	locks := make([]message.Lock, len(ids))
	for index, id := range ids {
		locks[index] = message.Lock{Span: keys.Span{Start: keys.AppendIndexID(nil, id)}, Mode: message.ModeTableRowExclusive, LockOrigin: t.makeLockOrigin()}
	}
	request := message.Request{Body: body, Snapshot: t.snapshot, Locker: t.makeLocker(kv.LockWait)}
	if advance, isAdvance := body.(*message.AdvanceSequence); isAdvance && advance.Serial != 0 {
		request.Flags = message.FlagRepeatable
	}
	request.Locker.Locks, request.Locker.IsOptional = append(request.Locker.Locks, locks...), false
	if err := t.callWithLocker(ctx, &request, response); err != nil {
		return err
	}
	t.locks.hold(locks...)
	s.token = response.Token
	s.lockedIDs = append(s.lockedIDs[max(0, len(s.lockedIDs)+len(ids)-maxLockedIDCount):], ids...)
	return nil
}

// recordSequenceValue keeps the first version, because the locks may have been lost since.
func (s *sequenceClient) recordSequenceValue(sequence kv.Sequence, version kv.Version) {
	if s.targetCount > 0 && !sequence.Cycle && s.txn.GetSequenceVersion(sequence.ID) == 0 {
		s.values = append(s.values, sequenceValue{id: sequence.ID, version: version, position: s.txn.writes.usePosition()})
	}
}

// GetSequenceVersion implements kv.Txn.
func (t *txn) GetSequenceVersion(id uint32) kv.Version {
	for _, taken := range t.sequences.values {
		if taken.id == id {
			return taken.version
		}
	}
	return 0
}

func (s *sequenceClient) locateAndReadSequence(ctx context.Context, id uint32) (kv.SequenceState, kv.Version, error) {
	destination, err := s.txn.database.locate(ctx, keys.AppendIndexID(nil, id))
	if err != nil {
		return kv.SequenceState{}, 0, err
	}
	return s.readSequence(ctx, destination.clusterKey, id)
}

// adoptOwnVersion follows the transaction's SetSequence of id. The new version stands for its earlier values only if their locks
// have lasted until now. After any failure, the old version remains, so verifySequenceValues fails.
func (s *sequenceClient) adoptOwnVersion(ctx context.Context, id uint32) {
	t := s.txn
	index := slices.IndexFunc(s.values, func(taken sequenceValue) bool { return taken.id == id })
	if index < 0 {
		return
	}
	s.values[index].isSet = true
	_, version, err := s.locateAndReadSequence(ctx, id)
	request, response := message.Request{Body: &message.Acquire{}, Snapshot: t.snapshot, Locker: t.makeEmptyLocker()}, new(message.Response)
	request.Locker.IsOptional = false
	if err == nil && request.Locker.Token != 0 && t.call(ctx, t.database.prefix, &request, response) == nil {
		s.values[index].version = version
	}
}

// verifySequenceValues follows the recovery of lost locks, and returns StatusConflict if a sequence has been set or is gone.
// Its state would not tell, because it may have issued the same values again.
func (s *sequenceClient) verifySequenceValues(ctx context.Context) error {
	for _, taken := range s.values {
		_, version, err := s.locateAndReadSequence(ctx, taken.id)
		// taken.id can be from an earlier schema version, so DDL may have removed its record.
		if failure, ok := errors.AsType[*sqlstate.Error](err); ok && failure.Code == sqlstate.DataCorrupted {
			return message.StatusConflict
		} else if err != nil {
			return err
		} else if version != taken.version && taken.isSet {
			return sqlstate.Errorf(sqlstate.SerializationFailure, "could not serialize access due to a concurrent change of a sequence that this transaction has set")
		} else if version != taken.version {
			return message.StatusConflict
		}
	}
	return nil
}

// recoverSequenceLocks is prepareLocks for a transaction without read locks, whose commit validates everything else.
func (s *sequenceClient) recoverSequenceLocks(ctx context.Context) error {
	t := s.txn
	l := &t.locks
	if s.token != 0 || len(s.values) == 0 {
		return nil
	}
	request, response := message.Request{Body: &message.Acquire{}, Snapshot: t.snapshot, Locker: t.makeEmptyLocker()}, new(message.Response)
	request.Locker.Locks = slices.DeleteFunc(slices.Clone(l.held.locks), func(lock message.Lock) bool { return lock.Mode != message.ModeTableRowExclusive })
	if err := t.call(ctx, t.database.prefix, &request, response); err != nil {
		return err
	}
	err := s.verifySequenceValues(ctx)
	if err == nil {
		s.token = response.Token
	}
	return err
}

// KeepSequenceValue implements kv.Txn.
func (t *txn) KeepSequenceValue(ctx context.Context, sequence kv.Sequence, value int64, version kv.Version) (isKept bool, err error) {
	var storedVersion kv.Version
	err = t.retryRouting(ctx, func() (err error) {
		if ids := t.sequences.listUnlockedIDs(sequence.ID); len(ids) > 0 {
			if err := t.sequences.callWithSequenceLocks(ctx, ids, &message.Acquire{}, new(message.Response)); err != nil {
				return err
			}
		}
		var state kv.SequenceState
		state, storedVersion, err = t.sequences.locateAndReadSequence(ctx, sequence.ID)
		isTaken := sequence.Cycle || !sequence.IsBefore(state, kv.SequenceState{LastValue: value, IsCalled: true})
		isKept = err == nil && isTaken && (version == 0 || version == storedVersion)
		return err
	})
	if isKept {
		t.sequences.recordSequenceValue(sequence, storedVersion)
	}
	return isKept, err
}
