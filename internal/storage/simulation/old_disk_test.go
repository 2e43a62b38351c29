package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// oldDiskCluster has commits that only its intact node has: the lagging node was down, and the restored one has an old disk.
type oldDiskCluster struct {
	*counterCluster
	restored, lagging, intact *node
	// lostVersion is the restored node's last disk version.
	lostVersion []byte
	// wallTime is that of forceRecovery. Its zero value is a clock that has not been set.
	wallTime time.Time
}

// newOldDiskCluster stops the restored node lastWriteAge after the commits. It and the lagging node are then down.
func newOldDiskCluster(t *testing.T, lastWriteAge time.Duration) oldDiskCluster {
	quiescent := newQuiescentCluster(t, 3, 1)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1], intact: quiescent.nodes[2]}
	c.lagging.crash()
	c.runFor(2 * time.Second)
	oldDisk := c.restored.copyDisk()
	// The second write makes the commit of the first durable.
	for range 2 {
		require.True(t, c.tryIncrement(c.restored, 0, time.Second))
	}
	c.runFor(lastWriteAge)
	c.lostVersion = c.restored.store.GetDiskVersion()
	c.restored.crash()
	c.restored.memory, c.restored.mayFail = oldDisk, true
	return c
}

// markAsCopy has the effect of a changed inode, which a filesystem in memory lacks.
func markAsCopy(t *testing.T, disk *vfs.MemFS) {
	require.NoError(t, disk.Remove("/raftlog/checkpoint"))
}

func (c oldDiskCluster) requireNoLeader() {
	c.t.Helper()
	require.False(c.t, c.runUntil(10*time.Second, func() bool { return c.restored.findLeadership(0) != nil || c.lagging.findLeadership(0) != nil }))
}

// requireCommitSurvives relies on increment, which fails if a counter takes one value twice.
func (c oldDiskCluster) requireCommitSurvives() {
	c.t.Helper()
	c.intact.start()
	acknowledged := c.counters[0].acknowledged
	require.Greater(c.t, c.completeIncrement(0).readCounter(0), acknowledged)
}

func TestOldDiskDefersToALivePeerThatRemembersNothing(t *testing.T) {
	c := newOldDiskCluster(t, 0)
	c.intact.crash()
	c.intact.start()
	// The intact node is live, but its own campaigns are late.
	c.filter = func(route link, class replica.MessageClass) bool {
		return route.from != c.intact.id || class == replica.UrgentClass
	}
	c.restored.start()
	c.lagging.start()
	c.requireNoLeader()
	require.NoError(t, c.restored.failure)
	c.filter = nil
	c.requireCommitSurvives()
}

// Of five replicas, nodes 1 and 2 have an entry, and node 1 reaches only node 3, which restarts. Node 3 cannot tell whether it has
// acknowledged that entry, so the majority of nodes 3 to 5 waits in both cases.
func TestMajorityOfFiveDefersToALongerLogThatOneMemberReaches(t *testing.T) {
	for _, isAcknowledged := range []bool{true, false} {
		c := newQuiescentCluster(t, 5, 1)
		for _, added := range c.nodes[3:] {
			c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, added.id))
			c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, added.id))
		}
		c.runFor(2 * time.Second)
		ahead, restarted := c.nodes[0], c.nodes[2]
		oldDisk := restarted.copyDisk()
		c.nodes[3].crash()
		c.nodes[4].crash()
		if !isAcknowledged {
			restarted.crash()
		}
		require.Equal(t, isAcknowledged, c.tryIncrement(ahead, 0, 20*time.Millisecond))
		for _, n := range c.nodes[:3] {
			n.crash()
		}
		restarted.memory = oldDisk
		c.filter = func(route link, _ replica.MessageClass) bool {
			return route.from != ahead.id && route.to != ahead.id || route.from == restarted.id || route.to == restarted.id
		}
		for _, n := range []*node{ahead, restarted, c.nodes[3], c.nodes[4]} {
			n.start()
		}
		require.False(t, c.runUntil(20*time.Second, func() bool { return c.isServedWithout(nil) }))
		c.filter = nil
		require.EqualValues(t, 4, c.completeIncrement(0).readCounter(0), "the longer log has won")
	}
}

func TestCopiedDiskWaitsForItsPeers(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	markAsCopy(t, c.restored.memory)
	c.lagging.start()
	// The suspicion outlasts a restart.
	for range 2 {
		c.restored.crash()
		c.restored.start()
		c.requireNoLeader()
	}
	c.requireCommitSurvives()
}

