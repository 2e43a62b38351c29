package binder

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// bindSetOperation binds the operands of a set operation. If entry is set, the second operand may reference it.
func (b *Binder) bindSetOperation(s *scope, statement *pg.SelectStmt, entry *commonTableEntry) *plan.Source {
	source := &plan.Source{Kind: plan.SourceSetOperation, All: statement.All}
	switch statement.Op {
	case pg.SetOperation_SETOP_INTERSECT:
		source.SetOperator = plan.Intersect
	case pg.SetOperation_SETOP_EXCEPT:
		source.SetOperator = plan.Except
	}
	if len(statement.Larg.LockingClause)+len(statement.Rarg.LockingClause) > 0 {
		b.failf(sqlstate.FeatureNotSupported, "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT")
	}
	left := b.bindSelect(s, statement.Larg)
	if entry != nil {
		entry.initialTerm, entry.recursionScope = left, s
	}
	right := b.bindSelect(s, statement.Rarg)
	source.Operands = [2]*plan.Query{left, right}
	source.OuterColumns = left.OuterColumns.Union(right.OuterColumns)
	if entry != nil && entry.iteration != 0 {
		source.Iteration = entry.iteration
		source.OuterColumns = source.OuterColumns.Subtract(plan.NewColumnSet(entry.iteration))
		b.checkRecursion(statement, right)
	}
	if len(left.Targets) != len(right.Targets) {
		if len(right.Targets) > 0 {
			b.setErrorPosition(right.Targets[0].Expr)
		}
		b.failf(sqlstate.SyntaxError, "each %s query must have the same number of columns", source.SetOperator)
	}
	for i := range left.Targets {
		exprs := []*plan.Expr{left.Targets[i].Expr, right.Targets[i].Expr}
		initialType := exprs[0].Type
		common := b.unifyTypes(source.SetOperator.String(), exprs)
		if source.Iteration != 0 && (!initialType.Is(common) || initialType.Typmod != common.Typmod) {
			b.setErrorPosition(exprs[0])
			b.Fail(sqlstate.Errorf(sqlstate.DatatypeMismatch,
				`recursive query "%s" column %d has type %s in non-recursive term but type %s overall`,
				entry.table.Name, i+1, initialType.FormatName(), common.FormatName()).
				WithHint("Cast the output of the non-recursive term to the correct type."))
		}
		if !source.All || source.SetOperator != plan.Union {
			b.requireEquality(exprs[0])
		}
		b.convertTarget(left, i, exprs[0])
		b.convertTarget(right, i, exprs[1])
		column := plan.Column{Name: left.Targets[i].Name, Type: common, ContainsRowAddress: slices.ContainsFunc(exprs, b.containsRowAddress)}
		source.Columns = append(source.Columns, b.NewRegister(column))
	}
	return source
}

func (b *Binder) bindValues(s *scope, lists []*pg.Node) *plan.Source {
	s = s.forClause("VALUES", allowNone)
	rows := make([][]*plan.Expr, len(lists))
	for i, list := range lists {
		if rows[i] = b.bindExprList(s, list.GetList().GetItems()); len(rows[i]) != len(rows[0]) {
			b.failf(sqlstate.SyntaxError, "VALUES lists must all be the same length")
		}
	}
	columnTypes := make([]*types.Type, len(rows[0]))
	values := make([]*plan.Expr, len(rows))
	for column := range columnTypes {
		for i, row := range rows {
			values[i] = row[column]
		}
		columnTypes[column] = b.unifyTypes("VALUES", values)
		for i, row := range rows {
			row[column] = values[i]
		}
	}
	return b.newValuesSource(rows, columnTypes)
}

// newValuesSource returns a source of rows whose expressions have the given types.
func (b *Binder) newValuesSource(rows [][]*plan.Expr, columnTypes []*types.Type) *plan.Source {
	source := &plan.Source{Kind: plan.SourceValues, Rows: rows}
	for i, columnType := range columnTypes {
		column := plan.Column{Name: "column" + strconv.Itoa(i+1), Type: columnType}
		column.ContainsRowAddress = slices.ContainsFunc(rows, func(row []*plan.Expr) bool { return b.containsRowAddress(row[i]) })
		source.Columns = append(source.Columns, b.NewRegister(column))
	}
	for _, row := range rows {
		source.OuterColumns.AddSet(plan.CollectAllColumns(row))
	}
	return source
}
