package transaction

import (
	"github.com/baltra/baltradb/internal/invariants"
)

// A state with an apply method changes only there, or by the reset of its owner to the zero value. An event that is invalid in
// a state leaves it unchanged, and fails an assertion in test builds. See journal/transaction-states.md.

// transactionState is the session's state as its client sees it.
type transactionState uint8

const (
	stateIdle transactionState = iota
	// stateImplicit commits with the last statement before Sync.
	stateImplicit
	stateBlock
	// stateFailedBlock lasts from an error in a block until a rollback.
	stateFailedBlock
)

type transactionEvent uint8

const (
	eventStart transactionEvent = iota
	eventBeginBlock
	eventFail
	eventRollBackToSavepoint
	// eventRestoreImplicit returns to a Checkpoint before BEGIN, and eventRestoreBlock to one after it.
	eventRestoreImplicit
	eventRestoreBlock
	eventEnd
)

func getRestoreEvent(isBlock bool) transactionEvent {
	if isBlock {
		return eventRestoreBlock
	}
	return eventRestoreImplicit
}

func (s *transactionState) isInBlock() bool { return *s == stateBlock || *s == stateFailedBlock }

func (s *transactionState) apply(event transactionEvent) {
	switch state := *s; {
	case event == eventEnd:
		*s = stateIdle
	case event == eventStart && state == stateIdle, event == eventRestoreImplicit && state == stateBlock:
		*s = stateImplicit
	case (event == eventBeginBlock || event == eventRestoreBlock) && state == stateImplicit, event == eventRollBackToSavepoint && state == stateFailedBlock:
		*s = stateBlock
	case event == eventFail && s.isInBlock():
		*s = stateFailedBlock
	case invariants.Enabled:
		isRollback := event == eventRollBackToSavepoint || event == eventRestoreImplicit || event == eventRestoreBlock
		invariants.Assert(isRollback && state != stateIdle, "event %d is invalid in transaction state %d", event, state)
	}
}

// writeState says whether the storage transaction holds the writes of the acknowledged statements.
type writeState uint8

const (
	writesIntact writeState = iota
	// writesLost follows a failed retry or replay. Only a full rollback ends it.
	writesLost
	// writesAwaitReplay follows a canceled replay. The block's next query, or its commit, replays it.
	writesAwaitReplay
)

type writeEvent uint8

const (
	eventLoseWrites writeEvent = iota
	eventPostponeReplay
	eventStartReplay
)

func (s *writeState) apply(event writeEvent) {
	switch state := *s; {
	case event == eventLoseWrites:
		*s = writesLost
	case event == eventPostponeReplay && state != writesIntact:
		*s = writesAwaitReplay
	case event == eventStartReplay && state == writesAwaitReplay:
		*s = writesIntact
	case invariants.Enabled:
		invariants.Assert(event == eventStartReplay, "event %d is invalid in write state %d", event, state)
	}
}

// scopeState is the state of a retryScope.
type scopeState uint8

const (
	scopeClosed scopeState = iota
	scopeRetryable
	// scopeIrreversible cannot be executed again, and closes with the running action.
	scopeIrreversible
	// scopeClosedIrreversible follows an irreversible effect of an action that has not used the database yet.
	scopeClosedIrreversible
)

type scopeEvent uint8

const (
	eventOpenScope scopeEvent = iota
	eventForbidRetry
)

func (s *scopeState) apply(event scopeEvent) {
	switch state := *s; {
	case event == eventOpenScope && state == scopeClosed:
		*s = scopeRetryable
	case event == eventOpenScope && state == scopeClosedIrreversible, event == eventForbidRetry && state == scopeRetryable:
		*s = scopeIrreversible
	case event == eventForbidRetry && state == scopeClosed:
		*s = scopeClosedIrreversible
	case invariants.Enabled:
		invariants.Assert(event == eventForbidRetry, "event %d is invalid in retry scope state %d", event, state)
	}
}

// checkState says whether storage has verified the finished writes of a retryScope.
type checkState uint8

const (
	checkComplete checkState = iota
	checkPostponed
	// checkFailed is checkPostponed after a check has returned an error.
	checkFailed
)

// checkInvariants asserts, in test builds, what holds between two actions.
func (r *Runner) checkInvariants() {
	if !invariants.Enabled {
		return
	}
	t, scope, hasStorage := &r.transaction, &r.retryScope, r.storage.Txn != nil
	invariants.Assert(r.execution == executingForClient && r.record.replay == nil, "execution kind %d has outlasted its action", r.execution)
	invariants.Assert(t.state != stateIdle || !hasStorage && len(r.record.steps) == 0 && t.writeState == writesIntact,
		"an idle session has a storage transaction (%t), %d steps and write state %d", hasStorage, len(r.record.steps), t.writeState)
	invariants.Assert(hasStorage || !scope.isOpen() && !t.hasQueried && t.savepoints == nil,
		"retry scope state %d, hasQueried %t and %d savepoints need a storage transaction", scope.state, t.hasQueried, t.savepoints.getDepth())
	invariants.Assert(scope.isOpen() || scope.check == checkComplete, "a closed retry scope has check state %d", scope.check)
	invariants.Assert(scope.firstStepIndex <= len(r.record.steps), "the retry scope starts at step %d of %d", scope.firstStepIndex, len(r.record.steps))
}
