package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// PostgreSQL refuses these statements or loses their writes, so they have no recorded output.

func TestDeferredTriggerReceivesAlteredRow(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (legacy int, amount int); CREATE TABLE log (entry text);
		CREATE FUNCTION write_log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.amount || NEW::text); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER write_log AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION write_log()`)
	app.Run("BEGIN; INSERT INTO t VALUES (9, 1); ALTER TABLE t DROP legacy, ADD fee int DEFAULT 5; COMMIT")
	app.Run("INSERT INTO t VALUES (2, 6)")
	require.Equal(t, "1(1,5) 2(2,6)", app.Run("SELECT string_agg(entry, ' ' ORDER BY entry) FROM log"))
}

func TestSuspendedCallPassesAlteredRow(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (legacy int, amount int); INSERT INTO t VALUES (9, 1);
		CREATE FUNCTION copy_row(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN $1.amount := $1.amount + 1; RETURN $1; END'`)
	app.Run("BEGIN; DECLARE amounts CURSOR FOR SELECT (copy_row(t)).amount FROM t; ALTER TABLE t DROP legacy")
	require.Equal(t, "2", app.Run("FETCH amounts"))
	require.Equal(t, "(2)", app.Run("COMMIT; SELECT copy_row(t) FROM t"))
}

func TestRewriteRefusesChangesByItsFunctions(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run(`CREATE TABLE t (id int); INSERT INTO t VALUES (1);
		CREATE FUNCTION run_command(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 2; END'`)
	require.Equal(t, "55006", app.TryRun("ALTER TABLE t ALTER id TYPE bigint USING run_command('INSERT INTO t VALUES (3)')"))
	require.Equal(t, "0A000", app.TryRun("ALTER TABLE t ALTER id TYPE bigint USING run_command('CREATE TABLE u ()')"))
	require.Equal(t, "1 integer", app.Run("SELECT string_agg(id || ' ' || pg_typeof(id), ',') FROM t"))
}

func TestLoopKeepsColumnPositionsOfItsQuery(t *testing.T) {
	app := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	app.Run("CREATE TABLE t (legacy int, price int, quantity int); INSERT INTO t VALUES (9, 10, 1), (9, 20, 2); CREATE TABLE log (price int)")
	require.Equal(t, "55006", app.TryRun(`DO $$ DECLARE item t; items CURSOR FOR SELECT * FROM t; BEGIN
		OPEN items; ALTER TABLE t DROP legacy; FETCH items INTO item; END $$`))
	app.Run(`DO $$ DECLARE item t; BEGIN
		FOR item IN SELECT * FROM t LOOP
			COMMIT;
			ALTER TABLE t DROP IF EXISTS legacy;
			INSERT INTO log VALUES (item.price);
		END LOOP; END $$`)
	require.Equal(t, "{10,20}", app.Run("SELECT array_agg(price ORDER BY price) FROM log"))
}
