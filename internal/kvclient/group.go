package kvclient

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/panics"
)

// maxParallelRequestCount bounds the requests that one transaction has in flight.
const maxParallelRequestCount = 12

// requestGroup is an errgroup that blocks only through the Runtime, and pauses the meter while it does.
type requestGroup struct {
	runtime Runtime
	meter   *admission.Meter

	mutex        sync.Mutex
	runningCount int
	firstError   error
	wake         context.CancelFunc
}

func newRequestGroup(runtime Runtime, meter *admission.Meter) *requestGroup {
	return &requestGroup{runtime: runtime, meter: meter, wake: func() {}}
}

func (t *txn) newRequestGroup() *requestGroup {
	t.isShared = true
	return newRequestGroup(t.database.client.runtime, t.meter)
}

// start runs task concurrently, unless an earlier task has failed, whose error it then returns.
func (g *requestGroup) start(task func() error) error {
	if err := g.waitUntilAtMost(maxParallelRequestCount - 1); err != nil {
		return err
	}
	g.mutex.Lock()
	g.runningCount++
	g.mutex.Unlock()
	g.runtime.Go(func() {
		err := panics.Catch(task)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.runningCount, g.firstError = g.runningCount-1, cmp.Or(g.firstError, err)
		g.wake()
	})
	return nil
}

// wait returns the first error once all tasks have ended.
func (g *requestGroup) wait() error { return g.waitUntilAtMost(0) }

func (g *requestGroup) waitUntilAtMost(runningCount int) error {
	g.meter.Pause()
	defer g.meter.Resume()
	for {
		woken, wake := context.WithCancel(context.Background())
		g.mutex.Lock()
		isDone, err := g.runningCount <= runningCount, g.firstError
		g.wake = wake
		g.mutex.Unlock()
		if !isDone {
			_ = g.runtime.Sleep(woken, 5*time.Millisecond)
		}
		wake()
		if isDone {
			return err
		}
	}
}
