package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// RecoveryGap is added to the generation and the replica IDs of a recovered range. It exceeds any number of changes that
// the lost members made, or would make if they returned, so the recovered descriptor supersedes theirs everywhere.
const RecoveryGap = 1 << 24

// HasBeenRecovered reports whether a range, or one from which it was split or merged, has had a forced recovery.
func HasBeenRecovered(descriptor *kv.RangeDescriptor) bool {
	return descriptor.Generation >= RecoveryGap
}

// MakeRecoveryCommand returns the command that a recovered range applies after its log, atomically with the recovery. The
// engine holds every entry of the log, and state is the last Command.State.
type MakeRecoveryCommand func(span keys.Span, state []byte) (*Command, error)

// LogPosition orders the logs of one range as Raft's elections do.
type LogPosition struct{ Term, Index uint64 }

// Recovery is the argument of RecoverRange.
type Recovery struct {
	// Descriptor is that of the local replica.
	Descriptor *kv.RangeDescriptor
	// OtherDescriptors are those of replicas on other nodes. The recovery leaves out the keys of each one that is newer than the end of
	// the local log. One with the same range ID counts as newer.
	OtherDescriptors []*kv.RangeDescriptor
	// RoutedDescriptors are those of the range map. One may come from an earlier recovery whose replicas are lost too.
	RoutedDescriptors []*kv.RangeDescriptor
	// AbsentNodeIDs are members of Descriptor that run without a replica of the range, so the local replica may have missed their removal.
	AbsentNodeIDs []kv.NodeID
	WallTime      time.Time
	MakeCommand   MakeRecoveryCommand
	// MeasureSpan returns the size of a part of the local replica.
	MeasureSpan func(keys.Span) (int64, error)
}

// ListLogEnds calls done with the position of the last entry of each local replica.
func (s *Store) ListLogEnds(done func(map[kv.RangeID]LogPosition)) {
	s.postTask(func() {
		ends := map[kv.RangeID]LogPosition{}
		for _, r := range s.directory.byStartKey.Values() {
			if !s.isHalted.Load() {
				position := r.getLogPosition()
				ends[r.rangeID] = LogPosition{Term: position.term, Index: position.index}
			}
		}
		done(ends)
	})
}

// VisitRecoverablePairs calls visit for every cluster key and value that a recovery of a range can leave in space, and for
// some that it would replace. It then calls done. Both run on the store's loop.
func (s *Store) VisitRecoverablePairs(rangeID kv.RangeID, space keys.Space, visit func(clusterKey, value []byte), done func(error)) {
	visitStored := func(storedKey, value []byte) bool {
		if clusterKey, isInSpace := bytes.CutPrefix(storedKey, space[:]); isInSpace {
			visit(clusterKey, value)
		}
		return true
	}
	s.postTask(func() {
		r := s.directory.byID[rangeID]
		if s.isHalted.Load() || r == nil || !r.isInitialized() {
			done(fmt.Errorf("node %d has no replica of range %d", s.config.NodeID, rangeID))
			return
		}
		affected := []*replica{r, s.findAbsorber(r)}
		if r.merge != nil {
			affected = append(affected, s.directory.byID[r.merge.right.RangeID])
		}
		var err error
		for _, other := range affected {
			if other != nil && other.isInitialized() {
				err = errors.Join(err, scanSpan(s.config.Engine.DB, space.MakeSpan(other.descriptor.Span), visitStored), s.scanUnappliedWrites(other, visitStored))
			}
		}
		done(err)
	})
}

