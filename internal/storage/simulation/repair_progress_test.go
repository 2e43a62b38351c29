package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// Only node 1 has the last row intact on its disk.
func TestCachedBlockIsNotConfirmed(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	for _, n := range c.nodes[1:] {
		require.NoError(t, n.scanEngine())
		n.corruptRow(fillerRowCount - 1)
		require.NoError(t, n.scanEngine())
	}
	c.nodes[0].corruptAndReadRow(0)
	c.runFor(10 * time.Second)
	require.Zero(t, c.nodes[0].countQuarantinedReplicas())
	c.checkRepair()
}

func TestVerificationMayOutlastInspections(t *testing.T) {
	const verificationDuration = 150 * time.Second
	c := newFilledCluster(t, 3)
	corrupt := c.nodes[0]
	c.blockSpanCopies()
	c.nodes[1].extraBackgroundDelay, c.nodes[2].extraBackgroundDelay = verificationDuration, verificationDuration
	corrupt.corruptAndReadRow(corruptRowIndex)
	c.runFor(2 * time.Second)
	require.Nil(t, corrupt.findLeadership(0), "an intact replica serves meanwhile")
	require.Same(t, corrupt, c.completeIncrement(counterCount-1), "the other range keeps its leader")
	c.waitUntil(verificationDuration+10*time.Second, "the table is patched", func() bool { return corrupt.store.GetPatchCount() > 0 })
	c.nodes[1].extraBackgroundDelay, c.nodes[2].extraBackgroundDelay = 0, 0
	c.runFor(verificationDuration)
	c.checkRepair()
}

// Node 3 finds its damage during a slow installation. Installations that overlapped could postpone the patch without end.
func TestNoInstallationStartsWhileAPatchIsDue(t *testing.T) {
	const installationDuration = 8 * time.Second
	c := newFilledCluster(t, 3)
	corrupt := c.nodes[2]
	c.completeOperation(makeCounterKey(counterCount-1), bindNode((*replica.Store).TransferLeadership, 2))
	corrupt.crash()
	for index := range 2 * truncatingWriteCount {
		c.completeIncrement(index % 2 * (counterCount - 1))
	}
	c.runFor(time.Second)
	c.filter = func(route link, class replica.MessageClass) bool {
		return class != replica.BulkClass || route.from != 1
	}
	corrupt.start()
	corrupt.extraBackgroundDelay = installationDuration
	// A node lists no replica during its installation, which follows the delayed write of each chunk.
	c.waitUntil(time.Hour, "range 2 is being installed", func() bool { return len(corrupt.store.ListRanges(keys.ClusterSpan)) == 1 })
	corrupt.extraBackgroundDelay = 0
	corrupt.corruptAndReadRow(corruptRowIndex)
	c.runFor(2 * time.Second)
	c.filter = nil
	require.False(t, c.runUntil(installationDuration/2, func() bool { return len(corrupt.store.ListRanges(keys.ClusterSpan)) == 0 }), "range 1 is being installed")
	c.waitUntil(installationDuration, "the table is patched", func() bool { return corrupt.store.GetPatchCount() > 0 })
	c.checkRepair()
}

// The other databases of the range would pay for each transfer.
func TestCorruptReplicasDoNotPassTheLeadershipAround(t *testing.T) {
	c := newFilledCluster(t, 3)
	for _, n := range c.nodes {
		n.corruptAndReadRow(corruptRowIndex)
	}
	c.runFor(5 * time.Second)
	_, expected := c.waitForLeader(makeCounterKey(0))
	c.runFor(3 * time.Minute)
	_, status := c.waitForLeader(makeCounterKey(0))
	require.Equal(t, expected.Term, status.Term)
}

// Node 1's damage covers both ranges. Node 3 confirms the first, and is removed from it before node 4 confirms the second.
func TestRemovedVoterConfirmsNoQuarantine(t *testing.T) {
	const verificationDuration = 20 * time.Second
	c := newFilledCluster(t, 4)
	corrupt := c.nodes[0]
	c.moveReplica(makeCounterKey(counterCount-1), 3, 4)
	// The restart empties the block cache.
	require.NoError(t, corrupt.engine.Flush())
	corrupt.crash()
	corrupt.start()
	corrupt.corruptTable(keys.HeaderSpace, nil)
	c.runFor(3 * time.Second)
	c.blockSpanCopies()
	c.nodes[1].extraBackgroundDelay, c.nodes[3].extraBackgroundDelay = 2*verificationDuration, verificationDuration/2
	require.Error(t, corrupt.scanEngine())
	c.runFor(3 * time.Second)
	c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, 2))
	c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 3))
	require.Zero(t, corrupt.store.GetPatchCount())
	require.False(t, c.runUntil(verificationDuration, func() bool { return corrupt.store.GetPatchCount() > 0 }), "no voter has confirmed the first range")
	c.nodes[1].extraBackgroundDelay, c.nodes[3].extraBackgroundDelay = 0, 0
	c.runFor(2 * verificationDuration)
	c.checkRepair()
}

