package replica

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// electionTimeoutTicks is how long an active follower waits for its leader, and a leader for a quorum.
	electionTimeoutTicks = 15
	// campaignRetryTicks is the least time between two campaigns of a replica.
	campaignRetryTicks = 3
	// maxCampaignsPerTick paces the elections of ranges that no request waits for.
	maxCampaignsPerTick = 64
)

// electionState replaces Raft's own election timer, which is not seeded and which cannot be paced. Only leaders call
// RawNode.Tick, so a follower rejects votes until the store calls ForgetLeader.
type electionState struct {
	// silentTickCount is the time since the follower heard its leader, or woke.
	silentTickCount int
	// campaignDelayTicks counts down while no leader is known.
	campaignDelayTicks int
	campaignCount      int
	// minVoteTerm is above the terms in which the replica may have voted without remembering it.
	minVoteTerm uint64
	// hasYielded abandons the current pre-vote.
	hasYielded bool
	// isStaggered means that the delay only gives the other voters their turn.
	isStaggered bool
	// isRequested means that a request found no leader. Any goroutine may set it.
	isRequested atomic.Bool
	// isCheckQueued means that checkLeader is about to run. Any goroutine may set it.
	isCheckQueued atomic.Bool
}

func (s *Store) tickFollower(r *replica) {
	if r.leaderID != 0 {
		if r.silentTickCount++; r.silentTickCount > electionTimeoutTicks {
			s.forgetLeader(r)
		}
		return
	}
	if r.campaignDelayTicks--; r.campaignDelayTicks > 0 {
		return
	}
	if !r.isRequested.Swap(false) {
		if s.campaignBudget == 0 {
			return
		}
		s.campaignBudget--
	}
	s.startCampaign(r)
}

func (s *Store) startCampaign(r *replica) {
	if r.campaignCount > 0 {
		s.queryDescriptor(r)
	}
	r.campaignCount, r.hasYielded = r.campaignCount+1, false
	s.backOffCampaign(r)
	if s.isElectable(r, r.getLogPosition()) {
		s.stepRaftLocally(r, r.rawNode.Campaign)
	}
}

// checkLeader makes a quiescent follower that has received a request wait for a message from its leader. The node's
// heartbeats do not prove that it still leads, or that its Raft messages arrive.
func (s *Store) checkLeader(r *replica) {
	r.isCheckQueued.Store(false)
	if !r.isActive && !r.isDestroyed && r.leaderID != 0 && !r.isLeader() {
		s.activateReplica(r)
		s.queryDescriptor(r)
	}
}

// forgetLeader lets a follower grant votes, and schedules its own campaign.
func (s *Store) forgetLeader(r *replica) {
	s.stepRaftLocally(r, r.rawNode.ForgetLeader)
	s.activateReplica(r)
	s.deferCampaign(r)
}

// deferCampaign staggers the live voters by their order in the descriptor, so that they do not split the vote. Slow
// nodes and quarantined replicas come last.
func (s *Store) deferCampaign(r *replica) {
	r.campaignDelayTicks, r.campaignCount, r.isStaggered = 1, 0, r.isInitialized()
	if !r.isInitialized() {
		return
	}
	if s.IsSlow() || r.isQuarantined {
		r.campaignDelayTicks += 2 * len(r.descriptor.Replicas)
	}
	for _, member := range listVoters(r.descriptor) {
		if member.ReplicaID == r.id {
			return
		}
		if s.isNodeLive(member.NodeID) && !s.isNodeSlow(member.NodeID) || !s.bootRecords.isVerified {
			r.campaignDelayTicks += 2
		}
	}
}

// backOffCampaign leaves time for an election in progress, and more after each failure. The candidate and then a voter
// each wait for a running write and for their own.
func (s *Store) backOffCampaign(r *replica) {
	r.isStaggered = false
	retryTicks := campaignRetryTicks + 4*s.getSlowestWriteTicks(r)
	r.campaignDelayTicks = retryTicks + s.random.IntN(retryTicks) + 2*min(max(0, r.campaignCount-2), 8)
}

