package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
)

func TestQuorumIsLostOnlyIfEveryRangeIsKnownToLackIt(t *testing.T) {
	makeRoute := func(start, end []byte, replicas ...kv.ReplicaDescriptor) routing.Route {
		return routing.Route{Descriptor: &kv.RangeDescriptor{Span: keys.Span{Start: start, End: end}, Replicas: replicas}}
	}
	boundary := keys.MakeHashBoundary(1, 2)
	routes := []routing.Route{
		makeRoute(keys.DatabasesSpan.Start, boundary, []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: 3}, {NodeID: 4, IsLearner: true}}...),
		makeRoute(boundary, keys.DatabasesSpan.End, []kv.ReplicaDescriptor{{NodeID: 4}, {NodeID: 5}, {NodeID: 6}}...),
	}
	minority := []Node{{NodeID: 1, IsLive: true}, {NodeID: 2}, {NodeID: 4, IsLive: true}}
	assert.False(t, mayHaveQuorum(routes, minority))
	assert.True(t, mayHaveQuorum(routes, append(minority, Node{NodeID: 5, IsLive: true})))
	assert.True(t, mayHaveQuorum(routes[:1], minority))
	assert.True(t, mayHaveQuorum(routes[1:], minority))
}
