package simulation

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// requireLearnerWaits adds a learner on node 4, which must catch up only after endFault. No node may fail.
func (c *counterCluster) requireLearnerWaits(endFault func()) {
	c.t.Helper()
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	require.False(c.t, c.runUntil(10*time.Second, func() bool { return c.nodes[0].isCaughtUp(4) }))
	endFault()
	c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
	c.checkConvergence()
}

func TestSnapshotWaitsForFreeDiskSpace(t *testing.T) {
	c := newFilledCluster(t, 4)
	receiver := c.nodes[3]
	receiver.disk.usage.Store(&vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 28})
	c.requireLearnerWaits(func() {
		require.True(t, receiver.store.LacksSnapshotSpace(1))
		receiver.disk.usage.Store(nil)
		require.False(t, receiver.store.LacksSnapshotSpace(1))
	})
}

func TestOnlyASmallSnapshotUsesTheReserve(t *testing.T) {
	const snapshotBytes, minReserveBytes = fillerRowCount * 1000, 256 << 20
	c := newFilledCluster(t, 4)
	receiver := c.nodes[3]
	receiver.disk.usage.Store(&vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: minReserveBytes + 2*snapshotBytes})
	c.requireLearnerWaits(func() {
		receiver.disk.usage.Store(&vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: minReserveBytes + 100*snapshotBytes})
	})
}

func TestWriteErrorEndsOnlyTheSnapshot(t *testing.T) {
	for _, writeError := range []error{syscall.ENOSPC, syscall.EIO} {
		c := newFilledCluster(t, 4)
		c.nodes[3].disk.beforeCreate.Store(new(func(name string) error {
			if strings.Contains(name, "incoming-") {
				return writeError
			}
			return nil
		}))
		c.requireLearnerWaits(func() { c.nodes[3].disk.beforeCreate.Store(nil) })
	}
}

func TestStartRemovesSnapshotsOnlyFromAFullDisk(t *testing.T) {
	for availableBytes, isRemoved := range map[uint64]bool{0: true, 2 << 30: false} {
		fs := &disk{FS: vfs.NewMem()}
		fs.usage.Store(&vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: availableBytes})
		require.NoError(t, fs.MkdirAll("/store/snapshots/incoming-1", 0o700))
		running, err := engine.Open(engine.Options{Directory: "/store", FS: fs})
		require.NoError(t, err)
		require.NoError(t, replica.RemoveSnapshotsFromFullDisk(fs, "/store"))
		_, err = fs.Stat("/store/snapshots/incoming-1")
		require.NoError(t, running.Close())
		require.NoError(t, err, "a second process has removed the snapshots of a running node")
		require.NoError(t, replica.RemoveSnapshotsFromFullDisk(fs, "/store"))
		_, err = fs.Stat("/store/snapshots/incoming-1")
		require.Equal(t, isRemoved, err != nil)
	}
}

func TestFailedExportFallsBackToKeys(t *testing.T) {
	c := newFilledCluster(t, 4)
	c.enlargeRange()
	var failureCount atomic.Int64
	c.nodes[0].disk.beforeCreate.Store(new(func(name string) error {
		if strings.Contains(name, "outgoing-") {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.waitUntil(10*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
	require.Positive(t, failureCount.Load())
	c.checkConvergence()
}
