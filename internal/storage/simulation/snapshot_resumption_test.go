package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/replica"
)

// A stream of keys has one chunk per filler row, and one of tables has about three.
const keyChunkCount, tableChunkCount = fillerRowCount, 3 * fillerRowCount

// enlargeRange makes range 1 count as large. It also deletes a filler row, in a table above those of the rows.
func (c *counterCluster) enlargeRange() {
	deletedKey, _ := makeFillerRow(1)
	var batch pebble.Batch
	require.NoError(c.t, batch.Delete(deletedKey, nil))
	c.nodes[0].findLeadership(0).Propose(&replica.Command{Batch: batch.Repr(), SizeDelta: 1 << 30}, func(replica.Outcome) {})
	c.runFor(time.Second)
}

// startInterruptedSnapshot blocks the snapshot to node 4 after three quarters of its chunks.
func startInterruptedSnapshot(t *testing.T, totalChunkCount int) *counterCluster {
	c, chunkCount := newFilledCluster(t, 4), 0
	if totalChunkCount == tableChunkCount {
		c.enlargeRange()
		for index := 0; index < fillerRowCount; index += fillerRowCount / 10 {
			key, _ := makeFillerRow(index)
			require.NoError(t, c.nodes[0].engine.SplitTablesAt(t.Context(), append(key, 0)))
		}
	}
	c.filter = func(_ link, class replica.MessageClass) bool {
		if class == replica.BulkClass {
			chunkCount++
		}
		return class != replica.BulkClass || chunkCount < totalChunkCount*3/4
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
		for _, totalChunkCount := range []int{keyChunkCount, tableChunkCount} {
			t.Run(name, func(t *testing.T) {
				c, chunkCount := startInterruptedSnapshot(t, totalChunkCount), 0
				interrupt(c)
				c.filter = func(_ link, class replica.MessageClass) bool {
					if class == replica.BulkClass {
						chunkCount++
					}
					return true
				}
				c.completeIncrement(0)
				c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
				require.Less(t, chunkCount, totalChunkCount/2)
				c.checkConvergence()
				require.Empty(t, c.nodes[3].listSnapshotDirectories())
			})
		}
	}
}

func TestSnapshotRestartsIfATableIsMissing(t *testing.T) {
	c := startInterruptedSnapshot(t, keyChunkCount)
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
	c := startInterruptedSnapshot(t, keyChunkCount)
	c.nodes[0].crash()
	c.runFor(replica.SnapshotResumeTimeout / 2)
	require.Len(t, c.nodes[3].listSnapshotDirectories(), 1)
	c.runFor(replica.SnapshotResumeTimeout)
	require.Empty(t, c.nodes[3].listSnapshotDirectories())
}

func TestAbsentFollowerOfALargeRangeNeedsNoSnapshot(t *testing.T) {
	for _, leaderIndex := range []int{0, 1} {
		c := newQuiescentCluster(t, 3, 1)
		c.enlargeRange()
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

func TestRestartDeletesAPartlyIngestedSnapshot(t *testing.T) {
	c := newFilledCluster(t, 4)
	c.enlargeRange()
	receiver := c.nodes[3]
	hasDeletedRow := func() bool {
		key, _ := makeFillerRow(1)
		value, err := receiver.engine.Get(key)
		require.NoError(t, err)
		return value != nil
	}
	receiver.disk.beforeLink = func() {
		if hasDeletedRow() {
			receiver.disk.beforeLink = nil
			receiver.cutPower()
			c.AfterFunc(0, receiver.close)
		}
	}
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.waitUntil(10*time.Second, "the receiver has crashed between two layers", func() bool { return !receiver.isRunning() })
	c.runFor(time.Second)
	receiver.start()
	require.False(t, hasDeletedRow())
	c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
	receiver.crash()
	receiver.start()
	c.checkConvergence()
	require.Empty(t, c.nodes[0].listSnapshotDirectories())
}

func TestSnapshotReplacesTheKeysOfALargeRange(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.enlargeRange()
	c.blockSnapshots()
	c.nodes[2].corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(c.nodes[2])
	c.filter = nil
	c.waitUntil(20*time.Second, "the quarantine has ended", func() bool { return c.nodes[2].countQuarantinedReplicas() == 0 })
	c.checkConvergence()
}

func TestSenderRemovesTheTablesThatTheReceiverHasSaved(t *testing.T) {
	sender := startInterruptedSnapshot(t, tableChunkCount).nodes[0]
	names, err := sender.memory.List("/snapshots/" + sender.listSnapshotDirectories()[0])
	require.NoError(t, err)
	require.NotEmpty(t, names)
	require.NotContains(t, names, "0.sst")
	require.NotContains(t, names, "0-rewritten.sst")
}

func TestStalledReceiverDelaysNoOtherSnapshot(t *testing.T) {
	c := newFilledCluster(t, 5)
	c.nodes[3].extraBackgroundDelay = time.Hour
	for _, key := range [][]byte{makeCounterKey(0), makeCounterKey(counterCount - 1)} {
		c.completeOperation(key, bindNode((*replica.Store).AddLearner, 4))
	}
	c.runFor(2 * time.Second)
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 5))
	c.waitUntil(20*time.Second, "node 5 has caught up", func() bool { return c.nodes[0].isCaughtUp(5) })
}

func TestSenderReleasesTheTablesOfAStalledReceiver(t *testing.T) {
	c := newFilledCluster(t, 4)
	c.enlargeRange()
	sender := c.nodes[0]
	c.nodes[3].extraBackgroundDelay = time.Hour
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.runFor(2 * time.Second)
	names := sender.listSnapshotDirectories()
	require.Len(t, names, 1)
	c.runFor(9 * time.Minute)
	require.Equal(t, names, sender.listSnapshotDirectories())
	c.runFor(2 * time.Minute)
	require.NotContains(t, sender.listSnapshotDirectories(), names[0])
}
