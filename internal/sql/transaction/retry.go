package transaction

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxAttemptCount bounds the retries when locks are lost or the schema keeps changing.
const maxAttemptCount = 100

// restartKind is what must happen in storage before the retry scope is executed again.
type restartKind uint8

const (
	// restartNone returns the error to the client.
	restartNone restartKind = iota
	restartAtLatestSnapshot
	// The remaining kinds replace the storage transaction, and so release its locks.
	restartInteractive
	restartInNewTransaction
	restartAfterReplay
)

// chooseRestart classifies the error of an action.
func (r *Runner) chooseRestart(cause error) restartKind {
	switch isDeadlock := sqlstate.HasCode(cause, sqlstate.DeadlockDetected); {
	case r.retryScope.state != scopeRetryable:
	case IsRetryable(cause):
		return restartAtLatestSnapshot
	case errors.Is(cause, errNeedsLocks):
		return restartInteractive
	case isDeadlock && r.retryScope.isWholeTransaction:
		return restartInNewTransaction
	case isDeadlock && r.record.canReplay(), errors.Is(cause, errNeedsReplay):
		return restartAfterReplay
	}
	return restartNone
}

// retry executes a retry scope again. It holds what the unsent output implied when an action first failed.
type retry struct {
	runner *Runner
	steps  []step
	// originalOutput includes the caller's messages between the steps, which are kept.
	originalOutput   []byte
	interrupted      retryScope
	shownTransaction transaction
	shownSequences   *exec.SequenceState
	shownLocks       advisory.Counts
	// messageTime is that of the failed action.
	messageTime int64
}

func newRetry(r *Runner, shownLocks advisory.Counts) *retry {
	return &retry{
		runner: r, steps: slices.Clone(r.getRetrySteps()), originalOutput: slices.Clone((*r.output.Data)[:r.output.GetActionStart()]),
		interrupted: r.retryScope, shownTransaction: r.transaction, shownSequences: r.sequences.getSnapshot(), shownLocks: shownLocks, messageTime: r.messageTime,
	}
}

// runUntilDone follows the failure of action with err.
func (y *retry) runUntilDone(action func() error, err error) error {
	r := y.runner
	var isRecordComplete bool
	var heldLocks advisory.Counts
	for attemptIndex := range maxAttemptCount {
		r.database.Metrics.RetryCount.Inc()
		// Another execution of the steps replaces them in the record, but not in the output.
		isRecordComplete = r.record.canReplay() && (attemptIndex == 0 || len(y.steps) == 0) && y.shownTransaction.writeState != writesLost
		heldLocks = r.AdvisoryLocks.getCounts()
		if err = y.restartScope(err); err != nil {
			break
		}
		if err = y.executeSteps(action); r.chooseRestart(err) == restartNone {
			return err
		}
		if len(y.steps) == 0 && r.Client.input != nil {
			y.originalOutput = nil // It has been sent with the request for the input.
		}
		r.output.Replace(append((*r.output.Data)[:0], y.originalOutput...))
	}
	y.restoreShownState()
	if r.transaction.writeState != writesIntact && isRecordComplete && sqlstate.HasCode(err, sqlstate.QueryCanceled) {
		y.postponeReplay(heldLocks)
	}
	r.retryScope.check = checkComplete
	if y.interrupted.check != checkComplete && y.interrupted.postponedIndex < len(y.steps) {
		r.withdrawResults(y.steps[y.interrupted.postponedIndex])
	}
	return err
}

// restoreShownState follows a failed restart, and makes the session agree with the output that the client will receive.
func (y *retry) restoreShownState() {
	r, start := y.runner, &y.interrupted.start
	savepoints, isBlock := y.shownTransaction.savepoints, y.shownTransaction.state.isInBlock()
	if len(y.steps) > 0 {
		// The client gets the results of steps that have been undone. Rolling back to a savepoint would hide that.
		r.transaction.writeState.apply(eventLoseWrites)
		// No rollback undoes these effects of the steps.
		r.sequences.restore(y.shownSequences)
		if !r.AdvisoryLocks.restoreSessionLocks(y.shownLocks) {
			r.AdvisoryLocks.restoreSessionLocks(start.advisoryLocks)
			r.withdrawResults(y.steps[0])
			savepoints, isBlock, y.interrupted.check = start.savepoints, start.isBlock, checkComplete
		}
		r.setSavepoints(savepoints)
	}
	if r.transaction.writeState != writesIntact {
		// The re-execution may have ended before BEGIN.
		r.transaction.state.apply(getRestoreEvent(isBlock))
	}
}

// postponeReplay follows the cancellation of a restart that has lost the block, whose record is complete. heldLocks are the
// advisory locks that the client has been granted, none of which a restart frees.
func (y *retry) postponeReplay(heldLocks advisory.Counts) {
	r := y.runner
	// The replay may have rewound a suspended portal, which would then start again.
	if slices.ContainsFunc(r.record.steps, func(recorded step) bool { return r.portals.FindBySerial(recorded.suspendedSerial) != nil }) {
		return
	}
	r.transaction.writeState.apply(eventPostponeReplay)
	r.record.isReplayable = true
	r.AdvisoryLocks.restoreCounts(heldLocks)
}

// executeSteps executes the steps and then action, and rebuilds the output with their new results.
func (y *retry) executeSteps(action func() error) error {
	r := y.runner
	data, copiedSize := r.output.Data, 0
	*data = (*data)[:0]
	for _, previous := range y.steps {
		*data = append(*data, y.originalOutput[copiedSize:previous.outputStart]...)
		copiedSize = previous.outputEnd
		r.renewStatementTime(previous.messageTime)
		if err := r.attemptAction(func() error { return r.executeStep(previous) }); err != nil {
			if r.chooseRestart(err) == restartNone {
				r.skipMessagesAfter(previous)
			}
			return err
		}
	}
	*data = append(*data, y.originalOutput[copiedSize:]...)
	r.renewStatementTime(y.messageTime)
	return r.attemptAction(action)
}

// restartScope returns the session and the transaction to the start of the retry scope.
func (y *retry) restartScope(cause error) (err error) {
	r, scope := y.runner, &y.runner.retryScope
	switch r.chooseRestart(cause) {
	case restartNone:
		return cause
	case restartAtLatestSnapshot:
		if err = r.storage.restartFromCheckpoint(cause, &scope.start); sqlstate.HasCode(err, sqlstate.DeadlockDetected) {
			return y.restartScope(err) // The restart's own locks have closed a cycle.
		} else if err != nil && r.record.canReplay() && ConvertError(err).Code == sqlstate.SerializationFailure {
			err = replayBlock(r, err)
		}
	case restartInteractive:
		r.executor.RestartStatementTimer()
		r.makeInteractive(scope.start)
		r.storage.replaceTxn()
	case restartInNewTransaction:
		r.record.replayCount++
		r.storage.replaceTxn()
	case restartAfterReplay:
		if errors.Is(cause, errNeedsReplay) {
			cause = kv.ErrConflict
		}
		err = replayBlock(r, cause)
	}
	if err != nil {
		return err
	}
	for _, previous := range r.getRetrySteps() {
		previous.portal.Rewind()
	}
	r.record.truncateSteps(scope.firstStepIndex)
	r.record.inputSize = scope.startInputSize
	scope.retainedSize, scope.isRestarted, scope.check = 0, true, checkComplete
	// Unless something has conflicted, the client must see no gap in a sequence.
	scope.sequenceChanges.rewind(errors.Is(cause, errNeedsLocks))
	r.rewindTo(&scope.start)
	r.storage.disableSchemaAdoption()
	return nil
}
