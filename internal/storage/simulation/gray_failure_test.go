package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// The limits are virtual time, and leave the query node 150 ms to find the new leader within the documented ones.
func TestFailoverTime(t *testing.T) {
	faults := []struct {
		name   string
		limit  time.Duration
		inject func(c *counterCluster, n *node)
	}{
		{"kill", 350 * time.Millisecond, func(_ *counterCluster, n *node) { n.kill() }},
		{"power failure", 1350 * time.Millisecond, func(_ *counterCluster, n *node) { n.crash() }},
		{"pause", 1350 * time.Millisecond, func(_ *counterCluster, n *node) { n.process.isPaused = true }},
		{"cannot send", 1350 * time.Millisecond, func(c *counterCluster, n *node) {
			c.filter = func(route link, _ replica.MessageClass) bool { return route.from != n.id }
		}},
		{"cannot receive", 1350 * time.Millisecond, func(c *counterCluster, n *node) {
			c.filter = func(route link, _ replica.MessageClass) bool { return route.to != n.id }
		}},
		{"slow disk", 2 * time.Second, func(_ *counterCluster, n *node) { n.extraLogWriteDelay = 450 * time.Millisecond }},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			var longestTime time.Duration
			for seed := uint64(1); seed <= 12; seed++ {
				c := newCounterCluster(t, clusterOptions{seed: seed, nodeCount: replicaCount, logSegmentBytes: 1 << 20})
				for _, n := range c.nodes {
					// Nodes start at different times, so that their ticks do not coincide.
					n.crash()
					n.maxLogWriteDelay = 2 * time.Millisecond
					c.AfterFunc(c.drawDuration(time.Second), n.start)
				}
				c.runFor(3 * time.Second)
				failed, isRunning := c.completeIncrement(0), true
				if seed%2 == 0 || fault.name == "slow disk" {
					c.runClient(2*time.Millisecond, &isRunning)
				}
				c.runFor(c.drawDuration(time.Second))
				startTime := c.now
				fault.inject(c, failed)
				c.waitUntil(fault.limit, fmt.Sprint("another node serves in seed ", seed), func() bool { return c.isServedWithout(failed) })
				longestTime, isRunning = max(longestTime, c.now-startTime), false
				c.removeFaults()
				c.checkCounters()
			}
			t.Log("longest failover:", longestTime)
		})
	}
}

func TestSlowNodeLeadsNothingUntilItRecovers(t *testing.T) {
	c := newQuiescentCluster(t, 3, 100)
	slow := c.nodes[0]
	slow.extraLogWriteDelay = 300 * time.Millisecond
	require.True(t, c.tryIncrement(slow, 0, time.Second))
	c.runFor(30 * time.Second)
	require.True(t, slow.store.IsSlow(), "an idle node must keep measuring its disk")
	for _, status := range c.listLedRanges() {
		require.NotEqual(t, slow.id, status.LeaderNodeID)
	}
	slow.extraLogWriteDelay = 0
	c.runFor(5 * time.Second)
	require.True(t, slow.store.IsSlow())
	c.waitUntil(6*time.Second, "the node recovers", func() bool { return !slow.store.IsSlow() })
	c.checkCounters()
}

func TestLeadershipStaysAfterOneSlowWriteOrIfAllNodesAreSlow(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	leader := c.nodes[0]
	l := leader.findLeadership(0)
	leader.stallLog()
	c.AfterFunc(700*time.Millisecond, leader.resumeLog)
	require.True(t, c.tryIncrement(leader, 0, time.Second))
	c.runFor(3 * time.Second)
	require.False(t, leader.store.IsSlow())

	for _, n := range []*node{c.nodes[1], c.nodes[2], leader} {
		n.extraLogWriteDelay = 300 * time.Millisecond
		require.True(t, c.tryIncrement(leader, 0, time.Second))
		c.runFor(2 * time.Second)
	}
	require.True(t, leader.store.IsSlow())
	require.False(t, l.isStopped)
}

func TestLateNodeIsSlowOnlyBesideMuchFasterPeers(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	leader := c.nodes[0]
	l := leader.findLeadership(0)
	leader.extraLogWriteDelay = 190 * time.Millisecond
	leader.store.SetPeerDelays(100*time.Millisecond, 0)
	require.True(t, c.tryIncrement(leader, 0, time.Second))
	c.runFor(10 * time.Second)
	require.True(t, leader.store.HasSlowLog())
	require.False(t, leader.store.IsSlow())
	require.False(t, l.isStopped)

	leader.store.SetPeerDelays(10*time.Millisecond, 0)
	c.waitUntil(2*time.Second, "another node leads", func() bool { return l.isStopped })
}

func TestFollowerReportsItsApplyBacklog(t *testing.T) {
	const valueBytes = 3 << 20
	c := newQuiescentCluster(t, 3, 1)
	peakBytes, lastBytes, isSampling := 0, 0, true
	var sampleBacklog func()
	sampleBacklog = func() {
		c.nodes[1].store.MeasureApplyBacklog(1, func(sizeBytes int) { peakBytes, lastBytes = max(peakBytes, sizeBytes), sizeBytes })
		if isSampling {
			c.AfterFunc(50*time.Microsecond, sampleBacklog)
		}
	}
	sampleBacklog()
	c.writeValue(c.nodes[0], valueBytes)
	c.runFor(500 * time.Millisecond)
	isSampling = false
	require.Positive(t, peakBytes)
	require.Zero(t, lastBytes)
}

