package kvclient

import (
	"context"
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

// validateUnderLocks locks and verifies the reads. The transaction stays unprotected if a block keeps an uncommitted write of
// what it has read, because its commit may precede that block.
func (t *txn) validateUnderLocks(ctx context.Context) error {
	l, mode := &t.locks, kv.LockWait
	l.apply(eventStartValidation)
	if !l.needsReadLocks() {
		l.abandonValidation()
		return nil
	} else if l.timeout > 0 && l.timeout < minValidationLockTimeout {
		mode = kv.LockNoWait
	}
	err := t.recoverLocks(ctx, mode)
	if err != nil {
		l.abandonValidation()
	}
	if hasStatus(err, message.StatusLockUnavailable) {
		return nil
	} else if hasStatus(err, message.StatusConflict) {
		// The next execution is optimistic, and must not make writers wait.
		t.releaseStatementLocks()
	}
	return err
}

// abandonValidation makes a transaction optimistic again, so that no later read waits for a lock.
func (l *lockState) abandonValidation() {
	if l.policy == policyValidating {
		l.apply(eventAbandonValidation)
		l.token = 0
	}
}
