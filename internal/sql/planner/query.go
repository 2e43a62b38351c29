package planner

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// maxPlanAttemptCount bounds the search: after so many sources are planned, the first valid plan is taken.
	maxPlanAttemptCount = 5000
	// maxPushedFilterSize bounds the nodes of a filter that is rewritten for a subquery, where it can grow.
	maxPushedFilterSize = 1000
)

// planner chooses the operators for bound queries. It may plan a query several times, for different requests.
type planner struct {
	*binder.Binder
	attemptCount int
	choice       plan.Choice
	indexes      map[*plan.Source][]*boundIndex
	groupKeys    map[*plan.Query][]plan.Projection
	// keepsWrittenRows is set while an input of a join or of IN is planned. Whether PostgreSQL locks the rows of such an input
	// before the statement writes them depends on its plan. It is also set below a query that filters those rows itself.
	keepsWrittenRows bool
	// joinedTables has the common tables that are read where keepsWrittenRows is set.
	joinedTables map[*plan.CommonTable]bool
	// guardedSources has the locked tables for which plan.LockRows.RefusesWrittenRows is set.
	guardedSources map[*plan.Source]bool
	// guardedTargets has the targets of the UPDATE and DELETE statements that have such a table.
	guardedTargets map[*plan.Source]bool
	// hasSecurityLevels is set once the planning of a barrier view or of a table with policies has started.
	hasSecurityLevels bool
	// unusedColumns are the columns of volatile subqueries in FROM that their consumer does not read.
	unusedColumns plan.ColumnSet
}

func newPlanner(b *binder.Binder) *planner {
	return &planner{Binder: b, indexes: map[*plan.Source][]*boundIndex{}, groupKeys: map[*plan.Query][]plan.Projection{},
		joinedTables: map[*plan.CommonTable]bool{}, guardedSources: map[*plan.Source]bool{}, guardedTargets: map[*plan.Source]bool{}}
}

// swapKeepsWrittenRows sets keepsWrittenRows, and returns its previous value.
func (p *planner) swapKeepsWrittenRows(keeps bool) (previous bool) {
	previous, p.keepsWrittenRows = p.keepsWrittenRows, keeps
	return previous
}

// countAttempt accounts for planning one source, whose cost grows with its filters.
func (p *planner) countAttempt(r request) {
	const filtersPerAttempt = 16
	p.attemptCount += 1 + len(r.filters)/filtersPerAttempt
	p.Step(binder.StepsPerExpr * (filtersPerAttempt + len(r.filters)))
}

func (p *planner) isSearchExhausted() bool { return p.attemptCount > maxPlanAttemptCount }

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

// collectUsedColumns returns the registers that the query reads outside FROM, without those of the targets that PostgreSQL removes.
func (q *queryPlanner) collectUsedColumns() plan.ColumnSet {
	query := q.query
	aggregate := (&plan.Aggregate{Calls: query.Aggregates}).GetStructure()
	exprs := slices.Concat([]*plan.Expr{query.Where, query.Having}, query.GroupBy, aggregate.Expressions, query.DistinctOn, plan.ListSortExprs(query.OrderBy))
	for _, target := range q.pendingTargets {
		if query.Distinct || !q.unusedColumns.Contains(target.Column) || target.Expr.IsVolatile() || target.Expr.ContainsKind(plan.ExprSetFunction) {
			exprs = append(exprs, target.Expr)
		}
	}
	for _, call := range query.SetFunctions {
		exprs = append(exprs, call.Args...)
	}
	replaceRowFields(exprs, query.From)
	used := plan.CollectAllColumns(exprs)
	for _, call := range query.Windows {
		if used.Contains(call.Column) || slices.ContainsFunc(call.Args, (*plan.Expr).IsVolatile) {
			window := plan.Window{PartitionBy: call.Window.PartitionBy, OrderBy: call.Window.OrderBy, Calls: []*plan.Expr{call}}
			used.AddSet(plan.CollectAllColumns(window.GetStructure().Expressions))
			used.Add(call.Column)
		}
	}
	q.Step(len(exprs) + len(query.Windows))
	return used
}

// replaceRowFields replaces each field of a whole row of from, which may be nil, by its column.
func replaceRowFields(exprs []*plan.Expr, from *plan.Source) {
	rows := map[plan.ColumnID]*plan.Expr{}
	from.VisitLeaves(func(source *plan.Source) {
		for _, computed := range source.Computed {
			if computed.Expr.Kind == plan.ExprRow {
				rows[computed.Column] = computed.Expr
			}
		}
	})
	for index, expr := range exprs {
		exprs[index] = expr.Rewrite(func(node *plan.Expr) *plan.Expr {
			if node.Kind == plan.ExprField && node.Args[0].Kind == plan.ExprColumn && rows[node.Args[0].Column] != nil {
				return rows[node.Args[0].Column].Args[node.Index]
			}
			return nil
		})
	}
}

