package replica

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	defaultMaxBacklogBytes = 256 << 20
	// minUnacknowledgedBytes is above the size of an append of ordinary rows, so that a slow follower does not delay those.
	minUnacknowledgedBytes = 2 << 20
)

// backlog bounds the memory of the large entries of all ranges. Raft's flow control is per range, and passes one entry of any size.
// A full backlog first slows the writers, and then drops appends, which Raft sends again. See journal/containment.md.
type backlog struct {
	appends []backlogAppend
	// unappliedBytes is the size of the appends that this node has not applied.
	unappliedBytes int
	// isFull also counts those that a follower has not acknowledged.
	isFull atomic.Bool
}

// backlogAppend is consecutive entries of size bytes, of which the last has this index and term.
type backlogAppend struct {
	replica     *replica
	index, term uint64
	size        int
}

func sumEntrySizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

// isLargeAppend excludes the sizes for which Raft's flow control suffices.
func (s *Store) isLargeAppend(size int) bool {
	return size >= min(64<<10, s.config.MaxBacklogBytes/128)
}

func (s *Store) addToBacklog(r *replica, entries []*raftpb.Entry) {
	if b, size := &s.backlog, sumEntrySizes(entries); s.isLargeAppend(size) {
		last := entries[len(entries)-1]
		b.appends = append(b.appends, backlogAppend{replica: r, index: last.GetIndex(), term: last.GetTerm(), size: size})
	}
}

func (s *Store) updateBacklog() {
	b, unacknowledgedBytes := &s.backlog, 0
	b.unappliedBytes = 0
	if len(b.appends) == 0 {
		return
	}
	b.appends = slices.DeleteFunc(b.appends, func(appended backlogAppend) bool {
		switch r := appended.replica; {
		case r.isDestroyed || !r.log.HasEntry(appended.index, appended.term):
			return true
		case r.leaderID == 0: // A range that has lost its majority must not hold up the others.
		case r.appliedIndex < appended.index:
			b.unappliedBytes += appended.size
		case appended.size >= minUnacknowledgedBytes && s.isSendingEntry(r, appended.index):
			unacknowledgedBytes += appended.size
		default:
			return true
		}
		return false
	})
	b.isFull.Store(b.unappliedBytes+unacknowledgedBytes >= s.config.MaxBacklogBytes)
}

// admitAppend reports whether the node has memory for the entries of message.
func (s *Store) admitAppend(message *raftpb.Message) bool {
	b, size := &s.backlog, sumEntrySizes(message.Entries)
	// An idle node's backlog is uncommitted, and may be waiting for this message.
	isBusy := s.logWriter.isWriting || s.applier.bulk.commit != nil || len(s.applier.queue) > 0
	if s.isLargeAppend(size) && isBusy && b.unappliedBytes >= 2*s.config.MaxBacklogBytes {
		return false
	}
	b.unappliedBytes += size
	return true
}

// isSendingEntry reports whether r leads a live follower that receives the log and has not acknowledged index.
func (s *Store) isSendingEntry(r *replica, index uint64) (isSending bool) {
	if r.isLeader() {
		r.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, follower tracker.Progress) {
			other, isPeer := s.peers.byID.Get(r.findNode(kv.ReplicaID(id)))
			isSending = isSending || isPeer && other.isLive && follower.State != tracker.StateSnapshot && follower.Match < index &&
				!r.isStalled(kv.ReplicaID(id), follower.Match, followerStallTicks)
		})
	}
	return isSending
}

// MeasureApplyBacklog passes done the size of a range's committed entries that this node has not applied. As the range's leader,
// it would serve nothing before it has. done must not block.
func (s *Store) MeasureApplyBacklog(rangeID kv.RangeID, done func(sizeBytes int)) {
	s.postTask(func() {
		sizeBytes := 0
		if r := s.directory.byID[rangeID]; r != nil && r.isInitialized() {
			sizeBytes = r.log.SumEntryBytes(r.appliedIndex, r.log.GetHardState().Commit)
		}
		done(sizeBytes)
	})
}
