package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
)

// The first byte of a normal entry. Membership changes are Raft's own entries, with the new descriptor as their context.
const (
	commandEntry byte = iota + 1
	splitEntry
	beginMergeEntry
	freezeEntry
	commitMergeEntry
	abortMergeEntry
	unfreezeEntry
	endMergeEntry
	checksumEntry
)

// applier applies the committed entries of all ranges through one engine batch.
type applier struct {
	// isLive is clear during recovery, when there is no Raft group and nothing is sent.
	isLive bool
	queue  []applyTask
	// deferred holds commands of followers, of deferredBytes in total, which follow those in queue.
	deferred      []applyTask
	deferredBytes int

	// batch is empty outside applyQueue and recovery. It holds the commands of the replicas in written, and the
	// callbacks wait for it.
	batch     *pebble.Batch
	written   []*replica
	callbacks []func(Outcome)

	bulk         bulkWriter
	minBulkBytes int

	lastCommitTick int
	// writtenBytes counts from the last periodic reclamation.
	writtenBytes uint64

	// tasks, entryBatch and the buffers are scratch space.
	tasks                     []applyTask
	entryBatch                pebble.Batch
	buffer, compressionBuffer []byte
}

type applyTask struct {
	replica *replica
	rawNode *raft.RawNode
	// message is a MsgStorageApply.
	message *raftpb.Message
}

func (t applyTask) getSize() (size int) {
	for _, entry := range t.message.Entries {
		size += len(entry.GetData())
	}
	return size
}

func (t applyTask) isObsolete() bool { return t.replica.isDestroyed || t.replica.rawNode != t.rawNode }

func (t applyTask) hasChange() bool {
	return slices.ContainsFunc(t.message.Entries, func(entry *raftpb.Entry) bool { return !isCommand(entry) })
}

// maxDeferredBytes is well below maxApplyBytes, at which Raft would stop committing a follower's entries.
const maxDeferredBytes = 32 << 10

// addTask queues committed entries. No request waits for a follower's commands, so they collect until the next tick:
// one larger batch finds the memtable in the processor's cache, and writes the range's progress once.
func (a *applier) addTask(task applyTask) {
	r := task.replica
	// Raft withholds the committed entries that exceed maxApplyBytes until this task is applied, however small it is.
	hasBacklog := task.message.Entries[len(task.message.Entries)-1].GetIndex() < r.log.GetHardState().Commit
	isUrgent := r.isLeader() || hasBacklog || task.hasChange()
	if isUrgent && !r.hasDeferredEntries {
		a.queue = append(a.queue, task)
		return
	}
	a.deferred, r.hasDeferredEntries = append(a.deferred, task), true
	a.deferredBytes += task.getSize()
	if isUrgent || a.deferredBytes >= maxDeferredBytes {
		a.queueDeferredTasks()
	}
}

func (a *applier) queueDeferredTasks() {
	for _, task := range a.deferred {
		task.replica.hasDeferredEntries = false
	}
	a.queue = append(a.queue, a.deferred...)
	clear(a.deferred)
	a.deferred, a.deferredBytes = a.deferred[:0], 0
}

// isCommand reports whether entry holds commands, or is a new leader's empty entry.
func isCommand(entry *raftpb.Entry) bool {
	data := entry.GetData()
	return entry.GetType() == raftpb.EntryNormal && (len(data) == 0 || data[0] == commandEntry)
}

// canApply reports whether applyQueue has work.
func (a *applier) canApply() bool { return a.bulk.commit == nil && len(a.queue)+len(a.bulk.tasks) > 0 }

