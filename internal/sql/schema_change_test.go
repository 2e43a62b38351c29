package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// startStatement runs text until it has ended or is presumably waiting for a lock. finish returns its SQLSTATE.
func startStatement(t *testing.T, connection *sqltest.Connection, text string) (finish func() string) {
	var code string
	done := make(chan struct{})
	go func() { code = connection.TryRun(text); close(done) }()
	finish = func() string { <-done; return code }
	t.Cleanup(func() { finish() })
	select {
	case <-done:
	case <-time.After(150 * time.Millisecond):
	}
	return finish
}

func startMigration(t *testing.T, setup string) (app, migrator *sqltest.Connection) {
	appURL, migratorURL := startTwoNodes(t)
	app, migrator = sqltest.Connect(t, appURL), sqltest.Connect(t, migratorURL)
	app.Run("CREATE TABLE live (id int PRIMARY KEY, n int); INSERT INTO live SELECT generate_series(1, 100), 7; " + setup)
	return app, migrator
}

func TestReadOnlyBlockKeepsItsCatalogAndRows(t *testing.T) {
	for _, firstQuery := range []string{"SELECT count(*) FROM pg_tables", "SELECT 1", "SELECT n FROM live WHERE id = 1"} {
		for _, change := range []string{
			"CREATE TABLE archive AS SELECT * FROM live; DELETE FROM live", "ALTER TABLE live ALTER n TYPE text", "TRUNCATE live",
			"DROP TABLE live", "ALTER TABLE live RENAME TO archive; CREATE TABLE live (n int)",
		} {
			app, migrator := startMigration(t, "")
			app.Run("BEGIN")
			app.Run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY")
			app.Run(firstQuery)
			app.Run("LOCK TABLE live IN ACCESS SHARE MODE")
			migrator.Run(change)
			require.Equal(t, "700", app.Run("SELECT sum(n) FROM live"), "%s; %s", firstQuery, change)
			require.Equal(t, "live", app.Run("SELECT string_agg(tablename, ' ') FROM pg_tables WHERE schemaname = 'public'"))
			app.Run("COMMIT")
		}
	}
}

func TestBlockThatCanWriteAgainChecksTheSchema(t *testing.T) {
	app, migrator := startMigration(t, "")
	for _, text := range []string{"BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", "SELECT 1", "ROLLBACK TO s"} {
		app.Run(text)
	}
	finish := startStatement(t, migrator, "CREATE INDEX ON live (n)")
	app.Run("INSERT INTO live VALUES (0, 8)")
	app.Run("COMMIT")
	require.Empty(t, finish())
	require.Equal(t, "1", app.Run("SELECT count(*) FROM live WHERE n = 8"))
}

// Each block first reads something that a migration then changes, together with a row that the block reads later.
func TestBlockNeverSeesHalfOfMigration(t *testing.T) {
	const setup = `CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE other (a int); CREATE SCHEMA early; CREATE VIEW one AS SELECT 1`
	for _, testCase := range []struct{ read, change string }{
		{"SELECT count(*) FROM pg_tables", "CREATE TABLE added ()"},
		{"SELECT to_regclass('added')", "CREATE TABLE added ()"},
		{"SELECT 'other'::text::regclass", "ALTER TABLE other RENAME TO renamed"},
		{"SELECT get_rate()", "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 2'"},
		{"SELECT enum_range(NULL::mood)", "ALTER TYPE mood ADD VALUE 'glad'"},
		{"SELECT * FROM one", "CREATE OR REPLACE VIEW one AS SELECT 2"},
		{"SELECT count(*) FROM other", "CREATE TABLE early.other AS SELECT 1"},
		{"SELECT json_populate_record(NULL::other, '{}')", "ALTER TABLE other ADD b int"},
		{"DO 'BEGIN PERFORM FROM added; EXCEPTION WHEN undefined_table THEN RAISE INFO ''absent''; END'", "CREATE TABLE added ()"},
		{"CREATE TEMP TABLE copied (LIKE other); TABLE copied", "ALTER TABLE other ADD b int"},
	} {
		app, migrator := startMigration(t, setup)
		app.Run("SET search_path = early, public")
		app.Run("BEGIN")
		app.Run(testCase.read)
		finish := startStatement(t, migrator, testCase.change+"; UPDATE live SET n = 8 WHERE id = 1")
		// Dividing by zero shows the new row.
		require.Contains(t, []string{"", "40001"}, app.TryRun("SELECT 1 / (8 - n) FROM live WHERE id = 1"), testCase.read)
		app.Run("ROLLBACK")
		require.Empty(t, finish())
	}
}

func TestUnrelatedSchemaChangeFailsNoBlock(t *testing.T) {
	app, migrator := startMigration(t, "CREATE TABLE log (id serial); CREATE TABLE other (a int)")
	app.Run("BEGIN")
	app.Run("DECLARE unrepeatable CURSOR FOR SELECT 1")
	app.Run("INSERT INTO log DEFAULT VALUES")
	for _, change := range []string{
		"CREATE TABLE added (id serial)", "ALTER TABLE other ADD b int", "CREATE FUNCTION f() RETURNS int RETURN 1", "DROP TABLE other",
	} {
		migrator.Run(change)
		app.Run("UPDATE live SET n = n + 1 WHERE id = 1")
	}
	app.Run("COMMIT")
	require.Equal(t, "11", migrator.Run("SELECT n FROM live WHERE id = 1"))
}

