package simulation

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/engine"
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
func TestOldDiskIsDetectedByARestartedPeer(t *testing.T) {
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

func TestStalledReadEndsLeadershipsAndThenTheNode(t *testing.T) {
	c := newQuiescentCluster(t, 3, 4)
	stalled := c.nodes[0]
	stalled.isReadStalled = true
	c.waitUntil(failoverLimit, "every range is served elsewhere", func() bool { return c.isServedWithout(stalled) })
	c.waitUntil(time.Second, "the node refuses requests", stalled.store.HasStalledRead)
	stalled.isReadStalled = false
	c.runFor(time.Second)
	c.checkCounters()

	stalled.isReadStalled, stalled.mayFail = true, true
	c.waitUntil(time.Minute, "the node fails", func() bool { return stalled.failure != nil })
	require.ErrorContains(t, stalled.failure, "the disk has stalled: a read")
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

// getNewestSegment returns the content of a node's newest log segment, without its padding, for damaging it in place.
func (n *node) getNewestSegment() []byte {
	names, err := n.memory.List("/raftlog")
	require.NoError(n.cluster.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	data, err := n.memory.UnsafeGetFileDataBuffer("/raftlog/" + slices.Max(names))
	require.NoError(n.cluster.t, err)
	return bytes.TrimRight(data, "\x00")
}

func TestCorruptLogRefusesToStart(t *testing.T) {
	for name, damageLog := range map[string]func(n *node){
		"one bit":         func(n *node) { n.getNewestSegment()[20] ^= 1 },
		"the last frames": func(n *node) { data := n.getNewestSegment(); clear(data[len(data)/2:]) },
		"a whole segment": func(n *node) { clear(n.getNewestSegment()) },
		"the whole log":   func(n *node) { require.NoError(t, n.memory.RemoveAll("/raftlog")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounterCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: 1 << 20})
			corrupt := c.completeIncrement(0)
			require.NoError(t, corrupt.engine.Flush())
			c.completeIncrement(0)
			c.runFor(time.Second)
			corrupt.crash()
			damageLog(corrupt)
			corrupt.openEngine()
			require.ErrorIs(t, corrupt.openStore(), raftlog.ErrCorrupt)
			c.completeIncrement(0)
		})
	}
}

// A start reads the replicas' structures, the records of ingestions and the tombstones. storage.Run adds the remedy only to engine.ErrCorrupt.
func TestCorruptLocalKeysAreReportedAsCorruptEngine(t *testing.T) {
	for prefix, suffix := range map[string]string{"ad": "\xff", "ai": "\xff", "at": "\x00\x00\x00\x00\x00\x00\x00\x01"} {
		t.Run(prefix, func(t *testing.T) {
			damaged, value := newQuiescentCluster(t, 3, 1).nodes[2], []byte("0123456789abcdef")
			require.NoError(t, damaged.engine.Flush())
			require.NoError(t, damaged.engine.SetDurably([]byte(prefix+suffix), value))
			damaged.crash()
			damaged.openEngine()
			levels, err := damaged.engine.DB.SSTables()
			require.NoError(t, err)
			for _, table := range slices.Concat(levels...) {
				damaged.flipBit(table, value)
			}
			err = damaged.openStore()
			require.ErrorIs(t, err, engine.ErrCorrupt)
			require.ErrorContains(t, err, prefix)
		})
	}
}

// Pebble takes a manifest without its last records for a torn one, and the snapshot's tables for garbage.
func TestEngineWithoutItsReplicaRefusesToStart(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	damaged := c.nodes[3]
	description, err := pebble.Peek("/engine", damaged.memory)
	require.NoError(t, err)
	earlier, err := damaged.memory.Stat(description.ManifestFilename)
	require.NoError(t, err)
	c.moveReplica(makeCounterKey(0), 3, damaged.id)
	damaged.crash()
	manifest, err := damaged.memory.UnsafeGetFileDataBuffer(description.ManifestFilename)
	require.NoError(t, err)
	clear(manifest[earlier.Size():])
	names, err := damaged.memory.List("/engine")
	require.NoError(t, err)

	for range 2 {
		damaged.openEngine()
		require.ErrorIs(t, damaged.openStore(), engine.ErrCorrupt)
	}
	remaining, err := damaged.memory.List("/engine")
	require.NoError(t, err)
	require.Subset(t, remaining, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }))
}

// A restarted follower reads the entries that it has not applied from its log when it learns that they are committed.
func TestUnreadableEntryTakesTheNodeOutOfService(t *testing.T) {
	c := newCounterCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: 1 << 20})
	leader := c.completeIncrement(0)
	follower := c.nodes[int(leader.id)%replicaCount]
	c.isolate(c.nodes[int(follower.id)%replicaCount])
	require.True(t, c.tryIncrement(leader, 0, time.Second))
	follower.crash()
	data := follower.getNewestSegment()
	follower.start()
	follower.mayFail = true
	clear(data)
	c.waitUntil(5*time.Second, "the node fails", func() bool { return follower.failure != nil })
	require.ErrorIs(t, follower.failure, raftlog.ErrCorrupt)
	require.ErrorAs(t, follower.failure, new(*raftlog.ReadError))
}
