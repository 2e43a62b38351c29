package pgcatalog

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (r *registry) defineNameFunctions() {
	for _, aliasType := range []*types.Type{
		types.RegClass, types.RegType, types.RegNamespace, types.RegProc, types.RegProcedure, types.RegRole, types.RegCollation,
	} {
		r.define("to_"+aliasType.Name, aliasType, func(c call) (any, error) { return findObjectOID(c, aliasType) }, types.Text)
	}
	r.define("format_type", types.Text, formatType, types.Oid, types.Int4).AcceptsNull = true
	r.define("pg_input_is_valid", types.Bool, isValidInput, types.Text, types.Text)
	r.define("current_schema", types.Name, getCurrentSchema)
	r.define("current_schemas", types.Name.GetArrayType(), listCurrentSchemas, types.Bool)
	r.define("pg_trigger_depth", types.Int4, func(c call) (any, error) { return c.Triggers.GetTriggerDepth(), nil })
	r.define("pg_notify", types.Void, func(c call) (any, error) {
		return types.VoidValue, builtins.CheckNotification(c.getText(0), c.getText(1))
	}, types.Text, types.Text).AcceptsNull = true
	r.define("pg_my_temp_schema", types.Oid, func(c call) (any, error) {
		return choose(c.Catalog.HasTemporaryObjects(), catalog.TemporarySchemaOID, 0), nil
	})
	r.define("pg_is_other_temp_schema", types.Bool, returnConstant(false), types.Oid)
	r.define("pg_get_userbyid", types.Name, getUserByID, types.Oid)
	r.define("pg_get_serial_sequence", types.Text, getSerialSequence, types.Text, types.Text)
	r.define("pg_table_is_visible", types.Bool, isTableVisible, types.Oid)
	r.define("pg_type_is_visible", types.Bool, isTypeVisible, types.Oid)
	r.define("pg_function_is_visible", types.Bool, isFunctionVisible, types.Oid)
	for _, kind := range []string{"collation", "conversion", "opclass", "operator", "opfamily", "statistics_obj", "ts_config", "ts_dict"} {
		r.define("pg_"+kind+"_is_visible", types.Bool, returnConstant(true), types.Oid)
	}
	r.define("obj_description", types.Text, getObjectComment, types.Oid)
	r.define("obj_description", types.Text, getObjectComment, types.Oid, types.Name)
	r.define("col_description", types.Text, func(c call) (any, error) {
		return convertEmptyToNull(findDescription(c.Catalog, catalog.ClassRelation, c.getOID(0), catalog.ColumnID(c.args[1].GetInt()))), nil
	}, types.Oid, types.Int4)
	r.define("pg_describe_object", types.Text, identifyObject, types.Oid, types.Oid, types.Int4)
	r.define("pg_char_to_encoding", types.Int4, func(c call) (any, error) {
		return choose(slices.Contains([]string{"UTF8", "UTF-8", "UNICODE"}, strings.ToUpper(c.getText(0))), utf8Encoding, -1), nil
	}, types.Name)
	r.define("shobj_description", types.Text, func(c call) (any, error) {
		return convertEmptyToNull(includeIf(c.getText(1) == "pg_database", c.Catalog.GetDatabase().Comment)), nil
	}, types.Oid, types.Name)
	r.define("txid_current", types.Int8, func(c call) (any, error) { return c.GetTransactionID() })
	r.defineSet("pg_options_to_table", []types.Field{{Name: "option_name", Type: types.Text}, {Name: "option_value", Type: types.Text}},
		listOptions, types.TextArray)
	r.defineSet("_pg_expandarray", []types.Field{{Name: "x", Type: types.AnyElement}, {Name: "n", Type: types.Int4}},
		expandArray, types.AnyArray)
}

// findObjectOID is the input function of a reg* type, except that a missing object is NULL.
func findObjectOID(c call, aliasType *types.Type) (any, error) {
	oid, err := c.Names.ResolveObjectName(aliasType, c.getText(0))
	if err == nil {
		return oid, nil
	}
	code := sqlstate.Convert(err).Code
	return nil, choose(code == sqlstate.SyntaxError || code == sqlstate.StatementTooComplex, err, nil)
}

func formatType(c call) (any, error) {
	switch found := c.Catalog.GetType(c.getOID(0)); {
	case c.args[0].IsNull():
		return nil, nil
	case found == nil:
		return choose(c.getOID(0) == 0, "-", "???"), nil
	case c.args[1].IsNull():
		return getNames(c.Environment).FormatBaseType(found), nil
	default:
		return getNames(c.Environment).FormatType(found.WithTypmod(int32(max(c.args[1].GetInt(), types.NoTypmod)))), nil
	}
}

