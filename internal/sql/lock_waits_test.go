package sql_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestBlockLocksOnlyTheRowsThatPassItsFilter(t *testing.T) {
	const schema = "CREATE TABLE job (id int PRIMARY KEY, name text UNIQUE, state text); INSERT INTO job VALUES (1, 'a', 'new'), (2, 'b', 'running')"
	forEachLayout(t, schema, func(t *testing.T, block, other *sqltest.Connection) {
		for statement, expected := range map[string]string{
			"UPDATE job SET state = 'done' WHERE id IN (1, 2) AND state = 'running'":                                    "{1}",
			"DELETE FROM job WHERE name = 'a' AND state = 'running'":                                                    "{1,2}",
			"SELECT 1 FROM job WHERE id = 1 AND state = 'running' FOR UPDATE":                                           "{1,2}",
			"SELECT 1 FROM job WHERE id = 1 FOR UPDATE; DELETE FROM job WHERE id = 1 AND state = ''":                    "{2}",
			"DO $$ BEGIN DELETE FROM job WHERE id = 1 AND state = ''; PERFORM FROM job WHERE id = 1 FOR UPDATE; END $$": "{2}",
			"INSERT INTO job VALUES (1) ON CONFLICT (id) DO UPDATE SET state = '' WHERE job.state = 'running'":          "{2}",
		} {
			block.Run("BEGIN")
			block.Run(statement)
			require.Equal(t, expected, other.Run("SELECT array_agg(id ORDER BY id) FROM (SELECT id FROM job FOR UPDATE SKIP LOCKED) available"), statement)
			block.Run("ROLLBACK")
		}
	})
}

func TestForUpdateOfAWrittenRowExcludesKeyShare(t *testing.T) {
	forEachLayout(t, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)", func(t *testing.T, block, other *sqltest.Connection) {
		block.Run("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
		block.Run("SELECT 1 FROM t WHERE id = 1 FOR UPDATE")
		require.Equal(t, "55P03", other.TryRun("SELECT id FROM t WHERE id = 1 FOR KEY SHARE NOWAIT"))
	})
}

func TestBlockWithoutReadLocksWaitsForAccessExclusive(t *testing.T) {
	const schema = "CREATE TABLE visit (total int); CREATE TABLE report (id int); INSERT INTO visit VALUES (0)"
	forEachLayout(t, schema, func(t *testing.T, reader, locker *sqltest.Connection) {
		reader.Run("SET lock_timeout = 50")
		// The first block loses its locks for idling, and the second takes none.
		for range 2 {
			reader.Run("BEGIN")
			reader.Run("SELECT total FROM visit")
			locker.Run("UPDATE visit SET total = total + 1")
			locker.Run("BEGIN; LOCK TABLE report")
			require.Equal(t, "55P03", reader.TryRun("SELECT id FROM report"))
			reader.Run("ROLLBACK")
			locker.Run("ROLLBACK")
		}
	})
}

// Each execution of the statement waits for another advisory lock, and DDL commits during each wait.
func TestUnrelatedDDLRestartsAWriteAtMostOnce(t *testing.T) {
	const update = "UPDATE item SET n = n + 1 WHERE (SELECT pg_advisory_xact_lock(nextval('execution'))::text) = ''"
	for name, statement := range map[string]string{"UPDATE": update, "DO": "DO $$ BEGIN " + update + "; END $$"} {
		t.Run(name, func(t *testing.T) { requireOneRestart(t, statement) })
	}
}

