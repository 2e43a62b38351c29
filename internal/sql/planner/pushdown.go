package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxPushedFilterSize bounds the nodes of a filter that is rewritten for a subquery, where it can grow.
const maxPushedFilterSize = 1000

// translate rewrites an expression over the outputs into one over the query's own columns, or returns nil if that
// would evaluate a target again that is not cheap and repeatable.
func (q *queryPlanner) translate(expr *plan.Expr) *plan.Expr {
	outputs := plan.NewColumnSet(plan.ListProjectionColumns(q.pendingTargets)...)
	translated := expr.Rewrite(func(node *plan.Expr) *plan.Expr {
		for _, target := range q.pendingTargets {
			if node.Kind == plan.ExprColumn && node.Column == target.Column && !target.Expr.ContainsKind(plan.ExprSubquery) {
				return target.Expr
			}
		}
		return nil
	})
	size := 0
	isUnsuitable := translated.Contains(func(node *plan.Expr) bool {
		if node.Kind != plan.ExprConstant && node.Kind != plan.ExprParameter {
			size++
		}
		return size > maxPushedFilterSize || node.Kind == plan.ExprWindow || node.Kind == plan.ExprSetFunction
	})
	if isUnsuitable || translated.IsVolatile() || translated.CollectColumns().Intersects(outputs) {
		return nil
	}
	return translated
}

// pushFilters returns the filters that may apply before the query's windows and DISTINCT, translated, and the others.
func (q *queryPlanner) pushFilters(filters []*plan.Expr) (pushed, remaining []*plan.Expr) {
	query := q.query
	if query.Limit != nil || query.Offset != nil || query.Mutation != nil {
		return nil, filters
	}
	// A filter commutes with an operator if it is constant within each group of rows that the operator relates.
	var groupings [][]*plan.Expr
	if len(query.DistinctOn) > 0 {
		groupings = append(groupings, query.DistinctOn)
	}
	for _, call := range query.Windows {
		groupings = append(groupings, call.Window.PartitionBy)
	}
	for _, filter := range filters {
		translated := q.translate(filter)
		dependsOnRow := func(keys []*plan.Expr) bool { return !isDeterminedBy(query, translated, keys) }
		if translated == nil || slices.ContainsFunc(groupings, dependsOnRow) {
			remaining = append(remaining, filter)
		} else {
			pushed = append(pushed, plan.SplitConjunction(translated)...)
		}
	}
	return pushed, remaining
}

// isDeterminedBy reports whether expr reads the query's rows only through keys.
func isDeterminedBy(q *plan.Query, expr *plan.Expr, keys []*plan.Expr) bool {
	rest := expr.Rewrite(func(node *plan.Expr) *plan.Expr {
		if slices.ContainsFunc(keys, node.Equal) {
			return plan.NewConstant(types.Null, node.Type)
		}
		return nil
	})
	rowColumns := q.From.CollectOutputs()
	for _, call := range slices.Concat(q.Aggregates, q.Windows, q.SetFunctions) {
		rowColumns.Add(call.Column)
	}
	return !rest.CollectColumns().Intersects(rowColumns)
}

// translateOrder is translate for an ordering. It returns nil if any key cannot be translated.
func (q *queryPlanner) translateOrder(order []plan.SortKey) []plan.SortKey {
	var translated []plan.SortKey
	for _, key := range order {
		if key.Expr = q.translate(key.Expr); key.Expr == nil {
			return nil
		}
		translated = append(translated, key)
	}
	return translated
}

// describeInput returns the order and the row goal that the query's own operators and its consumer pass to FROM.
func (q *queryPlanner) describeInput(r request, desiredOrder []plan.SortKey, hasRemainingFilters bool) request {
	query := q.query
	input := request{isRestarted: r.isRestarted}
	if query.IsGrouped() || query.Mutation != nil {
		return input
	}
	input.order = getSortOrder(query)
	switch {
	case query.Limit != nil:
		input.rowGoal = estimateCount(query.Limit) + estimateCount(query.Offset)
	case len(input.order) == 0 && len(query.Windows) == 0 && query.Offset == nil:
		input.order = desiredOrder
		if len(desiredOrder) == len(r.order) && !hasRemainingFilters {
			input.rowGoal = r.rowGoal
		}
	}
	if len(query.Windows) > 0 {
		windowOrder := getWindowSortOrder(query.Windows[0].Window)
		isBlocking := func(call *plan.Expr) bool { return call.Name != "row_number" }
		if slices.ContainsFunc(query.Windows, isBlocking) || !hasPrefix(windowOrder, input.order) {
			input.rowGoal = 0
		}
		input.order = windowOrder
	}
	if slices.ContainsFunc(input.order, func(key plan.SortKey) bool {
		return key.Expr.Contains(func(node *plan.Expr) bool { return node.Kind >= plan.ExprSubquery }) || key.Expr.IsVolatile()
	}) {
		input.order, input.rowGoal = nil, 0
	}
	return input
}

// estimateCount returns the value of a LIMIT or OFFSET expression, or a guess.
func estimateCount(count *plan.Expr) float64 {
	if count == nil {
		return 0
	}
	if count = count.StripRelabeling(); count.Kind == plan.ExprConstant && count.Type.Family == types.FamilyInt &&
		!count.Value.IsNull() {
		return max(float64(count.Value.GetInt()), 0)
	}
	return assumedRowLimit
}
