package replica

import (
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// A damaged table is patched in these steps. Until the last one, a read of the damage fails its checksum.
//
//  1. The engine locates the damage.
//  2. For each replica that it overlaps, a peer sends a spanCopy. Failing that, a peer confirms an intact replica that has applied as much. A
//     node confirms none of its own damaged replicas, so the last node to find damage in a range keeps its copy, and serves what is readable.
//  3. One batch deletes the damaged spans, writes the copies and quarantines the other replicas, and the engine is flushed.
//  4. The engine overwrites the damage, after which compactions and snapshots can replace its keys.

const (
	// Queries slow down, because Pebble spends milliseconds on each read of a corrupt block.
	sourceQueryIntervalTicks, slowSourceQueryIntervalTicks = 3, 30
	// spanCopyTimeoutTicks precede the queries that make peers read whole replicas.
	spanCopyTimeoutTicks = 6
	// inspectionIntervalTicks bounds the reads of a table that stays damaged, and the age of a peer's answer.
	inspectionIntervalTicks = 600
	// reopeningDelayTicks is the time in which a node hands over its leaderships before it replaces a table.
	reopeningDelayTicks = 10
)

// damageTracker is the state of steps 1 to 4.
type damageTracker struct {
	damages []*engine.Damage
	// inspectionID identifies the first inspection that found damages, and is zero after a patch. The maps hold the peers'
	// answers since the last inspection.
	inspectionID   uint64
	inspectionTick int
	spanCopies     map[kv.RangeID]*spanCopy
	intactAnswers  map[kv.RangeID]intactAnswer
	// No snapshot is installed while isPatching, because that would end a quarantine before its keys change.
	// None starts while isPatchDue either, so that overlapping installations cannot postpone the patch without end.
	isInspecting, isPatchDue, isPatching bool
	handoverTickCount                    int
}

// intactAnswer is a peer's confirmation of its replica.
type intactAnswer struct {
	from          kv.NodeID
	boundsVersion uint64
}

// replicaReference is the payload of the records of repairs.
type replicaReference struct {
	RangeID       kv.RangeID  `json:"range_id"`
	AppliedIndex  uint64      `json:"applied_index,omitempty"`
	BoundsVersion uint64      `json:"bounds_version,omitempty"`
	StoredSpans   []keys.Span `json:"stored_spans,omitempty"`
	InspectionID  uint64      `json:"inspection_id,omitempty"`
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

func isOnlyReplica(r *replica) bool { return len(r.descriptor.Replicas) == 1 }

func (s *Store) listAffectedReplicas(damage *engine.Damage) []*replica {
	return slices.DeleteFunc(s.directory.byStartKey.Values(), func(r *replica) bool { return !isDamagedBy(r, damage) })
}

func (s *Store) hasRunningInstallation() bool {
	return slices.ContainsFunc(s.incomingSnapshots, func(incoming *incomingSnapshot) bool { return incoming.plan != nil })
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
	tracker.isPatchDue = false
	if tracker.isInspecting || tracker.isPatching || !storageEngine.HasSuspectTables() {
		return
	}
	if len(tracker.damages) == 0 || len(storageEngine.ListSuspectTables()) != len(tracker.damages) ||
		s.tickCount-tracker.inspectionTick > inspectionIntervalTicks {
		s.startInspection()
		return
	}
	for _, damage := range tracker.damages {
		affected := s.listAffectedReplicas(damage)
		if tracker.isPatchDue = s.collectSources(affected); !tracker.isPatchDue {
			// Until the suspension, failing compactions delay every database's bulk writes.
			if s.tickCount-tracker.inspectionTick > slowSourceQueryIntervalTicks || slices.ContainsFunc(affected, isOnlyReplica) {
				storageEngine.SuspendCompactions(damage)
			}
			continue
		}
		if damage.NeedsReopening() && tracker.handoverTickCount < reopeningDelayTicks {
			tracker.handoverTickCount++
			s.shedLeaderships()
		} else if !s.hasRunningInstallation() {
			s.startPatch(damage, affected)
		}
		return
	}
}

func (s *Store) startInspection() {
	var damages []*engine.Damage
	s.damage.isInspecting = true
	s.runInBackground(func() (err error) {
		damages, err = s.config.Engine.LocateDamage()
		return err
	}, func() {
		// A peer may need many intervals to verify a replica, and does so once for each ID.
		inspectionID := s.damage.inspectionID
		if inspectionID == 0 || !slices.EqualFunc(damages, s.damage.damages, (*engine.Damage).IsEqual) {
			inspectionID = s.random.Uint64() | 1
		}
		s.damage = damageTracker{
			damages: damages, inspectionID: inspectionID, inspectionTick: s.tickCount,
			spanCopies: map[kv.RangeID]*spanCopy{}, intactAnswers: map[kv.RangeID]intactAnswer{},
		}
		for _, damage := range damages {
			s.config.Logger.Error("a table is corrupt, and is repaired once peers can read its keys; check the disk", "path", damage.Path)
		}
		s.publishDamagedSpans()
	})
}

func (s *Store) publishDamagedSpans() {
	var spans []keys.Span
	for _, damage := range s.damage.damages {
		spans = append(spans, damage.ListClusterSpans()...)
	}
	s.damagedSpans.Store(&spans)
}

// collectSources reports whether step 2 is complete, and otherwise asks the peers.
func (s *Store) collectSources(affected []*replica) bool {
	tracker, isComplete := &s.damage, true
	tickCount, intervalTicks := s.tickCount-tracker.inspectionTick, sourceQueryIntervalTicks
	if tickCount > slowSourceQueryIntervalTicks {
		intervalTicks = slowSourceQueryIntervalTicks
	}
	for _, r := range affected {
		if tickCount%slowSourceQueryIntervalTicks == spanCopyTimeoutTicks {
			s.shedDamagedLeadership(r)
		}
		if s.findSpanCopy(r) != nil || s.hasIntactVoter(r) {
			continue
		}
		isComplete = false
		if tickCount%intervalTicks == 1 {
			s.sendSourceQueries(r, tickCount > spanCopyTimeoutTicks)
		}
	}
	return isComplete
}

// shedDamagedLeadership lets a peer serve the damaged keys while their repair lasts. A damaged peer would only hand back, and it
// sends a query after each inspection.
func (s *Store) shedDamagedLeadership(r *replica) {
	if s.checkIdleLeader(r) != nil {
		return
	}
	successor := s.chooseSuccessor(r)
	if peer, hasAsked := r.damagedPeers[successor]; successor != 0 && (!hasAsked || s.tickCount-peer.queryTick > 2*inspectionIntervalTicks) {
		s.shedLeadership(r, successor)
	}
}

func (s *Store) sendSourceQueries(r *replica, needsConfirmation bool) {
	intactQuery := replicaReference{RangeID: r.rangeID, AppliedIndex: r.appliedIndex, BoundsVersion: r.boundsVersion, InspectionID: s.damage.inspectionID}
	copyQuery := intactQuery
	for _, damage := range s.damage.damages {
		copyQuery.StoredSpans = append(copyQuery.StoredSpans, damage.Spans...)
	}
	for _, member := range r.descriptor.Replicas {
		if member.ReplicaID == r.id {
			continue
		}
		s.sendReplicaReference(member.NodeID, spanCopyQueryRecord, copyQuery)
		// A learner cannot lead, and so cannot send the snapshot that ends a quarantine.
		if needsConfirmation && !member.IsLearner {
			s.sendReplicaReference(member.NodeID, intactQueryRecord, intactQuery)
		}
	}
}

func (s *Store) handleIntactAnswer(from kv.NodeID, payload *codec.Decoder) {
	answer := readReplicaReference(payload)
	if len(s.damage.damages) == 0 || answer.InspectionID != s.damage.inspectionID {
		return
	}
	// A usable answer stays, because a voter that is being removed may always answer last.
	if r := s.directory.byID[answer.RangeID]; r == nil || !r.isInitialized() || !s.hasIntactVoter(r) {
		s.damage.intactAnswers[answer.RangeID] = intactAnswer{from, answer.BoundsVersion}
	}
}

// isRemainingVoter reports whether descriptor has a voter on nodeID that no swap is replacing.
func isRemainingVoter(descriptor *kv.RangeDescriptor, nodeID kv.NodeID) bool {
	member, isMember := descriptor.FindReplica(nodeID)
	return isMember && !member.IsLearner && nodeID != descriptor.FindOutgoingNode()
}

// hasIntactVoter reports whether a peer has confirmed r's range, and stays a voter. This node may have proposed its removal since.
// An unapplied change of other members is irrelevant, and r may be unable to apply it before the patch permits a snapshot.
func (s *Store) hasIntactVoter(r *replica) bool {
	answer := s.damage.intactAnswers[r.rangeID]
	if !isRemainingVoter(r.descriptor, answer.from) || answer.boundsVersion != r.boundsVersion {
		return false
	}
	lastIndex := r.log.GetLastIndex()
	if lastIndex <= r.appliedIndex {
		return true
	}
	entries, err := r.log.Entries(r.appliedIndex+1, lastIndex+1, math.MaxUint64)
	return s.checkError(err) && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		if entry.GetType() == raftpb.EntryNormal {
			return false
		}
		_, descriptor, err := decodeMembershipChange(entry)
		return !s.checkError(err) || !isRemainingVoter(descriptor, answer.from)
	})
}

