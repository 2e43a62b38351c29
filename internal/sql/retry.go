package sql

import (
	"cmp"
	"errors"
	"runtime/debug"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// lockingConflictCount is the number of conflicts after which a unit locks its tables.
	lockingConflictCount = 8
	// maxAttemptCount bounds the retries when locks are lost or the schema keeps changing.
	maxAttemptCount = 100
	// maxUnitSize bounds the memory of a unit's steps.
	maxUnitSize = 1 << 20
)

// retryUnit is the run of statements of the current transaction whose output the client has not been sent. Storage
// sees it as one statement, so after a conflict or a schema change the session executes all of it again and replaces
// its output. This covers an autocommit statement, a pipelined batch, and a whole transaction that arrives in one
// message.
type retryUnit struct {
	isOpen bool
	// isIrreversible is set once the running action has sent output or has had an effect that cannot be undone.
	isIrreversible bool
	// isWholeTransaction is set if the transaction has had no earlier unit.
	isWholeTransaction bool
	// hasPostponedCheck is set while a finished step has not been verified.
	hasPostponedCheck bool
	// isEscalated is set while the unit holds the locks of its tables.
	isEscalated bool
	isRestarted bool
	// start, usedTableCount, locks and historyLength are the state before the first step.
	start          checkpoint
	usedTableCount int
	locks          advisory.Counts
	historyLength  int
	// sequences is the state before the unit first changed it, or nil.
	sequences *exec.SequenceState
	// firstCursorSerial is the serial of the first cursor that a routine opened in the unit, or zero.
	firstCursorSerial uint64
	// steps are the unit's finished statements.
	steps []step
	// retainedSize is the memory of their portals.
	retainedSize int
}

// step is one execution of a portal.
type step struct {
	portal *portal
	ExecuteOptions
	// outputStart and outputEnd delimit the step's part of Session.Output.
	outputStart, outputEnd int
	// serial is Session.serial when the step ran.
	serial uint64
}

// openUnit makes sure that a transaction and a unit are open.
func (s *Session) openUnit() {
	if s.unit.isOpen {
		return
	}
	s.unit.isOpen, s.unit.isWholeTransaction = true, s.transaction.txn == nil
	if s.transaction.txn == nil {
		s.beginStorageTransaction()
	}
	s.transaction.txn.StartStatement()
	s.unit.start, s.unit.usedTableCount = s.makeCheckpoint(), len(s.transaction.usedTables)
	s.unit.historyLength = len(s.transaction.history.entries)
	if s.locks != nil {
		s.unit.locks = s.locks.GetCounts()
	}
}

// closeUnit makes the unit's statements final.
func (s *Session) closeUnit() {
	wasEscalated := s.unit.isEscalated
	if s.resetUnit(); wasEscalated {
		s.applyRestrictions()
	}
	s.releaseUnusedLocks()
}

func (s *Session) resetUnit() {
	const maxRetainedStepCount = 64
	steps := s.unit.steps
	if clear(steps); cap(steps) > maxRetainedStepCount {
		steps = nil
	}
	s.unit = retryUnit{steps: steps[:0]}
}

// recordStep adds a finished step to the unit, if there is one.
func (s *Session) recordStep(finished step) {
	if u := &s.unit; u.isOpen && !u.isIrreversible {
		finished.outputStart, finished.outputEnd = s.output.actionStart, len(s.Output)
		u.steps = append(u.steps, finished)
		u.retainedSize += finished.portal.getMemorySize()
		u.isIrreversible = u.retainedSize > maxUnitSize
	}
}

// perform runs one client-visible action, and runs it again after the unit's steps while it fails with a retryable
// error. Any other failure also fails the transaction.
func (s *Session) perform(action func() error) error {
	err := s.attempt(action)
	if err != nil {
		if err = s.retry(action, err); err != nil {
			s.discardActionOutput()
			return s.Fail(err)
		}
	}
	if s.unit.isIrreversible {
		s.closeUnit()
	}
	return nil
}

// attempt runs action once. A panic fails only the action.
func (s *Session) attempt(action func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = s.convertPanic(cause)
		}
	}()
	s.output.actionStart, s.output.notices = len(s.Output), nil
	if err = action(); err != nil {
		err = s.verifyError(err)
		if u := &s.unit; u.hasPostponedCheck && !u.isIrreversible && dependsOnData(convertError(err)) {
			return kv.ErrConflict // A restarted unit checks each statement.
		}
	}
	return err
}

// convertPanic passes on the limit error with which an output function, which cannot return one, panics.
func (s *Session) convertPanic(cause any) error {
	s.startContext()
	s.output.notices = nil
	if limitError, isLimit := cause.(*sqlstate.Error); isLimit {
		return limitError
	}
	s.engine.options.Logger.Error("statement panicked", "cause", cause, "stack", string(debug.Stack()))
	return sqlstate.Errorf(sqlstate.InternalError, "internal error: %v", cause)
}

// verifyError replaces an error that an outdated catalog, a provisional read or a deleted database may have caused.
func (s *Session) verifyError(err error) error {
	sqlError, isFinal := errors.AsType[*sqlstate.Error](err)
	if !isFinal || !s.unit.isOpen || s.transaction.isCommitting {
		return err
	}
	if !dependsOnData(sqlError) {
		// The error needs no verification, but the notices before it would.
		s.output.notices = nil
		return err
	}
	// A violation that the check finds belongs to an earlier row, so it also takes precedence.
	return cmp.Or(s.checkTransaction(), err)
}

