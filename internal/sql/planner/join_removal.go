package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// removeUnusedJoins returns the FROM clause of query without the left joins that have at most one match, and whose columns
// neither the query nor filters read. ORMs count the rows of a page with all of its joins.
func (p *planner) removeUnusedJoins(query *plan.Query, filters []*plan.Expr) *plan.Source {
	if query.From == nil || query.From.Kind != plan.SourceJoin || query.IsVolatile || query.Mutation != nil || len(query.Windows)+len(query.SetFunctions) > 0 {
		return query.From
	}
	aggregate := (&plan.Aggregate{Calls: query.Aggregates}).GetStructure()
	used := plan.CollectAllColumns(slices.Concat(filters, query.GroupBy, aggregate.Expressions, plan.SplitConjunction(query.Having),
		query.ListTargetExprs(), query.DistinctOn, plan.ListSortExprs(query.OrderBy)))
	used.Add(query.CarriedColumns...)
	return p.removeJoinsBelow(query.From, used)
}

func (p *planner) removeJoinsBelow(source *plan.Source, used plan.ColumnSet) *plan.Source {
	if source.Kind != plan.SourceJoin {
		return source
	}
	hasOneMatch := func(scan *plan.Scan) bool { return scan.IsPointLookup() && !scan.HasArrayMatch() }
	if right := source.Right; source.JoinKind == plan.JoinLeft && right.Lock.Strength == plan.LockNone && !used.Intersects(right.CollectOutputs()) &&
		p.hasIndexScan(right, normalizeConditions(plan.SplitConjunction(source.Condition)), hasOneMatch) {
		return p.removeJoinsBelow(source.Left, used)
	}
	used = used.Union(source.Condition.CollectColumns())
	reduced := *source
	reduced.Left = p.removeJoinsBelow(source.Left, used.Union(source.Right.CollectOuterColumns()))
	reduced.Right = p.removeJoinsBelow(source.Right, used)
	return &reduced
}
