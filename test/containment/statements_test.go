package containment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// formatChain joins format for the levels from 1 to count. %[1]d is the level, and %[2]d the one below.
func formatChain(format string, count int) string {
	var text strings.Builder
	for level := 1; level <= count; level++ {
		fmt.Fprintf(&text, format+"%.0[3]s", level, level-1, "")
	}
	return text.String()
}

func nest(prefix, core, suffix string, count int) string {
	return strings.Repeat(prefix, count) + core + strings.Repeat(suffix, count)
}

func formatLoop(body string) string { return "DO $loop$ BEGIN LOOP " + body + "; END LOOP; END $loop$" }

// expressions are over the integer column a. Each is huge or deep, or has a meaning that doubles with each level.
var expressions = map[string]string{
	"chain": "a" + strings.Repeat(" + a", 3900), "list": "(a IN (0" + formatChain(", %[1]d", 100_000) + "))::int",
	"disjunction": "(a = 0" + formatChain(" OR a = %[1]d", 50_000) + ")::int", "conjunction": "(a > 0" + formatChain(" AND a <> %[1]d", 50_000) + ")::int",
	"case": "CASE a" + formatChain(" WHEN %[1]d THEN 1", 50_000) + " END", "literal": "length('" + strings.Repeat("x", 15<<20) + "')",
	"between": nest("(", "a", " BETWEEN SYMMETRIC 1 AND 2)::int", 60), "in": nest("(", "a", " IN (a, a + 1))::int", 60),
	"nullif": nest("nullif(", "a", ", 1)", 900), "simple case": nest("CASE ", "a", " WHEN 1 THEN 1 WHEN 2 THEN 2 END", 60),
	"row comparison": nest("((", "a", ", a) < (a, a))::int", 60), "overlaps": nest("((now() + '1 day' * ", "a", ", now()) OVERLAPS (now(), now()))::int", 60),
	"rows":       "length(" + nest("ROW(", "a || '\"'", ")", 40) + "::text)",
	"subqueries": nest("(SELECT ", "a", ")", 600),
}

// expressionSites put an expression in every place where a statement or the schema can hold one.
var expressionSites = []string{
	"SELECT # FROM base", "SELECT FROM base WHERE # = 1", "SELECT FROM base JOIN other ON # = b", "SELECT # FROM base GROUP BY 1 ORDER BY 1",
	"SELECT sum(#) OVER (ORDER BY a) FROM base", "EXPLAIN SELECT FROM base WHERE # = 1", "UPDATE base SET a = #",
	"CREATE VIEW v AS SELECT # AS x FROM base; SELECT pg_get_viewdef('v'); SELECT * FROM v",
	"CREATE MATERIALIZED VIEW v AS SELECT # AS x FROM base; REFRESH MATERIALIZED VIEW v", "CREATE TABLE t AS SELECT # AS x FROM base",
	"CREATE TABLE t (a int CHECK (# > 0)); INSERT INTO t VALUES (1); CREATE TABLE u (LIKE t INCLUDING ALL); ALTER TABLE t RENAME a TO c",
	"ALTER TABLE base ADD g int GENERATED ALWAYS AS (#) STORED; SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef",
	"ALTER TABLE base ALTER a TYPE bigint USING #", "CREATE INDEX i ON base ((#)); SELECT pg_get_indexdef('i'::regclass); REINDEX INDEX i",
	"CREATE INDEX ON base (a) WHERE # > 0; SELECT FROM base WHERE # > 0", "CREATE POLICY p ON base USING (# > 0)",
	"CREATE FUNCTION f(a int) RETURNS int RETURN #; SELECT pg_get_functiondef('f'::regproc), f(1)",
	"CREATE FUNCTION f(a int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN # + f(a); END $$; SELECT f(1)",
	"PREPARE p AS SELECT # FROM base; EXECUTE p; DEALLOCATE p",
}

var doublingViews = "CREATE VIEW v0 AS SELECT 1 x;" + formatChain("CREATE VIEW v%d AS SELECT * FROM v%d UNION ALL SELECT * FROM v%[2]d;", 12)

