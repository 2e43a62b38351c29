package steering

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runModels runs test with connections that stay, as behind a name server, and with sessions that mostly move, as behind a gateway.
func runModels(t *testing.T, nodeCounts []int, test func(t *testing.T, m *model)) {
	for _, nodeCount := range nodeCounts {
		for _, movableShare := range []float64{0, 0.95} {
			t.Run(fmt.Sprintf("%d nodes, movable share %v", nodeCount, movableShare), func(t *testing.T) {
				t.Parallel()
				test(t, startModel(modelConfig{nodeCount: nodeCount, movableShare: movableShare, sessionLifetime: 30 * time.Minute}))
			})
		}
	}
}

func TestViralDatabasesAndSlowNodeSpareFirstQueries(t *testing.T) {
	runModels(t, []int{40, 300}, func(t *testing.T, m *model) {
		quiet := m.runSeconds(5)
		maxLatency := 1.25 * quiet.firstQueries.findP99()
		require.Less(t, quiet.maxUtilization, 0.65)
		// The other databases are the few dozen of each 40 nodes that need several.
		require.Greater(t, quiet.localRate/quiet.totalRate, 0.45)
		require.Greater(t, quiet.sameZoneRate/quiet.totalRate, 0.5)

		// This ramp is six times as steep as the real test's, and the pools open before the load.
		ramp := m.rampVirals(10, true)
		peak := m.runSeconds(10)
		require.Less(t, ramp.neighborFirstQueries.findP99(), maxLatency)
		require.Less(t, peak.neighborFirstQueries.findP99(), maxLatency)
		require.Less(t, peak.viralNeighborRate/peak.viralRate, 0.15)
		require.Less(t, peak.viralQueries.findP99(), 2*quiet.mixQueries.findP99())

		// At 40 nodes, one is enough to set the p99.
		for index := 0; index < m.nodeCount; index += 40 {
			m.nodes[index].stealShare = 0.5
		}
		m.runSeconds(3)
		slowed := m.runSeconds(7)
		require.Less(t, slowed.firstQueries.findP99(), 1.25*peak.firstQueries.findP99())
		if m.movableShare > 0 {
			require.Less(t, slowed.mixQueries.findP99(), 1.25*peak.mixQueries.findP99())
		}
	})
}

func TestModelShowsFailuresOfStaticMap(t *testing.T) {
	m := startModel(modelConfig{nodeCount: 40, policy: staticMapPolicy})
	m.rampVirals(10, true)
	peak := m.runSeconds(5)
	require.Greater(t, peak.neighborFirstQueries.findP99(), 1000.0)
	require.Greater(t, peak.viralNeighborRate/peak.viralRate, 0.99)
}

func TestWeightOfOverloadedNodeSettles(t *testing.T) {
	m := startModel(modelConfig{nodeCount: 40, movableShare: 1})
	// Like an older machine, it is healthy with less load.
	node := m.nodes[m.findTypicalNode()]
	node.extraCost = 1.5
	m.runSeconds(30)
	minWeight, maxWeight := 1.0, 0.0
	for range 60 {
		m.runSeconds(1)
		weight := node.reports[len(node.reports)-1].Weight
		minWeight, maxWeight = min(minWeight, weight), max(maxWeight, weight)
		require.Less(t, node.utilization, 0.75)
	}
	require.Greater(t, minWeight, 0.3)
	require.Less(t, maxWeight-minWeight, 0.3)

	node.extraCost = 0
	m.runSeconds(20)
	require.Greater(t, node.reports[len(node.reports)-1].Weight, 0.9)
}

func TestHighLoadOfAllNodesDoesNotOscillate(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy   policy
		isStable bool
	}{
		"shipped":               {policy{}, true},
		"weight without memory": {policy{regulate: regulateWithoutMemory}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startModel(modelConfig{nodeCount: 40, policy: testCase.policy, movableShare: 1, mixFactor: 2.15})
			m.runSeconds(20)
			loaded := m.runSeconds(20)
			require.Greater(t, m.baseline.Utilization, 0.75)
			// An oscillating policy exceeds each limit.
			movePercent, p99, localShare := m.getMovePercent(loaded, 20), loaded.firstQueries.findP99(), loaded.localRate/loaded.totalRate
			require.Equal(t, testCase.isStable, movePercent < 200, "moves per minute: %.0f%%", movePercent)
			require.Equal(t, testCase.isStable, p99 < 150, "p99: %.0f ms", p99)
			require.Equal(t, testCase.isStable, localShare > 0.45, "local share: %.2f", localShare)
		})
	}
}

func TestRestartedNodeIsDrainedAndWarmedUp(t *testing.T) {
	runModels(t, []int{40}, func(t *testing.T, m *model) {
		nodeIndex := m.findTypicalNode()
		sessionCount, quiet := m.countSessions(nodeIndex), m.runSeconds(5)
		m.nodes[nodeIndex].isDraining = true
		m.runSeconds(3)
		require.InDelta(t, 1-m.movableShare, float64(m.countSessions(nodeIndex))/float64(sessionCount), 0.1)
		for index := range m.routers {
			require.Zero(t, m.routers[index].view.weights[nodeIndex])
		}
		m.nodes[nodeIndex].isDown = true
		require.Zero(t, m.runSeconds(2).failedCount)

		m.restartNode(nodeIndex)
		cold := m.runSeconds(5)
		require.Less(t, m.countSessions(nodeIndex), sessionCount/3)
		require.Less(t, cold.firstQueries.findP99(), 1.1*quiet.firstQueries.findP99())
		m.runSeconds(20)
		require.Greater(t, m.routers[0].view.weights[nodeIndex], 0.9)
		require.GreaterOrEqual(t, float64(m.countSessions(nodeIndex)), 0.6*m.movableShare*float64(sessionCount))
	})
}

func TestLostZoneIsSharedByTheOthers(t *testing.T) {
	runModels(t, []int{40, 300}, func(t *testing.T, m *model) {
		quiet := m.runSeconds(2)
		for nodeIndex, node := range m.topology.ListNodes() {
			m.nodes[nodeIndex].isDown = node.Zone == "zone1"
		}
		m.runSeconds(2)
		after := m.runSeconds(5)
		require.Zero(t, after.failedCount)
		require.Less(t, after.maxUtilization, 0.75)
		require.Less(t, after.firstQueries.findP99(), 1.25*quiet.firstQueries.findP99())
	})
}
