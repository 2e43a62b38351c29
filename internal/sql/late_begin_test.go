package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const lateBeginSchema = `CREATE TABLE profile (name text); CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE audit (id int);
	INSERT INTO profile VALUES ('ann')`

// lateBeginQueries reach BEGIN after a statement that no retry can undo.
var lateBeginQueries = []string{
	"SELECT 1; DEALLOCATE ALL; BEGIN",
	"SELECT generate_series(1, 30000); BEGIN",
	"SELECT name, generate_series(1, 30000) FROM profile; BEGIN",
	"TABLE profile; DO $$ BEGIN FOR i IN 1..3000 LOOP RAISE NOTICE '%', repeat('x', 100); END LOOP; END $$; BEGIN",
}

func TestBlockAfterAFinalStatementReadsTheLatestRows(t *testing.T) {
	forEachLayout(t, lateBeginSchema, func(t *testing.T, app, other *sqltest.Connection) {
		for _, query := range append(lateBeginQueries, "INSERT INTO audit VALUES (1); DEALLOCATE ALL; BEGIN") {
			app.Run(query)
			app.Run("TABLE audit")
			other.Run("INSERT INTO payment VALUES (1)")
			require.Equal(t, "1", app.Run("SELECT count(*) FROM payment"), query)
			app.Run("COMMIT; DELETE FROM payment")
		}
	})
}

func TestBlockAfterAFinalStatementLocksItsWrites(t *testing.T) {
	forEachLayout(t, lateBeginSchema, func(t *testing.T, app, other *sqltest.Connection) {
		other.Run("SET lock_timeout = 20")
		for _, query := range lateBeginQueries {
			app.Run(query)
			app.Run("INSERT INTO payment VALUES (1)")
			require.Equal(t, "55P03", other.TryRun("INSERT INTO payment VALUES (1)"), query)
			app.Run("COMMIT; DELETE FROM payment")
		}
	})
}

func TestBlockAfterAFinalStatementValidatesItsEarlierReads(t *testing.T) {
	forEachLayout(t, lateBeginSchema, func(t *testing.T, app, other *sqltest.Connection) {
		app.Run("SELECT name, generate_series(1, 30000) FROM profile; BEGIN")
		other.Run("UPDATE profile SET name = 'bo'; INSERT INTO payment VALUES (1)")
		require.Equal(t, "0", app.Run("SELECT count(*) FROM payment"))
		require.Equal(t, "40001", app.TryRun("INSERT INTO audit VALUES (1); COMMIT"))
	})
}

func TestBlockAfterAFinalStatementReadsNoOldSnapshotUnderAnAdvisoryLock(t *testing.T) {
	forEachLayout(t, lateBeginSchema, func(t *testing.T, waiter, holder *sqltest.Connection) {
		holder.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, waiter, "SELECT name, generate_series(1, 30000) FROM profile; SELECT pg_advisory_xact_lock(1); BEGIN")
		waitForValue(t, holder, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		holder.Run("UPDATE profile SET name = 'bo'; INSERT INTO payment VALUES (1)")
		holder.Run("SELECT pg_advisory_unlock(1)")
		require.Empty(t, finish())
		require.Equal(t, "40001", waiter.TryRun("TABLE payment"))
	})
}
