package pgwire_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestNodeLimitReservesConnectionsForSmallPools(t *testing.T) {
	node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{MaxNodeConnectionCount: 20}, pgwire.Options{})
	largeURL, smallURL := node.CreateDatabase("large"), node.CreateDatabase("small")
	for range 18 {
		sqltest.Connect(t, largeURL).Run("BEGIN")
	}
	require.Equal(t, "53300", getLoginError(t, largeURL).Code)
	sqltest.Connect(t, smallURL)
	last := sqltest.Connect(t, smallURL)
	require.Equal(t, "53300", getLoginError(t, smallURL).Code)
	require.NoError(t, last.Close(t.Context()))
	require.Eventually(t, func() bool {
		connection, err := pgconn.Connect(t.Context(), smallURL)
		return err == nil && connection.Close(t.Context()) == nil
	}, time.Minute, time.Millisecond)
}

func TestIdlePoolDoesNotLockOutIdleDatabase(t *testing.T) {
	node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{MaxNodeConnectionCount: 4}, pgwire.Options{})
	poolURL, idleURL := node.CreateDatabase("pool"), node.CreateDatabase("idle")
	var pool []*sqltest.Connection
	for _, text := range []string{"BEGIN", "SELECT pg_advisory_lock(1)", "SELECT 1", "BEGIN"} {
		pool = append(pool, sqltest.Connect(t, poolURL))
		require.NoError(t, pool[len(pool)-1].Exec(t.Context(), text).Close())
	}
	// A session is published as idle only after its reply.
	require.Eventually(t, func() bool {
		connection, err := pgconn.Connect(t.Context(), idleURL)
		return err == nil && connection.Exec(t.Context(), "SELECT 1").Close() == nil && connection.Close(t.Context()) == nil
	}, time.Minute, time.Millisecond)
	_, err := pool[2].ReceiveMessage(t.Context())
	require.ErrorContains(t, err, "57P05")
	for _, index := range []int{0, 1, 3} {
		require.NoError(t, pool[index].Exec(t.Context(), "SELECT 1").Close())
	}
}

func TestFirstConnectionReplacesSessionOfLargestPool(t *testing.T) {
	const smallPoolSize, largePoolSize = 2, 7
	node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{MaxNodeConnectionCount: smallPoolSize + largePoolSize}, pgwire.Options{})
	smallURL, largeURL, idleURL := node.CreateDatabase("small"), node.CreateDatabase("large"), node.CreateDatabase("idle")
	smallPool := []*sqltest.Connection{sqltest.Connect(t, smallURL), sqltest.Connect(t, smallURL)}
	for range largePoolSize {
		sqltest.Connect(t, largeURL)
	}
	sqltest.Connect(t, idleURL)
	for _, connection := range smallPool {
		require.NoError(t, connection.Exec(t.Context(), "SELECT 1").Close())
	}
}

func TestEvictedLoginGetsTooManyConnections(t *testing.T) {
	const maxUnauthenticatedCount = 1024
	node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{MaxNodeConnectionCount: 20}, pgwire.Options{})
	config, err := pgconn.ParseConfig(node.CreateDatabase("shop"))
	require.NoError(t, err)
	_, address := pgconn.NetworkAddress(config.Host, config.Port)
	var clients []*pgproto3.Frontend
	for range maxUnauthenticatedCount + 1 {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer socket.Close()
		client := pgproto3.NewFrontend(socket, socket)
		client.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "shop"}})
		require.NoError(t, client.Flush())
		_, err = client.Receive()
		require.NoError(t, err)
		clients = append(clients, client)
	}
	reply, err := clients[0].Receive()
	require.NoError(t, err)
	require.Equal(t, "53300", reply.(*pgproto3.ErrorResponse).Code)
}

func TestProxyHeaderPrecedesStartup(t *testing.T) {
	const signature = "\r\n\r\n\x00\r\nQUIT\n"
	config, err := pgconn.ParseConfig(sqltest.StartNode(t).CreateDatabase("shop"))
	require.NoError(t, err)
	for header, expectedCode := range map[string]string{
		signature + "\x21\x11\x00\x0c\x0a\x00\x00\x01\x0a\x00\x00\x02\x80\x00\x17\x70": "28000",
		signature + "\x21\x11\x00\x0c\x7f\x00\x00\x01\x0a\x00\x00\x02\x80\x00\x17\x70": "",
		signature + "\x20\x00\x00\x00":           "",
		signature + "\x21\x21\x00\x01\x00":       "",
		signature + "\x21\x11\xff\xff":           "08P01",
		"\r\n\r\n\x00\r\nQUIX\n\x20\x00\x00\x00": "08P01",
	} {
		config.DialFunc = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, protocol, address)
			if err == nil {
				_, err = socket.Write([]byte(header))
			}
			return socket, err
		}
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		if expectedCode != "" {
			require.ErrorContains(t, err, expectedCode, "%q", header)
			continue
		}
		require.NoError(t, err, "%q", header)
		require.NoError(t, connection.Close(t.Context()))
	}
}

// fragmentingConnection delivers each write in small TCP segments.
type fragmentingConnection struct{ net.Conn }

func (c fragmentingConnection) Write(data []byte) (int, error) {
	for fragment := range slices.Chunk(data, 3+len(data)/20) {
		time.Sleep(time.Millisecond)
		if _, err := c.Conn.Write(fragment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestLongFragmentedClientHelloFollowsProxyHeader(t *testing.T) {
	url := requireTLS(startTLSNode(t).CreateDatabase("shop"))
	for _, negotiation := range []string{"postgres", "direct"} {
		for _, protocolCount := range []int{0, 100} { // 100 protocol names need a second TLS record.
			config, err := pgconn.ParseConfig(url + "&sslnegotiation=" + negotiation)
			require.NoError(t, err)
			config.TLSConfig.NextProtos = append(slices.Repeat([]string{strings.Repeat("x", 200)}, protocolCount), "postgresql")
			config.DialFunc = func(ctx context.Context, protocol, address string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, protocol, address)
				if err == nil {
					_, err = socket.Write([]byte("\r\n\r\n\x00\r\nQUIT\n\x20\x00\x00\x00"))
				}
				return fragmentingConnection{socket}, err
			}
			connection, err := pgconn.ConnectConfig(t.Context(), config)
			require.NoError(t, err, "%s, %d protocols", negotiation, protocolCount)
			_ = connection.Close(t.Context()) // The server may close the socket before the last fragment.
		}
	}
}