func requireOneRestart(t *testing.T, statement string) {
	const schema = "CREATE TABLE item (n int); CREATE TABLE staging (); CREATE SEQUENCE execution; INSERT INTO item VALUES (0)"
	forEachLayout(t, schema, func(t *testing.T, migrator, writer *sqltest.Connection) {
		migrator.Run("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
		finish := startStatement(t, writer, statement)
		for _, executionCount := range []string{"1", "2"} {
			require.Eventually(t, func() bool {
				return migrator.Run("SELECT count(*) FROM pg_locks WHERE NOT granted AND objid = "+executionCount) == "1"
			}, 10*time.Second, time.Millisecond)
			migrator.Run("TRUNCATE staging")
			migrator.Run("SELECT pg_advisory_unlock(" + executionCount + ")")
		}
		require.Empty(t, finish())
		require.Equal(t, "2 1", migrator.Run("SELECT last_value || ' ' || n FROM execution, item"))
	})
}

func TestAdvisoryLockIsFreeOnceItsStatementReleasesIt(t *testing.T) {
	forEachLayout(t, "SELECT 1", func(t *testing.T, routine, other *sqltest.Connection) {
		other.Run("SELECT pg_advisory_lock(3)")
		finish := startStatement(t, routine, `DO $$ BEGIN
			PERFORM pg_advisory_lock(1), pg_advisory_unlock(1);
			BEGIN PERFORM pg_advisory_xact_lock(2); RAISE 'undone'; EXCEPTION WHEN raise_exception THEN END;
			PERFORM pg_advisory_xact_lock(3);
		END $$`)
		require.Eventually(t, func() bool { return other.Run("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" }, 10*time.Second, time.Millisecond)
		available := other.Run("SELECT pg_try_advisory_xact_lock(1)::int + pg_try_advisory_xact_lock(2)::int")
		other.Run("SELECT pg_advisory_unlock(3)")
		require.Empty(t, finish())
		require.Equal(t, "2", available)
	})
}

func TestErrorReleasesTheLocksSinceTheLastSavepoint(t *testing.T) {
	app, other := startShop(t)
	app.Run("BEGIN; LOCK TABLE purchase IN SHARE MODE; SAVEPOINT s; SELECT id FROM product FOR UPDATE; SELECT pg_advisory_xact_lock(1)")
	require.Equal(t, "22012", app.TryRun("SELECT 1 / 0"))
	require.Equal(t, "true", other.Run("SELECT pg_try_advisory_xact_lock(1)::text FROM product FOR UPDATE NOWAIT"))
	require.Equal(t, "55P03", other.TryRun("BEGIN; LOCK TABLE purchase NOWAIT"))
	other.Run("ROLLBACK")
	app.Run("ROLLBACK TO s; INSERT INTO purchase (note) VALUES ('kept'); COMMIT")
	require.Equal(t, "kept", other.Run("SELECT note FROM purchase"))
}

func TestBlockWhoseWritesAreRolledBackKeepsItsSnapshot(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("BEGIN")
	require.Equal(t, "10", app.Run("SELECT sum(price) FROM product"))
	app.Run("SAVEPOINT s; UPDATE product SET sold = 1; INSERT INTO purchase (note) VALUES ('discarded')")
	app.Run("ROLLBACK TO s")
	loseLocks()
	other.Run("UPDATE product SET price = 20")
	require.Equal(t, "10", app.Run("SELECT sum(price) FROM product"))
	require.Equal(t, "40001", app.TryRun("UPDATE product SET sold = 1"))
}

func TestBlockIsReplayedAfterAFailedNowait(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	other.Run("BEGIN; LOCK TABLE purchase")
	app.Run("BEGIN; SAVEPOINT s")
	require.Equal(t, "55P03", app.TryRun("LOCK TABLE purchase NOWAIT"))
	other.Run("ROLLBACK")
	app.Run("ROLLBACK TO s")
	app.Run("UPDATE product SET price = price * 2")
	loseLocks()
	other.Run("UPDATE product SET price = 11")
	app.Run("COMMIT")
	require.Equal(t, "22", other.Run("SELECT price FROM product"))
}

func TestBlockLocksAfterAQueryThatEndsWithCommit(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	other.Run("SET lock_timeout = 20")
	require.Equal(t, "23505", app.TryRun("BEGIN; SAVEPOINT s; INSERT INTO product VALUES (1); COMMIT"))
	app.Run("ROLLBACK TO s")
	app.Run("INSERT INTO product VALUES (2); UPDATE product SET price = price * 2")
	require.Equal(t, "55P03", other.TryRun("INSERT INTO product VALUES (2)"))

	// This query replays the block.
	loseLocks()
	other.Run("RESET lock_timeout; UPDATE product SET price = 11")
	require.Equal(t, "22012", app.TryRun("UPDATE product SET sold = 1; SELECT 1 / 0; COMMIT"))
	app.Run("ROLLBACK TO s")
	app.Run("INSERT INTO product VALUES (3)")
	other.Run("SET lock_timeout = 20")
	require.Equal(t, "55P03", other.TryRun("INSERT INTO product VALUES (3)"))
}

func TestErrorOfParseCountsAsARead(t *testing.T) {
	for _, prefix := range []string{"BEGIN; SELECT count(*) FROM purchase; ", "BEGIN; "} {
		app, other, loseLocks := startFailingShop(t)
		app.Run(prefix + "SAVEPOINT s")
		_, err := app.Prepare(t.Context(), "", "SELECT * FROM settings", nil)
		require.Equal(t, "42P01", sqltest.GetCode(err))
		app.Run("ROLLBACK TO s")
		loseLocks()
		other.Run("CREATE TABLE settings (); UPDATE product SET price = 11")
		require.Equal(t, "40001", app.TryRun("INSERT INTO purchase (note) SELECT price FROM product"), prefix)
	}
}

func TestErrorOfParseSurvivesUnrelatedDDL(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		app, other := startShop(t)
		app.Run(begin + "; SAVEPOINT s")
		_, err := app.Prepare(t.Context(), "", "SELECT * FROM settings", nil)
		require.Equal(t, "42P01", sqltest.GetCode(err))
		app.Run("ROLLBACK TO s")
		other.Run("CREATE TABLE unrelated ()")
		require.Equal(t, "10", app.Run("SELECT price FROM product"), begin)
	}
}

func TestQueryWithACursorLocksItsBlock(t *testing.T) {
	app, other := startShop(t)
	other.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, `BEGIN; DECLARE c CURSOR FOR SELECT price FROM product; FETCH 1 FROM c; INSERT INTO purchase (note) VALUES ('a');
		SELECT pg_advisory_xact_lock(1); COMMIT`)
	waitForValue(t, other, "t", "SELECT is_called FROM purchase_id_seq")
	code := other.TryRun("SET lock_timeout = 20; UPDATE product SET price = 11")
	other.Run("SELECT pg_advisory_unlock(1)")
	require.Equal(t, "55P03", code)
	require.Empty(t, finish())
}

