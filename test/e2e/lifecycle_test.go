package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

// runSubtests runs tests that can share one cluster, in the order of their names.
func runSubtests(t *testing.T, tests map[string]func(*testing.T, *harness.Cluster)) {
	cluster := harness.StartCluster(t, harness.Options{})
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		t.Run(name, func(t *testing.T) { tests[name](t, cluster) })
	}
}

func TestDatabaseLifeCycle(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *harness.Cluster){
		"creation":        testCreation,
		"deletion":        testDeletion,
		"isolation":       testIsolation,
		"pagination":      testPagination,
		"password change": testPasswordChange,
		"reclamation":     testReclamation,
	})
}

func testCreation(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	database := cluster.CreateDatabase(t, "0_created-db", &adminapi.BudgetUpdate{BurstRU: new(int64(5000))})
	require.Equal(t, adminapi.Budget{RUPerSecond: 1000, BurstRU: 5000, StorageBytes: 1 << 30}, database.Budget)
	require.Contains(t, []string{database.GetURI(0), database.GetURI(1)}, database.ConnectionURI)
	for index := range cluster.QueryNodes {
		require.Equal(t, database.Name, harness.QueryValue[string](t, database.Connect(t, index), "SELECT current_database()"))
	}
	_, err := cluster.Admin.CreateDatabase(ctx, database.Name, adminapi.DatabaseSettings{})
	require.True(t, adminapi.HasStatus(err, http.StatusConflict), err)

	updated, err := cluster.Admin.UpdateDatabase(ctx, database.Name, adminapi.DatabaseSettings{Budget: &adminapi.BudgetUpdate{RUPerSecond: new(int64(7))}})
	require.NoError(t, err)
	require.Equal(t, database.ID, updated.ID)
	require.Equal(t, adminapi.Budget{RUPerSecond: 7, BurstRU: 5000, StorageBytes: 1 << 30}, updated.Budget)
}

func testPasswordChange(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	database := cluster.CreateDatabase(t, "rotated", nil)
	database.Connect(t, 0)
	oldURI := database.GetURI(0)

	database.Password = "p@ss: wörd/%?#"
	_, err := cluster.Admin.UpdateDatabase(ctx, database.Name, adminapi.DatabaseSettings{Password: &database.Password})
	require.NoError(t, err)
	database.Connect(t, 0)
	_, err = pgx.Connect(ctx, oldURI)
	wrongPasswordError := harness.RequireSQLState(t, err, sqlstate.InvalidPassword)

	require.NoError(t, cluster.Admin.DeleteDatabase(ctx, database.Name))
	_, err = pgx.Connect(ctx, database.GetURI(0))
	require.Equal(t, wrongPasswordError, harness.RequireSQLState(t, err, sqlstate.InvalidPassword))
}

func testDeletion(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	old := cluster.CreateDatabase(t, "reused", nil)
	idle, inTransaction, usedAfterReuse := old.Connect(t, 0), old.Connect(t, 1), old.Connect(t, 1)
	harness.Execute(t, idle, "CREATE TABLE secrets (value text); INSERT INTO secrets VALUES ('old')")
	harness.Execute(t, inTransaction, "BEGIN; SELECT * FROM secrets")
	requireDropped := func(connection *pgx.Conn) {
		_, err := connection.Exec(ctx, "SELECT * FROM secrets")
		harness.RequireSQLState(t, err, sqlstate.DatabaseDropped)
		require.Error(t, connection.Ping(ctx))
	}

	require.NoError(t, cluster.Admin.DeleteDatabase(ctx, old.Name))
	requireDropped(idle)
	requireDropped(inTransaction)
	_, err := cluster.Admin.GetDatabase(ctx, old.Name)
	require.True(t, adminapi.HasStatus(err, http.StatusNotFound), err)
	require.True(t, adminapi.HasStatus(cluster.Admin.DeleteDatabase(ctx, old.Name), http.StatusNotFound))

	reused := cluster.CreateDatabase(t, old.Name, nil)
	require.NotEqual(t, old.ID, reused.ID)
	connection := reused.Connect(t, 1)
	harness.Execute(t, connection, "CREATE TABLE secrets (value text)")
	require.Zero(t, harness.QueryValue[int](t, connection, "SELECT count(*) FROM secrets"))
	requireDropped(usedAfterReuse)
}

