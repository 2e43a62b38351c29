package hotrow_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const (
	counterSchema = `CREATE TABLE counter (id int PRIMARY KEY, total int CHECK (total >= 0), body text);
		INSERT INTO counter VALUES (1, 0, repeat('x', 1000));`
	incrementCounter = "UPDATE counter SET total = total + 1 WHERE id = 1 RETURNING total, body"
)

// delayingCluster calls its hooks after each locking read and each commit.
type delayingCluster struct {
	kv.Cluster
	afterLock, afterCommit atomic.Pointer[func()]
	// failsNextBatch makes the first read of one batch fail as at the end of an outage's timeout.
	failsNextBatch atomic.Bool
}

func (c *delayingCluster) OpenDatabase(ctx context.Context, name string, cached kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	database, header, stored, err := c.Cluster.OpenDatabase(ctx, name, cached)
	return delayingDatabase{database, c}, header, stored, err
}

type delayingDatabase struct {
	kv.Database
	cluster *delayingCluster
}

func (d delayingDatabase) Begin(options kv.TxnOptions) kv.Txn {
	return delayingTxn{d.Database.Begin(options), d.cluster}
}

type delayingTxn struct {
	kv.Txn
	cluster *delayingCluster
}

func (t delayingTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if fails := &t.cluster.failsNextBatch; fails.Load() && bytes.Contains(debug.Stack(), []byte(".lockRow(")) && fails.Swap(false) {
		return nil, sqlstate.Errorf(sqlstate.CannotConnectNow, "no majority of the database's replicas is reachable")
	}
	results, err := t.Txn.Read(ctx, reads, options)
	if hook := t.cluster.afterLock.Load(); hook != nil && options.Lock.IsExclusiveWait() {
		(*hook)()
	}
	return results, err
}

func (t delayingTxn) Commit(ctx context.Context) (kv.Version, error) {
	version, err := t.Txn.Commit(ctx)
	if hook := t.cluster.afterCommit.Load(); hook != nil {
		(*hook)()
	}
	return version, err
}

func delayBy(duration time.Duration) *func() { return new(func() { time.Sleep(duration) }) }

// runOnce runs body concurrently on one new connection per client, after setup.
func (s *shop) runOnce(setup func(index int) string, body func(index int, connection *sqltest.Connection)) *sync.WaitGroup {
	connections, group := make([]*sqltest.Connection, clientCount), new(sync.WaitGroup)
	for index := range connections {
		connections[index] = sqltest.Connect(s.t, s.urls[index%nodeCount])
		connections[index].Run(setup(index))
	}
	for index, connection := range connections {
		group.Go(func() { body(index, connection) })
	}
	return group
}

func TestTriggerCannotCatchTheLockTimeoutOfItsBatch(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &delayingCluster{Cluster: storage}
	s := startShop(t, storage, cluster, counterSchema+`CREATE TABLE summary (id int PRIMARY KEY, total int); INSERT INTO summary VALUES (1, 0);
		CREATE FUNCTION summarize() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE summary SET total = total + 1 WHERE id = 1; RETURN NEW;
		EXCEPTION WHEN OTHERS THEN RETURN NEW; END $$;
		CREATE TRIGGER summarize AFTER UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION summarize()`)
	s.runClients(selectNothing, func(_ int, connection *sqltest.Connection) { assert.Empty(t, connection.TryRun(incrementCounter)) })
	s.admin.Run("BEGIN; UPDATE summary SET total = total")
	group := s.runOnce(selectNothing, func(_ int, connection *sqltest.Connection) { assert.Empty(t, connection.TryRun(incrementCounter)) })
	time.Sleep(500 * time.Millisecond)
	s.admin.Run("COMMIT")
	group.Wait()
	require.Equal(t, s.admin.Run("SELECT total FROM counter"), s.admin.Run("SELECT total FROM summary"))
}

func TestNewStatementDoesNotShareTheTimeoutOfItsBatch(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &delayingCluster{Cluster: storage}
	s := startShop(t, storage, cluster, counterSchema)
	cluster.afterLock.Store(delayBy(time.Millisecond))
	cluster.failsNextBatch.Store(true)
	count := s.runClients(selectNothing, func(_ int, connection *sqltest.Connection) { assert.Empty(t, connection.TryRun(incrementCounter)) })
	require.False(t, cluster.failsNextBatch.Load())
	require.Equal(t, s.admin.Run(fmt.Sprint("SELECT ", count, " AS total")), s.admin.Run("SELECT total FROM counter"))
}

