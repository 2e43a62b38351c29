package sql_test

import (
	"fmt"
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
		CREATE FUNCTION get_tenant() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('app.tenant', true) $$;
		CREATE FUNCTION record_read(id int) RETURNS int LANGUAGE plpgsql AS $$
			BEGIN IF current_setting('app.audit', true) = 'on' THEN INSERT INTO audit VALUES (id); END IF; RETURN id; END $$;
		CREATE FUNCTION open_query(query text, fetches_first bool) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
			DECLARE listed refcursor := 'listed';
			BEGIN OPEN listed FOR EXECUTE query; IF fetches_first THEN MOVE listed; END IF; END $$`)
	for _, step := range []struct{ setup, statement, expectedCode string }{
		{"DECLARE listed SCROLL CURSOR FOR SELECT count_notes() FROM note; FETCH listed; SET ROLE member", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT (SELECT count_notes()) FROM note; FETCH listed; SET ROLE member", "FETCH FIRST listed", "0A000"},
		{"DECLARE listed CURSOR WITH HOLD FOR SELECT count_notes() FROM count_notes(); FETCH listed; SET ROLE member", "COMMIT", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR TABLE information_schema.tables; CREATE TABLE later (); SET ROLE member", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT id, now() FROM note; SET ROLE member; SET search_path = ''", "FETCH listed", ""},
		{"DECLARE listed SCROLL CURSOR FOR SELECT count_notes(), random(); FETCH listed; SET ROLE member", "FETCH FIRST listed", "0A000"},
		{"DECLARE listed CURSOR WITH HOLD FOR SELECT record_read(id) FROM note; FETCH ALL listed; SET app.audit = 'on'", "COMMIT", "0A000"},
		{"DECLARE listed NO SCROLL CURSOR WITH HOLD FOR SELECT record_read(id) FROM note; FETCH ALL listed; SET app.audit = 'on'", "COMMIT", ""},
		{"SET ROLE member; SELECT open_query('SELECT count_notes()', true)", "FETCH RELATIVE 0 listed", "0A000"},
		{"SET ROLE member; SELECT open_query('SELECT count_notes() FROM pg_class', true)", "FETCH listed", "0A000"},
		{"SET ROLE member; SELECT open_query('INSERT INTO audit VALUES (1) RETURNING count_notes()', false)", "FETCH listed", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT current_user, get_tenant(); SET ROLE member; MOVE listed; SET app.tenant = 2", "FETCH FIRST listed", "0A000"},
		{"SET ROLE member; DECLARE listed SCROLL CURSOR FOR SELECT WHERE count_notes() = 2; SET search_path = public; MOVE listed; RESET ROLE",
			"FETCH FIRST listed", "0A000"},
		{"DECLARE listed NO SCROLL CURSOR WITH HOLD FOR SELECT count_notes(); MOVE ALL listed; SET ROLE member", "FETCH FIRST listed", "55000"},
		{"DECLARE listed NO SCROLL CURSOR WITH HOLD FOR SELECT count_notes(); MOVE ALL listed; SET ROLE member", "FETCH RELATIVE 0 listed", ""},
		{"SET ROLE member; SELECT open_query('SELECT relname FROM pg_class', false)", "FETCH listed", ""},
	} {
		session := sqltest.Connect(t, ownerURL)
		session.Run("BEGIN")
		session.Run(step.setup)
		require.Equal(t, step.expectedCode, session.TryRun(step.statement), step.setup)
		session.Run("ROLLBACK")
	}
}

func TestCursorComputesItsRowsAgainUnderAnotherIdentity(t *testing.T) {
	ownerURL, _ := startProtectedDatabase(t)
	sqltest.Connect(t, ownerURL).Run(`CREATE TABLE audit (id int);
		CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM public.note); END'`)
	for _, query := range []string{"SELECT public.count_notes()", "SELECT has_table_privilege('public.audit', 'SELECT')",
		"SELECT table_name FROM information_schema.tables WHERE table_name IN ('audit', 'note')", "SELECT current_schemas(false)::text"} {
		for _, steps := range [][2]string{{"SCROLL CURSOR", "%s"}, {"CURSOR WITH HOLD", "%s"}, {"CURSOR WITH HOLD", "FETCH ALL listed; %s; COMMIT"}} {
			session := sqltest.Connect(t, ownerURL)
			session.Run("BEGIN; DECLARE listed " + steps[0] + " FOR " + query)
			session.Run(fmt.Sprintf(steps[1], "SET ROLE member; SET search_path = ''"))
			require.Equal(t, session.Run(query+" LIMIT 1"), session.Run("FETCH FIRST listed"), "%s with %v", query, steps)
			session.Run("ROLLBACK")
		}
	}
}

