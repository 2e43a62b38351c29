package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

// recoveryDuration is the time after an event in which the service must become normal.
const recoveryDuration = 2 * time.Second

const initialPoolSize = 2

// OverloadOptions configure pooled tenants that reconnect after each error, and an event that overloads the query nodes.
type OverloadOptions struct {
	Scenario  string        `default:"spike" enum:"spike,connection-per-query,node-loss,cold-start,request-loops,small-apps,runaway-scans,viral-pages,uploads" json:"scenario" help:"The event: spike, connection-per-query, node-loss (the pools leave the second half of the query nodes), cold-start (all pools fill at once), or the noisy apps of request-loops, small-apps, runaway-scans, viral-pages or uploads."`
	Step      string        `default:"all" enum:"all,setup,run,delete" json:"-" help:"One of setup (create the databases, replacing old ones), run, all (setup, then run), delete."`
	Prefix    string        `default:"overload" json:"prefix" help:"Prefix of the databases' names."`
	Databases int           `default:"300" json:"databases" help:"Number of pooled databases."`
	Idle      int           `default:"100" json:"idle" help:"Number of idle databases, which get the first queries."`
	Reports   int           `default:"20" json:"reports" help:"Number of databases that aggregate 10,000 rows once per second."`
	PoolSize  int           `default:"10" json:"pool_size" help:"Most connections of each pool."`
	Rate      float64       `default:"5000" json:"rate" help:"Statements per second of all pools."`
	SpikeRate float64       `default:"30000" json:"spike_rate" help:"Statements per second of all pools during a spike."`
	Quiet     time.Duration `default:"5s" json:"quiet_ns" help:"Length of the phases before the event and after the recovery."`
	Event     time.Duration `default:"10s" json:"event_ns" help:"Length of the event."`

	NoisyApps int     `group:"Noisy apps" json:"noisy_apps" help:"Number of databases. Default: the scenario's."`
	NoisyRate float64 `group:"Noisy apps" json:"noisy_rate" help:"Statements per second of all of them. Default: the scenario's, or a closed loop."`

	StormRate        float64 `group:"Connection per query" default:"1500" json:"storm_rate" help:"Connections per second of the app that connects for each query."`
	StormConnections int     `group:"Connection per query" default:"8000" json:"storm_connections" help:"Most connections that it has open."`
	StormTransport   string  `group:"Connection per query" default:"tcp" enum:"tcp,http,websocket" json:"storm_transport" help:"Its transport: tcp, http or websocket."`
	StormSource      net.IP  `group:"Connection per query" placeholder:"IP" json:"storm_source,omitempty" help:"Its source address. Default: that of its neighbors."`
	Options
}

// overload numbers its databases from zero: the pooled ones, the idle ones, the one that connects for each query, the
// reporting ones and the noisy ones.
type overload struct {
	*generator
	options                      OverloadOptions
	cluster                      *client.Cluster
	eventStartTime, eventEndTime time.Duration
	reports, noisyApps           appGroup
}

// RunOverload runs the overload workload. The report is nil if the step measures nothing.
func RunOverload(ctx context.Context, environment Environment, options OverloadOptions) (*report.Report, error) {
	cluster, isCluster := environment.Target.(*client.Cluster)
	if !isCluster {
		return nil, errors.New("the overload workload does not support --postgres-url")
	} else if err := options.validate(cluster); err != nil {
		return nil, err
	}
	o := &overload{generator: newGenerator("overload", environment, options.Options, options), options: options, cluster: cluster}
	o.reports, o.noisyApps = makeAppGroups(options)
	databaseCount := o.noisyApps.firstIndex + o.noisyApps.appCount
	switch options.Step {
	case "delete":
		return nil, cmp.Or(o.deleteDatabases(ctx, databaseCount, o.makeName), o.checkSkippedSteps())
	case "setup", "all":
		err := cmp.Or(o.forEach(ctx, "creating databases", databaseCount, o.createIndexedDatabase), o.checkSkippedSteps())
		if err != nil || options.Step == "setup" {
			return nil, err
		}
	}
	return o.measure(ctx)
}

