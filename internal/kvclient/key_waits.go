package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// retryAfterKeyWaits follows message.StatusIdleHolder for request. Home cannot tell which keys a write lock of a span stands
// for, and so whether PostgreSQL would wait too. This waits for each written key that another transaction has locked, and
// then sends request again. No request queues behind the span in the meantime.
func (t *txn) retryAfterKeyWaits(ctx context.Context, request *message.Request, response *message.Response, startTime *time.Duration) error {
	for {
		contested, err := t.findContestedWrite(ctx, request)
		if err != nil {
			return err
		} else if contested == nil {
			return message.StatusIdleHolder
		}
		locker := *request.Locker
		locker.Locks = []message.Lock{*contested}
		wait := message.Request{Body: &message.Acquire{}, Locker: &locker, Snapshot: t.snapshot, LockTimeout: request.LockTimeout}
		if err := t.callSince(ctx, t.database.prefix, &wait, new(message.Response), startTime); err != nil {
			return err
		}
		if err := t.callSince(ctx, t.database.prefix, request, response, startTime); !hasStatus(err, message.StatusIdleHolder) {
			return err
		}
	}
}

// findContestedWrite returns the lock of a written key within a span of request that another transaction's lock excludes, or nil.
func (t *txn) findContestedWrite(ctx context.Context, request *message.Request) (*message.Lock, error) {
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
