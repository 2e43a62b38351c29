package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// loseWrites runs write, uploads its changes, and then loses them in a forced recovery.
func (f *fixture) loseWrites(write func()) {
	f.waitUntilUploaded()
	recoverRanges := f.SaveReplicas()
	write()
	f.waitUntilUploaded()
	f.stopUploader()
	recoverRanges()
	f.restartNode()
}

func (f *fixture) deleteAbsentName(name string) {
	require.ErrorIs(f.t, f.newService().DeleteDatabase(f.t.Context(), name), kv.ErrDatabaseNotFound)
}

func (f *fixture) createAndDelete(name string) {
	f.createDatabase(name)
	require.NoError(f.t, f.newService().DeleteDatabase(f.t.Context(), name))
}

func TestRepeatedDeletionCoversADatabaseThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	doNothing := func(*fixture, string) {}
	for name, testCase := range map[string]struct{ keptDeletion, lostDeletion func(*fixture, string) }{
		"deletion of the name":      {(*fixture).deleteAbsentName, doNothing},
		"deletion of a database":    {(*fixture).createAndDelete, doNothing},
		"lost deletion of the name": {doNothing, (*fixture).deleteAbsentName},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fastInterval)
			testCase.keptDeletion(f, "app")
			f.loseWrites(func() {
				testCase.lostDeletion(f, "app")
				f.createDatabase("app")
			})
			f.deleteAbsentName("app")
			report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
			require.NoError(t, err)
			require.Zero(t, report.RestoredCount)
			require.Contains(t, report.Failures["app"], "--ignore-deletions-in first")
			_, report = f.recoverFleet(ClusterRestore{IgnoredClusterIDs: []string{"first"}})
			require.Equal(t, 1, report.RestoredCount)

			later := f.createDatabase("app")
			later.commitRows(makeRows(8, 0, 1, "after the deletion"))
			f.waitUntilUploaded()
			recovered, _ := f.recoverFleet(ClusterRestore{})
			require.Equal(t, later.expected, exportRows(t, recovered, "app"))
		})
	}
}

func TestDeletionOfAnImportedDatabaseCoversALostOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.loseWrites(func() { f.createDatabase("app") })
	// Without an upload of the imported database, only the tombstones supersede the lost one.
	f.stopUploader()
	create := &message.Create{Header: kv.Header{CreationVersion: 1}}
	_, err := f.ImportDatabase(t.Context(), "app", create, func(func([]kv.Pair, error) bool) {})
	require.NoError(t, err)
	require.NoError(t, f.DeleteDatabase(t.Context(), "app"))
	f.restartNode()
	f.waitUntilUploaded()
	report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
	require.NoError(t, err)
	require.Zero(t, report.RestoredCount)
	require.Contains(t, report.Failures["app"], "--ignore-deletions-in first")
}

func TestDeletionWithALateClockCoversALostDatabase(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	var lost pastState
	f.loseWrites(func() { lost = f.createDatabase("lost").commitRows(makeRows(8, 0, 1, "lost")) })
	recovery := RangeRecovery{Version: lost.version + kv.Version(time.Hour.Microseconds()), Time: f.GetWallTime().UnixMicro()}
	writeLateTombstone := func(id kv.Version) {
		require.NoError(t, f.config.writeTombstone(t.Context(), databaseKey{name: "lost", id: id}, f.GetWallTime().Add(-time.Hour).UnixMicro()))
	}
	importedID := recovery.Version + 2
	writeLateTombstone(importedID)
	writeLateTombstone(recovery.Version - 1)
	require.NoError(t, f.config.Store.RecordRangeRecovery(t.Context(), recovery))
	f.source.Cache.Merge(clusterconfig.MakeInitialSettings(clusterconfig.LatestVersion).Merge(clusterconfig.RecoveryState{Version: recovery.Version}.MakeSettings()))
	for _, testCase := range []struct {
		deletedID     kv.Version
		expectedCount int
	}{{importedID, 1}, {recovery.Version - 1, 1}, {recovery.Version + 1, 0}} {
		writeLateTombstone(testCase.deletedID)
		report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}, Name: "lost"}.Run(t.Context())
		require.NoError(t, err)
		require.Equal(t, testCase.expectedCount, report.RestoredCount)
		require.Len(t, report.Failures, 1-testCase.expectedCount)
	}
}

