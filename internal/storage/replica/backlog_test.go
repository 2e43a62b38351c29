package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const maxBacklogBytes = 3 << 20

func TestLeaderIsCongestedUntilEveryLiveFollowerHasALargeEntry(t *testing.T) {
	c := startCluster(t, 1, 0)
	c.runRequests(1, 1, updateRow)
	c.nodes[2].losesLogMessages.Store(true)
	c.runRequests(1, 1, func(leadership replica.Leadership, done func(bool)) {
		var batch pebble.Batch
		_ = batch.Set(keys.DataSpace.AppendKey(nil, leadership.GetDescriptor().Span.Start), make([]byte, maxBacklogBytes), nil)
		leadership.Propose(&replica.Command{Batch: batch.Repr()}, func(outcome replica.Outcome) { done(outcome == replica.Applied) })
	})
	isCongested := c.nodes[0].store.Load().IsCongested
	require.Eventually(t, isCongested, waitTimeout, time.Millisecond)
	c.nodes[2].losesLogMessages.Store(false)
	require.Eventually(t, func() bool { return !isCongested() }, waitTimeout, time.Millisecond)
}
