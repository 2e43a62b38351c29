package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestNewClusterWithoutCellsSpreadsReplicasAndLeaders(t *testing.T) {
	for _, testCase := range []struct {
		nodeCount, domainCount                                    int
		expectedReplicaCount, expectedSystemCount, expectedRanges int
	}{
		{1, 1, 1, 1, 4}, {2, 2, 2, 2, 8}, {3, 3, 3, 3, 16}, {3, 1, 3, 3, 16}, {4, 2, 3, 3, 16}, {5, 5, 3, 5, 32}, {30, 10, 3, 5, 128},
	} {
		t.Run(fmt.Sprintf("%d nodes in %d domains", testCase.nodeCount, testCase.domainCount), func(t *testing.T) {
			m := newModel(t, Config{PrimaryRUPerSecond: -1})
			for index := range testCase.nodeCount {
				m.addNode(fmt.Sprint(index % testCase.domainCount))
			}
			m.runUntilStable()
			require.Len(t, m.ranges, 1+testCase.expectedRanges)
			require.Len(t, m.ranges[0].descriptor.Replicas, testCase.expectedSystemCount)
			m.requireReplicas(testCase.expectedReplicaCount, min(testCase.expectedReplicaCount, testCase.domainCount))
			meanLeaderCount := float64(len(m.ranges)) / float64(testCase.nodeCount)
			for nodeID, load := range m.computeLoads() {
				require.InDelta(t, meanLeaderCount, load.LeaderCount, 2, "leaders of node %d", nodeID)
				require.InDelta(t, meanLeaderCount*float64(testCase.expectedReplicaCount), load.ReplicaCount, 2, "replicas of node %d", nodeID)
			}
		})
	}
}

func TestDeadNodeIsReplacedOnlyAfterTimeout(t *testing.T) {
	m := newModel(t, Config{DeadNodeTimeout: 2 * time.Minute}, "a", "b", "c", "d")
	m.runUntilStable()
	expected := m.computeLoads()[2].ReplicaCount
	m.stopNode(2)
	m.run(time.Minute)
	require.Equal(t, expected, m.computeLoads()[2].ReplicaCount)
	m.run(time.Minute)
	m.runUntilStable()
	require.Zero(t, m.computeLoads()[2].ReplicaCount)
	m.requireReplicas(3, 3)
}

func TestDeadDomainDoesNotPutTwoReplicasInAnother(t *testing.T) {
	m := newModel(t, Config{DeadNodeTimeout: time.Second}, "a", "a", "b", "b", "c")
	m.runUntilStable()
	m.stopNode(5)
	m.runUntilStable()
	m.requireReplicas(3, 3)
}

func TestDrainedDeadNodeIsNoFailureDomain(t *testing.T) {
	for _, domains := range [][]string{{"a", "b", "c", "d", "e"}, {"a", "a", "b", "c"}} {
		m, drainedID := newModel(t, Config{}, domains...), kv.NodeID(len(domains))
		m.runUntilStable()
		m.stopNode(drainedID)
		m.retired = map[kv.NodeID]bool{drainedID: true}
		m.runUntilStable()
		require.Zero(t, m.computeLoads()[drainedID].ReplicaCount)
		m.members[drainedID-1].IsLive = true
		m.runUntilStable()
		require.Zero(t, m.computeLoads()[drainedID].ReplicaCount)
	}
}

func TestDegradedNodeReplacesADeadOneAsTheLastResort(t *testing.T) {
	m := newModel(t, Config{DeadNodeTimeout: time.Second}, "a", "b", "c", "d")
	m.runUntilStable()
	m.degraded[4] = degradation{since: m.now}
	m.run(time.Minute)
	require.Zero(t, m.computeLoads()[4].ReplicaCount)
	m.stopNode(1)
	m.runUntilStable()
	require.Equal(t, nodeLoad{ReplicaCount: len(m.ranges)}, nodeLoad{ReplicaCount: m.computeLoads()[4].ReplicaCount, LeaderCount: m.computeLoads()[4].LeaderCount})
	m.requireReplicas(3, 3)
}

