package sql_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func startNode(t *testing.T, options sql.Options) *sqltest.Node {
	return sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), options, pgwire.Options{})
}

func getMetric(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "baltradb_sql_"+name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	require.Failf(t, "missing metric", "name %s", name)
	return 0
}

// observedSender counts requests to storage. It panics before the next one if shouldPanic is set, and after the next commit if
// shouldPanicAfterCommit is.
type observedSender struct {
	kv.Sender
	requestCount                        atomic.Int64
	shouldPanic, shouldPanicAfterCommit atomic.Bool
}

func (s *observedSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if s.shouldPanic.Swap(false) {
		panic("injected failure")
	}
	s.requestCount.Add(1)
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	if message.Type(request[0]).IsCommit() && s.shouldPanicAfterCommit.Swap(false) {
		panic("injected failure")
	}
	return reply, err
}

func connectObserved(t *testing.T) (*sqltest.Connection, *observedSender) {
	cluster := storagetest.NewCluster(t)
	sender := &observedSender{Sender: cluster}
	options := sql.Options{Cluster: cluster.NewClient(kvclient.Config{Sender: sender}), Logger: slog.New(slog.DiscardHandler)}
	connection := sqltest.Connect(t, sqltest.StartNodeWithOptions(t, cluster, options, pgwire.Options{}).CreateDatabase("shop"))
	connection.Run("CREATE TABLE t (id int PRIMARY KEY, total int)")
	return connection, sender
}

func TestAutocommitStatementsTakeMinimalRoundTrips(t *testing.T) {
	connection, sender := connectObserved(t)
	for _, testCase := range []struct {
		text                 string
		expectedRequestCount int64
	}{
		{"INSERT INTO t VALUES ($1, 0)", 1}, {"SELECT total FROM t WHERE id = $1", 1}, {"UPDATE t SET total = total + 1 WHERE id = $1", 1},
		{"UPDATE t SET total = total * 2 WHERE id = $1", 2},
	} {
		// A report of accumulated cost can add a request, so the test takes the least of several executions.
		leastCount := int64(math.MaxInt64)
		for id := range 5 {
			sender.requestCount.Store(0)
			arguments := [][]byte{fmt.Append(nil, id)}
			require.NoError(t, connection.ExecParams(t.Context(), testCase.text, arguments, nil, nil, nil).Read().Err)
			leastCount = min(leastCount, sender.requestCount.Load())
		}
		require.Equal(t, testCase.expectedRequestCount, leastCount, testCase.text)
	}
}

func TestBatchOfInsertsSharesRoundTrips(t *testing.T) {
	connection, sender := connectObserved(t)
	var batch pgconn.Batch
	for id := range 100 {
		batch.ExecParams("INSERT INTO t VALUES ($1, 0)", [][]byte{fmt.Append(nil, id)}, nil, nil, nil)
	}
	sender.requestCount.Store(0)
	require.NoError(t, connection.ExecBatch(t.Context(), &batch).Close())
	t.Logf("%d requests", sender.requestCount.Load())
	// Reports of accumulated cost can add to the one commit.
	require.Less(t, sender.requestCount.Load(), int64(50))
}

func TestPanicFailsOneStatement(t *testing.T) {
	connection, sender := connectObserved(t)
	sender.shouldPanic.Store(true)
	require.Equal(t, "XX000", connection.TryRun("SELECT count(*) FROM t"))
	require.Equal(t, "0", connection.Run("SELECT count(*) FROM t"))
}

func TestPanicAfterACommitReportsAnUnknownOutcome(t *testing.T) {
	connection, sender := connectObserved(t)
	for index, text := range []string{
		"INSERT INTO t VALUES (1, 1)", "UPDATE t SET total = total + 1 WHERE id = 1", "BEGIN; UPDATE t SET total = 3; COMMIT",
		"DO $$ BEGIN UPDATE t SET total = 4; COMMIT; END $$",
	} {
		sender.shouldPanicAfterCommit.Store(true)
		require.Equal(t, "40003", connection.TryRun(text), text)
		require.Equal(t, fmt.Sprint(index+1), connection.Run("SELECT total FROM t"))
		sender.shouldPanic.Store(true)
		require.Equal(t, "XX000", connection.TryRun("SELECT total FROM t"))
	}
}

func TestEqualSchemasSharePlansButNotData(t *testing.T) {
	registry := prometheus.NewRegistry()
	node := startNode(t, sql.Options{Registerer: registry})
	var planCounts []float64
	for _, name := range []string{"first", "second"} {
		connection := sqltest.Connect(t, node.CreateDatabase(name))
		connection.Run("CREATE TABLE t (id int PRIMARY KEY, name text)")
		for id := range 3 {
			connection.Run(fmt.Sprintf("INSERT INTO t VALUES (%d, '%s')", id, name))
			require.Equal(t, name+name, connection.Run(fmt.Sprintf("SELECT name || current_database() FROM t WHERE id = %d", id)))
		}
		planCounts = append(planCounts, getMetric(t, registry, "plans_total"))
	}
	require.Equal(t, []float64{2, 2}, planCounts)
	require.Contains(t, fmt.Sprint(node.ListExpensiveStatements("first")), "{INSERT INTO t VALUES ($1, $2) 3 ")
}

