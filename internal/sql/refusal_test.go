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
		"ALTER TABLE t ALTER a TYPE bigint USING b, DROP b",
		"CREATE VIEW v(x, y) AS SELECT (j).* FROM (SELECT a, b AS a FROM t) j",
		"CREATE VIEW v(x, y, z) AS SELECT *, to_json(j) FROM (SELECT a, a FROM t) j",
		"CREATE FUNCTION f(anyelement DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"CREATE FUNCTION f() RETURNS bool RETURN (1, 2) = (SELECT 1, 2)",
	} {
		assert.Equal(t, "0A000", app.TryRun(statement), statement)
	}
}
