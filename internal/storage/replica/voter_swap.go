package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/kv"
)

// A swap replaces a voter by joint consensus. Its first entry promotes a learner, and from then on a quorum is a majority of the
// voters without the incoming one and a majority of those without the outgoing one. The second entry demotes the outgoing voter.
// So the two voters that stay are always a quorum. Confirmations ask a majority of all voters, which meets every such quorum.

// SwapVoter replaces the voter on source by the learner on target, and leaves a learner on source. It fails with ErrReplicaBehind
// until the learner has caught up. If source is this node, the next leader completes the swap.
func (s *Store) SwapVoter(rangeID kv.RangeID, source, target kv.NodeID, done func(error)) {
	s.startOperation(rangeID, done, proposeOnce(func(r *replica) error {
		incoming, err := s.findPromotableLearner(r, target)
		if err != nil {
			return err
		}
		outgoing, exists := r.descriptor.FindReplica(source)
		if !exists || outgoing.IsLearner {
			return fmt.Errorf("node %d has no voter", source)
		}
		next := makeNextDescriptor(r.descriptor)
		next.Replicas[slices.Index(next.Replicas, outgoing)].SwapRole = kv.SwapOutgoing
		incoming.IsLearner, incoming.SwapRole = false, kv.SwapIncoming
		next.Replicas[slices.IndexFunc(next.Replicas, func(member kv.ReplicaDescriptor) bool { return member.NodeID == target })] = incoming
		if !s.hasLiveQuorum(r.descriptor) || !s.hasLiveQuorum(completeSwap(next)) {
			return fmt.Errorf("replacing the replica on node %d would leave no live majority", source)
		}
		return s.recordProposal(r, r.rawNode.ProposeConfChange(&raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: next.Append(nil),
			Changes: []*raftpb.ConfChangeSingle{
				{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(incoming.ReplicaID))},
				{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(outgoing.ReplicaID))},
			},
		}))
	}))
}

// completeSwap returns the descriptor that follows one with a swap.
func completeSwap(descriptor *kv.RangeDescriptor) *kv.RangeDescriptor {
	next := makeNextDescriptor(descriptor)
	for index := range next.Replicas {
		member := &next.Replicas[index]
		member.IsLearner, member.SwapRole = member.IsLearner || member.SwapRole == kv.SwapOutgoing, kv.SwapNone
	}
	return next
}

// advanceSwap proposes the second entry on a settled leader that stays. A refusal means that it has stepped down.
func (s *Store) advanceSwap(r *replica) {
	if outgoingID := r.descriptor.FindOutgoingNode(); outgoingID != 0 && outgoingID != s.config.NodeID {
		_ = s.recordProposal(r, r.rawNode.ProposeConfChange(&raftpb.ConfChangeV2{Context: completeSwap(r.descriptor).Append(nil)}))
	}
}

func makeConfState(descriptor *kv.RangeDescriptor) *raftpb.ConfState {
	state, isJoint := &raftpb.ConfState{}, descriptor.FindOutgoingNode() != 0
	for _, member := range descriptor.Replicas {
		id := uint64(member.ReplicaID)
		switch {
		case member.IsLearner:
			state.Learners = append(state.Learners, id)
		case member.SwapRole == kv.SwapOutgoing:
			state.LearnersNext = append(state.LearnersNext, id)
		default:
			state.Voters = append(state.Voters, id)
		}
		if isJoint && !member.IsLearner && member.SwapRole != kv.SwapIncoming {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
	}
	return state
}
