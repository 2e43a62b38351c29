package workload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

const (
	appMixSeries = "app mix"
	// activeRUPerSecond is the budget of an active database, which the busiest one does not exhaust.
	activeRUPerSecond = 2_000_000
	// defaultExtraConnectionCount is the number of connections beyond one per active database.
	defaultExtraConnectionCount = 256
	// A pool has at most defaultMaxPoolSize connections, or with --connections what one query node admits.
	defaultMaxPoolSize, maxPoolSize = 64, 1000
	// maxActiveSize ends the tail of log-normal sizes.
	maxActiveSize, maxSizeSigma = 200_000_000, 5
)

// FleetOptions configure the app mix over many databases.
type FleetOptions struct {
	Step          string        `default:"all" enum:"all,setup,run,delete" json:"-" help:"One of setup (create and load the databases, or resume that), run, all (setup, then run), delete."`
	Prefix        string        `default:"fleet" json:"prefix" help:"Prefix of the databases' names."`
	Databases     int           `default:"1000" json:"databases" help:"Number of databases, over all generators."`
	ActivePercent float64       `default:"3" json:"active_percent" help:"Share of the databases that get the app mix. The others are idle."`
	Users         int           `default:"20" json:"users" help:"Users in an active database; each has 10 posts."`
	SizeSigma     float64       `json:"size_sigma,omitempty" help:"Give the active databases log-normal sizes with this sigma, the median of --users, and at most 200 MB."`
	Pages         bool          `json:"pages,omitempty" help:"Send a fifth of the operations in pages of five dependent statements."`
	PagesOver     string        `enum:",tcp,http" default:"" json:"pages_over,omitempty" placeholder:"TRANSPORT" help:"Send only such pages, from pools (tcp) or with one request per statement (http)."`
	Rate          float64       `default:"2000" json:"rate" help:"App-mix operations per second from this generator."`
	ClosedLoop    bool          `json:"closed_loop" help:"Ignore --rate, and keep every connection busy. This measures throughput and CPU time at saturation, not latency."`
	Clients       int           `json:"clients" placeholder:"N" help:"With --closed-loop, run N operations at a time, each on a database chosen by Zipf's law. Default: one on every connection."`
	MigrationRate float64       `default:"2" json:"migration_rate" help:"Migrations per second; half go to active databases."`
	RolloutRate   float64       `json:"rollout_rate" help:"Migrations per second of uniformly chosen databases, as when one is rolled out to all. Each has two schema changes."`
	ChurnRate     float64       `default:"1" json:"churn_rate" help:"Databases per second to create, load, query and delete."`
	ProbeRate     float64       `json:"probe_rate" help:"Bare TCP connections per second, which measure the network under the load."`
	Connections   int           `json:"connections" placeholder:"N" help:"Limit on pooled connections, which are divided by traffic; a growing pool may always have 10. Default: one per active database, and 256."`
	Warmup        time.Duration `default:"5s" json:"warmup_ns" help:"Length of the first phase."`
	Duration      time.Duration `default:"30s" json:"duration_ns" help:"Length of the measured phase."`
	Options
}

// fleet numbers this generator's databases from zero; the active ones come first.
type fleet struct {
	*generator
	options                    FleetOptions
	databaseCount, activeCount int
}

// RunFleet runs the fleet workload. The step delete has no report.
func RunFleet(ctx context.Context, environment Environment, options FleetOptions) (*report.Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	} else if _, isCluster := environment.Target.(*client.Cluster); options.PagesOver == "http" && !isCluster {
		return nil, errors.New("--pages-over http does not support --postgres-url")
	}
	f := newFleet(newGenerator("fleet", environment, options.Options, options), options)
	switch options.Step {
	case "delete":
		return nil, cmp.Or(f.deleteDatabases(ctx, f.databaseCount, f.makeName), f.checkSkippedSteps())
	case "setup":
		err := f.createDatabases(ctx)
		return f.recorder.Finish(), cmp.Or(err, f.checkSkippedSteps())
	case "all":
		if err := f.createDatabases(ctx); err != nil {
			return nil, err
		}
	}
	return f.measure(ctx)
}

func newFleet(g *generator, options FleetOptions) *fleet {
	return &fleet{generator: g, options: options, databaseCount: g.getOwnCount(options.Databases), activeCount: g.getOwnCount(options.getActiveCount())}
}

