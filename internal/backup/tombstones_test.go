package backup

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestDeletionDuringARecoveryIsFinal(t *testing.T) {
	t.Parallel()
	for name, expectedError := range map[string]error{"restored earlier": nil, "not restored yet": kv.ErrDatabaseNotFound} {
		t.Run(name, func(t *testing.T) {
			ctx, f, target := t.Context(), newFixture(t, fastInterval), storagetest.NewCluster(t)
			f.createDatabase("app")
			f.waitUntilUploaded()
			recovery := ClusterRestore{Source: f.config.Store, Target: Config{Client: target.Client}, TargetClusterID: "second"}
			if expectedError == nil {
				_, err := recovery.Run(ctx)
				require.NoError(t, err)
			}
			deleteDatabase := sync.OnceFunc(func() { assert.ErrorIs(t, target.DeleteDatabase(ctx, "app"), expectedError) })
			recovery.Target.Client = target.NewClient(kvclient.Config{Sender: pausingSender{target, message.TypeCreate, deleteDatabase}})
			report, err := recovery.Run(ctx)
			require.NoError(t, err)
			require.Equal(t, map[string]string{"app": "second"}, report.DeletedElsewhere)

			// The operator can withdraw only the deletion of a name.
			recovery.IgnoredClusterIDs = []string{"second"}
			report, err = recovery.Run(ctx)
			require.NoError(t, err)
			require.Equal(t, expectedError != nil, report.RestoredCount == 1)
		})
	}
}

func TestTombstoneCoversOnlyItsOwnCopy(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// The lost cluster was restored into the clusters discarded and serving. That into later is from discarded.
		deleter, source, ignored string
		// sourceAge is the time from the source's last change to the tombstone.
		sourceAge time.Duration
		expected  string
	}{
		"own deletion":                  {deleter: "serving", source: "serving", ignored: "serving", sourceAge: -time.Hour, expected: "omitted"},
		"deletion after a restore":      {deleter: "serving", source: "lost", sourceAge: time.Minute, expected: "listed"},
		"deletion after two restores":   {deleter: "later", source: "lost", sourceAge: time.Minute, expected: "listed"},
		"drill beside the source":       {deleter: "discarded", source: "lost", sourceAge: -time.Minute, expected: "failed"},
		"ignored drill":                 {deleter: "discarded", source: "lost", ignored: "discarded", sourceAge: -time.Minute, expected: "restored"},
		"discarded attempt":             {deleter: "discarded", source: "serving", sourceAge: -time.Minute, expected: "restored"},
		"old cluster starts again":      {deleter: "lost", source: "serving", sourceAge: -time.Minute, expected: "restored"},
		"source is the discarded one":   {deleter: "serving", source: "discarded", sourceAge: time.Minute, expected: "failed"},
		"format 2":                      {source: "lost", sourceAge: -time.Minute, expected: "omitted"},
		"format 2, and changes go on":   {source: "serving", sourceAge: -2 * time.Hour, expected: "failed"},
		"format 2, which is overridden": {source: "serving", ignored: unknownClusterID, sourceAge: -2 * time.Hour, expected: "restored"},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, directory := t.Context(), t.TempDir()
			databases := map[string]*testDatabase{"lost": newFixtureInStore(t, fastInterval, directory, "lost").createDatabase("app")}
			for _, restore := range [][2]string{{"lost", "discarded"}, {"lost", "serving"}, {"discarded", "later"}} {
				databases[restore[1]], _ = databases[restore[0]].recoverWithSnapshots(restore[1])
			}
			source := databases[testCase.source]
			source.waitUntilUploaded()
			key := strings.TrimSuffix(source.config.Store.SelectCluster(testCase.deleter).makeTombstoneKey(databaseKey{name: "app", id: source.id}), ".")
			require.NoError(t, source.config.Store.writeMarker(ctx, key))
			require.NoError(t, os.Chtimes(filepath.Join(directory, key), time.Time{}, time.Now().Add(testCase.sourceAge)))

			target := Config{Client: storagetest.NewCluster(t).Client}
			report, err := ClusterRestore{Source: source.config.Store, Target: target, TargetClusterID: "new", IgnoredClusterIDs: []string{testCase.ignored}}.Run(ctx)
			require.NoError(t, err)
			expectedCounts := map[string][]int{"omitted": {0, 0, 0}, "restored": {1, 0, 0}, "listed": {0, 1, 0}, "failed": {0, 0, 1}}[testCase.expected]
			require.Equal(t, expectedCounts, []int{report.RestoredCount, len(report.DeletedElsewhere), len(report.Failures)})
		})
	}
}

