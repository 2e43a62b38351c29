package e2e

import (
	"archive/zip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

// TestFormat1CatalogIsBoundByIdentity opens a database in which format 1 let later overloads and columns capture names.
func TestFormat1CatalogIsBoundByIdentity(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-1-overloads.zip")
	require.NoError(t, err)
	defer archive.Close()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 2, InitialFiles: archive})
	requireValues := func(queryNodeIndex int, expectedValues map[string]string) {
		connection := connectToURI(t, adminapi.MakeConnectionURI(cluster.QueryNodes[queryNodeIndex].Address, storedDatabaseName, storedDatabasePassword))
		for query, expected := range expectedValues {
			require.Equal(t, expected, harness.QueryValue[string](t, connection, "SELECT ("+query+")::text"), query)
		}
		_, err := connection.Exec(t.Context(), "SELECT 1::small_amount")
		harness.RequireSQLState(t, err, sqlstate.CheckViolation)
	}
	const invalidIndexQuery = "SELECT coalesce(string_agg(indexrelid::regclass::text, ' '), '') FROM pg_index WHERE NOT indisvalid"
	expectedValues := map[string]string{
		"SELECT string_agg(get_fee::text, ' ' ORDER BY id) FROM fees": "10 14",
		"SELECT id FROM sales WHERE get_fee(amount::numeric) = 14":    "2",
		"SELECT amount FROM unreadable WHERE amount > 0":              "3",
		"get_default_fee()":                             "22",
		"count_notes(7)":                                "1",
		"count_by_writer(7)":                            "1",
		"SELECT name FROM function_names":               "count_notes",
		invalidIndexQuery:                               "",
		"SELECT count(*) FROM baltradb_check_indexes()": "0",
		// The results of these built-in functions have changed since format 1.
		"SELECT count(*) FROM articles WHERE make_slug(title) = make_slug('हिंदी 2')": "1",
		"SELECT count(*) FROM articles WHERE lower(code) = 'É1'":                      "1",
	}
	requireValues(0, expectedValues)

	// The rebuild of the indexes has stored the migration, which the second query node then loads.
	connection := connectToURI(t, adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, storedDatabaseName, storedDatabasePassword))
	for _, statement := range []string{
		"CREATE TEMP TABLE scratch (id int)",
		"BEGIN; CREATE TABLE rolled_back (id int); ROLLBACK",
		"ALTER TABLE notes ADD writer_id int",
		"CREATE FUNCTION count_notes(text) RETURNS int RETURN 0",
		"CALL add_first_note()",
		"INSERT INTO sales VALUES (3, 9); DELETE FROM sales WHERE fee = 18",
	} {
		harness.Execute(t, connection, statement)
	}
	_, err = connection.Exec(t.Context(), "INSERT INTO articles VALUES (2, 'हिंदी 2')")
	harness.RequireSQLState(t, err, sqlstate.UniqueViolation)
	expectedValues["count_notes(1)"] = "1"
	requireValues(1, expectedValues)
	harness.Execute(t, connection, "DROP FUNCTION get_fee(int), get_tax(int8)")
	requireValues(1, expectedValues)
}

// TestFormat1SearchIndexesNeedReindex opens a database whose GIN and GiST indexes are definitions without entries.
func TestFormat1SearchIndexesNeedReindex(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-1-search.zip")
	require.NoError(t, err)
	defer archive.Close()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1, InitialFiles: archive})
	connection := connectToURI(t, adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, storedDatabaseName, storedDatabasePassword))
	requireSearch := func(condition, expectedNode string, expectedCount int) {
		query := "SELECT id FROM notes WHERE " + condition
		require.Contains(t, harness.QueryValue[string](t, connection, "EXPLAIN (FORMAT JSON) "+query), expectedNode)
		require.Equal(t, expectedCount, harness.QueryValue[int](t, connection, "SELECT count(*) FROM ("+query+") matches"))
	}
	harness.Execute(t, connection, "INSERT INTO notes VALUES (3, 'second draft', '{b}')")
	requireSearch("tags @> '{b}'", "Seq Scan", 3)

	harness.Execute(t, connection, "REINDEX INDEX notes_tags")
	requireSearch("tags @> '{b}'", "Inverted Index Scan", 3)
	requireSearch("title LIKE '%second%'", "Seq Scan", 2)

	harness.Execute(t, connection, "REINDEX TABLE notes")
	requireSearch("title LIKE '%second%'", "Inverted Index Scan", 2)
	require.Zero(t, harness.QueryValue[int](t, connection, "SELECT count(*) FROM baltradb_check_indexes()"))
}

func TestFirstRoleCannotCallUpgradedDefiner(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-1-overloads.zip")
	require.NoError(t, err)
	defer archive.Close()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1, InitialFiles: archive})
	connection := connectToURI(t, adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, storedDatabaseName, storedDatabasePassword))
	harness.Execute(t, connection, `
		ALTER FUNCTION get_default_fee SECURITY DEFINER;
		CREATE FUNCTION get_one() RETURNS int SECURITY DEFINER RETURN 1;
		CREATE ROLE anon`)
	const query = "SELECT has_function_privilege('anon', $1, 'EXECUTE')"
	require.False(t, harness.QueryValue[bool](t, connection, query, "get_default_fee(numeric)"))
	require.True(t, harness.QueryValue[bool](t, connection, query, "get_one()"))
	harness.Execute(t, connection, "GRANT EXECUTE ON FUNCTION get_default_fee TO PUBLIC; DROP ROLE anon; CREATE ROLE anon")
	require.True(t, harness.QueryValue[bool](t, connection, query, "get_default_fee(numeric)"))
}
