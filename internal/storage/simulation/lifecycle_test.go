package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

var (
	leftKey  = makeCounterKey(0)
	rightKey = makeCounterKey(counterCount / 2)
)

// truncateLogs writes to a counter until every running node has compacted its earlier log. It first waits until the
// leader no longer retains the log for a node that has failed.
func (c *counterCluster) truncateLogs(index int) {
	c.runFor(2 * time.Second)
	for range 500 {
		c.completeIncrement(index)
	}
}

func (n *node) countRanges() int { return len(n.store.ListRanges(keys.ClusterSpan)) }

func TestSplitHasALeaderAtOnce(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.completeOperation(leftKey, c.splitAt(rightKey))
	startTime := c.now
	require.Same(t, c.nodes[0], c.completeIncrement(counterCount-1))
	require.Less(t, c.now-startTime, 15*time.Millisecond)
	c.checkCounters()
	require.Zero(t, c.messageCounts[replica.BulkClass], "a split needs no snapshot")
}

// Node 3 votes in the right range before it applies the split, and must neither forget the vote nor take a snapshot
// that overlaps its left replica.
func TestSplitKeepsTheTermOfAnEarlyVoter(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	late := c.nodes[2]
	c.blocked[link{1, late.id}] = true
	c.completeOperation(leftKey, c.splitAt(rightKey))
	c.completeOperation(rightKey, bindNode((*replica.Store).TransferLeadership, 2))
	c.completeIncrement(counterCount - 1)
	c.runFor(time.Second)
	require.Equal(t, 1, late.countRanges())

	_, right := c.findLeader(rightKey)
	c.healPartitions()
	c.blocked[link{2, late.id}] = true
	c.waitUntil(settleTimeout, "node 3 applies the split", func() bool { return late.countRanges() == 2 })
	status, _ := late.store.FindRange(rightKey)
	require.Equal(t, right.Term, status.Term)
	c.healPartitions()
	c.checkCounters()
}

// Node 3 never applies the split, so the right range needs the vote of a replica without data.
func TestRightSideFailsOverWhenAFollowerSkippedTheSplit(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.nodes[2].crash()
	c.completeOperation(leftKey, c.splitAt(rightKey))
	c.truncateLogs(0)
	c.nodes[0].crash()
	c.nodes[2].start()
	c.completeIncrement(counterCount - 1)
	require.Positive(t, c.messageCounts[replica.BulkClass])
	c.removeFaults()
	c.checkCounters()
}

// Node 3's empty right replica has heard node 1 lead. It has no timer and no descriptor to notice that node's death.
func TestEmptyReplicaForgetsItsLeader(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.nodes[2].crash()
	c.completeOperation(leftKey, c.splitAt(rightKey))
	c.truncateLogs(0)
	c.filter = func(_ link, class replica.MessageClass) bool { return class != replica.BulkClass }
	c.nodes[2].start()
	c.runFor(time.Second)
	c.nodes[0].crash()
	c.filter = nil
	c.waitUntil(failoverLimit, "node 2 leads the right side", func() bool {
		leader, _ := c.findLeader(rightKey)
		return leader == c.nodes[1]
	})
	c.completeIncrement(counterCount - 1)
}

func TestLaggingFollowerCatchesUpFromTheLogOnDisk(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.nodes[2].crash()
	for range 50 {
		c.completeIncrement(0)
	}
	c.removeFaults()
	c.checkCounters()
	require.Zero(t, c.messageCounts[replica.BulkClass])
}

func TestMergeIsAbortedWithoutEveryReplica(t *testing.T) {
	c := newQuiescentCluster(t, 3, 2)
	c.nodes[2].process.isPaused = true
	require.ErrorIs(t, c.tryOperation(leftKey, c.mergeRight), replica.ErrMergeAborted)
	c.completeIncrement(counterCount - 1)
	c.removeFaults()
	c.completeOperation(leftKey, c.mergeRight)
	c.checkCounters()
	require.Equal(t, 1, c.nodes[2].countRanges())
}

func TestMergeBlocksOtherOperationsAndTheRightSide(t *testing.T) {
	c := newQuiescentCluster(t, 4, 2)
	c.nodes[2].process.isPaused = true
	right, lastKey := c.nodes[0].findLeadership(counterCount-1), makeCounterKey(counterCount-1)
	c.nodes[0].store.Merge(1, 2, func(error) {})
	c.waitUntil(time.Second, "the right side is frozen", func() bool { return right.isStopped })
	for _, key := range [][]byte{leftKey, lastKey} {
		require.ErrorIs(t, c.tryOperation(key, bindNode((*replica.Store).AddLearner, 4)), replica.ErrRangeBusy)
		require.ErrorIs(t, c.tryOperation(key, c.splitAt(key)), replica.ErrRangeBusy)
	}
	require.False(t, c.tryRead(right, counterCount-1))
	require.True(t, c.tryIncrement(c.nodes[0], 0, time.Second), "the left side keeps serving")
}

