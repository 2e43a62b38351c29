package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	tableCount = 4
	// idCount bounds the rows of a table, or half of them if its key has two columns.
	idCount = 24
)

// table is a generated table. Its first column is id. The key's columns are unique and not NULL.
type table struct {
	name    string
	columns []column
	key     []column
	indexes [][]column
	// unique is a column with a unique constraint, or has no name.
	unique column
}

// NewGenerator returns the generator of a seed.
func NewGenerator(seed uint64) *Generator {
	return &Generator{shape: rand.New(rand.NewPCG(seed, 1)), values: rand.New(rand.NewPCG(seed, 2))}
}

// GenerateSchema returns the statements that create and fill the tables. It must be called first.
func (g *Generator) GenerateSchema() []Statement {
	texts := []string{
		fmt.Sprintf("SET TIME ZONE '%s'", pick(g.shape, split("UTC; America/New_York"))),
		"CREATE TYPE mood AS ENUM ('sad', 'happy')", "ALTER TYPE mood ADD VALUE 'fine' BEFORE 'happy'",
	}
	for range tableCount {
		texts = append(texts, g.drawTable())
		created := g.tables[len(g.tables)-1]
		for range idCount {
			texts = append(texts, g.drawInsert(created, 1))
		}
		for range g.shape.IntN(4) {
			texts = append(texts, g.drawIndex(created))
		}
	}
	return makeWrites(append(texts, g.drawLargeTable()...))
}

func makeWrites(texts []string) []Statement {
	statements := make([]Statement, len(texts))
	for i, text := range texts {
		statements[i] = Statement{Text: text, IsWrite: true}
	}
	return statements
}

func (g *Generator) drawTable() string {
	integer := lookupType("int")
	t := &table{name: fmt.Sprint("t", len(g.tables)), columns: []column{{"id", integer}}}
	definitions := []string{"id " + pick(g.shape, integer.columnTypes) + " NOT NULL"}
	if g.hasChance(30) {
		t.columns, definitions = append(t.columns, column{"part", lookupType("bool")}), append(definitions, "part boolean NOT NULL")
	}
	t.key = slices.Clone(t.columns)
	g.shape.Shuffle(len(t.key), func(i, j int) { t.key[i], t.key[j] = t.key[j], t.key[i] })
	for range 3 + g.shape.IntN(5) {
		definitions = append(definitions, g.drawColumn(t))
	}
	if parents := slices.DeleteFunc(slices.Clone(g.tables), func(parent *table) bool { return len(parent.key) > 1 }); len(
		parents,
	) > 0 {
		t.columns = append(t.columns, column{"parent", integer})
		definitions = append(definitions, fmt.Sprintf("parent int REFERENCES %s (id) ON DELETE %s ON UPDATE CASCADE",
			pick(g.shape, parents).name, pick(g.shape, split("CASCADE; SET NULL; NO ACTION"))))
	}
	if g.hasChance(40) {
		t.unique = column{"code", pick(g.shape, valueTypes[:2])}
		t.columns, definitions = append(t.columns, t.unique), append(definitions, "code "+t.unique.valueType.name+" UNIQUE")
	}
	definitions = append(definitions, pick(g.shape, split("PRIMARY KEY; PRIMARY KEY; UNIQUE"))+" ("+joinNames(t.key)+")")
	g.tables = append(g.tables, t)
	return fmt.Sprintf("CREATE TABLE %s (%s)", t.name, strings.Join(definitions, ", "))
}

// drawColumn adds a column to t, and returns its definition.
func (g *Generator) drawColumn(t *table) string {
	added := column{fmt.Sprint("c", len(t.columns)), g.drawType()}
	t.columns = append(t.columns, added)
	definition := added.name + " " + pick(g.shape, added.valueType.columnTypes)
	if literal := g.drawLiteral(added.valueType); g.hasChance(35) && literal != "NULL" {
		definition += " DEFAULT " + literal + pick(g.shape, []string{"", "", " NOT NULL"})
	}
	return definition
}

func (g *Generator) drawIndex(t *table) string {
	keys := make([]column, 1+g.shape.IntN(3))
	for i := range keys {
		keys[i] = pick(g.shape, t.columns)
	}
	t.indexes, g.indexCount = append(t.indexes, keys), g.indexCount+1
	text := fmt.Sprintf("CREATE INDEX i%d ON %s (%s)", g.indexCount, t.name, joinEach(keys, func(_ int, key column) string {
		if key.valueType.name == "text" && g.hasChance(15) {
			return "lower(" + key.name + ")"
		}
		return key.name + g.drawDirection()
	}))
	if subject := pick(g.shape, t.columns); g.hasChance(20) {
		text += fmt.Sprintf(
			" WHERE %s %s",
			subject.name,
			pick(g.shape, []string{"IS NULL", "IS NOT NULL", "> " + g.drawLiteral(subject.valueType)}),
		)
	}
	return text
}

