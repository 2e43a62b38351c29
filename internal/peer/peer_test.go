package peer_test

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/peer"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestSQLPortServesOnlyNodesWithTheSecret(t *testing.T) {
	node := sqltest.StartNode(t)
	for secret, isAccepted := range map[string]bool{"secret": true, "another cluster": false} {
		network := peer.NewNetwork(peer.Config{Secret: []byte(secret)})
		_, err := network.Call(t.Context(), node.Address, rpc.MethodSessions, []byte("{}"))
		network.Close()
		require.Equal(t, isAccepted, err == nil, "%s: %v", secret, err)
	}
}

func TestPanicOfAHandlerFailsOnlyItsCall(t *testing.T) {
	server, client := peer.NewNetwork(peer.Config{}), peer.NewNetwork(peer.Config{})
	defer server.Close()
	defer client.Close()
	server.Handle(rpc.MethodForward, func(request []byte) ([]byte, error) { return []byte{request[0]}, nil })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		const headerSize, proofSize = 8, 32
		greeting := make([]byte, headerSize+proofSize)
		if connection, err := listener.Accept(); err == nil {
			_, _ = io.ReadFull(connection, greeting)
			server.Accept(connection, greeting[headerSize:])
		}
	}()
	_, err = client.Call(t.Context(), listener.Addr().String(), rpc.MethodForward, nil)
	require.ErrorContains(t, err, "index out of range")
	reply, err := client.Call(t.Context(), listener.Addr().String(), rpc.MethodForward, []byte{1})
	require.NoError(t, err)
	require.Equal(t, []byte{1}, reply)
}
