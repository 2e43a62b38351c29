package verify

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// Options configure a run. The tags define the command-line flags.
type Options struct {
	Seed            uint64        `default:"1" help:"Seed of every client's choices."`
	Duration        time.Duration `default:"30s" help:"Time under load. An interrupt ends it early, and the history is still checked."`
	Timeout         time.Duration `default:"60s" help:"A statement without an answer for this long is a violation. Set it above the longest pause of a query node."`
	Prefix          string        `default:"verify" help:"Prefix of the database names; the start time follows it."`
	PackedDatabases int           `default:"2" help:"Databases with small rows, under full load."`
	SplitDatabases  int           `default:"2" help:"Databases with large rows, under full load. They span many ranges if the cluster's --max-range-bytes is about 512KiB."`
	IdleDatabases   int           `default:"40" help:"Databases that share ranges with the others, and get an occasional write."`
	LoadRows        int           `default:"5000" help:"Most rows of the table that is repeatedly copied and indexed."`
	Load            float64       `default:"1" help:"Factor on the rate of every client."`
	MoveInterval    time.Duration `default:"1s" help:"Time between requests to isolate a database or transfer its leadership; 0 turns them off."`
	NoFaults        bool          `help:"No node will fail during the run, so a conflict error at COMMIT is a violation."`
	PGDump          string        `name:"pg-dump" placeholder:"PROGRAM" help:"Take dumps with this pg_dump. Default: send a short form of its statements."`
}

const (
	largeRowSize     = 4000
	setupConcurrency = 8
	maxDatabaseCount = 10_000
)

var (
	prefixExpression = regexp.MustCompile(`^[a-z][a-z0-9_]{0,23}$`)

	largeBudget     = &adminapi.BudgetUpdate{RUPerSecond: new(int64(10_000_000)), BurstRU: new(int64(1_000_000_000)), StorageBytes: new(int64(1 << 40))}
	throttledBudget = &adminapi.BudgetUpdate{RUPerSecond: new(int64(50)), BurstRU: new(int64(100))}
)

func (o Options) validate() error {
	switch {
	case !prefixExpression.MatchString(o.Prefix):
		return fmt.Errorf("--prefix %q does not match %s", o.Prefix, prefixExpression)
	case o.Duration <= 0 || o.Timeout <= 0 || !(o.Load > 0):
		return fmt.Errorf("--duration is %v, --timeout %v and --load %v, expected positive values", o.Duration, o.Timeout, o.Load)
	case o.LoadRows < 1:
		return fmt.Errorf("--load-rows is %d, expected at least 1", o.LoadRows)
	case min(o.PackedDatabases, o.SplitDatabases, o.IdleDatabases) < 1 || max(o.PackedDatabases, o.SplitDatabases, o.IdleDatabases) > maxDatabaseCount:
		return fmt.Errorf("--packed-databases is %d, --split-databases %d and --idle-databases %d, expected 1 to %d each",
			o.PackedDatabases, o.SplitDatabases, o.IdleDatabases, maxDatabaseCount)
	}
	return nil
}

// database is a database that lasts for the whole run.
type database struct {
	name string
	// budget is nil for the default.
	budget      *adminapi.BudgetUpdate
	paddingSize int
	scenarios   []scenario
}

// Prepare creates the databases of a run, which needs a healthy cluster. progress receives a line per second.
func Prepare(ctx context.Context, cluster *client.Cluster, options Options, progress io.Writer) (*Run, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	run := &Run{cluster: cluster, options: options, progress: progress}
	run.planDatabases(options.Prefix + "_" + strconv.FormatInt(time.Now().UnixMilli(), 36))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, database := range run.databases {
		group.Go(func() error {
			if err := run.loadDatabase(ctx, database); err != nil {
				return fmt.Errorf("creating database %s: %w", database.name, err)
			}
			return nil
		})
	}
	return run, group.Wait()
}

func (r *Run) planDatabases(prefix string) {
	add := func(suffix string, budget *adminapi.BudgetUpdate, paddingSize int, scenarios ...scenario) string {
		r.databases = append(r.databases, database{prefix + "_" + suffix, budget, paddingSize, scenarios})
		return prefix + "_" + suffix
	}
	// Every second database keeps its schema, because migrations serialize the transactions around them.
	addTenant := func(kind string, index, paddingSize int, scenarios ...scenario) {
		if index%2 == 0 {
			scenarios = append(scenarios, makeSchemaScenario())
		}
		r.tenantNames = append(r.tenantNames, add(fmt.Sprint(kind, index), largeBudget, paddingSize, append(scenarios, makeTenantScenarios()...)...))
	}
	for index := range r.options.PackedDatabases {
		addTenant("packed", index, 0)
	}
	for index := range r.options.SplitDatabases {
		addTenant("split", index, largeRowSize, makeBulkScenario())
	}
	r.tenantNames = append(r.tenantNames, add("loaded", largeBudget, 0, makeLoadScenarios(r.options.LoadRows)...))
	var idleNames []string
	idleCounter := makeCounterScenario()
	idleCounter.clientCount = 0
	for index := range r.options.IdleDatabases {
		idleNames = append(idleNames, add(fmt.Sprint("idle", index), nil, 0, idleCounter))
	}
	add("throttled", throttledBudget, 0, makeThrottleScenario())
	add("dumped", largeBudget, 0, makeDumpScenarios(r.options.PGDump)...)
	add("savepoints", largeBudget, 0, makeSavepointScenarios()...)
	add("temporary", largeBudget, 0, makeTemporaryScenarios()...)
	add("queue", largeBudget, 0, makeQueueScenario())
	add("batches", largeBudget, 0, makeBatchScenario(history.Pipeline, sendPipeline), makeBatchScenario(history.HTTP, sendHTTPBatch))
	add("password", largeBudget, 0, makePasswordScenario())
	add("full", storageBudget, 0, makeStorageScenario())
	add("checked", largeBudget, 0, makeCheckedHotRowScenario())
	// The last three scenarios connect to databases of their own.
	add("hot", largeBudget, 0, makeHotRowScenario(), makeIdleScenario(idleNames), makeDeletionScenario(prefix+"_reused"), makeRestoreScenario(prefix+"_restored"))
}

func (r *Run) loadDatabase(ctx context.Context, database database) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	if err := r.createDatabase(ctx, database.name, database.budget); err != nil {
		return err
	}
	var script strings.Builder
	for _, scenario := range database.scenarios {
		script.WriteString(scenario.schema + ";")
	}
	column := fmt.Sprintf("padding text DEFAULT repeat('x', %d)", database.paddingSize)
	return client.RunScript(ctx, r.cluster, database.name, strings.ReplaceAll(script.String(), paddingColumn, column))
}

// createDatabase creates a database, and remembers it for DeleteDatabases.
func (r *Run) createDatabase(ctx context.Context, name string, budget *adminapi.BudgetUpdate) error {
	r.createdNames.Store(name, nil)
	return r.cluster.CreateDatabase(ctx, name, budget)
}

// DeleteDatabases deletes the databases that the run created.
func (r *Run) DeleteDatabases(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for name := range r.createdNames.Range {
		group.Go(func() error { return r.cluster.DeleteDatabase(ctx, name.(string)) })
	}
	return group.Wait()
}
