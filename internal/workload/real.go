package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

// RealWorkload names the reports of the real test.
const RealWorkload = "real"

// The phases of the real test, in their order.
const (
	idlePhase, warmupPhase, mixPhase, rampPhase, noisyPhase = "idle", "warmup", "mix", "ramp", "noisy"
	failoverPhase, recoveredPhase, headroomPhase            = "failover", "recovered", "headroom"
)

const (
	// The fault comes faultDelay into failoverPhase, when the CPU time has been sampled. That phase ends failoverDuration later.
	faultDelay, failoverDuration = 2 * time.Second, 5 * time.Second
	// Placement has settled once no range has changed for settledDuration.
	settledDuration = 5 * time.Second
	// realSizeSigma puts the largest of 36,000 databases at 400 times the median.
	realSizeSigma = 1.5
	// A viral tenant's pool sustains its rate up to a mean latency of targetLatency.
	targetLatency = 50 * time.Millisecond
	// The mix has one migration, and one database that is created and deleted, per these numbers of operations.
	operationsPerMigration, operationsPerChurn = 4000, 8000
)

// RealOptions configure the real test. Rates and counts are over all generators, and the defaults fit on four cores.
type RealOptions struct {
	Prefix        string   `default:"real" json:"prefix" help:"Prefix of the databases' names."`
	Databases     int      `default:"1500" json:"databases" help:"Number of databases."`
	ActivePercent float64  `default:"3" json:"active_percent" help:"Share of the databases that get the app mix."`
	MedianKB      int      `default:"500" json:"median_kb" help:"Median size of an active database. Sizes are log-normal, up to 200 MB."`
	Rate          float64  `default:"1500" json:"rate" help:"App-mix operations per second."`
	Connections   int      `default:"600" json:"connections" help:"Limit on the pooled connections of the app mix, which are divided by traffic; a growing pool may always have 10."`
	NullAddr      []string `json:"-" placeholder:"ADDR" help:"Addresses of \"workload null-server\" on query machines. They use TLS if the cluster does."`

	Modes             []string `group:"Noisy tests" default:"reads,writes" json:"modes" help:"One noisy test in its own range for each entry, which is a mode of \"workload noisy\"."`
	ViralRate         float64  `group:"Noisy tests" default:"300" json:"viral_rate" help:"Peak queries per second of each test's viral database."`
	Neighbors         int      `group:"Noisy tests" default:"400" json:"neighbors" help:"Least number of idle databases in each test's range."`
	Steady            int      `group:"Noisy tests" default:"3" json:"steady" help:"Steady databases in each test's range, with 50 operations per second each."`
	SteadyConnections int      `group:"Noisy tests" default:"10" json:"steady_connections" help:"Pool size of each steady database."`
	RunawayRows       int      `group:"Noisy tests" default:"4000" json:"runaway_rows" help:"Rows in the table that each test's runaway scans, joins and sorts."`

	SettleTimeout time.Duration `group:"Phases" default:"5m" json:"-" help:"Longest wait before the run until no range has split, merged or moved for 5 s."`
	Idle          time.Duration `group:"Phases" default:"5s" json:"idle_ns" help:"Time with first queries alone."`
	Warmup        time.Duration `group:"Phases" default:"4s" json:"warmup_ns" help:"Time in which the app mix is not measured yet."`
	Mix           time.Duration `group:"Phases" default:"10s" json:"mix_ns" help:"Time without viral or runaway traffic."`
	Ramp          time.Duration `group:"Phases" default:"5s" json:"ramp_ns" help:"Time in which the viral databases reach their peak rate."`
	Duration      time.Duration `group:"Phases" default:"16s" json:"duration_ns" help:"Time at the full load."`
	Failover      time.Duration `group:"Phases" json:"failover_ns" help:"Then lose a failure domain for this long, which is at least 6s. With --step run, cause that yourself, 2 s into the phase."`
	Headroom      time.Duration `group:"Phases" json:"headroom_ns" help:"Then offer twice the full load for this long."`
	Options
}

