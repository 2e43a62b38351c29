package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

func createDatabaseWithBudget(t *testing.T, cluster *storagetest.Cluster, budget kv.DatabaseUpdate) (url string) {
	url = sqltest.StartNodeWithOptions(t, cluster, sql.Options{Cluster: cluster}, pgwire.Options{}).CreateDatabase("app")
	_, err := cluster.UpdateDatabase(t.Context(), "app", budget)
	require.NoError(t, err)
	return url
}

// createElasticDatabase returns the URL of a database whose maximum rate never refuses work.
func createElasticDatabase(t *testing.T, ruPerSecond int64) (url string) {
	return createDatabaseWithBudget(t, storagetest.NewCluster(t), kv.DatabaseUpdate{
		RUPerSecond: &ruPerSecond, BurstRU: new(max(2000, ruPerSecond)), MaxRUPerSecond: new(int64(1e9)), AutoscaleRUPerDay: new(int64(1e12)),
	})
}

const committingLoop = `DO $$ BEGIN FOR i IN 1..%d LOOP PERFORM count(*) FROM generate_series(1, 20000); COMMIT; END LOOP; END $$`

func TestCommittingLoopIsHeldToTheBaseRate(t *testing.T) {
	connection := sqltest.Connect(t, createElasticDatabase(t, 1))
	connection.Run("SET statement_timeout = '5s'")
	// The loop costs many times the burst, and takes less than the timeout unless it is delayed.
	require.Contains(t, []string{"53400", "57014"}, connection.TryRun(fmt.Sprintf(committingLoop, 1000)))
	connection.Run("SELECT 1")
}

func TestCommittingLoopAboveTheBurstFinishes(t *testing.T) {
	sqltest.Connect(t, createElasticDatabase(t, 20_000)).Run(fmt.Sprintf(committingLoop, 2500))
}

// insertBatch costs several times the burst of createDatabaseWithCostlyCommits, nearly all of it in its commit.
const insertBatch = "INSERT INTO item SELECT repeat('x', 2000) FROM generate_series(1, 2000); COMMIT;"

// createDatabaseWithCostlyCommits returns the URL of a database whose 300 replicas multiply the modelled cost of a commit by 100.
// Its burst is therefore far above the measured CPU time of insertBatch, which depends on the load and on the race detector.
func createDatabaseWithCostlyCommits(t *testing.T, maxRUPerSecond int64) (url string) {
	cluster := storagetest.NewCluster(t)
	cluster.FollowerCount = 299
	cluster.MergeAll()
	return createDatabaseWithBudget(t, cluster, kv.DatabaseUpdate{
		RUPerSecond: new(int64(1)), BurstRU: new(int64(100_000)), MaxRUPerSecond: &maxRUPerSecond, AutoscaleRUPerDay: new(int64(1e12)),
	})
}

func TestRoutineWaitsForTheBudgetOnlyBeforeFurtherStatements(t *testing.T) {
	for ending, expectedCode := range map[string]string{"": "", "RAISE NOTICE 'imported %', 1 + 1;": "", insertBatch: "57014", "LOOP COMMIT; END LOOP;": "57014"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			connection := sqltest.Connect(t, createDatabaseWithCostlyCommits(t, 1e9))
			connection.Run("CREATE TABLE item (description text)")
			if expectedCode != "" {
				connection.Run("SET statement_timeout = '3s'")
			}
			require.Equal(t, expectedCode, connection.TryRun("DO $$ BEGIN "+insertBatch+ending+" END $$"))
		})
	}
}

func TestRoutineWaitsForTheBudgetBeforeComputationAfterItsCommit(t *testing.T) {
	connection := sqltest.Connect(t, createDatabaseWithCostlyCommits(t, 1e9))
	connection.Run("CREATE TABLE item (description text)")
	connection.Run("SET statement_timeout = '3s'")
	require.Equal(t, "57014", connection.TryRun("DO $$ DECLARE hash text := ''; BEGIN "+insertBatch+" LOOP hash := md5(hash); END LOOP; END $$"))
}

