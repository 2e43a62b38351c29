package advisory

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/types"
)

// A transaction ID is a timestamptz followed by a tag. A node leases a tag for an interval of ID times, and the tag's record
// holds the end of its last interval. The intervals of one tag are disjoint, so IDs are unique whatever the clocks show.

const (
	tagBitCount      = 12
	tagLeaseDuration = time.Minute
	// tagRecordKind takes the position of a lock record's flag.
	tagRecordKind = 2
)

// IDAllocator issues the results of txid_current() for one database on one node. The zero value is ready, and it is safe
// for concurrent use.
type IDAllocator struct {
	mutex sync.Mutex
	// The ID times in [nextTime, endTime) are unused, and leased under tag.
	tag, nextTime, endTime int64
	// renewal is nil unless a call of Renew is running, and is closed when that ends.
	renewal chan struct{}
}

// TryAllocate returns an ID above all of its earlier results, or zero if Renew must precede that.
func (a *IDAllocator) TryAllocate(now time.Time) int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	idTime := max(types.TimestampFromTime(now), a.nextTime)
	if idTime >= a.endTime {
		return 0
	}
	a.nextTime = idTime + 1
	return idTime<<tagBitCount | a.tag
}

// Renew leases a tag, or waits for the call that does. sessionMeter is paused.
func (a *IDAllocator) Renew(ctx context.Context, database kv.Database, sessionMeter *admission.Meter, now time.Time) error {
	a.mutex.Lock()
	running, own := a.renewal, make(chan struct{})
	// After a step back of the clock, the interval must still reach beyond the earlier IDs.
	now = now.Add(time.Duration(max(0, a.nextTime-types.TimestampFromTime(now))) * time.Microsecond)
	if running == nil {
		a.renewal = own
	}
	a.mutex.Unlock()
	if running != nil {
		select {
		case <-running:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	var tag, leaseStart, leaseEnd int64
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.tag, a.nextTime, a.endTime, a.renewal = tag, max(a.nextTime, leaseStart), leaseEnd, nil
		close(own)
	}()
	var expiry time.Time
	err := (&store{database: database}).runTransaction(ctx, admission.StageRunning, sessionMeter, func(txn kv.Txn) (err error) {
		if tag, expiry, err = findFreeTag(ctx, txn, now); err != nil {
			return err
		}
		if expiry.Before(now) {
			expiry = now.Truncate(time.Millisecond)
		}
		return txn.Put(makeTagKey(tag), encodeExpiry(expiry.Add(tagLeaseDuration)))
	})
	if err == nil {
		leaseStart, leaseEnd = types.TimestampFromTime(expiry), types.TimestampFromTime(expiry.Add(tagLeaseDuration))
	}
	return err
}

func makeTagKey(tag int64) []byte {
	return binary.BigEndian.AppendUint16(append(keys.AppendIndexID(nil, keys.AdvisoryLockIndexID), tagRecordKind), uint16(tag))
}

// findFreeTag returns the lowest tag whose last interval has ended by now, or else the one that ends first. The tags
// that have a record are consecutive.
func findFreeTag(ctx context.Context, txn kv.Txn, now time.Time) (tag int64, expiry time.Time, err error) {
	var recordCount int64
	for read, hasMore := (kv.Read{Start: makeTagKey(0), End: makeTagKey(1 << tagBitCount)}), true; hasMore; {
		results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return 0, expiry, err
		}
		for _, pair := range results[0].Pairs {
			stored, err := decodeExpiry(pair.Value)
			if err != nil || !stored.After(now) {
				return recordCount, stored, err
			} else if recordCount == 0 || stored.Before(expiry) {
				tag, expiry = recordCount, stored
			}
			recordCount++
		}
		hasMore = read.Advance(results[0])
	}
	if recordCount < 1<<tagBitCount {
		return recordCount, time.Time{}, nil
	}
	return tag, expiry, nil
}