// Validate checks the options, for at least two generators.
func (o RealOptions) Validate() error {
	for _, mode := range o.Modes {
		if app.ViralMixes[mode] == nil {
			return fmt.Errorf("--modes has %q, expected a mode of \"workload noisy\"", mode)
		}
	}
	if o.Failover != 0 && o.Failover < failoverDuration+time.Second {
		return fmt.Errorf("--failover is %v, expected 0s or at least %v", o.Failover, failoverDuration+time.Second)
	}
	return cmp.Or(
		o.validate(o.Prefix),
		checkRange("--median-kb", o.MedianKB, app.MinUserCount*app.BytesPerUser/1000, maxActiveSize/1000),
		checkRange("--rate", o.Rate, 1, maxRate*float64(o.GeneratorCount)),
		checkRange("--neighbors", o.Neighbors, 0, maxDatabaseCount),
		checkRange("--idle", o.Idle, time.Second, maxPhaseDuration),
		checkRange("--mix", o.Mix, time.Second, maxPhaseDuration),
		checkRange("--failover", o.Failover, 0, maxPhaseDuration),
		checkRange("--headroom", o.Headroom, 0, maxPhaseDuration),
		o.makeFleetOptions().validate(),
		o.makeNoisyOptions(0, "reads").validate(),
	)
}

// GetFaultTime returns the time from the start at which the failure domain is lost.
func (o RealOptions) GetFaultTime() (faultTime time.Duration) {
	for _, duration := range []time.Duration{o.Idle, o.Warmup, o.Mix, o.Ramp, o.Duration, faultDelay} {
		faultTime += duration.Truncate(time.Second)
	}
	return faultTime
}

// makeFleetOptions returns the share of a load generator. These are numbered without generator 0, which sends the first queries.
func (o RealOptions) makeFleetOptions() FleetOptions {
	o.GeneratorIndex, o.GeneratorCount = max(0, o.GeneratorIndex-1), max(1, o.GeneratorCount-1)
	rate := o.Rate / float64(o.GeneratorCount)
	return FleetOptions{
		Prefix: o.Prefix, Databases: o.Databases, ActivePercent: o.ActivePercent, Users: o.MedianKB * 1000 / app.BytesPerUser, SizeSigma: realSizeSigma,
		Pages: true, Rate: rate, MigrationRate: rate / operationsPerMigration, ChurnRate: rate / operationsPerChurn,
		Connections: o.Connections / o.GeneratorCount, Warmup: o.Warmup, Duration: o.Duration, Options: o.Options,
	}
}

// makeNoisyOptions returns a noisy test without idle databases, which one generator runs.
func (o RealOptions) makeNoisyOptions(testIndex int, mode string) NoisyOptions {
	o.GeneratorIndex, o.GeneratorCount = 0, 1
	return NoisyOptions{
		Prefix: fmt.Sprintf("%s_n%d", o.Prefix, testIndex), Steady: o.Steady, SteadyRate: 50, SteadyConnections: o.SteadyConnections,
		Modes: []string{mode}, Viral: 1, ViralRate: o.ViralRate, Ramp: o.Ramp, Hold: o.Duration, ViralUsers: 200, DefaultViralBudget: true,
		ViralConnections: min(max(int(o.ViralRate*targetLatency.Seconds()), defaultMaxPoolSize), maxPoolSize),
		Runaways:         1, RunawayKinds: []string{"queries"}, RunawayRows: o.RunawayRows, RunawayConnections: 4, RunawayRetryDelay: 10 * time.Millisecond,
		Options: o.Options,
	}
}

// realTest is one generator of the real test.
type realTest struct {
	*fleet
	options RealOptions
}

func newRealTest(environment Environment, options RealOptions) (*realTest, error) {
	if _, isCluster := environment.Target.(*client.Cluster); !isCluster {
		return nil, errors.New("the real test needs a baltradb cluster")
	} else if err := cmp.Or(checkRange("--generator-count", options.GeneratorCount, 2, maxDatabaseCount), options.Validate()); err != nil {
		return nil, err
	}
	if options.GeneratorIndex != 1 {
		environment.CPU.MetricsURLs = nil
	}
	fleetOptions, g := options.makeFleetOptions(), newGenerator(RealWorkload, environment, options.Options, options)
	g.Options = fleetOptions.Options
	return &realTest{newFleet(g, fleetOptions), options}, nil
}

