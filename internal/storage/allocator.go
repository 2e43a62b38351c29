package storage

import (
	"context"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// rangeIDBlockSize is the number of range IDs that a node reserves at once, so that most splits do not involve the
// system range.
const rangeIDBlockSize = 16

// The counters in the system database, each of which holds the number of IDs allocated since initialization.
var (
	nodeCounterKey  = keys.AppendIndexID(nil, keys.FirstUserIndexID)
	rangeCounterKey = keys.AppendIndexID(nil, keys.FirstUserIndexID+1)
)

// allocator returns IDs that are never reused. It may skip some.
type allocator struct {
	system kv.Database

	mutex sync.Mutex
	// The unused part of the node's block is [nextRangeID, endRangeID).
	nextRangeID, endRangeID kv.RangeID
}

func (a *allocator) allocateNodeID(ctx context.Context) (kv.NodeID, error) {
	previous, err := a.advanceCounter(ctx, nodeCounterKey, 1)
	return founderNodeID + 1 + kv.NodeID(previous), err
}

func (a *allocator) allocateRangeID(ctx context.Context) (kv.RangeID, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.nextRangeID == a.endRangeID {
		previous, err := a.advanceCounter(ctx, rangeCounterKey, rangeIDBlockSize)
		if err != nil {
			return 0, err
		}
		a.nextRangeID = firstRangeID + 1 + kv.RangeID(previous)
		a.endRangeID = a.nextRangeID + rangeIDBlockSize
	}
	a.nextRangeID++
	return a.nextRangeID - 1, nil
}

// advanceCounter adds count to a counter, and returns its previous value.
func (a *allocator) advanceCounter(ctx context.Context, key []byte, count uint64) (previous uint64, err error) {
	err = control.Retry(ctx, func() error {
		txn := a.system.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		defer txn.Rollback()
		results, err := txn.Read(ctx, []kv.Read{{Start: key}}, kv.ReadOptions{Lock: kv.LockWait})
		if err != nil {
			return err
		}
		previous = 0
		for _, pair := range results[0].Pairs {
			decoder := codec.NewDecoder(pair.Value)
			if previous = decoder.ReadUint(); decoder.Err() != nil {
				return decoder.Err()
			}
		}
		if err := txn.Put(key, codec.AppendUint(nil, previous+count)); err != nil {
			return err
		}
		_, err = txn.Commit(ctx)
		return err
	})
	return previous, err
}
