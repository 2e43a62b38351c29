package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const maxIncomingSnapshots = 4

type snapshotOffer struct {
	id                   uint64
	leaderID, followerID kv.ReplicaID
	term, historyFloor   uint64
	state                rangeState
	// hasTables means that the chunks hold table files, not keys.
	hasTables   bool
	resumePoint *resumePoint
}

func (o *snapshotOffer) append(buffer []byte) []byte {
	for _, field := range [...]uint64{o.id, uint64(o.leaderID), uint64(o.followerID), o.term, o.historyFloor} {
		buffer = codec.AppendUint(buffer, field)
	}
	point, _ := json.Marshal(o.resumePoint)
	return append(codec.AppendBool(o.state.appendState(buffer), o.hasTables), point...)
}

func readSnapshotOffer(decoder *codec.Decoder) snapshotOffer {
	return snapshotOffer{
		id: decoder.ReadUint(), leaderID: kv.ReplicaID(decoder.ReadUint()), followerID: kv.ReplicaID(decoder.ReadUint()),
		term: decoder.ReadUint(), historyFloor: decoder.ReadUint(),
		state: rangeState{readStructure(decoder), readProgress(decoder)}, hasTables: decoder.ReadBool(), resumePoint: readResumePoint(decoder),
	}
}

type incomingSnapshot struct {
	snapshotOffer
	nodeID kv.NodeID
	// data belongs to the background task while isWriting.
	data snapshotData
	// plan is set during the installation. Its replicas are then absent from the directory, as if they had crashed.
	plan *installPlan
	// pendingMessages holds the payloads that wait for earlier ones, by number.
	pendingMessages        map[uint64][]byte
	isWriting, isResumable bool
	nextNumber             uint64
	lastHeardTick          int
	// isRepair means that the snapshot replaces a quarantined replica, and isComplete that its last chunk is written.
	isRepair, isComplete bool
}

// installPlan is what installing a snapshot replaces.
type installPlan struct {
	replica *replica
	// absorbed is the frozen right neighbor whose merge the snapshot includes, or nil.
	absorbed *replica
	// clearedSpan covers the snapshot, and the old data of both replicas.
	clearedSpan keys.Span
}

func (s *Store) findIncomingSnapshot(id uint64) *incomingSnapshot {
	for _, incoming := range s.incomingSnapshots {
		if incoming.id == id {
			return incoming
		}
	}
	return nil
}

func (s *Store) sendSnapshotReply(to kv.NodeID, id uint64, reply uint8, number uint64, encodedPoint ...byte) {
	s.sendRecord(to, snapshotReplyRecord, append(codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, id), reply), number), encodedPoint...))
}

func (s *Store) handleSnapshotOffer(from kv.NodeID, payload *codec.Decoder) {
	offer := readSnapshotOffer(payload)
	if payload.Err() != nil {
		return
	}
	if incoming := s.findIncomingSnapshot(offer.id); incoming != nil {
		s.sendSnapshotReply(from, offer.id, snapshotContinue, 1)
		return
	}
	plan, reply := s.planInstallation(from, &offer)
	if reply == snapshotContinue && !s.acceptSnapshot(from, &offer, plan) {
		reply = snapshotRefused
	}
	s.sendSnapshotReply(from, offer.id, reply, 1)
}

func (s *Store) acceptSnapshot(from kv.NodeID, offer *snapshotOffer, plan installPlan) bool {
	competing := slices.DeleteFunc(slices.Clone(s.incomingSnapshots), func(other *incomingSnapshot) bool { return other.isLarge() != offer.isLarge() })
	if offer.resumePoint == nil && len(competing) >= maxIncomingSnapshots || s.isTransferDelayed(offer.state.descriptor.RangeID) {
		return false
	}
	files := s.openSnapshotFiles(offer, plan.clearedSpan)
	if files != nil {
		s.incomingSnapshots = append(s.incomingSnapshots, &incomingSnapshot{
			snapshotOffer: *offer, nodeID: from, nextNumber: 1, lastHeardTick: s.tickCount, isRepair: plan.replica.isQuarantined,
			data: snapshotData{snapshotFiles: files}, pendingMessages: map[uint64][]byte{}, isResumable: offer.resumePoint != nil,
		})
	}
	return files != nil
}

