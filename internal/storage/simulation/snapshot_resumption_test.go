package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/replica"
)

// startInterruptedSnapshot blocks the snapshot to node 4 after three quarters of its chunks, of which each has one filler row.
func startInterruptedSnapshot(t *testing.T) *counterCluster {
	c, chunkCount := newFilledCluster(t, 4), 0
	c.filter = func(_ link, class replica.MessageClass) bool {
		if class == replica.BulkClass {
			chunkCount++
		}
		return class != replica.BulkClass || chunkCount < fillerRowCount*3/4
	}
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.runFor(time.Second)
	require.False(t, c.nodes[0].isCaughtUp(4))
	return c
}

func (n *node) listSnapshotDirectories() []string {
	names, err := n.memory.List("/snapshots")
	require.NoError(n.cluster.t, err)
	return names
}

func TestSnapshotResumesAfterItsLastTable(t *testing.T) {
	for name, interrupt := range map[string]func(c *counterCluster){
		"crash": func(c *counterCluster) {
			c.nodes[3].crash()
			c.runFor(30 * time.Second)
			c.nodes[3].start()
		},
		"partition": func(c *counterCluster) {
			c.filter = func(route link, _ replica.MessageClass) bool { return route.from != 4 && route.to != 4 }
			c.runFor(30 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, chunkCount := startInterruptedSnapshot(t), 0
			interrupt(c)
			c.filter = func(_ link, class replica.MessageClass) bool {
				if class == replica.BulkClass {
					chunkCount++
				}
				return true
			}
			c.completeIncrement(0)
			c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
			require.Less(t, chunkCount, fillerRowCount/2)
			c.checkConvergence()
			require.Empty(t, c.nodes[3].listSnapshotDirectories())
		})
	}
}

func TestSnapshotRestartsIfATableIsMissing(t *testing.T) {
	c := startInterruptedSnapshot(t)
	receiver := c.nodes[3]
	receiver.crash()
	directory := "/snapshots/" + receiver.listSnapshotDirectories()[0]
	require.NoError(t, receiver.memory.RemoveAll(directory))
	require.NoError(t, receiver.memory.MkdirAll(directory, 0o700))
	receiver.start()
	c.filter = nil
	c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
	c.checkConvergence()
}

func TestInterruptedSnapshotExpires(t *testing.T) {
	c := startInterruptedSnapshot(t)
	c.nodes[0].crash()
	c.runFor(replica.SnapshotResumeTimeout / 2)
	require.Len(t, c.nodes[3].listSnapshotDirectories(), 1)
	c.runFor(replica.SnapshotResumeTimeout)
	require.Empty(t, c.nodes[3].listSnapshotDirectories())
}

func TestAbsentFollowerOfALargeRangeNeedsNoSnapshot(t *testing.T) {
	for _, leaderIndex := range []int{0, 1} {
		c := newQuiescentCluster(t, 3, 1)
		c.nodes[0].findLeadership(0).Propose(&replica.Command{Batch: new(pebble.Batch).Repr(), SizeDelta: 1 << 30}, func(replica.Outcome) {})
		c.runFor(time.Second)
		leader, follower := c.nodes[leaderIndex], c.nodes[2]
		follower.crash()
		c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, leader.id))
		c.runFor(5 * time.Second)
		for range 40 {
			c.writeValue(leader, smallLogSegmentBytes/2)
			c.runFor(200 * time.Millisecond)
		}
		c.blockSnapshots()
		follower.start()
		c.waitUntil(20*time.Second, "the follower has caught up", func() bool { return leader.isCaughtUp(follower.id) })
	}
}
