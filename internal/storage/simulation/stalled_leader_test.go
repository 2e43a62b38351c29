package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestLeaderWithoutAcknowledgmentsFailsItsCommandsAndKeepsItsTerm(t *testing.T) {
	c := newQuiescentCluster(t, 3, 1)
	leader, lagging := c.nodes[0], c.nodes[2]
	lagging.crash()
	c.truncateLogs(0)
	c.filter = func(_ link, class replica.MessageClass) bool { return class != replica.BulkClass }
	lagging.start()
	c.runFor(2 * time.Second)
	c.nodes[1].crash()

	var outcomes []replica.Outcome
	term := leader.store.ListRanges(keys.ClusterSpan)[0].Term
	for range 2 {
		c.increment(leader.findLeadership(0), 0, func(outcome replica.Outcome) { outcomes = append(outcomes, outcome) })
		c.runFor(5 * time.Second)
	}
	require.Empty(t, outcomes)
	c.runFor(2 * time.Second)
	require.Equal(t, []replica.Outcome{replica.Unknown, replica.Unknown}, outcomes)
	c.runFor(5 * time.Second)
	require.Nil(t, leader.findLeadership(0))

	c.filter = nil
	require.Same(t, leader, c.completeIncrement(0))
	require.Equal(t, term, leader.store.ListRanges(keys.ClusterSpan)[0].Term)
	c.removeFaults()
	c.checkCounters()
}

func TestRandomStalledLeaders(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTransactionCluster(t, makeRandomOptions(seed, transactionLogSegmentBytes))
		// For longer than a leader waits for acknowledgments, Raft's heartbeats pass and most entries do not.
		c.AfterFunc(3*time.Second+c.drawDuration(10*time.Second), func() {
			c.maxLogMessageBytes = 150
			c.AfterFunc(13*time.Second, func() { c.maxLogMessageBytes = 0 })
		})
		c.runWithFaults()
	})
}
