package backup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const (
	testTimeout = time.Minute
	// fastInterval makes uploads frequent. With idleInterval, only a flush starts one.
	fastInterval, idleInterval = 4 * time.Millisecond, time.Hour
)

// fixture is a cluster with a local store. It implements Node across restarts of the server, and kv.Sender.
type fixture struct {
	*storagetest.Cluster
	t         *testing.T
	directory string
	config    Config
	interval  time.Duration
	reader    *Reader
	// timeOffset is added to the wall time.
	timeOffset atomic.Int64
	// stoppedTime, if set, replaces the system time, so that the lag does not grow on a slow machine. Each reading adds 1 µs.
	stoppedTime atomic.Pointer[time.Time]
	// clockOffset is added to the clock of storage.
	clockOffset atomic.Int64
	// isDeposed makes the uploader, but not storage, act as a former leader.
	isDeposed         atomic.Bool
	isUploaderStopped atomic.Bool
	// interceptRequest, if set, runs before and after each request of the backup to storage, and can fail it.
	interceptRequest atomic.Pointer[func(ctx context.Context, requestType message.Type) error]

	server       atomic.Pointer[concurrency.Server]
	uploader     atomic.Pointer[Uploader]
	stopUploader func()
}

// fixtureClock starts early in the first epoch, however long the test process has run. One upload covers one epoch, so a test that
// crossed into the next by chance would need more uploads.
type fixtureClock struct {
	clock.Clock
	origin time.Duration
	offset *atomic.Int64
}

// newFixtureClock keeps a part of the process's age, so that two clusters issue different database IDs.
func newFixtureClock(offset *atomic.Int64) fixtureClock {
	age := clock.System.Now()
	return fixtureClock{Clock: clock.System, origin: age - age%(10*time.Second), offset: offset}
}

func (c fixtureClock) Now() time.Duration {
	return c.Clock.Now() - c.origin + time.Duration(c.offset.Load())
}

func newFixture(t *testing.T, interval time.Duration) *fixture {
	return newFixtureInStore(t, interval, filepath.Join(t.TempDir(), "store"), "first")
}

func newFixtureInStore(t *testing.T, interval time.Duration, directory, clusterID string) *fixture {
	return newFixtureWithConfig(t, interval, directory, clusterID, concurrency.Config{})
}

func newFixtureWithConfig(t *testing.T, interval time.Duration, directory, clusterID string, storageConfig concurrency.Config) *fixture {
	f := &fixture{t: t, directory: directory, interval: interval}
	store, err := OpenStore(t.Context(), directory)
	require.NoError(t, err)
	f.config = Config{Store: store.SelectCluster(clusterID), GetWallTime: f.GetWallTime, Logger: slog.New(slog.DiscardHandler)}
	f.uploader.Store(NewUploader(f.config, interval))
	storageConfig.Clock, storageConfig.Backup = newFixtureClock(&f.clockOffset), f
	f.Cluster = storagetest.NewClusterWithConfig(t, storageConfig)
	f.config.Client = f.NewClient(kvclient.Config{Sender: f})
	f.reader = NewReader(Config{Store: f.config.Store, Client: f.Client, GetWallTime: f.GetWallTime, Logger: f.config.Logger})
	f.stopUploader = func() {}
	f.restartNode()
	t.Cleanup(func() { f.stopUploader() })
	return f
}

// newTargetFixture returns another cluster in the same store, once it has the identity that an import of snapshots requires.
func (f *fixture) newTargetFixture(clusterID string) *fixture {
	target := newFixtureInStore(f.t, fastInterval, f.directory, clusterID)
	target.waitUntil("the store has an identity", func(Statistics) bool { return target.uploader.Load().storeIDs.Load() != nil })
	return target
}

// restartNode discards the memory of the uploader and of storage, as a crash does.
func (f *fixture) restartNode() {
	f.stopUploader()
	uploader := NewUploader(f.config, f.interval)
	f.uploader.Store(uploader)
	f.Restart()
	f.server.Store(f.Server)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { uploader.Run(ctx, f) })
	f.isUploaderStopped.Store(false)
	f.stopUploader = func() {
		f.isUploaderStopped.Store(true)
		cancel()
		running.Wait()
	}
}

func (f *fixture) GetWallTime() time.Time {
	if stopped := f.stoppedTime.Load(); stopped != nil {
		return stopped.Add(time.Duration(f.timeOffset.Add(int64(time.Microsecond))))
	}
	return time.Now().Add(time.Duration(f.timeOffset.Load()))
}

func (f *fixture) ObserveLeadership(span keys.Span) { f.uploader.Load().ObserveLeadership(span) }

func (f *fixture) ObserveChange(name string, pendingTime int64, isUrgent bool) {
	f.uploader.Load().ObserveChange(name, pendingTime, isUrgent)
}

