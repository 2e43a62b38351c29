package placement

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
)

var machineCount = flag.Int("machines", 40, "number of machines, with three nodes each, in TestManyNodesFormAndRepair")

// describeBalance returns the extremes over the live nodes, and the most nodes that one shares a range with.
func (m *model) describeBalance() (minReplicaCount, maxReplicaCount, maxPeerCount int) {
	peers := map[kv.NodeID]map[kv.NodeID]bool{}
	for _, led := range m.ranges {
		for _, replica := range led.descriptor.Replicas {
			if peers[replica.NodeID] == nil {
				peers[replica.NodeID] = map[kv.NodeID]bool{}
			}
			for _, other := range removeNode(listVoters(led.descriptor), replica.NodeID) {
				peers[replica.NodeID][other] = true
			}
		}
	}
	minReplicaCount = len(m.ranges)
	for nodeID, load := range m.computeLoads() {
		if m.members[nodeID-1].IsLive {
			minReplicaCount, maxReplicaCount = min(minReplicaCount, load.ReplicaCount), max(maxReplicaCount, load.ReplicaCount)
			maxPeerCount = max(maxPeerCount, len(peers[nodeID]))
		}
	}
	return minReplicaCount, maxReplicaCount, maxPeerCount
}

// waitForBalance runs until the ranges have split, no dead node has a replica, and the counts differ by at most 4.
func (m *model) waitForBalance(event string) {
	startTime, actionCount := m.now, 0
	for {
		actionCount += m.run(5 * time.Second)
		minReplicaCount, maxReplicaCount, maxPeerCount := m.describeBalance()
		isDone := len(m.ranges) > m.config.RangesPerNode*len(m.members) && maxReplicaCount-minReplicaCount <= 4
		for nodeID, load := range m.computeLoads() {
			isDone = isDone && (m.members[nodeID-1].IsLive || load.ReplicaCount == 0)
		}
		if isDone {
			m.t.Logf("%s: %d nodes, %d ranges, %v, %.1f actions per node, %d to %d replicas, up to %d peers", event, len(m.members),
				len(m.ranges), m.now-startTime, float64(actionCount)/float64(len(m.members)), minReplicaCount, maxReplicaCount, maxPeerCount)
			return
		}
		require.Less(m.t, m.now-startTime, 5*time.Minute, "%s: %d to %d replicas", event, minReplicaCount, maxReplicaCount)
	}
}

func TestManyNodesFormAndRepair(t *testing.T) {
	const nodesPerMachine = 3
	m := newModel(t, Config{DeadNodeTimeout: time.Second})
	for index := range nodesPerMachine * *machineCount {
		m.addNode(fmt.Sprint(index / nodesPerMachine))
	}
	m.waitForBalance("forming")
	m.requireReplicas(3, 3)
	for nodeID := range kv.NodeID(nodesPerMachine) {
		m.stopNode(1 + nodeID)
	}
	m.waitForBalance("loss of the first machine")
	m.requireReplicas(3, 3)
}
