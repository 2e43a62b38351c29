package kvclient_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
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

// joinCountingSender counts the requests that a split range of clusterconfig.BaseVersion refuses.
type joinCountingSender struct {
	*storagetest.Cluster
	joinCount int
}

func (s *joinCountingSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if err := request.Decode(bytes.Clone(encoded)); err != nil {
		return nil, err
	}
	if body, isRead := request.Body.(*message.Read); isRead && len(body.Reads) > 0 && body.Reads[0].IndexJoin {
		s.joinCount++
	}
	return s.Cluster.Send(ctx, clusterKey, encoded)
}

func TestSplitDatabaseJoinsInStorageOnlyFromItsClusterVersion(t *testing.T) {
	const row, entry, splitKey = 1, 2, 100
	cluster := storagetest.NewCluster(t)
	require.NoError(t, runImplicit(cluster.AddDatabase("test"), func(txn kv.Txn) error {
		return errors.Join(txn.Put(makeKey(row), encodeNumber(7)), txn.Put(makeKey(entry), makeKey(row)))
	}))
	cluster.SplitDatabase("test", makeKey(splitKey))
	for version, expectedJoinCount := range map[clusterconfig.Version]int{clusterconfig.BaseVersion: 0, clusterconfig.SplitJoinVersion: 1} {
		sender := &joinCountingSender{Cluster: cluster}
		client := cluster.NewClient(kvclient.Config{Sender: sender, Settings: clusterconfig.NewCache(clusterconfig.MakeInitialSettings(version))})
		database, _, _, err := client.OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		reader := beginTxn(database, false)
		selection := &kv.Selection{RowSpan: keys.Span{Start: makeKey(row), End: makeKey(entry)}}
		pairs, err := scanAll(reader, kv.Read{Start: makeKey(entry), End: makeKey(splitKey), IndexJoin: true, Selection: selection}, kv.ReadOptions{})
		reader.Rollback()
		require.NoError(t, err)
		require.Equal(t, []kv.Pair{{Key: makeKey(entry), RowKey: makeKey(row), Value: encodeNumber(7)}}, pairs)
		require.Equal(t, expectedJoinCount, sender.joinCount, "cluster version %d", version)
	}
}
