package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

func TestImageDoesNotCloseALaterGap(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	database.SplitDatabase("app", keys.AppendIndexID(nil, 10))
	database.waitUntilUploaded()
	database.stopUploader()
	log, uploader := database.OpenChangeLog("app"), database.uploader.Load()
	require.NoError(t, log.MarkGap(ctx))
	first := exportedJob{export: uploader.config.newExport("app", *uploader.storeIDs.Load(), true)}
	require.NoError(t, first.export.exportChanges(ctx))
	require.NoError(t, log.MarkGap(ctx))
	database.commitRows(rows{makeKey(9, 0): "home", makeKey(11, 0): "remote"})
	require.NoError(t, uploader.writeSharedObject(ctx, []exportedJob{first}))
	require.NoError(t, uploader.recordUpload(ctx, first))

	require.NoError(t, uploader.UploadDatabase(ctx, "app"))
	target, _ := database.recoverFleet(ClusterRestore{})
	require.Equal(t, database.expected, exportRows(t, target, "app"))
	extents := database.listExtents()
	require.True(t, extents[len(extents)-1].IsBase)
}
