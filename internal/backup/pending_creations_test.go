package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// recordOverdueClone lists a new clone in the manifest as a checkpoint does, and leaves the uploader stopped.
func (d *testDatabase) recordOverdueClone(name string) *testDatabase {
	d.stopUploader()
	clone, _ := d.createClone(name)
	d.recordOverdueDatabase(name)
	return clone
}

func (f *fixture) recordOverdueDatabase(name string) {
	f.timeOffset.Add(int64(2 * message.MaxUnlistedCreationAge))
	records, _, err := f.ReadCheckpointPage(keys.MakePrefixSpan(f.OpenChangeLog(name).GetHomeKey()), 0)
	require.NoError(f.t, err)
	writer := f.config.applyDefaults().newManifestWriter(f.GetHashKey(), ordinaryLogPeriodCount)
	require.NoError(f.t, f.config.Store.recordAndMerge(f.t.Context(), writer, records))
}

func (d *testDatabase) isStaged() bool {
	database, err := d.GetDatabase(d.t.Context(), d.name)
	require.NoError(d.t, err)
	return database.Header.Incarnation < database.Header.SchemaVersion
}

func (f *fixture) listRestoreFailures(target time.Time) map[string]string {
	report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(f.t).Client}, Time: target}.Run(f.t.Context())
	require.NoError(f.t, err)
	return report.Failures
}

func (f *fixture) listVerificationFailures() map[string]string {
	report, err := f.config.Store.VerifyBackup(f.t.Context(), 0, 1)
	require.NoError(f.t, err)
	return report.Failures
}

func TestUnsavedDatabaseIsTheLastOfItsNameFromItsCreation(t *testing.T) {
	t.Parallel()
	for name, usePreviously := range map[string]func(*fixture, string){
		"new name":         func(*fixture, string) {},
		"deleted name":     (*fixture).deleteAbsentName,
		"deleted database": (*fixture).createAndDelete,
		"uploaded database": func(f *fixture, name string) {
			f.createDatabase(name)
			f.waitUntilUploaded()
			require.NoError(f.t, f.newService().DeleteDatabase(f.t.Context(), name))
		},
	} {
		for _, rowSize := range []int{1, largeRowSize} {
			t.Run(fmt.Sprint(name, ",rowSize=", rowSize), func(t *testing.T) {
				source := newFixture(t, fastInterval).createDatabase("app")
				source.commitRows(makeRows(8, 0, 2, strings.Repeat("x", rowSize)))
				usePreviously(source.fixture, "clone")
				source.waitUntilUploaded()
				timeBeforeCreation := source.GetWallTime()
				source.timeOffset.Add(int64(time.Second))
				clone := source.recordOverdueClone("clone")
				require.Equal(t, rowSize == largeRowSize, clone.isStaged(), "both forms of creation are covered")

				expected := map[string]string{clone.name: errNeverUploaded.Error()}
				require.Equal(t, expected, source.listRestoreFailures(time.Time{}))
				require.Equal(t, expected, source.listRestoreFailures(source.GetWallTime()))
				require.Empty(t, source.listRestoreFailures(timeBeforeCreation))
				require.Equal(t, expected, source.listVerificationFailures())
				var visited []SavedDatabase
				span := keys.MakePrefixSpan(source.OpenChangeLog(clone.name).GetHomeKey())
				require.NoError(t, source.config.Store.VisitSavedDatabases(t.Context(), source.GetHashKey(), span, func(saved *SavedDatabase) error {
					visited = append(visited, *saved)
					return nil
				}))
				require.Equal(t, []SavedDatabase{{Name: clone.name, ID: clone.id, Err: errNeverUploaded, store: source.config.Store}}, visited)

				source.restartNode()
				source.waitUntilUploaded()
				require.Empty(t, source.listRestoreFailures(time.Time{}))
				require.Empty(t, source.listVerificationFailures())
			})
		}
	}
}

