package readcache_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const routineSchema = `
	CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE ROLE clerk; GRANT clerk TO current_user;
	CREATE FUNCTION check_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT get_rate() = 1; RETURN NEW; END';
	CREATE FUNCTION undo_insert() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN ASSERT get_rate() = 1; INSERT INTO log VALUES (1); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN RETURN NEW; END';
	CREATE TABLE log (id int); CREATE VIEW skipping AS TABLE log; CREATE VIEW undoing AS TABLE log;
	CREATE TRIGGER store INSTEAD OF INSERT ON skipping FOR EACH ROW EXECUTE FUNCTION check_rate();
	CREATE TRIGGER store INSTEAD OF INSERT ON undoing FOR EACH ROW EXECUTE FUNCTION undo_insert()`

const rateChange = "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 2'; DROP ROLE clerk"

func TestStatementWithoutStoredWriteIsConfirmed(t *testing.T) {
	const deferredTrigger = `CREATE CONSTRAINT TRIGGER late AFTER INSERT ON scratch INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_rate();
		COMMIT; BEGIN; INSERT INTO scratch VALUES (1)`
	for _, example := range []struct{ preparation, statement, expectedCode string }{
		{"", "INSERT INTO scratch VALUES (1 / (get_rate() - 2))", "22012"},
		{"", "INSERT INTO scratch VALUES (1 / (get_rate() - 2)) RETURNING *", "22012"},
		{"", "INSERT INTO skipping VALUES (1)", "P0004"},
		{"", "INSERT INTO skipping VALUES (1); COMMIT", "P0004"},
		{"", "INSERT INTO undoing VALUES (1)", "P0004"},
		{deferredTrigger, "COMMIT", "P0004"},
		{"", "SET ROLE clerk", "22023"},
		{"BEGIN", "SET LOCAL ROLE clerk", "22023"},
		{"BEGIN", "SELECT set_config('role', 'clerk', true)", "22023"},
	} {
		for name, change := range map[string]func(*shop) (expectedCode string){
			"DDL": func(s *shop) string { s.writer.Run(rateChange); return example.expectedCode },
			"deletion": func(s *shop) string {
				require.NoError(s, s.cluster.DeleteDatabase(s.Context(), "shop"))
				return "57P04"
			},
		} {
			if name == "DDL" && example.preparation == deferredTrigger {
				continue // The DDL would wait for the block.
			}
			t.Run(name+" "+example.statement, func(t *testing.T) {
				s := startShop(t, readcache.ModeNever)
				s.writer.Run(routineSchema)
				s.reader.Run("CREATE TEMP TABLE scratch (value int)")
				s.reader.Run(example.preparation)
				require.Equal(t, change(s), s.reader.TryRun(example.statement))
			})
		}
	}
}

func TestSetRoleIsNoQuery(t *testing.T) {
	s := startShop(t, readcache.ModeNever)
	s.writer.Run(routineSchema + "; GRANT SELECT ON item TO clerk")
	s.reader.Run("BEGIN READ ONLY; SET LOCAL ROLE clerk")
	s.writer.Run("UPDATE item SET amount = 2; ALTER TABLE item ADD price int DEFAULT 3")
	require.Equal(t, "1000", s.reader.Run("SELECT sum(amount + price) FROM item"))
	s.reader.Run("ROLLBACK; BEGIN READ ONLY; SET LOCAL ROLE clerk; SET TRANSACTION READ WRITE")
}

// hookedCluster calls afterReply once, before it returns the next reply to a read or a freshness check.
type hookedCluster struct {
	*storagetest.Cluster
	afterReply atomic.Pointer[func()]
}

func (c *hookedCluster) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	reply, err := c.Cluster.Send(ctx, clusterKey, request)
	if kind := message.Type(request[0]); kind == message.TypeRead || kind == message.TypeCheckStreams {
		if hook := c.afterReply.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return reply, err
}

func (c *hookedCluster) SendToQuorum(ctx context.Context, _ routing.Quorum, clusterKey, _, request []byte) ([]byte, error) {
	return c.Send(ctx, clusterKey, request)
}

func startCachedShop(t *testing.T) *shop {
	s := startShop(t, readcache.ModeAlways)
	s.writer.Run(routineSchema + "; INSERT INTO log VALUES (1)")
	s.requireSumUntilCached("200")
	return s
}

