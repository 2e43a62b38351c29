package eventloop

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/invariants"
)

// Mode says when connections use the loop in place of Go's poller.
type Mode string

// The modes.
const (
	ModeAuto   Mode = "auto"
	ModeAlways Mode = "always"
	ModeNever  Mode = "never"
)

// Without batches, or without idle processors that Go would wake, the loop only adds latency. So ModeAuto needs
// minProcessorCount processors, and enables the loop from enablingReadRate reads per second until disablingReadRate.
//
// On a faster network than minSlowRoundTrip, the loop can double a statement's latency, which halves the rate of a few clients that
// each wait for their answer. So there the reads must also come from minBusyTaskCount lasting connections, and from half as
// many to keep it enabled. See journal/request-rounds.md.
const (
	minProcessorCount                   = 2
	minSlowRoundTrip, minBusyTaskCount  = time.Millisecond, 128
	enablingReadRate, disablingReadRate = 8000, 3000
	readRateInterval                    = 250 * time.Millisecond
	readsPerSample                      = 32
)

// selector decides whether the loop is enabled.
var selector struct {
	isEnabled atomic.Bool
	// taskCount is the number of tasks that have read in the interval intervalNumber, and in an earlier one.
	intervalNumber, taskCount atomic.Uint32

	mutex sync.Mutex
	// isFixed is set unless the mode is ModeAuto.
	isFixed       bool
	readCount     int
	intervalStart time.Duration
}

// SetMode replaces ModeAuto for the process. Each connection follows at its next read.
func SetMode(mode Mode) {
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	selector.isFixed = mode != ModeAuto
	selector.isEnabled.Store(mode == ModeAlways)
}

// CountRead precedes each read of the task, and reports whether it should use a Socket.
func (t *Task) CountRead() (isEnabled bool) {
	if number := selector.intervalNumber.Load(); t.readIntervalNumber != number {
		if t.readIntervalNumber != 0 {
			selector.taskCount.Add(1)
		}
		t.readIntervalNumber = number
	}
	if rand.N(readsPerSample) == 0 {
		addReadSample(clock.System.Now())
	}
	return IsEnabled()
}

// IsEnabled reports whether connections use the loop at their next read.
func IsEnabled() bool { return selector.isEnabled.Load() }

func addReadSample(now time.Duration) {
	s := &selector
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readCount += readsPerSample
	switch elapsed := now - s.intervalStart; {
	case s.isFixed:
	case invariants.Enabled: // Tests then cover both pollers, and the moves between them.
		s.isEnabled.Store(!s.isEnabled.Load())
	case elapsed >= readRateInterval:
		rate := float64(s.readCount) / elapsed.Seconds()
		isBusy := rate >= enablingReadRate || rate >= disablingReadRate && s.isEnabled.Load()
		taskCount := s.taskCount.Swap(0)
		hasManyTasks := taskCount >= minBusyTaskCount || taskCount >= minBusyTaskCount/2 && s.isEnabled.Load()
		toleratesDelay := hasManyTasks || processLoop.rounds.getRoundTrip() >= minSlowRoundTrip
		s.isEnabled.Store(isBusy && toleratesDelay && runtime.GOMAXPROCS(0) >= minProcessorCount)
		s.readCount, s.intervalStart = 0, now
		s.intervalNumber.Add(1)
	}
}
