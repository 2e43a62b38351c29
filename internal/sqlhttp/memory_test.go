package sqlhttp

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestShortElementsAreNotDecodedAtOnce(t *testing.T) {
	const bodySize = 4 << 20
	client := startEndpoint(t)
	for _, body := range []string{
		`{"query": "SELECT $1", "params": [` + strings.Repeat("0,", bodySize/2) + `0]}`,
		`{"queries": [{"query": "SELECT $1", "params": [` + strings.Repeat("0,", bodySize/2) + `0]}]}`,
		`{"queries": [` + strings.Repeat("{},", bodySize/3) + `{}]}`,
		`{"queries": [` + strings.Repeat("null,", bodySize/5) + `{}]}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Contains(t, client.post(http.StatusBadRequest, body), `"08P01"`)
		runtime.ReadMemStats(&after)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 2*decodedSizeFactor*bodySize, body[:40])
	}
}

func TestDecodedRequestLeavesMemoryToItsParameter(t *testing.T) {
	// The database has 8 MiB. Its body takes nearly all of that at decodedSizeFactor.
	cluster := storagetest.NewCluster(t)
	node := sqltest.StartNodeWithOptions(t, cluster, sql.Options{MemoryLimit: 32 << 20}, pgwire.Options{})
	_, endpoint := startServer(t, node)
	client := testClient{t, endpoint, node.CreateDatabase("shop"), []string{"Neon-Raw-Text-Output", "Neon-Array-Mode"}, node}
	query := `{"query": "SELECT jsonb_array_length($1)", "params": ["[` + strings.Repeat("123456789,", 90_000) + `1]"]}`
	for _, body := range []string{query, `{"queries": [` + query + `]}`} {
		require.Contains(t, client.post(http.StatusOK, body), `[["90001"]]`)
	}
}

func TestLongParameterListIsBound(t *testing.T) {
	placeholders := make([]string, maxParameterCount)
	for index := range placeholders {
		placeholders[index] = fmt.Sprintf("$%d", index+1)
	}
	body := fmt.Sprintf(`{"query": "SELECT sum(n) FROM unnest(ARRAY[%s]::int[]) n", "params": [%snull]}`,
		strings.Join(placeholders, ","), strings.Repeat("2,", maxParameterCount-1))
	require.Contains(t, startEndpoint(t).post(http.StatusOK, body), `[["131068"]]`)
}

func TestSlowReaderGetsWholeResponse(t *testing.T) {
	const pieceSize, pieceCount = 256 << 10, 10
	runInVirtualTime(t, func(writer http.ResponseWriter, _ *http.Request) {
		body := streamedBody{writer: writer, transfer: newTransfer(http.NewResponseController(writer))}
		_ = body.sendResponse(http.StatusOK, make([]byte, pieceCount*pieceSize))
	}, func(t *testing.T, client net.Conn) {
		_, err := io.WriteString(client, "POST /sql HTTP/1.1\r\nHost: localhost\r\n\r\n")
		for index := 0; index < pieceCount && err == nil; index++ {
			time.Sleep(transferTimeout / 3)
			_, err = io.CopyN(io.Discard, client, pieceSize)
		}
		require.NoError(t, err)
	})
}

func TestTunnelWithoutAccountQueuesOneChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks, sentCount := make(chan []byte), 0
		reader, writer := net.Pipe()
		defer reader.Close()
		defer close(chunks)
		go new(tunnel).forwardChunks(chunks, writer)
		for isAccepted := true; isAccepted; {
			select {
			case chunks <- make([]byte, chunkSize):
				sentCount++
			case <-time.After(time.Second):
				isAccepted = false
			}
		}
		require.Equal(t, 2, sentCount, "one chunk is being written, and one is queued")
	})
}

func TestSessionThatWaitsForItsClientYieldsMemory(t *testing.T) {
	const selectRows = "SELECT repeat('x', 16384) || id FROM generate_series(1, 64 * %d) id"
	const declareCursor = "DECLARE c CURSOR WITH HOLD FOR " + selectRows
	// Each holder has more than a neighbor.
	for name, startHolder := range map[string]func(client testClient){
		"unread rows": func(client testClient) {
			connection := sqltest.Connect(client.t, client.databaseURL)
			connection.Run(fmt.Sprintf(declareCursor, 28))
			require.True(client.t, connection.Exec(client.t.Context(), "FETCH ALL FROM c").NextResult())
		},
		"unsent COPY data": func(client testClient) {
			connection := sqltest.Connect(client.t, client.databaseURL)
			connection.Run("CREATE TABLE t (id int)")
			connection.Run(fmt.Sprintf(declareCursor, 28))
			connection.Exec(client.t.Context(), "COPY t FROM STDIN")
			_, err := connection.Frontend().Receive()
			require.NoError(client.t, err)
		},
		"unread response": func(client testClient) {
			raw := client.connectRaw()
			raw.sendText(raw.makeRequest(fmt.Sprintf(selectRows, 15), ""))
			status, err := raw.input.ReadString('\n')
			require.NoError(client.t, err)
			require.Contains(client.t, status, "200")
		},
		"unsent body": func(client testClient) {
			raw := client.connectRaw()
			raw.sendText(strings.TrimSuffix(raw.makeRequest(strings.Repeat(" ", 3_500_000), ""), "}"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{MemoryLimit: 192 << 20}, pgwire.Options{})
			_, endpoint := startServer(t, node)
			url := node.CreateDatabase("largest")
			observer := sqltest.Connect(t, url)
			startHolder(testClient{t: t, endpoint: endpoint, databaseURL: url})
			for index := range 18 {
				sqltest.Connect(t, node.CreateDatabase(fmt.Sprint("neighbor", index))).Run(fmt.Sprintf(declareCursor, 10))
			}
			// The limit is below transferTimeout.
			require.Eventually(t, func() bool { return observer.Run("SELECT count(*) FROM pg_stat_activity") == "1" }, 40*time.Second, 10*time.Millisecond)
		})
	}
}
