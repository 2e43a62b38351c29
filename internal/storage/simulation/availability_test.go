package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// The source and the target of a move are usually in one failure domain.
func TestSwapSurvivesTheLossOfAnyDomainAtAnyStep(t *testing.T) {
	for _, source := range []kv.NodeID{1, 3} {
		for _, failedIDs := range [][]kv.NodeID{{source, 4}, {2}, {4 - source}} {
			t.Run(fmt.Sprint("source=", source, ",failed=", failedIDs), func(t *testing.T) {
				t.Parallel()
				for delay := time.Duration(0); delay < 12*networkLatency; delay += networkLatency / 2 {
					c := newQuiescentCluster(t, 4, 1)
					c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
					c.runFor(2 * time.Second)
					c.nodes[0].store.SwapVoter(1, source, 4, func(error) {})
					c.runFor(delay)
					for _, id := range failedIDs {
						c.findNode(id).crash()
					}
					c.runFor(3 * time.Second)
					require.True(t, c.tryRead(c.completeIncrement(0).findLeadership(0), 0), "after %v", delay)
					c.removeFaults()
					c.checkCounters()
				}
			})
		}
	}
}

func TestNextLeaderCompletesTheSwapOfItsPredecessor(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.completeOperation(leftKey, swapVoter(1, 4))
	require.ErrorIs(t, c.tryOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 2)), replica.ErrRangeBusy)
	c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, 4))
	c.runFor(time.Second)
	_, status := c.waitForLeader(leftKey)
	require.Equal(t, []kv.ReplicaDescriptor{
		{NodeID: 1, ReplicaID: 1, IsLearner: true}, {NodeID: 2, ReplicaID: 2}, {NodeID: 3, ReplicaID: 3}, {NodeID: 4, ReplicaID: 4},
	}, status.Descriptor.Replicas)
}

// The leader's last entries reach only the voter that it demotes. It then fails, and its replacement needs that voter.
func TestDemotedVoterWithTheLongestLogBlocksNoElection(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	leader, demoted := c.nodes[0], c.nodes[2]
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.runFor(2 * time.Second)
	isDemotedOn := func(n *node) bool {
		status, _ := n.store.GetRange(1)
		member, _ := status.Descriptor.FindReplica(demoted.id)
		return member.IsLearner
	}
	// The swap's second entry is on its way by the time that a follower has applied the first.
	c.filter = func(route link, _ replica.MessageClass) bool {
		status, _ := c.nodes[1].store.GetRange(1)
		return route.to == demoted.id || route.from != leader.id || status.Descriptor.FindOutgoingNode() == 0
	}
	c.completeOperation(leftKey, swapVoter(demoted.id, 4))
	c.increment(leader.findLeadership(0), 0, func(replica.Outcome) {})
	c.runFor(200 * time.Millisecond)
	require.True(t, isDemotedOn(demoted) && !isDemotedOn(c.nodes[1]) && !isDemotedOn(c.nodes[3]))
	leader.crash()
	c.filter = nil
	c.completeIncrement(0)
}

func TestElectionWaitsForSlowVoters(t *testing.T) {
	for _, writeDelay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond} {
		for slowCount := 1; slowCount <= 2; slowCount++ {
			t.Run(fmt.Sprint(slowCount, "x", writeDelay), func(t *testing.T) {
				t.Parallel()
				c := newQuiescentCluster(t, 3, 4)
				for _, n := range c.nodes[1 : 1+slowCount] {
					n.extraLogWriteDelay = writeDelay
				}
				require.True(t, c.tryIncrement(c.nodes[0], 0, 3*time.Second))
				c.runFor(5 * time.Second)
				c.nodes[0].kill()
				// Two votes and the leader's first entry each wait for at most two writes.
				c.waitUntil(time.Second+6*writeDelay, "another node serves", func() bool { return c.isServedWithout(c.nodes[0]) })
			})
		}
	}
}

