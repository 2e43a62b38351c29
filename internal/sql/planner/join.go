package planner

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// maxFirstItemCount bounds the items that are tried as the first of a join order.
const maxFirstItemCount = 6

// joinItem is one input of a left-deep join order.
type joinItem struct {
	source *plan.Source
	kind   plan.JoinKind // JoinInner, JoinLeft, JoinSemi or JoinAnti.
	// conditions decide which rows match, for an item that is not joined by JoinInner.
	conditions []*plan.Expr
	outputs    plan.ColumnSet
	// required are the outputs of other items that must precede this one.
	required plan.ColumnSet
	// isLateral is set if the source itself reads other items.
	isLateral bool
	// innerPaths caches the plans of the item as an inner input.
	innerPaths []innerPath
}

func (i *joinItem) needsOneMatch() bool { return i.kind == plan.JoinSemi || i.kind == plan.JoinAnti }

type innerPath struct {
	filters     []*plan.Expr
	isRestarted bool
	streamed    path
	buffered    path // Has no node if the item cannot or need not be buffered.
}

type joinFilter struct {
	condition *plan.Expr
	columns   plan.ColumnSet // The outputs of items that it reads.
}

// joinPlanner orders the items of one FROM clause.
type joinPlanner struct {
	*planner
	request    request
	items      []*joinItem
	conditions []*plan.Expr
	filters    []joinFilter
	// volatileFilters run at most once for each row of the items that they read; see placeVolatileFilters.
	volatileFilters []joinFilter
	// startCounter is set if a buffered item is volatile and correlated.
	startCounter plan.ColumnID
	// deferredTarget, unless nil, is joined after the lateral items.
	deferredTarget *joinItem
}

// partialJoin is a plan for some of the items.
type partialJoin struct {
	path
	outputs   plan.ColumnSet
	remaining []*joinItem
	// filters has those of all items, whether or not they are applied yet.
	filters []joinFilter
	// hasFilteredStart is set if the first item has a filter of its own.
	hasFilteredStart bool
	// deferredFilters are the volatile filters that await the next join.
	deferredFilters []deferredFilter
}

// planFrom returns a plan for a FROM clause, which may be nil, that applies the filters of r.
func (p *planner) planFrom(from *plan.Source, r request) path {
	if from == nil {
		result := path{node: &plan.Values{Rows: [][]*plan.Expr{nil}}, rowCount: 1, isOrdered: true}
		result.addFilters(r.filters)
		return result
	}
	j := &joinPlanner{planner: p, request: r, conditions: normalizeConditions(r.filters)}
	j.addSource(from)
	outputs := from.CollectOutputs()
	if len(j.items) > 1 && len(j.conditions) <= maxComparedConditionCount {
		j.conditions = p.propagateEqualities(j.conditions, outputs)
	}
	var oneTime, volatile []*plan.Expr
	for _, condition := range j.conditions {
		columns := condition.CollectColumns().Intersect(outputs)
		switch {
		case condition.IsVolatile() && (columns.IsEmpty() || from.Kind == plan.SourceTable):
			volatile = append(volatile, condition)
		case condition.IsVolatile():
			j.volatileFilters = append(j.volatileFilters, joinFilter{condition, columns})
		case columns.IsEmpty():
			oneTime = append(oneTime, condition)
		case !j.addSemiJoin(condition) && !j.convertToAntiJoin(condition):
			j.filters = append(j.filters, joinFilter{condition, columns})
		}
	}
	j.findRequirements(outputs)
	j.deferredTarget = j.findDeferredTarget()
	defer p.swapKeepsWrittenRows(p.swapKeepsWrittenRows(p.keepsWrittenRows || len(j.items) > 1))
	result := j.chooseOrder()
	result.addFilters(volatile)
	result.addOneTimeFilters(oneTime)
	result.countStarts(j.startCounter)
	return result
}

