package sqltest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// recordingSender counts the requests that a query node waits for, the blind reads among them, and the keys of its
// last commit.
type recordingSender struct {
	kv.Sender
	requestCount, blindReadCount, committedKeyCount atomic.Int64
}

func (s *recordingSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if err := request.Decode(encoded); err != nil {
		return nil, err
	}
	// A statement reports its cost after a few milliseconds, in a read that names no schema version.
	isCostReport := request.GetType() == message.TypeRead && request.SchemaVersion == 0
	if !isCostReport && request.GetType() != message.TypeUnlock && request.GetType() != message.TypeHeartbeat {
		s.requestCount.Add(1)
	}
	if read, isRead := request.Body.(*message.Read); isRead && read.IsBlind {
		s.blindReadCount.Add(1)
	}
	if commit, isCommit := request.Body.(*message.Commit); isCommit {
		s.committedKeyCount.Store(int64(len(commit.Mutations)))
	}
	return s.Sender.Send(ctx, clusterKey, encoded)
}

func connectWithRecorder(t *testing.T) (*Connection, *recordingSender) {
	cluster := storagetest.NewCluster(t)
	sender := &recordingSender{Sender: cluster}
	node := StartNodeWithOptions(t, cluster, sql.Options{Cluster: cluster.NewClient(kvclient.Config{Sender: sender})}, pgwire.Options{})
	return Connect(t, node.CreateDatabase("app")), sender
}

func TestMutationRoundTrips(t *testing.T) {
	connection, sender := connectWithRecorder(t)
	connection.Run(`
		CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, visits int DEFAULT 0 CHECK (visits >= 0));
		CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES users ON DELETE CASCADE, title text UNIQUE);
		CREATE INDEX ON posts (author);
		CREATE TABLE likes (post int REFERENCES posts ON DELETE CASCADE, who int, PRIMARY KEY (post, who));
		CREATE TABLE events (id serial PRIMARY KEY, note text);
		CREATE TABLE logs (note text, author int REFERENCES events DEFERRABLE INITIALLY DEFERRED);
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := upper(NEW.note); RETURN NEW; END';
		CREATE TRIGGER touched BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION touch()`)
	connection.Run("SELECT count(*) FROM users")
	for _, test := range []struct {
		statement     string
		expectedCount int64
	}{
		{"INSERT INTO users VALUES (1, 'a'), (2, 'b') RETURNING *", 1},
		{"INSERT INTO posts SELECT i, 1 + i % 2, i FROM generate_series(1, 200) i", 1},
		{"INSERT INTO likes SELECT i, 1 FROM generate_series(1, 200) i", 1},
		{"INSERT INTO events (note) VALUES ('one')", 2},
		{"INSERT INTO events SELECT FROM generate_series(1, 500)", 2},
		{"INSERT INTO events VALUES (DEFAULT, 'a'), (DEFAULT, 'b'), (DEFAULT, 'c')", 2},
		{"INSERT INTO logs VALUES ('no key', 1)", 1},
		{"UPDATE users SET visits = visits + 1 WHERE id = 1", 2},
		{"UPDATE users SET email = 'c' WHERE email = 'b'", 2},
		{"UPDATE posts SET author = 2, title = 'moved' WHERE id = 2", 2},
		{"UPDATE events SET note = 'triggered' WHERE id = 1", 2},
		{"INSERT INTO users VALUES (1, 'a'), (3, 'd') ON CONFLICT (email) DO UPDATE SET visits = users.visits + 1", 2},
		{"DELETE FROM likes WHERE post = 1 AND who = 1", 2},
		// The user, its posts, their likes, and the commit.
		{"DELETE FROM users WHERE id = 1", 4},
	} {
		before := sender.requestCount.Load()
		connection.Run(test.statement)
		assert.Equal(t, test.expectedCount, sender.requestCount.Load()-before, test.statement)
	}
}

