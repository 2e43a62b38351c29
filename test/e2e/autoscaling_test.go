package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

func TestAutoscaling(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *harness.Cluster){
		"settings":        testAutoscalingSettings,
		"daily limit":     testDailyLimit,
		"backfill":        testBackfill,
		"runaway":         testRunawayStaysAtBaseRate,
		"list and cancel": testThrottledAppCancelsStatements,
	})
}

// makeElasticBudget returns a budget whose base rate refills nothing during a test.
func makeElasticBudget(ruPerDay int64) *adminapi.BudgetUpdate {
	return &adminapi.BudgetUpdate{RUPerSecond: new(int64(1)), BurstRU: new(int64(1000)), MaxRUPerSecond: new(int64(1_000_000)), AutoscaleRUPerDay: &ruPerDay}
}

func testAutoscalingSettings(t *testing.T, cluster *harness.Cluster) {
	requireLimits := func(name string, expected ...int64) {
		database, err := cluster.Admin.GetDatabase(harness.NewContext(t), name)
		require.NoError(t, err)
		require.Equal(t, expected, []int64{database.Budget.MaxRUPerSecond, database.Budget.AutoscaleRUPerDay})
	}
	hardBudget := &adminapi.BudgetUpdate{BurstRU: new(int64(5000))}
	requireLimits(cluster.CreateDatabase(t, "hard", hardBudget).Name, 0, 0)
	requireLimits(cluster.CreateDatabase(t, "elastic", &adminapi.BudgetUpdate{StorageBytes: new(int64(1 << 20))}).Name, 200_000, 500_000_000)
	setBudget(t, cluster, "elastic", &adminapi.BudgetUpdate{RUPerSecond: new(int64(10)), MaxRUPerSecond: new(int64(70))})
	requireLimits("elastic", 70, 500_000_000)
	setBudget(t, cluster, "elastic", hardBudget)
	requireLimits("elastic", 0, 0)
}

func testDailyLimit(t *testing.T, cluster *harness.Cluster) {
	connection := cluster.CreateDatabase(t, "viral", makeElasticBudget(4000)).Connect(t, 0)
	harness.Execute(t, connection, "CREATE TABLE visits (id serial PRIMARY KEY)")
	_, err := repeatUntilError(t, connection, "INSERT INTO visits DEFAULT VALUES")
	harness.RequireSQLState(t, err, sqlstate.ConfigurationLimitExceeded)
	database, err := cluster.Admin.GetDatabase(harness.NewContext(t), "viral")
	require.NoError(t, err)
	require.InEpsilon(t, 5000, database.Usage.RequestUnits, 0.1)
}

func testBackfill(t *testing.T, cluster *harness.Cluster) {
	budget := makeElasticBudget(1_000_000)
	budget.BurstRU = new(int64(8000))
	connection := cluster.CreateDatabase(t, "backfilled", budget).Connect(t, 0)
	for _, statement := range []string{
		"CREATE TABLE event (id int PRIMARY KEY, state text UNIQUE)", "BEGIN", "INSERT INTO event SELECT n, n FROM generate_series(1, 12000) n", "COMMIT",
	} {
		harness.Execute(t, connection, statement)
	}
	for range 10 {
		require.Equal(t, "1", harness.QueryValue[string](t, connection, "SELECT state FROM event WHERE id = 1"))
		_, err := connection.Exec(harness.NewContext(t), "SELECT count(*) FROM event a JOIN event b ON a.id + b.id = 7")
		harness.RequireSQLState(t, err, sqlstate.ConfigurationLimitExceeded)
	}
}

func testRunawayStaysAtBaseRate(t *testing.T, cluster *harness.Cluster) {
	connection := cluster.CreateDatabase(t, "runaway", makeElasticBudget(1_000_000)).Connect(t, 0)
	for range 200 {
		if _, err := connection.Exec(harness.NewContext(t), "SELECT max(md5(n::text)) FROM generate_series(1, 6000) n"); err != nil {
			harness.RequireSQLState(t, err, sqlstate.ConfigurationLimitExceeded)
		}
		harness.Execute(t, connection, "SELECT 1")
	}
	database, err := cluster.Admin.GetDatabase(harness.NewContext(t), "runaway")
	require.NoError(t, err)
	require.Positive(t, database.Usage.ThrottledRequests)
	require.Less(t, database.Usage.RequestUnits, int64(5000))
}

func testThrottledAppCancelsStatements(t *testing.T, cluster *harness.Cluster) {
	database := cluster.CreateDatabase(t, "stuck", &adminapi.BudgetUpdate{RUPerSecond: new(int64(1)), BurstRU: new(int64(5000))})
	sleeper, runaway, ctx, results := database.Connect(t, 0), database.Connect(t, 1), harness.NewContext(t), make(chan error, 1)
	go func() {
		_, err := sleeper.Exec(ctx, "SELECT pg_sleep(600)")
		results <- err
	}()
	const sleepers = " FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT pg_sleep%'"
	harness.WaitUntil(t, "the statement runs", func() bool { return harness.QueryValue[int](t, runaway, "SELECT count(*)"+sleepers) == 1 })
	_, err := runaway.Exec(ctx, "DO $$ BEGIN LOOP END LOOP; END $$")
	harness.RequireSQLState(t, err, sqlstate.ConfigurationLimitExceeded)

	connection := database.Connect(t, 1)
	harness.Execute(t, connection, "BEGIN")
	processID := harness.QueryValue[int32](t, connection, "SELECT pid"+sleepers)
	require.True(t, harness.QueryValue[bool](t, connection, "SELECT pg_cancel_backend($1)", processID))
	harness.Execute(t, connection, "COMMIT")
	harness.RequireSQLState(t, <-results, sqlstate.QueryCanceled)
	_, err = connection.Exec(ctx, "SELECT 1")
	harness.RequireSQLState(t, err, sqlstate.ConfigurationLimitExceeded)
}
