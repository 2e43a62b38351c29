package rawio

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	wrap := func(connection net.Conn, err error) *Conn {
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		wrapped, err := NewConn(connection.(*net.TCPConn))
		require.NoError(t, err)
		return wrapped
	}
	return wrap(net.Dial("tcp", listener.Addr().String())), wrap(listener.Accept())
}

func TestLargeWriteArrivesBeforeEOF(t *testing.T) {
	client, server := connectPair(t)
	expected := bytes.Repeat([]byte("0123456"), 4<<20)
	go func() {
		_, _ = client.Write(expected)
		client.Close()
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestTryWriteStopsAtFullBuffer(t *testing.T) {
	client, _ := connectPair(t)
	for size, data := 1, make([]byte, 1<<20); size > 0; {
		var err error
		size, err = client.TryWrite(data)
		require.NoError(t, err)
	}
}

func TestExpiredDeadlineFailsOnlyAWriteThatWouldWait(t *testing.T) {
	client, _ := connectPair(t)
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(-time.Second)))
	_, err := client.Write([]byte("result"))
	require.NoError(t, err)
	_, err = client.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestDeadlineAndCloseEndRead(t *testing.T) {
	client, _ := connectPair(t)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.Close())
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestConcurrentReadsEachGetTheirOwnBytes(t *testing.T) {
	client, server := connectPair(t)
	const readerCount, byteCount = 4, 10_000
	sums := make(chan int)
	for range readerCount {
		go func() {
			sum := 0
			for buffer := []byte{0}; ; buffer[0] = 0 {
				if _, err := server.Read(buffer); err != nil {
					break
				}
				sum += int(buffer[0])
			}
			sums <- sum
		}()
	}
	for range byteCount {
		_, err := client.Write([]byte{1})
		require.NoError(t, err)
	}
	client.Close()
	total := 0
	for range readerCount {
		total += <-sums
	}
	require.Equal(t, byteCount, total)
}
