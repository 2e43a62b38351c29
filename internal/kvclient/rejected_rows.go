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
	if row, isLocked := t.rows.lockedRows[string(key)]; isLocked && t.locks.isInteractive() {
		row.rejectedCount++
		t.rows.lockedRows[string(key)], t.rows.hasRejectedRow = row, true
	}
}

// takeRejectedRows forgets the locks of the rejected rows and of the index entries that led to them, and returns those.
func (r *rowLocks) takeRejectedRows() (released []message.Lock) {
	l := &r.txn.locks
	isRejected := func(key []byte) bool {
		row := r.lockedRows[string(key)]
		return row.rejectedCount > 0 && row.rejectedCount == row.readCount && !r.txn.IsWrittenSince(key, 1)
	}
	positions := map[string]kv.Savepoint{}
	for key, row := range r.lockedRows {
		if isRejected([]byte(key)) || row.rowKey != nil && isRejected(row.rowKey) {
			positions[key] = row.position
		}
	}
	for _, key := range slices.Sorted(maps.Keys(positions)) {
		delete(r.lockedRows, key)
		released = append(released, message.Lock{Span: keys.Span{Start: []byte(key)}, LockOrigin: message.LockOrigin{Position: positions[key]}})
	}
	l.held.locks = slices.DeleteFunc(l.held.locks, func(lock message.Lock) bool {
		position, isReleased := positions[string(lock.Span.Start)]
		return isReleased && lock.Mode == message.ModeRow && lock.Span.IsPoint() && lock.Position >= position
	})
	r.hasRejectedRow, l.held.publishedCount = false, 0
	return released
}

func (r *rowLocks) releaseRejectedRows(ctx context.Context) error {
	t := r.txn
	if !r.hasRejectedRow {
		return nil
	}
	body := &message.Acquire{IsBlind: true, ReleasedRows: r.takeRejectedRows()}
	return t.retryRouting(ctx, func() error {
		if err := t.prepareLocks(ctx, true); err != nil || len(body.ReleasedRows) == 0 {
			return err
		}
		_, err := t.acquire(ctx, body, nil, kv.LockWait)
		return err
	})
}
