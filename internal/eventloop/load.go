package eventloop

import "time"

// Below the capacity of one worker, a backlog is a burst, and long batches save CPU time. Above it, the backlog stays at the size from
// which workers start, and every turn of every task waits for it. So the loop then sizes its batches for busyBatchTime. That costs a
// tenth more CPU time, and saves a third of the latency. See journal/event-loop.md.
const (
	busyBatchTime = 700 * time.Microsecond
	// The loop is busy from enteringLoad until leavingLoad, in workers over loadInterval.
	enteringLoad, leavingLoad = 1.0, 0.85
	loadInterval              = 100 * time.Millisecond
)

// loadMeter is guarded by the loop's mutex.
type loadMeter struct {
	// batchTime is that of all workers since intervalStart.
	batchTime, intervalStart time.Duration
	isBusy                   bool
}

func (m *loadMeter) recordBatch(startTime, endTime time.Duration) {
	m.batchTime += endTime - startTime
	if elapsed := endTime - m.intervalStart; elapsed >= loadInterval {
		load := float64(m.batchTime) / float64(elapsed)
		*m = loadMeter{intervalStart: endTime, isBusy: load >= enteringLoad || m.isBusy && load >= leavingLoad}
	}
}
