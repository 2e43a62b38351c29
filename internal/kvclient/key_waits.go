package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sqlstate"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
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
	if request.TxnID != 0 {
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
	for {
		contested, err := w.findContestedWrite(ctx, request)
		if err != nil {
			return err
		} else if contested == nil {
			return message.StatusIdleHolder
		}
		locker := *request.Locker
		locker.Locks = []message.Lock{*contested}
		wait := message.Request{Body: &message.Acquire{}, Locker: &locker, Snapshot: t.snapshot, LockTimeout: request.LockTimeout}
		if err := w.sendRequest(ctx, t.database.prefix, &wait, new(message.Response)); err != nil {
			return err
		}
		if err := w.sendRequest(ctx, t.database.prefix, request, response); !hasStatus(err, message.StatusIdleHolder) {
			return err
		}
	}
}

// findContestedWrite returns the lock of a written key within a span of request that another transaction's lock excludes, or nil.
func (w *lockWait) findContestedWrite(ctx context.Context, request *message.Request) (*message.Lock, error) {
	t := w.txn
	if request.Locker == nil {
		return nil, nil
	}
	spanLocks := slices.DeleteFunc(slices.Clone(request.Locker.Locks), func(lock message.Lock) bool { return !lock.Mode.IsWrite() || lock.Span.IsPoint() })
	if len(spanLocks) == 0 {
		return nil, nil
	}
	var listing message.Response
	if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.ListLocks{}}, &listing); err != nil {
		return nil, err
	}
	for _, owner := range listing.Details.LockOwners {
		for _, held := range owner.Locker.Locks {
			index := slices.IndexFunc(spanLocks, func(lock message.Lock) bool { return held.Span.IsWithin(lock.Span) })
			if index < 0 || owner.TxnID == request.TxnID || !held.Span.IsPoint() || held.Mode.IsRead() || held.Mode > message.ModeWrite {
				continue
			}
			write, err := t.writes.findWrite(held.Span.Start, 0)
			if err != nil {
				return nil, err
			} else if write != nil && (write.value == nil || held.Mode >= message.ModeRowShare) {
				contested := spanLocks[index]
				contested.Span, contested.After = held.Span, fields.Summarize(write.value)
				return &contested, nil
			}
		}
	}
	return nil, nil
}
