package replica

import (
	"encoding/json"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// A damaged table is patched in these steps. Until the last one, a read of the damage fails its checksum.
//
//  1. The engine locates the damage.
//  2. For each replica that it overlaps, a peer confirms an intact replica that has applied as much. A node confirms none of its
//     own damaged replicas, so the last node to find damage in a range keeps its copy, and serves what is readable.
//  3. Those replicas are quarantined, and the engine is flushed.
//  4. The engine overwrites the damage, after which compactions and snapshots can replace its keys.

const (
	intactQueryIntervalTicks = 3
	// inspectionIntervalTicks bounds the reads of a table that stays damaged.
	inspectionIntervalTicks = 600
)

// damageTracker is the state of steps 1 to 4.
type damageTracker struct {
	damages []*engine.Damage
	// inspectionID identifies the inspection that found damages, and confirmedRangeIDs holds the peers' answers since.
	inspectionID      uint64
	inspectionTick    int
	confirmedRangeIDs map[kv.RangeID]bool
	// No snapshot is installed while isPatching, because that would end a quarantine before its keys change.
	isInspecting, isPatching bool
}

// replicaReference is the payload of the records of repairs.
type replicaReference struct {
	RangeID      kv.RangeID `json:"range_id"`
	AppliedIndex uint64     `json:"applied_index,omitempty"`
	InspectionID uint64     `json:"inspection_id,omitempty"`
}

func (s *Store) sendReplicaReference(to kv.NodeID, kind byte, reference replicaReference) {
	payload, _ := json.Marshal(reference)
	s.sendRecord(to, kind, payload)
}

// readReplicaReference returns a reference to no range for a malformed payload.
func readReplicaReference(payload *codec.Decoder) (reference replicaReference) {
	if json.Unmarshal(payload.ReadRest(), &reference) != nil {
		return replicaReference{}
	}
	return reference
}

// readInBackground is runInBackground for a task that may read a corrupt table, which the engine then lists as suspect.
func (s *Store) readInBackground(task func() error, done func(isIntact bool)) {
	isIntact := false
	s.runInBackground(func() error {
		err := task()
		if isIntact = !pebble.IsCorruptionError(err); isIntact {
			return err
		}
		return nil
	}, func() { done(isIntact) })
}

func isDamagedBy(r *replica, damage *engine.Damage) bool {
	return slices.ContainsFunc(damage.ListClusterSpans(), r.descriptor.Span.Overlaps)
}

// GetPatchCount returns the number of corrupt tables that the store has patched.
func (s *Store) GetPatchCount() int64 { return s.patchCount.Load() }

// IsDamaged reports whether span overlaps damage that is located, and not patched yet.
func (s *Store) IsDamaged(span keys.Span) bool {
	spans := s.damagedSpans.Load()
	return spans != nil && slices.ContainsFunc(*spans, span.Overlaps)
}

func (s *Store) tickDamage() {
	tracker, storageEngine := &s.damage, s.config.Engine
	if tracker.isInspecting || tracker.isPatching || !storageEngine.HasSuspectTables() {
		return
	}
	if len(tracker.damages) == 0 || len(storageEngine.ListSuspectTables()) != len(tracker.damages) ||
		s.tickCount-tracker.inspectionTick > inspectionIntervalTicks {
		s.startInspection()
		return
	}
	isInstalling := slices.ContainsFunc(s.incomingSnapshots, func(incoming *incomingSnapshot) bool { return incoming.plan != nil })
	for _, damage := range tracker.damages {
		affected := slices.DeleteFunc(s.directory.byStartKey.Values(), func(r *replica) bool { return !isDamagedBy(r, damage) })
		if s.confirmIntactPeers(affected) && !isInstalling {
			s.startPatch(damage, affected)
			return
		}
	}
}

func (s *Store) startInspection() {
	var damages []*engine.Damage
	s.damage.isInspecting = true
	s.runInBackground(func() (err error) {
		damages, err = s.config.Engine.LocateDamage()
		return err
	}, func() {
		s.damage = damageTracker{damages: damages, inspectionID: s.random.Uint64(), inspectionTick: s.tickCount, confirmedRangeIDs: map[kv.RangeID]bool{}}
		var spans []keys.Span
		for _, damage := range damages {
			spans = append(spans, damage.ListClusterSpans()...)
			s.config.Logger.Error("a table is corrupt, and is repaired once peers have intact replicas of its ranges; check the disk", "path", damage.Path)
		}
		s.damagedSpans.Store(&spans)
	})
}

// confirmIntactPeers reports whether step 2 is complete, and otherwise asks the peers.
func (s *Store) confirmIntactPeers(affected []*replica) bool {
	tracker, isComplete := &s.damage, true
	for _, r := range affected {
		if tracker.confirmedRangeIDs[r.rangeID] {
			continue
		}
		isComplete = false
		for _, member := range listVoters(r.descriptor) {
			if member.ReplicaID != r.id && (s.tickCount-tracker.inspectionTick)%intactQueryIntervalTicks == 1 {
				s.sendReplicaReference(member.NodeID, intactQueryRecord, replicaReference{r.rangeID, r.appliedIndex, tracker.inspectionID})
			}
		}
	}
	return isComplete
}

// answerIntactQuery compares the end of the log, because a follower defers its application.
func (s *Store) answerIntactQuery(from kv.NodeID, payload *codec.Decoder) {
	query := readReplicaReference(payload)
	r := s.directory.byID[query.RangeID]
	if r == nil || !r.isInitialized() || r.isQuarantined || r.pendingTombstone != 0 || s.isSuspended(r) || r.log.GetLastIndex() < query.AppliedIndex {
		return
	}
	if !s.IsDamaged(r.descriptor.Span) {
		s.sendReplicaReference(from, intactAnswerRecord, query)
	}
}

func (s *Store) handleIntactAnswer(payload *codec.Decoder) {
	if answer := readReplicaReference(payload); len(s.damage.damages) > 0 && answer.InspectionID == s.damage.inspectionID {
		s.damage.confirmedRangeIDs[answer.RangeID] = true
	}
}

func (s *Store) startPatch(damage *engine.Damage, affected []*replica) {
	s.applyBulkTasks()
	s.commitBatch()
	for _, r := range affected {
		s.checkError(s.quarantineReplica(r))
	}
	s.commitBatch()
	s.damage.isPatching = true
	s.patchCount.Add(1)
	s.runInBackground(func() error {
		if err := s.config.Engine.Flush(); err != nil {
			return err
		}
		return s.config.Engine.PatchTable(damage)
	}, func() {
		s.damage.isPatching = false
		s.startInspection()
	})
}
