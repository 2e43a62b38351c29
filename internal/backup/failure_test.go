package backup

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

// crashAtStep lets the backup's requests pass until step, counting their starts and their ends, and then calls onCrash and
// holds all of them until their contexts end.
func (f *fixture) crashAtStep(step int64, onCrash func()) (hasCrashed func() bool) {
	var stepCount atomic.Int64
	f.interceptRequest.Store(new(func(ctx context.Context, _ message.Type) error {
		if stepCount.Add(1) <= step {
			return nil
		}
		onCrash()
		<-ctx.Done()
		return ctx.Err()
	}))
	return func() bool { return stepCount.Load() > step }
}

func TestCrashAtEveryStepOfAnUpload(t *testing.T) {
	t.Parallel()
	for step, isFinished := int64(0), false; !isFinished && !t.Failed(); step++ {
		t.Run(fmt.Sprint("step=", step), func(t *testing.T) {
			f := newFixture(t, fastInterval)
			f.stopUploader()
			database, _ := f.createDatabase("app"), f.createDatabase("deleted")
			require.NoError(t, f.DeleteDatabase(t.Context(), "deleted"))
			f.SplitDatabase("app", []byte(makeKey(8, 1)))
			states := []pastState{database.commitRows(makeRows(8, 0, 1, "one phase")), database.commitRows(makeRows(8, 0, 2, makeRandomValue(5000)))}

			hasCrashed := f.crashAtStep(step, func() {})
			f.restartNode()
			f.waitUntil("the upload crashes or ends", func(statistics Statistics) bool {
				return hasCrashed() || statistics.ObjectCount > 0 && statistics.PendingDatabaseCount == 0
			})
			f.stopUploader()
			isFinished = !hasCrashed()
			if recovered, report := f.recoverFleet(ClusterRestore{}); report.RestoredCount > 0 {
				require.Equal(t, 1, report.RestoredCount)
				require.Equal(t, database.expected, exportRows(t, recovered, "app"))
			}

			states = append(states, database.commitRows(makeRows(8, 1, 2, "after the crash")))
			f.interceptRequest.Store(nil)
			f.restartNode()
			f.waitUntilUploaded()
			database.requireStates(states...)
			recovered, _ := f.recoverFleet(ClusterRestore{})
			require.Equal(t, database.expected, exportRows(t, recovered, "app"))
			require.Len(t, f.listObjects(tombstonePrefix), 1)
		})
	}
}

func TestUnreachableStoreStopsNoCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	states := []pastState{database.commitRows(makeRows(8, 0, 5, "before"))}
	f.waitUntilUploaded()

	service := f.newService()
	snapshot, err := service.CreateSnapshot(t.Context(), "app", "uploaded")
	require.NoError(t, err)
	reconnect := f.disconnectStore()
	_, err = service.CreateSnapshot(t.Context(), "app", "refused")
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	states = append(states, database.commitRows(makeRows(8, 3, 5, "during")))
	_, err = service.CreateSnapshot(t.Context(), "app", "refused")
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	f.timeOffset.Add(int64(time.Minute))
	f.waitUntil("the uploader reports the lag", func(statistics Statistics) bool { return statistics.FailureCount > 0 && statistics.Lag >= time.Minute })
	_, err = service.CreateSnapshot(t.Context(), "app", "refused")
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	_, snapshots, err := service.ListSnapshots(t.Context(), "app")
	require.NoError(t, err)
	require.Len(t, snapshots, 1)
	require.Equal(t, snapshot.Version, snapshots[0].Version)

	reconnect()
	f.waitUntilUploaded()
	database.requireStates(states...)
}

func TestExpiredChangesLeaveAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	before := database.commitRows(makeRows(8, 0, 5, "before"))
	f.waitUntilUploaded()

	reconnect := f.disconnectStore()
	lost := database.commitRows(makeRows(8, 3, 5, "lost"))
	lostID := kv.Snapshot{Version: database.createSnapshot().version}.FormatID()
	last := database.commitRows(makeRows(8, 1, 3, ""))
	f.Server.RaiseHistoryFloor(uint64(last.version)/uint64(mvcc.EpochDuration.Microseconds()) + 1)
	reconnect()
	f.waitUntil("the uploader counts the gap", func(statistics Statistics) bool { return statistics.GapCount == 1 })

	_, err := f.reader.ReadVersion(t.Context(), "app", database.id, lost.version)
	require.ErrorIs(t, err, kv.ErrHistoryGap)
	_, err = f.reader.ReadTime(t.Context(), "app", database.id, lost.time)
	require.ErrorIs(t, err, kv.ErrHistoryGap)
	_, err = f.reader.ReadVersion(t.Context(), "app", database.id, last.version)
	require.ErrorIs(t, err, kv.ErrHistoryGap)
	database.requireStates(before, database.captureState(aboveAllChanges))
	database.requireStates(database.commitRows(makeRows(8, 9, 1, "after")))
	recovered, report := database.recoverWithSnapshots("second")
	require.Equal(t, map[string][]string{"app": {lostID}}, report.LostSnapshots)
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}

func TestEmptiedStoreGetsEveryDatabaseAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	idle, busy := f.createDatabase("idle"), f.createDatabase("busy")
	idle.commitRows(makeRows(8, 0, 5, "idle"))
	busy.commitRows(makeRows(8, 0, 5, "old"))
	f.waitUntilUploaded()

	f.stopUploader()
	require.NoError(t, os.RemoveAll(f.directory))
	state := busy.commitRows(makeRows(8, 3, 5, "new"))
	f.restartNode()
	f.waitUntil("both databases are uploaded", func(statistics Statistics) bool {
		return statistics.ObjectCount > 0 && statistics.PendingDatabaseCount == 0
	})
	busy.requireStates(state)
	recovered, _ := f.recoverFleet(ClusterRestore{})
	require.Equal(t, idle.expected, exportRows(t, recovered, "idle"))
	require.Equal(t, busy.expected, exportRows(t, recovered, "busy"))
}

func TestDatabasesShareObjectsAndIdleOnesCauseNoRequest(t *testing.T) {
	t.Parallel()
	const databaseCount = 200
	f := newFixture(t, idleInterval)
	f.stopUploader()
	for index := range databaseCount {
		f.createDatabase(fmt.Sprint("app", index)).commitRows(makeRows(8, index, 1, "row"))
	}
	f.restartNode()
	f.waitUntilUploaded()
	objects := f.listObjects("recent/")
	require.Less(t, len(objects), databaseCount/2)

	hasSentRequest := f.crashAtStep(0, func() {})
	f.restartNode()
	queue := f.uploader.Load().queue
	f.waitUntil("the new leader has searched its range", func(Statistics) bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return !queue.isPaused
	})
	require.Zero(t, f.uploader.Load().GetStatistics().PendingDatabaseCount)
	require.False(t, hasSentRequest())
	require.Equal(t, objects, f.listObjects("recent/"))
}

func TestCorruptObjectIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	database := f.createDatabase("app")
	state := database.commitRows(makeRows(8, 0, 1, makeRandomValue(1000)))
	database.flushChanges()
	extents := database.listExtents()
	extent := extents[len(extents)-1]
	path := filepath.Join(f.directory, f.config.Store.makeObjectKey(extent.Object))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[extent.Offset+extent.Size/2]++
	require.NoError(t, os.WriteFile(path, content, 0o600))

	replayed, err := f.reader.ReadVersion(t.Context(), "app", database.id, state.version)
	require.NoError(t, err)
	_, err = f.CreateDatabaseFrom(t.Context(), "clone", kv.Header{Budget: storagetest.UnlimitedBudget}, replayed)
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"app"}, slices.Collect(maps.Keys(report.Failures)))
}

