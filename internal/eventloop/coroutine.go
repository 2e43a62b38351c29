package eventloop

import (
	"iter"
	"sync"
)

// maxIdleCoroutineCount bounds the stacks that remain after a burst.
const maxIdleCoroutineCount = 512

type yieldReason uint8

const (
	yieldPark yieldReason = iota
	yieldBatchEnd
	yieldRound
	yieldWrite
	// yieldReturn means that the task's body has returned, so the coroutine is free.
	yieldReturn
)

// coroutine is a stack on which tasks run, one after another.
type coroutine struct {
	next  func() (yieldReason, bool)
	stop  func()
	yield func(yieldReason) bool
	task  *Task
}

func newCoroutine() *coroutine {
	c := new(coroutine)
	c.next, c.stop = iter.Pull(func(yield func(yieldReason) bool) {
		c.yield = yield
		for isNeeded := true; isNeeded; isNeeded = yield(yieldReturn) {
			c.task.runBody()
		}
	})
	return c
}

// coroutinePool returns the most recently used coroutine, whose stack has grown and is in the processor's cache. A sync.Pool would
// drop coroutines without stopping them.
type coroutinePool struct {
	mutex sync.Mutex
	idle  []*coroutine
}

var idleCoroutines coroutinePool

func (p *coroutinePool) takeCoroutine() (taken *coroutine) {
	p.mutex.Lock()
	if lastIndex := len(p.idle) - 1; lastIndex >= 0 {
		taken, p.idle = p.idle[lastIndex], p.idle[:lastIndex]
	}
	p.mutex.Unlock()
	if taken == nil {
		return newCoroutine()
	}
	return taken
}

// tryAddCoroutine returns false if the pool is full.
func (p *coroutinePool) tryAddCoroutine(c *coroutine) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasRoom := len(p.idle) < maxIdleCoroutineCount
	if hasRoom {
		p.idle = append(p.idle, c)
	}
	return hasRoom
}
