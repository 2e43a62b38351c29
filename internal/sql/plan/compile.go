package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Compile binds and plans a statement. It does not modify node.
func Compile(options Options, node *pg.Node) (statement *Statement, err error) {
	defer recoverFailure(&err)
	detachedOptions := recordVariables(&options)
	b := newBinder(options)
	bound := b.bindTopLevel(node)
	p := newPlanner(b)
	for _, target := range bound.Query.Targets {
		// A plain column is read from its own register, which spares a copy.
		id := target.Column
		if target.Expr.Kind == ExprColumn {
			id = target.Expr.Column
		}
		bound.Results = append(bound.Results, id)
	}
	bound.Root = p.planRoot(bound.Query, bound.Results, request{}, NewColumnSet(bound.Results...))
	for _, writer := range b.writers {
		p.finishCommonTable(writer)
	}
	bound.Binding, bound.Writers, bound.exprCount = b.Binding, b.writers, b.exprCount
	if p.choice.Sensitivity != NoAlternative && len(p.choice.Probes) > 0 || p.hasMeasurements() {
		bound.Choice = p.choice
	}
	if len(bound.Probes) > 0 && !p.hasMeasurements() {
		bound.recompilation = &recompilation{detachedOptions, options.Catalog.GetHash(), node}
	}
	return bound, nil
}

// Bind is Compile without planning: the result has no Root.
func Bind(options Options, node *pg.Node) (statement *Statement, err error) {
	defer recoverFailure(&err)
	return newBinder(options).bindTopLevel(node), nil
}

func (b *binder) bindTopLevel(node *pg.Node) *Statement {
	statement := &Statement{}
	if explain := node.GetExplainStmt(); explain != nil {
		statement.Explain, node = b.bindExplainOptions(explain.Options), explain.Query
	}
	query := b.bindUnresolvedStatement(nil, node)
	for i, resultType := range b.options.ResultTypes[:min(len(b.options.ResultTypes), len(query.Targets))] {
		if resultType == nil {
			continue
		}
		if coerced := b.tryAssign(query.Targets[i].Expr, resultType); coerced != nil {
			b.setTargetExpr(&query.Targets[i], coerced)
		}
	}
	b.resolveUnknownTargets(query)
	b.checkParameterTypes()
	for _, target := range query.Targets {
		statement.Columns = append(statement.Columns, b.Registers[target.Column])
	}
	statement.ReturnsRows = query.Mutation == nil || len(query.Targets) > 0
	if explain := statement.Explain; explain != nil {
		statement.Columns, statement.ReturnsRows = []Column{{Name: "QUERY PLAN", Type: types.Text}}, true
		if explain.JSON {
			statement.Columns[0].Type = types.JSON
		}
		b.ModifiesData, b.LocksRows = b.ModifiesData && explain.Analyze, b.LocksRows && explain.Analyze
	}
	statement.Query, statement.Binding = query, b.Binding
	return statement
}

func (b *binder) bindExplainOptions(nodes []*pg.Node) *ExplainOptions {
	options := &ExplainOptions{Summary: true}
	for _, node := range nodes {
		option := node.GetDefElem()
		b.setLocation(option.Location)
		switch option.Defname {
		case "analyze":
			options.Analyze = b.parseExplainFlag(option)
		case "summary":
			options.Summary = b.parseExplainFlag(option)
		case "verbose", "costs", "buffers", "timing", "settings", "wal", "memory", "generic_plan":
			// These select details that a plan here does not have.
			b.parseExplainFlag(option)
		case "format":
			format := strings.ToLower(option.Arg.GetString_().GetSval())
			if options.JSON = format == "json"; !options.JSON && format != "text" {
				b.failUnsupported("EXPLAIN format %q", format)
			}
		default:
			b.failf(sqlstate.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname)
		}
	}
	b.location = 0
	return options
}

func (b *binder) parseExplainFlag(option *pg.DefElem) bool {
	if option.Arg == nil {
		return true
	}
	if number := option.Arg.GetInteger(); number != nil {
		return number.Ival != 0
	}
	value, err := types.Bool.ParseText(&types.Settings{}, option.Arg.GetString_().GetSval())
	if err != nil {
		b.failf(sqlstate.SyntaxError, "%s requires a Boolean value", option.Defname)
	}
	return value.GetBool()
}

// BindExpression binds a scalar expression, such as a default, a check or an index key. It does not modify node.
func BindExpression(options Options, site ExpressionSite, node *pg.Node) (expression *Expression, err error) {
	defer recoverFailure(&err)
	b, s, bound := newBinder(options), newScope(nil), &Expression{}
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
func BindStoredExpression(options Options, site ExpressionSite, text string) (*Expression, error) {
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
