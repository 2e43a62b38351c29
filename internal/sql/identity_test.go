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
		{"SET ROLE member; SELECT open_query('SELECT count_notes()', true)", "FETCH FIRST listed", "0A000"},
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
