package sql_test

import (
	"context"
	"sync/atomic"
	"testing"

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

func TestFirstReadsOfASessionAreNotDeferred(t *testing.T) {
	sender := &matchCountingSender{isMatch: message.IsDeferrable}
	connection := connectThroughSender(t, sender)
	connection.Run("SELECT balance FROM account WHERE id = 1")
	require.Zero(t, sender.matchCount.Load())
	for range 10 {
		connection.Run("SELECT balance FROM account WHERE id = 1")
	}
	require.Positive(t, sender.matchCount.Load())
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
