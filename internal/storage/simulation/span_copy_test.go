package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// newCheckpointCluster has lost nodes 1, 2 and 5. The only copy of the filler rows is a checkpoint on node 3, whose engine shares their table.
func newCheckpointCluster(t *testing.T, isCorrupt bool) *counterCluster {
	c := newFilledCluster(t, 5)
	survivor := c.nodes[2]
	if isCorrupt {
		survivor.corruptRow(corruptRowIndex)
	}
	survivor.crash()
	c.completeOperation(makeCounterKey(0), c.splitAt(makeCounterKey(0)))
	c.moveReplica(keys.ClusterSpan.Start, 2, 4)
	// lacksMajority needs a running node with the right side's descriptor.
	c.completeOperation(makeCounterKey(0), bindNode((*replica.Store).AddLearner, 5))
	c.runFor(time.Second)
	c.nodes[0].crash()
	c.nodes[1].crash()
	survivor.start()
	c.waitUntil(settleTimeout, "node 3 has a checkpoint", func() bool {
		checkpoints, err := survivor.store.ListCheckpoints()
		return err == nil && len(checkpoints) == 1
	})
	c.runFor(time.Second)
	c.nodes[4].crash()
	require.Equal(t, isCorrupt, engine.IsDiskFailure(survivor.engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	c.runFor(5 * time.Second)
	return c
}

func TestForcedRecoveryReadsAnIntactCheckpoint(t *testing.T) {
	c := newCheckpointCluster(t, false)
	c.applyPlan(c.nodes[2], c.makePlan(c.surveyNodes(3, 4)))
	require.NoError(t, c.completeIncrement(0).readRow(corruptRowIndex))
}

func TestForcedRecoveryRefusesAPatchedCheckpoint(t *testing.T) {
	c := newCheckpointCluster(t, true)
	survivor := c.nodes[2]
	require.EqualValues(t, 1, survivor.store.GetPatchCount())
	survivor.crash()
	survivor.start()
	c.runFor(3 * time.Second)
	plan, err := recovery.MakePlan(c.surveyNodes(3, 4))
	if err == nil {
		c.applyPlan(survivor, plan)
		require.NoError(t, c.completeIncrement(0).readRow(corruptRowIndex))
	}
	require.ErrorContains(t, err, "no replica of key")
}

// newLaggingVoterCluster has applied writeCount increments while node 3 was down. That node is still down.
func newLaggingVoterCluster(t *testing.T, writeCount int) *counterCluster {
	c := newFilledCluster(t, 3)
	c.nodes[2].crash()
	for range writeCount {
		c.completeIncrement(0)
	}
	c.runFor(time.Second)
	return c
}

// truncatingWriteCount increments exceed the retained segments of smallLogSegmentBytes.
const truncatingWriteCount = 1500

func TestVoterWithinTheRetainedLogRepairsTwoReplicas(t *testing.T) {
	c := newLaggingVoterCluster(t, 10)
	c.nodes[0].corruptAndReadRow(corruptRowIndex)
	c.nodes[1].corruptAndReadRow(corruptRowIndex)
	c.nodes[2].start()
	c.checkRepair()
}

// isBlockedByLaggingVoters reports the state of journal/bugs/lagging-replica-cannot-repair.md: voter 1 cannot read corruptRowIndex,
// voter 2 cannot read secondRowIndex, neither is quarantined, and all other replicas lag.
func (c *counterCluster) isBlockedByLaggingVoters(secondRowIndex int) bool {
	_, status := c.waitForLeader(makeCounterKey(0))
	laggingNodeIDs := status.ListLaggingNodes()
	for nodeIndex, rowIndex := range []int{corruptRowIndex, secondRowIndex} {
		n := c.nodes[nodeIndex]
		if !engine.IsDiskFailure(n.readRow(rowIndex)) || n.countQuarantinedReplicas() > 0 || slices.Contains(laggingNodeIDs, n.id) {
			return false
		}
	}
	return len(laggingNodeIDs) > 0 && !slices.ContainsFunc(status.Descriptor.Replicas, func(member kv.ReplicaDescriptor) bool {
		return member.NodeID > 2 && !slices.Contains(laggingNodeIDs, member.NodeID)
	})
}

// hasUnrepairableRange reports any form of that bug. In one range, nodes 1 and 2 have the log, and
// its other replicas, of which one is a voter, are beyond the retained log. One of the two has damaged keys that the other lacks, and the other
// is quarantined or has the same problem.
func (c *counterCluster) hasUnrepairableRange() bool {
	first, second := c.nodes[0], c.nodes[1]
	return slices.ContainsFunc(c.listLedRanges(), func(status replica.RangeStatus) bool {
		hasThirdVoter := slices.ContainsFunc(status.Descriptor.Replicas, func(member kv.ReplicaDescriptor) bool { return member.NodeID > 2 && !member.IsLearner })
		if !hasThirdVoter || status.LeaderNodeID > 2 || slices.ContainsFunc(status.Followers, func(follower replica.FollowerStatus) bool {
			return follower.NeedsSnapshot != (follower.NodeID > 2)
		}) {
			return false
		}
		firstStatus, hasFirst := first.store.GetRange(status.Descriptor.RangeID)
		secondStatus, hasSecond := second.store.GetRange(status.Descriptor.RangeID)
		span := keys.DataSpace.MakeSpan(status.Descriptor.Span)
		return hasFirst && hasSecond && (!firstStatus.IsQuarantined || !secondStatus.IsQuarantined) &&
			(firstStatus.IsQuarantined || second.lacksDamagedKeys(first, span)) && (secondStatus.IsQuarantined || first.lacksDamagedKeys(second, span))
	})
}

// restoreOneCopy removes the premise of hasUnrepairableRange, so that any other cause of a failed repair remains.
func (c *counterCluster) restoreOneCopy() {
	restored := c.nodes[0]
	if restored.countQuarantinedReplicas() > 0 {
		restored = c.nodes[1]
	}
	restored.revertBitFlips()
	restored.crash()
	restored.start()
}

// lacksDamagedKeys reports whether n cannot read, or has lost a filler row of, the keys within bounds that are damaged on peer.
func (n *node) lacksDamagedKeys(peer *node, bounds keys.Span) bool {
	damages, err := peer.engine.LocateDamage()
	require.NoError(n.cluster.t, err)
	for _, damage := range damages {
		if slices.ContainsFunc(damage.Spans, func(span keys.Span) bool { return span.Overlaps(bounds) && n.lacksKeys(span.Intersect(bounds)) }) {
			return true
		}
	}
	return false
}

func (n *node) lacksKeys(stored keys.Span) bool {
	for index := range fillerRowCount {
		if key, _ := makeFillerRow(index); stored.Contains(key) && n.readRow(index) != nil {
			return true
		}
	}
	return n.scanKeys(&pebble.IterOptions{LowerBound: stored.Start, UpperBound: stored.End}) != nil
}

// This is an expected failure. A fix replaces its assertions with checkRepair.
func TestOpenBugVoterBeyondTheRetainedLogRepairsNoReplica(t *testing.T) {
	for name, secondRowIndex := range map[string]int{"same block": corruptRowIndex, "adjacent block": corruptRowIndex + 10} {
		t.Run(name, func(t *testing.T) {
			c := newLaggingVoterCluster(t, truncatingWriteCount)
			c.nodes[0].corruptAndReadRow(corruptRowIndex)
			c.nodes[1].corruptAndReadRow(secondRowIndex)
			c.nodes[2].start()
			c.runFor(20 * time.Second)
			require.True(t, c.isBlockedByLaggingVoters(secondRowIndex) && c.hasUnrepairableRange(), "the expected failure is absent\n%s", c.describeRanges())
			require.NoError(t, c.nodes[2].readRow(corruptRowIndex))
			require.NoError(t, c.completeIncrement(0).readRow(0))
			c.restoreOneCopy()
			c.checkRepair()
		})
	}
}

// This is an expected failure like the one above. Node 1 has confirmed node 2's quarantine before its own corruption.
func TestOpenBugVoterBeyondTheRetainedLogRepairsNoQuarantine(t *testing.T) {
	c := newLaggingVoterCluster(t, truncatingWriteCount)
	c.blockSnapshots()
	c.nodes[1].corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(c.nodes[1])
	c.nodes[0].restartWithCorruptRow(corruptRowIndex)
	c.filter = nil
	c.nodes[2].start()
	c.runFor(20 * time.Second)
	require.True(t, c.hasUnrepairableRange(), "the expected failure is absent\n%s", c.describeRanges())
	require.NoError(t, c.nodes[2].readRow(corruptRowIndex))
	c.restoreOneCopy()
	c.checkRepair()
}

func TestVoterWithinTheRetainedLogIsNoExpectedFailure(t *testing.T) {
	c := newLaggingVoterCluster(t, 10)
	c.nodes[0].corruptAndReadRow(corruptRowIndex)
	c.nodes[1].corruptAndReadRow(corruptRowIndex)
	c.runFor(5 * time.Second)
	require.False(t, c.hasUnrepairableRange())
}

// Nodes 1 and 2 are corrupt in different blocks. Node 3 answers each query last, with a copy that no log can update.
func TestOutdatedSpanCopyDoesNotReplaceAUsableOne(t *testing.T) {
	c := newLaggingVoterCluster(t, truncatingWriteCount)
	lagging := c.nodes[2]
	c.nodes[0].corruptAndReadRow(corruptRowIndex)
	c.nodes[1].corruptAndReadRow(fillerRowCount - 1)
	lagging.start()
	lagging.extraBackgroundDelay = 10 * time.Millisecond
	c.checkRepair()
}

// No replica is intact. The bulk write that precedes the patch takes node 1 more than maxReplayedBytes beyond its copy.
func TestBulkWriteThatOutdatesASpanCopyCausesNoQuarantine(t *testing.T) {
	c := newFilledCluster(t, 3)
	corrupt, messageCount := c.nodes[0], c.messageCounts[replica.BulkClass]
	c.nodes[1].corruptRow(0)
	c.nodes[2].corruptRow(0)
	corrupt.corruptAndReadRow(corruptRowIndex)
	c.waitUntil(time.Second, "a copy is sent", func() bool { return c.messageCounts[replica.BulkClass] > messageCount })
	corrupt.extraBackgroundDelay = 150 * time.Millisecond
	value := make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	key, _ := makeFillerRow(fillerRowCount)
	c.commitBatch(func(batch *pebble.Batch) error { return batch.Set(key, value, nil) })
	require.Zero(t, corrupt.countQuarantinedReplicas())
	corrupt.extraBackgroundDelay = 0
	for _, n := range c.nodes {
		c.waitUntil(settleTimeout, "row 0 is readable", func() bool {
			c.runFor(time.Second)
			return n.readRow(0) == nil
		})
	}
	c.checkRepair()
}
