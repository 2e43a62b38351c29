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
