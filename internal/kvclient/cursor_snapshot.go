package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// An open cursor has yet to read, and so to lock, some of its rows. A block that has only read therefore keeps its snapshot while
// it has one. It locks what it reads for as long as that is unchanged at the latest version, and then continues without locks.

// keepsSnapshot reports whether kv.Statement.KeepsSnapshot applies to the running request.
func (t *txn) keepsSnapshot() bool {
	l := &t.locks
	return l.statement.KeepsSnapshot && l.isInteractive() && t.snapshot != 0 && t.dependency == 0 && !l.precedesRowLock &&
		!t.unlocked.needsLatest && t.HasOnlyRead()
}

// dropLostLocks replaces the recovery of lost locks, which would advance the snapshot.
func (t *txn) dropLostLocks() {
	if t.keepsSnapshot() && t.LocksReads() && !t.isProtected() {
		t.unlocked.dropReadLocks(false)
	}
}

// acquireReadLocks is acquire that leaves the snapshot unchanged if keepsSnapshot holds.
func (t *txn) acquireReadLocks(ctx context.Context, locks []message.Lock) (*message.Response, error) {
	if snapshot := t.snapshot; t.keepsSnapshot() {
		defer func() { t.snapshot = snapshot }()
	}
	return t.acquire(ctx, &message.Acquire{}, locks, kv.LockNone)
}

// readAndLockAtSnapshot executes some of reads at the current snapshot, and then locks them.
func (c *readCall) readAndLockAtSnapshot(ctx context.Context, home target, reads []kv.Read) ([]kv.Result, error) {
	t := c.txn
	results, err := c.readAcrossRanges(ctx, home, reads)
	if err != nil {
		return nil, err
	}
	c.deriver.Origin = t.makeLockOrigin()
	locks := c.listLocks(reads, results)
	response, err := t.acquireReadLocks(ctx, locks)
	if err == nil && response.HasChanged && t.LocksReads() {
		checks := make([]message.Check, len(locks))
		for index, lock := range locks {
			checks[index] = message.Check{Span: lock.Span, Predicate: lock.Predicate}
		}
		if _, err = t.validateChecks(ctx, checks); isOutdatedError(err) {
			t.unlocked.dropReadLocks(false)
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	c.recordReads(reads, results)
	return results, nil
}
