package sql

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// applyRestrictions gives the executor the transaction, limited by its mode and the settings. The limits also cover
// what functions and triggers do.
func (s *Session) applyRestrictions() {
	txn := s.transaction.txn
	if txn != nil && !s.isBorrowing {
		txn.SetLockTimeout(s.state.settings.LockTimeout)
		if s.transaction.isReadOnly {
			txn = readOnlyTxn{txn}
		}
	}
	s.environment.Txn = txn
}

// checkWritable rejects the named command in a read-only transaction.
func (s *Session) checkWritable(command string) error {
	if s.transaction.isReadOnly {
		return newReadOnlyError(command)
	}
	return nil
}

func newReadOnlyError(command string) error {
	return sqlstate.Errorf(sqlstate.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
}

// readOnlyTxn rejects every write.
type readOnlyTxn struct{ kv.Txn }

func (readOnlyTxn) Put(_, _ []byte) error { return newReadOnlyError("UPDATE") }

func (readOnlyTxn) Delete([]byte) error { return newReadOnlyError("DELETE") }

func (readOnlyTxn) Insert(context.Context, []byte, []byte, func() error) error {
	return newReadOnlyError("INSERT")
}

func (readOnlyTxn) AdvanceSequence(context.Context, kv.Sequence, int) (int64, int, error) {
	return 0, 0, newReadOnlyError("nextval()")
}

func (readOnlyTxn) SetSequence(context.Context, uint32, kv.SequenceState) error {
	return newReadOnlyError("setval()")
}
