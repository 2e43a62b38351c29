package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const counterCount = 24

var historyFloorKey = []byte("cfloor")

// counterCluster runs the least application that can check the contract of replica.Leadership. A counter is one
// database. An increment reads the counter on the leader and writes the next value, as evaluated commands do.
type counterCluster struct {
	*cluster
	counters [counterCount]counterHistory
	// leaderships holds every leadership that has started, on any node, in order.
	leaderships    []*counterLeadership
	confirmedCount int
}

// counterHistory is what the clients have seen of one counter.
type counterHistory struct {
	// acknowledged is the highest value that a write was acknowledged with.
	acknowledged uint64
	lastWriteID  uint64
	rejectedIDs  map[uint64]bool
	// writeIDs maps each acknowledged value to its write.
	writeIDs map[uint64]uint64
}

type counterLeadership struct {
	replica.Leadership
	node    *node
	process *process
	span    keys.Span
	// isSuperseded means that a later leadership of one of its keys has started.
	isStopped, isSuperseded bool
	// proposedValues holds the counters that this leadership has written.
	proposedValues map[int]uint64
	// writeCount is the range's application state.
	writeCount                    uint64
	proposedCount, completedCount int
}

// counterApplication implements replica.Application.
type counterApplication struct {
	cluster *counterCluster
	node    *node
	active  []*counterLeadership
}

func newCounterCluster(t *testing.T, options clusterOptions) *counterCluster {
	c := &counterCluster{}
	for index := range c.counters {
		c.counters[index] = counterHistory{rejectedIDs: make(map[uint64]bool), writeIDs: make(map[uint64]uint64)}
	}
	c.cluster = newCluster(t, options, func(n *node) replica.Application {
		return &counterApplication{cluster: c, node: n}
	})
	return c
}

func makeCounterKey(index int) []byte {
	return append(slices.Clone(keys.DatabasesSpan.Start), byte(index))
}

// makeWriteKey returns the key that records which write produced a value. They are spread over two kinds of space.
func makeWriteKey(index int, value uint64) []byte {
	space := keys.UsageSpace
	if value%2 == 0 {
		space = keys.MakeHistorySpace(keys.CommitHistory, uint32(value/32))
	}
	return space.AppendKey(nil, binary.BigEndian.AppendUint64(makeCounterKey(index), value))
}

func decodeNumber(data []byte) uint64 {
	number, _ := binary.Uvarint(data)
	return number
}

func (n *node) readNumber(storedKey []byte) uint64 {
	value, err := n.engine.Get(storedKey)
	require.NoError(n.cluster.t, err)
	return decodeNumber(value)
}

func (n *node) readCounter(index int) uint64 {
	return n.readNumber(keys.DataSpace.AppendKey(nil, makeCounterKey(index)))
}

// readClientCounter is readCounter, except that it counts the write keys if the test has corrupted the counter's block on n.
// Any other error fails the test.
func (n *node) readClientCounter(index int) (value uint64) {
	key := keys.DataSpace.AppendKey(nil, makeCounterKey(index))
	stored, err := n.engine.Get(key)
	corruption := pebble.ExtractDataCorruptionInfo(err)
	if corruption == nil || !slices.ContainsFunc(n.bitFlips, func(flip bitFlip) bool { return flip.path == corruption.Path && flip.coversKey(key) }) {
		require.NoError(n.cluster.t, err)
		return decodeNumber(stored)
	}
	for n.readNumber(makeWriteKey(index, value+1)) != 0 {
		value++
	}
	return value
}

func (a *counterApplication) StartLeadership(leadership replica.Leadership, state []byte) {
	c := a.cluster
	started := &counterLeadership{
		Leadership: leadership, node: a.node, process: a.node.process, span: leadership.GetDescriptor().Span,
		proposedValues: make(map[int]uint64), writeCount: decodeNumber(state),
	}
	for _, other := range a.active {
		require.False(c.t, other.span.Overlaps(started.span), "two leaderships overlap on node %d", a.node.id)
	}
	for _, other := range c.leaderships {
		// A delayed leader may start after its successor. Its reads must then fail to confirm, which their values check.
		other.isSuperseded = other.isSuperseded || other.span.Overlaps(started.span) && started.isNewerThan(other)
	}
	a.active, c.leaderships = append(a.active, started), append(c.leaderships, started)
}

