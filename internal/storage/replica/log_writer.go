package replica

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/storage/raftlog"
)

// maxRetainedLogBytes bounds the log, and so the time of a start, while followers catch up. Leading a larger
// range raises it to that range's size.
const maxRetainedLogBytes = 8 << 30

// defaultMaxLogIndexBytes locates about ten million entries.
const defaultMaxLogIndexBytes = 256 << 20

// checkpointReplacementTicks is the least time between two calls of raftlog.Log.ReplaceCheckpoint.
const checkpointReplacementTicks = 5

// logWriter is the state of the group commit. One frame is written at a time, and the next collects meanwhile.
type logWriter struct {
	isWriting bool
	startTime time.Duration
	// writeTickCount is the number of ticks for which the current write has run.
	writeTickCount int
	// current waits for the frame being written, and next for the pending records.
	current, next []syncWaiter
	// isUrgent means that something in next cannot be deferred.
	isUrgent     bool
	isCompacting bool
	// retainedTick is the last at which followers postponed a compaction.
	retainedTick int
	// checkpointSequence is that of the last checkpoint, and replacedSequence that of the last in a new file.
	checkpointSequence, replacedSequence uint64
	nextReplacementTick                  int
	isCheckpointing                      bool
}

// syncWaiter is either a callback, or the responses that rawNode may emit only after a sync.
type syncWaiter struct {
	callback  func()
	replica   *replica
	rawNode   *raft.RawNode
	responses []*raftpb.Message
	// isDeferrable is the result of isWriteDeferrable.
	isDeferrable bool
}

// awaitSync runs waiter once everything written to the log so far is durable, which may be at once.
func (s *Store) awaitSync(waiter syncWaiter) {
	switch writer := &s.logWriter; {
	case s.log.HasPendingRecords():
		writer.next, writer.isUrgent = append(writer.next, waiter), writer.isUrgent || !waiter.isDeferrable
	case writer.isWriting:
		writer.current = append(writer.current, waiter)
	default:
		s.releaseWaiter(waiter)
	}
}

func (s *Store) releaseWaiter(waiter syncWaiter) {
	if waiter.callback != nil {
		waiter.callback()
		return
	}
	r := waiter.replica
	for index, response := range waiter.responses {
		if index+1 < len(waiter.responses) && isImpliedBy(response, waiter.responses[index+1]) {
			continue
		}
		if response.GetTo() != uint64(r.id) {
			s.sendRaftMessage(r, raftRecord, response)
		} else if r.rawNode == waiter.rawNode && !r.isDestroyed {
			s.stepRaft(r, response)
		}
	}
}

// isImpliedBy reports whether response acknowledges a prefix of what next acknowledges.
func isImpliedBy(response, next *raftpb.Message) bool {
	return response.GetType() == raftpb.MsgAppResp && next.GetType() == raftpb.MsgAppResp &&
		!response.GetReject() && !next.GetReject() && response.GetTo() == next.GetTo() &&
		response.GetTerm() == next.GetTerm() && response.GetIndex() <= next.GetIndex()
}

func (s *Store) startLogWrite() {
	writer := &s.logWriter
	if writer.isWriting || !s.log.HasPendingRecords() || s.canDeferLogWrite() {
		return
	}
	if s.bootRecords.isSaveDue {
		s.saveDiskVersions()
	}
	writer.isWriting, writer.isUrgent = true, false
	writer.current, writer.next = writer.next, writer.current
	frame := s.log.TakeFrame()
	s.inbox.mutex.Lock()
	s.inbox.isLogWriting = true
	s.inbox.mutex.Unlock()
	startTime := s.config.Clock.Now()
	writer.startTime = startTime
	// As for a background task, Close waits for the write.
	s.backgroundMutex.RLock()
	isStarted := frame.StartWrite(func(err error) {
		s.backgroundMutex.RUnlock()
		if s.checkError(err) {
			s.reportLogWrite(frame, startTime)
		}
	})
	if isStarted {
		return
	}
	s.backgroundMutex.RUnlock()
	s.config.Execute(LogWriteTask, func() {
		if s.runGuarded(frame.Write) {
			s.reportLogWrite(frame, startTime)
		}
	})
}

// reportLogWrite passes a durable frame to the loop.
func (s *Store) reportLogWrite(frame *raftlog.Frame, startTime time.Duration) {
	duration := s.config.Clock.Now() - startTime
	s.slowness.recordWrite(duration)
	if s.config.OnLogWrite != nil {
		s.config.OnLogWrite(duration)
	}
	s.inbox.mutex.Lock()
	s.inbox.writtenFrame, s.inbox.isLogWriting = frame, false
	s.runLoopInlineAndUnlock()
}

func (s *Store) finishLogWrite(frame *raftlog.Frame) {
	writer := &s.logWriter
	s.log.FinishFrame(frame)
	writer.isWriting, writer.writeTickCount = false, 0
	for _, waiter := range writer.current {
		s.releaseWaiter(waiter)
	}
	clear(writer.current)
	writer.current = writer.current[:0]
	s.compactLog()
}

func (s *Store) saveCheckpoint() {
	writer, sequence := &s.logWriter, s.log.GetDurableSequence()
	replacesFile := writer.replacedSequence != sequence && s.tickCount >= writer.nextReplacementTick
	if writer.isCheckpointing || writer.checkpointSequence == sequence && !replacesFile {
		return
	}
	save := s.log.SaveCheckpoint
	if replacesFile {
		save, writer.replacedSequence, writer.nextReplacementTick = s.log.ReplaceCheckpoint, sequence, s.tickCount+checkpointReplacementTicks
	}
	writer.isCheckpointing, writer.checkpointSequence = true, sequence
	s.runInBackground(func() error {
		s.measureFreeSpace()
		return save(sequence)
	}, func() { writer.isCheckpointing = false })
}

// measureFreeSpace runs in the background. A filesystem that does not tell its usage counts as large.
func (s *Store) measureFreeSpace() {
	usage, err := s.config.Engine.FS.GetDiskUsage(s.config.Engine.Directory)
	if err != nil {
		usage.AvailBytes = math.MaxInt64
	}
	s.freeDiskBytes.Store(int64(min(usage.AvailBytes, math.MaxInt64)))
}

// compactLog runs the steps of raftlog.Compaction if the log is too large.
func (s *Store) compactLog() {
	// Retention is judged once per tick, because that visits every group.
	if s.logWriter.isCompacting || s.logWriter.retainedTick == s.tickCount || s.isRewinding() {
		return
	}
	maxBytes := int64(maxRetainedLogBytes)
	for _, r := range s.active {
		if r.sizeBytes > maxBytes && r.isLeader() {
			maxBytes = r.sizeBytes
		}
	}
	// The log may take a third of the space that it and the free space have together.
	compaction := s.log.StartCompaction(raftlog.Retention{
		GetIndex: s.getRetainedIndex, MaxBytes: min(maxBytes, s.freeDiskBytes.Load()/2), MaxIndexBytes: cmp.Or(s.config.MaxLogIndexBytes, defaultMaxLogIndexBytes),
	})
	if compaction == nil {
		if s.log.NeedsCompaction() {
			s.logWriter.retainedTick = s.tickCount
		}
		return
	}
	s.logWriter.isCompacting = true
	s.runInBackground(s.config.Engine.Flush, func() {
		if !s.checkError(compaction.TruncateGroups()) {
			return
		}
		s.awaitSync(syncWaiter{callback: func() {
			s.runInBackground(compaction.RemoveSegments, func() { s.logWriter.isCompacting = false })
		}})
	})
}
