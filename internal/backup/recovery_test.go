package backup

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// requireSnapshots compares all snapshots with expected, whose versions are their IDs.
func (d *testDatabase) requireSnapshots(expected []pastState) {
	d.t.Helper()
	_, snapshots, err := d.ListSnapshots(d.t.Context(), d.name)
	require.NoError(d.t, err)
	require.Len(d.t, snapshots, len(expected))
	for index, snapshot := range snapshots {
		require.Equal(d.t, expected[index].version, snapshot.GetID())
		require.True(d.t, maps.Equal(expected[index].expected, d.readVersion(snapshot.Version)), "snapshot %d differs", index)
	}
}

func TestSnapshotsSurviveRepeatedRecoveries(t *testing.T) {
	t.Parallel()
	const rowSize = 256 << 10
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	var snapshots []pastState
	database.commitRows(makeRows(10, 0, 1, makeRandomValue(rowSize)))
	for generation, clusterID := range []string{"second", "third"} {
		for number := range 4 {
			database.commitRows(makeRows(9, number, 2, clusterID))
			snapshots = append(snapshots, database.createSnapshot())
			database.flushChanges()
		}
		database.writeUntilNewImage(20)
		database.collectAfterWindow()

		lostAt := database.captureState(0).time.Add(-DefaultWindow - 2*collectionInterval)
		database, _ = database.recoverWithSnapshots(clusterID)
		database.requireSnapshots(snapshots)
		require.Less(t, database.listExtents()[len(snapshots)-1].Size, int64(rowSize), "snapshots share their rows")
		_, err := database.reader.ReadTime(ctx, "app", database.id, lostAt)
		require.ErrorIs(t, err, kv.ErrBeforeHistory)
		require.NoError(t, database.DeleteSnapshot(ctx, "app", kv.Version(generation+1)))
		snapshots = append(snapshots[:generation], snapshots[generation+1:]...)
	}
	database.collectAfterWindow()
	database.requireSnapshots(snapshots)

	require.NoError(t, database.DeleteDatabase(ctx, "app"))
	database.collectAfterWindow()
	require.Empty(t, database.listObjects("third/archives/"))
}

func TestRecoveryStopsAtItsTimeInOverlappingExtents(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	database.waitUntilUploaded()
	database.stopUploader()
	uploader := database.uploader.Load()
	uploadWithoutRecord := func() exportedJob {
		exported := exportedJob{export: uploader.config.newExport("app", *uploader.storeIDs.Load(), true)}
		require.NoError(t, exported.export.exportChanges(ctx))
		require.NoError(t, uploader.writeBatch(ctx, []exportedJob{exported}))
		return exported
	}
	// The extents hold the commits 1, 1 to 3, and 2 to 4.
	database.commitRows(makeRows(8, 1, 1, "row"))
	first := uploadWithoutRecord()
	target := database.commitRows(makeRows(8, 2, 1, "row"))
	database.commitRows(makeRows(8, 3, 1, "row"))
	uploadWithoutRecord()
	require.NoError(t, uploader.recordUpload(ctx, first))
	database.commitRows(makeRows(8, 4, 1, "row"))
	uploadWithoutRecord()

	recovered, _ := database.recoverFleet(ClusterRestore{Time: target.time})
	require.Equal(t, target.expected, exportRows(t, recovered, "app"))
}

func TestRestoreOfARecoveredDatabaseIsNoDeletion(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	// The database's ID is above the versions of the new cluster.
	f.startNextEpoch(f.createDatabase("other").id)
	database, _ := f.createDatabase("app").recoverWithSnapshots("second")
	session, header, _, err := database.OpenDatabase(ctx, "app", 0)
	require.NoError(t, err)
	require.Greater(t, database.id, header.Incarnation)

	for _, expected := range []error{nil, kv.ErrLoadAborted} {
		_, err = database.RestoreDatabase(ctx, "app", kv.Snapshot{Incarnation: header.Incarnation}, nil)
		require.ErrorIs(t, err, expected)
	}
	_, err = session.LoadCatalog(ctx, 0)
	require.True(t, sqlstate.HasCode(err, sqlstate.AdminShutdown), err)
}

func TestInterruptedImportLeavesSnapshotsUnchanged(t *testing.T) {
	t.Parallel()
	ctx, first := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	first.commitRows(makeRows(8, 0, 1, "old"))
	first.requestSnapshot()
	second, _ := first.recoverWithSnapshots("second")
	require.NoError(t, second.DeleteSnapshot(ctx, "app", 1))
	second.commitRows(makeRows(8, 0, 1, "new"))
	snapshot := second.requestSnapshot()

	// The interrupted attempt has the later time.
	third := &testDatabase{fixture: first.newTargetFixture("third"), name: "app", id: first.id}
	interrupted := ClusterRestore{Source: first.config.Store, Target: third.config}
	interrupted.Target.GetWallTime = func() time.Time { return time.Now().Add(time.Hour) }
	interrupted.Target.Client = third.NewClient(kvclient.Config{Sender: failingCreationSender{third.Cluster}})
	report, err := interrupted.Run(ctx)
	require.NoError(t, err)
	require.Len(t, report.Failures, 1)
	_, err = ClusterRestore{Source: second.config.Store, Target: third.config}.Run(ctx)
	require.NoError(t, err)
	for index := range 8 {
		recovered, _ := third.recoverWithSnapshots(fmt.Sprint("fourth", index))
		recovered.requireSnapshots([]pastState{snapshot})
	}
}

