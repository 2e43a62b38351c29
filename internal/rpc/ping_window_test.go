package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyConnectionHoldsDeferrableCallsUntilThePong(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	peer := startEndpoint(t, Config{PingTimeout: time.Hour}).GetPeer(target)
	_, err := peer.Call(t.Context(), MethodKV)
	require.NoError(t, err)
	established := peer.established.Load()
	established.loopRoundTrip.Store(int64(time.Microsecond))
	// The server reads no ping while its handler is blocked.
	requests := make(chan Request)
	server.Handle(MethodConfirm, func(request Request) { requests <- request })

	const heldCount = 5
	calls := make([]*Call, minPingWindowCallCount+1+heldCount)
	for index := range calls {
		calls[index], err = peer.StartDeferrableCall(MethodConfirm)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			established.writer.mutex.Lock()
			defer established.writer.mutex.Unlock()
			return !established.writer.hasFlusher && established.writer.queuedCount == uint64(max(0, index-minPingWindowCallCount))
		}, time.Minute, time.Millisecond)
	}
	// The held calls arrive although no call has a reply.
	var received []Request
	for range calls {
		received = append(received, <-requests)
	}
	for index, call := range calls {
		received[index].Reply()
		_, err := call.Wait(t.Context())
		require.NoError(t, err)
	}
}
