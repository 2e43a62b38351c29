package exec

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errRoleChanged = sqlstate.Unsupportedf("fetching under another role from a query that can observe the current role").
	WithHint("Fetch as the role that opened the cursor, or open it after the change of the role.")

// RoleGuard withholds the rows of a started query from every other role if they can depend on the current one. Keeping the first
// role would lend its privileges to the functions of a cursor that a SECURITY DEFINER routine returns.
type RoleGuard struct {
	environment *Environment
	roleOID     catalog.OID
	isImmutable bool
	// observesRole is set once a function of the query has read the role, a relation or the catalog, or used a private function. It is
	// set from the start if a routine could have side effects before that is known.
	observesRole bool
}

// NewRoleGuard returns the guard of an execution of query that starts now.
func NewRoleGuard(environment *Environment, query *plan.Binding) *RoleGuard {
	return &RoleGuard{environment: environment, roleOID: environment.Access.RoleOID, isImmutable: query.Volatility == builtins.Immutable && !query.CallsUserFunctions,
		observesRole: query.CallsUserFunctions && (query.Volatility == builtins.Volatile || query.HasStatefulCalls) ||
			slices.ContainsFunc(query.Tables, isFilteredByRole)}
}

func isFilteredByRole(table *catalog.Table) bool {
	return table.Kind == catalog.KindSystem && (table.SchemaOID == catalog.InformationSchemaOID || table.Name == "pg_stat_activity")
}

// isPrivateFunction reports whether some role lacks EXECUTE on the function oid, or USAGE on its schema.
func (e *Environment) isPrivateFunction(oid catalog.OID) bool {
	function := e.Catalog.GetFunction(oid)
	return function == nil || !e.Catalog.HasPrivilege(catalog.PublicRoleOID, function, catalog.PrivilegeExecute) ||
		!e.Catalog.HasPrivilege(catalog.PublicRoleOID, e.Catalog.GetSchema(function.SchemaOID), catalog.PrivilegeUsage)
}

// CheckRole precedes the delivery of a row. g may be nil.
func (g *RoleGuard) CheckRole() error {
	if g != nil && g.observesRole && g.environment.Access.RoleOID != g.roleOID {
		return errRoleChanged
	}
	return nil
}

// WatchWrite runs execute, which starts and completes a write. That start applies the privileges of its own tables, which do not count.
func (g *RoleGuard) WatchWrite(execute func() error) error { return g.watchRows(execute, 1) }

// watchRows runs compute, which computes rows of the query, and in which ownReadCount reads of the role do not count. A change of the
// role by the query itself counts as a new start.
func (g *RoleGuard) watchRows(compute func() error, ownReadCount uint64) error {
	if err := g.CheckRole(); err != nil {
		return err
	}
	environment := g.environment
	roleOID, readCount := environment.Access.RoleOID, environment.calls.roleReadCount
	defer func(previous bool) { environment.watchesRole = previous }(environment.watchesRole)
	environment.watchesRole = true
	err := compute()
	g.observesRole = g.observesRole || !g.isImmutable && environment.calls.roleReadCount > readCount+ownReadCount
	if roleOID == g.roleOID && err == nil {
		g.roleOID = environment.Access.RoleOID
	}
	if err != nil && !IsCatchable(err) {
		return err
	}
	return cmp.Or(g.CheckRole(), err)
}
