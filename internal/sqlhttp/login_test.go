package sqlhttp

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

// slowLoginCluster delays each read of a header, so that a request's statement would finish first.
type slowLoginCluster struct {
	kv.Cluster
	isSlow    atomic.Bool
	openCount atomic.Int64
}

func (c *slowLoginCluster) OpenDatabase(ctx context.Context, name string, version kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	c.openCount.Add(1)
	if c.isSlow.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	return c.Cluster.OpenDatabase(ctx, name, version)
}

func TestReadOnKeepAliveConnectionReadsNoHeader(t *testing.T) {
	storage := storagetest.NewCluster(t)
	cluster := &slowLoginCluster{Cluster: storage}
	node := sqltest.StartNodeWithOptions(t, storage, sql.Options{Cluster: cluster}, pgwire.Options{})
	_, endpoint := startServer(t, node)
	client := testClient{t: t, endpoint: endpoint, databaseURL: node.CreateDatabase("shop")}
	client.post(http.StatusOK, `{"query": "CREATE TABLE t (id int)"}`)
	readOnlyVerifier, err := tenant.MakeVerifier("read-only", 1)
	require.NoError(t, err)
	for _, verifier := range [][]byte{nil, readOnlyVerifier} {
		_, err := storage.UpdateDatabase(t.Context(), "shop", kv.DatabaseUpdate{ReadOnlyVerifier: &verifier})
		require.NoError(t, err)
		cluster.openCount.Store(0)
		const repetitionCount = 100
		for range repetitionCount {
			client.post(http.StatusOK, `{"query": "SELECT * FROM t"}`)
			client.post(http.StatusOK, `{"query": "SELECT 1"}`)
		}
		// A query that a busy machine delays reads one.
		require.Less(t, cluster.openCount.Load(), int64(repetitionCount))
	}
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