// applyQueue completes the last bulk write, applies the entries of the ranges that have few, and starts the next bulk write.
// A small commit therefore waits for one bulk write at most.
func (s *Store) applyQueue() {
	applier := &s.applier
	if !s.applyBulkTasks() {
		return
	}
	writtenCount := len(applier.bulk.tasks)
	// Raft has withheld a backlog until now. Its write starts before the replies to these tasks, so that both overlap.
	for _, task := range applier.bulk.tasks {
		if !task.isObsolete() {
			s.handleReady(task.replica)
		}
	}
	applier.tasks, applier.bulk.tasks = applier.bulk.tasks, applier.tasks
	applier.tasks = applier.takeInlineTasks(applier.tasks)
	if !s.applyTasks(applier.tasks[writtenCount:], applier.batch) {
		return
	}
	outcome := s.writeBatch()
	s.startBulkWrite()
	s.reportOutcome(outcome)
	s.acknowledgeTasks(applier.tasks)
	for _, task := range applier.tasks {
		r := task.replica
		if task.isObsolete() {
			continue
		}
		s.advanceLeader(r)
		if !r.isActive {
			s.publishStatus(r)
		}
	}
	applier.tasks = slices.Delete(applier.tasks, 0, len(applier.tasks))
}

// acknowledgeTasks tells Raft of applied tasks, once. It must precede advanceLeader, because Raft silently drops a membership
// change while it considers an earlier one, or an entry of an earlier term, unapplied.
func (s *Store) acknowledgeTasks(tasks []applyTask) {
	for _, task := range tasks {
		if responses := task.message.Responses; len(responses) > 0 && !task.isObsolete() {
			task.message.Responses = nil
			s.stepRaft(task.replica, responses[0])
		}
	}
}

// applyTasks reports whether it succeeded. See applyEntries for batch.
func (s *Store) applyTasks(tasks []applyTask, batch *pebble.Batch) bool {
	for _, task := range tasks {
		if !s.checkError(s.applyEntries(task.replica, task.message.Entries, batch)) {
			return false
		}
	}
	return true
}

// applyEntries adds the writes of commands to batch, which is the applier's, or nil if the engine already holds them.
func (s *Store) applyEntries(r *replica, entries []*raftpb.Entry, batch *pebble.Batch) error {
	for _, entry := range entries {
		// A snapshot may have overtaken the entries.
		if r.isDestroyed || entry.GetIndex() <= r.appliedIndex {
			continue
		}
		var err error
		if isCommand(entry) {
			err = s.applyCommand(r, entry, batch)
		} else {
			err = s.applyChange(r, entry)
		}
		if err != nil {
			return fmt.Errorf("apply log index %d of range %d: %w", entry.GetIndex(), r.rangeID, err)
		}
	}
	return nil
}

// applyCommand applies commands, or a new leader's empty entry.
func (s *Store) applyCommand(r *replica, entry *raftpb.Entry, batch *pebble.Batch) error {
	applier := &s.applier
	if !r.hasUnreportedProgress {
		r.hasUnreportedProgress = true
		applier.written = append(applier.written, r)
	}
	r.hasUnwrittenProgress = batch != nil
	if err := s.addCommand(r, &r.rangeProgress, entry, batch); err != nil {
		return err
	}
	// A leadership starts with every earlier entry applied, so all commands that follow are its own, in order.
	if r.leadership != nil && len(entry.GetData()) > 0 {
		applier.callbacks = r.leadership.completeEntry(applier.callbacks)
	} else if r.abandonedEntryCount > 0 && len(entry.GetData()) > 0 {
		r.abandonedEntryCount--
	}
	return nil
}

// addCommand advances progress by entry, and adds the entry's writes to batch unless that is nil.
func (s *Store) addCommand(r *replica, progress *rangeProgress, entry *raftpb.Entry, batch *pebble.Batch) error {
	progress.appliedIndex, progress.appliedTerm = entry.GetIndex(), entry.GetTerm()
	if len(entry.GetData()) == 0 {
		return nil
	}
	decoder := codec.NewDecoder(entry.GetData()[1:])
	// A leader proposes no command after a split, merge or freeze, so a mismatch means that the replica has diverged.
	if boundsVersion := decoder.ReadUint(); boundsVersion != r.boundsVersion || r.frozenBy != (mergeID{}) {
		return fmt.Errorf("the command has bounds version %d, but the range has version %d or is frozen",
			boundsVersion, r.boundsVersion)
	}
	progress.sizeBytes += decoder.ReadInt()
	progress.databaseCount += decoder.ReadInt()
	if state := decoder.ReadBytes(); !bytes.Equal(state, progress.applicationState) {
		progress.applicationState = bytes.Clone(state)
	}
	if batch == nil {
		return nil
	}
	entryBatch := &s.applier.entryBatch
	if plain, err := s.applier.decompressBatch(decoder.ReadRest()); err != nil {
		return err
	} else if err := entryBatch.SetRepr(plain); err != nil {
		return err
	}
	if invariants.Enabled {
		checkCommandKeys(r, entryBatch.Repr())
	}
	return batch.Apply(entryBatch, nil)
}