func TestOnlyItsOwnChangesReturnACopyOfADeletedDatabase(t *testing.T) {
	t.Parallel()
	ctx, original := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	copied, _ := original.recoverWithSnapshots("drill")
	copied.waitUntilUploaded()
	require.NoError(t, original.newService().DeleteDatabase(ctx, "app"))
	copied.timeOffset.Add(int64(time.Minute))

	// Neither a neighbor's change nor another image of the same state counts.
	storeIDs, err := copied.config.Store.listStoreIDs(ctx)
	require.NoError(t, err)
	require.NoError(t, copied.config.Store.deleteStoreIDs(ctx, storeIDs))
	copied.createDatabase("neighbor").flushChanges()
	copied.flushChanges()
	report, err := ClusterRestore{Source: copied.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}, Name: "app"}.Run(ctx)
	require.NoError(t, err)
	require.Zero(t, report.RestoredCount)
	require.Contains(t, report.Failures["app"], "--ignore-deletions-in first")

	copied.commitRows(makeRows(8, 0, 1, "after the deletion"))
	copied.flushChanges()
	recovered, _ := copied.recoverFleet(ClusterRestore{})
	require.Equal(t, copied.expected, exportRows(t, recovered, "app"))
}

func TestDeletionOfAMissingNameOutlastsItsCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.createDatabase("app")
	f.createDatabase("other")
	f.waitUntilUploaded()
	second := newFixtureInStore(t, fastInterval, f.directory, "second")
	require.ErrorIs(t, second.newService().DeleteDatabase(t.Context(), "app"), kv.ErrDatabaseNotFound)
	_, err := ClusterRestore{Source: f.config.Store, Target: second.config, TargetClusterID: "second"}.Run(t.Context())
	require.NoError(t, err)

	_, report := f.recoverFleet(ClusterRestore{})
	require.Equal(t, []any{1, map[string]string{"app": "second"}}, []any{report.RestoredCount, report.DeletedElsewhere})
}

func TestDeletedNameCoversADatabaseThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		id                    kv.Version
		delay                 time.Duration
		expectedRestoredCount int
	}{
		"later database":              {id: 1 << 40, delay: time.Minute},
		"later deletion of the name":  {id: 0, delay: time.Minute},
		"deletion before a creation":  {id: 0, delay: 0, expectedRestoredCount: 1},
		"earlier imported database":   {id: 1 << 40, delay: -time.Minute, expectedRestoredCount: 1},
		"earlier one, late tombstone": {id: 1, delay: time.Minute, expectedRestoredCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, f := t.Context(), newFixture(t, fastInterval)
			writeTime := time.Now().Add(testCase.delay)
			f.startNextEpoch(1)
			f.createDatabase("app")
			f.waitUntilUploaded()
			require.NoError(t, f.config.Store.RecordRangeRecovery(ctx, RangeRecovery{Version: 1 << 39, Time: time.Now().UnixMicro()}))
			deleted := databaseKey{name: "app", id: testCase.id}
			require.NoError(t, f.config.Store.writeTombstone(ctx, deleted, writeTime.UnixMicro()))
			// Neither a repetition nor a copy of the store changes the time.
			require.NoError(t, f.config.Store.writeTombstone(ctx, deleted, writeTime.Add(time.Hour).UnixMicro()))
			require.NoError(t, os.Chtimes(filepath.Join(f.directory, f.config.Store.makeTombstoneKey(deleted)), time.Time{}, writeTime.Add(time.Hour)))
			report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(ctx)
			require.NoError(t, err)
			require.Equal(t, []int{testCase.expectedRestoredCount, 1 - testCase.expectedRestoredCount}, []int{report.RestoredCount, len(report.Failures)})
		})
	}
}