func (o OverloadOptions) validate(cluster *client.Cluster) error {
	if nodeCount := cluster.GetNodeCount(); o.Scenario == "node-loss" && nodeCount < 2 {
		return fmt.Errorf("--scenario node-loss needs at least 2 query nodes, found %d", nodeCount)
	} else if o.StormTransport != "tcp" && len(cluster.HTTPEndpoints) != nodeCount {
		return fmt.Errorf("--storm-transport %s needs one --admin-url for each of the %d SQL addresses", o.StormTransport, nodeCount)
	}
	return cmp.Or(
		o.Options.validate(o.Prefix),
		checkRange("--databases", o.Databases, 1, maxConnectionCount),
		checkRange("--idle", o.Idle, 0, maxDatabaseCount),
		checkRange("--reports", o.Reports, 0, maxConnectionCount/max(1, o.PoolSize)),
		checkRange("--noisy-apps", o.NoisyApps, 0, maxConnectionCount/max(1, o.PoolSize)),
		checkRange("--noisy-rate", o.NoisyRate, 0, maxRate),
		checkRange("--pool-size", o.PoolSize, 1, min(maxPoolSize, maxConnectionCount/max(1, o.Databases))),
		checkRange("--rate", o.Rate, 1, maxRate),
		checkRange("--spike-rate", o.SpikeRate, 1, maxRate),
		checkRange("--storm-rate", o.StormRate, 0, maxRate),
		checkRange("--storm-connections", o.StormConnections, 1, maxConnectionCount),
		checkRange("--quiet", o.Quiet, 0, maxPhaseDuration),
		checkRange("--event", o.Event, time.Second, maxPhaseDuration),
	)
}

func (o *overload) makeName(index int) string {
	return fmt.Sprintf("%s_%d_%d", o.options.Prefix, o.GeneratorIndex, index)
}

func (o *overload) createIndexedDatabase(ctx context.Context, index int) error {
	if idleIndex := index - o.options.Databases; 0 <= idleIndex && idleIndex < o.options.Idle {
		return o.createDatabase(ctx, makeIdleDefinition(o.makeName(index)))
	}
	for _, group := range []appGroup{o.noisyApps, o.reports} {
		if index >= group.firstIndex {
			return o.createDatabase(ctx, makeArticleDefinition(o.makeName(index), group.rowCount))
		}
	}
	return o.createDatabase(ctx, makeItemDefinition(o.makeName(index)))
}

func (o *overload) measure(ctx context.Context) (*report.Report, error) {
	if o.options.Scenario != "cold-start" {
		o.recorder.AddPhase("warmup", o.options.Quiet/2)
		o.recorder.AddPhase("quiet", o.options.Quiet)
	}
	o.eventStartTime = o.recorder.AddPhase("event", o.options.Event)
	o.eventEndTime = o.recorder.AddPhase("recovery", recoveryDuration)
	o.recorder.AddPhase("after", o.options.Quiet)
	pools, err := o.addPools()
	if err == nil && o.options.Scenario == "connection-per-query" {
		err = o.addConnectionStorm()
	}
	if err != nil {
		return nil, err
	}
	reportPools, reportError := o.addApps(o.reports, 0, o.recorder.GetDuration())
	noisyPools, noisyError := o.addApps(o.noisyApps, o.eventStartTime, o.eventEndTime)
	if err := cmp.Or(reportError, noisyError); err != nil {
		return nil, err
	}
	o.addFirstQueries(o.options.Idle, func(index int) string { return o.makeName(o.options.Databases + index) })
	for _, pool := range slices.Concat(pools, reportPools, noisyPools) {
		defer pool.closeIdle()
	}
	if o.options.Scenario == "cold-start" {
		o.addPoolFilling(pools)
	} else if err := o.openPools(ctx, pools); err != nil {
		return nil, err
	}
	err = o.run(ctx)
	return o.recorder.Finish(), cmp.Or(err, o.checkSkippedSteps())
}

// openPools gives each pool the connections that it needs before the event.
func (o *overload) openPools(ctx context.Context, pools []*reconnectingPool) error {
	return o.forEach(ctx, "connecting", len(pools)*min(initialPoolSize, o.options.PoolSize), func(ctx context.Context, index int) error {
		random := rand.New(rand.NewPCG(o.Seed, uint64(index)))
		return pools[index%len(pools)].runStatement(ctx, nodeConnection{}, o.cluster.GetNodeCount(), setupTimeout, random)
	})
}

// getNodeCount returns how many of the query nodes the pools may use now.
func (o *overload) getNodeCount() int {
	if o.options.Scenario == "node-loss" && o.getElapsed() >= o.eventStartTime {
		return o.cluster.GetNodeCount() / 2
	}
	return o.cluster.GetNodeCount()
}

