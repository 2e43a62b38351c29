package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestSnapshotWaitsForFreeDiskSpace(t *testing.T) {
	for name, availableBytes := range map[string]uint64{"the offer does not fit": 3 << 29, "the chunks do not fit": 1 << 29} {
		t.Run(name, func(t *testing.T) {
			c := newFilledCluster(t, 4)
			if availableBytes > 1<<30 {
				c.enlargeRange()
			}
			c.nodes[3].disk.usage.Store(&vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: availableBytes})
			c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
			c.runFor(3 * time.Second)
			require.False(t, c.nodes[0].isCaughtUp(4))

			c.nodes[3].disk.usage.Store(nil)
			c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
			c.checkConvergence()
		})
	}
}
