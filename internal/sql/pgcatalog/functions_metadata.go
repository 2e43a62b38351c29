package pgcatalog

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// defineMetadataFunctions adds the functions that the metadata interfaces of drivers, such as JDBC's, call.
func (r *registry) defineMetadataFunctions() {
	r.defineSet("pg_get_keywords", []types.Field{
		{Name: "word", Type: types.Text}, {Name: "catcode", Type: types.Char}, {Name: "barelabel", Type: types.Bool},
		{Name: "catdesc", Type: types.Text}, {Name: "baredesc", Type: types.Text},
	}, listKeywords)
	r.define("pg_index_column_has_property", types.Bool, getIndexColumnProperty, types.RegClass, types.Int4, types.Text)
	r.define("pg_basetype", types.RegType, getBaseType, types.RegType)
	r.define("pg_column_is_updatable", types.Bool, isColumnUpdatable, types.RegClass, types.Int2, types.Bool)
	r.define("oidvectortypes", types.Text, formatTypeVector, types.OidVector)
	// As in PostgreSQL for a table without statistics.
	r.define("pg_stat_get_live_tuples", types.Int8, returnConstant(0), types.Oid)
	r.define("pg_stat_get_dead_tuples", types.Int8, returnConstant(0), types.Oid)
	r.defineSet("pg_available_extensions", []types.Field{{Name: "name", Type: types.Name}, {Name: "default_version", Type: types.Text}, {Name: "comment", Type: types.Text}},
		func(call) ([][]any, error) {
			return mapSlice(availableExtensions, func(e *catalog.Extension) []any { return []any{e.Name, e.Version, e.Comment} }), nil
		})
}

func getBaseType(c call) (any, error) {
	if found := c.Catalog.GetType(c.getOID(0)); found != nil {
		for found.Domain != nil {
			found = found.Domain.Base
		}
		return found.GetCatalogOID(), nil
	}
	return nil, nil
}

func isColumnUpdatable(c call) (any, error) {
	table := c.Catalog.GetTable(c.getOID(0))
	if table == nil {
		return false, nil
	}
	position, isUpdatable := table.FindColumnByID(catalog.ColumnID(c.args[1].GetInt())), listUpdatableColumns(c.Environment, table)
	hasTriggers := c.args[2].GetBool() && table.HasInsteadOfTrigger(catalog.TriggerOnUpdate) && table.HasInsteadOfTrigger(catalog.TriggerOnDelete)
	return position >= 0 && (getRelationKind(table) == 'r' || hasTriggers || isUpdatable != nil && isUpdatable[position]), nil
}

func formatTypeVector(c call) (any, error) {
	oids := c.args[0].GetArray().Elements
	if err := c.Meter.Step(functionStepCount * len(oids)); err != nil {
		return nil, err
	}
	return strings.Join(mapSlice(oids, func(oid types.Datum) string {
		if found := c.Catalog.GetType(catalog.OID(oid.GetInt())); found != nil {
			return getNames(c.Environment).FormatBaseType(found)
		}
		return choose(oid.GetInt() == 0, "-", "???")
	}), ", "), nil
}

var keywordCategories = map[pg.KeywordKind]struct{ code, description string }{
	pg.KeywordKind_UNRESERVED_KEYWORD:     {"U", "unreserved"},
	pg.KeywordKind_COL_NAME_KEYWORD:       {"C", "unreserved (cannot be function or type name)"},
	pg.KeywordKind_TYPE_FUNC_NAME_KEYWORD: {"T", "reserved (can be function or type name)"},
	pg.KeywordKind_RESERVED_KEYWORD:       {"R", "reserved"},
}

func listKeywords(c call) (rows [][]any, err error) {
	for _, keyword := range parser.ListKeywords() {
		category := keywordCategories[keyword.Kind]
		rows = append(rows, []any{keyword.Word, category.code, keyword.IsBareLabel, category.description,
			choose(keyword.IsBareLabel, "can be bare label", "requires AS")})
	}
	return rows, c.Meter.Step(len(rows))
}

// getIndexColumnProperty implements pg_index_column_has_property, which is NULL for an unknown property.
func getIndexColumnProperty(c call) (any, error) {
	index, position := c.Catalog.GetRelation(c.getOID(0)).Index, int(c.args[1].GetInt())-1
	if index == nil || position < 0 || position >= len(index.Keys) {
		return nil, nil
	}
	key := index.Keys[position]
	properties := map[string]bool{
		"orderable": true, "asc": !key.Descending, "desc": key.Descending, "nulls_first": key.NullsFirst, "nulls_last": !key.NullsFirst,
	}
	property, isBTree := strings.ToLower(c.getText(2)), index.Method == catalog.MethodBTree
	if value, isKnown := properties[property]; isKnown {
		return value && isBTree, nil
	}
	switch {
	case !slices.Contains([]string{"returnable", "search_array", "search_nulls", "distance_orderable"}, property):
		return nil, nil
	case !isBTree:
		return nil, sqlstate.Unsupportedf("the property %s of an index that is no B-tree", property)
	}
	return property != "distance_orderable", nil
}