func (o *overload) newPool(index int, operation checkedOperation) (_ *reconnectingPool, err error) {
	pool := &reconnectingPool{name: o.makeName(index), usesPreparedStatements: o.usesPreparedStatements(index), runOperation: operation}
	pool.dialer, err = o.cluster.NewDialer(pool.name)
	return pool, err
}

func (o *overload) addPools() (pools []*reconnectingPool, err error) {
	arrivals := o.addStream(o.recorder.AddSeries("pooled"), o.options.Rate)
	arrivals.isUniform, arrivals.lag = true, o.recorder.AddDetail("(generator lag)")
	if o.options.Scenario == "spike" {
		if err := checkRange("--spike-rate", o.options.SpikeRate, o.options.Rate, maxRate); err != nil {
			return nil, err
		}
		arrivals.peakRate, arrivals.reservedShare = o.options.SpikeRate, 1-o.options.Rate/o.options.SpikeRate
		arrivals.overloadStartTime, arrivals.overloadEndTime = o.eventStartTime, o.eventEndTime
	}
	// The other series count an operation when it was due, which overstates the goodput of a phase that leaves a backlog.
	completions := o.recorder.AddDetail("completed in this phase")
	for index := range o.options.Databases {
		pool, err := o.newPool(index, runItemStatement)
		if err != nil {
			return nil, err
		}
		pools = append(pools, pool)
		execute := func(ctx context.Context, random *rand.Rand) (*report.Series, error) {
			startTime, nodeCount := o.getElapsed(), o.getNodeCount()
			err := pool.runStatement(ctx, pool.takeIdle(nodeCount), nodeCount, o.Timeout, random)
			if endTime := o.getElapsed(); err == nil {
				completions.Record(endTime, endTime-startTime, report.Failure{})
			}
			return nil, err
		}
		o.addQueue(arrivals, 1/float64(o.options.Databases), slices.Repeat([]executor{execute}, o.options.PoolSize))
	}
	return pools, nil
}

// addPoolFilling opens all connections of pools at the start of the run.
func (o *overload) addPoolFilling(pools []*reconnectingPool) {
	series := o.recorder.AddSeries("pool filling")
	for _, pool := range slices.Repeat(pools, o.options.PoolSize) {
		random := o.newRandom()
		o.tasks = append(o.tasks, func(ctx context.Context) {
			o.serveRequest(ctx, series, 0, random, func(ctx context.Context, random *rand.Rand) (*report.Series, error) {
				return nil, pool.runStatement(ctx, nodeConnection{}, o.getNodeCount(), o.Timeout, random)
			})
		})
	}
}

func (o *overload) addConnectionStorm() error {
	name := o.makeName(o.options.Databases + o.options.Idle)
	dialer, err := o.cluster.NewDialer(name)
	if err != nil {
		return err
	}
	dialer.SourceAddress = o.options.StormSource
	arrivals := o.addStream(o.recorder.AddSeries("connection per query"), o.options.StormRate)
	arrivals.startTime, arrivals.endTime = o.eventStartTime, o.eventEndTime
	execute := func(ctx context.Context, random *rand.Rand) (*report.Series, error) {
		ctx, cancel := context.WithTimeout(ctx, o.Timeout)
		defer cancel()
		return nil, o.queryOnNewConnection(ctx, dialer, name, random)
	}
	o.addQueue(arrivals, 1, slices.Repeat([]executor{execute}, o.options.StormConnections))
	return nil
}

func (o *overload) queryOnNewConnection(ctx context.Context, dialer *client.Dialer, name string, random *rand.Rand) error {
	nodeIndex, connect := random.IntN(o.getNodeCount()), dialer.Connect
	switch o.options.StormTransport {
	case "http":
		return runItemStatement(name, random, func(statement string, arguments ...string) (client.Rows, error) {
			results, err := dialer.MakeHTTPEndpoint(nodeIndex).QueryBatch(ctx, o.cluster.MakeConfig(name), []client.Statement{{Text: statement, Arguments: arguments}})
			return slices.Concat(results...), err
		})
	case "websocket":
		connect = dialer.ConnectWebSocket
	}
	connection, err := connect(ctx, nodeIndex)
	if err != nil {
		return err
	}
	defer connection.Close()
	return runItemStatement(name, random, connection.Query)
}
