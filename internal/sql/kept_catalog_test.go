package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const analystSchema = `CREATE ROLE analyst; CREATE ROLE team; CREATE ROLE visitor; GRANT analyst, team TO CURRENT_USER; GRANT team TO analyst;
	CREATE TABLE other (id int); GRANT SELECT ON live TO team, visitor; GRANT SELECT ON other TO analyst;
	CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM live'`

// queryValueOrCode returns the first value of query's last result, or its SQLSTATE.
func queryValueOrCode(t *testing.T, connection *sqltest.Connection, query string) string {
	results, err := connection.Exec(t.Context(), query).ReadAll()
	if err != nil {
		return sqltest.GetCode(err)
	}
	return string(results[len(results)-1].Rows[0][0])
}

func TestReadOnlyBlockObeysLaterReductionsOfAccess(t *testing.T) {
	const addPolicy = "ALTER TABLE live ENABLE ROW LEVEL SECURITY; CREATE POLICY first_rows ON live USING (id <= 2)"
	for change, expected := range map[string]string{
		"REVOKE SELECT ON live FROM team":                    "42501",
		"REVOKE team FROM analyst":                           "42501",
		"REVOKE analyst FROM CURRENT_USER":                   "42501",
		"REVOKE USAGE ON SCHEMA public FROM PUBLIC":          "42501",
		"REVOKE EXECUTE ON FUNCTION count_rows FROM PUBLIC":  "42501",
		"REVOKE SELECT ON live FROM team; DROP TABLE other":  "42501",
		"DELETE FROM live WHERE id = 1; " + addPolicy:        "40001",
		"CREATE INDEX ON live (n); " + addPolicy:             "40001",
		"REVOKE SELECT ON live FROM visitor; TRUNCATE live":  "100",
		"REVOKE SELECT ON other FROM analyst; TRUNCATE live": "100",
		"DROP TABLE live":                                    "100",
	} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			reader, owner := startMigration(t, analystSchema)
			require.Equal(t, "100", reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; SELECT count_rows()"))
			owner.Run(change)
			require.Equal(t, expected, queryValueOrCode(t, reader, "SELECT count_rows()"))
		})
	}
}

func TestBlockWithoutLocksObeysALaterRevocation(t *testing.T) {
	reader, owner := startMigration(t, analystSchema)
	reader.Run("BEGIN; SET LOCAL ROLE analyst; TABLE live")
	owner.Run("UPDATE live SET n = 8; REVOKE SELECT ON live FROM team")
	require.Equal(t, "42501", reader.TryRun("TABLE live"))
}

func TestOwnersReadOnlyBlockOutlivesReductionsOfAccess(t *testing.T) {
	reader, owner := startMigration(t, "")
	reader.Run("BEGIN READ ONLY; SELECT 1")
	owner.Run("ALTER TABLE live ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY, ADD note text")
	require.Equal(t, "100", reader.Run("SELECT count(*) FROM live"))
}

func TestDescriptionKeepsTheSchemaOfItsBlock(t *testing.T) {
	for query, expectedColumnCount := range map[string]int{"SELECT now()": 1, "SELECT * FROM live WHERE n = $1": 2, "COMMIT": 0} {
		reader, migrator := startMigration(t, "")
		reader.Run("BEGIN; TABLE live")
		migrator.Run("ALTER TABLE live ADD color text")
		description, err := reader.Prepare(t.Context(), "described", query, nil)
		require.NoError(t, err, query)
		assert.Len(t, description.Fields, expectedColumnCount, query)
		assert.Equal(t, "40001", reader.TryRun("INSERT INTO live VALUES (0)"), query)
	}
}

func TestRefusedStatementSendsNoNoticeOfRevokedRows(t *testing.T) {
	const report = "RAISE NOTICE '%', (SELECT count(*) FROM live);"
	for _, testCase := range []struct{ setup, body, change string }{
		{"SET LOCAL ROLE analyst", report, "REVOKE SELECT ON live FROM team"},
		{"", "SET LOCAL ROLE analyst; " + report + " RESET ROLE;", "REVOKE SELECT ON live FROM team"},
		{"", "SET LOCAL ROLE analyst; " + report + " RESET ROLE;", "REVOKE analyst FROM CURRENT_USER"},
	} {
		readerURL, ownerURL := startTwoNodes(t)
		runQuery, owner := connectWithNotices(t, readerURL), sqltest.Connect(t, ownerURL)
		owner.Run("CREATE TABLE live (id int); " + analystSchema)
		require.Equal(t, []string{""}, runQuery("BEGIN READ ONLY; SELECT 1; "+testCase.setup))
		owner.Run(testCase.change + "; CREATE TABLE unrelated ()")
		assert.Equal(t, []string{"42501"}, runQuery("DO $$ BEGIN "+testCase.body+" END $$"), testCase)
	}
}

