package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const (
	// TimeSlice is how long work runs before it must queue for a slot, and how long it then keeps one.
	TimeSlice = 200 * time.Microsecond
	// stallTimeout is how long every slot may be held by work that cannot be interrupted, before one more is lent.
	stallTimeout = 3 * time.Millisecond
	// maxSlotLag is the slot time for which a tenant that uses less than an equal share precedes the tenants with a backlog.
	maxSlotLag = 25 * time.Millisecond
	// A stream of arriving tenants always has the least service, so a tenant goes first once it has waited overdueFactor times as
	// long as it would with an equal share.
	overdueFactor = 2
)

// Scheduler shares a node's processors between tenants. Go's scheduler has no priorities, so work that outlasts its
// first time slice runs through fewer slots than processors, least-served tenant first. Short requests never queue,
// and always find a free processor. See journal/slot-starvation.md.
type Scheduler struct {
	clock             clock.Clock
	getProcessorCount func() int
	// yield lets the requests that have arrived run first. In a simulation, where nothing may block, it does nothing.
	yield  func()
	gate   gate
	credit credit
	// isSlotQueueFull is set while more than maxTenantsPerSlot tenants wait for each slot.
	isSlotQueueFull atomic.Bool

	mutex sync.Mutex
	// slotCount does not include a loan.
	slotCount, freeSlotCount int
	// waiting holds the shares with waiters, in order of their arrival or last grant. It is empty whenever freeSlotCount > 0.
	waiting []*Share
	// resumptions precede waiting, and are empty under the same condition.
	resumptions []resumption
	// virtualTime is the service of a tenant that always wants a slot. It follows the least-served waiter, and the clock while a
	// slot is free, so it never outruns a backlog. An arriving tenant has at least virtualTime - maxSlotLag.
	virtualTime time.Duration
	// servedTime is the slot time of all tenants. Waits are measured in it, so a pause of the process makes none overdue.
	servedTime time.Duration
	// grantedAt is when a slot was last given, and freedAt when one last became free.
	grantedAt, freedAt time.Duration
	// hasLoan is set while there is one extra slot, which was lent at lentAt.
	hasLoan bool
	lentAt  time.Duration
	// isWatching is set while the timer of watchForStalls is pending.
	isWatching bool
}

// Share is one tenant's position in a Scheduler. The zero value is ready for use.
type Share struct {
	// lastSlotTime is how long the tenant has last kept a slot, up to maxSlotTime. It predicts the next time.
	service, lastSlotTime time.Duration
	// overdueTime is what remains of the slice that an overdue tenant was given, which may take several grants.
	overdueTime time.Duration
	// queuedAt is Scheduler.servedTime when the tenant has entered Scheduler.waiting.
	queuedAt time.Duration
	waiters  []func()
	// slotCount is the number of slots that the tenant holds, and grantedAt is when it was last given one.
	slotCount int
	grantedAt time.Duration

	credit, inlineCredit credit

	// isWaitingForSlot is set while waiters is not empty.
	isWaitingForSlot atomic.Bool
	gate             gateState

	// measuredRunCount is the number of the tenant's next runs whose CPU time is read from their start; see cpu.go.
	measuredRunCount atomic.Int32
	// waivedCost is the used part of maxWaivedCost.
	waivedCost atomic.Int64
	// stalledCount is the number of the tenant's statements that are running without stepping their meters.
	stalledCount atomic.Int32
}

// NewScheduler returns a scheduler for processorCount simulated processors. It never yields.
func NewScheduler(source clock.Clock, processorCount int) *Scheduler {
	scheduler := &Scheduler{clock: source, getProcessorCount: func() int { return processorCount }, yield: func() {}}
	scheduler.resize()
	return scheduler
}

// NewProcessScheduler returns a scheduler that follows this process's GOMAXPROCS.
func NewProcessScheduler() *Scheduler {
	return &Scheduler{clock: clock.System, getProcessorCount: func() int { return runtime.GOMAXPROCS(0) }, yield: Yield, gate: gate{isProbed: true}}
}

