package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// newTwoRangeCluster has counter 0 in range 1, and five nodes. No witness knows the disk of its restored node.
func newTwoRangeCluster(t *testing.T) oldDiskCluster {
	quiescent := newQuiescentCluster(t, 5, 2)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1], intact: quiescent.nodes[2]}
	c.restored.mayFail, c.wallTime = true, time.Unix(1_800_000_000, 0)
	return c
}

// restartRestoredNode first replaces the disk, unless disk is nil.
func (c oldDiskCluster) restartRestoredNode(disk *vfs.MemFS) {
	c.restored.crash()
	if disk != nil {
		c.restored.memory = disk
		// The disk has lost these terms.
		clear(c.elections)
		clear(c.restored.ledTerms)
	}
	c.restored.start()
	c.runFor(3 * time.Second)
}

func (c oldDiskCluster) isLiveFor(observer *node) bool {
	return slices.ContainsFunc(observer.store.ListPeers(), func(peer replica.PeerStatus) bool { return peer.NodeID == c.restored.id && peer.IsLive })
}

func TestLostPeerExposesAnOldDiskAfterItsRecovery(t *testing.T) {
	for name, diverge := range map[string]func(oldDiskCluster){
		"lost start": func(c oldDiskCluster) { c.restartRestoredNode(nil) },
		"more lost starts than later ones": func(c oldDiskCluster) {
			for range 5 {
				c.restartRestoredNode(nil)
			}
		},
		"lost recovery": func(c oldDiskCluster) {
			c.lagging.crash()
			c.isolate(c.intact)
			c.runFor(3 * time.Second)
			c.wallTime = c.wallTime.Add(-time.Hour)
			c.forceRecovery()
			c.healPartitions()
			c.runFor(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTwoRangeCluster(t)
			oldDisk := c.restored.copyDisk()
			diverge(c)
			c.lagging.crash()
			c.intact.crash()
			c.runFor(time.Second)
			c.restartRestoredNode(oldDisk)
			c.forceRecovery()
			c.completeIncrement(0)
			c.intact.start()
			c.waitUntil(time.Second, "the peer exposes the disk", func() bool { return c.restored.failure != nil })
			require.ErrorIs(t, c.restored.failure, replica.ErrRecoveredOldDisk)
			for range 2 {
				c.restartRestoredNode(nil)
				require.NoError(t, c.restored.failure)
				require.Same(t, c.restored, c.completeIncrement(0))
				require.True(t, c.restored.store.IsSuspended(2))
				require.True(t, c.isLiveFor(c.intact))
			}
		})
	}
}

func TestRecoveryFromACurrentDiskSuspendsNothing(t *testing.T) {
	c := newTwoRangeCluster(t)
	c.lagging.crash()
	c.intact.crash()
	c.runFor(3 * time.Second)
	c.forceRecovery()
	c.intact.start()
	for range 2 {
		c.runFor(3 * time.Second)
		require.NoError(t, c.restored.failure)
		c.completeIncrement(0)
		c.completeIncrement(counterCount - 1)
		c.restartRestoredNode(nil)
	}
}

func TestPeerExposesARollbackToAfterARecovery(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		c := newTwoRangeCluster(t)
		c.lagging.crash()
		c.intact.crash()
		if isOld {
			// The witness remembers start 9 with ID 1, and sequence 1.
			require.False(t, c.startWithWitness([]byte{9, 1, 1}, true))
			c.restored.awaitsWitnesses = false
		}
		c.runFor(3 * time.Second)
		c.forceRecovery()
		recoveredDisk := c.restored.copyDisk()
		for _, added := range c.nodes[3:] {
			c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, added.id))
			c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, added.id))
		}
		c.completeIncrement(0)
		c.runFor(time.Second)
		c.restartRestoredNode(recoveredDisk)
		require.ErrorIs(t, c.restored.failure, replica.ErrStaleDisk)
		c.completeIncrement(0)
	}
}

// The discarded history has recovered many ranges within a second, and the rollback follows soon.
func TestRecoveryOutranksALostRecoveryOfManyRanges(t *testing.T) {
	quiescent := newQuiescentCluster(t, 3, 16)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1], intact: quiescent.nodes[2]}
	c.restored.mayFail, c.wallTime = true, time.Unix(1_800_000_000, 0)
	oldDisk := c.restored.copyDisk()
	c.lagging.crash()
	c.isolate(c.intact)
	c.runFor(3 * time.Second)
	for _, status := range c.restored.store.ListRanges(keys.ClusterSpan) {
		c.recoverReplica(c.restored, replicaRecovery{Descriptor: status.Descriptor, WallTime: c.wallTime})
	}
	c.healPartitions()
	c.runFor(3 * time.Second)
	c.intact.crash()
	c.restartRestoredNode(oldDisk)
	c.wallTime = c.wallTime.Add(6 * time.Second)
	c.forceRecovery()
	c.completeIncrement(0)
	c.intact.start()
	c.waitUntil(time.Second, "the peer exposes the disk", func() bool { return c.restored.failure != nil })
	require.ErrorIs(t, c.restored.failure, replica.ErrRecoveredOldDisk)
	c.restartRestoredNode(nil)
	require.Same(t, c.restored, c.completeIncrement(0))
}