func TestCopiedDiskObeysAPeerThatFailsAgain(t *testing.T) {
	c := newOldDiskCluster(t, 0)
	c.intact.crash()
	markAsCopy(t, c.restored.memory)
	c.filter = func(_ link, class replica.MessageClass) bool { return class == replica.UrgentClass }
	for _, n := range c.nodes {
		n.start()
	}
	c.runFor(time.Second)
	c.intact.crash()
	c.filter = nil
	c.requireNoLeader()
	c.requireCommitSurvives()
}

func TestCurrentCopyIsTrustedOnceItsPeersHaveAnswered(t *testing.T) {
	c := newQuiescentCluster(t, 3, 2)
	moved := c.nodes[1]
	moved.crash()
	markAsCopy(t, moved.memory)
	c.completeIncrement(0)
	moved.start()
	c.runFor(2 * time.Second)
	c.nodes[0].crash()
	moved.crash()
	moved.start()
	c.completeIncrement(0)
}

func TestWitnessKeepsARestoredVolumeOutOfService(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	c.restored.awaitsWitnesses, c.restored.acceptsOldDisk = true, true
	c.lagging.start()
	// More restarts than the boot history holds.
	for range 70 {
		c.restored.crash()
		c.restored.start()
	}
	c.requireNoLeader()
	c.restored.store.CheckDiskVersion(c.lostVersion, "the backup store", func(isCurrent bool) { require.False(t, isCurrent) })
	c.restored.store.FinishWitnessCheck()
	c.requireNoLeader()
	require.True(t, c.restored.store.IsWithheld())
	c.intact.start()
	c.waitUntil(time.Second, "the peer exposes the disk", func() bool { return c.restored.failure != nil })
	require.ErrorIs(t, c.restored.failure, replica.ErrStaleDisk)
	c.requireCommitSurvives()
}

func TestUnconfirmedDiskWaitsForItsPeers(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	c.lagging.start()
	// The lagging node hears the first of these starts, which confirms nothing for the second.
	for range 2 {
		c.startWithWitness(nil, false)
		c.requireNoLeader()
		require.True(t, c.restored.store.IsWithheld())
	}
	c.requireCommitSurvives()
}

func TestDiskServesBesideASilentPeerOnlyIfConfirmed(t *testing.T) {
	for _, confirmation := range []string{"none", "running peer", "witness", "flag"} {
		t.Run(confirmation, func(t *testing.T) {
			quiescent := newQuiescentCluster(t, 3, 1)
			c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1]}
			c.restartOnMount("first")
			quiescent.nodes[2].crash()
			var version []byte
			if confirmation == "witness" {
				version = c.restored.store.GetDiskVersion()
			}
			c.restored.crash()
			if confirmation != "running peer" {
				c.lagging.crash()
				c.runFor(time.Second)
				c.lagging.start()
			}
			c.startWithWitness(version, confirmation == "flag")
			if confirmation == "none" {
				c.requireNoLeader()
			} else {
				c.completeIncrement(0)
			}
		})
	}
}

// A confirmer that was cut off from the node remembers a version that the restored volume contains.
func TestOutdatedVersionConfirmsNoRemountedVolume(t *testing.T) {
	for _, confirmer := range []string{"witness", "running peer"} {
		t.Run(confirmer, func(t *testing.T) {
			quiescent := newQuiescentCluster(t, 3, 1)
			c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1], intact: quiescent.nodes[2]}
			c.restartOnMount("first")
			c.filter = func(route link, _ replica.MessageClass) bool {
				return route.from != c.lagging.id && route.to != c.lagging.id
			}
			version, oldDisk := c.restored.store.GetDiskVersion(), c.restored.copyDisk()
			c.waitUntil(20*time.Second, "the other nodes serve", func() bool { return c.lagging.findLeadership(0) == nil && c.isServedWithout(c.lagging) })
			c.completeIncrement(0)
			c.intact.crash()
			c.restored.crash()
			c.restored.memory, c.restored.mountID, c.restored.mayFail, c.filter = oldDisk, "second", true, nil
			if confirmer == "witness" {
				c.lagging.crash()
				c.lagging.start()
			} else {
				version = nil
			}
			// The second start is on the mount of the first, which was never verified.
			for range 2 {
				require.True(t, c.startWithWitness(version, false))
				c.requireNoLeader()
				require.True(t, c.restored.store.IsWithheld())
			}
			c.requireCommitSurvives()
		})
	}
}

func TestConfirmedDiskOfAnEarlierReleaseServesBesideASilentPeer(t *testing.T) {
	quiescent := newQuiescentCluster(t, 3, 1)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0]}
	quiescent.nodes[2].crash()
	c.restored.crash()
	require.NoError(t, c.restored.memory.Remove("/raftlog/mount"))
	c.startWithWitness(nil, false)
	c.completeIncrement(0)
}

