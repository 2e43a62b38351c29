package storagetest

import (
	"sync"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// A RunningClock is read every sampleInterval, and advances by at most maxStep between two reads.
const sampleInterval, maxStep = 10 * time.Millisecond, 100 * time.Millisecond

// RunningClock omits the stalls of the process. In one process with its query nodes, storage would take a stall of a second
// for their death, and end their locks. Timers use real time, so they can fire early.
type RunningClock struct {
	clock.Clock
	mutex         sync.Mutex
	readTime, now time.Duration
}

// NewRunningClock returns a clock that runs until the test ends.
func NewRunningClock(t testing.TB) *RunningClock {
	c := &RunningClock{Clock: clock.System, readTime: clock.System.Now(), now: clock.System.Now()}
	go func() {
		for clock.SystemRuntime.Sleep(t.Context(), sampleInterval) == nil {
			c.Now()
		}
	}()
	return c
}

// Now implements clock.Clock.
func (c *RunningClock) Now() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	readTime := c.Clock.Now()
	c.now, c.readTime = c.now+min(readTime-c.readTime, maxStep), readTime
	return c.now
}
