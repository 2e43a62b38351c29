package kvclient_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// shiftedClock is the system's clock plus an offset. Its timers expire 10 times as early.
type shiftedClock struct{ offset atomic.Int64 }

func (c *shiftedClock) Now() time.Duration {
	return clock.System.Now() + time.Duration(c.offset.Load())
}

func (*shiftedClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return clock.System.AfterFunc(delay/10, callback)
}

func TestReplacedRowsStayWhileAReplicaOfHomeIsDown(t *testing.T) {
	const rowCount = 30
	for _, event := range []string{"return", "retention", "deletion", "return after an import"} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			var source shiftedClock
			var isLive atomic.Bool
			cluster := storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: &source, IsNodeLive: func(kv.NodeID) bool { return isLive.Load() }})
			create := &message.Create{Header: kv.Header{Budget: storagetest.UnlimitedBudget}}
			if event == "return after an import" {
				// The ID of another cluster can exceed every version of this one.
				create.Header.CreationVersion = 1 << 50
			}
			_, err := cluster.ImportDatabase(ctx, "test", create, makeState(nil, nil))
			require.NoError(t, err)
			database, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			cluster.SplitDatabase("test", makeKey(10))
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, rowCount) }))
			waitUntilKeyCount(t, cluster, keys.DataSpace, rowCount)
			require.NoError(t, restoreDatabase(cluster, nil))
			source.offset.Store(int64(time.Minute))
			time.Sleep(time.Second)
			require.Equal(t, rowCount, countStoredKeys(t, cluster, keys.DataSpace))
			switch event {
			case "return", "return after an import":
				isLive.Store(true)
			case "retention":
				source.offset.Add(int64(concurrency.DefaultHistoryRetention))
			case "deletion":
				require.NoError(t, cluster.DeleteDatabase(ctx, "test"))
			}
			waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
		})
	}
}
