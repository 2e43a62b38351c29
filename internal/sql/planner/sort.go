package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// getSortOrder returns ORDER BY, extended by the DISTINCT ON expressions that it omits.
func getSortOrder(q *plan.Query) []plan.SortKey {
	order := slices.Clip(q.OrderBy)
	for _, expr := range q.DistinctOn {
		if !slices.ContainsFunc(plan.ListSortExprs(order), expr.Equal) {
			order = append(order, plan.SortKey{Expr: expr})
		}
	}
	return order
}

func hasPrefix(order, prefix []plan.SortKey) bool {
	return len(prefix) <= len(order) && plan.EqualSortKeys(order[:len(prefix)], prefix)
}

func (q *queryPlanner) isSortedBy(order []plan.SortKey) bool {
	return q.rowCount <= 1 || hasPrefix(q.sortedBy, order)
}

// planPartialOrder replaces the input by one that is ordered by the first sort key, if a top-N sort can then stop early
// and that is cheaper.
func (q *queryPlanner) planPartialOrder(input request) {
	if len(input.order) < 2 || input.rowGoal == 0 || !q.hasBoundedSort() || len(q.query.Windows) > 0 ||
		q.isSearchExhausted() {
		return
	}
	partial := input
	partial.order, partial.rowGoal = input.order[:1], 2*input.rowGoal
	candidate, startCount := q.planFrom(q.from, partial), input.getStartCount()
	if candidate.isOrdered && candidate.estimateCost(partial, startCount) < q.estimateCost(input, startCount) {
		q.path, q.sortedBy = candidate, partial.order
		q.runCost *= min(1, partial.rowGoal/q.rowCount)
	}
}

// hasBoundedSort reports whether every sorted row counts toward LIMIT.
func (q *queryPlanner) hasBoundedSort() bool {
	query := q.query
	return query.Limit != nil && !query.WithTies && len(query.DistinctOn) == 0 && len(query.SetFunctions) == 0 && !q.canSkipRows()
}

// addDistinctAndSort evaluates only the targets that DISTINCT and ORDER BY read, so that a LIMIT spares the others.
func (q *queryPlanner) addDistinctAndSort() {
	query := q.query
	order := getSortOrder(query)
	isCompared := func(target plan.Projection) bool {
		return query.Distinct || !target.Expr.IsRegister() && slices.ContainsFunc(plan.ListSortExprs(order), target.Expr.Equal)
	}
	conversions := q.postponeConversions(isCompared)
	projected := q.projectTargets(isCompared)
	q.pendingTargets = append(q.pendingTargets, conversions...)
	if !query.Distinct {
		projected = q.shareVolatileKeys(order, projected)
	}
	resolve := func(expr *plan.Expr) *plan.Expr {
		for _, target := range projected {
			if target.Expr.Equal(expr) {
				return &plan.Expr{Kind: plan.ExprColumn, Type: expr.Type, Column: target.Column}
			}
		}
		return q.replaceKeys(expr)
	}
	if query.Distinct {
		q.node = &plan.Distinct{Input: q.node, Keys: q.NewColumnExprs(plan.ListProjectionColumns(projected))}
		q.rowCount = scaleRowCount(q.rowCount, otherSelectivity)
	}
	q.addSort(order, resolve, q.hasBoundedSort())
	if query.WithTies {
		q.tieKeys = mapExprs(plan.ListSortExprs(query.OrderBy), resolve)
	}
	if len(query.DistinctOn) > 0 {
		q.node = &plan.Distinct{Input: q.node, Keys: mapExprs(query.DistinctOn, resolve)}
		q.rowCount = scaleRowCount(q.rowCount, otherSelectivity)
	}
}

// shareVolatileKeys evaluates each volatile sort key once, for the sort, WITH TIES, DISTINCT ON and the pending targets that
// contain it, as PostgreSQL does. It returns projected with the keys that were no targets.
func (q *queryPlanner) shareVolatileKeys(order []plan.SortKey, projected []plan.Projection) []plan.Projection {
	for _, key := range plan.ListSortExprs(order) {
		if !key.IsVolatile() {
			continue
		}
		shared := q.replaceKeys(key.StripIdentity())
		isUsed := func(target plan.Projection) bool { return q.replaceKeys(target.Expr).Contains(shared.Equal) }
		if !q.query.WithTies && len(q.query.DistinctOn) == 0 && !slices.ContainsFunc(q.pendingTargets, isUsed) {
			continue
		}
		index := slices.IndexFunc(projected, func(target plan.Projection) bool { return target.Expr.Equal(key) })
		if index < 0 {
			column := q.NewRegister(plan.Column{Type: key.Type})
			q.node = &plan.Project{Input: q.node, Projections: []plan.Projection{{Column: column, Expr: shared}}}
			index, projected = len(projected), append(projected, plan.Projection{Column: column, Expr: key})
		}
		for i, target := range q.pendingTargets {
			q.pendingTargets[i].Expr = q.replaceKeys(target.Expr).Rewrite(func(node *plan.Expr) *plan.Expr {
				if node.Equal(shared) {
					return &plan.Expr{Kind: plan.ExprColumn, Type: node.Type, Column: projected[index].Column}
				}
				return nil
			})
		}
	}
	return projected
}

// postponeConversions replaces each pending target whose unconverted value isCompared by that value, and returns the conversions.
func (q *queryPlanner) postponeConversions(isCompared func(plan.Projection) bool) (conversions []plan.Projection) {
	for i, target := range q.query.Targets {
		source := target.Unconverted
		if source.Expr == nil || !isCompared(source) {
			continue
		}
		conversions = append(conversions, plan.Projection{Column: q.pendingTargets[i].Column, Expr: target.Expr.Rewrite(func(node *plan.Expr) *plan.Expr {
			if node == source.Expr {
				return q.NewColumnExpr(source.Column)
			}
			return nil
		})})
		q.pendingTargets[i] = source
	}
	return conversions
}

func mapSortKeys(keys []plan.SortKey, convert func(*plan.Expr) *plan.Expr) []plan.SortKey {
	result := slices.Clone(keys)
	for i := range result {
		result[i].Expr = convert(result[i].Expr)
	}
	return result
}

func (q *queryPlanner) addSort(order []plan.SortKey, resolve func(*plan.Expr) *plan.Expr, isBounded bool) {
	if q.isSortedBy(order) {
		return
	}
	q.node = &plan.Sort{Input: q.node, Keys: mapSortKeys(order, resolve), Bounded: isBounded,
		IsPresorted: isBounded && q.isSortedBy(order[:1])}
	q.sortedBy = order
	q.addBlockingCost(sortedRowCost)
}
