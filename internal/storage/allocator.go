package storage

import (
	"context"
	"errors"
	"math"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/idlesync"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// rangeIDBlockSize is the number of range IDs that a node asks for at once, so that most splits do not involve the
// system range.
const rangeIDBlockSize = 16

// The sequences of the system database. Unlike a counter in a row, a sequence holds no lock across round trips, so
// thousands of nodes can use it at once.
var (
	nodeSequence  = kv.Sequence{ID: keys.FirstUserIndexID, Increment: 1, Min: int64(founderNodeID) + 1, Max: math.MaxInt64}
	rangeSequence = kv.Sequence{ID: keys.FirstUserIndexID + 1, Increment: 1, Min: int64(firstRangeID) + 1, Max: math.MaxInt64}
)

// allocator returns IDs that are never reused. It may skip some.
type allocator struct {
	system kv.Database

	mutex idlesync.Mutex
	// The unused part of the node's block is [nextRangeID, endRangeID).
	nextRangeID, endRangeID kv.RangeID
}

func (a *allocator) allocateNodeID(ctx context.Context) (kv.NodeID, error) {
	first, _, err := a.advanceSequence(ctx, nodeSequence, 1)
	return kv.NodeID(first), err
}

func (a *allocator) allocateRangeID(ctx context.Context) (kv.RangeID, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.nextRangeID == a.endRangeID {
		first, count, err := a.advanceSequence(ctx, rangeSequence, rangeIDBlockSize)
		if err != nil {
			return 0, err
		}
		a.nextRangeID, a.endRangeID = kv.RangeID(first), kv.RangeID(first)+kv.RangeID(count)
	}
	a.nextRangeID++
	return a.nextRangeID - 1, nil
}

func (a *allocator) begin() kv.Txn {
	return a.system.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
}

// advanceSequence allocates between 1 and maxCount values, and creates the sequence on its first use.
func (a *allocator) advanceSequence(ctx context.Context, sequence kv.Sequence, maxCount int) (first int64, count int, err error) {
	err = control.Retry(ctx, func() (err error) {
		txn := a.begin()
		defer txn.Rollback()
		if first, count, err = txn.AdvanceSequence(ctx, sequence, maxCount); errors.Is(err, kv.ErrSchemaChanged) {
			err = errors.Join(err, a.createSequence(ctx, sequence))
		}
		return err
	})
	return first, count, err
}

// createSequence reads the sequence's key first, so that the commit fails if another node has created it meanwhile.
func (a *allocator) createSequence(ctx context.Context, sequence kv.Sequence) error {
	txn := a.begin()
	defer txn.Rollback()
	results, err := txn.Read(ctx, []kv.Read{{Start: keys.AppendIndexID(nil, sequence.ID)}}, kv.ReadOptions{})
	if err != nil || len(results[0].Pairs) > 0 {
		return err
	}
	if err := txn.CreateSequence(sequence.ID, kv.SequenceState{LastValue: sequence.Min}); err != nil {
		return err
	}
	_, err = txn.Commit(ctx)
	return err
}
