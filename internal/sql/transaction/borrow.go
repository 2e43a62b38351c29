package transaction

import (
	"context"
	"errors"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// CanDelegate reports whether the running statement, if it is the last, is all of a transaction whose commit needs
// nothing of the session. Storage or a batch can then commit it.
func (r *Runner) CanDelegate() bool {
	scope := &r.retryScope
	// A restarted retry scope may hold locks, and deadlock detection does not see the queue of a batch.
	isAlone := !r.transaction.state.isInBlock() && scope.isWholeTransaction && !r.RetainsPortals() && r.transaction.savepoints == nil &&
		!scope.mustRunAlone && (!scope.isRestarted || r.storage.GetRoundTripCount() == 0)
	return isAlone && (r.advisoryLocks == nil || len(r.advisoryLocks.GetCounts()) == 0) && r.storage.temporaryStore == nil
}

// RequireOwnTransaction returns the error that executes the statement again, without delegation.
func (r *Runner) RequireOwnTransaction() error {
	r.retryScope.mustRunAlone = true
	return kv.ErrConflict
}

// Reopen makes a closed runner that of a new session. It must have run only in batches, in which a statement can change
// nothing of its session but the values of currval.
func (r *Runner) Reopen(sessionID uint64, values *settings.Values) {
	r.sessionID, r.committedState = sessionID, sessionState{settings: values, sessionSettings: values}
	// The end of a transaction keeps the names of its custom parameters, which must not be the previous client's.
	r.state = r.committedState
	r.ChangeSequences().Reset()
	r.releaseTransactionState()
}

// IsBorrowed reports whether the statement runs in a batch.
func (r *Runner) IsBorrowed() bool { return r.execution == executingBatch }

// RewindStatement undoes what a statement for which CanDelegate holds has done before its first read.
func (r *Runner) RewindStatement() {
	r.output.Replace((*r.output.Data)[:r.output.GetActionStart()])
	r.rewindTo(&r.retryScope.start)
}

// ReleaseOwnLocks precedes the queueing of a statement for a batch. Its sequence values may have taken locks, and deadlock
// detection does not see that queue.
func (r *Runner) ReleaseOwnLocks() {
	r.storage.RollbackTo(r.retryScope.start.storage)
	r.storage.ReleaseLocks(r.environment.StatementContext)
}

// FinishDelegated follows the commit of a delegated statement, and discards the session's own storage transaction.
func (r *Runner) FinishDelegated() {
	r.transaction.hasQueried = false
	r.meter.SetCommitted(true)
}

// CommitPatch is kv.Txn.CommitPatch for a statement for which CanDelegate holds.
func (r *Runner) CommitPatch(key, patch []byte, returnsValue bool) ([]byte, error) {
	ctx := r.environment.StatementContext
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	value, err := r.storage.CommitPatch(ctx, key, patch, returnsValue)
	r.transaction.isCommitting = !errors.Is(err, kv.ErrNotPatched)
	r.meter.SetCommitted(err == nil)
	return value, err
}

// GetSchemaVersion returns the version of the catalog that the running statement was planned with.
func (r *Runner) GetSchemaVersion() kv.Version { return r.schema.Version }

// Borrow runs execute, the session's statement, from the start of its retry scope in txn, the storage transaction of a batch.
// The session's own goroutine must be blocked. After an error, the caller rolls txn back to its state before the call.
func (r *Runner) Borrow(txn kv.Txn, meter *admission.Meter, execute func() error) error {
	environment := r.environment
	ownTxn, ownContext := r.storage.Txn, environment.StatementContext
	if ownContext.Err() != nil {
		return context.Cause(ownContext)
	}
	// Each statement has its own first time slice. As one long statement, a batch would queue behind every runaway.
	meter.Start(ownContext)
	defer func() {
		environment.Deferred.Reset()
		r.storage.Txn, r.execution = ownTxn, executingForClient
		environment.Meter, environment.StatementContext = r.meter, ownContext
	}()
	r.RewindStatement()
	r.storage.Txn, r.execution = txn, executingBatch
	// Canceling the statement stops its work through meter, but not a request that others depend on.
	environment.Meter, environment.StatementContext = meter, context.Background()
	return meter.RunInterruptible(func() error {
		if err := execute(); err != nil {
			return err
		}
		return environment.Deferred.Flush(environment)
	})
}
