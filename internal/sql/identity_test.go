package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestResetOfSessionAuthorizationReturnsToTheInitialRole(t *testing.T) {
	ownerURL, _ := startProtectedDatabase(t)
	sqltest.Connect(t, ownerURL).Run("ALTER ROLE app SET role = member")
	session := sqltest.Connect(t, ownerURL)
	for _, statement := range []string{"RESET SESSION AUTHORIZATION", "SET SESSION AUTHORIZATION DEFAULT", "RESET ROLE", "DISCARD ALL"} {
		session.Run("SET ROLE service")
		session.Run(statement)
		require.Equal(t, "member", session.Run("SELECT current_user"), statement)
	}
	session.Run("SET SESSION AUTHORIZATION app")
	require.Equal(t, "app", session.Run("SELECT current_user"))
}

// PostgreSQL computes these rows under the later role or search_path.
func TestCursorRefusesTheRowsOfAnotherIdentity(t *testing.T) {
	ownerURL, _ := startProtectedDatabase(t)
	owner := sqltest.Connect(t, ownerURL)
	owner.Run(`CREATE TABLE audit (id int);
		CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM note); END';
		CREATE FUNCTION record_read(id int) RETURNS int LANGUAGE plpgsql AS $$
			BEGIN IF current_setting('app.audit', true) = 'on' THEN INSERT INTO audit VALUES (id); END IF; RETURN id; END $$;
		CREATE FUNCTION open_query(query text, fetches_first bool) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
			DECLARE listed refcursor := 'listed';
			BEGIN OPEN listed FOR EXECUTE query; IF fetches_first THEN MOVE listed; END IF; END $$`)
	for _, step := range []struct{ setup, statement, expectedCode string }{
		{"DECLARE listed CURSOR WITH HOLD FOR SELECT count_notes(); SET ROLE member", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT count_notes(); SET search_path = ''", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT has_table_privilege('audit', 'SELECT'); SET ROLE member", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR TABLE information_schema.tables; SET ROLE member", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT id, now() FROM note; SET ROLE member; SET search_path = ''", "FETCH listed", ""},
		{"DECLARE listed SCROLL CURSOR FOR SELECT count_notes(), random(); FETCH listed; SET ROLE member", "FETCH FIRST listed", "0A000"},
		{"DECLARE listed CURSOR WITH HOLD FOR SELECT record_read(id) FROM note; FETCH ALL listed; SET app.audit = 'on'", "COMMIT", "0A000"},
		{"DECLARE listed NO SCROLL CURSOR WITH HOLD FOR SELECT record_read(id) FROM note; FETCH ALL listed; SET app.audit = 'on'", "COMMIT", ""},
		{"DECLARE listed CURSOR WITH HOLD FOR SELECT count_notes(); FETCH ALL listed; SET ROLE member; COMMIT", "FETCH FIRST listed", "0A000"},
		{"SET ROLE member; SELECT open_query('SELECT count_notes()', true)", "FETCH RELATIVE 0 listed", "0A000"},
		{"SET ROLE member; SELECT open_query('SELECT count_notes() FROM pg_class', false)", "FETCH listed", "0A000"},
		{"SET ROLE member; SELECT open_query('INSERT INTO audit VALUES (1) RETURNING count_notes()', false)", "FETCH listed", "0A000"},
		{"SET ROLE member; SELECT open_query('SELECT relname FROM pg_class', false)", "FETCH listed", ""},
	} {
		session := sqltest.Connect(t, ownerURL)
		session.Run("BEGIN")
		session.Run(step.setup)
		require.Equal(t, step.expectedCode, session.TryRun(step.statement), step.setup)
		session.Run("ROLLBACK")
	}
}

func TestLoginStartsInARoleThatTheOwnerCannotSet(t *testing.T) {
	ownerURL, otherURL := startProtectedDatabase(t)
	sqltest.Connect(t, ownerURL).Run(`CREATE ROLE reader BYPASSRLS; GRANT SELECT ON note TO reader;
		CREATE USER worker NOINHERIT PASSWORD 'secret' IN ROLE reader; ALTER ROLE worker SET role = reader`)
	worker := sqltest.Connect(t, makeRoleURL(t, otherURL, "worker", "secret"))
	require.Equal(t, "reader 2", worker.Run("SELECT current_user || ' ' || count(*) FROM note"))
}

func TestIndexFunctionLeavesNothingInTheSession(t *testing.T) {
	owner := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	owner.Run(`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED);
		CREATE FUNCTION run_action() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
		CREATE FUNCTION get_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM run_action(); RETURN id; END';
		CREATE TABLE item (id int); INSERT INTO item VALUES (1); CREATE INDEX ON item (get_key(id))`)
	for _, step := range []struct{ action, expectedCode string }{
		{"INSERT INTO child VALUES (1)", "42501"},
		{"INSERT INTO child VALUES (1); RAISE 'failed'", "P0001"},
		{"SET search_path = pg_catalog", ""},
		{"CREATE TEMP TABLE child ()", ""}, // The check reports the error as a row.
	} {
		owner.Run("CREATE OR REPLACE FUNCTION run_action() RETURNS void LANGUAGE plpgsql AS $$ BEGIN " + step.action + "; END $$")
		require.Equal(t, step.expectedCode, owner.TryRun("SELECT * FROM baltradb_check_indexes()"), step.action)
		require.Equal(t, "0", owner.Run("SELECT count(id) FROM child"), step.action)
	}
}

func TestIndexFunctionUsesTheLoginDefaultsOfTheOwner(t *testing.T) {
	owner := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	owner.Run(`CREATE SCHEMA helpers; CREATE FUNCTION helpers.get_day(moment timestamptz) RETURNS date RETURN moment::date;
		ALTER DATABASE app SET search_path = helpers; ALTER DATABASE app SET timezone = 'Asia/Tokyo';
		CREATE FUNCTION get_key(moment timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN get_day(moment); END';
		CREATE TABLE visit (moment timestamptz, EXCLUDE (get_key(moment) WITH =)); INSERT INTO visit VALUES ('2024-01-01 23:00Z')`)
	require.Equal(t, "23P01", owner.TryRun("INSERT INTO visit VALUES ('2024-01-02 01:00Z')"))
	owner.Run("INSERT INTO visit VALUES ('2024-01-01 01:00Z'); SET search_path = ''; DELETE FROM public.visit")
	require.Equal(t, "0", owner.Run("SELECT count(*) FROM baltradb_check_indexes()"))
}