func TestReadOnlyBlockAppliesNoLaterPolicyToItsSnapshot(t *testing.T) {
	const addPolicy = "ALTER TABLE live ENABLE ROW LEVEL SECURITY; CREATE POLICY first_rows ON live USING (id <= 2);"
	for _, testCase := range []struct{ setup, firstQuery, change, expected string }{
		{"", "TABLE other", "DELETE FROM live WHERE id = 1; " + addPolicy, "40001"},
		{"", "TABLE other", "REVOKE SELECT ON other FROM analyst", "42501"},
		{"", "TABLE other", "CREATE INDEX ON live (n); " + addPolicy, "40001"},
		{"", "TABLE live", addPolicy, "40001"},
		{"", "TABLE pg_policy", addPolicy, "40001"},
		{addPolicy + "GRANT SELECT ON live TO analyst; CREATE POLICY all_rows ON live TO team USING (true)", "TABLE live", "REVOKE team FROM analyst", "40001"},
	} {
		reader, owner := startMigration(t, analystSchema+";"+testCase.setup)
		reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; " + testCase.firstQuery)
		owner.Run(testCase.change)
		assert.Equal(t, testCase.expected, queryValueOrCode(t, reader, "SELECT count(*) FROM live"), testCase)
	}
}

func TestReadOnlyBlockComparesOnlyTheAccessThatARoleHasUsed(t *testing.T) {
	const schema = `; CREATE VIEW exposed AS SELECT count(*) FROM live; CREATE VIEW invoked WITH (security_invoker) AS SELECT count(*) FROM live;
		GRANT SELECT ON exposed, invoked TO analyst; CREATE FUNCTION count_as_owner() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count_rows()'`
	for query, expected := range map[string]string{
		"TABLE exposed": "100", "SELECT count_as_owner()": "100", "TABLE invoked": "42501", "SELECT 1 FROM exposed, live": "42501",
		"SELECT count_as_owner(), count_rows()": "42501",
	} {
		reader, owner := startMigration(t, analystSchema+schema)
		reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; SELECT count_as_owner(); " + query)
		owner.Run("REVOKE SELECT ON live FROM team; REVOKE EXECUTE ON FUNCTION count_rows FROM PUBLIC; CREATE TABLE unrelated ()")
		assert.Equal(t, expected, queryValueOrCode(t, reader, query), query)
	}
}

func TestReadOnlyBlockCopiesNoRevokedRows(t *testing.T) {
	reader, owner := startMigration(t, analystSchema)
	reader.Run("SET ROLE analyst; CREATE TEMPORARY TABLE copied (id int)")
	reader.Run("BEGIN READ ONLY; INSERT INTO copied SELECT id FROM live")
	owner.Run("REVOKE SELECT ON live FROM team")
	require.Equal(t, "42501", reader.TryRun("INSERT INTO copied SELECT id FROM live"))
}

func TestFirstGrantOnAFunctionKeepsItsOwnersAccess(t *testing.T) {
	reader, owner := startMigration(t, analystSchema+"; GRANT CREATE ON SCHEMA public TO analyst; ALTER FUNCTION count_rows OWNER TO analyst")
	reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; SELECT count_rows()")
	owner.Run("GRANT EXECUTE ON FUNCTION count_rows TO visitor")
	require.Equal(t, "100", reader.Run("SELECT count_rows()"))
}

