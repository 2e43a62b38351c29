package eventloop_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/rawio"
)

func init() { eventloop.SetMode(eventloop.ModeAlways) }

func connectPair(t *testing.T) (net.Conn, *rawio.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := rawio.Listener{Listener: listener}.Accept()
	require.NoError(t, err)
	return client, server.(*rawio.Conn)
}

// startTask runs serve in a task with one end of a connection, and returns the other end. The test waits for serve.
func startTask(t *testing.T, serve func(*eventloop.Task, *rawio.Conn)) net.Conn {
	client, server := connectPair(t)
	finished := make(chan struct{})
	t.Cleanup(func() {
		client.Close()
		<-finished
	})
	go eventloop.Run(func(task *eventloop.Task) {
		defer close(finished)
		defer server.Close()
		server.SetReader(task)
		serve(task, server)
	})
	return client
}

// startEchoTask calls action before it returns each byte.
func startEchoTask(t *testing.T, action func(*eventloop.Task)) net.Conn {
	return startTask(t, func(task *eventloop.Task, server *rawio.Conn) {
		for buffer := make([]byte, 8); ; {
			size, err := server.Read(buffer)
			if err != nil {
				return
			}
			action(task)
			task.YieldToBatch()
			_, _ = server.Write(buffer[:size])
		}
	})
}

func sendByte(t *testing.T, client net.Conn) {
	_, err := client.Write([]byte{1})
	assert.NoError(t, err)
}

func receiveByte(t *testing.T, connection net.Conn) {
	_, err := connection.Read(make([]byte, 8))
	assert.NoError(t, err)
}

func exchangeByte(t *testing.T, client net.Conn) {
	sendByte(t, client)
	receiveByte(t, client)
}

// eventSetter is a Flusher.
type eventSetter struct{ eventloop.Event }

func (s *eventSetter) Flush() { go s.Set() }

func TestNoWakeUpIsLostInAnyKindOfWait(t *testing.T) {
	waitForFlush := func(*eventloop.Task) {
		var event eventSetter
		eventloop.FlushAfterBatch(&event)
		assert.True(t, event.Wait(t.Context()))
	}
	actions := []func(*eventloop.Task){
		func(*eventloop.Task) {},
		waitForFlush,
		func(task *eventloop.Task) { eventloop.ProcessRounds.WaitForRound(); waitForFlush(task) },
		func(task *eventloop.Task) { task.Detach(); waitForFlush(task) },
		func(task *eventloop.Task) { task.YieldToBatch(); waitForFlush(task); task.YieldToBatch() },
		func(*eventloop.Task) { assert.NoError(t, eventloop.Runtime.Sleep(t.Context(), time.Microsecond)) },
		func(task *eventloop.Task) {
			runtime.LockOSThread()
			task.SetThreadLocked(true)
			task.YieldToBatch()
			waitForFlush(task)
			runtime.UnlockOSThread()
			task.SetThreadLocked(false)
		},
		func(*eventloop.Task) {
			ctx, cancel := context.WithCancel(t.Context())
			go cancel()
			assert.False(t, new(eventloop.Event).Wait(ctx))
		},
	}
	for _, roundTrip := range []time.Duration{300 * time.Microsecond, 0} {
		eventloop.SetRoundTrip(roundTrip)
		var group sync.WaitGroup
		for actionIndex := range 64 {
			client := startEchoTask(t, func(task *eventloop.Task) {
				actionIndex++
				actions[actionIndex%len(actions)](task)
			})
			group.Go(func() {
				for range 100 {
					exchangeByte(t, client)
				}
			})
		}
		group.Wait()
	}
}