// listPathSchemas returns the names of the search path's schemas that exist.
func listPathSchemas(c call, includeImplicit bool) []string {
	names := mapSlice(c.Catalog.GetSearchedSchemas(c.SearchPath, ""), func(schema *catalog.Schema) string { return schema.Name })
	return slices.DeleteFunc(names, func(name string) bool { return !includeImplicit && !slices.Contains(c.SearchPath.Schemas, name) })
}

func getCurrentSchema(c call) (any, error) {
	if names := listPathSchemas(c, false); len(names) > 0 {
		return names[0], nil
	}
	return nil, nil
}

func listCurrentSchemas(c call) (any, error) {
	return types.NewArray(toDatums(listPathSchemas(c, c.args[0].GetBool()))), nil
}

func getUserByID(c call) (any, error) { return c.GetRoleNames().GetName(c.getOID(0)), nil }

func getSerialSequence(c call) (any, error) {
	oid, err := c.Names.ResolveObjectName(types.RegClass, c.getText(0))
	table := c.Catalog.GetTable(oid)
	if table == nil {
		return nil, err
	}
	column, err := table.ResolveColumn(c.getText(1))
	if err != nil {
		return nil, err
	}
	for _, sequence := range c.Catalog.GetOwnedSequences(table) {
		if sequence.OwnerColumnID == column.ID {
			return getNames(c.Environment).Qualify(sequence.SchemaOID, sequence.Name, false), nil
		}
	}
	return nil, nil
}

func isTableVisible(c call) (any, error) {
	if relation := c.Catalog.GetRelation(c.getOID(0)); relation.Exists() {
		return getNames(c.Environment).IsRelationVisible(relation), nil
	}
	return nil, nil
}

func isTypeVisible(c call) (any, error) {
	if found := c.Catalog.GetType(c.getOID(0)); found != nil {
		return getNames(c.Environment).IsTypeVisible(found), nil
	}
	return nil, nil
}

func isFunctionVisible(c call) (any, error) {
	if function := findFunction(c.Catalog, c.getOID(0)); function != nil {
		return getNames(c.Environment).IsFunctionVisible(function), nil
	}
	return nil, nil
}

func getObjectComment(c call) (any, error) {
	var class catalog.Class
	if len(c.args) > 1 {
		relation := c.Catalog.FindRelationInSchema(catalog.SystemSchemaOID, c.getText(1))
		if !relation.Exists() {
			return nil, nil
		}
		class = relation.Table.OID
	}
	return convertEmptyToNull(findDescription(c.Catalog, class, c.getOID(0), 0)), nil
}

func identifyObject(c call) (any, error) {
	names, oid := getNames(c.Environment), c.getOID(1)
	if name, ok := findName(languages, oid); ok && c.getOID(0) == languageClass {
		return "language " + name, nil
	}
	if function := findFunction(c.Catalog, oid); function != nil && c.getOID(0) == catalog.ClassFunction {
		return "function " + names.FormatSignature(function), nil
	}
	if found := c.Catalog.GetType(oid); found != nil && c.getOID(0) == catalog.ClassType {
		return "type " + names.FormatBaseType(found), nil
	}
	return convertEmptyToNull(names.DescribeObject(catalog.Dependency{OID: oid, ColumnID: catalog.ColumnID(max(c.args[2].GetInt(), 0))})), nil
}

func listOptions(c call) ([][]any, error) {
	return mapSlice(c.args[0].GetArray().Elements, func(option types.Datum) []any {
		name, value, hasValue := strings.Cut(option.GetText(), "=")
		return []any{name, choose[any](hasValue, value, nil)}
	}), nil
}

func expandArray(c call) (rows [][]any, _ error) {
	for i, element := range c.args[0].GetArray().Elements {
		rows = append(rows, []any{element, i + 1})
	}
	return rows, nil
}

func isValidInput(c call) (any, error) {
	target, err := objectNames{c.Environment}.getSchemaObjectNames().ResolveTypeName(c.getText(1))
	if err != nil {
		return nil, err
	}
	value, err := target.ParseAndCoerce(&c.Settings, c.getText(0))
	if err == nil {
		err = exec.CheckDomains(c.Environment, target, value)
	}
	// Only these classes describe the input: a data exception, a violated constraint, and a syntax error or unknown name.
	if err != nil && slices.Contains([]string{"22", "23", "42", "3F"}, string(sqlstate.Convert(err).Code[:2])) {
		return false, nil
	}
	return true, err
}
