package containment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
)

var extensionNames = []string{"pgcrypto", "pg_trgm", "unaccent", "citext", "fuzzystrmatch", "uuid-ossp"}

// inputs holds the expressions for one type. A call gets each extreme input in each position, beside ordinary ones, and
// then extreme inputs in all positions. Building one takes some tens of milliseconds.
type inputs struct {
	ordinary string
	extreme  []string
}

var extremeTexts = []string{
	"repeat('a', 30000000)", "repeat('ab, ', 5000000)", `repeat(U&'\FDFA\0301', 5000000)`, `repeat('"\', 10000000)`, "repeat('1', 100000)",
	"repeat('%a', 2000) || 'b'", "repeat('(a*)*', 300) || 'b'", "repeat('(', 1000000)", "repeat('%s%1$99999s', 100000)", "''",
}

var extremeDocuments = []string{
	"'[' || repeat('1,', 1000000) || '1]'", `'"' || repeat('a b ', 5000000) || '"'`, `repeat('{"a":[', 499) || '"a"' || repeat(']}', 499)`,
	`(SELECT json_object_agg(g, 'a')::text FROM generate_series(1, 100000) g)`, "'[' || repeat('1e100000,', 10000) || '1]'",
}

var inputsByType = map[string]inputs{
	"text":    {"'a'", extremeTexts},
	"varchar": {"'a'", extremeTexts[:2]},
	"bpchar":  {"'a'", []string{"repeat('a', 30000000)", "repeat(' ', 30000000)"}},
	"citext":  {"'a'", extremeTexts[:3]},
	"name":    {"'UTF8'", nil},
	"char":    {"'a'", nil},
	"bytea":   {"'a'", []string{"convert_to(repeat('a', 30000000), 'UTF8')", "convert_to(repeat('é', 15000000), 'UTF8')"}},
	"bool":    {"true", nil},
	"int2":    {"1", []string{"32767"}},
	"int4":    {"1", []string{"2147483647", "-2147483647", "100000000", "100000"}},
	"int8":    {"1", []string{"9223372036854775807", "100000000"}},
	"float4":  {"0.5", nil},
	"float8":  {"0.5", []string{"1e308"}},
	"numeric": {"1.5", []string{"repeat('9', 131000)", "'0.' || repeat('7', 16383)", "'1.' || repeat('0', 16000) || '1'", "30000"}},
	"json":    {`'{"a": [1]}'`, extremeDocuments},
	"jsonb":   {`'{"a": [1]}'`, extremeDocuments},
	"jsonpath": {"'$.a'", []string{
		"'$' || repeat('.**', 1000)", "'$' || repeat('[0,0]', 500)", "'$.** ? ($.** == $.**.size())'", `'$.** ? (@ like_regex "(a b *)*c")'`,
	}},
	"tsvector":    {"'a:1 b:2'", []string{"(SELECT string_agg('a' || g || ':' || g % 16000 + 1, ' ') FROM generate_series(1, 60000) g)"}},
	"tsquery":     {"'a'", []string{"repeat('a:* | ', 4900) || 'a'", "repeat('a:* <-> ', 4900) || 'a'", "repeat('!(a & ', 400) || 'b' || repeat(')', 400)"}},
	"regconfig":   {"'english'", nil},
	"bit":         {"'1'", nil},
	"varbit":      {"'1'", []string{"repeat('10', 15000000)"}},
	"date":        {"'2024-01-01'", []string{"'5874897-01-01'"}},
	"timestamp":   {"'2024-01-01'", []string{"'294276-01-01'"}},
	"timestamptz": {"'2024-01-01'", []string{"'294276-01-01'"}},
	"interval":    {"'1 microsecond'", []string{"'178000000 years'"}},
	"numrange":    {"'[1,2]'", []string{"numrange(0, repeat('9', 131000)::numeric)"}},
	"_int4":       {"ARRAY[1]", []string{"array_fill(1, ARRAY[1000000])", "ARRAY[100000000]", "array_fill(1, ARRAY[10, 10, 10, 10, 10, 10])"}},
	"_float8":     {"ARRAY[0.5]", []string{"array_fill(0.5, ARRAY[1000000])"}},
	"_text": {"ARRAY['a']", []string{
		"array_fill('a'::text, ARRAY[1000000])", "array_fill(NULL::text, ARRAY[1000000])", "array_fill(repeat('a', 100000), ARRAY[300])",
		"ARRAY(SELECT g::text FROM generate_series(1, 200000) g)",
	}},
	"_jsonb": {"ARRAY['1']", nil},
	"record": {"ROW(1, 'a')", []string{
		strings.Repeat("ROW(", 40) + `'"'::text` + strings.Repeat(")", 40), "ROW(repeat('\"', 30000000), array_fill(1, ARRAY[500000]))",
	}},
}

// polymorphicTypes lists the types that stand for a pseudo-type. A call uses the same index for all its parameters.
var polymorphicTypes = map[string][]string{
	"any": {"text", "_text", "record", "jsonb"}, "anyelement": {"text", "int4", "record", "_text"}, "anynonarray": {"text", "int4", "record"},
	"anycompatible": {"text", "int4"}, "anycompatiblenonarray": {"text", "int4"}, "anyarray": {"_text", "_int4"},
	"anycompatiblearray": {"_text", "_int4"}, "anyrange": {"numrange"},
}

