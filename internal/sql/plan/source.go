package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// VisitLeaves calls visit for each source under s, which may be nil, that is not a join.
func (s *Source) VisitLeaves(visit func(*Source)) {
	switch {
	case s == nil:
	case s.Kind == SourceJoin:
		s.Left.VisitLeaves(visit)
		s.Right.VisitLeaves(visit)
	default:
		visit(s)
	}
}

// CollectOutputs returns the registers that s, which may be nil, exposes.
func (s *Source) CollectOutputs() ColumnSet {
	var outputs ColumnSet
	s.VisitLeaves(func(leaf *Source) {
		outputs.Add(leaf.Columns...)
		outputs.Add(ListProjectionColumns(leaf.Computed)...)
		for _, id := range []ColumnID{leaf.KeyColumn, leaf.ValueColumn} {
			if id != 0 {
				outputs.Add(id)
			}
		}
	})
	return outputs
}

// CollectOuterColumns returns the registers outside s that it reads.
func (s *Source) CollectOuterColumns() ColumnSet {
	if s.Kind != SourceJoin {
		return s.OuterColumns
	}
	columns := s.Left.CollectOuterColumns().Union(s.Right.CollectOuterColumns())
	columns.AddSet(s.Condition.CollectColumns())
	return columns.Subtract(s.CollectOutputs())
}

// IsVolatile reports whether s can yield other rows when it is restarted with the same outer columns.
func (s *Source) IsVolatile() bool {
	switch s.Kind {
	case SourceQuery:
		return s.Query.IsVolatile
	case SourceSetOperation:
		return s.Operands[0].IsVolatile || s.Operands[1].IsVolatile
	case SourceJoin:
		return s.Left.IsVolatile() || s.Right.IsVolatile() || s.Condition.IsVolatile()
	}
	return slices.ContainsFunc(s.Functions, func(function TableFunction) bool { return function.Expr.IsVolatile() }) ||
		slices.ContainsFunc(s.Rows, func(row []*Expr) bool { return slices.ContainsFunc(row, (*Expr).IsVolatile) })
}

// ReduceJoinKind returns the kind of join s, without the NULL-extended rows that filters would reject anyway.
func (s *Source) ReduceJoinKind(filters []*Expr) JoinKind {
	rejectsNullRow := func(side *Source) bool {
		outputs := side.CollectOutputs()
		return slices.ContainsFunc(filters, func(filter *Expr) bool { return filter.RejectsNulls(outputs) })
	}
	keepsLeft := (s.JoinKind == JoinLeft || s.JoinKind == JoinFull) && !rejectsNullRow(s.Right)
	keepsRight := (s.JoinKind == JoinRight || s.JoinKind == JoinFull) && !rejectsNullRow(s.Left)
	switch {
	case keepsLeft && keepsRight:
		return JoinFull
	case keepsLeft:
		return JoinLeft
	case keepsRight:
		return JoinRight
	}
	return JoinInner
}

// RejectsNulls reports whether the condition e cannot be true if all of columns are NULL.
func (e *Expr) RejectsNulls(columns ColumnSet) bool {
	switch e.Kind {
	case ExprAnd:
		return slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.RejectsNulls(columns) })
	case ExprOr:
		return len(e.Args) > 0 && !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !arg.RejectsNulls(columns) })
	case ExprIsNull:
		return e.Negated && e.Args[0].propagatesNulls(columns)
	case ExprBooleanTest:
		return e.Negated == e.Value.IsNull() && e.Args[0].propagatesNulls(columns)
	case ExprAny:
		return !e.Call.Function.AcceptsNull && (e.Args[0].propagatesNulls(columns) || e.Args[1].propagatesNulls(columns))
	case ExprSubquery:
		if query := e.Subquery.Query; e.Subquery.Kind == SubqueryExists {
			return !query.IsGrouped() && query.Where != nil && query.Where.RejectsNulls(columns)
		}
		return e.Subquery.Kind == SubqueryAny && e.Args[0].RejectsNulls(columns)
	}
	return e.propagatesNulls(columns)
}

// propagatesNulls reports whether e is NULL if all of columns are.
func (e *Expr) propagatesNulls(columns ColumnSet) bool {
	switch e.Kind {
	case ExprColumn:
		return columns.Contains(e.Column)
	case ExprCall, ExprOperator:
		// A variadic argument becomes an element of an array that is not NULL.
		if function := e.Call.Function; function.AcceptsNull || function.Variadic {
			return false
		}
	case ExprCast, ExprCollate, ExprNot, ExprField:
	default:
		return false
	}
	return slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.propagatesNulls(columns) })
}

func IsTemporal(t *types.Type) bool {
	return t.Family == types.FamilyDate || t.Family == types.FamilyTimestamp || t.Family == types.FamilyTimestampTZ
}
