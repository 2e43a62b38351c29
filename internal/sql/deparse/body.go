package deparse

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// FormatBody binds and prints a body of function that is written as RETURN or BEGIN ATOMIC. The text is
// "RETURN expression" or a list of statements.
func (f *Formatter) FormatBody(function *catalog.Function, body *pg.Node) (Result, error) {
	statements := []*pg.Node{body}
	if body.GetReturnStmt() == nil {
		statements = slices.Clone(body.GetList().GetItems()[0].GetList().GetItems())
	}
	isReturn := len(statements) == 1 && statements[0].GetReturnStmt() != nil
	for index, statement := range statements {
		if value := statement.GetReturnStmt().GetReturnval(); value != nil {
			query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(value, -1)}, Op: pg.SetOperation_SETOP_NONE}
			statements[index] = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
		}
	}
	return f.formatStatements(function, statements, isReturn)
}

// FormatBodyText is FormatBody for function.Body. Unlike FormatText, it binds under the search path of f.
func (f *Formatter) FormatBodyText(function *catalog.Function) (Result, error) {
	executable, isReturn := catalog.ConvertReturnBody(function.Body)
	parsed, err := parser.Parse(executable)
	if err != nil {
		return Result{}, err
	}
	statements := make([]*pg.Node, len(parsed))
	for index := range parsed {
		statements[index] = parsed[index].AST
	}
	result, err := f.formatStatements(function, statements, isReturn)
	return result, binder.ClearPosition(err)
}

func (f *Formatter) formatStatements(function *catalog.Function, statements []*pg.Node, isReturn bool) (result Result, err error) {
	options := f.Input
	options.ParameterTypes, options.ResolveVariable = function.GetInputTypes(), makeParameterResolver(function)
	var text strings.Builder
	for index, node := range statements {
		if node.GetExplainStmt() != nil {
			return result, sqlstate.Unsupportedf("EXPLAIN in an unquoted SQL function body")
		}
		if index == len(statements)-1 {
			options.ResultTypes = listLiteralTypes(function)
		}
		statement, err := binder.BindDefinition(options, node)
		if err != nil {
			return result, err
		}
		p := f.newPrinter(statement.Registers)
		p.Dependencies, p.Function = result.Dependencies, function
		if current := f.Output.Catalog.GetFunction(function.OID); current != nil {
			p.Function = current
		}
		if query := statement.Query; isReturn && len(query.Targets) == 1 {
			text.WriteString(catalog.ReturnKeyword + p.FormatReturnValue(query.Targets[0].Expr))
		} else {
			text.WriteString(p.FormatBodyStatement(query) + ";\n")
		}
		if result, err = p.finish(result); err != nil {
			return result, err
		}
	}
	result.Text = text.String()
	return result, nil
}

// makeParameterResolver returns the plan.Options.ResolveVariable of the input parameters of function.
func makeParameterResolver(function *catalog.Function) func([]string) (plan.Variable, bool) {
	inputs := function.GetInputs()
	find := func(names []string, nameCount int) (plan.Variable, bool) {
		index := slices.IndexFunc(inputs, func(parameter catalog.Parameter) bool { return parameter.Name == names[nameCount-1] })
		isNextName := func(field types.Field) bool { return field.Name == names[nameCount] }
		// A name that is no field of the parameter can be a column of a table with the parameter's name.
		if index < 0 || nameCount < len(names) && !slices.ContainsFunc(inputs[index].Type.Fields, isNextName) {
			return plan.Variable{}, false
		}
		return plan.Variable{Index: index, Type: inputs[index].Type, NameCount: nameCount, Precedence: plan.ColumnWins}, true
	}
	return func(names []string) (plan.Variable, bool) {
		if len(names) > 1 && names[0] == function.Name {
			if variable, isFound := find(names, 2); isFound {
				return variable, true
			}
		}
		return find(names, 1)
	}
}

// listLiteralTypes returns the types that untyped literals take in the result of function. A nil type stands for text.
func listLiteralTypes(function *catalog.Function) []*types.Type {
	var resultTypes []*types.Type
	for _, parameter := range function.Parameters {
		if parameter.Mode.IsOutput() {
			resultTypes = append(resultTypes, parameter.Type)
		}
	}
	if len(resultTypes) <= 1 {
		resultTypes = nil
		for _, field := range function.ReturnType.Fields {
			resultTypes = append(resultTypes, field.Type)
		}
	}
	if len(resultTypes) == 0 {
		resultTypes = []*types.Type{function.ReturnType}
	}
	for index, resultType := range resultTypes {
		resultTypes[index] = resultType.StripDomain()
		if resultType.Category == types.CategoryString || resultType.Category == types.CategoryPseudo {
			resultTypes[index] = nil
		}
	}
	return resultTypes
}

// FormatStandardBody prints the body of function, as pg_get_function_sqlbody does.
func (f *Formatter) FormatStandardBody(function *catalog.Function) (string, error) {
	result, err := f.ForStoredText().FormatBodyText(function)
	if _, isReturn := catalog.ConvertReturnBody(result.Text); isReturn {
		return result.Text, err
	}
	return "BEGIN ATOMIC\n" + result.Text + "END", err
}
