package replica

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	maxOutgoingSnapshots                        = 2
	snapshotResendTicks, maxSnapshotResendTicks = 5, 20
	snapshotTimeoutTicks                        = 100
	// maxSnapshotWaitTicks bounds a receiver's work on one message, which for the last one includes the installation.
	maxSnapshotWaitTicks = 6000
	// snapshotRetryTicks is the delay after a failure, so that a refusing node is not asked on every tick.
	snapshotRetryTicks = 3
)

// The receiver's replies.
const (
	snapshotContinue uint8 = iota // With the number of the message that it expects, and perhaps a resumePoint.
	snapshotWait                  // It is still working on the last message.
	snapshotDone
	snapshotRefused
	snapshotUnknown   // It has no stream with that ID.
	snapshotNeedsKeys // It cannot install table files.
)

// snapshotTarget is a follower for which Raft has asked for a snapshot.
type snapshotTarget struct {
	leader     *replica
	term       uint64
	followerID kv.ReplicaID
	// startTick is the earliest start.
	startTick int
	// hasFailedExport means that the leader could not prepare table files, so it sends keys.
	hasFailedExport bool
}

type outgoingSnapshot struct {
	snapshotTarget
	nodeID kv.NodeID
	// offer describes source, and has the ID of stream and the receiver's last resumePoint.
	offer snapshotOffer
	// tables is nil for a stream of keys. Once they are linked, source is nil.
	source *pebble.Snapshot
	tables *tableSource
	stream *snapshotStream
	// patchCount is the store's when source was opened.
	patchCount int64
	// isAborted means that the snapshot ends after the running read.
	isReading, isAborted bool
	lastAnswerTick       int
	// waitStartTick is that of the first snapshotWait since another reply, or zero.
	waitStartTick int
}

func (o *outgoingSnapshot) countWaitTicks(tickCount int) int {
	return tickCount - cmp.Or(o.waitStartTick, tickCount)
}

func (o *outgoingSnapshot) countSavedTables() int {
	if o.offer.resumePoint == nil {
		return 0
	}
	return len(o.offer.resumePoint.TableNames)
}

// isNeeded reports whether Raft or a quarantine still waits for the snapshot. The right side of a split often catches up without it.
func (t snapshotTarget) isNeeded() bool {
	r := t.leader
	return !r.isDestroyed && r.isLeader() && !r.isQuarantined && r.term.Load() == t.term &&
		(r.getProgress(t.followerID).State == tracker.StateSnapshot || r.isAwaitingRepair(t.followerID))
}

func (s *Store) queueSnapshot(leader *replica, followerID kv.ReplicaID) {
	s.snapshotQueue = append(s.snapshotQueue, snapshotTarget{leader: leader, term: leader.term.Load(), followerID: followerID, startTick: s.tickCount + 1})
}

func (s *Store) tickOutgoingSnapshots() {
	for _, outgoing := range slices.Clone(s.outgoingSnapshots) {
		if s.tickCount%snapshotResendTicks == 0 {
			s.sendRecord(outgoing.nodeID, snapshotKeepAliveRecord, codec.AppendUint(nil, outgoing.offer.id))
		}
		silentTicks, stream := s.tickCount-outgoing.lastAnswerTick, outgoing.stream
		isInterrupted := !s.isNodeLive(outgoing.nodeID) || silentTicks > snapshotTimeoutTicks
		switch {
		case outgoing.isReading:
		case !outgoing.isNeeded(), outgoing.countWaitTicks(s.tickCount) > maxSnapshotWaitTicks,
			isInterrupted && (outgoing.offer.resumePoint == nil || silentTicks > snapshotResumeTicks):
			s.finishOutgoingSnapshot(outgoing, false)
		case s.tickCount-stream.timerStartTick >= stream.resendTicks:
			stream.sentCount, stream.windowSize, stream.resendTicks = 0, 1, min(2*stream.resendTicks, maxSnapshotResendTicks)
			s.advanceStream(outgoing)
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
		canStart := s.countCompetingSnapshots(target.leader) < maxOutgoingSnapshots && s.tickCount >= target.startTick && s.isNodeLive(nodeID)
		if canStart {
			s.startSnapshot(target, nodeID)
		}
		return canStart
	})
}