// scanUnappliedWrites calls visit for each stored key that the commands after r.appliedIndex set.
func (s *Store) scanUnappliedWrites(r *replica, visit func(storedKey, value []byte) bool) error {
	for index := r.appliedIndex + 1; index <= r.log.GetLastIndex(); index++ {
		entries, err := r.log.Entries(index, index+1, maxApplyBytes)
		if err != nil {
			return err
		} else if !isCommand(entries[0]) || len(entries[0].GetData()) == 0 {
			continue
		}
		// The bounds version, the two statistics and the state precede the batch, as in addCommand.
		decoder := codec.NewDecoder(entries[0].GetData()[1:])
		_, _, _, _ = decoder.ReadUint(), decoder.ReadInt(), decoder.ReadInt(), decoder.ReadBytes()
		batch, err := s.applier.decompressBatch(decoder.ReadRest())
		for reader := batchrepr.Read(batch); err == nil && len(reader) > 0; {
			kind, key, value, _, readError := reader.Next()
			if err = readError; err == nil && kind == pebble.InternalKeyKindSet {
				visit(key, value)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsServing reports whether the node has verified its disk, and so votes and answers.
func (s *Store) IsServing() bool { return s.isServing.Load() }

// RecoverRange makes the local replica the only member of its range, without a quorum. Commits that its log lacks are
// lost. It fails unless the replica has the given descriptor's generation, and is retained or has no live majority.
// done gets the spans of the recovered ranges.
func (s *Store) RecoverRange(recovery Recovery, done func(recovered []keys.Span, err error)) {
	rangeID, generation := recovery.Descriptor.RangeID, recovery.Descriptor.Generation
	s.postTask(func() {
		switch r := s.directory.byID[rangeID]; {
		case s.isHalted.Load() || r == nil || !r.isInitialized() || r.descriptor.Generation != generation:
			done(nil, fmt.Errorf("node %d has no replica of range %d at generation %d", s.config.NodeID, rangeID, generation))
		case s.isRecoveryQuarantined(r):
			done(nil, fmt.Errorf("the replica of range %d on node %d is corrupt", rangeID, s.config.NodeID))
		case r.pendingTombstone == 0 && HasQuorum(r.descriptor, func(nodeID kv.NodeID) bool {
			return s.canVote(r, nodeID) && !slices.Contains(recovery.AbsentNodeIDs, nodeID)
		}):
			done(nil, fmt.Errorf("node %d reaches a majority of the replicas of range %d", s.config.NodeID, rangeID))
		default:
			recovered, err := s.recoverReplica(r, &recovery)
			s.checkError(err)
			done(recovered, err)
		}
	})
}

// canVote reports whether a node is live, and its disk is not known to have lost writes of r's range.
func (s *Store) canVote(r *replica, nodeID kv.NodeID) bool {
	if other, isPeer := s.peers.byID.Get(nodeID); isPeer {
		return other.isLive && !other.hasLostWrites
	}
	return nodeID == s.config.NodeID && !s.isSuspended(r)
}

// recoverReplica replaces r by replicas with the same data and a new ID, which ignore the messages of the lost members.
func (s *Store) recoverReplica(r *replica, recovery *Recovery) (recovered []keys.Span, err error) {
	// The left side's log decides an unfinished merge. Both sides are on the same nodes, so both have lost their majority.
	if left := s.findAbsorber(r); left != nil {
		if recovered, err = s.recoverReplica(left, recovery); err != nil || r.isDestroyed {
			return recovered, err
		}
	}
	s.stopLeading(r, ErrNotLeader)
	r.leaderID = 0
	if err := s.applyWholeLog(r); err != nil {
		return nil, err
	}
	descriptor, spans := *r.descriptor, recovery.listRecoveredSpans(r.descriptor)
	// Routes and the removal of obsolete replicas follow the highest generation and replica ID.
	for _, routed := range recovery.RoutedDescriptors {
		if slices.ContainsFunc(spans, routed.Span.Overlaps) {
			descriptor.Generation, descriptor.NextReplicaID = max(descriptor.Generation, routed.Generation), max(descriptor.NextReplicaID, routed.NextReplicaID)
		}
	}
	id := descriptor.NextReplicaID + RecoveryGap
	descriptor.Generation += RecoveryGap
	descriptor.Replicas, descriptor.NextReplicaID = []kv.ReplicaDescriptor{{NodeID: s.config.NodeID, ReplicaID: id}}, id+1
	states, err := s.divideState(r, descriptor, spans, recovery)
	if err != nil {
		return nil, err
	}

	epoch, minEpoch := s.chooseRecoveryEpoch(recovery.WallTime)
	// Another survivor may continue the range of r, and add a replica here.
	writes := slices.Concat(listTombstoneWrites(r.rangeID, r.id+1), listEpochWrites(latestEpochID, epoch), listEpochWrites(minEpochID, minEpoch))
	for index := range states {
		state := &states[index]
		if err := s.addRecoveryCommand(state, recovery.MakeCommand); err != nil {
			return nil, err
		}
		rangeID := state.descriptor.RangeID
		writes = slices.Concat(writes, listTombstoneWrites(rangeID, id), listStateWrites(state), listEpochWrites(rangeID, epoch))
	}
	s.detachReplica(r)
	for _, superseded := range descriptor.Span.Subtract(spans) {
		err = errors.Join(err, s.clearSpan(superseded))
	}
	if err := errors.Join(err, addWrites(s.applier.batch, writes)); err != nil {
		return nil, err
	}
	s.commitBatch()
	// No log entry describes this change, so it must be durable before the new replicas write any.
	if err := s.config.Engine.Flush(); err != nil {
		return nil, err
	}
	s.bootRecords.latestEpoch, s.bootRecords.hasRecovered = epoch, true
	s.bootRecords.minEpoch.Store(minEpoch)
	s.bootRecords.isOld.Store(false)
	for _, state := range states {
		s.config.Logger.Warn("recovered a range from one replica", "range_id", state.descriptor.RangeID, "source_range_id", r.rangeID, "index", r.appliedIndex)
		s.config.Application.ObserveState(state.applicationState)
		if _, err := s.initializeReplica(id, state); err != nil {
			return nil, err
		}
	}
	return append(recovered, spans...), nil
}

// addRecoveryCommand adds the command's writes to the batch, and its other effects to state.
func (s *Store) addRecoveryCommand(state *rangeState, makeCommand MakeRecoveryCommand) error {
	command, err := makeCommand(state.descriptor.Span, state.applicationState)
	if err != nil {
		return err
	}
	var commandBatch pebble.Batch
	if err := commandBatch.SetRepr(command.Batch); err != nil {
		return err
	}
	state.applicationState = command.State
	state.sizeBytes += command.SizeDelta
	state.databaseCount += command.DatabaseCountDelta
	return s.applier.batch.Apply(&commandBatch, nil)
}

// applyWholeLog also applies the entries that are not known to be committed, because the lost leader may have
// acknowledged them. It stops before an entry that would delete r.
func (s *Store) applyWholeLog(r *replica) error {
	defer s.commitBatch()
	s.applyBulkTasks()
	for r.appliedIndex < r.log.GetLastIndex() {
		entries, err := r.log.Entries(r.appliedIndex+1, r.log.GetLastIndex()+1, maxApplyBytes)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(entries, r.isOwnRemoval); index >= 0 {
			return s.applyEntries(r, entries[:index], s.applier.batch)
		}
		if err := s.applyEntries(r, entries, s.applier.batch); err != nil {
			return err
		}
		s.commitBatch()
	}
	return nil
}

func (r *replica) isOwnRemoval(entry *raftpb.Entry) bool {
	var change raftpb.ConfChange
	return entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.GetData(), &change) == nil &&
		change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == uint64(r.id)
}