func TestReplicaOutlastsOnlyATombstoneWithoutACluster(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		suffix      string
		uploadDelay time.Duration
		expected    DeletionStatus
	}{
		"own tombstone":             {suffix: ".first", uploadDelay: 2 * time.Hour, expected: DeletedByCluster},
		"another cluster":           {suffix: ".drill", expected: NotDeleted},
		"another ID":                {suffix: "0", expected: NotDeleted},
		"format 2":                  {uploadDelay: time.Minute, expected: DeletedByUnknownCluster},
		"format 2, later uploads":   {uploadDelay: 2 * time.Hour, expected: NotDeleted},
		"format 2, renamed to keep": {suffix: "." + unknownClusterID, expected: NotDeleted},
	} {
		t.Run(name, func(t *testing.T) {
			store, err := OpenStore(t.Context(), t.TempDir())
			require.NoError(t, err)
			require.NoError(t, store.writeMarker(t.Context(), tombstonePrefix+"app.7"+testCase.suffix))
			status, err := store.SelectCluster("first").LoadDeletionStatus(t.Context(), "app", 7, func() (int64, error) {
				return time.Now().Add(testCase.uploadDelay).UnixMicro(), nil
			})
			require.NoError(t, err)
			require.Equal(t, testCase.expected, status)
		})
	}
}

func TestRollbackDiscardsOnlyAnEarlierDeletionThatAReplicaHasOutlived(t *testing.T) {
	t.Parallel()
	const rollbackTime = 20
	for name, testCase := range map[string]struct {
		deletionTimes []int64
		uploadTime    int64
		expected      DeletionStatus
	}{
		"discarded":                   {deletionTimes: []int64{10}, uploadTime: 30, expected: NotDeleted},
		"replica before the rollback": {deletionTimes: []int64{10}, uploadTime: 5, expected: DeletedByCluster},
		"after the rollback":          {deletionTimes: []int64{40}, uploadTime: 30, expected: DeletedByCluster},
		"discarded and repeated":      {deletionTimes: []int64{10, 40}, uploadTime: 30, expected: DeletedByCluster},
	} {
		t.Run(name, func(t *testing.T) {
			root, err := OpenStore(t.Context(), t.TempDir())
			require.NoError(t, err)
			store := root.SelectCluster("first")
			require.NoError(t, store.writeMarker(t.Context(), fmt.Sprint(store.makeRollbackPrefix(), rollbackTime)))
			for _, deletionTime := range testCase.deletionTimes {
				require.NoError(t, store.writeTombstone(t.Context(), databaseKey{name: "app", id: 7}, deletionTime))
			}
			status, err := store.LoadDeletionStatus(t.Context(), "app", 7, func() (int64, error) { return testCase.uploadTime, nil })
			require.NoError(t, err)
			require.Equal(t, testCase.expected, status)
		})
	}
}

func TestChangeAfterADeletionElsewhereCountsAfterItsRetention(t *testing.T) {
	t.Parallel()
	for name, rowSize := range map[string]int{"image with the changes": maxSmallDatabaseSize * 9 / 10, "later image": 2 * maxSmallDatabaseSize} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := newFixture(t, fastInterval).createDatabase("app")
			copied, _ := original.recoverWithSnapshots("second")
			copied.waitUntilUploaded()
			require.NoError(t, original.newService().DeleteDatabase(t.Context(), "app"))
			copied.timeOffset.Add(int64(time.Minute))
			hasLaterImage := func(Statistics) bool {
				return slices.ContainsFunc(copied.listExtents()[1:], func(extent message.Extent) bool { return extent.IsBase })
			}
			for size := 0; size <= minReplayCost+rowSize/2; size += rowSize {
				copied.commitRows(makeRows(8, 0, 1, makeRandomValue(rowSize)))
				copied.waitUntilUploaded()
			}
			copied.waitUntil("the database has another image", hasLaterImage)
			copied.waitUntil("the image job has ended", func(Statistics) bool {
				queue := copied.uploader.Load().queue
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				return len(queue.jobs) == 0
			})
			copied.collectAfterWindow()
			require.True(t, copied.listExtents()[0].From == copied.listExtents()[0].To, "retention has removed the changes")
			recovered, _ := copied.recoverFleet(ClusterRestore{})
			require.True(t, maps.Equal(copied.expected, exportRows(t, recovered, "app")))
		})
	}
}
