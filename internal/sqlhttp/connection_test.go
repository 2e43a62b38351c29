package sqlhttp

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// rawClient has a connection that has left net/http.
type rawClient struct {
	testClient
	socket net.Conn
	input  *bufio.Reader
}

func (c testClient) connectRaw() rawClient {
	socket, err := net.Dial("tcp", strings.TrimPrefix(c.endpoint, "http://"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { socket.Close() })
	raw := rawClient{c, socket, bufio.NewReader(socket)}
	for range 2 {
		raw.sendText(raw.makeRequest("SELECT 1", ""))
		raw.expectResponse(http.StatusOK, `"?column?":1`)
	}
	return raw
}

func (c rawClient) makeRequest(query, headerLines string) string {
	body := fmt.Sprintf(`{"query": %q}`, query)
	return fmt.Sprintf("POST /sql HTTP/1.1\r\nHost: a\r\nneon-connection-string: %s\r\n%sContent-Length: %d\r\n\r\n%s", c.databaseURL, headerLines, len(body), body)
}

func (c rawClient) sendText(text string) {
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
}

func (c rawClient) expectResponse(expectedStatus int, expectedText string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.input, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s", text)
	require.Contains(c.t, string(text), expectedText)
}

func TestKeepAliveConnectionServesEveryKindOfRequest(t *testing.T) {
	defer eventloop.SetMode(eventloop.ModeAuto)
	endpoint, longText := startEndpoint(t), strings.Repeat("x", 3*maxPlainRequestSize)
	for _, mode := range []eventloop.Mode{eventloop.ModeNever, eventloop.ModeAlways} {
		eventloop.SetMode(mode)
		client := endpoint.connectRaw()
		plain := client.makeRequest("SELECT 7 AS n", "")
		for _, test := range []struct {
			request        string
			expectedStatus int
			expectedText   string
		}{
			{plain, http.StatusOK, `"n":7`},
			{plain + "\r\n", http.StatusOK, `"n":7`},
			{client.makeRequest("SELECT 1/0", ""), http.StatusBadRequest, "22012"},
			{strings.Replace(plain, sqltest.Password, "wrong", 1), http.StatusBadRequest, "28P01"},
			{client.makeRequest("SELECT '"+longText+"'", ""), http.StatusOK, longText},
			{client.makeRequest(fmt.Sprintf("SELECT repeat('x', %d)", len(longText)), ""), http.StatusOK, longText},
			{"OPTIONS /sql HTTP/1.1\r\nHost: a\r\n\r\n", http.StatusNoContent, ""},
			{strings.ReplaceAll(plain, "\r\n", "\n"), http.StatusOK, `"n":7`},
			{strings.Replace(client.makeRequest("SELECT 8", "Transfer-Encoding: chunked\r\n"), "{", "15\r\n{", 1) + "\r\n0\r\n\r\n", http.StatusOK, ":8}"},
		} {
			client.sendText(test.request + plain + plain[:10])
			client.expectResponse(test.expectedStatus, test.expectedText)
			client.expectResponse(http.StatusOK, `"n":7`)
			for _, character := range plain[10:] {
				client.sendText(string(character))
			}
			client.expectResponse(http.StatusOK, `"n":7`)
		}
		client.sendText(client.makeRequest("SELECT 1", "Content-Length: 1\r\n"))
		client.expectResponse(http.StatusBadRequest, "400 Bad Request")
	}
}

func (c rawClient) startBlockedQuery(holder *sqltest.Connection) {
	c.sendText(c.makeRequest("SELECT pg_advisory_xact_lock(1), 'finished'", ""))
	waitForSessionCount(holder, "2")
}

func waitForSessionCount(observer *sqltest.Connection, expected string) {
	for observer.Run("SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%pg_advisory_xact_lock%'") != expected {
		time.Sleep(time.Millisecond)
	}
}

func TestKeepAliveQueryEndsWithItsClientAndOutlastsShutdown(t *testing.T) {
	node := sqltest.StartNode(t)
	handler, url := startServer(t, node)
	endpoint := testClient{t: t, endpoint: url, databaseURL: node.CreateDatabase("shop")}
	holder, idle, abandoned, busy := sqltest.Connect(t, endpoint.databaseURL), endpoint.connectRaw(), endpoint.connectRaw(), endpoint.connectRaw()
	holder.Run("SELECT pg_advisory_lock(1)")
	abandoned.startBlockedQuery(holder)
	require.NoError(t, abandoned.socket.Close())
	waitForSessionCount(holder, "1")

	busy.startBlockedQuery(holder)
	stopped := make(chan struct{})
	go func() {
		handler.Shutdown(t.Context())
		close(stopped)
	}()
	_, err := idle.input.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	select {
	case <-stopped:
		require.Fail(t, "Shutdown has returned before the running request")
	default:
	}
	holder.Run("SELECT pg_advisory_unlock(1)")
	busy.expectResponse(http.StatusOK, "finished")
	<-stopped
}

// countingProcessors counts the yields of the queue of logins, which precede each of its rounds.
type countingProcessors struct{ yieldCount atomic.Int64 }

func (*countingProcessors) GetProcessorCount() int { return 1 }
func (p *countingProcessors) Yield()               { p.yieldCount.Add(1) }
func (*countingProcessors) HasBacklog() bool       { return false }

func TestKeepAliveRequestWithoutCredentialsWaitsAsALogin(t *testing.T) {
	const requestCount = 200
	node, processors := sqltest.StartNode(t), new(countingProcessors)
	_, endpoint := startServerWithIngress(t, node, ingress.NewController(ingress.Config{Processors: processors, MaxSessionlessCount: 10}))
	client := testClient{t: t, endpoint: endpoint, databaseURL: node.CreateDatabase("shop")}.connectRaw()
	client.databaseURL = "none"
	for range requestCount {
		client.sendText(client.makeRequest("SELECT 1", ""))
		client.expectResponse(http.StatusBadRequest, "28000")
	}
	require.GreaterOrEqual(t, processors.yieldCount.Load(), int64(requestCount-1))
}
