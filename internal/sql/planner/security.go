package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// planSource returns a plan for one FROM item that applies the filters of r. Every filter and join condition reaches a
// source through this function, so it alone enforces security levels: a filter that is not leakproof runs only on rows that
// have passed all lower levels. The levels are the query of a barrier view, each of source.SecurityConditions, and r.filters.
func (p *planner) planSource(source *plan.Source, r request) path {
	if !source.IsSecurityBarrier && len(source.SecurityConditions) == 0 {
		return p.planSourceRows(source, r)
	}
	p.hasSecurityLevels = true
	var levels [][]*plan.Expr
	if source.IsSecurityBarrier {
		levels = append(levels, nil)
	}
	for _, condition := range source.SecurityConditions {
		levels = append(levels, normalizeConditions(plan.SplitConjunction(condition)))
	}
	levels = append(levels, r.filters)
	r.filters, levels = levels[0], levels[1:]
	for index, filters := range levels {
		var leakproof []*plan.Expr
		leakproof, levels[index] = plan.Partition(filters, (*plan.Expr).IsLeakproof)
		r.filters = slices.Concat(r.filters, leakproof)
	}
	result := p.planSourceRows(source, r)
	for _, filters := range levels {
		if len(filters) > 0 {
			// A separate operator, because the terms of one condition are reordered by cost.
			result.node = &plan.Filter{Input: result.node, Condition: newFilterCondition(filters)}
			result.rowCount = applySelectivity(result.rowCount, filters)
		}
	}
	return result
}
