package routing

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
)

func makeRoute(rangeID kv.RangeID, generation, term uint64) Route {
	return Route{LeaderNodeID: 1, Term: term, Descriptor: &kv.RangeDescriptor{
		RangeID: rangeID, Generation: generation, Span: keys.ClusterSpan,
		Replicas: []kv.ReplicaDescriptor{{NodeID: 1, ReplicaID: 1}, {NodeID: 2, ReplicaID: 2}, {NodeID: 3, ReplicaID: 3}},
	}}
}

func TestVoterIsPredictedForNewRangesAndTerms(t *testing.T) {
	router, key := NewRouterWithConfig(Config{Runtime: &manualRuntime{}}), keys.DatabasesSpan.Start
	router.cache.insertRoutes([]Route{makeRoute(1, 1, 1)})
	router.recordVoter(key, kv.ConfirmingVoter{NodeID: 3, BootID: 30, RangeID: 1, ReplicaID: 3, Term: 1})
	for _, route := range []Route{makeRoute(2, 2, 1), makeRoute(2, 2, 4)} {
		router.cache.insertRoutes([]Route{route})
		cached := router.cache.findEntry(key)
		router.predictVoter(cached)
		expected := kv.ConfirmingVoter{NodeID: 3, BootID: 30, RangeID: 2, ReplicaID: 3, Term: route.Term}
		require.Equal(t, expected, cached.voter.current.Load().ConfirmingVoter)
	}
}

func TestVoterOfAnotherRangeUpdatesTheRoute(t *testing.T) {
	endpoint, key := startEndpoint(t), keys.DatabasesSpan.Start
	endpoint.SetIdentity("", 1)
	address, err := endpoint.Listen("127.0.0.1:0")
	require.NoError(t, err)
	node := &fixedNode{route: makeRoute(2, 2, 1), members: []membership.Member{{NodeID: 1, Address: address.String()}}}
	// Only node 1 runs, so it also stands for the voter.
	outdated, expected := kv.ConfirmingVoter{NodeID: 1, RangeID: 1}, kv.ConfirmingVoter{NodeID: 1, RangeID: 2}
	var isDelegated atomic.Bool
	NewServer(NewRouter(endpoint, nil), node.members[0], node).Handle(rpc.MethodKV, handlerFunc(func(_ []byte, sender kv.Responder) {
		isDelegated.Store(sender.DelegateConfirmation(expected))
		sender.Reply(nil, false)
	}))

	client := NewRouter(startEndpoint(t), nil)
	client.insertUpdate(update{routes: []Route{makeRoute(1, 1, 1)}, addresses: map[kv.NodeID]string{1: address.String()}})
	client.recordVoter(key, outdated)
	_, err = client.Send(t.Context(), key, (&message.Request{Body: &message.Read{}}).Append(nil))
	require.NoError(t, err)
	require.False(t, isDelegated.Load())
	cached := client.cache.findEntry(key)
	require.Equal(t, expected.RangeID, cached.descriptor.RangeID)
	require.Equal(t, expected, cached.voter.current.Load().ConfirmingVoter)
}
