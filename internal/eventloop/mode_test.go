// With assertions, ModeAuto alternates.
//go:build !race && !invariants

package eventloop

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAutomaticModeFollowsLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer SetRoundTrip(0)
	defer SetMode(ModeAlways)
	SetMode(ModeAuto)
	for _, step := range []struct {
		name                     string
		readRate, processorCount int
		roundTrip                time.Duration
		isEnabled                bool
	}{
		{"moderate load", 5000, 4, time.Millisecond, false},
		{"high load", 10000, 4, time.Millisecond, true},
		{"moderate load after high load", 5000, 4, time.Millisecond, true},
		{"low load", 2000, 4, time.Millisecond, false},
		{"two processors", 10000, 2, time.Millisecond, false},
		{"data center", 10000, 4, 400 * time.Microsecond, true},
		{"loopback", 10000, 4, 30 * time.Microsecond, false},
	} {
		runtime.GOMAXPROCS(step.processorCount)
		SetRoundTrip(step.roundTrip)
		selector.readCount = step.readRate
		addReadSample(selector.intervalStart + time.Second)
		assert.Equal(t, step.isEnabled, IsEnabled(), step.name)
	}
}
