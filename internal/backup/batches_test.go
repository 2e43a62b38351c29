package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

// gatedBucket blocks the writes of the keys that contain keyPart, until openGate.
type gatedBucket struct {
	bucket
	keyPart      string
	blockedCount atomic.Int64
	gate         context.Context
	openGate     context.CancelFunc
}

func (b *gatedBucket) waitAtGate(key string) {
	if strings.Contains(key, b.keyPart) {
		b.blockedCount.Add(1)
		<-b.gate.Done()
	}
}

func (b *gatedBucket) startUpload(ctx context.Context, key string) (upload, error) {
	b.waitAtGate(key)
	return b.bucket.startUpload(ctx, key)
}

func (b *gatedBucket) writeMarker(ctx context.Context, key string) error {
	b.waitAtGate(key)
	return b.bucket.writeMarker(ctx, key)
}

func (f *fixture) gateWrites(keyPart string) *gatedBucket {
	f.stopUploader()
	gated := &gatedBucket{bucket: f.config.Store.bucket, keyPart: keyPart}
	gated.gate, gated.openGate = context.WithCancel(f.t.Context())
	f.config.Store.bucket = gated
	f.restartNode()
	return gated
}

func TestOneObjectHoldsEveryUrgentExportFromTheTimeOfItsPredecessor(t *testing.T) {
	t.Parallel()
	const databaseCount = 300
	f := newFixture(t, idleInterval)
	link := f.gateWrites("recent/")
	uploader := f.uploader.Load()
	f.waitUntil("a round has ended", func(Statistics) bool { return uploader.lastRoundSetting.Load() != nil })
	for index := range 1 + databaseCount {
		uploader.ObserveChange(f.createDatabase(fmt.Sprint("app", index)).name, 0, true)
		f.waitUntil("the first object has reached the store", func(Statistics) bool { return link.blockedCount.Load() > 0 })
	}
	f.waitUntil("the other exports have ended", func(Statistics) bool { return len(uploader.exported[smallWriter].exports) == databaseCount })
	// A database that is evicted during its upload keeps its mark until another round.
	uploader.queue.startRound(0)
	link.openGate()
	f.waitUntilUploaded()
	require.Len(t, f.listObjects("recent/"), 2)
}

func TestTombstonesAreUploadedConcurrently(t *testing.T) {
	t.Parallel()
	const databaseCount = 100
	f := newFixture(t, fastInterval)
	link := f.gateWrites(tombstonePrefix)
	for index := range databaseCount {
		require.NoError(t, f.DeleteDatabase(t.Context(), f.createDatabase(fmt.Sprint("app", index)).name))
	}
	f.waitUntil("every tombstone has reached the store", func(Statistics) bool { return link.blockedCount.Load() >= databaseCount })
	link.openGate()
	f.waitUntilUploaded()
}

func TestUploadNeedsNeitherASlotNorTheLatchOfItsDatabase(t *testing.T) {
	t.Parallel()
	scheduler := admission.NewScheduler(clock.System, 1)
	f := newFixtureWithConfig(t, idleInterval, filepath.Join(t.TempDir(), "store"), "first", concurrency.Config{Scheduler: scheduler})
	database := f.createDatabase("app")
	database.flushChanges()
	state := database.commitRows(makeRows(8, 0, 1, "row"))

	var largeCommit sync.WaitGroup
	defer largeCommit.Wait()
	isOccupied, mayEnd := make(chan struct{}), make(chan struct{})
	defer close(mayEnd)
	scheduler.Submit(new(admission.Share), func() {
		close(isOccupied)
		<-mayEnd
	})
	<-isOccupied
	// This commit holds the latch while it queues for the slot.
	isQueued := make(chan struct{})
	sender := handlerSender{f, func(server *concurrency.Server, clusterKey, request []byte, responder kv.Responder) {
		server.Handle(clusterKey, request, responder)
		if message.Type(request[0]) == message.TypeCommit {
			close(isQueued)
		}
	}}
	session, _, _, err := f.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(t.Context(), "app", 0)
	require.NoError(t, err)
	txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	for key, value := range makeRows(9, 0, 100, "row") {
		require.NoError(t, txn.Put([]byte(key), []byte(value)))
	}
	largeCommit.Go(func() {
		_, err := txn.Commit(t.Context())
		assert.NoError(t, err)
	})
	<-isQueued

	f.ObserveChange("app", 0, true)
	f.waitUntil("the commit is uploaded", func(Statistics) bool {
		stored, _ := f.uploader.Load().readBackupState(f.OpenChangeLog("app").GetHomeKey())
		return stored.Covers(state.version)
	})
}

// handlerSender passes each request to handle.
type handlerSender struct {
	*fixture
	handle func(*concurrency.Server, []byte, []byte, kv.Responder)
}

func (s handlerSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	return s.SendToHandler(ctx, s.handle, clusterKey, request)
}
