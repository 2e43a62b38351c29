// Package verify records what SQL clients send to a cluster and receive from it, under a workload whose results reveal
// any broken guarantee. Package check judges the record. Both derive from the documented behavior alone.
package verify

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// reconnectDelay keeps the clients of a stopped query node from filling the history.
const reconnectDelay = 100 * time.Millisecond

// Run is one verification run.
type Run struct {
	cluster  *client.Cluster
	options  Options
	progress io.Writer

	databases []database
	// tenantNames are the databases under full load.
	tenantNames  []string
	createdNames sync.Map
	header       history.Header
	// randomCount numbers the random streams, in an order that depends only on the options.
	randomCount uint64

	mutex      sync.Mutex
	operations []*history.Operation
}

// Record runs the clients for Options.Duration or until ctx ends, and then reads the final state, for which it waits up
// to Options.Timeout. A further call continues the same history, and invalidates the previous result.
func (r *Run) Record(ctx context.Context) *history.History {
	header := &r.header
	if header.StartTime.IsZero() {
		*header = history.Header{Seed: r.options.Seed, StartTime: time.Now(), NodeCount: r.cluster.GetNodeCount(), HasNoFaults: r.options.NoFaults}
	}
	for _, operation := range r.operations {
		operation.IsFinal = false
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.Duration)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { r.watchPlacement(ctx, &header.Placement) })
	placementRandom := r.makeRandom()
	group.Go(func() { r.changePlacement(ctx, placementRandom) })
	for _, database := range r.databases {
		for _, scenario := range database.scenarios {
			for range scenario.clientCount {
				s := r.makeSession(database, scenario)
				group.Go(func() { r.runClient(ctx, s, scenario) })
			}
		}
	}
	r.printProgress(ctx)
	header.Duration = r.getElapsedTime()
	group.Wait()
	r.readFinalStates()
	return &history.History{Header: *header, Operations: r.operations}
}

func (r *Run) makeRandom() *rand.Rand {
	r.randomCount++
	return rand.New(rand.NewPCG(r.options.Seed, r.randomCount))
}

// makeSession assigns the query nodes in turn. A client stays with its node, also while that is down or cut off.
func (r *Run) makeSession(database database, scenario scenario) *session {
	random := r.makeRandom()
	node := int(r.randomCount) % r.cluster.GetNodeCount()
	return &session{run: r, scenario: scenario.name, database: database.name, node: node, random: random}
}

func (r *Run) runClient(ctx context.Context, s *session, scenario scenario) {
	defer s.disconnect()
	for sleep(ctx, time.Duration(s.random.ExpFloat64()*float64(scenario.interval)/r.options.Load)) {
		scenario.runOperation(s)
		if s.connection == nil && s.operation != nil && s.hasFailed() {
			sleep(ctx, reconnectDelay)
		}
	}
}

func (r *Run) readFinalStates() {
	ctx, cancel := context.WithTimeout(context.Background(), r.options.Timeout)
	defer cancel()
	var group sync.WaitGroup
	for _, database := range r.databases {
		for _, scenario := range database.scenarios {
			if scenario.readFinalState == nil {
				continue
			}
			s := r.makeSession(database, scenario)
			s.isFinal = true
			group.Go(func() { r.readFinalState(ctx, s, scenario) })
		}
	}
	group.Wait()
}

// readFinalState retries after transient errors. The checkers report a final read that never succeeds.
func (r *Run) readFinalState(ctx context.Context, s *session, scenario scenario) {
	defer s.disconnect()
	for {
		scenario.readFinalState(s)
		if s.operation == nil || !s.hasFailed() || !s.operation.Error.IsTransient() || !sleep(ctx, reconnectDelay) {
			return
		}
		// A new connection would be charged to a bucket that is already empty.
		if s.operation.GetSQLState() != string(sqlstate.ConfigurationLimitExceeded) {
			s.disconnect()
			s.node = (s.node + 1) % r.cluster.GetNodeCount()
		}
	}
}

func (r *Run) getElapsedTime() time.Duration { return time.Since(r.header.StartTime) }

func (r *Run) addOperation(operation *history.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

// printProgress prints the outcomes of each second until ctx ends.
func (r *Run) printProgress(ctx context.Context) {
	r.mutex.Lock()
	printedCount := len(r.operations)
	r.mutex.Unlock()
	for sleep(ctx, time.Second) {
		r.mutex.Lock()
		recent := r.operations[printedCount:]
		r.mutex.Unlock()
		printedCount += len(recent)
		counts := map[history.Outcome]int{}
		for _, operation := range recent {
			counts[operation.Outcome]++
		}
		fmt.Fprintf(r.progress, "%4.0f s: %d committed, %d failed, %d unknown\n",
			r.getElapsedTime().Seconds(), counts[history.Committed], counts[history.Failed], counts[history.Unknown])
	}
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
