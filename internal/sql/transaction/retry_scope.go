package transaction

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/portal"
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
	// isStatementReadOnly is set if the running statement is a query that can neither write nor lock a row, and isStatementLast
	// if Sync follows it.
	isStatementReadOnly, isStatementLast bool
	// mustRunAlone is set once a batch has refused the statement.
	mustRunAlone bool
	// followsConstantQuery is set if the last statement was a verified constant query, and no message has arrived since. A further
	// such query needs no verification: the client sent it before home's reply, and it would have had the same result at that time.
	followsConstantQuery bool
	start                Checkpoint
	// sequenceChanges outlive a retry.
	sequenceChanges sequenceChanges
	// firstStepIndex is the index in the record of the retry scope's first step, and retainedSize the memory of its portals.
	firstStepIndex, retainedSize int
	// planSize is what the meter holds for the large plans of those portals, of which lastPlan is the last.
	planSize int
	lastPlan *exec.Statement
	// startRoundTripCount is that of the storage transaction when the running statement began, and startInputSize that of the record
	// when the retry scope opened.
	startRoundTripCount, startInputSize int
}

// OpenRetryScope makes sure that a transaction and a retry scope are open. It precedes every use of the catalog.
func (r *Runner) OpenRetryScope() {
	scope := &r.retryScope
	if scope.isOpen() {
		return
	}
	scope.state.apply(eventOpenScope)
	scope.isWholeTransaction, scope.firstStepIndex = r.storage.Txn == nil, len(r.record.steps)
	if r.storage.Txn == nil {
		r.storage.beginTxn()
	}
	r.storage.StartStatement()
	scope.start, scope.startRoundTripCount, scope.startInputSize = r.MakeCheckpoint(), r.storage.GetRoundTripCount(), r.record.inputSize
}

// BeginQuery precedes every statement that can use the database.
func (r *Runner) BeginQuery() {
	r.OpenRetryScope()
	if t := &r.transaction; !t.hasQueried {
		t.hasQueried, t.isSnapshotOnly = true, (t.state.isInBlock() || r.scope == ScopeBatch) && t.isAlwaysReadOnly()
		if t.isSnapshotOnly {
			r.storage.markReadOnly()
		}
	}
}

// closeRetryScope ends the retry scope, whose statements can then only be replayed.
func (r *Runner) closeRetryScope() {
	if r.record.isReplayable {
		for index := range r.getRetrySteps() {
			r.getRetrySteps()[index].portal = nil
		}
	} else {
		r.record.discardSteps()
	}
	r.meter.Shrink(r.retryScope.planSize)
	r.retryScope = retryScope{}
	r.portals.ReleaseClosedPrepared()
	r.Client.discardInput()
	r.AdvisoryLocks.freeReleased()
}

func (r *Runner) getRetrySteps() []step {
	if !r.retryScope.isOpen() {
		return nil
	}
	return r.record.steps[r.retryScope.firstStepIndex:]
}

// RetainsPortals reports whether a retry would execute a finished portal again.
func (r *Runner) RetainsPortals() bool { return len(r.getRetrySteps()) > 0 }

// IsRetryScopeCursor reports whether a routine opened cursor in the current retry scope, whose retry therefore discards it.
func (r *Runner) IsRetryScopeCursor(cursor *portal.Portal) bool {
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
		r.storage.endTxn()
	}
}

// PrepareFetch is PrepareIrreversible for a statement that goes on to read the rows of a cursor.
func (r *Runner) PrepareFetch() error {
	r.BeginQuery()
	if r.retryScope.isRetryable() && r.execution == executingForClient {
		r.storage.enableSchemaAdoption()
	}
	if err := r.checkAsReader(); err != nil {
		return err
	}
	return r.RecordEffect(EffectIrreversible)
}

// PrepareIrreversible verifies the retry scope so far, and records an effect that cannot be undone.
func (r *Runner) PrepareIrreversible() error {
	if err := r.Verifier.Check(); err != nil {
		return err
	}
	return r.RecordEffect(EffectIrreversible)
}

// RecordInput is called when messages arrive. They may have been sent after the database was deleted.
func (r *Runner) RecordInput() {
	r.Session.restoreCatalog()
	r.Verifier.expireConfirmation()
	r.retryScope.followsConstantQuery = false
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
