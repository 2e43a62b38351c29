package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/kv"
)

// A follower that no commit waits for is a non-quorum follower. Its appends are held back, which saves it most of its syncs.
const (
	// An append is held until the other followers have committed it, but no longer than they usually take, within these
	// bounds. That is the delay of a commit when one of them is slow.
	minCommitTimeout, maxCommitTimeout = 2 * time.Millisecond, 50 * time.Millisecond
	// maxNonQuorumDelay bounds how long a committed append is held.
	maxNonQuorumDelay = 20 * time.Millisecond
)

// heldAppend is an append to a non-quorum follower that may not be committed yet.
type heldAppend struct {
	leader    *replica
	lastIndex uint64
	heldAt    time.Duration
}

// getDeadline returns the time at which an outbox with only non-quorum appends is due.
func (s *Store) getDeadline(o *outbox) time.Duration {
	o.held = slices.DeleteFunc(o.held, func(held heldAppend) bool { return held.leader.log.GetHardState().Commit >= held.lastIndex })
	timeout := s.peers.commitDelay.GetTimeout(minCommitTimeout, maxCommitTimeout)
	deadline := o.openedAt + max(maxNonQuorumDelay, timeout)
	if len(o.held) > 0 {
		return min(o.held[0].heldAt+timeout, deadline)
	}
	return deadline
}

// commitSample is the one entry of a leader whose commit is being timed.
type commitSample struct {
	index     uint64
	startTime time.Duration
}

// timeCommit runs for each Ready of a leader that proposes or commits entries.
func (s *Store) timeCommit(r *replica, hasNewEntries bool) {
	sample := &r.commitSample
	if sample.index != 0 && r.log.GetHardState().Commit >= sample.index {
		s.peers.commitDelay.AddSample(min(s.config.Clock.Now()-sample.startTime, maxCommitTimeout))
		sample.index = 0
	}
	if sample.index == 0 && hasNewEntries {
		*sample = commitSample{index: r.log.GetLastIndex(), startTime: s.config.Clock.Now()}
	}
}

// runLoopAt makes the loop run at deadline. It postpones an earlier timer, because that costs less than a wake-up.
func (s *Store) runLoopAt(deadline, now time.Duration) {
	peers := &s.peers
	if peers.timer != nil && peers.timerDeadline > now && peers.timerDeadline == deadline {
		return
	} else if peers.timer != nil {
		peers.timer.Stop()
	}
	peers.timerDeadline = deadline
	peers.timer = s.config.Clock.AfterFunc(deadline-now, func() {
		s.inbox.mutex.Lock()
		s.runLoopInlineAndUnlock()
	})
}

// isNonQuorumFollower reports whether the leader and the followers that are ahead of this one form a majority. A follower
// that slows down is overtaken, and so becomes the non-quorum one.
func (s *Store) isNonQuorumFollower(leader *replica, followerID uint64) bool {
	follower, followerRank := leader.getProgress(kv.ReplicaID(followerID)), s.rankNode(leader.findNode(kv.ReplicaID(followerID)))
	margin := 0
	leader.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, other tracker.Progress) {
		isAhead := other.State == tracker.StateReplicate && (other.Match > follower.Match ||
			other.Match == follower.Match && s.rankNode(leader.findNode(kv.ReplicaID(id))) < followerRank)
		switch {
		case other.IsLearner:
		case id == uint64(leader.id) || isAhead:
			margin++
		default:
			margin--
		}
	})
	return margin > 0
}
