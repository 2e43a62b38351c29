package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestColumnTypeChangeRefusesRowThatCouldBeTruncated(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	connection.Run("CREATE TYPE address AS (zip varchar(5)); CREATE TABLE site (zip text, home address GENERATED ALWAYS AS (ROW(zip)) STORED)")
	require.Equal(t, "0A000", connection.TryRun("ALTER TABLE site ALTER home TYPE text"))
}
