package sqltest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// valueType is the SQL type of a generated expression.
type valueType string

const (
	integerType   valueType = "bigint"
	textType      valueType = "text"
	numericType   valueType = "numeric"
	timestampType valueType = "timestamp"
	booleanType   valueType = "boolean"
)

type column struct {
	name      string
	valueType valueType
}

const (
	generatedTableCount = 4
	maxGeneratedID      = 24
)

var (
	valueTypes   = []valueType{integerType, integerType, integerType, textType, numericType, timestampType, booleanType}
	tableColumns = []column{{"id", integerType}, {"a", integerType}, {"b", integerType}, {"s", textType},
		{"n", numericType}, {"d", timestampType}, {"f", booleanType}}
)

// generator writes random statements whose results do not depend on the plan: it uses no volatile function, no
// operation that can fail on some rows, and LIMIT only under a total order. Values are few, so that they often match.
type generator struct {
	*rand.Rand
	aliasCount int
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 0))} }

func choose[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

func (g *generator) flipCoin(percent int) bool { return g.IntN(100) < percent }

// makeList joins between 1 and maxCount items.
func (g *generator) makeList(maxCount int, separator string, makeItem func() string) string {
	items := make([]string, 1+g.IntN(maxCount))
	for i := range items {
		items[i] = makeItem()
	}
	return strings.Join(items, separator)
}

func (g *generator) chooseTable() string { return fmt.Sprintf("t%d", g.IntN(generatedTableCount)) }

func (g *generator) makeDirection() string {
	return choose(g, "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")
}

// makeSchema returns the tables with their rows, and separately the indexes, which must not change any result.
func (g *generator) makeSchema() (tables, indexes []string) {
	for number := range generatedTableCount {
		key := choose(g, ", PRIMARY KEY (id)", ", PRIMARY KEY (id)", ", PRIMARY KEY (b, id), UNIQUE (id)", ", UNIQUE (id)")
		tables = append(tables, fmt.Sprintf("CREATE TABLE t%d (id int NOT NULL, a %s, b bigint NOT NULL, s %s, "+
			"n numeric(4, 1), d timestamp, f boolean%s)", number, choose(g, "int", "smallint"), choose(g, "text", "varchar(9)"), key))
		for _, id := range g.Perm(maxGeneratedID)[:4+g.IntN(14)] {
			tables = append(tables, fmt.Sprintf("INSERT INTO t%d VALUES %s", number, g.makeRow(id)))
		}
		for range g.IntN(5) {
			keys := g.makeList(3, ", ", func() string {
				return choose(g, "a", "a", "b", "s", "n", "d", "f", "(a + 1)", "upper(s)") + g.makeDirection()
			})
			unique := ""
			if g.flipCoin(20) {
				unique, keys = "UNIQUE ", keys+", id"
			}
			indexes = append(indexes, fmt.Sprintf("CREATE %sINDEX ON t%d (%s)%s", unique, number, keys,
				choose(g, "", "", "", "", " WHERE f", " WHERE a IS NOT NULL", " WHERE s IS NULL")))
		}
	}
	return tables, indexes
}

func (g *generator) makeRow(id int) string {
	return fmt.Sprintf("(%d, %s, %d, %s, %s, %s, %s)", id, g.makeLiteral(integerType), g.IntN(4), g.makeLiteral(textType),
		g.makeLiteral(numericType), g.makeLiteral(timestampType), g.makeLiteral(booleanType))
}

func (g *generator) makeLiteral(t valueType) string {
	if g.flipCoin(12) {
		return "NULL::" + string(t)
	}
	switch t {
	case integerType:
		return fmt.Sprint(g.IntN(8))
	case textType:
		return "'" + choose(g, "", "a", "ab", "abc", "b", "B", "é") + "'::text"
	case numericType:
		return choose(g, "0.0", "1.0", "1.5", "2.0", "(-2.5)")
	case timestampType:
		return fmt.Sprintf("timestamp '2024-01-0%d %s'", 1+g.IntN(3), choose(g, "00:00", "12:00"))
	}
	return choose(g, "true", "false")
}

func (g *generator) makeColumn(scope []column, t valueType) string {
	candidates := slices.DeleteFunc(slices.Clone(scope), func(c column) bool { return c.valueType != t })
	if len(candidates) == 0 {
		return g.makeLiteral(t)
	}
	return choose(g, candidates...).name
}

func (g *generator) makeExpr(scope []column, t valueType, depth int) string {
	if depth <= 0 || g.flipCoin(65) {
		return g.makeColumn(scope, t)
	}
	operand := func() string { return g.makeExpr(scope, t, depth-1) }
	switch kind := g.IntN(8); {
	case kind == 0:
		return fmt.Sprintf("COALESCE(%s, %s)", operand(), g.makeLiteral(t))
	case kind == 1:
		return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", g.makeCondition(scope, depth-1), operand(), operand())
	case kind == 2:
		return fmt.Sprintf("%s(%s, %s)", choose(g, "GREATEST", "LEAST", "NULLIF"), operand(), operand())
	case kind == 3:
		return fmt.Sprintf("(%s ORDER BY 1%s LIMIT 1)", g.makeSelect(scope, []valueType{t}, depth-1), g.makeDirection())
	case t == integerType:
		return fmt.Sprintf("(%s %s)", operand(), choose(g, "+ 1", "% 3", "- "+operand()))
	case t == textType:
		return fmt.Sprintf("upper(%s)", operand())
	case t == booleanType:
		return "(" + g.makeCondition(scope, depth-1) + ")"
	}
	return g.makeLiteral(t)
}

func (g *generator) makeCondition(scope []column, depth int) string {
	t := choose(g, valueTypes...)
	left, literal := g.makeExpr(scope, t, depth), func() string { return g.makeLiteral(t) }
	operator := choose(g, "=", "=", "=", "<", "<=", ">", ">=", "<>")
	kindCount := 11
	if depth > 0 {
		kindCount = 17
	}
	switch g.IntN(kindCount) {
	case 0, 1, 2:
		return fmt.Sprintf("%s %s %s", left, operator, literal())
	case 3, 4:
		return fmt.Sprintf("%s %s %s", left, choose(g, operator, operator, "IS DISTINCT FROM"), g.makeExpr(scope, t, depth))
	case 5:
		return left + choose(g, " IS NULL", " IS NOT NULL")
	case 6:
		return fmt.Sprintf("%s %s (%s)", left, choose(g, "IN", "IN", "NOT IN"), g.makeList(4, ", ", literal))
	case 7:
		value := literal()
		return choose(g, fmt.Sprintf("%s BETWEEN %s AND %s", left, value, literal()),
			fmt.Sprintf("(%s IS NULL OR %s = %[1]s)", value, left))
	case 8:
		return fmt.Sprintf("(%s, %s) %s (%s, %s)", left, g.makeColumn(scope, integerType), operator, literal(),
			g.makeLiteral(integerType))
	case 9:
		return choose(g, "", "NOT ") + g.makeColumn(scope, booleanType) + choose(g, "", " IS TRUE", " IS NOT FALSE")
	case 10:
		return choose(g, g.makeColumn(scope, textType)+" LIKE "+choose(g, "'a%'", "'ab_'", "'%b'"),
			g.makeColumn(scope, timestampType)+" "+operator+choose(g, " date", " timestamptz")+" '2024-01-02'")
	case 11:
		return "(" + g.makeList(3, " OR ", func() string {
			return g.makeColumn(scope, integerType) + " = " + choose(g, g.makeLiteral(integerType), g.makeColumn(scope, integerType))
		}) + ")"
	case 12:
		return choose(g, "", "", "NOT ") + "(" +
			g.makeList(3, choose(g, " OR ", " OR ", " AND "), func() string { return g.makeCondition(scope, depth-1) }) + ")"
	case 13, 14:
		return fmt.Sprintf("%sEXISTS (%s)", choose(g, "", "NOT "), g.makeSelect(scope, []valueType{t}, depth-1))
	}
	return fmt.Sprintf("%s %s (%s)", left, choose(g, "IN", "IN", "NOT IN", operator+" ANY", operator+" ALL"),
		g.makeQuery(choose(g, nil, scope), []valueType{t}, depth-1))
}

func (g *generator) makeAlias(columns []column) (string, []column) {
	g.aliasCount++
	alias := fmt.Sprintf("r%d", g.aliasCount)
	qualified := make([]column, len(columns))
	for i, c := range columns {
		qualified[i] = column{alias + "." + c.name, c.valueType}
	}
	return alias, qualified
}

func (g *generator) makeTypes() []valueType {
	result := []valueType{integerType}
	for range g.IntN(3) {
		result = append(result, choose(g, valueTypes...))
	}
	return result
}

// makeFrom returns a FROM item that may reference outer, and its columns.
func (g *generator) makeFrom(outer []column, depth int) (string, []column) {
	if depth <= 0 || g.flipCoin(40) {
		alias, columns := g.makeAlias(tableColumns)
		return g.chooseTable() + " " + alias, columns
	}
	if g.flipCoin(65) {
		return g.makeJoin(outer, depth)
	}
	resultTypes := g.makeTypes()
	columns := make([]column, len(resultTypes))
	for i, t := range resultTypes {
		columns[i] = column{fmt.Sprintf("c%d", i), t}
	}
	alias, columns := g.makeAlias(columns)
	query := g.makeQuery(outer, resultTypes, depth-1)
	if g.flipCoin(25) {
		query = fmt.Sprintf("WITH w AS %s(%s) SELECT * FROM w", choose(g, "", "MATERIALIZED "), query)
	}
	return fmt.Sprintf("LATERAL (%s) %s", query, alias), columns
}

func (g *generator) makeJoin(outer []column, depth int) (string, []column) {
	kind := choose(g, "INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL")
	left, leftColumns := g.makeFrom(outer, depth-1)
	lateral := outer
	if (kind == "INNER" || kind == "LEFT") && g.flipCoin(40) {
		lateral = slices.Concat(outer, leftColumns)
	}
	right, rightColumns := g.makeFrom(lateral, depth-1)
	columns := slices.Concat(leftColumns, rightColumns)
	condition := g.makeColumn(leftColumns, integerType) + " = " + g.makeColumn(rightColumns, integerType)
	if g.flipCoin(35) {
		condition += " AND " + g.makeCondition(columns, depth-2)
	} else if kind != "FULL" && g.flipCoin(15) {
		condition = g.makeCondition(slices.Concat(outer, columns), 0)
	}
	return fmt.Sprintf("(%s %s JOIN %s ON %s)", left, kind, right, condition), columns
}

func (g *generator) makeWhere(outer, local []column, depth int) string {
	var conditions []string
	if len(outer) > 0 && g.flipCoin(80) {
		conditions = append(conditions, g.makeColumn(local, integerType)+choose(g, " = ", " = ", " = ", " < ")+
			g.makeColumn(outer, integerType))
	}
	for range choose(g, 0, 0, 1, 1, 1, 2) {
		conditions = append(conditions, g.makeCondition(slices.Concat(local, choose(g, nil, nil, outer)), depth))
	}
	if len(conditions) == 0 {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

func (g *generator) makeAggregate(local []column, t valueType) string {
	name := map[valueType]string{
		integerType: choose(g, "count(", "count(DISTINCT ", "min(", "max("),
		numericType: choose(g, "sum(", "min("),
		booleanType: choose(g, "bool_and(", "bool_or("),
	}[t]
	if name == "" {
		name = choose(g, "min(", "max(")
	}
	return name + g.makeColumn(local, t) + ")" + choose(g, "", "", "", " FILTER (WHERE "+g.makeCondition(local, 0)+")")
}

func (g *generator) makeWindowCall(local []column, t valueType) string {
	function := strings.Replace(g.makeAggregate(local, t), "DISTINCT ", "", 1)
	if t == integerType && g.flipCoin(40) {
		function = choose(g, "rank()", "dense_rank()")
	}
	return fmt.Sprintf("%s OVER (%sORDER BY %s%s%s)", function, choose(g, "", "PARTITION BY "+choose(g, local...).name+" "),
		g.makeColumn(local, integerType), g.makeDirection(),
		choose(g, "", " RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING", " GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING EXCLUDE GROUP"))
}

// makeSelect returns a SELECT without ORDER BY whose columns c0, c1 and so on have the given types.
func (g *generator) makeSelect(outer []column, resultTypes []valueType, depth int) string {
	from, local := g.makeFrom(outer, depth)
	makeTarget := func(t valueType) string {
		return g.makeExpr(slices.Concat(local, choose(g, nil, nil, outer)), t, depth)
	}
	where, suffix := g.makeWhere(outer, local, depth), ""
	switch g.IntN(8) {
	case 0, 1:
		keys := []column{choose(g, local...), choose(g, local...)}[:g.IntN(3)]
		makeTarget = func(t valueType) string { return choose(g, g.makeAggregate(local, t), g.makeExpr(keys, t, 1)) }
		names := make([]string, len(keys))
		for i, key := range keys {
			names[i] = key.name
		}
		// PostgreSQL 17 ignores a sort or DISTINCT key that a condition equates to a constant, even where ROLLUP sets it
		// to NULL, so it is a valid reference only for a ROLLUP over a whole table.
		grouping := ""
		if isTable := !strings.Contains(from, "("); isTable && len(keys) > 0 && g.flipCoin(30) {
			grouping, where = "ROLLUP ", ""
		}
		if len(keys) > 0 {
			suffix = " GROUP BY " + grouping + "(" + strings.Join(names, ", ") + ")"
		}
		suffix += choose(g, " HAVING count(*) >= 0", " HAVING count(*) > 1", " HAVING "+g.makeCondition(keys, 0))
	case 2:
		makeTarget = func(t valueType) string { return choose(g, g.makeWindowCall(local, t), g.makeColumn(local, t)) }
	}
	targets := make([]string, len(resultTypes))
	for i, t := range resultTypes {
		targets[i] = fmt.Sprintf("%s AS c%d", makeTarget(t), i)
	}
	return fmt.Sprintf("SELECT %s%s FROM %s%s%s", choose(g, "", "", "", "", "DISTINCT "), strings.Join(targets, ", "), from,
		where, suffix)
}

func (g *generator) makeQuery(outer []column, resultTypes []valueType, depth int) string {
	query := g.makeSelect(outer, resultTypes, depth)
	if g.flipCoin(10) {
		query += choose(g, " UNION ", " INTERSECT ", " EXCEPT ") + choose(g, "", "ALL ") + g.makeSelect(outer, resultTypes, depth-1)
	}
	if g.flipCoin(65) {
		return query
	}
	var keys []string
	for _, index := range g.Perm(len(resultTypes)) {
		keys = append(keys, fmt.Sprint(index+1)+g.makeDirection())
	}
	return fmt.Sprintf("%s ORDER BY %s LIMIT %d%s", query, strings.Join(keys, ", "), g.IntN(6), choose(g, "", "", " OFFSET 2"))
}

// makeStatement returns a query or, less often, a statement that modifies data.
func (g *generator) makeStatement() string {
	g.aliasCount = 0
	alias, columns := g.makeAlias(tableColumns)
	target := g.chooseTable() + " AS " + alias
	switch g.IntN(40) {
	case 0, 1:
		return fmt.Sprintf("INSERT INTO %s VALUES %s%s RETURNING *", target, g.makeRow(g.IntN(maxGeneratedID)),
			choose(g, "", " ON CONFLICT (id) DO NOTHING", " ON CONFLICT (id) DO UPDATE SET a = excluded.a, s = excluded.s"))
	case 2, 3:
		assigned := choose(g, tableColumns[3:]...)
		return fmt.Sprintf("UPDATE %s SET a = %s %% 8, %s = %s WHERE id %% 3 = %d AND %s RETURNING *", target,
			g.makeExpr(columns, integerType, 1), assigned.name, g.makeLiteral(assigned.valueType), g.IntN(3),
			g.makeCondition(columns, 1))
	case 4:
		return fmt.Sprintf("DELETE FROM %s WHERE id %% 6 = %d AND %s RETURNING *", target, g.IntN(6), g.makeCondition(columns, 1))
	}
	return g.makeQuery(nil, g.makeTypes(), g.IntN(4))
}