// crashWithUnappliedChange completes a membership change of the first range that node 3 appends, and does not see committed.
func (c *counterCluster) crashWithUnappliedChange(change rangeOperation) {
	leader, status := c.waitForLeader(leftKey)
	c.filter = func(route link, _ replica.MessageClass) bool { return route.to != leader.id }
	change(leader.store, status.Descriptor, func(error) {})
	c.runFor(50 * time.Millisecond)
	c.nodes[2].crash()
	c.filter = nil
	c.waitUntil(settleTimeout, "the change is applied", func() bool {
		_, current := c.waitForLeader(leftKey)
		return current.Descriptor.Generation > status.Descriptor.Generation
	})
}

// restartBeyondRetainedLog starts node 3 when it needs a snapshot, whose installation reads a corrupt block.
func (c *counterCluster) restartBeyondRetainedLog() {
	for range truncatingWriteCount {
		c.completeIncrement(0)
	}
	c.runFor(time.Second)
	c.nodes[2].start()
	c.nodes[2].corruptTable(keys.HeaderSpace, nil)
	require.NoError(c.t, c.nodes[2].engine.Flush())
	c.nodes[2].crash()
	c.nodes[2].start()
	require.Error(c.t, c.nodes[2].scanEngine())
}

func TestUnappliedChangeOfAnotherMemberDoesNotBlockARepair(t *testing.T) {
	c := newFilledCluster(t, 4)
	c.crashWithUnappliedChange(bindNode((*replica.Store).AddLearner, 4))
	c.restartBeyondRetainedLog()
	c.checkRepair()
}

// newUnappliedDemotionCluster has voters 1, 3 and 4. Node 2 is a learner, but a voter in the descriptor of the corrupt node 3.
func newUnappliedDemotionCluster(t *testing.T) *counterCluster {
	c := newFilledCluster(t, 4)
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, 4))
	c.runFor(time.Second)
	c.crashWithUnappliedChange(bindNode((*replica.Store).RemoveReplica, 2))
	c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 2))
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 2))
	c.restartBeyondRetainedLog()
	return c
}

func TestVoterWithAnUnappliedDemotionConfirmsNoQuarantine(t *testing.T) {
	const verificationDuration = 10 * time.Second
	c := newUnappliedDemotionCluster(t)
	c.nodes[0].extraBackgroundDelay, c.nodes[3].extraBackgroundDelay = verificationDuration, verificationDuration
	require.False(t, c.runUntil(verificationDuration/2, func() bool { return c.nodes[2].store.GetPatchCount() > 0 }), "no voter has confirmed the first range")
	c.nodes[0].extraBackgroundDelay, c.nodes[3].extraBackgroundDelay = 0, 0
	c.checkRepair()
}

// Node 2 answers each query last.
func TestDemotedVoterDoesNotReplaceAUsableConfirmation(t *testing.T) {
	c := newUnappliedDemotionCluster(t)
	c.nodes[1].extraBackgroundDelay = 10 * time.Millisecond
	c.checkRepair()
}

// This is an expected failure: journal/bugs/replaced-voters-block-repair.md. Node 3 asks only nodes 1 and 2, which have left the range.
func TestOpenBugReplicaThatKnowsNoCurrentVoterIsNotRepaired(t *testing.T) {
	c := newFilledCluster(t, 5)
	c.nodes[2].crash()
	c.moveReplica(leftKey, 2, 4)
	c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, 4))
	c.moveReplica(leftKey, 1, 5)
	c.restartBeyondRetainedLog()
	c.runFor(20 * time.Second)
	_, status := c.waitForLeader(leftKey)
	require.Contains(t, status.ListLaggingNodes(), c.nodes[2].id, "the expected failure is absent")
	require.Zero(t, c.nodes[2].store.GetPatchCount())
	c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 3))
	c.nodes[2].store.ObserveDescriptor(c.listLedRanges()[0].Descriptor)
	c.checkRepair()
}
