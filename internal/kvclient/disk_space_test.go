package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestNearlyFullDiskRefusesHeavyWritersFirst(t *testing.T) {
	const diskFull = "SQLSTATE 53100"
	for _, isSplit := range []bool{false, true} {
		cluster := storagetest.NewCluster(t)
		database, neighbor := cluster.AddDatabase("test"), cluster.AddDatabase("neighbor")
		if isSplit {
			cluster.SplitDatabase("test", makeKey(5))
		}
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 10) }))
		setLevel := func(level concurrency.DiskLevel) {
			cluster.Server.SetDiskLevels(map[kv.NodeID]concurrency.DiskLevel{storagetest.NodeID: level})
		}
		put := func(target kv.Database, size int) error {
			return runImplicit(target, func(txn kv.Txn) error { return txn.Put(makeKey(50), make([]byte, size)) })
		}
		copyRow := func(size int) error {
			_, err := cluster.CreateDatabaseFrom(ctx, "copy", kv.Header{}, func(yield func([]kv.Pair, error) bool) {
				yield([]kv.Pair{{Key: makeKey(1), Value: make([]byte, size)}, {Key: makeKey(2), Value: make([]byte, size)}}, nil)
			})
			return err
		}

		setLevel(concurrency.DiskLow)
		require.ErrorContains(t, put(database, 2<<20), diskFull)
		require.NoError(t, put(neighbor, 100))
		require.ErrorIs(t, copyRow(100), kv.ErrDiskFull)
		require.ErrorIs(t, copyRow(2<<20), kv.ErrDiskFull)

		setLevel(concurrency.DiskFull)
		require.ErrorContains(t, put(database, 100), diskFull)
		block := beginTxn(database, true)
		_, err := block.Read(ctx, []kv.Read{{Start: makeKey(1)}}, kv.ReadOptions{})
		require.NoError(t, err)
		require.NoError(t, block.Put(makeKey(50), make([]byte, 100)))
		require.ErrorContains(t, block.Check(ctx), diskFull, "a block is refused at its statement")
		block.Rollback()
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
			txn.DropSpan(keys.Span{Start: makeKey(0), End: makeKey(3)})
			return txn.Delete(makeKey(7))
		}))

		require.ErrorContains(t, runImplicit(database, func(txn kv.Txn) error {
			txn.DropSpan(keys.Span{Start: makeKey(3), End: makeKey(4)})
			return txn.Put(makeKey(4), make([]byte, 10_000))
		}), diskFull, "a drop exempts no insert")

		setLevel(concurrency.DiskAmple)
		require.NoError(t, put(database, 2<<20))
		setLevel(concurrency.DiskLow)
		cluster.Server.SetMaxHistorySize(1 << 20)
		require.ErrorContains(t, runImplicit(database, func(txn kv.Txn) error { return txn.Delete(makeKey(50)) }), diskFull)
		setLevel(concurrency.DiskAmple)
		require.NoError(t, copyRow(2<<20))
	}
}
