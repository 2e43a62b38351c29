package eventloop_test

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/rawio"
)

// startSuspendingEcho returns each byte in a task that is suspended whenever it has no input. readError receives the end of the task.
func startSuspendingEcho(t *testing.T) (client net.Conn, server *rawio.Conn, readError chan error) {
	client, server = connectPair(t)
	t.Cleanup(func() { client.Close(); server.Close() })
	readError = make(chan error, 1)
	reader := rawio.MakeIdleReader(server, server)
	var echoInput func(*eventloop.Task)
	echoInput = func(task *eventloop.Task) {
		for buffer := make([]byte, 8); ; {
			size, err := reader.Read(buffer)
			if errors.Is(err, rawio.ErrWouldBlock) {
				server.SuspendReader(echoInput)
				return
			} else if err != nil {
				readError <- err
				return
			}
			eventloop.YieldToBatchEnd()
			task.YieldToBatch()
			_, _ = server.Write(buffer[:size])
		}
	}
	go eventloop.RunPooled(func(task *eventloop.Task) {
		server.SetReader(task)
		echoInput(task)
	})
	return client, server, readError
}

var fixedModes = []eventloop.Mode{eventloop.ModeNever, eventloop.ModeAlways}

func TestSuspendedTaskLosesNoInputBetweenPollers(t *testing.T) {
	defer eventloop.SetMode(eventloop.ModeAlways)
	var group sync.WaitGroup
	for clientIndex := range 32 {
		client, _, _ := startSuspendingEcho(t)
		group.Go(func() {
			for index := range 300 {
				if clientIndex == 0 {
					eventloop.SetMode(fixedModes[index/5%2])
				}
				exchangeByte(t, client)
			}
		})
	}
	group.Wait()
}

func TestDeadlineAndCloseResumeSuspendedTask(t *testing.T) {
	for _, mode := range fixedModes {
		eventloop.SetMode(mode)
		for expected, endWait := range map[error]func(client, server net.Conn) error{
			io.EOF:                 func(client, _ net.Conn) error { return client.Close() },
			net.ErrClosed:          func(_, server net.Conn) error { return server.Close() },
			os.ErrDeadlineExceeded: func(_, server net.Conn) error { return server.SetReadDeadline(time.Now().Add(5 * time.Millisecond)) },
		} {
			client, server, readError := startSuspendingEcho(t)
			exchangeByte(t, client)
			assert.NoError(t, endWait(client, server))
			assert.ErrorIs(t, <-readError, expected, "mode %s", mode)
		}
	}
}

func TestTaskThatIsSuspendedOnAnEventMissesNoWakeUp(t *testing.T) {
	client, server := connectPair(t)
	defer client.Close()
	var reply eventSetter
	var serve func(*eventloop.Task)
	var suspendedCount atomic.Int32
	answer := func(task *eventloop.Task) {
		assert.True(t, reply.Wait(t.Context()))
		sendByte(t, server)
		serve(task)
	}
	finished := make(chan struct{})
	serve = func(task *eventloop.Task) {
		for {
			if _, err := server.Read(make([]byte, 8)); err != nil {
				assert.NoError(t, server.Close())
				close(finished)
				return
			}
			go reply.Set()
			if task.TrySuspendOnEvent(&reply.Event, answer) {
				suspendedCount.Add(1)
				return
			}
			assert.True(t, reply.Wait(t.Context()))
			sendByte(t, server)
		}
	}
	go eventloop.RunPooled(func(task *eventloop.Task) {
		server.SetReader(task)
		serve(task)
	})
	for exchangeCount := 0; suspendedCount.Load() < 200; exchangeCount++ {
		require.Less(t, exchangeCount, 1_000_000)
		exchangeByte(t, client)
	}
	require.NoError(t, client.Close())
	<-finished
}
