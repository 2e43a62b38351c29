package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

func TestRecreatedDatabaseHasOnlyTheSnapshotsOfTheBackup(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	database.requestSnapshot()
	database.requestSnapshot()
	header, snapshots, err := database.ListSnapshots(ctx, "app")
	require.NoError(t, err)
	database.stopUploader()
	create := &message.Create{Header: header, Snapshots: snapshots[1:], IgnoresDeletedName: true, RecoveryTime: database.GetWallTime().UnixMicro()}
	require.NoError(t, database.RecreateDatabase(ctx, "app", header.Incarnation, create, database.config.Store.replayChain(ctx, database.listExtents(), latestPosition)))
	_, remaining, err := database.ListSnapshots(ctx, "app")
	require.NoError(t, err)
	require.Equal(t, snapshots[1:], remaining)
}
