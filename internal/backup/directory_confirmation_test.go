package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
)

// restartWithChangedStore calls change while the node is down. The node keeps its confirmed directory.
func (f *fixture) restartWithChangedStore(change func()) {
	f.stopUploader()
	f.config.ConfirmedDirectory = *f.uploader.Load().confirmedDirectory.Load()
	change()
	f.restartNode()
	f.waitUntil("a round has ended", func(Statistics) bool { return f.uploader.Load().storeIDs.Load() != nil })
}

func TestMountPointAcknowledgesNoSnapshotOrDeletion(t *testing.T) {
	t.Parallel()
	for name, getMountPoint := range map[string]func(string) string{"root": filepath.Clean, "parent": filepath.Dir} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureInStore(t, fastInterval, filepath.Join(t.TempDir(), "mount", "store"), "first")
			database, _, mountPoint := f.createDatabase("app"), f.createDatabase("deleted"), getMountPoint(f.directory)
			earlier := database.requestSnapshot()
			f.restartWithChangedStore(func() {
				require.NoError(t, os.Rename(mountPoint, mountPoint+".volume"))
				require.NoError(t, os.Mkdir(mountPoint, 0o700))
			})
			database.commitRows(makeRows(8, 0, 1, "row"))
			f.waitUntilUploaded()
			require.NoError(t, f.DeleteDatabase(t.Context(), "deleted"))
			f.waitUntil("the tombstone's job has run", func(statistics Statistics) bool {
				return len(f.listObjects(tombstonePrefix)) > 0 && statistics.PendingDatabaseCount == 0
			})
			for _, request := range []func(context.Context) error{
				func(ctx context.Context) error { return f.reader.FlushVersion(ctx, "app", database.id, 1) },
				func(ctx context.Context) error { return f.reader.Flush(ctx, "app", database.id) },
				func(ctx context.Context) error { return f.reader.FlushDeletions(ctx, "deleted") },
			} {
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				require.Error(t, request(ctx))
				cancel()
			}
			require.ErrorContains(t, f.config.Store.requireConfirmation(t.Context()), filepath.Join(f.directory, "clusters/first/confirmed"))

			f.restartWithChangedStore(func() {
				require.NoError(t, os.Rename(mountPoint, mountPoint+".hidden"))
				require.NoError(t, os.Rename(mountPoint+".volume", mountPoint))
			})
			require.ErrorIs(t, f.newService().DeleteDatabase(t.Context(), "deleted"), kv.ErrDatabaseNotFound)
			database.requireSnapshots([]pastState{earlier, database.requestSnapshot()})
		})
	}
}

func TestEmptiedOrConfirmedDirectoryAcknowledgesSnapshots(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*fixture){
		"emptied": func(f *fixture) {
			require.NoError(f.t, os.Remove(filepath.Join(f.directory, createdRootKey)))
			require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory, clustersPrefix)))
		},
		"removed": func(f *fixture) { require.NoError(f.t, os.Rename(f.directory, f.directory+".removed")) },
		"another path": func(f *fixture) {
			f.directory = f.t.TempDir()
			f.config.Store = f.moveToStore(f.directory).Store
			f.reader = NewReader(f.config)
		},
		"confirmed by the operator": func(f *fixture) {
			require.NoError(f.t, os.Rename(f.directory, f.directory+".replaced"))
			require.NoError(f.t, os.MkdirAll(filepath.Join(f.directory, "clusters/first"), 0o700))
			require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "clusters/first/confirmed"), nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := newFixture(t, fastInterval).createDatabase("app")
			database.commitRows(makeRows(8, 0, 1, "row"))
			database.waitUntilUploaded()
			database.restartWithChangedStore(func() { change(database.fixture) })
			database.requireRecoveredSnapshots(database.requestSnapshot())
		})
	}
}

func TestConfirmationFinishesDeletions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.createDatabase("deleted")
	f.waitUntilUploaded()
	f.restartWithChangedStore(func() {
		require.NoError(t, os.Rename(f.directory, f.directory+".replaced"))
		require.NoError(t, os.Mkdir(f.directory, 0o700))
	})
	require.NoError(t, f.DeleteDatabase(t.Context(), "deleted"))
	f.waitUntil("the tombstone's job has run", func(statistics Statistics) bool {
		return len(f.listObjects(tombstonePrefix)) > 0 && statistics.PendingDatabaseCount == 0
	})
	require.NoError(t, f.config.Store.writeMarker(t.Context(), f.config.Store.makeConfirmationKey()))
	f.waitUntilUploaded()
}

func TestOriginalBelowAMountedCopyAcknowledgesNoSnapshot(t *testing.T) {
	t.Parallel()
	for name, resolve := range map[string]func(*fixture){
		"mounted again": func(f *fixture) {
			require.NoError(f.t, os.Rename(f.directory, f.directory+".hidden"))
			require.NoError(f.t, os.Rename(f.directory+".volume", f.directory))
		},
		"confirmed by the operator": func(f *fixture) {
			require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "clusters/first/confirmed"), nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fastInterval)
			database := f.createDatabase("app")
			f.waitUntilUploaded()
			f.restartWithChangedStore(func() {
				require.NoError(t, os.Rename(f.directory, f.directory+".original"))
				require.NoError(t, os.CopyFS(f.directory, os.DirFS(f.directory+".original")))
			})
			require.NoError(t, f.config.Store.requireConfirmation(t.Context()))
			f.restartWithChangedStore(func() {
				require.NoError(t, os.Rename(f.directory, f.directory+".volume"))
				require.NoError(t, os.Rename(f.directory+".original", f.directory))
			})
			require.ErrorIs(t, f.config.Store.requireConfirmation(t.Context()), errUnconfirmedDirectory)
			database.commitRows(makeRows(8, 0, 1, "row"))
			f.waitUntilUploaded()
			f.restartWithChangedStore(func() { resolve(f) })
			database.requireRecoveredSnapshots(database.requestSnapshot())
		})
	}
}

func TestNewNodeConfirmsNoDirectoryThatAWitnessFindsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.createDatabase("app")
	f.waitUntilUploaded()
	f.restartWithChangedStore(func() {
		require.NoError(t, os.Rename(f.directory, f.directory+".volume"))
		require.NoError(t, os.Mkdir(f.directory, 0o700))
	})
	witness := f.uploader.Load()
	joined := NewUploader(Config{Store: f.config.Store, Logger: f.config.Logger, AskWitnesses: func(ctx context.Context, query control.StoreQuery) []control.StoreReport {
		return []control.StoreReport{witness.InspectStore(ctx, query)}
	}}, idleInterval)
	joined.node = f
	require.NoError(t, joined.startRound(t.Context()))
	require.ErrorIs(t, f.config.Store.requireConfirmation(t.Context()), errUnconfirmedDirectory)
}
