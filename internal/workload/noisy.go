package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

const (
	steadySeries, viralSeries = "steady", "viral"
	steadyUserCount           = 20
	// viralRUPerOperation sizes a viral tenant's budget, at twice the cost of a small write.
	viralRUPerOperation = 20
)

// NoisyOptions configure the noisy test. Counts of databases are over all generators.
type NoisyOptions struct {
	Prefix        string        `default:"noisy" json:"prefix" help:"Prefix of the databases' names."`
	Keep          bool          `json:"-" help:"Keep the databases after the run."`
	Idle          int           `default:"5000" json:"idle" help:"Number of idle databases."`
	Warmup        time.Duration `json:"warmup_ns" help:"Length of a phase before the quiet one, in which plans are compiled and the setup's background work ends."`
	Quiet         time.Duration `default:"10s" json:"quiet_ns" help:"Length of the phase without viral or runaway traffic."`
	RepackTimeout time.Duration `json:"-" help:"After the traffic, wait up to this long until the databases share one range again, and report how long that took."`

	Steady            int     `default:"10" json:"steady" help:"Number of steady databases, on the default budget."`
	SteadyRate        float64 `default:"50" json:"steady_rate" help:"App-mix operations per second of each steady database."`
	SteadyConnections int     `default:"2" json:"steady_connections" help:"Pool size of each steady database."`

	Modes              []string      `group:"Viral tenants" default:"reads,writes,hot-row" enum:"reads,pages,writes,hot-row,serial-inserts,uuid-inserts,hot-upsert,hot-check,hot-trigger,hot-mixed,insert-counter,insert-blind-counter" json:"modes" help:"One phase for each, with its own viral databases: ${enum}."`
	Viral              int           `group:"Viral tenants" default:"1" json:"viral" help:"Number of viral databases in each phase."`
	ViralRate          float64       `group:"Viral tenants" default:"20000" json:"viral_rate" help:"Peak queries per second of each."`
	Ramp               time.Duration `group:"Viral tenants" default:"60s" json:"ramp_ns" help:"Time from zero to the peak rate; 0s is a step."`
	Hold               time.Duration `group:"Viral tenants" default:"10s" json:"hold_ns" help:"Time at the peak rate."`
	Overload           time.Duration `group:"Viral tenants" json:"overload_ns" help:"After --hold, offer --overload-rate for this long, and then the peak rate for --hold again."`
	OverloadRate       float64       `group:"Viral tenants" default:"160000" json:"overload_rate" help:"Queries per second of each during --overload."`
	ViralDatabase      string        `group:"Viral tenants" placeholder:"NAME" json:"viral_database,omitempty" help:"Use this viral database of an earlier run with --keep, in every phase. Several runs can read it at once."`
	ViralBudget        int64         `group:"Viral tenants" xor:"budget" json:"viral_budget" placeholder:"RU" help:"RU per second of each, and its burst. The report then gives its consumption. Default: enough for its highest rate."`
	DefaultViralBudget bool          `group:"Viral tenants" xor:"budget" json:"default_viral_budget,omitempty" help:"Leave each on the cluster's default budget of request units, and report its consumption."`
	ViralUsers         int           `group:"Viral tenants" default:"200" json:"viral_users" help:"Users in each; each user has 10 posts."`
	ViralConnections   int           `group:"Viral tenants" default:"256" json:"viral_connections" help:"Pool size of each. It must exceed the rate times the latency, or the pool limits the rate."`

	Runaways           int           `group:"Runaway tenants" default:"1" json:"runaways" help:"Number of runaway databases of each kind."`
	RunawayKinds       []string      `group:"Runaway tenants" default:"queries" json:"runaway_kinds" help:"Each kind runs through every mode, with its own databases: queries (a scan, a cross join and a sort), scan, cross-join, recursive-cte, plpgsql-loop, huge-sort, huge-string, regex, write-flood, bulk-load, ddl-flood, connection-storm, prepared-statements, unread-results, abandoned-transaction, retry-loop, full-storage, or all."`
	RunawayRows        int           `group:"Runaway tenants" default:"20000" json:"runaway_rows" help:"Rows in the table that each scans, joins and sorts."`
	RunawayConnections int           `group:"Runaway tenants" default:"4" json:"runaway_connections" help:"Concurrent loops of each."`
	RunawayRetryDelay  time.Duration `group:"Runaway tenants" default:"10ms" json:"runaway_retry_delay_ns" help:"Pause after an error, whatever the server's hint."`
	LargeRunawayBudget bool          `group:"Runaway tenants" json:"large_runaway_budget" help:"Give them a viral tenant's budget in place of the default."`
	Options
}