func (f *fixture) ExpediteUpload(name string, pendingTime int64) bool {
	return f.uploader.Load().ExpediteUpload(name, pendingTime)
}

func (f *fixture) IsOtherStore(storeID uint64) bool { return f.uploader.Load().IsOtherStore(storeID) }

func (f *fixture) ObserveDeletion(name string, id kv.Version, state message.BackupState) {
	f.uploader.Load().ObserveDeletion(name, id, state)
}

func (f *fixture) IsLeader([]byte) bool { return !f.isDeposed.Load() }

func (f *fixture) ListBackupWork(span keys.Span, visitDatabase func(string, message.BackupState), visitDeletion func(string, kv.Version)) error {
	return f.server.Load().ListBackupWork(span, visitDatabase, visitDeletion)
}

func (f *fixture) ListMissingTombstones(span keys.Span, storeIDs []uint64, visit func(string, kv.Version)) error {
	return f.server.Load().ListMissingTombstones(span, storeIDs, visit)
}

func (f *fixture) ListLedSpans() []keys.Span { return f.server.Load().ListLedSpans() }

func (f *fixture) ReadCheckpointPage(span keys.Span, windowStart int64) ([]message.ManifestRecord, []byte, error) {
	return f.server.Load().ReadCheckpointPage(span, windowStart)
}

func (f *fixture) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	intercept := f.interceptRequest.Load()
	if intercept == nil {
		return f.SendToHandler(ctx, (*concurrency.Server).HandleUploaderRequest, clusterKey, request)
	} else if err := (*intercept)(ctx, message.Type(request[0])); err != nil {
		return nil, err
	}
	reply, err := f.SendToHandler(ctx, (*concurrency.Server).HandleUploaderRequest, clusterKey, request)
	if err == nil {
		err = (*intercept)(ctx, message.Type(request[0]))
	}
	return reply, err
}

func (f *fixture) waitUntil(description string, condition func(Statistics) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return condition(f.uploader.Load().GetStatistics()) }, testTimeout, time.Millisecond, description)
}

// waitUntilUploaded returns once storage has no work for the uploader, and that has none in progress.
func (f *fixture) waitUntilUploaded() {
	f.t.Helper()
	f.waitUntil("everything is uploaded", func(statistics Statistics) bool {
		isUploaded := statistics.PendingDatabaseCount == 0 && f.pollCheckpoint()
		visitDatabase := func(_ string, state message.BackupState) { isUploaded = isUploaded && state.Covers(aboveAllChanges) }
		return f.ListBackupWork(keys.ClusterSpan, visitDatabase, func(string, kv.Version) { isUploaded = false }) == nil && isUploaded
	})
}

// disconnectStore makes every write to the store fail, until the result is called. The uploader is idle.
func (f *fixture) disconnectStore() (reconnect func()) {
	f.stopUploader()
	require.NoError(f.t, os.Rename(f.directory, f.directory+".offline"))
	require.NoError(f.t, os.WriteFile(f.directory, nil, 0o600))
	f.restartNode()
	return func() {
		f.stopUploader()
		f.reconnectStore()
		f.restartNode()
	}
}

func (f *fixture) reconnectStore() {
	require.NoError(f.t, os.Remove(f.directory))
	require.NoError(f.t, os.Rename(f.directory+".offline", f.directory))
}

// listObjects returns the size of each object whose key contains part.
func (f *fixture) listObjects(part string) map[string]int64 {
	sizes := map[string]int64{}
	require.NoError(f.t, f.config.Store.visitNames(f.t.Context(), "", func(listed listedKey) bool {
		if strings.Contains(listed.name, part) {
			sizes[listed.name] = listed.size
		}
		return true
	}))
	return sizes
}

// recoverFleet restores the store into a new cluster.
func (f *fixture) recoverFleet(recovery ClusterRestore) (*storagetest.Cluster, RestoreReport) {
	f.waitUntil("the checkpoint is written", func(Statistics) bool { return f.pollCheckpoint() })
	target := storagetest.NewCluster(f.t)
	recovery.Source, recovery.Target.Client = f.config.Store, target.Client
	report, err := recovery.Run(f.t.Context())
	require.NoError(f.t, err)
	require.Empty(f.t, report.Failures)
	for _, gap := range report.ManifestGaps {
		require.Nil(f.t, f.uploader.Load().maintenance.checkpointEpoch.Load(), gap)
		require.Contains(f.t, gap, "no checkpoint", "the uploader has stopped before its first one")
	}
	return target, report
}

// recoverWithSnapshots restores the store into a new cluster that also uses it, and returns d there.
func (d *testDatabase) recoverWithSnapshots(clusterID string) (*testDatabase, RestoreReport) {
	d.waitUntilUploaded()
	target := d.newTargetFixture(clusterID)
	report, err := ClusterRestore{Source: d.config.Store, Target: target.config}.Run(d.t.Context())
	require.NoError(d.t, err)
	require.Empty(d.t, report.Failures)
	return &testDatabase{fixture: target, name: d.name, id: d.id, expected: maps.Clone(d.expected)}, report
}

