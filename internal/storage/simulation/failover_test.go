package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const failoverLimit = 3 * time.Second

// newQuiescentCluster returns a cluster whose ranges 1 to rangeCount are led by node 1, and have stopped ticking.
func newQuiescentCluster(t *testing.T, nodeCount, rangeCount int) *counterCluster {
	c := newCounterCluster(t, clusterOptions{
		seed: 1, nodeCount: nodeCount, logSegmentBytes: smallLogSegmentBytes * max(1, rangeCount/4),
	})
	c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, 1))
	c.completeIncrement(0)
	for index := 1; index < rangeCount; index++ {
		key := append(makeCounterKey(index*counterCount/rangeCount), byte(index>>8), byte(index))
		require.NoError(t, c.tryOperation(key, c.splitAt(key)))
		c.runFor(5 * time.Millisecond)
	}
	for index := range counterCount {
		require.Same(t, c.nodes[0], c.completeIncrement(index))
	}
	c.runFor(time.Second)
	return c
}

// tryRead reports whether a leadership confirms a read. The answer must come in bounded time.
func (c *counterCluster) tryRead(l *counterLeadership, index int) bool {
	c.t.Helper()
	isConfirmed, isDone := false, false
	c.read(l, index, func(result bool) { isConfirmed, isDone = result, true })
	c.waitUntil(2*time.Second, "the confirmation ends", func() bool { return isDone })
	return isConfirmed
}

// isServedWithout reports whether every counter has a leadership on a node other than excluded.
func (c *counterCluster) isServedWithout(excluded *node) bool {
	for index := range counterCount {
		isServed := false
		for _, n := range c.nodes {
			isServed = isServed || n != excluded && n.findLeadership(index) != nil
		}
		if !isServed {
			return false
		}
	}
	return true
}

func (c *cluster) countMessages(duration time.Duration) [replica.BulkClass + 1]int {
	clear(c.messageCounts[:])
	c.runFor(duration)
	return c.messageCounts
}

func TestIdleTrafficIsIndependentOfRangeCount(t *testing.T) {
	few := newQuiescentCluster(t, 3, 1).countMessages(30 * time.Second)
	many := newQuiescentCluster(t, 3, 100).countMessages(30 * time.Second)
	require.Equal(t, few, many)
	require.Zero(t, many[replica.LogClass])
}

// A follower that does not tick rejects votes forever under CheckQuorum, unless it is told to forget its leader.
func TestQuiescentRangesFailOver(t *testing.T) {
	faults := map[string]func(c *counterCluster, n *node){
		"crash":     func(_ *counterCluster, n *node) { n.crash() },
		"pause":     func(_ *counterCluster, n *node) { n.process.isPaused = true },
		"partition": func(c *counterCluster, n *node) { c.isolate(n) },
		"outgoing partition": func(c *counterCluster, n *node) {
			c.blocked[link{n.id, 2}], c.blocked[link{n.id, 3}] = true, true
		},
		"restart before any timeout": func(_ *counterCluster, n *node) { n.crash(); n.start() },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c := newQuiescentCluster(t, 3, 200)
			failed, startTime := c.nodes[0], c.now
			inject(c, failed)
			if failed.isRunning() && failed.findLeadership(0) == nil && !failed.process.isPaused {
				failed = nil
			}
			c.waitUntil(failoverLimit, "every range is served again", func() bool { return c.isServedWithout(failed) })
			t.Log("failover time:", c.now-startTime)
			c.removeFaults()
			c.checkCounters()
		})
	}
}

func TestElectionsArePacedWithRequestedRangesFirst(t *testing.T) {
	c := newQuiescentCluster(t, 3, 600)
	survivor, lastKey := c.nodes[1], append(makeCounterKey(counterCount-1), 0xff)
	c.nodes[0].crash()
	c.waitUntil(failoverLimit, "the requested range has a leader", func() bool {
		status, _ := survivor.store.FindRange(lastKey)
		return status.LeaderNodeID > 1
	})
	leaderlessCount := 0
	for _, status := range survivor.store.ListRanges(keys.ClusterSpan) {
		if status.LeaderNodeID == 0 {
			leaderlessCount++
		}
	}
	require.Greater(t, leaderlessCount, 300)
	c.waitUntil(failoverLimit, "every range is served again", func() bool { return c.isServedWithout(c.nodes[0]) })
}

// The only follower with the whole log must win, although the other campaigns first.
func TestFailoverWhenOnlyTheLastFollowerIsCurrent(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.isolate(c.nodes[1])
	c.completeIncrement(0)
	c.runFor(5 * time.Second)
	c.nodes[0].crash()
	c.healPartitions()
	c.waitUntil(failoverLimit, "node 3 leads", func() bool { return c.nodes[2].findLeadership(0) != nil })
}

func TestTransferLeavesNoOutcomeUnknown(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	l, outcomeCounts := c.nodes[0].findLeadership(0), map[replica.Outcome]int{}
	c.repeat(50*time.Microsecond, func() bool {
		c.increment(l, 0, func(outcome replica.Outcome) { outcomeCounts[outcome]++ })
		return !l.isStopped
	})
	c.runFor(2 * time.Millisecond)
	require.NoError(t, c.tryOperation(makeCounterKey(0), bindNode((*replica.Store).TransferLeadership, kv.NodeID(3))))
	c.waitUntil(5*time.Millisecond, "the target leads", func() bool { return c.nodes[2].findLeadership(0) != nil })
	require.Positive(t, outcomeCounts[replica.Applied])
	require.Positive(t, outcomeCounts[replica.Rejected])
	require.Zero(t, outcomeCounts[replica.Unknown])
}
