package eventloop

// A task whose body returns is finished, unless it has asked to be suspended. A suspended task has no coroutine, so an idle
// connection has no stack that takes memory, or that each garbage collection scans and shrinks.

// InputWaiter is a connection in Go's poller.
type InputWaiter interface {
	// BlockForInput returns when a read may succeed or fail. It must need little stack.
	BlockForInput()
}

// SuspendOnSocket makes the task call next, attached, once its body has returned and a read of socket may succeed or fail. The last
// read must have left no input.
func (t *Task) SuspendOnSocket(socket *Socket, next func(*Task)) {
	t.body, t.awaitedSocket = next, socket
}

// SuspendOnWaiter is SuspendOnSocket for Go's poller, which needs a goroutine with a minimal stack. The task continues detached.
func (t *Task) SuspendOnWaiter(waiter InputWaiter, next func(*Task)) {
	t.body, t.inputWaiter = next, waiter
}

// TrySuspendOnEvent is SuspendOnSocket for an event, on which next must call Wait. It returns false unless the task is attached.
func (t *Task) TrySuspendOnEvent(event *Event, next func(*Task)) bool {
	if findAttachedTask() != t {
		return false
	}
	t.body, t.awaitedEvent = next, event
	return true
}

// runBody runs on the task's coroutine.
func (t *Task) runBody() {
	if t.awaitedSocket != nil {
		t.awaitedSocket.input.ready.parkedTask.Store(nil)
	}
	if t.awaitedEvent != nil {
		t.awaitedEvent.parkedTask.Store(nil)
		t.replyTime = t.resumeTime
	}
	body := t.body
	t.body, t.awaitedSocket, t.awaitedEvent, t.inputWaiter = nil, nil, nil, nil
	t.goroutine.Store(getGoroutine())
	body(t)
	t.goroutine.Store(0)
}

// resume runs the task until it yields. finishYield must follow.
func (t *Task) resume() yieldReason {
	if t.coroutine == nil {
		t.coroutine = idleCoroutines.takeCoroutine()
	}
	c := t.coroutine
	c.task = t
	reason, _ := c.next()
	if reason == yieldReturn {
		t.coroutine, c.task = nil, nil
		if !t.usesPool || !idleCoroutines.tryAddCoroutine(c) {
			c.stop()
		}
	}
	return reason
}

// runDetached resumes the task on the calling goroutine, until it finishes or waits for the loop.
func (t *Task) runDetached() {
	for {
		if t.inputWaiter != nil {
			t.inputWaiter.BlockForInput()
		}
		if reason := t.resume(); reason != yieldReturn || t.inputWaiter == nil {
			t.finishYield(reason)
			return
		}
	}
}

// finishYield runs on the goroutine that has resumed t. Only then may another resume it.
func (t *Task) finishYield(reason yieldReason) {
	switch {
	case reason != yieldReturn:
	case t.awaitedSocket != nil:
		t.awaitedSocket.input.ready.parkedTask.Store(t)
		if t.awaitedSocket.mayHaveInput() {
			t.wake()
		}
	case t.awaitedEvent != nil:
		t.awaitedEvent.parkedTask.Store(t)
		if t.awaitedEvent.isSet.Load() {
			t.wake()
		}
	case t.inputWaiter != nil:
		go t.runDetached()
		return
	default:
		if t.watchedContext != nil {
			t.stopWatching()
		}
		return
	}
	if !t.state.CompareAndSwap(stateRunning, stateParked) {
		processLoop.enqueue(t)
	}
}
