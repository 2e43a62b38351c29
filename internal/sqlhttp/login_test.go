package sqlhttp

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

// slowLoginCluster delays each read of a header, so that a request's statement would finish first.
type slowLoginCluster struct {
	kv.Cluster
	isSlow atomic.Bool
}

func (c *slowLoginCluster) OpenDatabase(ctx context.Context, name string, version kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	if c.isSlow.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	return c.Cluster.OpenDatabase(ctx, name, version)
}

// readCountingSender counts the reads of rows.
type readCountingSender struct {
	kv.Sender
	readCount atomic.Int64
}

func (s *readCountingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == message.TypeRead {
		s.readCount.Add(1)
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestRequestWithReplacedPasswordReadsNothing(t *testing.T) {
	storage := storagetest.NewCluster(t)
	sender := &readCountingSender{Sender: storage}
	node := sqltest.StartNodeWithOptions(t, storage, sql.Options{Cluster: storage.NewClient(kvclient.Config{Sender: sender})}, pgwire.Options{})
	_, endpoint := startServer(t, node)
	client := testClient{t: t, endpoint: endpoint, databaseURL: node.CreateDatabase("shop")}
	client.post(http.StatusOK, `{"query": "CREATE TABLE t (id int)"}`)
	client.post(http.StatusOK, `{"query": "SELECT * FROM t"}`)
	client.post(http.StatusOK, `{"query": "SELECT * FROM t"}`)
	verifier, err := tenant.MakeVerifier("replacement", 1)
	require.NoError(t, err)
	_, err = storage.UpdateDatabase(t.Context(), "shop", kv.DatabaseUpdate{Verifier: verifier})
	require.NoError(t, err)
	sender.readCount.Store(0)
	require.Contains(t, client.post(http.StatusBadRequest, `{"query": "SELECT * FROM t"}`), `"28P01"`)
	require.Zero(t, sender.readCount.Load())
}

func TestLoginsRetainNoConnectionString(t *testing.T) {
	const requestCount, paddingSize = 100, 60_000
	owner := startEndpoint(t)
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // It empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	owner.post(http.StatusOK, `{"query": "SELECT 1"}`)
	startSize := measureHeap()
	for index := range requestCount {
		client, suffix := owner, fmt.Sprint("&application_name=", index, strings.Repeat("x", paddingSize))
		client.databaseURL += suffix
		client.post(http.StatusOK, `{"query": "SELECT 1"}`)
		client.databaseURL = fmt.Sprintf("postgres://name%d:wrong@localhost/name%[1]d?%s", index, suffix)
		client.post(http.StatusBadRequest, `{"query": "SELECT 1"}`)
	}
	require.Less(t, measureHeap()-startSize, int64(requestCount*paddingSize/2))
}

func TestRequestWithReplacedPasswordHasNoEffect(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &slowLoginCluster{Cluster: storage}
	node := sqltest.StartNodeWithOptions(t, storage, sql.Options{Cluster: cluster}, pgwire.Options{})
	_, endpoint := startServer(t, node)
	client := testClient{t: t, endpoint: endpoint, databaseURL: node.CreateDatabase("shop")}
	observer := sqltest.Connect(t, client.databaseURL)
	observer.Run(`CREATE TABLE t (id int); CREATE SEQUENCE s;
		CREATE FUNCTION allocate() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT nextval('s') $$;
		CREATE DOMAIN counted AS int CHECK (nextval('s') > 0);
		CREATE VIEW allocation AS SELECT nextval('s');
		CREATE PROCEDURE insert_row() LANGUAGE sql AS $$ INSERT INTO t VALUES (1) $$`)
	setPassword := func(password string) {
		verifier, err := tenant.MakeVerifier(password, 1)
		require.NoError(t, err)
		_, err = storage.UpdateDatabase(t.Context(), "shop", kv.DatabaseUpdate{Verifier: verifier})
		require.NoError(t, err)
	}
	for _, statement := range []string{
		"SELECT * FROM t", "SELECT * FROM missing", "SELECT count(*) FROM generate_series(1, 1e15)", "DROP TABLE t",
		"INSERT INTO t VALUES (1)", "WITH i AS (INSERT INTO t VALUES (1)) SELECT 1", "EXPLAIN ANALYZE INSERT INTO t VALUES (1)",
		"CALL insert_row()", "DO $$ BEGIN INSERT INTO t VALUES (1); END $$", "SELECT nextval('s')", "SELECT allocate()",
		"SELECT * FROM allocate()", "SELECT 1::counted", "SELECT * FROM allocation", "SELECT (SELECT max(nextval('s')))",
		fmt.Sprintf("SELECT pg_terminate_backend(%d)", int32(observer.PID())),
	} {
		cluster.isSlow.Store(false)
		setPassword(sqltest.Password)
		client.post(http.StatusOK, `{"query": "SELECT 1"}`)
		setPassword("replacement")
		cluster.isSlow.Store(true)
		require.Contains(t, client.post(http.StatusBadRequest, fmt.Sprintf(`{"query": %q}`, statement)), `"28P01"`, statement)
		require.Equal(t, "0", observer.Run("SELECT (SELECT count(*) FROM t) + is_called::int FROM s"), statement)
	}
}
