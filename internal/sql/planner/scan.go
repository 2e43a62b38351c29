package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// boundIndex is an index whose keys and predicate are expressed over the registers of one source.
type boundIndex struct {
	// index is the definition. A non-unique one is extended by the primary key, as its entries are.
	index     *catalog.Index
	keys      []*plan.Expr
	predicate []*plan.Expr
}

// isImpliedBy reports whether the index covers every row that satisfies filters.
func (x *boundIndex) isImpliedBy(filters []*plan.Expr) bool {
	return !slices.ContainsFunc(x.predicate, func(term *plan.Expr) bool { return !implies(filters, term) })
}

func (p *planner) getIndexes(source *plan.Source) []*boundIndex {
	if indexes, ok := p.indexes[source]; ok {
		return indexes
	}
	table := source.Table
	columns := p.NewColumnExprs(source.Columns)
	var indexes []*boundIndex
	for _, index := range slices.Concat([]*catalog.Index{table.Primary}, table.Indexes) {
		if !index.IsStored() || index.IsInvalid {
			continue
		}
		if !index.Unique && index != table.Primary && !index.IsInverted() {
			extended := *index
			extended.Keys = slices.Concat(index.Keys, table.Primary.Keys)
			index = &extended
		}
		bound := &boundIndex{index: index}
		for _, key := range index.Keys {
			if key.ColumnID == 0 {
				bound.keys = append(bound.keys, p.BindIndexExpr(key.Expression, table, columns))
			} else {
				bound.keys = append(bound.keys, columns[table.FindColumnByID(key.ColumnID)])
			}
		}
		if index.Predicate != "" {
			bound.predicate = normalizeConditions(plan.SplitConjunction(p.BindIndexExpr(index.Predicate, table, columns)))
		}
		indexes = append(indexes, bound)
	}
	p.indexes[source] = indexes
	return indexes
}

// planTable returns the cheapest way to read a stored table. A volatile filter runs above that, once for each row, because a choice
// between scans copies, splits and hoists its filters.
func (p *planner) planTable(source *plan.Source, r request) path {
	var volatile []*plan.Expr
	volatile, r.filters = plan.Partition(r.filters, (*plan.Expr).IsVolatile)
	result := p.chooseScans(source, r)
	result.addFilters(volatile)
	return result
}

// chooseScans is planTable for filters that are not volatile.
func (p *planner) chooseScans(source *plan.Source, r request) path {
	if source.Table.Unpopulated && !p.Options.IsValidation {
		p.Fail(sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `materialized view "%s" has not been populated`,
			source.Table.Name).WithHint("Use the REFRESH MATERIALIZED VIEW command."))
	}
	best := p.planBestScan(source, r)
	considerUnion := func(union path) {
		if union.node != nil && union.estimateCost(r, 1) < best.estimateCost(r, 1) {
			best = union
		}
	}
	for i, filter := range r.filters {
		if filter.Kind != plan.ExprOr && (filter.Kind != plan.ExprAny || !r.needsFirstRows()) || p.isSearchExhausted() {
			continue
		}
		rest := r
		rest.filters = slices.Delete(slices.Clone(r.filters), i, i+1)
		considerUnion(p.planOrderedUnion(source, listArrayBranches(filter), rest))
		branches := listUnionBranches(source, filter)
		if branches == nil {
			continue
		}
		if choice := p.planOptionalFilter(source, filter, rest, best); choice.node != nil {
			return choice
		}
		union := p.planScanUnion(source, branches, request{filters: rest.filters})
		union.isOrdered = len(r.order) == 0
		considerUnion(union)
		if union.node != nil && r.needsFirstRows() {
			considerUnion(p.planScanUnion(source, branches, rest))
		}
	}
	if r.needsFirstRows() && !best.isOrdered {
		considerUnion(p.planOrderedUnion(source, listNullBranches(r.order[0].Expr), r))
	}
	return p.planSearch(source, r, best)
}

// listUsableIndexes returns the B-tree indexes of source that have every row which satisfies filters.
func (p *planner) listUsableIndexes(source *plan.Source, filters []*plan.Expr) []*boundIndex {
	return slices.DeleteFunc(slices.Clone(p.getIndexes(source)), func(index *boundIndex) bool { return index.index.IsInverted() || !index.isImpliedBy(filters) })
}

// hasIndexScan reports whether source is a stored table with a scan for filters that isAccepted.
func (p *planner) hasIndexScan(source *plan.Source, filters []*plan.Expr, isAccepted func(*plan.Scan) bool) bool {
	if source.Kind != plan.SourceTable || source.Table.Primary == nil || p.isSearchExhausted() {
		return false
	}
	r := request{filters: filters}
	p.countAttempt(r)
	return slices.ContainsFunc(p.listUsableIndexes(source, filters), func(index *boundIndex) bool { return isAccepted(getScan(p.planIndexScan(source, index, r))) })
}

