package transaction

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxRetryScopeSize bounds the memory of a retry scope's steps.
	maxRetryScopeSize = 1 << 20
	// maxReplayInputSize bounds the texts and arguments of a transaction's steps. A longer one is not replayed.
	maxReplayInputSize = 1 << 20
	// Those steps may take minReplayMemorySize even if the database has little memory left, and usualReplayMemorySize while it has a quarter.
	minReplayMemorySize, usualReplayMemorySize = 32 << 10, 1 << 20
	recordedValueSize                          = 104
)

// Effect is a class of what a statement does beyond its checkpoint. Each class includes the consequences of the
// previous ones.
type Effect uint8

// The effects.
const (
	// EffectSession waits, or changes state that only the session's own commit keeps. It cannot happen in a batch.
	EffectSession Effect = iota
	// EffectUnrepeatable cannot be repeated once its retry scope has ended. The block cannot be replayed.
	EffectUnrepeatable
	// EffectIrreversible cannot be undone at all. The retry scope cannot be retried.
	EffectIrreversible
)

// executionKind says on whose behalf a statement runs.
type executionKind uint8

const (
	executingForClient executionKind = iota
	executingReplay
	executingBatch
)

var (
	// errDiverged means that a replay would not give the client what it has already seen.
	errDiverged = errors.New("the replay of the transaction diverged")
	// ErrNotBatched means that a statement must run in a transaction of its own.
	ErrNotBatched = errors.New("the statement was not committed with a batch")
)

// RecordEffect precedes each effect. It fails if the running statement is a re-execution that must not have it.
func (r *Runner) RecordEffect(effect Effect) error {
	switch {
	case r.execution == executingBatch:
		return ErrNotBatched
	case effect == EffectSession:
		return nil
	case r.execution == executingReplay:
		return errDiverged
	}
	r.record.isReplayable = false
	if effect == EffectIrreversible {
		r.retryScope.state.apply(eventForbidRetry)
	}
	return nil
}

// record lists the finished statements that may be executed again: those of the retry scope and, while isReplayable is set,
// all since BEGIN.
type record struct {
	*sessionContext
	steps []step
	// running is what the running statement has added so far.
	running stepEffects
	// replay is nil unless execution is executingReplay.
	replay *replay

	isReplayable bool
	// blockStart is the state after BEGIN.
	blockStart Checkpoint
	// inputSize covers the texts and arguments of the steps since, and memorySize is their charge. That has each of
	// chargedQueries once.
	inputSize, memorySize int
	chargedQueries        map[*compiler.Query]struct{}
	replayCount           int
	// needsSchema is set once the client has seen an error, without a step, that follows from the catalog at schemaVersion.
	needsSchema   bool
	schemaVersion kv.Version
	// These are the arguments of RecordFailedPlanning, during RunMessage.
	failedPlanning     func() error
	failedPlanningSize int
}

// step is one execution of a portal, or a message whose planning has failed.
type step struct {
	// planning is nil for a portal.
	planning func() error
	// portal is nil once the retry scope has ended. A replay makes its own from binding.
	portal      *portal.Portal
	binding     portal.Binding
	options     portal.Options
	messageTime int64
	// portalSerial is that of the registry when the step ran.
	portalSerial portal.Serial
	// suspendedSerial is that of the portal if a row limit has suspended it, and otherwise zero.
	suspendedSerial portal.Serial
	// outputStart and outputEnd delimit the step's part of the unsent output.
	outputStart, outputEnd int
	// digest covers the output, and the error if hasFailed is set.
	digest    uint64
	hasFailed bool
	stepEffects
}

// stepEffects is what a replay of a step must reproduce besides its output.
type stepEffects struct {
	values []recordedValue
	// rowDigest covers the keys of the rows that the step has written, in any order. storedRowDigest only counts the rows
	// that the transaction has inserted or written before, whose keys can hold a renewed value.
	rowDigest, storedRowDigest uint64
	// randomSource is nil until the step needs it. Only its seed is among values.
	randomSource *rand.ChaCha8
}

// IsReplayable reports whether the record holds every statement of the block so far.
func (r *Runner) IsReplayable() bool { return r.record.isReplayable }

// reserveForReplay reports whether the block is still replayable with size more bytes in its record.
func (c *record) reserveForReplay(size int) bool {
	if !c.isReplayable || c.execution != executingForClient {
		return false
	}
	c.isReplayable = c.inputSize <= maxReplayInputSize && c.reserveRetained(c.memorySize, size)
	if c.isReplayable {
		c.memorySize += size
	}
	return c.isReplayable
}

