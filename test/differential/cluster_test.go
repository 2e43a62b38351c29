package differential

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// databaseFactory creates a packed and a split database, and returns their URLs.
type databaseFactory func(t *testing.T) (packedURL, splitURL string)

// createInProcess uses one node without Raft. Each index of the split database has its own range.
func createInProcess(t *testing.T) (packedURL, splitURL string) {
	const splitIndexCount = 40
	node := sqltest.StartNode(t)
	packedURL, splitURL = node.CreateCollatedDatabase("packed", getDefaultOrder(t)), node.CreateCollatedDatabase("split", getDefaultOrder(t))
	node.Cluster.SplitByIndex("split", splitIndexCount)
	return packedURL, splitURL
}

// startFactory starts two replicated clusters if -cluster is set. One keeps its databases packed. The other has such
// small ranges that it splits, moves and merges them inside tables while the statements run.
func startFactory(t *testing.T) databaseFactory {
	if !*usesCluster {
		return createInProcess
	}
	var rangeCounts [2]atomic.Int64
	var databaseCount atomic.Int64
	clusters := [...]*harness.Cluster{
		harness.StartCluster(t, harness.Options{StorageFlags: []string{"--hot-ru-per-second=1000000000"}}),
		harness.StartCluster(t, harness.Options{StorageFlags: []string{"--max-range-bytes=32KiB", "--placement-interval=100ms", "--merge-delay=5s"}}),
	}
	t.Cleanup(func() {
		count := max(1, databaseCount.Load())
		t.Logf("mean ranges at the end of a seed: %d packed, %d split", rangeCounts[0].Load()/count, rangeCounts[1].Load()/count)
	})
	return func(t *testing.T) (packedURL, splitURL string) {
		var urls [2]string
		databaseCount.Add(1)
		for i, cluster := range clusters {
			database := cluster.CreateDatabase(t, "d"+strings.ToLower(rand.Text()), harness.LargeBudget)
			urls[i] = database.GetURI(0)
			t.Cleanup(func() {
				ctx, cancel := context.WithTimeout(context.Background(), harness.Timeout)
				defer cancel()
				ranges, err := cluster.Admin.ListDatabaseRanges(ctx, database.Name)
				require.NoError(t, err)
				rangeCounts[i].Add(int64(len(ranges)))
				require.NoError(t, cluster.Admin.DeleteDatabase(ctx, database.Name))
			})
		}
		return urls[0], urls[1]
	}
}
