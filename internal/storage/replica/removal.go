package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
)

// ObserveDescriptor removes the local replicas that descriptor proves obsolete. Any node may have reported it.
func (s *Store) ObserveDescriptor(descriptor *kv.RangeDescriptor) {
	s.postUnlessHalted(func() { s.removeObsoleteReplicas(descriptor, false) })
}

// removeObsoleteReplicas deletes a replica that was removed from its range, and those whose ranges were merged away.
// isFromReplica means that a replica with descriptor has just sent it, so a running node has a newer copy of its span.
func (s *Store) removeObsoleteReplicas(descriptor *kv.RangeDescriptor, isFromReplica bool) {
	if r := s.directory.byID[descriptor.RangeID]; r != nil && r.id < descriptor.NextReplicaID {
		if member, _ := descriptor.FindReplica(s.config.NodeID); member.ReplicaID != r.id {
			s.removeUnlessNeeded(r, descriptor, r.id+1, isFromReplica)
		}
	}
	for _, r := range s.directory.listOverlapping(descriptor.Span) {
		if isMergedAway(r, descriptor) && !s.mayBeAbsorbed(r) {
			s.removeUnlessNeeded(r, descriptor, mergedTombstone, isFromReplica)
		}
	}
}

// removeUnlessNeeded retains an obsolete replica while a range of its keys has no majority, because a forced recovery may find no
// other copy of them.
func (s *Store) removeUnlessNeeded(r *replica, newer *kv.RangeDescriptor, tombstone kv.ReplicaID, isFromReplica bool) {
	if r.isInitialized() {
		startKey, isReplaced := r.descriptor.Span.Start, hasRecoveryBetween(r.descriptor.Generation, newer.Generation)
		// A replaced member that stayed could form a second majority with the next one that returns.
		if isFromReplica || isReplaced {
			startKey = newer.Span.End
		}
		if r.descriptor.Span.Contains(startKey) && s.isNeededForRecovery(r, startKey, isReplaced) {
			s.retainReplica(r, tombstone)
			return
		} else if !s.checkError(s.saveIfNeeded(r, startKey)) || isReplaced && !s.checkError(s.saveCorruptReplica(r)) {
			return
		}
	}
	s.checkError(s.destroyReplica(r, tombstone))
}

// hasRecoveryBetween compares two generations or replica IDs. The lost members can have advanced the older one beyond the survivor's.
func hasRecoveryBetween[T ~uint64](older, newer T) bool {
	return newer > older+recovery.GenerationGap/2
}

// isNeededForRecovery reports whether an obsolete, initialized replica may have the only copy of one of its keys from startKey on, and
// serves nothing. Only the members that a forced recovery has replaced can still form a quorum.
func (s *Store) isNeededForRecovery(r *replica, startKey []byte, isReplacedByRecovery bool) bool {
	if s.config.LacksMajority == nil || isReplacedByRecovery && s.hasLiveQuorum(r.descriptor) {
		return false
	}
	return s.config.LacksMajority(keys.Span{Start: startKey, End: r.descriptor.Span.End}, r.descriptor.Generation)
}

// saveIfNeeded precedes the removal of a replica that cannot be retained.
func (s *Store) saveIfNeeded(r *replica, startKey []byte) error {
	s.awaitBulkWrite()
	s.commitBatch()
	return s.createCheckpoint(s.planCheckpoint(r, startKey))
}

func (s *Store) retainReplica(r *replica, tombstone kv.ReplicaID) {
	if r.pendingTombstone != tombstone {
		r.pendingTombstone = tombstone
		s.publishStatus(r)
	}
}

// removeRetainedReplicas makes room for the snapshot of a range if its majority may need this node.
func (s *Store) removeRetainedReplicas(descriptor *kv.RangeDescriptor) {
	member, _ := descriptor.FindReplica(s.config.NodeID)
	for _, r := range s.directory.listOverlapping(descriptor.Span) {
		if r.pendingTombstone != 0 && !member.IsLearner && !s.mayBeAbsorbed(r) && s.checkError(s.saveIfNeeded(r, r.descriptor.Span.Start)) {
			s.checkError(s.destroyReplica(r, r.pendingTombstone))
		}
	}
}

// isMergedAway reports whether descriptor proves that r's range no longer exists: a range keeps its start key for life.
func isMergedAway(r *replica, descriptor *kv.RangeDescriptor) bool {
	return r.rangeID != descriptor.RangeID && r.descriptor.Generation < descriptor.Generation &&
		descriptor.Span.Contains(r.descriptor.Span.Start)
}

// queryDescriptor asks the other members whether a leaderless replica is obsolete.
func (s *Store) queryDescriptor(r *replica) {
	for _, member := range r.descriptor.Replicas {
		if member.ReplicaID != r.id {
			s.sendRecord(member.NodeID, descriptorQueryRecord, r.descriptor.Append(nil))
		}
	}
}

func (s *Store) answerDescriptorQuery(from kv.NodeID, payload *codec.Decoder) {
	theirs := kv.ReadRangeDescriptor(payload)
	r := s.directory.find(theirs.Span.Start)
	if r == nil {
		return
	}
	if r.descriptor.Generation > theirs.Generation {
		s.sendRecord(from, descriptorRecord, r.descriptor.Append(nil))
	}
	// A learner cannot campaign, so this is how a quiescent leader learns that its last heartbeat was lost.
	if r.isLeader() {
		s.activateReplica(r)
	}
}

// destroyReplica deletes a replica and its data in one batch. No replica with an ID below tombstone is created again.
func (s *Store) destroyReplica(r *replica, tombstone kv.ReplicaID) error {
	s.detachReplica(r)
	err := addWrites(s.applier.batch, listTombstoneWrites(r.rangeID, tombstone))
	if r.isInitialized() {
		s.config.Logger.Info("removing a replica", "range_id", r.rangeID, "replica_id", r.id)
		err = errors.Join(err, s.clearSpan(r.descriptor.Span))
	}
	if err != nil {
		return err
	}
	s.commitBatch()
	return nil
}

// detachReplica removes a replica from memory.
func (s *Store) detachReplica(r *replica) {
	r.log.Drop()
	s.suspendReplica(r)
}

// suspendReplica is detachReplica for a replica whose log is still needed.
func (s *Store) suspendReplica(r *replica) {
	// The replica's data is deleted or replaced next, and no command may be written after that.
	s.awaitBulkWrite()
	r.isDestroyed = true
	s.directory.remove(r)
	s.peers.isMembershipStale = true
	s.stopLeading(r, ErrNotLeader)
}

// clearSpan adds the deletion of a span, in every replicated space, to the batch.
func (s *Store) clearSpan(span keys.Span) error {
	return addSpanDeletion(s.config.Engine.DB, s.applier.batch, span)
}

func addSpanDeletion(reader pebble.Reader, batch *pebble.Batch, span keys.Span) error {
	storedSpans, err := listClearedSpans(reader, span)
	for _, stored := range storedSpans {
		err = errors.Join(err, batch.DeleteRange(stored.Start, stored.End, nil))
	}
	return err
}
