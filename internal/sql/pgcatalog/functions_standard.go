package pgcatalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// defineStandardFunctions adds the functions behind pg_settings and the columns of information_schema, which tools also call directly.
func (r *registry) defineStandardFunctions() {
	findRelation := func(name string) *catalog.Table {
		return catalog.Empty.FindRelationInSchema(catalog.SystemSchemaOID, name).Table
	}
	firstIndex := len(r.all)
	settings := findRelation("pg_settings")
	r.defineSet("pg_show_all_settings", slices.Clone(settings.RowType.Fields), func(c call) ([][]any, error) {
		rows, err := c.SystemTables.ScanSystemTable(c.Environment, settings, nil)
		return mapSlice(rows, func(row []types.Datum) []any { return mapSlice(row, func(value types.Datum) any { return value }) }), err
	})
	attributeType, typeType := findRelation("pg_attribute").RowType, findRelation("pg_type").RowType
	r.define("_pg_truetypid", types.Oid, selectBaseField("atttypid", "typbasetype"), attributeType, typeType)
	r.define("_pg_truetypmod", types.Int4, selectBaseField("atttypmod", "typtypmod"), attributeType, typeType)
	for _, facet := range []struct {
		name string
		get  func(typeFacets) any
	}{
		{"_pg_char_max_length", func(facets typeFacets) any { return facets.characterLength }},
		{"_pg_char_octet_length", func(facets typeFacets) any { return facets.octetLength }},
		{"_pg_numeric_precision", func(facets typeFacets) any { return facets.precision }},
		{"_pg_numeric_precision_radix", func(facets typeFacets) any { return facets.radix }},
		{"_pg_numeric_scale", func(facets typeFacets) any { return facets.scale }},
		{"_pg_datetime_precision", func(facets typeFacets) any { return facets.datetimePrecision }},
	} {
		r.define(facet.name, types.Int4, func(c call) (any, error) {
			if builtin := types.LookupOID(c.getOID(0)); builtin != nil {
				return facet.get(getTypeFacets(builtin.WithTypmod(int32(c.args[1].GetInt())))), nil
			}
			return nil, nil
		}, types.Oid, types.Int4)
	}
	for _, function := range r.all[firstIndex:] {
		function.NeedsVersion7 = true
	}
}

// selectBaseField reads a field of a row of pg_attribute, or one of the row of pg_type that follows it if that is a domain.
func selectBaseField(attributeField, domainField string) implementation {
	return func(c call) (any, error) {
		getField := func(argument int, name string) types.Datum {
			row := c.args[argument].GetRecord()
			if position := slices.IndexFunc(row.Type.Fields, func(field types.Field) bool { return field.Name == name }); position >= 0 {
				return row.Values[position]
			}
			return types.Null
		}
		if types.AreIdentical(getField(1, "typtype"), types.NewChar('d')) {
			return getField(1, domainField), nil
		}
		return getField(0, attributeField), nil
	}
}
