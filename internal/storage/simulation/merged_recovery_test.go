package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// Node 3 has missed a merge, which nodes 1 and 2 have applied. The merged range has moved to node 4, which is lost.
func TestRecoveredRightSideOfAMergeAcceptsNewReplicas(t *testing.T) {
	for name, isRouted := range map[string]bool{"descriptor in the request": true, "descriptor observed earlier": false} {
		t.Run(name, func(t *testing.T) {
			c := newQuiescentCluster(t, 4, 1)
			c.completeOperation(rightKey, c.splitAt(rightKey))
			c.runFor(time.Second)
			survivor := c.nodes[2]
			left, _ := survivor.store.FindRange(leftKey)
			right, _ := survivor.store.FindRange(rightKey)
			survivor.crash()
			for _, key := range [][]byte{leftKey, rightKey} {
				c.completeOperation(key, bindNode((*replica.Store).RemoveReplica, 3))
			}
			c.completeOperation(leftKey, c.mergeRight)
			c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
			c.completeOperation(leftKey, bindNode((*replica.Store).PromoteLearner, 4))
			c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, 4))
			for _, nodeID := range []kv.NodeID{1, 2} {
				c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, nodeID))
			}
			c.runFor(3 * time.Second)
			_, merged := c.waitForLeader(leftKey)
			c.nodes[3].crash()
			survivor.start()
			c.runFor(3 * time.Second)
			survey := c.surveyNodes(1, 2, 3)
			if isRouted {
				survey.Routes = []*kv.RangeDescriptor{merged.Descriptor}
			} else {
				survivor.store.ObserveDescriptor(merged.Descriptor)
			}
			// The recovery starts a new Raft group, which repeats the terms that node 3 has missed.
			clear(c.elections)
			c.applyPlan(survivor, c.makePlan(survey))
			survivor.crash()
			survivor.start()
			for _, key := range [][]byte{leftKey, rightKey} {
				for _, nodeID := range []kv.NodeID{1, 2} {
					c.completeOperation(key, bindNode((*replica.Store).AddLearner, nodeID))
					c.completeOperation(key, bindNode((*replica.Store).PromoteLearner, nodeID))
				}
			}
			_, recovered := c.waitForLeader(rightKey)
			require.EqualValues(t, counterCount/2, recovered.SizeBytes)
			require.Equal(t, right.DatabaseCount, recovered.DatabaseCount)
			_, recovered = c.waitForLeader(leftKey)
			require.Equal(t, left.Descriptor.RangeID, recovered.Descriptor.RangeID)
			require.EqualValues(t, 2, c.completeIncrement(counterCount-1).readCounter(counterCount-1))
		})
	}
}
