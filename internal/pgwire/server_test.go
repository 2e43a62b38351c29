package pgwire_test

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func getLoginError(t *testing.T, url string) *pgconn.PgError {
	_, err := pgconn.Connect(t.Context(), url)
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	require.True(t, ok, "%v", err)
	return serverError
}

func TestWrongPasswordAndMissingDatabaseLookAlike(t *testing.T) {
	node := sqltest.StartNode(t)
	expected := getLoginError(t, node.GetURL("shop"))
	require.Equal(t, "28P01", expected.Code)
	url := node.CreateDatabase("shop")
	node.CreateDatabase("blog")
	require.Equal(t, expected, getLoginError(t, strings.Replace(url, sqltest.Password, "wrong", 1)))
	require.Equal(t, expected, getLoginError(t, strings.Replace(url, "/shop?", "/blog?", 1)))
}

func TestStartupParameters(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	connection := sqltest.Connect(t, url+`&max_protocol_version=3.2&timezone=Asia/Tokyo&options=-c%20app.name%3Da%5C%20b%20--lock-timeout%3D1s%20endpoint%3Dx`)
	require.Equal(t, "Asia/Tokyo", connection.ParameterStatus("TimeZone"))
	require.Equal(t, "17.0", connection.ParameterStatus("server_version"))
	require.Equal(t, "a b1s", connection.Run("RESET ALL; SELECT current_setting('app.name') || current_setting('lock_timeout')"))
	require.Equal(t, "42704", getLoginError(t, url+"&no_such_parameter=1").Code)
}

func TestCancelNeedsSecretAndReachesOtherNode(t *testing.T) {
	owner := sqltest.StartNode(t)
	other := sqltest.StartNodeWithOptions(t, owner.Cluster, sql.Options{}, pgwire.Options{})
	connection := sqltest.Connect(t, owner.CreateDatabase("shop"))
	require.False(t, owner.Engine.Cancel(sql.CancelKey{ProcessID: connection.PID(), Secret: ^binary.BigEndian.Uint32(connection.SecretKey())}))
	request, err := (&pgproto3.CancelRequest{ProcessID: connection.PID(), SecretKey: connection.SecretKey()}).Encode(nil)
	require.NoError(t, err)
	for _, text := range []string{"SELECT pg_sleep(600)", "SELECT count(*) FROM generate_series(1, 100000000000)"} {
		outcome := make(chan string, 1)
		go func() { outcome <- connection.TryRun(text) }()
		// A request that arrives before the statement has no effect, so it is repeated.
		for len(outcome) == 0 {
			socket, err := net.Dial("tcp", other.Address)
			require.NoError(t, err)
			_, err = socket.Write(request)
			require.NoError(t, err)
			_, _ = io.Copy(io.Discard, socket)
			require.NoError(t, socket.Close())
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, "57014", <-outcome)
		require.Equal(t, "1", connection.Run("SELECT 1"))
	}
}

func TestShutdownLetsTransactionsFinish(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("shop")
	idle, busy := sqltest.Connect(t, url), sqltest.Connect(t, url)
	busy.Run("BEGIN; CREATE TABLE t ()")
	stopped := make(chan error)
	go func() { stopped <- node.Server.Shutdown(t.Context()) }()
	require.Equal(t, "57P01", sqltest.GetCode(idle.WaitForNotification(t.Context())))
	busy.Run("INSERT INTO t DEFAULT VALUES")
	busy.Run("COMMIT")
	require.NoError(t, <-stopped)
	restarted := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})
	require.Equal(t, "1", sqltest.Connect(t, restarted.GetURL("shop")).Run("SELECT count(*) FROM t"))
}

func TestCancelReachesANodeThatStartedAfterTheLastListing(t *testing.T) {
	other := sqltest.StartNode(t)
	other.Engine.GetPeers().ListAddresses(0)
	owner := sqltest.StartNodeWithOptions(t, other.Cluster, sql.Options{}, pgwire.Options{})
	url := owner.CreateDatabase("shop")
	connection, observer := sqltest.Connect(t, url), sqltest.Connect(t, url)
	request, err := (&pgproto3.CancelRequest{ProcessID: connection.PID(), SecretKey: connection.SecretKey()}).Encode(nil)
	require.NoError(t, err)
	outcome := make(chan string, 1)
	go func() { outcome <- connection.TryRun("SELECT pg_sleep(30)") }()
	for observer.Run("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = 'SELECT pg_sleep(30)'") != "1" {
		time.Sleep(time.Millisecond)
	}
	socket, err := net.Dial("tcp", other.Address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write(request)
	require.NoError(t, err)
	require.Equal(t, "57014", <-outcome)
}