func TestUnaffectedParentCheckKeepsCascadeGrouped(t *testing.T) {
	const rowCount = 200
	connection, sender := connectWithRecorder(t)
	connection.Run(`CREATE TABLE account (id int PRIMARY KEY);
		CREATE TABLE post (id int PRIMARY KEY, author_id int REFERENCES account ON DELETE CASCADE, editor_id int REFERENCES account ON DELETE SET NULL);
		CREATE INDEX ON post (author_id); CREATE INDEX ON post (editor_id);
		CREATE TABLE note (post_id int REFERENCES post, account_id int);
		INSERT INTO account VALUES (0); INSERT INTO post VALUES (0, 0, 0)`)
	for _, selectList := range []string{"0, count(*)", "0, id"} {
		connection.Run(fmt.Sprintf("INSERT INTO account SELECT generate_series(1, %d); INSERT INTO post SELECT id, id, id FROM account WHERE id > 0", rowCount))
		before := sender.requestCount.Load()
		connection.Run("WITH deleted AS (DELETE FROM account WHERE id > 0 RETURNING id) INSERT INTO note SELECT " + selectList + " FROM deleted")
		assert.Less(t, sender.requestCount.Load()-before, int64(rowCount/4), selectList)
	}
}

// An update that storage applies by itself must give the outcome of the same update in a transaction block.
func TestPatchMatchesOrdinaryUpdate(t *testing.T) {
	connection, sender := connectWithRecorder(t)
	connection.Run(`CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE t (id int PRIMARY KEY, small smallint, big bigint NOT NULL, gone int, name varchar(3), code int UNIQUE,
			parent int REFERENCES t, amount positive, details jsonb);
		INSERT INTO t VALUES (1, 32766, 0, 5, 'a', 1), (2, NULL, 9223372036854775806, 5, NULL, 2);
		ALTER TABLE t DROP gone, ADD added int DEFAULT 7`)
	const listRows = "SELECT string_agg(t::text, ' ' ORDER BY id) FROM t"
	describeUpdate := func(statement string) string {
		results, err := connection.Exec(t.Context(), statement).ReadAll()
		if err != nil {
			return GetCode(err)
		}
		return fmt.Sprintf("%s %q", results[0].CommandTag, results[0].Rows)
	}
	for _, test := range []struct {
		clauses      string
		isOneRequest bool
	}{
		{"small = small + '1'::smallint WHERE id = 1 RETURNING small, id AS key, small", true}, {"small = small + '1'::smallint WHERE id = 1", false},
		{"small = small - '3'::smallint WHERE id = 1 RETURNING *", true}, {"small = small + '1'::smallint WHERE id = 2", false},
		{"details = '{\"a\": 1}', big = big - -1, name = NULL WHERE id = 2 RETURNING *", true}, {"big = big + 1 WHERE id = 2", false},
		{"big = big - -9223372036854775808 WHERE id = 1", false}, {"big = big + NULL::int WHERE id = 1", false},
		{"big = NULL WHERE id = 1", false}, {"big = NULL WHERE id = 3", false}, {"big = 1 WHERE id = 3", false},
		{"big = 1 WHERE id = 5000000000", false}, {"big = 1 WHERE id = NULL", false}, {"big = small + 1 WHERE id = 1", false},
		{"name = 'long' WHERE id = 1", false}, {"name = 'ab    ' WHERE id = 1 RETURNING name", true},
		{"added = added + 1 WHERE id = 1 RETURNING added", false}, {"added = added + 1 WHERE id = 1 RETURNING added", true},
		{"added = NULL WHERE id = 2 RETURNING added", true}, {"added = DEFAULT WHERE id = 2", true},
		{"code = 2 WHERE id = 1", false}, {"id = 2 WHERE id = 1", false}, {"parent = 9 WHERE id = 1", false},
		{"amount = 0 WHERE id = 1", false}, {"big = 4 WHERE id = 1 RETURNING big / 0", false}, {"big = 4 WHERE id = 1 AND big < 0", false},
	} {
		statement := "UPDATE t SET " + test.clauses
		expectedRows := connection.Run(listRows)
		connection.Run("BEGIN")
		expected := describeUpdate(statement)
		if connection.TxStatus() == 'T' {
			expectedRows = connection.Run(listRows)
		}
		connection.Run("ROLLBACK")
		// This waits until the rollback has released its locks.
		connection.Run("UPDATE t SET big = big * 1")
		before := sender.requestCount.Load()
		assert.Equal(t, expected, describeUpdate(statement), statement)
		assert.True(t, !test.isOneRequest || sender.requestCount.Load()-before == 1, "%s takes more than one request", statement)
		assert.Equal(t, expectedRows, connection.Run(listRows), statement)
	}
}

