package transaction

import (
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// RunPortal executes a portal that has not started as one action, and records it. See Run.
func (r *Runner) RunPortal(p *portal.Portal, options portal.Options) error {
	current := step{portal: p, options: options, portalSerial: r.portals.GetSerial(), messageTime: r.messageTime}
	wasReplayable := r.record.isReplayable && r.transaction.state != stateFailedBlock
	err := r.Run(func() error {
		// The retry scope will end with this step.
		if r.retryScope.retainedSize+p.GetMemorySize() > maxRetryScopeSize && !options.IsLast {
			if err := r.lockBeforeScopeEnd(false); err != nil {
				return err
			}
		}
		return r.executeStep(current)
	})
	if err != nil && wasReplayable {
		r.recordStep(current, true, err)
	}
	return err
}

// ResumePortal continues a started portal as one action.
func (r *Runner) ResumePortal(p *portal.Portal, options portal.Options) error {
	return r.Run(func() error { return r.runStatement(Executor.ResumePortal, p, options) })
}

// runStatement executes p, verifies it, commits if it ends an implicit transaction, and only then delivers its result.
func (r *Runner) runStatement(execute func(Executor, *portal.Portal, portal.Options) error, p *portal.Portal, options portal.Options) (err error) {
	defer func() { r.executor.EndExecution(p, err) }()
	r.Verifier.expireConfirmation()
	followsConstantQuery := r.retryScope.followsConstantQuery
	r.retryScope.followsConstantQuery = false
	if err := execute(r.executor, p, options); err != nil {
		return err
	}
	commits := (options.IsLast || p.Statement.IsDiscardAll()) && r.transaction.state == stateImplicit
	isConstant := !commits && r.isConstantQuery(p)
	if !isConstant || !followsConstantQuery {
		err = r.Verifier.verifyStatement(p, commits)
	}
	r.meter.EndDeferral()
	if err == nil && commits {
		err = r.Commit()
	}
	if err == nil {
		r.retryScope.followsConstantQuery = isConstant
		r.executor.DeliverResult(p)
		r.storage.disableSchemaAdoption()
	}
	return err
}

// isConstantQuery reports whether p has run for the client, in the first attempt of a retry scope, as a query of its arguments alone.
func (r *Runner) isConstantQuery(p *portal.Portal) bool {
	return r.execution == executingForClient && r.retryScope.isOpen() && !r.retryScope.isRestarted &&
		p.Statement.Command == "SELECT" && p.Compiled != nil && p.Compiled.IsConstant()
}

// RunMessage is Run for an action without a portal. If the block can outlive its error, which may show that an object does not
// exist, a replay repeats the argument of RecordFailedPlanning, or else needs the same catalog.
func (r *Runner) RunMessage(action func() error) error {
	err := r.Run(func() error {
		r.record.failedPlanning = nil
		return r.runPlanning(action)
	})
	switch repeat := r.record.failedPlanning; {
	case !r.canOutlive(err):
	case repeat == nil:
		r.record.needsSchema, r.record.schemaVersion = true, r.Session.schema.Version
	case r.record.reserveForReplay(r.record.failedPlanningSize):
		r.record.steps = append(r.record.steps, step{planning: repeat, messageTime: r.messageTime, digest: r.record.digestOutcome(err, true), hasFailed: true})
	}
	r.record.failedPlanning = nil
	return err
}

// RecordFailedPlanning states that the running message has the error of repeat, which retains size bytes.
func (r *Runner) RecordFailedPlanning(repeat func() error, size int) {
	r.record.failedPlanning, r.record.failedPlanningSize = repeat, size
}

func (r *Runner) canOutlive(err error) bool {
	return err != nil && r.transaction.savepoints != nil && r.retryScope.isOpen() && IsDataError(err)
}

// runPlanning makes an error that the block can outlive count as a query.
func (r *Runner) runPlanning(action func() error) error {
	err := action()
	if r.canOutlive(err) {
		r.BeginQuery()
	}
	return err
}

// StartStatement precedes RunPortal, and the action that resumes a portal.
func (r *Runner) StartStatement(p *portal.Portal, now time.Time) {
	r.startTransaction(now)
	if p.Statement != compiler.EmptyStatement {
		r.transaction.statementCount++
	}
	r.setStatementTime(types.TimestampFromTime(now))
	r.transaction.isEnding = p.Statement.EndsBlock()
	if r.transaction.state.isInBlock() && p.Statement.IsCommit() {
		r.exemptCommitFromBudget()
	}
	r.DescribeStatement(p.Statement, p.Compiled)
}

// executeStep runs a portal from its start. It may be called again for the same step.
func (r *Runner) executeStep(current step) error {
	wasReplayable, isFinished := r.record.isReplayable, false
	defer func() {
		if !isFinished {
			current.portal.Rewind()
		}
	}()
	current.portal.Rewind()
	r.record.running = stepEffects{}
	r.stepSerial, r.retryScope.isStatementLast = current.portalSerial, current.options.IsLast
	if err := r.runStatement(Executor.ExecutePortal, current.portal, current.options); err != nil {
		return err
	}
	isFinished = true
	r.recordStep(current, wasReplayable && !current.portal.Statement.EndsBlock(), nil)
	return nil
}

// Run runs one client-visible action, and runs it again after the retry scope's steps while it fails with a retryable error.
// After an error the action has left only its notices in the output, and the caller calls Fail.
func (r *Runner) Run(action func() error) error {
	shownLocks := r.AdvisoryLocks.getCounts()
	err := r.attemptAction(action)
	if err != nil && r.chooseRestart(err) != restartNone {
		err = newRetry(r, shownLocks).runUntilDone(action, err)
	}
	if err != nil {
		r.output.DiscardAction()
	} else if !r.retryScope.isRetryable() {
		r.closeRetryScope()
	}
	r.checkInvariants()
	return err
}

// attemptAction runs action once.
func (r *Runner) attemptAction(action func() error) error {
	r.output.StartAction()
	err := r.runRecovering(action)
	hasCommitted := r.meter.IsCommitted()
	r.meter.SetCommitted(false)
	if err == nil {
		return nil
	} else if hasCommitted {
		return newUndeliveredResultError(err)
	}
	// A violation may be that of an earlier statement, even if another transaction removes its cause before the verification.
	mayBeEarlier := r.retryScope.check != checkComplete && (sqlstate.HasCode(err, sqlstate.UniqueViolation) || sqlstate.HasCode(err, sqlstate.ForeignKeyViolation))
	err = r.runRecovering(func() error { return r.Verifier.verifyError(err) })
	if scope := &r.retryScope; (scope.check != checkComplete || mayBeEarlier) && scope.isRetryable() && IsDataError(err) {
		return kv.ErrConflict // A restarted retry scope checks each statement.
	}
	return err
}

// runRecovering returns a panic of action as its error.
func (r *Runner) runRecovering(action func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = r.convertPanic(cause)
		}
	}()
	return r.meter.RunInterruptible(action)
}
