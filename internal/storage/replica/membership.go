package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// transferTimeoutTicks bounds how long a leadership transfer holds back commands, apart from its target's log writes.
const transferTimeoutTicks = 5

// AddLearner adds a non-voting replica, which then receives a snapshot.
func (s *Store) AddLearner(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {
	s.startOperation(rangeID, done, proposeOnce(func(r *replica) error {
		if _, exists := r.descriptor.FindReplica(nodeID); exists || nodeID == 0 {
			return fmt.Errorf("node %d already has a replica, or is invalid", nodeID)
		}
		learner := kv.ReplicaDescriptor{NodeID: nodeID, ReplicaID: r.descriptor.NextReplicaID, IsLearner: true}
		return s.proposeMembershipChange(r, raftpb.ConfChangeAddLearnerNode, learner)
	}))
}

// PromoteLearner makes a learner a voter. It fails with ErrReplicaBehind until the learner has caught up.
func (s *Store) PromoteLearner(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {
	s.startOperation(rangeID, done, proposeOnce(func(r *replica) error {
		member, err := s.findPromotableLearner(r, nodeID)
		if err != nil {
			return err
		}
		member.IsLearner = false
		return s.proposeMembershipChange(r, raftpb.ConfChangeAddNode, member)
	}))
}

func (s *Store) findPromotableLearner(r *replica, nodeID kv.NodeID) (kv.ReplicaDescriptor, error) {
	member, _ := r.descriptor.FindReplica(nodeID)
	switch {
	case r.descriptor.FindOutgoingNode() != 0:
		return member, ErrRangeBusy
	case !member.IsLearner:
		return member, fmt.Errorf("node %d has no learner", nodeID)
	case !s.getFollowerStatus(r, member).IsCaughtUp:
		return member, fmt.Errorf("node %d: %w", nodeID, ErrReplicaBehind)
	}
	return member, nil
}

// RemoveReplica removes a replica other than the leader's, if there is one on the node. A voter first becomes a
// learner: if it deleted itself at once, a member that has not yet applied the removal might still need its vote.
func (s *Store) RemoveReplica(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {
	s.startOperation(rangeID, done, func(r *replica) (bool, error) {
		member, exists := r.descriptor.FindReplica(nodeID)
		switch {
		case !exists:
			return true, nil
		case member.ReplicaID == r.id:
			return false, errors.New("the leader cannot remove its own replica; transfer the leadership first")
		case member.IsLearner:
			return false, s.proposeMembershipChange(r, raftpb.ConfChangeRemoveNode, member)
		}
		member.IsLearner = true
		return false, s.proposeMembershipChange(r, raftpb.ConfChangeAddLearnerNode, member)
	})
}

// proposeMembershipChange proposes to add, replace or remove one member.
func (s *Store) proposeMembershipChange(r *replica, changeType raftpb.ConfChangeType, member kv.ReplicaDescriptor) error {
	if r.descriptor.FindOutgoingNode() != 0 {
		return ErrRangeBusy
	}
	next := makeNextDescriptor(r.descriptor)
	switch index := slices.IndexFunc(next.Replicas, func(other kv.ReplicaDescriptor) bool {
		return other.ReplicaID == member.ReplicaID
	}); {
	case index < 0:
		next.Replicas = append(next.Replicas, member)
		next.NextReplicaID++
	case changeType == raftpb.ConfChangeRemoveNode:
		next.Replicas = slices.Delete(next.Replicas, index, index+1)
	default:
		next.Replicas[index] = member
	}
	if !s.hasLiveQuorum(next) {
		return fmt.Errorf("changing the replica on node %d would leave no live majority", member.NodeID)
	}
	change := &raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(member.ReplicaID)), Context: next.Append(nil)}
	return s.recordProposal(r, r.rawNode.ProposeConfChange(change))
}

// decodeMembershipChange returns the change in entry, and the descriptor that follows it.
func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *kv.RangeDescriptor, error) {
	var encoded interface {
		proto.Message
		raftpb.ConfChangeI
	} = new(raftpb.ConfChange)
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		encoded = new(raftpb.ConfChangeV2)
	}
	err := proto.Unmarshal(entry.GetData(), encoded)
	change := encoded.AsV2()
	decoder := codec.NewDecoder(change.GetContext())
	descriptor := kv.ReadRangeDescriptor(&decoder)
	return change, descriptor, errors.Join(err, decoder.Err())
}

func (s *Store) applyMembershipChange(r *replica, entry *raftpb.Entry) error {
	change, descriptor, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	if member, _ := descriptor.FindReplica(s.config.NodeID); member.ReplicaID != r.id {
		return s.destroyReplica(r, r.id+1)
	}
	for _, step := range change.GetChanges() {
		if id := kv.ReplicaID(step.GetNodeId()); r.isLeader() && step.GetType() == raftpb.ConfChangeRemoveNode {
			s.sendRecord(r.findNode(id), descriptorRecord, change.GetContext())
			delete(r.followerStalls, id)
		}
	}
	r.descriptor = descriptor
	if s.applier.isLive {
		r.rawNode.ApplyConfChange(change)
	}
	return s.commitChange(r)
}

// TransferLeadership hands the leadership to a voter that has caught up. It first lets the commands in progress
// finish, so that none has an unknown outcome, unless this node is slow. It succeeds once this node has stopped leading.
func (s *Store) TransferLeadership(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {
	s.startOperation(rangeID, done, s.makeTransfer(nodeID))
}

func (s *Store) makeTransfer(nodeID kv.NodeID) func(r *replica) (bool, error) {
	return func(r *replica) (bool, error) {
		member, exists := r.descriptor.FindReplica(nodeID)
		timeoutTicks := transferTimeoutTicks
		if r.operation.endsWithLeadership {
			// The target requests votes after a running write and its own. An entry from that time would make it lose, and leave no leader.
			timeoutTicks += 2 * s.getPeer(nodeID).writeTickCount
		}
		switch {
		case !exists || member.IsLearner:
			return false, fmt.Errorf("node %d has no voter", nodeID)
		case member.ReplicaID == r.id:
			return true, nil
		case r.operation.endsWithLeadership && r.rawNode.BasicStatus().GetTerm() > r.term.Load():
			// Raft has just stepped down and reset its followers' progress. handleReady ends the operation.
			return false, nil
		case !s.getFollowerStatus(r, member).IsCaughtUp || r.operation.tickCount > timeoutTicks:
			return false, fmt.Errorf("node %d: %w", nodeID, ErrReplicaBehind)
		}
		r.isTransferring = true
		if (r.leadership.proposedCount == 0 || s.slowness.isLate.Load()) && r.getProgress(member.ReplicaID).Match == r.log.GetLastIndex() {
			r.operation.endsWithLeadership = true
			s.sendRaftMessage(r, raftRecord, makeRaftMessage(raftpb.MsgTimeoutNow, r.id, member.ReplicaID, r.term.Load()))
		}
		return false, nil
	}
}
