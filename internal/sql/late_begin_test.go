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

func TestBlockAfterAFinalStatementLocksItsEarlierWrites(t *testing.T) {
	const schema = lateBeginSchema + "; INSERT INTO payment VALUES (1), (2); CREATE TABLE refund (id serial PRIMARY KEY, payment_id int REFERENCES payment)"
	forEachLayout(t, schema, func(t *testing.T, app, other *sqltest.Connection) {
		other.Run("SET lock_timeout = 20")
		for _, testCase := range []struct{ write, conflicting string }{
			{"INSERT INTO payment VALUES (3)", "INSERT INTO payment VALUES (3)"},
			{"INSERT INTO refund (payment_id) VALUES (1)", "DELETE FROM payment WHERE id = 1"},
			{"SELECT 1; DEALLOCATE ALL; UPDATE profile SET name = 'bo'", "UPDATE profile SET name = 'cy'"},
			{"SELECT 1; DEALLOCATE ALL; SELECT FROM payment WHERE id = 2 FOR UPDATE", "SELECT FROM payment WHERE id = 2 FOR UPDATE"},
			{"INSERT INTO payment SELECT generate_series(100, 20000)", "INSERT INTO payment VALUES (20000)"},
		} {
			app.Run(testCase.write + "; DEALLOCATE ALL; BEGIN")
			require.Equal(t, "55P03", other.TryRun(testCase.conflicting), testCase.write)
			app.Run("SAVEPOINT a; INSERT INTO payment VALUES (9)")
			require.Equal(t, "55P03", other.TryRun("INSERT INTO payment VALUES (9)"), testCase.write)
			app.Run("ROLLBACK TO a")
			require.Equal(t, "55P03", other.TryRun(testCase.conflicting), testCase.write)
			app.Run("COMMIT")
		}
		require.Equal(t, "(19904,1,bo)", other.Run("SELECT (count(*), (SELECT count(*) FROM refund), (TABLE profile)) FROM payment"))
	})
}

func TestBeginAfterAFinalStatementVerifiesTheEarlierWrites(t *testing.T) {
	const schema = lateBeginSchema + "; INSERT INTO payment VALUES (1); CREATE TABLE refund (id int PRIMARY KEY, payment_id int REFERENCES payment)"
	forEachLayout(t, schema, func(t *testing.T, app, other *sqltest.Connection) {
		for _, testCase := range []struct{ concurrent, expected string }{
			{"CREATE TABLE unrelated ()", ""}, {"INSERT INTO refund VALUES (1)", "40001"}, {"DELETE FROM payment", "40001"},
		} {
			other.Run("DELETE FROM refund; SELECT pg_advisory_lock(1)")
			finish := startStatement(t, app, "INSERT INTO refund VALUES (1, 1); DEALLOCATE ALL; SELECT pg_advisory_xact_lock(1); DEALLOCATE ALL; BEGIN")
			waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
			other.Run(testCase.concurrent)
			other.Run("SELECT pg_advisory_unlock(1)")
			require.Equal(t, testCase.expected, finish(), testCase.concurrent)
			app.Run("COMMIT")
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

func TestBlockAfterAFinalStatementSharesItsEarlierCatalogReads(t *testing.T) {
	const schema = lateBeginSchema + "; CREATE FUNCTION get_id() RETURNS int RETURN 1"
	forEachLayout(t, schema, func(t *testing.T, app, other *sqltest.Connection) {
		other.Run("SET lock_timeout = 20")
		app.Run("INSERT INTO audit VALUES (get_id()); DEALLOCATE ALL; BEGIN")
		require.Equal(t, "55P03", other.TryRun("CREATE OR REPLACE FUNCTION get_id() RETURNS int RETURN 2"))
		app.Run("COMMIT")
	})
}
