package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// callerWrites describes what a statement has written between two rows of a suspended VOLATILE function. In PostgreSQL, a scan that the
// function starts afterwards sees those writes, but not those of triggers and other functions. No savepoint selects just these.
type callerWrites struct {
	// savepoint precedes the latest of the writes.
	savepoint    kv.Savepoint
	tableOIDs    []catalog.OID
	functionName string
}

// trackCallerWrites returns readRow with Environment.callerWrites set during its calls.
func (e *execution) trackCallerWrites(function *builtins.Function, readRow builtins.RowIterator) builtins.RowIterator {
	definition, _ := function.Definition.(*catalog.Function)
	if len(e.writtenTableOIDs) == 0 || definition.Volatility != catalog.Volatile {
		return readRow
	}
	environment := e.environment
	writes, suspendedAt := environment.callerWrites, environment.Txn.Savepoint()
	return func(row []types.Datum) (bool, error) {
		if environment.Txn.Savepoint() != suspendedAt {
			writes = &callerWrites{savepoint: suspendedAt, tableOIDs: e.writtenTableOIDs, functionName: definition.Name}
		}
		previous := environment.callerWrites
		defer func() { environment.callerWrites = previous }()
		environment.callerWrites = writes
		hasRow, err := readRow(row)
		suspendedAt = environment.Txn.Savepoint()
		return hasRow, err
	}
}

// missesCallerWrites reports whether the execution started before a write of Environment.callerWrites.
func (e *execution) missesCallerWrites() bool {
	writes := e.environment.callerWrites
	return writes != nil && e.savepoint <= writes.savepoint
}

// checkCallerWrites fails if a start of node, which may be nil, would miss rows that it returns in PostgreSQL.
func (e *execution) checkCallerWrites(node plan.Node) error {
	if node == nil || !e.missesCallerWrites() {
		return nil
	}
	if search, isSearch := node.(*plan.SearchScan); isSearch {
		node = search.Rows
	}
	writes := e.environment.callerWrites
	if scan, isScan := node.(*plan.Scan); isScan && slices.Contains(writes.tableOIDs, scan.Table.OID) {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `a new scan of table "%s" in function "%s" after its caller has written that table is not supported`,
			scan.Table.Name, writes.functionName).
			WithHint("Call the function in FROM or declare it STABLE, so that it reads the table as of the start of the statement.")
	}
	for _, input := range node.GetStructure().Inputs {
		if err := e.checkCallerWrites(input); err != nil {
			return err
		}
	}
	return nil
}
