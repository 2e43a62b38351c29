package transaction

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// retryScope is the run of statements of the current transaction whose output the client has not been sent. Storage sees it
// as one statement, so after a conflict or a schema change the runner executes all of it again and replaces its
// output. This covers an autocommit statement, a pipelined batch, and a whole transaction that arrives in one message.
type retryScope struct {
	state scopeState
	// isWholeTransaction is set if the transaction has had no earlier retry scope.
	isWholeTransaction bool
	// Unless check is checkComplete, the steps from postponedIndex on have not been verified. Their writes precede postponedEnd.
	check          checkState
	postponedIndex int
	postponedEnd   kv.Savepoint
	isRestarted    bool
	// forbidsEffects is set during RunWithoutEffects, and hasMetEffect once that has restarted the retry scope.
	forbidsEffects, hasMetEffect bool
	// isStatementReadOnly is set if the running statement is a query that can neither write nor lock a row, and isStatementLast
	// if Sync follows it.
	isStatementReadOnly, isStatementLast bool
	// mustRunAlone is set once a batch has refused the statement.
	mustRunAlone bool
	// hasNewInput is set if messages have arrived since a step contacted storage, which does so once per retry scope.
	hasNewInput bool
	start       Checkpoint
	// sequenceChanges outlive a retry.
	sequenceChanges sequenceChanges
	// firstStepIndex is the index in the record of the retry scope's first step, and retainedSize the memory of its portals.
	firstStepIndex, retainedSize int
	// planSize is what the meter holds for the large plans of those portals, of which lastPlan is the last.
	planSize int
	lastPlan *exec.Statement
	// startRoundTripCount and startInputSize are those of the storage transaction and the record when the retry scope opened.
	startRoundTripCount, startInputSize int
}

// OpenUnit makes sure that a transaction and a retry scope are open. It precedes every use of the catalog.
func (r *Runner) OpenUnit() {
	scope := &r.retryScope
	if scope.isOpen() {
		return
	}
	scope.state.apply(eventOpenScope)
	scope.isWholeTransaction, scope.firstStepIndex = r.storage.Txn == nil, len(r.record.steps)
	if r.storage.Txn == nil {
		r.beginStorageTransaction()
	}
	r.storage.StartStatement()
	scope.start, scope.startRoundTripCount, scope.startInputSize = r.MakeCheckpoint(), r.storage.GetRoundTripCount(), r.record.inputSize
}

// hasSentRequest reports whether the open retry scope has asked storage, which then has compared its schema version.
func (r *Runner) hasSentRequest() bool {
	return r.retryScope.isRestarted || r.storage.GetRoundTripCount() != r.retryScope.startRoundTripCount
}

// BeginQuery precedes every statement that can use the database.
func (r *Runner) BeginQuery() {
	r.OpenUnit()
	if t := &r.transaction; !t.hasQueried {
		t.hasQueried, t.isSnapshotOnly = true, (t.state.isInBlock() || r.scope == ScopeBatch) && t.isAlwaysReadOnly()
	}
}

// closeRetryScope ends the retry scope, whose statements can then only be replayed.
func (r *Runner) closeRetryScope() {
	if r.record.isReplayable {
		for index := range r.getRetrySteps() {
			r.getRetrySteps()[index].portal = nil
		}
	} else {
		r.discardRecord()
	}
	r.meter.Shrink(r.retryScope.planSize)
	r.retryScope = retryScope{}
	r.portals.ReleaseClosedPrepared()
	r.discardInput()
	r.freeAdvisoryLocks()
}

func (r *Runner) getRetrySteps() []step {
	if !r.retryScope.isOpen() {
		return nil
	}
	return r.record.steps[r.retryScope.firstStepIndex:]
}

// RetainsPortals reports whether a retry would execute a finished portal again.
func (r *Runner) RetainsPortals() bool { return len(r.getRetrySteps()) > 0 }

// IsUnitCursor reports whether a routine opened cursor in the current retry scope, whose retry therefore discards it.
func (r *Runner) IsUnitCursor(cursor *portal.Portal) bool {
	return cursor != nil && r.retryScope.isOpen() && cursor.IsRoutineCursorAfter(r.retryScope.start.portalSerial)
}

// Flush sends the output. The statements that produced it can no longer be retried.
func (r *Runner) Flush() error {
	r.closeRetryScope()
	if !r.transaction.state.isInBlock() {
		r.endPlanningTransaction()
	}
	r.MarkIdle()
	return r.output.Send()
}

// endPlanningTransaction ends a storage transaction that only the planning of prepared statements has used, so that the
// first query starts its own.
func (r *Runner) endPlanningTransaction() {
	if t := &r.transaction; !t.hasQueried && t.savepoints == nil {
		r.endStorageTransaction()
	}
}

// CanStream reports whether Stream can succeed in the running statement.
func (r *Runner) CanStream() bool { return r.execution == executingForClient }

// Stream sends the output so far in the middle of a statement, which can then no longer be retried.
func (r *Runner) Stream() error {
	if err := r.PrepareIrreversible(); err != nil {
		return err
	}
	r.enableSchemaAdoption()
	return r.WaitForClient(r.output.Send)
}

// enableSchemaAdoption lets the running statement, which cannot be retried, outlive DDL on objects that it does not use.
func (r *Runner) enableSchemaAdoption() {
	if r.storage.Txn != nil {
		r.storage.statement.AdoptSchema = r.adoptSchema
		r.storage.DescribeStatement(r.storage.statement)
	}
}

