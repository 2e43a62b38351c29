package transaction

import (
	"errors"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxAttemptCount bounds the retries when locks are lost or the schema keeps changing.
const maxAttemptCount = 100

// RunPortal executes a portal that has not started as one action, and records it. See Run.
func (r *Runner) RunPortal(p *portal.Portal, options portal.Options) error {
	current := step{portal: p, options: options, portalSerial: r.portals.GetSerial()}
	wasReplayable := r.record.isReplayable && !r.transaction.isFailed
	err := r.Run(func() error {
		// The unit will end with this step.
		if r.unit.retainedSize+p.GetMemorySize() > maxUnitSize && !options.IsLast && r.needsLocks(false) {
			return errNeedsLocks
		}
		return r.executeStep(current)
	})
	if err != nil && wasReplayable {
		r.recordStep(current, true, err)
	}
	return err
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
		r.record.needsSchema, r.record.schemaVersion = true, r.schema.Version
	case r.reserveForReplay(r.record.failedPlanningSize):
		r.record.steps = append(r.record.steps, step{planning: repeat, statementTime: r.environment.StatementTime, digest: r.digestOutcome(err, true), hasFailed: true})
	}
	r.record.failedPlanning = nil
	return err
}

// RecordFailedPlanning states that the running message has the error of repeat, which retains size bytes.
func (r *Runner) RecordFailedPlanning(repeat func() error, size int) {
	r.record.failedPlanning, r.record.failedPlanningSize = repeat, size
}

