package placement

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

var machineCount = flag.Int("machines", 40, "number of machines, with three nodes each, in TestManyNodesFormAndRepair")

// balance describes the live nodes.
type balance struct {
	minReplicaCount, maxReplicaCount, maxPeerCount, totalReplicaCount int
	// sharingProbability is the chance that two random failure domains hold a majority of some range of databases.
	sharingProbability float64
}

func (m *model) measureBalance() balance {
	peers, domains, domainPairs := map[kv.NodeID]map[kv.NodeID]bool{}, map[string]bool{}, map[[2]string]bool{}
	for _, led := range m.ranges[1:] {
		for _, replica := range led.descriptor.Replicas {
			if peers[replica.NodeID] == nil {
				peers[replica.NodeID] = map[kv.NodeID]bool{}
			}
			for _, other := range removeNode(listVoters(led.descriptor), replica.NodeID) {
				peers[replica.NodeID][other] = true
				domainPairs[[2]string{m.members[replica.NodeID-1].FailureDomain, m.members[other-1].FailureDomain}] = true
			}
		}
	}
	result := balance{minReplicaCount: len(m.ranges)}
	for nodeID, load := range m.computeLoads() {
		if member := m.members[nodeID-1]; member.IsLive {
			result.minReplicaCount, result.maxReplicaCount = min(result.minReplicaCount, load.ReplicaCount), max(result.maxReplicaCount, load.ReplicaCount)
			result.maxPeerCount, result.totalReplicaCount = max(result.maxPeerCount, len(peers[nodeID])), result.totalReplicaCount+load.ReplicaCount
			domains[member.FailureDomain] = true
		}
	}
	result.sharingProbability = float64(len(domainPairs)) / float64(len(domains)*(len(domains)-1))
	return result
}

// requireGrouped waits until placement is quiet, checks that every range is within one group and that the nodes are
// balanced, and returns the number of replicas that were added since the last call, per replica.
func (m *model) requireGrouped(event string) (movesPerReplica float64) {
	m.t.Helper()
	startTime := m.now
	for m.run(10*time.Second) > 0 || !m.schedule.isApplied {
		require.Less(m.t, m.now-startTime, 10*time.Minute, "%s does not converge: %v", event, m.actionCounts)
	}
	for _, led := range m.ranges[1:] {
		require.Empty(m.t, subtractNodes(listVoters(led.descriptor), m.layout.Groups[m.layout.findGroup(led.leaderID)]), event)
	}
	m.requireCells()
	result := m.measureBalance()
	movesPerReplica = float64(m.addedReplicaCount) / float64(result.totalReplicaCount)
	m.t.Logf("%s: %d nodes, %d ranges, %v, %.2f moves per replica, %d to %d replicas with a peak of %d, up to %d peers, "+
		"two domains share a range with probability %.2f%%", event, len(m.members), len(m.ranges), m.now-startTime-10*time.Second,
		movesPerReplica, result.minReplicaCount, result.maxReplicaCount, m.peakReplicaCount, result.maxPeerCount, 100*result.sharingProbability)
	require.Less(m.t, result.maxPeerCount, 10, event)
	require.LessOrEqual(m.t, result.maxReplicaCount, 2*result.minReplicaCount, event)
	m.requireReplicas(3, 3)
	m.addedReplicaCount = 0
	return movesPerReplica
}

func TestManyNodesFormAndRepair(t *testing.T) {
	const nodesPerMachine = 3
	m := newModel(t, Config{DeadNodeTimeout: time.Second})
	for index := range nodesPerMachine * *machineCount {
		m.addNode(fmt.Sprint(index / nodesPerMachine))
	}
	requireEven := func(startTime time.Duration) {
		balance := m.measureBalance()
		require.LessOrEqual(t, balance.maxReplicaCount-balance.minReplicaCount, 4)
		require.Less(t, m.now-startTime, 5*time.Minute)
	}
	startTime := m.now
	require.Less(t, m.requireGrouped("forming"), 0.75)
	requireEven(startTime)
	require.Less(t, m.peakReplicaCount, 3*m.measureBalance().minReplicaCount)
	require.Less(t, m.measureBalance().sharingProbability, 6/float64(*machineCount))
	for nodeID := range kv.NodeID(nodesPerMachine) {
		m.stopNode(1 + nodeID)
	}
	startTime = m.now
	require.Less(t, m.requireGrouped("loss of the first machine"), 4/float64(*machineCount))
	requireEven(startTime)
}

