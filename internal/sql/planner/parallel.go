package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// isParallelizable reports whether a finished node, an Aggregate or its input, handles each row of one scan apart from the
// others, and needs neither storage nor the session for that.
func isParallelizable(node plan.Node) bool {
	isUnsafe := func(expr *plan.Expr) bool {
		return expr.IsVolatile() || expr.Contains(func(part *plan.Expr) bool {
			return part.Kind == plan.ExprSubquery || part.Kind == plan.ExprDomain || part.Call != nil && part.Call.Function.Definition != nil
		})
	}
	if slices.ContainsFunc(node.GetStructure().Expressions, isUnsafe) {
		return false
	}
	switch n := node.(type) {
	case *plan.Scan:
		return !n.IsCorrelated && n.NeedsRows()
	case *plan.Project:
		return isParallelizable(n.Input)
	case *plan.Filter:
		return !n.OneTime && isParallelizable(n.Input)
	case *plan.HashRightJoin:
		return n.Kind == plan.JoinInner && isParallelizable(n.Probe)
	case *plan.NestedLoop:
		lookup, isHashed := n.Inner.(*plan.HashLookup)
		return isHashed && len(lookup.Dependencies) == 0 && !slices.ContainsFunc(lookup.Probes, isUnsafe) && isParallelizable(n.Outer)
	case *plan.Aggregate:
		return n.Sets == nil && n.RunKey == nil && isParallelizable(n.Input)
	}
	return false
}