// Node 3 confirms the merge and misses its commit, so a snapshot of the left range must absorb its right replica.
func TestSnapshotAbsorbsAFrozenReplica(t *testing.T) {
	c := newQuiescentCluster(t, 3, 2)
	c.filter = func(route link, _ replica.MessageClass) bool {
		status, _ := c.nodes[2].store.GetRange(2)
		return route.to != 3 || !status.IsMerging
	}
	require.NoError(t, c.tryOperation(leftKey, c.mergeRight))
	c.truncateLogs(counterCount - 1)
	require.Equal(t, 2, c.nodes[2].countRanges())
	c.removeFaults()
	c.checkCounters()
	require.Positive(t, c.messageCounts[replica.BulkClass])
}

// One counter has a short history, whose snapshot is one batch, or a long one, whose snapshot is ingested.
func TestSnapshotIsDurableBeforeItIsAcknowledged(t *testing.T) {
	for _, incrementCount := range []int{1, 500} {
		c := newQuiescentCluster(t, 4, 1)
		for range incrementCount {
			c.completeIncrement(0)
		}
		receiver := c.nodes[3]
		c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, receiver.id))
		c.waitUntil(settleTimeout, "the snapshot is installed", func() bool { return receiver.countRanges() == 1 })
		require.Equal(t, incrementCount > 1, receiver.engine.DB.Metrics().Ingest.Count > 0)
		receiver.crash()
		receiver.start()
		require.Equal(t, c.counters[0].acknowledged, receiver.readCounter(0))
		c.checkCounters()
	}
}

func TestHistoryFloorIsDurableWithItsSnapshot(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	receiver := c.nodes[3]
	c.nodes[0].application.RaiseHistoryFloor(7)
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, receiver.id))
	c.waitUntil(settleTimeout, "the snapshot is installed", func() bool { return receiver.countRanges() == 1 })
	receiver.crash()
	receiver.start()
	require.Equal(t, 1, receiver.countRanges())
	require.EqualValues(t, 7, receiver.application.GetHistoryFloor())
}

func TestRemovedReplicaDeletesItselfAfterARestart(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	removed := c.nodes[2]
	removed.crash()
	c.moveReplica(leftKey, removed.id, 4)
	removed.start()
	c.waitUntil(5*time.Second, "the replica is deleted", func() bool { return removed.countRanges() == 0 })
	c.checkCounters()
}