// A log write above 1.5 s takes a node out of service, unless a range has no other majority.
func TestRequiredVoterServesThroughStalledWrites(t *testing.T) {
	for _, writeDelay := range []time.Duration{1650 * time.Millisecond, 2500 * time.Millisecond} {
		for slowCount := 1; slowCount <= 2; slowCount++ {
			t.Run(fmt.Sprint(slowCount, "x", writeDelay), func(t *testing.T) {
				t.Parallel()
				c := newQuiescentCluster(t, 3, 4)
				for _, n := range c.nodes[1 : 1+slowCount] {
					n.extraLogWriteDelay = writeDelay
				}
				require.True(t, c.tryIncrement(c.nodes[0], 0, 3*writeDelay))
				c.runFor(5 * time.Second)
				c.nodes[0].kill()
				// Each slow node's vote waits for a running write and for its own. The leader's first entry takes one.
				c.waitUntil(time.Second+time.Duration(2*slowCount+1)*writeDelay, "another node serves", func() bool { return c.isServedWithout(c.nodes[0]) })
				for range 10 {
					leader := c.nodes[1]
					if leader.findLeadership(0) == nil {
						leader = c.nodes[2]
					}
					require.True(t, c.tryIncrement(leader, 0, 2*writeDelay+time.Second))
				}
			})
		}
	}
}

func TestLeaderServesThroughAStallAmongSlowDisks(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	leader := c.slowDownLogs(700 * time.Millisecond)
	require.Equal(t, c.nodes[0].id, leader.id, "the first node that becomes slow hands nothing to the others")
	leader.extraLogWriteDelay = 2100 * time.Millisecond
	require.False(t, c.runUntil(10*time.Second, func() bool { return !leader.store.IsServing() }))
	leader.stallLog()
	c.waitUntil(8*time.Second, "the hung node is out of service", func() bool { return !leader.store.IsServing() })
}

func TestTransferOfABusyRangeWaitsForASlowTarget(t *testing.T) {
	c, isRunning := newQuiescentCluster(t, 3, 1), true
	leader := c.slowDownLogs(700 * time.Millisecond)
	target, result := c.nodes[leader.id%3], errors.New("the transfer has not ended")
	leader.store.TransferLeadership(1, target.id, func(err error) { result = err })
	c.runFor(time.Millisecond)
	c.runClient(50*time.Millisecond, &isRunning)
	c.waitUntil(5*time.Second, "the target leads", func() bool { return target.findLeadership(0) != nil })
	require.NoError(t, result)
}

// slowDownLogs returns the leader once all nodes know that each is slow.
func (c *counterCluster) slowDownLogs(writeDelay time.Duration) (leader *node) {
	for _, n := range c.nodes {
		n.extraLogWriteDelay = writeDelay
	}
	require.True(c.t, c.tryIncrement(c.nodes[0], 0, 3*writeDelay))
	c.runFor(20 * time.Second)
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.findLeadership(0) != nil })]
}

func TestLargeEntryOnASlowLinkKeepsItsLeader(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.logBytesPerSecond, c.logQueueEndTimes = 1<<20, map[link]time.Duration{}
	before, _ := c.nodes[0].store.GetRange(1)
	c.writeValueWithin(c.nodes[0], 4<<20, 6*time.Second)
	c.runFor(10 * time.Second)
	after, _ := c.nodes[0].store.GetRange(1)
	require.Equal(t, before.Term, after.Term)
}

func TestHungRequiredVoterEndsTheWaitOfCommits(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.nodes[2].kill()
	c.nodes[1].stallLog()
	outcome := replica.Applied
	c.increment(c.nodes[0].findLeadership(0), 0, func(result replica.Outcome) { outcome = result })
	c.waitUntil(9*time.Second, "the commit ends", func() bool { return outcome == replica.Unknown })
}

// The follower's answer to the leader's last heartbeat is lost, as on a connection that is not open yet.
func TestIdleLeaderReportsAReturnedFollowerAsCaughtUp(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.nodes[0].store.ReportExit(c.nodes[2].id)
	c.filter = func(route link, class replica.MessageClass) bool {
		return route.from != c.nodes[2].id || class == replica.UrgentClass
	}
	c.runFor(time.Second)
	c.filter = nil
	c.runFor(5 * time.Second)
	status, _ := c.nodes[0].store.GetRange(1)
	require.Len(t, status.Followers, 2)
	require.Empty(t, status.ListLaggingNodes())
}

