package schedulermodel

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var comparesOptions = flag.Bool("options", false, "print the results of every policy")

const (
	// A scenario's load starts at eventStartTime. Requests that arrive in the next eventTime are measured, up to timeout.
	eventStartTime, eventTime, timeout = time.Second, 6 * time.Second, 2 * time.Second
	readTime, firstQueryTime           = 80 * time.Microsecond, 700 * time.Microsecond
	// The node's own work is promised backgroundRate processors, and the key exchanges of unknown databases anonymousRate.
	backgroundRate, anonymousRate = 0.4, 1
)

// experiment is a node with the neighbors that every scenario has.
type experiment struct {
	*node
	latencies map[string][]time.Duration
	longWork  account
	// measureStartTime is later than eventStartTime in a scenario that stalls storage.
	measureStartTime time.Duration
}

// addArrivals starts requests in a Poisson process, and records their latencies under name.
func (e *experiment) addArrivals(name string, rate float64, start func(finish func())) {
	e.schedule(time.Duration(e.random.ExpFloat64()/rate*float64(time.Second)), func() {
		arrivalTime, index := e.now, len(e.latencies[name])
		if arrivalTime < e.measureStartTime || arrivalTime >= eventStartTime+eventTime {
			start(func() {})
		} else {
			e.latencies[name] = append(e.latencies[name], timeout)
			start(func() { e.latencies[name][index] = min(timeout, e.now-arrivalTime) })
		}
		e.addArrivals(name, rate, start)
	})
}

func (e *experiment) addPools(name string, poolCount, poolSize int, rate float64, workTime time.Duration) []pool {
	pools := slices.Repeat([]pool{{node: e.node, maxCount: poolSize, openCount: 1, idleCount: 1}}, poolCount)
	e.addArrivals(name, rate, func(finish func()) { pools[e.random.IntN(poolCount)].runStatement(workTime, finish) })
	return pools
}

// addConnectingClients opens a connection for each statement of the accounts that getAccount returns.
func (e *experiment) addConnectingClients(name string, rate float64, workTime time.Duration, getAccount func() *account) {
	e.addArrivals(name, rate, func(finish func()) {
		owner := getAccount()
		e.runLogin(owner, 0, func() { e.runStatement(owner, workTime, finish) })
	})
}

func (e *experiment) addLoops(owner *account, connectionCount int, workTime time.Duration) {
	var repeatStatement func()
	repeatStatement = func() { e.runStatement(owner, workTime, repeatStatement) }
	for range connectionCount {
		repeatStatement()
	}
}

func (e *experiment) addLoopingApps(appCount int) {
	for range appCount {
		e.addLoops(new(account), 10, 750*time.Microsecond)
	}
}

// stallStorage lasts as long as a failover. The requests from recoveryTime after its end are measured.
func (e *experiment) stallStorage() {
	const stallTime, recoveryTime = 1300 * time.Millisecond, 2 * time.Second
	e.stallEndTime = e.now + stallTime
	e.measureStartTime = e.stallEndTime + recoveryTime
}

func newAccount() *account { return new(account) }

type scenario struct {
	name  string
	start func(*experiment)
}

var scenarios = []scenario{
	{"quiet", func(*experiment) {}},
	{"50 loops", func(e *experiment) { e.addLoopingApps(50) }},
	{"400 loops", func(e *experiment) { e.addLoopingApps(400) }},
	{"100 scans", func(e *experiment) {
		for range 100 {
			e.addLoops(new(account), 1, time.Second)
		}
	}},
	{"small apps", func(e *experiment) { e.addPools("event", 2000, 10, 3500, 750*time.Microsecond) }},
	{"viral app", func(e *experiment) { e.addPools("event", 1, 1000, 60_000, readTime) }},
	{"stall", func(e *experiment) {
		e.addPools("pooled", 800, 10, 18_000, readTime)
		e.stallStorage()
	}},
	{"stall, loops", func(e *experiment) {
		e.addLoopingApps(400)
		e.stallStorage()
	}},
	{"too many apps", func(e *experiment) { e.addPools("event", 20_000, 1, 6000, 750*time.Microsecond) }},
	{"new tenants", func(e *experiment) { e.addConnectingClients("event", 3000, firstQueryTime, newAccount) }},
	{"shared name", func(e *experiment) {
		e.hasSharedName = true
		e.addLoopingApps(100)
		e.addConnectingClients("event", 1000, firstQueryTime, newAccount)
	}},
	{"aborts", func(e *experiment) {
		pools := e.addPools("event", 1, 10, 100, readTime)
		e.addLoops(&pools[0].account, 1000, 1250*time.Microsecond)
	}},
}

