package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// finishNode completes a chosen plan, from the root down: it drops the columns that nothing reads, tells each
// buffering operator which registers to keep, and plans the subqueries and common tables.
//
// needed holds the registers that are read above node, and receives those that node reads.
func (p *planner) finishNode(node plan.Node, needed *plan.ColumnSet) {
	p.Step(binder.StepsPerExpr)
	p.addToShape(node)
	pruneNode(node, *needed)
	description := node.GetStructure()
	// A Sort and a HashLookup evaluate their own expressions on live rows, so they need not keep those inputs.
	switch n := node.(type) {
	case *plan.Sort:
		n.Columns = listNeededOutputs(n.Input, *needed)
	case *plan.HashLookup:
		n.Columns = listNeededOutputs(n.Input, *needed)
	case *plan.NestedLoop:
		n.InnerColumns = listNeededOutputs(n.Inner, *needed)
	case *plan.SearchScan:
		n.Finish(*needed)
	}
	needed.Add(description.Reads...)
	for _, expr := range description.Expressions {
		p.finishExpr(expr)
		needed.AddSet(expr.CollectColumns())
	}
	switch n := node.(type) {
	case *plan.Scan:
		n.KeepColumns(*needed)
		n.KeyLayout = n.FindKeyLayout()
	case *plan.SystemScan:
		n.Columns = plan.MaskColumns(n.Columns, *needed)
	case *plan.CommonTableScan:
		p.finishCommonTable(n.Table)
	case *plan.Window:
		n.Columns = listNeededOutputs(n.Input, *needed)
	case *plan.LockRows:
		n.Columns = listNeededOutputs(n.Input, *needed)
	case *plan.HashRightJoin:
		n.BuildColumns, n.ProbeColumns = listNeededOutputs(n.Build, *needed), listNeededOutputs(n.Probe, *needed)
	case *plan.LookupJoin:
		p.finishNode(n.Inner, needed)
		n.OuterColumns = listNeededOutputs(n.Outer, *needed)
	case *plan.NestedLoop:
		p.finishNode(n.Inner, needed)
		if _, isHashed := n.Inner.(*plan.HashLookup); isHashed {
			n.OuterColumns = listNeededOutputs(n.Outer, *needed)
		}
	case *plan.Lookahead:
		n.Columns = listNeededOutputs(n.Input, *needed)
	case *plan.Modify:
		p.addWriteLookahead(n)
	}
	addPrefetchHints(node)
	addLookahead(node)
	inputs := node.GetStructure().Inputs
	switch node.(type) {
	case *plan.LookupJoin, *plan.NestedLoop:
		inputs = inputs[:1]
	}
	for _, input := range slices.Backward(inputs) {
		p.finishNode(input, needed)
	}
	if aggregate, isAggregate := node.(*plan.Aggregate); isAggregate {
		aggregate.IsParallelizable = isParallelizable(aggregate)
	}
}

func pruneNode(node plan.Node, needed plan.ColumnSet) {
	switch n := node.(type) {
	case *plan.Project:
		n.Projections, _ = plan.Partition(n.Projections, func(projection plan.Projection) bool {
			return needed.Contains(projection.Column) || projection.Expr.IsVolatile()
		})
	case *plan.Aggregate:
		n.Calls, _ = plan.Partition(n.Calls, func(call *plan.Expr) bool {
			return needed.Contains(call.Column) || slices.ContainsFunc(call.Args, (*plan.Expr).IsVolatile)
		})
	}
}

func listNeededOutputs(node plan.Node, needed plan.ColumnSet) []plan.ColumnID {
	var outputs plan.ColumnSet
	plan.CollectWrites(node, &outputs)
	return outputs.Intersect(needed).Subtract(plan.NewColumnSet(0)).ToSlice()
}

// planRoot returns the finished plan of a query that no other query's filters or ordering reach.
func (p *planner) planRoot(query *plan.Query, outputs []plan.ColumnID, r request, needed plan.ColumnSet) plan.Node {
	root := p.planQuery(query, outputs, r)
	p.choice.EstimatedCost += root.estimateCost(r, r.getStartCount())
	p.finishNode(root.node, &needed)
	return root.node
}

func (p *planner) finishCommonTable(table *plan.CommonTable) {
	if table.Plan == nil {
		defer p.swapKeepsWrittenRows(p.swapKeepsWrittenRows(p.joinedTables[table]))
		outputs := table.Query.ListTargetColumns()
		table.Plan = p.planRoot(table.Query, outputs, request{isRestarted: len(table.Dependencies) > 0},
			plan.NewColumnSet(outputs...))
	}
}

// finishExpr plans the subqueries of expr, which may be nil.
func (p *planner) finishExpr(expr *plan.Expr) {
	expr.Contains(func(node *plan.Expr) bool {
		if node.Kind == plan.ExprSubquery && node.Subquery.Plan == nil {
			p.planSubquery(node.Subquery)
		}
		return false
	})
}

func (p *planner) planSubquery(subquery *plan.Subquery) {
	defer p.swapKeepsWrittenRows(p.swapKeepsWrittenRows(subquery.Kind == plan.SubqueryAny))
	query, outputs := subquery.Query, subquery.Query.ListTargetColumns()
	r, needed := request{isRestarted: len(subquery.Dependencies) > 0}, plan.NewColumnSet(outputs...)
	if subquery.Kind == plan.SubqueryExists {
		r.rowGoal, needed = 1, nil
		// As in PostgreSQL, the select list of a plain query is not evaluated.
		if !query.IsGrouped() && query.Offset == nil && !query.Distinct && len(query.SetFunctions)+len(query.Windows) == 0 && query.IsVolatile {
			query, outputs = new(*query), nil
			query.Targets = nil
		}
	}
	subquery.Plan = p.planRoot(query, outputs, r, needed)
}

// SplitSubqueryComparison returns the two sides of the comparison of a SubqueryAny expression if it is a conjunction
// of equalities, so that the subquery's rows can be hashed by keys. Otherwise it returns nil.
func SplitSubqueryComparison(expr *plan.Expr) (keys, probes []*plan.Expr) {
	for _, term := range plan.SplitConjunction(expr.Args[0]) {
		if expr.Subquery.Kind != plan.SubqueryAny || !isEqualityOperator(term) || !term.Args[0].Type.IsComparable() {
			return nil, nil
		}
		keys, probes = append(keys, term.Args[1]), append(probes, term.Args[0])
	}
	return keys, probes
}