func (r *Runner) canOutlive(err error) bool {
	return err != nil && r.transaction.savepoints != nil && r.unit.isOpen && IsDataError(err)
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
	r.environment.StatementTime = types.TimestampFromTime(now)
	r.transaction.isEnding = p.Statement.EndsBlock()
	if r.transaction.isBlock && p.Statement.IsCommit() {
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
	r.stepSerial, r.unit.isStatementLast = current.portalSerial, current.options.IsLast
	if err := r.executor.ExecutePortal(current.portal, current.options); err != nil {
		return err
	}
	isFinished = true
	r.recordStep(current, wasReplayable && !current.portal.Statement.EndsBlock(), nil)
	return nil
}

// Run runs one client-visible action, and runs it again after the unit's steps while it fails with a retryable error.
// After an error the action has left only its notices in the output, and the caller calls Fail.
func (r *Runner) Run(action func() error) error {
	shownLocks := r.getAdvisoryCounts()
	err := r.attempt(action)
	if err != nil {
		if err = r.retry(action, err, shownLocks); err != nil {
			r.output.DiscardAction()
			return err
		}
	}
	if r.unit.isFinal {
		r.closeUnit()
	}
	return nil
}

// attempt runs action once.
func (r *Runner) attempt(action func() error) error {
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
	mayBeEarlier := r.unit.hasPostponedCheck && (sqlstate.HasCode(err, sqlstate.UniqueViolation) || sqlstate.HasCode(err, sqlstate.ForeignKeyViolation))
	err = r.runRecovering(func() error { return r.verifyError(err) })
	if u := &r.unit; (u.hasPostponedCheck || mayBeEarlier) && !u.isFinal && IsDataError(err) {
		return kv.ErrConflict // A restarted unit checks each statement.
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

func (r *Runner) canRetry(err error) bool {
	return r.unit.isOpen && !r.unit.isFinal && (IsRetryable(err) || r.needsNewTransaction(err) || errors.Is(err, errNeedsLocks) || errors.Is(err, errNeedsReplay))
}

// retry follows the failure of action with err. shownLocks are the advisory locks that the output before action implies.
func (r *Runner) retry(action func() error, err error, shownLocks advisory.Counts) error {
	if !r.canRetry(err) {
		return err
	}
	steps, interrupted, shown := slices.Clone(r.getUnitSteps()), r.unit, r.transaction
	// The caller's messages between the steps are kept.
	original := slices.Clone((*r.output.Data)[:r.output.GetActionStart()])
	shownSequences := r.sequences.getSnapshot()
	var isRecordComplete bool
	var heldLocks advisory.Counts
	for attemptIndex := range maxAttemptCount {
		r.database.Metrics.RetryCount.Inc()
		// Another execution of the steps replaces them in the record, but not in the output.
		isRecordComplete = r.canReplay() && (attemptIndex == 0 || len(steps) == 0) && (!shown.isLost || shown.needsReplay)
		heldLocks = r.getAdvisoryCounts()
		if err = r.restartUnit(err); err != nil {
			break
		}
		if err = r.executeUnit(steps, original, action); !r.canRetry(err) {
			return err
		}
		if len(steps) == 0 && r.input != nil {
			original = nil // It has been sent with the request for the input.
		}
		r.output.Replace(append((*r.output.Data)[:0], original...))
	}
	if t := &r.transaction; len(steps) > 0 {
		// The client gets the results of steps that have been undone. Rolling back to a savepoint would hide that.
		t.isLost, t.needsReplay = true, false
		// No rollback undoes these effects of the steps.
		r.sequences.restore(shownSequences)
		if !r.restoreSessionLocks(shownLocks) {
			r.restoreSessionLocks(interrupted.start.advisoryLocks)
			r.withdrawResults(steps[0])
			shown.savepoints, shown.isBlock, interrupted.hasPostponedCheck = interrupted.start.savepoints, interrupted.start.mode.isBlock, false
		}
		r.setSavepoints(shown.savepoints)
	}
	if r.transaction.isLost {
		// The re-execution may have ended before BEGIN.
		r.transaction.isBlock = shown.isBlock
	}
	if r.transaction.isLost && isRecordComplete && sqlstate.HasCode(err, sqlstate.QueryCanceled) {
		r.postponeReplay(heldLocks)
	}
	r.unit.hasPostponedCheck = false
	if interrupted.hasPostponedCheck && interrupted.postponedIndex < len(steps) {
		r.withdrawResults(steps[interrupted.postponedIndex])
	}
	return err
}

// executeUnit executes steps and then action, and rebuilds the output from original with their new results.
func (r *Runner) executeUnit(steps []step, original []byte, action func() error) error {
	data, copiedSize := r.output.Data, 0
	*data = (*data)[:0]
	for _, previous := range steps {
		*data = append(*data, original[copiedSize:previous.outputStart]...)
		copiedSize = previous.outputEnd
		if err := r.attempt(func() error { return r.executeStep(previous) }); err != nil {
			if !r.canRetry(err) {
				r.skipMessagesAfter(previous)
			}
			return err
		}
	}
	*data = append(*data, original[copiedSize:]...)
	return r.attempt(action)
}

// restartUnit returns the session and the transaction to the start of the unit, after a conflict at a newer snapshot.
func (r *Runner) restartUnit(cause error) error {
	u := &r.unit
	var err error
	switch {
	case errors.Is(cause, errHasEffect) && !r.storage.mayHaveWrites:
		// Storage has no write to discard, and the reads of a block without locks may hold only at its snapshot.
	case IsRetryable(cause):
		err = r.restartStorageStatement(cause, &u.start)
		if r.needsNewTransaction(err) {
			return r.restartUnit(err) // The restart's own locks have closed a cycle.
		} else if err != nil && r.canReplay() && ConvertError(err).Code == sqlstate.SerializationFailure {
			err = r.replayBlock(err)
		}
	case errors.Is(cause, errNeedsLocks):
		r.executor.RestartStatementTimer()
		r.makeInteractive(u.start)
		r.replaceStorageTransaction()
	case errors.Is(cause, errNeedsReplay):
		err = r.replayBlock(kv.ErrConflict)
	case u.isWholeTransaction:
		r.record.replayCount++
		r.replaceStorageTransaction()
	default:
		err = r.replayBlock(cause)
	}
	if err != nil {
		return err
	}
	for _, previous := range r.getUnitSteps() {
		previous.portal.Rewind()
	}
	r.record.truncateSteps(u.firstStepIndex)
	r.record.inputSize = u.startInputSize
	u.retainedSize, u.isRestarted, u.hasPostponedCheck = 0, true, false
	// Unless something has conflicted, the client must see no gap in a sequence.
	u.sequenceChanges.rewind(errors.Is(cause, errNeedsLocks) || errors.Is(cause, errHasEffect))
	r.rewindTo(&u.start)
	return nil
}
