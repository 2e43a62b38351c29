package sqlhttp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/process"
)

// runInVirtualTime passes run the client's end of a connection to handler.
func runInVirtualTime(t *testing.T, handler http.HandlerFunc, run func(t *testing.T, client net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		client, accepted := net.Pipe()
		defer time.Sleep(time.Minute) // The server's goroutines end.
		defer client.Close()
		server := process.Security{}.NewHTTPServer(handler, slog.Default())
		require.ErrorIs(t, server.Serve(&singleListener{connection: accepted}), net.ErrClosed)
		run(t, client)
	})
}

func TestStalledRequestTimesOut(t *testing.T) {
	for name, bodySize := range map[string]int{"unsent body": 10, "unread response": 0} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, http.NotFound, func(t *testing.T, client net.Conn) {
				_, err := fmt.Fprintf(client, "POST /v1/x HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", bodySize)
				require.NoError(t, err)
				time.Sleep(time.Minute)
				_ = client.SetReadDeadline(time.Now().Add(time.Second))
				_, err = client.Read(make([]byte, 1))
				require.ErrorIs(t, err, io.EOF)
			})
		})
	}
}

func TestOnlyFramesWithoutPayloadAreLimited(t *testing.T) {
	const binaryFrame, pingFrame, pongFrame, frameCount = 0x82, 0x89, 0x8a, 20_000
	for name, example := range map[string]struct {
		kind        byte
		payloadSize int
	}{"empty": {binaryFrame, 0}, "ping": {pingFrame, 0}, "pong": {pongFrame, 100}, "shortest message": {binaryFrame, 5}, "row": {binaryFrame, 100}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(writer http.ResponseWriter, request *http.Request) {
				if accepted := acceptTunnel(writer, request); accepted != nil {
					_, _ = io.Copy(io.Discard, accepted)
					_ = accepted.Close()
				}
			}, func(t *testing.T, client net.Conn) {
				_, err := io.WriteString(client, "GET /v2 HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
					"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n")
				require.NoError(t, err)
				reader := bufio.NewReader(client)
				_, err = reader.ReadString('\n')
				require.NoError(t, err)
				go func() { _, _ = io.Copy(io.Discard, reader) }()
				// The masking key is zero.
				frame := append([]byte{example.kind, 0x80 | byte(example.payloadSize)}, make([]byte, 4+example.payloadSize)...)
				_ = client.SetWriteDeadline(time.Now().Add(10 * time.Second))
				_, err = client.Write(bytes.Repeat(frame, frameCount))
				require.Equal(t, example.kind == binaryFrame && example.payloadSize > 0, err == nil, "error of the write: %v", err)
			})
		})
	}
}
