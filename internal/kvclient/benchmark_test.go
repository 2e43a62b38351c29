package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// These benchmarks cover the coordinator, the leader and one engine, without sockets or replication.

const benchmarkRowCount = 100_000

func benchmarkStatement(b *testing.B, statement func(txn kv.Txn, key int) error) {
	cluster := storagetest.NewCluster(b)
	database := cluster.AddDatabase("test")
	require.NoError(b, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, benchmarkRowCount) }))
	require.NoError(b, cluster.Engine.Flush())
	options := kv.TxnOptions{Meter: admission.NewUnlimitedMeter()}
	b.ReportAllocs()
	for key := 0; b.Loop(); key = (key + 7919) % benchmarkRowCount {
		txn := database.Begin(options)
		err := statement(txn, key)
		if err == nil {
			_, err = txn.Commit(ctx)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPointRead(b *testing.B) {
	benchmarkStatement(b, func(txn kv.Txn, key int) error {
		_, err := readNumber(txn, key, kv.LockNone)
		return err
	})
}

func BenchmarkUpdate(b *testing.B) {
	benchmarkStatement(b, func(txn kv.Txn, key int) error { return addToNumber(txn, key, 1, kv.LockWait) })
}

func BenchmarkScan(b *testing.B) {
	benchmarkStatement(b, func(txn kv.Txn, _ int) error {
		for read := (kv.Read{Start: makeKey(0), End: makeKey(benchmarkRowCount)}); ; {
			results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
			if err != nil || !read.Advance(results[0]) {
				return err
			}
		}
	})
}

func BenchmarkLoad(b *testing.B) {
	for b.Loop() {
		require.NoError(b, runImplicit(storagetest.NewDatabase(b), func(txn kv.Txn) error { return loadRows(txn, 5*benchmarkRowCount) }))
	}
}

// BenchmarkScanPastHotRow updates one of 100 rows, which has had 100,000 values, and then scans them all.
func BenchmarkScanPastHotRow(b *testing.B) {
	database := storagetest.NewDatabase(b)
	update := func(txn kv.Txn) error { return addToNumber(txn, 50, 1, kv.LockWait) }
	require.NoError(b, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 100) }))
	for range benchmarkRowCount {
		require.NoError(b, runImplicit(database, update))
	}
	for b.Loop() {
		require.NoError(b, runImplicit(database, update))
		pairs, err := scanAll(beginTxn(database, false), kv.Read{Start: makeKey(0), End: makeKey(100)}, kv.ReadOptions{})
		require.NoError(b, err)
		require.Len(b, pairs, 100)
	}
}
