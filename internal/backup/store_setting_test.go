package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

// settingFixture is a fixture whose store follows a Setting. Only runSteps runs its coordinator.
type settingFixture struct {
	*fixture
	source      SettingSource
	coordinator *StoreCoordinator
}

func newSettingSource() SettingSource {
	var mutex sync.Mutex
	cache := clusterconfig.NewCache(nil)
	return SettingSource{Cache: cache, Update: func(_ context.Context, update func(*Setting) error) (clusterconfig.Settings, error) {
		mutex.Lock()
		defer mutex.Unlock()
		setting := SettingKey.Get(cache.GetSettings())
		if err := update(&setting); err != nil {
			return nil, err
		}
		cache.Merge(SettingKey.MakeChange(cache.GetSettings(), setting))
		return cache.GetSettings(), nil
	}}
}

// newSettingFixture has the database "app", which was uploaded before the Setting, as in an upgraded cluster.
func newSettingFixture(t *testing.T) (*settingFixture, *testDatabase) {
	f := &settingFixture{fixture: newFixture(t, fastInterval), source: newSettingSource()}
	database := f.createDatabase("app")
	f.waitUntilUploaded()
	f.stopUploader()
	expectedIDs := *f.uploader.Load().storeIDs.Load()
	f.coordinator = &StoreCoordinator{ClusterStore: NewClusterStore(f.config, "first", f.source)}
	f.runSteps(1)
	require.Equal(t, expectedIDs, f.coordinator.GetSetting().StoreIDs)
	f.config.Store = f.coordinator.makeFencedStore(f.config.Store)
	f.reader = NewReader(f.config)
	f.restartNode()
	return f, database
}

func (f *settingFixture) runSteps(count int) {
	f.t.Helper()
	for range count {
		require.NoError(f.t, f.coordinator.runStep(f.t.Context(), f, f.coordinator.GetSetting()))
	}
}

func (f *settingFixture) setStore(url string, method ChangeMethod) error {
	return f.coordinator.ChangeStore(f.t.Context(), StoreChange{URL: url, Method: method, CheckNodes: f.coordinator.CheckAccess})
}

func (f *settingFixture) openDirectory(directory string) *Store {
	store, err := f.coordinator.openStore(f.t.Context(), directory)
	require.NoError(f.t, err)
	return store
}

func (f *settingFixture) deleteDatabase(name string) error {
	return tenant.NewService(f.Client, tenant.Options{History: f.reader}).DeleteDatabase(f.t.Context(), name)
}

// makePartitionedStore returns the store of a node that never learns of a later Setting.
func (f *settingFixture) makePartitionedStore() *Store {
	source := SettingSource{Cache: clusterconfig.NewCache(f.source.Cache.GetSettings())}
	source.Update = func(context.Context, func(*Setting) error) (clusterconfig.Settings, error) {
		return nil, errors.New("partitioned")
	}
	return NewClusterStore(Config{}, "first", source).makeFencedStore(f.config.Store)
}

func TestEveryStepOfAChangeLeavesOnlyCompleteStoresRestorable(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	const stepCount = 3
	for step := range stepCount + 1 {
		f.createDatabase(fmt.Sprint("deleted", step)).flushChanges()
	}
	states, next := []pastState{database.commitRows(makeRows(8, 0, 1, "before"))}, t.TempDir()
	database.flushChanges()
	require.NoError(t, f.setStore(next, ChangeByCopy))
	for step, expectedDirectory := range []string{f.directory, f.directory, next, next} {
		states = append(states, database.commitRows(makeRows(9, step, 1, "during")))
		database.flushChanges()
		require.NoError(t, f.deleteDatabase(fmt.Sprint("deleted", step)))
		for _, directory := range []string{f.directory, next} {
			require.Equal(t, directory == expectedDirectory, f.openDirectory(directory).CheckRestorable(t.Context()) == nil, "step %d", step)
		}
		target := storagetest.NewCluster(t)
		report, err := ClusterRestore{Source: f.openDirectory(expectedDirectory), Target: Config{Client: target.Client}}.Run(t.Context())
		require.NoError(t, err)
		require.Empty(t, report.Failures)
		require.Equal(t, 1+stepCount-step, report.RestoredCount)
		require.Equal(t, database.expected, exportRows(t, target, "app"))
		f.runSteps(1)
	}
	require.Empty(t, f.coordinator.GetSetting().UnsealedURLs)
	require.NoError(t, os.Rename(f.directory, f.directory+".removed"))
	database.requireStates(states...)
	require.Zero(t, f.uploader.Load().GetStatistics().GapCount)
}

