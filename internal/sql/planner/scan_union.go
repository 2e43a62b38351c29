package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxUnionBranchCount bounds the branches of a condition that may each get a scan.
const maxUnionBranchCount = 8

// listUnionBranches returns the branches of filter if it is an OR that planScanUnion accepts. One may have a subquery. It
// comes last, because each scan repeats the earlier branches.
func listUnionBranches(source *plan.Source, filter *plan.Expr) []*plan.Expr {
	if filter.Kind != plan.ExprOr || len(filter.Args) > maxUnionBranchCount || hasSubqueryReading(filter, source.CollectOutputs()) {
		return nil
	}
	subqueries, others := plan.Partition(filter.Args, func(branch *plan.Expr) bool { return branch.ContainsKind(plan.ExprSubquery) })
	if len(subqueries) > 1 {
		return nil
	}
	return append(others, subqueries...)
}

// listArrayBranches returns one equality for each element if filter is a short IN list.
func listArrayBranches(filter *plan.Expr) (branches []*plan.Expr) {
	if filter.Kind != plan.ExprAny || filter.Call.Function.Comparison != builtins.Equal || getMaxLength(filter.Args[1]) > maxUnionBranchCount ||
		filter.ContainsKind(plan.ExprSubquery) {
		return nil
	}
	addBranch := func(element *plan.Expr) {
		branches = append(branches, &plan.Expr{Kind: plan.ExprOperator, Type: types.Bool, Name: filter.Name, Call: filter.Call,
			Args: []*plan.Expr{filter.Args[0], element}})
	}
	array := filter.Args[1]
	for _, element := range array.Args {
		addBranch(element)
	}
	if array.Kind == plan.ExprConstant {
		for _, element := range array.Value.GetArray().Elements {
			addBranch(plan.NewConstant(element, array.Type.Element))
		}
	}
	return branches
}

// listNullBranches separates the NULL values of a column, which an order may put at the other end than its index does.
func listNullBranches(key *plan.Expr) []*plan.Expr {
	if key.StripRelabeling().Kind != plan.ExprColumn || key.Type.Family == types.FamilyRecord {
		return nil
	}
	isNotNull := plan.NewBoolean(plan.ExprIsNull, key)
	isNotNull.Negated = true
	return []*plan.Expr{isNotNull, plan.NewBoolean(plan.ExprIsNull, key)}
}

// planOrderedUnion is planScanUnion if the first of branches makes an index yield the order of rest.
func (p *planner) planOrderedUnion(source *plan.Source, branches []*plan.Expr, rest request) path {
	if len(branches) == 0 || p.isSearchExhausted() {
		return path{}
	}
	narrowed := rest
	narrowed.filters = slices.Concat(branches[:1], rest.filters)
	p.countAttempt(narrowed)
	for _, index := range p.listUsableIndexes(source, narrowed.filters) {
		candidate := p.planIndexScan(source, index, narrowed)
		if candidate.isOrdered && !getScan(candidate).IsPointLookup() && !p.planIndexScan(source, index, rest).isOrdered {
			return p.planScanUnion(source, branches, rest)
		}
	}
	return path{}
}

// planOptionalFilter plans a filter such as "$1 IS NULL OR column = $1" as a choice, on execution, between a plan
// without the filter and a scan by the column. It returns no plan unless that scan is far cheaper than current.
func (p *planner) planOptionalFilter(source *plan.Source, filter *plan.Expr, rest request, current path) path {
	outputs := source.CollectOutputs()
	conditions, switches := plan.Partition(filter.Args, func(branch *plan.Expr) bool { return branch.CollectColumns().Intersects(outputs) })
	if len(conditions) != 1 || len(switches) == 0 || filter.ContainsKind(plan.ExprSubquery) {
		return path{}
	}
	isDisabled := plan.NewBoolean(plan.ExprOr, switches...)
	// If a trigger changes isDisabled, both plans can yield a row, which only the target of a write tolerates.
	if (p.ChangesStableValues || p.CanChangeSettings && source.KeyColumn == 0) && isDisabled.GetVolatility() != builtins.Immutable {
		return path{}
	}
	narrowed := rest
	narrowed.filters = slices.Concat(normalizeConditions(conditions), rest.filters)
	p.countAttempt(narrowed)
	filtered := p.planSearch(source, narrowed, p.planBestScan(source, narrowed))
	if filtered.estimateCost(rest, 1) > current.estimateCost(rest, 1)/2 {
		return path{}
	}
	result := p.planTable(source, rest)
	result.addOneTimeFilters([]*plan.Expr{isDisabled})
	if !filtered.isOrdered && result.isOrdered {
		filtered.node, filtered.isOrdered = &plan.Sort{Input: filtered.node, Keys: rest.order}, true
	}
	filtered.addOneTimeFilters([]*plan.Expr{newIsNotTrue(isDisabled)})
	result.node = &plan.SetOperation{Operator: plan.Union, All: true, Inputs: [2]plan.Node{result.node, filtered.node}}
	result.rowCount = max(result.rowCount, filtered.rowCount)
	return result
}

func newIsNotTrue(condition *plan.Expr) *plan.Expr {
	return &plan.Expr{Kind: plan.ExprBooleanTest, Type: types.Bool, Args: []*plan.Expr{condition}, Value: types.NewBool(true), Negated: true}
}

// planScanUnion returns one scan per branch of an OR, each without the rows of the earlier ones. It returns no plan
// unless an index narrows the rows of every branch, or if one search serves all of them.
func (p *planner) planScanUnion(source *plan.Source, branches []*plan.Expr, rest request) path {
	if p.matchSearch(source, []*plan.Expr{plan.NewBoolean(plan.ExprOr, branches...)}) != nil {
		return path{}
	}
	var result path
	for _, branch := range branches {
		r, terms := rest, normalizeConditions([]*plan.Expr{branch})
		r.filters = slices.Concat(terms, rest.filters)
		p.countAttempt(r)
		scan := p.planBestScan(source, r)
		if p.matchSearch(source, terms) != nil {
			scan = p.planSearch(source, r, scan)
		} else if !getScan(scan).HasKeyConstraints() {
			return path{}
		}
		switch {
		case result.node == nil:
			result = scan
		case len(r.order) > 0:
			result = mergePaths(result, scan, r.order)
		default:
			result = appendPaths(result, scan)
		}
		rest.filters = append(slices.Clip(rest.filters), newIsNotTrue(branch))
	}
	return result
}
