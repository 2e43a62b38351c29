package concurrency

import (
	"cmp"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/locktable"
)

// All locks of a database are in its home range, whichever ranges hold their keys. Every commit passes home, and is
// ordered there only while no other transaction's lock conflicts with it.

const (
	// commitWaitTimeout is short, because a coordinator cannot cancel a commit between its replies.
	commitWaitTimeout = 100 * time.Millisecond
	// The costs of requesting one lock, and of comparing two.
	lockCost, lockComparisonCost = admission.Cost(2000), admission.Cost(20)
	// maxListedLockCount bounds the locks of one transaction in a message.ListLocks.
	maxListedLockCount = 256
)

// lockWaiter is the locktable.Owner.Waiter of a transaction.
type lockWaiter struct {
	// current is the transaction's latest request. An earlier one that is still here takes no more locks.
	current        *operation
	queue          waitQueue
	lastAllocation rowAllocation
}

// getLocksLocked returns the database's lock table, which it creates if necessary.
func (a *attempt) getLocksLocked() *locktable.Table {
	if a.tenant.locks == nil {
		a.tenant.locks = locktable.New(a.server.config.Random(), &a.server.lockSize)
	}
	return a.tenant.locks
}

// enterLocksLocked applies the parts of the request's locker that precede any acquisition.
func (a *attempt) enterLocksLocked() error {
	locker, owner := a.request.Locker, a.tenant.locks.Find(a.request.TxnID)
	if !a.isHome {
		return nil
	} else if err := a.waitForLockRecoveryLocked(); err != nil || locker == nil && owner == nil {
		return err
	}
	if heartbeat, isHeartbeat := a.request.Body.(*message.Heartbeat); isHeartbeat && owner != nil {
		// During a handover, this table or the next one needs the heartbeat.
		owner.ExtendLease(heartbeat.IsBusy, a.now)
		a.tenant.locks.MarkUnused(owner, heartbeat.UnusedKeys)
		a.tenant.locks.SetKeyUsages(owner, heartbeat.KeyUsages)
	}
	if a.view.areLocksFrozenLocked(a.now) {
		return a.waitForHandoverLocked()
	}
	if owner.IsWritingBlock() || locker != nil && locker.Class != 0 && locker.Writes {
		if err := a.storeLockMarkerLocked(); err != nil {
			return err
		}
	}
	if a.lockOwner != owner && a.lockToken == owner.GetToken() {
		a.lockOwner = nil // The operation has waited through a handover on this node.
	}
	switch {
	case owner != nil && owner.IsTerminated() && a.request.GetType() != message.TypeUnlock:
		return message.StatusTerminated
	case locker == nil || a.lockOwner != nil || a.isDeclined:
		return nil
	case owner == nil && a.tenant.locks.IsFinished(a.request.TxnID):
		return message.StatusLocksLost
	case locker.Token != 0 && owner == nil && locker.IsOptional:
		a.isDeclined = true
		return nil
	case locker.Token != 0 && locker.Token != owner.GetToken():
		return message.StatusLocksLost
	}
	a.becomeOwnerLocked(locker)
	return nil
}

func (a *attempt) becomeOwnerLocked(locker *message.Locker) {
	table := a.getLocksLocked()
	owner := table.Enter(a.request.TxnID, locker, a.now)
	waiter, _ := owner.Waiter.(*lockWaiter)
	if waiter == nil {
		waiter = new(lockWaiter)
		owner.Waiter = waiter
	}
	a.lockOwner, a.lockToken, waiter.current, a.granted = owner, owner.GetToken(), a.operation, waiter.queue.drainInto(a.granted)
	table.RollBack(owner, locker, a.now)
	a.finishLockWorkLocked(0)
}

// checkOwnerLocked verifies that the operation still speaks for its lock owner, under the same token.
func (a *attempt) checkOwnerLocked() error {
	switch owner := a.tenant.locks.Find(a.request.TxnID); {
	case a.tenant.lockView != a.view:
		return errNotLeader
	case a.view.areLocksFrozenLocked(a.now):
		return errRepeat
	case owner == a.lockOwner && owner.Waiter.(*lockWaiter).current == a.operation:
		return nil
	case owner == nil && a.request.Locker != nil && a.request.Locker.IsOptional:
		a.isDeclined = true
		return errRepeat
	default:
		// The coordinator, if it still waits for this request, sends it again and then learns the cause.
		return message.StatusRetry
	}
}

func convertOutcome(outcome locktable.Outcome) error {
	switch outcome {
	case locktable.Granted:
		return nil
	case locktable.Unavailable:
		return message.StatusLockUnavailable
	case locktable.Deadlock:
		return message.StatusDeadlock
	case locktable.IdleHolder:
		return message.StatusIdleHolder
	default:
		return message.StatusRetry
	}
}

// acquireLocked returns nil once the operation's owner holds locks.
func (a *attempt) acquireLocked(locks []message.Lock) error {
	if err := a.checkOwnerLocked(); err != nil {
		return err
	}
	outcome := a.tenant.locks.Acquire(a.lockOwner, locks, a.now)
	switch a.finishLockWorkLocked(len(locks)); outcome {
	case locktable.Declined:
		a.isDeclined = true
		return errRepeat
	case locktable.Waiting:
		return a.waitForGrantLocked()
	default:
		return convertOutcome(outcome)
	}
}