func TestOnlyUpdatesThatRevealNoValueReadBlindly(t *testing.T) {
	connection, sender := connectWithRecorder(t)
	connection.Run("CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 0)")
	connection.Run("CREATE TABLE n (id numeric PRIMARY KEY, total int); INSERT INTO n VALUES (1.0, 0)")
	for statement, expectedCount := range map[string]int64{
		"UPDATE t SET total = total * 2 WHERE id = 1 RETURNING id":    1,
		"UPDATE t SET id = total + 1 WHERE id = 1 RETURNING id":       0,
		"UPDATE n SET total = total * 2 WHERE id = 1 RETURNING id":    0,
		"UPDATE t SET total = total * 2 WHERE id = 1":                 1,
		"UPDATE t SET total = total * 2 WHERE id = 1 RETURNING total": 0,
		"UPDATE t SET total = total * 2 WHERE id = 1 AND total > 0":   0,
		"DELETE FROM t WHERE id = 1":                                  0,
		"SELECT id FROM t WHERE id = 1 FOR UPDATE":                    0,
	} {
		before := sender.blindReadCount.Load()
		connection.Run("BEGIN")
		connection.Run(statement)
		connection.Run("ROLLBACK")
		assert.Equal(t, expectedCount, min(1, sender.blindReadCount.Load()-before), statement)
	}
}

func TestUpdateRewritesOnlyChangedIndexEntries(t *testing.T) {
	connection, sender := connectWithRecorder(t)
	connection.Run(`
		CREATE TABLE t (id int PRIMARY KEY, name text, visits int);
		CREATE INDEX ON t (name);
		CREATE INDEX ON t (lower(name));
		INSERT INTO t VALUES (1, 'indexed', 0)`)
	for _, test := range []struct {
		assignments      string
		expectedKeyCount int64
	}{{"visits = 1, name = name", 1}, {"name = 'INDEXED'", 3}, {"name = 'other'", 5}, {"id = 2", 6}} {
		connection.Run("UPDATE t SET " + test.assignments + " WHERE id = 1")
		assert.Equal(t, test.expectedKeyCount, sender.committedKeyCount.Load(), test.assignments)
	}
}