func TestNodeAtSameAddressReplacesOldOneAtOnce(t *testing.T) {
	m := newModel(t, Config{DeadNodeTimeout: time.Hour}, "a", "b", "c")
	m.runUntilStable()
	m.stopNode(1)
	m.members[m.addNode("a")-1].Address = m.members[0].Address
	m.runUntilStable()
	require.Zero(t, m.computeLoads()[1].ReplicaCount)
	m.requireReplicas(3, 3)
}

func TestDrainWaitsForReplacementNode(t *testing.T) {
	m := newModel(t, Config{}, "a", "b", "c")
	m.runUntilStable()
	m.members[0].IsDraining = true
	m.runUntilStable()
	require.Equal(t, nodeLoad{ReplicaCount: len(m.ranges)}, m.computeLoads()[1])
	m.addNode("d")
	m.runUntilStable()
	require.Zero(t, m.computeLoads()[1])
	m.requireReplicas(3, 3)
}

func TestNewDomainsRestoreDiversity(t *testing.T) {
	m := newModel(t, Config{}, "a", "a", "a")
	m.runUntilStable()
	m.addNode("b")
	m.addNode("c")
	m.runUntilStable()
	m.requireReplicas(3, 3)
}

func TestRangesSplitByDatabaseCountAndMergeAfterDeletions(t *testing.T) {
	m := newModel(t, Config{RangesPerNode: -1, MaxRangeDatabases: 20, MergeDelay: 5 * time.Second}, "a", "b", "c", "d", "e", "f")
	m.addIdleDatabases(200)
	m.runUntilStable()
	require.Len(t, m.ranges, 1+16)
	require.Zero(t, m.actionCounts[actionMerge])
	clear(m.databases)
	m.runUntilStable()
	require.Len(t, m.ranges, 2)
	m.requireReplicas(3, 3)
}

func TestHotDatabasesAreIsolatedMovedAndPackedAgain(t *testing.T) {
	for _, hotCount := range []int{1, 5} {
		t.Run(fmt.Sprint(hotCount), func(t *testing.T) {
			m := newModel(t, Config{RangesPerNode: -1, MergeDelay: 10 * time.Second}, "a", "b", "c", "d", "e", "f")
			m.addIdleDatabases(100)
			m.runUntilStable()
			formerLeaderID := m.ranges[1].leaderID
			var prefixes [][]byte
			for index := range hotCount {
				prefixes = append(prefixes, m.setLoad(fmt.Sprint("viral", index), 20_000))
			}
			m.run(3 * time.Second)
			for _, prefix := range prefixes {
				require.Equal(t, keys.MakePrefixSpan(prefix), m.findRange(prefix).descriptor.Span)
			}
			m.runUntilStable()
			leaderIDs := map[kv.NodeID]bool{}
			for _, prefix := range prefixes {
				leaderIDs[m.findRange(prefix).leaderID] = true
			}
			require.Len(t, leaderIDs, hotCount)
			if leaderID := m.findRange(prefixes[0]).leaderID; hotCount == 1 {
				require.NotEqual(t, formerLeaderID, leaderID)
				require.Equal(t, 1, m.computeLoads()[leaderID].LeaderCount, "the only viral database's leader leads nothing else")
			}

			for _, prefix := range prefixes {
				m.databases[string(prefix)] = 0.6 * m.config.getWarmRUPerSecond()
			}
			m.runUntilStable()
			require.Len(t, m.ranges, 2+2*hotCount, "a database that is not warm but not cool either stays isolated")
			for _, prefix := range prefixes {
				m.databases[string(prefix)] = 0
			}
			m.runUntilStable()
			require.Len(t, m.ranges, 2)
		})
	}
}

func TestLoadThatIsBriefSmallOrEvenIsolatesNothing(t *testing.T) {
	m := newModel(t, Config{RangesPerNode: -1}, "a", "b", "c")
	m.addIdleDatabases(10)
	m.setLoad("small", 900)
	m.runUntilStable()
	m.setLoad("brief", 50_000)
	m.run(m.config.Interval)
	m.setLoad("brief", 0)
	for index := range 20 {
		m.setLoad(fmt.Sprint("even", index), 2000)
	}
	m.runUntilStable()
	require.Len(t, m.ranges, 2)
}

