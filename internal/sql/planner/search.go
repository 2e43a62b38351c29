package planner

import (
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/inverted"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// planSearch returns the plan that reads a table through its inverted indexes, or else best, the best plan without them.
func (p *planner) planSearch(source *plan.Source, r request, best path) path {
	other, isScan := best.node.(*plan.Scan)
	if best.rowCount <= 1 || isScan && (other.IsCorrelated || other.IsPointLookup()) {
		return best
	}
	search := p.matchSearch(source, r.filters)
	if search == nil {
		return best
	}
	rowCount := min(best.rowCount, assumedTableRowCount*equalitySelectivity)
	result := path{node: search, rowCount: rowCount, startupCost: roundTripCost, runCost: rowCount * followedRowCost}
	candidateCount, isMeasured := p.measureSearch(search)
	if isMeasured {
		result.rowCount, result.runCost = max(min(candidateCount, best.rowCount), 2), candidateCount*measuredFollowedRowCost
	}
	primary := &indexMatcher{planner: p, scan: search.Rows, index: p.getIndexes(source)[0], outputs: source.CollectOutputs()}
	result.isOrdered = primary.providesOrder(source, r, false)
	needsSort := best.isOrdered && !result.isOrdered
	if isScan && !other.HasKeyConstraints() && (!needsSort || r.rowGoal == 0) {
		return result
	}
	choice := &plan.SearchChoice{Search: search, Input: search, Fallback: best.node}
	if needsSort {
		choice.Input = &plan.Sort{Input: search, Keys: r.order}
	}
	if isMeasured && best.estimateCost(r, 1) < result.estimateCost(r, 1) {
		result = best
	}
	result.node, result.isOrdered = choice, best.isOrdered
	return result
}

// measureSearch returns the number of a search's candidates, if a probe has estimated it. That matters only to the order
// of a join, because a search chooses its own strategy during the execution.
func (p *planner) measureSearch(search *plan.SearchScan) (candidateCount float64, isKnown bool) {
	table := search.Rows.Table
	canProbe := len(p.Tables) > 1 && !catalog.IsTemporary(table.OID)
	search.Condition.VisitComparisons(func(comparison *plan.SearchCondition) {
		canProbe = canProbe && canEvaluateInProbe(comparison.Operand, nil)
	})
	if !canProbe {
		return 0, false
	}
	count, isKnown := p.addProbe(plan.Probe{Kind: plan.ProbeSearch, Search: search.Condition, Scan: &plan.Scan{Table: table, Index: table.Primary, Conditions: search.Conditions}})
	return min(estimateEntryCount(count, unfinishedSpanFactor), p.estimateTableSize(table.OID)), isKnown
}

// searchMatcher finds the filters of a table that its inverted indexes can evaluate.
type searchMatcher struct {
	indexes        []*boundIndex
	outputs        plan.ColumnSet
	hasCostlyCheck bool
}

// matchSearch returns nil if no inverted index serves any of filters.
func (p *planner) matchSearch(source *plan.Source, filters []*plan.Expr) *plan.SearchScan {
	m := searchMatcher{outputs: source.CollectOutputs()}
	for _, index := range p.getIndexes(source) {
		if index.index.IsInverted() && index.isImpliedBy(filters) {
			m.indexes = append(m.indexes, index)
		}
	}
	if m.indexes == nil {
		return nil
	}
	search := &plan.SearchScan{Condition: &plan.SearchCondition{}}
	var remaining []*plan.Expr
	for _, filter := range filters {
		p.Step(binder.StepsPerExpr * len(m.indexes))
		condition, isEquivalent := m.match(filter)
		if condition != nil {
			search.Condition.Args, search.Conditions = append(search.Condition.Args, condition), append(search.Conditions, filter)
		}
		if !isEquivalent {
			remaining = append(remaining, filter)
		}
	}
	if search.Conditions == nil {
		return nil
	}
	newScan := func(filters []*plan.Expr) *plan.Scan {
		return &plan.Scan{Table: source.Table, Alias: source.Alias, Index: source.Table.Primary, Columns: source.Columns,
			KeyColumn: source.KeyColumn, ValueColumn: source.ValueColumn, Filter: newFilterCondition(filters)}
	}
	search.Rows, search.ExactRows, search.HasCostlyCheck = newScan(filters), newScan(remaining), m.hasCostlyCheck
	return search
}

// match returns a consequence of filter or nil, and whether it is equivalent to filter.
func (m *searchMatcher) match(filter *plan.Expr) (_ *plan.SearchCondition, isEquivalent bool) {
	if filter.Kind != plan.ExprAnd && filter.Kind != plan.ExprOr {
		comparison := m.matchComparison(filter)
		return comparison, comparison != nil
	}
	result := &plan.SearchCondition{IsDisjunction: filter.Kind == plan.ExprOr}
	isEquivalent = true
	for _, term := range filter.Args {
		arg, isArgEquivalent := m.match(term)
		isEquivalent = isEquivalent && isArgEquivalent
		if arg != nil {
			result.Args = append(result.Args, arg)
		} else if result.IsDisjunction {
			return nil, false
		}
	}
	if result.Args == nil {
		return nil, false
	}
	return result, isEquivalent
}

// commutedOperators maps an operator to the one that has the same result with its operands swapped.
var commutedOperators = map[string]string{
	"@>": "<@", "<@": "@>", "&&": "&&", "=": "=", "@@": "@@", "@@@": "@@@", "%": "%", "<%": "%>", "<<%": "%>>",
}

func (m *searchMatcher) matchComparison(filter *plan.Expr) *plan.SearchCondition {
	isAny := filter.Kind == plan.ExprAny
	if filter.Kind != plan.ExprOperator && !isAny || len(filter.Args) != 2 {
		return nil
	}
	for side, operator := range []string{filter.Name, commutedOperators[filter.Name]} {
		subject, operand := filter.Args[side], filter.Args[1-side]
		operandType := operand.Type
		if isAny {
			operandType = operandType.Element
		}
		if isAny && side > 0 || operandType == nil || operand.CollectColumns().Intersects(m.outputs) || operand.IsVolatile() {
			continue
		}
		for _, index := range m.indexes {
			for position, key := range index.keys {
				if !subject.StripRelabeling().Equal(key.StripRelabeling()) {
					continue
				}
				if column := inverted.NewColumn(index.index, position); column.Supports(operator, operandType) {
					m.hasCostlyCheck = m.hasCostlyCheck || key.Kind != plan.ExprColumn
					return &plan.SearchCondition{Index: index.index, Column: column, Operator: operator, Operand: operand, IsAny: isAny}
				}
			}
		}
	}
	return nil
}