// countLivenessChanges returns how often the reports of all nodes about their peers change within duration.
func (c *cluster) countLivenessChanges(duration time.Duration) (changeCount int) {
	isDown := map[link]bool{}
	for endTime := c.now + duration; c.now < endTime; c.runFor(50 * time.Millisecond) {
		for _, n := range c.nodes {
			for _, status := range n.store.ListPeers() {
				if route := (link{status.NodeID, n.id}); isDown[route] == status.IsLive {
					isDown[route] = !status.IsLive
					changeCount++
				}
			}
		}
	}
	return changeCount
}

func TestBadNetworkChangesNoLivenessAndNoLeader(t *testing.T) {
	c := newQuiescentCluster(t, 3, 4)
	l := c.nodes[0].findLeadership(0)
	c.lossRate, c.duplicationRate, c.delayRate, c.maxDelay = 0.15, 0.05, 0.5, 400*time.Millisecond
	require.Zero(t, c.countLivenessChanges(5*time.Minute))
	require.False(t, l.isStopped)
}

func TestFlappingNodeIsReportedAsDownUntilItIsStable(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	isFlapping := true
	var flap func()
	flap = func() {
		if isFlapping {
			c.isolate(c.nodes[2])
			c.AfterFunc(2*time.Second, c.healPartitions)
			c.AfterFunc(5*time.Second, flap)
		}
	}
	flap()
	// Four links fail 60 times each.
	require.LessOrEqual(t, c.countLivenessChanges(5*time.Minute), 4*2*(3+1))
	isReportedLive := func() bool { return c.nodes[0].store.ListPeers()[1].IsLive }
	require.False(t, isReportedLive())
	isFlapping = false
	c.waitUntil(10*time.Second, "the node is live", isReportedLive)
}

// listLossyLinks returns the links whose receivers report them as lossy.
func (c *cluster) listLossyLinks() (routes []link) {
	for _, n := range c.nodes {
		for _, status := range n.store.ListPeers() {
			if status.IsLossy {
				routes = append(routes, link{status.NodeID, n.id})
			}
		}
	}
	return routes
}

func TestLossyLinksAreReportedUntilTheyRecover(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	for range 3 {
		c.isolate(c.nodes[2])
		c.runFor(3 * time.Second)
		c.healPartitions()
		c.runFor(2 * time.Second)
		require.Empty(t, c.listLossyLinks(), "a few outages are no packet loss")
	}

	c.filter = func(route link, _ replica.MessageClass) bool { return route.from != 3 || !c.drawBool(0.4) }
	c.waitUntil(time.Minute, "two links are lossy", func() bool { return len(c.listLossyLinks()) == 2 })
	require.Equal(t, []link{{3, 1}, {3, 2}}, c.listLossyLinks())
	c.filter = nil
	c.waitUntil(time.Minute, "the links have recovered", func() bool { return len(c.listLossyLinks()) == 0 })

	// As with retransmissions, every message arrives in order, but some much later than others.
	for step := range 60 {
		c.extraLatency = time.Duration(step%2) * 200 * time.Millisecond
		c.runFor(500 * time.Millisecond)
	}
	require.Len(t, c.listLossyLinks(), 6)
	c.waitUntil(time.Minute, "a constant delay counts as no loss", func() bool { return len(c.listLossyLinks()) == 0 })
}

// Each of the 64 patterns of six one-way links either leaves two nodes connected in both directions, or no majority.
func TestEveryConnectedMajorityServes(t *testing.T) {
	links := []link{{1, 2}, {2, 1}, {1, 3}, {3, 1}, {2, 3}, {3, 2}}
	for pattern := range 1 << len(links) {
		if pattern&0b11 != 0 && pattern&0b1100 != 0 && pattern&0b110000 != 0 {
			continue
		}
		t.Run(fmt.Sprintf("blocked=%06b", pattern), func(t *testing.T) {
			t.Parallel()
			c := newQuiescentCluster(t, 3, 1)
			for index, route := range links {
				c.blocked[route] = pattern>>index&1 != 0
			}
			c.runFor(2 * time.Second)
			for range 10 {
				startTime := c.now
				leader := c.completeIncrement(0)
				require.True(t, c.tryRead(leader.findLeadership(0), 0))
				require.Less(t, c.now-startTime, 200*time.Millisecond)
				c.runFor(700 * time.Millisecond)
			}
		})
	}
}

// As with a path that drops large packets, the leader's heartbeats arrive, but its Raft messages do not.
func TestRequestRevealsALeaderWhoseRaftMessagesAreLost(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.filter = func(route link, class replica.MessageClass) bool {
		return route.from != kv.NodeID(1) || class == replica.UrgentClass
	}
	for _, follower := range c.nodes[1:] {
		follower.store.FindRange(leftKey)
	}
	c.waitUntil(failoverLimit, "a follower leads", func() bool { return c.isServedWithout(c.nodes[0]) })
}
