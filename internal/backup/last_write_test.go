package backup

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutdatedCopyOfTheStoreGetsEveryDatabaseAndTombstone(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	f.createDatabase("deleted")
	f.waitUntilUploaded()
	var saved atomic.Pointer[LastWrite]
	f.restartWithChangedStore(func() {
		require.NoError(t, os.CopyFS(f.directory+".copy", os.DirFS(f.directory)))
		database.commitRows(makeRows(8, 0, 1, "after the copy"))
		require.NoError(t, f.DeleteDatabase(t.Context(), "deleted"))
		f.coordinator.flags.SaveLastWrite = func(last LastWrite) error {
			saved.Store(&last)
			return nil
		}
	})
	f.waitUntilUploaded()
	f.restartWithChangedStore(func() {
		require.NoError(t, os.RemoveAll(f.directory))
		require.NoError(t, os.Rename(f.directory+".copy", f.directory))
		f.coordinator.flags.LastWrite = *saved.Load()
	})
	f.runSteps(1)
	f.waitUntil("both are uploaded again", func(statistics Statistics) bool {
		return statistics.ObjectCount > 0 && statistics.PendingDatabaseCount == 0
	})
	recovered, report := f.recoverFleet(ClusterRestore{})
	require.Equal(t, 1, report.RestoredCount)
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}

func TestLongerWindowExpectsNoCollectedObject(t *testing.T) {
	t.Parallel()
	for name, firstWindow := range map[string]time.Duration{"short": MinWindow, "shortened": DefaultWindow} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, database := newSettingFixture(t)
			setWindow := func(window time.Duration) {
				require.NoError(t, f.coordinator.ChangeStore(t.Context(), StoreChange{Window: window, Method: ChangeByCopy}))
				_, err := f.config.loadStoreIDs(t.Context())
				require.NoError(t, err)
			}
			f.restartWithChangedStore(func() { f.coordinator.flags.SaveLastWrite = func(LastWrite) error { return nil } })
			setWindow(firstWindow)
			database.uploadRow(0)
			f.waitUntilUploaded()
			f.stopUploader()
			expectedIDs, key := f.coordinator.GetSetting().StoreIDs, f.coordinator.lastWrite.Load().Key
			setWindow(MinWindow)
			f.timeOffset.Add(int64(3 * MinWindow))
			require.NoError(t, f.config.Store.deleteKey(t.Context(), key))
			setWindow(DefaultWindow)
			require.Equal(t, expectedIDs, f.coordinator.GetSetting().StoreIDs)
		})
	}
}