// countStarts does nothing if counter is zero.
func (p *path) countStarts(counter plan.ColumnID) {
	if counter != 0 {
		p.node = &plan.CountStarts{Input: p.node, Counter: counter}
	}
}

func (p *path) addOneTimeFilters(conditions []*plan.Expr) {
	// Query builders pad a condition with terms such as 1 = 1, which must not hide a scan from the rules above it.
	conditions = slices.DeleteFunc(conditions, func(condition *plan.Expr) bool {
		return isEquality(condition) && condition.Args[0].Kind == plan.ExprConstant && !condition.Args[0].Value.IsNull() &&
			condition.Args[0].Equal(condition.Args[1])
	})
	if len(conditions) > 0 {
		p.node = &plan.Filter{Input: p.node, Condition: newFilterCondition(conditions), OneTime: true}
	}
}

// addSource flattens the inner and left joins of source into items.
func (j *joinPlanner) addSource(source *plan.Source) {
	if source.Kind != plan.SourceJoin {
		j.addItem(source, plan.JoinInner, nil)
		return
	}
	conditions := normalizeConditions(plan.SplitConjunction(source.Condition))
	switch source.ReduceJoinKind(j.conditions) {
	case plan.JoinInner:
		j.conditions = append(j.conditions, conditions...)
		j.addSource(source.Left)
		j.addSource(source.Right)
	case plan.JoinLeft:
		j.addSource(source.Left)
		j.addItem(source.Right, plan.JoinLeft, conditions)
	case plan.JoinRight:
		j.addSource(source.Right)
		j.addItem(source.Left, plan.JoinLeft, conditions)
	default:
		j.addItem(source, plan.JoinInner, nil)
	}
}

func (j *joinPlanner) addItem(source *plan.Source, kind plan.JoinKind, conditions []*plan.Expr) {
	j.CheckJoinItemCount(len(j.items) + 1)
	j.items = append(j.items, &joinItem{source: source, kind: kind, conditions: conditions, outputs: source.CollectOutputs()})
}

func (j *joinPlanner) findRequirements(outputs plan.ColumnSet) {
	for _, item := range j.items {
		lateral := item.source.CollectOuterColumns().Intersect(outputs)
		item.isLateral = !lateral.IsEmpty()
		item.required = lateral.Union(plan.CollectAllColumns(item.conditions).Intersect(outputs)).Subtract(item.outputs)
	}
}

// listFilters returns the filters that read item and nothing but item and outer.
func (j *joinPlanner) listFilters(item *joinItem, outer partialJoin) []*plan.Expr {
	j.Step(len(outer.filters))
	available := outer.outputs.Union(item.outputs)
	var conditions []*plan.Expr
	for _, filter := range outer.filters {
		if filter.columns.Intersects(item.outputs) && filter.columns.IsSubsetOf(available) {
			conditions = append(conditions, filter.condition)
		}
	}
	return conditions
}

// chooseOrder tries the most promising items first, extends each order greedily, and returns the cheapest plan.
func (j *joinPlanner) chooseOrder() path {
	var starts []partialJoin
	for _, item := range j.items {
		if item.kind == plan.JoinInner && item.required.IsEmpty() && (len(starts) == 0 || !j.isSearchExhausted()) {
			starts = append(starts, j.start(item))
		} else if item.kind == plan.JoinSemi && !j.isSearchExhausted() {
			starts = append(starts, j.startWithSemiJoin(item))
		}
	}
	starts = slices.DeleteFunc(starts, func(start partialJoin) bool { return start.node == nil })
	if deferring, _ := plan.Partition(starts, j.defersTarget); len(deferring) > 0 {
		starts = deferring
	}
	starts = j.dropRepeatingStarts(starts)
	getCost := func(candidate partialJoin) float64 {
		return candidate.estimateCost(j.request, j.request.getStartCount())
	}
	slices.SortStableFunc(starts, func(a, b partialJoin) int {
		return cmp.Compare(getCost(a)+a.rowCount, getCost(b)+b.rowCount)
	})
	var best partialJoin
	for i, candidate := range starts[:min(len(starts), maxFirstItemCount)] {
		for len(candidate.remaining) > 0 {
			candidate = j.extend(candidate)
		}
		if i == 0 || getCost(candidate) < getCost(best) {
			best = candidate
		}
		if j.isSearchExhausted() {
			break
		}
	}
	j.classifyStarts(starts, best)
	return best.path
}