func (l *counterLeadership) isNewerThan(other *counterLeadership) bool {
	if other.isStopped || other.process.isEnded {
		return true
	}
	mine, _ := l.node.store.GetRange(l.GetDescriptor().RangeID)
	theirs, _ := other.node.store.GetRange(other.GetDescriptor().RangeID)
	if mine.Descriptor.RangeID == theirs.Descriptor.RangeID {
		return mine.Term > theirs.Term
	}
	return mine.Descriptor.Generation > theirs.Descriptor.Generation
}

func (a *counterApplication) StopLeadership(leadership replica.Leadership) {
	index := slices.IndexFunc(a.active, func(l *counterLeadership) bool { return l.Leadership == leadership })
	require.GreaterOrEqual(a.cluster.t, index, 0, "a leadership stopped twice")
	a.active[index].isStopped = true
	a.active = slices.Delete(a.active, index, index+1)
}

func (*counterApplication) ObserveState([]byte) {}

func (a *counterApplication) GetHistoryFloor() uint64 { return a.node.readNumber(historyFloorKey) }

func (a *counterApplication) RaiseHistoryFloor(floor uint64) {
	require.NoError(a.cluster.t, a.node.engine.DB.Set(historyFloorKey, binary.AppendUvarint(nil, floor), pebble.NoSync))
}

func (*counterApplication) SplitData(_ keys.Span, state []byte, _ *pebble.Batch) ([]byte, error) {
	return state, nil
}

func (*counterApplication) MergeStates(left, right []byte) []byte {
	return binary.AppendUvarint(nil, max(decodeNumber(left), decodeNumber(right)))
}

// findLeadership returns a node's leadership of a counter, or nil.
func (n *node) findLeadership(index int) *counterLeadership {
	if !n.isRunning() || n.process.isPaused {
		return nil
	}
	for _, l := range n.application.(*counterApplication).active {
		if l.span.Contains(makeCounterKey(index)) {
			return l
		}
	}
	return nil
}

// increment proposes a counter's next value, and checks the outcome against the history.
func (c *counterCluster) increment(l *counterLeadership, index int, done func(replica.Outcome)) {
	history := &c.counters[index]
	history.lastWriteID++
	value, writeID := max(l.proposedValues[index], l.node.readClientCounter(index))+1, history.lastWriteID
	l.proposedValues[index] = value
	l.writeCount++
	command := &replica.Command{State: binary.AppendUvarint(nil, l.writeCount), SizeDelta: 1}
	var batch pebble.Batch
	require.NoError(c.t, batch.Set(keys.DataSpace.AppendKey(nil, makeCounterKey(index)), binary.AppendUvarint(nil, value), nil))
	require.NoError(c.t, batch.Set(makeWriteKey(index, value), binary.AppendUvarint(nil, writeID), nil))
	if value == 1 {
		require.NoError(c.t, batch.Set(keys.HeaderSpace.AppendKey(nil, makeCounterKey(index)), []byte{1}, nil))
		command.DatabaseCountDelta = 1
	}
	command.Batch = batch.Repr()
	position := l.proposedCount
	l.proposedCount++
	l.Propose(command, func(outcome replica.Outcome) {
		require.Equal(c.t, position, l.completedCount, "callbacks are out of order")
		l.completedCount++
		require.Equal(c.t, outcome != replica.Applied, l.isStopped, "outcome %d", outcome)
		switch outcome {
		case replica.Applied:
			require.GreaterOrEqual(c.t, l.node.readCounter(index), value, "an applied write is not visible")
			require.NotContains(c.t, history.writeIDs, value, "counter %d took one value twice", index)
			history.writeIDs[value], history.acknowledged = writeID, max(history.acknowledged, value)
		case replica.Rejected:
			history.rejectedIDs[writeID] = true
		}
		done(outcome)
	})
}

