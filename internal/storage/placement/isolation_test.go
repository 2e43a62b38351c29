package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

// newPackedModel returns a stable cluster whose action counts are zero.
func newPackedModel(t *testing.T, domains ...string) *model {
	m := newModel(t, Config{}, domains...)
	m.addIdleDatabases(600)
	m.runUntilStable()
	clear(m.actionCounts)
	m.addedReplicaCount = 0
	return m
}

func (m *model) isIsolated(prefix []byte) bool {
	return keys.GetEnclosingDatabase(m.findRange(prefix).descriptor.Span) != nil
}

func TestWarmDatabaseIsIsolatedOnlyIfItDoesHarm(t *testing.T) {
	for name, testCase := range map[string]struct {
		ruPerSecond, neighborRUPerSecond float64
		delayedCount                     int
		expectsIsolation                 bool
	}{
		"idle node":                         {ruPerSecond: 3900},
		"loaded node":                       {ruPerSecond: 3900, neighborRUPerSecond: 20_000},
		"node near saturation":              {ruPerSecond: 3900, neighborRUPerSecond: 27_000, expectsIsolation: true},
		"neighbors wait":                    {ruPerSecond: 2000, delayedCount: minDelayedCount, expectsIsolation: true},
		"neighbors wait for other causes":   {ruPerSecond: 2000, neighborRUPerSecond: 20_000, delayedCount: minDelayedCount},
		"neighbors wait beside little load": {ruPerSecond: 900, delayedCount: minDelayedCount},
		"hot database":                      {ruPerSecond: 4000, expectsIsolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newPackedModel(t, "a", "b", "c")
			for prefix := range m.databases {
				m.databases[prefix] = testCase.neighborRUPerSecond / float64(len(m.databases))
			}
			prefix := m.setLoad("warm", testCase.ruPerSecond)
			m.delayedCount = testCase.delayedCount
			m.run(10 * time.Second)
			require.Equal(t, testCase.expectsIsolation, m.isIsolated(prefix))
			m.runUntilStable()
			require.Equal(t, testCase.expectsIsolation, m.findRange(prefix).leaderID != m.layout.Cells[0][0][0])
		})
	}
}

func TestRampingDatabaseLeavesWithinSecondsOfBecomingHot(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c", "d", "e")
	prefix := m.setLoad("viral", 0)
	formerLeaderID := m.findRange(prefix).leaderID
	for m.databases[string(prefix)] < float64(m.config.HotRUPerSecond) {
		require.False(t, m.isIsolated(prefix))
		m.databases[string(prefix)] += 16_000 / 60
		m.run(time.Second)
	}
	m.run(3 * time.Second)
	require.True(t, m.isIsolated(prefix))
	require.NotEqual(t, formerLeaderID, m.findRange(prefix).leaderID)
}

func TestShortLoadCausesNoAction(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c", "d", "e")
	m.setLoad("burst", 80_000)
	m.run(2 * time.Second)
	m.setLoad("burst", 0)
	m.run(10 * time.Second)
	prefix := m.setLoad("import", 35_000)
	m.bulkLoads[string(prefix)] = true
	m.run(40 * time.Second)
	require.Empty(t, m.actionCounts)
	m.run(30 * time.Second)
	require.True(t, m.isIsolated(prefix), "large requests that do not end are no short load")
}

func TestMergesAfterIsolationsCopyNothing(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c", "d", "e")
	rangeCount := len(m.ranges)
	for index := range 20 {
		m.setLoad(fmt.Sprint("viral", index), 10_000)
		m.run(10 * time.Second)
		m.setLoad(fmt.Sprint("viral", index), 0)
	}
	m.run(2 * m.config.MergeDelay)
	m.runUntilStable()
	require.Equal(t, 20, m.actionCounts[actionIsolate])
	require.Len(t, m.ranges, rangeCount)
	require.Zero(t, m.addedReplicaCount)
}

func TestBudgetLimitsTheRateOfIsolations(t *testing.T) {
	m := newModel(t, Config{RangesPerNode: 16}, "a")
	m.addIdleDatabases(600)
	m.runUntilStable()
	var prefixes [][]byte
	for index := range 3 * moveBudgetSize {
		prefixes = append(prefixes, m.setLoad(fmt.Sprint("viral", index), 10_000))
	}
	countIsolated := func() (count int) {
		for _, prefix := range prefixes {
			count += countIf(m.isIsolated(prefix))
		}
		return count
	}
	m.run(10 * time.Second)
	require.Equal(t, moveBudgetSize, countIsolated())
	m.run(m.config.MergeDelay)
	require.Equal(t, 2*moveBudgetSize, countIsolated())
}

func TestFluctuatingLoadMovesNoLeadershipBackAndForth(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c")
	runCycle := func() (actionCount int) {
		for _, primaryLimits := range []float64{1.5, 0.2} {
			for prefix := range m.databases {
				m.databases[prefix] = primaryLimits * float64(m.config.PrimaryRUPerSecond) / float64(len(m.databases))
			}
			actionCount += m.run(15 * time.Second)
		}
		return actionCount
	}
	require.Positive(t, runCycle())
	for range 10 {
		require.Zero(t, runCycle())
	}
	m.runUntilStable()
	m.requireCells()
	require.Zero(t, m.addedReplicaCount)
}

func TestPrimaryWithSaturatedCoresSharesLeadershipsUntilTheLoadEnds(t *testing.T) {
	const totalRUPerSecond = 25_000.0
	m := newPackedModel(t, "a", "b", "c")
	m.coreSharePerRU = 0.9 / totalRUPerSecond
	for prefix := range m.databases {
		m.databases[prefix], m.bulkLoads[prefix] = totalRUPerSecond/float64(len(m.databases)), true
	}
	m.run(20 * time.Second)
	for nodeID, load := range m.computeLoads() {
		require.LessOrEqual(t, load.RUPerSecond*m.coreSharePerRU, saturatedCoreShare, "node %d", nodeID)
	}
	require.Zero(t, m.run(5*time.Minute))
	for prefix := range m.databases {
		m.databases[prefix] = 0
	}
	m.run(40 * time.Second)
	m.requireCells()
	require.Zero(t, m.addedReplicaCount)
}

func TestSaturatedNodesExchangeNoLeaderships(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c")
	m.coreSharePerRU = 1.0 / 15_000
	runUnevenLoad := func() (actionCount int) {
		for prefix := range m.databases {
			m.databases[prefix] = 0
		}
		for _, led := range m.ranges[1:] {
			prefixes, ruPerSecond := m.listPrefixes(led.descriptor.Span), 4000+4000*m.random.Float64()
			for _, prefix := range prefixes {
				m.databases[string(prefix)] = ruPerSecond / float64(len(prefixes))
			}
		}
		return m.run(10 * time.Second)
	}
	require.Positive(t, runUnevenLoad()+runUnevenLoad()+runUnevenLoad())
	for range 20 {
		require.Zero(t, runUnevenLoad())
	}
}
