package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// TimeSlice is how long work runs before it must queue for a slot, and how long it then keeps one.
const TimeSlice = 200 * time.Microsecond

// Scheduler shares a node's processors between tenants. Go's scheduler has no priorities, so work that outlasts its
// first time slice runs through fewer slots than processors, least-served tenant first. Short requests never queue,
// and always find a free processor.
type Scheduler struct {
	clock clock.Clock
	// yielders holds the unused ones. It is nil in a simulation, where nothing may block.
	yielders chan *yielder

	mutex         sync.Mutex
	freeSlotCount int
	// waiting holds the shares with waiters. It is empty whenever freeSlotCount > 0.
	waiting []*Share
	// virtualTime is the service of the share that was last given a slot. An idle tenant earns no credit below it.
	virtualTime time.Duration
}

// Share is one tenant's position in a Scheduler. The zero value is ready for use.
type Share struct {
	service time.Duration
	waiters []func()
}

// NewScheduler returns a scheduler for a process that has processorCount processors.
func NewScheduler(source clock.Clock, processorCount int) *Scheduler {
	scheduler := &Scheduler{clock: source, freeSlotCount: max(1, processorCount*3/4)}
	if source == clock.System {
		scheduler.yielders = make(chan *yielder, scheduler.freeSlotCount)
	}
	return scheduler
}

// Submit runs task in a slot. The task must not block, and should end within a few time slices.
func (s *Scheduler) Submit(share *Share, task func()) {
	s.acquire(share, func() {
		s.clock.AfterFunc(0, func() {
			s.yield()
			start := s.clock.Now()
			task()
			s.release(share, s.clock.Now()-start)
		})
	})
}

// acquire calls grant, which must not block, once the caller owns a slot.
func (s *Scheduler) acquire(share *Share, grant func()) {
	s.mutex.Lock()
	if s.freeSlotCount > 0 {
		s.freeSlotCount--
		share.service = max(share.service, s.virtualTime)
		s.virtualTime = share.service
		s.mutex.Unlock()
		grant()
		return
	}
	s.enqueueLocked(share, grant)
	s.mutex.Unlock()
}

func (s *Scheduler) enqueueLocked(share *Share, grant func()) {
	if len(share.waiters) == 0 {
		share.service = max(share.service, s.virtualTime)
		s.waiting = append(s.waiting, share)
	}
	share.waiters = append(share.waiters, grant)
}

// release frees a slot that share used for elapsed.
func (s *Scheduler) release(share *Share, elapsed time.Duration) { s.handOver(share, elapsed, nil) }

// handOver passes a slot that share used for elapsed to the least-served waiter. If regrant is not nil, it competes
// for the slot as one more waiter of share.
func (s *Scheduler) handOver(share *Share, elapsed time.Duration, regrant func()) {
	s.mutex.Lock()
	share.service += elapsed
	if regrant != nil {
		s.enqueueLocked(share, regrant)
	}
	if len(s.waiting) == 0 {
		s.freeSlotCount++
		s.mutex.Unlock()
		return
	}
	nextIndex := 0
	for index, candidate := range s.waiting {
		if candidate.service < s.waiting[nextIndex].service {
			nextIndex = index
		}
	}
	next := s.waiting[nextIndex]
	grant := next.waiters[0]
	next.waiters = slices.Delete(next.waiters, 0, 1)
	if len(next.waiters) == 0 {
		s.waiting = slices.Delete(s.waiting, nextIndex, nextIndex+1)
	}
	s.virtualTime = max(s.virtualTime, next.service)
	s.mutex.Unlock()
	grant()
}
