package sql

import (
	"errors"
	"hash/maphash"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxHistorySize bounds the memory of one transaction's history. A longer transaction is not replayed.
	maxHistorySize = 1 << 20
	drawSize       = 64
	// maxReplayCount bounds the replays of one transaction.
	maxReplayCount = 8
)

// errDiverged means that a replay would not give the client what it has already seen.
var errDiverged = errors.New("the replay of the transaction diverged")

// history holds the statements of a transaction block, and a digest of what the client saw of each. When an earlier
// statement's reads no longer hold, the session runs them all again in a new storage transaction. If every digest is
// the same, the client cannot tell that transaction from its own, and continues in it. See journal/server-side-retry.md.
type history struct {
	// isComplete is set while entries holds every statement since BEGIN, and each can be repeated.
	isComplete bool
	start      checkpoint
	// sequences is the state before the transaction first changed it, or nil.
	sequences *exec.SequenceState
	entries   []historyEntry
	// draws are the generated values of the running statement so far or, during a replay, those left to repeat.
	draws       []draw
	size        int
	isReplaying bool
	replayCount int
}

type historyEntry struct {
	binding
	options       ExecuteOptions
	statementTime int64
	// digest covers the output, or the error if hasFailed is set.
	digest    uint64
	hasFailed bool
	draws     []draw
}

// draw is a generated value that the client may have seen: a run of sequence values, or a random UUID.
type draw struct {
	drawRequest
	first          int64
	allocatedCount int
	uuid           []byte
}

// drawRequest is zero for a UUID.
type drawRequest struct {
	sequenceID uint32
	count      int
}

func (s *Session) discardHistory() {
	if h := &s.transaction.history; !h.isReplaying {
		h.isComplete, h.entries, h.draws = false, nil, nil
	}
}

// checkRepeatable precedes an effect that a replay must not repeat.
func (s *Session) checkRepeatable() error {
	if s.transaction.history.isReplaying {
		return errDiverged
	}
	s.discardHistory()
	return nil
}

// growHistory reports whether the history is still complete with size more bytes.
func (s *Session) growHistory(size int) bool {
	h := &s.transaction.history
	if !h.isComplete || h.isReplaying {
		return false
	}
	if h.size += size; h.size > maxHistorySize || s.meter.Grow(size) != nil {
		s.discardHistory()
	}
	return h.isComplete
}

func (s *Session) recordDraw(generated draw) {
	if s.growHistory(drawSize) {
		s.transaction.history.draws = append(s.transaction.history.draws, generated)
	}
}

// repeatDraw returns the value that the statement being replayed got for the same request.
func (s *Session) repeatDraw(request drawRequest) (draw, bool) {
	h := &s.transaction.history
	if !h.isReplaying || len(h.draws) == 0 || h.draws[0].drawRequest != request {
		return draw{}, false
	}
	repeated := h.draws[0]
	h.draws = h.draws[1:]
	return repeated, true
}

func (s *Session) chooseUUID(generated []byte) []byte {
	if repeated, found := s.repeatDraw(drawRequest{}); found {
		return repeated.uuid
	}
	s.recordDraw(draw{uuid: generated})
	return generated
}

// isRepeatable reports whether a statement depends only on state that a replay restores.
func isRepeatable(source *statement) bool {
	switch source.node.GetNode().(type) {
	case nil, *pg.Node_TransactionStmt, *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_LockStmt,
		*pg.Node_ConstraintsSetStmt, *pg.Node_DoStmt:
		return true
	}
	return source.command != ""
}

func digestError(err error) uint64 {
	converted := convertError(err)
	return maphash.Comparable(hashSeed, [3]string{string(converted.Code), converted.Message, converted.Detail})
}