func TestRangeHoldsWholeDatabasesOrPartOfOne(t *testing.T) {
	database := keys.MakePrefixSpan(keys.MakeDatabasePrefix(nil, "large"))
	inside := keys.AppendIndexID(keys.AppendIncarnation(database.Start[:len(database.Start):len(database.Start)], 1), keys.FirstUserIndexID)
	require.Equal(t, [][]byte{database.End, database.Start}, listSplitKeys(keys.DatabasesSpan, inside))
	require.Equal(t, [][]byte{database.End}, listSplitKeys(keys.Span{Start: database.Start, End: keys.DatabasesSpan.End}, inside))
	require.Equal(t, [][]byte{inside}, listSplitKeys(database, inside))
	require.Empty(t, listSplitKeys(database, nil))

	require.True(t, isValidRangeSpan(keys.Span{Start: database.Start, End: inside}))
	require.True(t, isValidRangeSpan(keys.Span{Start: inside, End: database.End}))
	require.False(t, isValidRangeSpan(keys.Span{Start: keys.DatabasesSpan.Start, End: inside}))
	require.False(t, isValidRangeSpan(keys.Span{Start: inside, End: keys.DatabasesSpan.End}))
}

func TestRepairRemovesLeftoverLearnerAndKeepsLiveMajority(t *testing.T) {
	p := &planner{config: DefaultConfig, localID: 1, layout: &layout{}, random: rand.New(rand.NewPCG(1, 1)), topology: newTopology(membership.NewView([]membership.Member{
		{NodeID: 1, Address: "1", IsLive: true}, {NodeID: 2, Address: "2", IsLive: true, IsDraining: true},
	}))}
	led := &ledRange{descriptor: &kv.RangeDescriptor{Span: keys.DatabasesSpan, Replicas: []kv.ReplicaDescriptor{
		{NodeID: 1}, {NodeID: 2}, {NodeID: 3}, {NodeID: 4, IsLearner: true},
	}}}
	require.Equal(t, &action{kind: actionChangeReplicas, source: 4, reason: reasonRequired}, p.planRepair(led))
	led.descriptor.Replicas[3].IsLearner = false
	require.Nil(t, p.planRepair(led))
}

func TestValidateNamesNegativeField(t *testing.T) {
	require.NoError(t, Config{RangesPerNode: -1}.Validate())
	require.ErrorContains(t, Config{MaxRangeBytes: -5}.Validate(), "max range bytes is -5")
}

func TestReplicaCountIncludesMovesInProgress(t *testing.T) {
	var statuses []replica.RangeStatus
	for rangeID := range kv.RangeID(4) {
		statuses = append(statuses, replica.RangeStatus{Descriptor: &kv.RangeDescriptor{RangeID: rangeID}})
	}
	controller := &Controller{departures: map[kv.RangeID]time.Duration{1: time.Second, 8: time.Second}, planner: planner{layout: &layout{}}}
	require.Equal(t, 3, controller.measureReplicasLocked(statuses).mergedCount, "range 1 is departing, and range 8 has departed")
	controller.reservations = map[reservationKey]reservation{{rangeID: 2}: {}, {rangeID: 5}: {}, {rangeID: 6, isLeadership: true}: {}}
	require.Equal(t, 4, controller.measureReplicasLocked(statuses).mergedCount, "the learner of range 2 counts once")
}

func TestNodeWithASlowLogBalancesNoLeadership(t *testing.T) {
	for _, hasSlowLog := range []bool{false, true} {
		m := newModel(t, Config{}, "a", "b", "c")
		m.runUntilStable()
		for _, led := range m.ranges {
			led.leaderID = 1
		}
		m.hasSlowLogs = hasSlowLog
		m.run(time.Minute)
		require.Equal(t, hasSlowLog, m.computeLoads()[1].LeaderCount == len(m.ranges))
	}
}

func TestNodeWithoutALayoutBalancesNoLeadership(t *testing.T) {
	m := newModel(t, Config{}, "a", "b", "c")
	m.runUntilStable()
	led := m.ranges[1]
	p := &planner{
		config: m.config, localID: led.leaderID, random: m.random, now: m.now, topology: newTopology(membership.NewView(m.members)), loads: m.computeLoads(),
	}
	p.setLayout(&layout{})
	require.Nil(t, p.planLeaderMove(&led.ledRange))
}
