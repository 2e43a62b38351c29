package sql

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// sharedLockTimeout bounds a lock wait that other statements queue behind: that of a batch, whose statements cannot
// be canceled, and that of an escalated unit, which holds up every writer of its tables.
const sharedLockTimeout = 100 * time.Millisecond

// executorTxn is the transaction as the executor, functions and triggers see it. It enforces the read-only mode, and
// records what a re-execution needs to know about sequences.
type executorTxn struct {
	kv.Txn
	session *Session
}

// applyRestrictions gives the executor the session's transaction, limited by the settings.
func (s *Session) applyRestrictions() {
	txn := s.transaction.txn
	s.executorTxn, s.environment.Txn = executorTxn{txn, s}, &s.executorTxn
	switch {
	case txn == nil || s.isBorrowing:
	case s.unit.isEscalated:
		txn.SetLockTimeout(sharedLockTimeout)
	default:
		txn.SetLockTimeout(s.state.settings.LockTimeout)
	}
}

// checkWritable rejects the named command in a read-only transaction.
func (s *Session) checkWritable(command string) error {
	if s.transaction.isReadOnly {
		return sqlstate.Errorf(sqlstate.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

func (t *executorTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	options.IsBlind = t.session.isUpdatingBlindly
	return t.Txn.Read(ctx, reads, options)
}

func (t *executorTxn) Put(key, value []byte) error {
	if err := t.session.checkWritable("UPDATE"); err != nil {
		return err
	}
	return t.Txn.Put(key, value)
}

func (t *executorTxn) Delete(key []byte) error {
	if err := t.session.checkWritable("DELETE"); err != nil {
		return err
	}
	return t.Txn.Delete(key)
}

func (t *executorTxn) Insert(ctx context.Context, key, value []byte, makeError func() error) error {
	if err := t.session.checkWritable("INSERT"); err != nil {
		return err
	}
	return t.Txn.Insert(ctx, key, value, makeError)
}

func (t *executorTxn) AdvanceSequence(ctx context.Context, sequence kv.Sequence, count int) (int64, int, error) {
	s := t.session
	if err := s.checkWritable("nextval()"); err != nil {
		return 0, 0, err
	}
	s.saveSequences()
	request := drawRequest{sequenceID: sequence.ID, count: count}
	if repeated, found := s.repeatDraw(request); found {
		return repeated.first, repeated.allocatedCount, nil
	}
	first, allocatedCount, err := t.Txn.AdvanceSequence(ctx, sequence, count)
	if err == nil {
		s.recordDraw(draw{drawRequest: request, first: first, allocatedCount: allocatedCount})
	}
	return first, allocatedCount, err
}

func (t *executorTxn) SetSequence(ctx context.Context, id uint32, state kv.SequenceState) error {
	s := t.session
	if err := s.checkWritable("setval()"); err != nil {
		return err
	}
	if err := s.checkRepeatable(); err != nil {
		return err
	}
	s.saveSequences()
	return t.Txn.SetSequence(ctx, id, state)
}

// saveSequences precedes each change of currval. A re-execution must not see the values of an earlier attempt.
func (s *Session) saveSequences() {
	if s.unit.sequences == nil {
		s.unit.sequences = s.sequences.Clone()
	}
	if history := &s.transaction.history; history.sequences == nil {
		history.sequences = s.unit.sequences
	}
}

// restoreSequences does nothing if saved is nil.
func (s *Session) restoreSequences(saved *exec.SequenceState) {
	if saved != nil {
		*s.sequences = *saved.Clone()
	}
}
