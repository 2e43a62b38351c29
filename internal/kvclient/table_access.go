package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// WaitForAccess implements kv.Txn.
func (t *txn) WaitForAccess(ctx context.Context, spans []keys.Span) (hasFoundMigration bool, err error) {
	err = t.retryRouting(ctx, func() error {
		err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{WaitsForMigration: true}, Snapshot: t.snapshot}, new(message.Response))
		if !hasStatus(err, message.StatusReadersExcluded) {
			return err
		}
		hasFoundMigration = true
		if len(spans) == 0 {
			return nil
		}
		locker := t.makeEmptyLocker()
		locker.IsOptional = false
		for _, span := range spans {
			locker.Locks = append(locker.Locks, message.Lock{Span: span, Mode: message.ModeAccess})
		}
		return t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{}, Snapshot: t.snapshot, Locker: locker}, new(message.Response))
	})
	return hasFoundMigration, err
}
