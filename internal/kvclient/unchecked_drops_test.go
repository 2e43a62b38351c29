package kvclient_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// lateTaskRunner gets its client after the cluster has started.
type lateTaskRunner struct{ client *kvclient.Client }

func (r *lateTaskRunner) StartTask(ctx context.Context, prefix []byte, task message.Task, done func(error)) {
	r.client.StartTask(ctx, prefix, task, done)
}

func TestDropOfEarlierFormatKeepsSpansThatTheCatalogUses(t *testing.T) {
	used, unused := keys.MakeIndexSpan(keys.FirstUserIndexID), keys.MakeIndexSpan(keys.FirstUserIndexID+1)
	for _, kind := range []message.TaskKind{message.TaskMeasure, message.TaskReclaim} {
		for _, isReplaced := range []bool{false, true} {
			t.Run(fmt.Sprintf("kind %d, replaced incarnation %t", kind, isReplaced), func(t *testing.T) {
				runner := new(lateTaskRunner)
				cluster := storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: clock.System, HistoryRetention: 50 * time.Millisecond, Client: runner})
				runner.client = cluster.NewClient(kvclient.Config{FilterDrops: func(catalogPairs []kv.Pair, drops []keys.Span) ([]keys.Span, error) {
					return slices.DeleteFunc(slices.Clone(drops), func(drop keys.Span) bool { return drop.Contains(catalogPairs[0].Value) }), nil
				}})
				database := cluster.AddDatabase("test")
				putKey := func(span keys.Span, value []byte) int64 {
					require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(append(slices.Clone(span.Start), 1), value) }))
					return getUsage(t, cluster).StorageBytes
				}
				catalogSize := putKey(keys.CatalogSpan, used.Start)
				liveSize := putKey(used, []byte("live"))
				expectedSize, expectedKeyCount := liveSize, 2
				totalSize := putKey(unused, []byte("dropped"))
				info, err := cluster.GetDatabase(t.Context(), "test")
				require.NoError(t, err)

				task := message.Task{Kind: kind, Incarnation: info.Header.Incarnation, CommitID: message.CommitID{1}, Version: info.Header.Incarnation, Spans: []keys.Span{used, unused}}
				if isReplaced {
					task.Incarnation--
					expectedSize, expectedKeyCount = totalSize, 3
				} else if kind == message.TaskReclaim {
					// Such a task has taken both spans off the size, which this test has not.
					expectedSize = totalSize + liveSize - catalogSize
				}
				encoded := task.Encode()
				storedKey := slices.Concat(keys.TaskSpace.AppendKey(nil, cluster.OpenChangeLog("test").GetHomeKey()), []byte{0}, task.MakeKey())
				require.NoError(t, cluster.Engine.Set(storedKey, encoded[:len(encoded)-1], pebble.NoSync))
				cluster.Restart()

				waitUntilKeyCount(t, cluster, keys.TaskSpace, 0)
				waitUntilKeyCount(t, cluster, keys.DataSpace, expectedKeyCount)
				require.Equal(t, expectedSize, getUsage(t, cluster).StorageBytes)
			})
		}
	}
}
