package sql_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// matchCountingSender counts the requests that isMatch accepts.
type matchCountingSender struct {
	kv.Sender
	isMatch    func(request []byte) bool
	matchCount atomic.Int64
}

func (s *matchCountingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if s.isMatch(request) {
		s.matchCount.Add(1)
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

// connectThroughSender returns a new session of a database with two rows.
func connectThroughSender(t *testing.T, sender *matchCountingSender) *sqltest.Connection {
	cluster := storagetest.NewCluster(t)
	sender.Sender = cluster
	node := sqltest.StartNodeWithOptions(t, cluster, sql.Options{Cluster: cluster.NewClient(kvclient.Config{Sender: sender})}, pgwire.Options{})
	url := node.CreateDatabase("app")
	sqltest.Connect(t, url).Run("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0)")
	sender.matchCount.Store(0)
	return sqltest.Connect(t, url)
}

// countingRounds holds every caller, for no time.
type countingRounds struct{ waitCount atomic.Int64 }

func (*countingRounds) HoldsCaller() bool { return true }
func (r *countingRounds) WaitForRound()   { r.waitCount.Add(1) }

func TestRoundsDelayNeitherNewSessionsNorBlocks(t *testing.T) {
	cluster, rounds := storagetest.NewCluster(t), new(countingRounds)
	node := sqltest.StartNodeWithOptions(t, cluster, sql.Options{Cluster: cluster.NewClient(kvclient.Config{Rounds: rounds})}, pgwire.Options{})
	url := node.CreateDatabase("app")
	sqltest.Connect(t, url).Run("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0)")
	const read, update = "SELECT balance FROM account WHERE id = 1", "UPDATE account SET balance = balance + 1 WHERE id = 2"
	rounds.waitCount.Store(0)
	connection := sqltest.Connect(t, url)
	connection.Run(read)
	require.Zero(t, rounds.waitCount.Load(), "the login or the first query has waited")
	for range 10 {
		connection.Run(read)
	}
	require.Positive(t, rounds.waitCount.Swap(0))
	connection.Run(update)
	require.Positive(t, rounds.waitCount.Swap(0))
	for _, statement := range []string{"BEGIN", read, read + " FOR UPDATE", update, "COMMIT"} {
		connection.Run(statement)
		require.Zero(t, rounds.waitCount.Load(), statement)
	}
}

func TestBlindUpdateThatReturnsItsKeyNeedsNoSecondRequest(t *testing.T) {
	sender := &matchCountingSender{isMatch: func(request []byte) bool { return message.Type(request[0]) == message.TypeAcquire }}
	connection := connectThroughSender(t, sender)
	connection.Run("BEGIN")
	require.Equal(t, "1", connection.Run("UPDATE account SET balance = balance - 1 WHERE id = 1 RETURNING id"))
	require.Equal(t, "2", connection.Run("UPDATE account SET balance = balance + 1 WHERE id = 2 RETURNING id"))
	require.Zero(t, sender.matchCount.Load())
	connection.Run("COMMIT")
	require.Equal(t, "2", connection.Run("SELECT max(balance) - min(balance) FROM account"))
}

func TestStatefulCallKeepsBatchesThatItCannotAffect(t *testing.T) {
	const rowCount = 2000
	sender := &matchCountingSender{isMatch: func([]byte) bool { return true }}
	connection := connectThroughSender(t, sender)
	connection.Run(fmt.Sprintf(`CREATE TABLE item (id int PRIMARY KEY, created_at timestamptz DEFAULT now(), price int);
		INSERT INTO item (id) SELECT generate_series(1, %d);
		CREATE TABLE archive (id int PRIMARY KEY, author text DEFAULT current_setting('app.user_id'));
		CREATE FUNCTION get_price(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE account SET balance = 1 WHERE false; RETURN id; END';
		CREATE FUNCTION count_accounts() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM account';
		CREATE FUNCTION has_accounts() RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN true OR count_accounts() > 0; END';
		CREATE FUNCTION get_limit() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.user_id')::int; END$$;
		CREATE FUNCTION audit_item(id int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN set_config('audit.id', id::text, true); END$$;
		CREATE SEQUENCE counter;
		SET app.user_id = 1`, rowCount))
	for _, statement := range []string{
		"UPDATE item SET price = get_price(id) WHERE created_at < now() + interval '1 day' AND id >= get_limit()",
		"UPDATE item SET price = 1 WHERE has_accounts()",
		"WITH s AS (SELECT set_config('app.user_id', '1', true)) INSERT INTO archive SELECT id FROM item, s ON CONFLICT DO NOTHING",
		"WITH s AS (SELECT pg_advisory_xact_lock(1)) UPDATE item SET price = 2 FROM s",
		"UPDATE item SET price = 3 WHERE price <> (SELECT -count_accounts())",
		"UPDATE item SET price = 4 FROM set_config('app.user_id', '1', true)",
		"WITH i AS (INSERT INTO archive SELECT -id FROM item ON CONFLICT DO NOTHING RETURNING id) SELECT setval('counter', -min(id)) FROM i",
		"WITH i AS (INSERT INTO archive SELECT id FROM item ON CONFLICT DO NOTHING RETURNING id) SELECT setval('counter', (SELECT max(id) FROM i))",
		"SELECT audit_item(id) FROM item i WHERE NOT EXISTS (SELECT FROM item WHERE price = -i.id AND id >= get_limit())",
	} {
		sender.matchCount.Store(0)
		connection.Run(statement)
		assert.Less(t, sender.matchCount.Load(), int64(rowCount/10), statement)
	}
}

func TestCompilationReusesRoutineEffects(t *testing.T) {
	const statementCount = 20_000
	connection := connectThroughSender(t, &matchCountingSender{isMatch: func([]byte) bool { return false }})
	connection.Run("CREATE FUNCTION handle(code int) RETURNS int LANGUAGE plpgsql AS 'BEGIN " + strings.Repeat("NULL; ", statementCount) + "RETURN code; END'")
	code := 0
	// A scan of the body allocates for each keyword.
	allocationCount := testing.AllocsPerRun(50, func() {
		code++
		connection.Run(fmt.Sprintf("EXPLAIN SELECT handle(%d)", code))
	})
	require.Less(t, allocationCount, float64(statementCount/2))
}

func TestVolatileConditionLetsJoinBufferSmallTable(t *testing.T) {
	connection := connectThroughSender(t, &matchCountingSender{isMatch: func([]byte) bool { return false }})
	connection.Run(`CREATE TABLE event (id int PRIMARY KEY, account_id int);
		INSERT INTO event SELECT id, id FROM generate_series(1, 20000) id;
		CREATE FUNCTION is_active(id int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN id > 0; END'`)
	for _, join := range []string{"JOIN", "LEFT JOIN"} {
		results, err := connection.Exec(t.Context(), "EXPLAIN SELECT e.id FROM account a "+join+" event e ON e.account_id = a.id WHERE is_active(a.id)").ReadAll()
		require.NoError(t, err)
		assert.Regexp(t, `(?s)Hash\b[^J]*Scan[^\n]* on account`, fmt.Sprintf("%s", results[0].Rows), join)
	}
}
