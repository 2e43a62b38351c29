package simulation

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// newUnsplitCluster has split range 1 into quarters while node 3 was down. Node 4 has replaced it in the quarter with rebuiltIndex,
// and nodes 1 and 2 are lost. Only that quarter has later writes.
func newUnsplitCluster(t *testing.T, rebuiltIndex int) (c *counterCluster, unsplit, rebuilt *kv.RangeDescriptor) {
	c = newQuiescentCluster(t, 4, 1)
	status, _ := c.nodes[2].store.GetRange(1)
	c.nodes[2].crash()
	for quarter := 3; quarter > 0; quarter-- {
		key := makeCounterKey(quarter * counterCount / 4)
		c.completeOperation(key, c.splitAt(key))
	}
	index := rebuiltIndex * counterCount / 4
	c.completeOperation(makeCounterKey(index), bindNode((*replica.Store).AddLearner, 4))
	c.completeOperation(makeCounterKey(index), bindNode((*replica.Store).PromoteLearner, 4))
	c.completeIncrement(index)
	c.runFor(time.Second)
	c.nodes[0].crash()
	c.nodes[1].crash()
	c.nodes[2].start()
	c.runFor(3 * time.Second)
	return c, status.Descriptor, c.nodes[3].store.ListRanges(keys.ClusterSpan)[0].Descriptor
}

func TestRecoveryOfAnUnsplitReplicaSparesNewerSurvivors(t *testing.T) {
	for rebuiltIndex, expectedSpanCount := range []int{1, 2, 2, 1} {
		c, unsplit, rebuilt := newUnsplitCluster(t, rebuiltIndex)
		spans := c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit, OtherDescriptors: []*kv.RangeDescriptor{rebuilt}})
		require.Len(t, spans, expectedSpanCount)
		c.nodes[2].crash()
		c.nodes[2].start()
		var databaseCount, sizeBytes int64
		for _, status := range c.nodes[2].store.ListRanges(keys.ClusterSpan) {
			c.nodes[3].store.ObserveDescriptor(status.Descriptor)
			databaseCount, sizeBytes = databaseCount+status.DatabaseCount, sizeBytes+status.SizeBytes
		}
		// Each counter had one write before the splits, but the first had two.
		require.EqualValues(t, counterCount*3/4, databaseCount)
		require.EqualValues(t, counterCount*3/4+min(rebuiltIndex, 1), sizeBytes)
		c.runFor(3 * time.Second)
		c.recoverReplica(c.nodes[3], replicaRecovery{Descriptor: rebuilt})
		c.runFor(time.Second)
		// The lost nodes return in turn, and two recovered ranges get a second replica.
		for _, lost := range c.nodes[:2] {
			lost.start()
			for _, status := range c.listLedRanges() {
				lost.store.ObserveDescriptor(status.Descriptor)
			}
			c.runFor(time.Second)
		}
		c.completeOperation(rebuilt.Span.Start, bindNode((*replica.Store).AddLearner, 3))
		c.completeOperation(spans[0].Start, bindNode((*replica.Store).AddLearner, 4))
		for index := range counterCount {
			c.completeIncrement(index)
		}
		c.checkConvergence()
		for index := range counterCount {
			for _, n := range c.nodes {
				c.checkCounter(n, index)
			}
		}
	}
}

// lacksMajority uses the newest descriptors of the running nodes, as a node's routes do.
func (c *cluster) lacksMajority(span keys.Span, obsoleteGeneration uint64) bool {
	var descriptors []*kv.RangeDescriptor
	for _, n := range c.listRunningNodes() {
		for _, status := range n.store.ListRanges(span) {
			descriptors = append(descriptors, status.Descriptor)
		}
	}
	slices.SortStableFunc(descriptors, func(a, b *kv.RangeDescriptor) int { return cmp.Compare(b.Generation, a.Generation) })
	var newerSpans []keys.Span
	for _, descriptor := range descriptors {
		isCurrent := len(span.Intersect(descriptor.Span).Subtract(newerSpans)) > 0
		isRunning := func(nodeID kv.NodeID) bool { return c.findNode(nodeID).isRunning() }
		if isCurrent && (descriptor.Generation <= obsoleteGeneration || !replica.HasQuorum(descriptor, isRunning)) {
			return true
		}
		newerSpans = append(newerSpans, descriptor.Span)
	}
	return false
}

