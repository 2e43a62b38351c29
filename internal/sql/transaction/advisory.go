package transaction

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// AdvisoryLocks holds a session's advisory locks through rollbacks, retries and replays.
type AdvisoryLocks struct {
	runner *Runner
	// holder is nil until the first use of an advisory lock. publishedHolder is the same, for other goroutines.
	holder          *advisory.Holder
	publishedHolder atomic.Pointer[advisory.Holder]
}

func makeLockRequest(kind valueKind, lock builtins.AdvisoryLock) valueRequest {
	return valueRequest{kind: kind, key: lock.Key, flags: [2]bool{lock.IsPair, lock.IsShared}}
}

// Acquire reports whether the lock was granted. With wait set, it returns true or an error.
func (a *AdvisoryLocks) Acquire(lock builtins.AdvisoryLock, wait bool, checkDeadlock advisory.DeadlockCheck) (bool, error) {
	r := a.runner
	if r.isSessionReadOnly {
		return false, kv.NewReadOnlyError("acquire an advisory lock")
	} else if err := r.storage.lockPatchedRows(); err != nil {
		return false, err
	} else if lock.IsTransaction {
		return a.acquireForTransaction(lock, wait, checkDeadlock)
	}
	return a.changeSessionLocks(makeLockRequest(sessionLockAcquisition, lock), func() (bool, error) { return a.acquireInStorage(lock, wait, checkDeadlock) })
}

// acquireForTransaction verifies earlier writes only before a wait, because their failure releases a granted lock.
func (a *AdvisoryLocks) acquireForTransaction(lock builtins.AdvisoryLock, wait bool, checkDeadlock advisory.DeadlockCheck) (bool, error) {
	if wait && a.hasPendingConditions() {
		if isGranted, err := a.acquireInStorage(lock, false, checkDeadlock); isGranted || err != nil {
			return isGranted, err
		} else if err := a.runner.Verifier.Check(); err != nil {
			return false, err
		}
	}
	return a.acquireInStorage(lock, wait, checkDeadlock)
}

// changeSessionLocks runs change, which no rollback undoes, unless an earlier write violates its condition.
func (a *AdvisoryLocks) changeSessionLocks(request valueRequest, change func() (bool, error)) (bool, error) {
	if a.hasPendingConditions() {
		if err := a.runner.Verifier.Check(); err != nil {
			return false, err
		}
	}
	return a.runner.runRecorded(request, change)
}

func (a *AdvisoryLocks) hasPendingConditions() bool {
	return a.runner.storage.Txn != nil && a.runner.storage.HasPendingConditions()
}

func (a *AdvisoryLocks) acquireInStorage(lock builtins.AdvisoryLock, wait bool, checkDeadlock advisory.DeadlockCheck) (isGranted bool, err error) {
	r := a.runner
	err = r.Wait(func(ctx context.Context) error {
		if a.holder == nil {
			a.holder = advisory.NewHolder(r.database.Storage, r.meter, advisory.DefaultLeaseDuration)
			a.publishedHolder.Store(a.holder)
		}
		if isGranted = a.repeatAcquisition(lock); isGranted {
			return nil
		}
		// lock_timeout covers the wait for another holder, and not the commit of a free lock's record.
		if isGranted, err = a.holder.TryAcquire(ctx, lock); isGranted || err != nil || !wait {
			return err
		}
		ctx, cancel := r.Session.LimitLockWait(ctx)
		defer cancel()
		err = a.holder.Acquire(ctx, lock, checkDeadlock)
		isGranted = err == nil
		return err
	})
	if isGranted {
		r.storage.recordAdvisoryGrant()
	}
	if sqlstate.HasCode(err, sqlstate.DeadlockDetected) {
		// A re-execution would keep the session's advisory locks, and so the cycle.
		err = cmp.Or(r.RecordEffect(EffectIrreversible), err)
	}
	return isGranted, err
}

