package admission

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The gate closes when the processors take longer than busyDelay to reach a request that has just arrived.
	busyDelay = 500 * time.Microsecond
	// A closed gate takes statements out of the event loop's batches, so a node that uses the loop tolerates eventLoopBusyDelay.
	eventLoopBusyDelay = 3 * time.Millisecond
	// A storage node's closed gate costs a goroutine per request, so it tolerates storageBusyDelay. Its requests measure that
	// delay every probeInterval.
	storageBusyDelay, probeInterval = 3 * time.Millisecond, 25 * time.Millisecond
	// admittedPerProcessor statements pass in each round. Fewer leave processors idle, and more delay a light tenant.
	admittedPerProcessor = 8
	// A statement counts once more for each weightCost of its tenant's previous one, up to maxWeight, to keep rounds short.
	weightCost, maxWeight = Cost(100 * time.Microsecond), 4
	// A storage request is shed when it has waited for maxQueueTime, or a statement for statementQueueTimeout, if its tenant has had
	// waiters for minBacklogTime. That outlasts the backlog after a stall, a garbage collection, and the wait for more processors.
	maxQueueTime, minBacklogTime = 50 * time.Millisecond, 2 * time.Second
	// A tenant's service counts minGatedCost for each admission, and up to maxGatedCost once the statement has ended; slots
	// share out the rest. It stays within maxServiceLag of that of the tenant who was admitted last.
	minGatedCost, maxGatedCost, maxServiceLag = RequestUnit / 2, Cost(time.Millisecond), Cost(2 * time.Millisecond)
	// sheddingCost is what a statement takes on a query node even if it is shed. It does not count, because shedding cheap statements frees nothing.
	sheddingCost = 2 * RequestUnit
	// The service of a tenant at LevelAutoscaled counts autoscaledWeight times, so that it gets little beyond the spare capacity.
	autoscaledWeight = 16
	// maxTenantsPerSlot is the queue for a slot from which a tenant that waits in it may start nothing more.
	maxTenantsPerSlot = int(maxQueueTime / 2 / TimeSlice)
)

var hasSaturatedGate atomic.Bool

// TakeSaturationFlag reports whether a gate has stayed closed for maxQueueTime since the last call.
func TakeSaturationFlag() bool { return hasSaturatedGate.Swap(false) }

// gate orders new statements by tenant while the processors are saturated. Otherwise they would wait in Go's run queues
// and in socket buffers, in order of arrival and without bound. See journal/overload-gate.md.
//
// While the gate is closed, a dispatcher admits a few statements, those of the least-served tenants, and then yields
// until a processor has nothing else to do. So the run queues stay short and no processor idles, without any estimate
// of the node's capacity. A tenant that uses less than an equal share falls behind the others in service, and goes first.
type gate struct {
	isClosed atomic.Bool
	// hasBacklog is set while the gate has been closed for maxQueueTime and its last round has left waiters.
	hasBacklog atomic.Bool
	// isProbed is false on simulated processors, which are never saturated.
	isProbed      bool
	nextProbeTime atomic.Int64
	arrivals      arrivalStack

	mutex sync.Mutex
	// waiting holds the tenants that have waiters, and may hold one whose waiters have been shed.
	waiting gateQueue
	// virtualService is the highest service at which a tenant has been admitted.
	virtualService     Cost
	round, bypassRound int
	// closedAt is the time of the first round since the gate closed, or zero.
	closedAt time.Duration
	// activeTime is the sum of the intervals between rounds, the last of which was at roundAt. Each counts up to maxQueueTime, so
	// that a pause of the process is no overload.
	activeTime, roundAt time.Duration
}

// gateState is the gate's part of a Share.
type gateState struct {
	// extraWeight is how many further statements the next one counts as.
	extraWeight  atomic.Int32
	isAutoscaled atomic.Bool
	// endedCost is the cost of the admitted statements that service does not include yet. gate.mutex guards the rest.
	endedCost atomic.Int64
	service   Cost
	// backloggedAt is gate.activeTime when waiters was last empty.
	backloggedAt time.Duration
	// laterWaiters have noDeadline. They take turns with waiters, so that neither kind waits for the other's whole queue.
	waiters, laterWaiters []gateWaiter
	isLaterTurn, isListed bool
}