func TestRoutineCursorRewindsUnderTheCurrentSetting(t *testing.T) {
	session := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	session.Run(`CREATE FUNCTION open_query(query text) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE listed refcursor := 'listed'; BEGIN OPEN listed SCROLL FOR EXECUTE query; END $$`)
	for _, query := range []string{"SELECT current_setting('app.tenant')", "SELECT n FROM generate_series(2, 3) n WHERE n::text = current_setting('app.tenant')",
		"SELECT current_setting('app.tenant') FROM pg_namespace WHERE nspname = 'public'"} {
		session.Run("BEGIN; SET LOCAL app.tenant = 1; SELECT open_query($$" + query + "$$); MOVE ALL listed; SET LOCAL app.tenant = 2; MOVE ABSOLUTE 0 listed")
		require.Equal(t, "2", session.Run("FETCH listed"), query)
		session.Run("ROLLBACK")
	}
}

func TestCursorLoopChangesTheSearchPathAndTheSchema(t *testing.T) {
	session := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	session.Run(`CREATE SCHEMA tenant_1; CREATE SCHEMA tenant_2; CREATE SCHEMA tenant_3;
		CREATE FUNCTION is_tenant(name name) RETURNS bool LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN name LIKE 'tenant%'; END $$;
		DO $$ DECLARE schemas CURSOR FOR SELECT nspname FROM pg_namespace WHERE is_tenant(nspname);
		BEGIN FOR tenant IN schemas LOOP PERFORM set_config('search_path', tenant.nspname, true); CREATE TABLE migrated (); END LOOP; END $$`)
	require.Equal(t, "3", session.Run("SELECT count(*) FROM pg_class WHERE relname = 'migrated'"))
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

func TestOpenDoesNotEvaluateAGuardedCall(t *testing.T) {
	session := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	session.Run(`CREATE TABLE item (id int PRIMARY KEY, code int); INSERT INTO item VALUES (1, 1);
		CREATE FUNCTION loop_at_zero(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN WHILE value = 0 LOOP END LOOP; RETURN value; END';
		CREATE FUNCTION open_query(query text) RETURNS void LANGUAGE plpgsql AS $$
			DECLARE listed refcursor := 'listed'; BEGIN OPEN listed FOR EXECUTE query USING 0; END $$;
		SET statement_timeout = '30s'`)
	for _, query := range []string{
		"SELECT count(*) FROM item WHERE $1 = 0 OR code = loop_at_zero($1)",
		"SELECT count(*) + 1 FROM item WHERE $1 <> 0 AND code = loop_at_zero($1)",
		"SELECT count(*) + 1 FROM item WHERE $1 <> 0 AND id = loop_at_zero($1)",
		"SELECT CASE WHEN $1 = 0 THEN id ELSE loop_at_zero($1) END FROM item",
		"SELECT id + coalesce($1, loop_at_zero($1)) FROM item",
	} {
		session.Run("BEGIN; SELECT open_query('" + query + "')")
		require.Equal(t, "1", session.Run("FETCH ALL listed"), query)
		session.Run("COMMIT")
	}
}

func TestOwnerSetsTheSessionAuthorization(t *testing.T) {
	session := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	session.Run(`CREATE ROLE lead; CREATE ROLE developer; CREATE ROLE other; CREATE ROLE stranger; GRANT lead, other TO CURRENT_USER; GRANT developer TO lead;
		CREATE TABLE notes (id int);
		CREATE FUNCTION reset_user() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RESET SESSION AUTHORIZATION; END'`)
	const getUsers = "SELECT session_user || ' ' || current_user"
	for _, step := range []struct{ statement, expectedCode, expectedUsers string }{
		{"SET SESSION AUTHORIZATION stranger", "42501", "app app"},
		{"SET SESSION AUTHORIZATION missing", "22023", "app app"},
		{"BEGIN; SET SESSION AUTHORIZATION lead; ROLLBACK", "", "app app"},
		{"BEGIN; SET LOCAL SESSION AUTHORIZATION lead; COMMIT", "", "app app"},
		{"SET ROLE other; SET SESSION AUTHORIZATION lead", "", "lead lead"},
		{"TABLE notes", "42501", "lead lead"},
		{"SELECT reset_user()", "42501", "lead lead"},
		{"SET ROLE other", "42501", "lead lead"},
		{"SET ROLE developer; RESET ALL", "", "lead developer"},
		{"RESET ROLE", "", "lead lead"},
		{"SET SESSION AUTHORIZATION other", "", "other other"},
		{"RESET SESSION AUTHORIZATION", "", "app app"},
		{"SET SESSION AUTHORIZATION lead", "", "lead lead"},
		{"DISCARD ALL", "", "app app"},
	} {
		if step.expectedCode == "" {
			session.Run(step.statement)
		} else {
			require.Equal(t, step.expectedCode, session.TryRun(step.statement), step.statement)
		}
		require.Equal(t, step.expectedUsers, session.Run(getUsers), step.statement)
	}
}
