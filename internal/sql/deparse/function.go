package deparse

import (
	"fmt"
	"strings"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

var modeKeywords = map[catalog.ParameterMode]string{
	catalog.ModeOut: "OUT ", catalog.ModeInOut: "INOUT ", catalog.ModeVariadic: "VARIADIC ",
}

func (f *Formatter) formatParameter(parameter catalog.Parameter) string {
	return modeKeywords[parameter.Mode] + includeIf(parameter.Name != "", types.QuoteIdentifier(parameter.Name)+" ") +
		f.Output.FormatBaseType(parameter.Type)
}

// FormatParameters prints a function's parameter list, as pg_get_function_arguments does.
func (f *Formatter) FormatParameters(function *catalog.Function, withDefaults bool) (string, error) {
	var parameters []string
	for _, parameter := range function.Parameters {
		if parameter.Mode == catalog.ModeTable {
			continue
		}
		text := includeIf(function.IsProcedure && parameter.Mode == catalog.ModeIn, "IN ") + f.formatParameter(parameter)
		if withDefaults && parameter.Default != "" {
			result, err := f.FormatText(binder.ExpressionSite{}, parameter.Default)
			if err != nil {
				return "", err
			}
			text += " DEFAULT " + result.Text
		}
		parameters = append(parameters, text)
	}
	return strings.Join(parameters, ", "), nil
}

// FormatResultType prints what follows RETURNS, as pg_get_function_result does.
func (f *Formatter) FormatResultType(function *catalog.Function) string {
	var columns []string
	for _, parameter := range function.Parameters {
		if parameter.Mode == catalog.ModeTable {
			columns = append(columns, f.formatParameter(parameter))
		}
	}
	if len(columns) > 0 {
		return "TABLE(" + strings.Join(columns, ", ") + ")"
	}
	return includeIf(function.ReturnsSet, "SETOF ") + f.Output.FormatBaseType(function.ReturnType)
}

// FormatFunction prints a CREATE OR REPLACE statement, as pg_get_functiondef does.
func (f *Formatter) FormatFunction(function *catalog.Function) (string, error) {
	parameters, err := f.FormatParameters(function, true)
	if err != nil {
		return "", err
	}
	kind := "function"
	if function.IsProcedure {
		kind = "procedure"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "CREATE OR REPLACE %s %s(%s)\n", strings.ToUpper(kind), f.Output.Qualify(function.SchemaOID, function.Name, false), parameters)
	text.WriteString(includeIf(!function.IsProcedure, " RETURNS "+f.FormatResultType(function)+"\n"))
	fmt.Fprintf(&text, " LANGUAGE %s\n", function.Language)
	if attributes := formatAttributes(function); attributes != "" {
		text.WriteString(attributes + "\n")
	}
	for _, setting := range function.Settings {
		name, value, _ := strings.Cut(setting, "=")
		fmt.Fprintf(&text, " SET %s TO %s\n", types.QuoteIdentifier(name), formatSettingValue(name, value))
	}
	if function.HasStandardBody {
		body, err := f.FormatStandardBody(function)
		return text.String() + body + "\n", err
	}
	delimiter := "$" + kind
	for strings.Contains(function.Body, delimiter) {
		delimiter += "x"
	}
	fmt.Fprintf(&text, "AS %[1]s$%[2]s%[1]s$\n", delimiter, function.Body)
	return text.String(), nil
}

func formatAttributes(function *catalog.Function) string {
	return map[catalog.Volatility]string{catalog.Immutable: " IMMUTABLE", catalog.Stable: " STABLE"}[function.Volatility] +
		map[byte]string{'s': " PARALLEL SAFE", 'r': " PARALLEL RESTRICTED"}[function.Parallel] +
		includeIf(function.Strict, " STRICT") + includeIf(function.SecurityDefiner, " SECURITY DEFINER") +
		includeIf(function.GetCost() != catalog.DefaultFunctionCost, fmt.Sprintf(" COST %g", function.Cost)) +
		includeIf(function.ReturnsSet && function.GetRowEstimate() != catalog.DefaultRowEstimate, fmt.Sprintf(" ROWS %g", function.RowEstimate))
}

// formatSettingValue quotes each element of a search path, and any other value as a whole.
func formatSettingValue(name, value string) string {
	if name != "search_path" {
		return quoteString(value)
	}
	var elements []string
	for element, rest, ok := cutIdentifier(value, ','); ok; element, rest, ok = cutIdentifier(strings.TrimPrefix(rest, ","), ',') {
		elements = append(elements, quoteString(element))
	}
	return strings.Join(elements, ", ")
}
