package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadWriteModeFollowsStatementsWithoutSnapshot(t *testing.T) {
	for _, start := range []string{
		"BEGIN READ ONLY; LOCK live IN ACCESS SHARE MODE",
		"BEGIN READ ONLY; SET CONSTRAINTS ALL DEFERRED",
		"BEGIN; LOCK live IN ACCESS SHARE MODE; SET TRANSACTION READ ONLY",
	} {
		t.Run(start, func(t *testing.T) {
			t.Parallel()
			app, other := startMigration(t, "")
			app.Run(start)
			other.Run("UPDATE live SET n = 8; CREATE TABLE unrelated ()")
			app.Run("SET TRANSACTION READ WRITE")
			other.Run("UPDATE live SET n = n + 1")
			require.Equal(t, "9", app.Run("SELECT n FROM live WHERE id = 1"))
			app.Run("UPDATE live SET n = 10 WHERE id = 1")
			require.Equal(t, "55P03", other.TryRun("SELECT FROM live WHERE id = 1 FOR UPDATE NOWAIT"))
			app.Run("SET TRANSACTION READ ONLY")
			require.Equal(t, "25001", app.TryRun("SET TRANSACTION READ WRITE"))
		})
	}
}

func TestReadWriteModeLocksTheTablesOfAReadOnlyBlock(t *testing.T) {
	for _, change := range []string{"SELECT 1", "CREATE TABLE unrelated ()", "ALTER TABLE live ADD note text", "TRUNCATE live"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			app, other := startMigration(t, "")
			app.Run("BEGIN READ ONLY; LOCK live IN ACCESS SHARE MODE")
			other.Run(change)
			app.Run("SET TRANSACTION READ WRITE")
			require.Equal(t, "55P03", other.TryRun("BEGIN; LOCK live NOWAIT"))
			app.Run("INSERT INTO live VALUES (0); COMMIT")
			require.Equal(t, "1", other.Run("ROLLBACK; SELECT count(*) FROM live WHERE id = 0"))
		})
	}
}