// RunReal runs one generator's part of a step, which is setup, run or delete. Generator 0 has no part in setup, and delete has no report.
func RunReal(ctx context.Context, environment Environment, step string, options RealOptions) (*report.Report, error) {
	r, err := newRealTest(environment, options)
	var result *report.Report
	switch {
	case err != nil || step == "setup" && options.GeneratorIndex == 0:
		return nil, err
	case step == "delete" && options.GeneratorIndex == 0:
		return nil, r.deleteNeighbors(ctx)
	case step != "run":
		r.fleet.options.Step = step
		return RunFleet(ctx, environment, r.fleet.options)
	}
	if err = r.waitUntilSettled(ctx); err != nil {
		return nil, err
	} else if options.GeneratorIndex == 0 {
		result, err = r.measureFirstQueries(ctx)
	} else {
		result, err = r.measureLoad(ctx)
	}
	if result != nil {
		compactReport(result)
	}
	return result, err
}

// waitUntilSettled keeps the splits and moves that follow a setup out of the run, and out of the choice of the noisy tests' ranges.
func (r *realTest) waitUntilSettled(ctx context.Context) error {
	startTime := time.Now()
	isStable, err := r.waitForPlacement(ctx, settledDuration, r.options.SettleTimeout)
	switch {
	case r.options.GeneratorIndex != 0 || r.options.SettleTimeout == 0:
	case isStable:
		r.recorder.AddNote("placement had been stable for %v after a wait of %.0f s", settledDuration, time.Since(startTime).Seconds())
	default:
		r.recorder.AddNote("warning: placement did not settle within --settle-timeout %v", r.options.SettleTimeout)
	}
	return err
}

// addPhases returns the start of each phase by name.
func (r *realTest) addPhases() map[string]time.Duration {
	startTimes, o := map[string]time.Duration{}, r.options
	for _, phase := range []struct {
		name     string
		duration time.Duration
	}{
		{idlePhase, o.Idle}, {warmupPhase, o.Warmup}, {mixPhase, o.Mix}, {rampPhase, o.Ramp}, {noisyPhase, o.Duration},
		{failoverPhase, min(2*o.Failover, faultDelay+failoverDuration)}, {recoveredPhase, o.Failover - failoverDuration}, {headroomPhase, o.Headroom},
	} {
		startTimes[phase.name] = r.recorder.AddPhase(phase.name, phase.duration)
	}
	return startTimes
}

// measureLoad runs this generator's share of the app mix. The noisy tests go to the last generators, one each in turn.
func (r *realTest) measureLoad(ctx context.Context) (*report.Report, error) {
	startTimes := r.addPhases()
	endTime := r.recorder.GetDuration()
	r.streamStartTime = startTimes[warmupPhase]
	arrivals := r.addStream(r.recorder.AddSeries(appMixSeries), r.fleet.options.Rate)
	if r.options.Headroom > 0 {
		factor := 2 + r.options.ViralRate*float64(len(r.options.Modes))/r.options.Rate
		arrivals.peakRate, arrivals.reservedShare = arrivals.peakRate*factor, 1-1/factor
		arrivals.overloadStartTime, arrivals.overloadEndTime = startTimes[headroomPhase], endTime
	}
	tenants := r.addAppMix(arrivals)
	defer func() { closeTenants(tenants) }()
	r.addBackgroundStreams()
	var noisyNames []string
	for testIndex := r.GeneratorCount - 1 - r.GeneratorIndex; testIndex < len(r.options.Modes); testIndex += r.GeneratorCount {
		mode := r.options.Modes[testIndex]
		n, err := newNoisy(r.generator, r.options.makeNoisyOptions(testIndex, mode))
		if err != nil {
			return nil, err
		} else if err := n.createDatabases(ctx); err != nil {
			return nil, err
		}
		tenants, noisyNames = append(tenants, n.addSteadyTenants()...), append(noisyNames, n.names...)
		r.recorder.AddSeries(viralSeries)
		n.viralDetail = r.recorder.AddDetail(viralSeries + " " + mode)
		boundaries := []time.Duration{startTimes[rampPhase], endTime}
		tenants = append(tenants, n.addViralTenants(boundaries)...)
		n.addRunaways(boundaries)
	}
	result, err := r.measureTenants(ctx, tenants)
	return result, cmp.Or(err, r.deleteDatabases(ctx, len(noisyNames), func(index int) string { return noisyNames[index] }))
}

// compactReport makes the size of a report independent of the length of the run.
func compactReport(result *report.Report) {
	result.Timelines = nil
	for index := range result.Phases {
		if phase := &result.Phases[index]; phase.Name != noisyPhase {
			phase.Rows = slices.DeleteFunc(phase.Rows, func(row report.Row) bool {
				return slices.ContainsFunc(app.FullMix, func(operation app.Operation) bool { return operation.Name == row.Name })
			})
		}
	}
}
