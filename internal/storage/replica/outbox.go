package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	maxBatchBytes = 256 << 10
	// A batch of at least minBlockingBatchBytes is assumed to occupy its connection for one tick per slowLinkBytesPerTick.
	minBlockingBatchBytes = 1 << 20
	slowLinkBytesPerTick  = 128 << 10
)

type urgency uint8

const (
	nonQuorumUrgency       urgency = iota // An append that no commit waits for.
	appendUrgency                         // Any other append of commands.
	acknowledgementUrgency                // The answer to an append.
	controlUrgency                        // Everything else.
)

var messageTypesByUrgency = [...]byte{
	nonQuorumUrgency: appendBatchMessage, appendUrgency: appendBatchMessage,
	acknowledgementUrgency: acknowledgementBatchMessage, controlUrgency: batchMessage,
}

// outbox collects the records of LogClass for one peer.
type outbox struct {
	// records is empty, or starts with space for the header.
	records []byte
	// urgency is the highest among the records.
	urgency urgency
	// openedAt is the time of the first record.
	openedAt time.Duration
	held     []heldAppend
	// isListed means that peerTable.unsent holds the peer.
	isListed bool
	// blockedUntilTick is the latest at which the large batches that have been sent may still delay those behind them.
	blockedUntilTick int
}

// openOutbox returns an outbox that is ready for another record.
func (s *Store) openOutbox(nodeID kv.NodeID, recordUrgency urgency) *outbox {
	to := s.getPeer(nodeID)
	if len(to.records) >= maxBatchBytes {
		s.sendBatch(to)
	}
	if !to.isListed {
		to.isListed = true
		s.peers.unsent = append(s.peers.unsent, to)
	}
	if len(to.records) == 0 {
		to.records, to.openedAt = append(to.records, make([]byte, maxBatchHeaderLength)...), s.config.Clock.Now()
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
	if kind == raftRecord && s.bypassesLogClass(r, to, message) {
		batch := codec.AppendUint(append(s.appendBatchHeader([]byte{batchMessage}, s.getPeer(to)), kind), r.rangeID)
		s.config.Transport.Send(to, UrgentClass, appendRaftMessage(batch, message))
		return
	}
	recordUrgency := appendUrgency
	if message.GetType() == raftpb.MsgAppResp {
		recordUrgency = acknowledgementUrgency
	} else if len(message.Entries) == 0 || r.isChangePending || r.isTransferring {
		recordUrgency = controlUrgency
	} else if s.isNonQuorumFollower(r, message.GetTo()) {
		recordUrgency = nonQuorumUrgency
	}
	box := s.openOutbox(to, recordUrgency)
	box.records = appendRaftMessage(codec.AppendUint(append(box.records, kind), r.rangeID), message)
	if recordUrgency == nonQuorumUrgency {
		box.held = append(box.held, heldAppend{leader: r, lastIndex: message.GetIndex() + uint64(len(message.Entries)), heldAt: s.config.Clock.Now()})
	}
}

// bypassesLogClass reports whether message is a heartbeat or its response, which would depose a leader if it waited for a large
// batch. At other times, both share the connection of the appends, so that they detect its failure.
func (s *Store) bypassesLogClass(r *replica, to kv.NodeID, message *raftpb.Message) bool {
	messageType := message.GetType()
	if messageType != raftpb.MsgHeartbeat && messageType != raftpb.MsgHeartbeatResp || s.tickCount >= s.getPeer(to).blockedUntilTick || !s.isServing.Load() {
		return false
	}
	// Raft sends a probed follower its entries again after each response.
	return messageType == raftpb.MsgHeartbeatResp || r.isLeader() && r.getProgress(kv.ReplicaID(message.GetTo())).State != tracker.StateProbe
}

func (s *Store) sendBatches() {
	if len(s.peers.unsent) == 0 {
		return
	}
	now, waiting, earliestDeadline := s.config.Clock.Now(), s.peers.unsent[:0], time.Duration(math.MaxInt64)
	for _, to := range s.peers.unsent {
		deadline := now
		if to.urgency == nonQuorumUrgency {
			deadline = s.getDeadline(&to.outbox)
		}
		if to.isListed = deadline > now; to.isListed {
			waiting, earliestDeadline = append(waiting, to), min(earliestDeadline, deadline)
		} else {
			s.sendBatch(to)
		}
	}
	s.peers.unsent = waiting
	if len(waiting) > 0 {
		s.runLoopAt(earliestDeadline, now)
	}
}

func (s *Store) sendBatch(to *peer) {
	var headerArray [maxBatchHeaderLength]byte
	header := s.appendBatchHeader(append(headerArray[:0], messageTypesByUrgency[to.urgency]), to)
	batch := to.records[maxBatchHeaderLength-len(header):]
	copy(batch, header)
	if s.isServing.Load() {
		s.config.Transport.Send(to.nodeID, LogClass, batch)
	}
	if len(batch) >= minBlockingBatchBytes {
		to.blockedUntilTick = min(max(to.blockedUntilTick, s.tickCount)+len(batch)/slowLinkBytesPerTick, s.tickCount+commitStallTicks)
	}
	clear(to.held)
	to.records, to.urgency, to.held = to.records[:0], nonQuorumUrgency, to.held[:0]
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
