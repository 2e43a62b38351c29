package control

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/rpc"
)

func makeReport(generation uint64, start, end string, leaderID kv.NodeID, term uint64) ReplicaReport {
	return ReplicaReport{Route: routing.Route{LeaderNodeID: leaderID, Term: term, Descriptor: &kv.RangeDescriptor{
		Generation: generation, Span: keys.Span{Start: []byte(start), End: []byte(end)},
		Replicas: []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: 3}, {NodeID: 4, IsLearner: true}},
	}}}
}

func TestCombineReportsPrefersNewestGenerationAndTerm(t *testing.T) {
	ranges := combineReports(map[kv.NodeID][]ReplicaReport{
		1: {makeReport(1, "a", "z", 1, 5)},
		2: {makeReport(2, "a", "m", 2, 6), makeReport(2, "m", "z", 2, 1)},
		3: {makeReport(2, "a", "m", 2, 6), makeReport(2, "m", "z", 3, 2)},
	})
	require.Len(t, ranges, 2)
	require.EqualValues(t, 2, ranges[0].LeaderNodeID)
	require.EqualValues(t, 3, ranges[1].LeaderNodeID)
	span := keys.Span{Start: []byte("a"), End: []byte("z")}
	require.NoError(t, checkSettled(ranges, span, 0))
	require.NoError(t, checkSettled(ranges[:1], span, 1))
	require.Error(t, checkSettled(ranges[:1], span, 0))
	require.Error(t, checkSettled(ranges[1:], span, 0))
}

func TestLeaderWithoutMajorityIsUnavailable(t *testing.T) {
	ranges := combineReports(map[kv.NodeID][]ReplicaReport{1: {makeReport(1, "a", "z", 1, 5)}, 4: nil})
	require.Equal(t, []Range{{Descriptor: ranges[0].Descriptor, LiveReplicaCount: 1, TargetReplicaCount: 3, voterCount: 3}}, ranges)
}

func TestSuspendedVoterIsNoPartOfAMajority(t *testing.T) {
	current, suspended := makeReport(1, "a", "z", 0, 5), makeReport(1, "a", "z", 0, 5)
	suspended.IsSuspended = true
	require.False(t, combineReports(map[kv.NodeID][]ReplicaReport{1: {current}, 2: {suspended}})[0].hasLiveMajority())
	require.True(t, combineReports(map[kv.NodeID][]ReplicaReport{1: {current}, 2: {suspended}, 3: {current}})[0].hasLiveMajority())
}

func TestVoterThatIsBehindCountsAsMissing(t *testing.T) {
	for laggingID, expectedCount := range map[kv.NodeID]int{3: 1, 4: 0} {
		report := makeReport(1, "a", "z", 1, 5)
		report.LaggingNodeIDs = []kv.NodeID{laggingID}
		ranges := combineReports(map[kv.NodeID][]ReplicaReport{1: {report}, 2: nil, 3: nil, 4: nil})
		require.Equal(t, expectedCount, summarizeRanges(ranges).UnderReplicatedRangeCount)
	}
}

func TestOnlyALastingLagCounts(t *testing.T) {
	listRanges := func(laggingNodeIDs ...kv.NodeID) []Range {
		report := makeReport(1, "a", "z", 1, 5)
		report.LaggingNodeIDs = laggingNodeIDs
		return combineReports(map[kv.NodeID][]ReplicaReport{1: {report}, 2: nil, 3: nil})
	}
	require.Zero(t, summarizeRanges(clearNewLags(listRanges(3), listRanges())).UnderReplicatedRangeCount)
	require.Equal(t, 1, summarizeRanges(clearNewLags(listRanges(3), listRanges(3))).UnderReplicatedRangeCount)
}

func TestProcedureCarriesRepliesAndFailures(t *testing.T) {
	endpoint, mux := rpc.NewEndpoint(rpc.Config{}), NewMux(t.Context())
	defer endpoint.Close()
	endpoint.Handle(rpc.MethodNodeControl, mux.HandleNodeRequest)
	address, err := endpoint.Listen("127.0.0.1:0")
	require.NoError(t, err)
	const double = Procedure[int, int]("Double")
	call := func(request int) (int, error) {
		return double.CallNode(t.Context(), endpoint, address.String(), 0, request)
	}

	_, err = call(1)
	require.ErrorContains(t, err, `does not serve procedure "Double"`)
	double.HandleNode(mux, func(_ context.Context, request int) (int, error) {
		if request == 0 {
			return 0, errors.New(string(ErrAlreadyInitialized))
		}
		return 2 * request, nil
	})
	reply, err := call(21)
	require.NoError(t, err)
	require.Equal(t, 42, reply)
	_, err = call(0)
	require.ErrorIs(t, err, ErrAlreadyInitialized)
}
