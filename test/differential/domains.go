package differential

import (
	"fmt"
	"strings"
)

// modifiedTypes are base types with a modifier, and literals that it keeps, rounds or rejects.
var modifiedTypes = []struct {
	name     string
	literals []string
}{
	{"varchar(3)", split("a; abc; abc  ; abcd")},
	{"char(3)", split("a; abc; abc  ; abcd")},
	{"numeric(4, 1)", split("1; 1.25; 999.94; 999.95")},
	{"timestamp(0)", split("2024-01-01; 2024-01-01 23:59:59.5; 2024-01-01 12:00:00.4")},
	{"time(1)", split("12:00; 12:00:00.25; 23:59:59.96")},
	{"interval(0)", split("1 day; 1.5 seconds; -0.4 seconds")},
}

// domainTemplates convert the literal # to the domain @, or to one over it, in each context that applies a modifier.
// Arrays are cast to text, because an array of a domain is described as one of its base type.
var domainTemplates = []string{
	"SELECT #::@", "SELECT #::text::@", "SELECT #::@_nested", "SELECT ARRAY[#]::@[]::text", "SELECT ARRAY[#::@, NULL]::text",
	"SELECT (ROW(#)::@_pair).value",
	"SELECT coalesce(#::@, #)", "SELECT #::@ UNION ALL SELECT #::@", "SELECT @_echo(#)", "SELECT @_parse(#)",
	"SELECT jsonb_populate_record(NULL::@_pair, jsonb_build_object('value', #))", "SELECT count(*) FROM @_row WHERE value = #",
	"INSERT INTO @_row (value) VALUES (#) RETURNING value, nested, list::text",
	"INSERT INTO @_row (nested) VALUES (#), (NULL) RETURNING value, nested, list::text",
	"INSERT INTO @_row (list) VALUES (ARRAY[#::@]) RETURNING value, nested, list::text",
	"INSERT INTO @_row (list) VALUES (('{\"' || # || '\"}')::@[]) RETURNING value, nested, list::text",
	"UPDATE @_row SET value = #, nested = value RETURNING value, nested, list::text",
	"UPDATE @_row SET list[1] = # RETURNING value, nested, list::text",
}

// GenerateDomainUses returns domains over types with modifiers, and count conversions to them, some of which fail.
func (g *Generator) GenerateDomainUses(count int) []Statement {
	var texts []string
	for index, base := range modifiedTypes {
		for _, template := range split("CREATE DOMAIN @ AS " + base.name + "; CREATE DOMAIN @_nested AS @; CREATE TYPE @_pair AS (value @); " +
			"CREATE TABLE @_row (value @, nested @_nested, list @[]); INSERT INTO @_row DEFAULT VALUES; " +
			"CREATE FUNCTION @_echo(@) RETURNS @ LANGUAGE sql AS 'SELECT $1'; " +
			"CREATE FUNCTION @_parse(text) RETURNS @ LANGUAGE plpgsql AS 'DECLARE value @ := $1;BEGIN RETURN value;END'") {
			texts = append(texts, strings.ReplaceAll(template, "@", fmt.Sprint("d", index)))
		}
	}
	for range count {
		index := g.shape.IntN(len(modifiedTypes))
		replacer := strings.NewReplacer("@", fmt.Sprint("d", index), "#", "'"+pick(g.values, modifiedTypes[index].literals)+"'")
		texts = append(texts, replacer.Replace(pick(g.shape, domainTemplates)))
	}
	return makeWrites(texts)
}
