package transaction

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// needsSnapshot reports whether PostgreSQL takes a snapshot for statement.
func needsSnapshot(statement *pg.Node) bool {
	switch statement.GetNode().(type) {
	case *pg.Node_TransactionStmt, *pg.Node_LockStmt, *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_ConstraintsSetStmt,
		*pg.Node_FetchStmt, *pg.Node_NotifyStmt, *pg.Node_UnlistenStmt:
		return false
	}
	return true
}

// CheckDeferrableAssignable rejects an assignment of transaction_deferrable, even of its current value, after a query or in a subtransaction.
func (r *Runner) CheckDeferrableAssignable() error {
	switch t := &r.transaction; {
	case t.savepoints != nil:
		return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "SET TRANSACTION [NOT] DEFERRABLE cannot be called within a subtransaction")
	case t.hasQueried && t.hasTakenSnapshot:
		return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "SET TRANSACTION [NOT] DEFERRABLE must be called before any query")
	}
	return nil
}
