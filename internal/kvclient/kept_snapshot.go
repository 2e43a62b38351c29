package kvclient

import "github.com/baltra/baltradb/internal/kv"

// GetSnapshot implements kv.Txn.
func (t *txn) GetSnapshot() kv.Version { return t.snapshot }

// KeepSnapshot implements kv.Txn. The transaction continues as one whose read locks home has ended.
func (t *txn) KeepSnapshot(snapshot kv.Version) {
	if t.snapshot != snapshot || !t.locks.isInteractive() || !t.HasOnlyRead() || t.unlocked.needsLatest {
		return
	}
	if !t.locks.hasLostReadLocks {
		t.unlocked.dropReadLocks(false)
	}
	t.unlocked.hasStatementSnapshot, t.unlocked.canRelock = true, false
}
