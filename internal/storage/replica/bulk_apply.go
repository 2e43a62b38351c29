package replica

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// defaultMinBulkBytes take the memtable about 200 µs, which is several times the cost of a goroutine switch.
const defaultMinBulkBytes = 8 << 10

// bulkWriter commits the commands of busy ranges to the engine, one batch at a time, while the loop continues to replicate.
// The engine is then ahead of those replicas' rangeProgress, until applyBulkTasks. No other entry is applied meanwhile,
// because Pebble publishes batches in order.
type bulkWriter struct {
	// tasks hold only commands. They are in batch, or in the engine once commit has returned.
	tasks []applyTask
	batch *pebble.Batch
	// commit is nil unless a write is in progress. Its first call writes batch, and the others wait for that.
	commit    func() error
	startTick int
}

// bulkState is scratch space of a replica for one call of applyQueue.
type bulkState struct {
	queuedBytes     int
	hasQueuedChange bool
	// progress is the replica's after the entries in the batch.
	progress rangeProgress
}

// takeInlineTasks moves the queue's tasks to inline, except for those of busy ranges.
func (a *applier) takeInlineTasks(inline []applyTask) []applyTask {
	for _, task := range a.queue {
		task.replica.bulk = bulkState{}
	}
	for _, task := range a.queue {
		state := &task.replica.bulk
		state.queuedBytes, state.hasQueuedChange = state.queuedBytes+task.getSize(), state.hasQueuedChange || task.hasChange()
	}
	a.queue = slices.DeleteFunc(a.queue, func(task applyTask) bool {
		isInline := task.replica.bulk.queuedBytes < a.minBulkBytes || task.replica.bulk.hasQueuedChange
		if isInline {
			inline = append(inline, task)
		}
		return isInline
	})
	return inline
}

// startBulkWrite writes the queued commands in the background, and then runs the loop.
func (s *Store) startBulkWrite() {
	writer := &s.applier.bulk
	if len(s.applier.queue) == 0 {
		return
	}
	writer.tasks, s.applier.queue = s.applier.queue, writer.tasks
	for _, task := range writer.tasks {
		task.replica.bulk.progress = task.replica.rangeProgress
	}
	batch := writer.batch
	for _, task := range writer.tasks {
		if !task.replica.isDestroyed && !s.checkError(s.addBulkTask(task, batch)) {
			return
		}
	}
	commit := sync.OnceValue(func() error {
		defer batch.Reset()
		return batch.Commit(pebble.NoSync)
	})
	writer.commit, writer.startTick = commit, s.tickCount
	s.recordEngineWrite(batch)
	s.config.Execute(BackgroundTask, func() {
		if s.runGuarded(commit) {
			s.inbox.mutex.Lock()
			s.inbox.tasks = append(s.inbox.tasks, func() { writer.commit = nil })
			s.runLoopInlineAndUnlock()
		}
	})
}

func (s *Store) addBulkTask(task applyTask, batch *pebble.Batch) error {
	r, progress := task.replica, &task.replica.bulk.progress
	for _, entry := range task.message.Entries {
		if entry.GetIndex() <= progress.appliedIndex {
			continue
		}
		if err := s.addCommand(r, progress, entry, batch); err != nil {
			return fmt.Errorf("write log index %d of range %d: %w", entry.GetIndex(), r.rangeID, err)
		}
	}
	return s.addProgress(r, progress, batch)
}

// awaitBulkWrite blocks the loop until the engine holds the bulk writer's tasks, and reports whether it does.
func (s *Store) awaitBulkWrite() bool {
	commit := s.applier.bulk.commit
	return !s.isHalted.Load() && (commit == nil || s.checkError(commit()))
}

// awaitStalledBulkWrite lets a stalled engine stall the loop, whose delay is what failure detection measures.
func (s *Store) awaitStalledBulkWrite() {
	if s.tickCount > s.applier.bulk.startTick+1 {
		s.awaitBulkWrite()
	}
}

// applyBulkTasks advances the replicas to the engine's state. It is idempotent, and commitBatch must follow it.
func (s *Store) applyBulkTasks() bool {
	tasks := s.applier.bulk.tasks
	if !s.awaitBulkWrite() || !s.applyTasks(tasks, nil) {
		return false
	}
	s.acknowledgeTasks(tasks)
	return true
}