func TestLaterStatementOfOneMessageSeesDeletion(t *testing.T) {
	for _, script := range []string{
		sumQuery + "; " + sumQuery,
		sumQuery + "; SELECT get_rate()",
		"BEGIN READ ONLY; " + sumQuery + "; SELECT get_rate()",
		"DO 'BEGIN LOOP PERFORM FROM item WHERE id = 1; END LOOP; END'",
		"DO 'BEGIN PERFORM FROM item WHERE id = 1; PERFORM pg_sleep(0.001); RAISE NOTICE ''%'', get_rate(); END'",
	} {
		t.Run(script, func(t *testing.T) {
			s := startCachedShop(t)
			s.reader.Run("SET statement_timeout = '30s'")
			s.hooked.afterReply.Store(new(func() { assert.NoError(t, s.cluster.DeleteDatabase(t.Context(), "shop")) }))
			require.Equal(t, "57P04", s.reader.TryRun(script))
		})
	}
}

func TestLaterStatementOfOneMessageSeesDDL(t *testing.T) {
	s := startCachedShop(t)
	s.hooked.afterReply.Store(new(func() { assert.Empty(t, s.writer.TryRun(rateChange)) }))
	require.Equal(t, "2", s.reader.Run(sumQuery+"; SELECT get_rate()"))
}

func TestBlockWithoutLocksWaitsForTableLock(t *testing.T) {
	s := startCachedShop(t)
	block := sqltest.Connect(t, s.readerURL)
	// The idle writer's row makes the block continue without locks.
	s.writer.Run("BEGIN; UPDATE log SET id = 2")
	block.Run("BEGIN; TABLE log")
	s.requireSumUntilCached("200")
	sqltest.Connect(t, s.readerURL).Run("BEGIN; LOCK TABLE item")
	require.Equal(t, "55P03", block.TryRun("SET lock_timeout = 10; "+sumQuery))
}

func TestPanicInFreshnessCheckWakesItsReads(t *testing.T) {
	runInVirtualTime(t, 1<<20, func(c *delayedCluster) {
		d := c.createDatabase("shop", 10)
		d.readRow(100, 0)
		const readerCount = 16
		// The readers beyond the first few share a round.
		c.panicsInCheck.Store(true)
		isFinished := make(chan bool)
		for range readerCount {
			go func() {
				defer func() { isFinished <- recover() == nil }()
				d.readRow(1, 0)
			}()
		}
		successCount := 0
		for range readerCount {
			if <-isFinished {
				successCount++
			}
		}
		require.Positive(c.t, successCount)
		require.Less(c.t, successCount, readerCount)
		c.panicsInCheck.Store(false)
		d.readRow(100, 0)
	})
}

func TestSnapshotBeforeRecoveryIsRefused(t *testing.T) {
	runInVirtualTime(t, 1<<20, func(c *delayedCluster) {
		d := c.createDatabase("shop", 10)
		d.readRow(100, 0)
		txn, reads := d.beginTxn(), []kv.Read{{Start: makeRowKey(0)}}
		_, err := txn.Read(c.t.Context(), reads, kv.ReadOptions{})
		require.NoError(c.t, err)
		_, err = c.Send(c.t.Context(), keys.MakeDatabasePrefix(c.GetHashKey(), "shop"), (&message.Request{Body: &message.MarkBackupGap{}}).Append(nil))
		require.NoError(c.t, err)
		txn.StartStatement()
		_, err = txn.Read(c.t.Context(), reads, kv.ReadOptions{})
		require.Error(c.t, err)
	})
}

func TestLoopOfCachedReadsIsRefusedBeyondBurst(t *testing.T) {
	s := startCachedShop(t)
	// Autoscaling admits cheap work beyond the burst, so only the statement's total cost can cause the refusal.
	_, err := s.cluster.UpdateDatabase(t.Context(), "shop", kv.DatabaseUpdate{RUPerSecond: new(int64(1)), BurstRU: new(int64(20_000)),
		MaxRUPerSecond: new(int64(10_000_000)), AutoscaleRUPerDay: new(int64(1_000_000_000))})
	require.NoError(t, err)
	s.requireSumUntilCached("200")
	require.Equal(t, "53400", s.reader.TryRun("DO 'BEGIN FOR i IN 1..30000 LOOP PERFORM FROM item WHERE id = 1; END LOOP; END'"))
}
