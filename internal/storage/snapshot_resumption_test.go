package storage

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/internal/storage/replica"
	"github.com/baltra/baltradb/test/harness"
)

func TestAdditionOutlastsARestartOfItsTarget(t *testing.T) {
	c := startCluster(t, 1, "", placement.Config{RangesPerNode: -1})
	for index := range 200 {
		c.createDatabase(fmt.Sprint("database", index))
	}
	c.stops[0]()
	target := c.configs[0]
	c.configs[0].AdjustStoreConfig = func(config *replica.Config) { config.SnapshotChunkBytes, config.SnapshotBytesPerSecond = 128, 2<<10 }
	c.startNode(0)
	target.AdjustStoreConfig = func(config *replica.Config) { config.SnapshotTableBytes = 128 }
	c.addNodes(1, target)
	findTarget := func() (member kv.ReplicaDescriptor) {
		if ranges, _ := c.client.ListRanges(harness.NewContext(t), keys.ClusterSpan, 0); len(ranges) == 2 {
			member, _ = ranges[1].Descriptor.FindReplica(2)
		}
		return member
	}
	var first, last kv.ReplicaDescriptor
	// The sender has received a resume point once it has sent more messages than its window holds.
	harness.WaitUntil(t, "the target has saved 20 tables", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.configs[1].DataDirectory, storeDirectoryName, "snapshots", "incoming-*", "*-20.sst"))
		first = findTarget()
		return first.ReplicaID != 0 && (len(paths) > 0 || !first.IsLearner)
	})
	c.stops[1]()
	// The leader renews its offer once per second.
	time.Sleep(3 * time.Second)
	c.startNode(1)
	harness.WaitUntil(t, "the target is a voter", func() bool {
		last = findTarget()
		return last.ReplicaID != 0 && !last.IsLearner
	})
	require.Equal(t, first.ReplicaID, last.ReplicaID)
}