// countCompetingSnapshots omits the receivers that are down or stalled, whose snapshots use no bandwidth.
func (s *Store) countCompetingSnapshots(leader *replica) (count int) {
	for _, outgoing := range s.outgoingSnapshots {
		isStalled := outgoing.countWaitTicks(s.tickCount) > snapshotTimeoutTicks
		if s.isNodeLive(outgoing.nodeID) && !isStalled && outgoing.offer.isLarge() == (leader.sizeBytes >= minLargeSnapshotBytes) {
			count++
		}
	}
	return count
}

func (s *Store) startSnapshot(target snapshotTarget, nodeID kv.NodeID) {
	outgoing := &outgoingSnapshot{
		snapshotTarget: target, nodeID: nodeID, source: s.openEngineSnapshot(), lastAnswerTick: s.tickCount, patchCount: s.GetPatchCount(),
	}
	if !target.hasFailedExport {
		outgoing.tables = s.beginTableExport(target.leader)
	}
	outgoing.offer = snapshotOffer{
		leaderID: target.leader.id, followerID: target.followerID, term: target.term,
		historyFloor: s.config.Application.GetHistoryFloor(), state: target.leader.rangeState,
	}
	s.outgoingSnapshots = append(s.outgoingSnapshots, outgoing)
	s.startStream(outgoing)
}

func (s *Store) startStream(outgoing *outgoingSnapshot) {
	offer := &outgoing.offer
	offer.id, offer.hasTables = s.random.Uint64(), outgoing.tables != nil
	outgoing.stream = &snapshotStream{
		reader:   snapshotReader{streamID: offer.id, span: offer.state.descriptor.Span},
		messages: []snapshotMessage{{payload: offer.append(nil)}}, windowSize: 1, resendTicks: snapshotResendTicks,
	}
	reader, point := &outgoing.stream.reader, cmp.Or(offer.resumePoint, new(resumePoint))
	reader.resumeKey, reader.tables = point.NextKey, tableReader{tableSource: outgoing.tables, index: len(point.TableNames)}
	s.advanceStream(outgoing)
}

func (s *Store) handleSnapshotReply(payload *codec.Decoder) {
	id, reply, number := payload.ReadUint(), uint8(payload.ReadUint()), payload.ReadUint()
	index := slices.IndexFunc(s.outgoingSnapshots, func(outgoing *outgoingSnapshot) bool { return outgoing.offer.id == id })
	if index < 0 || payload.Err() != nil {
		return
	}
	outgoing := s.outgoingSnapshots[index]
	outgoing.lastAnswerTick = s.tickCount
	if reply != snapshotWait {
		outgoing.waitStartTick = 0
	}
	switch {
	case reply == snapshotContinue:
		// A late reply must not move the point back to tables that are released.
		if point := readResumePoint(payload); point != nil && len(point.TableNames) > outgoing.countSavedTables() {
			outgoing.offer.resumePoint = point
		}
		outgoing.stream.acknowledgeMessages(number, s.tickCount)
		s.advanceStream(outgoing)
	case reply == snapshotWait:
		outgoing.stream.resendTicks, outgoing.waitStartTick = snapshotResendTicks, cmp.Or(outgoing.waitStartTick, s.tickCount)
	case reply == snapshotUnknown && outgoing.offer.resumePoint != nil:
		s.startStream(outgoing)
	case reply == snapshotNeedsKeys && outgoing.source != nil && !outgoing.isReading:
		outgoing.tables = nil
		s.startStream(outgoing)
	default:
		s.finishOutgoingSnapshot(outgoing, reply == snapshotDone)
		s.startQueuedSnapshots()
	}
}

// readResumePoint returns nil if the rest of payload is empty or null.
func readResumePoint(payload *codec.Decoder) (point *resumePoint) {
	if encoded := payload.ReadRest(); len(encoded) == 0 || json.Unmarshal(encoded, &point) != nil {
		return nil
	}
	return point
}

func (s *Store) closeSource(outgoing *outgoingSnapshot) {
	if outgoing.source != nil {
		s.closeEngineSnapshot(outgoing.source)
		outgoing.source = nil
	}
}

func (s *Store) finishOutgoingSnapshot(outgoing *outgoingSnapshot, isDone bool) {
	if outgoing.isAborted = outgoing.isReading; outgoing.isAborted {
		return
	}
	s.outgoingSnapshots = slices.DeleteFunc(s.outgoingSnapshots, func(other *outgoingSnapshot) bool { return other == outgoing })
	s.closeSource(outgoing)
	if outgoing.tables != nil {
		s.removeSnapshotFiles(outgoing.tables.RemoveFiles)
	}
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
