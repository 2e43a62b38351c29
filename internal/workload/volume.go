package workload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

const (
	volumeUserCount, volumePoolSize = 25, 2
	// maxLoadedEventsPerPost bounds one loading transaction.
	maxLoadedEventsPerPost = 8
	volumePhaseDuration    = 10 * time.Second
	// The budgets admit the load at full speed.
	volumeRUPerSecond, volumeStorageBytes = 10_000_000, 1 << 40
	maxVolumeMiB                          = volumeStorageBytes >> 21
)

// VolumeOptions configure databases of log-normal sizes, and one large database that goes viral beside them.
type VolumeOptions struct {
	Step      string        `default:"all" enum:"all,setup,run,delete" json:"-" help:"One of setup (create the databases, replacing old ones), run, all (setup, then run), delete."`
	Prefix    string        `default:"volume" json:"prefix" help:"Prefix of the databases' names."`
	Databases int           `default:"200" json:"databases" help:"Number of neighbors."`
	MedianMiB float64       `name:"median-mib" default:"0.5" json:"median_mib" help:"Median size of the neighbors."`
	Sigma     float64       `default:"1.5" json:"sigma" help:"Standard deviation of the logarithm of their sizes."`
	Rate      float64       `default:"1000" json:"rate" help:"Operations per second of their app mix."`
	Duration  time.Duration `default:"15m" json:"duration_ns" help:"Length of the run, which is reported in phases of 10 s."`

	ViralMiB      float64 `group:"Viral database" name:"viral-mib" default:"1024" json:"viral_mib" help:"Its size before the run."`
	ViralMode     string  `group:"Viral database" default:"inserts" enum:"inserts,blocks,joins" json:"viral_mode" help:"Its traffic: inserts, blocks or joins."`
	ViralRate     float64 `group:"Viral database" default:"20000" json:"viral_rate" help:"Its operations per second."`
	ViralPoolSize int     `group:"Viral database" default:"256" json:"viral_pool_size" help:"Its number of connections."`
	ClosedLoop    bool    `group:"Viral database" json:"closed_loop" help:"Keep all of its connections busy, in place of --viral-rate."`
	Options
}

// volume gives the viral database index 0.
type volume struct {
	*generator
	options VolumeOptions
}

// RunVolume runs the volume workload. The report is nil if the step measures nothing.
func RunVolume(ctx context.Context, environment Environment, options VolumeOptions) (*report.Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	v := &volume{generator: newGenerator("volume", environment, options.Options, options), options: options}
	switch options.Step {
	case "delete":
		return nil, cmp.Or(v.deleteDatabases(ctx, 1+options.Databases, v.makeName), v.checkSkippedSteps())
	case "setup", "all":
		if err := cmp.Or(v.loadDatabases(ctx), v.checkSkippedSteps()); err != nil || options.Step == "setup" {
			return nil, err
		}
	}
	return v.measureTraffic(ctx)
}

func (o VolumeOptions) validate() error {
	return cmp.Or(
		o.Options.validate(o.Prefix),
		checkRange("--databases", o.Databases, 0, maxConnectionCount/volumePoolSize),
		checkRange("--median-mib", o.MedianMiB, 0, maxVolumeMiB),
		checkRange("--sigma", o.Sigma, 0, 4),
		checkRange("--rate", o.Rate, 0, maxRate),
		checkRange("--duration", o.Duration, time.Second, maxPhaseDuration),
		checkRange("--viral-mib", o.ViralMiB, 0, maxVolumeMiB),
		checkRange("--viral-rate", o.ViralRate, 0, maxRate),
		checkRange("--viral-pool-size", o.ViralPoolSize, 1, maxConnectionCount),
	)
}

func (v *volume) makeName(index int) string {
	return fmt.Sprintf("%s_%d_%d", v.options.Prefix, v.GeneratorIndex, index)
}

func (v *volume) getSizeMiB(index int) float64 {
	if index == 0 {
		return v.options.ViralMiB
	}
	deviation := rand.New(rand.NewPCG(v.Seed, uint64(index))).NormFloat64()
	return min(maxVolumeMiB, v.options.MedianMiB*math.Exp(v.options.Sigma*deviation))
}

func (v *volume) loadDatabases(ctx context.Context) error {
	budget := makeBudget(volumeRUPerSecond)
	budget.StorageBytes = new(int64(volumeStorageBytes))
	if err := v.forEach(ctx, "creating databases", 1+v.options.Databases, func(ctx context.Context, index int) error {
		name := v.makeName(index)
		return v.createDatabase(ctx, databaseDefinition{name: name, budget: budget, scripts: append(app.NewDataset(name).MakeScripts(volumeUserCount), app.ViralSchema)})
	}); err != nil {
		return err
	}
	type eventLoad struct{ databaseIndex, countPerPost int }
	var loads []eventLoad
	for index := range 1 + v.options.Databases {
		for count := int(v.getSizeMiB(index)*(1<<20)) / app.EventBytes / app.GetPostCount(volumeUserCount); count > 0; count -= maxLoadedEventsPerPost {
			loads = append(loads, eventLoad{index, min(count, maxLoadedEventsPerPost)})
		}
	}
	return v.forEach(ctx, "loading events", len(loads), func(ctx context.Context, index int) error {
		return client.RunScript(ctx, v.Target, v.makeName(loads[index].databaseIndex), app.FormatEventLoad(loads[index].countPerPost))
	})
}

func (v *volume) measureTraffic(ctx context.Context) (*report.Report, error) {
	for startTime := time.Duration(0); startTime < v.options.Duration; startTime += volumePhaseDuration {
		v.recorder.AddPhase("from "+startTime.String(), min(volumePhaseDuration, v.options.Duration-startTime))
	}
	tenants := []*activeTenant{v.newActiveTenant(v.makeName(0), 0, v.options.ViralPoolSize)}
	viral := v.addStream(v.recorder.AddSeries("viral "+v.options.ViralMode), v.options.ViralRate)
	viral.isClosedLoop = v.options.ClosedLoop
	v.addTenantQueue(viral, 1, tenants[0], app.VolumeMixes[v.options.ViralMode], nil)
	neighbors := v.addStream(v.recorder.AddSeries("neighbors"), v.options.Rate)
	for index := 1; index <= v.options.Databases; index++ {
		tenants = append(tenants, v.newActiveTenant(v.makeName(index), index, volumePoolSize))
		v.addTenantQueue(neighbors, 1/float64(index), tenants[index], app.FullMix, nil)
	}
	v.addFirstQueries(v.options.Databases, func(index int) string { return v.makeName(1 + index) })
	defer closeTenants(tenants)
	if err := v.openTenants(ctx, tenants); err != nil {
		return nil, err
	}
	err := v.run(ctx)
	if err == nil {
		err = v.verifyTenants(ctx, tenants)
	}
	return v.recorder.Finish(), cmp.Or(err, v.checkSkippedSteps())
}
