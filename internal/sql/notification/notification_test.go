package notification_test

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const testTimeout = time.Minute

var postgresURL = flag.String("postgres-url", "", "run TestTransactionalBehavior on this empty PostgreSQL database")

type listeningClient struct {
	*pgconn.PgConn
	t        *testing.T
	received []*pgconn.Notification
}

func connectListener(t *testing.T, url, script string) *listeningClient {
	client := &listeningClient{t: t}
	config, err := pgconn.ParseConfig(url)
	require.NoError(t, err)
	config.OnNotification = func(_ *pgconn.PgConn, received *pgconn.Notification) {
		client.received = append(client.received, received)
	}
	client.PgConn, err = pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close(context.Background()) })
	require.Empty(t, client.runScript(script))
	return client
}

func (c *listeningClient) runScript(script string) (errorCode string) {
	return sqltest.GetCode(c.Exec(c.t.Context(), script).Close())
}

func (c *listeningClient) waitForCount(count int) (errorCode string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	for len(c.received) < count && errorCode == "" {
		errorCode = sqltest.GetCode(c.WaitForNotification(ctx))
	}
	return errorCode
}

func (c *listeningClient) takePayloads() string {
	var payloads []string
	for _, received := range c.received {
		payloads = append(payloads, received.Payload)
	}
	c.received = nil
	return strings.Join(payloads, " ")
}

// requireSequence requires the payloads from 1 to count.
func (c *listeningClient) requireSequence(count int) {
	require.Empty(c.t, c.waitForCount(count))
	for index, received := range c.received {
		require.Equal(c.t, strconv.Itoa(index+1), strings.TrimSpace(received.Payload))
	}
}

// The expected results are those of PostgreSQL 17, which -postgres-url confirms.
func TestTransactionalBehavior(t *testing.T) {
	url := *postgresURL
	if url == "" {
		url = sqltest.StartNode(t).CreateDatabase("app")
	}
	client := connectListener(t, url, `CREATE TABLE item (id int PRIMARY KEY);
		CREATE TABLE deferred_item (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
		CREATE FUNCTION send_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('a', NEW.id::text); RETURN NEW; END $$;
		CREATE TRIGGER send_id BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION send_id();
		CREATE CONSTRAINT TRIGGER send_id AFTER INSERT ON deferred_item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION send_id()`)
	const sendChannels = "SELECT pg_notify('a', string_agg(name, ',')) FROM pg_listening_channels() name"
	for _, step := range []struct{ script, expectedPayloads, expectedCode string }{
		{"NOTIFY a, 'early'", "", ""},
		{"NOTIFY a, '1'; LISTEN a; LISTEN a; NOTIFY b, '2'", "1", ""},
		{`LISTEN "B"; LISTEN B; NOTIFY a, '1'; NOTIFY b, '1'; NOTIFY a, '2'; NOTIFY a, '1'; NOTIFY "B", '3'`, "1 1 2 3", ""},
		{`UNLISTEN "B"; LISTEN c; ` + sendChannels, "a,B,b", ""},
		{sendChannels, "a,b,c", ""},
		{"NOTIFY c, '1'; NOTIFY a, '2'; UNLISTEN *; LISTEN a", "2", ""},
		{"BEGIN; NOTIFY a, '1'; SAVEPOINT s; NOTIFY a, '1'; NOTIFY a, '2'; NOTIFY a, '3'; UNLISTEN a; LISTEN b", "", ""},
		{"ROLLBACK TO s; NOTIFY a, '3'; NOTIFY b, '4'; COMMIT", "1 3", ""},
		{"BEGIN; NOTIFY a, '1'; UNLISTEN a; ROLLBACK", "", ""},
		{"BEGIN READ ONLY; SELECT FROM item", "", ""},
		{"NOTIFY a, '1'; COMMIT AND CHAIN", "", ""},
		{"ROLLBACK", "1", ""},
		{"INSERT INTO item VALUES (1), (2)", "1 2", ""},
		{"LISTEN b; INSERT INTO item VALUES (3), (1)", "", "23505"},
		{"INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING", "1", ""},
		{"BEGIN; NOTIFY a, '1'; SAVEPOINT s; INSERT INTO item VALUES (5); ROLLBACK TO s; COMMIT", "1", ""},
		{"INSERT INTO deferred_item VALUES (2); NOTIFY a, '1'", "1 2", ""},
		{"UNLISTEN a; INSERT INTO deferred_item VALUES (2)", "", "23505"},
		{sendChannels, "a", ""},
		{"DO $$ BEGIN NOTIFY a, '1'; BEGIN NOTIFY a, '2'; RAISE 'x'; EXCEPTION WHEN OTHERS THEN END; COMMIT; NOTIFY a, '3'; ROLLBACK; NOTIFY a, '1'; END $$", "1 1", ""},
		{"CREATE TEMP TABLE scratch AS SELECT 1 AS id; BEGIN; NOTIFY a, '1'; SAVEPOINT s; NOTIFY a, '2'; ROLLBACK TO s; COMMIT", "1", ""},
		{"BEGIN; DECLARE c CURSOR FOR SELECT pg_notify('a', n::text) FROM generate_series(1, 9) n; FETCH 2 c; COMMIT", "1 2", ""},
		{"SELECT count(*) FROM (SELECT pg_notify('a', id::text) FROM item) sent", "1 2", ""},
		{"EXPLAIN SELECT pg_notify('a', '1')", "", ""},
		{"SELECT pg_notify('a', NULL), pg_notify('a', ''), pg_notify('a', '1')", " 1", ""},
		{"SELECT pg_notify(NULL, '1')", "", "22023"},
		{"SELECT pg_notify('a', repeat('x', 8000))", "", "22023"},
		{"DISCARD ALL", "", ""},
		{"NOTIFY a, '1'; LISTEN b; NOTIFY b, '2'", "2", ""},
	} {
		require.Equal(t, step.expectedCode, client.runScript(step.script), step.script)
		require.Equal(t, step.expectedPayloads, client.takePayloads(), step.script)
	}
}

