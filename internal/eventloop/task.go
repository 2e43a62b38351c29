package eventloop

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// The values of Task.state.
const (
	stateRunning = iota
	stateParked
	// stateRunnable means that the task is queued, or will be as soon as it has yielded.
	stateRunnable
)

// Task runs on a coroutine. It is attached while a worker runs it. Otherwise it is detached, and behaves as an ordinary goroutine
// until it next waits for the input of its Socket. Only the task itself calls its methods. The zero value stands for a goroutine that
// never attaches.
type Task struct {
	// coroutine is nil, and goroutine is zero, while the task is suspended.
	coroutine *coroutine
	goroutine atomic.Uintptr
	state     atomic.Int32
	usesPool  bool
	// readIntervalNumber is the selector's interval of the last CountRead.
	readIntervalNumber uint32
	// body is the function that runs next, after a wait for awaitedSocket, awaitedEvent or inputWaiter if one is set.
	body          func(*Task)
	awaitedSocket *Socket
	awaitedEvent  *Event
	inputWaiter   InputWaiter
	// worker is the last that has run the task.
	worker                       *worker
	isThreadLocked, isDispatcher bool
	// A worker has last resumed the task at resumeTime, and at replyTime for an Event.Wait.
	resumeTime, replyTime time.Duration
	// watchedContext wakes the task when it is done. Most waits of a task have the same context.
	watchedContext context.Context
	stopWatching   func() bool
}

// getGoroutine returns the address of the calling goroutine's descriptor.
func getGoroutine() uintptr

// Run calls body in a new task, which starts detached. It returns when body has returned or has first attached.
func Run(body func(*Task)) { (&Task{body: body, coroutine: newCoroutine()}).runDetached() }

// RunPooled is Run on reused coroutines, and its task may be suspended. The whole process shares those, so a simulation must not call it.
func RunPooled(body func(*Task)) { (&Task{body: body, usesPool: true}).runDetached() }

// findAttachedTask returns the calling goroutine's task if that is attached, and otherwise nil.
func findAttachedTask() *Task {
	goroutine := getGoroutine()
	for index := range processLoop.usedWorkerCount.Load() {
		if t := processLoop.workers[index].task.Load(); t != nil && t.goroutine.Load() == goroutine {
			return t
		}
	}
	return nil
}

// wake ends the current or the next park. It is safe for concurrent use.
func (t *Task) wake() {
	if t.state.Swap(stateRunnable) == stateParked {
		processLoop.enqueue(t)
	}
}

// park returns after a wake, attached.
func (t *Task) park() { t.coroutine.yield(yieldPark) }

// YieldToBatch precedes a write. An attached task continues when the others of its batch have run, and their requests are sent.
func (t *Task) YieldToBatch() { t.yieldIfAttached(yieldWrite) }

// YieldToBatchEnd lets the other tasks of an attached caller's batch run. The caller's next request is sent with theirs.
func YieldToBatchEnd() {
	if t := findAttachedTask(); t != nil {
		t.yieldIfAttached(yieldBatchEnd)
	}
}

func (t *Task) yieldIfAttached(reason yieldReason) {
	if t.worker != nil && t.worker.task.Load() == t && !t.isThreadLocked {
		t.state.Store(stateRunnable)
		t.coroutine.yield(reason)
	}
}

// MarkDispatcher makes the task, which only wakes others, run before each batch.
func (t *Task) MarkDispatcher() { t.isDispatcher = true }

// IsLoopOverloaded reports whether tasks wait although every processor runs a worker.
func (*Task) IsLoopOverloaded() bool { return processLoop.isOverloaded.Load() }

// Detach precedes long work, and every wait other than for an Event. The loop continues on another goroutine.
func (t *Task) Detach() {
	if t.worker != nil {
		t.worker.detach(t)
	}
}

// SetThreadLocked must accompany runtime.LockOSThread and UnlockOSThread: Go cannot switch from a locked coroutine.
func (t *Task) SetThreadLocked(isLocked bool) { t.isThreadLocked = isLocked }

// Flusher holds output that several tasks add to.
type Flusher interface {
	// Flush must not block.
	Flush()
}

// IsAttached reports whether the caller is an attached task.
func IsAttached() bool { return findAttachedTask() != nil }

// FlushAfterBatch calls flusher when the other tasks of the caller's batch have run, or at once if there is no batch.
func FlushAfterBatch(flusher Flusher) {
	if t := findAttachedTask(); t == nil || !t.worker.addFlush(t, flusher) {
		flusher.Flush()
	}
}

// Runtime is clock.SystemRuntime for code that a task may call.
var Runtime clock.Runtime = detachingRuntime{clock.SystemRuntime}

type detachingRuntime struct{ clock.Runtime }

func (r detachingRuntime) Sleep(ctx context.Context, delay time.Duration) error {
	if t := findAttachedTask(); t != nil {
		t.Detach()
	}
	return r.Runtime.Sleep(ctx, delay)
}
