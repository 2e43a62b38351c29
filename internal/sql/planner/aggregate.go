package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const groupSelectivity = 0.1

// canFilterBeforeGrouping reports whether a condition on groups selects the same groups when it is applied to rows.
func canFilterBeforeGrouping(q *plan.Query, condition *plan.Expr) bool {
	return len(q.GroupBy) > 0 && q.GroupingSets == nil && !condition.IsVolatile() &&
		!condition.Contains(func(node *plan.Expr) bool { return node.Kind >= plan.ExprSubquery }) &&
		!slices.ContainsFunc(q.GroupBy, (*plan.Expr).IsVolatile)
}

// planExtremes plans the input of aggregates that are all min or max as the first entry of an index for each, and
// reports whether it could. The other aggregates' rows cannot change a result.
func (q *queryPlanner) planExtremes(input request) bool {
	query := q.query
	if len(query.Aggregates) == 0 || len(query.Aggregates) > maxUnionBranchCount || len(query.GroupBy) > 0 || query.GroupingSets != nil ||
		query.From == nil || query.From.Kind != plan.SourceTable || len(query.Aggregates) > 1 && query.IsVolatile {
		return false
	}
	var union path
	for _, call := range query.Aggregates {
		extreme := q.planExtreme(call, input)
		if extreme.node == nil {
			return false
		}
		if union.node != nil {
			extreme.node = &plan.SetOperation{Operator: plan.Union, All: true, Inputs: [2]plan.Node{union.node, extreme.node}}
		}
		union = path{node: extreme.node, rowCount: union.rowCount + 1, setupCost: union.setupCost + extreme.setupCost,
			startupCost: union.startupCost + extreme.startupCost + extreme.runCost/max(extreme.rowCount, 1)}
	}
	q.path = union
	return true
}

// planExtreme returns no plan unless call is a min or max whose row an index yields first.
func (q *queryPlanner) planExtreme(call *plan.Expr, input request) path {
	if call.Name != "min" && call.Name != "max" || call.Aggregate.Filter != nil || call.Args[0].IsVolatile() || call.Args[0].Type.Is(types.OidVector) {
		return path{}
	}
	isNotNull := plan.NewBoolean(plan.ExprIsNull, call.Args[0])
	isNotNull.Negated = true
	input.filters = append(slices.Clip(input.filters), isNotNull)
	input.order = []plan.SortKey{{Expr: call.Args[0], KeyOrder: types.KeyOrder{Descending: call.Name == "max"}}}
	input.rowGoal = 1
	result := q.planFrom(q.query.From, input)
	if !result.isOrdered {
		return path{}
	}
	result.node = &plan.Limit{Input: result.node, Count: plan.NewConstant(types.NewInt(1), types.Int8)}
	return result
}

// planGroupOrder replaces the input by one that is ordered by the first sort key, if the aggregate can then stop at
// LIMIT and that is cheaper.
func (q *queryPlanner) planGroupOrder(input request) {
	query := q.query
	if len(query.OrderBy) == 0 || !q.hasBoundedSort() || query.GroupingSets != nil || query.Distinct || len(query.Windows) > 0 ||
		q.isSearchExhausted() {
		return
	}
	key := query.OrderBy[0].Expr
	isGrouped := slices.ContainsFunc(query.GroupBy, key.Equal) || key.Kind == plan.ExprColumn && slices.Contains(query.CarriedColumns, key.Column)
	if !isGrouped || key.IsVolatile() || key.Contains(func(node *plan.Expr) bool { return node.Kind >= plan.ExprSubquery }) {
		return
	}
	ordered := input
	ordered.order, ordered.rowGoal = query.OrderBy[:1], max(estimateCount(query.Limit)+estimateCount(query.Offset), 1)/groupSelectivity
	candidate, startCount := q.planFrom(q.from, ordered), input.getStartCount()
	if candidate.isOrdered && candidate.estimateCost(ordered, startCount) < q.estimateCost(input, startCount) {
		q.path, q.sortedBy = candidate, ordered.order
	}
}

