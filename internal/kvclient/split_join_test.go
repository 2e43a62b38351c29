package kvclient_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestSplitDatabasePrefetchesOnlyWithinARange(t *testing.T) {
	const localRow, localEntry, remoteEntry, remoteRow = 1, 2, 3, 100
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(remoteRow))
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
		return errors.Join(txn.Put(makeKey(localRow), encodeNumber(7)), txn.Put(makeKey(remoteRow), encodeNumber(8)),
			txn.Put(makeKey(localEntry), makeKey(localRow)), txn.Put(makeKey(remoteEntry), makeKey(remoteRow)))
	}))
	hints := new(kv.PrefetchHints)
	for _, key := range []int{remoteRow, remoteEntry, localEntry} {
		hints.Requested = append(hints.Requested, kv.PrefetchHint{Parts: []kv.KeyPart{{Bytes: makeKey(key)}}, IndexJoin: key != remoteRow})
	}
	reader := beginTxn(database, false)
	defer reader.Rollback()
	_, err := reader.Read(ctx, []kv.Read{{Start: makeKey(localRow)}}, kv.ReadOptions{PrefetchHints: hints})
	require.NoError(t, err)
	require.Len(t, hints.Results, 1)
	require.Equal(t, []kv.Pair{{Key: makeKey(localEntry), RowKey: makeKey(localRow), Value: encodeNumber(7)}}, hints.Results[0].Pairs)
}
