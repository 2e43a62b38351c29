package backup

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/tenant"
)

func (f *settingFixture) copyStoreDirectory() string {
	f.waitUntilUploaded()
	copied := filepath.Join(f.t.TempDir(), "copy")
	f.restartWithChangedStore(func() { require.NoError(f.t, os.CopyFS(copied, os.DirFS(f.directory))) })
	return copied
}

func (f *settingFixture) moveToCopy(copied string, databases ...*testDatabase) {
	f.restartWithChangedStore(func() {
		require.NoError(f.t, f.setStore(copied, ChangeByMove))
		f.runSteps(1)
	})
	for _, database := range databases {
		database.flushChanges()
	}
	f.waitUntilUploaded()
}

func TestMovedStoreKeepsASnapshotThatWasArchivedAfterTheCopy(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	database.commitRows(makeRows(8, 0, 2, "pinned"))
	snapshot := database.requestSnapshot()
	database.uploadRow(0)
	copied := f.copyStoreDirectory()
	f.collectAfterWindow()
	f.moveToCopy(copied, database)
	for range 3 {
		database.requireSnapshots([]pastState{snapshot})
		f.collectAfterWindow()
	}
	missing, err := f.config.Store.findMissingExtents(t.Context(), database.listExtents())
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestMoveDuringACollectionKeepsTheOriginalObjects(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	database.commitRows(makeRows(8, 0, 2, "pinned"))
	snapshot := database.requestSnapshot()
	copied := f.copyStoreDirectory()
	f.passWindow()
	f.stopUploader()
	config, move := f.config, sync.OnceFunc(func() { require.NoError(t, f.setStore(copied, ChangeByMove)) })
	f.interceptRequest.Store(new(func(_ context.Context, requestType message.Type) error {
		if requestType == message.TypeUpdateExtents {
			move()
		}
		return nil
	}))
	require.ErrorIs(t, NewCollector(config).CollectGarbage(t.Context(), f), errFormerIdentity)
	f.restartNode()
	database.requireSnapshots([]pastState{snapshot})
}

// cloneIdleDatabase returns a database whose index is one base image at its cursor, in an archive without a review.
func (f *settingFixture) cloneIdleDatabase(source *testDatabase) *testDatabase {
	source.uploadRow(0)
	header, _, err := f.newService().CloneDatabase(f.t.Context(), "idle", tenant.Settings{}, source.name, tenant.RestorePoint{})
	require.NoError(f.t, err)
	idle := &testDatabase{fixture: f.fixture, name: "idle", id: header.GetCreationVersion(), expected: source.expected}
	f.waitUntilUploaded()
	idle.uploadBaseImage()
	f.collectAfterWindow()
	f.collectAfterWindow()
	require.Len(f.t, idle.listExtents(), 1)
	require.Empty(f.t, f.listObjects("reviews/"))
	return idle
}

func TestMovedStoreKeepsTheEarlierTimesOfAnIdleDatabase(t *testing.T) {
	t.Parallel()
	f, source := newSettingFixture(t)
	idle := f.cloneIdleDatabase(source)
	f.moveToCopy(f.copyStoreDirectory(), source, idle)
	require.Equal(t, idle.expected, idle.readTime(f.GetWallTime().Add(-time.Hour)))
	recovered, _ := f.recoverFleet(ClusterRestore{Time: f.GetWallTime().Add(-time.Hour)})
	require.Equal(t, idle.expected, exportRows(t, recovered, idle.name))
}

func TestArchiveOfAReplacedImageIsCollected(t *testing.T) {
	t.Parallel()
	for name, replaceImage := range map[string]func(*settingFixture, *testDatabase){
		"move":   func(f *settingFixture, idle *testDatabase) { f.moveToCopy(f.copyStoreDirectory(), idle) },
		"repair": func(_ *settingFixture, idle *testDatabase) { idle.uploadBaseImage() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, source := newSettingFixture(t)
			idle := f.cloneIdleDatabase(source)
			archiveName := formatObjectName(idle.listExtents()[0].Object)
			replaceImage(f, idle)
			f.collectAfterWindow()
			require.Empty(t, f.listObjects(archiveName))
		})
	}
}
