package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
	"github.com/baltra/baltradb/test/harness"
)

func TestFleetSetupResumes(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1})
	target, err := client.NewCluster(cluster.Admin, cluster.GetManifest().SQLAddresses, nil)
	require.NoError(t, err)
	// An interrupted setup can leave a database without its schema.
	require.NoError(t, target.CreateDatabase(harness.NewContext(t), "fleet_1", nil))
	for _, step := range []struct{ databaseCount, userCount, expectedResumedCount int }{{4, 30, 0}, {6, 70, 4}, {6, 40, 0}} {
		path := t.TempDir() + "/setup.json"
		_, err := cluster.RunCommand(t, "workload", "fleet", "--step=setup", "--active-percent=100", "--output", path,
			fmt.Sprint("--databases=", step.databaseCount), fmt.Sprint("--users=", step.userCount))
		require.NoError(t, err)
		result, err := report.Read(path)
		require.NoError(t, err)
		require.EqualValues(t, step.expectedResumedCount, result.Setups[0].ResumedCount)
		for index := range step.databaseCount {
			connection, err := target.Connect(harness.NewContext(t), fmt.Sprint("fleet_", index))
			require.NoError(t, err)
			rows, err := connection.Query("SELECT (SELECT count(*) FROM users), (SELECT count(*) / 10 FROM posts), count(*) FROM comments")
			connection.Close()
			require.NoError(t, err)
			require.Equal(t, client.Rows{slices.Repeat([]string{fmt.Sprint(step.userCount)}, 3)}, rows)
		}
	}
}

func TestFindNeighborsEqualsLocatingEveryName(t *testing.T) {
	cluster, ctx := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1}), harness.NewContext(t)
	target, err := client.NewCluster(cluster.Admin, cluster.GetManifest().SQLAddresses, nil)
	require.NoError(t, err)
	names := make([]string, 3*adminapi.MaxLocateNameCount)
	for index := range names {
		names[index] = fmt.Sprint("app_", index)
	}
	var expected []adminapi.Location
	for chunk := range slices.Chunk(names, adminapi.MaxLocateNameCount) {
		locations, err := cluster.Admin.LocateDatabases(ctx, chunk)
		require.NoError(t, err)
		expected = append(expected, locations...)
	}
	expected = slices.DeleteFunc(expected, func(location adminapi.Location) bool { return location.RangeID != expected[0].RangeID })
	require.Less(t, len(expected), len(names))
	actual, err := target.FindNeighbors(ctx, names)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
