package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
)

// fixedNode is a Node with one route and a constant view.
type fixedNode struct {
	route   Route
	members []membership.Member
}

func (n *fixedNode) GetView() *membership.View             { return &membership.View{Members: n.members} }
func (n *fixedNode) ListRoutes(keys.Span) []Route          { return []Route{n.route} }
func (n *fixedNode) RequestLeader([]byte)                  {}
func (n *fixedNode) ConfirmLeader(kv.ConfirmingVoter) bool { return false }

type handlerFunc func(request []byte, sender kv.Responder)

func (f handlerFunc) Handle(_, request []byte, sender kv.Responder) { f(request, sender) }

func startEndpoint(t *testing.T) *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(rpc.Config{PingTimeout: time.Minute})
	t.Cleanup(endpoint.Close)
	return endpoint
}

func TestFollowerRelaysToUnreachableLeader(t *testing.T) {
	node := &fixedNode{route: Route{LeaderNodeID: 1, Term: 1, Descriptor: &kv.RangeDescriptor{
		RangeID: 1, Generation: 1, Span: keys.ClusterSpan, Replicas: []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}},
	}}}
	endpoints := []*rpc.Endpoint{startEndpoint(t), startEndpoint(t)}
	for index, endpoint := range endpoints {
		endpoint.SetIdentity("", kv.NodeID(index+1))
		address, err := endpoint.Listen("127.0.0.1:0")
		require.NoError(t, err)
		node.members = append(node.members, membership.Member{NodeID: kv.NodeID(index + 1), Address: address.String()})
	}
	NewServer(NewRouter(endpoints[1], nil), node.members[1], node)
	NewServer(NewRouter(endpoints[0], nil), node.members[0], node).Handle(rpc.MethodKV, handlerFunc(func(request []byte, sender kv.Responder) {
		if string(request) == "crash" {
			go endpoints[0].Close()
		} else {
			sender.Reply(request, false)
		}
	}))

	client := NewRouter(startEndpoint(t), nil)
	send := func(request string, outageLength time.Duration) ([]byte, error) {
		// Node 2 refuses a handshake that names node 1.
		followerAddress := node.members[1].Address
		client.insertUpdate(update{routes: []Route{node.route}, addresses: map[kv.NodeID]string{1: followerAddress, 2: followerAddress}})
		now := clock.System.Now()
		client.outages.outages[1] = outage{startTime: now - outageLength, endTime: now + time.Hour}
		return client.Send(t.Context(), keys.DatabasesSpan.Start, []byte(request))
	}
	_, err := send("early", -time.Hour)
	require.ErrorIs(t, err, kv.ErrNotDelivered)
	reply, err := send("relayed", relayDelay)
	require.NoError(t, err)
	require.Equal(t, "relayed", string(reply))
	_, err = send("crash", relayDelay)
	require.ErrorIs(t, err, errRelayFailed)
	require.NotErrorIs(t, err, kv.ErrNotDelivered, "the leader may have acted")
}

func TestOutageEndsAfterGap(t *testing.T) {
	table := outageTable{outages: map[kv.NodeID]outage{}}
	require.Zero(t, table.recordFailure(1, time.Second))
	require.Equal(t, outageGap, table.recordFailure(1, time.Second+outageGap))
	require.Zero(t, table.recordFailure(1, 2*time.Second+2*outageGap))
}