// hasSlotQueue is set when work waits for a slot of any scheduler.
var hasSlotQueue atomic.Bool

// TakeSlotQueueFlag reports whether work has waited for a slot since the last call.
func TakeSlotQueueFlag() bool { return hasSlotQueue.Swap(false) }

var totalSlotTime atomic.Int64

// GetSlotTime returns the time for which work has held the slots of all schedulers.
func GetSlotTime() time.Duration { return time.Duration(totalSlotTime.Load()) }

// resize adds slots, or removes free ones, until they match the processor count.
func (s *Scheduler) resize() {
	target := getSlotCount(s.getProcessorCount())
	s.mutex.Lock()
	for s.slotCount < target && !s.hasLoan {
		s.slotCount++
		s.grantNextAndUnlock()
		s.mutex.Lock()
	}
	excessCount := min(max(s.slotCount-target, 0), s.freeSlotCount)
	s.slotCount, s.freeSlotCount = s.slotCount-excessCount, s.freeSlotCount-excessCount
	s.mutex.Unlock()
}

// getSlotCount returns how many of processorCount processors long work may use at a time.
func getSlotCount(processorCount int) int { return max(1, processorCount*3/4) }

// Submit runs task in a slot. The task must not block, and should end within a few time slices.
func (s *Scheduler) Submit(share *Share, task func()) { s.SubmitPaced(share, func(*Pacer) { task() }) }

// SubmitPaced is Submit for a task that may be long. The pacer waits while less served tenants use the slot.
func (s *Scheduler) SubmitPaced(share *Share, task func(*Pacer)) {
	s.acquire(share, func() {
		s.clock.AfterFunc(0, func() {
			s.yield()
			slot := &pacedSlot{scheduler: s, share: share, isHeld: true, grantedAt: s.clock.Now()}
			task(&Pacer{slot: slot})
			slot.release()
		})
	})
}

// ContinueShortWork runs task on another goroutine, after the requests that have arrived meanwhile. It takes no slot,
// so task must be a bounded number of short requests, which would not have queued on arrival either.
func (s *Scheduler) ContinueShortWork(task func()) {
	s.clock.AfterFunc(0, func() {
		s.yield()
		task()
	})
}

// acquire calls grant, which must not block, once the caller owns a slot.
func (s *Scheduler) acquire(share *Share, grant func()) {
	s.resize()
	s.mutex.Lock()
	if s.freeSlotCount > 0 {
		s.freeSlotCount--
		s.virtualTime += s.clock.Now() - max(s.grantedAt, s.freedAt)
		share.service = max(share.service, s.virtualTime-maxSlotLag)
		s.virtualTime = max(s.virtualTime, share.service)
		s.recordGrantLocked(share)
		s.mutex.Unlock()
		grant()
		return
	}
	s.enqueueLocked(share, grant)
	s.mutex.Unlock()
	hasSlotQueue.Store(true)
}

func (s *Scheduler) enqueueLocked(share *Share, grant func()) {
	if len(share.waiters) == 0 {
		share.service = max(share.service, s.virtualTime-maxSlotLag)
		s.waiting, share.queuedAt = append(s.waiting, share), s.servedTime
		s.publishQueueLocked(share, true)
	}
	share.waiters = append(share.waiters, grant)
}

func (s *Scheduler) publishQueueLocked(share *Share, isWaiting bool) {
	share.isWaitingForSlot.Store(isWaiting)
	s.isSlotQueueFull.Store(len(s.waiting) > maxTenantsPerSlot*s.slotCount)
}

// release frees a slot that share used for elapsed.
func (s *Scheduler) release(share *Share, elapsed time.Duration) { s.transferSlot(share, elapsed, nil) }

