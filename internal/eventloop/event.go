package eventloop

import (
	"context"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/prefetch"
)

// Event is a flag for which an attached task can wait without detaching. One goroutine at a time may wait.
type Event struct {
	isSet atomic.Bool
	// The waiter is parkedTask, or a goroutine that has set isBlocked and receives from wakeUp.
	parkedTask atomic.Pointer[Task]
	isBlocked  atomic.Bool
	wakeUp     chan struct{}
}

// Set ends the current or the next Wait. It does not block.
func (e *Event) Set() {
	e.isSet.Store(true)
	if t := e.parkedTask.Load(); t != nil {
		t.wake()
	} else if e.isBlocked.Load() {
		select {
		case e.wakeUp <- struct{}{}:
		default:
		}
	}
}

// Wait clears the flag once it is set. It returns false if ctx is done first.
func (e *Event) Wait(ctx context.Context) bool {
	if e.isSet.Swap(false) {
		return true
	}
	t := findAttachedTask()
	isSet := e.waitAsTask(ctx, t)
	if t != nil {
		t.replyTime = t.resumeTime
	}
	return isSet
}

// waitAsTask is Wait for the caller's task t, which may be nil or detached.
func (e *Event) waitAsTask(ctx context.Context, t *Task) bool {
	if t == nil {
		return e.block(ctx)
	} else if t.isThreadLocked {
		t.Detach()
		return e.block(ctx)
	}
	e.parkedTask.Store(t)
	defer e.parkedTask.Store(nil)
	switch {
	case ctx.Done() == nil || ctx == t.watchedContext:
	case t.watchedContext == nil || t.watchedContext.Err() != nil:
		t.watchedContext, t.stopWatching = ctx, context.AfterFunc(ctx, t.wake)
	default:
		defer context.AfterFunc(ctx, t.wake)()
	}
	for !e.isSet.Swap(false) {
		if ctx.Err() != nil {
			return false
		}
		t.park()
	}
	return true
}

func (e *Event) block(ctx context.Context) bool {
	if e.wakeUp == nil {
		e.wakeUp = make(chan struct{}, 1)
	}
	e.isBlocked.Store(true)
	defer e.isBlocked.Store(false)
	for !e.isSet.Swap(false) {
		select {
		case <-e.wakeUp:
			prefetch.LoadStack()
		case <-ctx.Done():
			return false
		}
	}
	return true
}
