package transaction

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// unit is the run of statements of the current transaction whose output the client has not been sent. Storage sees it
// as one statement, so after a conflict or a schema change the runner executes all of it again and replaces its
// output. This covers an autocommit statement, a pipelined batch, and a whole transaction that arrives in one message.
type unit struct {
	isOpen bool
	// isFinal is set once the unit cannot be executed again. It then ends with the running action.
	isFinal bool
	// isWholeTransaction is set if the transaction has had no earlier unit.
	isWholeTransaction bool
	// hasPostponedCheck is set while the unit's steps from postponedIndex on have not been verified. Their writes precede
	// postponedEnd. hasFailedCheck is set once a check has failed.
	hasPostponedCheck, hasFailedCheck bool
	postponedIndex                    int
	postponedEnd                      kv.Savepoint
	isRestarted                       bool
	// forbidsEffects is set during RunWithoutEffects, and hasMetEffect once that has restarted the unit.
	forbidsEffects, hasMetEffect bool
	// isStatementReadOnly is set if the running statement is a query that can neither write nor lock a row, and isStatementLast
	// if Sync follows it.
	isStatementReadOnly, isStatementLast bool
	// mustRunAlone is set once a batch has refused the statement.
	mustRunAlone bool
	// hasNewInput is set if messages have arrived since a step contacted storage, which does so once per unit.
	hasNewInput bool
	start       Checkpoint
	// sequenceChanges outlive a retry.
	sequenceChanges sequenceChanges
	// firstStepIndex is the index in the record of the unit's first step, and retainedSize the memory of its portals.
	firstStepIndex, retainedSize int
	// planSize is what the meter holds for the large plans of those portals, of which lastPlan is the last.
	planSize int
	lastPlan *exec.Statement
	// startRoundTripCount and startInputSize are those of the storage transaction and the record when the unit opened.
	startRoundTripCount, startInputSize int
}

// OpenUnit makes sure that a transaction and a unit are open. It precedes every use of the catalog.
func (r *Runner) OpenUnit() {
	u := &r.unit
	if u.isOpen {
		return
	}
	u.isOpen, u.isWholeTransaction, u.firstStepIndex = true, r.storage.Txn == nil, len(r.record.steps)
	if r.storage.Txn == nil {
		r.beginStorageTransaction()
	}
	r.storage.StartStatement()
	u.start, u.startRoundTripCount, u.startInputSize = r.MakeCheckpoint(), r.storage.GetRoundTripCount(), r.record.inputSize
}

// hasSentRequest reports whether the open unit has asked storage, which then has compared its schema version.
func (r *Runner) hasSentRequest() bool {
	return r.unit.isRestarted || r.storage.GetRoundTripCount() != r.unit.startRoundTripCount
}

// BeginQuery precedes every statement that can use the database.
func (r *Runner) BeginQuery() {
	r.OpenUnit()
	if t := &r.transaction; !t.hasQueried {
		t.hasQueried, t.isSnapshotOnly = true, (t.isBlock || r.scope == ScopeBatch) && t.isAlwaysReadOnly()
	}
}

// closeUnit makes the unit's statements final.
func (r *Runner) closeUnit() {
	if r.record.isReplayable {
		for index := range r.getUnitSteps() {
			r.getUnitSteps()[index].portal = nil
		}
	} else {
		r.discardRecord()
	}
	r.meter.Shrink(r.unit.planSize)
	r.unit = unit{}
	r.portals.ReleaseClosedPrepared()
	r.discardInput()
	r.freeAdvisoryLocks()
}

func (r *Runner) getUnitSteps() []step {
	if !r.unit.isOpen {
		return nil
	}
	return r.record.steps[r.unit.firstStepIndex:]
}

// RetainsPortals reports whether a retry would execute a finished portal again.
func (r *Runner) RetainsPortals() bool { return len(r.getUnitSteps()) > 0 }