// read reads a counter on a leader, and checks that a confirmed value is current.
func (c *counterCluster) read(l *counterLeadership, index int, done func(isConfirmed bool)) {
	value, acknowledged, wasSuperseded, startTime := l.node.readClientCounter(index), c.counters[index].acknowledged, l.isSuperseded, c.now
	checkRead := func(isConfirmed bool) {
		if isConfirmed {
			c.confirmedCount++
			require.False(c.t, wasSuperseded, "node %d confirmed a leadership that was superseded at %v", l.node.id, startTime)
			require.GreaterOrEqual(c.t, value, acknowledged, "node %d served a stale counter %d at %v", l.node.id, index, startTime)
		}
		done(isConfirmed)
	}
	l.Confirm(checkRead)
}

// runClient reads and increments random counters on every node that believes it leads them, while isRunning holds.
func (c *counterCluster) runClient(meanInterval time.Duration, isRunning *bool) {
	c.repeat(meanInterval, func() bool {
		index := c.random.IntN(counterCount)
		for _, n := range c.nodes {
			if l := n.findLeadership(index); l != nil && *isRunning {
				c.read(l, index, func(bool) {})
				for range c.random.IntN(3) {
					c.increment(l, index, func(replica.Outcome) {})
				}
			}
		}
		return *isRunning
	})
}

// tryIncrement reports whether a node applies an increment within timeout.
func (c *counterCluster) tryIncrement(n *node, index int, timeout time.Duration) bool {
	l := n.findLeadership(index)
	if l == nil {
		return false
	}
	outcome, isDone := replica.Unknown, false
	c.increment(l, index, func(result replica.Outcome) { outcome, isDone = result, true })
	return c.runUntil(timeout, func() bool { return isDone }) && outcome == replica.Applied
}

// completeIncrement increments a counter on whichever node can, and returns that node.
func (c *counterCluster) completeIncrement(index int) *node {
	c.t.Helper()
	for deadline := c.now + settleTimeout; c.now < deadline; c.runFor(10 * time.Millisecond) {
		for _, n := range c.nodes {
			if c.tryIncrement(n, index, 50*time.Millisecond) {
				return n
			}
		}
	}
	c.t.Fatalf("no node can increment counter %d\n%s", index, c.describeRanges())
	return nil
}

// checkCounters checks, on a cluster without faults, every replica's keys and statistics against the history.
func (c *counterCluster) checkCounters() {
	c.t.Helper()
	for index := range counterCount {
		c.completeIncrement(index)
	}
	c.checkConvergence()
	for _, l := range c.leaderships {
		require.True(c.t, l.process.isEnded || l.proposedCount == l.completedCount, "a proposal has no outcome")
	}
	for _, n := range c.nodes {
		for index := range counterCount {
			c.checkCounter(n, index)
		}
	}
	var sizeBytes, valueSum int64
	for _, status := range c.listLedRanges() {
		var databaseCount int64
		for index := range counterCount {
			if status.Descriptor.Span.Contains(makeCounterKey(index)) {
				databaseCount++
				valueSum += int64(c.findNode(status.LeaderNodeID).readCounter(index))
			}
		}
		require.Equal(c.t, databaseCount, status.DatabaseCount, "range %d", status.Descriptor.RangeID)
		sizeBytes += status.SizeBytes
	}
	require.Equal(c.t, valueSum, sizeBytes, "the sizes do not count each write once")
}

func (c *counterCluster) checkCounter(n *node, index int) {
	history, value := &c.counters[index], n.readCounter(index)
	if _, isHeld := n.store.FindRange(makeCounterKey(index)); !isHeld {
		require.Zero(c.t, value, "node %d keeps counter %d without a replica", n.id, index)
		return
	}
	require.GreaterOrEqual(c.t, value, history.acknowledged, "counter %d on node %d", index, n.id)
	for step := uint64(1); step <= value; step++ {
		writeID := n.readNumber(makeWriteKey(index, step))
		expectedID, isAcknowledged := history.writeIDs[step]
		if writeID == 0 || history.rejectedIDs[writeID] || isAcknowledged && writeID != expectedID {
			c.t.Fatalf("value %d of counter %d on node %d is from write %d (rejected: %t), but write %d was acknowledged",
				step, index, n.id, writeID, history.rejectedIDs[writeID], expectedID)
		}
	}
}
