// Package deparse converts between bound SQL and text: the text that the catalog stores, and the definitions that
// PostgreSQL's introspection functions print.
//
// Stored text is not what clients see. It is bound again and printed under the client's search path and time zone.
package deparse

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Style selects the form of printed text.
type Style uint8

// The styles.
const (
	StylePlain  Style = iota // As PostgreSQL prints by default.
	StylePretty              // As PostgreSQL prints with pretty set to true.
	StyleStored              // For the catalog: it binds to the same tree in every session.
)

// Formatter binds SQL under Input and prints it under Output. The two catalogs differ while an object is renamed.
type Formatter struct {
	Input    plan.Options
	Output   catalog.Names
	Settings types.Settings // The session's, which read literals and, except in stored text, print them.
	Style    Style
	// DatabaseName may qualify a name in a regclass literal.
	DatabaseName string
}

// Result is printed SQL with what was learned about it.
type Result struct {
	Text         string
	Dependencies []catalog.Dependency
	UsedAliases  []string // The names of the relations whose columns an expression references.
	Root         *plan.Expr
	// Volatility is that of an expression whose literals have been read, as they have in Text.
	Volatility builtins.Volatility
}

// printer prints one bound expression or query.
type printer struct {
	Deparser
	formatter *Formatter
}

func (f *Formatter) newPrinter(registers []plan.Column) *printer {
	p := &printer{formatter: f, Deparser: Deparser{
		Names: f.Output, Registers: registers, Pretty: f.Style == StylePretty, ForStorage: f.Style == StyleStored}}
	if f.Style != StyleStored {
		p.Settings = &f.Settings
	}
	p.NormalizeLiteral = p.normalizeLiteral
	return p
}

func (p *printer) finish(result Result) (Result, error) {
	result.Dependencies, result.UsedAliases = p.Dependencies, p.UsedRelations
	return result, p.err
}

// normalizeLiteral reads a literal such as 'now' or 'users_id_seq' once, as PostgreSQL does when it parses DDL.
func (p *printer) normalizeLiteral(text string, literalType *types.Type) string {
	f := p.formatter
	input, output := f.Settings, types.Settings{}
	if p.Settings != nil {
		output = *p.Settings
	}
	input.Names = ObjectNames{Names: catalog.Names{Catalog: f.Input.Catalog, SearchPath: f.Input.SearchPath},
		DatabaseName: f.DatabaseName, Fallback: f.Settings.Names}
	output.Names = ObjectNames{Names: f.Output, Fallback: f.Settings.Names}
	if f.Style == StyleStored {
		output.Names = storedObjectNames{output.Names, p}
	}
	value, err := literalType.ParseText(&input, text)
	if err != nil {
		p.err = err
		return text
	}
	return literalType.FormatText(&output, value)
}

// FormatNode binds and prints an expression.
func (f *Formatter) FormatNode(site binder.ExpressionSite, node *pg.Node) (Result, error) {
	expression, err := binder.BindExpression(f.Input, site, node)
	if err != nil {
		return Result{}, err
	}
	p := f.newPrinter(expression.Registers)
	p.DeclareInputs(site, expression.Inputs)
	return p.finish(Result{Text: p.FormatExpr(expression.Root), Root: expression.Root, Volatility: getVolatility(expression.Root)})
}

func isEnum(t *types.Type) bool { return cmp.Or(t.Element, t).Family == types.FamilyEnum }

// convertsEnumLabel reports whether a call is a concatenation or an SQL/JSON function that prints or reads an enum's label.
func convertsEnumLabel(call *plan.Expr) bool {
	hasEnumArgument := slices.ContainsFunc(call.Args, func(arg *plan.Expr) bool { return isEnum(arg.Type) })
	if call.Syntax != nil {
		return hasEnumArgument || isEnum(call.Type)
	}
	return call.Name == "||" && hasEnumArgument && !isEnum(call.Type)
}

// ConvertsLabelsOf reports whether a call in expr prints or reads a label of enum.
func ConvertsLabelsOf(expr *plan.Expr, enum *types.Type) bool {
	hasEnumType := func(node *plan.Expr) bool { return cmp.Or(node.Type.Element, node.Type).Is(enum) }
	return expr.Contains(func(node *plan.Expr) bool {
		return node.Call != nil && convertsEnumLabel(node) && (hasEnumType(node) || slices.ContainsFunc(node.Args, hasEnumType))
	})
}

func getVolatility(expr *plan.Expr) builtins.Volatility {
	volatility := builtins.Immutable
	switch {
	case expr.Call != nil:
		volatility = expr.Call.Function.Volatility
		if convertsEnumLabel(expr) {
			volatility = max(volatility, builtins.Stable)
		}
	case expr.Kind == plan.ExprCast && !expr.Args[0].Type.Is(types.Unknown):
		volatility = expr.Cast.Volatility
		// A label can be renamed, which would outdate index entries and generated values.
		if isEnum(expr.Type) != isEnum(expr.Args[0].Type) {
			volatility = max(volatility, builtins.Stable)
		}
	}
	for _, arg := range expr.Args {
		volatility = max(volatility, getVolatility(arg))
	}
	return volatility
}

// FormatText binds and prints the stored text of an expression.
func (f *Formatter) FormatText(site binder.ExpressionSite, text string) (Result, error) {
	node, err := parser.ParseStoredExpression(text)
	if err != nil {
		return Result{}, err
	}
	result, err := f.ForStoredText().FormatNode(site, node)
	return result, binder.ClearPosition(err)
}

// ForStoredText returns a copy of f that binds stored text.
func (f *Formatter) ForStoredText() *Formatter {
	stored := *f
	stored.Input = f.Input.ForStoredText()
	return &stored
}

// FormatQuery prints a bound SELECT as the definition of view, whose column names it takes.
func (f *Formatter) FormatQuery(query *plan.Statement, view *catalog.Table) (Result, error) {
	columnNames := make([]string, len(view.Columns))
	for i := range view.Columns {
		columnNames[i] = view.Columns[i].Name
	}
	p := f.newPrinter(query.Registers)
	return p.finish(Result{Text: p.FormatQuery(query.Query, columnNames)})
}

// BindQuery binds the stored text of a SELECT.
func (f *Formatter) BindQuery(text string) (*plan.Statement, error) {
	node, err := parser.ParseStatement(text)
	if err != nil {
		return nil, binder.ClearPosition(err)
	}
	query, err := binder.Bind(f.ForStoredText().Input, node)
	return query, binder.ClearPosition(err)
}

// FormatView prints the query of a view or materialized view.
func (f *Formatter) FormatView(view *catalog.Table) (Result, error) {
	query, err := f.BindQuery(view.Query)
	if err != nil {
		return Result{}, err
	}
	return f.FormatQuery(query, view)
}

// GetTriggerSite returns the site of the WHEN condition of a trigger on table.
func GetTriggerSite(table *catalog.Table) binder.ExpressionSite {
	return binder.ExpressionSite{Clause: "trigger WHEN conditions", Table: table, Aliases: []string{"old", "new"}}
}

// NameIndexExpression returns the column name that an index expression suggests.
func NameIndexExpression(node *pg.Node) string {
	if name := SuggestColumnName(node); name != "" {
		return name
	}
	return "expr"
}

// quoteList joins the quoted names.
func quoteList(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = types.QuoteIdentifier(name)
	}
	return strings.Join(quoted, ", ")
}