// newRemovedReplicaCluster has split range 1 while node 3 was down, and moved the left side to nodes 4 and 5. Nodes 1 and 2 are down,
// and node 3 has learned of its removal.
func newRemovedReplicaCluster(t *testing.T, prepare func(*counterCluster)) (c *counterCluster, left *kv.RangeDescriptor) {
	c = newQuiescentCluster(t, 5, 1)
	c.nodes[2].crash()
	c.completeOperation(rightKey, c.splitAt(rightKey))
	for _, move := range [][2]kv.NodeID{{3, 4}, {2, 5}} {
		c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, move[1]))
		c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, move[1]))
		c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, move[0]))
	}
	prepare(c)
	c.runFor(time.Second)
	c.nodes[0].crash()
	c.nodes[1].crash()
	c.nodes[2].start()
	c.runFor(3 * time.Second)
	_, status := c.waitForLeader(leftKey)
	c.nodes[2].store.ObserveDescriptor(status.Descriptor)
	c.runFor(time.Second)
	return c, status.Descriptor
}

func TestRemovedReplicaKeepsTheOnlyCopyOfARightSide(t *testing.T) {
	middleKey := makeCounterKey(counterCount / 4)
	c, left := newRemovedReplicaCluster(t, func(c *counterCluster) { c.completeOperation(leftKey, c.splitAt(middleKey)) })
	for _, key := range [][]byte{leftKey, middleKey} {
		c.completeOperation(key, bindNode((*replica.Store).AddLearner, 3))
	}
	_, middle := c.waitForLeader(middleKey)
	c.runFor(3 * time.Second)
	unsplit, exists := c.nodes[2].store.FindRange(rightKey)
	require.True(t, exists)
	require.True(t, unsplit.IsRetained)
	c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit.Descriptor, OtherDescriptors: []*kv.RangeDescriptor{left, middle.Descriptor}})
	require.EqualValues(t, 2, c.completeIncrement(counterCount-1).readCounter(counterCount-1))
	c.waitUntil(5*time.Second, "the learner has the left side", func() bool { return c.nodes[2].readCounter(0) > 0 })
}

func TestRetainedReplicaIsRemovedOnceItsRightSideServes(t *testing.T) {
	c, _ := newRemovedReplicaCluster(t, func(*counterCluster) {})
	c.removeFaults()
	c.checkCounters()
}

// The last quarter stays without a majority, and the third needs node 3 for its own.
func TestRetainedReplicaYieldsToARangeThatNeedsItsNode(t *testing.T) {
	c, _ := newRemovedReplicaCluster(t, func(c *counterCluster) {
		c.completeOperation(rightKey, c.splitAt(makeCounterKey(counterCount*3/4)))
		c.completeOperation(rightKey, bindNode((*replica.Store).AddLearner, 4))
		c.completeOperation(rightKey, bindNode((*replica.Store).PromoteLearner, 4))
		c.completeOperation(rightKey, bindNode((*replica.Store).RemoveReplica, 2))
	})
	c.completeIncrement(counterCount / 2)
}

func TestRecoveredRangeHoldsWholeDatabasesOrPartOfOne(t *testing.T) {
	c, unsplit, _ := newUnsplitCluster(t, 1)
	database := keys.MakePrefixSpan(keys.MakeDatabasePrefix([]byte("key"), "app"))
	inner := keys.MakePrefixSpan(keys.AppendIncarnation(database.Start[:len(database.Start):len(database.Start)], 7))
	spans := c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit, OtherDescriptors: []*kv.RangeDescriptor{
		{RangeID: 8, Generation: unsplit.Generation + 1, Span: inner},
		{RangeID: 9, Generation: unsplit.Generation - 1, Span: keys.ClusterSpan},
	}})
	require.Equal(t, []keys.Span{
		{Start: keys.ClusterSpan.Start, End: database.Start}, {Start: database.Start, End: inner.Start},
		{Start: inner.End, End: database.End}, {Start: database.End, End: keys.ClusterSpan.End},
	}, spans)
}

