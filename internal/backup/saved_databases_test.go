package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func (d *testDatabase) loadSavedDatabase() (saved *SavedDatabase) {
	span := keys.MakePrefixSpan(keys.MakeDatabasePrefix(d.GetHashKey(), d.name))
	require.NoError(d.t, d.config.Store.VisitSavedDatabases(d.t.Context(), d.GetHashKey(), span, func(visited *SavedDatabase) error {
		saved = visited
		return visited.Err
	}))
	return saved
}

func TestRestoredExtentIndexOmitsAnOverlappingBaseImage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	var snapshots []pastState
	for rowNumber := range 4 {
		database.commitRows(makeRows(8, rowNumber, 1, "row"))
		snapshots = append(snapshots, database.requestSnapshot())
	}
	f.waitUntilUploaded()
	f.stopUploader()
	expectedIndex, saved := database.listExtents(), database.loadSavedDatabase()

	// The image starts at the cursor of a lagging survivor, and ends above every saved version.
	image := expectedIndex[1]
	image.IsBase, image.To = true, saved.Version+1
	update := &message.UpdateExtents{DatabaseID: database.id, Added: []message.Extent{image}}
	require.NoError(t, f.OpenChangeLog("app").UpdateExtents(t.Context(), update))
	_, err := f.reader.ReadVersion(t.Context(), "app", database.id, snapshots[3].version)
	require.ErrorIs(t, err, kv.ErrBeforeHistory)

	require.NoError(t, saved.RestoreExtentIndex(t.Context(), f.Client))
	database.requireSnapshots(snapshots)
	require.Equal(t, expectedIndex, database.listExtents())
}

func TestRestoredExtentIndexKeepsTheHistoryThatTheManifestLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	var states []pastState
	uploadCommits := func() {
		for range 3 {
			states = append(states, database.commitRows(makeRows(8, len(states), 1, "row")))
			database.flushChanges()
		}
	}
	uploadCommits()
	snapshot := database.requestSnapshot()
	uploadCommits()
	database.uploadBaseImage()
	f.changeStore(func() {})("recent|archives|manifests")
	survivingIndex := database.listExtents()
	uploadCommits()
	f.waitUntilUploaded()
	f.stopUploader()
	expectedIndex, saved := database.listExtents(), database.loadSavedDatabase()
	require.Less(t, len(saved.Extents), len(expectedIndex))

	database.resetIndex(survivingIndex)
	for range 2 {
		require.NoError(t, saved.RestoreExtentIndex(t.Context(), f.Client))
		database.requireStates(states...)
		database.requireSnapshots([]pastState{snapshot})
		require.Equal(t, expectedIndex, database.listExtents())
	}
}

func TestRepairedExtentIndexNamesTheArchivesThatItsSurvivorHasMissed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 2, "pinned"))
	database.requestSnapshot()
	f.waitUntilUploaded()
	survivingIndex := database.listExtents()
	f.collectAfterWindow()
	f.collectAfterWindow()
	f.stopUploader()
	expectedIndex, saved := database.listExtents(), database.loadSavedDatabase()
	require.NotEqual(t, survivingIndex, expectedIndex)

	database.resetIndex(survivingIndex)
	for range 2 {
		require.NoError(t, saved.RepairExtentIndex(t.Context(), f.Client))
		require.Equal(t, expectedIndex, database.listExtents())
	}
}

func TestDatabaseWithOnlyATombstoneIsVisitedAsDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.waitUntilUploaded()
	f.stopUploader()
	database := f.createDatabase("app")
	require.NoError(t, f.DeleteDatabase(t.Context(), "app"))
	f.restartNode()
	f.waitUntilUploaded()
	require.Equal(t, &SavedDatabase{Name: "app", ID: database.id, IsDeleted: true}, database.loadSavedDatabase())
}
