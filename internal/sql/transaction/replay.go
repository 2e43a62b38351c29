package transaction

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// After a deadlock, or when an earlier retry scope's reads no longer hold, the runner executes the block again in a new storage
// transaction. If every step has the same output and writes the same rows,
// the client cannot tell that transaction from its own, and continues in it. See
// journal/server-side-retry.md.
//
// A sequence value or clock reading that is taken after a read or a lock exceeds those of the commits before it. A replay reads
// newer commits, so it takes new values, and diverges if the client has seen an old one. See journal/single-replay.md.

// replay executes the recorded steps of a block again, and compares their outcomes.
type replay struct {
	runner *Runner
	// originalValues are those of the step being replayed, which has requested the first repeatedCount again.
	originalValues []recordedValue
	repeatedCount  int
	// hasNewValue is set once the replay has read the clock or advanced a sequence, so that the keys of new rows can differ.
	hasNewValue bool
	// sequenceUses is indexed by the OID of a sequence.
	sequenceUses map[int64]sequenceUse
	// heldLocks are the advisory locks that the client has been granted.
	heldLocks advisory.Counts
}

// sequenceUse is what a block has done to one sequence.
type sequenceUse struct {
	// firstValue and valueCount cover the values since the last setval, and one that it has marked as issued.
	firstValue int64
	valueCount int
	isAssigned bool
}

// collectSequenceUses covers steps, which precede the retry scope interrupted, and that retry scope's own changes.
func collectSequenceUses(steps []step, interrupted *retryScope) map[int64]sequenceUse {
	uses := map[int64]sequenceUse{}
	addChange := func(request valueRequest, first int64, count int) {
		switch use := uses[request.key]; request.kind {
		case sequenceAssignment:
			if isCalled := request.flags[0]; isCalled {
				count = 1
			}
			uses[request.key] = sequenceUse{firstValue: request.argument, valueCount: count, isAssigned: true}
		case sequenceValues:
			if use.valueCount == 0 {
				use.firstValue = first
			}
			use.valueCount += count
			uses[request.key] = use
		}
	}
	for index := range steps {
		for _, value := range steps[index].values {
			addChange(value.valueRequest, value.first, value.allocatedCount)
		}
	}
	for _, change := range slices.Concat(interrupted.sequenceChanges.current, interrupted.sequenceChanges.earlier) {
		addChange(change.valueRequest, change.first, change.allocatedCount)
	}
	return uses
}

// maxReplayCount bounds the replays of one transaction.
const maxReplayCount = 50

func (c *record) canReplay() bool {
	return c.isReplayable && c.replayCount < maxReplayCount
}

// errNeedsReplay restarts the retry scope after a replay of the block.
var errNeedsReplay = errors.New("the block has not been replayed since a cancellation")

func (r *Runner) isReplayPending() bool {
	return r.transaction.writeState == writesAwaitReplay && r.record.canReplay()
}

// replayBlock brings a new storage transaction to the start of the retry scope. If that fails, the transaction is lost.
func replayBlock(r *Runner, cause error) (err error) {
	t, start := &r.transaction, &r.record.blockStart
	interrupted, savepoints, unsent := r.retryScope, t.savepoints, *r.output
	unsentData := *r.output.Data
	t.writeState.apply(eventStartReplay)
	r.rewindTo(&interrupted.start)
	r.execution, *r.output.Data = executingReplay, nil
	r.record.replayCount++
	r.rewindTo(start)
	r.storage.replaceTxn()
	steps := r.record.steps[:interrupted.firstStepIndex]
	r.record.replay = &replay{runner: r, sequenceUses: collectSequenceUses(steps, &interrupted), heldLocks: interrupted.start.advisoryLocks}
	err = r.record.replay.replayUntilStable(steps)
	r.record.replay = nil
	if err == nil && r.record.needsSchema {
		t.hasQueried = true
		r.catalogReads.ReadCatalog()
		if r.Session.schema.Version != r.record.schemaVersion {
			err = errDiverged
		}
	}
	r.execution, r.retryScope = executingForClient, interrupted
	*r.output, *r.output.Data = unsent, unsentData
	r.output.DiscardNotices()
	if err != nil {
		r.storage.replaceTxn()
		r.setSavepoints(savepoints)
		r.sequences.restore(interrupted.start.sequences)
		t.writeState.apply(eventLoseWrites)
		t.hasQueried, r.record.isReplayable = true, false
		// 55P03 would belong to an earlier statement, and suggest that a rollback to a savepoint helps.
		if errors.Is(err, errDiverged) || sqlstate.HasCode(err, sqlstate.LockNotAvailable) {
			return cause
		}
		return err
	}
	r.database.Metrics.ReplayCount.Inc()
	r.storage.StartStatement()
	r.retryScope.start = r.MakeCheckpoint()
	r.retryScope.start.portalSerial = interrupted.start.portalSerial
	return nil
}

// replayUntilStable runs steps as one storage statement, so that they keep their locks if they must start again.
func (p *replay) replayUntilStable(steps []step) error {
	r := p.runner
	start := &r.record.blockStart
	for range maxAttemptCount {
		err := p.replaySteps(steps)
		if IsRetryable(err) {
			if err = r.storage.restartFromCheckpoint(err, start); err == nil {
				r.rewindTo(start)
				continue
			}
		}
		if !sqlstate.HasCode(err, sqlstate.DeadlockDetected) {
			return err
		}
		r.record.replayCount++
		r.rewindTo(start)
		r.storage.replaceTxn()
	}
	return errDiverged
}

// replayStep uses the client's own portal if that is still suspended, so that it continues in the new transaction.
func (p *replay) replayStep(original *step) error {
	r := p.runner
	if original.planning != nil {
		return r.attemptAction(func() error { return r.runPlanning(original.planning) })
	}
	replayed := r.portals.FindBySerial(original.suspendedSerial)
	if replayed == nil {
		replayed = &portal.Portal{Binding: original.binding}
		defer replayed.Rewind()
	}
	replayed.Rewind()
	r.stepSerial = original.portalSerial
	return r.attemptAction(func() error { return r.runStatement(Executor.ExecutePortal, replayed, original.options) })
}

// replaySteps replaces the effects of steps if all of them match, so that the next replay compares with the new values.
func (p *replay) replaySteps(steps []step) error {
	r := p.runner
	c, replayed := &r.record, slices.Clone(steps)
	p.hasNewValue = false
	for index := range steps {
		original := &steps[index]
		r.retryScope = retryScope{state: scopeRetryable, firstStepIndex: len(r.record.steps)}
		r.renewStatementTime(original.messageTime)
		c.running, p.originalValues, p.repeatedCount = stepEffects{}, original.values, 0
		*r.output.Data = (*r.output.Data)[:0]
		err := p.replayStep(original)
		if sqlError, isFinal := errors.AsType[*sqlstate.Error](err); err != nil && (!isFinal || !dependsOnData(sqlError)) {
			return err
		}
		if err != nil {
			r.output.DiscardAction()
		}
		if original.hasFailed != (err != nil) || original.digest != r.record.digestOutcome(err, original.planning != nil) || original.storedRowDigest != c.running.storedRowDigest ||
			!p.hasNewValue && original.rowDigest != c.running.rowDigest {
			return errDiverged
		}
		if original.planning == nil {
			replayed[index].stepEffects = c.running
		}
	}
	copy(steps, replayed)
	return nil
}
