package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// guardLockedInputs adds to guardedSources the tables of the lateral locking inputs of query, if the statement can write one of their
// rows on behalf of an earlier one. Any other input of a join returns the rows of a PostgreSQL plan that reads it before the first write.
func (p *planner) guardLockedInputs(query *plan.Query) {
	if !p.LocksRows || query.From == nil {
		return
	}
	isJoin := query.From.Kind == plan.SourceJoin
	var updatedOID catalog.OID
	var target *plan.Source
	switch mutation := query.Mutation.(type) {
	case *plan.Modify:
		updatedOID = mutation.Target.Table.OID
		query.From.VisitLeaves(func(source *plan.Source) {
			if !mutation.IsMerge() && mutation.KeyColumn != 0 && source.KeyColumn == mutation.KeyColumn {
				target = source
			}
		})
	case *plan.Insert:
		if mutation.Conflict != nil && mutation.Conflict.Update != nil {
			updatedOID = mutation.Target.Table.OID
		}
	}
	canWriteAnyTable := isJoin && query.CanWrite
	if updatedOID == 0 && !canWriteAnyTable {
		return
	}
	visitLockedInputs(query.From, nil, map[*plan.Query]bool{}, func(source *plan.Source, lockingQuery *plan.Query) {
		isWritable := canWriteAnyTable || source.Table.OID == updatedOID
		// UPDATE and DELETE ignore a target row that is already written, which has the effect of a lock that skips it.
		if !isWritable || lockingQuery.OuterColumns.IsEmpty() || target != nil && p.isSameRow(query, source, target) {
			return
		}
		p.guardedSources[source] = true
		if target != nil {
			p.guardedTargets[target] = true
		}
	})
}

// visitLockedInputs calls visit for each table that a subquery of from locks, unless all its rows are read before the first
// write. lockingQuery is the innermost subquery with a locking clause that encloses from, or nil.
func visitLockedInputs(from *plan.Source, lockingQuery *plan.Query, isVisited map[*plan.Query]bool, visit func(*plan.Source, *plan.Query)) {
	from.VisitLeaves(func(source *plan.Source) {
		inner := source.Query
		if source.Kind == plan.SourceCommonTable {
			inner = source.CommonTable.Query
		}
		if lockingQuery != nil && source.Lock.Strength != plan.LockNone {
			visit(source, lockingQuery)
		}
		if inner == nil || inner.Mutation != nil || isVisited[inner] || (inner.IsGrouped() || inner.Distinct) && inner.OuterColumns.IsEmpty() {
			return
		}
		isVisited[inner] = true
		if inner.HasLockingClause {
			visitLockedInputs(inner.From, inner, isVisited, visit)
		} else {
			visitLockedInputs(inner.From, lockingQuery, isVisited, visit)
		}
	})
}

// findDeferredTarget returns the item in guardedTargets, or nil. A lateral item that follows it would run again for each of its rows, and so
// reach those that the statement has written. A target with a filter that no lateral item repeats stays early, which limits the locks.
func (j *joinPlanner) findDeferredTarget() *joinItem {
	index := slices.IndexFunc(j.items, func(item *joinItem) bool { return j.guardedTargets[item.source] })
	if index < 0 || !slices.ContainsFunc(j.items, func(item *joinItem) bool { return item.isLateral }) {
		return nil
	}
	target := j.items[index]
	for _, filter := range j.listFilters(target, partialJoin{filters: j.filters}) {
		if !slices.ContainsFunc(j.items, func(item *joinItem) bool {
			return item.isLateral && j.repeatsFilter(item.source.Query, target.source, filter)
		}) {
			return nil
		}
	}
	return target
}

// repeatsFilter reports whether query, which may be nil, reads only the table of target, and applies the operator of filter to the same columns.
// Its constants must be equal or imply filter, unless one has a parameter, whose value is unknown.
func (p *planner) repeatsFilter(query *plan.Query, target *plan.Source, filter *plan.Expr) bool {
	if query == nil || query.From == nil || query.From.Kind != plan.SourceTable || query.From.Table.OID != target.Table.OID {
		return false
	}
	var columns plan.ColumnSet
	for id := range filter.CollectColumns().IterateIDs() {
		if position := slices.Index(target.Columns, id); position >= 0 {
			id = query.From.Columns[position]
		}
		columns.Add(id)
	}
	inputFilter := filter.Rewrite(func(node *plan.Expr) *plan.Expr {
		if position := slices.Index(target.Columns, node.Column); node.Kind == plan.ExprColumn && position >= 0 {
			return p.NewColumnExpr(query.From.Columns[position])
		}
		return nil
	})
	return slices.ContainsFunc(normalizeConditions(plan.SplitConjunction(query.Where)), func(condition *plan.Expr) bool {
		compared := condition.CollectColumns()
		return condition.Kind == filter.Kind && condition.Name == filter.Name && compared.IsSubsetOf(columns) && columns.IsSubsetOf(compared) &&
			(condition.ContainsKind(plan.ExprParameter) || filter.ContainsKind(plan.ExprParameter) || plan.EqualExprs(listConstants(condition), listConstants(filter)) ||
				p.IsImplied(condition, inputFilter))
	})
}

func listConstants(expr *plan.Expr) (constants []*plan.Expr) {
	expr.Contains(func(node *plan.Expr) bool {
		if node.Kind == plan.ExprConstant {
			constants = append(constants, node)
		}
		return false
	})
	return constants
}

// defersTarget reports whether start has at most one row of deferredTarget.
func (j *joinPlanner) defersTarget(start partialJoin) bool {
	return j.deferredTarget == nil || start.rowCount <= 1 || slices.Contains(start.remaining, j.deferredTarget)
}
