package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A block that holds locks shares the catalog records of a statement before the statement ends, or DDL could fail its
// commit.

// ShareSpan implements kv.Txn.
func (t *txn) ShareSpan(span keys.Span) {
	l := &t.locks
	if t.locks.isInteractive() && t.locks.needsReadLocks() || l.statement.SharesCatalog {
		l.deferred.add(message.Lock{Span: span, Mode: message.ModeShared})
	}
}

// hasUnsentShares reports whether the transaction holds locks or has kv.Statement.SharesCatalog, but lacks a lock of ShareSpan.
func (t *txn) hasUnsentShares() bool {
	return (t.locks.token != 0 || t.locks.statement.SharesCatalog && !t.locks.hasLostReadLocks) && slices.ContainsFunc(t.locks.deferred.locks, isCatalogShare)
}

func isCatalogShare(lock message.Lock) bool {
	return lock.Mode.IsRead() && keys.CatalogSpan.Contains(lock.Span.Start)
}

// adoptSchema lets a statement with kv.Statement.AdoptSchema outlive DDL on objects that it does not use.
func (t *txn) adoptSchema(ctx context.Context, cause error) error {
	for hasStatus(cause, message.StatusSchemaChanged) {
		version, err := t.locks.statement.AdoptSchema()
		if err != nil {
			return err
		}
		t.schemaVersion = version
		cause = t.advanceSnapshot(ctx)
	}
	return cause
}
