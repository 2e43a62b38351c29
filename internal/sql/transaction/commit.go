package transaction

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// CheckCanEndBlock rejects a COMMIT or ROLLBACK that would divide a batch into several transactions.
func (r *Runner) CheckCanEndBlock(isLast, isChained bool) error {
	if r.scope != ScopeBatch || isLast && !isChained {
		return nil
	}
	return sqlstate.Errorf(sqlstate.InvalidTransactionTermination, "invalid transaction termination").
		WithDetail("A batch is one transaction, so only its last statement can end it.").
		WithHint("Send each transaction as a batch of its own.")
}

// exemptCommitFromBudget lets a COMMIT run its deferred triggers, and replay its block several times, without being
// delayed. The allowance is finite, because both can run any code.
func (r *Runner) exemptCommitFromBudget() {
	const minAllowance, replayCount = 4000 * admission.RequestUnit, 8
	r.meter.StartCommit(minAllowance + replayCount*(r.meter.GetTotalCost()-r.transaction.blockStartCost))
}

// Commit ends the transaction if it succeeds. It runs within an action.
func (r *Runner) Commit() error {
	if err := r.commitEffects(); err != nil {
		return err
	}
	r.endTransaction(eventEnd)
	return nil
}

// commitEffects makes the transaction's writes durable, and its settings and temporary objects the session's.
func (r *Runner) commitEffects() error {
	if t := &r.transaction; t.writeState == writesAwaitReplay && t.hasNothingToReplay {
		// Its results hold at its earlier snapshot, and the savepoint has restored the session's state.
		r.Session.commitChanges()
		return nil
	} else if err := r.CheckUsable(); err != nil {
		return err
	}
	if t := &r.transaction; r.storage.Txn != nil && t.hasQueried {
		r.OpenRetryScope()
		if r.retryScope.isRestarted && r.execution != executingBatch {
			r.storage.enableSchemaAdoption()
		}
		hasDeferredWork := !r.environment.Deferred.IsEmpty()
		err := r.Verifier.verifyError(r.finishWrites())
		if err == nil && hasDeferredWork && !r.storage.HasWrites() {
			err = r.Verifier.Check() // The commit sends no request that would confirm the triggers.
		}
		t.isCommitting = true
		if err != nil {
			return err
		}
		version, err := r.commitStorageTransaction(hasDeferredWork)
		if err != nil {
			return err
		}
		r.meter.SetCommitted(true)
		if r.Session.current.hasSchemaChange && version != 0 {
			r.Session.schema = r.database.Schemas.InstallCommitted(version, r.Session.current.editedCatalog.WithoutTemporaryObjects(), r.Session.schema)
		}
	}
	r.Session.commitChanges()
	return nil
}

// finishWrites runs the deferred triggers and the remaining rows of WITH HOLD cursors, each of which can cause more of
// the other, and then the ON COMMIT clauses.
func (r *Runner) finishWrites() error {
	for {
		if err := r.environment.Deferred.Flush(r.environment); err != nil {
			return err
		}
		cursors := r.portals.ListCursors((*portal.Portal).NeedsPersist)
		if len(cursors) == 0 {
			return r.applyCommitActions()
		}
		// A retry of the retry scope would discard the writes of the rows, and not compute them again.
		if err := r.PrepareIrreversible(); err != nil {
			return err
		}
		r.storage.enableSchemaAdoption()
		// The function of one cursor can close another.
		cursor := cursors[0]
		cursor.HasFailed = cursor.HasFailed || cursor.HasUndeliveredRows && r.transaction.state.isInBlock()
		if err := cursor.Persist(); err != nil {
			return err
		}
	}
}

// applyCommitActions executes the ON COMMIT clauses of temporary tables.
func (r *Runner) applyCommitActions() error {
	if !r.environment.Catalog.HasTemporaryObjects() {
		return nil
	}
	_, err := r.ChangeSchema(func(host ddl.Host) (ddl.Result, error) { return ddl.ApplyCommitActions(r.environment, host) })
	return err
}

func (r *Runner) commitStorageTransaction(hasDeferredWork bool) (kv.Version, error) {
	txn, ctx := r.storage.Txn, r.environment.StatementContext
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	// Without writes, the commit needs no validation, and so cannot fail.
	if r.AdvisoryLocks.holder != nil && r.storage.mayHaveWrites && txn.HasWrites() {
		if err := r.AdvisoryLocks.holder.RequireLeases(ctx, txn); err != nil {
			return 0, err
		}
	}
	if !r.retryScope.isWholeTransaction && r.storage.isInteractive && !hasDeferredWork {
		// The statements whose locks the commit may wait for have been acknowledged.
		txn.SetLockTimeout(0)
	}
	if r.retryScope.isRetryable() {
		return txn.Commit(ctx)
	}
	// The retry scope cannot be executed again, but its commit can be, if what it read still holds.
	txn.StartStatement()
	start := r.MakeCheckpoint()
	for attemptCount := 1; ; attemptCount++ {
		version, err := txn.Commit(ctx)
		if !IsRetryable(err) || errors.Is(err, kv.ErrConditionChanged) || attemptCount == maxAttemptCount {
			return version, err
		}
		if err := r.storage.restartFromCheckpoint(err, &start); err != nil {
			return 0, err
		}
	}
}

