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
	if request.Locker == nil || !request.Locker.HasBulkWrite() {
		return message.StatusIdleHolder
	}
	for {
		contested, err := w.findContestedWrite(ctx, request)
		if err != nil {
			return err
		}
		locker := *request.Locker
		if contested == nil {
			// Home can now terminate the holder, and otherwise fails the request without another wait.
			checked := *request
			checked.Locker, locker.HasCheckedKeys = &locker, true
			return w.sendRequest(ctx, t.database.prefix, &checked, response)
		}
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
