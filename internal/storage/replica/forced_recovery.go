package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
)

// HasBeenRecovered reports whether a range, or one from which it was split or merged, has had a forced recovery.
func HasBeenRecovered(descriptor *kv.RangeDescriptor) bool {
	return descriptor.Generation >= recovery.GenerationGap
}

// MakeRecoveryCommand returns the command that a recovered range applies after its log, atomically with the recovery. The
// engine holds every entry of the log, and state is the last Command.State.
type MakeRecoveryCommand func(span keys.Span, state []byte) (*Command, error)

// Recovery is the argument of RecoverSpans.
type Recovery struct {
	Plan        *recovery.Plan
	MakeCommand MakeRecoveryCommand
	// MeasureSpan returns the size of some local keys.
	MeasureSpan func(keys.Span) (int64, error)

	progress recoveryProgress
}

// recoveryProgress is stored atomically with each recovered range, which may have left the node when its plan is applied again.
type recoveryProgress struct {
	Version kv.Version
	Spans   []keys.Span
}

var errStoreHalted = errors.New("the node is out of service")

// CopyStates holds values of Command.State.
type CopyStates struct {
	// Committed is the last one that is known to be committed, and Uncommitted are the later ones of the log.
	Committed   []byte
	Uncommitted [][]byte
}

// VisitCopies calls visit for each checkpoint and replica, and then done. Both run on the store's loop.
func (s *Store) VisitCopies(visit func(held recovery.Copy, states CopyStates), done func(error)) {
	s.postRecoveryTask(done, func() error {
		checkpoints, err := s.ListCheckpoints()
		for _, checkpoint := range checkpoints {
			visit(checkpoint.Copy, CopyStates{Committed: checkpoint.ApplicationState})
		}
		for _, r := range s.directory.byStartKey.Values() {
			states, scanError := s.scanUnappliedWrites(r, func(_, _ []byte) bool { return true })
			corruptSpans, listError := s.listCorruptSpans(r)
			position := r.getLogPosition()
			visit(recovery.Copy{
				Descriptor: r.descriptor, LastLogTerm: position.term, LastLogIndex: position.index,
				IsLeader: r.isLeader(), IsSuspended: s.isSuspended(r), CorruptSpans: corruptSpans, IsSalvageable: len(corruptSpans) > 0 && s.hasIntactMetadata(r),
			}, states)
			err = errors.Join(err, scanError, listError)
		}
		return err
	})
}

func (s *Store) postRecoveryTask(done func(error), task func() error) {
	s.postTask(func() {
		if s.isHalted.Load() {
			done(errStoreHalted)
		} else {
			done(task())
		}
	})
}

// VisitRecoverablePairs calls visit for every cluster key and value that a recovery of span can leave in space, and for
// some that it would replace. It then calls done. Both run on the store's loop.
func (s *Store) VisitRecoverablePairs(span keys.Span, space keys.Space, visit func(clusterKey, value []byte), done func(error)) {
	visitStored := func(storedKey, value []byte) bool {
		if clusterKey, isInSpace := bytes.CutPrefix(storedKey, space[:]); isInSpace {
			visit(clusterKey, value)
		}
		return true
	}
	s.postRecoveryTask(done, func() error {
		err := s.readCheckpoint(span, func(_ *Checkpoint, reader pebble.Reader) error {
			return scanSpan(reader, space.MakeSpan(span), visitStored)
		})
		err = errors.Join(err, s.readSalvage(span, 0, func(_ *Checkpoint, reader pebble.Reader, part keys.Span) error {
			return scanSpan(reader, space.MakeSpan(part), visitStored)
		}))
		for _, r := range s.directory.listOverlapping(span) {
			corruptSpans, listError := s.listCorruptSpans(r)
			if s.hasIntactMetadata(r) {
				corruptSpans = nil
			}
			err = errors.Join(err, listError)
			for _, intact := range span.Intersect(r.descriptor.Span).Subtract(corruptSpans) {
				err = errors.Join(err, scanSpan(s.config.Engine.DB, space.MakeSpan(intact), visitStored))
			}
			for writer := r; writer != nil; writer = s.findAbsorber(writer) {
				_, scanError := s.scanUnappliedWrites(writer, visitStored)
				err = errors.Join(err, scanError)
			}
		}
		return err
	})
}