func testReclamation(t *testing.T, cluster *harness.Cluster) {
	const loadedSize = 3_000_000
	ctx := harness.NewContext(t)
	getClusterSize := func() (size int64) {
		for info, err := range cluster.Admin.ListRanges(ctx) {
			require.NoError(t, err)
			size += info.SizeBytes
		}
		return size
	}
	database := cluster.CreateDatabase(t, "reclaimed", harness.LargeBudget)
	connection := database.Connect(t, 0)
	harness.Execute(t, connection, "CREATE TABLE blobs (id serial PRIMARY KEY, content text)")
	for range loadedSize / 100_000 {
		harness.Execute(t, connection, "INSERT INTO blobs (content) SELECT repeat('x', 1000) FROM generate_series(1, 100)")
	}
	loaded, err := cluster.Admin.GetDatabase(ctx, database.Name)
	require.NoError(t, err)
	require.Greater(t, loaded.Usage.StorageBytes, int64(loadedSize))
	require.Positive(t, loaded.Usage.RequestUnits)
	harness.WaitUntil(t, "the ranges report the rows", func() bool { return getClusterSize() > loadedSize })

	require.NoError(t, cluster.Admin.DeleteDatabase(ctx, database.Name))
	harness.WaitUntil(t, "the rows are reclaimed", func() bool { return getClusterSize() < loadedSize/10 })
}

func testIsolation(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	for index := range 50 {
		cluster.CreateDatabase(t, fmt.Sprintf("neighbor_%d", index), nil)
	}
	database := cluster.CreateDatabase(t, "isolated", nil)
	connection := database.Connect(t, 0)
	harness.Execute(t, connection, "CREATE TABLE numbers AS SELECT generate_series(1, 10) AS value")

	ranges, err := cluster.Admin.IsolateDatabase(ctx, database.Name)
	require.NoError(t, err)
	require.Len(t, ranges, 1)
	require.EqualValues(t, 1, ranges[0].DatabaseCount)
	require.Len(t, ranges[0].ReplicaNodeIDs, 3)
	require.Equal(t, 55, harness.QueryValue[int](t, connection, "SELECT sum(value) FROM numbers"))
}

func testPagination(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	for index := range 10 {
		cluster.CreateDatabase(t, fmt.Sprintf("listed_%d", index), nil)
	}
	expectedDatabases, err := adminapi.Collect(cluster.Admin.ListDatabases(ctx))
	require.NoError(t, err)
	status, err := cluster.Admin.GetStatus(ctx)
	require.NoError(t, err)
	require.Len(t, expectedDatabases, int(status.DatabaseCount))

	var names []string
	for page := (adminapi.DatabasePage{}); names == nil || page.Next != ""; {
		_, content := sendRequest(t, cluster, http.MethodGet, "/v1/databases?limit=3&after="+page.Next, "")
		page = adminapi.DatabasePage{}
		require.NoError(t, json.Unmarshal(content, &page))
		require.NotEmpty(t, page.Databases)
		for _, database := range page.Databases {
			names = append(names, database.Name)
		}
	}
	require.Len(t, names, len(expectedDatabases))
	for index, expected := range expectedDatabases {
		require.Equal(t, expected.Name, names[index])
	}

	var databaseCount int64
	for page, isFirst := (adminapi.RangePage{}), true; isFirst || page.Next != ""; isFirst = false {
		_, content := sendRequest(t, cluster, http.MethodGet, "/v1/ranges?limit=1&after="+page.Next, "")
		page = adminapi.RangePage{}
		require.NoError(t, json.Unmarshal(content, &page))
		require.Len(t, page.Ranges, 1)
		databaseCount += page.Ranges[0].DatabaseCount
	}
	require.Equal(t, status.DatabaseCount, databaseCount)
}