// The left side has added a learner on node 3, whose first message arrives before any descriptor.
func TestMessageToALearnerKeepsTheOnlyCopyOfARightSide(t *testing.T) {
	c, left := newRemovedReplicaCluster(t, func(*counterCluster) {})
	c.nodes[2].crash()
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 3))
	c.nodes[2].start()
	c.runFor(3 * time.Second)
	unsplit, exists := c.nodes[2].store.FindRange(rightKey)
	require.True(t, exists)
	c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit.Descriptor, OtherDescriptors: []*kv.RangeDescriptor{left}})
	require.EqualValues(t, 2, c.completeIncrement(counterCount-1).readCounter(counterCount-1))
	c.waitUntil(5*time.Second, "the learner has the left side", func() bool { return c.nodes[2].readCounter(0) > 0 })
}

// Nodes 1 and 2 still have the left side. The right side has moved to nodes 4 and 5, which are lost.
func TestRunningFormerMembersKeepTheOnlyCopyOfARightSide(t *testing.T) {
	for _, addsLearner := range []bool{false, true} {
		c := newQuiescentCluster(t, 5, 1)
		c.nodes[2].crash()
		c.completeOperation(rightKey, c.splitAt(rightKey))
		for _, key := range [][]byte{leftKey, rightKey} {
			c.completeOperation(key, bindNode((*replica.Store).RemoveReplica, 3))
		}
		for _, move := range [][2]kv.NodeID{{2, 4}, {1, 5}} {
			c.completeOperation(rightKey, bindNode((*replica.Store).AddLearner, move[1]))
			c.completeOperation(rightKey, bindNode((*replica.Store).PromoteLearner, move[1]))
			c.completeOperation(rightKey, bindNode((*replica.Store).TransferLeadership, move[1]))
			c.completeOperation(rightKey, bindNode((*replica.Store).RemoveReplica, move[0]))
		}
		c.runFor(3 * time.Second)
		c.nodes[3].crash()
		c.nodes[4].crash()
		if addsLearner {
			c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 3))
		}
		c.nodes[2].start()
		c.runFor(5 * time.Second)
		unsplit, exists := c.nodes[2].store.FindRange(rightKey)
		require.True(t, exists, "addsLearner is %v", addsLearner)
		_, left := c.waitForLeader(leftKey)
		c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit.Descriptor, OtherDescriptors: []*kv.RangeDescriptor{left.Descriptor}})
		require.EqualValues(t, 2, c.completeIncrement(counterCount-1).readCounter(counterCount-1))
		c.completeIncrement(0)
	}
}

// Range 1 has moved to nodes 4 and 5, which are lost. Node 3 learns of its removal from the range map.
func TestRoutedDescriptorKeepsTheOnlyCopyOfItsRange(t *testing.T) {
	for name, isSplit := range map[string]bool{"left side": true, "unsplit range": false} {
		t.Run(name, func(t *testing.T) {
			c := newQuiescentCluster(t, 5, 1)
			expectedCount := c.nodes[2].readCounter(0) + 1
			c.nodes[2].crash()
			var recovery replicaRecovery
			if isSplit {
				c.completeOperation(rightKey, c.splitAt(rightKey))
				c.completeOperation(rightKey, bindNode((*replica.Store).RemoveReplica, 3))
				_, right := c.waitForLeader(rightKey)
				recovery.OtherDescriptors = []*kv.RangeDescriptor{right.Descriptor}
			}
			c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 3))
			for _, move := range [][2]kv.NodeID{{2, 4}, {1, 5}} {
				c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, move[1]))
				c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, move[1]))
				c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, move[1]))
				c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, move[0]))
			}
			c.runFor(3 * time.Second)
			_, lost := c.waitForLeader(leftKey)
			c.nodes[3].crash()
			c.nodes[4].crash()
			c.nodes[2].start()
			c.runFor(3 * time.Second)
			c.nodes[2].store.ObserveDescriptor(lost.Descriptor)
			c.runFor(time.Second)
			retained, exists := c.nodes[2].store.FindRange(leftKey)
			require.True(t, exists)
			recovery.Descriptor, recovery.RoutedDescriptors = retained.Descriptor, []*kv.RangeDescriptor{lost.Descriptor}
			// The recovery starts a new Raft group, which repeats the terms that node 3 has missed.
			clear(c.elections)
			c.recoverReplica(c.nodes[2], recovery)
			require.Equal(t, expectedCount, c.completeIncrement(0).readCounter(0))
			c.completeIncrement(counterCount - 1)
		})
	}
}