func TestBatchWithoutWritesSeesEarlierCommits(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &delayingCluster{Cluster: storage}
	s := startShop(t, storage, cluster, counterSchema+`CREATE TABLE progress (id int PRIMARY KEY, step int);
		INSERT INTO progress SELECT generate_series(0, 99), 0;
		CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RAISE '%', (SELECT step FROM progress WHERE id = NEW.total);
		END $$;
		CREATE TRIGGER report BEFORE UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION report()`)
	storage.SplitByIndex("shop", 64)
	cluster.afterLock.Store(delayBy(5 * time.Millisecond))
	s.runClients(selectNothing, func(index int, connection *sqltest.Connection) {
		step := queryRow(t, connection, fmt.Sprintf("UPDATE progress SET step = step + 1 WHERE id = %d RETURNING step", index))
		err := connection.Exec(t.Context(), fmt.Sprintf("UPDATE counter SET total = %d WHERE id = 1", index)).Close()
		if step != nil {
			assert.ErrorContains(t, err, "ERROR: "+step[0]+" ")
		}
	})
}

func TestTimeoutEndsTheCommitWaitOfABatch(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, counterSchema+`CREATE TABLE event (total int);
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO event VALUES (NEW.total); RETURN NEW; END $$;
		CREATE TRIGGER record AFTER UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION record()`)
	callCount := s.runClients(selectNothing, func(_ int, connection *sqltest.Connection) { assert.Empty(t, connection.TryRun(incrementCounter)) })
	s.admin.Run("BEGIN; LOCK TABLE event IN SHARE MODE")
	var timeoutCount atomic.Int64
	group := s.runOnce(func(index int) string { return fmt.Sprint("SET statement_timeout = ", index%2*500) }, func(index int, connection *sqltest.Connection) {
		assert.Equal(t, []string{"", "57014"}[index%2], connection.TryRun(incrementCounter))
		timeoutCount.Add(1)
	})
	assert.Eventually(t, func() bool { return timeoutCount.Load() == clientCount/2 }, 30*time.Second, time.Millisecond)
	s.admin.Run("COMMIT")
	group.Wait()
	require.Equal(t, fmt.Sprintf("(%d,%[1]d)", callCount+clientCount/2), s.admin.Run("SELECT (count(*), (SELECT total FROM counter)) FROM event"))
}

func TestTimeoutKeepsTheResultOfAForwardedCommit(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &delayingCluster{Cluster: storage}
	s := startShop(t, storage, cluster, counterSchema)
	var commitCount atomic.Int64
	increment := func(_ int, connection *sqltest.Connection) {
		if code := connection.TryRun(incrementCounter); code == "" {
			commitCount.Add(1)
		} else {
			assert.Equal(t, "57014", code)
		}
	}
	s.runClients(selectNothing, increment)
	cluster.afterCommit.Store(delayBy(time.Second))
	s.runOnce(func(int) string { return "SET statement_timeout = 500" }, increment).Wait()
	cluster.afterCommit.Store(nil)
	require.Equal(t, fmt.Sprint(commitCount.Load()), s.admin.Run("SELECT total FROM counter"))
}

func TestDrainedOwnerAnswersItsStatements(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &delayingCluster{Cluster: storage}
	s := startShop(t, storage, cluster, counterSchema)
	cluster.afterCommit.Store(delayBy(5 * time.Millisecond))
	var isStopped atomic.Bool
	group := s.runOnce(selectNothing, func(_ int, connection *sqltest.Connection) {
		for !isStopped.Load() && !t.Failed() {
			assert.Empty(t, connection.TryRun(incrementCounter))
		}
	})
	assert.Eventually(t, func() bool { return s.countForwarded() >= minForwardedCount }, time.Minute, time.Millisecond)
	var drains sync.WaitGroup
	for _, node := range s.nodes {
		drains.Go(func() { assert.NoError(t, node.Engine.DrainForwarded(t.Context())) })
	}
	drains.Wait()
	for _, node := range s.nodes {
		node.Engine.GetPeers().Close()
	}
	isStopped.Store(true)
	group.Wait()
}
