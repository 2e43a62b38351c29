package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// A replica applies a change of the members once it knows that it is committed. If only a demoted voter knows, the others still
// need its vote. It refuses that if its log is longer, and cannot campaign either. So it tells a candidate what is committed.

// sendCommitHint answers a pre-vote on a learner with a committed entry that the candidate's log may have.
func (s *Store) sendCommitHint(r *replica, to kv.NodeID, request *raftpb.Message) {
	if !r.isInitialized() {
		return
	}
	local, _ := r.descriptor.FindReplica(s.config.NodeID)
	index := min(r.log.GetHardState().Commit, request.GetIndex())
	if term, err := r.log.Term(index); err == nil && local.IsLearner {
		var payload []byte
		for _, field := range [...]uint64{uint64(r.rangeID), uint64(r.id), request.GetFrom(), index, term} {
			payload = codec.AppendUint(payload, field)
		}
		s.sendRecord(to, commitHintRecord, payload)
	}
}

func (s *Store) handleCommitHint(payload *codec.Decoder) {
	r, senderID, replicaID := s.directory.byID[kv.RangeID(payload.ReadUint())], kv.ReplicaID(payload.ReadUint()), kv.ReplicaID(payload.ReadUint())
	index, term := payload.ReadUint(), payload.ReadUint()
	if payload.Err() != nil || r == nil || r.id != replicaID || !r.isInitialized() {
		return
	}
	// Raft's own state decides, so its pending output must reach the log first.
	s.handleReady(r)
	status := r.rawNode.BasicStatus()
	if status.Lead != raft.None || index <= r.log.GetHardState().Commit || !r.log.HasEntry(index, term) {
		return
	}
	// Only a leader's message raises Raft's commit index.
	heartbeat := makeRaftMessage(raftpb.MsgHeartbeat, senderID, r.id, r.term.Load())
	heartbeat.Commit = &index
	s.stepRaft(r, heartbeat)
	s.stepRaftLocally(r, r.rawNode.ForgetLeader)
}