func (j *joinPlanner) isSelective(start partialJoin) bool {
	return start.hasFilteredStart || stopsEarly(start.path, j.request)
}

// start plans item as the outermost input. The joins above it preserve its order.
func (j *joinPlanner) start(item *joinItem) partialJoin {
	r := j.request
	r.filters = j.listFilters(item, partialJoin{filters: j.filters})
	remaining, otherOutputs := j.listOtherItems(item)
	providesOrder := !plan.CollectAllColumns(plan.ListSortExprs(r.order)).Intersects(otherOutputs)
	if !providesOrder {
		r.order, r.rowGoal = nil, 0
	}
	// A subquery that runs for each row stays above the scan, where its lookups can be batched.
	var subqueries []*plan.Expr
	subqueries, r.filters = plan.Partition(r.filters, func(filter *plan.Expr) bool { return hasSubqueryReading(filter, item.outputs) })
	first := partialJoin{outputs: item.outputs, remaining: remaining, filters: j.filters, hasFilteredStart: len(r.filters)+len(subqueries) > 0}
	volatile := j.listVolatileFilters(item, nil)
	if len(volatile) > 0 && item.source.Kind != plan.SourceTable && len(subqueries) == 0 && !j.precedesInnerJoin(first) {
		// The source may contain a join.
		r.filters, volatile = append(r.filters, volatile...), nil
	}
	result := j.planSource(item.source, r)
	if r.isRestarted && item.source.CollectOuterColumns().IsEmpty() && !item.source.IsVolatile() {
		buffered := j.planBuffered(item, r, result, true)
		if buffered.node != nil && buffered.estimateCost(r, assumedRestartCount) < result.estimateCost(r, assumedRestartCount) {
			result = buffered
		}
	}
	result.isOrdered = result.isOrdered && providesOrder
	result.addFilters(subqueries)
	first.path = result
	return j.placeVolatileFilters(first, volatile)
}

func (j *joinPlanner) listOtherItems(item *joinItem) (others []*joinItem, outputs plan.ColumnSet) {
	others = slices.DeleteFunc(slices.Clone(j.items), func(other *joinItem) bool { return other == item })
	for _, other := range others {
		outputs.AddSet(other.outputs)
	}
	return others, outputs
}

// extend joins the next item: a connected inner one before an outer or lateral one, then deferredTarget, and a cross join last.
func (j *joinPlanner) extend(outer partialJoin) partialJoin {
	var best partialJoin
	var bestItem *joinItem
	bestRank, bestCost := 0, 0.0
	for i, item := range outer.remaining {
		if !item.required.IsSubsetOf(outer.outputs) {
			continue
		}
		rank := j.rankItem(item, outer)
		if best.node != nil && (rank > bestRank || rank == bestRank && (item.kind == plan.JoinLeft || j.isSearchExhausted())) {
			continue
		}
		joined := j.join(outer, item)
		cost := joined.estimateCost(request{}, j.request.getStartCount()) + joined.rowCount
		if best.node == nil || rank < bestRank || cost < bestCost {
			best, bestItem, bestRank, bestCost = outer, item, rank, cost
			best.path, best.outputs, best.remaining = joined, outer.outputs.Union(item.outputs), slices.Delete(slices.Clone(outer.remaining), i, i+1)
		}
	}
	return j.placeVolatileFilters(best, j.listVolatileFilters(bestItem, outer.outputs))
}

