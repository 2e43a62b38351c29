package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChainContinuesAcrossAJumpOfTheVersionClock(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	database.waitUntilUploaded()
	database.stopUploader()
	before := database.commitRows(makeRows(8, 0, 1, "before"))
	database.Server.ObserveVersionClock(1 << 45)
	after := database.commitRows(makeRows(8, 1, 1, "after"))

	// One upload covers one epoch.
	for range 2 {
		require.NoError(t, database.uploader.Load().UploadDatabase(t.Context(), "app"))
	}
	page, err := database.OpenChangeLog("app").ReadChanges(t.Context(), 0)
	require.NoError(t, err)
	require.Zero(t, page.State.PendingVersion)
	database.requireStates(before, after)
}

func TestMarkedGapStartsANewChain(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "row"))
	database.flushChanges()
	extentCount := len(database.listExtents())
	require.NoError(t, database.OpenChangeLog("app").MarkGap(t.Context()))
	database.flushChanges()
	added := database.listExtents()[extentCount:]
	require.Len(t, added, 1)
	require.True(t, added[0].IsBase)
}
