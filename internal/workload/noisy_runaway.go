package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

const (
	// runawayTimeout is how long after its phases a runaway's finite operation counts as hung.
	runawayTimeout = time.Minute
	// connectionLeadTime is the interval before a runaway's start over which its connections are opened.
	connectionLeadTime = 2 * time.Second
	// unfinishedCause is the outcome of an endless operation that is still running when its phases end.
	unfinishedCause = "unfinished"
)

// runawayTenant is a database whose app has one kind of bug, and is active in [startTime, endTime).
type runawayTenant struct {
	name               string
	kind               app.RunawayKind
	startTime, endTime time.Duration
}

// getRunawayKindIndex returns the kind of the database at index of n.runawayNames.
func (n *noisy) getRunawayKindIndex(index int) int {
	return index / n.options.getOwnCount(n.options.Runaways)
}

// addRunaways lets the databases of each kind run through that kind's phases.
func (n *noisy) addRunaways(boundaries []time.Duration) {
	series, modeCount := n.recorder.AddSeries("runaway"), len(n.options.Modes)
	for index, name := range n.runawayNames {
		kindIndex := n.getRunawayKindIndex(index)
		tenant := runawayTenant{name, n.kinds[kindIndex], boundaries[kindIndex*modeCount], boundaries[(kindIndex+1)*modeCount]}
		for range n.options.RunawayConnections * (1 + tenant.kind.ExtraLoopFactor) {
			random := n.newRandom()
			n.tasks = append(n.tasks, func(ctx context.Context) { n.loopRunaway(ctx, tenant, series, random) })
		}
		n.addConsumptionWatch(name, fmt.Sprintf("runaway %s (%s)", name, tenant.kind.Name), tenant.startTime, tenant.endTime)
	}
}

// loopRunaway is a closed loop. Its errors are expected, so they count with their real latency. At the deadline, the
// driver cancels the running statement.
func (n *noisy) loopRunaway(ctx context.Context, tenant runawayTenant, series *report.Series, random *rand.Rand) {
	deadline := tenant.endTime
	if !tenant.kind.IsEndless {
		deadline += runawayTimeout
	}
	ctx, cancel := context.WithDeadline(ctx, n.startTime.Add(deadline))
	defer cancel()
	pooled := &pooledConnection{target: n.Target, name: tenant.name}
	defer pooled.close()
	// An app's pool is open before its bug starts. A failure here recurs in the loop, which records it.
	if n.sleepUntil(ctx, tenant.startTime-time.Duration(random.Int64N(int64(connectionLeadTime)))) {
		_ = pooled.use(ctx, runawayTimeout, func(*client.Connection) error { return nil })
	}
	connect := func() (*client.Connection, error) { return n.Target.Connect(ctx, tenant.name) }
	for dueTime := tenant.startTime; dueTime < tenant.endTime && n.sleepUntil(ctx, dueTime); {
		err := pooled.use(ctx, deadline-n.getElapsed(), func(connection *client.Connection) error {
			return tenant.kind.Run(n.runaway, app.RunawayLoop{Context: ctx, Connection: connection, Random: random, Connect: connect})
		})
		endTime, failure := n.getElapsed(), classifyError(err)
		if err != nil && tenant.kind.IsEndless && endTime >= deadline && failure.Cause != report.WrongAnswerCause {
			failure.Cause = unfinishedCause
		}
		series.Record(dueTime, endTime-dueTime, failure)
		dueTime = endTime
		if err != nil && !tenant.kind.RetriesAtOnce {
			dueTime += n.options.RunawayRetryDelay
		}
	}
}
