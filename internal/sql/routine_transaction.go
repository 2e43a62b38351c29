package sql

import (
	"cmp"
	"time"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// EndTransaction executes COMMIT or ROLLBACK in a procedure or a DO block, and starts the next transaction. The client's
// statement cannot be executed again afterwards.
func (h *host) EndTransaction(isCommit bool) error {
	s := h.getSession()
	t := &s.transaction
	if t.isBlock || !s.unit.isWholeTransaction || len(s.unit.steps) > 0 {
		return sqlstate.Errorf(sqlstate.InvalidTransactionTermination, "invalid transaction termination")
	}
	if err := cmp.Or(s.checkNotBorrowing(), s.checkRepeatable()); err != nil {
		return err
	}
	if isCommit {
		if err := s.commitEffects(); err != nil {
			return err
		}
	} else if err := s.checkTransaction(); err != nil {
		return err
	}
	s.environment.Deferred.Reset()
	if s.locks != nil {
		s.locks.RestoreTransactionCounts(nil)
		s.releaseUnusedLocks()
	}
	s.unit.isIrreversible, s.state, t.isCommitting, t.usedTables = true, s.committedState, false, t.usedTables[:0]
	s.environment.TransactionTime = types.TimestampFromTime(time.Now())
	s.replaceStorageTransaction()
	return nil
}