func TestRequiredFlagURLEndsOnceTheSettingNamesIt(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	flagDirectory := t.TempDir()
	flags := Config{Store: f.openDirectory(flagDirectory), RequiresFlagURL: new(atomic.Bool)}
	flags.RequiresFlagURL.Store(true)
	writeMarker := func() error {
		// A node that reopens its data directory has a new ClusterStore.
		return NewClusterStore(flags, "first", f.source).makeFencedStore(f.config.Store).writeMarker(t.Context(), restorePrefix+"marker")
	}
	require.ErrorContains(t, writeMarker(), "--backup-url")
	for _, directory := range []string{flagDirectory, t.TempDir()} {
		require.NoError(t, f.setStore(directory, ChangeByAbandoning))
		f.runSteps(1)
		require.NoError(t, writeMarker())
	}
}

func TestNodeWithAnEarlierSettingConfirmsNoWrite(t *testing.T) {
	t.Parallel()
	for _, method := range []ChangeMethod{ChangeByCopy, ChangeByAbandoning} {
		f, _ := newSettingFixture(t)
		partitioned := f.makePartitionedStore()
		require.NoError(t, partitioned.writeMarker(t.Context(), restorePrefix+"before"))
		started, err := partitioned.startUpload(t.Context(), restorePrefix+"during")
		require.NoError(t, err)
		require.NoError(t, f.setStore(t.TempDir(), method))
		f.runSteps(1)
		require.ErrorIs(t, started.commit(), errNoEpochMarker)
		require.ErrorIs(t, partitioned.writeMarker(t.Context(), restorePrefix+"after"), errNoEpochMarker)
	}
}

func TestUploadThatOutlastsAChangeReachesTheNewStore(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	next, key := t.TempDir(), restorePrefix+"slow"
	started, err := f.config.Store.startUpload(t.Context(), key)
	require.NoError(t, err)
	_, err = started.Write([]byte("content"))
	require.NoError(t, err)
	require.NoError(t, f.setStore(next, ChangeByCopy))
	f.runSteps(3)
	require.NoError(t, started.commit())
	content, err := os.ReadFile(filepath.Join(next, key))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestCollectionAbortsNoUploadOfACopy(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	target := f.openDirectory(t.TempDir())
	require.NoError(t, f.setStore(target.location, ChangeByCopy))
	started, err := target.startUpload(t.Context(), target.makeObjectKey(message.ObjectID{Time: 1, IsArchive: true}))
	require.NoError(t, err)
	f.collectGarbageAfter(0)
	require.NoError(t, started.commit())
}

func TestMountPointGetsNoWriteAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	for name, hasOriginal := range map[string]bool{"empty": false, "original below a mounted copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, database := newSettingFixture(t)
			f.createDatabase("deleted")
			f.waitUntilUploaded()
			f.stopUploader()
			hidden := filepath.Join(t.TempDir(), "hidden")
			swapDirectories := func() {
				require.NoError(t, errors.Join(os.Rename(f.directory, hidden+".swap"), os.Rename(hidden, f.directory), os.Rename(hidden+".swap", hidden)))
			}
			require.NoError(t, os.Mkdir(hidden, 0o700))
			if hasOriginal {
				require.NoError(t, os.CopyFS(hidden, os.DirFS(f.directory)))
				swapDirectories()
				f.runSteps(1)
			}
			swapDirectories()
			mountPoint := &fixture{t: t, config: Config{Store: f.openDirectory(f.directory)}}
			expectedObjects := mountPoint.listObjects("")
			var isCutOff atomic.Bool
			f.config.ReportCutOff = isCutOff.Store
			f.config.AskWitnesses = func(context.Context, control.StoreQuery) []control.StoreReport {
				return []control.StoreReport{{IsReachable: true}}
			}
			f.restartNode()

			state := database.commitRows(makeRows(8, 0, 1, "row"))
			require.ErrorIs(t, f.reader.Flush(t.Context(), "app", database.id), errNoEpochMarker)
			require.ErrorIs(t, f.deleteDatabase("deleted"), kv.ErrHistoryUnavailable)
			_, err := f.config.Store.LoadDiskVersion(t.Context(), 1)
			require.ErrorIs(t, err, errNoEpochMarker)
			f.waitUntil("the node hands over its leaderships", func(Statistics) bool { return isCutOff.Load() })
			require.Equal(t, expectedObjects, mountPoint.listObjects(""))

			swapDirectories()
			f.waitUntil("the node takes leaderships again", func(Statistics) bool { return !isCutOff.Load() })
			f.waitUntilUploaded()
			database.requireStates(state)
			require.Len(t, f.listObjects(tombstonePrefix), 1)
		})
	}
}

