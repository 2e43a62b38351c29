package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestStatementsWhoseResultWouldDifferAreRefused(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run("CREATE TABLE t (a int, b int)")
	for _, statement := range []string{
		"SELECT j FROM t LEFT JOIN (t x JOIN t y USING (a)) j ON false",
		"SELECT to_char(100000, '999999V99999')",
		`SELECT 'cbaaa' ~ '((b)(\2??){2})'`,
		`SELECT 'a' ~ '$()|^\1'`,
		"SELECT DISTINCT ON (k) 7 AS k FROM t GROUP BY ROLLUP (k)",
		"ALTER TABLE t ALTER a TYPE bigint USING b, DROP b",
		"CREATE VIEW v(x, y) AS SELECT (j).* FROM (SELECT a, b AS a FROM t) j",
		"CREATE VIEW v(x, y, z) AS SELECT *, to_json(j) FROM (SELECT a, a FROM t) j",
		"CREATE FUNCTION f(anyelement DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"CREATE FUNCTION f() RETURNS bool RETURN (1, 2) = (SELECT 1, 2)",
	} {
		assert.Equal(t, "0A000", app.TryRun(statement), statement)
	}
}

func TestSetFunctionNeverMissesWritesBehindABatch(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (n bigint, note text); CREATE INDEX ON t (n);
		CREATE TABLE other (n bigint PRIMARY KEY); INSERT INTO other SELECT generate_series(1, 9)`)
	// The expected rows are those of PostgreSQL 17 when it uses the index. An empty string stands for a result that depends on the caller's inserts.
	for body, expected := range map[string]string{
		"SELECT (SELECT count(*) FROM t WHERE g = g) FROM generate_series(1, 3) g":                                     "",
		"SELECT g FROM unnest(ARRAY[1, 1, 2]) g WHERE NOT EXISTS (SELECT FROM t WHERE n = g)":                          "",
		"SELECT g FROM unnest(ARRAY[1, 1]) g WHERE NOT EXISTS (SELECT FROM t WHERE n = g AND note IS NULL)":            "",
		"SELECT (EXISTS (SELECT FROM t WHERE n = g AND note IS NULL))::int + 1 FROM unnest(ARRAY[1, 1]) g":             "",
		"SELECT o.n FROM unnest(ARRAY[1, 1]) g LEFT JOIN t ON t.n = g LEFT JOIN other o ON o.n = coalesce(t.n + 1, g)": "",
		"SELECT g FROM unnest(ARRAY[1, 5, 2]) g WHERE NOT EXISTS (SELECT FROM t WHERE n = g)":                          "{1,2,5}",
		"SELECT t.n + 10 FROM unnest(ARRAY[5, 5]) g JOIN t ON t.n = g AND note IS NULL":                                "{5,15,15}",
		"SELECT n FROM unnest(ARRAY[1, 1]) g JOIN other ON n = g":                                                      "{1,1,5}",
	} {
		expectedCode := ""
		if expected == "" {
			expectedCode, expected = "0A000", "{5}"
		}
		for _, statement := range []string{
			"INSERT INTO t SELECT f()",
			"MERGE INTO t USING (SELECT f() AS n) source ON false WHEN NOT MATCHED THEN INSERT VALUES (source.n)",
		} {
			app.Run("TRUNCATE t; INSERT INTO t VALUES (5); CREATE OR REPLACE FUNCTION f() RETURNS SETOF bigint LANGUAGE sql AS '" + body + "'")
			assert.Equal(t, expectedCode, app.TryRun(statement), "%s: %s", statement, body)
			assert.Equal(t, expected, app.Run("SELECT array_agg(n ORDER BY n) FROM t"), "%s: %s", statement, body)
		}
	}
}

func TestSetFunctionReadsRowsThatItsCallerHasNotWritten(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (id serial PRIMARY KEY, n int, padding text); CREATE INDEX ON t (n);
		INSERT INTO t (n, padding) SELECT i % 2, repeat('x', 10000) FROM generate_series(1, 600) i;
		CREATE FUNCTION list_lengths() RETURNS SETOF int LANGUAGE sql AS 'SELECT length(padding) FROM unnest(ARRAY[0, 1]) g JOIN t ON n = g';
		CREATE FUNCTION list_ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT (SELECT max(id + n - n) FROM t WHERE id = g) FROM generate_series(1, 3) g';
		INSERT INTO t (n) SELECT list_lengths();
		UPDATE t SET n = -1 FROM (SELECT list_ids() AS id) source WHERE t.id = source.id`)
	assert.Equal(t, "600", app.Run("SELECT count(*) FROM t WHERE n = 10000"))
	assert.Equal(t, "{1,2,3}", app.Run("SELECT array_agg(id ORDER BY id) FROM t WHERE n = -1"))
}

