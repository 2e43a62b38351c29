package transaction

import (
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
)

// Autocommit lets storage, a batch or another node commit a statement that is a whole transaction.
type Autocommit struct {
	runner *Runner
	// claim is set in RunWithClaim, until the first read. contendedRow is that read if the claim has been refused.
	claim        RowClaim
	contendedRow *kv.Read
	// isCommitPending is set during RunCommit, and after its panic until convertPanic.
	isCommitPending bool
}

// RowClaim lets one statement at a time update a row in a transaction of its own.
type RowClaim interface {
	// TryClaim reports false if other statements are updating the row of key.
	TryClaim(key []byte) bool
	// MarkContended states that the claimed row's last commit was still in flight.
	MarkContended()
}

// errClaimRefused unwinds the executor to RunWithClaim.
var errClaimRefused = errors.New("other statements are updating the row")

// RunWithClaim runs execute and its deferred triggers. If their first read locks one row, and claim refuses that row, it
// stops them there and returns that read.
func (a *Autocommit) RunWithClaim(claim RowClaim, execute func() error) (contendedRow *kv.Read, err error) {
	a.claim = claim
	defer func() { a.claim, a.contendedRow = nil, nil }()
	if err = a.executeWithDeferred(execute); err != nil && a.contendedRow != nil {
		return a.contendedRow, nil
	}
	return nil, err
}

func (a *Autocommit) executeWithDeferred(execute func() error) error {
	if err := execute(); err != nil {
		return err
	}
	return a.runner.environment.Deferred.Flush(a.runner.environment)
}

// readWithClaim executes the first read in RunWithClaim.
func (a *Autocommit) readWithClaim(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	claim, storage := a.claim, &a.runner.storage
	a.claim = nil
	locksOneRow := len(reads) == 1 && reads[0].End == nil && options.Lock.IsExclusiveWait()
	if locksOneRow && !claim.TryClaim(reads[0].Start) {
		a.contendedRow = &kv.Read{Start: slices.Clone(reads[0].Start), IndexJoin: reads[0].IndexJoin}
		return nil, errClaimRefused
	}
	results, err := storage.Read(ctx, reads, options)
	if locksOneRow && storage.HasMetWriter() {
		claim.MarkContended()
	}
	return results, err
}

// IsEligible reports whether the running statement, if it is the last, is all of a transaction whose commit needs
// nothing of the session. Storage or a batch can then commit it.
func (a *Autocommit) IsEligible() bool {
	r := a.runner
	scope := &r.retryScope
	// A restarted retry scope may hold locks, and deadlock detection does not see the queue of a batch.
	isAlone := !r.transaction.state.isInBlock() && scope.isWholeTransaction && !r.RetainsPortals() && r.transaction.savepoints == nil &&
		!scope.mustRunAlone && (!scope.isRestarted || r.storage.GetRoundTripCount() == 0)
	return isAlone && (r.AdvisoryLocks.holder == nil || len(r.AdvisoryLocks.holder.GetCounts()) == 0) && r.storage.temporaryStore == nil
}

// RequireOwnTransaction returns the error that executes the statement again, outside any batch.
func (a *Autocommit) RequireOwnTransaction() error {
	a.runner.retryScope.mustRunAlone = true
	return kv.ErrConflict
}

// IsInSharedTransaction reports whether the statement runs in a batch.
func (a *Autocommit) IsInSharedTransaction() bool { return a.runner.execution == executingBatch }

// RewindStatement undoes what a statement for which IsEligible holds has done before its first read.
func (a *Autocommit) RewindStatement() {
	r := a.runner
	r.output.Replace((*r.output.Data)[:r.output.GetActionStart()])
	r.rewindTo(&r.retryScope.start)
}

// ReleaseOwnLocks precedes the queueing of a statement for a batch. Its sequence values may have taken locks, and deadlock
// detection does not see that queue.
func (a *Autocommit) ReleaseOwnLocks() {
	r := a.runner
	r.storage.RollbackTo(r.retryScope.start.storage)
	r.storage.ReleaseLocks(r.environment.StatementContext)
}

// RunCommit calls commit, in which storage, a batch or another node may commit the statement.
func (a *Autocommit) RunCommit(commit func()) {
	a.isCommitPending = true
	commit()
	a.isCommitPending = false
}

// MarkCommitted follows the commit by storage or a batch, and discards the session's own storage transaction.
func (a *Autocommit) MarkCommitted() {
	a.runner.transaction.hasQueried = false
	a.runner.meter.SetCommitted(true)
}

// CommitPatch is kv.Txn.CommitPatch for a statement for which IsEligible holds.
func (a *Autocommit) CommitPatch(key, patch []byte, returnsValue bool) (result kv.PatchResult, err error) {
	r := a.runner
	ctx := r.environment.StatementContext
	if ctx.Err() != nil {
		return kv.PatchResult{}, context.Cause(ctx)
	}
	a.RunCommit(func() { result, err = r.storage.CommitPatch(ctx, key, patch, returnsValue) })
	r.transaction.isCommitting = result.IsApplied || err != nil
	r.meter.SetCommitted(result.IsApplied)
	return result, err
}

// RunInSharedTransaction runs execute, the session's statement, from the start of its retry scope in txn, the storage transaction of a batch.
// The session's own goroutine must be blocked. After an error, the caller rolls txn back to its state before the call.
func (a *Autocommit) RunInSharedTransaction(txn kv.Txn, meter *admission.Meter, execute func() error) error {
	r := a.runner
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
	a.RewindStatement()
	r.storage.Txn, r.execution = txn, executingBatch
	// Canceling the statement stops its work through meter, but not a request that others depend on.
	environment.Meter, environment.StatementContext = meter, context.Background()
	return meter.RunInterruptible(func() error { return a.executeWithDeferred(execute) })
}