// transferSlot passes a slot that share used for elapsed to the least-served waiter. If regrant is not nil, it competes
// for the slot as one more waiter of share.
func (s *Scheduler) transferSlot(share *Share, elapsed time.Duration, regrant func()) {
	totalSlotTime.Add(int64(elapsed))
	s.resize()
	s.mutex.Lock()
	// A tenant with further waiters loses its lag sooner, so that many which become busy at once do not delay a light one.
	weightedService := share.service + elapsed*time.Duration(1+len(share.waiters))
	share.service, share.lastSlotTime = max(share.service+elapsed, min(weightedService, s.virtualTime)), min(elapsed, maxSlotTime)
	s.servedTime, share.overdueTime = s.servedTime+elapsed, max(0, share.overdueTime-elapsed)
	if len(s.waiting) > 0 {
		hasSlotQueue.Store(true)
	}
	if regrant != nil {
		s.enqueueLocked(share, regrant)
	}
	share.slotCount--
	if s.hasLoan && share.grantedAt < s.lentAt {
		// The stall has ended, so the loan is repaid. A waiter then gets the lent slot when that is released.
		s.hasLoan = false
		s.mutex.Unlock()
		return
	}
	s.grantNextAndUnlock()
}

// watchForStalls calls lendSlotIfStalled every stallTimeout while work waits. All waiters share one timer: thousands of
// timers would take the processors that the waiters need.
func (s *Scheduler) watchForStalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isWatching || len(s.waiting) == 0 {
		return
	}
	s.isWatching = true
	time.AfterFunc(stallTimeout, func() {
		s.lendSlotIfStalled()
		s.mutex.Lock()
		s.isWatching = false
		s.mutex.Unlock()
		s.watchForStalls()
	})
}

// lendSlotIfStalled adds one slot, for the tenants that hold none, if no slot has been given for stallTimeout.
func (s *Scheduler) lendSlotIfStalled() {
	s.mutex.Lock()
	now := s.clock.Now()
	if s.hasLoan || len(s.waiting) == 0 || now-s.grantedAt < stallTimeout {
		s.mutex.Unlock()
		return
	}
	s.hasLoan, s.lentAt = true, now
	s.grantNextAndUnlock()
}

// grantNextAndUnlock gives an unused slot to a waiter, or else frees it or repays the loan with it.
func (s *Scheduler) grantNextAndUnlock() {
	if len(s.resumptions) > 0 && !s.hasLoan {
		s.resumeNextAndUnlock()
		return
	}
	nextIndex := s.selectWaiterLocked()
	if nextIndex < 0 {
		if !s.hasLoan {
			s.freeSlotCount, s.freedAt = s.freeSlotCount+1, s.clock.Now()
		}
		s.hasLoan = false
		s.mutex.Unlock()
		return
	}
	next := s.waiting[nextIndex]
	grant := next.waiters[0]
	next.waiters, s.waiting = slices.Delete(next.waiters, 0, 1), slices.Delete(s.waiting, nextIndex, nextIndex+1)
	if len(next.waiters) > 0 {
		s.waiting, next.queuedAt = append(s.waiting, next), s.servedTime
	} else {
		s.publishQueueLocked(next, false)
	}
	s.recordGrantLocked(next)
	s.mutex.Unlock()
	grant()
}

// selectWaiterLocked returns the index in waiting of the share that gets the next slot, or -1.
func (s *Scheduler) selectWaiterLocked() int {
	leastServedIndex, overdueSliceCount := -1, overdueFactor*(len(s.waiting)-1)
	for index, candidate := range s.waiting {
		switch {
		case s.hasLoan && candidate.slotCount > 0:
		case candidate.overdueTime > 0:
			return index
		case overdueSliceCount > 0 && int((s.servedTime-candidate.queuedAt)/max(candidate.lastSlotTime, TimeSlice)) >= overdueSliceCount:
			candidate.overdueTime = TimeSlice
			return index
		case leastServedIndex < 0 || candidate.service < s.waiting[leastServedIndex].service:
			leastServedIndex = index
		}
	}
	if leastServedIndex >= 0 {
		s.virtualTime = max(s.virtualTime, s.waiting[leastServedIndex].service)
	}
	return leastServedIndex
}

func (s *Scheduler) recordGrantLocked(share *Share) {
	s.grantedAt = s.clock.Now()
	share.slotCount++
	share.grantedAt = s.grantedAt
	share.credit.setEmpty(tenantCreditLimit, s.grantedAt)
}
