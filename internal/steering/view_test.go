package steering

import (
	"math/rand/v2"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func makeTopology(nodeCount int) *Topology {
	nodes := make([]Node, nodeCount)
	for index := range nodes {
		nodes[index] = Node{Address: strconv.Itoa(index), Zone: strconv.Itoa(index % 2)}
	}
	return NewTopology(nodes, []Slot{{0, "0"}, {1, "1"}})
}

func makeReports(nodeCount int) (reports []*Report) {
	for range nodeCount {
		reports = append(reports, &Report{Addresses: []netip.Addr{netip.IPv6Loopback()}, Weight: 1})
	}
	return reports
}

func buildView(reports []*Report) *View {
	view, _ := new(Router).BuildView(makeTopology(len(reports)), reports, time.Second)
	return view
}

func TestChoicesAreDistinctUsableNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reports := makeReports(rapid.IntRange(1, 70).Draw(t, "nodeCount"))
		answering, healthy := map[int]bool{}, map[int]bool{}
		for index, report := range reports {
			report.Weight = rapid.SampledFrom([]float64{0, 1e-9, 0.5, 1}).Draw(t, "weight")
			switch rapid.IntRange(0, 4).Draw(t, "state") {
			case 0:
				reports[index] = nil
			case 1:
				report.IsDraining = true
			case 2:
				report.Addresses = nil
			default:
				answering[index] = true
				if report.Weight > 0 {
					healthy[index] = true
				}
			}
		}
		view, usable := buildView(reports), healthy
		if len(healthy) == 0 {
			usable = answering
		}
		require.Equal(t, len(usable) == 0, view == nil)
		if view == nil {
			return
		}
		checkChoice := func(first, second int) {
			require.Contains(t, usable, first)
			require.NotEqual(t, first, second)
			require.True(t, usable[second] || second == NoNode && len(usable) == 1)
		}
		seed := rapid.Uint64().Draw(t, "seed")
		checkChoice(view.ChooseNodes(Key(rapid.Uint32().Draw(t, "key")), seed, rapid.Float64Range(0, 100).Draw(t, "width")))
		checkChoice(view.ChooseAnyNodes(seed))
	})
}

func TestLowerWeightMovesOnlyThatShareOfThatNode(t *testing.T) {
	reports := makeReports(10)
	before := buildView(reports)
	reports[3].Weight = 0.75
	after, movedCounts, totalCount := buildView(reports), map[int]int{}, 0
	for index := range uint64(40_000) {
		key := Key(mixHash(1, index))
		previous, _ := before.ChooseNodes(key, rand.Uint64(), 0)
		if next, _ := after.ChooseNodes(key, rand.Uint64(), 0); next != previous {
			require.Equal(t, 3, previous)
			movedCounts[next]++
			totalCount++
		}
	}
	require.InDelta(t, 1000, totalCount, 100)
	for _, zoneNeighbor := range []int{0, 1, 2, 4} {
		require.InDelta(t, 250, movedCounts[zoneNeighbor], 60)
	}
}

func TestHeavyDatabaseGetsEqualLanesAwayFromItsNeighbors(t *testing.T) {
	const key, sessionCount = Key(1 << 30), 10_000
	view := buildView(makeReports(40))
	preferred, _ := view.ChooseNodes(key, 0, 0)
	sessionCounts, movedCount := map[int]int{}, 0
	for seed := range uint64(sessionCount) {
		first, _ := view.ChooseNodes(key, seed, 10)
		sessionCounts[first]++
		if narrower, _ := view.ChooseNodes(key, seed, 9); narrower != first {
			movedCount++
		}
	}
	require.Len(t, sessionCounts, 10)
	for nodeIndex, count := range sessionCounts {
		require.InDelta(t, sessionCount/10, count, 100)
		require.Greater(t, max(nodeIndex-preferred, preferred-nodeIndex), 1)
	}
	require.InDelta(t, sessionCount/10, movedCount, 100)
}

func TestRouterForgetsDatabasesThatBecomeIdle(t *testing.T) {
	var router Router
	topology, reports := makeTopology(2), makeReports(2)
	for key := range Key(2 * maxCountedKeyCount) {
		router.CountConnection(key)
	}
	require.Len(t, router.connections, maxCountedKeyCount)
	reports[0].Databases, reports[1].Databases = []DatabaseLoad{{7, 3}, {8, 0.5}}, []DatabaseLoad{{7, 2}}
	view, _ := router.BuildView(topology, reports, time.Second)
	require.Equal(t, map[Key]float64{7: 5}, view.widths)
	require.Empty(t, router.connections)
	view, _ = router.BuildView(topology, makeReports(2), time.Second)
	require.InDelta(t, 4.8, view.widths[7], 0.1)
	router.BuildView(topology, makeReports(2), time.Minute)
	require.Empty(t, router.widths)
}

func TestLoadMeterFindsHeaviestDatabases(t *testing.T) {
	var meter LoadMeter
	meter.AddWork("1", WorkQuantum)
	require.Empty(t, meter.work)
	meter.SetSessionCount("2", 3*sessionsPerNode)
	var loads []DatabaseLoad
	for tick := range 40 {
		meter.AddWork("1", 5*requestUnitsPerNode*tickInterval.Seconds())
		for index := range 100 {
			meter.AddWork(strconv.Itoa(1000+100*tick+index), WorkQuantum)
		}
		loads = meter.ListHeaviest(tickInterval, parseModelKey)
	}
	require.Len(t, loads, 2)
	require.Equal(t, Key(1), loads[0].Key)
	require.InDelta(t, 5, loads[0].Width, 0.01)
	require.Equal(t, DatabaseLoad{Key: 2, Width: 3}, loads[1])

	meter.SetSessionCount("2", MinCountedSessionCount-1)
	meter.ListHeaviest(time.Minute, parseModelKey)
	require.Empty(t, meter.work)
	require.Empty(t, meter.sessionCounts)
}

func BenchmarkChooseNodes(b *testing.B) {
	view := buildView(makeReports(300))
	for index := uint64(0); b.Loop(); index++ {
		view.ChooseNodes(Key(mixHash(0, index)), index, float64(index%2*20))
	}
}

func TestLoadedNodePrecedesNodeWithoutStorage(t *testing.T) {
	const interval = 250 * time.Millisecond
	reports := makeReports(2)
	reports[0].Weight = 0
	var regulator Regulator
	for range time.Minute / interval {
		// The idle node is the baseline.
		reports[1].Weight, _ = regulator.AddSample(Health{Utilization: 0.5}, Health{}, interval, time.Hour)
		require.Equal(t, []float64{0, 1}, buildView(reports).weights)
	}
}
