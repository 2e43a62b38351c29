package backup

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func (u *Uploader) hasDueCheckpoint() bool {
	if u.storeIDs.Load() == nil {
		return true
	}
	epoch := u.selectCheckpointEpoch()
	return len(epoch.listDueSpans(u.node)) > 0
}

// pollCheckpoint reports whether no checkpoint is outstanding, and otherwise requests a round.
func (f *fixture) pollCheckpoint() bool {
	if f.isUploaderStopped.Load() || !f.uploader.Load().hasDueCheckpoint() {
		return true
	}
	sendSignal(f.uploader.Load().queue.earlyRoundRequests)
	if f.uploader.Load().storeIDs.Load() != nil {
		sendSignal(f.uploader.Load().maintenance.checkpointRounds)
	}
	return false
}

// recordExtent adds an extent to the manifest, as a lost leader has done.
func (f *fixture) recordExtent(extent *extentWriter) {
	storeIDs, err := f.config.Store.listCurrentStoreIDs(f.t.Context())
	require.NoError(f.t, err)
	extent.entry.storeID = storeIDs[0]
	require.NoError(f.t, f.config.applyDefaults().recordExports(f.t.Context(), exportedJob{export: &export{storeIDs: storeIDs, extents: []*extentWriter{extent}}}))
}

// tryRestore is recoverFleet for a restore that may lack something.
func (f *fixture) tryRestore(restore ClusterRestore) (*storagetest.Cluster, RestoreReport) {
	target := storagetest.NewCluster(f.t)
	restore.Source, restore.Target.Client = f.config.Store, target.Client
	report, err := restore.Run(f.t.Context())
	require.NoError(f.t, err)
	return target, report
}

// hideObjects removes the objects whose key contains part, until the result is called.
func (f *fixture) hideObjects(part string) (returnObjects func()) {
	contents := map[string][]byte{}
	for key := range f.listObjects(part) {
		path := filepath.Join(f.directory, key)
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NoError(f.t, os.Remove(path))
		contents[path] = data
	}
	require.NotEmpty(f.t, contents)
	return func() {
		for path, data := range contents {
			require.NoError(f.t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestRestoreIsWholeOrReportsAnyMissingObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	databases := []*testDatabase{f.createDatabase("idle"), f.createDatabase("busy")}
	f.createDatabase("deleted").commitRows(makeRows(8, 0, 1, "secret"))
	for number := range 3 {
		databases[min(number, 1)].commitRows(makeRows(8, number, 1, "row"))
		f.waitUntilUploaded()
	}
	require.NoError(t, f.newService().DeleteDatabase(t.Context(), "deleted"))
	f.waitUntilUploaded()
	f.stopUploader()

	for _, part := range append(slices.Collect(maps.Keys(f.listObjects(""))), "delet", "/manifest", "/manifests/", "/recent/") {
		returnObjects := f.hideObjects(part)
		target, report := f.tryRestore(ClusterRestore{})
		_, err := target.GetDatabase(t.Context(), "deleted")
		require.Error(t, err, "without %s", part)
		for _, database := range databases {
			if report.Failures[database.name] == "" {
				require.Equal(t, database.expected, exportRows(t, target, database.name), "without %s", part)
			} else {
				require.Contains(t, report.Failures[database.name], part)
			}
		}
		if strings.HasPrefix(part, "/manifest") {
			require.NotEmpty(t, report.ManifestGaps, "without %s", part)
		}
		returnObjects()
	}
}

func TestRestoreNamesWhatANewStoreLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.createDatabase("app").commitRows(makeRows(8, 0, 1, "row"))
	f.waitUntilUploaded()
	f.stopUploader()
	require.NoError(t, os.RemoveAll(f.directory))
	f.timeOffset.Add(int64(time.Minute))
	f.isDeposed.Store(true)
	f.restartNode()
	f.waitUntil("the checkpoint is written", func(Statistics) bool { return !f.uploader.Load().hasDueCheckpoint() })
	_, report := f.tryRestore(ClusterRestore{})
	require.Contains(t, report.Failures["app"], "has not uploaded")
}

// unlistedNode leads ranges whose checkpoints have not started.
type unlistedNode struct{ *fixture }

func (unlistedNode) ListLedSpans() []keys.Span { return nil }

func TestUploadBeforeTheCheckpointOfItsRangeIsComplete(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "before the manifest"))
	f.waitUntilUploaded()
	f.stopUploader()
	f.hideObjects("/manifest")
	uploader := NewUploader(f.config, fastInterval)
	f.uploader.Store(uploader)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { uploader.Run(ctx, unlistedNode{f}) })
	database.commitRows(makeRows(8, 1, 1, "row"))
	database.flushChanges()

	target, report := f.tryRestore(ClusterRestore{Name: "app"})
	require.Empty(t, report.ManifestGaps)
	require.Equal(t, database.expected, exportRows(t, target, "app"))
	_, report = f.tryRestore(ClusterRestore{})
	require.NotEmpty(t, report.ManifestGaps)
}