func TestPresumedReplacementEndsTheWaitOnlyOfAConfirmedDisk(t *testing.T) {
	quiescent := newQuiescentCluster(t, 3, 1)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1]}
	c.restartOnMount("first")
	version := c.restored.store.GetDiskVersion()
	for _, n := range c.nodes {
		n.crash()
	}
	c.lagging.start()
	c.restored.mountID = "second"
	c.startWithWitness(nil, false)
	c.restored.store.ReportReplacement(3, replica.PresumedReplacement)
	c.requireNoLeader()
	c.restored.store.CheckDiskVersion(version, "the backup store", func(bool) {})
	c.completeIncrement(0)
}

func TestRemountedVolumeDoesNotWaitForARemovedPeer(t *testing.T) {
	quiescent := newQuiescentCluster(t, 4, 1)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[1]}
	leader, removed, added := c.nodes[0], c.nodes[2], c.nodes[3]
	c.restartOnMount("first")
	c.restored.crash()
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, added.id))
	c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, added.id))
	c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, removed.id))
	status, _ := leader.store.GetRange(1)
	removed.crash()
	added.crash()
	c.restored.mountID = "second"
	c.startWithWitness(nil, false)
	c.restored.store.ReportNewerDescriptors([]*kv.RangeDescriptor{status.Descriptor})
	require.False(t, c.runUntil(5*time.Second, c.restored.store.IsServing), "the added voter is silent")
	added.start()
	c.waitUntil(5*time.Second, "the node serves", c.restored.store.IsServing)
}

func TestRemountedVolumeObeysAPeerThatFailsAgain(t *testing.T) {
	c := newOldDiskCluster(t, 0)
	c.intact.crash()
	c.filter = func(_ link, class replica.MessageClass) bool { return class == replica.UrgentClass }
	c.lagging.start()
	c.intact.start()
	c.startWithWitness(nil, false)
	c.runFor(time.Second)
	require.True(t, c.restored.store.IsServing())
	c.intact.crash()
	c.filter = nil
	c.requireNoLeader()
	c.requireCommitSurvives()
}

// restartOnMount lets the restored node's peers, which are all running, verify its disk under mountID.
func (c oldDiskCluster) restartOnMount(mountID string) {
	c.restored.mountID = mountID
	c.startWithWitness(nil, false)
	c.runFor(3 * time.Second)
}

// startWithWitness restarts the restored node with a witness that remembers version, and reports whether it accepts the disk.
func (c oldDiskCluster) startWithWitness(version []byte, acceptsOldDisk bool) (isAccepted bool) {
	c.restored.crash()
	c.restored.awaitsWitnesses, c.restored.acceptsOldDisk = true, acceptsOldDisk
	c.restored.start()
	c.restored.store.CheckDiskVersion(version, "the backup store", func(isCurrent bool) { isAccepted = isCurrent })
	c.restored.store.FinishWitnessCheck()
	c.runFor(time.Millisecond)
	return isAccepted
}

// recoverRange requires the restored node to have a suspended replica of range 1.
func (c oldDiskCluster) recoverRange() {
	c.t.Helper()
	c.requireNoLeader()
	require.True(c.t, c.restored.store.IsSuspended(1))
	c.forceRecovery()
}

// forceRecovery makes the restored node the only member of range 1.
func (c oldDiskCluster) forceRecovery() {
	c.t.Helper()
	status, _ := c.restored.store.GetRange(1)
	deadline := c.now + 5*time.Second
	c.recoverReplica(c.restored, replicaRecovery{Descriptor: status.Descriptor, WallTime: c.wallTime})
	c.waitUntil(deadline-c.now, "the range is served", func() bool { return c.restored.findLeadership(0) != nil })
}

func TestOldDiskServesOnlyWhatIsRecoveredFromIt(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	require.False(t, c.startWithWitness(c.lostVersion, true))
	require.Nil(t, c.restored.store.GetDiskVersion(), "the witnesses keep their evidence")
	c.recoverRange()
	c.completeOperation(leftKey, c.splitAt(rightKey))
	c.waitUntil(time.Second, "both sides are served", func() bool { return c.isServedWithout(c.intact) })
	// The first restart replays the split, and the others follow a flush of the engine.
	for _, acceptsOldDisk := range []bool{true, true, false} {
		require.True(t, c.startWithWitness(c.lostVersion, acceptsOldDisk))
		c.waitUntil(5*time.Second, "both sides are served after a restart", func() bool { return c.isServedWithout(c.intact) })
		c.runFor(11 * time.Second)
	}
}

