package transaction

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errLockTimeout = sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")

// LimitLockWait applies lock_timeout to a wait that storage does not see.
func (r *Runner) LimitLockWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := r.state.settings.LockTimeout; timeout > 0 {
		return context.WithTimeoutCause(ctx, timeout, errLockTimeout)
	}
	return ctx, func() {}
}

func makeLockRequest(kind valueKind, lock builtins.AdvisoryLock) valueRequest {
	return valueRequest{kind: kind, key: lock.Key, flags: [2]bool{lock.IsPair, lock.IsShared}}
}

// AcquireAdvisoryLock reports whether the lock was granted. With wait set, it returns true or an error.
func (r *Runner) AcquireAdvisoryLock(lock builtins.AdvisoryLock, wait bool, checkDeadlock advisory.DeadlockCheck) (bool, error) {
	if r.isSessionReadOnly {
		return false, kv.NewReadOnlyError("acquire an advisory lock")
	} else if err := r.lockPatchedRows(); err != nil {
		return false, err
	} else if lock.IsTransaction {
		return r.acquireAdvisoryLock(lock, wait, checkDeadlock)
	}
	return r.runRecorded(makeLockRequest(sessionLockAcquisition, lock), func() (bool, error) { return r.acquireAdvisoryLock(lock, wait, checkDeadlock) })
}

func (r *Runner) acquireAdvisoryLock(lock builtins.AdvisoryLock, wait bool, checkDeadlock advisory.DeadlockCheck) (isGranted bool, err error) {
	err = r.Wait(func(ctx context.Context) error {
		if r.advisoryLocks == nil {
			r.advisoryLocks = advisory.NewHolder(r.database.Storage, r.meter, advisory.DefaultLeaseDuration)
			r.publishedLocks.Store(r.advisoryLocks)
		}
		if isGranted = r.repeatAdvisoryLock(lock); isGranted {
			return nil
		}
		// lock_timeout covers the wait for another holder, and not the commit of a free lock's record.
		if isGranted, err = r.advisoryLocks.TryAcquire(ctx, lock); isGranted || err != nil || !wait {
			return err
		}
		ctx, cancel := r.LimitLockWait(ctx)
		defer cancel()
		err = r.advisoryLocks.Acquire(ctx, lock, checkDeadlock)
		isGranted = err == nil
		return err
	})
	if isGranted {
		r.recordAdvisoryGrant()
	}
	if sqlstate.HasCode(err, sqlstate.DeadlockDetected) {
		// A re-execution would keep the session's advisory locks, and so the cycle.
		err = cmp.Or(r.RecordEffect(EffectIrreversible), err)
	}
	return isGranted, err
}

// repeatAdvisoryLock counts an acquisition in a replay, if the client already holds the lock. Creating its record again would
// hide a revocation from the commit.
func (r *Runner) repeatAdvisoryLock(lock builtins.AdvisoryLock) bool {
	if r.execution != executingReplay || r.record.replay.heldLocks[lock] == 0 {
		return false
	}
	counts := advisory.Counts{}
	maps.Copy(counts, r.advisoryLocks.GetCounts())
	counts[lock]++
	r.advisoryLocks.RestoreCounts(counts)
	return true
}

// restoreSessionLocks returns to the session-level locks of counts. It reports false, and does nothing, if one has been freed.
func (r *Runner) restoreSessionLocks(counts advisory.Counts) bool {
	if r.advisoryLocks == nil {
		return true
	}
	recorded, current := r.advisoryLocks.List(), r.advisoryLocks.GetCounts()
	for lock := range counts {
		if !lock.IsTransaction && !slices.Contains(recorded, activity.AdvisoryLock{AdvisoryLock: lock, IsGranted: true}) {
			return false
		}
	}
	r.advisoryLocks.RestoreCounts(counts)
	r.advisoryLocks.RestoreTransactionCounts(current)
	return true
}

// HasOnlyRead is kv.Txn.HasOnlyRead for the open transaction.
func (r *Runner) HasOnlyRead() bool { return r.storage.Txn != nil && r.storage.HasOnlyRead() }

// recordAdvisoryGrant makes the holder's next reads include the commits of the previous holder, except in a read-only block.
func (r *Runner) recordAdvisoryGrant() {
	s := &r.storage
	s.hasAcquiredAdvisoryLock = true
	switch {
	case s.Txn == nil || r.transaction.isSnapshotOnly:
	case s.isInteractive || r.retryScope.isWholeTransaction && r.retryScope.isRetryable():
		s.RequireLatestSnapshot()
	default:
		// A conflict cannot be retried. As in PostgreSQL, the running query keeps its snapshot.
		s.nextQueryNeedsLatest = true
	}
}

// advanceAfterAdvisoryLock precedes the streaming of output. It completes RequireLatestSnapshot while a conflict can be retried.
func (r *Runner) advanceAfterAdvisoryLock() (err error) {
	if s, scope := &r.storage, &r.retryScope; s.hasAcquiredAdvisoryLock && s.hasRead && !s.isInteractive && scope.isWholeTransaction && scope.isRetryable() {
		_, err = s.Read(r.environment.StatementContext, []kv.Read{{Start: unusedKey}}, kv.ReadOptions{})
	}
	return err
}

// ReleaseAdvisoryLock undoes one acquisition of a session-level lock, and reports whether there was one.
func (r *Runner) ReleaseAdvisoryLock(lock builtins.AdvisoryLock) (bool, error) {
	return r.runRecorded(makeLockRequest(sessionLockRelease, lock), func() (bool, error) {
		defer r.freeAdvisoryLocksOfScope()
		return r.advisoryLocks != nil && r.advisoryLocks.Release(lock), nil
	})
}

// ReleaseAllAdvisoryLocks releases every session-level lock.
func (r *Runner) ReleaseAllAdvisoryLocks() error {
	_, err := r.runRecorded(valueRequest{kind: allSessionLocksRelease}, func() (bool, error) {
		if r.advisoryLocks != nil {
			r.advisoryLocks.ReleaseSessionLocks()
			r.freeAdvisoryLocksOfScope()
		}
		return true, nil
	})
	return err
}

// ListAdvisoryLocks returns the locks that the session holds or awaits. It is safe for concurrent use.
func (r *Runner) ListAdvisoryLocks() []activity.AdvisoryLock {
	if holder := r.publishedLocks.Load(); holder != nil {
		return holder.List()
	}
	return nil
}

// freeAdvisoryLocks gives up the advisory locks whose release can no longer be undone by a retry.
func (r *Runner) freeAdvisoryLocks() { r.deleteAdvisoryRecords(nil) }

// freeAdvisoryLocksOfScope follows a release within a statement. A retry acquires the retry scope's own locks again, but needs
// those from before it without an interruption, as a replay needs all of its block's.
func (r *Runner) freeAdvisoryLocksOfScope() {
	switch {
	case r.execution != executingForClient:
	case !r.retryScope.isRetryable():
		r.freeAdvisoryLocks()
	case r.retryScope.isOpen():
		r.deleteAdvisoryRecords(r.retryScope.start.advisoryLocks)
	}
}

func (r *Runner) deleteAdvisoryRecords(kept advisory.Counts) {
	if r.advisoryLocks != nil {
		r.meter.Pause()
		r.advisoryLocks.DeleteUnusedContext(r.environment.StatementContext, kept)
		r.meter.Resume()
	}
}