// runConcurrently runs the statements of makeStatement on several connections, and fails on any error code that is
// not allowed.
func runConcurrently(t *testing.T, url string, makeStatement func(client, iteration int) string, allowedCodes ...string) {
	const clientCount, iterationCount = 4, 50
	var group errgroup.Group
	for client := range clientCount {
		connection := Connect(t, url)
		group.Go(func() error {
			for iteration := range iterationCount {
				statement := makeStatement(client, iteration)
				if code := connection.TryRun(statement); code != "" && !slices.Contains(allowedCodes, code) {
					return fmt.Errorf("%s failed with %s", statement, code)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestConcurrentUpsertsNeverFail(t *testing.T) {
	url := StartNode(t).CreateDatabase("app")
	connection := Connect(t, url)
	connection.Run("CREATE TABLE counters (id serial PRIMARY KEY, name int UNIQUE, total int)")
	runConcurrently(t, url, func(_, iteration int) string {
		return fmt.Sprintf("INSERT INTO counters (name, total) VALUES (%d, 1) ON CONFLICT (name) DO UPDATE SET total = counters.total + 1", iteration)
	})
	require.Equal(t, "50 4 4", connection.Run("SELECT concat_ws(' ', count(*), min(total), max(total)) FROM counters"))
}

func TestConcurrentCascadesLeaveNoOrphan(t *testing.T) {
	url := StartNode(t).CreateDatabase("app")
	connection := Connect(t, url)
	connection.Run(`
		CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE indexed (parent int REFERENCES parent ON DELETE CASCADE);
		CREATE INDEX ON indexed (parent);
		CREATE TABLE unindexed (parent int REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent SELECT generate_series(0, 49)`)
	statements := []string{
		"DELETE FROM parent WHERE id = %d", "INSERT INTO indexed VALUES (%d)",
		"INSERT INTO unindexed VALUES (%d)", "INSERT INTO indexed VALUES (%d)",
	}
	runConcurrently(t, url, func(client, iteration int) string { return fmt.Sprintf(statements[client], iteration) }, "23503")
	require.Equal(t, "0", connection.Run("SELECT count(*) FROM (TABLE indexed UNION ALL TABLE unindexed) children"))
}

func TestExceptionHandlerDoesNotSeeConflicts(t *testing.T) {
	url := StartNode(t).CreateDatabase("app")
	connection := Connect(t, url)
	connection.Run(`
		CREATE TABLE counter (id int PRIMARY KEY, total int);
		INSERT INTO counter VALUES (1, 0);
		CREATE FUNCTION increment() RETURNS void LANGUAGE plpgsql AS $$
		DECLARE previous int;
		BEGIN
			SELECT total INTO previous FROM counter;
			UPDATE counter SET total = previous + 1 WHERE id = 1;
		EXCEPTION WHEN OTHERS THEN NULL;
		END $$`)
	runConcurrently(t, url, func(int, int) string { return "SELECT increment()" })
	require.Equal(t, "200", connection.Run("SELECT total FROM counter"))
}

func TestBinaryCopyRestoresRows(t *testing.T) {
	connection := Connect(t, StartNode(t).CreateDatabase("app"))
	connection.Run(`
		CREATE TABLE source (id int PRIMARY KEY, name text, price numeric(6, 2), tags text[], data jsonb);
		CREATE TABLE restored (id int PRIMARY KEY, name text, price numeric(6, 2), tags text[], data jsonb);
		INSERT INTO source SELECT i, nullif(repeat('é', i % 9), ''), i / 7.0, ARRAY['a', NULL], jsonb_build_object('i', i)
		FROM generate_series(1, 10000) i`)
	var data bytes.Buffer
	_, err := connection.CopyTo(t.Context(), &data, "COPY source TO STDOUT (FORMAT binary)")
	require.NoError(t, err)
	tag, err := connection.CopyFrom(t.Context(), &data, "COPY restored FROM STDIN (FORMAT binary)")
	require.NoError(t, err)
	require.EqualValues(t, 10000, tag.RowsAffected())
	require.Equal(t, "0", connection.Run("SELECT count(*) FROM (TABLE source EXCEPT TABLE restored) missing"))
}

func TestCopyErrorNamesTheLine(t *testing.T) {
	connection := Connect(t, StartNode(t).CreateDatabase("app"))
	connection.Run("CREATE TABLE t (id int NOT NULL, note text)")
	for input, expected := range map[string]string{
		"1,a\nx,b\n":     `COPY t, line 2, column id: "x"`,
		"1,a\n,b\n3,c\n": `COPY t, line 2: ",b"`,
		"1;a\n":          `COPY t, line 1, column id: "1;a"`,
	} {
		_, err := connection.CopyFrom(t.Context(), strings.NewReader(input), "COPY t FROM STDIN CSV")
		var serverError *pgconn.PgError
		require.ErrorAs(t, err, &serverError)
		require.Equal(t, expected, serverError.Where)
	}
}