func TestRecoveredReplicaServesAfterASnapshot(t *testing.T) {
	quiescent := newQuiescentCluster(t, 5, 1)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0]}
	c.nodes[1].crash()
	c.nodes[2].crash()
	// The witness remembers start 9 with ID 1, and sequence 1.
	require.False(t, c.startWithWitness([]byte{9, 1, 1}, true))
	c.lagging = c.nodes[3]
	c.recoverRange()
	for _, added := range c.nodes[3:] {
		c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, added.id))
		c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, added.id))
	}
	c.restored.crash()
	c.truncateLogs(0)
	require.True(t, c.startWithWitness(nil, false))
	c.runFor(5 * time.Second)
	c.nodes[4].crash()
	c.completeIncrement(0)
}

func TestLostPeerDoesNotReplaceARecoveredDisk(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	require.False(t, c.startWithWitness(c.lostVersion, true))
	c.recoverRange()
	c.intact.start()
	c.runFor(5 * time.Second)
	require.NoError(t, c.restored.failure)
	require.NotNil(t, c.restored.findLeadership(0))
}

func TestRecoveryLeavesOtherReplicasSuspended(t *testing.T) {
	quiescent := newQuiescentCluster(t, 3, 2)
	c := oldDiskCluster{counterCluster: quiescent, restored: quiescent.nodes[0], lagging: quiescent.nodes[1], intact: quiescent.nodes[2]}
	c.restartOnMount("first")
	oldDisk := c.restored.copyDisk()
	c.intact.crash()
	c.lagging.crash()
	require.True(t, c.startWithWitness(c.restored.store.GetDiskVersion(), false))
	c.runFor(2 * time.Second)
	lostVersion := c.restored.store.GetDiskVersion()
	c.restored.crash()
	c.restored.memory = oldDisk
	require.False(t, c.startWithWitness(lostVersion, true))
	c.recoverRange()
	require.True(t, c.startWithWitness(nil, false))
	require.False(t, c.restored.store.IsSuspended(1))
	require.True(t, c.restored.store.IsSuspended(2))
}

func TestRollbackAfterARecoveryIsExposed(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	disks := []*vfs.MemFS{c.restored.memory.CrashClone(vfs.CrashCloneCfg{})}
	require.False(t, c.startWithWitness(c.lostVersion, true))
	c.recoverRange()
	disks = append(disks, c.restored.copyDisk())
	require.True(t, c.startWithWitness(c.lostVersion, false))
	c.runFor(2 * time.Second)
	for _, disk := range slices.Backward(disks) {
		version := c.restored.store.GetDiskVersion()
		c.restored.crash()
		c.restored.memory = disk
		// The disk has lost these terms.
		clear(c.elections)
		clear(c.restored.ledTerms)
		require.False(t, c.startWithWitness(version, true))
		c.recoverRange()
		require.True(t, c.startWithWitness(version, false), "the recovery supersedes the evidence")
		c.runFor(2 * time.Second)
	}
}

func TestRolledBackDiskWaitsForItsPeers(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	c.restored.start()
	c.lagging.start()
	c.restored.store.CheckForRollback(c.lostVersion, func(isRolledBack bool) { require.True(t, isRolledBack) })
	c.requireNoLeader()
	c.requireCommitSurvives()
}

// A resumed virtual machine serves before it asks any witness.
func TestLateWitnessStopsAServingNode(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	c.restored.start()
	c.runFor(2 * time.Second)
	c.restored.store.CheckDiskVersion(c.lostVersion, "the backup store", func(bool) {})
	c.runFor(time.Millisecond)
	require.ErrorContains(t, c.restored.failure, "old copy: the backup store saw")
}

func TestIntactReplicaStopsAfterAnOldDiskWasAccepted(t *testing.T) {
	c := newOldDiskCluster(t, time.Second)
	c.intact.crash()
	markAsCopy(t, c.restored.memory)
	c.restored.acceptsOldDisk, c.intact.mayFail = true, true
	c.restored.start()
	c.lagging.start()
	c.waitUntil(5*time.Second, "the old logs elect a leader", func() bool { return c.isServedWithout(c.intact) })
	if c.restored.findLeadership(0) != nil {
		c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, c.lagging.id))
	}
	c.runFor(time.Second)
	c.intact.start()
	c.waitUntil(5*time.Second, "the intact node stops", func() bool { return c.intact.failure != nil })
	require.ErrorContains(t, c.intact.failure, "lacks the committed log index")
}