func (s *gateState) countWaiters() int { return len(s.waiters) + len(s.laterWaiters) }

// SetAutoscaled says whether the tenant is at LevelAutoscaled.
func (s *Share) SetAutoscaled(isAutoscaled bool) {
	if s.gate.isAutoscaled.Load() != isAutoscaled {
		s.gate.isAutoscaled.Store(isAutoscaled)
	}
}

func (s *gateState) weighCost(cost Cost) Cost {
	if s.isAutoscaled.Load() {
		return cost * autoscaledWeight
	}
	return cost
}

// gateQueue is a heap with the least service first.
type gateQueue []*gateState

func (q gateQueue) Len() int           { return len(q) }
func (q gateQueue) Less(i, j int) bool { return q[i].service < q[j].service }
func (q gateQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *gateQueue) Push(state any)    { *q = append(*q, state.(*gateState)) }

func (q *gateQueue) Pop() any {
	last := len(*q) - 1
	state := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return state
}

// GatedWork is a statement or a request that waits at the gate.
type GatedWork interface {
	// EndGateWait admits or sheds the work. It must not block.
	EndGateWait(isShed bool)
}

// noDeadline is the deadline of a later statement of a transaction, which is never shed.
const noDeadline time.Duration = math.MaxInt64

type gateWaiter struct {
	work GatedWork
	// deadline is the time after which the work may be shed.
	deadline time.Duration
}

// QueueIfSaturated is WaitForTurn for a storage node, whose requests must not block. It returns false if the first request
// of a transaction, which has arrived at now, may run at once.
func (s *Scheduler) QueueIfSaturated(share *Share, work GatedWork, now time.Duration) bool {
	if next := s.gate.nextProbeTime.Load(); s.gate.isProbed && int64(now) >= next && s.gate.nextProbeTime.CompareAndSwap(next, int64(now+probeInterval)) {
		go s.closeGateIfBusy(storageBusyDelay)
	}
	return s.gate.isClosed.Load() && s.gate.enqueue(share, work, now+maxQueueTime)
}

// AddGatedCost adds to a tenant's service what its work has cost, beyond what shedding it would have.
func (s *Share) AddGatedCost(cost Cost) {
	cost = max(0, cost)
	s.gate.extraWeight.Store(int32(min(cost/weightCost, maxWeight-1)))
	s.gate.endedCost.Add(int64(min(cost, maxGatedCost)))
}

// enqueue returns false if the statement need not wait.
func (g *gate) enqueue(share *Share, work GatedWork, deadline time.Duration) bool {
	if !g.mutex.TryLock() {
		g.arrivals.push(&arrival{state: &share.gate, work: work, deadline: deadline})
		if !g.isClosed.Load() {
			g.arrivals.admitAll()
		}
		return true
	}
	defer g.mutex.Unlock()
	if !g.isClosed.Load() {
		return false
	}
	state := &share.gate
	// In each round, one statement of a tenant that lags as far as possible passes at once.
	if floor := g.virtualService - maxServiceLag; !state.isListed && g.bypassRound != g.round && state.service+Cost(state.endedCost.Load()) <= floor {
		state.endedCost.Store(0)
		state.service, g.bypassRound = floor+minGatedCost, g.round
		return false
	}
	g.addWaiterLocked(state, work, deadline)
	return true
}

func (g *gate) addWaiterLocked(state *gateState, work GatedWork, deadline time.Duration) {
	queue := &state.waiters
	if deadline == noDeadline {
		queue = &state.laterWaiters
	} else if len(state.waiters) == 0 {
		state.backloggedAt = g.activeTime
	}
	*queue = append(*queue, gateWaiter{work, deadline})
	if !state.isListed {
		g.listLocked(state)
	}
}

