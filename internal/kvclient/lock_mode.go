package kvclient

import (
	"github.com/baltra/baltradb/internal/invariants"
)

// lockPolicy says what a transaction locks before its commit. The commit validates everything else.
type lockPolicy uint8

const (
	// policyOptimistic locks only the rows of locking reads. Its caller executes it again after a conflict.
	policyOptimistic lockPolicy = iota
	// policyValidating locks only the reads, for a commit whose validation is long.
	policyValidating
	// policyPessimistic follows repeated conflicts, and locks reads, writes and conditions.
	policyPessimistic
	// policyStreaming and policyPessimisticStreaming follow LockReads, after which the caller cannot execute the transaction
	// again. The first locks no write and no verified condition.
	policyStreaming
	policyPessimisticStreaming
	// policyInteractive is kv.TxnOptions.Interactive.
	policyInteractive
)

// lockMode changes only in apply. See journal/transaction-states.md.
type lockMode struct {
	policy lockPolicy
	// hasLostReadLocks is set while an interactive or streaming transaction that has only read continues without locks.
	hasLostReadLocks bool
}

type lockEvent uint8

const (
	eventRepeatConflict lockEvent = iota
	eventLockReads
	eventMakeInteractive
	eventLoseReadLocks
	eventRelockReads
	eventStartValidation
	eventAbandonValidation
)

// apply leaves m unchanged if event does not concern its policy.
func (m *lockMode) apply(event lockEvent) {
	switch {
	case event == eventMakeInteractive:
		m.policy = policyInteractive
	case event == eventStartValidation && m.policy == policyOptimistic:
		m.policy = policyValidating
	case event == eventAbandonValidation && m.policy == policyValidating:
		m.policy = policyOptimistic
	case event == eventRepeatConflict && (m.policy == policyOptimistic || m.policy == policyValidating):
		m.policy = policyPessimistic
	case event == eventLockReads && (m.policy == policyOptimistic || m.policy == policyValidating):
		m.policy = policyStreaming
	case event == eventRepeatConflict && m.policy == policyStreaming, event == eventLockReads && m.policy == policyPessimistic:
		m.policy = policyPessimisticStreaming
	case event == eventLoseReadLocks, event == eventRelockReads:
		m.hasLostReadLocks = event == eventLoseReadLocks
	}
}

func (m *lockMode) isInteractive() bool { return m.policy == policyInteractive }

func (m *lockMode) isStreaming() bool {
	return m.policy == policyStreaming || m.policy == policyPessimisticStreaming
}

// needsReadLocks reports whether the running statement locks its reads, unless home declines.
func (l *lockState) needsReadLocks() bool {
	return !l.statement.IsReadOnly && l.policy != policyOptimistic
}

// needsWriteLocks reports whether the running statement locks its writes and conditions.
func (l *lockState) needsWriteLocks() bool {
	return l.needsReadLocks() && l.policy != policyStreaming && l.policy != policyValidating
}

// checkInvariants asserts, in test builds, what holds between two requests.
func (l *lockState) checkInvariants(hasLease bool) {
	if invariants.Enabled {
		invariants.Assert(!l.hasLostReadLocks || l.isInteractive() || l.isStreaming(), "lock policy %d has lost its read locks", l.policy)
		invariants.Assert(l.token == 0 || hasLease && !l.hasLostReadLocks && l.policy != policyOptimistic,
			"token %d is set with lock mode %+v and hasLease %t", l.token, l.lockMode, hasLease)
		invariants.Assert(!l.hasLostFreeze || l.frozenToken != 0, "hasLostFreeze is set without frozenToken")
		invariants.Assert(l.releaseStart <= l.releaseEnd, "releaseStart %d exceeds releaseEnd %d", l.releaseStart, l.releaseEnd)
	}
}