func TestUnsavedImportIsOlderThanItsPendingChange(t *testing.T) {
	t.Parallel()
	source := newFixture(t, fastInterval).createDatabase("app")
	source.waitUntilUploaded()
	source.stopUploader()
	timeBeforeImport := source.GetWallTime()
	source.timeOffset.Add(int64(time.Second))
	_, _, state, err := source.ExportDatabase(t.Context(), source.name)
	require.NoError(t, err)
	_, err = source.ImportDatabase(t.Context(), "imported", &message.Create{Header: kv.Header{Budget: storagetest.UnlimitedBudget, CreationVersion: 1 << 50}}, state)
	require.NoError(t, err)
	source.recordOverdueDatabase("imported")
	require.Contains(t, source.listRestoreFailures(timeBeforeImport), "imported")
}

func TestDeletionOfItsNameEndsALostUnsavedDatabase(t *testing.T) {
	t.Parallel()
	source := newFixture(t, fastInterval).createDatabase("app")
	source.commitRows(makeRows(8, 0, 1, "row"))
	source.createAndDelete("clone")
	source.waitUntilUploaded()
	source.stopUploader()
	recoverRanges := source.SaveReplicas()
	clone := source.recordOverdueClone("clone")
	recoverRanges()
	recovery := RangeRecovery{Version: clone.id + 1, Time: source.GetWallTime().UnixMicro()}
	require.NoError(t, source.config.Store.RecordRangeRecovery(t.Context(), recovery))
	source.restartNode()
	source.waitUntil("the versions have passed the recovery", func(Statistics) bool {
		return source.commitRows(makeRows(8, 0, 1, "row")).version > recovery.Version
	})
	source.waitUntilUploaded()
	require.Contains(t, source.listVerificationFailures()[clone.name], "delete its name")
	require.Contains(t, source.listRestoreFailures(time.Time{}), clone.name)

	source.deleteAbsentName(clone.name)
	source.waitUntilUploaded()
	require.Empty(t, source.listVerificationFailures())
	require.Empty(t, source.listRestoreFailures(time.Time{}))
	require.True(t, clone.loadSavedDatabase().IsDeleted)
}

func TestRecoveredPredecessorDoesNotReplaceALostUnsavedDatabase(t *testing.T) {
	t.Parallel()
	source := newFixture(t, fastInterval).createDatabase("app")
	source.commitRows(makeRows(8, 0, 1, "row"))
	predecessor := source.createDatabase("clone")
	beforeDeletion := predecessor.commitRows(makeRows(8, 0, 1, "predecessor"))
	source.waitUntilUploaded()
	source.stopUploader()
	recoverRanges := source.SaveReplicas()
	require.NoError(t, source.DeleteDatabase(t.Context(), "clone"))
	clone := source.recordOverdueClone("clone")
	target := clone.captureState(clone.id).time
	recoverRanges()
	recovery := RangeRecovery{Version: clone.id + 1, Time: source.GetWallTime().UnixMicro()}
	require.NoError(t, source.config.Store.RecordRangeRecovery(t.Context(), recovery))
	source.restartNode()
	source.waitUntil("the versions have passed the recovery", func(Statistics) bool {
		return predecessor.commitRows(makeRows(8, 1, 1, "recovered")).version > recovery.Version
	})
	source.waitUntilUploaded()
	require.Equal(t, map[string]string{"clone": errNeverUploaded.Error()}, source.listRestoreFailures(target))
	for at, expected := range map[time.Time]rows{beforeDeletion.time: beforeDeletion.expected, {}: predecessor.expected} {
		restored, _ := source.recoverFleet(ClusterRestore{Name: "clone", Time: at})
		require.Equal(t, expected, exportRows(t, restored, "clone"))
	}
}

func TestUnsavedDatabaseFollowsTheDatabasesBeforeARollback(t *testing.T) {
	const rollbackTime int64 = 100
	discarded, unsaved := &storedDatabase{lastVersion: kv.Version(9), lastTime: rollbackTime - 1}, new(storedDatabase)
	unsaved.markUnsaved(pendingChange{version: 5, time: rollbackTime + 1}, []int64{rollbackTime}, nil)
	require.True(t, discarded.precedes(unsaved))
}
