package ingress

import (
	"cmp"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/rawio"
)

// stepClass orders the waiting steps. Logins go first, because their key exchanges would otherwise be wasted.
type stepClass uint8

const (
	classLogin stepClass = iota
	classKeyExchange
	classCount
)

const (
	// ranksPerShare rounds shares, so that clients with similar rates have the same rank.
	ranksPerShare = 16
	// A round yields yieldCount times before it admits steps. An admitted step runs ahead of the goroutines that the last yield has
	// woken, so one would not do. While statements have a backlog, more connections are of little use, and it is backlogYieldCount.
	yieldCount, backlogYieldCount = 3, 6
	// A yield takes milliseconds while Go marks the heap. Steps then get 1/reservedDivisor of the processors, in rounds of up to
	// maxRoundTime. See journal/collection-tail.md.
	reservedDivisor, maxRoundTime = 5, time.Millisecond
)

// preferredClasses lists the first class that consecutive admissions consider, so that no class starves.
var preferredClasses = [...]stepClass{classLogin, classKeyExchange, classLogin, classLogin}

// Processors is the node's admission.Scheduler.
type Processors interface {
	GetProcessorCount() int
	// Yield returns after the work that has arrived has run.
	Yield()
	// HasBacklog reports whether statements wait for more than one round of the overload gate.
	HasBacklog() bool
}

// step is a key exchange or a login that waits.
type step struct {
	class stepClass
	// rank grows with the shares of the connection's attributes in the recent arrivals.
	rank int
	// siblingCount is the number of other connections with the step's name, up to ranksPerShare.
	siblingCount int
	// The newest step of a rank goes first, because the client of an old one is about to time out.
	sequenceNumber uint64
	ticket         *Ticket
	timer          *time.Timer
	resume         func(error)
}

// finishWait belongs to the goroutine that has removed the step from the queue.
func (s *step) finishWait(err error) {
	s.timer.Stop()
	if err != nil {
		s.ticket.controller.droppedCount.Inc()
	}
	s.resume(err)
}

func isStepBefore(left, right *step) bool {
	return cmp.Or(cmp.Compare(left.class, right.class), cmp.Compare(left.rank, right.rank), cmp.Compare(right.sequenceNumber, left.sequenceNumber)) < 0
}

func isStepBeforeBySiblings(left, right *step) bool {
	return cmp.Or(cmp.Compare(left.class, right.class), cmp.Compare(left.rank+left.siblingCount, right.rank+right.siblingCount),
		cmp.Compare(right.sequenceNumber, left.sequenceNumber)) < 0
}

// stepQueue admits a few steps at a time, and lets all statements that have arrived run in between. So steps use the idle CPU time
// and a bounded share of the rest, without an estimate of the node's capacity.
type stepQueue struct {
	processors Processors
	// estimator belongs to the dispatcher.
	estimator stepTimeEstimator

	mutex                          sync.Mutex
	keyExchangeShares, loginShares shareTable
	arrivalCount, admissionCount   uint64
	isDispatching                  bool
	// waiting and waitingBySiblings hold the same steps. Where their orders differ, they take turns, so that neither growing pools
	// nor a burst of first connections delay the other kind.
	waiting, waitingBySiblings *btree.BTreeG[*step]
	ignoresSiblings            [classCount]bool
}

func newStepQueue(config Config) *stepQueue {
	return &stepQueue{
		processors: config.Processors, estimator: stepTimeEstimator{tlsConfig: config.TLSConfig},
		waiting:           btree.NewBTreeGOptions(isStepBefore, btree.Options{NoLocks: true}),
		waitingBySiblings: btree.NewBTreeGOptions(isStepBeforeBySiblings, btree.Options{NoLocks: true}),
	}
}

// cancelStep does nothing unless the step waits.
func (q *stepQueue) cancelStep(canceled *step, cause error) {
	q.mutex.Lock()
	_, isFound := q.waiting.Delete(canceled)
	q.waitingBySiblings.Delete(canceled)
	q.mutex.Unlock()
	if isFound {
		canceled.finishWait(cause)
	}
}

// enqueue returns false if no dispatcher is running. The step then runs at once, and its caller starts one.
func (q *stepQueue) enqueue(added *step, values attributes) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	table := &q.keyExchangeShares
	if added.class == classLogin {
		table = &q.loginShares
	}
	shares := table.recordArrival(values, clock.System.Now())
	if !q.isDispatching {
		q.isDispatching = true
		return false
	}
	for _, share := range shares {
		added.rank += int(share*ranksPerShare + 0.5)
	}
	q.arrivalCount++
	added.sequenceNumber = q.arrivalCount
	added.timer = time.AfterFunc(queueTimeout, func() { q.cancelStep(added, errQueueFull) })
	q.waiting.Set(added)
	q.waitingBySiblings.Set(added)
	return true
}

// dispatch runs until a round finds no step.
func (q *stepQueue) dispatch() {
	for {
		for admittedCount, maxCount := 0, q.waitForRound(); admittedCount < maxCount; {
			next := q.takeNext(admittedCount == 0)
			if next == nil && admittedCount == 0 {
				return
			} else if next == nil {
				break
			}
			admittedCount++
			if rawio.IsClosedByPeer(next.ticket.socket) {
				next.finishWait(errAbandoned)
			} else {
				next.finishWait(nil)
			}
		}
	}
}

// waitForRound lets statements run, and returns how many steps may follow.
func (q *stepQueue) waitForRound() (stepCount int) {
	stepTime := q.estimator.getStepTime()
	startTime, processorCount := clock.System.Now(), q.processors.GetProcessorCount()
	minStepCount := (processorCount + 1) / 2
	for count := 0; stepCount < minStepCount && (count < yieldCount || count < backlogYieldCount && q.processors.HasBacklog()); count++ {
		q.processors.Yield()
		stepCount = int(min((clock.System.Now()-startTime)/reservedDivisor, maxRoundTime) * time.Duration(processorCount) / stepTime)
	}
	return max(stepCount, minStepCount)
}

// takeNext returns nil if no step waits. With stopsIfEmpty, the dispatcher must then return.
func (q *stepQueue) takeNext(stopsIfEmpty bool) *step {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next, isFound := q.waiting.Min()
	if !isFound {
		q.isDispatching = !stopsIfEmpty
		return nil
	}
	next = cmp.Or(findFirstOfClass(q.waiting, preferredClasses[q.admissionCount%uint64(len(preferredClasses))]), next)
	leastConnected := findFirstOfClass(q.waitingBySiblings, next.class)
	if ignoresSiblings := &q.ignoresSiblings[next.class]; leastConnected != next {
		if !*ignoresSiblings {
			next = leastConnected
		}
		*ignoresSiblings = !*ignoresSiblings
	}
	q.admissionCount++
	q.waiting.Delete(next)
	q.waitingBySiblings.Delete(next)
	return next
}

// findFirstOfClass returns the first step of class or of a later one, or nil.
func findFirstOfClass(steps *btree.BTreeG[*step], class stepClass) (first *step) {
	steps.Ascend(&step{class: class, rank: -1}, func(found *step) bool {
		first = found
		return false
	})
	return first
}

func (q *stepQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiting.Len()
}
