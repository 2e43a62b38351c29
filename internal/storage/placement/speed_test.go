package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// makeSpeedSample returns a second of a healthy node of four cores, as modified by adjust.
func makeSpeedSample(adjust func(*speedSample)) speedSample {
	sample := speedSample{
		elapsed:   time.Second,
		store:     replica.DelayTotals{LogWriteTime: 100 * time.Millisecond, LogWriteCount: 100, TickDelay: 10 * time.Millisecond, TickCount: 10},
		processor: ProcessorTimes{Running: time.Second, Waiting: 300 * time.Millisecond, Busy: 2 * time.Second, Stolen: 100 * time.Millisecond, CoreCount: 4},
	}
	adjust(&sample)
	return sample
}

func keepHealthy(*speedSample)      {}
func slowDownSyncs(s *speedSample)  { s.store.LogWriteTime, s.store.LogWriteCount = time.Second, 10 }
func addCompetitors(s *speedSample) { s.processor.Waiting = 2 * time.Second }

func TestNodeIsSlowOnlyBesideFasterPeers(t *testing.T) {
	for name, testCase := range map[string]struct {
		adjustLocal, adjustPeers func(*speedSample)
		expected                 []delayKind
	}{
		"healthy":               {keepHealthy, keepHealthy, nil},
		"slow syncs":            {slowDownSyncs, keepHealthy, []delayKind{delayLogWrite}},
		"slow syncs everywhere": {slowDownSyncs, slowDownSyncs, nil},
		"syncs of 5 ms":         {func(s *speedSample) { s.store.LogWriteTime *= 5 }, keepHealthy, nil},
		"run queue":             {addCompetitors, keepHealthy, []delayKind{delayRunQueue}},
		"run queue everywhere":  {addCompetitors, addCompetitors, nil},
		"run queue of idle peers": {addCompetitors, func(s *speedSample) {
			s.processor.Running, s.processor.Waiting = 2*time.Millisecond, 4*time.Millisecond
		}, nil},
		"steal":                   {func(s *speedSample) { s.processor.Stolen = time.Second }, keepHealthy, []delayKind{delaySteal}},
		"late timers":             {func(s *speedSample) { s.store.TickDelay = 200 * time.Millisecond }, keepHealthy, []delayKind{delayTimer}},
		"saturated by its load":   {func(s *speedSample) { s.processor.Running, s.processor.Waiting = 3*time.Second, 6*time.Second }, keepHealthy, nil},
		"slow syncs of bulk load": {func(s *speedSample) { slowDownSyncs(s); s.bulkWork = 20_000 }, keepHealthy, nil},
	} {
		var monitor speedMonitor
		peer := makeSpeedSample(testCase.adjustPeers).computeDelays()
		addSample := func(index int) []delayKind {
			return monitor.addSample(DefaultConfig, time.Duration(index)*time.Second, makeSpeedSample(testCase.adjustLocal), []nodeDelays{peer, peer})
		}
		for index := 1; index < slowSampleCount; index++ {
			require.Empty(t, addSample(index), name)
		}
		require.Equal(t, testCase.expected, addSample(slowSampleCount), name)
	}
}

// observeSlowness returns the seconds at which a node becomes slow. getFault is told whether the node leads.
func observeSlowness(duration time.Duration, getFault func(second int, isLeading bool) func(*speedSample)) (slowSeconds []int) {
	var monitor speedMonitor
	peers := []nodeDelays{makeSpeedSample(keepHealthy).computeDelays()}
	for now := time.Second; now < duration; now += time.Second {
		second := int(now.Seconds())
		if monitor.addSample(DefaultConfig, now, makeSpeedSample(getFault(second, now >= monitor.slowUntil)), peers) != nil {
			slowSeconds = append(slowSeconds, second)
		}
	}
	return slowSeconds
}

func TestShortStallsMakeNoNodeSlow(t *testing.T) {
	require.Empty(t, observeSlowness(time.Hour, func(second int, _ bool) func(*speedSample) {
		if second%7 < 3 {
			return slowDownSyncs
		}
		return keepHealthy
	}))
}

func TestFaultThatShowsOnlyUnderLoadRecursEverLessOften(t *testing.T) {
	require.Equal(t, []int{4, 37, 100, 223, 466, 949, 1912, 2875}, observeSlowness(time.Hour, func(_ int, isLeading bool) func(*speedSample) {
		if isLeading {
			return addCompetitors
		}
		return keepHealthy
	}))
}

func TestSlowNodesKeepTheirReplicasAndLeadNothing(t *testing.T) {
	for slowCount := 1; slowCount <= 2; slowCount++ {
		m := newPackedModel(t, "a", "b", "c", "d", "e")
		m.slowNodes = map[kv.NodeID]bool{}
		for _, nodeID := range m.layout.Cells[0][0][:slowCount] {
			m.slowNodes[nodeID] = true
		}
		m.run(3 * time.Second)
		for _, led := range m.ranges {
			require.False(t, m.slowNodes[led.leaderID])
		}
		m.run(10 * time.Second)
		require.Zero(t, m.run(10*time.Minute))
		clear(m.slowNodes)
		require.Zero(t, m.requireGrouped("recovery"))
	}
}

func TestLeadershipsStayIfAllNodesAreSlow(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c")
	m.slowNodes = map[kv.NodeID]bool{1: true, 2: true, 3: true}
	require.Zero(t, m.run(time.Minute))
}

func TestSlowSecondaryIsNotPreferredAsFollower(t *testing.T) {
	p := &planner{config: DefaultConfig, localID: 1, slowNodes: map[kv.NodeID]bool{3: true}}
	p.setLayout(&layout{Groups: [][]kv.NodeID{{1, 2, 3, 4, 5}}, Cells: [][]cell{{{1, 3}, {2, 4}}}})
	require.Equal(t, []kv.NodeID{5, 4, 1, 2}, p.listPreferredFollowers())
}

func TestHotDatabaseLeavesASlowNodeOnlyForAnIdleOne(t *testing.T) {
	for _, neighborRUPerSecond := range []float64{0, 50} {
		m := newPackedModel(t, "a", "b")
		for prefix := range m.databases {
			m.databases[prefix] = neighborRUPerSecond / 2
		}
		prefix := m.setLoad("viral", 20_000)
		m.runUntilStable()
		slowID := m.findRange(prefix).leaderID
		m.slowNodes = map[kv.NodeID]bool{slowID: true}
		m.run(10 * time.Second)
		require.Equal(t, neighborRUPerSecond > 0, m.findRange(prefix).leaderID == slowID)
	}
}
