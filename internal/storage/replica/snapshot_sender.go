package replica

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A snapshot is a sequence of numbered messages: an offer (number 0), then chunks of stored keys in order. A chunk with a
// large value takes several messages. The sender repeats each message, at a growing interval, until the receiver asks for the next,
// declines, or reports the installation.
const (
	maxOutgoingSnapshots                        = 2
	snapshotResendTicks, maxSnapshotResendTicks = 5, 20
	snapshotTimeoutTicks                        = 100
	// snapshotRetryTicks is the delay after a failure, so that a refusing node is not asked on every tick.
	snapshotRetryTicks = 3
)

// The receiver's replies.
const (
	snapshotContinue uint8 = iota // With the number of the message that it expects.
	snapshotWait                  // It is still working on the last message.
	snapshotDone
	snapshotRefused
)

// snapshotTarget is a follower for which Raft has asked for a snapshot.
type snapshotTarget struct {
	leader     *replica
	term       uint64
	followerID kv.ReplicaID
	// startTick is the earliest start.
	startTick int
}

type outgoingSnapshot struct {
	snapshotTarget
	id     uint64
	nodeID kv.NodeID
	// source is at this log index.
	index  uint64
	source *pebble.Snapshot
	// patchCount is the store's when source was opened.
	patchCount int64
	// remaining holds the stored keys that are still to be read, and unsent the rest of chunk. They belong to the background
	// task while isReading.
	remaining     []keys.Span
	chunk, unsent []byte
	isReading     bool

	// payload is the message in flight.
	number                       uint64
	payload                      []byte
	lastSentTick, lastAnswerTick int
	// resendTicks follows the time that a message takes on a slow link.
	resendTicks int
}

// isNeeded reports whether Raft or a quarantine still waits for the snapshot. The right side of a split often catches up without it.
func (t snapshotTarget) isNeeded() bool {
	r := t.leader
	return !r.isDestroyed && r.isLeader() && !r.isQuarantined && r.term.Load() == t.term &&
		(r.getProgress(t.followerID).State == tracker.StateSnapshot || r.isAwaitingRepair(t.followerID))
}

func (s *Store) queueSnapshot(leader *replica, followerID kv.ReplicaID) {
	s.snapshotQueue = append(s.snapshotQueue, snapshotTarget{leader, leader.term.Load(), followerID, s.tickCount + 1})
}

func (s *Store) tickOutgoingSnapshots() {
	for _, outgoing := range slices.Clone(s.outgoingSnapshots) {
		if s.tickCount%snapshotResendTicks == 0 {
			s.sendRecord(outgoing.nodeID, snapshotKeepAliveRecord, codec.AppendUint(nil, outgoing.id))
		}
		switch {
		case outgoing.isReading:
		case !outgoing.isNeeded() || !s.isNodeLive(outgoing.nodeID) ||
			s.tickCount-outgoing.lastAnswerTick > snapshotTimeoutTicks:
			s.finishOutgoingSnapshot(outgoing, false)
		case s.tickCount-outgoing.lastSentTick >= outgoing.resendTicks:
			outgoing.resendTicks = min(2*outgoing.resendTicks, maxSnapshotResendTicks)
			s.sendSnapshotMessage(outgoing)
		}
	}
	s.startQueuedSnapshots()
}

func (s *Store) startQueuedSnapshots() {
	s.snapshotQueue = slices.DeleteFunc(s.snapshotQueue, func(target snapshotTarget) bool {
		isRunning := slices.ContainsFunc(s.outgoingSnapshots, func(outgoing *outgoingSnapshot) bool {
			return outgoing.leader == target.leader && outgoing.term == target.term && outgoing.followerID == target.followerID
		})
		if isRunning || !target.isNeeded() {
			return true
		}
		nodeID := target.leader.findNode(target.followerID)
		canStart := len(s.outgoingSnapshots) < maxOutgoingSnapshots && s.tickCount >= target.startTick && s.isNodeLive(nodeID)
		if canStart {
			s.startSnapshot(target, nodeID)
		}
		return canStart
	})
}

func (s *Store) startSnapshot(target snapshotTarget, nodeID kv.NodeID) {
	outgoing := &outgoingSnapshot{
		snapshotTarget: target, id: s.random.Uint64(), nodeID: nodeID, source: s.openEngineSnapshot(),
		lastAnswerTick: s.tickCount, resendTicks: snapshotResendTicks, patchCount: s.GetPatchCount(),
	}
	outgoing.index = target.leader.appliedIndex
	offer := snapshotOffer{
		id: outgoing.id, leaderID: target.leader.id, followerID: target.followerID, term: target.term,
		historyFloor: s.config.Application.GetHistoryFloor(), state: target.leader.rangeState,
	}
	outgoing.payload = offer.append(nil)
	// The first read replaces this span of cluster keys with its stored spans.
	outgoing.remaining = []keys.Span{offer.state.descriptor.Span}
	s.outgoingSnapshots = append(s.outgoingSnapshots, outgoing)
	s.sendSnapshotMessage(outgoing)
}

