package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/kv"
)

// catchUpPacer bounds the entries that leaders read from the log in one tick. Every response of a lagging follower makes Raft
// read its next entries, and a node that resumes answers for all of its ranges at once.
type catchUpPacer struct {
	// allowedReadBytes is the value of raftlog.Log.GetReadBytes beyond which responses wait.
	allowedReadBytes int
	// delayed keeps its order, so that no range starves.
	delayed []delayedResponse
}

type delayedResponse struct {
	from    kv.NodeID
	rangeID kv.RangeID
	message *raftpb.Message
}

// delayResponse reports whether message has been kept for a later tick, where it replaces an earlier one of its kind.
func (s *Store) delayResponse(from kv.NodeID, r *replica, message *raftpb.Message) bool {
	pacer, messageType := &s.catchUp, message.GetType()
	if s.log.GetReadBytes() <= pacer.allowedReadBytes || !r.isLeader() || messageType != raftpb.MsgAppResp && messageType != raftpb.MsgHeartbeatResp {
		return false
	}
	follower := r.getProgress(kv.ReplicaID(message.GetFrom()))
	nextIndex := max(follower.Next, message.GetIndex()+1)
	if message.GetReject() {
		nextIndex = max(follower.Match, message.GetRejectHint()) + 1
	}
	if !s.isLargeAppend(r.log.GetUncachedSize(nextIndex)) {
		return false
	}
	index := slices.IndexFunc(pacer.delayed, func(other delayedResponse) bool {
		return other.from == from && other.rangeID == r.rangeID && other.message.GetType() == messageType
	})
	if index < 0 {
		pacer.delayed = append(pacer.delayed, delayedResponse{from, r.rangeID, message})
	} else {
		pacer.delayed[index].message = message
	}
	return true
}

func (s *Store) tickCatchUp() {
	delayed := s.catchUp.delayed
	s.catchUp = catchUpPacer{allowedReadBytes: s.log.GetReadBytes() + s.config.MaxBacklogBytes/2}
	for _, response := range delayed {
		if s.isServing.Load() {
			s.handleRaftMessage(response.from, response.rangeID, response.message, false)
		}
	}
}