func TestAbandonedStoreIsReplacedByNewImagesAndTombstones(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		f, database := newSettingFixture(t)
		f.createDatabase("deleted")
		require.NoError(t, f.deleteDatabase("deleted"))
		database.commitRows(makeRows(8, 0, 1, "row"))
		f.waitUntilUploaded()
		f.stopUploader()
		next := t.TempDir()
		if isLost {
			require.NoError(t, os.RemoveAll(f.directory))
			require.ErrorIs(t, f.setStore(next, ChangeByCopy), errNoEpochMarker)
			next = f.directory
		}
		require.NoError(t, f.setStore(next, ChangeByAbandoning))
		f.runSteps(1)
		f.restartNode()
		database.flushChanges()
		f.waitUntil("the store has the tombstone", func(Statistics) bool { return len(f.listObjects(tombstonePrefix)) == 1 })
		f.waitUntilUploaded()
		target, _ := f.recoverFleet(ClusterRestore{})
		require.Equal(t, database.expected, exportRows(t, target, "app"))
		require.Equal(t, !isLost, errors.Is(f.openDirectory(f.directory).CheckRestorable(t.Context()), ErrSealedStore))
	}
}

func TestChangeIsRefusedCanceledOrMoved(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	state, next, moved := database.commitRows(makeRows(8, 0, 1, "row")), t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(f.directory, moved))
	require.ErrorContains(t, f.setStore(moved, ChangeByCopy), "--moved")
	require.ErrorIs(t, f.setStore(next, ChangeByMove), ErrRefusedChange)
	require.ErrorIs(t, f.coordinator.ChangeStore(t.Context(), StoreChange{Window: time.Minute, Method: ChangeByCopy}), ErrRefusedChange)
	require.NoError(t, f.setStore(next, ChangeByCopy))
	require.ErrorContains(t, f.setStore(t.TempDir(), ChangeByCopy), "in progress")
	require.NoError(t, f.setStore(f.directory, ChangeByCopy))
	require.NoError(t, f.setStore(moved, ChangeByMove))
	require.NoError(t, f.coordinator.ChangeStore(t.Context(), StoreChange{Window: 2 * time.Hour, Method: ChangeByCopy}))
	f.runSteps(3)
	require.Equal(t, 2*time.Hour, f.config.getWindow())
	require.ErrorContains(t, f.coordinator.CheckFlags(), "--backup-url")
	require.ErrorIs(t, f.openDirectory(next).CheckRestorable(t.Context()), errPartialCopy)
	require.NoError(t, f.openDirectory(f.directory).CheckRestorable(t.Context()))
	database.requireStates(state)
}

func TestUpgradedClusterRefusesAnEmptyDirectoryAtThePathOfItsStore(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	directory := t.TempDir()
	usedDirectory := directory
	isUsed := func(_ context.Context, path string) (bool, error) { return path == usedDirectory, nil }
	coordinator := &StoreCoordinator{ClusterStore: NewClusterStore(Config{Store: f.openDirectory(directory), IsFormat3Directory: isUsed}, "first", newSettingSource())}
	require.ErrorContains(t, coordinator.runStep(t.Context(), f, Setting{}), "lacks the cluster's backup")
	usedDirectory = f.directory
	require.NoError(t, coordinator.runStep(t.Context(), f, Setting{}))
}

