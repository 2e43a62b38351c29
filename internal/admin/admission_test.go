package admin

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/ingress"
)

type idleProcessors struct{}

func (idleProcessors) GetProcessorCount() int { return 1 }

func (idleProcessors) Yield() {}

func (idleProcessors) HasBacklog() bool { return false }

func TestOnlyATokenExemptsAConnectionFromEviction(t *testing.T) {
	for token, isEvicted := range map[string]bool{"secret": false, "wrong": true} {
		isChecked := make(chan struct{}, 2)
		handler := requireToken(func() []string { return []string{"secret"} }, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			isChecked <- struct{}{}
			_, _ = io.Copy(io.Discard, request.Body)
		}))
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler.ServeHTTP(writer, request)
			isChecked <- struct{}{}
		}))
		ingress.NewController(ingress.Config{Processors: idleProcessors{}, MaxSessionlessCount: 1}).ConfigureHTTPServer(server.Config)
		server.Start()
		t.Cleanup(server.Close)
		send := func(text string) net.Conn {
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
			_, err = io.WriteString(connection, text)
			require.NoError(t, err)
			<-isChecked
			return connection
		}
		stalled := send("POST /v1/x HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\nContent-Length: 1\r\n\r\n")
		send("GET /v1/x HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if isEvicted {
			// The connection can still get its refusal, and ends although its body is incomplete.
			_, err := io.ReadAll(stalled)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			continue
		}
		_, _ = io.WriteString(stalled, "x")
		response, err := http.ReadResponse(bufio.NewReader(stalled), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.False(t, response.Close)
	}
}
