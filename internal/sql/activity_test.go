package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func waitForValue(t *testing.T, connection *sqltest.Connection, expected, format string, args ...any) {
	t.Helper()
	query := fmt.Sprintf(format, args...)
	for deadline := time.Now().Add(30 * time.Second); connection.Run(query) != expected && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
	require.Equal(t, expected, connection.Run(query), query)
}

func TestActivityShowsSessionsOfEveryNode(t *testing.T) {
	first, second := startTwoNodes(t)
	operator, app := sqltest.Connect(t, first), sqltest.Connect(t, second+"&application_name=store")
	const describe = "SELECT (state, query, xact_start IS NULL, wait_event) FROM pg_stat_activity WHERE application_name = 'store' AND pid = %d"
	for _, testCase := range []struct{ text, expected string }{
		{"SELECT 7", `(idle,"SELECT 7",t,ClientRead)`},
		{"BEGIN", `("idle in transaction",BEGIN,f,ClientRead)`},
		{"SELECT 1/0", `("idle in transaction (aborted)","SELECT 1/0",t,ClientRead)`},
		{"ROLLBACK", `(idle,ROLLBACK,t,ClientRead)`},
	} {
		app.TryRun(testCase.text)
		waitForValue(t, operator, testCase.expected, describe, app.PID())
	}
	finish := startStatement(t, app, "SELECT pg_sleep(600)")
	waitForValue(t, operator, `(active,"SELECT pg_sleep(600)",f,)`, describe, app.PID())
	require.Equal(t, "t", operator.Run(fmt.Sprintf("SELECT pg_cancel_backend(%d)", app.PID())))
	require.Equal(t, "57014", finish())
	require.Equal(t, "57014", app.TryRun("SELECT pg_cancel_backend(pg_backend_pid())"))
	require.Equal(t, "57P01", app.TryRun("SELECT pg_terminate_backend(pg_backend_pid())"))
	waitForValue(t, operator, "(1,127.0.0.1)", "SELECT (count(*), min(client_addr)) FROM pg_stat_activity WHERE datname = current_database()")
}

func TestTerminationOfIdleHolderEndsAdvisoryWait(t *testing.T) {
	first, second := startTwoNodes(t)
	operator, waiter, holder := sqltest.Connect(t, first), sqltest.Connect(t, first), sqltest.Connect(t, second)
	holder.Run("SELECT pg_advisory_lock(3, -4)")
	finish := startStatement(t, waiter, "SELECT pg_advisory_xact_lock_shared(3, -4)")
	waitForValue(t, operator, fmt.Sprintf("(advisory,{%d})", holder.PID()),
		"SELECT (wait_event, pg_blocking_pids(pid)) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
	require.Equal(t, "(3,4294967292,2,ShareLock,f) (3,4294967292,2,ExclusiveLock,t)", operator.Run(
		"SELECT string_agg((classid, objid, objsubid, mode, granted)::text, ' ' ORDER BY granted) FROM pg_locks WHERE locktype = 'advisory'"))
	require.Equal(t, "t", operator.Run(fmt.Sprintf("SELECT pg_terminate_backend(%d)", holder.PID())))
	require.Empty(t, finish())
	_, err := holder.ReceiveMessage(t.Context())
	require.Equal(t, "57P01", sqltest.GetCode(err))
}

func TestAdvisoryDeadlockFailsLastWaiter(t *testing.T) {
	firstURL, secondURL := startTwoNodes(t)
	first, second := sqltest.Connect(t, firstURL), sqltest.Connect(t, secondURL)
	first.Run("BEGIN; SELECT pg_advisory_xact_lock(1)")
	second.Run("BEGIN; SELECT pg_advisory_xact_lock(2)")
	finish := startStatement(t, first, "SELECT pg_advisory_xact_lock(2)")
	waitForValue(t, sqltest.Connect(t, firstURL), "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	require.Equal(t, "40P01", second.TryRun("SELECT pg_advisory_xact_lock(1)"))
	require.Empty(t, finish())
}

func TestActivityHidesOtherDatabases(t *testing.T) {
	node := sqltest.StartNode(t)
	other := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})
	operator, deleted := sqltest.Connect(t, node.CreateDatabase("shop")), sqltest.Connect(t, other.CreateDatabase("blog"))
	require.NoError(t, node.Cluster.DeleteDatabase(t.Context(), "blog"))
	strangers := []*sqltest.Connection{sqltest.Connect(t, node.CreateDatabase("blog")), sqltest.Connect(t, other.CreateDatabase("wiki"))}
	require.Equal(t, "1", strangers[0].Run("SELECT count(*) FROM pg_stat_activity"))
	require.Equal(t, "f", strangers[0].Run(fmt.Sprintf("SELECT pg_cancel_backend(%d)", deleted.PID())))
	for _, stranger := range strangers {
		stranger.Run("SELECT pg_advisory_lock(1)")
		require.Equal(t, "(1,0,f,f,{})", operator.Run(fmt.Sprintf(`SELECT ((SELECT count(*) FROM pg_stat_activity), (SELECT count(*) FROM pg_locks),
			pg_cancel_backend(%d), pg_terminate_backend(%[1]d), pg_blocking_pids(%[1]d))`, stranger.PID())))
		stranger.Run("SELECT 1")
	}
}

