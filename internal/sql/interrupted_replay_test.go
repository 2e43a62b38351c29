package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errInjectedTimeout = sqlstate.Errorf(sqlstate.QueryCanceled, "injected timeout")

// startInterruptedReplay returns a failed block with the savepoint a. A deadlock of query has started its replay, which
// was canceled before it had repeated the block's writes.
func startInterruptedReplay(t *testing.T, query string) (app, other *sqltest.Connection, cluster *scriptedCluster) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app, other = openShop(t, node)
	app.Run("BEGIN")
	app.Run("SELECT price FROM product")
	app.Run("SELECT pg_advisory_xact_lock(1); SET LOCAL application_name = 'outer'; INSERT INTO purchase (note) VALUES ('kept')")
	app.Run("SAVEPOINT a; SELECT pg_advisory_xact_lock(2); SET LOCAL application_name = 'inner'; INSERT INTO purchase (note) VALUES ('inner')")
	cluster.addResults("Read", sqlstate.Errorf(sqlstate.DeadlockDetected, "deadlock detected"), errInjectedTimeout)
	require.Equal(t, "57014", app.TryRun(query))
	return app, other, cluster
}

const listNotes = "SELECT string_agg(id || note, ' ' ORDER BY id) FROM purchase"

func TestCommitResumesAnInterruptedReplay(t *testing.T) {
	app, other, _ := startInterruptedReplay(t, "SELECT sold FROM product")
	app.Run("ROLLBACK TO a")
	require.Equal(t, "outer", app.ParameterStatus("application_name"))
	require.Equal(t, "(f,t)", other.Run("SELECT (pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2))"))
	app.Run("RELEASE a; SAVEPOINT b; COMMIT")
	require.Equal(t, "1kept", other.Run(listNotes))
}

// psycopg sends DEALLOCATE ALL after ROLLBACK TO, and ignores its error.
func TestDeallocateLeavesAnInterruptedReplayToTheCommit(t *testing.T) {
	app, other, cluster := startInterruptedReplay(t, "SELECT sold FROM product")
	app.Run("ROLLBACK TO a")
	cluster.addResults("Read", errInjectedTimeout)
	app.Run("DEALLOCATE ALL")
	require.Equal(t, "57014", app.TryRun("SELECT 1"))
	app.Run("ROLLBACK TO a")
	app.Run("DEALLOCATE ALL")
	app.Run("COMMIT")
	require.Equal(t, "1kept", other.Run(listNotes))
}

func TestInterruptedReplayKeepsTheEarlierStatementsOfItsQuery(t *testing.T) {
	app, other, _ := startInterruptedReplay(t, "INSERT INTO purchase (note) VALUES ('sent'); SAVEPOINT b; SELECT sold FROM product")
	require.Equal(t, "1kept 2inner 3sent", app.Run("ROLLBACK TO b; "+listNotes))
	app.Run("COMMIT")
	require.Equal(t, "1kept 2inner 3sent", other.Run(listNotes))
}

func TestReplayCanBeInterruptedAgain(t *testing.T) {
	app, other, cluster := startInterruptedReplay(t, "SELECT sold FROM product")
	app.Run("ROLLBACK TO a")
	cluster.addResults("Read", errInjectedTimeout)
	require.Equal(t, "57014", app.TryRun("INSERT INTO purchase VALUES (8, NULL, 'canceled')"))
	app.Run("ROLLBACK TO a; INSERT INTO purchase VALUES (9, NULL, 'later'); COMMIT")
	require.Equal(t, "1kept 9later", other.Run(listNotes))
}

func TestResumedReplayThatDivergesFailsTheCommit(t *testing.T) {
	app, other, _ := startInterruptedReplay(t, "SELECT sold FROM product")
	app.Run("ROLLBACK TO a")
	other.Run("UPDATE product SET price = 11")
	require.Equal(t, "40001", app.TryRun("SELECT 1"))
	app.Run("ROLLBACK TO a")
	require.Equal(t, "40001", app.TryRun("COMMIT"))
	require.Equal(t, "0", other.Run("SELECT count(*) FROM purchase"))
}

func TestCanceledRetryOfAQueryIsReplayed(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app, other := openShop(t, node)
	app.Run("BEGIN")
	app.Run("INSERT INTO purchase (note) VALUES ('first')")
	cluster.addResults("Read", kv.ErrConflict)
	cluster.addResults("RestartStatement", errInjectedTimeout)
	require.Equal(t, "57014", app.TryRun("INSERT INTO purchase (note) VALUES ('second'); SAVEPOINT a; SELECT price FROM product"))
	app.Run("ROLLBACK TO a")
	app.Run("COMMIT")
	require.Equal(t, "1first 2second", other.Run(listNotes))
}

func TestBlockIsReplayedAfterATimeout(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("BEGIN; UPDATE product SET price = price * 2; SAVEPOINT a")
	app.Run("SET LOCAL statement_timeout = 50")
	require.Equal(t, "57014", app.TryRun("SELECT pg_sleep(600)"))
	app.Run("ROLLBACK TO a")
	loseLocks()
	other.Run("UPDATE product SET price = 11")
	app.Run("COMMIT")
	require.Equal(t, "22", other.Run("SELECT price FROM product"))
}

func TestFailedReplayKeepsABlockThatBeganAfterAQuery(t *testing.T) {
	app, other := startShop(t)
	app.Run("SELECT price FROM product; BEGIN")
	other.Run("UPDATE product SET price = 11")
	require.Equal(t, "40001", app.TryRun("UPDATE product SET sold = 1"))
	require.Equal(t, "25P02", app.TryRun("UPDATE product SET sold = 2"))
}

func TestBlockWithoutWritesCommitsAfterAnInterruptedReplay(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app, other := openShop(t, node)
	app.Run("BEGIN")
	app.Run("SELECT price FROM product; SET application_name = 'outer'")
	app.Run("SAVEPOINT a; SET application_name = 'inner'; INSERT INTO purchase (note) VALUES ('inner')")
	cluster.addResults("Read", sqlstate.Errorf(sqlstate.DeadlockDetected, "deadlock detected"), errInjectedTimeout)
	require.Equal(t, "57014", app.TryRun("SELECT sold FROM product"))
	app.Run("ROLLBACK TO a")
	other.Run("UPDATE product SET price = 11")
	app.Run("COMMIT")
	require.Equal(t, "outer", app.Run("SHOW application_name"))
	require.Equal(t, "0", app.Run("SELECT count(*) FROM purchase"))
}

func TestSavepointAfterAnInterruptedReplayKeepsEarlierWrites(t *testing.T) {
	app, other, _ := startInterruptedReplay(t, "SELECT sold FROM product")
	app.Run("ROLLBACK TO a; SAVEPOINT b; ROLLBACK TO b; COMMIT")
	require.Equal(t, "1kept", other.Run(listNotes))
}
