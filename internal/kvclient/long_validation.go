package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The backup cannot pass the version of an undecided commit, so a long validation at that version holds back every commit of the
// database. Under read locks it precedes the version, and holds back only the writes that would make it fail.

const (
	// minLongValidationCost is the storage work from which a validation may delay the backup beyond its promised lag.
	minLongValidationCost = admission.Cost(time.Second)
	// minValidationLockTimeout exceeds the wait of a request with message.Locker.IsSpeculative.
	minValidationLockTimeout = 2 * time.Second
)

// needsLongValidation relies on a validation repeating at most the reads of the transaction.
func (t *txn) needsLongValidation() bool {
	return !t.isProtected() && len(t.reads.checks) > 0 && t.costs.storageCost > invariants.VaryValue("minLongValidationCost", minLongValidationCost, 0)
}

// validateUnderLocks locks and verifies the reads. It takes the write locks first, so that no unbounded wait follows while the read
// locks hold back writers.
func (c *twoPhaseCommit) validateUnderLocks(ctx context.Context) error {
	l := &c.locks
	if l.statement.IsReadOnly {
		return nil
	}
	l.hasValidationLocks = true
	if _, err := c.acquire(ctx, &message.Acquire{}, slices.Concat(c.commitLocks, l.pending.locks), kv.LockWait); err != nil {
		return err
	}
	if timeout := l.timeout; timeout > 0 {
		l.timeout = max(timeout, minValidationLockTimeout)
		defer func() { l.timeout = timeout }()
	}
	l.apply(eventStartValidation)
	err := c.recoverLocks(ctx, kv.LockWait)
	if err != nil {
		l.abandonValidation()
	}
	return err
}

// convertValidationError restarts a transaction whose request with message.Locker.IsSpeculative has failed.
func (l *lockState) convertValidationError(err error) error {
	if l.hasValidationLocks && hasStatus(err, message.StatusLockUnavailable) {
		return message.StatusConflict
	}
	return err
}

// releaseValidationLocks follows a failed commit. The next execution is optimistic, and must not make writers wait.
func (t *txn) releaseValidationLocks() {
	if t.locks.hasValidationLocks {
		t.locks.hasValidationLocks = false
		t.releaseStatementLocks()
	}
}

// abandonValidation makes a transaction optimistic again, so that no later read waits for a lock.
func (l *lockState) abandonValidation() {
	if l.policy == policyValidating {
		l.apply(eventAbandonValidation)
		l.token = 0
	}
}