func TestDeletionWithALateClockFollowsAnUnrecordedRecovery(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		version              clusterconfig.Version
		expectedFailureCount int
	}{"finalized": {clusterconfig.TombstoneRecoveryVersion, 1}, "not finalized": {clusterconfig.TombstoneRecoveryVersion - 1, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, live := newSettingFixture(t)
			var lost pastState
			f.loseWrites(func() { lost = f.createDatabase("lost").commitRows(makeRows(8, 0, 1, "lost")) })
			f.waitUntilUploaded()
			recovery := clusterconfig.RecoveryState{Version: lost.version + kv.Version(time.Hour.Microseconds())}
			f.source.Cache.Merge(clusterconfig.MakeInitialSettings(testCase.version).Merge(recovery.MakeSettings()))
			// For the live database, the tombstone is that of an imported predecessor.
			for _, deletedName := range []string{"lost", live.name} {
				key := databaseKey{name: deletedName, id: recovery.Version + 1}
				require.NoError(t, f.config.writeTombstone(t.Context(), key, f.GetWallTime().Add(-time.Hour).UnixMicro()))
			}
			report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
			require.NoError(t, err)
			require.Equal(t, 2-testCase.expectedFailureCount, report.RestoredCount)
			require.Len(t, report.Failures, testCase.expectedFailureCount)
			require.NotContains(t, report.Failures, live.name)
		})
	}
}

func TestDeletionWithALateClockFollowsAnAbandonedStore(t *testing.T) {
	t.Parallel()
	f, database := newSettingFixture(t)
	database.commitRows(makeRows(8, 0, 1, "row"))
	f.waitUntilUploaded()
	f.stopUploader()
	require.NoError(t, f.setStore(t.TempDir(), ChangeByAbandoning))
	f.runSteps(1)
	f.restartNode()
	database.flushChanges()
	f.waitUntilUploaded()
	f.timeOffset.Add(-int64(time.Hour))
	require.NoError(t, f.deleteDatabase(database.name))
	report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Failures)
	require.Zero(t, report.RestoredCount)
}

func TestDeletionWithoutAStoreOwesATombstoneAfterARecovery(t *testing.T) {
	t.Parallel()
	cluster := storagetest.NewCluster(t)
	for expectedCount := range 2 {
		require.ErrorIs(t, cluster.DeleteDatabase(t.Context(), "app"), kv.ErrDatabaseNotFound)
		count := 0
		require.NoError(t, cluster.Server.ListMissingTombstones(keys.ClusterSpan, []uint64{1}, func(string, kv.Version) { count++ }))
		require.Equal(t, expectedCount, count)
		cluster.SaveReplicas()()
	}
}

func TestRepeatedDeletionSparesTheDatabaseOfAnotherCluster(t *testing.T) {
	t.Parallel()
	source := newFixture(t, fastInterval)
	source.createDatabase("app")
	source.waitUntilUploaded()
	target := newFixtureInStore(t, fastInterval, source.directory, "second")
	target.createAndDelete("app")
	target.loseWrites(func() {})
	target.deleteAbsentName("app")
	report, err := ClusterRestore{Source: source.config.Store, Target: target.config, TargetClusterID: "second"}.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, report.RestoredCount)
}

func TestLateTombstoneOfANameSparesItsNextDatabase(t *testing.T) {
	t.Parallel()
	for name, isFlushed := range map[string]bool{"by the uploader": false, "by a request": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fastInterval)
			f.createDatabase("other")
			f.waitUntilUploaded()
			f.stopUploader()
			require.ErrorIs(t, f.DeleteDatabase(t.Context(), "app"), kv.ErrDatabaseNotFound)
			database := f.createDatabase("app")
			database.commitRows(makeRows(8, 0, 1, "after the deletion"))
			f.timeOffset.Add(int64(time.Minute))
			if isFlushed {
				require.NoError(t, f.reader.FlushDeletions(t.Context(), "app"))
			}
			f.restartNode()
			f.waitUntilUploaded()
			recovered, _ := f.recoverFleet(ClusterRestore{})
			require.Equal(t, database.expected, exportRows(t, recovered, "app"))
		})
	}
}