func TestRecoveryKeepsSettingsAndOmitsDeletedDatabases(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	source, reused, late := f.createDatabase("source"), f.createDatabase("reused"), f.createDatabase("late")
	for _, database := range []*testDatabase{source, reused, late} {
		database.commitRows(makeRows(keys.FirstUserIndexID, 0, 5, database.name))
	}
	state, err := f.reader.ReadTime(ctx, "source", source.id, f.GetWallTime())
	require.NoError(t, err)
	_, err = f.CreateDatabaseFrom(ctx, "clone", kv.Header{Budget: storagetest.UnlimitedBudget}, state)
	require.NoError(t, err)
	f.waitUntilUploaded()
	header, err := f.UpdateDatabase(ctx, "clone", kv.DatabaseUpdate{Verifier: []byte("changed"), RUPerSecond: new(int64(77))})
	require.NoError(t, err)
	require.NoError(t, f.DeleteDatabase(ctx, "source"))
	require.NoError(t, f.DeleteDatabase(ctx, "reused"))
	f.createDatabase("reused")
	f.waitUntilUploaded()
	require.Empty(t, source.listExtents())

	// The cluster is lost right after it has acknowledged a deletion.
	f.stopUploader()
	require.NoError(t, f.DeleteDatabase(ctx, "late"))
	require.NoError(t, f.reader.FlushDeletions(ctx, "late"))

	second := newFixtureInStore(t, fastInterval, f.directory, "second")
	recovery := ClusterRestore{Source: f.config.Store, Target: second.config, Name: "clone"}
	report, err := recovery.Run(ctx)
	require.NoError(t, err)
	require.Equal(t, 1, report.RestoredCount)
	recovery.Name = ""
	report, err = recovery.Run(ctx)
	require.NoError(t, err)
	require.Equal(t, []int{1, 1, 0}, []int{report.RestoredCount, report.ExistingCount, len(report.Failures)})
	require.Equal(t, source.expected, exportRows(t, second, "clone"))
	require.Empty(t, exportRows(t, second, "reused"))
	info, err := second.GetDatabase(ctx, "clone")
	require.NoError(t, err)
	require.Equal(t, []any{header.GetCreationVersion(), header.Verifier, header.Budget}, []any{info.Header.GetCreationVersion(), info.Header.Verifier, info.Header.Budget})

	// A deletion in the second cluster also covers the backup of the first.
	require.NoError(t, second.DeleteDatabase(ctx, "clone"))
	second.waitUntilUploaded()
	_, report = f.recoverFleet(ClusterRestore{Name: "clone"})
	require.Zero(t, report.RestoredCount)
}

func TestLagIncludesTheChangesOfAPreviousLeader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	f.createDatabase("uploaded").flushChanges()
	f.waitUntil("the first upload has ended", func(statistics Statistics) bool { return statistics.PendingDatabaseCount == 0 })
	newLeader := f.uploader.Swap(NewUploader(f.config, idleInterval))
	f.createDatabase("app")
	f.uploader.Store(newLeader)

	f.timeOffset.Add(int64(time.Hour))
	newLeader.ObserveLeadership(keys.ClusterSpan)
	require.GreaterOrEqual(t, newLeader.GetStatistics().Lag, time.Hour)
}

func TestDeletionIsAcknowledgedOnlyWithItsTombstone(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	f.createDatabase("app")
	f.waitUntilUploaded()
	service := f.newService()

	f.disconnectStore()
	f.stopUploader()
	for range 2 {
		require.ErrorIs(t, service.DeleteDatabase(ctx, "app"), kv.ErrHistoryUnavailable)
	}
	_, err := service.GetDatabase(ctx, "app")
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	_, _, _, err = f.OpenDatabase(ctx, "app", 0)
	require.ErrorIs(t, err, kv.ErrDatabaseNotFound)

	f.reconnectStore()
	require.ErrorIs(t, service.DeleteDatabase(ctx, "app"), kv.ErrDatabaseNotFound)
	_, report := f.recoverFleet(ClusterRestore{})
	require.Zero(t, report.RestoredCount)
}

func TestDeletionIsAcknowledgedOnlyWithSavedDiskVersions(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	var canSave atomic.Bool
	f.config.SaveReplicaVersions = func(context.Context, string) error {
		if !canSave.Load() {
			return context.DeadlineExceeded
		}
		return nil
	}
	f.reader = NewReader(f.config)
	f.restartNode()
	database, service := f.createDatabase("app"), f.newService()
	f.waitUntilUploaded()
	f.stopUploader()
	require.ErrorIs(t, service.DeleteDatabase(ctx, "app"), kv.ErrHistoryUnavailable)

	// The uploader must not end the deletion either, or a repeated request would confirm it.
	uploader := f.uploader.Load()
	require.ErrorIs(t, uploader.config.finishDeletion(ctx, databaseKey{name: "app", id: database.id}, (*uploader.storeIDs.Load())[0]), kv.ErrHistoryUnavailable)
	require.ErrorIs(t, service.DeleteDatabase(ctx, "app"), kv.ErrHistoryUnavailable)

	canSave.Store(true)
	require.ErrorIs(t, service.DeleteDatabase(ctx, "app"), kv.ErrDatabaseNotFound)
}

