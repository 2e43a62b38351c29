package simulation

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/raftlog"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// restoreDisk restarts a node from a copy of its disk, and checks that it fails without one Raft message.
func (c *counterCluster) restoreDisk(restored *node, backup *vfs.MemFS) {
	c.t.Helper()
	restored.crash()
	restored.memory, restored.mayFail = backup, true
	c.filter = func(route link, class replica.MessageClass) bool {
		require.False(c.t, route.from == restored.id && class != replica.UrgentClass, "the restored node takes part in Raft")
		return true
	}
	restored.start()
	c.waitUntil(time.Second, "the old disk is detected", func() bool { return restored.failure != nil })
	require.ErrorIs(c.t, restored.failure, replica.ErrStaleDisk)
}

// Raft itself panics when a member returns under its ID with less log than it has acknowledged.
func TestOldDiskIsDetected(t *testing.T) {
	for name, nodeIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			c := newQuiescentCluster(t, 4, 1)
			restored := c.nodes[nodeIndex]
			backup := restored.copyDisk()
			c.completeIncrement(0)
			c.runFor(100 * time.Millisecond)
			c.restoreDisk(restored, backup)

			restored.crash()
			c.moveReplica(makeCounterKey(0), restored.id, 4)
			require.Equal(t, c.counters[0].acknowledged, c.nodes[3].readCounter(0))
		})
	}
}

func TestOldDiskIsDetectedByItsBootID(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	restored := c.nodes[1]
	restored.crash()
	backup := restored.copyDisk()
	restored.start()
	c.runFor(time.Second)
	c.restoreDisk(restored, backup)
}

// The write is on nodes 1 and 2 only. If node 2 forgot it and voted for node 3, it would be lost.
func TestOldDiskIsDetectedByARestartedWitness(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	backup := c.nodes[1].copyDisk()
	c.blocked[link{1, 3}] = true
	require.True(t, c.tryIncrement(c.nodes[0], 0, time.Second))
	c.nodes[0].crash()
	c.filter = func(_ link, class replica.MessageClass) bool { return class == replica.UrgentClass }
	c.runFor(2 * time.Second)
	c.nodes[1].crash()
	c.nodes[2].crash()
	c.nodes[2].start()
	c.restoreDisk(c.nodes[1], backup)
	c.runFor(10 * time.Second)
	require.Nil(t, c.nodes[2].findLeadership(0))
}

func TestRepeatedRestartsAreNotAnOldDisk(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.isolate(c.nodes[0])
	// More restarts than the boot history holds.
	for range 70 {
		c.nodes[0].crash()
		c.nodes[0].start()
	}
	c.removeFaults()
	c.checkCounters()
}

func TestStalledDiskLosesItsLeaderships(t *testing.T) {
	c := newQuiescentCluster(t, 3, 4)
	stalled := c.nodes[0]
	c.increment(stalled.findLeadership(0), 0, func(replica.Outcome) {})
	stalled.stallLog()
	c.waitUntil(failoverLimit, "every range is served elsewhere", func() bool { return c.isServedWithout(stalled) })
	stalled.resumeLog()
	c.checkCounters()

	stalled.mayFail = true
	leader, _ := c.findLeader(makeCounterKey(0))
	c.increment(leader.findLeadership(0), 0, func(replica.Outcome) {})
	stalled.stallLog()
	c.waitUntil(time.Minute, "the node fails", func() bool { return stalled.failure != nil })
	require.ErrorContains(t, stalled.failure, "the disk has stalled")
}

func TestFullDiskTakesTheNodeOutOfService(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	full := c.nodes[0]
	full.mayFail, full.disk.beforeLogSync = true, func(*logFile) error { return syscall.ENOSPC }
	l := full.findLeadership(0)
	require.False(t, c.tryIncrement(full, 0, time.Second))
	require.ErrorIs(t, full.failure, syscall.ENOSPC)
	require.False(t, c.tryRead(l, 0))
	c.waitUntil(failoverLimit, "the range is served elsewhere", func() bool { return c.isServedWithout(full) })

	full.crash()
	c.removeFaults()
	c.checkCounters()
}

func TestCorruptLogRefusesToStart(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	corrupt := c.nodes[0]
	corrupt.crash()
	names, err := corrupt.memory.List("/raftlog")
	require.NoError(t, err)
	data, err := corrupt.memory.UnsafeGetFileDataBuffer("/raftlog/" + slices.Min(names))
	require.NoError(t, err)
	data[20] ^= 1
	corrupt.openEngine()
	require.ErrorIs(t, corrupt.openStore(), raftlog.ErrCorrupt)
	c.completeIncrement(0)
}
