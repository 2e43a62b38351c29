package backup

import (
	"context"
	"fmt"
	"maps"
	"sync"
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

// newMeasuredDatabase returns a database whose backlog of 2 MiB awaits the next round.
func newMeasuredDatabase(t *testing.T) *testDatabase {
	f := newFixture(t, idleInterval)
	f.uploadRate.Store(5 << 19)
	f.stoppedTime.Store(new(time.Now()))
	return f.createDatabase("app")
}

func TestCommitsWaitWhileTheBackupIsBehind(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		lag                                               time.Duration
		valueSize                                         int
		hasOutage, hasStall, isBacklogSmall, expectedWait bool
	}{
		"usual lag":            {lag: 0, valueSize: 1},
		"small commit":         {lag: 6 * time.Second, valueSize: 1},
		"large commit":         {lag: 6 * time.Second, valueSize: 2 << 20, expectedWait: true},
		"one phase":            {lag: 10 * time.Second, valueSize: 1, expectedWait: true},
		"two phases":           {lag: 10 * time.Second, valueSize: 128 << 10, expectedWait: true},
		"backlog of an outage": {lag: 10 * time.Second, valueSize: 1, hasOutage: true},
		"stalled upload":       {lag: 10 * time.Second, valueSize: 1, hasStall: true},
		"lag of neighbors":     {lag: 10 * time.Second, valueSize: 1, isBacklogSmall: true},
		"failing backup":       {lag: 3 * time.Minute, valueSize: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// With this interval, the store never counts as silent.
			database := newMeasuredDatabase(t)
			database.flushChanges()
			database.waitUntilUploaded()
			if testCase.isBacklogSmall {
				database.commitRows(makeRows(8, 0, 1, "pending"))
			} else {
				database.commitRows(makeRows(8, 0, 1, makeRandomValue(2<<20)))
			}
			if testCase.hasStall {
				database.config.Store.bucket.(*directoryBucket).recordStall()
			}
			database.timeOffset.Add(int64(testCase.lag))
			release := database.flushChanges
			if testCase.hasOutage || testCase.valueSize > 1<<20 {
				// Neither the round nor an urgent upload may end the backlog.
				blocked, unblock := context.WithCancel(t.Context())
				defer unblock()
				database.interceptRequest.Store(new(func(context.Context, message.Type) error {
					<-blocked.Done()
					return nil
				}))
				release = unblock
			}
			if testCase.hasOutage {
				database.uploader.Load().pauseJobs()
				require.NoError(t, database.uploader.Load().startRound(t.Context()))
			}
			require.Equal(t, testCase.expectedWait, database.commitAndObserve(9, testCase.valueSize, release))
		})
	}
}

func TestEveryKindOfCommitAndBacklogCountsTowardTheLag(t *testing.T) {
	t.Parallel()
	smallRow, largeRow, stagedRows := makeRows(9, 0, 1, "row"), makeRows(8, 0, 1, makeRandomValue(2<<20)), makeRows(8, 0, 64, makeRandomValue(8<<10))
	for name, testCase := range map[string]struct {
		backlog, written rows
		lag              time.Duration
		hasFailover      bool
	}{
		"staged commit":        {backlog: smallRow, written: stagedRows, lag: 6 * time.Second},
		"commit in two ranges": {backlog: largeRow, written: rows{makeKey(9, 0): "row", makeKey(11, 0): "row"}, lag: 10 * time.Second},
		"staged backlog":       {backlog: stagedRows, written: smallRow, lag: 10 * time.Second},
		"inherited backlog":    {backlog: largeRow, written: smallRow, lag: 10 * time.Second, hasFailover: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := newMeasuredDatabase(t)
			database.SplitDatabase("app", keys.AppendIndexID(nil, 10))
			database.flushChanges()
			database.waitUntilUploaded()
			database.commitRows(testCase.backlog)
			if testCase.hasFailover {
				database.Restart()
				database.server.Store(database.Server)
			}
			database.timeOffset.Add(int64(testCase.lag))
			require.True(t, database.commitRowsAndObserve(testCase.written, database.flushChanges))
		})
	}
}

func TestHugeCommitIsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(f *fixture, cancel, unblock func()){
		"upload": func(_ *fixture, _, unblock func()) { unblock() },
		"failover": func(f *fixture, _, unblock func()) {
			f.Restart()
			unblock()
		},
		"restart": func(f *fixture, _, unblock func()) {
			f.restartNode()
			f.waitUntil("a round has ended", func(Statistics) bool { return f.uploader.Load().storeIDs.Load() != nil })
			// The next request of the commit must find its upload unfinished.
			time.AfterFunc(100*time.Millisecond, unblock)
		},
		"cancellation":   func(_ *fixture, cancel, _ func()) { cancel() },
		"outage":         func(f *fixture, _, _ func()) { f.uploader.Load().pauseJobs() },
		"failing backup": func(f *fixture, _, _ func()) { f.timeOffset.Add(int64(3 * time.Minute)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := newMeasuredDatabase(t)
			database.flushChanges()
			database.waitUntilUploaded()
			blocked, unblock := context.WithCancel(t.Context())
			defer unblock()
			database.interceptRequest.Store(new(func(ctx context.Context, _ message.Type) error {
				select {
				case <-blocked.Done():
				case <-ctx.Done():
				}
				return ctx.Err()
			}))
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			database.uploadRate.Store(1 << 20)
			hasWaited := false
			sender := retryObserver{database.Cluster, sync.OnceFunc(func() {
				hasWaited = true
				endWait(database.fixture, cancel, unblock)
			})}
			client := database.NewClient(kvclient.Config{Sender: sender, MaxOnePhaseSize: 64 << 10})
			session, _, _, err := client.OpenDatabase(ctx, "app", 0)
			require.NoError(t, err)
			txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
			for key, value := range makeRows(8, 0, 80, makeRandomValue(excessSize/80)) {
				require.NoError(t, txn.Put([]byte(key), []byte(value)))
			}
			version, err := txn.Commit(ctx)
			require.NoError(t, err)
			require.NotErrorIs(t, ctx.Err(), context.DeadlineExceeded)
			require.True(t, hasWaited)
			page, err := database.OpenChangeLog("app").ReadChanges(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, blocked.Err() != nil || name == "restart", page.State.Covers(version))
		})
	}
}

func TestNoCommitWaitsForAFailedUpload(t *testing.T) {
	t.Parallel()
	queue, key := newJobQueue(), jobKey{database: databaseKey{name: "app"}}
	queue.addJob(key, changeLane, 1, false)
	queue.startRound()
	run, _ := queue.takeJob(changeLane)
	require.True(t, queue.expediteJob(key, 1))
	queue.finishJob(run, outcomeFailed, 2)
	require.False(t, queue.expediteJob(key, 1))
}

func TestCommitWaitsForTheRepetitionOfASupersededUpload(t *testing.T) {
	t.Parallel()
	uploader, key := &Uploader{config: &Config{GetWallTime: time.Now}, queue: newJobQueue()}, jobKey{database: databaseKey{name: "app"}}
	uploader.queue.addJob(key, changeLane, 1, false)
	uploader.queue.startRound()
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

func TestUndecidedCommitHoldsBackLaterOnesButNotItself(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{10 * time.Second, 3 * time.Minute} {
		database := newMeasuredDatabase(t)
		database.flushChanges()
		decide := database.startUndecidedCommit(makeRows(8, 0, 2, makeRandomValue(64<<10)))
		database.commitRows(makeRows(10, 0, 1, "pending"))
		database.timeOffset.Add(int64(age))
		database.Server.ObserveVersionClock(database.Server.GetVersionClock() + kv.Version(age.Microseconds()))
		require.False(t, database.commitAndObserve(keys.AdvisoryLockIndexID, 1, func() {
			decide()
			database.flushChanges()
		}), "a lease is renewed")
		require.True(t, database.commitAndObserve(9, 1, func() {
			decide()
			database.flushChanges()
		}))
	}
}

func TestNoCommitWaitsForASilentStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	f.waitUntilUploaded()
	f.stopUploader()
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(2<<20)))
	f.timeOffset.Add(int64(10 * time.Second))
	require.False(t, database.commitAndObserve(9, 1, f.restartNode))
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
			// The link slows down only after the neighbors' acknowledgments.
			f.uploadRate.Store(8 << 20)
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
