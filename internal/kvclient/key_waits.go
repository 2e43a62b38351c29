package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// lockWait sends a request until its locks are granted, under a lock timeout that counts from startTime.
type lockWait struct {
	txn       *txn
	startTime time.Duration
}

func (w *lockWait) sendRequest(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	return w.txn.meterRequest(clusterKey, request, response, func() error {
		return w.txn.database.call(ctx, clusterKey, request, response, func() error {
			return w.continueLockWait(request, response)
		})
	})
}

// continueLockWait follows StatusRetry, and returns nil if request is to be sent again.
func (w *lockWait) continueLockWait(request *message.Request, response *message.Response) error {
	t := w.txn
	if request.TxnID != 0 && !response.IsOverBacklogLimit {
		// The transaction may now have a request in the lock table.
		t.startLease(request.TxnID)
		if request.Locker == nil && request.GetType() == message.TypeCommit {
			request.Locker = t.makeEmptyLocker()
		}
	}
	if t.locks.timeout == 0 {
		return nil
	}
	now := t.database.client.runtime.Now()
	isExplicit := response.Details != nil && response.Details.HasExplicitBlocker
	if response.Details != nil && response.Details.IsAwaitingAdmission || !isExplicit && t.locks.isInteractive() && t.costs.stage == admission.StageCommit {
		w.startTime = now
	}
	if request.LockTimeout = w.startTime + t.locks.timeout - now; request.LockTimeout > 0 {
		return nil
	}
	failure := sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")
	if !isExplicit {
		return failure.MarkRestriction()
	}
	return failure
}

// retryAfterKeyWaits follows message.StatusIdleHolder for request. Home cannot tell which keys a write lock of a span stands
// for, and so whether PostgreSQL would wait too. This waits for each written key that another transaction has locked, and
// then sends request again. No request queues behind the span in the meantime.
func (w *lockWait) retryAfterKeyWaits(ctx context.Context, request *message.Request, response *message.Response) error {
	t := w.txn
	if request.Locker == nil || !request.Locker.HasBulkWrite() {
		return message.StatusIdleHolder
	}
	for {
		contested, err := w.findContestedWrite(ctx, request)
		if err != nil {
			return err
		}
		if contested == nil {
			break
		} else if err := w.waitForKeys(ctx, request, []message.Lock{*contested}); err != nil {
			return err
		}
		if err := w.sendRequest(ctx, t.database.prefix, request, response); !hasStatus(err, message.StatusIdleHolder) {
			return err
		}
	}
	switch sample, err := w.sampleWritesInHeldSpans(ctx, request); {
	case err != nil:
		return err
	case len(sample) > 0:
		// The holder's heartbeats tell home whether it has used one of these keys.
		if err := w.waitForKeys(ctx, request, sample); err != nil {
			return err
		}
		if err := w.sendRequest(ctx, t.database.prefix, request, response); !hasStatus(err, message.StatusIdleHolder) {
			return err
		}
	}
	// Home can now terminate the holder, and otherwise fails the request without another wait.
	checked, locker := *request, *request.Locker
	checked.Locker, locker.HasCheckedKeys = &locker, true
	return w.sendRequest(ctx, t.database.prefix, &checked, response)
}

// waitForKeys takes locks in place of those of request.
func (w *lockWait) waitForKeys(ctx context.Context, request *message.Request, locks []message.Lock) error {
	locker := *request.Locker
	locker.Locks = locks
	wait := message.Request{Body: &message.Acquire{}, Locker: &locker, Snapshot: w.txn.snapshot, LockTimeout: request.LockTimeout}
	return w.sendRequest(ctx, w.txn.database.prefix, &wait, new(message.Response))
}

// A holder's heartbeats report on a sample within these bounds in less than the 5 s for which home waits.
const maxSampledKeyCount, maxSampledKeySize = maxPendingConditionCount, 64 << 10

// sampleWritesInHeldSpans returns the locks of written keys within a span of request that another transaction's bulk write covers too.
// Beyond the bounds, it returns evenly spaced ones.
func (w *lockWait) sampleWritesInHeldSpans(ctx context.Context, request *message.Request) (sample []message.Lock, err error) {
	t := w.txn
	var listing message.Response
	if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.ListLocks{}}, &listing); err != nil || listing.Details == nil {
		return nil, err
	}
	var held []message.Lock
	for _, owner := range listing.Details.LockOwners {
		if owner.TxnID != request.TxnID {
			held = append(held, slices.DeleteFunc(owner.Locker.Locks, func(lock message.Lock) bool { return !lock.IsBulkWrite() })...)
		}
	}
	stride, keyCount, size := 1, 0, 0
	for _, requested := range request.Locker.Locks {
		if !requested.IsBulkWrite() || !slices.ContainsFunc(held, func(lock message.Lock) bool { return lock.Span.Overlaps(requested.Span) }) {
			continue
		}
		err := t.writes.iterateWrites(requested.Span, false, 0, func(key, _ []byte) bool {
			if keyCount++; keyCount%stride == 0 {
				lock := requested
				lock.Span = keys.Span{Start: slices.Clone(key)}
				sample, size = append(sample, lock), size+len(key)
			}
			if len(sample) > maxSampledKeyCount || size > maxSampledKeySize {
				sample, size = halveSample(sample)
				stride *= 2
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return sample, nil
}

// halveSample keeps every second lock, and returns the size of their keys.
func halveSample(sample []message.Lock) (kept []message.Lock, size int) {
	for index := 0; index < len(sample); index += 2 {
		kept, size = append(kept, sample[index]), size+len(sample[index].Span.Start)
	}
	return kept, size
}

// findContestedWrite returns the lock of a written key within a span of request that another transaction's lock excludes, or nil.
func (w *lockWait) findContestedWrite(ctx context.Context, request *message.Request) (*message.Lock, error) {
	t := w.txn
	for _, requested := range request.Locker.Locks {
		for remaining := requested.Span; requested.IsBulkWrite(); {
			var listing message.Response
			if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.ListLocks{Span: remaining}}, &listing); err != nil {
				return nil, err
			}
			if listing.Details == nil || len(listing.Details.LockOwners) == 0 {
				break
			}
			page := listing.Details.LockOwners[0].Locker.Locks
			for _, held := range page {
				write, err := t.writes.findWrite(held.Span.Start, 0)
				if err != nil {
					return nil, err
				} else if write != nil && (write.value == nil || held.Mode >= message.ModeRowShare) {
					requested.Span, requested.After = held.Span, fields.Summarize(write.value)
					return &requested, nil
				}
			}
			remaining.Start = append(slices.Clip(page[len(page)-1].Span.Start), 0)
		}
	}
	return nil, nil
}