// recordHistory adds a step that has completed, or that has failed with err, to a complete history.
func (s *Session) recordHistory(finished step, err error) {
	h, p := &s.transaction.history, finished.portal
	if !h.isComplete || h.isReplaying {
		return
	}
	if !isRepeatable(p.statement) || err == nil && !p.isExhausted || err != nil && !dependsOnData(convertError(err)) {
		s.discardHistory()
		return
	}
	entry := historyEntry{
		binding: p.binding, options: finished.ExecuteOptions, statementTime: s.environment.StatementTime,
		hasFailed: err != nil, draws: h.draws,
	}
	if h.draws = nil; err != nil {
		entry.digest = digestError(err)
	} else {
		entry.digest = maphash.Bytes(hashSeed, s.Output[s.output.actionStart:])
	}
	if s.growHistory(p.getMemorySize() + len(p.originalText) + p.statement.getMemorySize()) {
		h.entries = append(h.entries, entry)
	}
}

// canReplay reports whether a replay could resolve err, with which the restart of the unit has failed.
func (s *Session) canReplay(err error) bool {
	h := &s.transaction.history
	return h.isComplete && s.unit.historyLength > 0 && h.replayCount < maxReplayCount &&
		convertError(err).Code == sqlstate.SerializationFailure
}

// replayTransaction brings a new storage transaction to the start of the unit. If that fails, the transaction can
// only be rolled back.
func (s *Session) replayTransaction(cause error) (err error) {
	t, h := &s.transaction, &s.transaction.history
	unit, savepoints, isCommitting, statementTime := s.unit, slices.Clone(t.savepoints), t.isCommitting, s.environment.StatementTime
	output, actionStart := s.Output, s.output.actionStart
	h.entries, h.isReplaying, s.Output = h.entries[:unit.historyLength], true, nil
	h.replayCount++
	s.state, t.transactionMode = h.start.state, h.start.mode
	s.replaceStorageTransaction()
	for range maxAttemptCount {
		if err = s.replayEntries(); !isRetryable(err) {
			break
		}
		t.usedTables = t.usedTables[:0]
		if err = s.restartStorageStatement(err, false); err != nil {
			break
		}
		err = errDiverged
	}
	h.isReplaying, h.draws, t.hasQueried, t.isCommitting = false, nil, true, isCommitting
	s.unit, s.environment.StatementTime = unit, statementTime
	s.Output, s.output.actionStart, s.output.notices = output, actionStart, nil
	if err != nil {
		s.replaceStorageTransaction()
		t.savepoints, t.isLost = savepoints, true
		s.discardHistory()
		if errors.Is(err, errDiverged) {
			return cause
		}
		return err
	}
	s.engine.metrics.replayCount.Inc()
	t.txn.StartStatement()
	s.unit.start, s.unit.usedTableCount, s.unit.sequences = s.makeCheckpoint(), len(t.usedTables), nil
	return nil
}

// replayEntries runs the history as one storage statement, so that it keeps its locks if it must start again.
func (s *Session) replayEntries() error {
	t, h := &s.transaction, &s.transaction.history
	t.savepoints, t.usedTables, t.hasQueried, t.isCommitting = t.savepoints[:0], t.usedTables[:0], false, false
	s.restoreCheckpoint(h.start)
	s.restoreSequences(h.sequences)
	for index := range h.entries {
		entry := &h.entries[index]
		s.unit, s.Output, h.draws, s.environment.StatementTime = retryUnit{isOpen: true}, s.Output[:0], entry.draws, entry.statementTime
		err := s.attempt(func() error {
			return s.executeStep(step{portal: &portal{binding: entry.binding}, ExecuteOptions: entry.options})
		})
		switch sqlError, isFinal := errors.AsType[*sqlstate.Error](err); {
		case err == nil && !entry.hasFailed && maphash.Bytes(hashSeed, s.Output) == entry.digest:
		case err == nil:
			return errDiverged
		case !isFinal || !dependsOnData(sqlError):
			return err
		case !entry.hasFailed || digestError(err) != entry.digest:
			return errDiverged
		}
	}
	return nil
}

// checkNotLost fails every query and commit after a replay has failed, even after a rollback to a savepoint.
func (s *Session) checkNotLost() error {
	if s.transaction.isLost {
		return convertError(kv.ErrConflict)
	}
	return nil
}
