package backup

import (
	"bytes"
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

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// passWindow makes every existing object, and every review, due.
func (f *fixture) passWindow() {
	f.waitUntilUploaded()
	f.timeOffset.Add(int64(DefaultWindow + 2*collectionInterval))
}

func (f *fixture) collectAfterWindow() {
	f.passWindow()
	require.NoError(f.t, NewCollector(f.config).CollectGarbage(f.t.Context(), f))
}

func (f *fixture) measureStore() (size int64) {
	for objectSize := range maps.Values(f.listObjects("")) {
		size += objectSize
	}
	return size
}

func (d *testDatabase) createSnapshot() pastState {
	snapshot, err := d.CreateSnapshot(d.t.Context(), d.name, kv.Snapshot{})
	require.NoError(d.t, err)
	return d.captureState(snapshot.Version)
}

func TestRetentionKeepsTheWindowAndTheSnapshots(t *testing.T) {
	t.Parallel()
	checkRetention(t, newFixture(t, fastInterval))
}

func checkRetention(t *testing.T, f *fixture) {
	const rowCount, databaseSize = 4, 4 * 32 << 10
	database, idle, deleted := f.createDatabase("app"), f.createDatabase("idle"), f.createDatabase("deleted")
	idle.commitRows(makeRows(8, 0, 5, "idle"))
	deleted.commitRows(makeRows(8, 0, 1, makeRandomValue(8*databaseSize)))
	expired := database.commitRows(makeRows(9, 0, 1, makeRandomValue(4*databaseSize)))
	snapshot := database.createSnapshot()
	database.flushChanges()
	database.commitRows(makeRows(9, 0, 1, ""))
	database.flushChanges()
	pruned := database.writeUntilNewImage(rowCount)[1]
	database.writeUntilNewImage(rowCount)

	f.collectAfterWindow()
	require.Empty(t, f.listObjects("recent/"))
	require.True(t, maps.Equal(snapshot.expected, database.readVersion(snapshot.version)))
	_, err := f.reader.ReadTime(t.Context(), "app", database.id, expired.time)
	require.ErrorIs(t, err, kv.ErrBeforeHistory)
	_, err = f.reader.ReadVersion(t.Context(), "app", database.id, pruned.version)
	require.ErrorIs(t, err, kv.ErrBeforeHistory)
	windowStart := f.GetWallTime().Add(time.Hour - DefaultWindow)
	require.True(t, maps.Equal(database.expected, database.readTime(windowStart)))
	require.Equal(t, idle.expected, idle.readTime(windowStart))

	// Archives that are still needed are not uploaded again.
	archives := f.listObjects("archives/")
	f.collectAfterWindow()
	require.Equal(t, archives, f.listObjects("archives/"))
	require.Empty(t, f.listObjects("reviews/"))

	sizeWithSnapshot := f.measureStore()
	require.NoError(t, f.DeleteSnapshot(t.Context(), "app", snapshot.version))
	require.NoError(t, f.DeleteDatabase(t.Context(), "deleted"))
	f.collectAfterWindow()
	f.collectAfterWindow()
	var neededSize int64
	for _, extent := range database.listExtents() {
		neededSize += extent.Size
	}
	require.Less(t, neededSize, sizeWithSnapshot-12*databaseSize)
	require.Less(t, f.measureStore(), 2*neededSize+16<<10)
	recovered, report := f.recoverFleet(ClusterRestore{})
	require.Equal(t, 2, report.RestoredCount)
	require.True(t, maps.Equal(database.expected, exportRows(t, recovered, "app")))
	require.Equal(t, idle.expected, exportRows(t, recovered, "idle"))
}

func TestCrashAtEveryStepOfACollection(t *testing.T) {
	t.Parallel()
	for step, isFinished := int64(0), false; !isFinished && !t.Failed(); step++ {
		t.Run(fmt.Sprint("step=", step), func(t *testing.T) {
			f := newFixture(t, idleInterval)
			database := f.createDatabase("app")
			database.commitRows(makeRows(9, 0, 5, "pinned"))
			snapshot := database.createSnapshot()
			for _, value := range []string{"kept as proof", "pruned"} {
				database.flushChanges()
				database.commitRows(makeRows(9, 0, 5, value))
			}
			database.writeUntilNewImage(24)
			f.passWindow()

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			hasCrashed := f.crashAtStep(step, cancel)
			err := NewCollector(f.config).CollectGarbage(ctx, f)
			isFinished = !hasCrashed()
			require.Equal(t, isFinished, err == nil, err)
			f.interceptRequest.Store(nil)
			for range 2 {
				require.Equal(t, snapshot.expected, database.readVersion(snapshot.version))
				recovered, _ := f.recoverFleet(ClusterRestore{})
				require.True(t, maps.Equal(database.expected, exportRows(t, recovered, "app")))
				f.collectAfterWindow()
			}
			require.Empty(t, f.listObjects("recent/"))
			require.Less(t, f.measureStore(), int64(1<<20))
		})
	}
}

// failingRangeSender fails the requests of one type to span, and counts them.
type failingRangeSender struct {
	kv.Sender
	span         keys.Span
	requestType  message.Type
	failureCount atomic.Int64
}

func (s *failingRangeSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if !s.span.Contains(clusterKey) || message.Type(request[0]) != s.requestType {
		return s.Sender.Send(ctx, clusterKey, request)
	}
	s.failureCount.Add(1)
	return (&message.Response{Status: message.StatusOverloaded}).Append(nil), nil
}

func TestUnavailableRangeKeepsOnlyItsOwnObjects(t *testing.T) {
	t.Parallel()
	for name, requestType := range map[string]message.Type{"before the copy": message.TypeListExtents, "after the copy": message.TypeUpdateExtents} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fastInterval)
			var names []string
			for index := range 2*compactionRequestCount + 2 {
				names = append(names, fmt.Sprint("app", index))
			}
			slices.SortFunc(names, func(left, right string) int {
				return bytes.Compare(f.OpenChangeLog(left).GetHomeKey(), f.OpenChangeLog(right).GetHomeKey())
			})
			// The first two databases get another range than the others.
			deleted := f.createDatabase(names[0])
			deleted.commitRows(makeRows(8, 0, 1, "deleted"))
			f.createDatabase(names[1])
			f.SplitDatabase(names[1], keys.AppendIndexID(nil, 9))
			require.NoError(t, f.DeleteDatabase(t.Context(), deleted.name))
			f.waitUntilUploaded()
			expectedGarbage := f.listObjects("recent/")
			var unavailable []*testDatabase
			for _, name := range names[2:] {
				unavailable = append(unavailable, f.createDatabase(name))
				unavailable[len(unavailable)-1].commitRows(makeRows(8, 0, 1, name))
			}
			f.passWindow()
			expected := f.listObjects("recent/")
			maps.DeleteFunc(expected, func(key string, _ int64) bool { return expectedGarbage[key] > 0 })

			span, err := f.OpenChangeLog(names[2]).LocateHome(t.Context())
			require.NoError(t, err)
			config, sender := f.config, &failingRangeSender{Sender: f.Cluster, span: span, requestType: requestType}
			config.Client = f.NewClient(kvclient.Config{Sender: sender})
			require.ErrorContains(t, NewCollector(config).CollectGarbage(t.Context(), f), "overloaded")
			require.Equal(t, expected, f.listObjects("recent/"))
			require.LessOrEqual(t, sender.failureCount.Load(), int64(compactionRequestCount))

			f.collectAfterWindow()
			require.Empty(t, f.listObjects("recent/"))
			for _, database := range unavailable {
				require.Equal(t, database.expected, database.readVersion(aboveAllChanges))
			}
		})
	}
}