// writeValue proposes a value of size bytes, which does not compress, and waits until it is applied.
func (c *counterCluster) writeValue(leader *node, size int) {
	c.t.Helper()
	c.writeValueWithin(leader, size, time.Second)
}

func (c *counterCluster) writeValueWithin(leader *node, size int, timeout time.Duration) {
	c.t.Helper()
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(c.random.Uint32())
	}
	var batch pebble.Batch
	require.NoError(c.t, batch.Set(keys.DataSpace.AppendKey(nil, append(makeCounterKey(0), "value"...)), value, nil))
	isApplied := false
	leader.findLeadership(0).Propose(&replica.Command{Batch: batch.Repr()}, func(outcome replica.Outcome) { isApplied = outcome == replica.Applied })
	c.waitUntil(timeout, "the value is applied", func() bool { return isApplied })
}

func (n *node) isCaughtUp(followerID kv.NodeID) bool {
	status, _ := n.store.GetRange(1)
	return slices.ContainsFunc(status.Followers, func(follower replica.FollowerStatus) bool {
		return follower.NodeID == followerID && follower.IsCaughtUp
	})
}

func TestLogIsRetainedDuringASnapshot(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	leader, isRunning := c.nodes[0], true
	c.writeValue(leader, 200<<10)
	// The snapshot takes seconds, in which the leader fills its usual log many times.
	c.extraLatency = 5 * time.Millisecond
	c.runClient(2*time.Millisecond, &isRunning)
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.waitUntil(6*time.Second, "the learner has caught up", func() bool { return leader.isCaughtUp(4) })
	isRunning = false
	c.runFor(time.Second)
	for range 40 {
		c.writeValue(leader, smallLogSegmentBytes)
	}
	c.runFor(time.Second)
	c.completeIncrement(0)
	c.runFor(time.Second)
	names, err := leader.memory.List("/raftlog")
	require.NoError(t, err)
	require.Less(t, len(names), 12, "the log is compacted again")
}

func TestSnapshotSplitsALargeValue(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	c.writeValue(c.nodes[0], 20<<10)
	c.maxBulkMessageBytes = 2 << 10
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.waitUntil(2*time.Second, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
	c.checkConvergence()
}

func TestSnapshotOutlastsAPauseOfItsChunks(t *testing.T) {
	c := newQuiescentCluster(t, 4, 1)
	c.writeValue(c.nodes[0], 20<<10)
	// Every fifth message takes the link 3 s.
	chunkCount, blockedUntil := 0, time.Duration(0)
	c.filter = func(_ link, class replica.MessageClass) bool {
		if class == replica.BulkClass && c.now >= blockedUntil {
			if chunkCount++; chunkCount%5 == 0 {
				blockedUntil = c.now + 3*time.Second
			}
		}
		return class != replica.BulkClass || c.now >= blockedUntil
	}
	c.completeOperation(leftKey, bindNode((*replica.Store).AddLearner, 4))
	c.waitUntil(time.Minute, "the learner has caught up", func() bool { return c.nodes[0].isCaughtUp(4) })
}

func TestFollowerWithoutAppendsCongestsNothing(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	// This node has a small backlog.
	leader := c.nodes[1]
	c.completeOperation(leftKey, bindNode((*replica.Store).TransferLeadership, leader.id))
	c.runFor(time.Second)
	c.filter = func(route link, class replica.MessageClass) bool {
		return route.to != 3 || class == replica.UrgentClass
	}
	c.writeValue(leader, 3<<20)
	c.runFor(time.Second)
	require.True(t, leader.store.IsCongested())
	c.waitUntil(3*time.Second, "the follower no longer counts", func() bool { return !leader.store.IsCongested() && !leader.isCaughtUp(3) })
	c.waitUntil(10*time.Second, "the link is reported", func() bool { return slices.Contains(c.listLossyLinks(), link{3, leader.id}) })
	c.filter = nil
	c.waitUntil(3*time.Second, "the follower has caught up", func() bool { return leader.isCaughtUp(3) && len(c.listLossyLinks()) == 0 })
}