func (j *joinPlanner) rankItem(item *joinItem, outer partialJoin) int {
	isConnected := func(filter *plan.Expr) bool { return filter.CollectColumns().Intersects(outer.outputs) }
	switch {
	case item.kind == plan.JoinLeft || item.isLateral:
		return 1
	case item.kind != plan.JoinInner || slices.ContainsFunc(j.listFilters(item, outer), isConnected):
		if item == j.deferredTarget {
			return 2
		}
		return 0
	}
	return 3
}

// rescanPenalty multiplies the cost of repeating a scan for each outer row, which is quadratic if those are underestimated.
const rescanPenalty = 2

func (j *joinPlanner) join(outer partialJoin, item *joinItem) path {
	filters, laterFilters := j.listFilters(item, outer), []*plan.Expr(nil)
	if item.kind != plan.JoinInner {
		filters, laterFilters = item.conditions, filters
	}
	outerRowCount := outer.rowCount
	if j.request.rowGoal > 0 && outer.isOrdered {
		outerRowCount = min(outerRowCount, max(j.request.rowGoal, 2))
	}
	startCount := outerRowCount * j.request.getStartCount()
	candidates := j.getInnerPath(item, filters, startCount > 1)
	inner := j.measureJoin(outer, candidates.streamed)
	scan, isScan := inner.node.(*plan.Scan)
	isRescan := isUncorrelatedScan(inner.node) && startCount > 1
	if item.needsOneMatch() && !isRescan {
		inner.runCost /= max(inner.estimate.matchCount, 1)
	}
	streamedCost := inner.estimateCost(request{}, startCount)
	if isRescan {
		streamedCost *= rescanPenalty
	} else if isScan && scan.IsCorrelated {
		streamedCost = roundTripCost + startCount*(measuredSeekCost+inner.runCost)
	}
	isBuffered := candidates.buffered.node != nil && (item.source.IsVolatile() || candidates.buffered.estimateCost(request{}, startCount) < streamedCost)
	if isBuffered {
		matchCount := inner.estimate.matchCount
		inner = candidates.buffered
		inner.estimate.matchCount = matchCount
	}
	result := j.tryOrderedInner(outer, item, filters, joinByNestedLoop(outer.path, inner, item))
	readsWholeTable := isBuffered && outer.rowCount < assumedTableRowCount ||
		outer.rowCount == assumedTableRowCount && j.followsForeignKey(inner.node)
	if j.hasMeasurements() {
		readsWholeTable = isBuffered
	}
	if (readsWholeTable || j.hasMeasurements()) && !j.request.isRestarted {
		result = j.tryRightHash(outer, item, filters, result, readsWholeTable)
	}
	result.addFilters(laterFilters)
	return result
}

// isUncorrelatedScan reports whether node reads the same rows of a table for each outer row, whichever of them its filters accept.
func isUncorrelatedScan(node plan.Node) bool {
	switch node := node.(type) {
	case *plan.Filter:
		return isUncorrelatedScan(node.Input)
	case *plan.Project:
		return isUncorrelatedScan(node.Input)
	case *plan.Scan:
		return !node.IsCorrelated
	}
	return false
}

// tryOrderedInner returns the join of a single outer row that takes the requested order from item, if that is cheaper
// than current.
func (j *joinPlanner) tryOrderedInner(outer partialJoin, item *joinItem, filters []*plan.Expr, current path) path {
	if outer.rowCount > 1 || outer.isOrdered || item.source.Kind != plan.SourceTable || item.kind != plan.JoinInner && item.kind != plan.JoinLeft ||
		len(j.request.order) == 0 || j.isSearchExhausted() {
		return current
	}
	orderColumns := plan.CollectAllColumns(plan.ListSortExprs(j.request.order))
	if slices.ContainsFunc(outer.remaining, func(other *joinItem) bool { return other != item && other.outputs.Intersects(orderColumns) }) {
		return current
	}
	r := j.request
	r.filters = filters
	inner := j.planInnerSource(item, r)
	result := joinByNestedLoop(outer.path, inner, item)
	result.isOrdered = true
	if !inner.isOrdered || result.estimateCost(j.request, 1) > current.estimateCost(j.request, 1) {
		return current
	}
	return result
}

