package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

func (s *Store) handleRaftMessage(from kv.NodeID, rangeID kv.RangeID, message *raftpb.Message, isQuiesce bool) {
	r := s.getOrCreateReplica(rangeID, kv.ReplicaID(message.GetTo()))
	if r == nil || !s.admitAppend(message) || s.delayResponse(from, r, message) {
		return
	}
	senderID, isCurrent := kv.ReplicaID(message.GetFrom()), message.GetTerm() >= r.term.Load()
	r.recordSender(senderID, from)
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		// A heartbeat commits only entries that this replica has acknowledged.
		if isCurrent && message.GetCommit() > r.log.GetLastIndex() {
			s.checkError(fmt.Errorf("%w: range %d acknowledged log index %d, but its log ends at index %d",
				ErrStaleDisk, rangeID, message.GetCommit(), r.log.GetLastIndex()))
			return
		}
		fallthrough
	case raftpb.MsgApp:
		if index := findDivergence(r, message); isCurrent && index != 0 {
			s.checkError(fmt.Errorf("the leader of range %d, node %d, lacks the committed log index %d, because an old disk elected it; "+
				"keep this data directory, which may be the only one with those commits", rangeID, from, index))
			return
		}
		s.activateReplica(r)
		if isCurrent {
			r.silentTickCount = 0
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		s.activateReplica(r)
		s.confirmSuspicion(r)
		// An uninitialized replica neither ticks nor follows its leader's liveness, so it must not defend that leader.
		if (senderID == r.leaderID || !r.isInitialized()) && message.GetTerm() > r.term.Load() {
			s.forgetLeader(r)
		}
		s.yieldToCandidate(r, message)
		s.sendCommitHint(r, from, message)
	case raftpb.MsgPreVoteResp:
		if r.hasYielded {
			return
		}
	case raftpb.MsgAppResp:
		r.sendsEmptyAppends = r.sendsEmptyAppends || message.GetReject()
		s.observeAcknowledgement(r, message.GetIndex())
	case raftpb.MsgHeartbeatResp:
		r.sendsEmptyAppends = true
	case raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		return
	}
	if !s.mayVote(r, message) {
		return
	}
	s.stepRaft(r, message)
	if r.isTransferring && message.GetType() == raftpb.MsgAppResp {
		s.advanceLeader(r)
	}
	if isQuiesce {
		s.handleReady(r)
		s.quiesceFollower(r, message)
	}
}

func (s *Store) stepRaft(r *replica, message *raftpb.Message) {
	// A response may come from a member that has been removed since.
	if err := r.rawNode.Step(message); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		s.config.Logger.Warn("Raft refused a message", "range_id", r.rangeID, "type", message.GetType(), "error", err)
	}
	s.markDirty(r)
}

func (s *Store) stepRaftLocally(r *replica, step func() error) {
	s.checkError(step())
	s.markDirty(r)
}

// acknowledgeState answers a leader as if it had sent the entry at index, which the replica got by other means.
func (s *Store) acknowledgeState(r *replica, leaderID kv.ReplicaID, leaderTerm, index, term uint64) {
	message := makeRaftMessage(raftpb.MsgApp, leaderID, r.id, leaderTerm)
	message.Index, message.LogTerm, message.Commit = &index, &term, &index
	s.stepRaft(r, message)
}

// handleReady writes a group's new state to the log, sends its messages and queues its committed entries.
func (s *Store) handleReady(r *replica) {
	if !r.rawNode.HasReady() {
		return
	}
	ready := r.rawNode.Ready()
	isNewTerm := false
	if state := ready.HardState; state != nil {
		isNewTerm = state.GetTerm() != r.term.Load()
		r.log.SetHardState(raftlog.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()})
	}
	r.log.Append(ready.Entries)
	s.addToBacklog(r, ready.Entries)
	if ready.SoftState != nil {
		s.handleLeaderChange(r, kv.ReplicaID(ready.Lead))
	} else if isNewTerm {
		s.handleLeaderChange(r, r.leaderID)
	}
	if r.isLeader() {
		s.timeCommit(r, len(ready.Entries) > 0)
	}
	sendsEmptyAppends := r.sendsEmptyAppends || r.isChangePending
	r.sendsEmptyAppends = false
	for _, message := range ready.Messages {
		switch messageType := message.GetType(); {
		case messageType == raftpb.MsgStorageAppend:
			if message.Responses = s.sendPreVotes(r, message.Responses); len(message.Responses) > 0 {
				s.awaitSync(syncWaiter{replica: r, rawNode: r.rawNode, responses: message.Responses, isDeferrable: isWriteDeferrable(r, message)})
			}
		case messageType == raftpb.MsgStorageApply:
			s.applier.addTask(applyTask{replica: r, rawNode: r.rawNode, message: message})
		case messageType == raftpb.MsgVote:
			// Raft counts the peers' votes without waiting for the candidate's own. The term and the log that the request
			// states must therefore be durable first, or a restarted candidate could win that term again with another log.
			s.awaitSync(syncWaiter{replica: r, rawNode: r.rawNode, responses: []*raftpb.Message{message}})
		case messageType == raftpb.MsgSnap:
			s.queueSnapshot(r, kv.ReplicaID(message.GetTo()))
		case messageType != raftpb.MsgApp || len(message.Entries) > 0 || sendsEmptyAppends:
			s.sendRaftMessage(r, raftRecord, message)
		}
	}
}

// sendPreVotes delivers the answers to pre-votes, which promise nothing and so need no sync, and returns the other responses.
func (s *Store) sendPreVotes(r *replica, responses []*raftpb.Message) []*raftpb.Message {
	return slices.DeleteFunc(responses, func(response *raftpb.Message) bool {
		isPreVote := response.GetType() == raftpb.MsgPreVoteResp
		if isPreVote {
			s.releaseWaiter(syncWaiter{replica: r, rawNode: r.rawNode, responses: []*raftpb.Message{response}})
		}
		return isPreVote
	})
}

// handleLeaderChange runs before any message of a new term or role is sent.
func (s *Store) handleLeaderChange(r *replica, leaderID kv.ReplicaID) {
	term, wasLeader := r.log.GetHardState().Term, r.isLeader()
	if r.term.Swap(term) != term || wasLeader {
		s.backOffCampaign(r)
	}
	r.leaderID, r.silentTickCount = leaderID, 0
	if leaderID != 0 {
		r.campaignCount = 0
	}
	s.activateReplica(r)
	s.publishStatus(r)
	if wasLeader {
		s.stopLeading(r, ErrNotLeader)
	}
}