func TestPartsOfARestoreAreDisjointAndComplete(t *testing.T) {
	t.Parallel()
	const databaseCount, partCount = 1100, 3
	f, target := newFixture(t, fastInterval), storagetest.NewCluster(t)
	f.stopUploader()
	for number := range databaseCount {
		f.createDatabase(fmt.Sprint("app", number))
	}
	f.restartNode()
	f.waitUntilUploaded()
	// Only a checkpoint of several pages remains, as after an upgrade.
	f.stopUploader()
	f.hideObjects("/manifest")
	f.restartNode()
	f.waitUntilUploaded()

	restoredCount := 0
	for index := range partCount {
		report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: target.Client}, PartIndex: index, PartCount: partCount}.Run(t.Context())
		require.NoError(t, err)
		require.Empty(t, report.ManifestGaps)
		require.Zero(t, report.ExistingCount)
		require.Less(t, report.RestoredCount, databaseCount/2)
		restoredCount += report.RestoredCount
	}
	require.Equal(t, databaseCount, restoredCount)
}

func TestIdleDatabaseOutlastsTheLogsOfItsUploads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "first"))
	snapshot := database.requestSnapshot()
	database.commitRows(makeRows(8, 1, 1, "second"))
	f.waitUntilUploaded()
	firstLogs := f.listObjects("/manifest")
	for range 3 {
		f.timeOffset.Add(int64(2 * DefaultWindow))
		f.waitUntilUploaded()
		require.NoError(t, NewCollector(f.config).CollectGarbage(t.Context(), f))
		report, err := f.config.Store.VerifyBackup(t.Context(), 0, 1)
		require.NoError(t, err)
		require.Zero(t, report.CountDefects(), report)
	}
	for key := range f.listObjects("/manifest") {
		require.NotContains(t, firstLogs, key)
	}
	restored, report := database.recoverWithSnapshots("second")
	require.Empty(t, report.ManifestGaps)
	require.Equal(t, database.expected, exportRows(t, restored, "app"))
	restored.requireSnapshots([]pastState{snapshot})
}

func TestSavedDatabasesDescribeASpan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	f.createDatabase("deleted").flushChanges()
	require.NoError(t, f.newService().DeleteDatabase(t.Context(), "deleted"))
	snapshot := database.requestSnapshot()
	last := database.commitRows(makeRows(8, 0, 1, "row"))
	f.waitUntilUploaded()
	listDatabases := func(span keys.Span) (map[string]*SavedDatabase, error) {
		byName := map[string]*SavedDatabase{}
		return byName, f.config.Store.VisitSavedDatabases(t.Context(), f.GetHashKey(), span, func(saved *SavedDatabase) error {
			byName[saved.Name] = saved
			return nil
		})
	}
	byName, err := listDatabases(keys.ClusterSpan)
	require.NoError(t, err)
	require.True(t, byName["deleted"].IsDeleted)
	saved := byName["app"]
	require.Equal(t, last.version, saved.Version)
	require.Equal(t, snapshot.version, saved.Snapshots[0].Version)
	require.Equal(t, database.listExtents(), saved.Extents)
	require.Equal(t, database.expected, collectRows(t, saved.ReadState(t.Context()), saved.Err))

	f.stopUploader()
	f.hideObjects("/manifests/")
	byName, err = listDatabases(keys.MakePrefixSpan(keys.MakeDatabasePrefix(f.GetHashKey(), "app")))
	require.ErrorIs(t, err, ErrIncompleteBackup)
	require.Len(t, byName, 1)
	require.Equal(t, last.version, byName["app"].Version)
}