func TestUndatedTombstoneSparesTheNextDatabaseOfItsName(t *testing.T) {
	t.Parallel()
	const importedID kv.Version = 1 << 50
	ctx, f := t.Context(), newFixture(t, fastInterval)
	_, err := f.CreateDatabaseFrom(ctx, "app", kv.Header{CreationVersion: importedID, Budget: storagetest.UnlimitedBudget}, func(func([]kv.Pair, error) bool) {})
	require.NoError(t, err)
	f.waitUntilUploaded()
	f.stopUploader()
	require.NoError(t, f.DeleteDatabase(ctx, "app"))
	// Storage format 2 stores no time with a deletion.
	require.NoError(t, mvcc.IterateSpace(f.Engine, keys.DeletionSpace, keys.DatabasesSpan, func(clusterKey, _ []byte) (bool, error) {
		return true, f.Engine.Set(keys.DeletionSpace.AppendKey(nil, clusterKey), codec.AppendUint(nil, importedID), pebble.NoSync)
	}))
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "after the deletion"))
	f.timeOffset.Add(int64(time.Minute))
	f.restartNode()
	f.waitUntilUploaded()
	recovered, _ := f.recoverFleet(ClusterRestore{})
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}

func TestTombstoneKeepsItsTimeInEveryLaterStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	listTimes := func() map[string]int64 {
		times, _, err := f.config.Store.listDeletionTimes(t.Context(), "")
		require.NoError(t, err)
		return times
	}
	f.createAndDelete("app")
	f.waitUntilUploaded()
	expected := listTimes()
	require.Len(t, expected, 1)
	for range 2 {
		f.stopUploader()
		require.NoError(t, os.RemoveAll(f.directory))
		f.restartNode()
		f.waitUntil("the tombstone is uploaded", func(statistics Statistics) bool {
			return len(listTimes()) > 0 && statistics.PendingDatabaseCount == 0
		})
		require.Equal(t, expected, listTimes())
	}
}

func TestRestoreReturnsALostDatabaseWhoseNameWasReused(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isDeleted, lacksTombstone, isRestored bool }{
		"lost":                      {isRestored: true},
		"deleted":                   {isDeleted: true},
		"deleted without tombstone": {isDeleted: true, lacksTombstone: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f := t.Context(), newFixture(t, fastInterval)
			startTime := f.GetWallTime()
			var lost pastState
			f.loseWrites(func() {
				lost = f.createDatabase("app").commitRows(makeRows(8, 0, 1, "lost"))
				f.waitUntilUploaded()
				if testCase.isDeleted {
					require.NoError(t, f.newService().DeleteDatabase(ctx, "app"))
				}
			})
			if testCase.lacksTombstone {
				for key := range f.listObjects("/app.") {
					require.NoError(t, f.config.Store.deleteKey(ctx, key))
				}
			}
			recovery := RangeRecovery{Version: lost.version + 1, Time: f.GetWallTime().UnixMicro()}
			require.NoError(t, f.config.Store.RecordRangeRecovery(ctx, recovery))
			for other := f.createDatabase("other"); other.commitRows(makeRows(8, 0, 1, "row")).version < recovery.Version; {
				time.Sleep(time.Millisecond)
			}
			f.createDatabase("app")
			f.waitUntilUploaded()

			target, report := f.recoverFleet(ClusterRestore{Time: lost.time})
			if testCase.isRestored {
				require.Equal(t, lost.expected, exportRows(t, target, "app"))
			} else {
				require.Zero(t, report.RestoredCount)
			}
			for at, expectedCount := range map[time.Time]int{startTime: 0, time.UnixMicro(recovery.Time): 0, f.GetWallTime(): 1, {}: 1} {
				_, report = f.recoverFleet(ClusterRestore{Name: "app", Time: at})
				require.Equal(t, expectedCount, report.RestoredCount)
			}
		})
	}
}