func getInputs(parameter *types.Type, variantIndex int) inputs {
	name := parameter.Name
	if names, isPolymorphic := polymorphicTypes[name]; isPolymorphic {
		name = names[variantIndex%len(names)]
	}
	found, isKnown := inputsByType[name]
	if !isKnown {
		return inputs{ordinary: "NULL"}
	}
	cast := func(expression string) string {
		if name == "record" {
			return expression
		}
		return fmt.Sprintf(`(%s)::"%s"`, expression, name)
	}
	result := inputs{ordinary: cast(found.ordinary)}
	for _, expression := range found.extreme {
		result.extreme = append(result.extreme, cast(expression))
	}
	return result
}

// listArguments returns the argument lists for parameters.
func listArguments(parameters []*types.Type) (lists [][]string) {
	const variantCount, combinationCount = 4, 4
	for variantIndex := range variantCount {
		all, ordinary := make([]inputs, len(parameters)), make([]string, len(parameters))
		for index, parameter := range parameters {
			all[index] = getInputs(parameter, variantIndex)
			ordinary[index] = all[index].ordinary
		}
		for index := range all {
			for _, extreme := range all[index].extreme {
				lists = append(lists, slices.Concat(ordinary[:index], []string{extreme}, ordinary[index+1:]))
			}
		}
		// The first argument is usually the data, and the others a pattern, a replacement or a size.
		for first := range combinationCount {
			for other := range len(extremeTexts) {
				arguments := slices.Clone(ordinary)
				for index := range all {
					if choices := all[index].extreme; len(choices) > 0 && (first < 2 || other < 2) {
						arguments[index] = choices[[]int{first, other}[min(index, 1)]%len(choices)]
					}
				}
				lists = append(lists, arguments)
			}
		}
		// An ordinary pattern that matches often, between extreme data and an extreme replacement.
		if len(all) > 2 && len(all[0].extreme) > 0 && len(all[2].extreme) > 0 {
			lists = append(lists, slices.Concat([]string{all[0].extreme[0], ordinary[1], all[2].extreme[0]}, ordinary[3:]))
		}
	}
	return lists
}

func formatCall(function *builtins.Function, arguments []string) string {
	if last := len(arguments) - 1; function.Variadic && !function.Parameters[last].Is(types.Any) {
		arguments = append(arguments[:last:last], "VARIADIC "+arguments[last])
	} else if function.Variadic {
		arguments = append(slices.Clone(arguments), slices.Repeat(arguments[last:], 1+last%2)...)
	}
	call := fmt.Sprintf(`"%s"(%s)`, function.Name, strings.Join(arguments, ", "))
	switch {
	case function.IsOrderedSet:
		return fmt.Sprintf(`SELECT "%s"(%s) WITHIN GROUP (ORDER BY %s) IS NULL FROM generate_series(1, 1000)`,
			function.Name, strings.Join(arguments[:function.DirectCount], ", "), strings.Join(arguments[function.DirectCount:], ", "))
	case function.Kind == builtins.KindAggregate:
		return "SELECT " + call + " IS NULL FROM generate_series(1, 1000)"
	case function.Kind == builtins.KindSetReturning:
		return "SELECT count(*) FROM (SELECT " + call + ") s"
	}
	return "SELECT " + call + " IS NULL"
}

// listCallCases covers every built-in function and operator, and the input, output and ordering of every type.
func listCallCases() (cases []testCase) {
	add := func(name, statement string) { cases = append(cases, testCase{name: name, statement: statement}) }
	functions := builtins.ListFunctions()
	for _, extension := range extensionNames {
		provided, _ := builtins.LookupExtensionFunctions(extension)
		functions = append(functions, provided...)
	}
	for _, function := range functions {
		if strings.HasPrefix(function.Name, "pg_sleep") || strings.Contains(function.Name, "advisory") {
			continue // They wait.
		}
		for _, arguments := range listArguments(function.Parameters) {
			add("function "+function.Name, formatCall(function, arguments))
		}
	}
	for _, operator := range builtins.ListOperators() {
		for _, arguments := range listArguments(operator.Parameters) {
			last := len(arguments) - 1
			add("operator "+operator.Name, fmt.Sprintf("SELECT (%s %s %s) IS NULL", strings.Join(arguments[:last], ""), operator.Name, arguments[last]))
		}
	}
	texts := slices.Concat(extremeTexts, extremeDocuments, []string{
		"'{' || repeat('1,', 10000000) || '1}'", "repeat('1 day ', 3000000)", "repeat(' ', 30000000) || '1'", "repeat('a & ', 5000000)",
	})
	for _, builtin := range types.ListBuiltins() {
		if builtin.Category == types.CategoryPseudo && builtin.Name != "record" {
			continue
		}
		for _, text := range texts {
			add("input "+builtin.Name, fmt.Sprintf(`SELECT (%s)::"%s" IS NULL`, text, builtin.Name))
		}
		for _, value := range getInputs(builtin, 0).extreme {
			for _, format := range []string{
				"SELECT %s", "SELECT ARRAY[ROW(%s)]::text IS NULL", "COPY (SELECT %s) TO STDOUT (FORMAT csv)",
				"COPY (SELECT %s) TO STDOUT (FORMAT binary)", "SELECT count(DISTINCT (%s, g)) FROM generate_series(1, 1000) g",
				"SELECT count(*) FROM (SELECT %s FROM generate_series(1, 1000) ORDER BY 1) s", "BEGIN; CREATE TABLE t AS SELECT %s AS v; CREATE INDEX ON t (v)",
			} {
				add("value "+builtin.Name, fmt.Sprintf(format, value))
			}
		}
	}
	slices.SortFunc(cases, func(a, b testCase) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.statement, b.statement))
	})
	return slices.Compact(cases)
}
