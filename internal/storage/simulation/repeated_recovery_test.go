package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// Node 4 is lost after its own recovery, and the range map still has its descriptor. For index 0, the range ID is the same.
func TestRecoverySupersedesAnEarlierOneFromANewerReplica(t *testing.T) {
	for rebuiltIndex := range 2 {
		c, unsplit, rebuilt := newUnsplitCluster(t, rebuiltIndex)
		c.recoverReplica(c.nodes[3], replicaRecovery{Descriptor: rebuilt})
		lost := c.nodes[3].store.ListRanges(keys.ClusterSpan)[0].Descriptor
		c.nodes[3].crash()
		// The recovery starts a new Raft group, which repeats the terms that node 3 has missed.
		clear(c.elections)
		c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit, RoutedDescriptors: []*kv.RangeDescriptor{lost}})
		c.nodes[2].store.ObserveDescriptor(lost)
		c.runFor(time.Second)
		status, exists := c.nodes[2].store.FindRange(lost.Span.Start)
		require.True(t, exists, "the descriptor of the first recovery has deleted the only replica")
		require.Greater(t, status.Descriptor.Generation, lost.Generation)
		counterIndex := rebuiltIndex*counterCount/4 + 1
		c.completeIncrement(counterIndex)
		// Node 4 returns with the first recovery's replica, whose terms must not make its log count as that of the new group.
		c.nodes[3].start()
		c.nodes[3].store.ObserveDescriptor(status.Descriptor)
		c.completeOperation(lost.Span.Start, bindNode((*replica.Store).AddLearner, 4))
		c.completeIncrement(counterIndex)
		c.waitUntil(5*time.Second, "node 4 has the counter of the second recovery", func() bool {
			return c.nodes[3].readCounter(counterIndex) == c.nodes[2].readCounter(counterIndex)
		})
		c.checkConvergence()
	}
}

func TestStaleReplicaOfARangeWithAMajorityIsNotRecovered(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.nodes[2].crash()
	c.completeIncrement(0)
	c.nodes[0].crash()
	c.nodes[2].start()
	require.Empty(t, c.makePlan(c.surveyNodes(2, 3)).Steps)
	require.NotEmpty(t, c.makePlan(c.surveyNodes(3)).Steps)
}

func TestSurvivorThatMissedAMoveIsRecoveredBesideTheFormerMember(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	c.nodes[2].crash()
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, 4))
	c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 2))
	c.runFor(time.Second)
	require.Empty(t, c.makePlan(c.surveyNodes(1, 2, 4)).Steps, "a range that reaches a majority is not recovered")
	c.nodes[0].crash()
	c.nodes[3].crash()
	c.nodes[2].start()
	c.runFor(3 * time.Second)
	c.applyPlan(c.nodes[2], c.makePlan(c.surveyNodes(2, 3)))
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 2))
	c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, 2))
	c.completeIncrement(0)
}
