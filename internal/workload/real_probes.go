package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/nullserver"
	"github.com/baltra/baltradb/internal/workload/report"
)

const neighborSeries, nullSeries = "neighbor's first query", "null server"

// measureFirstQueries sends first queries to the whole fleet, to the ranges of the noisy tests, and to the null servers.
func (r *realTest) measureFirstQueries(ctx context.Context) (*report.Report, error) {
	var idleNames []string
	for number := r.fleet.options.getActiveCount(); number < r.options.Databases; number++ {
		idleNames = append(idleNames, r.fleet.options.makeName(number))
	}
	neighborNames, err := r.prepareNeighbors(ctx, idleNames)
	if err != nil {
		return nil, err
	}
	nullTargets := map[string]client.Target{}
	for _, address := range r.options.NullAddr {
		if nullTargets[address], err = nullserver.NewTarget(address, r.Target.(*client.Cluster).MakeConfig("").TLSConfig); err != nil {
			return nil, err
		}
	}
	noisyStartTime := r.addPhases()[noisyPhase]
	for _, source := range []firstQuerySource{
		{firstQuerySeries, r.Target.Connect, len(idleNames), func(index int) string { return idleNames[index] }, app.Dataset.RunFirstQuery},
		{neighborSeries, r.Target.Connect, len(neighborNames), func(index int) string { return neighborNames[index] }, app.Dataset.RunFirstQuery},
		{
			nullSeries, func(ctx context.Context, address string) (*client.Connection, error) {
				return nullTargets[address].Connect(ctx, "null")
			},
			len(r.options.NullAddr), func(index int) string { return r.options.NullAddr[index] }, runNullQuery,
		},
	} {
		r.addTracedQueries(source, func(traces []firstQueryTrace) {
			slowest := r.recordSlowestTraces(source.seriesName, traces)
			if r.recorder.GetPhaseIndex(traces[0].startTime) == r.recorder.GetPhaseIndex(noisyStartTime) {
				r.recordSteps(source.seriesName+stepInfix, traces)
				r.recordConcentration(source.seriesName, slowest)
			}
		})
	}
	// The cluster does not serve these.
	r.recorder.AddSeries(nullSeries).ExtraOperationCount = -1
	return r.measureTenants(ctx, nil)
}

// deleteNeighbors deletes the databases that prepareNeighbors has created in all runs.
func (r *realTest) deleteNeighbors(ctx context.Context) error {
	pattern, names := regexp.MustCompile("^"+r.options.Prefix+`_n\d+_1_\d+$`), []string(nil)
	for database, err := range r.Target.(*client.Cluster).Admin.ListDatabases(ctx) {
		if err != nil {
			return err
		} else if pattern.MatchString(database.Name) {
			names = append(names, database.Name)
		}
	}
	return cmp.Or(r.deleteDatabases(ctx, len(names), func(index int) string { return names[index] }), r.checkSkippedSteps())
}

func runNullQuery(_ app.Dataset, connection *client.Connection, _ *rand.Rand) error {
	_, err := connection.Query("")
	return err
}

// prepareNeighbors returns the idle databases in the noisy tests' ranges, in random order. It creates those that the fleet lacks,
// and later runs reuse them.
func (r *realTest) prepareNeighbors(ctx context.Context, idleNames []string) ([]string, error) {
	existingByTest, missingByTest := make([][]string, len(r.options.Modes)), make([][]string, len(r.options.Modes))
	var group errgroup.Group
	for testIndex := range r.options.Modes {
		group.Go(func() error {
			return r.retry(ctx, func(ctx context.Context) (err error) {
				existingByTest[testIndex], missingByTest[testIndex], err = r.chooseNeighbors(ctx, testIndex, idleNames)
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	createdNames := slices.Concat(missingByTest...)
	names := append(slices.Concat(existingByTest...), createdNames...)
	r.newRandom().Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return names, r.forEach(ctx, "creating neighbors", len(createdNames), func(ctx context.Context, index int) error {
		return r.loadDataset(ctx, createdNames[index], nil, app.MinUserCount)
	})
}

// chooseNeighbors returns those of idleNames that are in a noisy test's range, and names for the databases that it lacks.
func (r *realTest) chooseNeighbors(ctx context.Context, testIndex int, idleNames []string) (existingNames, missingNames []string, err error) {
	n, err := newNoisy(r.generator, r.options.makeNoisyOptions(testIndex, r.options.Modes[testIndex]))
	if err != nil {
		return nil, nil, err
	}
	// The names differ from those of the test's load generator.
	n.options.GeneratorIndex = 1
	locations, err := n.findNeighbors(ctx, append([]string{n.options.Prefix}, idleNames...))
	if err != nil {
		return nil, nil, err
	}
	for _, location := range locations[1:] {
		existingNames = append(existingNames, location.Name)
	}
	missingNames, err = n.chooseNames(ctx, max(0, r.options.Neighbors-len(existingNames)))
	return existingNames, missingNames, err
}

// recordConcentration tells a stall or a slow node from a tail that is everywhere.
func (r *realTest) recordConcentration(seriesName string, slowest []firstQueryTrace) {
	second, secondCount := findCommonestKey(slowest, func(trace firstQueryTrace) int { return int(trace.startTime / time.Second) })
	address, addressCount := findCommonestKey(slowest, func(trace firstQueryTrace) string { return trace.serverAddress })
	r.recorder.AddNote("%s: of the %d slowest at the full load, %d began in second %d, and %d went to %s", seriesName, len(slowest), secondCount, second, addressCount, address)
}
