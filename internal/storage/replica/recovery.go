package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

// Bootstrap durably creates nodeID's replicas of a new cluster's ranges. Every initial node calls it with the same
// descriptors, before its first Open. A descriptor's first replica campaigns first.
func Bootstrap(storageEngine *engine.Engine, nodeID kv.NodeID, descriptors []*kv.RangeDescriptor) error {
	batch := storageEngine.DB.NewBatch()
	defer batch.Close()
	for _, descriptor := range descriptors {
		if _, isMember := descriptor.FindReplica(nodeID); isMember {
			if err := addWrites(batch, listStateWrites(new(makeInitialState(descriptor)))); err != nil {
				return err
			}
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return storageEngine.Flush()
}

// recoverState loads the replicas and applies their committed entries that the engine had not flushed. That includes
// every split whose right side has acknowledged anything, because the commit index of a split precedes such records.
func (s *Store) recoverState() error {
	s.applier.batch, s.applier.bulk.batch = s.config.Engine.DB.NewBatch(), s.config.Engine.DB.NewBatch()
	states, err := s.readStates()
	// Every start writes metadata before the engine applies anything.
	if s.log.GetMetadata() == nil && slices.ContainsFunc(states, func(state rangeState) bool { return state.appliedIndex > initialIndex }) {
		return fmt.Errorf("%w: it is empty or missing, but the engine has applied entries", raftlog.ErrCorrupt)
	}
	if err := errors.Join(err, s.resetSnapshotDirectory(), s.undoInterruptedIngestions(), s.recoverBootRecords()); err != nil {
		return err
	}
	for _, state := range states {
		member, _ := state.descriptor.FindReplica(s.config.NodeID)
		if member.ReplicaID == 0 {
			return fmt.Errorf("the data directory holds range %d, which has no replica on node %d",
				state.descriptor.RangeID, s.config.NodeID)
		}
		if _, err := s.initializeReplica(member.ReplicaID, state); err != nil {
			return err
		}
	}
	// A replica is active from its creation, so this also replays the right sides of replayed splits.
	for index := 0; index < len(s.active); index++ {
		if err := s.replayLog(s.active[index]); err != nil {
			return err
		}
	}
	for _, group := range s.log.ListGroups() {
		id := group.GetID()
		isRemoved, err := s.readTombstone(id.RangeID, id.ReplicaID)
		if err != nil {
			return err
		}
		if isRemoved {
			group.Drop()
		} else if r := s.directory.byID[id.RangeID]; group.GetLastIndex() > 0 && (r == nil || r.id != id.ReplicaID) {
			// A replica's first state is durable in the engine, or follows from its parent's log, before its log has an index.
			return fmt.Errorf("%w: it lacks replica %d of range %d, whose Raft log ends at index %d",
				engine.ErrCorrupt, id.ReplicaID, id.RangeID, group.GetLastIndex())
		}
	}
	if err := s.config.Engine.EnableFileRemoval(); err != nil {
		return err
	}
	s.applier.isLive = true
	for _, r := range s.directory.byStartKey.Values() {
		if err := s.startRaft(r); err != nil {
			return err
		}
		s.config.Application.ObserveState(r.applicationState)
		s.publishStatus(r)
	}
	if s.isHalted.Load() {
		return errors.New("the storage engine failed during recovery")
	}
	return s.log.Sync()
}

// replayLog applies a replica's committed entries before Raft has started.
func (s *Store) replayLog(r *replica) error {
	for commitIndex := r.log.GetHardState().Commit; !r.isDestroyed && r.appliedIndex < commitIndex; {
		entries, err := r.log.Entries(r.appliedIndex+1, commitIndex+1, maxApplyBytes)
		if err != nil {
			return fmt.Errorf("replay range %d from index %d: %w", r.rangeID, r.appliedIndex+1, err)
		}
		if err := s.applyEntries(r, entries, s.applier.batch); err != nil {
			return err
		}
		s.commitBatch()
	}
	return nil
}
