package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/report"
)

const (
	watchInterval = 250 * time.Millisecond
	// memorySampleSecondCount spaces the samples of the nodes' memory, each of which costs them a scrape.
	memorySampleSecondCount = 5
)

// watchMemory samples the nodes' memory periodically, and in the last second of each phase.
func (n *noisy) watchMemory(ctx context.Context) {
	for second := range int(n.recorder.GetDuration().Seconds()) {
		isDue := (second+1)%memorySampleSecondCount == 0 || n.recorder.IsPhaseEnd(second+1)
		if isDue && n.sleepUntil(ctx, time.Duration(second)*time.Second) {
			n.recorder.ObserveResidentSize(second, n.CPU.ReadMaxResidentSize(ctx))
		}
	}
}

// watchPlacement records when a viral database gets its own range, and when that range's leader or replicas change.
func (n *noisy) watchPlacement(ctx context.Context, name string, startTime, endTime time.Duration) {
	var previous *adminapi.Range
	for dueTime := startTime; dueTime < endTime && n.sleepUntil(ctx, dueTime); dueTime = n.getElapsed() + watchInterval {
		requestContext, cancel := context.WithTimeout(ctx, n.Timeout)
		ranges, err := n.cluster.Admin.ListDatabaseRanges(requestContext, name)
		cancel()
		if err != nil || len(ranges) == 0 || ranges[0].LeaderNodeID == 0 {
			continue
		}
		current := &ranges[0]
		addEvent := func(kind, format string, arguments ...any) {
			n.recorder.AddEvent(report.Event{Second: n.getElapsed().Seconds(), Kind: kind, Database: name, Detail: fmt.Sprintf(format, arguments...)})
		}
		if previous == nil {
			n.recorder.AddNote("viral %s started in a range of %d databases, led by node %d", name, current.DatabaseCount, current.LeaderNodeID)
			previous = current
		}
		if previous.DatabaseCount > 1 && current.DatabaseCount <= 1 {
			addEvent(report.SplitEvent, "alone in range %d, %.1f s into its traffic", current.RangeID, (n.getElapsed() - startTime).Seconds())
		}
		if previous.LeaderNodeID != current.LeaderNodeID || !slices.Equal(previous.ReplicaNodeIDs, current.ReplicaNodeIDs) {
			addEvent(report.MoveEvent, "from leader %d of %v to leader %d of %v",
				previous.LeaderNodeID, previous.ReplicaNodeIDs, current.LeaderNodeID, current.ReplicaNodeIDs)
		}
		previous = current
	}
}

func (n *noisy) addConsumptionWatch(name, description string, startTime, endTime time.Duration) {
	if n.cluster != nil {
		n.tasks = append(n.tasks, func(ctx context.Context) { n.watchConsumption(ctx, name, description, startTime, endTime) })
	}
}

// watchConsumption compares a database's usage with its budget. The sustained rate is that of the second half of its
// time, by when the burst is spent.
func (n *noisy) watchConsumption(ctx context.Context, name, description string, startTime, endTime time.Duration) {
	var databases []adminapi.Database
	var seconds []float64
	for _, dueTime := range []time.Duration{startTime, (startTime + endTime) / 2, endTime} {
		n.sleepUntil(ctx, dueTime)
		requestContext, cancel := context.WithTimeout(ctx, n.Timeout)
		database, err := n.cluster.Admin.GetDatabase(requestContext, name)
		cancel()
		if err != nil {
			n.recorder.AddNote("the usage of %s is unknown: %v", description, err)
			return
		}
		databases, seconds = append(databases, database), append(seconds, n.getElapsed().Seconds())
	}
	budget, usage := databases[2].Budget, databases[2].Usage
	n.recorder.AddNote("%s used %d RU in %.0f s, and %.0f RU/s in the second half; its budget is %d RU/s with a burst of %d RU",
		description, usage.RequestUnits-databases[0].Usage.RequestUnits, seconds[2]-seconds[0],
		float64(usage.RequestUnits-databases[1].Usage.RequestUnits)/(seconds[2]-seconds[1]), budget.RUPerSecond, budget.BurstRU)
}