func (g *Generator) drawInsert(t *table, rowCount int) string {
	rows := joinEach(make([]int, rowCount), func(int, int) string {
		return "(" + joinEach(t.columns, func(_ int, c column) string {
			switch {
			case c.name == "id":
				return fmt.Sprint(g.values.IntN(idCount))
			case (c == t.unique || c.name == "parent") && g.hasChance(50), g.hasChance(10):
				return "DEFAULT"
			}
			return g.drawLiteral(c.valueType)
		}) + ")"
	})
	return fmt.Sprintf("INSERT INTO %s VALUES %s", t.name, rows)
}

// drawAssignments sets columns that are in no unique constraint, whose checks depend on the order of rows.
func (g *Generator) drawAssignments(t *table, scope []column, depth int) string {
	free := slices.DeleteFunc(slices.Clone(t.columns[len(t.key):]), func(c column) bool { return c == t.unique })
	return joinEach(g.shape.Perm(len(free))[:1+g.shape.IntN(2)], func(_, index int) string {
		return free[index].name + " = " + g.drawExpression(scope, free[index].valueType, depth)
	})
}

func (g *Generator) drawWrite(t *table) string {
	columns, key := qualify(t.name, t.columns), joinNames(t.key)
	switch choice := g.shape.IntN(100); {
	case choice < 25:
		return g.drawInsert(t, 1+g.shape.IntN(2))
	case choice < 40:
		return g.drawInsert(t, 1+g.shape.IntN(6)) + " ON CONFLICT DO NOTHING"
	case choice < 55:
		scope := slices.Concat(columns, qualify("excluded", t.columns))
		return fmt.Sprintf(
			"%s ON CONFLICT (%s) DO UPDATE SET %s%s",
			g.drawInsert(t, 1),
			key,
			g.drawAssignments(t, scope, 1),
			g.drawWhere(nil, scope, 0),
		)
	case choice < 60:
		source := pick(g.shape, g.tables)
		return fmt.Sprintf("INSERT INTO %s (%s) SELECT (id + %d) %% %d%s FROM %s%s ON CONFLICT (%s) DO NOTHING", t.name,
			joinNames(t.columns[:len(t.key)]), g.values.IntN(idCount), idCount, strings.Repeat(", id < 9", len(t.key)-1), source.name,
			g.drawWhere(nil, source.columns, 0), key)
	case choice < 80:
		return fmt.Sprintf("UPDATE %s SET %s%s", t.name, g.drawAssignments(t, columns, 2), g.drawWhere(nil, columns, 1))
	case choice < 85:
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", t.name, g.values.IntN(idCount), g.values.IntN(idCount))
	case choice < 90:
		// The assignments do not use the joined row, because any of several can match.
		source, joined := g.drawSource(nil, 1)
		return fmt.Sprintf(
			"UPDATE %s SET %s FROM %s%s",
			t.name,
			g.drawAssignments(t, columns, 1),
			source,
			g.drawWhere(columns, joined, 0),
		)
	}
	if g.hasChance(30) {
		return g.drawMerge(t)
	}
	return fmt.Sprintf("DELETE FROM %s WHERE id %% 4 = %d AND %s", t.name, g.values.IntN(4), g.drawPredicate(columns, 2))
}

// drawMerge joins on id with a source whose ids are distinct, so that no row is affected twice.
func (g *Generator) drawMerge(t *table) string {
	source := pick(g.shape, g.tables)
	scope := append(qualify(t.name, t.columns), column{"m.id", lookupType("int")})
	return fmt.Sprintf(
		"MERGE INTO %[1]s USING (SELECT DISTINCT id FROM %[2]s%[3]s) m ON %[1]s.id = m.id "+
			"WHEN MATCHED AND m.id %% 7 = %[4]d THEN DELETE WHEN MATCHED AND %[5]s THEN UPDATE SET %[6]s "+
			"WHEN NOT MATCHED THEN INSERT (%[7]s) VALUES (m.id%[8]s)",
		t.name,
		source.name,
		g.drawWhere(nil, source.columns, 0),
		g.values.IntN(7),
		g.drawPredicate(
			scope,
			1,
		),
		g.drawAssignments(t, scope, 1),
		joinNames(t.columns[:len(t.key)]),
		strings.Repeat(", true", len(t.key)-1),
	)
}

