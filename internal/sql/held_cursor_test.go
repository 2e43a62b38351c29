package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const heldCursorSchema = `CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 3); CREATE TABLE result (id int PRIMARY KEY);
	CREATE SEQUENCE counter;
	CREATE FUNCTION process_job(job_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		IF job_id = 2 THEN PERFORM pg_advisory_xact_lock(1); END IF;
		INSERT INTO result SELECT id FROM job WHERE id = job_id;
		RETURN job_id;
	END $$`

func TestCommitOfAHeldCursorSurvivesUnrelatedDDL(t *testing.T) {
	forEachLayout(t, heldCursorSchema, func(t *testing.T, app, other *sqltest.Connection) {
		other.Run("SELECT pg_advisory_lock(1)")
		app.Run("BEGIN; DECLARE jobs CURSOR WITH HOLD FOR SELECT process_job(id) FROM generate_series(1, 3) id")
		other.Run("CREATE TABLE before_commit ()")
		finish := startStatement(t, app, "COMMIT")
		waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		other.Run("CREATE TABLE during_commit ()")
		other.Run("SELECT pg_advisory_unlock(1)")
		require.Empty(t, finish())
		require.Equal(t, "6", other.Run("SELECT sum(id) FROM result"))
		require.Equal(t, "3", app.Run("FETCH LAST jobs"))
	})
}

func TestHeldCursorOfAnImplicitTransactionRunsAtItsEnd(t *testing.T) {
	forEachLayout(t, heldCursorSchema, func(t *testing.T, app, _ *sqltest.Connection) {
		app.Run("DECLARE numbers CURSOR WITH HOLD FOR SELECT nextval('counter'); INSERT INTO result VALUES (nextval('counter'))")
		require.Equal(t, "1", app.Run("SELECT id FROM result"))
		require.Equal(t, "2", app.Run("FETCH numbers"))
	})
}

func TestCursorComputesEachRowOnce(t *testing.T) {
	forEachLayout(t, heldCursorSchema, func(t *testing.T, app, _ *sqltest.Connection) {
		app.Run("BEGIN; DECLARE numbers SCROLL CURSOR FOR SELECT nextval('counter') FROM job; FETCH 2 numbers")
		require.Equal(t, "1", app.Run("FETCH PRIOR numbers"))
		require.Equal(t, "3", app.Run("SELECT nextval('counter')"))
		app.Run("ROLLBACK")

		app.Run("BEGIN; DECLARE jobs CURSOR WITH HOLD FOR SELECT process_job(id) FROM job; FETCH jobs")
		require.Equal(t, "1", app.Run("SELECT count(*) FROM result"))
		app.Run("COMMIT")
		require.Equal(t, "3", app.Run("SELECT count(*) FROM result"))
		require.Equal(t, "1", app.Run("FETCH FIRST jobs"))
	})
}

func TestHeldCursorWithoutSideEffectsLeavesNothingToCommit(t *testing.T) {
	const schema = heldCursorSchema + `; CREATE FUNCTION unused() RETURNS int RETURN 1;
		CREATE FUNCTION add_tax(price int) RETURNS int LANGUAGE plpgsql SET search_path = public AS 'BEGIN RETURN price * 2; END'`
	forEachLayout(t, schema, func(t *testing.T, app, other *sqltest.Connection) {
		app.Run("BEGIN; DECLARE prices CURSOR WITH HOLD FOR SELECT add_tax(id) FROM job; FETCH prices")
		other.Run("UPDATE job SET id = 4 WHERE id = 3; DROP FUNCTION unused()")
		app.Run("COMMIT")
		require.Equal(t, "6", app.Run("FETCH LAST prices"))
	})
}

func TestHeldCursorWithEffectsKeepsTheSnapshotOfABlockWithoutLocks(t *testing.T) {
	forEachLayout(t, heldCursorSchema, func(t *testing.T, app, other *sqltest.Connection) {
		app.Run("BEGIN")
		app.Run("TABLE job")
		other.Run("UPDATE job SET id = 4 WHERE id = 3")
		app.Run("DECLARE numbers CURSOR WITH HOLD FOR SELECT nextval('counter') * id FROM job")
		app.Run("COMMIT")
		require.Equal(t, "9", app.Run("FETCH LAST numbers"))
	})
}