// addRepair is step 3. Without the deletion, the patch would uncover the keys that the corrupt blocks have deleted, also where
// the block cache hides them from a snapshot's installation, and outside every replica.
func (s *Store) addRepair(damage *engine.Damage, affected []*replica) error {
	err := s.quarantineCheckpoints(damage)
	for _, stored := range damage.Spans {
		err = errors.Join(err, s.applier.batch.DeleteRange(stored.Start, stored.End, nil))
	}
	for _, r := range affected {
		if source := s.findSpanCopy(r); source != nil {
			// An iterator that is open already would read the patch without this batch.
			s.abandonLeadership(r)
			err = errors.Join(err, s.addSpanCopy(r, source))
		} else {
			err = errors.Join(err, s.quarantineDamage(r))
		}
	}
	return err
}

// commitRepair reports whether step 3 is in the engine, so that a flush and the patch may follow.
func (s *Store) commitRepair(damage *engine.Damage, affected []*replica) bool {
	s.applyBulkTasks()
	s.commitBatch()
	// The bulk tasks may have outdated a copy, and a quarantine needs a confirmation.
	if s.isHalted.Load() || !s.collectSources(affected) || !s.checkError(s.addRepair(damage, affected)) {
		s.applier.batch.Reset()
		return false
	}
	s.commitBatch()
	s.patchCount.Add(1)
	return true
}

func (s *Store) patchTable(damage *engine.Damage) error {
	if err := s.config.Engine.Flush(); err != nil {
		return err
	}
	return s.config.Engine.PatchTable(damage)
}

func (s *Store) startPatch(damage *engine.Damage, affected []*replica) {
	if !s.commitRepair(damage, affected) {
		return
	}
	s.damage.isPatching = true
	s.runInBackground(func() error { return s.patchTable(damage) }, func() {
		s.damage.isPatching, s.damage.inspectionID = false, 0
		s.startInspection()
	})
}
