package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// The range has more entries per tick than Raft sends to a follower without an acknowledgment.
func TestBusyRangeCommitsPromptlyWhenEitherFollowerStalls(t *testing.T) {
	const commandInterval, maxCommitDelay = 200 * time.Microsecond, 10 * time.Millisecond
	for _, stalledID := range []kv.NodeID{2, 3} {
		for stallDelay := 100 * time.Millisecond; stallDelay < 200*time.Millisecond; stallDelay += 20 * time.Millisecond {
			c := newQuiescentCluster(t, 3, 1)
			stallTime, longestDelay := c.now+stallDelay, time.Duration(0)
			c.filter = func(route link, _ replica.MessageClass) bool { return route.from != stalledID || c.now < stallTime }
			for c.now < stallTime+maxCommitDelay {
				startTime := c.now
				c.increment(c.nodes[0].findLeadership(0), 0, func(replica.Outcome) { longestDelay = max(longestDelay, c.now-startTime) })
				c.runFor(commandInterval)
			}
			c.runFor(200 * time.Millisecond)
			c.removeFaults()
			c.checkCounters()
			require.Less(t, longestDelay, maxCommitDelay, "node %d stalls after %v", stalledID, stallDelay)
		}
	}
}
