package routing

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

// Quorum names the nodes that a read of one range would ask now. It is a hint.
type Quorum struct {
	LeaderNodeID kv.NodeID
	RangeID      kv.RangeID
	// Voter is zero if the leader confirms the read by itself.
	Voter kv.ConfirmingVoter
}

// FindQuorum returns the quorum of a key that Locate has found.
func (r *Router) FindQuorum(clusterKey []byte) Quorum {
	cached := r.cache.findEntry(clusterKey)
	r.predictVoter(cached)
	quorum := Quorum{LeaderNodeID: kv.NodeID(cached.target.Load()), RangeID: cached.descriptor.RangeID}
	if voter := cached.voter.current.Load(); voter != nil {
		quorum.Voter = voter.ConfirmingVoter
	}
	return quorum
}

// SendToQuorum is Send for a request that covers several ranges whose quorums have the same nodes. One of them holds clusterKey. It fails
// unless all of the encoded voters confirm.
func (r *Router) SendToQuorum(ctx context.Context, quorum Quorum, clusterKey, voters, request []byte) ([]byte, error) {
	if quorum.Voter.NodeID == 0 {
		return r.Send(ctx, clusterKey, request)
	}
	cached := r.cache.findEntry(clusterKey)
	confirmation := r.callVoter(&cached.voter, &encodedVoter{quorum.Voter, voters}, false)
	reply, err := r.call(ctx, cached, quorum.LeaderNodeID, rpc.MethodKV, clusterKey, request)
	if err := r.finishConfirmation(&cached.voter, confirmation, err == nil); err != nil {
		return nil, err
	}
	return reply, err
}
