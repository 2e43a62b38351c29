package steering

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"
)

var comparesPolicies = flag.Int("compare-policies", 0, "print the figures of journal/steering.md for this number of query nodes")

func chooseRandomNode(m *model, router *modelRouter, _ Key, seed uint64) int {
	for index := uint64(0); ; index++ {
		if nodeIndex := int(mixHash(seed, index) % uint64(m.nodeCount)); router.view.weights[nodeIndex] > 0 {
			return nodeIndex
		}
	}
}

// chooseByPercentage sends the share of a node's connections that its weight gives to it, and the others to any node.
func chooseByPercentage(m *model, router *modelRouter, key Key, seed uint64) int {
	if preferred := m.topology.findPreferredIndex(key); convertToFraction(mixHash(^seed, 0)) < router.view.weights[preferred] {
		return preferred
	}
	return chooseRandomNode(m, router, key, seed)
}

// chooseLessLoadedNode is the power of two choices, between a database's two nodes.
func chooseLessLoadedNode(_ *model, router *modelRouter, key Key, seed uint64) int {
	first, second := router.view.ChooseNodes(key, seed, 0)
	if router.reports[second].Health.QueueDelay < router.reports[first].Health.QueueDelay {
		return second
	}
	return first
}

func keepFullWeight(float64, Health, Health) float64 { return 1 }

// regulateByThreshold has the rule and the rates of deploy/haproxy.lua.
func regulateByThreshold(previousWeight float64, health, _ Health) float64 {
	if health.Utilization >= 0.6 {
		return previousWeight * math.Sqrt(0.75)
	}
	return min(1, previousWeight+0.01)
}

// regulateWithoutMemory makes the weight a function of the last report.
func regulateWithoutMemory(_ float64, health, baseline Health) float64 {
	ratio := max(
		health.Utilization/(utilizationFactor*baseline.Utilization+utilizationMargin),
		float64(health.QueueDelay)/float64(delayFactor*baseline.QueueDelay+delayMargin),
	)
	return min(1, math.Pow(ratio, -3))
}

var (
	staticMapPolicy = policy{regulate: keepFullWeight, choose: chooseByPercentage}
	haproxyPolicy   = policy{regulate: regulateByThreshold, choose: chooseByPercentage}
)

func TestComparePolicies(t *testing.T) {
	if *comparesPolicies == 0 {
		t.Skip("needs -compare-policies")
	}
	alternatives := []struct {
		name string
		policy
	}{
		{"shipped", policy{}},
		{"any node", policy{regulate: keepFullWeight, choose: chooseRandomNode}},
		{"static map", staticMapPolicy},
		{"haproxy.lua", haproxyPolicy},
		{"less loaded of two", policy{regulate: keepFullWeight, choose: chooseLessLoadedNode}},
		{"weight without memory", policy{regulate: regulateWithoutMemory}},
		{"no weights", policy{regulate: keepFullWeight}},
		{"no reported loads", policy{ignoresLoads: true}},
		{"no counted lookups", policy{ignoresLookups: true}},
		{"TTL of 1 s", policy{cacheTickCount: ticksPerSecond}},
		{"TTL of 5 s", policy{cacheTickCount: 5 * ticksPerSecond}},
		{"rotated answers", policy{connectsToEitherNode: true}},
	}
	for _, movableShare := range []float64{0, 0.95} {
		fmt.Printf("\nmovable share %v: local %%, zone %%, busiest %%; p99 of first, mix; moves | early pools: neighbor, viral, beside %% | "+
			"growing pools: the same | slow node: first, mix; moves\n", movableShare)
		for _, alternative := range alternatives {
			if movableShare > 0 && (alternative.cacheTickCount > 0 || alternative.connectsToEitherNode) {
				continue
			}
			config := modelConfig{nodeCount: *comparesPolicies, policy: alternative.policy, movableShare: movableShare, sessionLifetime: 30 * time.Minute}
			t.Run(alternative.name, func(*testing.T) { printFigures(alternative.name, config) })
		}
	}
}

func printFigures(name string, config modelConfig) {
	m := startModel(config)
	s := m.runSeconds(20)
	fmt.Printf("%-22s %3.0f %3.0f %3.0f %5.0f %5.0f %5.1f |", name, 100*s.localRate/s.totalRate, 100*s.sameZoneRate/s.totalRate, 100*s.maxUtilization,
		s.firstQueries.findP99(), s.mixQueries.findP99(), m.getMovePercent(s, 20))
	for _, opensPoolsEarly := range []bool{true, false} {
		m = startModel(config)
		m.rampVirals(60, opensPoolsEarly)
		s = m.runSeconds(20)
		fmt.Printf(" %5.0f %5.0f %3.0f |", s.neighborFirstQueries.findP99(), s.viralQueries.findP99(), 100*s.viralNeighborRate/s.viralRate)
	}
	m.nodes[m.findTypicalNode()].stealShare = 0.5
	m.runSeconds(5)
	s = m.runSeconds(20)
	fmt.Printf(" %5.0f %5.0f %5.1f\n", s.firstQueries.findP99(), s.mixQueries.findP99(), m.getMovePercent(s, 20))
}

// startModel returns a model whose pools are open.
func startModel(config modelConfig) *model {
	m := newModel(config)
	m.runSeconds(30)
	return m
}

// getMovePercent returns the moves per minute, in percent of the sessions.
func (m *model) getMovePercent(s modelStatistics, seconds int) float64 {
	sessionCount := 0
	for _, database := range m.databases {
		sessionCount += len(database.sessions)
	}
	return 100 * float64(s.moveCount) / float64(sessionCount) * 60 / float64(seconds)
}
