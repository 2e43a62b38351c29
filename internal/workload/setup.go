package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	// setupTimeout limits one script of a load, and one attempt to create, open or verify a database.
	setupTimeout      = 2 * time.Minute
	setupAttemptCount = 5
)

// makeBudget returns a budget of ruPerSecond with a burst of ten seconds.
func makeBudget(ruPerSecond int64) *adminapi.BudgetUpdate {
	return &adminapi.BudgetUpdate{RUPerSecond: &ruPerSecond, BurstRU: new(10 * ruPerSecond)}
}

// forEach runs step for each index below count, SetupConcurrency at a time, and shows progress. A failed step is
// repeated, and then recorded and skipped, so that a few unavailable databases do not end a long run. It fails if an
// answer was wrong, or if as many steps as run at a time have failed and none has succeeded.
func (g *generator) forEach(ctx context.Context, activity string, count int, step func(context.Context, int) error) error {
	var nextIndex, doneCount, failedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	workerCount := min(count, g.SetupConcurrency)
	for range workerCount {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				err := g.retry(ctx, func(ctx context.Context) error { return step(ctx, index) })
				if err == nil {
					doneCount.Add(1)
					continue
				}
				isClusterDown := failedCount.Add(1) >= int64(workerCount) && doneCount.Load() == 0
				if isClusterDown || ctx.Err() != nil || errors.Is(err, app.ErrWrongAnswer) {
					return fmt.Errorf("%s: %w", activity, err)
				}
				fmt.Fprintf(g.Progress, "%s: skipped after %d attempts: %v\n", activity, setupAttemptCount, err)
				g.recorder.AddFailure("setup", classifyError(err))
			}
			return nil
		})
	}
	finished := make(chan error)
	go func() { finished <- group.Wait() }()
	for startTime, ticks := time.Now(), time.Tick(time.Second); ; {
		select {
		case err := <-finished:
			if err == nil && failedCount.Load() > 0 {
				note := fmt.Sprintf("%s: %d of %d failed", activity, failedCount.Load(), count)
				fmt.Fprintln(g.Progress, note)
				g.recorder.AddNote("%s", note)
				g.skippedStepCount += failedCount.Load()
			}
			return err
		case <-ticks:
			fmt.Fprintf(g.Progress, "%s: %d of %d (%.0f/s)\n", activity, doneCount.Load(), count, float64(doneCount.Load())/time.Since(startTime).Seconds())
		}
	}
}

// checkSkippedSteps makes a run that continued after failures end with an error.
func (g *generator) checkSkippedSteps() error {
	if g.skippedStepCount > 0 {
		return fmt.Errorf("%d steps on single databases failed %d times and were skipped", g.skippedStepCount, setupAttemptCount)
	}
	return nil
}

func (g *generator) retry(ctx context.Context, step func(context.Context) error) error {
	for attempt := 1; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, setupTimeout)
		err := step(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil || attempt == setupAttemptCount || errors.Is(err, app.ErrWrongAnswer) {
			return err
		}
		g.retryCount.Add(1)
		fmt.Fprintf(g.Progress, "retrying after: %v\n", err)
		g.recorder.AddFailure("setup", classifyError(err))
		time.Sleep(g.setupRetryDelay)
	}
}

// databaseDefinition says how to create a database.
type databaseDefinition struct {
	name    string
	budget  *adminapi.BudgetUpdate
	scripts []string
}

// createDatabase creates and loads a database, in place of any of that name.
func (g *generator) createDatabase(ctx context.Context, definition databaseDefinition) error {
	err := g.Target.CreateDatabase(ctx, definition.name, definition.budget)
	if errors.Is(err, client.ErrDatabaseExists) {
		if err = g.Target.DeleteDatabase(ctx, definition.name); err == nil {
			err = g.Target.CreateDatabase(ctx, definition.name, definition.budget)
		}
	}
	if err != nil {
		return fmt.Errorf("creating %s: %w", definition.name, err)
	}
	return g.withConnection(ctx, definition.name, func(connection *client.Connection) error {
		return runScripts(ctx, connection, slices.Values(definition.scripts))
	})
}

func runScripts(ctx context.Context, connection *client.Connection, scripts iter.Seq[string]) error {
	for script := range scripts {
		connection.SetDeadline(time.Now().Add(setupTimeout))
		if err := connection.Execute(script); err != nil || errors.Is(ctx.Err(), context.Canceled) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

// loadDataset creates a database with userCount users. It continues the load of an existing one, and replaces one with more users
// or another password.
func (g *generator) loadDataset(ctx context.Context, name string, budget *adminapi.BudgetUpdate, userCount int) error {
	err := g.Target.CreateDatabase(ctx, name, budget)
	exists := errors.Is(err, client.ErrDatabaseExists)
	if cluster, isCluster := g.Target.(*client.Cluster); isCluster && exists && budget != nil {
		_, err = cluster.Admin.UpdateDatabase(ctx, name, adminapi.DatabaseSettings{Budget: budget})
	}
	if err != nil && !errors.Is(err, client.ErrDatabaseExists) {
		return fmt.Errorf("creating %s: %w", name, err)
	}
	dataset, loadedCount := app.NewDataset(name), 0
	err = g.withConnection(ctx, name, func(connection *client.Connection) (err error) {
		if exists {
			if loadedCount, err = app.CountLoadedUsers(connection); err != nil {
				return err
			}
		}
		return runScripts(ctx, connection, dataset.IterateScripts(loadedCount, userCount))
	})
	if loadedCount > userCount || exists && client.GetSQLState(err) == sqlstate.InvalidPassword {
		return g.createDatabase(ctx, databaseDefinition{name: name, budget: budget, scripts: dataset.MakeScripts(userCount)})
	} else if err == nil && loadedCount > 0 {
		g.resumedCount.Add(1)
	}
	return err
}

func (g *generator) deleteDatabases(ctx context.Context, count int, getName func(int) string) error {
	return g.forEach(ctx, "deleting databases", count, func(ctx context.Context, index int) error {
		return g.Target.DeleteDatabase(ctx, getName(index))
	})
}

// withConnection runs use on a new connection, which has the deadline of ctx.
func (g *generator) withConnection(ctx context.Context, name string, use func(*client.Connection) error) error {
	connection, err := g.Target.Connect(ctx, name)
	if err == nil {
		defer connection.Close()
		err = use(connection)
	}
	return addDatabaseName(name, err)
}

func addDatabaseName(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
