package kvclient

import (
	"cmp"
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The backup cannot pass the version of an undecided commit, so a long validation at that version holds back every commit of the
// database. Under read locks it precedes the version, and holds back only the writes that would make it fail.

const (
	// minLongValidationCost is the storage work from which a validation may delay the backup beyond its promised lag.
	minLongValidationCost = admission.Cost(time.Second)
	// validationLockTimeout is below the wait after which an idle holder fails a request.
	validationLockTimeout = time.Second
)

// needsLongValidation relies on a validation repeating at most the reads of the transaction.
func (t *txn) needsLongValidation() bool {
	return !t.isProtected() && len(t.reads.checks) > 0 && t.costs.storageCost > invariants.VaryValue("minLongValidationCost", minLongValidationCost, 0)
}

// validateUnderLocks locks and verifies the reads. The transaction stays unprotected if a block keeps an uncommitted write of
// what it has read, because its commit may precede that block.
func (t *txn) validateUnderLocks(ctx context.Context) error {
	l, timeout := &t.locks, t.locks.timeout
	l.apply(eventStartValidation)
	l.timeout = min(cmp.Or(timeout, validationLockTimeout), validationLockTimeout)
	err := t.prepareLocks(ctx, true)
	l.timeout = timeout
	if err == nil {
		return nil
	}
	l.apply(eventAbandonValidation)
	if sqlstate.HasCode(err, sqlstate.LockNotAvailable) {
		return nil
	} else if hasStatus(err, message.StatusConflict) {
		// The next execution is optimistic, and must not make writers wait.
		t.releaseStatementLocks()
	}
	return err
}