func (p *planner) planBestScan(source *plan.Source, r request) path {
	var best path
	rowCount := applySelectivity(assumedTableRowCount, r.filters)
	var candidates []path
	for _, index := range p.listUsableIndexes(source, r.filters) {
		candidate := p.planIndexScan(source, index, r)
		rowCount = min(rowCount, candidate.rowCount)
		candidates = append(candidates, candidate)
	}
	isMeasured := p.measureScans(source, candidates, r)
	for _, candidate := range candidates {
		if !isMeasured {
			candidate.rowCount = rowCount
			candidate.isOrdered = candidate.isOrdered || rowCount <= 1
		}
		if best.node == nil || candidate.estimateCost(r, 1) < best.estimateCost(r, 1) {
			best = candidate
		}
	}
	return best
}

func (p *planner) planIndexScan(source *plan.Source, index *boundIndex, r request) path {
	scan := &plan.Scan{Table: source.Table, Alias: source.Alias, Index: index.index, Columns: source.Columns,
		KeyColumn: source.KeyColumn, ValueColumn: source.ValueColumn}
	m := &indexMatcher{planner: p, scan: scan, index: index, outputs: source.CollectOutputs(), filters: r.filters,
		entryCount: assumedTableRowCount}
	if len(index.predicate) > 0 {
		m.entryCount *= lowCardinalitySelectivity
	}
	m.matchKeys()
	scan.Filter = newFilterCondition(m.filters)
	scan.IsCorrelated = !plan.CollectAllColumns(scan.Conditions).IsSubsetOf(m.outputs)

	rowCost := followedRowCost
	if index.index == source.Table.Primary {
		rowCost = scannedRowCost
	}
	result := path{node: scan, rowCount: applySelectivity(m.entryCount, m.filters), startupCost: roundTripCost,
		runCost: m.entryCount * rowCost}
	// Among indexes that seem equally selective, prefer the one that leaves fewer conditions to check.
	result.runCost += m.entryCount * memoryRowCost * float64(len(m.filters)) / float64(len(r.filters)+1)
	for _, isReverse := range []bool{false, true} {
		if result.isOrdered = m.providesOrder(source, r, isReverse); result.isOrdered {
			scan.Reverse, scan.IsOrdered = isReverse, len(r.order) > 0
			break
		}
	}
	return result
}

// providesOrder reports whether the scan, in the given direction, yields the rows in the order of r.
func (m *indexMatcher) providesOrder(source *plan.Source, r request, isReverse bool) bool {
	constants, _, _ := splitEqualities(r.filters, m.outputs)
	isConstant := func(expr *plan.Expr) bool {
		return slices.ContainsFunc(constants, func(constant *plan.Expr) bool { return isSameKey(constant, expr) })
	}
	position, hasNullKey := 0, false
	for _, key := range r.order {
		if isConstant(key.Expr) || !key.Expr.CollectColumns().Intersects(m.outputs) {
			continue
		}
		for ; position < len(m.index.keys) && !isSameKey(m.index.keys[position], key.Expr); position++ {
			isFixed := position < len(m.scan.Matches) && !m.scan.Matches[position].IsArray
			if !isFixed && !isConstant(m.index.keys[position]) {
				return false
			}
			hasNullKey = hasNullKey || m.isNullable(source, position)
		}
		if position == len(m.index.keys) {
			// The preceding keys identify the row, so the later ones do not matter.
			return position > 0 && (m.index.index.Unique && !hasNullKey || !m.index.index.Unique && source.Table.HasPrimaryKey())
		}
		definition, isNullable := m.index.index.Keys[position], m.isNullable(source, position)
		isAlwaysNull := position < len(m.scan.Matches) && m.scan.Matches[position].MatchesNull
		if !isAlwaysNull && (!m.index.keys[position].Type.HasOrderedKey() || (definition.Descending != isReverse) != key.Descending ||
			definition.Order != key.Expr.Type.GetTextOrder(m.DefaultOrder) || isNullable && (definition.NullsFirst != isReverse) != key.NullsFirst) {
			return false
		}
		hasNullKey = hasNullKey || isNullable
		position++
	}
	return true
}

// isNullable reports whether the scan can reach entries whose key column at position is NULL.
func (m *indexMatcher) isNullable(source *plan.Source, position int) bool {
	scan := m.scan
	if position < len(scan.Matches) {
		return scan.Matches[position].MatchesNull
	}
	if position == len(scan.Matches) && (scan.Lower != nil || scan.Upper != nil) {
		return false
	}
	column := source.Table.GetColumn(scan.Index.Keys[position].ColumnID)
	return column == nil || !column.NotNull
}
