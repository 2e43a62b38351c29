package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// PostgreSQL inlines simple SQL functions when it plans a query. Their bodies then have the names, privileges and policies of the role
// and the search_path with which the query has started, although their own calls run as the role that fetches.

// needsStartIdentity reports whether PostgreSQL would have inlined call under another role or search_path than the current ones.
func (e *execution) needsStartIdentity(call *builtins.Call) bool {
	environment := e.environment
	if e.statement == nil || e.startRoleOID == environment.Access.RoleOID && e.startPath.Equal(environment.SearchPath) {
		return false
	}
	return e.isInlinable(call)
}

// needsStartCatalog reports whether PostgreSQL would have inlined call under another catalog than the current one.
func (e *execution) needsStartCatalog(call *builtins.Call) bool {
	return e.binding.IsSuspendable && e.startCatalog != e.environment.Catalog && e.isInlinable(call)
}

func (e *execution) isInlinable(call *builtins.Call) bool {
	function := e.environment.Catalog.GetFunction(call.Function.OID)
	if function == nil {
		return false
	}
	if _, isKnown := e.inlinableFunctions[function]; !isKnown {
		if e.inlinableFunctions == nil {
			e.inlinableFunctions = map[*catalog.Function]bool{}
		}
		e.inlinableFunctions[function] = binder.IsInlinable(function)
	}
	return e.inlinableFunctions[function]
}

// startInlinedCall starts the query of a call for which needsStartIdentity or needsStartCatalog holds, and computes no row.
func (e *execution) startInlinedCall(call *builtins.Call, args []types.Datum) (SuspendedCall, error) {
	environment := e.environment
	path, inliningCatalog := environment.SearchPath, environment.inliningCatalog
	definerOID := environment.Identity.SwapDefiner(e.startRoleOID)
	environment.SearchPath, environment.inliningCatalog = e.startPath, e.startCatalog
	defer func() {
		environment.Identity.SwapDefiner(definerOID)
		environment.SearchPath, environment.inliningCatalog = path, inliningCatalog
	}()
	_, suspended, err := environment.Routines.CallSetFunction(environment, call, args, true)
	return suspended, err
}

// callInlinedFunction returns the value of a call for which needsStartIdentity holds, and which returns no set.
func (e *execution) callInlinedFunction(call *builtins.Call, args []types.Datum) (types.Datum, error) {
	suspended, err := e.startInlinedCall(call, args)
	if err != nil {
		return types.Null, err
	}
	defer suspended.Close()
	row := []types.Datum{types.Null}
	_, err = suspended.ReadRow(row)
	return row[0], err
}

// checkInlinedTables rejects the query of an inlined call if DDL has replaced the rows or columns of one of its tables since the
// calling query started. That query has not locked them, so their earlier rows may be gone.
func (s *Statement) checkInlinedTables(inliningCatalog *catalog.Catalog) error {
	if inliningCatalog == nil {
		return nil
	}
	for _, table := range s.Tables {
		if table.OID >= catalog.FirstUserOID && !keepsRows(inliningCatalog.GetTable(table.OID), table) {
			return sqlstate.Errorf(sqlstate.ObjectInUse, `relation "%s" was altered while an open cursor was using it`, table.Name).
				WithHint("Declare the cursor after the change.")
		}
	}
	return nil
}

// keepsRows reports whether after has the name, the rows and the columns of before, which may be nil.
func keepsRows(before, after *catalog.Table) bool {
	if before == nil || before.Name != after.Name || before.SchemaOID != after.SchemaOID || before.Query != after.Query ||
		before.Primary != nil && before.Primary.ID != after.Primary.ID || len(before.Columns) > len(after.Columns) {
		return false
	}
	return slices.EqualFunc(before.Columns, after.Columns[:len(before.Columns)], func(a, b catalog.Column) bool { return a.ID == b.ID && a.Name == b.Name })
}
