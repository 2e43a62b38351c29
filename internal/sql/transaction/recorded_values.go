package transaction

import (
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
)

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

func (c *record) recordValue(generated recordedValue) {
	switch {
	case c.execution != executingReplay:
		if !c.reserveForReplay(recordedValueSize) {
			return
		}
	case len(c.running.values) >= len(c.replay.originalValues):
		if !c.reserveRetained(c.memorySize, recordedValueSize) {
			return // A later replay generates this value again, and diverges if the client has seen it.
		}
		c.memorySize += recordedValueSize
	}
	c.running.values = append(c.running.values, generated)
}

// takeOriginalValue returns the value that the statement being replayed got for the same request.
func (c *record) takeOriginalValue(request valueRequest) (original recordedValue, found bool) {
	if c.execution != executingReplay || c.replay.repeatedCount >= len(c.replay.originalValues) || c.replay.originalValues[c.replay.repeatedCount].valueRequest != request {
		return original, false
	}
	c.replay.repeatedCount++
	return c.replay.originalValues[c.replay.repeatedCount-1], true
}

// repeatValue is takeOriginalValue that also records the value for the next replay.
func (c *record) repeatValue(request valueRequest) (repeated recordedValue, found bool) {
	if repeated, found = c.takeOriginalValue(request); found {
		c.recordValue(repeated)
	}
	return repeated, found
}

// markNewValue follows a clock reading or the allocation of a sequence value.
func (c *record) markNewValue() {
	if c.replay != nil {
		c.replay.hasNewValue = true
	}
}

func (c *record) chooseUUID(generated []byte) []byte {
	return c.chooseRandomBytes(randomUUID, generated)
}

func (c *record) chooseRandomBytes(kind valueKind, generated []byte) []byte {
	if repeated, found := c.repeatValue(valueRequest{kind: kind}); found {
		return repeated.randomBytes
	}
	c.recordValue(recordedValue{valueRequest: valueRequest{kind: kind}, randomBytes: generated})
	return generated
}

// randomSourceSize is the memory of a rand.ChaCha8.
const randomSourceSize = 320

func (c *record) getRandomSource() *rand.ChaCha8 {
	running := &c.running
	if running.randomSource == nil {
		c.reserveForReplay(randomSourceSize)
		running.randomSource = rand.NewChaCha8([32]byte(c.chooseRandomBytes(randomSeed, builtins.DrawRandomSeed())))
	}
	return running.randomSource
}

// chooseTime records nothing, so a replay reads the clock again.
func (t *storageTxn) chooseTime(now int64) (int64, error) {
	t.runner.record.markNewValue()
	if !t.hasUnlockedPatch {
		return now, nil
	}
	err := t.lockPatchedRows()
	return types.TimestampFromTime(time.Now()), err
}

// runRecorded runs an operation that must happen only as the client has seen it. A replay repeats its result.
func (r *Runner) runRecorded(request valueRequest, operation func() (bool, error)) (bool, error) {
	if repeated, found := r.record.repeatValue(request); found {
		return repeated.isSuccessful, repeated.err
	} else if r.execution == executingReplay {
		return false, errDiverged
	} else if err := r.RecordEffect(EffectSession); err != nil {
		return false, err
	}
	isSuccessful, err := operation()
	r.record.recordValue(recordedValue{valueRequest: request, isSuccessful: isSuccessful, err: err})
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