func (a *attempt) waitForGrantLocked() error {
	timeout := message.WaitTimeout
	if a.request.GetType().IsCommit() {
		timeout = commitWaitTimeout
	}
	if a.lockOwner.IsAwaitingAdmission() {
		a.getDetails().IsAwaitingAdmission = true
	} else if a.request.LockTimeout > 0 {
		a.lockDeadline = cmp.Or(a.lockDeadline, a.now+a.request.LockTimeout)
		timeout = min(timeout, a.lockDeadline-a.now)
		if a.hasTimedOut && a.tenant.locks.HasExplicitHolder(a.lockOwner) {
			a.getDetails().HasExplicitBlocker = true
		}
	}
	a.server.scheduleLockTickLocked(a.tenant)
	return a.waitLocked(&a.lockOwner.Waiter.(*lockWaiter).queue, timeout)
}

// finishLockWorkLocked follows each use of the lock table. It charges the work, and resumes the requests that it woke.
func (a *attempt) finishLockWorkLocked(lockCount int) {
	a.lockCost += lockCost*admission.Cost(lockCount) + lockComparisonCost*admission.Cost(a.tenant.locks.TakeComparisonCount())
	a.granted = appendWoken(a.granted, a.tenant.locks.TakeWoken())
}

func appendWoken(granted []*operation, owners []*locktable.Owner) []*operation {
	for _, owner := range owners {
		if waiter, isSet := owner.Waiter.(*lockWaiter); isSet {
			granted = waiter.queue.drainInto(granted)
		}
	}
	return granted
}

// waitForEarlierCommitsLocked waits until the engine shows the commits that write in locks and were proposed before
// their grant. Those that are proposed later do not change what the locks protect.
func (a *attempt) waitForEarlierCommitsLocked(locks []message.Lock) error {
	if escalated, isFound := a.lockOwner.GetEscalatedSpan(); isFound {
		a.getDetails().Span = escalated
		locks = append(locks[:len(locks):len(locks)], message.Lock{Span: escalated})
	}
	for index := 0; index < len(locks) && len(a.view.proposals) > 0; index++ {
		// The condition of a single key waits for that key's proposals by itself.
		if lock := &locks[index]; !a.isLockRecovery() && lock.Span.IsPoint() && (lock.Mode.IsWrite() || lock.Mode == message.ModeExists) {
			continue
		}
		if pending := a.view.findCommitBeforeLocked(locks[index].Span, a.lockOwner.GetGrantSerial()); pending != nil {
			return a.waitLocked(&pending.waiters, message.WaitTimeout)
		}
	}
	return nil
}

// takeSnapshotLocked makes a.appliedVersion a snapshot at which the owner's locks were held, under the header at
// admission.
func (a *attempt) takeSnapshotLocked() error {
	if a.view.headerBarrier != nil || a.view.header != a.header {
		return errRepeat
	}
	a.appliedVersion, a.response.Token = a.view.leader.getAppliedVersion(), a.lockToken
	a.response.ContendedIndexes = a.tenant.locks.GetContendedIndexes()
	return nil
}

// acquireListedLocked acquires the locks that the request lists, with those that its body implies, and takes a snapshot.
func (a *attempt) acquireListedLocked(implied []message.Lock) error {
	a.locks = append(implied, a.request.Locker.Locks...)
	if err := a.acquireLocked(a.locks); err != nil {
		return err
	}
	if err := a.waitForEarlierCommitsLocked(a.locks); err != nil {
		return err
	}
	return a.takeSnapshotLocked()
}

// hasLocker reports whether the request takes locks.
func (a *attempt) hasLocker() bool { return a.lockOwner != nil && !a.isDeclined }

// acquire serves message.Acquire.
func (a *attempt) acquire(body *message.Acquire) error {
	a.response.Version = cmp.Or(a.request.Snapshot, a.appliedVersion)
	if !a.hasLocker() {
		return nil
	}
	err := a.withLock(func() error {
		if err := a.acquireListedLocked(a.locks[:0]); err != nil {
			return err
		}
		if len(body.ReleasedRows) > 0 {
			a.tenant.locks.ReleaseRows(a.lockOwner, body.ReleasedRows, a.now)
		}
		if err := a.checkSchemaVersion(); err != nil {
			return err
		}
		for _, candidate := range body.Candidates {
			isSkipped := byte(1)
			if a.tryAcquireLocked(candidate) {
				a.locks, isSkipped = append(a.locks, candidate), 0
			}
			a.getDetails().Skipped = append(a.getDetails().Skipped, isSkipped)
		}
		if err := a.waitForEarlierCommitsLocked(a.locks); err != nil {
			return err
		}
		a.tenant.locks.Withdraw(a.lockOwner, a.now)
		a.finishLockWorkLocked(0)
		if body.AddsWriteLocks {
			a.finishLockingReadLocked()
		}
		a.response.Version, a.response.HasChanged = a.appliedVersion, a.isAnyWrittenSince(a.locks, a.request.Snapshot)
		return nil
	})
	for index := 0; index < len(body.Patches) && err == nil; index++ {
		err = a.checkDeferredPatch(body.Patches[index])
	}
	return err
}

