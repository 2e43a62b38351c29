package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
)

// requireCells checks that each packed range is led by its primary, and has a replica on its secondary.
func (m *model) requireCells() {
	m.t.Helper()
	for _, led := range m.ranges[1:] {
		if location := computeLocation(m.config, m.layout, led.descriptor); !location.isWithinDatabase {
			members := m.layout.Cells[location.groupIndex][location.cellIndex]
			require.Equal(m.t, members[0], led.leaderID)
			require.Subset(m.t, listVoters(led.descriptor), members)
		}
	}
}

func TestPrimariesAreSpreadOverFailureDomains(t *testing.T) {
	m, primaryCounts := newGroupedModel(t, Config{}), map[string]int{}
	cells := slices.Concat(m.layout.Cells...)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(cells...)))), 16, "no node has two roles")
	for _, members := range cells {
		primaryCounts[m.members[members[0]-1].FailureDomain]++
		require.Equal(t, m.layout.SlotCount/len(cells), m.computeLoads()[members[0]].LeaderCount)
	}
	for domain, count := range primaryCounts {
		require.LessOrEqual(t, count, 2, domain)
	}
}

func TestSecondaryLeadsWhilePrimaryIsDown(t *testing.T) {
	m := newGroupedModel(t, Config{DeadNodeTimeout: time.Hour})
	members := m.layout.Cells[1][0]
	expectedCount := m.computeLoads()[members[0]].LeaderCount
	m.stopNode(members[0])
	m.runUntilStable()
	require.Equal(t, expectedCount, m.computeLoads()[members[1]].LeaderCount)
	m.members[members[0]-1].IsLive = true
	require.Zero(t, m.requireGrouped("restart"))
}

func TestOverloadedPrimarySharesLeadershipsUntilLoadFalls(t *testing.T) {
	const databaseCount = 200
	m := newModel(t, Config{}, "a", "b", "c")
	setTotalLoad := func(primaryLimits float64) {
		for index := range databaseCount {
			m.setLoad(fmt.Sprint("steady", index), primaryLimits*float64(m.config.PrimaryRUPerSecond)/databaseCount)
		}
		m.runUntilStable()
	}
	setTotalLoad(0.95)
	m.requireCells()
	setTotalLoad(2.4)
	for nodeID, load := range m.computeLoads() {
		require.LessOrEqual(t, load.RUPerSecond, float64(m.config.PrimaryRUPerSecond), "node %d", nodeID)
	}
	setTotalLoad(0.5)
	m.run(primaryReturnDelay * m.config.Interval)
	m.requireCells()
}

func TestViralDatabaseLeavesItsCell(t *testing.T) {
	m := newModel(t, Config{}, "a", "b", "c")
	m.addIdleDatabases(200)
	m.runUntilStable()
	prefix := m.setLoad("viral", 20_000)
	m.runUntilStable()
	require.NotContains(t, m.layout.Cells[0][0], m.findRange(prefix).leaderID)
	m.requireCells()
}

func TestOnlyPrimaryPrefersItsSecondaryAsFollower(t *testing.T) {
	current := &layout{Groups: [][]kv.NodeID{{1, 2, 3, 4, 5}}, Cells: [][]cell{{{1, 3}, {2, 4}}}}
	for localID, expected := range map[kv.NodeID][]kv.NodeID{1: {3, 5, 4}, 2: {4, 5, 3}, 3: {5, 3, 4}} {
		p := &planner{config: DefaultConfig, localID: localID}
		p.setLayout(current)
		require.Equal(t, expected, p.listPreferredFollowers())
	}
}

func TestLayoutWithoutCellsGainsThem(t *testing.T) {
	m := newModel(t, Config{PrimaryRUPerSecond: -1}, "a", "b", "c", "d", "e")
	m.runUntilStable()
	m.config.PrimaryRUPerSecond, m.schedule, m.addedReplicaCount = DefaultConfig.PrimaryRUPerSecond, layoutSchedule{}, 0
	m.layout = &layout{Version: 1, Groups: m.layout.Groups, SlotCount: m.layout.SlotCount, Runs: []slotRun{{}}}
	require.Less(t, m.requireGrouped("upgrade"), 0.5)
}

func TestHotPackedRangesAndCoolingDatabasesAreNotCopied(t *testing.T) {
	m := newModel(t, Config{MergeDelay: 1000 * time.Hour}, "a", "b", "c", "d", "e", "f")
	m.addIdleDatabases(200)
	m.runUntilStable()
	// Some of these databases are alone in their ranges, which then stay in their cells.
	for index := range 30 {
		m.setLoad(fmt.Sprint("loaded", index), 20_000)
		m.runUntilStable()
		m.setLoad(fmt.Sprint("loaded", index), 0)
	}
	m.runUntilStable()
	require.Positive(t, m.actionCounts[actionIsolate])
	require.Zero(t, m.balancedDatabaseCount)
}

func TestPlacementConvergesUnderRandomUnevenLoads(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			domainCount := 1 + random.IntN(6)
			var domains []string
			for range 3 + random.IntN(10) {
				domains = append(domains, fmt.Sprint(random.IntN(domainCount)))
			}
			m := newModel(t, Config{}, domains...)
			m.runUntilStable()
			for range 3 {
				peakLoad, zipfExponent := 500*math.Pow(200, random.Float64()), 1.5*random.Float64()
				for index := range 80 {
					m.setLoad(fmt.Sprint("app", index), peakLoad/math.Pow(float64(index+1), zipfExponent))
				}
				m.runUntilStable()
			}
		})
	}
}
