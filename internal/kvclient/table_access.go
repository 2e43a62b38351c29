package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// FindMigration implements kv.Txn.
func (t *txn) FindMigration(ctx context.Context, spans []keys.Span, shouldWait bool) (hasFoundMigration bool, err error) {
	err = t.retryRouting(ctx, func() error {
		err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{MigrationSpans: spans}, Snapshot: t.snapshot}, new(message.Response))
		if !hasStatus(err, message.StatusReadersExcluded) {
			return err
		}
		hasFoundMigration = true
		if !shouldWait {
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
