package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// Retention says which of a query's session-dependent results PostgreSQL keeps from a cursor's first row on, also after a rewind.
type Retention uint8

const (
	// RetainsNothing is for a query that computes them for each fetched row.
	RetainsNothing Retention = iota
	// RetainsAll is for one that computes them before its first row.
	RetainsAll
	// RetainsUnknownPart is for any other, and for one whose behavior depends on PostgreSQL's plan.
	RetainsUnknownPart
)

// GetRetention classifies s, which is not volatile.
func (s *Statement) GetRetention() Retention {
	hasRowCalls := false
	for node := s.Root; ; node = node.GetStructure().Inputs[0] {
		expressions := node.GetStructure().Expressions
		hasCalls := slices.ContainsFunc(expressions, dependsOnSession)
		isRetained := false
		switch n := node.(type) {
		case *plan.Sort:
			// Under a LIMIT, PostgreSQL can postpone the select list.
			isRetained = !n.IsPresorted && s.Query.Limit == nil
		case *plan.Aggregate:
			isRetained = len(n.Keys) == 0
		case *plan.FunctionScan:
			isRetained = !slices.ContainsFunc(n.Functions, canStreamRows)
			if isRetained && !hasCalls && len(s.Query.OrderBy) == 0 {
				return RetainsNothing
			}
		case *plan.Project, *plan.Filter, *plan.Limit, *plan.Scan, *plan.SystemScan, *plan.Values:
			_, isLimit := n.(*plan.Limit)
			filter, isFilter := n.(*plan.Filter)
			if hasCalls && (isLimit || isFilter && filter.OneTime) ||
				slices.ContainsFunc(expressions, func(expr *plan.Expr) bool { return expr.ContainsKind(plan.ExprSubquery) }) {
				return RetainsUnknownPart
			} else if len(node.GetStructure().Inputs) > 0 {
				hasRowCalls = hasRowCalls || hasCalls
				continue
			} else if len(s.Query.OrderBy) == 0 {
				return RetainsNothing
			}
		}
		if isRetained && !hasRowCalls {
			return RetainsAll
		}
		return RetainsUnknownPart
	}
}

// SelectsRowsBySession reports whether the session state can decide which rows s has, and not only their values.
func (s *Statement) SelectsRowsBySession() bool {
	for node := s.Root; ; node = node.GetStructure().Inputs[0] {
		switch node.(type) {
		case *plan.Project, *plan.Sort:
		default:
			return plan.GetPlanVolatility(node) != builtins.Immutable || s.ReadsFilteredRelation()
		}
	}
}

func dependsOnSession(expr *plan.Expr) bool {
	return expr.GetVolatility() != builtins.Immutable || expr.Contains(func(node *plan.Expr) bool {
		return node.Kind == plan.ExprDomain || !node.IsRegister() && node.Call != nil && isUserFunction(node.Call)
	})
}

// canStreamRows reports whether PostgreSQL may compute the rows of function as they are fetched.
func canStreamRows(function plan.TableFunction) bool {
	if function.IsInSelectList || function.Expr.Call == nil {
		return function.IsInSelectList
	}
	definition, _ := function.Expr.Call.Function.Definition.(*catalog.Function)
	return definition != nil && definition.ReturnsSet && binder.IsInlinable(definition)
}