// scanUnappliedWrites calls visit for each stored key that the commands after r.appliedIndex set.
func (s *Store) scanUnappliedWrites(r *replica, visit func(storedKey, value []byte) bool) (states CopyStates, _ error) {
	states.Committed = r.applicationState
	for index := r.appliedIndex + 1; index <= r.log.GetLastIndex(); index++ {
		entries, err := r.log.Entries(index, index+1, maxApplyBytes)
		if err != nil {
			return states, err
		} else if !isCommand(entries[0]) || len(entries[0].GetData()) == 0 {
			continue
		}
		// The bounds version, the two statistics and the state precede the batch, as in addCommand.
		decoder := codec.NewDecoder(entries[0].GetData()[1:])
		_, _, _ = decoder.ReadUint(), decoder.ReadInt(), decoder.ReadInt()
		if state := decoder.ReadBytes(); len(state) > 0 && index <= r.log.GetHardState().Commit {
			states.Committed = bytes.Clone(state)
		} else if len(state) > 0 {
			states.Uncommitted = append(states.Uncommitted, bytes.Clone(state))
		}
		batch, err := s.applier.decompressBatch(decoder.ReadRest())
		for reader := batchrepr.Read(batch); err == nil && len(reader) > 0; {
			kind, key, value, _, readError := reader.Next()
			if err = readError; err == nil && kind == pebble.InternalKeyKindSet {
				visit(key, value)
			}
		}
		if err != nil {
			return states, err
		}
	}
	return states, nil
}

// IsServing reports whether the node has verified its disk, and so votes and answers.
func (s *Store) IsServing() bool { return s.isServing.Load() }

// RecoverSpans makes this node the only member for the keys of its steps, without a quorum. The keys come from each step's
// source, and a replica's other keys are deleted. It is idempotent.
func (s *Store) RecoverSpans(request Recovery, done func(error)) {
	s.postRecoveryTask(done, func() error {
		encoded, err := s.config.Engine.Get(appendLocalKey(nil, recoveredKind, 0))
		if encoded != nil {
			err = json.Unmarshal(encoded, &request.progress)
		}
		if request.progress.Version != request.Plan.Version {
			request.progress = recoveryProgress{Version: request.Plan.Version}
		}
		for !errors.Is(err, errCorruptCheckpoint) && s.checkError(err) {
			pending := request.listPendingSteps(s.config.NodeID, keys.ClusterSpan)
			if len(pending) == 0 {
				return nil
			}
			// The steps that read the engine's tables come first, so that the others can start without a corrupt block.
			index := slices.IndexFunc(pending, func(step recovery.Step) bool {
				return step.Source.IsCheckpoint || len(s.directory.listOverlapping(step.Span)) > 0
			})
			step := pending[max(index, 0)]
			if slices.ContainsFunc(s.incomingSnapshots, func(incoming *incomingSnapshot) bool {
				return incoming.plan != nil && incoming.plan.clearedSpan.Overlaps(step.Span)
			}) {
				return fmt.Errorf("node %d is installing a snapshot with key %x", s.config.NodeID, step.Span.Start)
			}
			// The right sides of the splits in a replica's log follow in later iterations.
			if sources := s.directory.listOverlapping(step.Span); len(sources) > 0 {
				err = s.recoverReplica(sources[0], &request)
			} else if index >= 0 || !s.IsDamaged(step.Span) {
				err = s.recoverWithoutReplica(step, &request)
			} else if s.damage.isInspecting || s.damage.isPatching || s.hasRunningInstallation() {
				return fmt.Errorf("node %d is repairing a corrupt table with key %x", s.config.NodeID, step.Span.Start)
			} else if err = s.patchAbandonedTables(step.Span); err == nil {
				err = s.recoverWithoutReplica(step, &request)
			}
		}
		return err
	})
}

