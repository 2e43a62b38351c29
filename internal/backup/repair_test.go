package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/tenant"
)

func (d *testDatabase) uploadBaseImage() {
	uploader := d.uploader.Load()
	require.NoError(d.t, uploader.config.replaceChain(d.t.Context(), d.name, *uploader.storeIDs.Load()))
}

// collectGarbageAfter advances the wall time by duration, and then runs a collection.
func (f *fixture) collectGarbageAfter(duration time.Duration) {
	f.timeOffset.Add(int64(duration))
	f.waitUntilUploaded()
	require.NoError(f.t, NewCollector(f.config).CollectGarbage(f.t.Context(), f))
}

func TestArchivedCopyOfACorruptImageDoesNotUndoItsRepair(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	source := f.createDatabase("source")
	source.uploadRow(0)
	header, _, err := f.newService().CloneDatabase(t.Context(), "clone", tenant.Settings{}, "source", tenant.RestorePoint{})
	require.NoError(t, err)
	f.waitUntilUploaded()
	clone := &testDatabase{fixture: f, name: "clone", id: header.GetCreationVersion(), expected: source.expected}
	path := filepath.Join(f.directory, f.config.Store.makeObjectKey(clone.listExtents()[0].Object))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[10]++
	require.NoError(t, os.WriteFile(path, data, 0o600))
	f.collectGarbageAfter(DefaultWindow / 2)
	require.Contains(t, f.verifyBackup().Failures, "clone")
	f.waitUntil("the repair ends", func(Statistics) bool { return len(f.listObjects("/repairs/")) == 0 })

	for range 3 {
		restored, _ := f.recoverFleet(ClusterRestore{})
		require.Equal(t, clone.expected, exportRows(t, restored, "clone"))
		require.Empty(t, f.verifyBackup().Failures)
		f.collectGarbageAfter(DefaultWindow * 3 / 4)
	}
}

func TestTimestampRestoreFindsExtentsThatPrecedeTheManifest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.uploadRow(0)
	f.collectGarbageAfter(DefaultWindow / 2)
	database.uploadRow(1)
	database.uploadRow(2)
	state := database.captureState(0)
	database.uploadRow(3)
	database.uploadBaseImage()
	// Only a checkpoint remains, as after an upgrade. The collection then records its copy of the first extent.
	f.stopUploader()
	f.hideObjects("/manifest")
	f.restartNode()
	f.collectGarbageAfter(DefaultWindow * 3 / 4)
	restored, _ := f.recoverFleet(ClusterRestore{Time: state.time})
	require.Equal(t, state.expected, exportRows(t, restored, "app"))
}

func TestShorterWindowCausesNoReportOfDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.uploadRow(0)
	database.uploadBaseImage()
	f.stopUploader()
	f.config.InitialWindow = MinWindow
	f.restartNode()
	for range 15 {
		f.collectGarbageAfter(2 * time.Hour)
		report := f.verifyBackup()
		require.Zero(t, report.CountDefects(), report)
	}
}

func TestKnownDamageIsReportedOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	f.hideObjects(database.uploadRow(0))
	require.NotEmpty(t, f.verifyBackup().DamagedObjects)
	f.waitUntil("the repair ends", func(Statistics) bool { return len(f.listObjects("/repairs/")) == 0 })
	for range 16 {
		f.collectGarbageAfter(24 * time.Hour)
		report := f.verifyBackup()
		require.Zero(t, report.CountDefects(), report)
	}
}

func TestVerificationReadsTheExtentsOfASnapshotBeforeTheWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	key := database.uploadRow(0)
	database.requestSnapshot()
	database.uploadRow(1)
	database.uploadBaseImage()
	f.timeOffset.Add(int64(2 * DefaultWindow))
	f.waitUntilUploaded()
	f.hideObjects(key)
	report := f.verifyBackup()
	require.Empty(t, report.Failures)
	require.Contains(t, report.DamagedObjects, key)
}

func TestLostIdentityMarkerIsWrittenAgain(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	f.runSteps(1)
	f.hideObjects("/identity/")
	require.NotEmpty(t, f.verifyBackup().ManifestGaps)
	f.coordinator.lastSettlementTime = time.Now().Add(-settlementInterval)
	f.runSteps(1)
	report := f.verifyBackup()
	require.Zero(t, report.CountDefects(), report)
	require.Equal(t, 1, report.DatabaseCount)
}

func TestRepairRequestOfADatabaseNamedTmpIsListed(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, idleInterval)
	f.stopUploader()
	store := f.config.Store
	unfinished, err := store.startUpload(ctx, store.makeRepairKey(databaseRepair, "unfinished"))
	require.NoError(t, err)
	defer unfinished.abort()
	require.NoError(t, store.requestRepair(ctx, databaseRepair, "tmp"))
	for range 2 {
		requests, err := store.listRepairRequests(ctx)
		require.NoError(t, err)
		require.Equal(t, []string{"tmp"}, requests[databaseRepair])
		require.NoError(t, store.deleteUnfinishedUploads(ctx, store.clusterPrefix, func(string) bool { return true }))
	}
}
