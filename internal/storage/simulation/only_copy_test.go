package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/replica"
)

// time.Sleep ends the engine's pauses and advances no tick of the store, so the store's timeout for a source does not expire.
func TestCorruptOnlyCopySuspendsCompactionWithoutAwaitingPeers(t *testing.T) {
	const flushCount = 32
	synctest.Test(t, func(t *testing.T) {
		c := newFilledCluster(t, 3)
		c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 3))
		c.completeOperation(leftKey, bindNode((*replica.Store).RemoveReplica, 2))
		n := c.nodes[0]
		n.corruptAndReadRow(corruptRowIndex)
		c.runFor(500 * time.Millisecond)
		for range flushCount {
			for _, index := range []int{0, fillerRowCount - 1} {
				key, value := makeFillerRow(index)
				require.NoError(t, n.engine.DB.Set(key, value, pebble.NoSync))
			}
			require.NoError(t, n.engine.Flush())
			time.Sleep(time.Second)
		}
		require.Less(t, int(n.engine.DB.Metrics().Levels[0].Sublevels), flushCount/2)
	})
}
