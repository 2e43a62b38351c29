package kvclient

import "github.com/baltra/baltradb/internal/kv"

// GetSnapshot implements kv.Txn.
func (t *txn) GetSnapshot() kv.Version { return t.snapshot }

// HasLockedScan implements kv.Txn.
func (t *txn) HasLockedScan() bool { return len(t.locks.lockedScans) > 0 }

// KeepSnapshot implements kv.Txn. The transaction continues as one whose read locks home has ended.
func (t *txn) KeepSnapshot(snapshot kv.Version, isLocked bool) {
	if t.snapshot != snapshot || !t.locks.isInteractive() || !t.HasOnlyRead() || t.unlocked.needsLatest {
		return
	}
	if !t.locks.hasLostReadLocks {
		if isLocked {
			return
		}
		t.unlocked.dropReadLocks(false)
	}
	t.unlocked.hasStatementSnapshot, t.unlocked.canRelock = true, false
}
