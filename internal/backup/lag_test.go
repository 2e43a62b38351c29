package backup

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// retryObserver reports each reply that ends a wait without a result.
type retryObserver struct {
	kv.Sender
	observeRetry func()
}

func (s retryObserver) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	if response := new(message.Response); err == nil && response.Decode(reply) == nil && response.Status == message.StatusRetry {
		s.observeRetry()
	}
	return reply, err
}

// commitAndObserve commits one row of valueSize bytes, and reports whether the commit has waited. It then calls release.
func (d *testDatabase) commitAndObserve(indexID uint32, valueSize int, release func()) bool {
	return d.commitRowsAndObserve(makeRows(indexID, 0, 1, string(make([]byte, valueSize))), release)
}

func (d *testDatabase) commitRowsAndObserve(written rows, release func()) bool {
	var hasWaited atomic.Bool
	sender := retryObserver{d.Cluster, func() {
		hasWaited.Store(true)
		release()
	}}
	session, _, _, err := d.NewClient(kvclient.Config{Sender: sender, MaxOnePhaseSize: 64 << 10}).OpenDatabase(d.t.Context(), d.name, 0)
	require.NoError(d.t, err)
	txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	for key, value := range written {
		require.NoError(d.t, txn.Put([]byte(key), []byte(value)))
	}
	_, err = txn.Commit(d.t.Context())
	require.NoError(d.t, err)
	return hasWaited.Load()
}

// newDatabaseWithoutRounds returns a database whose lag does not grow, and whose changes are uploaded only if they are urgent.
func newDatabaseWithoutRounds(t *testing.T) *testDatabase {
	f := newFixture(t, idleInterval)
	f.stoppedTime.Store(new(time.Now()))
	return f.createDatabase("app")
}

func TestNoCommitWaitsForAFailedUpload(t *testing.T) {
	t.Parallel()
	queue, key := newJobQueue(), jobKey{database: databaseKey{name: "app"}}
	queue.addJob(key, changeLane, 1, false)
	queue.startRound(0)
	run, _ := queue.takeJob(changeLane)
	require.True(t, queue.expediteJob(key, 1))
	queue.finishJob(run, outcomeFailed, 2)
	require.False(t, queue.expediteJob(key, 1))
}

func TestCommitWaitsForTheRepetitionOfASupersededUpload(t *testing.T) {
	t.Parallel()
	uploader, key := &Uploader{config: &Config{GetWallTime: time.Now}, queue: newJobQueue()}, jobKey{database: databaseKey{name: "app"}}
	uploader.queue.addJob(key, changeLane, 1, false)
	uploader.queue.startRound(0)
	run, _ := uploader.queue.takeJob(changeLane)
	uploader.finishJob(t.Context(), run, false, errSuperseded)
	require.True(t, uploader.queue.expediteJob(key, 1))
}

func TestCommitsWaitBeforeTheFirstRoundUnlessItFails(t *testing.T) {
	t.Parallel()
	queue, key := newJobQueue(), jobKey{database: databaseKey{name: "app"}}
	require.False(t, queue.expediteJob(key, 1))
	queue.addSpan(keys.ClusterSpan, 1)
	require.True(t, queue.expediteJob(key, 1), "the search may find the job")
	queue.addJob(key, changeLane, 1, true)
	require.True(t, queue.expediteJob(key, 1))
	queue.pause()
	require.False(t, queue.expediteJob(key, 1))
}

// slowBucket blocks each write above maxSmallExportSize, until its request is canceled or mayContinue is closed.
type slowBucket struct {
	bucket
	blockedCount atomic.Int64
	mayContinue  chan struct{}
}

type slowUpload struct {
	upload
	ctx    context.Context
	bucket *slowBucket
}

func (b *slowBucket) startUpload(ctx context.Context, key string) (upload, error) {
	started, err := b.bucket.startUpload(ctx, key)
	return slowUpload{upload: started, ctx: ctx, bucket: b}, err
}

func (u slowUpload) Write(data []byte) (int, error) {
	if len(data) > maxSmallExportSize {
		u.bucket.blockedCount.Add(1)
		select {
		case <-u.bucket.mayContinue:
		case <-u.ctx.Done():
		}
	}
	return u.upload.Write(data)
}

func TestLargeUploadsDelayNoSmallChange(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ neighborCount, rowSize int }{
		"shared object": {neighborCount: 1, rowSize: 2 * maxSmallExportSize},
		"every worker":  {neighborCount: 2*workerCounts[changeLane] + 2, rowSize: 2 * maxSmallExportSize},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fastInterval)
			f.stopUploader()
			link := &slowBucket{bucket: f.config.Store.bucket, mayContinue: make(chan struct{})}
			f.config.Store.bucket = link
			f.restartNode()
			small := f.createDatabase("small")
			var neighbors []*testDatabase
			for index := range testCase.neighborCount {
				neighbors = append(neighbors, f.createDatabase(fmt.Sprint("neighbor", index)))
			}
			f.waitUntilUploaded()
			for _, neighbor := range neighbors {
				neighbor.commitRows(makeRows(8, 0, 1, makeRandomValue(testCase.rowSize)))
			}
			f.waitUntil("a large upload has started", func(Statistics) bool { return link.blockedCount.Load() > 0 })
			state := small.commitRows(makeRows(8, 0, 1, "row"))
			f.waitUntil("the small change is uploaded", func(Statistics) bool {
				extents := small.listExtents()
				return extents[len(extents)-1].To >= state.version
			})
			close(link.mayContinue)
			for _, neighbor := range neighbors {
				require.True(t, maps.Equal(neighbor.expected, neighbor.readVersion(aboveAllChanges)))
			}
		})
	}
}

func TestLeadershipOfTheFirstRangeKeepsAPendingSearchOfAllKeys(t *testing.T) {
	t.Parallel()
	queue := newJobQueue()
	queue.addSpan(keys.ClusterSpan, 1)
	queue.addSpan(keys.Span{Start: keys.ClusterSpan.Start, End: keys.DatabasesSpan.Start}, 2)
	require.Equal(t, keys.ClusterSpan, queue.takeSpans()[string(keys.ClusterSpan.Start)])
}