func TestInvalidOperationsAreRefused(t *testing.T) {
	c := newQuiescentCluster(t, 4, 3)
	store := c.nodes[0].store
	cases := map[string]func(done func(error)){
		"is not inside the span":        func(done func(error)) { store.Split(1, keys.ClusterSpan.Start, 9, replica.SplitSizes{}, done) },
		"range ID 2 is not unused":      func(done func(error)) { store.Split(1, leftKey, 2, replica.SplitSizes{}, done) },
		"not adjacent":                  func(done func(error)) { store.Merge(1, 3, done) },
		"node 2 already has a replica":  func(done func(error)) { store.AddLearner(1, 2, done) },
		"node 4 has no learner":         func(done func(error)) { store.PromoteLearner(1, 4, done) },
		"cannot remove its own replica": func(done func(error)) { store.RemoveReplica(1, 1, done) },
		"node 4 has no voter":           func(done func(error)) { store.TransferLeadership(1, 4, done) },
		"does not lead the range":       func(done func(error)) { c.nodes[1].store.AddLearner(1, 4, done) },
		"would leave no live majority":  func(done func(error)) { store.RemoveReplica(1, 2, done) },
	}
	c.nodes[2].crash()
	c.runFor(2 * time.Second)
	for expectedMessage, start := range cases {
		err := c.tryOperation(leftKey, func(_ *replica.Store, _ *kv.RangeDescriptor, done func(error)) { start(done) })
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestChecksumsRevealADivergedReplica(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	require.NoError(t, c.nodes[1].engine.SetDurably(keys.DataSpace.AppendKey(nil, leftKey), []byte{9}))
	checksums := c.computeChecksums(leftKey)
	require.Equal(t, checksums[0].Checksum, checksums[2].Checksum)
	require.NotEqual(t, checksums[0].Checksum, checksums[1].Checksum)
	c.nodes[2].crash()
	require.Nil(t, c.computeChecksums(leftKey)[2].Checksum)
}

// lifecycleScenario is a sequence of operations on the left range of a cluster with four nodes.
type lifecycleScenario struct {
	name       string
	rangeCount int
	operations func(c *counterCluster) []rangeOperation
}

var lifecycleScenarios = []lifecycleScenario{
	{"split", 1, func(c *counterCluster) []rangeOperation { return []rangeOperation{c.splitAt(rightKey)} }},
	{"merge", 2, func(c *counterCluster) []rangeOperation { return []rangeOperation{c.mergeRight} }},
	{"move", 1, func(*counterCluster) []rangeOperation {
		return []rangeOperation{
			bindNode((*replica.Store).AddLearner, 4), bindNode((*replica.Store).PromoteLearner, 4), bindNode((*replica.Store).RemoveReplica, 3),
		}
	}},
}

// A node's durable state changes only in its tasks: loop iterations, log writes, snapshot chunks and flushes. Each
// subtest crashes one node, or all, after the first task of a scenario, then after the second, and so on to the end.
func TestCrashAtEveryStep(t *testing.T) {
	for _, scenario := range lifecycleScenarios {
		for _, victims := range [][]int{{0}, {2}, {3}, {0, 1, 2, 3}} {
			if victims[0] == 3 && scenario.name != "move" {
				continue
			}
			t.Run(fmt.Sprint(scenario.name, victims), func(t *testing.T) {
				runEveryStep(t, func(t *testing.T, stepCount int) bool { return crashAtStep(t, scenario, victims, stepCount) })
			})
		}
	}
}

// runEveryStep calls crash with 1, 2, and so on, until it reports that the scenario has fewer steps.
func runEveryStep(t *testing.T, crash func(t *testing.T, stepCount int) bool) {
	t.Parallel()
	stepCount := 0
	for hasCrashed := true; hasCrashed && !t.Failed(); {
		stepCount++
		t.Run(fmt.Sprint("step=", stepCount), func(t *testing.T) { hasCrashed = crash(t, stepCount) })
	}
	require.Greater(t, stepCount, 2)
}

// waitForTasks reports whether a node runs taskCount more tasks before endTime, which is zero until the scenario sets it.
func (c *cluster) waitForTasks(observed *node, taskCount int, endTime *time.Duration) bool {
	taskCount += observed.taskCount
	c.waitUntil(settleTimeout, "the scenario ends", func() bool {
		return observed.taskCount >= taskCount || *endTime != 0 && c.now > *endTime
	})
	return observed.taskCount >= taskCount
}

// crashAtStep reports whether the scenario was long enough for the first victim to run stepCount tasks.
func crashAtStep(t *testing.T, scenario lifecycleScenario, victims []int, stepCount int) bool {
	c := newQuiescentCluster(t, 4, scenario.rangeCount)
	var endTime time.Duration
	for index := range counterCount {
		c.increment(c.nodes[0].findLeadership(index), index, func(replica.Outcome) {})
	}
	c.runInSequence(scenario.operations(c), func() { endTime = c.now + 2*time.Millisecond })
	if !c.waitForTasks(c.nodes[victims[0]], stepCount, &endTime) {
		return false
	}
	for _, index := range victims {
		// The engine may have flushed at any point.
		if stepCount%3 == index%3 {
			require.NoError(t, c.nodes[index].engine.Flush())
		}
		c.nodes[index].crash()
	}
	c.runFor(time.Duration(stepCount%2) * 3 * time.Second)
	c.removeFaults()
	c.runFor(3 * time.Second)
	c.checkCounters()
	return true
}

// runInSequence runs operations on node 1 while it is up, and waits out a learner's snapshot.
func (c *cluster) runInSequence(operations []rangeOperation, done func()) {
	leader := c.nodes[0]
	if len(operations) == 0 || !leader.isRunning() {
		done()
		return
	}
	current := leader.process
	status, _ := leader.store.FindRange(leftKey)
	operations[0](leader.store, status.Descriptor, func(err error) {
		if err == nil {
			current.AfterFunc(0, func() { c.runInSequence(operations[1:], done) })
		} else if errors.Is(err, replica.ErrReplicaBehind) {
			current.AfterFunc(100*time.Millisecond, func() { c.runInSequence(operations, done) })
		}
	})
}

func TestSplitIsRefusedIfUnappliedWritesChangeTheSizeTooMuch(t *testing.T) {
	for writeCount, expectedError := range []error{nil, nil, replica.ErrSizeChanged} {
		c := newQuiescentCluster(t, 3, 1)
		leader, status := c.waitForLeader(rightKey)
		for _, n := range c.nodes {
			n.stallLog()
		}
		for range writeCount {
			c.increment(leader.findLeadership(counterCount-1), counterCount-1, func(replica.Outcome) {})
		}
		c.runFor(10 * time.Millisecond)
		for _, n := range c.nodes {
			n.resumeLog()
		}
		var splitError error
		isDone := false
		leader.store.Split(1, rightKey, 2, replica.SplitSizes{RangeBytes: status.SizeBytes, MaxChangeBytes: 1}, func(err error) { splitError, isDone = err, true })
		c.waitUntil(time.Second, "the split has ended", func() bool { return isDone })
		require.ErrorIs(t, splitError, expectedError, "after %d writes", writeCount)
		c.completeIncrement(counterCount - 1)
	}
}
