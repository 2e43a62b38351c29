package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// planSourceRows is planSource for filters that may run in any order.
func (p *planner) planSourceRows(source *plan.Source, r request) path {
	p.countAttempt(r)
	if len(source.Computed) == 0 {
		return p.planSourceColumns(source, r)
	}
	computed := plan.NewColumnSet(plan.ListProjectionColumns(source.Computed)...)
	var late []*plan.Expr
	late, r.filters = plan.Partition(r.filters, func(filter *plan.Expr) bool { return filter.CollectColumns().Intersects(computed) })
	isOrderComputed := plan.CollectAllColumns(plan.ListSortExprs(r.order)).Intersects(computed)
	if isOrderComputed {
		r.order, r.rowGoal = nil, 0
	}
	result := p.planSourceColumns(source, r)
	result.node = &plan.Project{Input: result.node, Projections: source.Computed}
	result.isOrdered = result.isOrdered && !isOrderComputed
	result.addFilters(late)
	return result
}

func (p *planner) planSourceColumns(source *plan.Source, r request) path {
	switch {
	case source.Kind == plan.SourceTable && source.Table.Kind != catalog.KindSystem:
		return p.planTable(source, r)
	case source.Kind == plan.SourceQuery:
		return p.planQuery(source.Query, source.Columns, r)
	case source.Kind == plan.SourceCommonTable && isInlined(source.CommonTable):
		return p.planQuery(source.CommonTable.Query, source.Columns, r)
	case source.Kind == plan.SourceJoin && source.ReduceJoinKind(r.filters) != plan.JoinFull:
		return p.planFrom(source, r)
	case source.Kind == plan.SourceSetOperation:
		return p.planSetOperation(source, r)
	}
	result := p.planUnfilteredSource(source, r)
	result.isOrdered = len(r.order) == 0
	result.addFilters(r.filters)
	return result
}

// isInlined reports whether the table is planned as a subquery of its only reference, as in PostgreSQL.
func isInlined(t *plan.CommonTable) bool {
	isRecursive := t.Query.From != nil && t.Query.From.Iteration != 0
	return t.ReferenceCount == 1 && !t.Materialized && !t.Query.IsVolatile && !isRecursive
}

func (p *planner) planUnfilteredSource(source *plan.Source, r request) path {
	result := path{rowCount: assumedFunctionRowCount}
	switch source.Kind {
	case plan.SourceJoin:
		return p.planFullJoin(source, r)
	case plan.SourceTable:
		result.node, result.rowCount = newSystemScan(source, r.filters), assumedSystemTableRowCount
		result.startupCost = assumedSystemTableRowCount * bufferedRowCost
	case plan.SourceCommonTable:
		result.node = &plan.CommonTableScan{Table: source.CommonTable, Columns: source.Columns}
		result.rowCount = assumedSystemTableRowCount
		if p.keepsWrittenRows {
			p.joinedTables[source.CommonTable] = true
		}
	case plan.SourceWorkTable:
		result.node = &plan.WorkTableScan{Name: source.CommonTable.Name, Iteration: source.Iteration, Columns: source.Columns}
	case plan.SourceValues:
		result.node, result.rowCount = &plan.Values{Rows: source.Rows, Columns: source.Columns}, float64(len(source.Rows))
	case plan.SourceFunction:
		scan := &plan.FunctionScan{Functions: source.Functions}
		if source.Ordinality {
			scan.Ordinality = source.Columns[len(source.Columns)-1]
		}
		result.node = scan
	}
	result.runCost = result.rowCount * memoryRowCost
	return result
}

func newSystemScan(source *plan.Source, filters []*plan.Expr) *plan.SystemScan {
	scan := &plan.SystemScan{Table: source.Table, Alias: source.Alias, Columns: source.Columns}
	keys, probes, _ := splitEqualities(filters, source.CollectOutputs())
	for i, key := range keys {
		column := key.StripRelabeling()
		position := slices.Index(source.Columns, column.Column)
		if column.Kind != plan.ExprColumn || position < 0 || column.Type.Family != key.Type.Family {
			continue
		}
		if scan.Equalities == nil {
			scan.Equalities = make([]*plan.Expr, len(source.Columns))
		}
		scan.Equalities[position] = probes[i]
	}
	return scan
}

func (p *planner) planSetOperation(source *plan.Source, r request) path {
	operation := &plan.SetOperation{Operator: source.SetOperator, All: source.All, Columns: source.Columns,
		Types: plan.ListTypes(p.NewColumnExprs(source.Columns)), Iteration: source.Iteration}
	result := path{node: operation, isOrdered: len(r.order) == 0}
	// A filter can tell equal values apart, so below EXCEPT it could drop a right row and keep the left one that this removes.
	remaining, pushed := plan.Partition(r.filters, func(filter *plan.Expr) bool {
		return source.Iteration != 0 || source.SetOperator == plan.Except || filter.IsVolatile()
	})
	for i, query := range source.Operands {
		isRestarted := r.isRestarted || i == 1 && source.Iteration != 0
		operand := p.planQuery(query, source.Columns, request{filters: pushed, isRestarted: isRestarted})
		operation.Inputs[i] = operand.node
		result.rowCount += max(operand.rowCount, 1)
		result.setupCost += operand.setupCost
		result.runCost += operand.startupCost + operand.runCost
	}
	if source.SetOperator == plan.Union && source.Iteration == 0 && r.needsFirstRows() && !source.IsVolatile() && !p.isSearchExhausted() {
		r.filters = pushed
		merged := mergePaths(p.planQuery(source.Operands[0], source.Columns, r), p.planQuery(source.Operands[1], source.Columns, r), r.order)
		if !source.All {
			merged.node = &plan.Distinct{Input: merged.node, Keys: p.NewColumnExprs(source.Columns)}
		}
		if merged.estimateCost(r, 1) < result.estimateCost(r, 1) {
			result = merged
		}
	}
	result.addFilters(remaining)
	return result
}

func (p *planner) planFullJoin(source *plan.Source, r request) path {
	defer p.swapKeepsWrittenRows(p.swapKeepsWrittenRows(true))
	left := p.planFrom(source.Left, request{isRestarted: r.isRestarted})
	right := p.planFrom(source.Right, request{isRestarted: r.isRestarted})
	result := joinByRightHash(plan.JoinFull, right, left, plan.SplitConjunction(source.Condition), source.Right.CollectOutputs())
	result.rowCount = max(left.rowCount+right.rowCount, 2)
	return result
}

// joinByRightHash returns a join that buffers build and streams probe.
func joinByRightHash(kind plan.JoinKind, build, probe path, conditions []*plan.Expr, buildOutputs plan.ColumnSet) path {
	keys, probes, others := splitEqualities(conditions, buildOutputs)
	join := &plan.HashRightJoin{Kind: kind, Build: build.node, Probe: probe.node, Keys: keys, Probes: probes,
		Condition: newFilterCondition(others)}
	build.addBlockingCost(bufferedRowCost)
	return path{node: join, setupCost: build.setupCost + probe.setupCost,
		startupCost: build.startupCost + probe.startupCost, runCost: probe.runCost + probe.rowCount*memoryRowCost}
}
