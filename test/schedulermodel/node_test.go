package schedulermodel

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"
)

const (
	processorCount = 4
	pollTime       = 15 * time.Microsecond
	// Requests leave for storage once per roundPeriod.
	roundPeriod, roundTrip = 2 * time.Millisecond, 3 * time.Millisecond
	// A statement spends requestTime before its request to storage.
	requestTime                = 40 * time.Microsecond
	keyExchangeTime, loginTime = 500 * time.Microsecond, 200 * time.Microsecond
)

type event struct {
	time           time.Duration
	sequenceNumber int
	run            func()
}

type virtualClock struct {
	now        time.Duration
	eventCount int
	events     *btree.BTreeG[event]
}

func (c *virtualClock) schedule(delay time.Duration, run func()) {
	c.eventCount++
	c.events.Set(event{c.now + delay, c.eventCount, run})
}

func (c *virtualClock) runUntil(endTime time.Duration) {
	for next, isFound := c.events.Min(); isFound && next.time <= endTime; next, isFound = c.events.Min() {
		c.events.PopMin()
		c.now = next.time
		next.run()
	}
	c.now = endTime
}

// node is a query node with an event loop on each processor.
type node struct {
	virtualClock
	queue  runQueue
	random *rand.Rand
	// arrivals are unknown to the queue until a processor polls.
	arrivals []*task
	// idleTimes has the time at which each idle processor has stopped.
	idleTimes []time.Duration
	// Storage answers nothing before stallEndTime.
	stallEndTime time.Duration
	// anonymous has the key exchanges of unknown databases. With hasSharedName, that is all of them.
	anonymous     account
	hasSharedName bool
	background    account
}

func newNode(design policy, seed uint64) *node {
	n := &node{random: rand.New(rand.NewPCG(seed, 0)), idleTimes: make([]time.Duration, processorCount)}
	n.anonymous.reservedRate, n.background.reservedRate = anonymousRate, backgroundRate
	n.events = btree.NewBTreeGOptions(func(left, right event) bool {
		return cmp.Or(cmp.Compare(left.time, right.time), cmp.Compare(left.sequenceNumber, right.sequenceNumber)) < 0
	}, btree.Options{NoLocks: true})
	n.queue = runQueue{policy: design, clock: &n.virtualClock, regular: newClassQueue(), elastic: newClassQueue()}
	n.queue.nodeAccounts = []*account{&n.anonymous, &n.background}
	return n
}

func (n *node) startTask(owner *account, kind lane, workTime time.Duration, finish func()) {
	n.arrivals = append(n.arrivals, &task{account: owner, lane: kind, remaining: workTime, finish: finish})
	n.wakeProcessor()
}

func (n *node) wakeProcessor() {
	if last := len(n.idleTimes) - 1; last >= 0 {
		n.queue.recordIdleTime(n.now - n.idleTimes[last])
		n.idleTimes = n.idleTimes[:last]
		n.schedule(pollTime, n.startBatch)
	}
}

func (n *node) startBatch() {
	for _, arrived := range n.arrivals {
		n.queue.addTask(arrived)
	}
	n.arrivals = n.arrivals[:0]
	n.continueBatch(n.now + n.queue.batchTime)
}

func (n *node) continueBatch(endTime time.Duration) {
	var next *task
	var runTime time.Duration
	if n.now < endTime {
		next, runTime = n.queue.takeSlice()
	}
	switch {
	case next != nil:
		n.schedule(runTime, func() {
			n.endSlice(next, runTime)
			n.continueBatch(endTime)
		})
	case n.now >= endTime || len(n.arrivals) > 0:
		n.schedule(pollTime, n.startBatch)
	default:
		n.idleTimes = append(n.idleTimes, n.now)
	}
}

func (n *node) endSlice(current *task, runTime time.Duration) {
	if current.remaining -= runTime; current.remaining == 0 {
		current.finish()
		return
	}
	current.lane = laneLong
	n.queue.addTask(current)
}

func (n *node) callStorage(waitsForRound bool, finish func()) {
	sendTime := n.now
	if waitsForRound {
		sendTime += roundPeriod - n.now%roundPeriod
	}
	n.schedule(max(sendTime, n.stallEndTime)+roundTrip-n.now, finish)
}

func (n *node) runStatement(owner *account, workTime time.Duration, finish func()) {
	n.startTask(owner, laneShort, requestTime, func() {
		n.callStorage(true, func() { n.startTask(owner, laneShort, workTime-requestTime, finish) })
	})
}

// runLogin opens a connection of a database that has connectionCount.
func (n *node) runLogin(owner *account, connectionCount int, finish func()) {
	keyExchange := &task{account: owner, lane: laneLogin, remaining: keyExchangeTime, finish: func() {
		// The rest of a started login is short work.
		n.callStorage(false, func() { n.startTask(owner, laneShort, loginTime, finish) })
	}}
	if n.hasSharedName || n.queue.poolsKeyExchanges {
		keyExchange.account = &n.anonymous
	}
	if !n.hasSharedName {
		keyExchange.siblingCount = connectionCount
	}
	n.arrivals = append(n.arrivals, keyExchange)
	n.wakeProcessor()
}

// pool behaves as that of node-postgres: a request that finds no idle connection opens one, and waits for that one.
type pool struct {
	node                           *node
	account                        account
	maxCount, openCount, idleCount int
	waiters                        []func()
}

func (p *pool) runStatement(workTime time.Duration, finish func()) {
	run := func() {
		p.node.runStatement(&p.account, workTime, func() {
			p.releaseConnection()
			finish()
		})
	}
	switch {
	case p.idleCount > 0:
		p.idleCount--
		run()
	case p.openCount < p.maxCount:
		p.openCount++
		p.node.runLogin(&p.account, p.openCount-1, run)
	default:
		p.waiters = append(p.waiters, run)
	}
}

func (p *pool) releaseConnection() {
	if len(p.waiters) == 0 {
		p.idleCount++
		return
	}
	next := p.waiters[0]
	p.waiters = p.waiters[1:]
	next()
}