func (o FleetOptions) validate() error {
	if err := o.Options.validate(o.Prefix); err != nil {
		return err
	} else if activeCount := o.getOwnCount(o.getActiveCount()); o.Connections > 0 && o.Connections < activeCount {
		return fmt.Errorf("--connections is %d, expected at least one for each of %d active databases", o.Connections, activeCount)
	}
	if o.Clients != 0 && !o.ClosedLoop {
		return errors.New("--clients needs --closed-loop")
	}
	return cmp.Or(
		checkRange("--databases", o.Databases, o.GeneratorCount, maxDatabaseCount),
		checkRange("--active-percent", o.ActivePercent, 0, 100),
		checkRange("--users", o.Users, app.MinUserCount, maxUserCount),
		checkRange("--size-sigma", o.SizeSigma, 0, maxSizeSigma),
		checkRange("--rate", o.Rate, 0, maxRate),
		checkRange("--migration-rate", o.MigrationRate, 0, maxRate),
		checkRange("--rollout-rate", o.RolloutRate, 0, maxRate),
		checkRange("--churn-rate", o.ChurnRate, 0, maxRate),
		checkRange("--probe-rate", o.ProbeRate, 0, maxRate),
		checkRange("--connections", o.Connections, 0, maxConnectionCount),
		checkRange("--clients", o.Clients, 0, maxConnectionCount),
		checkRange("--warmup", o.Warmup, 0, maxPhaseDuration),
		checkRange("--duration", o.Duration, time.Second, maxPhaseDuration),
	)
}

// getNumber returns the index among the databases of all generators.
func (f *fleet) getNumber(index int) int { return index*f.GeneratorCount + f.GeneratorIndex }

func (f *fleet) makeName(index int) string { return f.options.makeName(f.getNumber(index)) }

func (o FleetOptions) makeName(number int) string { return fmt.Sprintf("%s_%d", o.Prefix, number) }

func (o FleetOptions) getActiveCount() int {
	return int(math.Ceil(float64(o.Databases) * o.ActivePercent / 100))
}

// getUserCount returns the size of an active database. The quantiles are a low-discrepancy sequence, so that a few
// databases, and the few busiest of many, already have the distribution.
func (o FleetOptions) getUserCount(number int) int {
	_, quantile := math.Modf(0.5 + float64(number)*math.Phi)
	userCount := float64(o.Users) * math.Exp(o.SizeSigma*math.Sqrt2*math.Erfinv(2*quantile-1))
	return min(max(int(userCount), app.MinUserCount), max(o.Users, maxActiveSize/app.BytesPerUser))
}

func makeIdleDefinition(name string) databaseDefinition {
	return databaseDefinition{name: name, scripts: app.NewDataset(name).MakeScripts(app.MinUserCount)}
}

func (f *fleet) createDatabases(ctx context.Context) error {
	startTime := time.Now()
	err := f.forEach(ctx, "creating databases", f.databaseCount, func(ctx context.Context, index int) error {
		if index >= f.activeCount {
			return f.loadDataset(ctx, f.makeName(index), nil, app.MinUserCount)
		}
		return f.loadDataset(ctx, f.makeName(index), makeBudget(activeRUPerSecond), f.options.getUserCount(f.getNumber(index)))
	})
	f.recorder.SetSetup(report.Setup{
		GeneratorIndex: f.GeneratorIndex, StartTime: startTime, EndTime: time.Now(),
		DatabaseCount: int64(f.databaseCount) - f.skippedStepCount, ResumedCount: f.resumedCount.Load(), RetryCount: f.retryCount.Load(),
	})
	if err == nil {
		seconds, createdCount := time.Since(startTime).Seconds(), int64(f.databaseCount)-f.skippedStepCount
		fmt.Fprintf(f.Progress, "created and loaded %d databases in %.1f s (%.0f/s)\n", createdCount, seconds, float64(createdCount)/seconds)
	}
	return err
}

func (f *fleet) measure(ctx context.Context) (*report.Report, error) {
	f.recorder.AddPhase("warmup", f.options.Warmup)
	f.recorder.AddPhase("measured", f.options.Duration)
	tenants := f.addAppMix(f.addStream(f.recorder.AddSeries(appMixSeries), f.options.Rate))
	defer closeTenants(tenants)
	f.addFirstQueries(f.databaseCount-f.activeCount, func(index int) string { return f.makeName(f.activeCount + index) })
	f.addBackgroundStreams()
	return f.measureTenants(ctx, tenants)
}

