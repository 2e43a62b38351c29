package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestReadInAReadOnlySavepointTakesLocks(t *testing.T) {
	forEachLayout(t, "CREATE TABLE member (id int PRIMARY KEY); INSERT INTO member VALUES (1)", func(t *testing.T, reader, other *sqltest.Connection) {
		reader.Run("BEGIN")
		reader.Run("SAVEPOINT report")
		reader.Run("SET TRANSACTION READ ONLY")
		reader.Run("SELECT id FROM member")
		require.Equal(t, "55P03", other.TryRun("BEGIN; LOCK TABLE member NOWAIT"))
	})
}
