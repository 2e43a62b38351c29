package replica

import (
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

// maxInboxBytes bounds the received messages that wait for the loop. Further ones are dropped.
const maxInboxBytes = 64 << 20

// events is the input of one iteration of the loop.
type events struct {
	tasks []func()
	// proposers holds the leaderships with new commands.
	proposers    []*leadership
	batches      []receivedBatch
	batchBytes   int
	writtenFrame *raftlog.Frame
	hasTick      bool
}

type receivedBatch struct {
	from        kv.NodeID
	data        []byte
	receiveTime time.Duration
}

// inbox collects events from every goroutine.
type inbox struct {
	mutex sync.Mutex
	events
	hasEvents bool
	// isLoopRunning means that the loop will look at the inbox again without being scheduled.
	isLoopRunning bool
	// isLogWriting means that a log write will end and run the loop. Commands wait for that: their leader cannot apply
	// them before its next write anyway, and so they share one entry per range and one message per peer.
	isLogWriting bool
	// isProposalTaskQueued means that proposeSubmitted will run.
	isProposalTaskQueued bool
	// missedTickCount is the number of timer periods since the loop last took a tick.
	missedTickCount int
}

// claimLoopAndUnlock ends the addition of an event, and reports whether the caller must run the loop.
func (i *inbox) claimLoopAndUnlock() bool {
	mustRun := !i.isLoopRunning
	i.hasEvents, i.isLoopRunning = true, true
	i.mutex.Unlock()
	return mustRun
}

// wakeLoopAndUnlock ends the addition of an event. The caller holds the inbox's mutex.
func (s *Store) wakeLoopAndUnlock() {
	if s.inbox.claimLoopAndUnlock() {
		s.config.Execute(LoopTask, s.runLoopTask)
	}
}

// runLoopInlineAndUnlock is wakeLoopAndUnlock for a caller that holds no other lock and can afford one iteration, which
// saves a goroutine wake-up.
func (s *Store) runLoopInlineAndUnlock() {
	if !s.inbox.claimLoopAndUnlock() {
		return
	}
	s.runIteration()
	s.inbox.mutex.Lock()
	hasEvents := s.inbox.hasEvents
	s.inbox.isLoopRunning = hasEvents
	s.inbox.mutex.Unlock()
	if hasEvents {
		s.config.Execute(LoopTask, s.runLoopTask)
	}
}

// postTask runs task in the loop, even if the store has halted. Any goroutine may call it.
func (s *Store) postTask(task func()) {
	s.inbox.mutex.Lock()
	s.inbox.tasks = append(s.inbox.tasks, task)
	s.wakeLoopAndUnlock()
}

func (s *Store) postUnlessHalted(task func()) {
	s.postTask(func() {
		if !s.isHalted.Load() {
			task()
		}
	})
}

// Receive handles a message of Transport.Send, and takes ownership of it. For an append or its acknowledgement it runs
// an iteration of the loop, which waits only if the engine stalls. It does not block otherwise.
func (s *Store) Receive(from kv.NodeID, message []byte) {
	if len(message) == 0 || s.isHalted.Load() {
		return
	}
	switch message[0] {
	case confirmRequestMessage:
		s.answerConfirmRequest(from, message[1:])
	case confirmResponseMessage:
		s.confirmer.handleResponse(from, message[1:])
	case batchMessage, appendBatchMessage, acknowledgementBatchMessage, heartbeatMessage:
		batch := receivedBatch{from: from, data: message[1:], receiveTime: s.config.Clock.Now()}
		s.inbox.mutex.Lock()
		if !s.isStarted.Load() || s.inbox.batchBytes > maxInboxBytes {
			s.inbox.mutex.Unlock()
			return
		}
		s.inbox.batches = append(s.inbox.batches, batch)
		s.inbox.batchBytes += len(batch.data)
		switch {
		case message[0] == heartbeatMessage, message[0] == appendBatchMessage && s.inbox.isLogWriting:
			s.inbox.mutex.Unlock()
		case message[0] == batchMessage:
			s.wakeLoopAndUnlock()
		default:
			s.runLoopInlineAndUnlock()
		}
	}
}

func (s *Store) runLoop() {
	for s.runIteration() {
	}
}

// runIteration handles the events in the inbox. If there are none, it releases the loop and returns false.
func (s *Store) runIteration() bool {
	s.loopMutex.Lock()
	defer s.loopMutex.Unlock()
	hasEvents := s.takeEvents()
	if hasEvents {
		s.handleEvents()
	}
	return hasEvents
}

// recoverReadError takes the store out of service if Raft has panicked on an unreadable entry, which is its only way to
// report one.
func (s *Store) recoverReadError() {
	cause := recover()
	if err, isReadError := cause.(*raftlog.ReadError); isReadError {
		s.checkError(err)
	} else if cause != nil {
		panic(cause)
	}
}

func (s *Store) handleEvents() {
	defer s.recoverReadError()
	for _, task := range s.events.tasks {
		task()
	}
	for _, proposer := range s.events.proposers {
		s.acceptCommands(proposer)
	}
	if s.isHalted.Load() {
		return
	}
	if s.events.writtenFrame != nil {
		s.finishLogWrite(s.events.writtenFrame)
	}
	for _, batch := range s.events.batches {
		s.handleBatch(batch)
	}
	if s.events.hasTick {
		s.handleTick()
	}
	// The network and the disk start first, so that both overlap with the application of entries.
	s.drainGroups()
	if s.applier.canApply() && !s.isHalted.Load() {
		s.applyQueue()
		s.drainGroups()
	}
	// A range with a backlog continues in the next iteration, so the other ranges wait for maxApplyBytes at most.
	if s.applier.canApply() {
		s.postTask(func() {})
	}
}

func (s *Store) takeEvents() bool {
	clear(s.events.tasks)
	clear(s.events.proposers)
	clear(s.events.batches)
	empty := events{tasks: s.events.tasks[:0], proposers: s.events.proposers[:0], batches: s.events.batches[:0]}
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	// Heartbeats, and appends that wait for a log write, do not set hasEvents. They stay for the next iteration.
	s.inbox.isLoopRunning = s.inbox.hasEvents
	if !s.inbox.hasEvents {
		return false
	}
	s.events, s.inbox.events, s.inbox.hasEvents = s.inbox.events, empty, false
	if s.inbox.isLogWriting && !s.events.hasTick && !s.isHalted.Load() {
		s.events.proposers, s.inbox.proposers = s.inbox.proposers, s.events.proposers
	}
	if s.events.hasTick {
		s.inbox.missedTickCount = 0
	}
	return true
}

// drainGroups takes the Raft groups' output, sends their messages and starts the log write.
func (s *Store) drainGroups() {
	if s.isHalted.Load() {
		return
	}
	// Handling one replica may append others.
	for index := 0; index < len(s.dirty); index++ {
		r := s.dirty[index]
		r.isDirty = false
		if !r.isDestroyed {
			s.proposeCommands(r)
			s.handleReady(r)
			if invariants.Enabled {
				s.checkReplica(r)
			}
		}
	}
	clear(s.dirty)
	s.dirty = s.dirty[:0]
	s.updateBacklog()
	s.sendBatches()
	s.startLogWrite()
}

func (s *Store) markDirty(r *replica) {
	if !r.isDirty {
		r.isDirty = true
		s.dirty = append(s.dirty, r)
	}
}
