package control

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/rpc"
)

// listenAsMember returns the address of a node of a cluster.
func listenAsMember(t *testing.T, clusterID string) string {
	endpoint, mux := rpc.NewEndpoint(rpc.Config{}), NewMux(t.Context())
	t.Cleanup(endpoint.Close)
	endpoint.SetIdentity(clusterID, 1)
	endpoint.Handle(rpc.MethodNodeControl, mux.HandleNodeRequest)
	GetStateProcedure.HandleNode(mux, func(context.Context, None) (NodeState, error) {
		return NodeState{Identity: Identity{ClusterID: clusterID}, NodeID: 1}, nil
	})
	address, err := endpoint.Listen("127.0.0.1:0")
	require.NoError(t, err)
	return address.String()
}

func TestJoinAddressesOfAnotherClusterNeedAMajorityAgainstThem(t *testing.T) {
	addresses := []string{listenAsMember(t, "other"), listenAsMember(t, "own"), listenAsMember(t, "own")}
	for range 20 {
		identity, err := FetchIdentity(t.Context(), Config{JoinAddresses: addresses})
		require.NoError(t, err)
		require.Equal(t, "own", identity.ClusterID)
	}
	client, err := Connect(t.Context(), Config{JoinAddresses: addresses})
	require.NoError(t, err)
	defer client.Close()
	_, err = GetStateProcedure.CallNode(t.Context(), client.endpoint, addresses[0], 0, None{})
	require.ErrorIs(t, err, rpc.ErrRefused)

	_, err = FetchIdentity(t.Context(), Config{JoinAddresses: addresses[:2]})
	require.ErrorIs(t, err, errClustersDisagree)
}
