// Package eventloop runs the short work of many connections in batches, on as few threads as their load needs.
//
// Go's scheduler wakes a thread for almost every goroutine that becomes runnable, and alternates between system calls and
// user code, so that both run with cold caches. Here each connection is a coroutine, a Task. A worker polls the sockets, takes a
// batch of ready tasks and resumes each. It then sends their requests to other nodes together, and last their output.
//
// A task may do whatever a goroutine may. Before it blocks or runs long, it detaches, and the loop continues on another
// goroutine. A supervisor detaches a task that has not done so. See journal/event-loop.md.
package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxWorkerCount = 64
	// A batch is sized for half a round's period, and at least minBatchTime. Another worker starts when a whole batch waits for each, and
	// stops when less than half a batch waits. The loop is overloaded if overloadTime waits for each, and no processor is left for another.
	minBatchTime, overloadTime = 500 * time.Microsecond, 2 * time.Millisecond
	// minTaskTime is the least estimate of a task's turn, which follows about the last taskTimeSampleCount batches.
	minTaskTime, taskTimeSampleCount = 5 * time.Microsecond, 16
)

// loop has at least one worker from start on.
type loop struct {
	poller  *poller
	workers [maxWorkerCount]worker
	// usedWorkerCount bounds the indexes of the workers that have ever run.
	usedWorkerCount atomic.Int32
	isOverloaded    atomic.Bool
	supervisor      supervisor

	mutex      sync.Mutex
	startError error
	// dispatchers and ready hold the runnable tasks, with and without Task.isDispatcher.
	dispatchers, ready taskQueue
	rounds             roundSchedule
	// taskTime estimates one turn of a task.
	taskTime time.Duration
	// stoppedWorkers have run before. workerCount is the number of the others.
	stoppedWorkers []*worker
	workerCount    int
	// isPolling is set while a worker uses poller, and isWaiting while only input or an interrupt ends that.
	isPolling, isWaiting bool
}

// processLoop is the only loop, as Go has only one network poller.
var processLoop = loop{taskTime: minTaskTime}

// start acts only once, and then repeats its result.
func (l *loop) start() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.poller == nil {
		l.poller, l.startError = newPoller()
		if l.startError == nil {
			l.addWorkerLocked()
		}
	}
	return l.startError
}

func (l *loop) addWorkerLocked() {
	if len(l.stoppedWorkers) == 0 {
		l.stoppedWorkers = append(l.stoppedWorkers, &l.workers[l.usedWorkerCount.Add(1)-1])
	}
	lastIndex := len(l.stoppedWorkers) - 1
	go l.stoppedWorkers[lastIndex].start()
	l.stoppedWorkers, l.workerCount = l.stoppedWorkers[:lastIndex], l.workerCount+1
}

func (l *loop) enqueue(t *Task) {
	l.mutex.Lock()
	if t.isDispatcher {
		l.dispatchers.push(t)
	} else {
		l.ready.push(t)
	}
	wasWaiting := l.isWaiting
	l.isWaiting = false
	l.mutex.Unlock()
	if wasWaiting {
		l.poller.interruptWait()
	}
}

// assignBatch gives w its next tasks, which may be none. It returns false if w is no longer needed.
func (l *loop) assignBatch(w *worker) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.sampledCount > 0 {
		sample := min((w.now-w.batchStartTime)/time.Duration(w.sampledCount), 2*l.taskTime)
		l.taskTime, w.sampledCount = max(minTaskTime, l.taskTime+(sample-l.taskTime)/taskTimeSampleCount), 0
	}
	if !w.isDispatching && !l.isPolling {
		l.pollLocked(w)
	}
	w.isDispatching = !w.isDispatching && l.dispatchers.getLength() > 0
	if w.isDispatching {
		l.dispatchers.moveTo(&w.batch, l.dispatchers.getLength())
		return true
	}
	batchTime := max(minBatchTime, l.rounds.getPeriod()/2)
	if l.workerCount > 1 && l.getBacklogLocked() < batchTime/2 {
		l.stoppedWorkers, l.workerCount = append(l.stoppedWorkers, w), l.workerCount-1
		return false
	}
	w.sampledCount, w.batchStartTime = min(l.ready.getLength(), int(batchTime/l.taskTime)+1), w.now
	l.ready.moveTo(&w.batch, w.sampledCount)
	w.isSaturated = l.workerCount >= min(w.processorCount, maxWorkerCount)
	backlog := l.getBacklogLocked() / time.Duration(l.workerCount)
	if backlog >= batchTime && !w.isSaturated {
		l.addWorkerLocked()
	}
	if isOverloaded := backlog >= overloadTime && w.isSaturated; isOverloaded != l.isOverloaded.Load() {
		l.isOverloaded.Store(isOverloaded)
	}
	return true
}

// getBacklogLocked returns how long one worker would take for the ready tasks.
func (l *loop) getBacklogLocked() time.Duration {
	return time.Duration(l.ready.getLength()) * l.taskTime
}

func (l *loop) isIdleLocked() bool {
	return l.workerCount == 1 && l.ready.getLength()+l.dispatchers.getLength() == 0
}

// pollLocked polls the sockets, without the mutex. The last worker waits until a task is runnable, unless it has a round to start.
func (l *loop) pollLocked(w *worker) {
	l.isPolling = true
	delay := l.rounds.getPollDelay(w.now)
	isDelayed := delay > 0 && l.isIdleLocked()
	l.mutex.Unlock()
	if isDelayed {
		l.poller.sleep(delay)
		w.recordWakeUp()
	}
	l.poller.poll()
	l.mutex.Lock()
	for l.isIdleLocked() && l.rounds.held.getLength() == 0 {
		l.isWaiting = true
		l.mutex.Unlock()
		l.poller.waitForInput()
		l.mutex.Lock()
		l.isWaiting = false
		l.mutex.Unlock()
		w.recordWakeUp()
		l.poller.poll()
		l.mutex.Lock()
	}
	l.isPolling = false
	l.rounds.lastPollTime = w.now
	l.supervisor.recordPoll()
}