func TestClusterFormsInAnyJoinOrder(t *testing.T) {
	const nodeCount = 80
	takeDomainsInTurn := func(domainCount int) func(int) int { return func(index int) int { return index % domainCount } }
	fillDomains := func(domainSize int) func(int) int { return func(index int) int { return index / domainSize } }
	for name, testCase := range map[string]struct {
		getDomain func(index int) int
		// batchSize nodes join together, with a mean of batchDelay between two batches.
		batchSize      int
		batchDelay     time.Duration
		hasRandomDelay bool
		maxMoves       float64
	}{
		"all at once":           {takeDomainsInTurn(5), nodeCount, 0, false, 0.75},
		"one per second":        {fillDomains(1), 1, time.Second, false, 1},
		"one per 20 seconds":    {takeDomainsInTurn(5), 1, 20 * time.Second, false, 1},
		"one at random times":   {takeDomainsInTurn(3), 1, 5 * time.Second, true, 1},
		"machine by machine":    {fillDomains(3), 3, 10 * time.Second, true, 1.1},
		"domain by domain":      {fillDomains(16), 16, 10 * time.Second, false, 1},
		"three domains in turn": {fillDomains(27), 27, 10 * time.Second, false, 1},
		"four domains":          {takeDomainsInTurn(4), 20, 5 * time.Second, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, Config{}, "0", "1", "2")
			m.runUntilStable()
			for index := 3; index < nodeCount; index++ {
				m.addNode(fmt.Sprint(testCase.getDomain(index)))
				delay := testCase.batchDelay
				if testCase.hasRandomDelay {
					delay = time.Duration(m.random.ExpFloat64() * float64(delay))
				}
				if (index+1)%testCase.batchSize == 0 {
					m.run(delay)
				}
			}
			require.Less(t, m.requireGrouped("forming"), testCase.maxMoves)
			require.LessOrEqual(t, m.peakReplicaCount, 80)
		})
	}
}

func TestNewNodeWaitsOnlyDuringSeriesOfJoins(t *testing.T) {
	const joinGap = 20 * time.Second
	m := newGroupedModel(t, Config{DeadNodeTimeout: time.Second})
	isAssignedAfter := func(nodeID kv.NodeID, delay time.Duration) bool {
		m.run(delay)
		return m.layout.findGroup(nodeID) != noGroup
	}
	for range usualGapRank - 1 {
		require.True(t, isAssignedAfter(m.addNode("0"), joinGap))
	}
	waitingID := m.addNode("1")
	require.False(t, isAssignedAfter(waitingID, joinGap))
	m.stopNode(7)
	require.True(t, isAssignedAfter(waitingID, 10*time.Second), "the loss of a node ends the wait")
	waitingID = m.addNode("2")
	require.False(t, isAssignedAfter(waitingID, joinGap))
	require.True(t, isAssignedAfter(waitingID, seriesEndGapCount*joinGap))
}

func TestShortPauseDoesNotEndFastSeriesOfJoins(t *testing.T) {
	var joins joinHistory
	for index := range joinGapCount {
		joins.recordNodeCount(DefaultConfig, index+1, time.Duration(index)*DefaultConfig.Interval)
	}
	require.True(t, joins.expectsJoin(DefaultConfig, joins.lastJoinTime+(layoutDelay-1)*DefaultConfig.Interval))
	require.False(t, joins.expectsJoin(DefaultConfig, joins.lastJoinTime+layoutDelay*DefaultConfig.Interval))
}

