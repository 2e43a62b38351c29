package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
)

// valueType is a type of generated expressions. None of its templates can fail or grow without bound, and its
// values are identical whenever they are equal, so no result depends on the order of evaluation.
type valueType struct {
	name        string
	columnTypes []string
	literals    []string // Few, so that predicates and joins match often.
	templates   []string // {name} is an expression of that type.
	aggregates  []string
}

func split(list string) []string { return strings.Split(list, "; ") }

var valueTypes = []*valueType{
	{"int", split("int; int; bigint; smallint"), split("0; 1; 2; 3; 4; 5; 7; 10; -1; -3; 200; 999"),
		split(
			"(({int}::int + {int}) % 1000); (({int}::int - {int}) % 1000); ({int}::int * {int} % 1000); ({int} / nullif({int}, 0)); " +
				"abs({int}); (- {int}); length({text}); {bool}::int; cardinality({text[]}); extract(day FROM {date})::int; " +
				"({jsonb} ->> 'n')::int; (({date} - {date}) % 1000); (round({numeric})::int % 1000); array_position({text[]}, {text})",
		),
		split("(count(*)@ % 1000); (count({any})@ % 1000); (count(DISTINCT {any})@ % 1000); (sum({int}::int)@ % 1000); min({int})@; " +
			"max({int})@; (sum(DISTINCT {int}::int)@ % 1000)")},
	{"text", split("text; text; varchar(30)"), split("; a; ab; abc; b; B; ba; é; a b; a%; z; it's"),
		split(
			"left({text} || {text}, 12); lower({text}); upper({text}); substr({text}, {int}::int % 3, 2); {int}::text; trim({text}); " +
				"({jsonb} ->> 's'); ({text[]})[1]; {mood}::text; left(concat({text}, {int}), 12); to_char({date}, 'YYYY-MM'); reverse({text})",
		),
		split("min({text})@; max({text})@; left(string_agg(# ORDER BY {=})@, 12)")},
	{"bool", split("boolean"), split("true; false"),
		split("({bool} AND {bool}); ({bool} OR {bool}); (NOT {bool}); ({bool} IS TRUE); ({bool} IS NOT FALSE); ({any} IS NULL); " +
			"({text} LIKE 'a%'); ({text} ILIKE '%b_'); ({text} ~ '^[ab]+$'); ({text} = ANY ({text[]})); ({text[]} && {text[]}); " +
			"({jsonb} @> {jsonb}); ({jsonb} ? {text}); ({int} < {numeric}); ({date} <= {timestamp}); ({timestamp} > {timestamptz}); " +
			"(({int}, {text}) < ({int}, {text})); (({int}, {text}) = ({int}, {text})); ({int} <> ALL (ARRAY[{int}, {int}])); " +
			"({T} IS DISTINCT FROM {T}); ({T} = {T}); ({T} >= {T}); ({T} NOT IN ({T}, {T})); ({T} BETWEEN {T} AND {T})"),
		split("bool_and({bool})@; bool_or({bool})@")},
	{"numeric", split("numeric(8, 2)"), split("0.00; 1.00; 1.50; 2.00; -0.25; 9.99; 100.10"),
		split(
			"(({numeric} + {numeric}) % 1000); round({numeric} * {numeric} % 1000, 2); round({numeric} / 3, 2); {int}::numeric(8, 2)",
		),
		split("(sum({numeric})@ % 1000); round(avg({numeric})@, 2); round(avg({int})@, 2); max({numeric})@")},
	{"float8", split("float8; real"), split("0; 1; 0.5; -2.25; 100"), split("{int}::float8; abs({float8}); ({int}::float8 / 4)"),
		split("min({float8})@")},
	{"date", split("date"), split("2024-01-01; 2024-01-31; 2024-02-29; 2024-03-10; 1999-12-31"),
		split("({date} + {int}::int % 40); {timestamp}::date; {timestamptz}::date"), split("min({date})@")},
	{"timestamp", split("timestamp; timestamp(3)"), split("2024-01-01; 2024-01-01 12:00; 2024-02-29 23:59:59.5; 2024-03-10 02:30"),
		split("({timestamp} + {int} % 50 * interval '1 hour'); date_trunc('month', {timestamp}); {date}::timestamp; " +
			"({timestamptz} AT TIME ZONE 'Asia/Tokyo')"), split("max({timestamp})@")},
	{
		"timestamptz",
		split("timestamptz"),
		split("2024-01-01 00:00+00; 2024-01-01 07:00-05; 2024-03-10 07:00+00; 2024-03-01 04:59:59.5+00"),
		split(
			"({timestamptz} - interval '1 day'); {timestamp}::timestamptz; date_trunc('day', {timestamptz})",
		),
		split("min({timestamptz})@"),
	},
	{
		"uuid",
		split("uuid"),
		split("00000000-0000-0000-0000-000000000001; a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11; ffffffff-ffff-ffff-ffff-ffffffffffff"),
		split("md5({text})::uuid"),
		nil,
	},
	{"jsonb", split("jsonb"), split(`{}; {"n": 1}; {"n": 2, "s": "a"}; {"s": "b", "a": [1, 2]}; {"n": null}`),
		split("({jsonb} || {jsonb}); jsonb_build_object('n', {int}, 's', {text}); ({jsonb} - {text})"),
		split("jsonb_build_object('s', left(md5((jsonb_agg(# ORDER BY {=})@)::text), 8))")},
	{"text[]", split("text[]"), split("{}; {a}; {a,b}; {b,NULL,ab}"),
		split("ARRAY[{text}, {text}]::text[]; ({text[]} || {text}::text)[1:4]; array_remove({text[]}, {text}); ({text[]})[2:3]"),
		split("(array_agg(DISTINCT {text}::text)@)[1:4]")},
	{"mood", split("mood"), split("sad; fine; happy"), nil, split("max({mood})@")},
}

