package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestBusyLeaderProposesOncePerCommitDelay(t *testing.T) {
	const commandCount = 600
	c := newQuiescentCluster(t, 3, 1)
	c.extraLatency, c.commandsMayWait = 3*time.Millisecond, true
	l, appliedCount, totalDelay := c.nodes[0].findLeadership(0), 0, time.Duration(0)
	clear(c.messageCounts[:])
	for range commandCount {
		startTime := c.now
		c.increment(l, 0, func(replica.Outcome) { appliedCount, totalDelay = appliedCount+1, totalDelay+c.now-startTime })
		c.runFor(time.Millisecond)
	}
	c.runFor(30 * time.Millisecond)
	require.Equal(t, commandCount, appliedCount)
	require.Less(t, c.messageCounts[replica.LogClass], commandCount, "a command by itself takes two messages")
	require.Less(t, totalDelay/commandCount, 6*c.extraLatency)
}