func TestDeliveryFollowsListenersTransaction(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("app")
	sender, idle, busy := sqltest.Connect(t, url), connectListener(t, url, "LISTEN a"), connectListener(t, url, "LISTEN a; LISTEN b")
	require.Empty(t, busy.runScript("BEGIN; UNLISTEN b; LISTEN c"))
	sender.Run("NOTIFY b, 'unlistened'; NOTIFY c, 'early'; NOTIFY a, '1'")
	idle.requireSequence(1)
	require.Equal(t, pgconn.Notification{PID: sender.PID(), Channel: "a", Payload: "1"}, *idle.received[0])
	require.Empty(t, busy.runScript("SELECT 1"))
	require.Empty(t, busy.received)
	require.Empty(t, busy.runScript("COMMIT"))
	require.Equal(t, "1", busy.takePayloads())
}

// The updates are batched, forwarded, retried and replayed.
func TestContendedCommitsNotifyOnceInOrder(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		first := sqltest.StartNode(t)
		urls := []string{first.CreateDatabase("app"), sqltest.StartNodeWithOptions(t, first.Cluster, sql.Options{}, pgwire.Options{}).GetURL("app")}
		if isSplit {
			first.Cluster.SplitByIndex("app", 4)
		}
		listener := connectListener(t, urls[0], `CREATE TABLE counter (id int PRIMARY KEY, value int); INSERT INTO counter VALUES (1, 0);
			CREATE FUNCTION send_value() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify(TG_NAME, NEW.value::text); RETURN NEW; END $$;
			CREATE TRIGGER updated AFTER UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION send_value();
			CREATE TRIGGER attempted AFTER UPDATE ON counter EXECUTE FUNCTION send_value(); LISTEN updated`)
		attemptListener := connectListener(t, urls[1], "LISTEN attempted")
		const writerCount, updateCount, update = 8, 50, "UPDATE counter SET value = value + 1 WHERE id = 1"
		var group sync.WaitGroup
		for index := range writerCount {
			writer, script := sqltest.Connect(t, urls[index%2]), update
			if index == 0 {
				script = "BEGIN; SELECT FROM counter; " + update + "; COMMIT"
			}
			group.Go(func() {
				for range updateCount {
					assert.Empty(t, writer.TryRun(script))
					assert.Empty(t, writer.TryRun(update+" AND abs(value) < 0"))
				}
			})
		}
		group.Wait()
		listener.requireSequence(writerCount * updateCount)
		require.Empty(t, attemptListener.runScript("NOTIFY attempted, 'last'"))
		require.Empty(t, attemptListener.waitForCount(2*writerCount*updateCount+1))
		require.Equal(t, "last", attemptListener.received[2*writerCount*updateCount].Payload)
	}
}

