package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// hasSameDefinition is Equal that also accepts separate evaluations of one subquery, aggregate, window call or set-returning call.
func (b *Binder) hasSameDefinition(first, second *plan.Expr) bool {
	return first.EqualFunc(second, func(x, y *plan.Expr) bool {
		b.Step(StepsPerExpr)
		if x.Kind != plan.ExprSubquery {
			return isSameCall(x, y, b.hasSameDefinition)
		}
		xSyntax, ySyntax := b.subquerySyntax[x.Subquery], b.subquerySyntax[y.Subquery]
		return xSyntax != nil && ySyntax != nil && x.Subquery.Kind == y.Subquery.Kind &&
			slices.Equal(x.Subquery.Dependencies, y.Subquery.Dependencies) && b.hasSameSyntax(xSyntax.ProtoReflect(), ySyntax.ProtoReflect())
	})
}

// bindSharedExpr binds node. If it repeats an expression of listCandidates, the result is Equal to that expression, and
// the query does not evaluate the calls of node again.
func (b *Binder) bindSharedExpr(s *scope, node *pg.Node, listCandidates func(*plan.Query) []*plan.Expr) *plan.Expr {
	query := s.query
	aggregates, windows, setFunctions := query.Aggregates, query.Windows, query.SetFunctions
	expr := b.bindExpr(s, node)
	if !expr.Contains(func(part *plan.Expr) bool { return part.Kind >= plan.ExprSubquery }) {
		return expr
	}
	candidates := listCandidates(query)
	b.Step(len(candidates))
	if slices.ContainsFunc(candidates, expr.Equal) {
		return expr
	}
	for _, candidate := range candidates {
		if b.hasSameDefinition(candidate, expr) {
			query.Aggregates, query.Windows, query.SetFunctions = aggregates, windows, setFunctions
			return candidate
		}
	}
	return expr
}

func listWindowKeys(query *plan.Query) (keys []*plan.Expr) {
	for _, call := range query.Windows {
		keys = append(append(keys, call.Window.PartitionBy...), plan.ListSortExprs(call.Window.OrderBy)...)
	}
	return keys
}

// listUnselectedWindowKeys returns the window keys that are no result columns yet.
func listUnselectedWindowKeys(query *plan.Query) []*plan.Expr {
	keys := listWindowKeys(query)
	if len(keys) == 0 {
		return nil
	}
	isSelected := map[*plan.Expr]bool{}
	for _, target := range query.Targets {
		isSelected[target.Expr] = true
	}
	return slices.DeleteFunc(keys, func(key *plan.Expr) bool { return isSelected[key] })
}

// listTargetsAndKeys returns the expressions that a further key of query can repeat.
func listTargetsAndKeys(query *plan.Query) []*plan.Expr {
	return slices.Concat(query.ListTargetExprs(), plan.ListSortExprs(query.OrderBy), query.DistinctOn, listWindowKeys(query))
}

// repeatsEarlierTarget reports whether the text of the target at index, as a key, would denote an earlier target that can have another value.
func (b *Binder) repeatsEarlierTarget(query *plan.Query, index int) bool {
	expr := query.Targets[index].Expr
	isRepeated := func(earlier plan.Target) bool {
		return !earlier.Expr.Equal(expr) && b.hasSameDefinition(earlier.Expr, expr)
	}
	return (expr.IsVolatile() || expr.Contains(func(part *plan.Expr) bool { return part.Kind >= plan.ExprAggregate })) &&
		slices.ContainsFunc(query.Targets[:index], isRepeated)
}

// shareSetFunctionKeys replaces each repetition of a set-returning member of keys by that key. A repetition with a volatile
// argument has its own register, and would otherwise run again for each row of the key.
func (b *Binder) shareSetFunctionKeys(query *plan.Query, keys []*plan.Expr) {
	keyCalls := FindSetFunctions(query, keys)
	if !slices.ContainsFunc(keyCalls, hasVolatileInput) {
		return
	}
	findKey := func(node *plan.Expr) *plan.Expr {
		b.Step(len(keys))
		if slices.ContainsFunc(keys, node.Equal) {
			return node
		}
		for _, key := range keys {
			if b.hasSameDefinition(key, node) && key.ContainsKind(plan.ExprSetFunction) {
				return key
			}
		}
		return nil
	}
	exprLists, sortKeyLists := [][]*plan.Expr{query.DistinctOn}, [][]plan.SortKey{query.OrderBy}
	for _, call := range query.SetFunctions {
		if !slices.Contains(keyCalls, call) {
			exprLists = append(exprLists, call.Args)
		}
	}
	for _, call := range query.Windows {
		exprLists, sortKeyLists = append(exprLists, call.Window.PartitionBy), append(sortKeyLists, call.Window.OrderBy)
		for _, bound := range []*plan.FrameBound{&call.Window.Start, &call.Window.End} {
			bound.Boundary, bound.Key = bound.Boundary.Rewrite(findKey), bound.Key.Rewrite(findKey)
		}
	}
	for _, exprs := range exprLists {
		for i, expr := range exprs {
			exprs[i] = expr.Rewrite(findKey)
		}
	}
	for _, keys := range sortKeyLists {
		for i, key := range keys {
			keys[i].Expr = key.Expr.Rewrite(findKey)
		}
	}
	for i, target := range query.Targets {
		query.Targets[i].Expr = target.Expr.Rewrite(findKey)
	}
	query.SetFunctions = FindSetFunctions(query, append(listTargetsAndKeys(query), query.GroupBy...))
}