// noisy holds this generator's databases.
type noisy struct {
	*generator
	options NoisyOptions
	// cluster is nil for PostgreSQL, which has neither ranges nor budgets.
	cluster *client.Cluster
	runaway *app.Runaway
	kinds   []app.RunawayKind
	// viralDetail, if not nil, also records the viral operations.
	viralDetail *report.Series

	// The other name lists partition names. viralNames is ordered by phase, and runawayNames by kind.
	names, viralNames, runawayNames, steadyNames, idleNames []string
}

func newNoisy(g *generator, options NoisyOptions) (*noisy, error) {
	kinds, err := app.FindRunawayKinds(options.RunawayKinds)
	if err := cmp.Or(options.validate(), err); err != nil {
		return nil, err
	}
	n := &noisy{generator: g, options: options, runaway: app.NewRunaway(options.RunawayRows), kinds: kinds}
	n.cluster, _ = g.Target.(*client.Cluster)
	return n, nil
}

// RunNoisy runs the noisy test.
func RunNoisy(ctx context.Context, environment Environment, options NoisyOptions) (*report.Report, error) {
	n, err := newNoisy(newGenerator("noisy", environment, options.Options, options), options)
	if err != nil {
		return nil, err
	}
	if err := n.createDatabases(ctx); err != nil {
		return nil, err
	}
	result, err := n.measure(ctx)
	if err == nil && !options.Keep {
		err = n.deleteDatabases(ctx, len(n.names), func(index int) string { return n.names[index] })
	}
	return result, err
}

func (o NoisyOptions) validate() error {
	return cmp.Or(
		o.Options.validate(o.Prefix),
		checkRange("--idle", o.Idle, 0, maxDatabaseCount),
		checkRange("--warmup", o.Warmup, 0, maxPhaseDuration),
		checkRange("--quiet", o.Quiet, 0, maxPhaseDuration),
		checkRange("--steady", o.Steady, 0, maxConnectionCount),
		checkRange("--steady-rate", o.SteadyRate, 0, maxRate),
		checkRange("--steady-connections", o.SteadyConnections, 1, maxPoolSize),
		checkRange("the number of --modes", len(o.Modes), 1, len(app.ViralMixes)),
		checkRange("--viral", o.Viral, 0, maxConnectionCount),
		checkRange("--viral-rate", o.ViralRate, 1, maxRate),
		checkRange("--ramp", o.Ramp, 0, maxPhaseDuration),
		checkRange("--hold", o.Hold, max(0, time.Second-o.Ramp), maxPhaseDuration),
		checkRange("--overload", o.Overload, 0, maxPhaseDuration),
		checkRange("--overload-rate", o.getHighestRate(), o.ViralRate, maxRate),
		checkRange("--viral-budget", o.ViralBudget, 0, maxRate*viralRUPerOperation),
		checkRange("--viral-users", o.ViralUsers, app.MinUserCount, maxUserCount),
		checkRange("--viral-connections", o.ViralConnections, 1, maxConnectionCount),
		checkRange("--runaways", o.Runaways, 0, maxConnectionCount),
		checkRange("the number of --runaway-kinds", len(o.RunawayKinds), 1, len(app.RunawayKinds)),
		checkRange("--runaway-rows", o.RunawayRows, 1, 10*maxUserCount),
		checkRange("--runaway-connections", o.RunawayConnections, 1, maxConnectionCount),
		checkRange("--runaway-retry-delay", o.RunawayRetryDelay, 0, time.Minute),
	)
}

// getHighestRate returns the highest rate that a viral tenant offers.
func (o NoisyOptions) getHighestRate() float64 {
	if o.Overload > 0 {
		return o.OverloadRate
	}
	return o.ViralRate
}

