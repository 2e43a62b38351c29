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

// makeSurvivorOfRange returns a replica whose log grows with its generation.
func makeSurvivorOfRange(nodeID kv.NodeID, rangeID kv.RangeID, generation uint64, start, end string) survivor {
	report := makeReport(generation, start, end, 0, 1)
	report.Descriptor.RangeID, report.LastLogIndex = rangeID, generation
	report.Descriptor.Replicas = []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: nodeID}}
	return survivor{Node{NodeID: nodeID}, report}
}

func TestUnsplitSurvivorSparesNewerRanges(t *testing.T) {
	unsplit, right := makeSurvivorOfRange(3, 1, 5, "a", "z"), makeSurvivorOfRange(4, 2, 7, "h", "p")
	survivors := []survivor{unsplit, right, makeSurvivorOfRange(5, 1, 4, "a", "z"), makeSurvivorOfRange(5, 3, 9, "z", "zz")}
	listed := []Range{{Descriptor: right.Descriptor, LiveReplicaCount: 2, voterCount: 3}}
	for _, key := range []string{"a", "p"} {
		chosen, err := chooseSurvivor(listed, survivors, []byte(key))
		require.NoError(t, err)
		require.Equal(t, unsplit, chosen)
		require.Equal(t, []*kv.RangeDescriptor{right.Descriptor}, listOtherDescriptors(survivors, chosen))
	}
	_, err := chooseSurvivor(listed, survivors, []byte("h"))
	require.ErrorContains(t, err, "a majority of the replicas of range 2 answers")
}

func TestOnlyCopyOfARightSideIsRecoveredBeforeTheLeftSide(t *testing.T) {
	unsplit, left := makeSurvivorOfRange(3, 1, 5, "a", "z"), makeSurvivorOfRange(4, 1, 7, "a", "h")
	survivors := []survivor{unsplit, left, makeSurvivorOfRange(4, 2, 7, "h", "p")}
	chosen, err := chooseSurvivor(nil, survivors, []byte("a"))
	require.NoError(t, err)
	require.Equal(t, unsplit, chosen)
	require.Contains(t, listOtherDescriptors(survivors, chosen), left.Descriptor)

	chosen, err = chooseSurvivor(nil, append(survivors, makeSurvivorOfRange(5, 3, 6, "p", "z")), []byte("a"))
	require.NoError(t, err)
	require.Equal(t, left, chosen)
}

func TestKeysOfOnlyAnUnsplitReplicaAreListed(t *testing.T) {
	replies := map[kv.NodeID][]ReplicaReport{
		3: {makeSurvivorOfRange(3, 1, 5, "a", "z").ReplicaReport}, 4: {makeSurvivorOfRange(4, 2, 7, "h", "p").ReplicaReport},
	}
	var descriptions []any
	for _, listed := range addUnlistedSpans(combineReports(replies), replies, keys.Span{Start: []byte("b"), End: []byte("zz")}) {
		descriptions = append(descriptions, int(listed.Descriptor.RangeID), string(listed.Descriptor.Span.Start), string(listed.Descriptor.Span.End))
	}
	require.Equal(t, []any{1, "b", "h", 2, "h", "p", 1, "p", "z"}, descriptions)
}

func TestOldDiskWithoutAReplicaIsNoPartOfAMajority(t *testing.T) {
	recovered := makeSurvivorOfRange(2, 1, 1<<24, "a", "h").ReplicaReport
	replies := map[kv.NodeID][]ReplicaReport{2: {recovered}, 4: {makeSurvivorOfRange(4, 2, 7, "h", "p").ReplicaReport}}
	require.True(t, combineReports(replies)[1].hasLiveMajority())
	replies[2][0].IsWithheld = true
	require.False(t, combineReports(replies)[1].hasLiveMajority())
}

func TestUnsplitSurvivorIsRefusedOnlyIfItsRangeNeedsItsVote(t *testing.T) {
	unsplit, left := makeSurvivorOfRange(3, 1, 5, "a", "z"), makeSurvivorOfRange(4, 1, 7, "a", "h")
	listed := []Range{{Descriptor: left.Descriptor, LiveReplicaCount: 2, voterCount: 3}}
	left.Descriptor.Replicas[0].NodeID = 3
	_, err := chooseSurvivor(listed, []survivor{unsplit, left}, []byte("p"))
	require.ErrorContains(t, err, "a majority of the replicas of range 1 answers")

	left.Descriptor.Replicas[0].IsLearner = true
	chosen, err := chooseSurvivor(listed, []survivor{unsplit, left}, []byte("p"))
	require.NoError(t, err)
	require.Equal(t, unsplit, chosen)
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

func TestRecoveryIsLostUntilASurvivorHasBeenRecovered(t *testing.T) {
	listed := []Range{{Descriptor: &kv.RangeDescriptor{Generation: 9}}}
	survivors := []survivor{makeSurvivorOfRange(3, 1, 2, "a", "m")}
	require.False(t, hasLostRecovery(listed, survivors))
	listed = append(listed, Range{Descriptor: &kv.RangeDescriptor{Generation: 3*recoveryGenerationGap + 9}})
	require.True(t, hasLostRecovery(listed, survivors))
	require.False(t, hasLostRecovery(listed, append(survivors, makeSurvivorOfRange(3, 2, recoveryGenerationGap+1, "m", "z"))))
}

// The survivor on node 3 has missed the removal of node 1, which still has the right side of a later split. Node 2 is lost.
func TestNodeWithoutAReplicaIsNoPartOfAMajority(t *testing.T) {
	stale, right := makeSurvivorOfRange(3, 1, 5, "a", "z"), makeSurvivorOfRange(1, 2, 7, "h", "z")
	replies := map[kv.NodeID][]ReplicaReport{3: {stale.ReplicaReport}, 1: {right.ReplicaReport}}
	listed := []Range{makeRange(stale.ReplicaReport, false, replies)}
	require.Equal(t, []kv.NodeID{1}, listAbsentNodes(stale.Descriptor, replies))
	chosen, err := chooseSurvivor(discountAbsentVoters(listed, replies), []survivor{stale, right}, []byte("a"))
	require.NoError(t, err)
	require.Equal(t, stale, chosen)

	replies[1] = []ReplicaReport{stale.ReplicaReport}
	_, err = chooseSurvivor(discountAbsentVoters(listed, replies), []survivor{stale}, []byte("a"))
	require.ErrorContains(t, err, "a majority of the replicas of range 1 answers")
}