func TestListenerSurvivesRangeChanges(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("app")
	sender, listener := sqltest.Connect(t, url), connectListener(t, url, "CREATE TABLE item (id int PRIMARY KEY); LISTEN a")
	const rowCount = 8000
	for index, changeRanges := range []func(){
		node.Cluster.Restart, func() { node.Cluster.SplitByIndex("app", 4) }, node.Cluster.Restart, node.Cluster.MergeAll,
	} {
		changeRanges()
		sender.Run(fmt.Sprintf("INSERT INTO item SELECT %d + generate_series(1, %d) RETURNING pg_notify('a', id::text)", index*rowCount, rowCount))
		listener.requireSequence((index + 1) * rowCount)
		sender.Run("VACUUM item")
	}
}

func TestListenerEndsWithItsLog(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("app")
	recoverRanges := node.Cluster.SaveReplicas()
	listener := connectListener(t, url, "LISTEN a; NOTIFY a")
	recoverRanges()
	require.Equal(t, "57P01", listener.waitForCount(2))
}

func TestLaggingListenersAreTerminated(t *testing.T) {
	node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{MemoryLimit: 64 << 20}, pgwire.Options{})
	url := node.CreateDatabase("app")
	reading, inBlock, blocked := connectListener(t, url, "LISTEN a"), connectListener(t, url, "LISTEN a"), connectListener(t, url, "LISTEN a")
	require.Empty(t, inBlock.runScript("BEGIN"))
	const commitCount, batchSize = 40, 100
	for index := range commitCount {
		require.Empty(t, reading.runScript(fmt.Sprintf("SELECT pg_notify('a', rpad((%d + n)::text, 7999)) FROM generate_series(1, %d) n", index*batchSize, batchSize)))
	}
	reading.requireSequence(commitCount * batchSize)
	require.Equal(t, "54000", inBlock.waitForCount(1))
	require.NotEmpty(t, blocked.waitForCount(commitCount*batchSize))
	require.True(t, blocked.IsClosed())
	blocked.requireSequence(len(blocked.received))
}

func TestTransactionSizeLimit(t *testing.T) {
	client := connectListener(t, sqltest.StartNode(t).CreateDatabase("app"), "LISTEN a")
	const script = "SELECT pg_notify('a', rpad(n::text, 7999)) FROM generate_series(1, %d) n"
	require.Equal(t, "54000", client.runScript(fmt.Sprintf(script, 1100)))
	require.Empty(t, client.runScript(fmt.Sprintf(script, 1000)))
	client.requireSequence(1000)
}

func TestDeliveryIsCharged(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("app")
	getCost := func() admission.Cost {
		info, err := node.Cluster.GetDatabase(t.Context(), "app")
		require.NoError(t, err)
		return info.Usage.Cost
	}
	// Listeners in a block do no work of their own, and the senders' work is the same for both channels.
	const listenerCount, notificationCount = 40, 20_000
	for range listenerCount {
		require.Empty(t, connectListener(t, url, "LISTEN a").runScript("BEGIN"))
	}
	sender := connectListener(t, url, "LISTEN barrier")
	measureCost := func(channel string) admission.Cost {
		start := getCost()
		require.Empty(t, sender.runScript(fmt.Sprintf("SELECT count(pg_notify('%s', rpad(n::text, 200))) FROM generate_series(1, %d) n", channel, notificationCount)))
		require.Empty(t, sender.runScript("NOTIFY barrier"))
		require.Empty(t, sender.waitForCount(1))
		sender.takePayloads()
		return getCost() - start
	}
	unheardCost := measureCost("b")
	require.Greater(t, measureCost("a")-unheardCost, listenerCount*notificationCount*admission.Cost(100*time.Nanosecond))
}