func runExperiment(design policy, load scenario, seed uint64) *experiment {
	e := &experiment{node: newNode(design, seed), latencies: map[string][]time.Duration{}, measureStartTime: eventStartTime}
	e.addPools("pooled", 200, 10, 2000, readTime)
	e.addConnectingClients("first", 40, firstQueryTime, newAccount)
	e.addPools("report", 20, 10, 20, 5*time.Millisecond)
	e.addPools("busy", 1, 10, 0.8*baseRate/readTime.Seconds(), readTime)
	e.runUntil(eventStartTime)
	load.start(e)
	// These never end, so a processor is idle only if neither can use it.
	e.startTask(&e.longWork, laneLong, time.Hour, nil)
	e.startTask(&e.background, laneLong, time.Hour, nil)
	e.runUntil(eventStartTime + eventTime + timeout)
	return e
}

func (e *experiment) getP99(name string) time.Duration {
	sorted := slices.Sorted(slices.Values(e.latencies[name]))
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)*99/100]
}

// getUsedRate returns the processors' worth that an account has used since eventStartTime.
func (e *experiment) getUsedRate(owner *account) float64 {
	return owner.usedTime.Seconds() / (e.now - eventStartTime).Seconds()
}

var neighborNames = []string{"pooled", "first", "report", "busy"}

var chosenPolicy = policy{
	regularTime: time.Second, elasticWeight: 16, weighedLanes: []lane{laneLong}, poolsKeyExchanges: true,
	servesOverdue: true, hasLanes: true, reservesShares: true, batchTime: 500 * time.Microsecond,
}

// formatWorstResults returns each p99 in ms, and the shares of one processor, of the run in which it is worst.
func formatWorstResults(runs []*experiment) (text string) {
	for _, name := range append(slices.Clone(neighborNames), "event") {
		var latency time.Duration
		for _, e := range runs {
			latency = max(latency, e.getP99(name))
		}
		text += fmt.Sprintf(" %s %4d", name, latency.Milliseconds())
	}
	longRate, backgroundRate := 1.0, 1.0
	for _, e := range runs {
		longRate, backgroundRate = min(longRate, e.getUsedRate(&e.longWork)), min(backgroundRate, e.getUsedRate(&e.background))
	}
	return text + fmt.Sprintf(" long %5.1f%% background %5.1f%%", 100*longRate, 100*backgroundRate)
}

func TestChosenPolicyProtectsNeighborsAndLongWork(t *testing.T) {
	for _, load := range scenarios {
		if !slices.Contains([]string{"50 loops", "viral app", "aborts"}, load.name) {
			continue
		}
		e := runExperiment(chosenPolicy, load, 1)
		for _, name := range neighborNames {
			require.Less(t, e.getP99(name), 25*time.Millisecond, "%s beside %s", name, load.name)
		}
		require.Greater(t, e.getUsedRate(&e.longWork), baseRate, load.name)
		require.Greater(t, e.getUsedRate(&e.background), backgroundRate, load.name)
	}
}

func TestPrintOptions(t *testing.T) {
	if !*comparesOptions {
		t.Skip("needs -options")
	}
	for _, option := range []struct {
		name   string
		change func(*policy)
	}{
		{"chosen", func(*policy) {}},
		{"FIFO", func(p *policy) { p.isFIFO, p.regularTime, p.weighedLanes = true, 0, nil }},
		{"one class", func(p *policy) { p.regularTime, p.weighedLanes = 0, nil }},
		{"strict classes", func(p *policy) { p.elasticWeight, p.weighedLanes = 0, nil }},
		{"strict classes, floor of 5%", func(p *policy) { p.elasticWeight, p.weighedLanes, p.elasticFloor = 0, nil, 0.05 }},
		{"backlog not weighed", func(p *policy) { p.weighedLanes = nil }},
		{"all lanes weighed", func(p *policy) { p.weighedLanes = []lane{laneShort, laneLong, laneLogin} }},
		{"key exchanges by database", func(p *policy) { p.poolsKeyExchanges = false }},
		{"whole burst is regular", func(p *policy) { p.regularTime = 100 * time.Second }},
		{"no overdue rule", func(p *policy) { p.servesOverdue = false }},
		{"no lanes", func(p *policy) { p.hasLanes = false }},
		{"no reserved shares", func(p *policy) { p.reservesShares = false }},
		{"batches of 2 ms", func(p *policy) { p.batchTime = 2 * time.Millisecond }},
	} {
		t.Run(option.name, func(t *testing.T) {
			t.Parallel()
			design, output := chosenPolicy, "\n"
			option.change(&design)
			for _, load := range scenarios {
				runs := []*experiment{runExperiment(design, load, 1), runExperiment(design, load, 2), runExperiment(design, load, 3)}
				output += fmt.Sprintf("%-14s%s\n", load.name, formatWorstResults(runs))
			}
			t.Log(output)
		})
	}
}
