package storage

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

var lanesByClass = [...]rpc.Lane{
	replica.UrgentClass: rpc.LaneHeartbeat, replica.LogClass: rpc.LaneRaft, replica.BulkClass: rpc.LaneBulk,
}

// raftTransport implements replica.Transport.
type raftTransport struct{ node *node }

func (t raftTransport) Send(to kv.NodeID, class replica.MessageClass, message []byte) {
	member, isKnown := t.node.gossip.GetView().FindMember(to)
	if !isKnown {
		t.node.gossip.RequestCatchUp()
		return
	}
	peer := t.node.endpoint.GetPeer(rpc.Target{Address: member.Address, NodeID: to, Lane: lanesByClass[class]})
	if peer.Send(rpc.MethodRaft, message) != nil {
		t.node.metrics.droppedMessages.Inc()
	}
}

// stallGuard redirects requests while a read of the disk hangs. Those that it has passed on before lose their connection
// when the stall is noticed, so that their senders ask another replica. It also redirects those that a recovery fences.
type stallGuard struct{ node *node }

// Handle implements kv.Handler.
func (g stallGuard) Handle(clusterKey, request []byte, responder kv.Responder) {
	if g.node.store.HasStalledRead() || g.node.isFenced(clusterKey, request) {
		responder.Redirect()
	} else {
		g.node.server.Handle(clusterKey, request, responder)
	}
}

// GetView implements routing.Node.
func (n *node) GetView() *membership.View { return n.gossip.GetView() }

// ListRoutes implements routing.Node.
func (n *node) ListRoutes(span keys.Span) []routing.Route {
	statuses := n.store.ListRanges(span)
	routes := make([]routing.Route, len(statuses))
	for index, status := range statuses {
		routes[index] = makeRoute(status)
	}
	return routes
}

// RequestLeader implements routing.Node.
func (n *node) RequestLeader(clusterKey []byte) { n.store.FindRange(clusterKey) }

// ConfirmLeader implements routing.Node.
func (n *node) ConfirmLeader(voter kv.ConfirmingVoter) bool { return n.store.ConfirmLeader(voter) }

func makeRoute(status replica.RangeStatus) routing.Route {
	return routing.Route{Descriptor: status.Descriptor, LeaderNodeID: status.LeaderNodeID, Term: status.Term}
}
