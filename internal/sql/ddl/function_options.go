package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// applyFunctionOptions applies the clauses of CREATE FUNCTION or ALTER FUNCTION.
func (e *executor) applyFunctionOptions(function *catalog.Function, nodes []*pg.Node) error {
	hasBody := function.Language != ""
	for _, node := range nodes {
		option := node.GetDefElem()
		hasBody = hasBody || option.Defname == "as"
		if err := e.applyFunctionOption(function, option); err != nil {
			return err
		}
	}
	switch {
	case function.Language == "":
		return newFunctionDefinitionError("no language specified")
	case function.IsProcedure && (function.Strict || function.Volatility != catalog.Volatile):
		return newFunctionDefinitionError("invalid attribute in procedure definition")
	case !hasBody:
		return newFunctionDefinitionError("no function body specified")
	case function.Language == "c" || function.Language == "internal":
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for language %s", function.Language)
	case function.Language != catalog.LanguageSQL && function.Language != catalog.LanguagePLpgSQL:
		return sqlstate.Errorf(sqlstate.UndefinedObject, `language "%s" does not exist`, function.Language)
	}
	return nil
}

func (e *executor) applyFunctionOption(function *catalog.Function, option *pg.DefElem) (err error) {
	switch text := getOptionText(option.Arg); option.Defname {
	case "as":
		function.Body = option.Arg.GetList().GetItems()[0].GetString_().GetSval()
	case "language":
		function.Language = text
	case "volatility":
		function.Volatility = catalog.Volatility(text[0])
	case "strict":
		function.Strict = text == "true"
	case "security":
		function.SecurityDefiner = text == "true"
	case "parallel":
		if text != "safe" && text != "restricted" && text != "unsafe" {
			return sqlstate.Errorf(sqlstate.SyntaxError, `parameter "parallel" must be SAFE, RESTRICTED, or UNSAFE`)
		}
		function.Parallel = text[0]
	case "cost":
		function.Cost, err = parsePositiveOption(option)
	case "rows":
		function.RowEstimate, err = parsePositiveOption(option)
	case "set":
		function.Settings, err = e.applySettingClause(function.Settings, option.Arg.GetVariableSetStmt())
	case "leakproof":
		if text == "true" {
			return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "only superuser can define a leakproof function")
		}
	default:
		return sqlstate.Unsupportedf("function option %s", strings.ToUpper(option.Defname))
	}
	return err
}

func parsePositiveOption(option *pg.DefElem) (float64, error) {
	value, err := strconv.ParseFloat(getOptionText(option.Arg), 32)
	if err != nil || value <= 0 {
		return 0, sqlstate.Errorf(sqlstate.InvalidParameterValue, "%s must be positive", strings.ToUpper(option.Defname))
	}
	return value, nil
}

// applySettingClause returns assignments, a list of name=value, after a SET or RESET clause.
func (e *executor) applySettingClause(assignments []string, clause *pg.VariableSetStmt) ([]string, error) {
	if clause.Kind == pg.VariableSetKind_VAR_RESET_ALL {
		return nil, nil
	}
	value, exists := e.Session.GetSetting(clause.Name)
	if !exists && !strings.Contains(clause.Name, ".") {
		return nil, settings.NewUnknownError(clause.Name)
	}
	assignments = removeAssignment(assignments, clause.Name)
	switch clause.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		value = formatSettingValue(clause)
	case pg.VariableSetKind_VAR_SET_CURRENT:
	default:
		return assignments, nil
	}
	return append(assignments, clause.Name+"="+value), nil
}

func formatSettingValue(clause *pg.VariableSetStmt) string {
	items := make([]string, len(clause.Args))
	for i, argument := range clause.Args {
		switch constant := argument.GetAConst(); {
		case constant.GetIval() != nil:
			items[i] = strconv.Itoa(int(constant.GetIval().Ival))
		case constant.GetFval() != nil:
			items[i] = constant.GetFval().Fval
		case clause.Name == "search_path":
			items[i] = types.QuoteIdentifier(constant.GetSval().GetSval())
		default:
			items[i] = constant.GetSval().GetSval()
		}
	}
	return strings.Join(items, ", ")
}

// checkFunctionBody reports the errors of a function's body under the search_path of its calls, unless check_function_bodies is off.
func (e *executor) checkFunctionBody(function *catalog.Function) error {
	if function.ReturnType.Is(types.CString) || slices.ContainsFunc(function.Parameters, func(parameter catalog.Parameter) bool { return parameter.Type.Is(types.CString) }) {
		return newFunctionDefinitionError("functions cannot accept or return type cstring")
	}
	if function.ReturnType.Is(types.Trigger) {
		if function.Language == catalog.LanguageSQL {
			return newFunctionDefinitionError("SQL functions cannot return type trigger")
		}
		if len(function.GetInputs()) > 0 {
			return newFunctionDefinitionError("trigger functions cannot have declared arguments").
				WithHint("The arguments of the trigger can be accessed through TG_NARGS and TG_ARGV instead.")
		}
	}
	if setting, _ := e.Session.GetSetting("check_function_bodies"); setting == "off" {
		return nil
	}
	values, err := settings.Defaults.WithAssignments(function.Settings)
	if err != nil {
		return err
	}
	options := e.getPlanOptions()
	setsSearchPath := slices.ContainsFunc(function.Settings, func(assignment string) bool { return strings.HasPrefix(assignment, "search_path=") })
	if setsSearchPath && !function.HasStandardBody {
		options.SearchPath.Schemas = slices.Clone(values.SearchPath)
		if index := slices.Index(options.SearchPath.Schemas, "$user"); index >= 0 {
			options.SearchPath.Schemas[index] = e.Session.GetUserName()
		}
	}
	return plpgsql.CheckFunction(options, function)
}