func (n *noisy) measure(ctx context.Context) (*report.Report, error) {
	boundaries := n.addPhases()
	n.addFirstQueries(len(n.idleNames), func(index int) string { return n.idleNames[index] })
	tenants := slices.Concat(n.addSteadyTenants(), n.addViralTenants(boundaries))
	defer closeTenants(tenants)
	n.addRunaways(boundaries)
	n.tasks = append(n.tasks, n.watchMemory)
	if err := n.openTenants(ctx, tenants); err != nil {
		return nil, err
	}
	rangeCount, err := n.recordPacking(ctx)
	if err != nil {
		return nil, err
	}
	if err := n.run(ctx); err != nil {
		return nil, err
	}
	endTime := n.getElapsed()
	if err = n.verifyTenants(ctx, tenants); err == nil && n.cluster != nil && n.options.RepackTimeout > 0 {
		err = n.waitUntilRepacked(ctx, endTime, rangeCount)
	}
	return n.recorder.Finish(), err
}

// addPhases adds the quiet phase, and one for each runaway kind and mode. Of those, phase i runs in
// [boundaries[i], boundaries[i+1]).
func (n *noisy) addPhases() (boundaries []time.Duration) {
	n.recorder.AddPhase("warmup", n.options.Warmup)
	n.recorder.AddPhase("quiet", n.options.Quiet)
	for _, kind := range n.kinds {
		for _, name := range n.options.Modes {
			if len(n.kinds) > 1 {
				name = kind.Name + "/" + name
			}
			boundaries = append(boundaries, n.recorder.AddPhase(name, n.options.Ramp+n.options.Hold))
			if n.options.Overload > 0 {
				n.recorder.AddPhase(name+"/overload", n.options.Overload)
				n.recorder.AddPhase(name+"/recovery", n.options.Hold)
			}
		}
	}
	return append(boundaries, n.recorder.GetDuration())
}

func (n *noisy) addSteadyTenants() (tenants []*activeTenant) {
	series, poolWait := n.recorder.AddSeries(steadySeries), n.recorder.AddDetail("(wait for a connection)")
	for index, name := range n.steadyNames {
		tenant := n.newActiveTenant(name, index, n.options.SteadyConnections)
		arrivals := n.addStream(series, n.options.SteadyRate)
		arrivals.poolWait = poolWait
		n.addTenantQueue(arrivals, 1, tenant, app.FullMix, nil)
		tenants = append(tenants, tenant)
	}
	return tenants
}

func (n *noisy) addViralTenants(boundaries []time.Duration) (tenants []*activeTenant) {
	series, lag := n.recorder.AddSeries(viralSeries), n.recorder.AddDetail("(generator lag)")
	countPerPhase := n.options.getOwnCount(n.options.Viral)
	for index, name := range n.viralNames {
		phaseIndex := index / countPerPhase
		arrivals := n.addStream(series, n.options.getHighestRate())
		arrivals.startTime, arrivals.endTime = boundaries[phaseIndex], boundaries[phaseIndex+1]
		arrivals.rampDuration, arrivals.lag = n.options.Ramp, lag
		arrivals.overloadStartTime = arrivals.startTime + n.options.Ramp + n.options.Hold
		arrivals.overloadEndTime, arrivals.reservedShare = arrivals.overloadStartTime+n.options.Overload, 1-n.options.ViralRate/arrivals.peakRate
		tenant := n.newActiveTenant(name, index, n.options.ViralConnections)
		mode := n.options.Modes[phaseIndex%len(n.options.Modes)]
		n.addTenantQueue(arrivals, 1, tenant, app.ViralMixes[mode], slices.Repeat([]*report.Series{n.viralDetail}, len(app.ViralMixes[mode])))
		if n.options.ViralBudget > 0 || n.options.DefaultViralBudget {
			n.addConsumptionWatch(name, fmt.Sprintf("viral %s (%s)", name, mode), arrivals.startTime, arrivals.overloadStartTime)
		}
		tenants = append(tenants, tenant)
		if n.cluster != nil {
			n.tasks = append(n.tasks, func(ctx context.Context) { n.watchPlacement(ctx, name, arrivals.startTime, arrivals.endTime) })
		}
	}
	return tenants
}