// planInstallation decides whether the snapshot is needed, and whether it can be installed without overlapping another
// replica. It runs for the offer, and again just before the installation.
func (s *Store) planInstallation(from kv.NodeID, offer *snapshotOffer) (installPlan, uint8) {
	state := &offer.state
	r := s.getOrCreateReplica(state.descriptor.RangeID, offer.followerID)
	if r == nil {
		return installPlan{}, snapshotRefused
	}
	// Like any message of a leader, the offer makes the replica its follower.
	r.recordSender(offer.leaderID, from)
	s.stepRaft(r, makeRaftMessage(raftpb.MsgHeartbeat, offer.leaderID, r.id, offer.term))
	s.handleReady(r)
	if r.term.Load() != offer.term {
		return installPlan{}, snapshotRefused
	}
	if r.isQuarantined && !r.canRewindTo(state) {
		return installPlan{}, snapshotRefused
	}
	if !r.isQuarantined && (state.appliedIndex <= r.appliedIndex || r.log.HasEntry(state.appliedIndex, state.appliedTerm)) {
		s.acknowledgeState(r, offer.leaderID, offer.term, state.appliedIndex, state.appliedTerm)
		return installPlan{}, snapshotDone
	}
	if offer.hasTables && r.isInitialized() {
		return installPlan{}, snapshotNeedsKeys
	}
	// A merge that this node has confirmed needs the frozen replica at any moment.
	if s.mayBeAbsorbed(r) {
		return installPlan{}, snapshotRefused
	}
	s.removeObsoleteReplicas(state.descriptor, true)
	s.removeRetainedReplicas(state.descriptor)
	plan := installPlan{replica: r, clearedSpan: state.descriptor.Span}
	for _, other := range append(s.directory.listOverlapping(state.descriptor.Span), r) {
		if other != r && (s.findAbsorber(other) != r || !isMergedAway(other, state.descriptor)) {
			// Once active, it either catches up with its split or learns that it was removed.
			s.activateReplica(other)
			return installPlan{}, snapshotRefused
		}
		if other != r {
			plan.absorbed = other
		}
		if other.isInitialized() && bytes.Compare(other.descriptor.Span.End, plan.clearedSpan.End) > 0 {
			plan.clearedSpan.End = other.descriptor.Span.End
		}
	}
	if slices.ContainsFunc(s.incomingSnapshots, func(other *incomingSnapshot) bool {
		return other.plan != nil && other.plan.clearedSpan.Overlaps(plan.clearedSpan)
	}) {
		return installPlan{}, snapshotRefused
	}
	return plan, snapshotContinue
}

// isInstalling reports whether an installation in progress replaces or absorbs this node's replica of a range.
func (s *Store) isInstalling(rangeID kv.RangeID) bool {
	return slices.ContainsFunc(s.incomingSnapshots, func(incoming *incomingSnapshot) bool {
		plan := incoming.plan
		return plan != nil && (plan.replica.rangeID == rangeID || plan.absorbed != nil && plan.absorbed.rangeID == rangeID)
	})
}

func (s *Store) handleSnapshotChunk(from kv.NodeID, payload *codec.Decoder) {
	id, number := payload.ReadUint(), payload.ReadUint()
	incoming := s.findIncomingSnapshot(id)
	if incoming == nil {
		s.sendSnapshotReply(from, id, snapshotUnknown, 0)
		return
	}
	incoming.lastHeardTick = s.tickCount
	switch {
	case number < incoming.nextNumber:
		s.sendSnapshotReply(from, id, snapshotContinue, incoming.nextNumber)
	case number == incoming.nextNumber && incoming.isWriting:
		s.sendSnapshotReply(from, id, snapshotWait, 0)
	case number < incoming.nextNumber+maxSnapshotWindow:
		incoming.pendingMessages[number] = payload.ReadRest()
		s.writeNextMessage(incoming)
	}
}

func (s *Store) writeNextMessage(incoming *incomingSnapshot) {
	message, exists := incoming.pendingMessages[incoming.nextNumber]
	if !exists || incoming.isWriting {
		return
	}
	delete(incoming.pendingMessages, incoming.nextNumber)
	incoming.isWriting = true
	var result messageResult
	s.paceSnapshots(&s.snapshots.nextWriteTime, func() {
		s.runInBackground(func() error {
			result = s.writeSnapshotMessage(incoming, message)
			return nil
		}, func() {
			switch {
			case result.hasFailed:
				s.finishIncomingSnapshot(incoming, snapshotRefused)
			case result.isLast:
				s.startInstallation(incoming)
			default:
				incoming.isWriting, incoming.isResumable = false, incoming.isResumable || result.encodedPoint != nil
				incoming.nextNumber++
				s.sendSnapshotReply(incoming.nodeID, incoming.id, snapshotContinue, incoming.nextNumber, result.encodedPoint...)
				s.writeNextMessage(incoming)
			}
		})
	})
}