func (g *Generator) drawControl() string {
	t := pick(g.shape, g.listTables())
	switch choice := g.shape.IntN(100); {
	case choice < 3:
		return g.drawLargeIndex()
	case choice < 10:
		return g.drawIndex(t)
	case choice < 18:
		return fmt.Sprint("DROP INDEX IF EXISTS i", g.shape.IntN(g.indexCount+1))
	case g.isInTransaction && choice < 50:
		return pick(g.shape, split("SAVEPOINT s; ROLLBACK TO s"))
	case g.isInTransaction:
		g.isInTransaction = false
		return pick(g.shape, split("COMMIT; ROLLBACK"))
	case choice < 23:
		subject := pick(g.shape, t.columns)
		return fmt.Sprintf("ALTER TABLE %s ALTER COLUMN %s TYPE %s", t.name, subject.name, pick(g.shape, subject.valueType.columnTypes))
	case choice < 29:
		return fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s", t.name, g.drawColumn(t))
	}
	g.isInTransaction = true
	return "BEGIN; SAVEPOINT s"
}

// GenerateStatement returns the next statement. hasFailed says that the previous one failed.
func (g *Generator) GenerateStatement(hasFailed bool) Statement {
	const recentSeedCount = 8
	g.parameters, g.nameCount = nil, 0
	if hasFailed && g.isInTransaction {
		return Statement{Text: "ROLLBACK TO s"}
	}
	seed := g.values.Uint64()
	g.shape = rand.New(rand.NewPCG(seed, 0))
	if g.hasChance(6) {
		return Statement{Text: g.drawControl(), IsWrite: true}
	}
	g.recentSeeds = append(g.recentSeeds[max(0, len(g.recentSeeds)-recentSeedCount):], seed)
	if g.hasChance(25) {
		seed = pick(g.shape, g.recentSeeds)
	}
	g.shape = rand.New(rand.NewPCG(seed, 1))
	if g.hasChance(30) {
		g.parameters = [][]byte{}
	}
	statement := g.drawStatement()
	statement.Text, statement.Parameters = renumberParameters(statement.Text, g.parameters)
	return statement
}

func (g *Generator) drawStatement() Statement {
	if g.hasChance(30) {
		return g.drawScan()
	}
	switch t, choice := pick(g.shape, g.tables), g.shape.IntN(100); {
	case choice < 25:
		return Statement{Text: g.drawWrite(t) + pick(g.shape, []string{"", " RETURNING " + t.name + ".*"}), IsWrite: true}
	case choice < 28:
		// The main query sees the table as it was before the write.
		return Statement{Text: fmt.Sprintf("WITH written AS (%s RETURNING %[2]s.id) SELECT * FROM %[2]s WHERE id IN (TABLE written)",
			g.drawWrite(t), t.name), IsWrite: true}
	case choice < 32:
		return Statement{Text: "TABLE " + t.name}
	case choice < 50:
		return Statement{Text: g.drawPage(t), IsOrdered: true}
	}
	return Statement{Text: g.drawQuery(nil, g.drawTypes(1+g.shape.IntN(3)), g.shape.IntN(3), false)}
}

var parameterPattern = regexp.MustCompile(`\$\d+`)

// renumberParameters drops the parameters of discarded fragments, because an unused parameter has no type.
func renumberParameters(text string, drawn [][]byte) (_ string, used [][]byte) {
	numbers := map[string]int{}
	text = parameterPattern.ReplaceAllStringFunc(text, func(placeholder string) string {
		if numbers[placeholder] == 0 {
			index, _ := strconv.Atoi(placeholder[1:]) // The pattern admits only numbers.
			used = append(used, drawn[index-1])
			numbers[placeholder] = len(used)
		}
		return fmt.Sprint("$", numbers[placeholder])
	})
	return text, used
}

// GeneratePolicies returns statements after which the session has a new role, from which policies hide a part of every table.
func (g *Generator) GeneratePolicies(roleName string) []Statement {
	texts := []string{"CREATE ROLE " + roleName + " ROLE CURRENT_USER", "GRANT ALL ON SCHEMA public TO " + roleName}
	names := []string{"large"}
	for _, t := range g.tables[:tableCount] {
		names = append(names, t.name)
	}
	for index, name := range names {
		// The subqueries read only earlier tables, so that no policy is recursive.
		conditions := []string{"id % 3 <> 0", "id > 3", "id IN (1, 2, 3, 5, 8, 13) AND current_user = '" + roleName + "'"}
		for _, earlier := range names[min(1, index):index] {
			conditions = append(conditions, "id IN (SELECT id FROM "+earlier+")", "NOT EXISTS (SELECT FROM "+earlier+" e WHERE e.id = "+name+".id)")
		}
		texts = append(texts, "ALTER TABLE "+name+" OWNER TO "+roleName+", ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
		for number, mode := range split("PERMISSIVE; PERMISSIVE FOR SELECT; RESTRICTIVE FOR DELETE") {
			texts = append(texts, fmt.Sprintf("CREATE POLICY p%d ON %s AS %s TO %s USING (%s)", number, name, mode, roleName, pick(g.shape, conditions)))
		}
		texts = append(texts, "CREATE POLICY insertion ON "+name+" FOR INSERT WITH CHECK (true)")
	}
	return makeWrites(append(texts, "SET ROLE "+roleName))
}
