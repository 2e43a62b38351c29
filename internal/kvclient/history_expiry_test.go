package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestReclaimedIncarnationSparesTheSnapshotsOfItsLaterNeighbors(t *testing.T) {
	for name, endIncarnation := range map[string]func(*storagetest.Cluster) error{
		"deletion": func(cluster *storagetest.Cluster) error { return cluster.DeleteDatabase(ctx, "test") },
		"restore":  func(cluster *storagetest.Cluster) error { return restoreDatabase(cluster, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			ended, neighbor := cluster.AddDatabase("test"), cluster.AddDatabase("neighbor")
			cluster.SplitDatabase("test", makeKey(10), makeKey(20))
			require.NoError(t, runImplicit(ended, func(txn kv.Txn) error { return loadRows(txn, 30) }))
			require.NoError(t, runImplicit(neighbor, func(txn kv.Txn) error { return addToNumber(txn, 0, 1, kv.LockWait) }))
			reader := beginTxn(neighbor, false)
			_, err := readNumber(reader, 1, kv.LockNone)
			require.NoError(t, err)
			require.NoError(t, runImplicit(neighbor, func(txn kv.Txn) error { return addToNumber(txn, 0, -1, kv.LockWait) }))

			require.NoError(t, endIncarnation(cluster))
			waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
			cluster.MergeAll()
			number, err := readNumber(reader, 0, kv.LockNone)
			require.NoError(t, err)
			require.EqualValues(t, 1, number)
		})
	}
}

func TestSnapshotOfAnIdleRangeOutlastsItsMerge(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	idle, neighbor := cluster.AddDatabase("idle"), cluster.AddDatabase("neighbor")
	for _, name := range []string{"idle", "neighbor"} {
		cluster.SplitDatabase(name, makeKey(1000))
	}
	require.NoError(t, runImplicit(idle, func(txn kv.Txn) error { return loadRows(txn, 10) }))
	expireHistory := func() {
		cluster.Server.RaiseHistoryFloor(uint64(cluster.Server.GetVersionClock())/uint64(mvcc.EpochDuration.Microseconds()) + 2)
	}
	expireHistory()
	putKey(t, neighbor, 0, encodeNumber(1))
	expireHistory()
	reader := beginTxn(idle, true)
	defer reader.Rollback()
	reader.DescribeStatement(kv.Statement{IsReadOnly: true})
	for range 2 {
		pairs, err := scanAll(reader, kv.Read{Start: makeKey(0), End: makeKey(10)}, kv.ReadOptions{})
		require.NoError(t, err)
		require.Len(t, pairs, 10)
		cluster.MergeAll()
	}
}
