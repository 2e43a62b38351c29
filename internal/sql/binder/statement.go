package binder

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Bind is Compile without planning: the result has no Root.
func Bind(options plan.Options, node *pg.Node) (statement *plan.Statement, err error) {
	defer RecoverFailure(&err)
	return New(options).BindTopLevel(node), nil
}

func (b *Binder) BindTopLevel(node *pg.Node) *plan.Statement {
	statement := &plan.Statement{}
	if explain := node.GetExplainStmt(); explain != nil {
		statement.Explain, node = b.bindExplainOptions(explain.Options), explain.Query
	}
	query := b.bindUnresolvedStatement(nil, node)
	resultTypes := b.Options.ResultTypes
	if rowType := b.Options.ResultRowType; rowType != nil && len(query.Targets) == 1 && plan.IsWholeRow(query.Targets[0].Expr.Type, rowType) {
		resultTypes = nil
	}
	for i, resultType := range resultTypes[:min(len(resultTypes), len(query.Targets))] {
		if resultType == nil {
			continue
		}
		if coerced := b.tryAssign(query.Targets[i].Expr, resultType); coerced != nil {
			b.convertTarget(query, i, coerced)
		}
	}
	b.resolveUnknownTargets(query)
	b.checkParameterTypes()
	b.exemptResultCalls(query)
	b.recordRoutineEffects()
	b.addCommonTableRestarts()
	for _, target := range query.Targets {
		statement.Columns = append(statement.Columns, b.Registers[target.Column])
	}
	statement.ReturnsRows = query.Mutation == nil || len(query.Targets) > 0
	if explain := statement.Explain; explain != nil {
		statement.Columns, statement.ReturnsRows = []plan.Column{{Name: "QUERY PLAN", Type: types.Text}}, true
		if explain.JSON {
			statement.Columns[0].Type = types.JSON
		}
		b.ModifiesData, b.LocksRows = b.ModifiesData && explain.Analyze, b.LocksRows && explain.Analyze
	}
	statement.Query, statement.Binding, statement.AccessError = query, b.Binding, b.findAccessError()
	return statement
}

func (b *Binder) bindExplainOptions(nodes []*pg.Node) *plan.ExplainOptions {
	options := &plan.ExplainOptions{Summary: true}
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

func (b *Binder) parseExplainFlag(option *pg.DefElem) bool {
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
