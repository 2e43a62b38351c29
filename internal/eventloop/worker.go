package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
)

// A busy worker lets other goroutines, timers and Go's network poller run after yieldInterval. Once a thread on an idle processor
// serves those, it yields only after longYieldInterval, because a yield can move it to a core with cold caches.
const yieldInterval, longYieldInterval = time.Millisecond, 4 * time.Millisecond

// worker runs batches of tasks. It moves to a new goroutine whenever its task detaches.
type worker struct {
	// task is the attached task, which was resumed at taskStartTime.
	task          atomic.Pointer[Task]
	taskStartTime atomic.Int64

	// writers holds the tasks of the batch that have called YieldToBatch. They become the batch when isWriting is set.
	batch, writers           taskQueue
	isDispatching, isWriting bool
	// sampledCount is the size of the batch that began at batchStartTime, unless it holds dispatchers.
	sampledCount int
	// now is the end of the last turn or wait.
	now, batchStartTime, nextYieldTime time.Duration
	processorCount                     int
	// isSaturated is set if every processor runs a worker.
	isSaturated bool

	// mutex guards flushes against a task that the supervisor has just detached.
	mutex   sync.Mutex
	flushes []Flusher
	_       cpu.CacheLinePad
}

func (w *worker) start() {
	w.startYieldInterval(yieldInterval)
	w.run()
}

func (w *worker) run() {
	for {
		w.now = clock.System.Now()
		if w.batch.getLength() > 0 {
			if !w.runTask(w.batch.pop()) {
				return
			}
			continue
		}
		if !w.isDispatching && !w.isWriting && processLoop.startRoundIfDue(w) {
			continue
		}
		w.runFlushes()
		w.isWriting = w.writers.getLength() > 0
		if w.isWriting {
			w.batch, w.writers = w.writers, w.batch
			continue
		}
		if w.now >= w.nextYieldTime && !w.isDispatching {
			w.yield()
		}
		if !processLoop.assignBatch(w) {
			return
		}
	}
}

// runTask reports whether t has stayed attached. Otherwise w belongs to another goroutine.
func (w *worker) runTask(t *Task) (isAttached bool) {
	t.worker, t.resumeTime = w, w.now
	t.state.Store(stateRunning)
	w.taskStartTime.Store(int64(w.now))
	w.task.Store(t)
	reason := t.resume()
	isAttached = w.task.CompareAndSwap(t, nil)
	switch {
	case isAttached && reason == yieldBatchEnd:
		w.batch.push(t)
	case isAttached && reason == yieldRound:
		processLoop.holdForRound(t)
	case isAttached && reason == yieldWrite && !w.isWriting:
		w.writers.push(t)
	default:
		t.finishYield(reason)
	}
	return isAttached
}

// addFlush does nothing and returns false unless t is attached to w.
func (w *worker) addFlush(t *Task, flusher Flusher) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isAttached := w.task.Load() == t
	if isAttached {
		w.flushes = append(w.flushes, flusher)
	}
	return isAttached
}

func (w *worker) runFlushes() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, flusher := range w.flushes {
		flusher.Flush()
	}
	w.flushes = slices.Delete(w.flushes, 0, len(w.flushes))
}

// detach reports whether t was attached to w. It is safe for concurrent use.
func (w *worker) detach(t *Task) bool {
	wasAttached := w.task.Load() == t && w.task.CompareAndSwap(t, nil)
	if wasAttached {
		go w.run()
	}
	return wasAttached
}

func (w *worker) getTaskTime(now time.Duration) time.Duration {
	return now - time.Duration(w.taskStartTime.Load())
}

func (w *worker) yield() {
	batchTime := w.now - w.batchStartTime
	if w.isSaturated {
		admission.Yield()
		w.startYieldInterval(yieldInterval)
	} else {
		// This starts a thread on an idle processor, which then waits for the network and the timers.
		runtime.Gosched()
		w.startYieldInterval(longYieldInterval)
	}
	w.batchStartTime = w.now - batchTime
}

func (w *worker) startYieldInterval(interval time.Duration) {
	w.now, w.processorCount = clock.System.Now(), runtime.GOMAXPROCS(0)
	w.nextYieldTime = w.now + interval
}

// recordWakeUp follows a wait in Go's poller.
func (w *worker) recordWakeUp() {
	w.startYieldInterval(yieldInterval)
	// This thread was the one that waited for the supervisor's timer.
	if processLoop.supervisor.expectsStall(w.now) {
		runtime.Gosched()
	}
}