// startInstallation writes a complete snapshot in the background, so that no other range waits for the disk.
func (s *Store) startInstallation(incoming *incomingSnapshot) {
	plan, reply := s.planInstallation(incoming.nodeID, &incoming.snapshotOffer)
	incoming.isComplete, incoming.isRepair = true, reply == snapshotContinue && plan.replica.isQuarantined
	// A running compaction of the log truncates it up to an index that may be above the snapshot's.
	if incoming.isRepair && s.logWriter.isCompacting || s.damage.isPatchDue || s.damage.isPatching {
		s.config.Clock.AfterFunc(tickInterval, func() { s.postUnlessHalted(func() { s.startInstallation(incoming) }) })
		return
	}
	if reply == snapshotContinue && !bytes.Equal(plan.clearedSpan.End, incoming.data.ClearedSpan.End) {
		reply = snapshotRefused
	}
	if reply != snapshotContinue {
		s.finishIncomingSnapshot(incoming, reply)
		return
	}
	incoming.plan = &plan
	s.config.Application.RaiseHistoryFloor(incoming.historyFloor)
	s.suspendReplica(plan.replica)
	writes := listStateWrites(&incoming.state)
	if isQuarantined, err := s.readQuarantine(plan.replica.rangeID); s.checkError(err) && isQuarantined {
		writes = append(writes, makeQuarantineDeletion(plan.replica.rangeID))
	}
	if plan.absorbed != nil {
		s.suspendReplica(plan.absorbed)
		writes = append(writes, listTombstoneWrites(plan.absorbed.rangeID, mergedTombstone)...)
	}
	// A snapshot from after a split also deletes the keys of the right sides.
	s.commitBatch()
	checkpoint := s.planCheckpoint(plan.replica, incoming.state.descriptor.Span.End)
	isStaged := true
	s.readInBackground(func() error {
		if err := s.createCheckpoint(checkpoint); err != nil {
			return err
		} else if err := incoming.data.install(s.lifetime, &incoming.snapshotOffer, writes); errors.Is(err, errStaging) {
			isStaged = false
			s.recordTransferFailure(incoming, err)
		} else if err != nil {
			return fmt.Errorf("install a snapshot of range %d: %w", plan.replica.rangeID, err)
		}
		return nil
	}, func(isIntact bool) {
		if isIntact && isStaged {
			s.finishInstallation(incoming)
		} else {
			s.abortInstallation(incoming)
		}
	})
}

// abortInstallation restarts the suspended replicas after an installation has failed, and written nothing to the engine.
func (s *Store) abortInstallation(incoming *incomingSnapshot) {
	for _, suspended := range []*replica{incoming.plan.replica, incoming.plan.absorbed} {
		if suspended == nil || !suspended.isInitialized() {
			continue
		}
		_, err := s.initializeReplica(suspended.id, suspended.rangeState)
		s.checkError(err)
	}
	s.finishIncomingSnapshot(incoming, snapshotRefused)
}

// finishInstallation resets the replica's log, which is safe only once the engine's new state is durable.
func (s *Store) finishInstallation(incoming *incomingSnapshot) {
	plan, state := incoming.plan, incoming.state
	if plan.absorbed != nil {
		plan.absorbed.log.Drop()
	}
	r, err := s.initializeReplica(incoming.followerID, state)
	if !s.checkError(err) {
		return
	}
	r.recordSender(incoming.leaderID, incoming.nodeID)
	s.config.Application.ObserveState(r.applicationState)
	s.acknowledgeState(r, incoming.leaderID, incoming.term, state.appliedIndex, state.appliedTerm)
	s.config.Logger.Info("installed a snapshot", "range_id", r.rangeID, "index", r.appliedIndex, "size_bytes", r.sizeBytes)
	if s.config.OnSnapshot != nil {
		s.config.OnSnapshot(r.sizeBytes)
	}
	s.finishIncomingSnapshot(incoming, snapshotDone)
}

func (s *Store) finishIncomingSnapshot(incoming *incomingSnapshot, reply uint8) {
	s.discardIncomingSnapshot(incoming, incoming.data.discard)
	s.sendSnapshotReply(incoming.nodeID, incoming.id, reply, 0)
}

func (s *Store) discardIncomingSnapshot(incoming *incomingSnapshot, removeFiles func()) {
	// Removing a file may wait for the disk.
	s.runInBackground(func() error {
		removeFiles()
		return nil
	}, func() {})
	s.incomingSnapshots = slices.DeleteFunc(s.incomingSnapshots, func(other *incomingSnapshot) bool { return other == incoming })
}

func (s *Store) tickIncomingSnapshots() {
	for _, incoming := range slices.Clone(s.incomingSnapshots) {
		isAbandoned := s.tickCount-incoming.lastHeardTick > 4*snapshotResendTicks
		if isAbandoned && !incoming.isWriting {
			s.suspendIncomingSnapshot(incoming)
		}
	}
	s.expireInterruptedSnapshots()
}
