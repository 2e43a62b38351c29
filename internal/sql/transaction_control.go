package sql

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// savepoint is a position to which part of a transaction can be rolled back.
type savepoint struct {
	name       string
	storage    kv.Savepoint
	checkpoint checkpoint
	locks      advisory.Counts
	// serial is Session.serial at the savepoint.
	serial uint64
}

const savepointSize = 256

func endsBlock(node *pg.TransactionStmt) bool {
	return node.GetKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT || node.GetKind() == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK
}

func canEndFailure(node *pg.TransactionStmt) bool {
	return endsBlock(node) || node.GetKind() == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO
}

// executeTransactionControl returns the statement's tag.
func (s *Session) executeTransactionControl(node *pg.TransactionStmt) (string, error) {
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		return "BEGIN", s.beginBlock(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		return "START TRANSACTION", s.beginBlock(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		if !s.transaction.isFailed {
			return "COMMIT", s.endBlock("COMMIT", node.Chain, s.commit)
		}
		fallthrough
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return "ROLLBACK", s.endBlock("ROLLBACK", node.Chain, func() error { s.rollback(); return nil })
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return "SAVEPOINT", s.defineSavepoint(node.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		return "RELEASE", s.releaseSavepoint(node.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return "ROLLBACK", s.rollbackToSavepoint(node.SavepointName)
	}
	return "", sqlstate.Unsupportedf("PREPARE TRANSACTION")
}

func (s *Session) beginBlock(modes []*pg.Node) error {
	if s.transaction.isBlock {
		s.addWarning(sqlstate.ActiveSQLTransaction, "there is already a transaction in progress")
	}
	t := &s.transaction
	isFirst := !t.isBlock && !t.hasQueried
	t.isBlock = true
	err := s.setTransactionModes(modes, "")
	if isFirst {
		t.history = history{isComplete: true, start: s.makeCheckpoint()}
	}
	return err
}

func (s *Session) endBlock(command string, isChained bool, end func() error) error {
	mode := s.transaction.transactionMode
	if isChained {
		if err := s.requireBlock(command + " AND CHAIN"); err != nil {
			return err
		}
	}
	if !mode.isBlock {
		s.addWarning(sqlstate.NoActiveSQLTransaction, "there is no transaction in progress")
	}
	if err := end(); err != nil || !isChained {
		return err
	}
	s.startTransaction(time.Now())
	s.transaction.transactionMode = mode
	return nil
}

func (s *Session) requireBlock(command string) error {
	if s.transaction.isBlock {
		return nil
	}
	return sqlstate.Errorf(sqlstate.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
}

func (s *Session) forbidBlock(command string) error {
	if !s.transaction.isBlock {
		return nil
	}
	return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "%s cannot run inside a transaction block", command)
}

func (s *Session) makeSavepoint(name string) savepoint {
	created := savepoint{name: name, storage: s.transaction.txn.Savepoint(), checkpoint: s.makeCheckpoint(), serial: s.serial}
	if s.locks != nil {
		created.locks = s.locks.GetCounts()
	}
	return created
}

func (s *Session) restoreSavepoint(target savepoint) {
	s.transaction.txn.RollbackTo(target.storage)
	s.restoreCheckpoint(target.checkpoint)
	if s.locks != nil {
		s.locks.RestoreTransactionCounts(target.locks)
	}
}

func (s *Session) defineSavepoint(name string) error {
	if err := s.requireBlock("SAVEPOINT"); err != nil {
		return err
	}
	if err := s.meter.Grow(savepointSize); err != nil {
		return err
	}
	s.openUnit()
	s.unit.isIrreversible = true
	s.transaction.savepoints = append(s.transaction.savepoints, s.makeSavepoint(name))
	return nil
}

// findSavepoint returns the index of the latest savepoint with the given name.
func (s *Session) findSavepoint(command, name string) (int, error) {
	if err := s.requireBlock(command); err != nil {
		return 0, err
	}
	for index := len(s.transaction.savepoints) - 1; index >= 0; index-- {
		if s.transaction.savepoints[index].name == name {
			return index, nil
		}
	}
	return 0, sqlstate.Errorf(sqlstate.InvalidSavepointSpecification, `savepoint "%s" does not exist`, name)
}

func (s *Session) truncateSavepoints(count int) {
	s.meter.Shrink(savepointSize * (len(s.transaction.savepoints) - count))
	s.transaction.savepoints, s.unit.isIrreversible = s.transaction.savepoints[:count], true
}

func (s *Session) releaseSavepoint(name string) error {
	index, err := s.findSavepoint("RELEASE SAVEPOINT", name)
	if err == nil {
		s.truncateSavepoints(index)
	}
	return err
}

func (s *Session) rollbackToSavepoint(name string) error {
	index, err := s.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	target := s.transaction.savepoints[index]
	s.truncateSavepoints(index + 1)
	s.discardPortals(target.serial)
	s.restoreSavepoint(target)
	s.transaction.isFailed = false
	return nil
}
