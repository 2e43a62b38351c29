package differential

import (
	"fmt"
	"slices"
	"strings"
)

func (g *Generator) drawTypes(count int) []*valueType {
	drawn := make([]*valueType, count)
	for i := range drawn {
		drawn[i] = g.drawType()
	}
	return drawn
}

func joinEach[T any](items []T, format func(index int, item T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = format(i, item)
	}
	return strings.Join(texts, ", ")
}

func joinNames(columns []column) string {
	return joinEach(columns, func(_ int, c column) string { return c.name })
}

func qualify(alias string, columns []column) []column {
	qualified := slices.Clone(columns)
	for i := range qualified {
		qualified[i].name = alias + "." + qualified[i].name
	}
	return qualified
}

// nameOutputs returns the columns of a query with the given output types.
func nameOutputs(outputs []*valueType) []column {
	columns := make([]column, len(outputs))
	for i, t := range outputs {
		columns[i] = column{fmt.Sprint("o", i), t}
	}
	return columns
}

func (g *Generator) drawDirection() string {
	return pick(g.shape, []string{"", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"})
}

// drawTotalOrder sorts by all of a query's columns, so that only identical rows tie.
func (g *Generator) drawTotalOrder(columnCount int) string {
	return joinEach(g.shape.Perm(columnCount), func(_, index int) string { return fmt.Sprint(index+1, g.drawDirection()) })
}

func (g *Generator) drawLimit() string {
	limit := fmt.Sprint(" LIMIT ", pick(g.values, []int{0, 1, 1, 2, 3, 5, 20}))
	if g.hasChance(25) {
		limit += fmt.Sprint(" OFFSET ", g.values.IntN(4))
	}
	return limit
}

// drawQuery returns a query with the given output types, which may refer to the columns of outer.
func (g *Generator) drawQuery(outer []column, outputs []*valueType, depth int, isScalar bool) string {
	text := g.drawSelect(outer, outputs, depth)
	if g.hasChance(8) {
		operator := pick(g.shape, split("UNION; UNION ALL; INTERSECT; INTERSECT ALL; EXCEPT; EXCEPT ALL"))
		text = fmt.Sprintf("(%s) %s (%s)", text, operator, g.drawSelect(outer, outputs, depth-1))
	}
	switch {
	case isScalar:
		return text + " ORDER BY " + g.drawTotalOrder(len(outputs)) + " LIMIT 1"
	case g.hasChance(20):
		return text + " ORDER BY " + g.drawTotalOrder(len(outputs)) + g.drawLimit()
	}
	return text
}

// drawSource returns an item of FROM and its columns. A lateral item may refer to the columns of visible.
func (g *Generator) drawSource(visible []column, depth int) (string, []column) {
	alias, outputs := g.makeName("s"), g.drawTypes(1+g.shape.IntN(3))
	switch choice := g.shape.IntN(100); {
	case choice < 12 && depth > 0:
		return fmt.Sprintf("(%s) %s", g.drawQuery(nil, outputs, depth-1, false), alias), qualify(alias, nameOutputs(outputs))
	case choice < 20 && depth > 0 && visible != nil:
		return fmt.Sprintf(
				"LATERAL (%s) %s",
				g.drawQuery(visible, outputs, depth-1, false),
				alias,
			), qualify(
				alias,
				nameOutputs(outputs),
			)
	case choice < 24 && depth > 0:
		name, query := g.makeName("w"), g.drawQuery(nil, outputs, depth-1, false)
		body := pick(
			g.shape,
			split("TABLE %[1]s; SELECT * FROM %[1]s UNION ALL TABLE %[1]s; SELECT a.* FROM %[1]s a JOIN %[1]s b USING (o0) WHERE a = b"),
		)
		return fmt.Sprintf("(WITH %s AS (%s) %s) %s", name, query, fmt.Sprintf(body, name), alias), qualify(alias, nameOutputs(outputs))
	case choice < 27:
		rows := joinEach(make([]int, 3), func(int, int) string {
			return "(" + joinEach(outputs, func(_ int, t *valueType) string { return g.drawExpression(nil, t, 0) }) + ")"
		})
		return fmt.Sprintf("(VALUES %s) %s (%s)", rows, alias, joinNames(nameOutputs(outputs))), qualify(alias, nameOutputs(outputs))
	case choice < 29 && depth > 0:
		name, source := g.makeName("w"), pick(g.shape, g.tables).name
		return fmt.Sprintf(
				"(WITH RECURSIVE %[1]s (o0, o1) AS (SELECT id::int, 0 FROM %[2]s WHERE id < %[3]d %[4]s SELECT t.id::int, o1 + 1 "+
					"FROM %[1]s JOIN %[2]s t ON t.id = o0 + %[5]d WHERE o1 < 2) TABLE %[1]s) %[6]s",
				name,
				source,
				g.values.IntN(6),
				pick(g.shape, split("UNION; UNION ALL")),
				g.values.IntN(3),
				alias,
			),
			qualify(
				alias,
				nameOutputs([]*valueType{lookupType("int"), lookupType("int")}),
			)
	case choice < 32:
		array := g.drawExpression(visible, lookupType("text[]"), 0)
		return fmt.Sprintf("unnest(%s) WITH ORDINALITY %s (o0, o1)", array, alias),
			qualify(alias, nameOutputs([]*valueType{lookupType("text"), lookupType("int")}))
	}
	source := pick(g.shape, g.tables)
	return source.name + " " + alias, qualify(alias, source.columns)
}

// drawEquality returns an equality between a column of each side, or "" if no types match.
func (g *Generator) drawEquality(left, right []column) string {
	for range 8 {
		subject := pick(g.shape, right)
		if matches := selectColumns(left, subject.valueType); len(matches) > 0 {
			return subject.name + " = " + pick(g.shape, matches).name
		}
	}
	return ""
}

func (g *Generator) drawFrom(outer []column, depth int) (text string, columns []column) {
	text, columns = g.drawSource(outer, depth)
	for joinCount := 0; joinCount <= min(depth, 1) && g.hasChance(35); joinCount++ {
		kind, visible := pick(g.shape, split("JOIN; JOIN; LEFT JOIN; LEFT JOIN; RIGHT JOIN; FULL JOIN")), columns
		if kind == "RIGHT JOIN" || kind == "FULL JOIN" {
			visible = nil
		}
		source, added := g.drawSource(visible, depth)
		condition := g.drawEquality(columns, added)
		columns = slices.Concat(columns, added)
		switch {
		case condition == "":
			condition = "true"
		case g.hasChance(30):
			condition += " AND " + g.drawPredicate(columns, 0)
		case g.hasChance(10) && kind != "FULL JOIN": // PostgreSQL needs an equality in a full join.
			condition += " OR " + g.drawPredicate(columns, 0)
		}
		text += fmt.Sprintf(" %s %s ON %s", kind, source, condition)
	}
	return text, columns
}

func (g *Generator) drawWhere(outer, columns []column, depth int) string {
	var conditions []string
	if equality := g.drawEquality(outer, columns); equality != "" && g.hasChance(70) {
		conditions = append(conditions, equality)
	}
	for percent := 60; g.hasChance(percent); percent /= 3 {
		conditions = append(conditions, g.drawPredicate(slices.Concat(columns, columns, outer), depth+1))
	}
	if conditions == nil {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

func (g *Generator) drawSelect(outer []column, outputs []*valueType, depth int) string {
	from, columns := g.drawFrom(outer, depth)
	tail := " FROM " + from + g.drawWhere(outer, columns, depth)
	drawOutput := func(t *valueType) string { return g.drawExpression(slices.Concat(columns, columns, outer), t, depth+1) }
	prefix := "SELECT "
	switch choice := g.shape.IntN(100); {
	case choice < 25:
		var keys []column
		for g.hasChance(60 - 20*len(keys)) {
			keys = append(keys, pick(g.shape, columns))
		}
		drawOutput = func(t *valueType) string {
			if t.aggregates == nil || keys != nil && g.hasChance(35) {
				return g.drawExpression(keys, t, 1)
			}
			return g.drawAggregate(columns, t, "")
		}
		tail += g.drawGrouping(keys, columns)
	case choice < 35:
		drawOutput = func(t *valueType) string { return g.drawWindowed(columns, t) }
	case choice < 43:
		prefix += "DISTINCT "
	case choice < 48:
		key := pick(g.shape, columns).name
		return fmt.Sprintf(
			"SELECT * FROM (SELECT DISTINCT ON (%s) %s%s ORDER BY %[1]s%[4]s, %s) %s",
			key,
			g.drawOutputs(outputs, drawOutput),
			tail,
			g.drawDirection(),
			joinNames(columns),
			g.makeName("s"),
		)
	}
	return prefix + g.drawOutputs(outputs, drawOutput) + tail
}

func (g *Generator) drawOutputs(outputs []*valueType, draw func(*valueType) string) string {
	return joinEach(nameOutputs(outputs), func(_ int, output column) string { return draw(output.valueType) + " AS " + output.name })
}

func (g *Generator) drawGrouping(keys, columns []column) (text string) {
	if keys != nil {
		text = " GROUP BY " + fmt.Sprintf(pick(g.shape, split("%s; %s; %s; %s; %s; ROLLUP (%s); CUBE (%s)")), joinNames(keys))
	}
	if g.hasChance(25) {
		text += fmt.Sprintf(" HAVING %s > %d", g.drawAggregate(columns, lookupType("int"), ""), g.values.IntN(3))
	}
	return text
}

// drawWindowed returns a window function whose value does not depend on the order of peers.
func (g *Generator) drawWindowed(columns []column, t *valueType) string {
	window := ""
	if g.hasChance(60) {
		window = "PARTITION BY " + pick(g.shape, columns).name
	}
	if g.hasChance(70) {
		window += " ORDER BY " + pick(g.shape, columns).name + g.drawDirection() + pick(g.shape, []string{"", "",
			" RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", " GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
			" GROUPS 2 PRECEDING EXCLUDE GROUP"})
	}
	if t.name == "int" && g.hasChance(40) {
		return fmt.Sprintf("(%s OVER (%s) %% 1000)", pick(g.shape, split("rank(); dense_rank()")), window)
	}
	if call := g.drawAggregate(columns, t, " OVER ("+window+")"); call != "" && g.hasChance(70) {
		return call
	}
	return g.drawExpression(columns, t, 1)
}

// drawPage returns a query of one table in an order that its key makes total, as an index might serve it.
func (g *Generator) drawPage(source *table) string {
	var keys []column
	if len(source.indexes) > 0 && g.hasChance(60) {
		keys = pick(g.shape, source.indexes)
	} else if g.hasChance(50) {
		keys = []column{pick(g.shape, source.columns)}
	}
	direction := pick(g.shape, []string{"", " DESC"})
	order := joinEach(slices.Concat(keys, source.key), func(_ int, key column) string {
		if g.hasChance(15) {
			return key.name + g.drawDirection()
		}
		return key.name + direction
	})
	outputs, filtered := "*", slices.Concat(keys, keys, keys, source.key, source.columns)
	if g.hasChance(25) {
		frame := pick(g.shape, split("2 PRECEDING AND 1 FOLLOWING; 3 PRECEDING AND 1 PRECEDING; 1 FOLLOWING AND 3 FOLLOWING; CURRENT ROW AND 2 FOLLOWING")) +
			pick(g.shape, []string{"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"})
		outputs = fmt.Sprintf("*, row_number() OVER (ORDER BY %[1]s), lag(%s) OVER (ORDER BY %[1]s), %[3]s OVER (ORDER BY %[1]s ROWS BETWEEN %[4]s)",
			order, pick(g.shape, source.columns).name, pick(g.shape, split("sum(id); first_value(id); last_value(id); nth_value(id, 2); array_agg(id)")), frame)
	}
	text := fmt.Sprintf("SELECT %s FROM %s%s ORDER BY %s", outputs, source.name, g.drawWhere(nil, filtered, 0), order)
	if g.hasChance(70) {
		text += g.drawLimit()
	}
	return text
}
