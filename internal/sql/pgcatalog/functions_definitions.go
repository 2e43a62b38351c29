package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// printFunction prints a definition. It returns NULL for an OID that names no object of its kind.
type printFunction func(call, *deparse.Formatter) (any, error)

// definePrinter adds a function that prints a definition, with and without a trailing parameter "pretty".
func (r *registry) definePrinter(name string, format printFunction, parameters ...*types.Type) {
	run := func(c call) (any, error) {
		isPretty := len(c.args) > len(parameters) && c.args[len(parameters)].GetBool()
		return format(c, NewFormatter(c.Environment, choose(isPretty, deparse.StylePretty, deparse.StylePlain)))
	}
	r.define(name, types.Text, run, parameters...)
	r.define(name, types.Text, run, append(parameters[:len(parameters):len(parameters)], types.Bool)...)
}

func (r *registry) defineDefinitionFunctions() {
	r.definePrinter("pg_get_expr", printExpression, types.NodeTree, types.Oid)
	r.definePrinter("pg_get_constraintdef", printConstraint, types.Oid)
	r.definePrinter("pg_get_triggerdef", printTrigger, types.Oid)
	r.definePrinter("pg_get_viewdef", printView, types.Oid)
	r.definePrinter("pg_get_viewdef", printNamedView, types.Text)
	r.define("pg_get_indexdef", types.Text, printIndex, types.Oid)
	r.define("pg_get_indexdef", types.Text, printIndex, types.Oid, types.Int4, types.Bool)
	r.defineFunctionPrinter("pg_get_functiondef", (*deparse.Formatter).FormatFunction)
	r.defineFunctionPrinter("pg_get_function_arguments", func(f *deparse.Formatter, function *catalog.Function) (string, error) {
		return f.FormatParameters(function, true)
	})
	r.defineFunctionPrinter("pg_get_function_identity_arguments", func(f *deparse.Formatter, function *catalog.Function) (string, error) {
		return f.FormatParameters(function, false)
	})
	r.define("pg_get_function_result", types.Text, printFunctionResult, types.Oid)

	r.define("pg_get_function_sqlbody", types.Text, func(c call) (any, error) {
		if function := c.Catalog.GetFunction(c.getOID(0)); function != nil && function.HasStandardBody {
			return NewFormatter(c.Environment, deparse.StylePlain).FormatStandardBody(function)
		}
		return nil, nil
	}, types.Oid)
	r.define("pg_relation_is_updatable", types.Int4, func(c call) (any, error) {
		table := c.Catalog.GetTable(c.getOID(0))
		if table == nil {
			return 0, nil
		}
		return getUpdateMask(c.Environment, table, c.args[1].GetBool()), nil
	}, types.RegClass, types.Bool)
	// These print definitions of kinds that cannot exist.
	for _, name := range []string{"pg_get_partkeydef", "pg_get_partition_constraintdef"} {
		r.define(name, types.Text, returnConstant(nil), types.Oid)
	}
	r.defineStatisticsPrinter("pg_get_statisticsobjdef", (*deparse.Formatter).FormatStatistics)
	r.defineStatisticsPrinter("pg_get_statisticsobjdef_columns", (*deparse.Formatter).FormatStatisticsKeys)
	r.definePrinter("pg_get_ruledef", printRule, types.Oid)
	r.defineSet("pg_partition_ancestors", []types.Field{{Name: "relid", Type: types.RegClass}}, func(call) ([][]any, error) { return nil, nil }, types.RegClass)
	r.define("pg_relation_is_publishable", types.Bool, func(c call) (any, error) {
		table := c.Catalog.GetTable(c.getOID(0))
		return table != nil && table.Kind == catalog.KindTable && !table.Unlogged, nil
	}, types.RegClass)
}

func (r *registry) defineFunctionPrinter(name string, format func(*deparse.Formatter, *catalog.Function) (string, error)) {
	r.define(name, types.Text, func(c call) (any, error) {
		if function := findFunction(c.Catalog, c.getOID(0)); function != nil {
			return format(NewFormatter(c.Environment, deparse.StylePlain), function)
		}
		return nil, nil
	}, types.Oid)
}

func (r *registry) defineStatisticsPrinter(name string, format func(*deparse.Formatter, *catalog.Table, *catalog.Statistics) (string, error)) {
	r.define(name, types.Text, func(c call) (any, error) {
		if table := c.Catalog.GetOwningTable(c.getOID(0)); table != nil && table.GetStatistics(c.getOID(0)) != nil {
			return format(NewFormatter(c.Environment, deparse.StylePlain), table, table.GetStatistics(c.getOID(0)))
		}
		return nil, nil
	}, types.Oid)
}

// The bits of the result of pg_relation_is_updatable.
const (
	canUpdate = 4
	canInsert = 8
	canDelete = 16
)