// reserveRetained reports whether it has charged size bytes for a re-execution, in addition to heldSize.
func (c *record) reserveRetained(heldSize, size int) bool {
	return c.canRetain(heldSize, size) && c.meter.Grow(size) == nil
}

// canRetain leaves most of the database's memory to its queries.
func (c *record) canRetain(heldSize, size int) bool {
	if heldSize+size <= minReplayMemorySize {
		return true
	}
	limit, usedSize := c.meter.GetMemoryLimit(), int(c.database.Memory.GetUsed())+size
	return heldSize+size <= usualReplayMemorySize && usedSize <= limit/4*3 || heldSize+size <= limit/4 && usedSize <= limit/2
}

// reserveStep is reserveForReplay for one execution of p.
func (c *record) reserveStep(p *portal.Portal) bool {
	size := p.GetMemorySize() + len(p.OriginalText)
	c.inputSize += p.GetInputSize()
	if _, isCharged := c.chargedQueries[p.Statement.Query]; !isCharged {
		if c.chargedQueries == nil {
			c.chargedQueries = map[*compiler.Query]struct{}{}
		}
		c.chargedQueries[p.Statement.Query], size = struct{}{}, size+p.Statement.GetMemorySize()
	}
	return c.reserveForReplay(size)
}

// discardSteps releases the steps, none of which will be executed again.
func (c *record) discardSteps() {
	c.truncateSteps(0)
	c.meter.Shrink(c.memorySize)
	c.inputSize, c.memorySize, c.chargedQueries = 0, 0, nil
}

func (t *storageTxn) recordRowChange(key []byte) {
	if t.runner.record.isReplayable {
		t.runner.record.running.addRowKey(key, key == nil || t.IsWrittenSince(key, 1))
	}
}

// addRowKey records a change of the row at key. isWritten is set if that is not the first change of a stored row.
func (e *stepEffects) addRowKey(key []byte, isWritten bool) {
	digest := maphash.Bytes(cache.Seed, key)
	e.rowDigest += digest
	if isWritten {
		digest = 1
	}
	e.storedRowDigest += digest
}

// digestOutcome covers the running action's output and err. After a failure, DiscardAction must have reduced that output to its notices.
// If isPlanning is set it covers only the text of err, because a replay repeats only a part of the message.
func (c *record) digestOutcome(err error, isPlanning bool) uint64 {
	outputDigest := maphash.Bytes(cache.Seed, (*c.output.Data)[c.output.GetActionStart():])
	if err == nil {
		return outputDigest
	}
	converted := *ConvertError(err)
	if isPlanning {
		return maphash.Comparable(cache.Seed, [3]string{string(converted.Code), converted.Message, converted.Detail})
	}
	converted.Position = 0
	return outputDigest + maphash.Comparable(cache.Seed, converted)
}

// recordStep adds a step that has completed, or that has failed with err. wasReplayable is the state before the step,
// which is not set for BEGIN.
func (r *Runner) recordStep(finished step, wasReplayable bool, err error) {
	p, scope := finished.portal, &r.retryScope
	isInterrupted := sqlstate.HasCode(err, sqlstate.LockNotAvailable) || sqlstate.HasCode(err, sqlstate.QueryCanceled) && !IsDataError(err)
	if err != nil && r.transaction.writeState == writesAwaitReplay || isInterrupted && len(r.record.running.values) == 0 {
		return // The client has learned nothing about the data, and only a rollback can follow, so a replay omits the step.
	} else if err != nil && !IsDataError(err) {
		r.record.isReplayable = false
	}
	isReplayed := wasReplayable && r.record.isReplayable && r.record.reserveStep(p)
	if isReplayed {
		finished.binding, finished.stepEffects = p.Binding, r.record.running
		finished.digest, finished.hasFailed = r.record.digestOutcome(err, false), err != nil
		if err == nil && !p.IsExhausted {
			finished.suspendedSerial = p.GetSerial()
		}
	}
	switch {
	case scope.state == scopeRetryable && err == nil:
		finished.outputStart, finished.outputEnd = r.output.GetActionStart(), r.output.GetSize()
		scope.retainedSize += p.GetMemorySize()
		if scope.retainedSize > maxRetryScopeSize || !scope.reservePlan(r.meter, p) {
			scope.state.apply(eventForbidRetry)
		}
		r.portals.KeepClosedPrepared()
	case isReplayed:
		finished.portal = nil
	default:
		return
	}
	r.record.steps = append(r.record.steps, finished)
}

// truncateSteps keeps the first count steps.
func (c *record) truncateSteps(count int) {
	const maxRetainedStepCount = 64
	clear(c.steps[count:])
	if count == 0 && cap(c.steps) > maxRetainedStepCount {
		c.steps = nil
	}
	c.steps = c.steps[:count]
}
