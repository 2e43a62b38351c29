package sql_test

import (
	"testing"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/stretchr/testify/require"
)

func TestGroupingSetsKeepAliasesOfOneExpressionApart(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	require.Equal(t, "0A000", connection.TryRun("SELECT g a, g b FROM generate_series(1, 2) g GROUP BY a, ROLLUP (b)"))
	require.Equal(t, "2", connection.Run(`SELECT count(b) FROM
		(SELECT a, b FROM (SELECT g a, g b FROM generate_series(1, 2) g) s GROUP BY a, ROLLUP (b)) grouped`))
}
