package kvclient

import (
	"context"
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A lookup by key locks its row before the caller tests the other conditions. PostgreSQL locks only a row that passes them,
// so a block keeps only a read lock on any other.

// RejectRow implements kv.Txn.
func (t *txn) RejectRow(key []byte) {
	if row, isLocked := t.locks.lockedRows[string(key)]; isLocked && t.isInteractive {
		row.rejectedCount++
		t.locks.lockedRows[string(key)], t.locks.hasRejectedRow = row, true
	}
}

// takeRejectedRows forgets the locks of the rejected rows and of the index entries that led to them, and returns those.
func (t *txn) takeRejectedRows() (released []message.Lock) {
	l := &t.locks
	isRejected := func(key []byte) bool {
		row := l.lockedRows[string(key)]
		return row.rejectedCount > 0 && row.rejectedCount == row.readCount && !t.IsWrittenSince(key, 1)
	}
	positions := map[string]kv.Savepoint{}
	for key, row := range l.lockedRows {
		if isRejected([]byte(key)) || row.rowKey != nil && isRejected(row.rowKey) {
			positions[key] = row.position
		}
	}
	for _, key := range slices.Sorted(maps.Keys(positions)) {
		delete(l.lockedRows, key)
		released = append(released, message.Lock{Span: keys.Span{Start: []byte(key)}, LockOrigin: message.LockOrigin{Position: positions[key]}})
	}
	l.held.locks = slices.DeleteFunc(l.held.locks, func(lock message.Lock) bool {
		position, isReleased := positions[string(lock.Span.Start)]
		return isReleased && lock.Mode == message.ModeRow && lock.Span.IsPoint() && lock.Position >= position
	})
	l.hasRejectedRow, l.held.publishedCount = false, 0
	return released
}

func (t *txn) releaseRejectedRows(ctx context.Context) error {
	if !t.locks.hasRejectedRow {
		return nil
	}
	body := &message.Acquire{IsBlind: true, ReleasedRows: t.takeRejectedRows()}
	return t.retryRouting(ctx, func() error {
		if err := t.prepareLocks(ctx, true); err != nil || len(body.ReleasedRows) == 0 {
			return err
		}
		_, err := t.acquire(ctx, body, nil, kv.LockWait)
		return err
	})
}