// repeatAcquisition counts an acquisition in a replay, if the client already holds the lock. Creating its record again would
// hide a revocation from the commit.
func (a *AdvisoryLocks) repeatAcquisition(lock builtins.AdvisoryLock) bool {
	if a.runner.execution != executingReplay || a.runner.record.replay.heldLocks[lock] == 0 {
		return false
	}
	counts := advisory.Counts{}
	maps.Copy(counts, a.holder.GetCounts())
	counts[lock]++
	a.holder.RestoreCounts(counts)
	return true
}

// restoreSessionLocks returns to the session-level locks of counts. It reports false, and does nothing, if one has been freed.
func (a *AdvisoryLocks) restoreSessionLocks(counts advisory.Counts) bool {
	if a.holder == nil {
		return true
	}
	recorded, current := a.holder.List(), a.holder.GetCounts()
	for lock := range counts {
		if !lock.IsTransaction && !slices.Contains(recorded, activity.AdvisoryLock{AdvisoryLock: lock, IsGranted: true}) {
			return false
		}
	}
	a.holder.RestoreCounts(counts)
	a.holder.RestoreTransactionCounts(current)
	return true
}

// recordAdvisoryGrant makes the holder's next reads include the commits of the previous holder, except in a read-only block.
func (t *storageTxn) recordAdvisoryGrant() {
	r := t.runner
	t.hasAcquiredAdvisoryLock = true
	switch {
	case t.Txn == nil || r.transaction.isSnapshotOnly:
	case t.isInteractive || r.retryScope.isWholeTransaction && r.retryScope.isRetryable():
		t.RequireLatestSnapshot()
	default:
		// A conflict cannot be retried. As in PostgreSQL, the running query keeps its snapshot.
		t.nextQueryNeedsLatest = true
	}
}

// Release undoes one acquisition of a session-level lock, and reports whether there was one.
func (a *AdvisoryLocks) Release(lock builtins.AdvisoryLock) (bool, error) {
	return a.changeSessionLocks(makeLockRequest(sessionLockRelease, lock), func() (bool, error) {
		defer a.freeReleasedInScope()
		return a.holder != nil && a.holder.Release(lock), nil
	})
}

// ReleaseAll releases every session-level lock.
func (a *AdvisoryLocks) ReleaseAll() error {
	_, err := a.changeSessionLocks(valueRequest{kind: allSessionLocksRelease}, func() (bool, error) {
		if a.holder != nil {
			a.holder.ReleaseSessionLocks()
			a.freeReleasedInScope()
		}
		return true, nil
	})
	return err
}

// List returns the locks that the session holds or awaits. It is safe for concurrent use.
func (a *AdvisoryLocks) List() []activity.AdvisoryLock {
	if holder := a.publishedHolder.Load(); holder != nil {
		return holder.List()
	}
	return nil
}

// freeReleased gives up the advisory locks whose release can no longer be undone by a retry.
func (a *AdvisoryLocks) freeReleased() { a.deleteRecords(nil) }

// freeReleasedInScope follows a release within a statement. A retry acquires the retry scope's own locks again, but needs
// those from before it without an interruption, as a replay needs all of its block's.
func (a *AdvisoryLocks) freeReleasedInScope() {
	r := a.runner
	switch {
	case r.execution != executingForClient:
	case !r.retryScope.isRetryable():
		a.freeReleased()
	case r.retryScope.isOpen():
		a.deleteRecords(r.retryScope.start.advisoryLocks)
	}
}

func (a *AdvisoryLocks) deleteRecords(kept advisory.Counts) {
	r := a.runner
	if a.holder != nil {
		r.meter.Pause()
		a.holder.DeleteUnusedContext(r.environment.StatementContext, kept)
		r.meter.Resume()
	}
}

func (a *AdvisoryLocks) restoreCounts(counts advisory.Counts) {
	if a.holder != nil {
		a.holder.RestoreCounts(counts)
	}
}

func (a *AdvisoryLocks) restoreTransactionCounts(counts advisory.Counts) {
	if a.holder != nil {
		a.holder.RestoreTransactionCounts(counts)
	}
}

func (a *AdvisoryLocks) getCounts() advisory.Counts {
	if a.holder == nil {
		return nil
	}
	return a.holder.GetCounts()
}
