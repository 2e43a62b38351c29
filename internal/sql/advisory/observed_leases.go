package advisory

import (
	"sync"
	"time"
)

// maxObservedLeaseCount bounds observedLeases. An evicted lease is observed again.
const maxObservedLeaseCount = 10_000

// observedLeases has, for all sessions of the process, the monotonic time at which each record and expiry were first read.
var observedLeases = struct {
	mutex         sync.Mutex
	firstReadTime map[string]time.Time
}{firstReadTime: map[string]time.Time{}}

// isUnrenewed reports whether a record has kept its value for leaseDuration before readStartTime. That ends a lease whose holder's
// clock was ahead. It starts to observe the record only if isAhead is set, because the wall clock ends the other leases in time.
func isUnrenewed(key, value []byte, isAhead bool, readStartTime time.Time, leaseDuration time.Duration) bool {
	observedLeases.mutex.Lock()
	defer observedLeases.mutex.Unlock()
	lease, times := string(key)+string(value), observedLeases.firstReadTime
	if firstReadTime, isObserved := times[lease]; isObserved || !isAhead {
		return isObserved && readStartTime.Sub(firstReadTime) > leaseDuration
	}
	for evicted := range times {
		if len(times) < maxObservedLeaseCount {
			break
		}
		delete(times, evicted)
	}
	times[lease] = time.Now()
	return false
}