func joinByNestedLoop(outer, inner path, item *joinItem) path {
	result := outer
	result.setupCost += inner.setupCost
	if scan, ok := inner.node.(*plan.Scan); ok && outer.rowCount > 1 && scan.IsCorrelated {
		result.node = &plan.LookupJoin{Kind: item.kind, Outer: outer.node, Inner: scan}
		result.startupCost += roundTripCost
		result.runCost += outer.rowCount * (batchedSeekCost + inner.runCost)
	} else {
		result.node = &plan.NestedLoop{Kind: item.kind, Outer: outer.node, Inner: inner.node}
		result.runCost += outer.rowCount * (inner.startupCost + inner.runCost)
	}
	switch item.kind {
	case plan.JoinSemi, plan.JoinAnti:
		result.rowCount = scaleRowCount(outer.rowCount, otherSelectivity)
	default:
		result.rowCount = scaleRowCount(max(outer.rowCount, 1), max(inner.rowCount, 1))
	}
	if matchCount := inner.estimate.matchCount; matchCount > 0 && item.kind != plan.JoinAnti {
		switch item.kind {
		case plan.JoinSemi:
			matchCount = min(matchCount, 1)
		case plan.JoinLeft:
			matchCount = max(matchCount, 1)
		}
		result.rowCount = max(outer.rowCount*matchCount, min(result.rowCount, 2))
	}
	result.estimate = scanEstimate{}
	return result
}

// followsForeignKey reports whether node finds the rows that reference the outer row. Under an unfiltered outer table
// those are all rows, which one scan reads far faster than the index does.
func (j *joinPlanner) followsForeignKey(node plan.Node) bool {
	scan, ok := node.(*plan.Scan)
	if !ok || len(scan.Matches) == 0 || scan.Index.ID == scan.Table.Primary.ID {
		return false
	}
	value := scan.Matches[0].Value.StripRelabeling()
	return value.Kind == plan.ExprColumn && slices.ContainsFunc(scan.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
		return key.Columns[0] == scan.Index.Keys[0].ColumnID && key.ReferencedTableOID == j.Registers[value.Column].TableOID
	})
}

// tryRightHash returns the join that buffers the outer rows instead of a whole table, if that is cheaper than current.
func (j *joinPlanner) tryRightHash(outer partialJoin, item *joinItem, filters []*plan.Expr, current path, readsWholeTable bool) path {
	kind, isSupported := map[plan.JoinKind]plan.JoinKind{plan.JoinInner: plan.JoinInner, plan.JoinLeft: plan.JoinRight}[item.kind]
	if !isSupported || item.source.Kind != plan.SourceTable || item.source.Table.Primary == nil || !j.canBufferOuter(outer, readsWholeTable) {
		return current
	}
	local, correlated := splitLocalFilters(item, filters)
	probe := j.planSource(item.source, request{filters: local})
	if !readsWholeTable {
		if !j.canReplaceLookups(probe) {
			return current
		}
		probe.startupCost += wholeTableCost
	}
	result := joinByRightHash(kind, outer.path, probe, correlated, outer.outputs)
	result.rowCount, result.isOrdered = current.rowCount, len(j.request.order) == 0
	// A subquery's order is not in the request, but its consumer may rely on it, as it can in PostgreSQL.
	if len(result.node.(*plan.HashRightJoin).Keys) == 0 || j.items[0].source.Kind != plan.SourceTable ||
		result.estimateCost(j.request, 1) >= current.estimateCost(j.request, 1) {
		return current
	}
	return result
}