// getSlowestWriteTicks returns the duration of a log write on the slowest node that an election of r has to wait for.
func (s *Store) getSlowestWriteTicks(r *replica) int {
	if !r.isInitialized() {
		return 0
	}
	var storage [maxInlineVoterCount]int
	tickCounts, voterCount := storage[:0], 0
	for _, member := range listVoters(r.descriptor) {
		voterCount++
		if other, isPeer := s.peers.byID.Get(member.NodeID); isPeer && other.isLive {
			tickCounts = append(tickCounts, other.writeTickCount)
		}
	}
	slices.Sort(tickCounts)
	if neededCount := min(voterCount/2, len(tickCounts)); neededCount > 0 {
		return max(s.getWriteTickCount(), tickCounts[neededCount-1])
	}
	return s.getWriteTickCount()
}

// yieldToCandidate avoids a split vote with a candidate that can win this replica's vote. It delays only the first
// campaign, so a candidate that cannot hear the answers does not hold back the others. A candidate that
// cannot win that vote has used its turn.
func (s *Store) yieldToCandidate(r *replica, request *raftpb.Message) {
	isBehind := getCandidatePosition(request).isBehind(r.getLogPosition())
	switch {
	case r.leaderID == 0 && isBehind && r.isStaggered:
		s.startCampaign(r)
	case r.leaderID != 0 || isBehind || request.GetTerm() <= r.term.Load():
	case r.campaignCount == 0:
		r.campaignCount++
		s.backOffCampaign(r)
	case kv.ReplicaID(request.GetFrom()) < r.id:
		r.hasYielded = true
	}
}

// handleMemberLiveness wakes a replica if the change of another member's node concerns it.
func (s *Store) handleMemberLiveness(r *replica, member kv.ReplicaDescriptor, isLive bool) {
	switch {
	case r.isLeader():
		s.activateReplica(r)
		if !isLive {
			r.rawNode.ReportUnreachable(uint64(member.ReplicaID))
		}
	case !isLive && r.leaderID == member.ReplicaID:
		s.forgetLeader(r)
	case isLive && r.leaderID == 0 && r.campaignCount > 0:
		s.deferCampaign(r)
	}
}

func (s *Store) tickLeader(r *replica) {
	if r.operation != nil {
		r.operation.tickCount++
	}
	s.advanceLeader(r)
	s.tickFollowerStalls(r)
	s.tickCommitStall(r)
	if !s.canQuiesce(r) {
		r.rawNode.Tick()
		s.markDirty(r)
		return
	}
	r.isActive = false
	for _, member := range r.descriptor.Replicas {
		if member.ReplicaID != r.id && r.getProgress(member.ReplicaID).Match == r.appliedIndex {
			heartbeat := makeRaftMessage(raftpb.MsgHeartbeat, r.id, member.ReplicaID, r.term.Load())
			heartbeat.Commit = new(r.appliedIndex)
			s.sendRaftMessage(r, quiesceRecord, heartbeat)
		}
	}
}

// canQuiesce reports whether a leader has nothing to do until a proposal, a message or a change of liveness wakes it.
func (s *Store) canQuiesce(r *replica) bool {
	if !r.isSettledLeader() || r.isMerging() || r.operation != nil || r.appliedIndex != r.log.GetLastIndex() ||
		r.leadership.hasCommands() || r.isQuarantined || len(r.repairRequests) > 0 {
		return false
	}
	for _, member := range r.descriptor.Replicas {
		// A follower that has returned is probed first. The last tick publishes its state, which must be final by then.
		progress := r.getProgress(member.ReplicaID)
		if s.isNodeLive(member.NodeID) && (progress.Match != r.appliedIndex || progress.State != tracker.StateReplicate) {
			return false
		}
	}
	return s.hasLiveQuorum(r.descriptor)
}

func (s *Store) hasLiveQuorum(descriptor *kv.RangeDescriptor) bool {
	return HasQuorum(descriptor, s.isNodeLive)
}

// HasQuorum reports whether isCounted holds for a majority of the voters.
func HasQuorum(descriptor *kv.RangeDescriptor, isCounted func(kv.NodeID) bool) bool {
	margin := 0
	for _, member := range descriptor.Replicas {
		switch {
		case member.IsLearner:
		case isCounted(member.NodeID):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// quiesceFollower stops a follower's ticks if the leader's last heartbeat covers its whole log.
func (s *Store) quiesceFollower(r *replica, heartbeat *raftpb.Message) {
	if r.leaderID == kv.ReplicaID(heartbeat.GetFrom()) && r.term.Load() == heartbeat.GetTerm() &&
		r.log.GetLastIndex() == heartbeat.GetCommit() && !r.isMerging() && !r.isQuarantined {
		r.isActive = false
		s.publishStatus(r)
	}
}
