package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommittingRoutineFollowsDDLOnItsTables(t *testing.T) {
	for _, statement := range []string{"UPDATE live SET n = 8 WHERE id = 1", "PERFORM FROM live", "PERFORM FROM pg_class", "EXECUTE $$DELETE FROM live$$", "INSERT INTO live VALUES (0)",
		"LOCK live; DELETE FROM live", "LOCK live IN ACCESS SHARE MODE; PERFORM note FROM live", "LOCK live IN SHARE MODE NOWAIT"} {
		t.Run(statement, func(t *testing.T) {
			t.Parallel()
			app, migrator := startMigration(t, "")
			migrator.Run("SELECT pg_advisory_lock(1)")
			finish := startStatement(t, app, "DO 'BEGIN PERFORM FROM live; COMMIT; PERFORM pg_advisory_lock(1); "+statement+"; END'")
			waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
			migrator.Run("ALTER TABLE live ADD note text DEFAULT 'new' NOT NULL; CREATE INDEX ON live (n)")
			migrator.Run("SELECT pg_advisory_unlock(1)")
			require.Empty(t, finish())
			require.Equal(t, migrator.Run("SELECT count(*) FROM live WHERE n + 0 = 8"), migrator.Run("SELECT count(*) FROM live WHERE n = 8"))
		})
	}
}

// Otherwise the routine would request that lock at its COMMIT, and deadlock with a CREATE INDEX that has taken it meanwhile.
func TestCommittingRoutineLocksTheTableOfAnInsert(t *testing.T) {
	app, migrator := startMigration(t, "CREATE TABLE event (id int)")
	migrator.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, "DO 'BEGIN COMMIT; INSERT INTO event VALUES (1); PERFORM pg_advisory_lock(1); END'")
	waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	assert.Equal(t, "55P03", migrator.TryRun("BEGIN; LOCK TABLE event IN SHARE MODE NOWAIT"))
	migrator.Run("ROLLBACK; SELECT pg_advisory_unlock(1)")
	require.Empty(t, finish())
}

func TestCommittingRoutineOutlivesUnrelatedDDLAfterACaughtViolation(t *testing.T) {
	app, migrator := startMigration(t, "CREATE TABLE event (id int NOT NULL)")
	migrator.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, `DO 'BEGIN COMMIT; BEGIN INSERT INTO event VALUES (NULL); EXCEPTION WHEN not_null_violation THEN END;
		PERFORM pg_advisory_lock(1); INSERT INTO event VALUES (1); END'`)
	waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	migrator.Run("CREATE TABLE unrelated ()")
	migrator.Run("SELECT pg_advisory_unlock(1)")
	require.Empty(t, finish())
}

// Such an error depends on the whole catalog, so DDL must wait for the routine's transaction.
func TestCommittingRoutineOutlivesUnrelatedDDLAfterACaughtDataError(t *testing.T) {
	app, migrator := startMigration(t, "CREATE TABLE event (id int)")
	migrator.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, `DO 'DECLARE zero int := 0; BEGIN COMMIT; BEGIN INSERT INTO event VALUES (1 / zero);
		EXCEPTION WHEN division_by_zero THEN END; PERFORM pg_advisory_lock(1); END'`)
	waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	migrator.TryRun("SET LOCAL lock_timeout = '100ms'; CREATE TABLE unrelated ()")
	migrator.Run("SELECT pg_advisory_unlock(1)")
	require.Empty(t, finish())
}

// runRoutineBesideChange returns the SQLSTATE of a routine that runs prefix, waits until change has committed, and runs suffix.
func runRoutineBesideChange(t *testing.T, setup, prefix, change, suffix string) string {
	app, migrator := startMigration(t, setup)
	migrator.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, "DO $$ BEGIN PERFORM FROM live; "+prefix+"; PERFORM pg_advisory_lock(1); "+suffix+"; END $$")
	waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	migrator.Run(change)
	migrator.Run("SELECT pg_advisory_unlock(1)")
	return finish()
}

func TestCommittingRoutineLocksTheTableThatHasReplacedAnother(t *testing.T) {
	require.Empty(t, runRoutineBesideChange(t, "", "COMMIT", "ALTER TABLE live RENAME TO former; CREATE TABLE live (id int)",
		"LOCK live; ASSERT EXISTS (SELECT FROM pg_locks WHERE relation = 'live'::regclass AND mode = 'AccessExclusiveLock')"))
}

func TestCommittingRoutineAdoptsNoChangeOfARole(t *testing.T) {
	const update = "UPDATE live SET n = 8 WHERE id = 1"
	for _, testCase := range []struct{ prefix, change, suffix, expected string }{
		{"COMMIT", "ALTER ROLE team RENAME TO staff", update, "40001"},
		{"COMMIT", "GRANT visitor TO analyst", update, "40001"},
		{"COMMIT", "REVOKE team FROM analyst", update + "; SET ROLE analyst; PERFORM FROM live", "40001"},
		{"COMMIT", "REVOKE team FROM analyst", "SET ROLE analyst; PERFORM FROM live; RESET ROLE", "40001"},
		{"SET ROLE analyst; COMMIT", "REVOKE team FROM analyst", "PERFORM FROM live", "40001"},
		{"COMMIT", "REVOKE analyst FROM CURRENT_USER", update, "40001"},
	} {
		t.Run(testCase.change, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, testCase.expected, runRoutineBesideChange(t, analystSchema, testCase.prefix, testCase.change, testCase.suffix), testCase)
		})
	}
}
