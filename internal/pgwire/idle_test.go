package pgwire_test

import (
	"crypto/tls"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func getLiveMemorySize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // This one empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestIdleTLSConnectionKeepsNoBuffer(t *testing.T) {
	const connectionCount, maxConnectionSize = 200, 16 << 10
	url := requireTLS(startTLSNode(t).CreateDatabase("shop"))
	argument := []byte(strings.Repeat("x", 40_000))
	openIdleConnection := func() {
		client, err := pgconn.Connect(t.Context(), url)
		require.NoError(t, err)
		result := client.ExecParams(t.Context(), "SELECT $1::text", [][]byte{argument}, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, argument, result.Rows[0][0])
		// Only the client's socket stays reachable.
		socket := client.Conn().(*tls.Conn).NetConn()
		t.Cleanup(func() { socket.Close() })
	}
	openIdleConnection()
	initialSize := getLiveMemorySize()
	for range connectionCount {
		openIdleConnection()
	}
	size := (getLiveMemorySize() - initialSize) / connectionCount
	t.Logf("an idle connection has %d bytes of heap", size)
	require.Less(t, size, maxConnectionSize)
}
