package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedJobRecordsNoCollectedObject(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]jobKind{"changes": jobChanges, "image": jobImage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, storeIDs := createDatabaseWithoutUploader(t)
			ctx, uploader := t.Context(), database.uploader.Load()
			database.commitRows(makeRows(8, 1, 1, "pending"))
			exported := exportedJob{job: job{jobKey: jobKey{kind: kind}}, export: uploader.config.newExport(database.name, storeIDs, true)}
			if kind == jobImage {
				require.NoError(t, exported.export.exportImage(ctx))
			} else {
				require.NoError(t, exported.export.exportChanges(ctx))
			}
			require.NoError(t, uploader.writeSharedObject(ctx, []exportedJob{exported}))

			database.timeOffset.Add(int64(DefaultWindow + 2*collectionInterval))
			require.NoError(t, NewCollector(database.config).CollectGarbage(ctx, database))
			require.Empty(t, database.listObjects(formatObjectName(exported.export.extents[0].entry.Object)))
			expectedExtents, expectedObjects := database.listExtents(), database.listObjects("")

			require.NoError(t, uploader.config.recordExports(ctx, exported))
			require.Equal(t, expectedObjects, database.listObjects(""), "the manifest is unchanged")
			require.ErrorIs(t, uploader.recordUpload(ctx, exported), errSuperseded)
			require.Equal(t, expectedExtents, database.listExtents())
			require.NoError(t, uploader.UploadDatabase(ctx, database.name))
			require.Equal(t, database.expected, database.readTime(database.GetWallTime()))
		})
	}
}