func TestChangesOfAccessAreAcknowledgedAfterTheirUpload(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, idleInterval)
	service := f.newService()
	header, _, err := service.CreateDatabase(ctx, "app", tenant.Settings{})
	require.NoError(t, err)
	require.NoError(t, f.reader.Flush(ctx, "app", header.GetCreationVersion()))
	updateSettings := func(settings tenant.Settings) func() error {
		return func() error {
			_, err := service.UpdateDatabase(ctx, "app", settings)
			return err
		}
	}
	createOperatorLogin := func() error {
		_, err := service.CreateOperatorLogin(ctx, "app")
		return err
	}
	listAccessFields := func(header kv.Header) []any {
		return []any{string(header.Verifier), string(header.ReadOnlyVerifier), string(header.OperatorVerifier), header.IsSuspended, header.IsDeleteProtected}
	}
	require.NoError(t, createOperatorLogin())
	changes := []func() error{
		updateSettings(tenant.Settings{Password: new("replaced")}),
		updateSettings(tenant.Settings{ReadOnlyPassword: new("read-only")}),
		updateSettings(tenant.Settings{IsSuspended: new(true)}),
		updateSettings(tenant.Settings{IsDeleteProtected: new(true)}),
		createOperatorLogin,
		func() error { return service.DeleteOperatorLogin(ctx, "app") },
	}
	for index, change := range changes {
		require.NoError(t, change())
		expected, err := f.GetDatabase(ctx, "app")
		require.NoError(t, err)
		target, _ := f.recoverFleet(ClusterRestore{})
		restored, err := target.GetDatabase(ctx, "app")
		require.NoError(t, err)
		require.Equal(t, listAccessFields(expected.Header), listAccessFields(restored.Header), "change %d", index)
	}

	f.disconnectStore()
	require.NoError(t, updateSettings(tenant.Settings{RUPerSecond: new(int64(77)), IsSuspended: new(false), IsDeleteProtected: new(false)})())
	require.NoError(t, createOperatorLogin(), "a first login revokes nothing")
	for index, change := range changes {
		require.ErrorIs(t, change(), kv.ErrHistoryUnavailable, "change %d", index)
	}
}

func TestSnapshotsAreAcknowledgedAfterTheirUpload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	database, service := f.createDatabase("app"), f.newService()
	requireUploaded := func(snapshot kv.Snapshot, err error) kv.Snapshot {
		require.NoError(t, err)
		page, err := f.reader.config.Client.OpenChangeLog("app").ReadChanges(t.Context(), aboveAllChanges)
		require.NoError(t, err)
		require.True(t, page.State.Covers(snapshot.Version))
		return snapshot
	}
	database.commitRows(makeRows(8, 0, 1, "row"))
	snapshot := requireUploaded(service.CreateSnapshot(t.Context(), "app", ""))
	database.commitRows(makeRows(8, 0, 1, "replaced"))
	requireUploaded(service.RestoreDatabase(t.Context(), "app", tenant.RestorePoint{SnapshotID: new(snapshot.FormatID())}))
}

func (f *fixture) newService() *tenant.Service {
	return tenant.NewService(f.Client, tenant.Options{History: f.reader})
}

func TestChangesReachTheStoreOnlyWithTheirBaseImage(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	database.waitUntilUploaded()
	database.stopUploader()
	_, err := database.RestoreDatabase(ctx, "app", kv.Snapshot{Incarnation: database.id}, nil)
	require.NoError(t, err)
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(maxSharedExtentSize+1)))

	// The cluster is lost before the export's shared object.
	uploader := database.uploader.Load()
	require.NoError(t, uploader.config.newExport("app", *uploader.storeIDs.Load(), true).exportChanges(ctx))
	recovered, _ := database.recoverFleet(ClusterRestore{})
	require.Empty(t, exportRows(t, recovered, "app"), "the manifest has neither extent")
	// A scan finds both.
	database.hideObjects("/manifest")
	recovered, _ = database.tryRestore(ClusterRestore{})
	require.True(t, maps.Equal(database.expected, exportRows(t, recovered, "app")))
}
