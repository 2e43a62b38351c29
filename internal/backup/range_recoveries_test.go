package backup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// resetIndex returns the index to an earlier result of listExtents, as a forced recovery does.
func (d *testDatabase) resetIndex(index []message.Extent) {
	update := &message.UpdateExtents{DatabaseID: d.id, Removed: d.listExtents(), Added: index}
	require.NoError(d.t, d.OpenChangeLog(d.name).UpdateExtents(d.t.Context(), update))
	require.Equal(d.t, index, d.listExtents())
}

func TestSnapshotSurvivesTheLostIndexUpdateOfACompaction(t *testing.T) {
	t.Parallel()
	for name, isRewritten := range map[string]bool{"first archive": false, "rewritten archive": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f := t.Context(), newFixture(t, fastInterval)
			database := f.createDatabase("app")
			f.createDatabase("deleted").commitRows(makeRows(8, 0, 1, makeRandomValue(16<<10)))
			database.commitRows(makeRows(8, 0, 2, "pinned"))
			snapshot := database.requestSnapshot()
			database.commitRows(makeRows(8, 0, 1, "later"))
			f.waitUntilUploaded()
			if isRewritten {
				f.collectAfterWindow()
				require.NoError(t, f.DeleteDatabase(ctx, "deleted"))
			}
			survivingIndex := database.listExtents()
			f.collectAfterWindow()
			missing, err := f.config.Store.findMissingExtents(ctx, survivingIndex)
			require.NoError(t, err)
			require.Equal(t, survivingIndex, missing)

			database.resetIndex(survivingIndex)
			require.NoError(t, f.config.Store.RecordRangeRecovery(ctx, RangeRecovery{Version: 1 << 40, Time: f.GetWallTime().UnixMicro()}))
			for range 3 {
				require.Equal(t, snapshot.expected, database.readVersion(snapshot.version))
				require.Equal(t, database.expected, database.readTime(f.GetWallTime().Add(-24*time.Hour)))
				f.collectAfterWindow()
			}
			missing, err = f.config.Store.findMissingExtents(ctx, database.listExtents())
			require.NoError(t, err)
			require.Empty(t, missing, "the review has repaired the index")
			recovered, report := database.recoverWithSnapshots("second")
			require.Empty(t, report.LostSnapshots)
			recovered.requireSnapshots([]pastState{snapshot})
		})
	}
}

// loseUploadedCommit uploads a commit, and then gives the database the index and the gap of a survivor that lacks its upload.
// The gap ends after downtime. It returns the state that the lost replicas had.
func (d *testDatabase) loseUploadedCommit(downtime time.Duration) (lost pastState, recovery RangeRecovery) {
	ctx := d.t.Context()
	d.waitUntilUploaded()
	survivingIndex := d.listExtents()
	unsaved := d.commitRows(makeRows(8, 1, 1, "unsaved"))
	d.flushChanges()
	lost = d.commitRows(makeRows(8, 2, 1, "lost"))
	d.waitUntilUploaded()
	d.timeOffset.Add(int64(downtime))

	recovery = RangeRecovery{Version: 1 << 40, Time: d.GetWallTime().UnixMicro()}
	extent := message.Extent{
		IsBase: true, From: survivingIndex[len(survivingIndex)-1].To, To: recovery.Version, FirstVersion: unsaved.version,
		FirstTime: d.listExtents()[len(survivingIndex)].FirstTime, LastTime: recovery.Time + time.Second.Microseconds(),
	}
	d.resetIndex(append(survivingIndex, d.uploadExtent(extent, unsaved.expected)))
	require.NoError(d.t, d.config.Store.RecordRangeRecovery(ctx, recovery))
	return lost, recovery
}

// uploadExtent writes an object with one extent, which no index gets.
func (d *testDatabase) uploadExtent(extent message.Extent, written rows) message.Extent {
	ctx := d.t.Context()
	storeID := (*d.uploader.Load().storeIDs.Load())[0]
	writer := &extentWriter{entry: entry{database: databaseKey{name: d.name, id: d.id}, storeID: storeID, Extent: extent}}
	var err error
	writer.archive, err = d.config.Store.startObject(ctx, extent.LastTime, true, nil)
	require.NoError(d.t, err)
	change := &message.Change{Version: extent.To, Time: extent.LastTime}
	for _, key := range slices.Sorted(maps.Keys(written)) {
		change.Writes = message.AppendWrite(change.Writes, []byte(key), []byte(written[key]))
	}
	require.NoError(d.t, writer.addChange(ctx, change))
	require.NoError(d.t, writer.finish(ctx))
	d.recordExtent(writer)
	return writer.entry.Extent
}

func (d *testDatabase) requireRecoveryFailure(at time.Time, expected error) {
	d.t.Helper()
	report, err := ClusterRestore{Source: d.config.Store, Target: Config{Client: storagetest.NewCluster(d.t).Client}, Time: at}.Run(d.t.Context())
	require.NoError(d.t, err)
	require.Contains(d.t, report.Failures[d.name], expected.Error())
}

func TestRecoveryReturnsTheLastLostCommit(t *testing.T) {
	t.Parallel()
	for name, hasLaterChange := range map[string]bool{"idle database": false, "later change": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := newFixture(t, fastInterval).createDatabase("app")
			lost, recovery := database.loseUploadedCommit(time.Minute)
			if version, laterTime := recovery.Version+1, recovery.Time+time.Minute.Microseconds(); hasLaterChange {
				extent := message.Extent{From: recovery.Version, To: version, FirstVersion: version, FirstTime: laterTime, LastTime: laterTime}
				database.uploadExtent(extent, makeRows(8, 3, 1, "later"))
			}
			for _, at := range []time.Time{lost.time, time.UnixMicro(recovery.Time - 1)} {
				target, _ := database.recoverFleet(ClusterRestore{Time: at})
				require.Equal(t, lost.expected, exportRows(t, target, "app"))
			}
			// The recovered range has served other rows since then.
			database.requireRecoveryFailure(time.UnixMicro(recovery.Time+1), kv.ErrHistoryGap)
		})
	}
}

func TestRecoveryRefusesTheUnfilledPartOfAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	last, _ := database.loseUploadedCommit(time.Hour)
	// Without the record, the store is that of an outage which has followed an upload that the index lacks.
	for key := range f.listObjects("rollbacks/") {
		require.NoError(t, f.config.Store.deleteKey(t.Context(), key))
	}
	database.requireRecoveryFailure(last.time.Add(time.Minute), kv.ErrHistoryGap)
}

func TestLostCommitsStayUntilTheRecoveryLeavesTheWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	lost, recovery := database.loseUploadedCommit(DefaultWindow + 2*collectionInterval)
	index := database.listExtents()
	// The first collection precedes the record of the image that ends the gap.
	for _, extentCount := range []int{len(index) - 1, len(index)} {
		update := &message.UpdateExtents{DatabaseID: database.id, Removed: index[len(index)-1:], Added: index[len(index)-1 : extentCount]}
		require.NoError(t, f.OpenChangeLog("app").UpdateExtents(t.Context(), update))
		require.NoError(t, NewCollector(f.config).CollectGarbage(t.Context(), f))
	}
	target, _ := f.recoverFleet(ClusterRestore{Time: time.UnixMicro(recovery.Time).Add(-time.Hour)})
	require.Equal(t, lost.expected, exportRows(t, target, "app"))

	f.collectAfterWindow()
	require.Empty(t, f.listObjects("recent/"))
}
