package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestReadingBlockRecoversItsLocksAfterACrash(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("BEGIN")
	app.Run("SELECT count(*) FROM purchase")
	loseLocks()
	other.Run("UPDATE product SET price = 11")
	require.Equal(t, "11", app.Run("SELECT price FROM product"))
	require.NotEqual(t, "0", other.Run("SELECT count(*) FROM pg_locks WHERE pid <> pg_backend_pid()"))
	app.Run("UPDATE product SET price = 12; COMMIT")
}

func TestBlockWithoutLocksReadsTheLatestRowsUntilItsReadsChange(t *testing.T) {
	const schema = "CREATE TABLE profile (name text); CREATE TABLE stock (quantity int); INSERT INTO profile VALUES ('ann'); INSERT INTO stock VALUES (1)"
	forEachLayout(t, schema, func(t *testing.T, reader, writer *sqltest.Connection) {
		reader.Run("BEGIN")
		reader.Run("SELECT name FROM profile")
		// The reader idles, and so loses its locks to a write that is then undone.
		writer.Run("BEGIN; DELETE FROM profile; ROLLBACK")
		writer.Run("UPDATE stock SET quantity = 2")
		require.Equal(t, "2", reader.Run("SELECT quantity FROM stock"))
		writer.Run("UPDATE profile SET name = 'bo'; UPDATE stock SET quantity = 3")
		require.Equal(t, "ann2", reader.Run("SELECT name || quantity FROM profile, stock"))
		reader.Run("COMMIT")
	})
}

func TestHolderOfAnAdvisoryLockReadsNoOldSnapshot(t *testing.T) {
	const schema = "CREATE TABLE profile (name text); CREATE TABLE payment (id int); INSERT INTO profile VALUES ('ann')"
	forEachLayout(t, schema, func(t *testing.T, reader, writer *sqltest.Connection) {
		// Only the first query has the same result in a replay.
		for _, testCase := range []struct{ query, expected string }{{"SELECT max(name) > '' FROM profile", ""}, {"SELECT name FROM profile", "40001"}} {
			reader.Run("BEGIN")
			reader.Run(testCase.query)
			writer.Run("SELECT pg_advisory_xact_lock(1); UPDATE profile SET name = name || 'a'; INSERT INTO payment VALUES (1)")
			reader.Run("SELECT pg_advisory_xact_lock(1)")
			require.Equal(t, testCase.expected, reader.TryRun("SELECT 1 / count(*) FROM payment"))
			reader.Run("ROLLBACK")
			writer.Run("DELETE FROM payment")
		}
	})
}

func TestBlockWithoutLocksFollowsDDLOnWhatItHasNotRead(t *testing.T) {
	for migration, expected := range map[string]string{
		"ALTER TABLE stock ADD price int DEFAULT 5":                                    "(1,5)",
		"ALTER TYPE state ADD VALUE 'sold'; ALTER TABLE stock ADD price int DEFAULT 5": "(1,5)",
		"ALTER TABLE stock ADD price int DEFAULT 5; UPDATE profile SET name = 'bo'":    "(1)",
		"ALTER TABLE stock ADD price int DEFAULT 5; ALTER TABLE profile ADD age int":   "(1)",
	} {
		url := sqltest.StartNode(t).CreateDatabase("shop")
		reader, migrator := sqltest.Connect(t, url), sqltest.Connect(t, url)
		migrator.Run(`CREATE TABLE profile (name text); CREATE TABLE stock (quantity int); CREATE TYPE state AS ENUM ('new');
			INSERT INTO profile VALUES ('ann'); INSERT INTO stock VALUES (1)`)
		reader.Run("BEGIN")
		reader.Run("SELECT * FROM profile")
		migrator.Run("BEGIN; DELETE FROM profile; ROLLBACK")
		migrator.Run(migration)
		require.Equal(t, expected, reader.Run("SELECT stock::text FROM stock"), migration)
	}
}

