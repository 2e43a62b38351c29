package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestSequenceChangesWaitForDDLOnTheSequence(t *testing.T) {
	forEachLayout(t, "CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item DEFAULT VALUES", func(t *testing.T, migrator, app *sqltest.Connection) {
		app.Run("SET lock_timeout = 50")
		for _, option := range []string{"RESTART 5", "INCREMENT 2"} {
			migrator.Run("BEGIN; ALTER SEQUENCE item_id_seq " + option)
			for _, statement := range []string{"SELECT nextval('item_id_seq')", "SELECT setval('item_id_seq', 1)", "INSERT INTO item DEFAULT VALUES"} {
				require.Equal(t, "55P03", app.TryRun(statement), "%s beside %s", statement, option)
			}
			migrator.Run("ROLLBACK")
		}
		app.Run("RESET lock_timeout; SELECT setval('item_id_seq', 10)")
		migrator.Run("BEGIN; ALTER SEQUENCE item_id_seq INCREMENT 10")
		require.Equal(t, "20", migrator.Run("SELECT nextval('item_id_seq')"))
		finish := startStatement(t, app, "INSERT INTO item DEFAULT VALUES")
		migrator.Run("COMMIT")
		require.Empty(t, finish())
		require.Equal(t, "30", app.Run("SELECT max(id) FROM item"))
	})
}

func TestTableLockWaitsForAnInsertThatHasItsSequenceValue(t *testing.T) {
	const schema = `CREATE TABLE item (id serial PRIMARY KEY);
		CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END';
		CREATE TRIGGER delay BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION wait_for_lock()`
	forEachLayout(t, schema, func(t *testing.T, locker, inserter *sqltest.Connection) {
		locker.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, inserter, "INSERT INTO item DEFAULT VALUES")
		require.Eventually(t, func() bool { return locker.Run("SELECT is_called::int FROM item_id_seq") == "1" }, 10*time.Second, time.Millisecond)
		require.Equal(t, "55P03", locker.TryRun("BEGIN; LOCK TABLE item IN EXCLUSIVE MODE NOWAIT"))
		locker.Run("ROLLBACK; SELECT pg_advisory_unlock(1)")
		require.Empty(t, finish())
	})
}

// The read of the counter conflicts at the commit, so the whole query runs again. It has then read the commit with 1002.
func TestRetryRenewsOutdatedValuesWithoutRepeatingSetval(t *testing.T) {
	const schema = "CREATE SEQUENCE ticket; CREATE TABLE counter (total int); CREATE TABLE issued (value bigint); INSERT INTO counter VALUES (0)"
	forEachLayout(t, schema, func(t *testing.T, setter, other *sqltest.Connection) {
		other.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, setter, `INSERT INTO issued SELECT nextval('ticket'); SELECT setval('ticket', 1000), total FROM counter;
			INSERT INTO issued SELECT nextval('ticket'); SELECT pg_advisory_xact_lock(1)`)
		require.Eventually(t, func() bool { return other.Run("SELECT last_value FROM ticket") == "1001" }, 10*time.Second, time.Millisecond)
		other.Run("UPDATE counter SET total = 1; INSERT INTO issued SELECT nextval('ticket')")
		other.Run("SELECT pg_advisory_unlock(1)")
		require.Empty(t, finish())
		other.Run("INSERT INTO issued SELECT nextval('ticket')")
		require.Equal(t, "{1,1002,1003,1004}", other.Run("SELECT array_agg(value ORDER BY value) FROM issued"))
	})
}

func TestRetryFailsIfAValueBeforeItsSetvalIsOutdated(t *testing.T) {
	const schema = "CREATE SEQUENCE ticket; CREATE TABLE counter (total int); CREATE TABLE issued (value bigint); INSERT INTO counter VALUES (0)"
	forEachLayout(t, schema, func(t *testing.T, setter, other *sqltest.Connection) {
		other.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, setter, "INSERT INTO issued SELECT nextval('ticket') + total FROM counter; SELECT setval('ticket', 1000); SELECT pg_advisory_xact_lock(1)")
		require.Eventually(t, func() bool { return other.Run("SELECT last_value FROM ticket") == "1000" }, 10*time.Second, time.Millisecond)
		other.Run("UPDATE counter SET total = 1; INSERT INTO issued SELECT nextval('ticket')")
		other.Run("SELECT pg_advisory_unlock(1)")
		require.Equal(t, "40001", finish())
	})
}

func TestRolledBackAlterKeepsTheStateOfABusySequence(t *testing.T) {
	forEachLayout(t, "CREATE SEQUENCE ticket", func(t *testing.T, app, migrator *sqltest.Connection) {
		// The sequence reserves values ahead after 16 allocations.
		app.Run("DO $$ BEGIN FOR i IN 1..100 LOOP PERFORM nextval('ticket'); END LOOP; END $$")
		migrator.Run("BEGIN; ALTER SEQUENCE ticket INCREMENT 10")
		require.Equal(t, "110", migrator.Run("SELECT nextval('ticket')"))
		migrator.Run("SELECT setval('ticket', 1); ROLLBACK")
		require.Equal(t, "101", app.Run("SELECT nextval('ticket')"))
	})
}

func TestTransactionIDsDifferBetweenNodesAndSurviveAReplay(t *testing.T) {
	firstURL, secondURL := startTwoNodes(t)
	const selectTag = "SELECT txid_current() % 4096"
	require.Equal(t, "0", sqltest.Connect(t, firstURL).Run(selectTag))
	require.Equal(t, "1", sqltest.Connect(t, secondURL).Run(selectTag))

	app, other, loseLocks := startFailingShop(t)
	app.Run("BEGIN; UPDATE product SET price = price * 2")
	id := app.Run("INSERT INTO purchase (note) VALUES (txid_current()) RETURNING note")
	loseLocks()
	other.Run("UPDATE product SET price = 11")
	app.Run("COMMIT")
	require.Equal(t, "true", app.Run("SELECT (note = '"+id+"' AND note::bigint < txid_current())::text FROM purchase"))
}