func (s *Store) sendSnapshotMessage(outgoing *outgoingSnapshot) {
	kind := snapshotChunkRecord
	if outgoing.number == 0 {
		kind = snapshotOfferRecord
	}
	outgoing.lastSentTick = s.tickCount
	s.sendAlone(s.getPeer(outgoing.nodeID), batchMessage, BulkClass, kind, outgoing.payload)
}

func (s *Store) handleSnapshotReply(payload *codec.Decoder) {
	id, reply, number := payload.ReadUint(), uint8(payload.ReadUint()), payload.ReadUint()
	index := slices.IndexFunc(s.outgoingSnapshots, func(outgoing *outgoingSnapshot) bool { return outgoing.id == id })
	if index < 0 || payload.Err() != nil || s.outgoingSnapshots[index].isReading {
		return
	}
	outgoing := s.outgoingSnapshots[index]
	outgoing.lastAnswerTick = s.tickCount
	switch {
	case reply == snapshotDone || reply == snapshotRefused:
		s.finishOutgoingSnapshot(outgoing, reply == snapshotDone)
		s.startQueuedSnapshots()
	case reply == snapshotContinue && number == outgoing.number+1:
		outgoing.resendTicks = min(max(snapshotResendTicks, 2*(s.tickCount-outgoing.lastSentTick), outgoing.resendTicks/2), maxSnapshotResendTicks)
		s.sendNextChunk(outgoing)
	case reply == snapshotWait:
		outgoing.resendTicks = snapshotResendTicks
	}
}

func (s *Store) sendNextChunk(outgoing *outgoingSnapshot) {
	outgoing.isReading = true
	outgoing.number++
	delay := time.Duration(len(outgoing.payload)) * time.Second / time.Duration(s.config.SnapshotBytesPerSecond)
	s.config.Clock.AfterFunc(delay, func() {
		s.readInBackground(func() error { return outgoing.makePayload(s.config.SnapshotChunkBytes) }, func(isIntact bool) {
			outgoing.isReading, outgoing.lastAnswerTick = false, s.tickCount
			// A patch also changes what an open engine snapshot reads.
			if !isIntact || outgoing.patchCount != s.GetPatchCount() {
				s.finishOutgoingSnapshot(outgoing, false)
				return
			}
			s.sendSnapshotMessage(outgoing)
		})
	})
}

// makePayload runs in the background. A payload is the snapshot's ID, a number, whether the chunk continues, and a part of it.
func (o *outgoingSnapshot) makePayload(chunkBytes int) error {
	if len(o.unsent) == 0 {
		if err := o.readChunk(chunkBytes); err != nil {
			return err
		}
		o.unsent = o.chunk
	}
	length := min(len(o.unsent), 2*chunkBytes)
	o.payload = codec.AppendBool(codec.AppendUint(codec.AppendUint(o.payload[:0], o.id), o.number), length < len(o.unsent))
	o.payload, o.unsent = append(o.payload, o.unsent[:length]...), o.unsent[length:]
	return nil
}

// readChunk reads keys with values. The last chunk ends with an empty key.
func (o *outgoingSnapshot) readChunk(chunkBytes int) (err error) {
	if o.number == 1 {
		if o.remaining, err = listStoredSpans(o.source, keys.ReplicatedSpaces, o.remaining[0]); err != nil {
			return err
		}
	}
	o.chunk = o.chunk[:0]
	for ; len(o.remaining) > 0; o.remaining = o.remaining[1:] {
		isFull := false
		err := scanSpan(o.source, o.remaining[0], func(key, value []byte) bool {
			o.chunk = codec.AppendBytes(codec.AppendBytes(o.chunk, key), value)
			if isFull = len(o.chunk) >= chunkBytes; isFull {
				o.remaining[0].Start = keys.MakeSuccessor(key)
			}
			return !isFull
		})
		if err != nil || isFull {
			return err
		}
	}
	o.chunk = codec.AppendBytes(o.chunk, "")
	return nil
}

func (s *Store) finishOutgoingSnapshot(outgoing *outgoingSnapshot, isDone bool) {
	s.outgoingSnapshots = slices.DeleteFunc(s.outgoingSnapshots, func(other *outgoingSnapshot) bool { return other == outgoing })
	s.closeEngineSnapshot(outgoing.source)
	switch {
	case !outgoing.isNeeded():
	case isDone:
		delete(outgoing.leader.repairRequests, outgoing.followerID)
		outgoing.leader.rawNode.ReportSnapshot(uint64(outgoing.followerID), raft.SnapshotFinish)
	default:
		outgoing.startTick = s.tickCount + snapshotRetryTicks
		s.snapshotQueue = append(s.snapshotQueue, outgoing.snapshotTarget)
	}
}
