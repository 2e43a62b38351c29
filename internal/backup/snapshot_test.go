package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/tenant"
)

// requireRecoveredSnapshots loses the cluster at once, and expects its snapshots in the next one.
func (d *testDatabase) requireRecoveredSnapshots(expected ...pastState) {
	d.stopUploader()
	target := d.newTargetFixture("second")
	_, err := ClusterRestore{Source: d.config.Store, Target: target.config}.Run(d.t.Context())
	require.NoError(d.t, err)
	(&testDatabase{fixture: target, name: d.name, id: d.id}).requireSnapshots(expected)
}

func (d *testDatabase) requestSnapshot() pastState {
	snapshot, err := d.newService().CreateSnapshot(d.t.Context(), d.name, "")
	require.NoError(d.t, err)
	return d.captureState(snapshot.Version)
}

func TestAcknowledgedSnapshotIsInTheCurrentStore(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testDatabase){
		"unchanged database": func(*testDatabase) {},
		"emptied store": func(d *testDatabase) {
			d.stopUploader()
			require.NoError(d.t, os.RemoveAll(d.directory))
			d.restartNode()
		},
		"expired changes": func(d *testDatabase) {
			lost := d.commitRows(makeRows(8, 1, 1, "expired"))
			d.Server.RaiseHistoryFloor(uint64(lost.version)/uint64(mvcc.EpochDuration.Microseconds()) + 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			database := newFixture(t, idleInterval).createDatabase("app")
			database.commitRows(makeRows(8, 0, 1, "row"))
			database.flushChanges()
			prepare(database)
			snapshot := database.requestSnapshot()
			database.requireSnapshots([]pastState{snapshot})
			database.requireRecoveredSnapshots(snapshot)
		})
	}
}

func TestStoreThatLacksAnEarlierObjectGetsEveryDatabaseAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{"absent": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 1) }} {
		for _, isRestore := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restore ", isRestore), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, fastInterval)
				database, idle := f.createDatabase("app"), f.createDatabase("idle")
				first := database.requestSnapshot()
				var lost []message.Extent
				for _, changed := range []*testDatabase{idle, database} {
					changed.commitRows(makeRows(8, 0, 1, "in the lost object"))
					f.waitUntilUploaded()
					extents := changed.listExtents()
					lost = append(lost, extents[len(extents)-1])
				}
				database.commitRows(makeRows(8, 1, 1, "in the last object"))
				f.waitUntilUploaded()
				for _, extent := range lost {
					require.NoError(t, damage(filepath.Join(f.directory, f.config.Store.makeObjectKey(extent.Object))))
				}

				var second pastState
				if isRestore {
					replaced, err := f.newService().RestoreDatabase(t.Context(), "app", tenant.RestorePoint{SnapshotID: new(kv.Snapshot{Version: first.version}.FormatID())})
					require.NoError(t, err)
					second = database.captureState(replaced.Version)
				} else {
					second = database.requestSnapshot()
				}
				database.requireSnapshots([]pastState{first, second})
				f.waitUntil("the idle database has a new image", func(Statistics) bool {
					extents := idle.listExtents()
					return extents[len(extents)-1].IsBase
				})
				recovered, _ := f.recoverFleet(ClusterRestore{})
				require.Equal(t, idle.expected, exportRows(t, recovered, "idle"))
			})
		}
	}
}

func TestSnapshotOfAFormerStoreIsRefusedUntilItsObjectsAreCopied(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "row"))
	snapshot := database.requestSnapshot()
	database.restartWithChangedStore(func() { require.NoError(t, os.Rename(database.directory, database.directory+".former")) })
	database.flushChanges()
	restoreSnapshot := func() error {
		_, err := database.newService().RestoreDatabase(t.Context(), "app", tenant.RestorePoint{SnapshotID: new(kv.Snapshot{Version: snapshot.version}.FormatID())})
		return err
	}
	require.ErrorIs(t, restoreSnapshot(), kv.ErrHistoryMissing)

	const objects = "clusters/first/recent"
	require.NoError(t, os.CopyFS(filepath.Join(database.directory, objects), os.DirFS(filepath.Join(database.directory+".former", objects))))
	require.NoError(t, restoreSnapshot())
}

