package transaction

import "github.com/baltra/baltradb/internal/sqlstate"

// CheckDeferrableAssignable rejects an assignment of transaction_deferrable, even of its current value, after a query or in a subtransaction.
func (r *Runner) CheckDeferrableAssignable() error {
	switch t := &r.transaction; {
	case t.savepoints != nil:
		return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "SET TRANSACTION [NOT] DEFERRABLE cannot be called within a subtransaction")
	case t.hasQueried:
		return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "SET TRANSACTION [NOT] DEFERRABLE must be called before any query")
	}
	return nil
}
