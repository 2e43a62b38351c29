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
		c.recoverReplica(c.nodes[2], replicaRecovery{Descriptor: unsplit, RoutedDescriptors: []*kv.RangeDescriptor{lost}})
		c.nodes[2].store.ObserveDescriptor(lost)
		c.runFor(time.Second)
		status, exists := c.nodes[2].store.FindRange(lost.Span.Start)
		require.True(t, exists, "the descriptor of the first recovery has deleted the only replica")
		require.Greater(t, status.Descriptor.Generation, lost.Generation)
		c.completeIncrement(rebuiltIndex*counterCount/4 + 1)
	}
}

func TestSurvivorThatMissedAMoveIsRecoveredBesideTheFormerMember(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	c.nodes[2].crash()
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, 4))
	c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 2))
	c.runFor(time.Second)
	c.nodes[0].crash()
	c.nodes[3].crash()
	c.nodes[2].start()
	c.runFor(3 * time.Second)
	c.applyPlan(c.nodes[2], c.makePlan(c.surveyNodes(2, 3)))
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 2))
	c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, 2))
	c.completeIncrement(0)
}
