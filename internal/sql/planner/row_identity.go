package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// isSameRow reports whether query joins each row of source, which can be in a subquery, only to the same row of target.
// It is false if the removal of a row of source could change the rows that another row of target is joined to.
func (p *planner) isSameRow(query *plan.Query, source, target *plan.Source) bool {
	if source.Table.OID != target.Table.OID {
		return false
	}
	isEquated := func(sourceColumn, targetColumn plan.ColumnID) bool {
		return p.findEqualColumns(query, source, sourceColumn).Contains(targetColumn)
	}
	if sourceAddress, targetAddress := p.findRowAddress(source), p.findRowAddress(target); sourceAddress != 0 && isEquated(sourceAddress, targetAddress) {
		return true
	}
	return slices.ContainsFunc(target.Table.ListStoredIndexes(), func(index *catalog.Index) bool {
		return index.Unique && !index.IsCheckedLater() && index.Predicate == "" &&
			!slices.ContainsFunc(plan.FindPositions(target.Table, index.GetKeyColumnIDs()), func(position int) bool {
				return position < 0 || !isEquated(source.Columns[position], target.Columns[position])
			})
	})
}

// findRowAddress returns the register of source's ctid, or 0 if the statement does not name it.
func (p *planner) findRowAddress(source *plan.Source) plan.ColumnID {
	for _, computed := range source.Computed {
		if p.Registers[computed.Column].Name == "ctid" {
			return computed.Column
		}
	}
	return 0
}

// findEqualColumns returns the registers that the conditions of query equate with column of source. They include outer columns.
func (p *planner) findEqualColumns(query *plan.Query, source *plan.Source, column plan.ColumnID) (columns plan.ColumnSet) {
	query.From.VisitLeaves(func(leaf *plan.Source) {
		p.Step(1)
		if leaf == source {
			columns.Add(column)
		} else if leaf.Kind == plan.SourceQuery {
			columns.AddSet(p.findEqualOutputs(leaf.Query, leaf.Columns, source, column))
		} else if leaf.Kind == plan.SourceCommonTable && leaf.CommonTable.ReferenceCount == 1 {
			columns.AddSet(p.findEqualOutputs(leaf.CommonTable.Query, leaf.Columns, source, column))
		}
	})
	conditions := append(listInnerJoinConditions(query.From), plan.SplitConjunction(query.Where)...)
	for isExtended := !columns.IsEmpty(); isExtended; {
		p.Step(len(conditions))
		isExtended = false
		for _, condition := range conditions {
			if !isEquality(condition) {
				continue
			}
			left, right := getComparedColumn(condition.Args[0]), getComparedColumn(condition.Args[1])
			if left != 0 && right != 0 && columns.Contains(left) != columns.Contains(right) {
				columns.Add(left, right)
				isExtended = true
			}
		}
	}
	return columns
}

// findEqualOutputs is findEqualColumns for a subquery that writes its targets to outputs.
func (p *planner) findEqualOutputs(query *plan.Query, outputs []plan.ColumnID, source *plan.Source, column plan.ColumnID) plan.ColumnSet {
	inner := p.findEqualColumns(query, source, column)
	columns := inner.Intersect(query.OuterColumns)
	// Under these clauses, a row of source affects the results for other rows, unless an outer column selects only one.
	combinesRows := query.Limit != nil || query.Offset != nil || len(query.DistinctOn) > 0 || len(query.Windows) > 0 || query.IsGrouped()
	if combinesRows && columns.IsEmpty() {
		return nil
	}
	for i, target := range query.Targets {
		if inner.Contains(getComparedColumn(target.Expr)) {
			columns.Add(outputs[i])
		}
	}
	return columns
}

// getComparedColumn returns the register that expr reads without a change of its equality, or 0.
func getComparedColumn(expr *plan.Expr) plan.ColumnID {
	if column := expr.StripRelabeling(); column.Kind == plan.ExprColumn && column.Type.Family == expr.Type.Family {
		return column.Column
	}
	return 0
}

func listInnerJoinConditions(from *plan.Source) []*plan.Expr {
	if from == nil || from.Kind != plan.SourceJoin {
		return nil
	}
	conditions := append(listInnerJoinConditions(from.Left), listInnerJoinConditions(from.Right)...)
	if from.JoinKind == plan.JoinInner {
		conditions = append(conditions, plan.SplitConjunction(from.Condition)...)
	}
	return conditions
}