// RecordPortalStart precedes the start of each portal of source.
func (r *Runner) RecordPortalStart(source *compiler.Statement) {
	if source.Command != "CALL" && source.Node.GetDoStmt() == nil {
		r.transaction.continuesRoutine = false
	} else if source.Node.GetDoStmt() != nil && r.retryScope.isRestarted {
		// A DO block has no plan, with which DescribeStatement would do this.
		r.storage.enableSchemaAdoption()
	}
	r.transaction.hasTakenSnapshot = r.transaction.hasTakenSnapshot || needsSnapshot(source.Node)
}

// EndRoutineTransaction executes COMMIT or ROLLBACK in a procedure or a DO block, and starts the next transaction. The
// client's statement cannot be executed again afterwards. It never divides a pipeline that has been one transaction so far.
func (r *Runner) EndRoutineTransaction(isCommit, isChained bool) error {
	isAlone := r.retryScope.isWholeTransaction && !r.RetainsPortals()
	if r.IsInAnyBlock() || !isAlone && !r.transaction.continuesRoutine {
		return sqlstate.Errorf(sqlstate.InvalidTransactionTermination, "invalid transaction termination")
	}
	err := r.RecordEffect(EffectUnrepeatable)
	if err == nil && isCommit && r.retryScope.isRetryable() && !r.Verifier.hasSentRequest() {
		// This is the last point at which an outdated catalog can restart the statement.
		err = r.Verifier.CheckLatestSchema()
	}
	if err == nil && isCommit {
		err = r.commitEffects()
	} else if err == nil {
		err = r.Verifier.Check()
	}
	if err != nil {
		return err
	}
	r.releaseTransactionState()
	if !isChained {
		r.transaction.isReadOnly = r.isReadOnlyByDefault()
	}
	r.retryScope.state.apply(eventForbidRetry)
	r.transaction.isCommitting, r.transaction.continuesRoutine, r.transaction.hasTakenSnapshot = false, true, false
	r.environment.TransactionTime = types.TimestampFromTime(time.Now())
	r.environment.TransactionID = 0
	// Nothing can be executed again, so the routine's reads must keep their locks until it writes.
	r.storage.statement.Writes, r.storage.statement.AdoptSchema = true, r.storage.adoptSchema
	r.storage.replaceTxn()
	r.meter.SetCommitted(false)
	r.meter.DeferAdmission()
	return nil
}

func (r *Runner) rollBack(event transactionEvent) {
	if r.transaction.state != stateIdle {
		r.portals.DiscardPortals(r.transaction.startSerial)
	}
	r.retireOIDs(&r.Session.committed)
	r.endTransaction(event)
}

// endTransaction releases everything that the transaction holds. After eventFail, the client must still end the block.
func (r *Runner) endTransaction(event transactionEvent) {
	r.portals.DiscardTransactionPortals()
	r.storage.endTxn()
	if r.storage.temporaryStore != nil && r.Session.committed.editedCatalog == nil {
		r.storage.temporaryStore.Close()
		r.storage.temporaryStore = nil
	}
	r.record.discardSteps()
	r.portals.ReleaseClosedPrepared()
	r.Client.discardInput()
	r.transaction.state.apply(event)
	r.transaction, r.retryScope, r.record = transaction{state: r.transaction.state}, retryScope{}, record{sessionContext: &r.sessionContext, steps: r.record.steps}
	r.meter.Shrink(r.meter.GetUsedSize())
	r.meter.EndCommit()
	r.releaseTransactionState()
}

// releaseTransactionState returns the session to SessionState.committed.
func (r *Runner) releaseTransactionState() {
	r.environment.Deferred.Reset()
	r.catalogReads.truncate(0)
	r.sequences.createdIDs = nil
	r.AdvisoryLocks.restoreTransactionCounts(nil)
	r.AdvisoryLocks.freeReleased()
	r.Session.discardChanges()
	r.typeOIDs.settleDescribedTypes(r.environment.Catalog, true)
}

// Fail fails the transaction.
func (r *Runner) Fail() {
	defer r.checkInvariants()
	// statement_timeout no longer applies, so this bounds the release of locks.
	outer := r.environment.StatementContext
	ctx, cancel := context.WithTimeout(outer, verificationTimeout)
	defer cancel()
	r.environment.StatementContext = ctx
	defer func() { r.environment.StatementContext = outer }()
	switch t := &r.transaction; {
	case !t.state.isInBlock() || t.isEnding:
		r.rollBack(eventEnd)
	case t.savepoints == nil:
		// Nothing can be saved, so the locks are released before the client's ROLLBACK.
		isReadOnly, commitError := t.isInitiallyReadOnly, t.commitError
		r.rollBack(eventFail)
		t.isReadOnly, t.isInitiallyReadOnly, t.commitError, t.startSerial = isReadOnly, isReadOnly, commitError, r.portals.GetSerial()
	default:
		t.state.apply(eventFail)
		r.closeRetryScope()
		if t.writeState != writesLost {
			// As in PostgreSQL, the locks since the last savepoint end with the error. If that takes long, ROLLBACK TO repeats it.
			r.abortSubtransaction(&t.savepoints.start)
		}
	}
}
