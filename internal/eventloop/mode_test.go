// With assertions, ModeAuto alternates.
//go:build !race && !invariants

package eventloop

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/clock"
)

func TestAutomaticModeFollowsLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer SetRoundTrip(0)
	defer SetMode(ModeAlways)
	SetMode(ModeAuto)
	for _, step := range []struct {
		name                                string
		readRate, taskCount, processorCount int
		roundTrip                           time.Duration
		isEnabled                           bool
	}{
		{"moderate load", 5000, 32, 4, time.Millisecond, false},
		{"high load", 10000, 32, 4, time.Millisecond, true},
		{"moderate load after high load", 5000, 32, 4, time.Millisecond, true},
		{"low load", 2000, 32, 4, time.Millisecond, false},
		{"one processor", 10000, 32, 1, time.Millisecond, false},
		{"many clients on a fast network", 10000, 1000, 4, 400 * time.Microsecond, true},
		{"fewer clients after many", 10000, 100, 4, 400 * time.Microsecond, true},
		{"few clients on a fast network", 10000, 32, 4, 400 * time.Microsecond, false},
		{"more clients after few", 10000, 100, 4, 400 * time.Microsecond, false},
	} {
		runtime.GOMAXPROCS(step.processorCount)
		SetRoundTrip(step.roundTrip)
		selector.intervalStart = clock.System.Now() + time.Hour
		selector.intervalNumber.Add(2)
		for range step.taskCount {
			new(Task).CountRead() // A new connection does not count.
			task := &Task{readIntervalNumber: 1}
			for range 10 {
				task.CountRead()
			}
		}
		selector.readCount = step.readRate
		addReadSample(selector.intervalStart + time.Second)
		assert.Equal(t, step.isEnabled, IsEnabled(), step.name)
	}
}
