package rpc

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/blocking"
)

func TestBlockedHandlersDelayNoOtherCall(t *testing.T) {
	runWithEachSecurity(t, func(t *testing.T, config Config) {
		const blockedCount = 20
		server, target := startEchoServer(t, config)
		started, released := make(chan struct{}), make(chan struct{})
		server.Handle(MethodRangeControl, func(request Request) {
			blocking.NotifyObservers(1)
			blocking.NotifyObservers(1)
			started <- struct{}{}
			<-released
			request.Reply(request.Payload)
		})
		peer := startEndpoint(t, config).GetPeer(target)
		var group errgroup.Group
		for index := range blockedCount {
			group.Go(func() error {
				_, err := peer.Call(t.Context(), MethodRangeControl, make([]byte, index*fragmentSize/4))
				return err
			})
			<-started
			reply, err := peer.Call(t.Context(), MethodKV, []byte{byte(index)})
			require.NoError(t, err)
			require.Equal(t, []byte{byte(index)}, reply)
		}
		close(released)
		require.NoError(t, group.Wait())
	})
}

func TestMessagesKeepOrderWhenHandlerBlocks(t *testing.T) {
	const messageCount = 1000
	server, target := startEchoServer(t, Config{})
	received := make(chan uint32)
	server.Handle(MethodRaft, func(request Request) {
		blocking.NotifyObservers(1)
		received <- binary.BigEndian.Uint32(request.Payload)
	})
	peer := startEndpoint(t, Config{}).GetPeer(target)
	for index := range uint32(messageCount) {
		require.NoError(t, peer.Send(MethodRaft, binary.BigEndian.AppendUint32(nil, index)))
	}
	for expected := range uint32(messageCount) {
		require.Equal(t, expected, <-received)
	}
}
