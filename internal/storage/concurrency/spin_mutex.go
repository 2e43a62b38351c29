package concurrency

import (
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// maxSpinDuration exceeds the critical section of a small commit, which sync.Mutex's own spinning does not.
const maxSpinDuration = 20 * time.Microsecond

// spinMutex is a mutex between serial stages, such as a database's latch and the Raft loop. A stage that blocks loses a
// wake-up's time, which on a busy node is that of many commits. See journal/parallel-inserts.md.
type spinMutex struct{ sync.Mutex }

func (m *spinMutex) Lock() {
	if m.TryLock() {
		return
	}
	for deadline := clock.System.Now() + maxSpinDuration; clock.System.Now() < deadline; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
