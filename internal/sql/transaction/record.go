package transaction

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxRetryScopeSize bounds the memory of a retry scope's steps.
	maxRetryScopeSize = 1 << 20
	// maxReplayInputSize bounds the texts and arguments of a transaction's steps. A longer one is not replayed.
	maxReplayInputSize = 1 << 20
	// minReplayMemorySize is the memory that those steps may take even if the database has little left.
	minReplayMemorySize = 1 << 20
	recordedValueSize   = 104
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

// GetEffectCount returns a number that changes whenever the session writes or locks a row, or changes a sequence or a
// session-level lock.
func (r *Runner) GetEffectCount() int { return r.effectCount }

// errHasEffect restarts the retry scope after RunWithoutEffects has met an effect.
var errHasEffect = fmt.Errorf("the query has a side effect: %w", kv.ErrConflict)

// countEffect precedes each change of GetEffectCount's result.
func (r *Runner) countEffect() error {
	if scope := &r.retryScope; scope.forbidsEffects && scope.isRetryable() {
		scope.hasMetEffect = true
		return errHasEffect
	}
	r.effectCount++
	return nil
}

// RunWithoutEffects runs compute, and restarts the retry scope before the first effect that GetEffectCount would count. In the
// restarted retry scope it reports false, and runs nothing.
func (r *Runner) RunWithoutEffects(compute func() error) (hasRun bool, err error) {
	if r.retryScope.hasMetEffect {
		return false, nil
	}
	r.retryScope.forbidsEffects = true
	defer func() { r.retryScope.forbidsEffects = false }()
	return true, compute()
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
	portal        *portal.Portal
	binding       portal.Binding
	options       portal.Options
	statementTime int64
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

// recordedValue is the result of an operation that is not transactional. A replay takes it from the record.
type recordedValue struct {
	valueRequest
	first          int64
	allocatedCount int
	// sequenceVersion is kv.Txn.GetSequenceVersion.
	sequenceVersion kv.Version
	randomBytes     []byte
	isSuccessful    bool
	err             error
}

// valueRequest is an operation with its arguments.
type valueRequest struct {
	kind          valueKind
	key, argument int64
	flags         [2]bool
}

type valueKind uint8

const (
	randomUUID valueKind = iota
	randomSeed
	sequenceValues
	sequenceAssignment
	sessionLockAcquisition
	sessionLockRelease
	allSessionLocksRelease
	preparedStatementAccess
)

// IsReplayable reports whether the record holds every statement of the block so far.
func (r *Runner) IsReplayable() bool { return r.record.isReplayable }

// reserveForReplay reports whether the block is still replayable with size more bytes in its record.
func (r *Runner) reserveForReplay(size int) bool {
	if !r.record.isReplayable || r.execution != executingForClient {
		return false
	}
	c := &r.record
	c.isReplayable = c.inputSize <= maxReplayInputSize && r.reserveRetained(c.memorySize, size)
	if c.isReplayable {
		c.memorySize += size
	}
	return c.isReplayable
}

// reserveRetained reports whether it has charged size bytes for a re-execution, in addition to heldSize.
func (r *Runner) reserveRetained(heldSize, size int) bool {
	return r.canRetain(heldSize, size) && r.meter.Grow(size) == nil
}

// canRetain leaves most of the database's memory to its queries.
func (r *Runner) canRetain(heldSize, size int) bool {
	limit := r.meter.GetMemoryLimit()
	return heldSize+size <= minReplayMemorySize || heldSize+size <= limit/4 && int(r.database.Memory.GetUsed())+size <= limit/2
}

// reserveStep is reserveForReplay for one execution of p.
func (r *Runner) reserveStep(p *portal.Portal) bool {
	c, size := &r.record, p.GetMemorySize()+len(p.OriginalText)
	c.inputSize += p.GetInputSize()
	if _, isCharged := c.chargedQueries[p.Statement.Query]; !isCharged {
		if c.chargedQueries == nil {
			c.chargedQueries = map[*compiler.Query]struct{}{}
		}
		c.chargedQueries[p.Statement.Query], size = struct{}{}, size+p.Statement.GetMemorySize()
	}
	return r.reserveForReplay(size)
}

// discardRecord releases the steps, none of which will be executed again.
func (r *Runner) discardRecord() {
	c := &r.record
	c.truncateSteps(0)
	r.meter.Shrink(c.memorySize)
	c.inputSize, c.memorySize, c.chargedQueries = 0, 0, nil
}

func (r *Runner) recordValue(generated recordedValue) {
	c := &r.record
	switch {
	case r.execution != executingReplay:
		if !r.reserveForReplay(recordedValueSize) {
			return
		}
	case len(c.running.values) >= len(c.replay.originalValues):
		if !r.reserveRetained(c.memorySize, recordedValueSize) {
			return // A later replay generates this value again, and diverges if the client has seen it.
		}
		c.memorySize += recordedValueSize
	}
	c.running.values = append(c.running.values, generated)
}

// takeOriginalValue returns the value that the statement being replayed got for the same request.
func (r *Runner) takeOriginalValue(request valueRequest) (original recordedValue, found bool) {
	c := &r.record
	if r.execution != executingReplay || c.replay.repeatedCount >= len(c.replay.originalValues) || c.replay.originalValues[c.replay.repeatedCount].valueRequest != request {
		return original, false
	}
	c.replay.repeatedCount++
	return c.replay.originalValues[c.replay.repeatedCount-1], true
}

// repeatValue is takeOriginalValue that also records the value for the next replay.
func (r *Runner) repeatValue(request valueRequest) (repeated recordedValue, found bool) {
	if repeated, found = r.takeOriginalValue(request); found {
		r.recordValue(repeated)
	}
	return repeated, found
}

func (r *Runner) chooseUUID(generated []byte) []byte {
	return r.chooseRandomBytes(randomUUID, generated)
}

func (r *Runner) chooseRandomBytes(kind valueKind, generated []byte) []byte {
	if repeated, found := r.repeatValue(valueRequest{kind: kind}); found {
		return repeated.randomBytes
	}
	r.recordValue(recordedValue{valueRequest: valueRequest{kind: kind}, randomBytes: generated})
	return generated
}

// randomSourceSize is the memory of a rand.ChaCha8.
const randomSourceSize = 320

func (r *Runner) getRandomSource() *rand.ChaCha8 {
	running := &r.record.running
	if running.randomSource == nil {
		r.reserveForReplay(randomSourceSize)
		running.randomSource = rand.NewChaCha8([32]byte(r.chooseRandomBytes(randomSeed, builtins.DrawRandomSeed())))
	}
	return running.randomSource
}

// chooseTime records nothing, so a replay reads the clock again.
func (r *Runner) chooseTime(now int64) (int64, error) {
	r.record.markNewValue()
	if !r.storage.hasUnlockedPatch {
		return now, nil
	}
	err := r.lockPatchedRows()
	return types.TimestampFromTime(time.Now()), err
}

// runRecorded runs an operation that must happen only as the client has seen it. A replay repeats its result.
func (r *Runner) runRecorded(request valueRequest, operation func() (bool, error)) (bool, error) {
	if repeated, found := r.repeatValue(request); found {
		return repeated.isSuccessful, repeated.err
	} else if r.execution == executingReplay {
		return false, errDiverged
	} else if err := r.RecordEffect(EffectSession); err != nil {
		return false, err
	}
	if request.kind != preparedStatementAccess {
		if err := r.countEffect(); err != nil {
			return false, err
		}
	}
	isSuccessful, err := operation()
	r.recordValue(recordedValue{valueRequest: request, isSuccessful: isSuccessful, err: err})
	return isSuccessful, err
}

// AccessPrepared runs access, which uses the names of prepared statements. No checkpoint holds those, so a replay repeats
// its outcome.
func (r *Runner) AccessPrepared(access func() error) error {
	_, err := r.runRecorded(valueRequest{kind: preparedStatementAccess}, func() (bool, error) { return true, access() })
	return err
}

// ChangePrepared is AccessPrepared for a creation or removal, which no retry can undo.
func (r *Runner) ChangePrepared(change func() error) error {
	err := r.AccessPrepared(change)
	if err == nil {
		r.retryScope.state.apply(eventForbidRetry)
	}
	return err
}

func (r *Runner) recordRowChange(key []byte) {
	if r.record.isReplayable {
		r.record.running.addRowKey(key, key == nil || r.storage.IsWrittenSince(key, 1))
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
func (r *Runner) digestOutcome(err error, isPlanning bool) uint64 {
	outputDigest := maphash.Bytes(cache.Seed, (*r.output.Data)[r.output.GetActionStart():])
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
	isReplayed := wasReplayable && r.record.isReplayable && r.reserveStep(p)
	if isReplayed {
		finished.binding, finished.statementTime, finished.stepEffects = p.Binding, r.environment.StatementTime, r.record.running
		finished.digest, finished.hasFailed = r.digestOutcome(err, false), err != nil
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

// markNewValue follows a clock reading or the allocation of a sequence value.
func (c *record) markNewValue() {
	if c.replay != nil {
		c.replay.hasNewValue = true
	}
}
