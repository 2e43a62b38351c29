package rpc

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestClosedRequestConnectionDiscardsUnsentBytes(t *testing.T) {
	_, target := startEchoServer(t, Config{})
	peer := startEndpoint(t, Config{}).GetPeer(target)
	_, err := peer.Call(t.Context(), MethodKV, []byte{1})
	require.NoError(t, err)
	raw, err := peer.established.Load().socket.nonBlockingConn.(interface{ GetTCPConn() *net.TCPConn }).GetTCPConn().SyscallConn()
	require.NoError(t, err)
	var linger *unix.Linger
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		linger, err = unix.GetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER)
	}))
	require.NoError(t, err)
	require.Equal(t, &unix.Linger{Onoff: 1}, linger)
}
