package binder

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// GetCheckSite returns the site of a check constraint of a table or a domain.
func GetCheckSite(definition *catalog.Table) ExpressionSite {
	return ExpressionSite{Clause: "check constraints", Table: definition}
}

// bindStoredExpr binds the SQL text of a default, check or index expression over the given relations.
func (b *Binder) bindStoredExpr(text string, relations ...*relation) *plan.Expr {
	b.storedTextDepth++
	node, err := parser.ParseStoredExpression(text)
	b.check(err)
	s := newScope(nil)
	s.relations = relations
	expr := b.bindExpr(s.forClause("stored expressions", allowNone), node)
	b.storedTextDepth--
	return expr
}

// BindIndexExpr binds a key or the predicate of an index. columns has the value of each column of table.
func (b *Binder) BindIndexExpr(text string, table *catalog.Table, columns []*plan.Expr) *plan.Expr {
	row := &relation{name: table.Name}
	for i, column := range columns {
		row.columns = append(row.columns, namedExpr{table.Columns[i].Name, column})
	}
	return b.bindStoredExpr(text, row)
}

// BindExpression binds a scalar expression, such as a default, a check or an index key. It does not modify node.
func BindExpression(options plan.Options, site ExpressionSite, node *pg.Node) (expression *plan.Expression, err error) {
	defer RecoverFailure(&err)
	b, s, bound := New(options), newScope(nil), &plan.Expression{}
	aliases := site.Aliases
	if site.Table != nil && len(aliases) == 0 {
		aliases = []string{site.Table.Name}
	}
	for _, alias := range aliases {
		row, columns := b.newTableRelation(site.Table, alias)
		s.relations, bound.Inputs = append(s.relations, row), append(bound.Inputs, columns...)
	}
	allowed := forbidSubquery
	if site.AllowSubquery {
		allowed = allowNone
	}
	bound.Root = b.bindExpr(s.forClause(site.Clause, allowed), node)
	if site.Type != nil {
		bound.Root = b.coerceArgument(site.Clause, bound.Root, site.Type)
	}
	bound.Root = b.resolveUnknown(bound.Root)
	b.checkParameterTypes()
	bound.Binding = b.Binding
	return bound, nil
}

// BindStoredExpression is BindExpression for stored text. It ignores the search path and the variables of options.
func BindStoredExpression(options plan.Options, site ExpressionSite, text string) (*plan.Expression, error) {
	node, err := parser.ParseStoredExpression(text)
	if err != nil {
		return nil, err
	}
	expression, err := BindExpression(options.ForStoredText(), site, node)
	return expression, ClearPosition(err)
}

// ClearPosition returns err, which may be nil, without a position, for an error in text that the client has not sent.
func ClearPosition(err error) error {
	if err == nil {
		return nil
	}
	cleared := *sqlstate.Convert(err)
	cleared.Position = 0
	return &cleared
}

// ExpressionSite describes where a standalone expression occurs. Such an expression has no aggregate, window
// function or set-returning function.
type ExpressionSite struct {
	// Clause names the site in errors, as in "check constraints" or "DEFAULT expressions".
	Clause string
	// Table, if set, supplies the columns that the expression may reference.
	Table *catalog.Table
	// Aliases, if set, are the names under which rows of Table are visible, such as "old" and "new".
	Aliases []string
	// Type, if set, is the type to which the result is coerced, as in an assignment.
	Type *types.Type
	// AllowSubquery is for expressions that are only printed, because their subqueries are not planned.
	AllowSubquery bool
}