// recoverReplica replaces r by replicas of its pending keys with a new ID, which ignore the messages of the former members.
func (s *Store) recoverReplica(r *replica, request *Recovery) error {
	corruptSpans, err := s.listCorruptSpans(r)
	if err == nil && len(corruptSpans) > 0 {
		err = s.saveCorruptReplica(r)
	}
	if err != nil {
		return err
	}
	// The left side's log decides an unfinished merge. Both sides are on the same nodes, so both have lost their majority.
	if left := s.findAbsorber(r); left != nil {
		return s.recoverReplica(left, request)
	}
	s.stopLeading(r, ErrNotLeader)
	r.leaderID = 0
	if err := s.applyWholeLog(r); err != nil {
		return err
	}
	if err := s.saveSalvage(r, request); err != nil {
		return err
	}
	states, err := s.divideState(r, corruptSpans, request)
	if err != nil {
		return err
	} else if len(states) == 0 {
		return s.destroyReplica(r, r.id+1)
	}
	s.detachReplica(r)
	var spans []keys.Span
	for _, state := range states {
		spans = append(spans, state.descriptor.Span)
	}
	for _, superseded := range r.descriptor.Span.Subtract(spans) {
		err = errors.Join(err, s.clearSpan(superseded))
	}
	// Another survivor may continue the range of r, and add a replica here.
	if err := errors.Join(err, addWrites(s.applier.batch, listTombstoneWrites(r.rangeID, r.id+1))); err != nil {
		return err
	}
	return s.startRecoveredRanges(states, request)
}

func (s *Store) recoverWithoutReplica(step recovery.Step, request *Recovery) (err error) {
	// An interrupted attempt may have written some keys.
	if err := s.clearSpan(step.Span); err != nil {
		return err
	}
	state := makeInitialState(s.makeRecoveredDescriptor(step, request.Plan))
	if step.Source.IsCorrupt {
		state.applicationState, err = s.loadSalvage(step.Span, request.Plan.Version)
	} else {
		state.applicationState, err = s.loadCheckpoint(step.Span)
	}
	if err != nil {
		return err
	} else if err := s.measureState(&state, request); err != nil {
		return err
	}
	return s.startRecoveredRanges([]rangeState{state}, request)
}

// startRecoveredRanges commits the batch together with states.
func (s *Store) startRecoveredRanges(states []rangeState, request *Recovery) error {
	epoch, minEpoch := s.chooseRecoveryEpoch(request.Plan.Time)
	writes := slices.Concat(listEpochWrites(latestEpochID, epoch), listEpochWrites(minEpochID, minEpoch))
	for index := range states {
		state := &states[index]
		if err := s.addRecoveryCommand(state, request.MakeCommand); err != nil {
			return err
		}
		rangeID := state.descriptor.RangeID
		if uninitialized := s.directory.byID[rangeID]; uninitialized != nil {
			s.detachReplica(uninitialized)
		}
		writes = slices.Concat(writes, listTombstoneWrites(rangeID, request.Plan.ReplicaID), listStateWrites(state), listEpochWrites(rangeID, epoch))
		writes = append(writes, makeQuarantineDeletion(rangeID))
		request.progress.Spans = append(request.progress.Spans, state.descriptor.Span)
	}
	progress, err := json.Marshal(request.progress)
	if err := errors.Join(err, addWrites(s.applier.batch, append(writes, localWrite{appendLocalKey(nil, recoveredKind, 0), progress}))); err != nil {
		return err
	}
	s.commitBatch()
	// No log entry describes this change, so it must be durable before the new replicas write any.
	if err := s.config.Engine.Flush(); err != nil {
		return err
	}
	s.bootRecords.latestEpoch, s.bootRecords.hasRecovered = epoch, true
	s.bootRecords.minEpoch.Store(minEpoch)
	s.bootRecords.isOld.Store(false)
	for _, state := range states {
		s.config.Logger.Warn("recovered a range", "range_id", state.descriptor.RangeID, "database_count", state.databaseCount)
		s.config.Application.ObserveState(state.applicationState)
		if _, err := s.initializeReplica(request.Plan.ReplicaID, state); err != nil {
			return err
		}
	}
	return nil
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
