package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/manifest"
)

// deleteObsoleteLogs returns the number of deleted logs.
func (f *fixture) deleteObsoleteLogs() (deletedCount int) {
	storeIDs, windowStart := *f.uploader.Load().storeIDs.Load(), f.uploader.Load().config.getWindowStart()
	for shard := range uint32(manifest.ShardCount) {
		names, err := manifest.DeleteObsoleteLogs(f.t.Context(), manifestBucket{f.config.Store}, storeIDs, shard, windowStart)
		require.NoError(f.t, err)
		deletedCount += len(names)
	}
	return deletedCount
}

func TestLogOfALateClockStaysUntilACheckpointReplacesIt(t *testing.T) {
	t.Parallel()
	for _, hasCheckpointBeforeIndex := range []bool{false, true} {
		f := newFixture(t, fastInterval)
		database := f.createDatabase("app")
		f.waitUntilUploaded()
		f.stopUploader()
		uploader, lateConfig := f.uploader.Load(), f.config
		startNextPeriod := func() {
			f.timeOffset.Add(int64(DefaultWindow / logsPerWindow))
			require.NoError(t, uploader.writeCheckpoints(t.Context(), uploader.config.newManifestWriter(f.GetHashKey(), ordinaryLogPeriodCount)))
		}
		requireRestoredRows := func() {
			target, _ := f.recoverFleet(ClusterRestore{})
			require.Equal(t, database.expected, exportRows(t, target, "app"))
		}
		lateConfig.GetWallTime = func() time.Time { return f.GetWallTime().Add(-2 * DefaultWindow) }
		lateUploader := NewUploader(lateConfig, idleInterval)
		database.commitRows(makeRows(8, 0, 1, "row"))
		exported := exportedJob{export: lateUploader.config.newExport("app", *uploader.storeIDs.Load(), true)}
		require.NoError(t, exported.export.exportChanges(t.Context()))
		require.NoError(t, lateUploader.writeBatch(t.Context(), []exportedJob{exported}))
		if hasCheckpointBeforeIndex {
			startNextPeriod()
		}
		require.NoError(t, lateUploader.recordUpload(t.Context(), exported))
		deletedCount := f.deleteObsoleteLogs()
		requireRestoredRows()
		require.Zero(t, deletedCount)

		if hasCheckpointBeforeIndex {
			// A busy database does not keep the log for good.
			database.commitRows(makeRows(8, 0, 1, "row"))
		}
		startNextPeriod()
		require.Equal(t, 1, f.deleteObsoleteLogs())
		requireRestoredRows()
	}
}
