package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// A quarantined replica has an intact log and rangeState, but arbitrary keys. It votes, appends and applies as before, so
// every quorum stays. It has no leadership, sends no snapshot and reports no checksum, but it supplies its valid
// keys to the repair of a peer. Splits and merges pass the quarantine on, and only the installation of a snapshot ends it.
// See journal/scrubbing.md.

const (
	// A quarantined replica repeats its request for a snapshot, which the leader forgets after repairRequestExpiryTicks.
	repairRequestIntervalTicks = 3
	repairRequestExpiryTicks   = 20
)

// repairRequest is the leader's record of a quarantined follower.
type repairRequest struct{ receivedTick int }

func makeQuarantineDeletion(rangeID kv.RangeID) localWrite {
	return localWrite{key: appendLocalKey(nil, quarantineKind, rangeID)}
}

// makeQuarantineWrite records the part of arbitrarySpans that is within descriptor, which may be empty.
func makeQuarantineWrite(descriptor *kv.RangeDescriptor, arbitrarySpans []keys.Span) localWrite {
	encoded, _ := json.Marshal(quarantineRecord{Spans: clipSpans(arbitrarySpans, descriptor.Span)})
	return localWrite{key: appendLocalKey(nil, quarantineKind, descriptor.RangeID), value: encoded}
}

func (s *Store) readQuarantine(rangeID kv.RangeID) (isQuarantined bool, err error) {
	value, err := s.config.Engine.Get(appendLocalKey(nil, quarantineKind, rangeID))
	return value != nil, err
}

// quarantineReplica adds the quarantine to the applier's batch. arbitrarySpans replace the recorded ones. No bulk write may be in progress.
func (s *Store) quarantineReplica(r *replica, arbitrarySpans []keys.Span) error {
	if !r.isQuarantined {
		s.config.Logger.Error("quarantining a corrupt replica until a snapshot replaces it", "range_id", r.rangeID)
	}
	r.isQuarantined = true
	s.abandonLeadership(r)
	s.publishStatus(r)
	return addWrites(s.applier.batch, []localWrite{makeQuarantineWrite(r.descriptor, arbitrarySpans)})
}

// abandonLeadership ends r's leadership and operation, if any. Unless r is quarantined, it starts another once it has settled.
func (s *Store) abandonLeadership(r *replica) {
	if r.leadership != nil {
		r.abandonedEntryCount += len(r.leadership.entrySizes)
		s.stopLeadership(r)
	}
	if operation := r.operation; operation != nil {
		r.operation, r.isTransferring = nil, false
		operation.done(ErrNotLeader)
	}
	s.activateReplica(r)
}

// quarantineIfCorrupt takes the error of a read that an entry needs. The log must advance even if that read cannot succeed.
func (s *Store) quarantineIfCorrupt(r *replica, readError error) error {
	if readError != nil && r.isQuarantined || pebble.IsCorruptionError(readError) {
		return s.quarantineReplica(r, []keys.Span{r.descriptor.Span})
	}
	return readError
}

// quarantineSplitDatabase precedes Application.SplitData, which derives keys of the database around key from those below key.
func (s *Store) quarantineSplitDatabase(r *replica, key []byte) error {
	if !r.isQuarantined || !keys.IsInsideDatabase(key) {
		return nil
	}
	spans, err := s.listArbitrarySpans(r)
	database := keys.MakePrefixSpan(keys.GetDatabasePrefix(key))
	if err != nil || !slices.ContainsFunc(spans, keys.Span{Start: database.Start, End: key}.Overlaps) {
		return err
	}
	return s.quarantineReplica(r, append(spans, database))
}

// quarantineRecord is the value of quarantineKind.
type quarantineRecord struct {
	// Spans cover the arbitrary cluster keys. If it is absent, all keys are arbitrary.
	Spans []keys.Span `json:"spans"`
}

// listArbitrarySpans returns spans that cover the keys of r that are arbitrary since a patch, a split or a merge. It ignores the applier's batch.
func (s *Store) listArbitrarySpans(r *replica) ([]keys.Span, error) {
	var record quarantineRecord
	encoded, err := s.config.Engine.Get(appendLocalKey(nil, quarantineKind, r.rangeID))
	if encoded != nil {
		err = json.Unmarshal(encoded, &record)
	}
	if r.isQuarantined && record.Spans == nil {
		return []keys.Span{r.descriptor.Span}, err
	}
	return clipSpans(record.Spans, r.descriptor.Span), err
}

// clipSpans returns the keys of spans that are within bounds, as disjoint spans. The result is never nil.
func clipSpans(spans []keys.Span, bounds keys.Span) []keys.Span {
	return append([]keys.Span{}, bounds.Subtract(bounds.Subtract(spans))...)
}

// hasArbitraryKeys reports whether r must not supply its part of storedSpans.
func (s *Store) hasArbitraryKeys(r *replica, storedSpans []keys.Span) bool {
	arbitrarySpans, err := s.listArbitrarySpans(r)
	return !s.checkError(err) || slices.ContainsFunc(storedSpans, func(stored keys.Span) bool {
		requested := engine.GetClusterSpan(stored).Intersect(r.descriptor.Span)
		return !requested.IsEmpty() && slices.ContainsFunc(arbitrarySpans, requested.Overlaps)
	})
}

