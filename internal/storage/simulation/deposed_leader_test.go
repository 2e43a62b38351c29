package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A commit validates only what changed after its snapshot. So a deposed leader must not answer a locking read
// unconfirmed when the snapshot comes from its successor.
func TestDeposedLeaderCausesNoLostUpdate(t *testing.T) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	history, deposed := &c.databases[0], c.nodes[0]
	deposedRoutes := deposed.store.ListRanges(keys.ClusterSpan)
	c.isolate(deposed)
	deposed.process.isPaused = true

	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "both transactions end", func() {
		database := c.openDatabase(client, history)
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
		txn := beginTransaction(database, false)
		defer txn.Rollback()
		_, err := txn.Read(t.Context(), []kv.Read{{Start: lastRowKey}}, kv.ReadOptions{})
		require.NoError(t, err)

		deposed.process.resume()
		runtime.routes = slices.Clone(deposedRoutes)
		results, err := txn.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockWait})
		require.NoError(t, err)
		require.Len(t, results[0].Pairs, 1, "the read misses a commit below its snapshot")
	})
}
