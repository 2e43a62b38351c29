package planner

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// deferredFilter holds volatile conditions, and the register that numbers the rows for which they run.
type deferredFilter struct {
	conditions []*plan.Expr
	rowNumber  plan.ColumnID
	// isReordered is set once a plan.HashRightJoin has buffered the numbered rows.
	isReordered bool
}

// listVolatileFilters is listFilters for volatileFilters.
func (j *joinPlanner) listVolatileFilters(item *joinItem, outerOutputs plan.ColumnSet) []*plan.Expr {
	return j.listFilters(item, partialJoin{outputs: outerOutputs, filters: j.volatileFilters})
}

// placeVolatileFilters adds conditions, whose items have just been joined, to partial. They run at most once for each of its rows,
// and only after the inner joins that follow, so that no join order calls them for a row that those joins discard.
func (j *joinPlanner) placeVolatileFilters(partial partialJoin, conditions []*plan.Expr) partialJoin {
	if _, isRightHash := partial.node.(*plan.HashRightJoin); isRightHash {
		partial.deferredFilters = slices.Clone(partial.deferredFilters)
		for i := range partial.deferredFilters {
			partial.deferredFilters[i].isReordered = true
		}
	}
	switch {
	case len(conditions)+len(partial.deferredFilters) == 0:
	case !j.precedesInnerJoin(partial):
		for _, filter := range partial.deferredFilters {
			partial.addFilters(filter.conditions)
			node := partial.node.(*plan.Filter)
			node.RowNumber, node.IsReordered = filter.rowNumber, filter.isReordered
		}
		partial.deferredFilters = nil
		partial.addFilters(conditions)
	case len(conditions) > 0:
		filter := deferredFilter{conditions: conditions, rowNumber: j.NewRegister(plan.Column{})}
		partial.node = &plan.Project{Input: partial.node, RowNumber: filter.rowNumber}
		partial.deferredFilters = append(slices.Clip(partial.deferredFilters), filter)
	}
	return partial
}

// precedesInnerJoin reports whether an inner or semi join with a condition can follow partial before any outer or lateral one.
func (j *joinPlanner) precedesInnerJoin(partial partialJoin) bool {
	return slices.ContainsFunc(partial.remaining, func(item *joinItem) bool {
		return item.kind != plan.JoinAnti && item.required.IsSubsetOf(partial.outputs) && j.rankItem(item, partial) == 0
	})
}

// canBufferOuter reports whether a join may read all rows of outer before it yields the first. Stateful calls run ahead only where
// the alternative is to buffer a whole measured table, and no write, run-time parameter or row limit of the statement depends on them.
func (j *joinPlanner) canBufferOuter(outer partialJoin, readsWholeTable bool) bool {
	return !j.HasStatefulCalls || plan.GetPlanVolatility(outer.node) != builtins.Volatile ||
		readsWholeTable && j.hasMeasurements() && !j.ModifiesData && !j.LocksRows && !j.ChangesStableValues && j.request.rowGoal == 0
}

// dropRepeatingStarts removes each start that is neither selective nor smaller than a start with a volatile filter. As an inner
// input, that item would repeat its filter for each outer row, where PostgreSQL's hash join does not.
func (j *joinPlanner) dropRepeatingStarts(starts []partialJoin) []partialJoin {
	hasVolatileFilter := func(start partialJoin) bool {
		return slices.ContainsFunc(j.volatileFilters, func(filter joinFilter) bool { return filter.columns.IsSubsetOf(start.outputs) })
	}
	minRowCount := math.Inf(1)
	for _, start := range starts {
		if hasVolatileFilter(start) {
			minRowCount = min(minRowCount, start.rowCount)
		}
	}
	return slices.DeleteFunc(starts, func(start partialJoin) bool {
		return start.rowCount >= minRowCount && !hasVolatileFilter(start) && !j.isSelective(start)
	})
}
