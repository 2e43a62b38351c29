package control

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

func makeSurvivorOfRange(nodeID kv.NodeID, rangeID kv.RangeID, generation uint64, start, end string) ReplicaReport {
	report := makeReport(generation, start, end, 0, 1)
	report.Descriptor.RangeID = rangeID
	report.Descriptor.Replicas = []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: nodeID}}
	return report
}

func TestKeysOfOnlyAnUnsplitReplicaAreListed(t *testing.T) {
	replies := map[kv.NodeID][]ReplicaReport{
		3: {makeSurvivorOfRange(3, 1, 5, "a", "z")}, 4: {makeSurvivorOfRange(4, 2, 7, "h", "p")},
	}
	var descriptions []any
	for _, listed := range addUnlistedSpans(combineReports(replies), replies, keys.Span{Start: []byte("b"), End: []byte("zz")}) {
		descriptions = append(descriptions, int(listed.Descriptor.RangeID), string(listed.Descriptor.Span.Start), string(listed.Descriptor.Span.End))
	}
	require.Equal(t, []any{1, "b", "h", 2, "h", "p", 1, "p", "z"}, descriptions)
}

func TestOldDiskWithoutAReplicaIsNoPartOfAMajority(t *testing.T) {
	recovered := makeSurvivorOfRange(2, 1, 1<<24, "a", "h")
	replies := map[kv.NodeID][]ReplicaReport{2: {recovered}, 4: {makeSurvivorOfRange(4, 2, 7, "h", "p")}}
	require.True(t, combineReports(replies)[1].hasLiveMajority())
	replies[2][0].IsWithheld = true
	require.False(t, combineReports(replies)[1].hasLiveMajority())
}

func TestRecoveryIsRefusedWhileARunningMemberDoesNotAnswer(t *testing.T) {
	endpoint := rpc.NewEndpoint(rpc.Config{})
	defer endpoint.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	members := []Node{{NodeID: 1, Address: address}, {NodeID: 2, Address: address, IsLive: true}, {NodeID: 3, Address: address, IsLive: true}}
	replies := map[kv.NodeID][]ReplicaReport{2: nil}
	err = checkRunningMembersAnswered(endpoint, members, replies)
	require.ErrorIs(t, err, ErrRecoveryRefused)
	require.ErrorContains(t, err, "node 3")
	require.NoError(t, listener.Close())
	require.NoError(t, checkRunningMembersAnswered(endpoint, members, replies))
}

func TestRecoveryIsRefusedWhileAPartitionedNodeAnswers(t *testing.T) {
	client, server, mux := rpc.NewEndpoint(rpc.Config{}), rpc.NewEndpoint(rpc.Config{}), NewMux(t.Context())
	defer client.Close()
	stopServer := sync.OnceFunc(server.Close)
	defer stopServer()
	GetReportProcedure.HandleNode(mux, func(context.Context, None) (NodeReport, error) {
		return NodeReport{Nodes: []Node{{NodeID: 9, Role: RoleQuery}, {NodeID: 2, Role: RoleStorage}}}, nil
	})
	server.Handle(rpc.MethodNodeControl, mux.HandleNodeRequest)
	bound, err := server.Listen("127.0.0.1:0")
	require.NoError(t, err)
	address := bound.String()
	// The connection exists before the probes, whose timeout is short.
	_, err = GetReportProcedure.CallNode(t.Context(), client, address, 0, None{})
	require.NoError(t, err)

	downMembers := []Node{{NodeID: 2, Address: address}}
	require.ErrorIs(t, checkNoPartitionedNode(t.Context(), client, downMembers, nil), ErrRecoveryRefused)
	require.ErrorContains(t, checkNoPartitionedNode(t.Context(), client, nil, []string{address}), "node 2")
	require.NoError(t, checkNoPartitionedNode(t.Context(), client, []Node{{NodeID: 2, Address: "other:1", IsLive: true}}, []string{address}))
	stopServer()
	require.NoError(t, checkNoPartitionedNode(t.Context(), client, downMembers, nil))
}