// WaitForClient runs wait, which blocks on the client within a statement. A client that stops there is idle too.
func (r *Runner) WaitForClient(wait func() error) error {
	if txn := r.storage.Txn; txn != nil {
		txn.SetClientWait(true)
		defer txn.SetClientWait(false)
	}
	return wait()
}

// PrepareFetch is PrepareIrreversible for a statement that goes on to read the rows of a cursor.
func (r *Runner) PrepareFetch() error {
	r.BeginQuery()
	if r.retryScope.isRetryable() && r.execution == executingForClient {
		r.enableSchemaAdoption() // After the check, this would make storage check again.
	}
	return r.PrepareIrreversible()
}

// PrepareIrreversible verifies the retry scope so far, and records an effect that cannot be undone.
func (r *Runner) PrepareIrreversible() error {
	if err := r.Check(); err != nil {
		return err
	}
	return r.RecordEffect(EffectIrreversible)
}

// Check verifies the pending conditions, the schema version and that the database exists.
func (r *Runner) Check() error {
	if !r.retryScope.isOpen() {
		return nil
	}
	err := r.takePinnedSnapshot()
	if err == nil {
		err = r.storage.Check(r.environment.StatementContext)
	}
	if err == nil && r.retryScope.hasNewInput {
		err = r.confirmDatabase()
	}
	if err == nil {
		r.retryScope.check = checkComplete
	} else if r.retryScope.check == checkPostponed {
		r.retryScope.check = checkFailed
	}
	return err
}

// CheckLatestSchema is Check for an outcome that can depend on objects which no statement has registered, such as an error or
// a description.
func (r *Runner) CheckLatestSchema() error {
	r.needsLatestSchema = true
	defer func() { r.needsLatestSchema = false }()
	return r.Check()
}

// RecordInput is called when messages arrive. They may have been sent after the database was deleted.
func (r *Runner) RecordInput() {
	r.restoreCatalog()
	r.retryScope.hasNewInput = r.RetainsPortals()
}

func (r *Runner) confirmDatabase() error {
	r.meter.Pause()
	defer r.meter.Resume()
	_, err := r.database.Storage.LoadCatalog(r.environment.StatementContext, r.database.Schemas.GetLatest().Version)
	r.retryScope.hasNewInput = err != nil
	return err
}

// FinishStatement verifies a statement before the client sees its outcome, and commits if it ends an implicit
// transaction.
func (r *Runner) FinishStatement(p *portal.Portal, isLast bool) (err error) {
	t := &r.transaction
	commits := (isLast || p.Statement.IsDiscardAll()) && t.state != stateIdle && !t.state.isInBlock()
	switch {
	case !t.hasQueried || !r.retryScope.isOpen() || p.Statement.Node.GetTransactionStmt() != nil:
	case p.HasWrites() && commits: // The commit verifies everything.
	case p.HasWrites() && !p.Result.ReturnsRows && r.canPostponeCheck(p):
		r.postponeCheck()
	case p.HasWrites() && r.retryScope.check == checkComplete && (!p.Result.ReturnsRows || p.Compiled != nil && p.Compiled.IsBlindUpdate()):
		err = r.storage.CheckWrite(r.environment.StatementContext)
	default:
		err = r.Check()
	}
	if (p.Statement.ResetsSession() || p.Statement.IsUnlock() && !p.Compiled.CallsUserFunctions) && r.IsRefusalHarmless(err) {
		err = nil
	}
	if err == nil && commits {
		return r.Commit()
	}
	return err
}

// IsRefusalHarmless reports whether err, the result of Check, is a refusal by the budget that leaves no earlier write unverified.
func (r *Runner) IsRefusalHarmless(err error) bool {
	return sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded) && r.retryScope.check == checkComplete
}

func (r *Runner) postponeCheck() {
	scope := &r.retryScope
	if scope.check == checkComplete {
		scope.check, scope.postponedIndex = checkPostponed, len(r.getRetrySteps())
	}
	scope.postponedEnd = r.storage.Savepoint()
}

// CheckPostponed is Check if a finished write has not been verified. It precedes what a restart cannot undo.
func (r *Runner) CheckPostponed() error {
	if r.retryScope.check == checkComplete {
		return nil
	}
	return r.Check()
}

// canPostponeCheck lets the writes of an implicit batch share one check. It holds only while the retry scope is far from
// its limits, and can therefore run again to find the statement that a violation belongs to.
func (r *Runner) canPostponeCheck(p *portal.Portal) bool {
	scope := &r.retryScope
	return r.execution == executingForClient && !r.transaction.state.isInBlock() && !r.storage.isInteractive && !scope.isRestarted && scope.isRetryable() &&
		scope.retainedSize+p.GetMemorySize() < maxRetryScopeSize/2 && r.output.GetSize() < output.StreamingThreshold/2
}

// reservePlan reports whether the retry scope could be charged for the plan of p, which it retains.
func (scope *retryScope) reservePlan(meter *admission.Meter, p *portal.Portal) bool {
	size := p.GetPlanSize()
	if size == 0 || p.Compiled == scope.lastPlan {
		return true
	} else if meter.Grow(size) != nil {
		return false
	}
	scope.planSize, scope.lastPlan = scope.planSize+size, p.Compiled
	return true
}

func (scope *retryScope) isOpen() bool {
	return scope.state == scopeRetryable || scope.state == scopeIrreversible
}

// isRetryable reports whether nothing has forbidden a retry. Otherwise the retry scope ends with the running action.
func (scope *retryScope) isRetryable() bool {
	return scope.state == scopeClosed || scope.state == scopeRetryable
}
