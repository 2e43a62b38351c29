// Package workerpool runs tasks on reused goroutines, whose stacks have already grown. It has no timer, which would wake an
// idle node.
package workerpool

import "sync/atomic"

// maxIdleCount bounds the goroutines that remain after a burst.
const maxIdleCount = 1024

// Pool runs any number of tasks at a time. It is safe for concurrent use.
type Pool struct {
	tasks     chan func()
	closed    <-chan struct{}
	idleCount atomic.Int32
}

// New returns a pool whose idle goroutines end when closed is closed.
func New(closed <-chan struct{}) *Pool { return &Pool{tasks: make(chan func()), closed: closed} }

// StartTask is a go statement. It does not block.
func (p *Pool) StartTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *Pool) runTasks(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the goroutine must end.
func (p *Pool) waitForTask() (task func()) {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) <= maxIdleCount {
		select {
		case task = <-p.tasks:
		case <-p.closed:
		}
	}
	return task
}
