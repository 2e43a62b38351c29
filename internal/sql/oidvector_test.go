package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestOidVectorComparisonIsRefusedOnlyIfItsResultWouldDiffer(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run("CREATE TABLE t (v oidvector PRIMARY KEY); INSERT INTO t VALUES ('5 6'), ('7')")
	for _, statement := range []string{
		"SELECT '7'::oidvector < '5 6'",
		"SELECT v FROM t WHERE v > '7'",
	} {
		assert.Equal(t, "0A000", app.TryRun(statement), statement)
	}
	for condition, expected := range map[string]string{"v = '7'": "7", "v <> '7'": "5 6", "v < '8 1' AND v = '7'": "7", "v <= '7 1' AND v = '5 6'": "5 6"} {
		assert.Equal(t, expected, app.Run("SELECT v FROM t WHERE "+condition), condition)
	}
}
