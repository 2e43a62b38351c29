package e2e

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/test/harness"
)

// TestQueryNodeRestartLosesNoCommit stops each query node under load. The fault tests do so with the storage nodes.
func TestQueryNodeRestartLosesNoCommit(t *testing.T) {
	const writersPerNode = 4
	cluster := harness.StartCluster(t, harness.Options{})
	database := cluster.CreateDatabase(t, "restarted", harness.LargeBudget)
	harness.Execute(t, database.Connect(t, 0), "CREATE TABLE events (id serial PRIMARY KEY)")
	ctx := harness.NewContext(t)

	var acknowledgedCount atomic.Int64
	waitForProgress := func() {
		expected := acknowledgedCount.Load() + 100
		harness.WaitUntil(t, "more writes are acknowledged", func() bool { return acknowledgedCount.Load() >= expected })
	}
	for stoppedIndex, node := range cluster.QueryNodes {
		var isFinished atomic.Bool
		write := func(connection *pgx.Conn) error {
			for !isFinished.Load() {
				if _, err := connection.Exec(ctx, "INSERT INTO events DEFAULT VALUES"); err != nil {
					return err
				}
				acknowledgedCount.Add(1)
			}
			return nil
		}
		var groups [2]errgroup.Group
		for _, nodeIndex := range slices.Repeat([]int{0, 1}, writersPerNode) {
			connection := database.Connect(t, nodeIndex)
			groups[nodeIndex].Go(func() error { return write(connection) })
		}
		waitForProgress()
		node.Stop()
		require.Error(t, groups[stoppedIndex].Wait())
		waitForProgress()
		cluster.Restart(t, node)
		waitForProgress()
		isFinished.Store(true)
		require.NoError(t, groups[1-stoppedIndex].Wait())

		// A stopping node answers the statements that it has started, so no outcome is unknown.
		require.Equal(t, acknowledgedCount.Load(), harness.QueryValue[int64](t, database.Connect(t, stoppedIndex), "SELECT count(*) FROM events"))
	}
}