func TestDelayedMarkerOfAConcurrentChangeLeavesTheStoreRestorable(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	second, third := f.openDirectory(t.TempDir()), f.openDirectory(t.TempDir())
	require.NoError(t, f.setStore(second.location, ChangeByCopy))
	f.runSteps(3)
	require.NoError(t, second.writeMarker(t.Context(), second.clusterPrefix+incompleteMarkerName))
	require.NoError(t, second.CheckRestorable(t.Context()))
	require.NoError(t, f.setStore(third.location, ChangeByCopy))
	f.runSteps(1)
	require.ErrorIs(t, third.CheckRestorable(t.Context()), errPartialCopy)
}

func TestCopyKeepsTheTimeOfATombstoneOfFormat2(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	next, expectedTime := t.TempDir(), time.Unix(1_700_000_000, 0)
	require.NoError(t, f.config.Store.writeMarker(t.Context(), tombstonePrefix+"old.7"))
	require.NoError(t, os.Chtimes(filepath.Join(f.directory, tombstonePrefix+"old.7"), expectedTime, expectedTime))
	require.NoError(t, f.setStore(next, ChangeByCopy))
	f.runSteps(3)
	var times []time.Time
	require.NoError(t, f.openDirectory(next).visitTombstones(t.Context(), "", func(found tombstone) { times = append(times, found.writeTime) }))
	require.Equal(t, []time.Time{expectedTime}, times)
}

func (f *fixture) restartWithChangedStore(change func()) {
	f.stopUploader()
	change()
	f.restartNode()
	f.waitUntil("a round has ended", func(Statistics) bool { return f.uploader.Load().storeIDs.Load() != nil })
}

// deleteStoreIDs gives a store that follows no Setting a new identity, as ChangeByAbandoning does.
func (s *Store) deleteStoreIDs(ctx context.Context, ids []uint64) (err error) {
	for _, id := range ids {
		err = errors.Join(err, ignoreMissingObject(s.deleteKey(ctx, s.makeIdentityKey(id))))
	}
	return err
}

func TestEveryAbandonedStoreIsSealed(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	require.NoError(t, f.setStore(t.TempDir(), ChangeByAbandoning))
	require.NoError(t, f.setStore(t.TempDir(), ChangeByCopy))
	f.runSteps(4)
	require.ErrorIs(t, f.openDirectory(f.directory).CheckRestorable(t.Context()), ErrSealedStore)
	require.Empty(t, f.coordinator.GetSetting().NextURL)
}

func TestRequiredUploadWaitsForItsImageBeforeARoundHasSeenTheNextStore(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	formerID := f.coordinator.GetSetting().StoreIDs[0]
	f.stopUploader()
	// The first round stays in ReportCutOff, after the failure of the former store.
	hasEndedRound, mayContinue := make(chan struct{}), make(chan struct{})
	continueRounds := sync.OnceFunc(func() { close(mayContinue) })
	defer continueRounds()
	blockRounds := sync.OnceFunc(func() {
		close(hasEndedRound)
		<-mayContinue
	})
	f.config.ReportCutOff = func(bool) { blockRounds() }
	f.restartNode()
	<-hasEndedRound
	f.uploader.Load().pauseJobs()

	require.NoError(t, f.setStore(t.TempDir(), ChangeByAbandoning))
	require.True(t, database.commitWithRequiredUploadAndObserve(continueRounds))
	page, err := database.OpenChangeLog(database.name).ReadChanges(t.Context(), aboveAllChanges)
	require.NoError(t, err)
	require.NotEqual(t, formerID, page.State.StoreID)
}

func TestErrorForALostTargetOfACopyAdvisesTheCancellation(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	f.stopUploader()
	next := t.TempDir()
	require.NoError(t, f.setStore(next, ChangeByCopy))
	require.NoError(t, os.RemoveAll(filepath.Join(next, "clusters")))
	_, err := f.coordinator.loadStoreIDs(t.Context())
	require.ErrorContains(t, err, "cancel the copy")
	require.NoError(t, f.setStore(f.directory, ChangeByCopy))
	_, err = f.coordinator.loadStoreIDs(t.Context())
	require.NoError(t, err)
}
