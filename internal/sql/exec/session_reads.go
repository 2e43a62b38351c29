package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// SessionReads holds the parts of a session's state that a query has read, each with the function that returns its current,
// comparable value.
type SessionReads map[any]func() any

// Watch returns a function that reports whether one of the values differs from its value now.
func (r SessionReads) Watch() (hasChanged func() bool) {
	values := make(map[any]any, len(r))
	for key, getValue := range r {
		values[key] = getValue()
	}
	return func() bool {
		for key, getValue := range r {
			if getValue() != values[key] {
				return true
			}
		}
		return false
	}
}

// RecordRoleRead adds the current user to SessionReads.
func (e *Environment) RecordRoleRead() {
	e.calls.identityReadCount++
	if e.SessionReads != nil {
		e.SessionReads[&e.Access] = func() any { return e.Access }
	}
}

// RecordIdentityRead adds the current user and the search_path to SessionReads, for code that resolves names.
func (e *Environment) RecordIdentityRead() {
	e.calls.identityReadCount++
	if e.SessionReads != nil {
		e.SessionReads[&e.SearchPath] = e.getComparableIdentity
	}
}

// GetIdentityReadCount counts the calls of RecordRoleRead and RecordIdentityRead.
func (e *Environment) GetIdentityReadCount() uint64 { return e.calls.identityReadCount }

// DependsOnIdentity reports whether the rows that s has computed since GetIdentityReadCount returned startCount can depend on the
// current user or the search_path.
func (s *Statement) DependsOnIdentity(environment *Environment, startCount uint64) bool {
	return s.Volatility != builtins.Immutable && environment.GetIdentityReadCount() != startCount || s.ReadsFilteredRelation()
}

// getComparableIdentity returns a value that differs for each current user and search_path.
func (e *Environment) getComparableIdentity() any {
	return [2]any{e.Access, e.Identity.GetSettings().SearchPathText}
}

// CallsSessionFunctions reports whether s calls a function that can read the role or the settings of the session.
func (s *Statement) CallsSessionFunctions() bool {
	return s.Volatility != builtins.Immutable || s.CallsUserFunctions
}

// FormatsFloats reports whether an expression of s isFloatOutput.
func (s *Statement) FormatsFloats() bool {
	isVisited := map[plan.Node]bool{}
	var visitNode func(node plan.Node) bool
	visitExpr := func(expr *plan.Expr) bool {
		return !expr.IsRegister() && isFloatOutput(expr) || expr.Kind == plan.ExprSubquery && visitNode(expr.Subquery.Plan)
	}
	visitNode = func(node plan.Node) bool {
		if node == nil || isVisited[node] {
			return false
		}
		isVisited[node] = true
		if scan, isCommonTable := node.(*plan.CommonTableScan); isCommonTable && visitNode(scan.Table.Plan) {
			return true
		}
		structure := node.GetStructure()
		return slices.ContainsFunc(structure.Inputs, visitNode) ||
			slices.ContainsFunc(structure.Expressions, func(expr *plan.Expr) bool { return expr.Contains(visitExpr) })
	}
	return visitNode(s.Root)
}

// ReadsSystemRelation reports whether s reads a relation of pg_catalog or information_schema.
func (s *Statement) ReadsSystemRelation() bool {
	return slices.ContainsFunc(s.Tables, func(table *catalog.Table) bool { return table.Kind == catalog.KindSystem })
}

// ReadsFilteredRelation reports whether s reads a system relation whose rows can depend on the current user.
func (s *Statement) ReadsFilteredRelation() bool {
	return slices.ContainsFunc(s.Tables, func(table *catalog.Table) bool {
		return table.Kind == catalog.KindSystem && (table.SchemaOID == catalog.InformationSchemaOID || table.Name == "pg_stat_activity")
	})
}