func (a *attempt) tryAcquireLocked(lock message.Lock) bool {
	isGranted := a.checkOwnerLocked() == nil && a.tenant.locks.TryAcquire(a.lockOwner, lock, a.now)
	a.finishLockWorkLocked(1)
	return isGranted
}

// checkCommitLocksLocked lets a one-phase commit be proposed only while no other transaction's lock conflicts with it.
// It follows loadRecords.
func (a *attempt) checkCommitLocksLocked(commit *message.Commit) error {
	if a.view.locksStoredAt != 0 {
		return a.waitForHandoverLocked()
	}
	table := a.tenant.locks
	if a.lockOwner != nil {
		if err := a.checkOwnerLocked(); err != nil {
			return err
		}
	}
	if table.IsEmpty() {
		return nil
	}
	hasLocks, isBlocked := table.Find(a.request.TxnID) != nil, false
	a.locks = a.locks[:0]
	for index := range commit.Mutations {
		if mutation := &commit.Mutations[index]; mutation.IsWrite {
			lock := message.Lock{Span: keys.Span{Start: mutation.Key}, Mode: message.ModeCommit, Before: a.records[index].Value, After: mutation.Value}
			if len(commit.Patches) == 1 && commit.HasNoLease && !fields.CanApplyInAnyOrder(mutation.Value, table.ListPatches(mutation.Key)) {
				lock.Mode = message.ModeWrite // It waits for the deferred patches, which it could make fail.
			}
			a.locks, isBlocked = append(a.locks, lock), isBlocked || table.IsBlocked(a.request.TxnID, &lock, hasLocks)
		}
	}
	if a.lockOwner != nil {
		table.RecordCommittedWrites(a.lockOwner, a.locks)
	}
	a.finishLockWorkLocked(0)
	if !isBlocked {
		return nil
	}
	for index := range a.locks {
		a.locks[index].Before, a.locks[index].After = fields.Summarize(a.locks[index].Before), fields.Summarize(a.locks[index].After)
	}
	if a.lockOwner == nil {
		a.becomeOwnerLocked(&message.Locker{Writes: true, IsReplayable: true})
	}
	a.lockOwner.PrepareCommit()
	return a.acquireLocked(a.locks)
}

// releaseCommittedLocked ends the locks of a transaction whose commit is ordered.
func (t *tenant) releaseCommittedLocked(txnID uint64, now time.Duration, granted []*operation) []*operation {
	if owner := t.locks.Find(txnID); owner != nil {
		t.locks.Commit(owner, now)
		return appendWoken(granted, t.locks.TakeWoken())
	}
	return granted
}

func (a *attempt) unlock(*message.Unlock) error {
	return a.withLock(func() error {
		if a.view.locksStoredAt != 0 {
			return a.waitForHandoverLocked()
		}
		a.getLocksLocked().Finish(a.request.TxnID, a.now)
		a.finishLockWorkLocked(0)
		return nil
	})
}

// releaseLocksLocked follows a commit that has ended without a proposal. Its transaction may request locks again.
func (a *attempt) releaseLocksLocked() error {
	owner := a.tenant.locks.Find(a.request.TxnID)
	if owner == nil {
		return nil
	} else if a.view.locksStoredAt != 0 {
		return a.waitForHandoverLocked()
	}
	a.tenant.locks.Release(owner, a.now)
	a.finishLockWorkLocked(0)
	return nil
}

// extendLeases follows enterLocksLocked, which extends the lease of the locks.
func (a *attempt) extendLeases(heartbeat *message.Heartbeat) error {
	return a.withLock(func() error {
		if own := a.view.findRegistrationLocked(a.request.CommitID); own != nil {
			own.expiresAt = a.now + locktable.LeaseDuration
		}
		if contested := a.tenant.locks.ListContestedKeys(a.tenant.locks.Find(a.request.TxnID)); len(contested) > 0 {
			a.getDetails().LockOwners = []message.LockOwner{{Awaited: contested}}
			a.finishLockWorkLocked(0)
		}
		return a.recoverLocksLocked(heartbeat)
	})
}

func (a *attempt) listLocks(body *message.ListLocks) error {
	return a.withLock(func() error {
		var owners []message.LockOwner
		if len(body.Span.End) == 0 {
			owners = a.getLocksLocked().ListLocks(maxListedLockCount)
		} else if page := a.getLocksLocked().ListKeyLocks(body.Span, a.request.TxnID, maxListedLockCount); len(page) > 0 {
			owners = []message.LockOwner{{Locker: message.Locker{Locks: page}}}
		}
		for index := range owners {
			a.finishLockWorkLocked(len(owners[index].Locker.Locks) + len(owners[index].Awaited))
		}
		a.getDetails().LockOwners = owners
		return nil
	})
}