func (f *fleet) addBackgroundStreams() {
	f.addOneShotStream("migration", f.options.MigrationRate, func(ctx context.Context, random *rand.Rand) error {
		if f.activeCount > 0 && random.IntN(2) == 0 {
			return f.migrateDatabase(ctx, random, f.activeCount)
		}
		return f.migrateDatabase(ctx, random, f.databaseCount)
	})
	f.addOneShotStream("rollout", f.options.RolloutRate, func(ctx context.Context, random *rand.Rand) error {
		return f.migrateDatabase(ctx, random, f.databaseCount)
	})
	f.addOneShotStream("create and delete", f.options.ChurnRate, f.churnDatabase)
	f.addOneShotStream("TCP connect", f.options.ProbeRate, func(ctx context.Context, _ *rand.Rand) error { return f.Target.ProbeNetwork(ctx) })
}

// measureTenants runs all streams, and then verifies tenants.
func (f *fleet) measureTenants(ctx context.Context, tenants []*activeTenant) (*report.Report, error) {
	if err := f.openTenants(ctx, tenants); err != nil {
		return nil, err
	}
	if err := f.run(ctx); err != nil {
		return nil, err
	}
	err := f.verifyTenants(ctx, tenants)
	return f.recorder.Finish(), cmp.Or(err, f.checkSkippedSteps())
}

// addAppMix gives each active database one connection, and divides the rest by share of the traffic.
func (f *fleet) addAppMix(arrivals *stream) []*activeTenant {
	mix := app.FullMix
	if f.options.PagesOver != "" {
		mix, arrivals.peakRate = app.PageMix[len(app.FullMix):], arrivals.peakRate/app.PageStatementCount
	} else if f.options.Pages {
		mix, arrivals.peakRate = app.PageMix, arrivals.peakRate/app.PageMixWeight
	}
	details := make([]*report.Series, len(mix))
	for index, operation := range mix {
		details[index] = f.recorder.AddDetail(operation.Name)
	}
	if f.options.Pages || f.options.PagesOver != "" {
		details[len(mix)-1].ExtraOperationCount = app.PageStatementCount - 1
	}
	if arrivals.isClosedLoop = f.options.ClosedLoop; !arrivals.isClosedLoop {
		arrivals.lag = f.recorder.AddDetail("(generator lag)")
	}
	f.addClients(arrivals, f.options.Clients)

	extraCount := cmp.Or(f.options.Connections, f.activeCount+defaultExtraConnectionCount) - f.activeCount
	poolSizeLimit := maxPoolSize
	if f.options.Connections == 0 {
		poolSizeLimit = defaultMaxPoolSize
	}
	tenants := make([]*activeTenant, f.activeCount)
	for index := range tenants {
		share := app.GetZipfShare(index, f.activeCount)
		poolSize := min(poolSizeLimit, 1+int(share*float64(extraCount)))
		if f.Pools == growingPools {
			poolSize = max(poolSize, minGrowingPoolLimit)
		}
		tenants[index] = f.newActiveTenant(f.makeName(index), index, poolSize)
		for _, pooled := range tenants[index].pool.connections {
			pooled.usesHTTP = f.options.PagesOver == "http"
		}
		f.addTenantQueue(arrivals, share, tenants[index], mix, details)
	}
	return tenants
}

// migrateDatabase migrates one of the first candidateCount databases.
func (f *fleet) migrateDatabase(ctx context.Context, random *rand.Rand, candidateCount int) error {
	name := f.makeName(random.IntN(candidateCount))
	return f.withConnection(ctx, name, func(connection *client.Connection) error {
		return app.NewDataset(name).RunMigration(connection, random)
	})
}

// churnDatabase takes a database through its whole life, and checks that an open connection gets no data afterwards.
func (f *fleet) churnDatabase(ctx context.Context, random *rand.Rand) error {
	// The name is not seeded, because a failed operation of an earlier run can leave its database behind.
	name := f.options.Prefix + "_churn_" + strings.ToLower(cryptorand.Text())
	if err := f.createDatabase(ctx, makeIdleDefinition(name)); err != nil {
		return err
	}
	return f.withConnection(ctx, name, func(connection *client.Connection) error {
		dataset := app.NewDataset(name)
		if err := cmp.Or(dataset.RunFirstQuery(connection, random), f.Target.DeleteDatabase(ctx, name)); err != nil {
			return err
		}
		if err := dataset.RunFirstQuery(connection, random); err == nil || errors.Is(err, app.ErrWrongAnswer) {
			return fmt.Errorf("%w: a query succeeded after the database was deleted", app.ErrWrongAnswer)
		}
		return nil
	})
}