func TestCommentLeavesTheUsersOfItsTableRunning(t *testing.T) {
	const schema = `CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE archive (item item);
		CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(NEW.id); PERFORM FROM archive; RETURN NEW; END';
		CREATE TRIGGER wait_for_lock BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION wait_for_lock()`
	forEachLayout(t, schema, func(t *testing.T, block, migrator *sqltest.Connection) {
		migrator.Run("SET lock_timeout = '2s'; SELECT pg_advisory_lock(2)")
		block.Run("BEGIN; INSERT INTO item VALUES (1); INSERT INTO archive SELECT item FROM item")
		migrator.Run("COMMENT ON TABLE item IS 'first'")
		copyResult := make(chan error, 1)
		go func() {
			_, err := block.CopyFrom(t.Context(), strings.NewReader("2\n3\n"), "COPY item FROM STDIN")
			copyResult <- err
		}()
		waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		migrator.Run("COMMENT ON TABLE item IS 'second'")
		migrator.Run("SELECT pg_advisory_unlock(2)")
		require.NoError(t, <-copyResult)
		require.Equal(t, "55P03", migrator.TryRun("SET lock_timeout = 20; ALTER TABLE item ALTER id SET STATISTICS 5, ALTER id SET DEFAULT 1"))
		block.Run("COMMENT ON COLUMN item.id IS 'third'; COMMIT")
		require.Equal(t, "(3,second,third)", migrator.Run("SELECT (count(*), obj_description('item'::regclass), col_description('item'::regclass, 1)) FROM item"))
	})
}

func TestLargeDDLDoesNotWaitForTheWriterOfAnotherTable(t *testing.T) {
	const schema = "CREATE TABLE account (balance int); INSERT INTO account VALUES (0); CREATE TABLE entry AS SELECT generate_series(1, 20000) AS amount"
	forEachLayout(t, schema, func(t *testing.T, block, migrator *sqltest.Connection) {
		block.Run("BEGIN; UPDATE account SET balance = 1")
		migrator.Run("SET lock_timeout = '2s'")
		migrator.Run("CREATE INDEX ON entry (amount)")
		migrator.Run("CREATE TABLE archive AS TABLE entry")
		block.Run("COMMIT")
	})
}