// getGroupKeys returns the register of each grouping expression. A plain column keeps its own, so that the
// subqueries above the aggregate, which are not rewritten, read the group's value.
func (p *planner) getGroupKeys(query *plan.Query) []plan.Projection {
	keys, ok := p.groupKeys[query]
	if ok {
		return keys
	}
	inputs := query.From.CollectOutputs()
	for _, expr := range query.GroupBy {
		id := expr.Column
		if expr.Kind != plan.ExprColumn || !inputs.Contains(id) {
			id = p.NewRegister(plan.Column{Name: expr.Name, Type: expr.Type})
		}
		keys = append(keys, plan.Projection{Column: id, Expr: expr})
	}
	p.groupKeys[query] = keys
	return keys
}

// replaceKeys rewrites an expression that is evaluated above the aggregate to read the grouping registers.
func (q *queryPlanner) replaceKeys(expr *plan.Expr) *plan.Expr {
	if len(q.keys) == 0 {
		return expr
	}
	return expr.Rewrite(func(node *plan.Expr) *plan.Expr {
		q.Step(len(q.keys))
		for _, key := range q.keys {
			// A constant inside an expression is not the key, which a grouping set can turn into NULL.
			if key.Expr.Equal(node) && (node == expr || !node.IsFoldable()) {
				return q.NewColumnExpr(key.Column)
			}
		}
		return nil
	})
}

func (q *queryPlanner) addAggregate(having []*plan.Expr) {
	query := q.query
	q.addSetFunctions(binder.FindSetFunctions(query, query.GroupBy), query.GroupBy)
	q.keys = q.getGroupKeys(query)
	aggregate := &plan.Aggregate{Input: q.node, Keys: q.keys, Sets: query.GroupingSets, Calls: query.Aggregates,
		Carried: query.CarriedColumns}
	q.node = aggregate
	if len(q.sortedBy) > 0 {
		aggregate.RunKey = q.sortedBy[0].Expr
	} else {
		q.addBlockingCost(memoryRowCost)
	}
	switch {
	case query.GroupingSets != nil:
		q.rowCount = q.rowCount*groupSelectivity + float64(len(query.GroupingSets)) + 1
	case len(query.GroupBy) == 0:
		q.rowCount = 1
	default:
		q.rowCount = scaleRowCount(q.rowCount, groupSelectivity)
	}
	q.addFilters(mapExprs(having, q.replaceKeys))
}

// addSetFunctions joins each row to the results of calls. Calls of the same nesting depth advance together.
// targets are the expressions that PostgreSQL evaluates at the same stage of the query.
func (q *queryPlanner) addSetFunctions(calls, targets []*plan.Expr) {
	_, pending := plan.Partition(calls, func(call *plan.Expr) bool { return slices.Contains(q.plannedSetFunctions, call) })
	q.plannedSetFunctions = append(q.plannedSetFunctions, pending...)
	for len(pending) > 0 {
		var unavailable plan.ColumnSet
		for _, call := range pending {
			unavailable.Add(call.Column)
		}
		var ready []*plan.Expr
		pending, ready = plan.Partition(pending, func(call *plan.Expr) bool {
			return plan.CollectAllColumns(call.Args).Intersects(unavailable)
		})
		scan := &plan.FunctionScan{}
		for _, call := range ready {
			expr := &plan.Expr{Kind: plan.ExprCall, Type: call.Type, Name: call.Name, Call: call.Call,
				Args: mapExprs(call.Args, q.replaceKeys)}
			scan.Functions = append(scan.Functions, plan.TableFunction{Expr: expr, Columns: []plan.ColumnID{call.Column}, IsInSelectList: true})
		}
		if len(pending) == 0 {
			scan.FinalExprs = q.listFinalExprs(ready, targets)
		}
		q.node = &plan.NestedLoop{Outer: q.node, Inner: scan}
		q.rowCount = max(q.rowCount, 1) * assumedFunctionRowCount
	}
}