// IsUnitCursor reports whether a routine opened cursor in the current unit, whose retry therefore discards it.
func (r *Runner) IsUnitCursor(cursor *portal.Portal) bool {
	return cursor != nil && r.unit.isOpen && cursor.IsRoutineCursorAfter(r.unit.start.portalSerial)
}

// Flush sends the output. The statements that produced it can no longer be retried.
func (r *Runner) Flush() error {
	r.closeUnit()
	if !r.transaction.isBlock {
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
		r.statement.AdoptSchema = r.adoptSchema
		r.storage.DescribeStatement(r.statement)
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
	if !r.unit.isFinal && r.execution == executingForClient {
		r.enableSchemaAdoption() // After the check, this would make storage check again.
	}
	return r.PrepareIrreversible()
}

// PrepareIrreversible verifies the unit so far, and records an effect that cannot be undone.
func (r *Runner) PrepareIrreversible() error {
	if err := r.Check(); err != nil {
		return err
	}
	return r.RecordEffect(EffectIrreversible)
}

// Check verifies the pending conditions, the schema version and that the database exists.
func (r *Runner) Check() error {
	if !r.unit.isOpen {
		return nil
	}
	err := r.takePinnedSnapshot()
	if err == nil {
		err = r.storage.Check(r.environment.StatementContext)
	}
	if err == nil && r.unit.hasNewInput {
		err = r.confirmDatabase()
	}
	r.unit.hasPostponedCheck, r.unit.hasFailedCheck = r.unit.hasPostponedCheck && err != nil, err != nil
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
	r.unit.hasNewInput = r.RetainsPortals()
}

func (r *Runner) confirmDatabase() error {
	r.meter.Pause()
	defer r.meter.Resume()
	_, err := r.database.Storage.LoadCatalog(r.environment.StatementContext, r.database.Schemas.GetLatest().Version)
	r.unit.hasNewInput = err != nil
	return err
}

// HasPostponedCheck reports whether a finished write has not been verified.
func (r *Runner) HasPostponedCheck() bool { return r.unit.hasPostponedCheck }

// FinishStatement verifies a statement before the client sees its outcome, and commits if it ends an implicit
// transaction.
func (r *Runner) FinishStatement(p *portal.Portal, isLast bool) (err error) {
	t := &r.transaction
	commits := (isLast || p.Statement.IsDiscardAll()) && t.isStarted && !t.isBlock
	switch {
	case !t.hasQueried || !r.unit.isOpen || p.Statement.Node.GetTransactionStmt() != nil:
	case p.HasWrites() && commits: // The commit verifies everything.
	case p.HasWrites() && !p.Result.ReturnsRows && r.canPostponeCheck(p):
		r.postponeCheck()
	case p.HasWrites() && !r.unit.hasPostponedCheck && (!p.Result.ReturnsRows || p.Compiled != nil && p.Compiled.IsBlindUpdate()):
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
	return sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded) && !r.unit.hasPostponedCheck
}

func (r *Runner) postponeCheck() {
	u := &r.unit
	if !u.hasPostponedCheck {
		u.hasPostponedCheck, u.postponedIndex = true, len(r.getUnitSteps())
	}
	u.postponedEnd = r.storage.Savepoint()
}

// CheckPostponed is Check if a finished write has not been verified. It precedes what a restart cannot undo.
func (r *Runner) CheckPostponed() error {
	if !r.unit.hasPostponedCheck {
		return nil
	}
	return r.Check()
}

// canPostponeCheck lets the writes of an implicit batch share one check. It holds only while the unit is far from
// its limits, and can therefore run again to find the statement that a violation belongs to.
func (r *Runner) canPostponeCheck(p *portal.Portal) bool {
	u := &r.unit
	return r.execution == executingForClient && !r.transaction.isBlock && !r.storage.isInteractive && !u.isRestarted && !u.isFinal &&
		u.retainedSize+p.GetMemorySize() < maxUnitSize/2 && r.output.GetSize() < output.StreamingThreshold/2
}