func TestReadOnlyBlockComparesAccessOutsideQueriesOfRelations(t *testing.T) {
	const schema = `; GRANT visitor TO CURRENT_USER; CREATE SEQUENCE serial; GRANT SELECT, USAGE ON serial TO analyst;
		CREATE VIEW exposed AS SELECT last_value FROM serial, live LIMIT 1; GRANT SELECT ON exposed TO analyst;
		CREATE FUNCTION get_constant() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 7; END';
		CREATE FUNCTION call_as_visitor() RETURNS int LANGUAGE plpgsql SET role = visitor AS 'BEGIN RETURN get_constant(); END';
		CREATE FUNCTION get_visitor_name() RETURNS name LANGUAGE plpgsql SET role = visitor AS 'BEGIN RETURN current_user; END'`
	const revokeSequence, revokeFunction = "REVOKE ALL ON serial FROM analyst", "REVOKE EXECUTE ON FUNCTION get_constant FROM PUBLIC"
	for _, testCase := range []struct{ query, change, expected string }{
		{"SELECT pg_sequence_last_value('serial')", revokeSequence, "42501"},
		{"SELECT pg_sequence_last_value(oid) FROM pg_class WHERE relname = 'serial'", revokeSequence, "42501"},
		{"SELECT last_value FROM pg_sequences", revokeSequence, "42501"},
		{"SELECT currval('serial')", revokeSequence, "42501"},
		{"SELECT lastval()", revokeSequence, "42501"},
		{"LOCK live IN ACCESS SHARE MODE", "REVOKE SELECT ON live FROM team", "42501"},
		{"SELECT call_as_visitor()", revokeFunction, "42501"},
		{"DO 'BEGIN PERFORM get_constant(); RESET ROLE; END'", revokeFunction, "42501"},
		{"SELECT get_visitor_name()", "REVOKE visitor FROM CURRENT_USER", "42501"},
		{"TABLE exposed", revokeSequence, ""},
		{"SELECT call_as_visitor(), lastval()", revokeFunction + "; GRANT EXECUTE ON FUNCTION get_constant TO visitor", ""},
	} {
		t.Run(testCase.query, func(t *testing.T) {
			t.Parallel()
			reader, owner := startMigration(t, analystSchema+schema+"; SELECT nextval('serial')")
			reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; TABLE exposed")
			owner.Run(testCase.change)
			require.Equal(t, testCase.expected, reader.TryRun(testCase.query))
		})
	}
}

func TestReadOnlyBlockComparesAccessRules(t *testing.T) {
	const schema = `; CREATE SCHEMA hidden; GRANT USAGE ON SCHEMA hidden TO analyst;
		CREATE TABLE note AS SELECT generate_series(1, 5) AS tenant; CREATE TABLE member AS SELECT 1 AS tenant_id;
		CREATE FUNCTION get_inner() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 1; END';
		CREATE FUNCTION get_middle() RETURNS int LANGUAGE sql STABLE AS 'SELECT get_inner()';
		CREATE FUNCTION get_tenant() RETURNS int STABLE RETURN get_middle();
		ALTER TABLE note ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON note USING (tenant = get_tenant() AND EXISTS (SELECT FROM member WHERE tenant_id = tenant));
		CREATE VIEW exposed AS SELECT count(*) FROM note WHERE tenant > get_inner(); GRANT SELECT ON note, member, exposed TO analyst;
		GRANT visitor TO analyst; CREATE POLICY visitors ON note AS RESTRICTIVE USING (pg_has_role('visitor', 'member'));
		CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM note'`
	const readNotes, readView, callDefiner = "SELECT count(*) FROM note", "TABLE exposed", "SELECT count_notes()"
	const innerDefinition = " FUNCTION get_inner() RETURNS int STABLE RETURN 9"
	for _, testCase := range []struct{ query, change, expected string }{
		{readNotes, "UPDATE note SET tenant = 6 - tenant; ALTER POLICY own ON note USING (tenant = 5)", "40001"},
		{readNotes, "CREATE OR REPLACE" + innerDefinition, "40001"},
		{readNotes, "DROP FUNCTION get_inner CASCADE; CREATE" + innerDefinition, "40001"},
		{readNotes, "ALTER FUNCTION get_inner RENAME TO get_former; CREATE" + innerDefinition, "40001"},
		{readNotes, "ALTER FUNCTION get_tenant SET search_path = hidden", "40001"},
		{readNotes, "ALTER TABLE note RENAME tenant TO former; ALTER TABLE note ADD tenant int; " +
			"ALTER POLICY own ON note USING (tenant = get_tenant() AND EXISTS (SELECT FROM member WHERE tenant_id = tenant))", "40001"},
		{readNotes, "REVOKE visitor FROM analyst", "40001"},
		{readNotes, "CREATE ROLE customer IN ROLE visitor; GRANT customer TO analyst", "1"},
		{readView, "CREATE OR REPLACE" + innerDefinition, "40001"},
		{readView, "CREATE OR REPLACE VIEW exposed AS SELECT count(*) FROM note WHERE tenant < get_inner()", "40001"},
		{callDefiner, "ALTER FUNCTION count_notes SECURITY INVOKER", "40001"},
		{callDefiner, "GRANT CREATE ON SCHEMA public TO team; ALTER FUNCTION count_notes OWNER TO team", "40001"},
		{"SELECT get_middle()", "CREATE OR REPLACE" + innerDefinition, "1"},
		{readNotes, "COMMENT ON POLICY own ON note IS 'text'; ALTER POLICY own ON note RENAME TO other; COMMENT ON FUNCTION get_inner IS 'text'", "1"},
		{readNotes, `ALTER TABLE note RENAME tenant TO "Tenant ID"; ALTER TABLE note RENAME TO memo; ALTER TABLE member RENAME TO person`, "1"},
		{readNotes, "ALTER FUNCTION get_tenant RENAME TO get_a; ALTER FUNCTION get_middle RENAME TO get_b; GRANT ALL ON FUNCTION get_inner TO team", "1"},
		{readView, "ALTER TABLE note RENAME tenant TO tenant_id; ALTER TABLE note RENAME TO memo; ALTER TABLE memo ADD body text", "4"},
	} {
		t.Run(testCase.change, func(t *testing.T) {
			t.Parallel()
			reader, owner := startMigration(t, analystSchema+schema)
			reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; TABLE other")
			owner.Run(testCase.change)
			require.Equal(t, testCase.expected, queryValueOrCode(t, reader, testCase.query))
		})
	}
}

