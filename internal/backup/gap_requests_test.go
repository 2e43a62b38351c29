package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGapRequestStartsOneBaseImage(t *testing.T) {
	t.Parallel()
	for name, serveRequest := range map[string]func(*testDatabase) error{
		"snapshot":  func(d *testDatabase) error { return d.reader.FlushVersion(d.t.Context(), d.name, d.id, 1) },
		"restore":   func(d *testDatabase) error { return d.reader.Flush(d.t.Context(), d.name, d.id) },
		"collector": func(d *testDatabase) error { return d.config.applyDefaults().markRequestedGaps(d.t.Context()) },
	} {
		t.Run(name, func(t *testing.T) {
			database := newFixture(t, fastInterval).createDatabase("app")
			database.commitRows(makeRows(8, 0, 1, "row"))
			database.flushChanges()
			extentCount := len(database.listExtents())
			require.NoError(t, database.config.Store.AddGapRequest(t.Context(), "app"))
			for range 2 {
				require.NoError(t, serveRequest(database))
				database.waitUntil("the image is uploaded", func(Statistics) bool {
					page, err := database.OpenChangeLog("app").ReadChanges(t.Context(), 0)
					return err == nil && page.State.PendingVersion == 0
				})
				added := database.listExtents()[extentCount:]
				require.Len(t, added, 1)
				require.True(t, added[0].IsBase)
			}
		})
	}
}