func TestRecoveryRefusesATimeThatRetentionHasRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	databases := []*testDatabase{f.createDatabase("pinned"), f.createDatabase("unpinned")}
	databases[0].createSnapshot()
	for _, value := range []string{"kept as proof", "pruned"} {
		for _, database := range databases {
			database.commitRows(makeRows(9, 0, 1, value))
			database.flushChanges()
		}
	}
	removedTime := f.GetWallTime()
	f.createDatabase("later")
	for _, database := range databases {
		database.writeUntilNewImage(24)
	}
	f.collectAfterWindow()

	report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}, Time: removedTime}.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"pinned", "unpinned"}, slices.Sorted(maps.Keys(report.Failures)))
	require.Zero(t, report.RestoredCount)
}

func TestCorruptDirectoryAffectsOnlyItsObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	damaged := f.createDatabase("damaged")
	f.waitUntilUploaded()
	corruptKey := f.config.Store.makeObjectKey(damaged.listExtents()[0].Object)
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, corruptKey), make([]byte, 100), 0o600))
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 5, "row"))
	f.passWindow()

	require.ErrorIs(t, NewCollector(f.config).CollectGarbage(t.Context(), f), codec.ErrMalformed)
	require.Equal(t, map[string]int64{corruptKey: 100}, f.listObjects("recent/"))
	recovered, report := f.recoverFleet(ClusterRestore{})
	require.Equal(t, 2, report.RestoredCount, "the manifest replaces the directory")
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
	f.stopUploader()
	f.hideObjects("/manifest")
	recovered, report = f.tryRestore(ClusterRestore{})
	require.Len(t, report.CorruptObjects, 1)
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}
