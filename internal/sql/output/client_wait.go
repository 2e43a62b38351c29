package output

import (
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// ClientWait times a session's write or read that only an abort can end. It is safe for concurrent use.
type ClientWait struct {
	// startTime is a time of clock.System, or zero unless the session waits.
	startTime atomic.Int64
}

// Start precedes the wait.
func (w *ClientWait) Start() { w.startTime.Store(int64(max(1, clock.System.Now()))) }

// End undoes Start.
func (w *ClientWait) End() { w.startTime.Store(0) }

// GetDuration returns the duration of the current wait, or zero.
func (w *ClientWait) GetDuration() time.Duration {
	if startTime := w.startTime.Load(); startTime != 0 {
		return clock.System.Now() - time.Duration(startTime)
	}
	return 0
}