func TestStatementWithoutRetryOutlivesUnrelatedDDL(t *testing.T) {
	const schema = `CREATE TABLE log (id int);
		CREATE FUNCTION read_after_migration() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_lock(1); RETURN (SELECT n FROM live WHERE id = 2);
		END $$`
	for _, testCase := range []struct{ setup, statement string }{
		{"", "DO 'BEGIN UPDATE live SET n = 8 WHERE id = 1; COMMIT; INSERT INTO log SELECT read_after_migration(); COMMIT; END'"},
		{"", "DO 'BEGIN ROLLBACK; INSERT INTO log SELECT read_after_migration(); END'"},
		{"BEGIN; DECLARE rows CURSOR FOR SELECT read_after_migration()", "FETCH rows"},
	} {
		app, migrator := startMigration(t, schema)
		migrator.Run("SELECT pg_advisory_lock(1)")
		app.Run("SELECT FROM log; " + testCase.setup)
		finish := startStatement(t, app, testCase.statement)
		waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		migrator.Run("CREATE TABLE unrelated ()")
		migrator.Run("SELECT pg_advisory_unlock(1)")
		assert.Empty(t, finish(), testCase.statement)
	}
}

func TestCommittingRoutineSeesAcknowledgedDDL(t *testing.T) {
	for _, command := range []string{"COMMIT", "ROLLBACK", "PERFORM FROM live; COMMIT"} {
		app, migrator := startMigration(t, "")
		migrator.Run("CREATE TABLE added ()")
		assert.Empty(t, app.TryRun("DO 'BEGIN "+command+"; PERFORM FROM added; END'"), command)
	}
}

func TestCommittingRoutineReportsNoExistingTableAsMissing(t *testing.T) {
	app, migrator := startMigration(t, "")
	migrator.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, "DO 'BEGIN COMMIT; PERFORM pg_advisory_lock(1); PERFORM FROM added; END'")
	waitForValue(t, migrator, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	migrator.Run("CREATE TABLE added ()")
	migrator.Run("SELECT pg_advisory_unlock(1)")
	require.Contains(t, []string{"", "40001"}, finish())
}

func TestChangeOfARowTypeWaitsForItsUsers(t *testing.T) {
	const schema = `CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE unrelated (); CREATE SCHEMA archive;
		CREATE FUNCTION get_id() RETURNS int LANGUAGE plpgsql AS 'DECLARE id customer.id%TYPE; BEGIN RETURN id; END'`
	for _, query := range []string{"SELECT get_id()", "SELECT 'customer_pkey'::regclass::oid", "SELECT 'customer'::regtype::oid"} {
		for _, change := range []string{"RENAME TO client", "SET SCHEMA archive", "ADD name text"} {
			app, migrator := startMigration(t, schema)
			app.Run("BEGIN")
			app.Run("UPDATE live SET n = 8 WHERE id = 1")
			app.Run(query)
			migrator.Run("ALTER TABLE unrelated RENAME TO other")
			assert.Equal(t, "55P03", migrator.TryRun("SET lock_timeout = 50; ALTER TABLE customer "+change), "%s, then %s", query, change)
			assert.Empty(t, app.TryRun("COMMIT"), "%s, then %s", query, change)
		}
	}
}

func TestFailedAdoptionKeepsOldCatalog(t *testing.T) {
	app, migrator := startMigration(t, "CREATE TABLE counter AS SELECT 0 AS n")
	app.Run("BEGIN")
	app.Run("DECLARE unrepeatable CURSOR FOR SELECT 1")
	app.Run("SELECT sum(n) FROM counter")
	app.Run("SAVEPOINT s")
	finish := startStatement(t, migrator, "UPDATE counter SET n = 1; CREATE INDEX ON live (n)")
	for range 2 {
		// The new index is empty at the old snapshot, which divides by zero.
		require.Contains(t, []string{"", "40001"}, app.TryRun("SELECT 1 / count(*) FROM live WHERE n = 7"))
		app.Run("ROLLBACK TO s")
	}
	app.Run("ROLLBACK")
	require.Empty(t, finish())
}

// A bulk insertion takes no row locks, so only the catalog read protects it.
func TestWriteInsideUtilityStatementDependsOnItsTable(t *testing.T) {
	const insert = "WITH i AS (INSERT INTO live SELECT generate_series(101, 5100), 7 RETURNING id) SELECT * FROM i"
	for _, text := range []string{"CREATE TEMP TABLE ids AS " + insert, "EXPLAIN ANALYZE " + insert} {
		for _, change := range []string{"ALTER TABLE live ALTER n TYPE numeric", "CREATE INDEX ON live (n)"} {
			app, migrator := startMigration(t, "")
			app.Run("BEGIN")
			app.Run(text)
			finish := startStatement(t, migrator, change)
			expected := "5100"
			if code := app.TryRun("COMMIT"); code != "" {
				require.Equal(t, "40001", code)
				expected = "100"
			}
			require.Empty(t, finish())
			require.Equal(t, expected, app.Run("SELECT count(*) FROM live WHERE n = 7"), "%s; %s", text, change)
		}
	}
}

func TestBlockWithoutWritesCommitsAfterMigration(t *testing.T) {
	app, migrator := startMigration(t, "")
	app.Run("BEGIN")
	app.Run("SELECT pg_advisory_xact_lock(1), count(*) FROM pg_tables")
	migrator.Run("CREATE TABLE added ()")
	app.Run("COMMIT")
}

// The commit reports the cost of iterating over its writes while its schema change holds back other requests.
func TestMigrationWithManyRowsAndAForeignKeyCommits(t *testing.T) {
	app, migrator := startMigration(t, "CREATE TABLE child (id int PRIMARY KEY, live_id int REFERENCES live)")
	for _, text := range []string{
		"SET statement_timeout = '60s'", "BEGIN", "CREATE INDEX ON child (live_id)",
		"INSERT INTO child SELECT generate_series(1, 100000), 1", "COMMIT",
	} {
		migrator.Run(text)
	}
	require.Equal(t, "100000", app.Run("SELECT count(*) FROM child WHERE live_id = 1"))
}