func (g *gate) addArrivalsLocked() {
	for next := g.arrivals.takeAll(); next != nil; next = next.next {
		g.addWaiterLocked(next.state, next.work, next.deadline)
	}
}

// withdraw removes a waiter. If it returns false, EndGateWait has been or will be called.
func (g *gate) withdraw(share *Share, work GatedWork) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed.Load() {
		return false
	}
	g.addArrivalsLocked()
	state, isWithdrawn := &share.gate, func(waiter gateWaiter) bool { return waiter.work == work }
	waiterCount := state.countWaiters()
	state.waiters, state.laterWaiters = slices.DeleteFunc(state.waiters, isWithdrawn), slices.DeleteFunc(state.laterWaiters, isWithdrawn)
	return state.countWaiters() < waiterCount
}

func (g *gate) listLocked(state *gateState) {
	service := max(state.service, g.virtualService-maxServiceLag) + state.weighCost(Cost(state.endedCost.Swap(0)))
	state.service, state.isListed = min(service, g.virtualService+maxServiceLag), true
	heap.Push(&g.waiting, state)
}

// closeGateIfBusy is called periodically while statements run.
func (s *Scheduler) closeGateIfBusy(maxDelay time.Duration) {
	if s.gate.isClosed.Load() {
		return
	}
	start := s.clock.Now()
	s.yield()
	if s.clock.Now()-start > maxDelay {
		s.closeGate()
	}
}

func (s *Scheduler) closeGate() {
	if s.gate.isClosed.CompareAndSwap(false, true) {
		go func() {
			for s.yield(); s.gate.dispatchRound(admittedPerProcessor*s.getProcessorCount(), s.clock.Now()); {
				s.yield()
			}
		}()
	}
}

// dispatchRound admits up to count statements and sheds those that have waited too long. If none was waiting, it opens
// the gate and returns false.
func (g *gate) dispatchRound(count int, now time.Duration) (isClosed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.round, g.closedAt = g.round+1, cmp.Or(g.closedAt, now)
	g.activeTime, g.roundAt = g.activeTime+min(now-g.roundAt, maxQueueTime), now
	g.addArrivalsLocked()
	for count > 0 && len(g.waiting) > 0 {
		state := heap.Pop(&g.waiting).(*gateState)
		state.isListed = false
		if state.countWaiters() == 0 {
			continue
		}
		state.admitNext()
		g.virtualService, count, isClosed = max(g.virtualService, state.service), count-1-int(state.extraWeight.Load()), true
		state.service += state.weighCost(minGatedCost)
		if state.countWaiters() > 0 {
			g.listLocked(state)
		}
	}
	if !isClosed {
		g.closedAt = 0
	} else if now-g.closedAt > maxQueueTime {
		hasSaturatedGate.Store(true)
	}
	if isClosed && now-g.closedAt > minBacklogTime {
		g.shedLocked(now)
	}
	g.hasBacklog.Store(len(g.waiting) > 0 && now-g.closedAt > maxQueueTime)
	g.isClosed.Store(isClosed)
	if !isClosed {
		g.arrivals.admitAll()
	}
	return isClosed
}

func (g *gate) shedLocked(now time.Duration) {
	for _, state := range g.waiting {
		for len(state.waiters) > 0 && now > state.waiters[0].deadline && g.activeTime-state.backloggedAt > minBacklogTime {
			releaseFirst(&state.waiters, true)
		}
	}
}

func (s *gateState) admitNext() {
	if s.isLaterTurn = len(s.waiters) == 0 || len(s.laterWaiters) > 0 && !s.isLaterTurn; s.isLaterTurn {
		releaseFirst(&s.laterWaiters, false)
	} else {
		releaseFirst(&s.waiters, false)
	}
}

func releaseFirst(queue *[]gateWaiter, isShed bool) {
	released := (*queue)[0].work
	(*queue)[0], *queue = gateWaiter{}, (*queue)[1:]
	released.EndGateWait(isShed)
}