// genericTemplates apply to every type. {T} is the type itself.
var genericTemplates = split("coalesce({T}, {T}); nullif({T}, {T}); greatest({T}, {T}); least({T}, {T}); " +
	"CASE WHEN {bool} THEN {T} ELSE {T} END; CASE {int} WHEN {int} THEN {T} WHEN 1 THEN {T} END")

func lookupType(name string) *valueType {
	return valueTypes[slices.IndexFunc(valueTypes, func(t *valueType) bool { return t.name == name })]
}

// column is a column in scope, or of a table.
type column struct {
	name      string
	valueType *valueType
}

// Generator produces a reproducible sequence of statements.
type Generator struct {
	// shape decides the structure of a statement, and values its literals. Reusing a shape with other literals
	// exercises the plan cache.
	shape, values *rand.Rand
	tables        []*table
	large         *largeTable
	nameCount     int // Aliases are numbered within a statement.
	indexCount    int
	// parameters is nil unless the current statement may have parameters.
	parameters      [][]byte
	isInTransaction bool
	recentSeeds     []uint64
}

func (g *Generator) hasChance(percent int) bool { return g.shape.IntN(100) < percent }

func (g *Generator) makeName(prefix string) string {
	g.nameCount++
	return fmt.Sprint(prefix, g.nameCount)
}

// drawType favors the first types of valueTypes.
func (g *Generator) drawType() *valueType {
	if g.hasChance(60) {
		return pick(g.shape, valueTypes[:2])
	}
	return pick(g.shape, valueTypes)
}

// drawLiteral returns a literal or parameter that takes its type from the context.
func (g *Generator) drawLiteral(t *valueType) string {
	value := pick(g.values, t.literals)
	switch {
	case g.parameters != nil && g.hasChance(60):
		g.parameters = append(g.parameters, []byte(value))
		return fmt.Sprint("$", len(g.parameters))
	case g.values.IntN(15) == 0:
		return "NULL"
	case t.name == "int" || t.name == "numeric" || t.name == "bool":
		return value
	}
	return types.QuoteLiteral(value)
}

func selectColumns(scope []column, t *valueType) []column {
	return slices.DeleteFunc(slices.Clone(scope), func(c column) bool { return c.valueType != t })
}

func (g *Generator) drawExpression(scope []column, t *valueType, depth int) string {
	candidates := selectColumns(scope, t)
	switch choice := g.shape.IntN(100); {
	case depth > 0 && choice < 40 && t.templates != nil:
		return g.expand(pick(g.shape, t.templates), scope, g.drawType(), depth-1)
	case depth > 0 && choice < 50:
		return g.expand(pick(g.shape, genericTemplates), scope, t, depth-1)
	case depth > 1 && choice < 57:
		return "(" + g.drawQuery(scope, []*valueType{t}, depth-2, true) + ")"
	case len(candidates) > 0 && g.hasChance(80):
		return pick(g.shape, candidates).name
	}
	return fmt.Sprintf("(%s)::%s", g.drawLiteral(t), t.name)
}