// statements are the forms that grow in other ways than through one expression.
var statements = map[string]string{
	"doubling views":        doublingViews + formatLoop("CREATE OR REPLACE TEMP VIEW w AS SELECT * FROM v12"),
	"doubling view columns": "CREATE VIEW v0 AS SELECT 1 x;" + formatChain("CREATE VIEW v%d AS SELECT x + x x FROM v%d;", 60) + "SELECT * FROM v60 WHERE x > 0",
	"doubling columns":      "EXPLAIN " + nest("SELECT x + x x FROM (", "SELECT a x FROM base", ") s", 60) + " WHERE x > 0 ORDER BY x",
	"doubling common tables": "WITH c0 AS (SELECT 1 x)" +
		formatChain(", c%d AS NOT MATERIALIZED (SELECT * FROM c%d UNION ALL SELECT * FROM c%[2]d)", 60) + " SELECT count(*) FROM c60",
	"explained common tables": "EXPLAIN WITH c0 AS (SELECT 1 x)" + formatChain(", c%d AS (SELECT * FROM c%d UNION ALL SELECT * FROM c%[2]d)", 60) + " TABLE c60",
	"doubling row types":      "WITH c0 AS (SELECT 1 x)" + formatChain(", c%d AS (SELECT ROW(x, x) x FROM c%d)", 60) + " SELECT x FROM c60 ORDER BY 1",
	"doubling types": formatChain("CREATE TYPE t%[1]d AS ();", 60) + formatChain("ALTER TYPE t%[1]d ADD ATTRIBUTE c int;", 60) + "CREATE TYPE t0 AS ();" +
		formatChain("ALTER TYPE t%[2]d ADD ATTRIBUTE a t%[1]d, ADD ATTRIBUTE b t%[1]d;", 60) + "SELECT NULL::t0 ORDER BY 1",
	"doubling functions": "CREATE FUNCTION f0(x int) RETURNS int IMMUTABLE RETURN x;" +
		formatChain("CREATE FUNCTION f%d(x int) RETURNS int IMMUTABLE RETURN f%d(x) + f%[2]d(x);", 60) + "SELECT f60(0)",
	"doubling defaults": "CREATE FUNCTION f0() RETURNS int RETURN 0;" +
		formatChain("CREATE FUNCTION f%d(x int DEFAULT f%d() + f%[2]d()) RETURNS int RETURN x;", 60),
	"doubling domains": "CREATE DOMAIN d0 AS int;" + formatChain("CREATE DOMAIN d%d AS int CHECK (value::d%d = (value + 0)::d%[2]d);", 60) + "SELECT 1::d60",
	"doubling triggers": `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN UPDATE base SET a = a WHERE pg_trigger_depth() < 60 AND a < 3; RETURN NEW; END';
		CREATE TRIGGER g AFTER UPDATE ON base FOR EACH ROW EXECUTE FUNCTION f(); UPDATE base SET a = a`,
	"doubling cascades": "CREATE TABLE t0 (a int PRIMARY KEY); INSERT INTO t0 VALUES (1);" + formatChain(
		"CREATE TABLE t%d (a int PRIMARY KEY REFERENCES t%d ON UPDATE CASCADE REFERENCES t%[2]d ON UPDATE CASCADE); INSERT INTO t%[1]d VALUES (1);", 60) +
		"UPDATE t0 SET a = 2; TRUNCATE t0 CASCADE; DROP TABLE t0 CASCADE",
	"doubling text":      "DO $$ DECLARE v text := 'x'; BEGIN LOOP v := v || v; END LOOP; END $$",
	"doubling array":     "DO $$ DECLARE v int[] := '{1}'; BEGIN LOOP v := v || v; END LOOP; END $$",
	"doubling document":  "DO $$ DECLARE v jsonb := '1'; BEGIN LOOP v := jsonb_build_array(v, v); END LOOP; END $$",
	"doubling error":     "DO $$ DECLARE v text := 'x'; BEGIN LOOP BEGIN RAISE '%%%', v; EXCEPTION WHEN OTHERS THEN v := SQLERRM || v; END; END LOOP; END $$",
	"sparse array":       "DO $$ DECLARE v int[] := '{1}'; BEGIN v[100000000] := 1; END $$",
	"sparse document":    "DO $$ DECLARE v jsonb := '[]'; BEGIN v[100000000] := '1'; END $$",
	"large notices":      formatLoop("RAISE NOTICE '%', repeat('x', 10000000)"),
	"large settings":     formatLoop("PERFORM set_config('a.b' || floor(random() * 1e9), repeat('x', 100000), false)"),
	"large cursors":      "DO $$ DECLARE c refcursor; BEGIN LOOP c := NULL; OPEN c FOR EXECUTE 'SELECT $1' USING repeat('x', 10000000); END LOOP; END $$",
	"large parses":       formatLoop("EXECUTE 'SELECT ARRAY[' || repeat('1, ', 400000) || random() || ']'"),
	"large routines":     formatLoop("EXECUTE 'DO $$ BEGIN ' || repeat('PERFORM 1; ', 200000) || ' END $$'"),
	"large lookup keys":  "CREATE TABLE t (k text PRIMARY KEY); SELECT count(*) FROM generate_series(1, 3000) g JOIN t ON k = repeat('a', 2000000) || g",
	"large listed keys":  "CREATE TABLE t (k text, j int, PRIMARY KEY (k, j)); SELECT FROM t WHERE k = repeat('a', 2000000) AND j = ANY (ARRAY(SELECT generate_series(1, 3000)))",
	"large rows":         "CREATE TABLE t (k serial PRIMARY KEY, v text); INSERT INTO t (v) SELECT repeat('a', 5000000) || g FROM generate_series(1, 3000) g",
	"large defaults":     "ALTER TABLE base ADD c text DEFAULT repeat('x', 5000000); UPDATE base SET a = a; SELECT * FROM base",
	"large comments":     formatLoop("EXECUTE format('CREATE SEQUENCE %I; COMMENT ON SEQUENCE %1$I IS %L', random(), repeat('x', 5000000))"),
	"large typmods":      "SELECT count(DISTINCT g::text::char(10000000)) FROM generate_series(1, 1000) g",
	"padded arrays":      "SELECT array_fill('a'::text, ARRAY[10000])::char(10000000)[] IS NULL",
	"large numbers":      "SELECT count(gcd(repeat('9', 131000)::numeric + g, 7::numeric ^ 150000)) FROM generate_series(1, 10000) g",
	"large normal forms": `SELECT length(normalize(repeat(U&'\FDFA', 35000000), NFKD))`,
	"large output":       "SELECT " + nest("ROW(", `'"'::text`, ")", 40),
	"key products":       "CREATE TABLE t (a int, b int, c int, d int, PRIMARY KEY (a, b, c, d)); SELECT FROM t WHERE (a IN (#) AND b IN (#) AND c IN (#) AND d IN (#))",
	"many values":        "INSERT INTO other VALUES (0)" + formatChain(", (%[1]d)", 50_000),
	"many statements":    strings.Repeat("SELECT 1;", 80_000),
	"many set operands":  "SELECT 1" + strings.Repeat(" UNION SELECT a FROM base", 3500),
	"many joins":         "SELECT FROM base b0" + formatChain(" JOIN base b%d ON b%[1]d.a < b%d.a", 60),
	"many subqueries":    "SELECT FROM base WHERE true" + formatChain(" AND a NOT IN (SELECT b FROM other WHERE b = a + %[1]d)", 5000),
	"many grouping sets": "SELECT count(*) FROM base GROUP BY CUBE (a" + formatChain(", a + %[1]d", 11) + ")" + formatChain(", a * %[1]d", 1000),
	"many windows":       "SELECT 1" + formatChain(", sum(a) OVER (ORDER BY a + %[1]d)", 1600) + " FROM base",
	"many aggregates":    "SELECT ARRAY[0" + formatChain(", sum(a + %[1]d)", 20_000) + "] FROM base",
	"many columns":       "CREATE TABLE t (a int" + formatChain(", c%[1]d int UNIQUE", 1500) + "); SELECT FROM t NATURAL JOIN t u NATURAL JOIN t v",
	"many constraints":   "ALTER TABLE base ADD CHECK (a > 0)" + strings.Repeat(", ADD CHECK (a > 0)", 20_000),
	"many labels":        "CREATE TYPE e AS ENUM ('0'" + formatChain(", '%[1]d'", 100_000) + "); SELECT enum_range(NULL::e)::text::e[]",
	"many variables":     "DO $$ DECLARE " + formatChain("v%[1]d int := 1;", 40_000) + " BEGIN END $$",
	"many dropped names": "DROP TABLE IF EXISTS t0" + formatChain(", t%[1]d", 100_000),
	"many savepoints":    formatLoop("BEGIN UPDATE base SET a = a WHERE a = 1; EXCEPTION WHEN OTHERS THEN END"),
	"many tables":        formatLoop("EXECUTE format('CREATE TABLE %I (id serial PRIMARY KEY, a int REFERENCES base)', random())"),
	"many schemas":       formatLoop("EXECUTE format('CREATE SCHEMA %I', random())"),
	"many indexes":       formatLoop("CREATE INDEX ON base (a)"),
	"many overloads":     formatChain("CREATE TYPE e%[1]d AS ENUM (); CREATE FUNCTION f(e%[1]d) RETURNS int RETURN 1;", 3000),
	"many catalog rows":  "SELECT count(*) FROM information_schema.columns a, pg_proc b, pg_type c WHERE pg_get_function_arguments(b.oid) = a.column_name || c.typname",
	"long search path":   "SELECT set_config('search_path', repeat('a, ', 50000) || 'public', true);" + formatLoop("EXECUTE 'SELECT FROM base -- ' || random()"),
}

// setupStatement creates what the cases use.
const setupStatement = `CREATE TABLE base (a int PRIMARY KEY); INSERT INTO base SELECT generate_series(1, 100); CREATE TABLE other (b int)`

// listStatementCases returns cases that run in a transaction, which is rolled back.
func listStatementCases() (cases []testCase) {
	for name, expression := range expressions {
		for _, site := range expressionSites {
			cases = append(cases, testCase{name: "expression " + name, statement: "BEGIN;" + strings.ReplaceAll(site, "#", expression)})
		}
	}
	for name, statement := range statements {
		cases = append(cases, testCase{name: "statement " + name, statement: "BEGIN;" + strings.ReplaceAll(statement, "#", "0"+formatChain(", %[1]d", 1000))})
	}
	slices.SortStableFunc(cases, func(a, b testCase) int { return cmp.Compare(a.name, b.name) })
	return cases
}
