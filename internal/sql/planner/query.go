package planner

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// queryPlanner builds the operators above the FROM clause of one query.
type queryPlanner struct {
	*planner
	path
	query *plan.Query
	// from is query.From without its unused joins.
	from *plan.Source
	// keys are the grouping expressions and volatile window keys that have been replaced by registers so far.
	keys []plan.Projection
	// sortedBy is the known order of the rows.
	sortedBy []plan.SortKey
	// tieKeys are the sort keys that WITH TIES compares.
	tieKeys []*plan.Expr
	// plannedSetFunctions are the calls of query.SetFunctions that the path already evaluates.
	plannedSetFunctions []*plan.Expr
	// pendingTargets have not been evaluated yet.
	pendingTargets []plan.Projection
}

// planQuery returns a plan that writes the targets of query to outputs, over which r is expressed.
func (p *planner) planQuery(query *plan.Query, outputs []plan.ColumnID, r request) path {
	if query.HasLockingClause && p.skipsWrittenRows(query) && len(r.order) > 0 {
		// PostgreSQL sorts the rows of a locking subquery again, so a later write removes none of them.
		r.order, r.rowGoal = nil, 0
		unordered := p.planQuery(query, outputs, r)
		unordered.isOrdered = false
		return unordered
	}
	p.guardLockedInputs(query)
	q := &queryPlanner{planner: p, query: query}
	for i, target := range query.Targets {
		q.pendingTargets = append(q.pendingTargets, plan.Projection{Column: outputs[i], Expr: target.Expr})
	}
	q.recordUnusedColumns()
	pushed, remaining := q.pushFilters(r.filters)
	desiredOrder := q.translateOrder(r.order)
	where, having := plan.SplitConjunction(query.Where), plan.SplitConjunction(query.Having)
	if query.IsGrouped() {
		var movable []*plan.Expr
		movable, having = plan.Partition(append(having, pushed...), func(filter *plan.Expr) bool { return canFilterBeforeGrouping(query, filter) })
		pushed = movable
	}

	input := q.describeInput(r, desiredOrder, len(remaining) > 0)
	input.filters = append(where, pushed...)
	q.planInput(input)
	if query.Mutation != nil {
		q.addLocks()
		q.node = query.Mutation.PlanMutation(q.node)
	}
	if query.IsGrouped() {
		q.addAggregate(having)
	}
	q.addWindows()
	// As in PostgreSQL, set-returning functions run after ORDER BY and DISTINCT ON unless those need one of them.
	if len(query.DistinctOn) > 0 && len(query.OrderBy) == 0 {
		// Whether PostgreSQL reaches the end of a set depends on its plan, which reads one row if the keys are constant.
		q.addSetFunctions(query.SetFunctions, nil)
	} else if query.Distinct || len(query.OrderBy) == 0 {
		q.addSetFunctions(query.SetFunctions, q.listSetFunctionTargets())
	} else if keys := plan.ListSortExprs(getSortOrder(query)); len(binder.FindSetFunctions(query, keys)) > 0 {
		setTargets, _ := plan.Partition(q.listSetFunctionTargets(), func(target *plan.Expr) bool { return target.ContainsKind(plan.ExprSetFunction) })
		q.addSetFunctions(query.SetFunctions, append(keys, setTargets...))
	}
	q.addDistinctAndSort()
	q.addSetFunctions(query.SetFunctions, q.listSetFunctionTargets())
	if query.Mutation == nil {
		q.addLocks()
	}
	if query.Offset != nil {
		// As in PostgreSQL, the rows that OFFSET skips have their side effects.
		q.projectTargets(func(target plan.Projection) bool { return target.Expr.IsVolatile() })
	}
	q.addLimit()
	q.projectTargets(func(plan.Projection) bool { return true })
	q.addFilters(remaining)
	q.countStarts(query.StartCounter)
	q.isOrdered = len(r.order) == 0 || desiredOrder != nil && q.isSortedBy(desiredOrder)
	return q.path
}

// listSetFunctionTargets returns the pending targets without their conversions, or nil if no set-returning call is pending.
func (q *queryPlanner) listSetFunctionTargets() (exprs []*plan.Expr) {
	if len(q.plannedSetFunctions) == len(q.query.SetFunctions) {
		return nil
	}
	unconverted := map[*plan.Expr]*plan.Expr{}
	for _, target := range q.query.Targets {
		unconverted[target.Expr] = target.Unconverted.Expr
	}
	for _, target := range q.pendingTargets {
		exprs = append(exprs, cmp.Or(unconverted[target.Expr], target.Expr))
	}
	return exprs
}

func (q *queryPlanner) planInput(input request) {
	defer q.swapKeepsWrittenRows(q.swapKeepsWrittenRows(q.keepsWrittenRows || q.filtersAfterTargets()))
	q.query.From.VisitLeaves(func(source *plan.Source) {
		if source.Lock.Strength != plan.LockNone {
			q.GetKeyColumn(source)
		}
	})
	if q.planExtremes(input) {
		return
	}
	q.from = q.removeUnusedJoins(q.query, input.filters)
	switch q.path = q.planFrom(q.from, input); {
	case q.query.IsGrouped():
		q.planGroupOrder(input)
	case q.isOrdered:
		q.sortedBy = input.order
	default:
		q.planPartialOrder(input)
	}
}

// projectTargets evaluates the pending targets that satisfy isSelected, and returns them.
func (q *queryPlanner) projectTargets(isSelected func(plan.Projection) bool) []plan.Projection {
	var selected, projections []plan.Projection
	selected, q.pendingTargets = plan.Partition(q.pendingTargets, isSelected)
	for _, target := range selected {
		if expr := q.replaceKeys(target.Expr); !expr.IsRegister() || expr.Column != target.Column {
			projections = append(projections, plan.Projection{Column: target.Column, Expr: expr})
		}
	}
	if len(projections) > 0 {
		q.node = &plan.Project{Input: q.node, Projections: projections}
	}
	return selected
}

func mapExprs(exprs []*plan.Expr, convert func(*plan.Expr) *plan.Expr) []*plan.Expr {
	result := make([]*plan.Expr, len(exprs))
	for i, expr := range exprs {
		result[i] = convert(expr)
	}
	return result
}

func (q *queryPlanner) addLimit() {
	query := q.query
	if query.Limit == nil && query.Offset == nil {
		return
	}
	q.node = &plan.Limit{Input: q.node, Offset: query.Offset, Count: query.Limit, TieKeys: q.tieKeys}
	if count := max(estimateCount(query.Limit), 1); query.Limit != nil && !query.WithTies && count < q.rowCount {
		q.runCost *= count / q.rowCount
		q.rowCount = count
	}
}