var placeholderPattern = regexp.MustCompile(`\{[\w\[\]]+\}`)

// expand fills a template's placeholders. {T} has the type generic, and {any} a random type.
func (g *Generator) expand(template string, scope []column, generic *valueType, depth int) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		switch name := placeholder[1 : len(placeholder)-1]; name {
		case "T":
			return g.drawExpression(scope, generic, depth)
		case "any":
			return g.drawExpression(scope, g.drawType(), depth)
		default:
			return g.drawExpression(scope, lookupType(name), depth)
		}
	})
}

// drawPredicate returns a condition, most often one that an index or a join can use.
func (g *Generator) drawPredicate(scope []column, depth int) string {
	subject := pick(g.shape, scope)
	drawOperand := func() string {
		if g.hasChance(15) {
			return g.drawExpression(scope, subject.valueType, 1)
		}
		return g.drawLiteral(subject.valueType)
	}
	switch choice := g.shape.IntN(100); {
	case choice < 22 && depth > 0:
		return fmt.Sprintf(
			"(%s %s %s)",
			g.drawPredicate(scope, depth-1),
			pick(g.shape, split("AND; AND; OR")),
			g.drawPredicate(scope, depth-1),
		)
	case choice < 30 && depth > 1:
		operator := pick(g.shape, split("IN; IN; NOT IN; > ANY; <= ALL"))
		return fmt.Sprintf("%s %s (%s)", subject.name, operator, g.drawQuery(scope, []*valueType{subject.valueType}, depth-2, false))
	case choice < 37 && depth > 1:
		return fmt.Sprintf(
			"%s (%s)",
			pick(g.shape, split("EXISTS; NOT EXISTS")),
			g.drawQuery(scope, []*valueType{g.drawType()}, depth-2, false),
		)
	case choice < 65:
		return fmt.Sprintf("%s %s %s", subject.name, pick(g.shape, split("=; =; <; <=; >; >=; <>")), drawOperand())
	case choice < 71:
		return fmt.Sprintf(
			"%s %s (%s, %s, %s)",
			subject.name,
			pick(g.shape, split("IN; IN; NOT IN")),
			drawOperand(),
			drawOperand(),
			drawOperand(),
		)
	case choice < 76:
		return fmt.Sprintf("%s BETWEEN %s AND %s", subject.name, drawOperand(), drawOperand())
	case choice < 82:
		return subject.name + pick(g.shape, []string{" IS NULL", " IS NOT NULL"})
	case choice < 86:
		other := pick(g.shape, scope)
		return fmt.Sprintf("(%s, %s) %s (%s, %s)", subject.name, other.name, pick(g.shape, split("<; >; >=; =")), drawOperand(),
			g.drawLiteral(other.valueType))
	case choice < 90 && subject.valueType.name == "text":
		return fmt.Sprintf("%s LIKE '%s'", subject.name, pick(g.values, split(`a%; ab%; b_; %a; a\%; é%`)))
	}
	return g.expand(pick(g.shape, lookupType("bool").templates), scope, subject.valueType, min(depth, 1))
}

// drawAggregate returns an aggregate over rows, or "" if t has none. suffix is an OVER clause, or empty.
func (g *Generator) drawAggregate(rows []column, t *valueType, suffix string) string {
	if t.aggregates == nil {
		return ""
	}
	template := pick(g.shape, t.aggregates)
	if suffix != "" && (strings.Contains(template, "DISTINCT") || strings.Contains(template, "#")) {
		return ""
	}
	if g.hasChance(20) {
		suffix = " FILTER (WHERE " + g.drawPredicate(rows, 0) + ")" + suffix
	}
	// An ordered aggregate sorts by its argument, so that ties are not visible.
	argument, call := pick(g.shape, rows).name+"::text", g.expand(template, rows, t, 1)
	if strings.Contains(template, "string_agg") {
		argument += ", ','"
	}
	before, after, _ := strings.Cut(call, ")@")
	return strings.NewReplacer("(# ", "("+argument+" ", "{=}", strings.TrimSuffix(argument, ", ','")).
		Replace(before) +
		")" + suffix + after
}