func (s *Store) addProgress(r *replica, progress *rangeProgress, batch *pebble.Batch) error {
	applier := &s.applier
	applier.buffer = appendLocalKey(applier.buffer[:0], progressKind, r.rangeID)
	keyLength := len(applier.buffer)
	applier.buffer = progress.appendProgress(applier.buffer)
	return batch.Set(applier.buffer[:keyLength], applier.buffer[keyLength:], nil)
}

// commitBatch makes the applied entries visible in the engine, and reports their outcome.
func (s *Store) commitBatch() { s.reportOutcome(s.writeBatch()) }

func (s *Store) writeBatch() Outcome {
	applier := &s.applier
	var err error
	for _, r := range applier.written {
		if r.hasUnwrittenProgress {
			err = errors.Join(err, s.addProgress(r, &r.rangeProgress, applier.batch))
		}
	}
	if err == nil && !applier.batch.Empty() {
		s.recordEngineWrite(applier.batch)
		err = applier.batch.Commit(pebble.NoSync)
		applier.batch.Reset()
	}
	if !s.checkError(err) {
		return Unknown
	}
	return Applied
}

func (s *Store) recordEngineWrite(batch *pebble.Batch) {
	s.applier.writtenBytes += uint64(batch.Len())
	s.applier.lastCommitTick = s.tickCount
	s.hasWritten.Store(true)
}

func (s *Store) reportOutcome(outcome Outcome) {
	applier := &s.applier
	for _, r := range applier.written {
		r.hasUnreportedProgress, r.hasUnwrittenProgress = false, false
		r.log.MarkApplied(r.appliedIndex)
		if r.databaseCount != r.status.DatabaseCount {
			s.publishStatus(r)
		}
		s.config.Application.ObserveState(r.applicationState)
	}
	for _, callback := range applier.callbacks {
		callback(outcome)
	}
	clear(applier.written)
	clear(applier.callbacks)
	applier.written, applier.callbacks = applier.written[:0], applier.callbacks[:0]
}

// applyChange applies an entry other than a command, atomically and in a batch of its own.
func (s *Store) applyChange(r *replica, entry *raftpb.Entry) error {
	s.commitBatch()
	// Whatever this entry leads to in the log, such as a new range's records, must imply that a restart replays it.
	r.log.WriteHardState()
	r.appliedIndex, r.appliedTerm, r.isChangePending = entry.GetIndex(), entry.GetTerm(), false
	if entry.GetType() != raftpb.EntryNormal {
		return s.applyMembershipChange(r, entry)
	}
	decoder := codec.NewDecoder(entry.GetData()[1:])
	switch kind := entry.GetData()[0]; kind {
	case splitEntry:
		return s.applySplit(r, &decoder)
	case commitMergeEntry:
		return s.applyMergeCommit(r)
	case beginMergeEntry, freezeEntry, abortMergeEntry, unfreezeEntry, endMergeEntry:
		return s.applyMergeStep(r, kind, &decoder)
	case checksumEntry:
		return s.applyChecksum(r, &decoder)
	default:
		return fmt.Errorf("unknown entry kind %d", kind)
	}
}

// commitChange adds a replica's state to the batch, commits it and publishes the result.
func (s *Store) commitChange(r *replica) error {
	if err := addWrites(s.applier.batch, listStateWrites(&r.rangeState)); err != nil {
		return err
	}
	s.commitBatch()
	r.log.MarkApplied(r.appliedIndex)
	if r.leadership != nil {
		r.leadership.descriptor.Store(r.descriptor)
	}
	s.publishStatus(r)
	return nil
}
