package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	maxBatchBytes = 256 << 10
	// spareAppendInterval is the least time between two batches to a peer that hold only appends that no commit waits
	// for. It saves that peer most of its syncs, and it bounds the delay of a commit when a needed follower is slow.
	spareAppendInterval = 2 * time.Millisecond
)

type urgency uint8

const (
	spareUrgency   urgency = iota // An append that no commit waits for.
	appendUrgency                 // Any other append of commands.
	controlUrgency                // Everything else.
)

// outbox collects the records of LogClass for one peer.
type outbox struct {
	// records is empty, or starts with space for the header.
	records []byte
	// urgency is the highest among the records.
	urgency      urgency
	lastSendTime time.Duration
	// isListed means that peerTable.unsent holds the peer.
	isListed bool
}

// openOutbox returns an outbox that is ready for another record.
func (s *Store) openOutbox(nodeID kv.NodeID, recordUrgency urgency) *outbox {
	to := s.getPeer(nodeID)
	if len(to.records) >= maxBatchBytes {
		s.sendBatch(to, s.config.Clock.Now())
	}
	if !to.isListed {
		to.isListed = true
		s.peers.unsent = append(s.peers.unsent, to)
	}
	if len(to.records) == 0 {
		to.records = append(to.records, make([]byte, maxBatchHeaderLength)...)
	}
	to.urgency = max(to.urgency, recordUrgency)
	return &to.outbox
}

// sendRecord adds a record with a length prefix to a peer's next batch.
func (s *Store) sendRecord(to kv.NodeID, kind byte, payload []byte) {
	box := s.openOutbox(to, controlUrgency)
	box.records = codec.AppendBytes(append(box.records, kind), payload)
}

func (s *Store) sendRaftMessage(r *replica, kind byte, message *raftpb.Message) {
	to := r.findNode(kv.ReplicaID(message.GetTo()))
	if to == 0 || to == s.config.NodeID {
		return
	}
	recordUrgency := appendUrgency
	if len(message.Entries) == 0 || r.isChangePending || r.isTransferring {
		recordUrgency = controlUrgency
	} else if s.isSpareFollower(r, message.GetTo()) {
		recordUrgency = spareUrgency
	}
	box := s.openOutbox(to, recordUrgency)
	box.records = appendRaftMessage(codec.AppendUint(append(box.records, kind), r.rangeID), message)
}

// isSpareFollower reports whether the leader and the followers that are ahead of this one form a majority. A follower
// that slows down is overtaken, and so becomes the spare one.
func (s *Store) isSpareFollower(leader *replica, followerID uint64) bool {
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

// rankNode orders the peers for all ranges alike, so that their messages share batches. The order is random and differs
// between nodes, so that they do not all prefer the same peer. Any goroutine may call it.
func (s *Store) rankNode(nodeID kv.NodeID) uint64 {
	return (uint64(nodeID) ^ s.bootID>>32) * (s.bootID | 1)
}

func (s *Store) sendBatches() {
	if len(s.peers.unsent) == 0 {
		return
	}
	now, waiting := s.config.Clock.Now(), s.peers.unsent[:0]
	for _, to := range s.peers.unsent {
		if to.isListed = to.urgency == spareUrgency && now-to.lastSendTime < spareAppendInterval; to.isListed {
			waiting = append(waiting, to)
		} else {
			s.sendBatch(to, now)
		}
	}
	s.peers.unsent = waiting
	if len(waiting) > 0 && !s.peers.isTimerArmed {
		s.peers.isTimerArmed = true
		s.config.Clock.AfterFunc(waiting[0].lastSendTime+spareAppendInterval-now, func() {
			s.post(func() { s.peers.isTimerArmed = false })
		})
	}
}

func (s *Store) sendBatch(to *peer, now time.Duration) {
	var headerArray [maxBatchHeaderLength]byte
	header := s.appendBatchHeader(append(headerArray[:0], batchMessage), to)
	if to.urgency < controlUrgency {
		header[0] = appendBatchMessage
	}
	batch := to.records[maxBatchHeaderLength-len(header):]
	copy(batch, header)
	if s.isServing.Load() {
		s.config.Transport.Send(to.nodeID, LogClass, batch)
	}
	to.records, to.urgency, to.lastSendTime = to.records[:0], spareUrgency, now
	if cap(to.records) > 2*maxBatchBytes {
		to.records = nil
	}
}

// sendAlone sends a batch of one record at once.
func (s *Store) sendAlone(to *peer, messageType byte, class MessageClass, kind byte, payload []byte) {
	if !s.isHalted.Load() {
		header := s.appendBatchHeader([]byte{messageType}, to)
		s.config.Transport.Send(to.nodeID, class, codec.AppendBytes(append(header, kind), payload))
	}
}