func TestActivityShowsWhoWaitsForRow(t *testing.T) {
	first, second := startTwoNodes(t)
	operator, waiter, holder := sqltest.Connect(t, first), sqltest.Connect(t, first), sqltest.Connect(t, second)
	holder.Run("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0)")
	holder.Run("BEGIN; UPDATE stock SET n = 5 WHERE id = 1")
	finish := startStatement(t, waiter, "UPDATE stock SET n = n + 1 WHERE id = 1")
	waitForValue(t, operator, fmt.Sprintf("(%d,tuple,{%d})", waiter.PID(), holder.PID()),
		"SELECT (pid, wait_event, pg_blocking_pids(pid)) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
	require.Equal(t, fmt.Sprintf("(%d,f) (%d,t)", waiter.PID(), holder.PID()), operator.Run(`SELECT string_agg((pid, granted)::text, ' ' ORDER BY granted)
		FROM (SELECT pid, bool_and(granted) AS granted FROM pg_locks WHERE relation = 'stock'::regclass AND locktype = 'tuple' GROUP BY pid) held`))
	operator.Run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'")
	require.Empty(t, finish())
	require.Equal(t, "1", operator.Run("SELECT n FROM stock"))
}

func TestReaderThatAwaitsAnAdvisoryLockIsNoDeadlockVictim(t *testing.T) {
	t.Parallel()
	firstURL, secondURL := startTwoNodes(t)
	holder, reader := sqltest.Connect(t, firstURL), sqltest.Connect(t, secondURL)
	holder.Run("CREATE TABLE stock (n int); INSERT INTO stock VALUES (0); SELECT pg_advisory_lock(1)")
	reader.Run("BEGIN; TABLE stock")
	finish := startStatement(t, reader, "SELECT pg_advisory_xact_lock(1)")
	waitForValue(t, holder, "1", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	holder.Run("UPDATE stock SET n = 1")
	holder.Run("SELECT pg_advisory_unlock(1)")
	require.Empty(t, finish())
	reader.Run("COMMIT")
}

func TestDeadlockOfRowAndAdvisoryLockIsFound(t *testing.T) {
	firstURL, secondURL := startTwoNodes(t)
	first, second := sqltest.Connect(t, firstURL), sqltest.Connect(t, secondURL)
	first.Run("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0); SELECT pg_advisory_lock(1)")
	second.Run("BEGIN; UPDATE stock SET n = 5 WHERE id = 1")
	finish := startStatement(t, first, "UPDATE stock SET n = n + 1 WHERE id = 1")
	require.Equal(t, "40P01", second.TryRun("SELECT pg_advisory_lock(1)"))
	require.Empty(t, finish())
}
