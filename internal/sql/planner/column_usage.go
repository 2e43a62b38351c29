package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// collectUsedColumns returns the registers that the query reads outside FROM, without those of the targets that PostgreSQL removes.
func (q *queryPlanner) collectUsedColumns() plan.ColumnSet {
	query := q.query
	aggregate := (&plan.Aggregate{Calls: query.Aggregates}).GetStructure()
	exprs := slices.Concat([]*plan.Expr{query.Where, query.Having}, query.GroupBy, aggregate.Expressions, query.DistinctOn, plan.ListSortExprs(query.OrderBy))
	for _, target := range q.pendingTargets {
		if query.Distinct || !q.unusedColumns.Contains(target.Column) || target.Expr.IsVolatile() || target.Expr.ContainsKind(plan.ExprSetFunction) {
			exprs = append(exprs, target.Expr)
		}
	}
	for _, call := range query.SetFunctions {
		exprs = append(exprs, call.Args...)
	}
	replaceRowFields(exprs, query.From)
	used := plan.CollectAllColumns(exprs)
	for _, call := range query.Windows {
		if used.Contains(call.Column) || slices.ContainsFunc(call.Args, (*plan.Expr).IsVolatile) {
			window := plan.Window{PartitionBy: call.Window.PartitionBy, OrderBy: call.Window.OrderBy, Calls: []*plan.Expr{call}}
			used.AddSet(plan.CollectAllColumns(window.GetStructure().Expressions))
			used.Add(call.Column)
		}
	}
	q.Step(len(exprs) + len(query.Windows))
	return used
}

// replaceRowFields replaces each field of a whole row of from, which may be nil, by its column.
func replaceRowFields(exprs []*plan.Expr, from *plan.Source) {
	rows := map[plan.ColumnID]*plan.Expr{}
	from.VisitLeaves(func(source *plan.Source) {
		for _, computed := range source.Computed {
			if computed.Expr.Kind == plan.ExprRow {
				rows[computed.Column] = computed.Expr
			}
		}
	})
	for index, expr := range exprs {
		exprs[index] = expr.Rewrite(func(node *plan.Expr) *plan.Expr {
			if node.Kind == plan.ExprField && node.Args[0].Kind == plan.ExprColumn && rows[node.Args[0].Column] != nil {
				return rows[node.Args[0].Column].Args[node.Index]
			}
			return nil
		})
	}
}

// recordUnusedColumns adds the unread columns of the query's volatile subqueries in FROM to unusedColumns.
func (q *queryPlanner) recordUnusedColumns() {
	var candidates plan.ColumnSet
	q.query.From.VisitLeaves(func(source *plan.Source) {
		isUnionAll := source.Kind == plan.SourceSetOperation && source.SetOperator == plan.Union && source.All && source.Iteration == 0
		if source.Query != nil && source.Query.IsVolatile || isUnionAll && source.IsVolatile() {
			candidates.Add(source.Columns...)
		}
	})
	if !candidates.IsEmpty() && q.query.Mutation == nil {
		used := q.collectUsedColumns().Union(collectSourceReads(q.query.From))
		q.query.From.VisitLeaves(func(source *plan.Source) {
			for _, computed := range source.Computed {
				if used.Contains(computed.Column) {
					used.AddSet(computed.Expr.CollectColumns())
				}
			}
		})
		q.unusedColumns.AddSet(candidates.Subtract(used))
	}
}

// collectSourceReads returns the registers that the join conditions and lateral references of source read.
func collectSourceReads(source *plan.Source) plan.ColumnSet {
	if source.Kind != plan.SourceJoin {
		return source.CollectOuterColumns()
	}
	return source.Condition.CollectColumns().Union(collectSourceReads(source.Left)).Union(collectSourceReads(source.Right))
}