func (j *joinPlanner) getInnerPath(item *joinItem, filters []*plan.Expr, isRestarted bool) innerPath {
	for _, cached := range item.innerPaths {
		if cached.isRestarted == isRestarted && slices.Equal(cached.filters, filters) {
			return cached
		}
	}
	r := request{filters: filters, isRestarted: isRestarted}
	result := innerPath{filters: filters, isRestarted: isRestarted}
	if item.isLateral || !j.isSearchExhausted() || item.source.Kind == plan.SourceTable {
		result.streamed = j.planInnerSource(item, r)
	}
	if !item.isLateral && (isRestarted || result.streamed.node == nil) {
		result.buffered = j.planBuffered(item, r, result.streamed, false)
	}
	if result.streamed.node == nil {
		result.streamed = result.buffered
	}
	item.innerPaths = append(item.innerPaths, result)
	return result
}

// planInnerSource is planSource for filters that may not read the source at all, or may be volatile.
func (j *joinPlanner) planInnerSource(item *joinItem, r request) path {
	var volatile []*plan.Expr
	volatile, r.filters = plan.Partition(r.filters, (*plan.Expr).IsVolatile)
	result := j.planSource(item.source, r)
	result.addFilters(volatile)
	return result
}

func splitLocalFilters(item *joinItem, filters []*plan.Expr) (local, correlated []*plan.Expr) {
	return plan.Partition(filters, func(filter *plan.Expr) bool {
		return filter.CollectColumns().IsSubsetOf(item.outputs) && !filter.IsVolatile()
	})
}

// planBuffered returns a plan that reads item once and then looks up each restart's rows in memory. It returns no
// plan if streamed is a lookup in an index, whose cost does not grow with the table, and the table's size is unknown.
func (j *joinPlanner) planBuffered(item *joinItem, r request, streamed path, isFirstItem bool) path {
	node := streamed.node
	if project, ok := node.(*plan.Project); ok && item.source.Kind == plan.SourceTable {
		node = project.Input
	}
	scan, isScan := node.(*plan.Scan)
	isLookup := isScan && scan.IsCorrelated
	if isLookup && !j.hasMeasurements() || streamed.node != nil && j.isSearchExhausted() &&
		item.source.Kind != plan.SourceTable && !item.source.IsVolatile() {
		return path{}
	}
	local, correlated := splitLocalFilters(item, r.filters)
	input := j.planSource(item.source, request{filters: local, order: r.order})
	if isLookup {
		if !j.canReplaceLookups(input) {
			return path{}
		}
		input.startupCost += wholeTableCost
	}
	lookup := &plan.HashLookup{Input: input.node, Dependencies: item.source.CollectOuterColumns().ToSlice(), IsFirstItem: isFirstItem}
	if len(lookup.Dependencies) > 0 && item.source.IsVolatile() {
		if j.startCounter == 0 {
			j.startCounter = j.NewRegister(plan.Column{})
		}
		lookup.Dependencies = append(lookup.Dependencies, j.startCounter)
	}
	var others []*plan.Expr
	lookup.Keys, lookup.Probes, others = splitEqualities(correlated, item.outputs)
	lookup.SkipsDuplicates = len(others) == 0 && item.needsOneMatch()
	input.addBlockingCost(bufferedRowCost)
	result := path{node: lookup, rowCount: input.rowCount, setupCost: input.setupCost + input.startupCost,
		isOrdered: input.isOrdered}
	for _, key := range lookup.Keys {
		result.rowCount = scaleRowCount(result.rowCount, estimateEqualitySelectivity(key.Type))
	}
	if matchCount := streamed.estimate.matchCount; matchCount > 0 && len(lookup.Keys) > 0 {
		result.rowCount = max(matchCount, min(result.rowCount, 2))
	}
	result.runCost = result.rowCount * memoryRowCost
	result.addFilters(others)
	return result
}
