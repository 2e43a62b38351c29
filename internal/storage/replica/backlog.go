package replica

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/kv"
)

// minBacklogEntryBytes is above the size of an entry of ordinary rows.
const minBacklogEntryBytes = 2 << 20

// backlog counts the large entries of all ranges that this node has not applied, or that a follower has not acknowledged.
// Raft's flow control is per range and passes one entry of any size, so it does not bound their memory.
type backlog struct {
	entries []backlogEntry
	isFull  atomic.Bool
}

type backlogEntry struct {
	replica     *replica
	index, term uint64
	size        int
}

func (b *backlog) addEntries(r *replica, entries []*raftpb.Entry) {
	for _, entry := range entries {
		if size := len(entry.GetData()); size >= minBacklogEntryBytes {
			b.entries = append(b.entries, backlogEntry{replica: r, index: entry.GetIndex(), term: entry.GetTerm(), size: size})
		}
	}
}

func (s *Store) updateBacklog() {
	b, size := &s.backlog, 0
	if len(b.entries) == 0 {
		return
	}
	b.entries = slices.DeleteFunc(b.entries, func(entry backlogEntry) bool {
		r := entry.replica
		return r.isDestroyed || !r.log.HasEntry(entry.index, entry.term) || r.appliedIndex >= entry.index && !s.isSendingEntry(r, entry.index)
	})
	for _, entry := range b.entries {
		// A range that has lost its majority must not hold up the writes of the others.
		if entry.replica.leaderID != 0 {
			size += entry.size
		}
	}
	b.isFull.Store(s.config.MaxBacklogBytes > 0 && size >= s.config.MaxBacklogBytes)
}

// isSendingEntry reports whether r leads a live follower that receives the log and has not acknowledged index.
func (s *Store) isSendingEntry(r *replica, index uint64) (isSending bool) {
	if r.isLeader() {
		r.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, follower tracker.Progress) {
			other, isPeer := s.peers.byID.Get(r.findNode(kv.ReplicaID(id)))
			isSending = isSending || isPeer && other.isLive && follower.State != tracker.StateSnapshot && follower.Match < index
		})
	}
	return isSending
}
