package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// addSemiJoin turns [NOT] EXISTS or [NOT] IN into an item, so that its lookups are batched and it takes part in the choice
// of the join order. It reports whether condition has such a form.
func (j *joinPlanner) addSemiJoin(condition *plan.Expr) bool {
	kind := plan.JoinSemi
	if condition.Kind == plan.ExprNot {
		kind, condition = plan.JoinAnti, condition.Args[0]
	}
	if condition.Kind != plan.ExprSubquery {
		return false
	}
	query := condition.Subquery.Query
	if query.From == nil || query.IsVolatile || query.StartCounter != 0 || query.IsGrouped() || query.Offset != nil || len(query.SetFunctions) > 0 ||
		len(j.items) == binder.MaxJoinItemCount {
		return false
	}
	conditions := normalizeConditions(plan.SplitConjunction(query.Where))
	switch condition.Subquery.Kind {
	case plan.SubqueryExists:
		if !keepsFirstRow(query.Limit) || query.From.Kind != plan.SourceTable && !hasOnlyStoredTables(query.From) {
			return false
		}
	case plan.SubqueryAny:
		equalities := j.listMembershipEqualities(condition, kind, conditions)
		if equalities == nil {
			return false
		}
		conditions = append(conditions, equalities...)
	default:
		return false
	}
	j.addItem(query.From, kind, conditions)
	return true
}

// keepsFirstRow reports whether limit is nil or a positive constant.
func keepsFirstRow(limit *plan.Expr) bool {
	return limit == nil || limit.StripRelabeling().Kind == plan.ExprConstant && estimateCount(limit) > 0
}

func hasOnlyStoredTables(s *plan.Source) bool {
	isStored := true
	s.VisitLeaves(func(leaf *plan.Source) {
		isStored = isStored && leaf.Kind == plan.SourceTable && leaf.Table.Primary != nil
	})
	return isStored
}

// listMembershipEqualities returns the comparison of an IN subquery over the columns of its FROM clause, or nil if a join
// of the given kind cannot stand for it. filters are the terms of its WHERE clause.
func (j *joinPlanner) listMembershipEqualities(membership *plan.Expr, kind plan.JoinKind, filters []*plan.Expr) []*plan.Expr {
	query := membership.Subquery.Query
	_, operands := SplitSubqueryComparison(membership)
	// Without an alternative, a writer keeps the subquery as a key constraint of its scan, which then locks the rows as it reads them.
	if operands == nil || slices.ContainsFunc(operands, (*plan.Expr).IsVolatile) || (j.ModifiesData || j.LocksRows) && !j.hasOtherKeyMatch(operands) {
		return nil
	}
	if !hasOnlyStoredTables(query.From) || query.Limit != nil || len(query.DistinctOn) > 0 ||
		hasSubqueryReading(query.Where, query.From.CollectOutputs()) {
		return nil
	}
	// NOT IN is an anti join only if neither side can be NULL.
	if kind == plan.JoinAnti && slices.ContainsFunc(operands, j.mayBeNull) {
		return nil
	}
	for _, target := range query.Targets {
		column := target.Expr.StripRelabeling()
		if column.Kind != plan.ExprColumn || kind == plan.JoinAnti && !excludesNulls(query.From, column, filters) {
			return nil
		}
	}
	targetColumns := query.ListTargetColumns()
	return plan.SplitConjunction(membership.Args[0].Rewrite(func(node *plan.Expr) *plan.Expr {
		if position := slices.Index(targetColumns, node.Column); node.Kind == plan.ExprColumn && position >= 0 {
			return query.Targets[position].Expr
		}
		return nil
	}))
}

// hasOtherKeyMatch reports whether conditions without a subquery select the rows of the table of operands through an index.
func (j *joinPlanner) hasOtherKeyMatch(operands []*plan.Expr) bool {
	return slices.ContainsFunc(j.items, func(item *joinItem) bool {
		if !plan.CollectAllColumns(operands).Intersects(item.outputs) {
			return false
		}
		filters, _ := splitLocalFilters(item, j.conditions)
		filters = slices.DeleteFunc(filters, func(filter *plan.Expr) bool { return filter.ContainsKind(plan.ExprSubquery) })
		return j.hasIndexScan(item.source, filters, func(scan *plan.Scan) bool { return len(scan.Matches) > 0 })
	})
}

// hasSubqueryReading reports whether e, which may be nil, runs a subquery again for each value of columns.
func hasSubqueryReading(e *plan.Expr, columns plan.ColumnSet) bool {
	return e.Contains(func(node *plan.Expr) bool {
		return node.Kind == plan.ExprSubquery && plan.NewColumnSet(node.Subquery.Dependencies...).Intersects(columns)
	})
}

func (j *joinPlanner) mayBeNull(expr *plan.Expr) bool {
	return !slices.ContainsFunc(j.items, func(item *joinItem) bool {
		return item.kind == plan.JoinInner && excludesNulls(item.source, expr.StripRelabeling(), nil)
	})
}

// excludesNulls reports whether expr is a column that is never NULL in the rows of s that satisfy filters.
func excludesNulls(s *plan.Source, expr *plan.Expr, filters []*plan.Expr) bool {
	if expr.Kind != plan.ExprColumn || expr.Type.Family == types.FamilyRecord {
		return false
	}
	if position := slices.Index(s.Columns, expr.Column); position >= 0 && hasOnlyStoredTables(s) && s.Table.Columns[position].NotNull {
		return true
	}
	return slices.ContainsFunc(filters, func(filter *plan.Expr) bool { return filter.RejectsNulls(plan.NewColumnSet(expr.Column)) })
}

// convertToAntiJoin makes a left join an anti join if condition holds exactly for its rows without a match, and reports
// whether it has. An anti join sets the inner columns to NULL as well.
func (j *joinPlanner) convertToAntiJoin(condition *plan.Expr) bool {
	if condition.Kind != plan.ExprIsNull || condition.Negated {
		return false
	}
	column := condition.Args[0].StripRelabeling()
	for _, item := range j.items {
		if item.kind == plan.JoinLeft && item.outputs.Contains(column.Column) && excludesNulls(item.source, column, item.conditions) &&
			!item.source.IsVolatile() {
			item.kind = plan.JoinAnti
			return true
		}
	}
	return false
}

// startWithSemiJoin plans the rows of a semi-joined item with distinct join keys as the outermost input, to which the other
// items are joined. The result has no node unless the item is connected to them by equalities alone.
func (j *joinPlanner) startWithSemiJoin(item *joinItem) partialJoin {
	remaining, otherOutputs := j.listOtherItems(item)
	equalities, local := plan.Partition(item.conditions, func(condition *plan.Expr) bool { return condition.CollectColumns().Intersects(otherOutputs) })
	keys, _, others := splitEqualities(equalities, item.outputs)
	// As in tryRightHash, the consumer may rely on the order of a subquery in FROM.
	if len(keys) == 0 || len(others) > 0 || item.isLateral || !hasOnlyStoredTables(j.items[0].source) {
		return partialJoin{}
	}
	result := partialJoin{path: j.planFrom(item.source, request{filters: local, isRestarted: j.request.isRestarted}),
		outputs: item.outputs, remaining: remaining, filters: slices.Clip(j.filters), hasFilteredStart: len(local) > 0}
	for _, equality := range equalities {
		result.filters = append(result.filters, joinFilter{equality, equality.CollectColumns().Intersect(otherOutputs.Union(item.outputs))})
	}
	result.node, result.isOrdered = &plan.Distinct{Input: result.node, Keys: keys}, len(j.request.order) == 0
	result.runCost += result.rowCount * bufferedRowCost
	return result
}
