package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestMarkedGapEndsOnlyEarlierSnapshots(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	database.SplitDatabase("app", keys.AppendIndexID(nil, 10))
	session, _, _, err := database.OpenDatabase(ctx, "app", 0)
	require.NoError(t, err)
	readRow := func(txn kv.Txn, indexID uint32) error {
		txn.StartStatement()
		_, err := txn.Read(ctx, []kv.Read{{Start: []byte(makeKey(indexID, 0))}}, kv.ReadOptions{})
		return err
	}
	commitRow := func(txn kv.Txn, indexID uint32) error {
		require.NoError(t, txn.Put([]byte(makeKey(indexID, 1)), []byte("row")))
		_, err := txn.Commit(ctx)
		return err
	}
	for _, indexID := range []uint32{9, 11} {
		beginTransaction := func() kv.Txn { return session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()}) }
		reader, writer, blindWriter := beginTransaction(), beginTransaction(), beginTransaction()
		require.NoError(t, readRow(reader, indexID))
		require.NoError(t, readRow(writer, indexID))
		require.NoError(t, database.OpenChangeLog("app").MarkGap(ctx))
		database.restartNode()
		require.NoError(t, commitRow(blindWriter, indexID))
		require.ErrorIs(t, readRow(reader, indexID), kv.ErrConflict)
		require.ErrorIs(t, commitRow(writer, indexID), kv.ErrConflict)
		require.NoError(t, readRow(beginTransaction(), indexID))
	}

	database.waitUntilUploaded()
	target, _ := database.recoverFleet(ClusterRestore{})
	restored, err := target.GetDatabase(ctx, "app")
	require.NoError(t, err)
	require.Zero(t, restored.Header.RecoveryVersion, "the target cluster has other versions")
}