// listCorruptSpans returns the keys of r that are unreadable or arbitrary.
func (s *Store) listCorruptSpans(r *replica) ([]keys.Span, error) {
	spans, err := s.listArbitrarySpans(r)
	if damagedSpans := s.damagedSpans.Load(); damagedSpans != nil {
		spans = append(spans, *damagedSpans...)
	}
	return slices.DeleteFunc(spans, func(span keys.Span) bool { return !span.Overlaps(r.descriptor.Span) }), err
}

// quarantineDamage is quarantineReplica before a patch. It records which keys stay valid for a forced recovery.
func (s *Store) quarantineDamage(r *replica) error {
	spans, err := s.listCorruptSpans(r)
	return errors.Join(err, s.quarantineReplica(r, spans))
}

// listClearedSpans returns the stored spans that a deletion of span must cover. If corruption hides some, it covers every kind of
// durable space, and leaves the history to expire.
func listClearedSpans(reader pebble.Reader, span keys.Span) ([]keys.Span, error) {
	storedSpans, err := listStoredSpans(reader, keys.ReplicatedSpaces, span)
	if !pebble.IsCorruptionError(err) {
		return storedSpans, err
	}
	for kind := keys.DurableSpaces.Start[0]; kind < keys.DurableSpaces.End[0]; kind++ {
		storedSpans = append(storedSpans, keys.Space{kind}.MakeSpan(span))
	}
	return append(storedSpans, keys.DeletedIDSpace.MakeSpan(span)), nil
}

// tickQuarantine asks the leader for a snapshot. A quarantined leader, which may have had the longest log, hands over as soon as
// an intact follower has that log.
func (s *Store) tickQuarantine(r *replica) {
	maps.DeleteFunc(r.repairRequests, func(_ kv.ReplicaID, request repairRequest) bool {
		return s.tickCount-request.receivedTick > repairRequestExpiryTicks
	})
	if !r.isQuarantined {
		return
	}
	if r.isLeader() {
		if successor, exists := r.descriptor.FindReplica(s.chooseSuccessor(r)); exists {
			s.sendRaftMessage(r, raftRecord, makeRaftMessage(raftpb.MsgTimeoutNow, r.id, successor.ReplicaID, r.term.Load()))
		}
	} else if leaderNodeID := r.findNode(r.leaderID); leaderNodeID != 0 && s.tickCount%repairRequestIntervalTicks == 0 {
		s.sendReplicaReference(leaderNodeID, repairRequestRecord, replicaReference{RangeID: r.rangeID})
	}
}

// canRewindTo reports whether r, which keeps applying while it receives a snapshot, can install state and apply the later entries
// again.
func (r *replica) canRewindTo(state *rangeState) bool {
	return state.appliedIndex >= r.appliedIndex || r.canReplayFrom(state)
}

// canReplayFrom is false after an entry that has changed the range's structure, which must not be repeated.
func (r *replica) canReplayFrom(state *rangeState) bool {
	return r.log.HasEntry(state.appliedIndex, state.appliedTerm) && bytes.Equal(state.appendStructure(nil), r.appendStructure(nil))
}

// getRewindIndex returns the index of the snapshot that a quarantined replica is receiving, or zero.
func (s *Store) getRewindIndex(rangeID kv.RangeID) uint64 {
	for _, incoming := range s.incomingSnapshots {
		if incoming.isRepair && incoming.state.descriptor.RangeID == rangeID {
			return incoming.state.appliedIndex
		}
	}
	return 0
}

// isRewinding reports whether the engine's applied index of a replica may be decreasing, so that its log must not be truncated.
func (s *Store) isRewinding() bool {
	return slices.ContainsFunc(s.incomingSnapshots, func(incoming *incomingSnapshot) bool { return incoming.isRepair && incoming.isComplete })
}

func (r *replica) isAwaitingRepair(followerID kv.ReplicaID) bool {
	_, isRequested := r.repairRequests[followerID]
	return isRequested
}

func (s *Store) handleRepairRequest(from kv.NodeID, payload *codec.Decoder) {
	r := s.directory.byID[readReplicaReference(payload).RangeID]
	if r == nil || !r.isLeader() {
		return
	}
	member, isMember := r.descriptor.FindReplica(from)
	if !isMember {
		return
	}
	if r.repairRequests == nil {
		r.repairRequests = make(map[kv.ReplicaID]repairRequest)
	}
	r.repairRequests[member.ReplicaID] = repairRequest{receivedTick: s.tickCount}
	s.activateReplica(r)
	if !slices.ContainsFunc(s.snapshotQueue, func(target snapshotTarget) bool { return target.leader == r && target.followerID == member.ReplicaID }) {
		s.queueSnapshot(r, member.ReplicaID)
	}
}
