package types

import (
	"strings"
)

// restrictedKeywords are the keywords that cannot be used as an unquoted identifier everywhere.
var restrictedKeywords = func() map[string]bool {
	keywords := map[string]bool{}
	for keyword := range strings.FieldsSeq(`
		all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both
		case cast char character check coalesce collate collation column concurrently constraint create cross
		current_catalog current_date current_role current_schema current_time current_timestamp current_user dec
		decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign
		freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect
		interval into is isnull join json json_array json_arrayagg json_exists json_object json_objectagg
		json_query json_scalar json_serialize json_table json_value lateral leading least left like limit localtime
		localtimestamp merge_action national natural nchar none normalize not notnull null nullif numeric offset on
		only or order out outer overlaps overlay placing position precision primary real references returning right
		row select session_user setof similar smallint some substring symmetric system_user table tablesample then
		time timestamp to trailing treat trim true union unique user using values varchar variadic verbose when
		where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
		xmlroot xmlserialize xmltable
	`) {
		keywords[keyword] = true
	}
	return keywords
}()

// QuoteIdentifier is quote_ident.
func QuoteIdentifier(name string) string {
	if name != "" && name[0] > '9' && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" &&
		!restrictedKeywords[name] {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// QuoteLiteral is quote_literal.
func QuoteLiteral(text string) string {
	quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
	if strings.Contains(text, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

// String returns t's name as error messages print it, without a modifier: "character varying".
func (t *Type) String() string {
	switch {
	case t.Domain != nil:
		return formatUserTypeName(t.Domain.Schema, t.Domain.Name)
	case t.Element != nil && !t.IsVector():
		return t.Element.String() + "[]"
	case t.sqlName != "":
		return t.sqlName
	case t.Schema == CatalogSchema:
		return t.Name
	}
	return formatUserTypeName(t.Schema, t.Name)
}

func formatUserTypeName(schema, name string) string {
	if schema == "public" || schema == "pg_temp" {
		return QuoteIdentifier(name)
	}
	return QuoteIdentifier(schema) + "." + QuoteIdentifier(name)
}

// FormatName returns t's name as format_type prints it with a modifier: "character varying(10)[]".
// A user-defined type is qualified unless its schema is public.
func (t *Type) FormatName() string {
	switch {
	case t.Domain != nil:
		return t.String()
	case t.Element != nil && !t.IsVector():
		return t.Element.FormatName() + "[]"
	case t.Is(BPChar) && t.Typmod < 0:
		return t.Name // The name "character" would mean character(1).
	case t.Is(Bit) && t.Typmod < 0:
		return `"bit"` // Without quotes, it would mean bit(1).
	case t.hasTimePrecision():
		return strings.Replace(t.sqlName, " ", t.formatModifier()+" ", 1)
	}
	return t.String() + t.formatModifier()
}
