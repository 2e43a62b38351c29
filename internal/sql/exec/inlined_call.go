package exec

import (
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// PostgreSQL inlines simple SQL functions when it plans a query. Their bodies then have the names, privileges and policies of the role
// and the search_path with which the query has started, also if that query changes them.

// needsStartIdentity reports whether PostgreSQL would have inlined call under another role or search_path than the current ones.
func (e *execution) needsStartIdentity(call *builtins.Call) bool {
	environment := e.environment
	if e.statement == nil || e.startRoleOID == environment.Access.RoleOID && e.startPath.Equal(environment.SearchPath) {
		return false
	}
	return e.isInlinable(call)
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

// startInlinedCall starts the query of a call for which needsStartIdentity holds, and computes no row.
func (e *execution) startInlinedCall(call *builtins.Call, args []types.Datum) (SuspendedCall, error) {
	environment := e.environment
	path := environment.SearchPath
	definerOID := environment.Identity.SwapDefiner(e.startRoleOID)
	environment.SearchPath = e.startPath
	defer func() {
		environment.Identity.SwapDefiner(definerOID)
		environment.SearchPath = path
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