// recordUnusedColumns adds the unread columns of the query's volatile subqueries in FROM to unusedColumns.
func (q *queryPlanner) recordUnusedColumns() {
	var candidates plan.ColumnSet
	q.query.From.VisitLeaves(func(source *plan.Source) {
		isUnionAll := source.Kind == plan.SourceSetOperation && source.SetOperator == plan.Union && source.All && source.Iteration == 0
		if source.Query != nil && source.Query.IsVolatile || isUnionAll && source.IsVolatile() {
			candidates.Add(source.Columns...)
		}
	})
	if !candidates.IsEmpty() && q.query.Mutation == nil {
		used := q.collectUsedColumns().Union(collectSourceReads(q.query.From))
		q.query.From.VisitLeaves(func(source *plan.Source) {
			for _, computed := range source.Computed {
				if used.Contains(computed.Column) {
					used.AddSet(computed.Expr.CollectColumns())
				}
			}
		})
		q.unusedColumns.AddSet(candidates.Subtract(used))
	}
}

// collectSourceReads returns the registers that the join conditions and lateral references of source read.
func collectSourceReads(source *plan.Source) plan.ColumnSet {
	if source.Kind != plan.SourceJoin {
		return source.CollectOuterColumns()
	}
	return source.Condition.CollectColumns().Union(collectSourceReads(source.Left)).Union(collectSourceReads(source.Right))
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

// translate rewrites an expression over the outputs into one over the query's own columns, or returns nil if that
// would evaluate a target again that is not cheap and repeatable.
func (q *queryPlanner) translate(expr *plan.Expr) *plan.Expr {
	outputs := plan.NewColumnSet(plan.ListProjectionColumns(q.pendingTargets)...)
	translated := expr.Rewrite(func(node *plan.Expr) *plan.Expr {
		for _, target := range q.pendingTargets {
			if node.Kind == plan.ExprColumn && node.Column == target.Column && !target.Expr.ContainsKind(plan.ExprSubquery) && !target.Expr.IsVolatile() {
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
	if isUnsuitable || translated.CollectColumns().Intersects(outputs) {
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
		if translated == nil || translated.IsVolatile() && !q.acceptsVolatileFilters() || slices.ContainsFunc(groupings, dependsOnRow) {
			remaining = append(remaining, filter)
		} else {
			pushed = append(pushed, plan.SplitConjunction(translated)...)
		}
	}
	return pushed, remaining
}

// acceptsVolatileFilters reports whether the query has one row for each row of its FROM clause, so that PostgreSQL merges it into its consumer.
func (q *queryPlanner) acceptsVolatileFilters() bool {
	query := q.query
	return !query.IsGrouped() && !query.Distinct && !query.HasLockingClause &&
		len(query.DistinctOn)+len(query.Windows)+len(query.SetFunctions)+len(query.OrderBy) == 0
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
		// An operand of a set operation can have another collation than the result.
		textOrder := key.Expr.Type.GetTextOrder(q.DefaultOrder)
		if key.Expr = q.translate(key.Expr); key.Expr == nil || key.Expr.IsVolatile() || key.Expr.Type.GetTextOrder(q.DefaultOrder) != textOrder {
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

func mapExprs(exprs []*plan.Expr, convert func(*plan.Expr) *plan.Expr) []*plan.Expr {
	result := make([]*plan.Expr, len(exprs))
	for i, expr := range exprs {
		result[i] = convert(expr)
	}
	return result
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

// skipsWrittenRows reports whether a lock omits the rows that the transaction has written since the statement started.
func (p *planner) skipsWrittenRows(query *plan.Query) bool {
	return p.LocksRows && query.Mutation == nil &&
		(query.CanWrite || p.Options.IsCursor && !p.ModifiesData || !p.keepsWrittenRows && (p.ModifiesData || p.CanWrite))
}

// filtersAfterTargets reports whether the query omits written rows only after it has computed its targets, as PostgreSQL does.
func (q *queryPlanner) filtersAfterTargets() bool {
	return q.skipsWrittenRows(q.query) && slices.ContainsFunc(q.query.ListTargetExprs(), (*plan.Expr).IsVolatile) &&
		len(listLockedSources(q.query)) > 0
}

// listLockedSources returns the tables that PostgreSQL locks at the level of query, into which it merges simple subqueries.
func listLockedSources(query *plan.Query) (sources []*plan.Source) {
	query.From.VisitLeaves(func(source *plan.Source) {
		if source.Lock.Strength != plan.LockNone {
			sources = append(sources, source)
		} else if inner := source.Query; source.Kind == plan.SourceQuery && !inner.HasLockingClause && inner.Limit == nil &&
			inner.Offset == nil && len(inner.OrderBy) == 0 && !slices.ContainsFunc(inner.ListTargetExprs(), (*plan.Expr).IsVolatile) {
			sources = append(sources, listLockedSources(inner)...)
		}
	})
	return sources
}

// canSkipRows reports whether the query's locks can omit a row.
func (q *queryPlanner) canSkipRows() bool {
	skips := q.filtersAfterTargets()
	q.query.From.VisitLeaves(func(source *plan.Source) {
		skips = skips || source.Lock.Wait == plan.WaitSkip || source.Lock.Strength != plan.LockNone && q.skipsWrittenRows(q.query)
	})
	return skips
}

// addLocks locks the rows that reach this point. A scan locks them itself, which saves a round trip and reads the
// latest values, unless it would then lock rows that a later operator discards, or the lock does not protect the values.
func (q *queryPlanner) addLocks() {
	filtersAfterTargets := q.filtersAfterTargets()
	skipsWrittenRows := q.skipsWrittenRows(q.query) && !filtersAfterTargets
	q.query.From.VisitLeaves(func(source *plan.Source) {
		if source.Lock.Strength == plan.LockNone {
			return
		}
		if scan := q.findLockableScan(source.Lock); scan != nil && scan.KeyColumn == source.KeyColumn && source.Lock.Strength != plan.LockKeyShare {
			scan.Lock = source.Lock
			if skipsWrittenRows {
				q.node = &plan.LockRows{Input: q.node, KeyColumn: source.KeyColumn, SkipsWrittenRows: true}
			}
			return
		}
		markLockCandidates(q.node, source)
		columns, fieldIDs := listKeyShareColumns(source)
		q.node = &plan.LockRows{Input: q.node, KeyColumn: source.KeyColumn, Lock: source.Lock, ProtectedColumns: columns, ProtectedFieldIDs: fieldIDs,
			SkipsWrittenRows: skipsWrittenRows}
	})
	q.query.From.VisitLeaves(func(source *plan.Source) {
		if q.guardedSources[source] && !q.skipsWrittenRows(q.query) {
			q.node = &plan.LockRows{Input: q.node, KeyColumn: source.KeyColumn, RefusesWrittenRows: true}
		}
	})
	if filtersAfterTargets {
		// The locks come first, so that no function runs for a row that SKIP LOCKED passes.
		q.projectTargets(func(plan.Projection) bool { return true })
		for _, source := range listLockedSources(q.query) {
			q.node = &plan.LockRows{Input: q.node, KeyColumn: q.GetKeyColumn(source), SkipsWrittenRows: true}
		}
	}
}

// listKeyShareColumns returns the columns that FOR KEY SHARE protects besides the row's key: those that a foreign key can reference.
func listKeyShareColumns(source *plan.Source) (columns []plan.ColumnID, fieldIDs []uint64) {
	for _, index := range source.Table.Indexes {
		positions := plan.FindPositions(source.Table, index.GetKeyColumnIDs())
		if source.Lock.Strength == plan.LockKeyShare && index.Unique && index.Predicate == "" && !slices.Contains(positions, -1) {
			for _, position := range positions {
				columns, fieldIDs = append(columns, source.Columns[position]), append(fieldIDs, uint64(source.Table.Columns[position].ID))
			}
		}
	}
	slices.Sort(fieldIDs)
	return columns, slices.Compact(fieldIDs)
}

// markLockCandidates gives the scans that find the rows of source its wait policy, so that they do not wait in its place.
func markLockCandidates(node plan.Node, source *plan.Source) {
	if scan, isScan := node.(*plan.Scan); isScan && scan.KeyColumn == source.KeyColumn {
		scan.Lock.Wait = source.Lock.Wait
	}
	if search, isSearch := node.(*plan.SearchScan); isSearch {
		markLockCandidates(search.Rows, source)
		markLockCandidates(search.ExactRows, source)
	}
	for _, input := range node.GetStructure().Inputs {
		markLockCandidates(input, source)
	}
}

func (q *queryPlanner) findLockableScan(lock plan.RowLock) *plan.Scan {
	for node := q.node; ; {
		switch n := node.(type) {
		case *plan.Project:
			node = n.Input
		case *plan.Filter:
			node = n.Input
			if !n.OneTime {
				return nil
			}
		case *plan.Sort:
			if q.query.Limit != nil {
				return nil
			}
			node = n.Input
		case *plan.Scan:
			// A conflict on a row that the filter rejects must neither reveal a hidden row nor fail NOWAIT.
			if n.Filter == nil || n.CanReleaseRejectedRow() && !q.hasSecurityLevels && lock.Wait != plan.WaitError {
				return n
			}
			return nil
		default:
			return nil
		}
	}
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