func TestReadOnlyBlockComparesRolesAndRenames(t *testing.T) {
	const policy = "ALTER TABLE live ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON live USING "
	const view = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst; CREATE VIEW exposed AS SELECT "
	const readTable, readView = "SELECT count(*) FROM live", "SELECT count(*) FROM exposed"
	const loginPolicy = "GRANT visitor TO CURRENT_USER; " + policy + "(pg_has_role(session_user, 'visitor', 'usage'))"
	const hiddenType = "CREATE SCHEMA hidden; GRANT USAGE ON SCHEMA hidden TO analyst; CREATE TYPE hidden.color AS ENUM ('red'); "
	for _, testCase := range []struct{ setup, change, query, expected string }{
		{"ALTER ROLE analyst BYPASSRLS; GRANT visitor TO analyst; " + policy + "(false)", "REVOKE visitor FROM analyst",
			"SELECT FROM pg_class; " + readTable, "100"},
		{loginPolicy, "REVOKE visitor FROM CURRENT_USER", readTable, "40001"},
		{loginPolicy, "ALTER ROLE visitor RENAME TO guest", readTable, "40001"},
		{"CREATE ROLE guest; " + loginPolicy, "DROP ROLE guest", readTable, "100"},
		{"GRANT team TO analyst WITH ADMIN OPTION; " + policy + "(pg_has_role('team', 'member with admin option'))",
			"REVOKE ADMIN OPTION FOR team FROM analyst", readTable, "40001"},
		{policy + "(current_user = 'analyst')", "ALTER ROLE analyst RENAME TO former; CREATE ROLE analyst", readTable, "40001"},
		{view + "id, n FROM live", `ALTER TABLE live RENAME n TO "Amount"`, readView, "100"},
		{view + "id, n AS amount FROM live ORDER BY id", "ALTER TABLE live RENAME n TO amount; ALTER TABLE live RENAME id TO key", readView, "100"},
		{view + "id, n FROM live", "ALTER TABLE live RENAME n TO amount; CREATE OR REPLACE VIEW exposed AS SELECT id, amount + 1 AS n FROM live", readView, "40001"},
		{policy + "(1 NOT IN (SELECT id FROM other))", "ALTER TABLE other RENAME id TO key", readTable, "100"},
		{hiddenType + view + "'red'::hidden.color FROM live", "REVOKE USAGE ON SCHEMA hidden FROM analyst", readView, "100"},
		{"REVOKE SELECT ON live FROM team; GRANT SELECT (id, n) ON live TO team", "REVOKE SELECT (n) ON live FROM team; ALTER TABLE live DROP n", "SELECT max(n) FROM live", "42501"},
		{"", "REVOKE SELECT ON live FROM team; GRANT SELECT (id) ON live TO team; ALTER TABLE live DROP n", "SELECT max(n) FROM live", "42501"},
		{policy + "(id > 0)", "DROP POLICY own ON live; " + policy + "(id > 0)", readTable, "100"},
		{policy + "(id > 0)", "DROP POLICY own ON live; " + policy + "(id > 1)", readTable, "40001"},
	} {
		t.Run(testCase.change, func(t *testing.T) {
			t.Parallel()
			reader, owner := startMigration(t, analystSchema+"; "+testCase.setup)
			reader.Run("BEGIN READ ONLY; SET LOCAL ROLE analyst; TABLE other")
			owner.Run(testCase.change)
			require.Equal(t, testCase.expected, queryValueOrCode(t, reader, testCase.query))
		})
	}
}
