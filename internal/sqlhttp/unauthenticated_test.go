package sqlhttp

import (
	"bufio"
	"bytes"
	"encoding/binary"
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
	// The masking key is zero.
	encodeFrame := func(kind byte, payloadSize int) []byte {
		header := []byte{kind, 0x80 | byte(payloadSize)}
		if payloadSize >= 126 {
			header = binary.BigEndian.AppendUint16([]byte{kind, 0x80 | 126}, uint16(payloadSize))
		}
		return append(header, make([]byte, 4+payloadSize)...)
	}
	repeatFrame := func(kind byte, payloadSize int) []byte {
		return bytes.Repeat(encodeFrame(kind, payloadSize), frameCount)
	}
	for name, example := range map[string]struct {
		input     []byte
		isLimited bool
	}{
		"empty": {repeatFrame(binaryFrame, 0), true}, "ping": {repeatFrame(pingFrame, 0), true}, "pong": {repeatFrame(pongFrame, 100), true},
		"one byte": {repeatFrame(binaryFrame, 1), false}, "shortest message": {repeatFrame(binaryFrame, 5), false}, "row": {repeatFrame(binaryFrame, 100), false},
		"large":               {bytes.Repeat(encodeFrame(binaryFrame, 60_000), 100), false},
		"empty after payload": {bytes.Repeat(append(encodeFrame(binaryFrame, 8000), bytes.Repeat(encodeFrame(binaryFrame, 0), 2000)...), 20), true},
	} {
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
				_ = client.SetWriteDeadline(time.Now().Add(10 * time.Second))
				_, err = client.Write(example.input)
				require.Equal(t, example.isLimited, err != nil, "error of the write: %v", err)
			})
		})
	}
}
