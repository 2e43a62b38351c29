package schedulermodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"
)

const (
	timeSlice = 200 * time.Microsecond
	// baseRate is the default budget's share of one processor.
	baseRate = 0.025
	// maxLag is the service by which an account that uses less than an equal share precedes those with a backlog.
	maxLag           = 25 * time.Millisecond
	overdueFactor    = 2
	maxBacklogWeight = 16
	// reservedTime is how much of its reservedRate an account can save.
	reservedTime = 2 * time.Millisecond
)

// policy is one design. The zero value is fair queuing in one class.
type policy struct {
	// isFIFO ignores accounts.
	isFIFO bool
	// regularTime is how much of its rate an account can save for regular work. Without it, all work is regular.
	regularTime time.Duration
	// elasticWeight multiplies the service of elastic work. Without it, elastic work has a queue of its own, which follows the other.
	elasticWeight float64
	// elasticFloor is the share of the contended time that such a queue gets.
	elasticFloor float64
	// weighedLanes multiplies the service of regular work by one plus the account's tasks in these lanes, up to maxBacklogWeight.
	weighedLanes []lane
	// poolsKeyExchanges gives all key exchanges to one account of the node, in place of their databases' accounts.
	poolsKeyExchanges bool
	servesOverdue     bool
	// hasLanes keeps an account's short work, long work and logins from waiting for each other's backlog.
	hasLanes bool
	// reservesShares lets the node's own accounts go first, up to their reservedRate. Otherwise they are like those of databases.
	reservesShares bool
	// batchTime is how long a processor works between two polls of the sockets.
	batchTime time.Duration
}

type lane int

const (
	laneShort lane = iota
	laneLong
	laneLogin
	laneCount
)

var laneOrder = [...]lane{laneShort, laneShort, laneLong, laneShort, laneShort, laneLogin}

type task struct {
	account   *account
	lane      lane
	remaining time.Duration
	finish    func()
	// siblingCount is the number of other connections of a key exchange's database, if its name reveals that.
	siblingCount int
}

type account struct {
	// reservedRate is the processors' worth that an account of the node itself is promised, or zero.
	reservedRate float64
	// fullAt and reserveFullAt are when the account's buckets for regular and for reserved work are full.
	fullAt, reserveFullAt time.Duration
	service, usedTime     time.Duration
	lanes                 [laneCount][]*task
	turnCount             int

	// class is the queue that lists the account, or has last done so. queuedAt is its servedTime then.
	class          *classQueue
	isListed       bool
	queuedAt       time.Duration
	sequenceNumber int
}

// takeKeyExchange alternates between the newest one and the newest with the fewest siblings, as package ingress does.
func (a *account) takeKeyExchange() *task {
	tasks := a.lanes[laneLogin]
	nextIndex := len(tasks) - 1
	a.turnCount++
	for index := nextIndex; a.turnCount%2 == 0 && index >= 0 && tasks[nextIndex].siblingCount > 0; index-- {
		if tasks[index].siblingCount < tasks[nextIndex].siblingCount {
			nextIndex = index
		}
	}
	next := tasks[nextIndex]
	a.lanes[laneLogin] = slices.Delete(tasks, nextIndex, nextIndex+1)
	return next
}

func (a *account) takeTask() *task {
	if a.reservedRate > 0 && len(a.lanes[laneLogin]) > 0 {
		return a.takeKeyExchange()
	}
	for {
		a.turnCount++
		if tasks := &a.lanes[laneOrder[a.turnCount%len(laneOrder)]]; len(*tasks) > 0 {
			first := (*tasks)[0]
			*tasks = (*tasks)[1:]
			return first
		}
	}
}

func (a *account) countTasks() int {
	return len(a.lanes[laneShort]) + len(a.lanes[laneLong]) + len(a.lanes[laneLogin])
}

// classQueue orders the accounts that have tasks, as admission.Scheduler does for slots.
type classQueue struct {
	byService, byAge        *btree.BTreeG[*account]
	virtualTime, servedTime time.Duration
}

func newClassQueue() *classQueue {
	return &classQueue{
		byService: btree.NewBTreeGOptions(func(left, right *account) bool {
			return cmp.Or(cmp.Compare(left.service, right.service), cmp.Compare(left.sequenceNumber, right.sequenceNumber)) < 0
		}, btree.Options{NoLocks: true}),
		byAge: btree.NewBTreeGOptions(func(left, right *account) bool { return left.sequenceNumber < right.sequenceNumber }, btree.Options{NoLocks: true}),
	}
}

func (c *classQueue) removeAccount(a *account) {
	c.byService.Delete(a)
	c.byAge.Delete(a)
	a.isListed = false
}