// rows is the content of a database.
type rows = map[string]string

func collectRows(t *testing.T, state kv.State, err error) rows {
	t.Helper()
	require.NoError(t, err)
	collected, lastKey := rows{}, ""
	for pairs, err := range state {
		require.NoError(t, err)
		for _, pair := range pairs {
			if string(pair.Key) <= lastKey {
				t.Fatalf("key %x follows %x", pair.Key, lastKey)
			}
			collected[string(pair.Key)], lastKey = string(pair.Value), string(pair.Key)
		}
	}
	return collected
}

func exportRows(t *testing.T, cluster kv.Cluster, name string) rows {
	t.Helper()
	_, _, state, err := cluster.ExportDatabase(t.Context(), name)
	return collectRows(t, state, err)
}

func makeKey(indexID uint32, number int) string {
	return fmt.Sprintf("%s%06d", keys.AppendIndexID(nil, indexID), number)
}

func makeRows(indexID uint32, first, count int, value string) rows {
	made := rows{}
	for number := first; number < first+count; number++ {
		made[makeKey(indexID, number)] = value
	}
	return made
}

// testDatabase is a database with the content that it is expected to have.
type testDatabase struct {
	*fixture
	name     string
	id       kv.Version
	expected rows
}

// pastState is the expected content at a version and at a time.
type pastState struct {
	version  kv.Version
	time     time.Time
	expected rows
}

func (f *fixture) createDatabase(name string) *testDatabase {
	header, err := f.CreateDatabase(f.t.Context(), name, []byte("verifier"), storagetest.UnlimitedBudget)
	require.NoError(f.t, err)
	return &testDatabase{fixture: f, name: name, id: header.GetCreationVersion(), expected: rows{}}
}

func (d *testDatabase) beginTransaction() kv.Txn {
	// A larger commit has two phases.
	database, _, _, err := d.NewClient(kvclient.Config{MaxOnePhaseSize: 64 << 10}).OpenDatabase(d.t.Context(), d.name, 0)
	require.NoError(d.t, err)
	return database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
}

// commitRows writes rows, of which an empty value deletes, and drops indexes.
func (d *testDatabase) commitRows(written rows, droppedIndexIDs ...uint32) pastState {
	txn := d.beginTransaction()
	defer txn.Rollback()
	for key, value := range written {
		d.expected[key] = value
		if value == "" {
			require.NoError(d.t, txn.Delete([]byte(key)))
		} else {
			require.NoError(d.t, txn.Put([]byte(key), []byte(value)))
		}
	}
	maps.DeleteFunc(d.expected, func(_, value string) bool { return value == "" })
	for _, indexID := range droppedIndexIDs {
		txn.MarkSchemaChanged()
		txn.DropSpan(keys.MakeIndexSpan(indexID))
		maps.DeleteFunc(d.expected, func(key, _ string) bool { return keys.MakeIndexSpan(indexID).Contains([]byte(key)) })
	}
	version, err := txn.Commit(d.t.Context())
	require.NoError(d.t, err)
	return d.captureState(version)
}

func (d *testDatabase) captureState(version kv.Version) pastState {
	state := pastState{version: version, time: d.GetWallTime(), expected: maps.Clone(d.expected)}
	// The next change gets a later microsecond.
	for d.GetWallTime().UnixMicro() == state.time.UnixMicro() {
		continue
	}
	return state
}

func (d *testDatabase) readVersion(version kv.Version) rows {
	d.t.Helper()
	state, err := d.reader.ReadVersion(d.t.Context(), d.name, d.id, version)
	return collectRows(d.t, state, err)
}

func (d *testDatabase) readTime(at time.Time) rows {
	d.t.Helper()
	state, err := d.reader.ReadTime(d.t.Context(), d.name, d.id, at)
	return collectRows(d.t, state, err)
}

func (d *testDatabase) requireStates(states ...pastState) {
	d.t.Helper()
	for index, state := range states {
		require.True(d.t, maps.Equal(state.expected, d.readVersion(state.version)), "state %d differs at its version", index)
		require.True(d.t, maps.Equal(state.expected, d.readTime(state.time)), "state %d differs at its time", index)
	}
}

func (d *testDatabase) flushChanges() {
	require.NoError(d.t, d.reader.Flush(d.t.Context(), d.name, d.id))
}

func (d *testDatabase) listExtents() []message.Extent {
	extents, err := d.OpenChangeLog(d.name).ListExtents(d.t.Context(), &message.ListExtents{DatabaseID: d.id})
	require.NoError(d.t, err)
	return extents
}