func TestHardCeilingRefusesOnlyFurtherWorkOfRoutine(t *testing.T) {
	for ending, expectedCode := range map[string]string{
		"": "", "RAISE NOTICE 'imported %', 1 + 1;": "", "RAISE EXCEPTION 'incomplete';": "P0001", "PERFORM FROM item;": "53400",
		"LOOP END LOOP;": "53400", "LOOP COMMIT; END LOOP;": "53400", "LOOP RAISE NOTICE 'next'; COMMIT; END LOOP;": "53400",
	} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			connection := sqltest.Connect(t, createDatabaseWithCostlyCommits(t, 0))
			connection.Run("CREATE TABLE item (description text)")
			require.Equal(t, expectedCode, connection.TryRun("DO $$ BEGIN "+insertBatch+ending+" END $$"))
		})
	}
}

func TestPortalBatchesAreHeldToTheBaseRateAndSpareOtherStatements(t *testing.T) {
	url := createElasticDatabase(t, 1)
	exporter, reader := sqltest.Connect(t, url), sqltest.Connect(t, url)
	exporter.Run("BEGIN")
	frontend := exporter.Frontend()
	frontend.Send(&pgproto3.Parse{Query: "SELECT (SELECT count(*) FROM generate_series(n, n + 60000)) FROM generate_series(1, 1000) n"})
	frontend.Send(&pgproto3.Bind{DestinationPortal: "export"})
	errorCode := ""
	for batchCount := 0; errorCode == ""; batchCount++ {
		require.Less(t, batchCount, 200)
		frontend.Send(&pgproto3.Execute{Portal: "export", MaxRows: 1})
		frontend.Send(&pgproto3.Sync{})
		require.NoError(t, frontend.Flush())
		for isReady := false; !isReady; {
			received, err := exporter.ReceiveMessage(t.Context())
			require.NoError(t, err)
			if failure, isError := received.(*pgproto3.ErrorResponse); isError {
				errorCode = failure.Code
			}
			_, isReady = received.(*pgproto3.ReadyForQuery)
		}
	}
	require.Equal(t, "53400", errorCode)
	reader.Run("SELECT 1")
}

func TestExpensiveArgumentSparesOtherArguments(t *testing.T) {
	connection := sqltest.Connect(t, createElasticDatabase(t, 1))
	countSeries := func(length string) error {
		return connection.ExecParams(t.Context(), "SELECT count(*) FROM generate_series(1, $1::bigint)", [][]byte{[]byte(length)}, nil, nil, nil).Read().Err
	}
	for range 50 {
		require.ErrorContains(t, countSeries("10000000000"), "53400")
	}
	require.NoError(t, countSeries("1"))
}

func TestLongRolePasswordIsRefused(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	password := strings.Repeat("x", tenant.MaxRolePasswordLength)
	connection.Run("CREATE ROLE member LOGIN PASSWORD '" + password + "'")
	require.Equal(t, "54000", connection.TryRun("ALTER ROLE member PASSWORD 'x"+password+"'"))
}

func TestManyExpensiveTextsSpareNewAccessesByKey(t *testing.T) {
	connection := sqltest.Connect(t, createElasticDatabase(t, 1))
	connection.Run("CREATE TABLE item (id int PRIMARY KEY, quantity int)")
	for length := range 100 {
		text := fmt.Sprintf("SELECT count(*) AS x%s FROM generate_series(1, 10000000000)", strings.Repeat("x", length))
		require.Equal(t, "53400", connection.TryRun(text))
	}
	for _, text := range []string{
		"INSERT INTO item (id, quantity) VALUES (1, 1)", "SELECT * FROM item WHERE id = 1", `SELECT "item"."id" FROM "item" WHERE "id" IN (1, 2) LIMIT 1`,
		"UPDATE item SET quantity = quantity + 1 WHERE id = 1 RETURNING *", "DELETE FROM item WHERE id = -1",
	} {
		require.Empty(t, connection.TryRun(text), text)
	}
}