// runQueue holds the runnable tasks of a node.
type runQueue struct {
	policy
	clock            *virtualClock
	regular, elastic *classQueue
	// elasticCredit is the time that elasticFloor owes to the elastic queue.
	elasticCredit time.Duration
	listingCount  int
	shared        account
	nodeAccounts  []*account
}

func (q *runQueue) isElastic(a *account) bool {
	return q.regularTime > 0 && a.fullAt-q.clock.now > q.regularTime
}

func (q *runQueue) addTask(added *task) {
	a, lane := added.account, laneShort
	if q.isFIFO {
		a = &q.shared
	} else if q.hasLanes || a.reservedRate > 0 {
		lane = added.lane
	}
	a.lanes[lane] = append(a.lanes[lane], added)
	if !a.isListed {
		q.listAccount(a)
	}
}

func (q *runQueue) listAccount(a *account) {
	class := q.regular
	q.listingCount++
	if q.elasticWeight == 0 && q.isElastic(a) {
		class = q.elastic
		// A waiting account returns to the regular class when its bucket has refilled, or it would lose its base rate.
		sequenceNumber := q.listingCount
		q.clock.schedule(a.fullAt-q.regularTime-q.clock.now, func() {
			if a.isListed && a.sequenceNumber == sequenceNumber {
				class.removeAccount(a)
				q.listAccount(a)
			}
		})
	}
	if a.class != nil && a.class != class {
		a.service = class.virtualTime
	}
	a.class, a.isListed, a.queuedAt, a.sequenceNumber = class, true, class.servedTime, q.listingCount
	a.service = max(a.service, class.virtualTime-maxLag)
	class.byService.Set(a)
	class.byAge.Set(a)
}

func (q *runQueue) selectAccount() *account {
	class := q.regular
	if class.byAge.Len() == 0 || q.elasticCredit > 0 && q.elastic.byAge.Len() > 0 {
		class = q.elastic
	}
	oldest, isFound := class.byAge.Min()
	if !isFound {
		return nil
	}
	if otherCount := class.byAge.Len() - 1; q.servesOverdue && otherCount > 0 && int((class.servedTime-oldest.queuedAt)/timeSlice) >= overdueFactor*otherCount {
		return oldest
	}
	leastServed, _ := class.byService.Min()
	class.virtualTime = max(class.virtualTime, leastServed.service)
	return leastServed
}

func (q *runQueue) findReservedAccount() (_ *account, isFound bool) {
	for _, a := range q.nodeAccounts {
		if q.reservesShares && a.isListed && a.reserveFullAt-q.clock.now <= reservedTime {
			return a, true
		}
	}
	return nil, false
}

// takeSlice returns the next task, or nil, and how long it runs. A step of a login cannot be interrupted.
func (q *runQueue) takeSlice() (next *task, runTime time.Duration) {
	a, isReserved := q.findReservedAccount()
	if !isReserved {
		a = q.selectAccount()
	}
	if a == nil {
		return nil, 0
	}
	a.class.removeAccount(a)
	next = a.takeTask()
	runTime = next.remaining
	if next.lane != laneLogin {
		runTime = min(runTime, timeSlice)
	}
	next.account.usedTime += runTime
	if isReserved {
		a.reserveFullAt = max(a.reserveFullAt, q.clock.now) + time.Duration(float64(runTime)/a.reservedRate)
	} else {
		q.chargeAccount(a, runTime)
	}
	if a.countTasks() > 0 {
		q.listAccount(a)
	}
	return next, runTime
}

func (q *runQueue) chargeAccount(a *account, runTime time.Duration) {
	weight := 1.0
	if q.isElastic(a) {
		weight = max(1, q.elasticWeight)
	} else {
		for _, weighed := range q.weighedLanes {
			weight = min(weight+float64(len(a.lanes[weighed])), maxBacklogWeight)
		}
		a.fullAt = max(a.fullAt, q.clock.now) + time.Duration(float64(runTime)/baseRate)
	}
	a.service, a.class.servedTime = a.service+time.Duration(float64(runTime)*weight), a.class.servedTime+runTime
	if a.class == q.elastic {
		q.elasticCredit = max(0, q.elasticCredit) - runTime
	} else if q.elastic.byAge.Len() > 0 {
		q.elasticCredit += time.Duration(float64(runTime) * q.elasticFloor / (1 - q.elasticFloor))
	}
}

// recordIdleTime follows a time in which a processor had no task, so no account's earlier service counts against it.
func (q *runQueue) recordIdleTime(idleTime time.Duration) {
	q.regular.virtualTime += idleTime
	q.elastic.virtualTime += idleTime
}
