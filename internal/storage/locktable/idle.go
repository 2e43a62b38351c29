package locktable

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// These timeouts apply only while another transaction waits.
const (
	// TickInterval is their resolution.
	TickInterval = 20 * time.Millisecond
	// readerTimeout is the idle time after which an owner loses its locks, unless it has written or is
	// known to write after such reads.
	readerTimeout = 160 * time.Millisecond
	// optionalWaitTimeout is the wait after which an owner that has only read continues without locks.
	optionalWaitTimeout = time.Second
	// IdleWaitTimeout is how long a serialization conflict makes a request wait for a holder whose client sends nothing.
	IdleWaitTimeout = 5 * time.Second
	// TerminationTimeout is the idle time after which such a holder is terminated.
	TerminationTimeout = 30 * time.Second
)

// Tick applies the timeouts.
func (t *Table) Tick(now time.Duration) {
	for _, waiter := range slices.Clone(t.waiters) {
		switch pending := waiter.request; {
		case pending == nil:
		case waiter.expiresAt <= now:
			t.end(waiter)
		case waiter.locker.IsSpeculative && now-pending.since >= optionalWaitTimeout:
			t.endSpeculativeWait(waiter, now)
		case waiter.locker.IsOptional && !pending.isAdmission() && now-pending.since >= t.getOptionalWaitTimeout(waiter, now) &&
			!t.statistics.expectsWrite(waiter) && !t.hasExplicitBlocker(waiter):
			t.decline(waiter)
		case pending.blocker == nil || pending.blocker.request == nil:
			t.evaluate(waiter, false, now)
		}
	}
	t.settle(now)
	t.resolveAllDeadlocks(now)
	if invariants.Enabled {
		t.checkInvariants()
	}
}

// endSpeculativeWait orders the waiter before the transactions whose uncommitted writes it has read, as the remedy of a deadlock does.
func (t *Table) endSpeculativeWait(waiter *Owner, now time.Duration) {
	edges := t.listEdges(waiter)
	if !slices.ContainsFunc(edges, func(wait edge) bool {
		return wait.isFirm || wait.isHeld && (wait.holder.isPinned || wait.holder.locker.IsCommitting)
	}) {
		for _, wait := range edges {
			if wait.isHeld {
				wait.holder.yieldedTo = append(wait.holder.yieldedTo, waiter)
			}
		}
		waiter.request.bypassesQueue = true
		t.evaluate(waiter, false, now)
	}
	if waiter.request != nil {
		t.finishRequest(waiter, Unavailable)
	}
}

// hasExplicitBlocker reports whether PostgreSQL would make the waiter's request wait too.
func (t *Table) hasExplicitBlocker(waiter *Owner) (isFound bool) {
	t.visitBlockers(waiter, func(_, _ *lock, reason conflict) { isFound = isFound || reason == explicitConflict })
	return isFound
}

// HasExplicitHolder is hasExplicitBlocker for granted locks. PostgreSQL might have granted and released a queued one.
func (t *Table) HasExplicitHolder(waiter *Owner) (isFound bool) {
	t.visitBlockers(waiter, func(_, blocking *lock, reason conflict) {
		isFound = isFound || blocking.isGranted && reason == explicitConflict
	})
	return isFound
}

// getOptionalWaitTimeout is longer for a class that has written, unless its blocker is idle: a write after reads without
// locks can fail.
func (t *Table) getOptionalWaitTimeout(waiter *Owner, now time.Duration) time.Duration {
	blocker := waiter.request.blocker
	isBlockerIdle := blocker != nil && now-blocker.busyAt >= optionalWaitTimeout
	if !isBlockerIdle && t.statistics.get(waiter.locker.Class).Writes.IsConfirmed {
		return IdleWaitTimeout
	}
	return optionalWaitTimeout
}

func (t *Table) decline(owner *Owner) {
	if owner.request != nil {
		t.finishRequest(owner, Declined)
	}
	t.end(owner)
}

// isActive reports true only if no waiter can override the owner.
func (o *Owner) isActive(now time.Duration) bool {
	return !o.isEnded && now < o.expiresAt && now-o.activeAt < readerTimeout
}

// override reports whether the waiter may pass the holder, which is then dead or idle. It may end the holder, or else
// the waiter's request.
func (t *Table) override(held holderConflict, waiter *Owner, now time.Duration) bool {
	holder := held.holder
	switch {
	case holder.isEnded:
		return true
	case holder.isPinned:
		return false
	case holder.expiresAt <= now:
		t.end(holder)
		return true
	case now-holder.activeAt < readerTimeout, holder.request != nil:
		return false
	}
	idleTime, expectsWrite := now-holder.busyAt, t.statistics.expectsWrite(holder)
	// A running statement may still write, but is no reason to wait without end.
	isRunning := idleTime < readerTimeout && now-holder.requestedAt < IdleWaitTimeout
	switch {
	case !holder.hasWrites && !isRunning && (!expectsWrite || idleTime >= IdleWaitTimeout):
		t.statistics.recordIdleReader(holder)
		t.end(holder)
		return true
	case held.reason == predictedConflict:
		return !expectsWrite || idleTime >= IdleWaitTimeout
	case held.reason == explicitConflict || idleTime < IdleWaitTimeout || waiter.locker.IsSpeculative:
	case now-waiter.request.since < LeaseDuration && !waiter.locker.HasCheckedKeys && slices.ContainsFunc(holder.locks, (*lock).standsForKeys):
		// The holder's heartbeats have yet to tell whether it has used the key.
	case idleTime >= TerminationTimeout && !waiter.hasUncheckedKeys:
		t.end(holder)
		t.Enter(holder.txnID, new(message.Locker), now).isTerminated = true
		return true
	case now-waiter.request.since < IdleWaitTimeout && !waiter.locker.HasCheckedKeys || waiter.locker.IsCommitting:
	case waiter.locker.IsOptional && t.hasExplicitBlocker(waiter):
	case waiter.locker.IsOptional:
		t.decline(waiter)
	default:
		t.finishRequest(waiter, IdleHolder)
	}
	return false
}

// MarkUnused applies message.Heartbeat.UnusedKeys.
func (t *Table) MarkUnused(owner *Owner, unusedKeys []keys.Span) {
	for index := 0; owner.hasUnusedLocks && index < len(owner.locks); index++ {
		owner.locks[index].isUnused = false
	}
	owner.hasUnusedLocks = len(unusedKeys) > 0
	for _, key := range unusedKeys {
		candidates := t.index.spans
		if key.IsPoint() {
			candidates, _ = t.index.points.Get(string(key.Start))
		}
		for _, held := range candidates {
			if held.owner == owner && held.isGranted && (key.IsPoint() || held.Mode == message.ModeRow && held.Span.IsWithin(key)) {
				held.isUnused = true
			}
		}
	}
}
