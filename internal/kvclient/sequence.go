package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// CreateSequence implements kv.Txn.
func (t *txn) CreateSequence(id uint32, state kv.SequenceState) error {
	return t.Put(keys.AppendIndexID(nil, id), message.EncodeSequenceRecord(state, 0))
}

// findPrivateSequence returns the state of a sequence that this transaction created, or nil.
func (t *txn) findPrivateSequence(id uint32) (*kv.SequenceState, error) {
	write, err := t.writes.findWrite(keys.AppendIndexID(nil, id), 0)
	if write == nil {
		return nil, err
	}
	decoder := codec.NewDecoder(write.value)
	state := message.ReadSequenceState(&decoder)
	return &state, decoder.Err()
}

// sequenceUse names the locks that an insert holds from before it allocates values: those of a sequence and of a table.
type sequenceUse struct{ sequenceID, indexID uint32 }

// maxSequenceUseCount bounds lockState.sequenceUses. The locks of a forgotten use are requested again.
const maxSequenceUseCount = 16

// AnnounceInsert implements kv.Txn.
func (t *txn) AnnounceInsert(indexID uint32) {
	if indexID < keys.FirstTemporaryIndexID {
		t.locks.insertedIndexID = indexID
	}
}

// listMissingLocks returns the locks of use, unless it names no table or they are held. Each is a single key, which lies
// in the span of a table lock and is cheaper to compare.
func (t *txn) listMissingLocks(use sequenceUse) (locks []message.Lock) {
	if use.indexID == 0 || slices.Contains(t.locks.sequenceUses, use) {
		return nil
	}
	for _, id := range [...]uint32{use.sequenceID, use.indexID} {
		locks = append(locks, message.Lock{Span: keys.Span{Start: keys.AppendIndexID(nil, id)}, Mode: message.ModeTableRowExclusive, LockOrigin: t.makeLockOrigin()})
	}
	return locks
}

// callWithSequenceLocks sends body to home with locks, a result of listMissingLocks.
func (t *txn) callWithSequenceLocks(ctx context.Context, use sequenceUse, locks []message.Lock, body message.Body, response *message.Response) error {
	if err := t.prepareLocks(ctx, true); err != nil {
		return err
	}
	request := message.Request{Body: body, Snapshot: t.snapshot, Locker: t.makeLocker(kv.LockWait)}
	request.Locker.Locks, request.Locker.IsOptional = append(request.Locker.Locks, locks...), false
	if err := t.callWithLocker(ctx, &request, response); err != nil {
		return err
	}
	l := &t.locks
	l.hold(locks...)
	l.sequenceUses = append(l.sequenceUses[max(0, len(l.sequenceUses)+1-maxSequenceUseCount):], use)
	return nil
}

// callSequence sends body to a range, and waits while DDL holds the sequence id.
func (t *txn) callSequence(ctx context.Context, clusterKey []byte, id uint32, body message.Body, response *message.Response) error {
	for {
		if err := t.call(ctx, clusterKey, &message.Request{Body: body}, response); !hasStatus(err, message.StatusReadersExcluded) {
			return err
		}
		locker := t.makeEmptyLocker()
		locker.Locks, locker.IsOptional = []message.Lock{{Span: keys.Span{Start: keys.AppendIndexID(nil, id)}, Mode: message.ModeAccess}}, false
		if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{}, Snapshot: t.snapshot, Locker: locker}, response); err != nil {
			return err
		}
	}
}

// checkSequence returns a new version of home if logsChange is set. After a change outside home, its success shows that
// any DDL which copies the state will see that change.
func (t *txn) checkSequence(ctx context.Context, id uint32, logsChange bool) (kv.Version, error) {
	var response message.Response
	if err := t.callSequence(ctx, t.database.prefix, id, &message.CheckSequence{ID: id, LogsChange: logsChange}, &response); err != nil {
		return 0, err
	}
	return response.Version, nil
}