func TestOutdatedBlockTakesSequenceValuesAfterUnrelatedDDL(t *testing.T) {
	forEachLayout(t, heldCursorSchema, func(t *testing.T, app, other *sqltest.Connection) {
		for migration, expected := range map[string]string{"CREATE TABLE unrelated ()": "", "ALTER SEQUENCE counter INCREMENT 2": "40001"} {
			app.Run("BEGIN; TABLE job; DECLARE numbers CURSOR WITH HOLD FOR SELECT nextval('counter') FROM job")
			other.Run("UPDATE job SET id = id + 3")
			other.Run(migration)
			require.Equal(t, expected, app.TryRun("SELECT nextval('counter')"), migration)
			app.Run("COMMIT; CLOSE ALL")
		}
	})
}

func TestHeldCursorFunctionsSeeTheWritesBeforeTheirFetch(t *testing.T) {
	const schema = heldCursorSchema + `; CREATE FUNCTION count_results() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM result';
		CREATE FUNCTION format_rows(rows refcursor) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; list text := ''; BEGIN
			LOOP FETCH rows INTO r; EXIT WHEN NOT FOUND; list := list || r.id || ':' || r.count_results || ' '; END LOOP;
			RETURN list;
		END $$`
	const declare, insert = "BEGIN; DECLARE jobs CURSOR WITH HOLD FOR SELECT id, count_results(), clock_timestamp() FROM job", "INSERT INTO result VALUES (1)"
	forEachLayout(t, schema, func(t *testing.T, app, _ *sqltest.Connection) {
		for statements, expected := range map[string]string{
			insert:                                    "1:1 2:1 3:1 ",
			insert + "; COMMIT":                       "1:1 2:1 3:1 ",
			"COMMIT; " + insert:                       "1:0 2:0 3:0 ",
			"FETCH jobs; " + insert + "; COMMIT":      "2:1 3:1 ",
			"MOVE ALL jobs; " + insert:                "",
			"DELETE FROM job; MOVE 2 jobs; " + insert: "3:1 ",
			"SAVEPOINT a; " + insert + "; FETCH jobs; ROLLBACK TO a; COMMIT": "2:0 3:0 ",
			"FETCH jobs; DELETE FROM job; FETCH ABSOLUTE 0 jobs":             "1:0 2:0 3:0 ",
		} {
			app.Run(declare)
			app.Run(statements)
			require.Equal(t, expected, app.Run("SELECT format_rows('jobs')"), statements)
			app.Run("ROLLBACK; CLOSE ALL; DELETE FROM result; INSERT INTO job SELECT generate_series(1, 3) ON CONFLICT DO NOTHING")
		}
	})
}

func TestHeldCursorKeepsTheRowsThatItsFirstFetchHasComputed(t *testing.T) {
	const schema = heldCursorSchema + `; CREATE FUNCTION list_jobs() RETURNS TABLE (job_id int, read_at timestamptz) LANGUAGE plpgsql AS
		'BEGIN RETURN QUERY SELECT id, clock_timestamp() FROM job ORDER BY id; END'`
	forEachLayout(t, schema, func(t *testing.T, app, _ *sqltest.Connection) {
		for statements, expected := range map[string]string{
			"MOVE jobs; DELETE FROM job WHERE id = 2": "2", "MOVE jobs; TRUNCATE job": "2", "DELETE FROM job WHERE id = 2; MOVE jobs": "3",
		} {
			app.Run("BEGIN; DECLARE jobs CURSOR WITH HOLD FOR SELECT * FROM list_jobs()")
			app.Run(statements)
			app.Run("COMMIT")
			require.Equal(t, expected, app.Run("FETCH jobs"), statements)
			app.Run("CLOSE jobs; INSERT INTO job SELECT generate_series(1, 3) ON CONFLICT DO NOTHING")
		}
	})
}