// dependsOnData reports whether an error follows from the catalog and the rows, rather than from the connection, the
// transaction's state, a conflict, a limit, a timeout or a defect.
func dependsOnData(err *sqlstate.Error) bool {
	switch err.Code[:2] {
	case "08", "25", "40", "53", "57", "XX":
		return false
	}
	return err.Code != sqlstate.LockNotAvailable
}

func isRetryable(err error) bool {
	return errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrSchemaChanged)
}

// canRetry also accepts a deadlock or the timeout of an escalated unit, if a new transaction can replace the current one.
func (s *Session) canRetry(err error) bool {
	if !s.unit.isOpen || s.unit.isIrreversible {
		return false
	}
	return isRetryable(err) || s.unit.isWholeTransaction && sqlstate.HasCode(err, sqlstate.DeadlockDetected) ||
		s.unit.isEscalated && sqlstate.HasCode(err, sqlstate.LockNotAvailable)
}

func (s *Session) retry(action func() error, err error) error {
	if !s.canRetry(err) {
		return err
	}
	steps := slices.Clone(s.unit.steps)
	// The caller's messages between the steps are kept.
	original := slices.Clone(s.Output[:s.output.actionStart])
	conflictCount := 0
	for range maxAttemptCount {
		if errors.Is(err, kv.ErrConflict) {
			conflictCount++
		}
		s.engine.metrics.retryCount.Inc()
		conflictingTables := slices.Clone(s.transaction.usedTables)
		if err = s.restartUnit(err); err != nil {
			return err
		}
		if conflictCount >= lockingConflictCount && s.unit.isWholeTransaction {
			conflictCount, err = 0, s.escalateUnit(conflictingTables)
		}
		if err == nil {
			err = s.replay(steps, original, action)
		}
		if !s.canRetry(err) {
			return err
		}
		s.Output = append(s.Output[:0], original...)
		s.output.actionStart, s.output.notices = len(s.Output), nil
	}
	return err
}

// escalateUnit keeps other writers out of the tables of a restarted unit. It first releases the unit's row locks,
// which those writers may be waiting for.
func (s *Session) escalateUnit(tableOIDs []catalog.OID) error {
	s.unit.isEscalated = true
	s.replaceStorageTransaction()
	ctx := s.environment.StatementContext
	slices.Sort(tableOIDs)
	for _, oid := range tableOIDs {
		if table := s.environment.Catalog.GetTable(oid); table != nil && table.Primary != nil {
			if err := s.environment.Txn.LockSpan(ctx, keys.MakeIndexSpan(table.Primary.ID)); err != nil {
				return err
			}
		}
	}
	return nil
}

// replay executes steps and then action, and rebuilds the output from original with their new results.
func (s *Session) replay(steps []step, original []byte, action func() error) error {
	s.Output = s.Output[:0]
	copiedSize := 0
	for _, previous := range steps {
		s.Output = append(s.Output, original[copiedSize:previous.outputStart]...)
		copiedSize = previous.outputEnd
		if err := s.attempt(func() error { return s.executeStep(previous) }); err != nil {
			if !s.canRetry(err) {
				// The client takes every later message as skipped.
				s.discardPreparedStatements(previous.serial)
				s.transaction.isEnding = false
			}
			return err
		}
	}
	s.Output = append(s.Output, original[copiedSize:]...)
	return s.attempt(action)
}

// restartUnit returns the session and the transaction to the start of the unit, at a newer snapshot.
func (s *Session) restartUnit(cause error) error {
	u, t := &s.unit, &s.transaction
	t.usedTables = t.usedTables[:u.usedTableCount]
	if isRetryable(cause) {
		err := s.restartStorageStatement(cause, u.start.state.hasSchemaChange)
		if err != nil && s.canReplay(err) {
			err = s.replayTransaction(err)
		}
		if err != nil {
			return err
		}
	} else {
		u.isEscalated = false
		s.replaceStorageTransaction()
	}
	for _, previous := range u.steps {
		previous.portal.rewind()
	}
	u.steps, u.retainedSize, t.isCommitting = u.steps[:0], 0, false
	u.isRestarted, u.hasPostponedCheck = true, false
	s.restoreCheckpoint(u.start)
	s.restoreSequences(u.sequences)
	s.discardUnitCursors()
	t.history.entries = t.history.entries[:min(u.historyLength, len(t.history.entries))]
	if s.locks != nil {
		s.locks.RestoreCounts(u.locks)
	}
	return nil
}

// restartStorageStatement follows a retryable error. hasOwnChange says whether earlier units changed the schema.
func (s *Session) restartStorageStatement(cause error, hasOwnChange bool) error {
	t := &s.transaction
	for range maxAttemptCount {
		if errors.Is(cause, kv.ErrSchemaChanged) {
			if err := s.adoptSchemaChange(hasOwnChange, t.usedTables); err != nil {
				return err
			}
		}
		if cause = t.txn.RestartStatement(s.environment.StatementContext); !errors.Is(cause, kv.ErrSchemaChanged) {
			break
		}
	}
	return cause
}

// convertError returns the error that a client receives for err.
func convertError(err error) *sqlstate.Error {
	if isRetryable(err) {
		return sqlstate.Errorf(sqlstate.SerializationFailure, "%s", err.Error()).
			WithHint("The transaction might succeed if retried.")
	}
	converted := sqlstate.Convert(err)
	if converted.Code == sqlstate.DatabaseDropped {
		fatal := *converted
		fatal.Severity = SeverityFatal
		return &fatal
	}
	return converted
}