func TestDeletedDatabaseReturnsNothing(t *testing.T) {
	for _, text := range []string{"SELECT * FROM t", "SELECT * FROM pg_tables", "FETCH held", "SELECT missing FROM t", "INSERT INTO t VALUES (2)"} {
		node := sqltest.StartNode(t)
		connection := sqltest.Connect(t, node.CreateDatabase("shop"))
		connection.Run("CREATE TABLE t AS SELECT 1 AS id; DECLARE held CURSOR WITH HOLD FOR SELECT * FROM t")
		require.NoError(t, node.Cluster.DeleteDatabase(t.Context(), "shop"))
		require.Equal(t, "42P01", sqltest.Connect(t, node.CreateDatabase("shop")).TryRun("SELECT * FROM t"))
		results, err := connection.Exec(t.Context(), text).ReadAll()
		require.Equal(t, "57P04", sqltest.GetCode(err), text)
		require.Empty(t, results)
		require.True(t, connection.IsClosed())
	}
}

func TestConnectionLimitIsPerDatabase(t *testing.T) {
	node := startNode(t, sql.Options{MaxConnectionCount: 2})
	url := node.CreateDatabase("shop")
	sqltest.Connect(t, url)
	second := sqltest.Connect(t, url)
	_, err := pgconn.Connect(t.Context(), url)
	require.Equal(t, "53300", sqltest.GetCode(err))
	sqltest.Connect(t, node.CreateDatabase("blog"))
	require.NoError(t, second.Close(t.Context()))
	require.Eventually(t, func() bool { _, err := pgconn.Connect(t.Context(), url); return err == nil }, time.Minute, time.Millisecond)
}

func TestMemoryIsBoundedAndReturned(t *testing.T) {
	registry := prometheus.NewRegistry()
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: 32 << 20, Registerer: registry}).CreateDatabase("shop"))
	const rows = "SELECT repeat('x', 1000) FROM generate_series(1, 20000)"
	// A result streams. The client discards it, since the node would count this process's buffers as unaccounted memory.
	require.Empty(t, connection.TryRun(rows))
	require.Equal(t, "53200", connection.TryRun("DECLARE c CURSOR WITH HOLD FOR "+rows))
	connection.Run("DECLARE c CURSOR WITH HOLD FOR " + rows + " LIMIT 1000")
	var err error
	for index := 0; err == nil; index++ {
		_, err = connection.Prepare(t.Context(), fmt.Sprint("p", index), "SELECT 1 --"+strings.Repeat("x", 100_000), nil)
	}
	require.Equal(t, "53200", sqltest.GetCode(err))
	connection.Run("DISCARD ALL")
	connection.Run("SELECT 1")
	require.Zero(t, getMetric(t, registry, "memory_bytes"))
}

func TestValuesOfOneRowShareMemoryLimit(t *testing.T) {
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}).CreateDatabase("shop"))
	list := func(format string) string {
		items := make([]string, 40)
		for index := range items {
			items[index] = strings.ReplaceAll(format, "#", fmt.Sprint(index))
		}
		return strings.Join(items, ", ")
	}
	const from = " FROM (SELECT repeat('x', 300000) AS x, array_fill(1, ARRAY[10000]) AS a OFFSET 0) s"
	connection.Run("CREATE TABLE wide (" + list("c# text") + "); CREATE TABLE narrow AS SELECT x" + from)
	for _, text := range []string{
		"SELECT " + list("x") + from,
		"COPY (SELECT " + list("x") + from + ") TO STDOUT",
		"INSERT INTO wide SELECT " + list("x") + from,
		"SELECT num_nulls(" + list("a[#:]") + ")" + from,
		"SELECT num_nulls(" + list("(SELECT x FROM narrow WHERE # >= 0)") + ")",
		"SELECT num_nulls(" + list("string_to_table(left(x, 10000), 'x', '#')") + ")" + from,
		"SELECT num_nulls(" + list("jsonb_path_query(to_jsonb(a), '$[# to last]')") + ")" + from,
	} {
		require.Equal(t, "53200", connection.TryRun(text), text[:60])
	}
}

func TestEveryKindOfWorkExhaustsBudget(t *testing.T) {
	for _, text := range []string{
		"SELECT 1", "SELEC 1", "SHOW timezone", "SELECT count(*) FROM generate_series(1, 100000000000)", "DO $$ BEGIN LOOP END LOOP; END $$",
	} {
		budget := admission.Budget{RUPerSecond: 10, BurstRU: 100, MaxStorageSize: 1 << 20}
		connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabaseWithBudget("shop", budget))
		for attemptCount := 0; connection.TryRun(text) != "53400"; attemptCount++ {
			require.Less(t, attemptCount, 100_000, text)
		}
		connection.Run("ROLLBACK")
	}
}

func TestTimeoutsReleaseLocks(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	holder, waiter := sqltest.Connect(t, url), sqltest.Connect(t, url)
	holder.Run("CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 0)")
	const update = "UPDATE t SET total = total + 1 WHERE id = 1 RETURNING total"
	holder.Run("BEGIN")
	holder.Run(update)
	require.Equal(t, "55P03", waiter.TryRun("SET LOCAL lock_timeout = 10; "+update))
	require.Equal(t, "57014", waiter.TryRun("SET LOCAL statement_timeout = 10; "+update))
	holder.Run("SET idle_in_transaction_session_timeout = 10")
	require.Equal(t, "1", waiter.Run(update))
	require.Equal(t, "25P03", sqltest.GetCode(holder.WaitForNotification(t.Context())))
}

func TestFailedCommitEndsBlock(t *testing.T) {
	connection, sender := connectObserved(t)
	for _, text := range []string{"BEGIN", "BEGIN; SAVEPOINT s"} {
		connection.Run(text + "; INSERT INTO t VALUES (1)")
		sender.shouldPanic.Store(true)
		require.Equal(t, "40003", connection.TryRun("COMMIT"))
		require.EqualValues(t, 'I', connection.TxStatus())
	}
}
