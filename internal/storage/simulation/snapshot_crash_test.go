package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/replica"
)

// The snapshot replaces a follower's old data and narrows its range, which split while the follower was down.
func TestCrashAtEveryStepOfASnapshot(t *testing.T) {
	for _, victimIndex := range []int{0, 2} {
		t.Run(fmt.Sprint("node=", victimIndex+1), func(t *testing.T) {
			runEveryStep(t, func(t *testing.T, stepCount int) bool { return crashSnapshotAtStep(t, victimIndex, stepCount) })
		})
	}
}

func crashSnapshotAtStep(t *testing.T, victimIndex, stepCount int) bool {
	c := newQuiescentCluster(t, 3, 1)
	leader, follower := c.nodes[0], c.nodes[2]
	follower.crash()
	c.completeOperation(leftKey, c.splitAt(rightKey))
	c.completeIncrement(0)
	// Every start begins a log segment, so this truncates the leader's log.
	for range 10 {
		leader.crash()
		leader.start()
	}
	c.runFor(2 * time.Second)
	for _, key := range [][]byte{leftKey, rightKey} {
		c.completeOperation(key, bindNode((*replica.Store).TransferLeadership, leader.id))
	}

	follower.start()
	var endTime time.Duration
	c.repeat(time.Millisecond, func() bool {
		if follower.isRunning() && follower.countRanges() == 2 {
			endTime = c.now + time.Millisecond
		}
		return endTime == 0
	})
	if !c.waitForTasks(c.nodes[victimIndex], stepCount, &endTime) {
		require.Positive(t, c.messageCounts[replica.BulkClass], "the follower needed no snapshot")
		return false
	}
	c.nodes[victimIndex].crash()
	c.runFor(time.Duration(stepCount%2) * 3 * time.Second)
	c.removeFaults()
	c.checkCounters()
	return true
}