// routeToSequence calls action with the cluster key of the range that holds the sequence id.
func (t *txn) routeToSequence(ctx context.Context, id uint32, action func(clusterKey []byte) error) error {
	return t.retryRouting(ctx, func() error {
		destination, err := t.database.locate(ctx, keys.AppendIndexID(nil, id))
		if err != nil {
			return err
		}
		return action(destination.clusterKey)
	})
}

func (t *txn) allocateValues(ctx context.Context, clusterKey []byte, advance *message.AdvanceSequence, response *message.Response) error {
	id := advance.Sequence.ID
	use := sequenceUse{sequenceID: id, indexID: t.locks.insertedIndexID}
	locks, isHome := t.listMissingLocks(use), t.database.isHome(clusterKey)
	if locks != nil && isHome {
		return t.callWithSequenceLocks(ctx, use, locks, advance, response)
	} else if locks != nil {
		if err := t.callWithSequenceLocks(ctx, use, locks, &message.Acquire{}, response); err != nil {
			return err
		}
	}
	if err := t.callSequence(ctx, clusterKey, id, advance, response); err != nil || isHome || locks != nil && !response.Details.IsSequenceStored {
		return err
	}
	// The backup reads the sequences outside home only for a logged change.
	_, err := t.checkSequence(ctx, id, response.Details.IsSequenceStored)
	return err
}

// AdvanceSequence implements kv.Txn.
func (t *txn) AdvanceSequence(ctx context.Context, sequence kv.Sequence, count int) (first int64, allocatedCount int, err error) {
	private, err := t.findPrivateSequence(sequence.ID)
	if err != nil {
		return 0, 0, err
	}
	if private != nil {
		if first, allocatedCount, *private, err = sequence.Advance(*private, count); err != nil {
			return 0, 0, err
		}
		return first, allocatedCount, t.CreateSequence(sequence.ID, *private)
	}
	var response message.Response
	advance := &message.AdvanceSequence{Sequence: sequence, Count: count}
	if err := t.routeToSequence(ctx, sequence.ID, func(clusterKey []byte) error { return t.allocateValues(ctx, clusterKey, advance, &response) }); err != nil {
		return 0, 0, err
	}
	return response.Details.SequenceState.LastValue, response.Details.Count, nil
}

// SetSequence implements kv.Txn.
func (t *txn) SetSequence(ctx context.Context, id uint32, state kv.SequenceState) error {
	private, err := t.findPrivateSequence(id)
	if err != nil {
		return err
	} else if private != nil {
		return t.CreateSequence(id, state)
	}
	if set := t.unfinishedSet; set == nil || set.ID != id || set.State != state {
		t.unfinishedSet = &message.SetSequence{ID: id, State: state}
	}
	set := t.unfinishedSet
	err = t.routeToSequence(ctx, id, func(clusterKey []byte) (err error) {
		if set.Version == 0 {
			if set.Version, err = t.checkSequence(ctx, id, true); err != nil {
				return err
			}
		}
		if err = t.callSequence(ctx, clusterKey, id, set, new(message.Response)); err == nil && !t.database.isHome(clusterKey) {
			_, err = t.checkSequence(ctx, id, true)
		}
		return err
	})
	if err == nil {
		t.unfinishedSet = nil
	}
	return err
}

// GetSequence implements kv.Txn.
func (t *txn) GetSequence(ctx context.Context, id uint32) (kv.SequenceState, error) {
	private, err := t.findPrivateSequence(id)
	if err != nil {
		return kv.SequenceState{}, err
	} else if private != nil {
		return *private, nil
	}
	var response message.Response
	err = t.routeToSequence(ctx, id, func(clusterKey []byte) error {
		return t.call(ctx, clusterKey, &message.Request{Body: &message.GetSequence{ID: id}}, &response)
	})
	if err != nil {
		return kv.SequenceState{}, err
	}
	return response.Details.SequenceState, nil
}