// listFinalExprs returns the volatile targets that PostgreSQL evaluates once more when the sets of calls end. There are
// none if a target nests one of calls in an expression, because a separate projection then evaluates all targets.
func (q *queryPlanner) listFinalExprs(calls, targets []*plan.Expr) (final []*plan.Expr) {
	var results plan.ColumnSet
	for _, call := range calls {
		results.Add(call.Column)
	}
	for _, target := range mapExprs(targets, q.replaceKeys) {
		switch {
		case target.StripIdentity().Kind == plan.ExprSetFunction:
		case target.CollectColumns().Intersects(results):
			return nil
		case target.IsVolatile():
			final = append(final, target)
		}
	}
	return final
}

func getWindowSortOrder(w *plan.WindowDefinition) []plan.SortKey {
	var order []plan.SortKey
	for _, expr := range w.PartitionBy {
		order = append(order, plan.SortKey{Expr: expr})
	}
	return append(order, w.OrderBy...)
}

// addWindows adds one Window, over a Sort if necessary, for each distinct partitioning and ordering.
func (q *queryPlanner) addWindows() {
	for pending := q.query.Windows; len(pending) > 0; {
		window := pending[0].Window
		var calls []*plan.Expr
		calls, pending = plan.Partition(pending, func(call *plan.Expr) bool { return binder.HasSameOrdering(call.Window, window) })
		order := getWindowSortOrder(window)
		q.addSetFunctions(binder.FindSetFunctions(q.query, plan.ListSortExprs(order)), plan.ListSortExprs(order))
		previousKeys := q.keys
		q.stabilizeKeys(order)
		q.addSort(order, q.replaceKeys, false)
		q.node = &plan.Window{Input: q.node, PartitionBy: mapExprs(window.PartitionBy, q.replaceKeys),
			OrderBy: mapSortKeys(window.OrderBy, q.replaceKeys), Calls: mapExprs(calls, q.replaceKeysInWindowCall)}
		if len(q.keys) > len(previousKeys) && !q.collectUsedColumns().Intersects(plan.CollectAllColumns(calls)) {
			q.keys, q.sortedBy = previousKeys, nil // PostgreSQL removes an unused window, so its keys replace no other call.
		}
	}
}

// stabilizeKeys stores the volatile keys of order in registers and adds them to q.keys, so that the Sort, the Window and
// every later occurrence see the same values.
func (q *queryPlanner) stabilizeKeys(order []plan.SortKey) {
	var stored []plan.Projection
	for _, key := range order {
		expr := q.replaceKeys(key.Expr)
		if expr.IsVolatile() && !slices.ContainsFunc(stored, func(other plan.Projection) bool { return other.Expr.Equal(key.Expr) }) {
			id := q.NewRegister(plan.Column{Type: key.Expr.Type})
			q.node = &plan.Project{Input: q.node, Projections: []plan.Projection{{Column: id, Expr: expr}}}
			stored = append(stored, plan.Projection{Column: id, Expr: key.Expr})
		}
	}
	q.keys = append(slices.Clip(q.keys), stored...)
}

func (q *queryPlanner) replaceKeysInWindowCall(call *plan.Expr) *plan.Expr {
	result, window := *call, *call.Window
	result.Args = mapExprs(call.Args, q.replaceKeys)
	result.Aggregate = &plan.AggregateOptions{Filter: q.replaceKeys(call.Aggregate.Filter)}
	for _, bound := range []*plan.FrameBound{&window.Start, &window.End} {
		bound.Boundary, bound.Key = q.replaceKeys(bound.Boundary), q.replaceKeys(bound.Key)
	}
	result.Window = &window
	return &result
}
