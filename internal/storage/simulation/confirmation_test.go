package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// newConfirmedCluster returns a cluster in which node 1 has just confirmed a read.
func newConfirmedCluster(t *testing.T) *counterCluster {
	c := newQuiescentCluster(t, 3, 1)
	require.True(t, c.tryRead(c.nodes[0].findLeadership(0), 0))
	return c
}

func TestConfirmationSharesMessagesAndWakesNoGroup(t *testing.T) {
	c := newQuiescentCluster(t, 3, counterCount)
	heartbeatCount := c.countMessages(500 * time.Millisecond)[replica.UrgentClass]
	for range 10 {
		for index := range counterCount {
			c.read(c.nodes[0].findLeadership(index), index, func(bool) {})
		}
	}
	sentCount := c.messageCounts[replica.UrgentClass] - heartbeatCount
	counts := c.countMessages(500 * time.Millisecond)
	require.Equal(t, 10*counterCount, c.confirmedCount)
	require.Equal(t, 4, sentCount+counts[replica.UrgentClass]-heartbeatCount, "the first read's round trip, and one for all others")
	require.Zero(t, counts[replica.LogClass])
}

func TestFullRoundDoesNotWaitForTheRequestInFlight(t *testing.T) {
	const readCount = 10
	c := newQuiescentCluster(t, 3, 1)
	l := c.nodes[0].findLeadership(0)
	c.nodes[1].process.isPaused, c.nodes[2].process.isPaused = true, true
	c.read(l, 0, func(bool) {})
	c.countMessages(time.Millisecond)
	initialCount := c.messageCounts[replica.UrgentClass]
	for range readCount {
		c.read(l, 0, func(bool) {})
	}
	require.Equal(t, 1, c.messageCounts[replica.UrgentClass]-initialCount)
	require.Zero(t, c.confirmedCount)
	c.nodes[1].process.resume()
	c.nodes[2].process.resume()
	c.waitUntil(time.Second, "all reads are confirmed", func() bool { return c.confirmedCount == readCount+1 })
}

func TestConfirmationSurvivesEitherFollower(t *testing.T) {
	for _, followerIndex := range []int{1, 2} {
		c := newQuiescentCluster(t, 3, 1)
		c.nodes[followerIndex].process.isPaused = true
		startTime := c.now
		for range 10 {
			require.True(t, c.tryRead(c.nodes[0].findLeadership(0), 0))
		}
		require.Less(t, c.now-startTime, 20*time.Millisecond, "only the first read may wait for the paused follower")
	}
}

func TestMinorityNeitherReadsNorWrites(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	isolated := c.nodes[0]
	l := isolated.findLeadership(0)
	c.isolate(isolated)
	outcomes := make([]replica.Outcome, 0, 1)
	c.increment(l, 0, func(outcome replica.Outcome) { outcomes = append(outcomes, outcome) })
	require.False(t, c.tryRead(l, 0))
	c.waitUntil(5*time.Second, "the leader steps down", func() bool { return l.isStopped })
	require.Equal(t, []replica.Outcome{replica.Unknown}, outcomes)
	c.removeFaults()
	c.checkCounters()
}

// A lease based on node-pair liveness has two leaders here: every node stays live to the old leader, which never hears
// of the election that it started.
func TestNoConfirmationAfterAnUnreportedTransfer(t *testing.T) {
	c := newConfirmedCluster(t)
	old := c.nodes[0].findLeadership(0)
	c.filter = func(route link, class replica.MessageClass) bool {
		return route.to != 1 || class == replica.UrgentClass
	}
	var result error
	c.nodes[0].store.TransferLeadership(1, 2, func(err error) { result = err })
	c.waitUntil(10*time.Millisecond, "the target leads", func() bool { return c.nodes[1].findLeadership(0) != nil })
	c.waitUntil(time.Second, "the transfer is aborted", func() bool { return errors.Is(result, replica.ErrReplicaBehind) })
	require.True(t, c.tryIncrement(c.nodes[1], 0, time.Second))
	require.False(t, old.isStopped)
	require.False(t, c.tryRead(old, 0))
}

