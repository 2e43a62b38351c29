package e2e

import (
	"archive/zip"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

var writesArchive = flag.Bool("write-archive", false,
	"write the archives of the current cluster version in testdata/data-directories, before the tests open every archive")

const (
	archiveDirectory       = "testdata/data-directories"
	storedDatabaseName     = "shop"
	storedDatabasePassword = "stored-password"
	storedRUPerSecond      = 54321
)

// expectedStoredValues maps a query to its result on every archive.
var expectedStoredValues = map[string]string{
	"SELECT string_agg(c::text, ' ' ORDER BY id) FROM customers c": `(00000000-0000-0000-0000-000000000001,Ann@example.com,"{new,NULL}",` +
		`"{""city"": ""Zürich"", ""visits"": [1, 2.5]}",free) (00000000-0000-0000-0000-000000000002,bob@example.com,,,free)`,
	"SELECT s::text FROM scalars s": `(t,-7,1.5,-2.25e+100,"ab ","\\x00ff",1999-12-31,23:59:59.5,"2026-02-03 04:05:06",` +
		`"1 mon 2 days 03:00:00",10.0.0.1/8,"{""a"":  1}",-14)`,
	`SELECT m::text FROM scalars WHERE a AND b = -7 AND c = 1.5 AND d = -2.25e100 AND e = 'ab' AND f = '\x00ff' AND g = '1999-12-31'
		AND h = '23:59:59.5' AND i = '2026-02-03 04:05:06' AND j = '1 mon 2 days 03:00' AND k = '10.0.0.1/8'`: "-14",
	"SELECT email FROM customers WHERE lower(email) = 'ann@example.com'":                                        "Ann@example.com",
	"SELECT concat_ws(' ', count(*), sum(invoice_number), count(*) FILTER (WHERE status = 'paid')) FROM orders": "90 49005 10",
	"SELECT id::text FROM orders WHERE invoice_number = 541":                                                    "42",
	"SELECT id::text FROM orders WHERE status = 'open' AND created_at = '2026-01-02 00:00Z' AND total = 30":     "24",
	"SELECT concat_ws(' ', email, total) FROM revenue":                                                          "Ann@example.com 5118.75",
	"SELECT concat_ws(' ', count(*), sum(order_id)) FROM audit":                                                 "100 5050",
}

func getArchivePath(formatVersion int) string {
	return filepath.Join(archiveDirectory, fmt.Sprintf("format-%d.zip", formatVersion))
}

// TestStoredDataDirectories opens one data directory of every storage format. After raising clusterconfig.LatestVersion, add
// its archive with -write-archive. The archive of a released format never changes.
func TestStoredDataDirectories(t *testing.T) {
	if *writesArchive {
		writeArchive(t, getArchivePath(int(clusterconfig.LatestVersion)))
	}
	for version := 1; version <= int(clusterconfig.LatestVersion); version++ {
		t.Run(fmt.Sprint("format=", version), func(t *testing.T) { testArchive(t, getArchivePath(version)) })
	}
}

// writeArchive archives a storage node that was stopped once and then killed, so some rows are in Pebble's tables and
// others only in the Raft log.
func writeArchive(t *testing.T, path string) {
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1})
	database := cluster.CreateDatabase(t, storedDatabaseName, &adminapi.BudgetUpdate{RUPerSecond: new(int64(storedRUPerSecond))})
	connection := database.Connect(t, 0)
	_, err := cluster.Admin.UpdateDatabase(harness.NewContext(t), database.Name, adminapi.DatabaseSettings{Password: new(storedDatabasePassword)})
	require.NoError(t, err)
	script, err := os.ReadFile("testdata/stored.sql")
	require.NoError(t, err)
	harness.Execute(t, connection, string(script))

	node := cluster.StorageNodes[0]
	node.Stop()
	cluster.Restart(t, node)
	harness.Execute(t, connection, "UPDATE orders SET status = 'paid' WHERE id <= 10; DELETE FROM orders WHERE id > 90")
	cluster.Kill()

	archiveDirectories(t, path, node.DataDirectory)
}

// archiveDirectories moves directories into a new archive at path.
func archiveDirectories(t *testing.T, path string, directories ...string) {
	content := t.TempDir()
	for _, directory := range directories {
		require.NoError(t, os.Rename(directory, filepath.Join(content, filepath.Base(directory))))
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(content)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func testArchive(t *testing.T, path string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1, InitialFiles: archive})
	ctx := harness.NewContext(t)
	database, err := cluster.Admin.GetDatabase(ctx, storedDatabaseName)
	require.NoError(t, err)
	require.EqualValues(t, storedRUPerSecond, database.Budget.RUPerSecond)
	require.Positive(t, database.Usage.StorageBytes)

	connection := connectToURI(t, adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, storedDatabaseName, storedDatabasePassword))
	// The archive's rows are in no backup yet, so this needs a base image.
	clone := cluster.CloneAtTime(t, "clone", storedDatabaseName, time.Now()).Connect(t, 0)
	for query, expected := range expectedStoredValues {
		require.Equal(t, expected, harness.QueryValue[string](t, clone, query), query)
		require.Equal(t, expected, harness.QueryValue[string](t, connection, query), query)
	}
	report, err := cluster.Admin.CheckIndexes(ctx, storedDatabaseName)
	require.NoError(t, err)
	require.Empty(t, report.Inconsistencies)
	for statement, expectedCode := range map[string]sqlstate.Code{
		"INSERT INTO customers VALUES (gen_random_uuid(), 'ANN@example.com')":   sqlstate.UniqueViolation,
		"INSERT INTO orders (customer_id, total) VALUES (gen_random_uuid(), 1)": sqlstate.ForeignKeyViolation,
		"INSERT INTO orders (customer_id, total) SELECT id, -1 FROM customers":  sqlstate.CheckViolation,
	} {
		_, err := connection.Exec(ctx, statement)
		harness.RequireSQLState(t, err, expectedCode)
	}

	// The sequences continue, the trigger fires, and the deletion finds every index entry.
	require.GreaterOrEqual(t, harness.QueryValue[int](t, connection,
		"INSERT INTO orders (customer_id, total) SELECT id, 1 FROM customers LIMIT 1 RETURNING invoice_number"), 600)
	require.Equal(t, 1, harness.QueryValue[int](t, connection, "SELECT count(*) FROM audit WHERE order_id > 100"))
	harness.Execute(t, connection, "DELETE FROM customers")
	require.Zero(t, harness.QueryValue[int](t, connection, "SELECT pg_total_relation_size('customers') + pg_total_relation_size('orders')"))
}
