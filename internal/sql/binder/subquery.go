package binder

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// newSubqueryExpr binds the query of a subquery expression. The caller sets the type.
func (b *Binder) newSubqueryExpr(s *scope, kind plan.SubqueryKind, link *pg.SubLink) *plan.Expr {
	if s.permissions&forbidSubquery != 0 {
		b.failf(sqlstate.FeatureNotSupported, "cannot use subquery in %s", getSingularClauseName(s.clause))
	}
	location, callCount := b.location, len(b.repeatedCalls)
	query := b.bindStatement(s, link.Subselect)
	b.location = location
	subquery := &plan.Subquery{Kind: kind, Query: query, HasStartDependency: b.addStartDependency(s, query)}
	subquery.Dependencies = query.OuterColumns.ToSlice()
	if kind == plan.SubqueryScalar && len(subquery.Dependencies) == 0 && !s.isInRecursiveWith() {
		subquery.HasSingleCalls = b.truncateRepeatedCalls(callCount)
	}
	subquery.RepeatsStableCalls = query.CallsStableRoutine && !query.OuterColumns.Subtract(b.startCounters).IsSubsetOf(s.query.OuterColumns)
	if b.subquerySyntax == nil {
		b.subquerySyntax = map[*plan.Subquery]*pg.Node{}
	}
	b.subquerySyntax[subquery] = link.Subselect
	b.matchSubquery(s, subquery, link)
	return &plan.Expr{Kind: plan.ExprSubquery, Type: types.Bool, Subquery: subquery}
}

func getSingularClauseName(clause string) string {
	if last := len(clause) - 1; clause[last] == 's' {
		return clause[:last]
	}
	return clause
}

func (b *Binder) bindSubquery(s *scope, link *pg.SubLink) *plan.Expr {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return b.newSubqueryExpr(s, plan.SubqueryExists, link)
	case pg.SubLinkType_ANY_SUBLINK:
		return b.bindQuantifiedSubquery(s, plan.SubqueryAny, link)
	case pg.SubLinkType_ALL_SUBLINK:
		return b.bindQuantifiedSubquery(s, plan.SubqueryAll, link)
	}
	result := b.newSubqueryExpr(s, plan.SubqueryScalar, link)
	targets := result.Subquery.Query.Targets
	if len(targets) != 1 {
		b.failf(sqlstate.SyntaxError, "subquery must return only one column")
	}
	result.Type = targets[0].Expr.Type
	if link.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
		result.Subquery.Kind = plan.SubqueryArray
		if result.Type.Element == nil || result.Type.IsVector() {
			result.Type = b.getArrayType(result.Type)
		}
	}
	return result
}

// bindRowSubquery binds a subquery that returns at most one row of columnCount columns, and returns those columns.
// They share the subquery, which runs once for as long as its dependencies are unchanged. One that runs on every evaluation would run for
// each column, so the columns then read a register, which the caller must first set by the returned projection.
func (b *Binder) bindRowSubquery(s *scope, link *pg.SubLink, columnCount int) ([]*plan.Expr, []plan.Projection) {
	row := b.newSubqueryExpr(s, plan.SubqueryScalar, link)
	targets := row.Subquery.Query.Targets
	b.checkSubqueryWidth(len(targets), columnCount)
	if columnCount == 1 {
		row.Type = targets[0].Expr.Type
		return []*plan.Expr{row}, nil
	}
	row.Type = b.makeRow(row.Subquery.Query.ListTargetExprs()).Type
	var stored []plan.Projection
	if row.IsVolatile() || row.Subquery.RepeatsStableCalls {
		stored = []plan.Projection{{Column: b.NewRegister(plan.Column{Type: row.Type}), Expr: row}}
		row = b.NewColumnExpr(stored[0].Column)
	}
	columns := make([]*plan.Expr, columnCount)
	for i := range columns {
		columns[i] = newFieldExpr(row, i)
	}
	return columns, stored
}

// bindRowSubqueryComparison binds (left) name (SELECT ...).
func (b *Binder) bindRowSubqueryComparison(s *scope, name string, left []*plan.Expr, link *pg.SubLink) *plan.Expr {
	if b.isDefinition && len(left) > 1 {
		b.failUnsupported("a comparison of a row with a subquery in an unquoted SQL function body")
	}
	columns, stored := b.bindRowSubquery(s, link, len(left))
	comparison := b.makeRowComparison(name, left, columns)
	if stored == nil {
		return comparison
	}
	// A CASE without conditions stores its operand, and yields its default.
	return &plan.Expr{Kind: plan.ExprCase, Type: types.Bool, Column: stored[0].Column, Args: []*plan.Expr{stored[0].Expr, comparison}}
}

func (b *Binder) checkSubqueryWidth(actual, expected int) {
	if actual > expected {
		b.failf(sqlstate.SyntaxError, "subquery has too many columns")
	} else if actual < expected {
		b.failf(sqlstate.SyntaxError, "subquery has too few columns")
	}
}

func (b *Binder) bindQuantifiedSubquery(s *scope, kind plan.SubqueryKind, link *pg.SubLink) *plan.Expr {
	result := b.newSubqueryExpr(s, kind, link)
	defer b.useOperatorSchema(link.OperName)()
	name := "="
	if len(link.OperName) > 0 {
		name = b.getOperatorName(link.OperName)
	}
	left := []*plan.Expr{b.bindExpr(s, link.Testexpr)}
	if link.Testexpr.GetRowExpr() != nil {
		left = left[0].Args
	}
	right := b.NewColumnExprs(result.Subquery.Query.ListTargetColumns())
	b.checkSubqueryWidth(len(right), len(left))
	result.Args = []*plan.Expr{b.makeRowComparison(name, left, right)}
	return result
}