func TestSetFunctionNeverMissesWritesOfItsCaller(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (n bigint);
		CREATE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
		CREATE FUNCTION count_volatile() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';
		CREATE FUNCTION list_stable() RETURNS SETOF bigint STABLE LANGUAGE sql AS 'SELECT count_stable() FROM generate_series(1, 3)'`)
	// The expected rows are those of PostgreSQL 17. An empty string stands for a result that depends on the caller's inserts.
	for body, expected := range map[string]string{
		"SELECT (SELECT count(*) FROM t WHERE g = g) FROM generate_series(1, 3) g":                     "",
		"SELECT (SELECT count(*) FROM t WHERE g = g) FROM unnest(ARRAY[1, 1]) g":                       "",
		"SELECT c FROM generate_series(1, 3) g, LATERAL (SELECT count(*) c FROM t WHERE n < g + 99) s": "",
		"SELECT 7 UNION ALL SELECT count(*) FROM t":                                                    "",
		"SELECT count_stable() FROM generate_series(1, 3)":                                             "",
		"SELECT list_stable()":                                                               "",
		"SELECT count_volatile() FROM generate_series(1, 3)":                                 "{1,2,3,4,5}",
		"SELECT (SELECT count(*) FROM t) FROM generate_series(1, 3)":                         "{1,2,2,2,5}",
		"SELECT n + 10 FROM t":                                                               "{1,5,11,15}",
		"SELECT g FROM generate_series(1, 3) g WHERE NOT EXISTS (SELECT FROM t WHERE n = g)": "{1,2,3,5}",
	} {
		app.Run("TRUNCATE t; INSERT INTO t VALUES (1), (5); CREATE OR REPLACE FUNCTION f() RETURNS SETOF bigint LANGUAGE sql AS '" + body + "'")
		expectedCode := ""
		if expected == "" {
			expectedCode, expected = "0A000", "{1,5}"
		}
		assert.Equal(t, expectedCode, app.TryRun("INSERT INTO t SELECT f()"), body)
		assert.Equal(t, expected, app.Run("SELECT array_agg(n ORDER BY n) FROM t"), body)
		app.Run("INSERT INTO t SELECT * FROM f(); INSERT INTO t SELECT f() ORDER BY 1; INSERT INTO t SELECT list_stable()")
	}
}

func TestSetFunctionIgnoresWritesThatItDoesNotRead(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run("CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0, note text)")
	const insert, update = "INSERT INTO t SELECT f()", "UPDATE t SET n = n + 1 FROM (SELECT f() AS id) source WHERE t.id = source.id"
	for _, test := range []struct{ statement, body, expectedCode string }{
		{update, "SELECT t.id FROM unnest(ARRAY[1, 1]) g JOIN t ON t.id = g WHERE note IS NULL", ""},
		{update, "SELECT t.id FROM unnest(ARRAY[1, 1]) g JOIN t ON t.id = g WHERE n = 0", "0A000"},
		{update, "SELECT t.id + n FROM unnest(ARRAY[1, 1]) g JOIN t ON t.id = g", "0A000"},
		// The inserted rows are in the range of each scan, but only some scans reach them.
		{insert, "SELECT 1000 + (SELECT id FROM t WHERE id > g ORDER BY id LIMIT 1) FROM generate_series(1, 3) g", ""},
		{insert, "SELECT -(SELECT id FROM t WHERE id < g ORDER BY id DESC LIMIT 1) FROM generate_series(50, 53) g", ""},
		{insert, "SELECT 1000 + g FROM generate_series(1, 3) g WHERE (SELECT id FROM t WHERE id > g AND id / 1000 = 1 ORDER BY id LIMIT 1) IS NULL", "0A000"},
		{insert, "SELECT -g FROM generate_series(1, 3) g WHERE (SELECT id FROM t WHERE id < g + 999 AND sign(id) < 0 ORDER BY id DESC LIMIT 1) IS NULL", "0A000"},
		{insert, "SELECT (SELECT id FROM t WHERE id > g ORDER BY id DESC LIMIT 1) + 1 FROM generate_series(1, 3) g", "0A000"},
	} {
		app.Run("TRUNCATE t; INSERT INTO t SELECT generate_series(1, 200); CREATE OR REPLACE FUNCTION f() RETURNS SETOF int LANGUAGE sql AS '" + test.body + "'")
		assert.Equal(t, test.expectedCode, app.TryRun(test.statement), test.body)
	}
}

func TestLateralLockingInputNeverReturnsRowThatItsStatementHasChanged(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0); INSERT INTO t SELECT generate_series(1, 6);
		CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other SELECT id FROM t;
		CREATE VIEW locked AS SELECT s.id FROM other o, LATERAL (SELECT id FROM t WHERE id >= o.id ORDER BY id LIMIT 1 FOR UPDATE) s;
		CREATE FUNCTION mark_row(int) RETURNS int LANGUAGE sql AS 'UPDATE t SET n = 1 WHERE id = $1 RETURNING id'`)
	for _, statement := range []string{
		"MERGE INTO t USING locked s ON t.id = s.id + 1 WHEN MATCHED THEN UPDATE SET n = 1",
		"MERGE INTO t USING locked s ON t.id - s.id = 1 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (7)",
		"WITH s AS (SELECT id FROM locked) UPDATE t SET n = 1 FROM s WHERE t.id = s.id + 1",
		"UPDATE t SET n = o.id FROM other o, LATERAL (SELECT id FROM t WHERE n < o.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) s WHERE t.id = s.id",
		"UPDATE t SET n = 1 FROM t o, LATERAL (SELECT id FROM t WHERE id = o.id - 1 FOR UPDATE) s WHERE t.id = o.id",
		"UPDATE t SET n = 1 FROM t o, LATERAL (SELECT id FROM t WHERE id = o.id - 1 FOR UPDATE) s WHERE t.ctid = o.ctid",
		"UPDATE t SET n = 1 FROM other o, LATERAL (SELECT a.id FROM t a JOIN t b ON b.id = a.id - 1 WHERE a.id = o.id FOR UPDATE) s WHERE t.id = s.id",
		"UPDATE t SET n = 1 FROM other o, LATERAL (SELECT id FROM (SELECT id FROM t WHERE n < o.id ORDER BY id FOR UPDATE) l LIMIT 1) s WHERE t.id = s.id",
		"UPDATE t SET n = 1 FROM other o, LATERAL (SELECT min(id) id FROM (SELECT id FROM t WHERE n < o.id FOR UPDATE) l) s WHERE t.id = s.id",
		"INSERT INTO t SELECT id + 1 FROM locked JOIN other USING (id) ON CONFLICT (id) DO UPDATE SET n = 1",
		"SELECT mark_row(id + 1) FROM locked JOIN other USING (id)",
		"DO 'BEGIN DELETE FROM t USING locked s WHERE t.id = s.id + 1; END'",
		"COPY (DELETE FROM t USING locked s WHERE t.id = s.id + 1 RETURNING t.id) TO STDOUT",
	} {
		assert.Equal(t, "0A000", app.TryRun(statement), statement)
		assert.Equal(t, "6", app.Run("SELECT count(*) FROM t WHERE n = 0"), statement)
	}
}