type failingCreationSender struct{ kv.Sender }

func (s failingCreationSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == message.TypeCreate {
		return (&message.Response{Status: message.StatusUnsupported}).Append(nil), nil
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestRecoveryReplacesAWrongAttemptAndReportsConflicts(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	database, _ := f.createDatabase("app"), f.createDatabase("taken")
	early := database.commitRows(makeRows(8, 0, 1, "early"))
	database.commitRows(makeRows(8, 0, 1, "latest"))
	skipped := database.requestSnapshot()
	f.waitUntilUploaded()
	target := &testDatabase{fixture: f.newTargetFixture("second"), name: "app", id: database.id}
	target.startNextEpoch(early.version)
	target.createDatabase("taken")

	_, err := ClusterRestore{Source: f.config.Store, Target: target.config, Time: early.time, SkipsSnapshots: true}.Run(ctx)
	require.NoError(t, err)
	report, err := ClusterRestore{Source: f.config.Store, Target: target.config, Replaces: true}.Run(ctx)
	require.NoError(t, err)
	require.Equal(t, []any{1, []string{"taken"}}, []any{report.RestoredCount, report.NameConflicts})
	require.Equal(t, database.expected, exportRows(t, target, "app"))
	_, snapshots, err := target.ListSnapshots(ctx, "app")
	require.NoError(t, err)
	require.Equal(t, early.expected, target.readVersion(snapshots[0].Version))
	require.Equal(t, []string{kv.Snapshot{Version: skipped.version}.FormatID()}, report.LostSnapshots["app"])

	_, err = ClusterRestore{Source: f.config.Store.SelectCluster("other"), Target: target.config, Replaces: true}.Run(ctx)
	require.ErrorContains(t, err, "restore into another empty cluster")
}

func TestReplacementNamesADatabaseThatWasCreatedAfterItsTime(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	database := f.createDatabase("app")
	early := database.commitRows(makeRows(8, 0, 1, "early"))
	f.createDatabase("later")
	target, _ := database.recoverWithSnapshots("second")
	replacement := ClusterRestore{Source: f.config.Store, Target: target.config, Replaces: true, Time: early.time}
	report, err := replacement.Run(ctx)
	require.NoError(t, err)
	require.Len(t, report.Failures, 1)
	require.Contains(t, report.Failures["later"], "created after --timestamp")

	require.NoError(t, target.DeleteDatabase(ctx, "later"))
	report, err = replacement.Run(ctx)
	require.NoError(t, err)
	require.Empty(t, report.Failures)
}

func TestRecoveryListsADatabaseThatWasImportedAfterItsTime(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	// The database's ID differs from every version of the new cluster.
	f.startNextEpoch(f.createDatabase("other").id)
	original := f.createDatabase("app")
	beforeImport := original.captureState(0).time
	imported, _ := original.recoverWithSnapshots("second")
	imported.createDatabase("later")
	restored := imported.createDatabase("restored")
	_, err := imported.RestoreDatabase(ctx, "restored", kv.Snapshot{Incarnation: restored.id}, nil)
	require.NoError(t, err)
	imported.waitUntilUploaded()

	report, err := ClusterRestore{Source: imported.config.Store, Target: Config{Client: f.Client}, Time: beforeImport}.Run(ctx)
	require.NoError(t, err)
	require.Contains(t, report.Failures, "app")
	require.NotContains(t, report.Failures, "later")
	require.NotContains(t, report.Failures, "restored")
}

func TestRecoveryListsEverySnapshotOfAMissingInterval(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	createSnapshot := func(value string) pastState {
		database.commitRows(makeRows(8, 0, 1, value))
		return database.requestSnapshot()
	}
	first, copied := createSnapshot("first"), filepath.Join(t.TempDir(), "copy")
	database.restartWithChangedStore(func() { require.NoError(t, os.CopyFS(copied, os.DirFS(database.directory))) })
	var lostIDs []string
	for _, value := range []string{"second", "third"} {
		lostIDs = append(lostIDs, kv.Snapshot{Version: createSnapshot(value).version}.FormatID())
	}
	database.restartWithChangedStore(func() {
		require.NoError(t, os.RemoveAll(database.directory))
		require.NoError(t, os.Rename(copied, database.directory))
	})
	last := createSnapshot("last")

	recovered, report := database.recoverWithSnapshots("second")
	require.Equal(t, lostIDs, report.LostSnapshots["app"])
	recovered.requireSnapshots([]pastState{first, last})
}