// A restarted follower has forgotten its leader and votes at once, which a lease would have to wait out.
func TestNoConfirmationAfterRestartedFollowersElect(t *testing.T) {
	c := newConfirmedCluster(t)
	old := c.nodes[0].findLeadership(0)
	c.filter = func(route link, class replica.MessageClass) bool {
		return route.to != 1 && route.from != 1 || class == replica.UrgentClass
	}
	for _, follower := range c.nodes[1:] {
		follower.crash()
		follower.start()
	}
	c.waitUntil(1400*time.Millisecond, "a follower leads", func() bool { return c.isServedWithout(c.nodes[0]) })
	require.False(t, old.isStopped)
	require.False(t, c.tryRead(old, 0))
}

// A node of cluster version 6 would read an alternate voter as the start of the request's key.
func TestLeaderNamesAnAlternateVoterOnlyFromItsClusterVersion(t *testing.T) {
	for version, expected := range map[clusterconfig.Version]bool{clusterconfig.AlternateVoterVersion - 1: false, clusterconfig.AlternateVoterVersion: true} {
		c := newCounterCluster(t, clusterOptions{seed: 1, nodeCount: 3, logSegmentBytes: smallLogSegmentBytes, version: version})
		leader := c.completeIncrement(0)
		c.runFor(time.Second)
		preferred, alternate := leader.findLeadership(0).GetConfirmingVoters()
		require.Equal(t, expected, preferred.Alternate.NodeID != 0, "version %d", version)
		require.Equal(t, expected, alternate.Alternate.NodeID != 0, "version %d", version)
		require.Equal(t, expected, c.findNode(alternate.NodeID).store.ConfirmLeader(preferred), "version %d", version)
	}
}

func TestNeitherNamedVoterConfirmsAReplacedLeader(t *testing.T) {
	c := newConfirmedCluster(t)
	voter, _ := c.nodes[0].findLeadership(0).GetConfirmingVoters()
	for _, follower := range c.nodes[1:] {
		require.True(t, follower.store.ConfirmLeader(voter), "node %d", follower.id)
	}
	c.isolate(c.nodes[0])
	c.waitUntil(failoverLimit, "a follower leads", func() bool { return c.isServedWithout(c.nodes[0]) })
	for _, follower := range c.nodes[1:] {
		require.False(t, follower.store.ConfirmLeader(voter), "node %d", follower.id)
	}
}

// The followers commit and apply a split while the leader's own log write is slow, so the terms of the left side agree.
func TestNoConfirmationOnceASplitIsProposed(t *testing.T) {
	c := newConfirmedCluster(t)
	leader, key := c.nodes[0], makeCounterKey(1)
	old := leader.findLeadership(1)
	leader.store.Split(1, key, 2, replica.SplitSizes{}, func(error) {})
	leader.stallLog()
	c.waitUntil(1400*time.Millisecond, "a follower leads the right side", func() bool {
		return c.nodes[1].findLeadership(1) != nil || c.nodes[2].findLeadership(1) != nil
	})
	require.False(t, old.isStopped)
	c.read(old, 1, func(isConfirmed bool) { require.False(t, isConfirmed) })
	c.runFor(50 * time.Millisecond)
	leader.resumeLog()
	c.checkCounters()
}

// On a network that is slower than the least timeouts, neither a confirmation nor a commit may involve the third node.
func TestDelaysFollowTheRoundTrip(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	c.extraLatency = 6 * time.Millisecond
	l := c.nodes[0].findLeadership(0)
	for range 20 {
		require.True(t, c.tryRead(l, 0))
		require.True(t, c.tryIncrement(c.nodes[0], 0, time.Second))
	}
	const operationCount = 200
	clear(c.messageCounts[:])
	for range operationCount {
		require.True(t, c.tryRead(l, 0))
	}
	require.Less(t, c.messageCounts[replica.UrgentClass], 2*operationCount+60, "one round trip each, and heartbeats")
	clear(c.messageCounts[:])
	for range operationCount {
		require.True(t, c.tryIncrement(c.nodes[0], 0, time.Second))
	}
	require.Less(t, c.messageCounts[replica.LogClass], 4*operationCount, "the non-quorum follower's appends share messages")
}