// TestRandomPlacementConvergesToGroups starts from what storage format 1 holds: random replicas, and no layout.
func TestRandomPlacementConvergesToGroups(t *testing.T) {
	const nodeCount, domainCount, rangeCount = 40, 5, 256
	m := newModel(t, Config{})
	for index := range nodeCount {
		m.addNode(fmt.Sprint(index % domainCount))
	}
	for slot := 1; slot < rangeCount; slot++ {
		m.split(keys.MakeHashBoundary(slot, rangeCount))
	}
	for _, led := range m.ranges {
		led.descriptor.Replicas = nil
		for _, domain := range m.random.Perm(domainCount)[:3] {
			led.leaderID = kv.NodeID(1 + domain + domainCount*m.random.IntN(nodeCount/domainCount))
			led.descriptor.Replicas = append(led.descriptor.Replicas, kv.ReplicaDescriptor{NodeID: led.leaderID})
		}
	}
	require.Greater(t, m.measureBalance().maxPeerCount, 20)
	require.Less(t, m.requireGrouped("upgrade"), 1.1)
	require.Len(t, m.ranges, 1+rangeCount)
}

func newGroupedModel(t *testing.T, config Config) *model {
	m := newModel(t, config)
	for index := range 20 {
		m.addNode(fmt.Sprint(index % 5))
	}
	m.requireGrouped("forming")
	return m
}

func TestHotDatabasesOfOneGroupMoveToOtherGroupsAndReturn(t *testing.T) {
	m := newGroupedModel(t, Config{MergeDelay: 10 * time.Second})
	m.addIdleDatabases(500)
	var prefixes [][]byte
	for index := 0; len(prefixes) < 8; index++ {
		if name := fmt.Sprint("viral", index); m.layout.findGroup(m.findRange(keys.MakeDatabasePrefix(nil, name)).leaderID) == 0 {
			prefixes = append(prefixes, m.setLoad(name, 20_000))
		}
	}
	m.runUntilStable()
	leaderIDs := map[kv.NodeID]bool{}
	for _, prefix := range prefixes {
		led := m.findRange(prefix)
		leaderIDs[led.leaderID], m.databases[string(prefix)] = true, 0
		require.Empty(t, subtractNodes(listVoters(led.descriptor), m.layout.Groups[m.layout.findGroup(led.leaderID)]))
	}
	require.Len(t, leaderIDs, len(prefixes), "leaders %v", slices.Collect(maps.Keys(leaderIDs)))
	m.runUntilStable()
	m.requireGrouped("cooling")
	require.Len(t, m.ranges, 1+m.layout.SlotCount)
}

func TestLargeDatabaseSpreadsOverGroups(t *testing.T) {
	m := newGroupedModel(t, Config{MergeDelay: time.Hour})
	prefix := m.setLoad("large", 0)
	m.split(keys.MakePrefixEnd(prefix))
	m.split(prefix)
	for index := range uint32(200) {
		m.split(keys.AppendIndexID(keys.AppendIncarnation(slices.Clone(prefix), 1), keys.FirstUserIndexID+index))
	}
	m.requireGrouped("growth")
	result := m.measureBalance()
	require.LessOrEqual(t, result.maxReplicaCount-result.minReplicaCount, 10)
}

func TestDegradedNodesLoseLeadershipsAndThenReplicas(t *testing.T) {
	// Three leave their group with too few nodes for a range.
	for _, degradedCount := range []int{1, 3} {
		m := newGroupedModel(t, Config{})
		nodeIDs, loads := m.layout.Groups[1][:degradedCount], m.computeLoads()
		for _, nodeID := range nodeIDs {
			m.degraded[nodeID] = degradation{since: m.now}
		}
		m.run(m.config.DegradedNodeTimeout / 2)
		for _, led := range m.ranges {
			require.NotContains(t, nodeIDs, led.leaderID)
			require.GreaterOrEqual(t, len(subtractNodes(listVoters(led.descriptor), nodeIDs)), 2, "the healthy voters are a majority")
		}
		if degradedCount == 1 {
			require.Equal(t, loads[nodeIDs[0]].ReplicaCount, m.computeLoads()[nodeIDs[0]].ReplicaCount)
		}
		m.runUntilStable()
		for _, nodeID := range nodeIDs {
			require.Zero(t, m.computeLoads()[nodeID].ReplicaCount)
		}
		m.requireReplicas(3, 3)
		clear(m.degraded)
		m.requireGrouped("recovery")
	}
}