func TestSnapshotOfARestoreIsInTheStore(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	first := database.requestSnapshot()
	database.commitRows(makeRows(8, 0, 1, "replaced"))
	replaced, err := database.newService().RestoreDatabase(t.Context(), "app", tenant.RestorePoint{SnapshotID: new(kv.Snapshot{Version: first.version}.FormatID())})
	require.NoError(t, err)
	database.requireRecoveredSnapshots(first, database.captureState(replaced.Version))
}

// pausingSender calls pause before each request of one type.
type pausingSender struct {
	kv.Sender
	requestType message.Type
	pause       func()
}

func (s pausingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == s.requestType {
		s.pause()
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

// startUndecidedCommit returns once a commit of written has its version. decide ends it.
func (d *testDatabase) startUndecidedCommit(written rows) (decide func()) {
	hasVersion, mayDecide := make(chan struct{}), make(chan struct{})
	sender := pausingSender{d.Cluster, message.TypeDecide, sync.OnceFunc(func() {
		close(hasVersion)
		<-mayDecide
	})}
	session, _, _, err := d.NewClient(kvclient.Config{Sender: sender, MaxOnePhaseSize: 64 << 10}).OpenDatabase(d.t.Context(), d.name, 0)
	require.NoError(d.t, err)
	txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	// A commit with a read takes its version before its decision.
	_, err = txn.Read(d.t.Context(), []kv.Read{{Start: []byte(makeKey(20, 0)), End: []byte(makeKey(20, 9))}}, kv.ReadOptions{})
	require.NoError(d.t, err)
	for key, value := range written {
		d.expected[key] = value
		require.NoError(d.t, txn.Put([]byte(key), []byte(value)))
	}
	var committing sync.WaitGroup
	committing.Go(func() {
		_, err := txn.Commit(context.Background())
		assert.NoError(d.t, err)
	})
	<-hasVersion
	decide = sync.OnceFunc(func() {
		close(mayDecide)
		committing.Wait()
	})
	d.t.Cleanup(decide)
	return decide
}

func TestFlushWaitsForAnUndecidedCommitWithALowerVersion(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	database.flushChanges()
	decide := database.startUndecidedCommit(makeRows(8, 0, 2, makeRandomValue(64<<10)))
	snapshot := database.createSnapshot()

	_, err := database.OpenChangeLog("app").ListExtents(t.Context(), &message.ListExtents{DatabaseID: database.id, FlushVersion: snapshot.version})
	require.ErrorIs(t, err, message.StatusUndecided)
	decide()
	database.requireSnapshots([]pastState{snapshot})
}

// slowResponder blocks the goroutine that also applies commands.
type slowResponder struct {
	kv.Responder
	hasStarted chan struct{}
}

func (slowResponder) DelegateConfirmation(kv.ConfirmingVoter) bool { return false }

func (r slowResponder) Reply([]byte, bool) {
	close(r.hasStarted)
	time.Sleep(300 * time.Millisecond)
}

func TestConcurrentSnapshotsStayWithinTheLimit(t *testing.T) {
	t.Parallel()
	f, create := newFixture(t, idleInterval), new(message.Create)
	f.stopUploader()
	for version := range kv.Version(kv.MaxSnapshotCount - 1) {
		create.Snapshots = append(create.Snapshots, kv.Snapshot{Version: version + 1})
	}
	_, err := f.ImportDatabase(t.Context(), "app", create, nil)
	require.NoError(t, err)
	// Both requests are evaluated before the first is applied.
	var requests, arrivals sync.WaitGroup
	arrivals.Add(2)
	delayApplication := sync.OnceFunc(func() {
		responder := slowResponder{hasStarted: make(chan struct{})}
		f.Server.Handle(f.OpenChangeLog("app").GetHomeKey(), (&message.Request{Body: &message.Open{}}).Append(nil), responder)
		<-responder.hasStarted
	})
	for range 2 {
		client := f.NewClient(kvclient.Config{Sender: pausingSender{f.Cluster, message.TypeCreateSnapshot, sync.OnceFunc(func() {
			arrivals.Done()
			arrivals.Wait()
			delayApplication()
		})}})
		requests.Go(func() { _, _ = client.CreateSnapshot(t.Context(), "app", kv.Snapshot{}) })
	}
	requests.Wait()
	_, snapshots, err := f.ListSnapshots(t.Context(), "app")
	require.NoError(t, err)
	require.Equal(t, kv.MaxSnapshotCount, len(snapshots))
}