func TestFirstStoreGetsTheTombstonesOfEarlierDeletions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.stopUploader()
	database := f.createDatabase("app")
	require.NoError(t, f.DeleteDatabase(t.Context(), "app"))
	countMissingTombstones := func() (count int) {
		require.NoError(t, f.ListMissingTombstones(keys.ClusterSpan, *cmp.Or(f.uploader.Load().storeIDs.Load(), new([]uint64)), func(string, kv.Version) { count++ }))
		return count
	}
	require.Zero(t, countMissingTombstones(), "an ordinary pending deletion leaves restorable_through known")
	// A cluster without a store records no obligation to upload a tombstone.
	stored := keys.DeletionSpace.MakeSpan(keys.DatabasesSpan)
	require.NoError(t, f.Engine.DeleteRange(stored.Start, stored.End, pebble.NoSync))
	require.Equal(t, 1, countMissingTombstones())

	f.restartNode()
	f.waitUntil("no tombstone is missing", func(Statistics) bool {
		return f.uploader.Load().storeIDs.Load() != nil && countMissingTombstones() == 0
	})
	status, err := f.config.Store.LoadDeletionStatus(t.Context(), "app", database.id, nil)
	require.NoError(t, err)
	require.Equal(t, DeletedByCluster, status)
}

func TestFastClockAtTheDeletionOfANameSparesItsNextDatabase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "after the deletion"))
	f.waitUntilUploaded()
	require.NoError(t, f.config.Store.writeTombstone(t.Context(), databaseKey{name: "app"}, f.GetWallTime().Add(time.Hour).UnixMicro()))
	require.NoError(t, f.config.Store.RecordRangeRecovery(t.Context(), RangeRecovery{Version: database.id - 1}))
	recovered, _ := f.recoverFleet(ClusterRestore{})
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}

func TestDeletionOfANameCoversADatabaseThatMayBeLost(t *testing.T) {
	t.Parallel()
	deletion := tombstone{writeTime: time.Now()}
	for cause, database := range map[string]*storedDatabase{
		"recovery":     {lastVersion: 1, chainBuilder: chainBuilder{recoveries: []RangeRecovery{{Version: 2}}}},
		"rollback":     {hasClusterRollback: true},
		"store change": {finder: rollbackFinder{storeChange: storeChange{hasFormerExtent: true}}},
	} {
		require.True(t, deletion.followsLostDatabase(database), cause)
	}
}

func TestDeletionFollowsARecoveryThatTheCachedSettingsLack(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	f.source.Cache.Merge(clusterconfig.MakeInitialSettings(clusterconfig.LatestVersion))
	f.waitUntilUploaded()
	f.stopUploader()
	recovery, fetchError := clusterconfig.RecoveryState{Version: 1 << 40}, errors.New("the system range is unavailable")
	queryConfig := f.config
	queryConfig.Store = NewClusterStore(f.config, "first", SettingSource{
		Cache: f.source.Cache,
		Update: func(context.Context, func(*Setting) error) (clusterconfig.Settings, error) {
			if fetchError != nil {
				return nil, fetchError
			}
			return recovery.MakeSettings(), nil
		},
	}).MakeDeferredStore(nil)
	queryConfig.Store.cluster.storesByURL.Store(f.coordinator.GetSetting().URL, f.openDirectory(f.directory))
	writeTombstone := func(name string) error {
		return NewReader(queryConfig).writeTombstones(t.Context(), name, map[kv.Version]int64{recovery.Version + 1: 1})
	}
	require.NoError(t, writeTombstone("before"), "a deletion needs no system range")

	require.NoError(t, f.config.Store.RecordRangeRecovery(t.Context(), RangeRecovery{Version: recovery.Version}))
	require.ErrorIs(t, writeTombstone("after"), kv.ErrHistoryUnavailable)
	fetchError = nil
	require.NoError(t, writeTombstone("after"))
	recordedVersion := recovery.Version
	recovery.Version *= 2
	require.NoError(t, writeTombstone("unrecorded"))
	recoveryVersions := map[string]kv.Version{}
	require.NoError(t, f.config.Store.visitTombstones(t.Context(), "", func(found tombstone) { recoveryVersions[found.database.name] = found.recoveryVersion }))
	require.Equal(t, map[string]kv.Version{"before": 0, "after": recordedVersion, "unrecorded": recovery.Version}, recoveryVersions)
}
