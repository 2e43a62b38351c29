package replica

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

const (
	// A follower that has caught up trails the leader by at most maxCaughtUpLag entries and maxCaughtUpLagBytes.
	maxCaughtUpLag, maxCaughtUpLagBytes = 1024, 64 << 20
	// A follower is stalled once it has acknowledged nothing of the entries that it lacks for followerStallTicks. From
	// brokenLinkTicks on, the log is not retained for it, and its link is broken unless another of its replicas advances.
	followerStallTicks, brokenLinkTicks = 30, 100
)

// followerStall is a leader's measure of a follower's progress.
type followerStall struct {
	matchIndex uint64
	tickCount  int
}

// tickFollowerStalls runs on an active leader, which it is while a live follower lacks entries.
func (s *Store) tickFollowerStalls(r *replica) {
	for _, member := range r.descriptor.Replicas {
		other, isPeer := s.peers.byID.Get(member.NodeID)
		if !isPeer {
			continue
		}
		progress, stall := r.getProgress(member.ReplicaID), r.followerStalls[member.ReplicaID]
		if progress.Match > stall.matchIndex {
			other.lastAdvanceTick = s.tickCount
		}
		stall.tickCount++
		if progress.Match != stall.matchIndex || progress.Match == r.log.GetLastIndex() || progress.State == tracker.StateSnapshot || !other.isLive {
			stall = followerStall{matchIndex: progress.Match}
		}
		if stall.tickCount > brokenLinkTicks {
			other.lastStallTick = s.tickCount
		}
		if r.followerStalls == nil {
			r.followerStalls = make(map[kv.ReplicaID]followerStall)
		}
		r.followerStalls[member.ReplicaID] = stall
	}
}

// isStalled reports whether a follower has stayed at matchIndex for more than tickCount ticks.
func (r *replica) isStalled(followerID kv.ReplicaID, matchIndex uint64, tickCount int) bool {
	stall := r.followerStalls[followerID]
	return stall.matchIndex == matchIndex && stall.tickCount > tickCount
}

// isLosingAppends reports whether a peer answers heartbeats but no appends, as behind a path that drops large packets.
func (s *Store) isLosingAppends(other *peer) bool {
	return other.lastStallTick > 0 && s.tickCount-other.lastStallTick <= 1 && s.tickCount-other.lastAdvanceTick > brokenLinkTicks
}

func (s *Store) getFollowerStatus(leader *replica, member kv.ReplicaDescriptor) FollowerStatus {
	progress := leader.getProgress(member.ReplicaID)
	return FollowerStatus{
		NodeID:     member.NodeID,
		MatchIndex: progress.Match,
		IsCaughtUp: s.isNodeLive(member.NodeID) && progress.State == tracker.StateReplicate && !leader.isAwaitingRepair(member.ReplicaID) &&
			progress.Match+maxCaughtUpLag >= leader.appliedIndex && !leader.isStalled(member.ReplicaID, progress.Match, followerStallTicks) &&
			leader.log.SumEntryBytes(progress.Match, leader.appliedIndex) <= maxCaughtUpLagBytes,
		NeedsSnapshot: progress.State == tracker.StateSnapshot,
	}
}

// getRetainedIndex returns the first index of a group's log that a follower will need after its snapshot or its current
// entries, or zero.
func (s *Store) getRetainedIndex(group *raftlog.Group) (retainedIndex uint64) {
	if index := s.getRewindIndex(group.GetID().RangeID); index != 0 {
		return index + 1
	}
	r := s.directory.byID[group.GetID().RangeID]
	if r == nil || r.log != group || !r.isLeader() && !r.isQuarantined {
		return 0
	}
	firstIndex, _ := group.FirstIndex()
	// A quarantined replica sends no snapshot, so an intact one that lags can catch up only from its log.
	if r.isQuarantined {
		return firstIndex
	}
	retain := func(index uint64) {
		if index >= firstIndex && (retainedIndex == 0 || index < retainedIndex) {
			retainedIndex = index
		}
	}
	for _, outgoing := range s.outgoingSnapshots {
		if outgoing.leader == r {
			retain(outgoing.offer.state.appliedIndex + 1)
		}
	}
	isSmallerThanSnapshot := s.log.GetSizeBytes() < min(r.sizeBytes, maxRetainedLogBytes)
	for _, member := range r.descriptor.Replicas {
		switch progress := r.getProgress(member.ReplicaID); {
		case member.ReplicaID == r.id:
		case isSmallerThanSnapshot && progress.Match == 0 && !member.IsLearner:
			// The follower has not answered since the election, which preceded progress.Next.
			retain(min(firstIndex, progress.Next))
		case isSmallerThanSnapshot || s.isNodeLive(member.NodeID) && !r.isStalled(member.ReplicaID, progress.Match, brokenLinkTicks):
			retain(progress.Match + 1)
		}
	}
	return retainedIndex
}

// LogProgress is a leader's view of the logs of a range.
type LogProgress struct {
	// LastIndex is the end of the leader's log, and so covers the commits of earlier leaders.
	LastIndex uint64
	// DurableIndexes has the end of the prefix of that log which each node has synced. It is nil unless this node leads the range.
	DurableIndexes map[kv.NodeID]uint64
}

// GetLogProgress calls done from the loop. Unlike RangeStatus, its result is current.
func (s *Store) GetLogProgress(rangeID kv.RangeID, done func(LogProgress)) {
	s.postTask(func() {
		var progress LogProgress
		if r := s.directory.byID[rangeID]; r != nil && r.isLeader() && !s.isHalted.Load() {
			progress = LogProgress{LastIndex: r.log.GetLastIndex(), DurableIndexes: map[kv.NodeID]uint64{}}
			for _, member := range r.descriptor.Replicas {
				progress.DurableIndexes[member.NodeID] = r.getProgress(member.ReplicaID).Match
			}
		}
		done(progress)
	})
}