func TestBlockWithoutLocksIsNotReplayedForDDLOnAFunction(t *testing.T) {
	app, other := startShop(t)
	other.Run("CREATE FUNCTION get_rate() RETURNS int RETURN 1")
	app.Run("BEGIN")
	app.Run("SELECT get_rate() * price FROM product")
	other.Run("CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 2")
	require.Equal(t, "10", app.Run("SELECT get_rate() * price FROM product"))
}

func TestFunctionReadsTheLatestRowsAfterAnAdvisoryLock(t *testing.T) {
	const schema = `CREATE TABLE invoice (state text); CREATE TABLE payment (id int); INSERT INTO invoice VALUES ('new');
		CREATE FUNCTION count_payments() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			PERFORM state FROM invoice;
			PERFORM pg_advisory_xact_lock(1);
			RETURN (SELECT count(*) FROM payment);
		END $$`
	forEachLayout(t, schema, func(t *testing.T, waiter, holder *sqltest.Connection) {
		for _, change := range []string{"SELECT 1", "UPDATE invoice SET state = 'paid'"} {
			holder.Run("DELETE FROM payment; SELECT pg_advisory_lock(1)")
			finish := startStatement(t, waiter, "SELECT 1 / count_payments()")
			waitForValue(t, holder, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
			holder.Run("INSERT INTO payment VALUES (1); " + change)
			holder.Run("SELECT pg_advisory_unlock(1)")
			require.Empty(t, finish(), change)
		}
	})
}

func TestOutdatedBlockOutlivesUnrelatedDDLWithoutARead(t *testing.T) {
	forEachLayout(t, "CREATE TABLE item (price int); INSERT INTO item VALUES (1), (1)", func(t *testing.T, reader, writer *sqltest.Connection) {
		reader.Run("BEGIN; DECLARE first CURSOR FOR SELECT price FROM item; FETCH first")
		writer.Run("UPDATE item SET price = 2; CREATE TABLE unrelated ()")
		reader.Run("SELECT now()")
		require.Equal(t, "1", reader.Run("FETCH first"))
		require.Equal(t, "1", reader.Run("DECLARE second CURSOR FOR SELECT price FROM item; FETCH second"))
		// Neither a stale error nor a stale catalog is shown.
		reader.Run("SAVEPOINT a")
		require.Equal(t, "40001", reader.TryRun("SELECT FROM unrelated"))
	})
}

func TestBlockWithoutLocksDescribesAndWritesUnderTheLatestSchema(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	other.Run("CREATE TABLE tag (id int); CREATE FUNCTION add_purchase() RETURNS int LANGUAGE sql AS 'INSERT INTO purchase DEFAULT VALUES RETURNING id'")
	app.Run("BEGIN; SELECT price FROM product")
	loseLocks()
	other.Run("ALTER TABLE tag ADD name text")
	description, err := app.Prepare(t.Context(), "", "SELECT * FROM tag", nil)
	require.NoError(t, err)
	require.Len(t, description.Fields, 2)

	app.Run("DECLARE purchases CURSOR FOR SELECT add_purchase()")
	loseLocks()
	other.Run("CREATE TABLE unrelated ()")
	require.Equal(t, "1", app.Run("FETCH purchases"))
	app.Run("COMMIT")
}

func TestQueryAdvancesItsSnapshotAfterAnAdvisoryLockBeforeItStreams(t *testing.T) {
	const schema = "CREATE TABLE invoice (state text); CREATE TABLE payment (id int); INSERT INTO invoice VALUES ('new')"
	forEachLayout(t, schema, func(t *testing.T, waiter, holder *sqltest.Connection) {
		holder.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, waiter, "TABLE invoice; SELECT pg_advisory_xact_lock(1); SELECT generate_series(1, 30000); SELECT 1 / count(*) FROM payment")
		waitForValue(t, holder, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		holder.Run("INSERT INTO payment VALUES (1); UPDATE invoice SET state = 'paid'")
		holder.Run("SELECT pg_advisory_unlock(1)")
		require.Empty(t, finish())
	})
}

func TestQueryReadsNoOldSnapshotUnderAnAdvisoryLock(t *testing.T) {
	const (
		schema = `CREATE TABLE invoice (state text); CREATE TABLE payment (id int); INSERT INTO invoice VALUES ('new');
			CREATE FUNCTION raise_notices() RETURNS void STABLE LANGUAGE plpgsql AS $$ BEGIN
				FOR i IN 1..1500 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
			END $$;
			CREATE FUNCTION lock_and_check() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
				PERFORM pg_advisory_xact_lock(1);
				RETURN (SELECT 1 / count(*) FROM payment);
			END $$`
		stream = "SELECT state, generate_series(1, 30000) FROM invoice; "
		lock   = "SELECT pg_advisory_xact_lock(1); "
		check  = "SELECT 1 / count(*) FROM payment"
		change = "UPDATE invoice SET state = state || '.'"
	)
	waiter, holder := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	holder.Run(schema)
	for _, testCase := range []struct{ query, change, expected string }{
		{stream + lock + check, "", ""},
		{stream + lock + check, change, "40001"},
		{stream + lock, change, ""},
		{"SELECT CASE i WHEN 30000 THEN lock_and_check() END FROM invoice, generate_series(1, 30000) i", "", ""},
		{"TABLE invoice; " + lock + "SELECT raise_notices(); " + check, change, ""},
		{"SET TRANSACTION READ ONLY; TABLE invoice; " + lock + check, "", ""},
		{"SET TRANSACTION READ ONLY; TABLE invoice; " + lock + stream + check, change, ""},
		{"BEGIN READ ONLY; TABLE invoice; " + lock + check, "", "22012"},
	} {
		holder.Run("DELETE FROM payment; SELECT pg_advisory_lock(1)")
		finish := startStatement(t, waiter, testCase.query)
		waitForValue(t, holder, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
		holder.Run("INSERT INTO payment VALUES (1); " + testCase.change)
		holder.Run("SELECT pg_advisory_unlock(1)")
		assert.Equal(t, testCase.expected, finish(), testCase)
	}
}

// startBlockWithoutLocks returns a block that has run firstQuery and lost its locks, and a session of another query node.
func startBlockWithoutLocks(t *testing.T, firstQuery string) (block, migrator *sqltest.Connection) {
	block, migrator = startMigration(t, `CREATE TYPE state AS ENUM ('new'); CREATE DOMAIN amount AS int; CREATE SEQUENCE counter;
		CREATE TABLE ticket (state state); INSERT INTO ticket VALUES ('new'); CREATE VIEW rate AS SELECT 1 AS value;
		CREATE FUNCTION get_rate() RETURNS int RETURN 1; CREATE FUNCTION get_rate(int) RETURNS int STRICT RETURN 1;
		CREATE FUNCTION get_total() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(n) FROM live) * get_rate(); END';
		CREATE FUNCTION get_zero() RETURNS int RETURN 0; CREATE TABLE receipt (id serial)`)
	block.Run("BEGIN")
	block.Run("SELECT n FROM live; " + firstQuery)
	migrator.Run("BEGIN; DELETE FROM live; ROLLBACK")
	return block, migrator
}

func TestBlockWithoutLocksFollowsDDLOnUnusedFunctionsAndTypes(t *testing.T) {
	const (
		replaceRate  = "CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 2"
		renameLabel  = "ALTER TYPE state RENAME VALUE 'new' TO 'open'"
		readLabel    = "SELECT enum_first(NULL::state) FROM live"
		alterCounter = "ALTER SEQUENCE counter INCREMENT 2; INSERT INTO ticket VALUES ('new')"
	)
	for _, testCase := range []struct{ firstQuery, migration, query, expected string }{
		{"SELECT get_zero(), get_rate(1)", replaceRate, "SELECT n * get_rate() FROM live", "14"},
		{"SELECT get_zero()", replaceRate, "SELECT get_total()", "14"},
		{"", replaceRate + "; ALTER SEQUENCE counter INCREMENT 2", "SELECT n * get_rate() FROM live", "14"},
		{"", renameLabel, readLabel, "open"},
		{"", replaceRate + "; DROP SEQUENCE counter", "SELECT get_total()", "14"},
		{"", alterCounter, "SELECT count(*) FROM ticket", "2"},
		// The first queries of these cases depend on the change, so the block keeps its snapshot.
		{"SELECT nextval('counter')", alterCounter, "SELECT count(*) FROM ticket", "1"},
		{"SELECT setval('counter', 5)", alterCounter, "SELECT count(*) FROM ticket", "1"},
		{"TABLE counter", alterCounter, "SELECT count(*) FROM ticket", "1"},
		{"TABLE receipt", alterCounter + "; ALTER SEQUENCE receipt_id_seq RESTART", "SELECT count(*) FROM ticket", "1"},
		{"SELECT get_total()", replaceRate, "SELECT n * get_rate() FROM live", "7"},
		{"SELECT get_rate(NULL)", "CREATE OR REPLACE FUNCTION get_rate(int) RETURNS int RETURN 2", "SELECT get_rate(n) FROM live", "1"},
		{"SELECT 'new'::state::text", renameLabel, readLabel, "new"},
		{"SELECT nextval('counter')", replaceRate + "; DROP SEQUENCE counter", "SELECT get_total()", "7"},
		{"TABLE counter", replaceRate + "; DROP SEQUENCE counter", "SELECT get_total()", "7"},
		{"TABLE ticket", renameLabel, readLabel, "new"},
		{"DO 'DECLARE a amount := 0; BEGIN END'", "ALTER DOMAIN amount ADD CHECK (VALUE > 7)", "SELECT n::amount FROM live", "7"},
	} {
		block, migrator := startBlockWithoutLocks(t, testCase.firstQuery)
		migrator.Run(testCase.migration)
		assert.Equal(t, testCase.expected, block.Run(testCase.query), testCase)
	}
}

func TestIgnoredDDLAppliesToTheLaterStatementsOfAQuery(t *testing.T) {
	for query, expected := range map[string]string{"TABLE rate": "2", "SELECT to_regclass('added')": "added", "SELECT count(*) FROM added": "0"} {
		block, migrator := startBlockWithoutLocks(t, "")
		migrator.Run("CREATE TABLE added (); CREATE OR REPLACE VIEW rate AS SELECT 2 AS value")
		assert.Equal(t, expected, block.Run("SELECT 1; "+query), query)
	}
}

func TestCachedSchemaHidesNoLaterDDLFromABlockWithoutLocks(t *testing.T) {
	block, migrator := startBlockWithoutLocks(t, "")
	migrator.Run("CREATE TABLE unrelated ()")
	block.Run("SELECT 1")
	migrator.Run("CREATE OR REPLACE VIEW rate AS SELECT 2 AS value")
	require.Equal(t, "2", block.Run("TABLE rate"))
}

func TestBlockWithoutLocksKeepsTheTypesOfItsTemporaryTables(t *testing.T) {
	block, migrator := startBlockWithoutLocks(t, "CREATE TEMP TABLE selection AS TABLE ticket; COMMIT; BEGIN; SELECT n FROM live; TABLE selection")
	migrator.Run("ALTER TYPE state RENAME VALUE 'new' TO 'open'")
	require.Equal(t, "new", block.Run("SELECT state FROM selection, live"))
}

func TestBlockWithoutLocksKeepsItsSnapshotOnlyForDefinitionsThatItHasUsed(t *testing.T) {
	const (
		schema = `CREATE SCHEMA archive; CREATE TABLE archive.item (id int PRIMARY KEY); CREATE SEQUENCE archive.counter; CREATE SEQUENCE unused;
			CREATE TYPE archive.state AS ENUM ('new'); CREATE DOMAIN states AS archive.state[]; CREATE TYPE report AS (states states);
			CREATE TYPE color AS ENUM ('red'); CREATE TABLE payment (); CREATE SCHEMA staging; CREATE TABLE staging.live ();
			CREATE FUNCTION archive.get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
			CREATE FUNCTION get_id() RETURNS int LANGUAGE plpgsql AS 'DECLARE id archive.item.id%TYPE; BEGIN RETURN id; END';
			CREATE FUNCTION declare_row() RETURNS void LANGUAGE plpgsql AS 'DECLARE item archive.item%ROWTYPE; BEGIN END';
			CREATE FUNCTION get_item() RETURNS archive.item LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1); END';
			CREATE FUNCTION get_label() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN enum_first(NULL::archive.state); END'`
		renameSchema  = "ALTER SCHEMA archive RENAME TO history"
		renameLabel   = "ALTER TYPE archive.state RENAME VALUE 'new' TO 'open'"
		alterItem     = "ALTER TABLE archive.item ALTER id TYPE bigint"
		readTemporary = "CREATE TEMP TABLE draft (id int DEFAULT nextval('archive.counter'), color color); COMMIT; BEGIN; TABLE draft"
	)
	for _, testCase := range []struct {
		migration          string
		unrelated, related []string
	}{
		{renameSchema, []string{"SELECT 'red'::color"}, []string{"TABLE archive.item", "SELECT archive.get_one()", "SELECT NULL::archive.state",
			"SELECT get_id()", "SELECT setval('archive.counter', 5)", "SELECT 'archive.item'::regtype::oid", "SELECT 'archive.item_pkey'::regclass::oid",
			"SELECT 'archive'::regnamespace::oid", "SET LOCAL search_path = archive, public; SELECT current_schema"}},
		{"ALTER SCHEMA staging RENAME TO history", nil, []string{"SET LOCAL search_path = history, public"}},
		{"REVOKE USAGE ON SCHEMA archive FROM CURRENT_USER", []string{"SELECT 1"}, []string{"TABLE archive.item"}},
		{"COMMENT ON SCHEMA public IS 'a'; GRANT ALL ON SCHEMA archive TO PUBLIC", []string{"TABLE archive.item"}, []string{"TABLE pg_namespace"}},
		{"DROP SCHEMA staging CASCADE", []string{"SELECT 1"}, []string{"TABLE staging.live"}},
		{renameLabel, []string{"SELECT 'red'::color, archive.get_one()", readTemporary},
			[]string{"SELECT '({new})'::report", "SELECT get_label(); COMMIT; BEGIN; SELECT get_label()", "DO 'DECLARE a report; BEGIN END'"}},
		{alterItem, []string{"SELECT archive.get_one()"}, []string{"SELECT get_id()", "SELECT declare_row()", "SELECT get_item()"}},
		{"ALTER TABLE archive.item RENAME TO product", nil, []string{"SELECT get_id()"}},
		{"ALTER TABLE archive.item DROP CONSTRAINT item_pkey", nil, []string{"SELECT 'archive.item_pkey'::regclass::oid"}},
		{"ALTER DOMAIN states ADD CHECK (false)", nil, []string{"PREPARE echo(states) AS SELECT $1 IS NULL; COMMIT; BEGIN; EXECUTE echo(NULL)"}},
		{"CREATE INDEX ON archive.item (id)", []string{"SELECT get_id()"}, nil},
		{"ALTER SEQUENCE unused INCREMENT 2", []string{"SELECT setval('archive.counter', 5)", readTemporary}, nil},
		{"ALTER SEQUENCE archive.counter INCREMENT 2", nil, []string{readTemporary}},
	} {
		for expected, firstQueries := range map[string][]string{"1": testCase.unrelated, "0": testCase.related} {
			for _, firstQuery := range firstQueries {
				block, migrator := startMigration(t, schema)
				block.Run("BEGIN")
				block.Run(firstQuery + "; SELECT n FROM live")
				migrator.Run("BEGIN; DELETE FROM live; ROLLBACK")
				migrator.Run(testCase.migration + "; INSERT INTO payment DEFAULT VALUES")
				assert.Equal(t, expected, block.Run("SELECT count(*) FROM payment"), "%s, then %s", firstQuery, testCase.migration)
			}
		}
	}
}
