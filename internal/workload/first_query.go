package workload

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

const (
	firstQuerySeries = "first query"
	// An infix separates the names of a series and a step in that of a detail, which has all operations or the slowest 1%.
	stepInfix, slowestInfix = ", all: ", ", slowest 1%: "
)

// firstQuerySteps partition a first query's latency. "startup" needs only the query node. "SCRAM" and "query" each wait for storage once.
var firstQuerySteps = [...]string{"connect", "TLS", "startup", "SCRAM", "client's PBKDF2", "query"}

// firstQueryTrace describes a successful first query.
type firstQueryTrace struct {
	startTime, latency time.Duration
	serverAddress      string
	stepDurations      [len(firstQuerySteps)]time.Duration
}

// firstQuerySource says where a stream of first queries goes.
type firstQuerySource struct {
	seriesName string
	connect    func(ctx context.Context, name string) (*client.Connection, error)
	// The stream visits all databaseCount databases before it visits any again.
	databaseCount int
	getName       func(int) string
	runQuery      func(app.Dataset, *client.Connection, *rand.Rand) error
}

// addFirstQueries schedules first queries to idleCount databases.
func (g *generator) addFirstQueries(idleCount int, getName func(int) string) {
	g.addTracedQueries(firstQuerySource{firstQuerySeries, g.Target.Connect, idleCount, getName, app.Dataset.RunFirstQuery}, func(traces []firstQueryTrace) {
		login, hashing, join := g.recorder.AddDetail("connect and log in"), g.recorder.AddDetail("client's PBKDF2"), g.recorder.AddDetail("first join")
		for _, trace := range traces {
			steps := trace.stepDurations
			login.Record(trace.startTime, steps[0]+steps[1]+steps[2]+steps[3], report.Failure{})
			hashing.Record(trace.startTime, steps[4], report.Failure{})
			join.Record(trace.startTime, steps[5], report.Failure{})
		}
	})
}

// addTracedQueries schedules first queries, and calls recordTraces with those of each phase after the run.
func (g *generator) addTracedQueries(source firstQuerySource, recordTraces func([]firstQueryTrace)) {
	if source.databaseCount == 0 {
		return
	}
	// Names are hashed, so consecutive indexes are spread over the key space.
	var visitCount atomic.Int64
	visitCount.Store(g.newRandom().Int64N(int64(source.databaseCount)))
	var mutex sync.Mutex
	tracesByPhase := map[int][]firstQueryTrace{}
	arrivals := g.addOneShotStream(source.seriesName, g.FirstQueryRate, func(ctx context.Context, random *rand.Rand) error {
		name, startTime := source.getName(int(visitCount.Add(1)%int64(source.databaseCount))), time.Now()
		connection, err := source.connect(ctx, name)
		if err != nil {
			return addDatabaseName(name, err)
		}
		// The latency ends with the answer.
		defer func() { go connection.Close() }()
		if err := source.runQuery(app.NewDataset(name), connection, random); err != nil {
			return addDatabaseName(name, err)
		}
		login := connection.GetLoginTimes()
		hashingDuration := login.Proof.Sub(login.Challenge)
		trace := firstQueryTrace{startTime.Sub(g.startTime), time.Since(startTime), connection.GetServerAddress(), [...]time.Duration{
			login.Connect.Sub(startTime), login.TLS.Sub(login.Connect), login.Startup.Sub(login.TLS),
			login.Ready.Sub(login.Startup) - hashingDuration, hashingDuration, time.Since(login.Ready),
		}}
		mutex.Lock()
		defer mutex.Unlock()
		phaseIndex := g.recorder.GetPhaseIndex(trace.startTime)
		tracesByPhase[phaseIndex] = append(tracesByPhase[phaseIndex], trace)
		return nil
	})
	arrivals.poolWait = g.recorder.AddDetail("(wait for the generator)")
	g.finishers = append(g.finishers, func() {
		for _, phaseIndex := range slices.Sorted(maps.Keys(tracesByPhase)) {
			recordTraces(tracesByPhase[phaseIndex])
		}
	})
}

// recordSlowestTraces records the steps of the slowest 1% of traces, and returns those.
func (g *generator) recordSlowestTraces(seriesName string, traces []firstQueryTrace) []firstQueryTrace {
	slices.SortFunc(traces, func(left, right firstQueryTrace) int { return cmp.Compare(right.latency, left.latency) })
	slowest := traces[:(len(traces)+99)/100]
	g.recordSteps(seriesName+slowestInfix, slowest)
	return slowest
}

func (g *generator) recordSteps(namePrefix string, traces []firstQueryTrace) {
	for index, step := range firstQuerySteps {
		detail := g.recorder.AddDetail(namePrefix + step)
		for _, trace := range traces {
			detail.Record(trace.startTime, trace.stepDurations[index], report.Failure{})
		}
	}
}

// findCommonestKey returns the key that most traces have, and their count.
func findCommonestKey[Key comparable](traces []firstQueryTrace, getKey func(firstQueryTrace) Key) (commonest Key, count int) {
	counts := map[Key]int{}
	for _, trace := range traces {
		key := getKey(trace)
		counts[key]++
		if counts[key] > count {
			commonest, count = key, counts[key]
		}
	}
	return commonest, count
}
