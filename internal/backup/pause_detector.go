package backup

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const (
	// An interval above minPauseDuration between two heartbeats is a pause of the process. With the time that a working store takes
	// for a request, a shorter one stays below stallTime.
	heartbeatInterval, minPauseDuration = 500 * time.Millisecond, 2500 * time.Millisecond
	// resumptionDelay is the time after a pause in which the requests that it has interrupted can finish.
	resumptionDelay = 2 * time.Second
)

// pauseDetector notices that the process has not run, which the timers of requests take for a stall of the store.
type pauseDetector struct {
	// heartbeatTime is nil unless detectPauses is running. resumptionTime is the end of the last pause, or nil.
	heartbeatTime, resumptionTime atomic.Pointer[time.Time]
}

func (d *pauseDetector) detectPauses(ctx context.Context) {
	defer d.heartbeatTime.Store(nil)
	for d.recordHeartbeat(); clock.SystemRuntime.Sleep(ctx, heartbeatInterval) == nil; {
		d.recordHeartbeat()
	}
}

func (d *pauseDetector) recordHeartbeat() {
	now := time.Now()
	if d.isHeartbeatOverdue(now) {
		d.resumptionTime.Store(&now)
	}
	d.heartbeatTime.Store(&now)
}

func (d *pauseDetector) isHeartbeatOverdue(now time.Time) bool {
	last := d.heartbeatTime.Load()
	return last != nil && now.Sub(*last) > minPauseDuration
}

// getObservedDuration returns for how long no pause has affected the observations of the store. It is at most zero just after one.
func (d *pauseDetector) getObservedDuration() time.Duration {
	if d.isHeartbeatOverdue(time.Now()) {
		return 0
	} else if last := d.resumptionTime.Load(); last != nil {
		return time.Since(*last) - resumptionDelay
	}
	return math.MaxInt64
}
