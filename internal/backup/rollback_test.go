package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestRecoveryUsesOnlyTheChainOfTheLastUpgrade(t *testing.T) {
	t.Parallel()
	ctx, directory, database := t.Context(), t.TempDir(), databaseKey{name: "app", id: 5}
	store, err := OpenStore(ctx, directory)
	require.NoError(t, err)
	store = store.SelectCluster("first")
	startTime := time.Now().Add(-time.Hour)
	getTime := func(seconds int) int64 { return startTime.UnixMicro() + int64(seconds)*1e6 }
	writeExtent := func(from, to kv.Version, seconds int, key string) {
		extent := message.Extent{IsBase: to == 0, From: from, To: to, FirstVersion: to, FirstTime: getTime(seconds), LastTime: getTime(seconds)}
		writer := &extentWriter{entry: entry{database: database, Extent: extent, header: message.AppendHeader(nil, kv.Header{Budget: storagetest.UnlimitedBudget})}}
		writer.archive, err = store.startObject(ctx, extent.LastTime, true, nil)
		require.NoError(t, err)
		require.NoError(t, writer.addChange(ctx, &message.Change{Version: to, Time: extent.LastTime, Writes: message.AppendWrite(nil, []byte(key), []byte("row"))}))
		require.NoError(t, writer.finish(ctx))
	}
	// The discarded upgrade has the higher versions.
	writeExtent(0, 0, 1, makeKey(8, 1))
	writeExtent(0, 900, 2, makeKey(8, 2))
	writeExtent(0, 0, 4, makeKey(8, 3))
	writeExtent(0, 100, 5, makeKey(8, 4))
	runRecovery := func(recovery ClusterRestore) (*storagetest.Cluster, RestoreReport) {
		target := storagetest.NewCluster(t)
		recovery.Source, recovery.Target.Client = store, target.Client
		report, err := recovery.Run(ctx)
		require.NoError(t, err)
		return target, report
	}
	target, _ := runRecovery(ClusterRestore{})
	require.Equal(t, makeRows(8, 3, 2, "row"), exportRows(t, target, "app"))

	_, report := runRecovery(ClusterRestore{Time: startTime})
	require.Contains(t, report.Failures, "app", "the database is older than its backup")

	require.NoError(t, store.writeTombstone(ctx, database, getTime(3)))
	_, report = runRecovery(ClusterRestore{})
	require.Contains(t, report.Failures, "app", "only the discarded upgrade has deleted it")
	_, report = runRecovery(ClusterRestore{IgnoredClusterIDs: []string{"first"}})
	require.Equal(t, 1, report.RestoredCount)
}

func TestRecoveryOmitsTheCommitsThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "kept"))
	snapshot := database.requestSnapshot()
	f.waitUntilUploaded()

	database.uploadDiscardedChange()
	f.timeOffset.Add(int64(time.Second))
	require.NoError(t, f.uploader.Load().RecordRollback(ctx, f, f.GetWallTime()))
	recovered, _ := database.recoverWithSnapshots("second")
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
	recovered.requireSnapshots([]pastState{snapshot})
}

// uploadDiscardedChange continues the chain with a version that the cluster will not reach.
func (d *testDatabase) uploadDiscardedChange() {
	ctx := d.t.Context()
	extents, now := d.listExtents(), d.GetWallTime().UnixMicro()
	cursor, version := extents[len(extents)-1].To, kv.Version(1<<40)
	lost := &extentWriter{entry: entry{
		database: databaseKey{name: d.name, id: d.id}, Extent: message.Extent{From: cursor, To: version, FirstVersion: version, FirstTime: now, LastTime: now},
	}}
	var err error
	lost.archive, err = d.config.Store.startObject(ctx, now, true, nil)
	require.NoError(d.t, err)
	require.NoError(d.t, lost.addChange(ctx, &message.Change{Version: version, Time: now, Writes: message.AppendWrite(nil, []byte(makeKey(8, 1)), []byte("lost"))}))
	require.NoError(d.t, lost.finish(ctx))
	d.recordExtent(lost)
}