func TestTaskThatDoesNotDetachCannotStallOthers(t *testing.T) {
	var isReleased atomic.Bool
	var stalledClients []net.Conn
	released, stalled := make(chan struct{}), make(chan struct{})
	spin := func() {
		for !isReleased.Load() {
			continue
		}
	}
	for _, stall := range []func(){func() { <-released }, spin} {
		client := startTask(t, func(_ *eventloop.Task, server *rawio.Conn) {
			// A task attaches when it waits for input.
			for !eventloop.IsAttached() {
				assert.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
				_, _ = server.Read(make([]byte, 1))
			}
			stalled <- struct{}{}
			stall()
			sendByte(t, server)
		})
		<-stalled
		stalledClients = append(stalledClients, client)
	}
	exchangeByte(t, startEchoTask(t, func(*eventloop.Task) {}))
	isReleased.Store(true)
	close(released)
	for _, client := range stalledClients {
		receiveByte(t, client)
	}
}

func TestLargeTransferEndsWithEOF(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456"), 2<<20)
	client := startTask(t, func(_ *eventloop.Task, server *rawio.Conn) {
		received, err := io.ReadAll(server)
		assert.NoError(t, err)
		_, err = server.Write(received)
		assert.NoError(t, err)
	})
	_, err := client.Write(expected)
	require.NoError(t, err)
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestDeadlinesAndCloseEndWaits(t *testing.T) {
	finished := make(chan struct{})
	client := startTask(t, func(_ *eventloop.Task, server *rawio.Conn) {
		defer close(finished)
		buffer := make([]byte, 1<<20)
		assert.NoError(t, server.SetDeadline(time.Now().Add(time.Hour)))
		receiveByte(t, server)
		// The timer of the first deadline must not end the wait, and must set that of the second.
		deadline := time.Now().Add(20 * time.Millisecond)
		assert.NoError(t, server.SetDeadline(time.Now().Add(time.Millisecond)))
		assert.NoError(t, server.SetDeadline(deadline))
		_, err := server.Read(buffer)
		assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		assert.False(t, time.Now().Before(deadline))

		for err = server.SetDeadline(time.Now().Add(50 * time.Millisecond)); err == nil; {
			_, err = server.Write(buffer)
		}
		assert.ErrorIs(t, err, os.ErrDeadlineExceeded)

		assert.NoError(t, server.SetDeadline(time.Time{}))
		go server.Close()
		_, err = server.Read(buffer)
		assert.ErrorIs(t, err, net.ErrClosed)
	})
	sendByte(t, client)
	<-finished
}

func TestConnectionKeepsItsDataAndDeadlineBetweenPollers(t *testing.T) {
	defer eventloop.SetMode(eventloop.ModeAlways)
	modes := []eventloop.Mode{eventloop.ModeAlways, eventloop.ModeNever}
	echoClient := startEchoTask(t, func(*eventloop.Task) {})
	for index := range 100 {
		eventloop.SetMode(modes[index/2%2])
		exchangeByte(t, echoClient)
	}
	for index, mode := range modes {
		eventloop.SetMode(mode)
		client := startTask(t, func(_ *eventloop.Task, server *rawio.Conn) {
			receiveByte(t, server)
			assert.NoError(t, server.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
			eventloop.SetMode(modes[1-index])
			_, err := server.Read(make([]byte, 1))
			assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		})
		sendByte(t, client)
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestRequestThatFollowsAReplyIsNotHeld(t *testing.T) {
	defer eventloop.SetRoundTrip(0)
	eventloop.SetRoundTrip(time.Second)
	var heldCount, attachedCount atomic.Int32
	client := startEchoTask(t, func(*eventloop.Task) {
		if eventloop.ProcessRounds.HoldsCaller() {
			heldCount.Add(1)
		}
		// The reply of an attached task comes after it has parked.
		var reply eventSetter
		eventloop.FlushAfterBatch(&reply)
		if eventloop.IsAttached() && reply.Wait(t.Context()) {
			attachedCount.Add(1)
			assert.False(t, eventloop.ProcessRounds.HoldsCaller())
		}
	})
	for attemptCount := 0; heldCount.Load() < 3 || attachedCount.Load() < 3; attemptCount++ {
		require.Less(t, attemptCount, 1000, "no request was held after a pause")
		time.Sleep(5 * time.Millisecond)
		exchangeByte(t, client)
	}
}