// getUpdateMask returns the statements that can write a table or view, with or without its INSTEAD OF triggers.
func getUpdateMask(environment *exec.Environment, table *catalog.Table, includesTriggers bool) (mask int) {
	if columns := listUpdatableColumns(environment, table); slices.Contains(columns, true) || table.Kind == catalog.KindTable {
		mask = canUpdate | canInsert | canDelete
	} else if columns != nil {
		mask = canDelete
	}
	for event, bit := range map[catalog.TriggerType]int{
		catalog.TriggerOnUpdate: canUpdate, catalog.TriggerOnInsert: canInsert, catalog.TriggerOnDelete: canDelete,
	} {
		mask |= choose(includesTriggers && table.HasInsteadOfTrigger(event), bit, 0)
	}
	return mask
}

func listUpdatableColumns(environment *exec.Environment, table *catalog.Table) []bool {
	return binder.ListUpdatableColumns(plan.Options{Catalog: environment.Catalog, LookupSystemFunctions: LookupFunctions}, table)
}

func printFunctionResult(c call) (any, error) {
	if function := findFunction(c.Catalog, c.getOID(0)); function != nil && !function.IsProcedure {
		return NewFormatter(c.Environment, deparse.StylePlain).FormatResultType(function), nil
	}
	return nil, nil
}

// printExpression prints stored text, which is one expression or a comma-separated list.
func printExpression(c call, formatter *deparse.Formatter) (any, error) {
	site := binder.ExpressionSite{Table: c.Catalog.GetTable(c.getOID(1)), AllowSubquery: true}
	if site.Table == nil && c.getOID(1) != 0 {
		return nil, nil
	}
	if column := findColumnByDefault(site.Table, c.getText(0)); column != nil {
		return formatter.FormatDefault(site.Table, column)
	}
	node, err := parser.ParseStoredExpression(c.getText(0))
	if err != nil {
		return nil, err
	}
	nodes := []*pg.Node{node}
	if list := node.GetRowExpr(); list.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST {
		nodes = list.Args
	}
	texts := make([]string, len(nodes))
	for i, node := range nodes {
		result, err := formatter.ForStoredText().FormatNode(site, node)
		if err != nil {
			return nil, err
		}
		texts[i] = result.Text
	}
	return strings.Join(texts, ", "), nil
}

// findColumnByDefault returns a column of table, which may be nil, whose default or generation expression is text.
func findColumnByDefault(table *catalog.Table, text string) *catalog.Column {
	for i := 0; table != nil && i < len(table.Columns); i++ {
		if column := &table.Columns[i]; column.DefaultOID != 0 && cmp.Or(column.Default, column.Generated) == text {
			return column
		}
	}
	return nil
}

func printConstraint(c call, formatter *deparse.Formatter) (any, error) {
	if table := c.Catalog.GetOwningTable(c.getOID(0)); table != nil {
		if constraint := table.GetConstraint(c.getOID(0)); constraint.Exists() {
			return formatter.FormatConstraint(table, constraint)
		}
	}
	return nil, nil
}

func printTrigger(c call, formatter *deparse.Formatter) (any, error) {
	if table := c.Catalog.GetOwningTable(c.getOID(0)); table != nil {
		if trigger := table.GetTrigger(c.getOID(0)); trigger != nil {
			return formatter.FormatTrigger(table, trigger)
		}
	}
	return nil, nil
}

func printView(c call, formatter *deparse.Formatter) (any, error) {
	return formatViewDefinition(formatter, c.Catalog.GetTable(c.getOID(0)))
}

func printNamedView(c call, formatter *deparse.Formatter) (any, error) {
	oid, err := c.Names.ResolveObjectName(types.RegClass, c.getText(0))
	if err != nil {
		return nil, err
	}
	return formatViewDefinition(formatter, c.Catalog.GetTable(oid))
}

// formatViewDefinition returns NULL unless view, which may be nil, has a query.
func formatViewDefinition(formatter *deparse.Formatter, view *catalog.Table) (any, error) {
	if view == nil || view.Query == "" {
		return nil, nil
	}
	result, err := formatter.FormatView(view)
	return result.Text + ";", err
}

// printRule prints the rule that defines a view, which is the only kind.
func printRule(c call, formatter *deparse.Formatter) (any, error) {
	for view := range catalog.IterateObjects[*catalog.Table](c.Catalog) {
		if view.Query != "" && view.GetRuleOID() == c.getOID(0) {
			result, err := formatter.FormatView(view)
			return `CREATE RULE "_RETURN" AS` + "\n    ON SELECT TO " + formatter.FormatTableName(view) + " DO INSTEAD " + result.Text + ";", err
		}
	}
	return nil, nil
}

// printIndex prints a whole index, or only its column with the one-based number of the second argument.
func printIndex(c call) (any, error) {
	relation := c.Catalog.GetRelation(c.getOID(0))
	if relation.Index == nil {
		return nil, nil
	}
	hasOptions := len(c.args) > 1
	formatter := NewFormatter(c.Environment, choose(hasOptions && c.args[2].GetBool(), deparse.StylePretty, deparse.StylePlain))
	if !hasOptions || c.args[1].GetInt() == 0 {
		return formatter.FormatIndex(relation.Table, relation.Index)
	}
	columns, position := listIndexColumns(relation.Table, relation.Index), int(c.args[1].GetInt())-1
	if position < 0 || position >= len(columns) {
		return "", nil
	}
	return formatter.FormatIndexColumn(relation.Table, columns[position])
}
