package backup

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

const testBacklogLimit = 4 << 20

// newLimitedFixture returns a node with testBacklogLimit, whose large uploads wait for releaseLink.
func newLimitedFixture(t *testing.T, version clusterconfig.Version) (database *testDatabase, releaseLink func()) {
	config := concurrency.Config{MaxBacklogSize: testBacklogLimit, Settings: clusterconfig.NewCache(clusterconfig.MakeInitialSettings(version))}
	database, _, releaseLink = newFixtureWithConfig(t, idleInterval, filepath.Join(t.TempDir(), "store"), "first", config).blockLargeUploads()
	return database, releaseLink
}

// newDatabaseOverLimit has crossed the limit with one commit, which has not waited.
func newDatabaseOverLimit(t *testing.T) (database *testDatabase, releaseLink func()) {
	database, releaseLink = newLimitedFixture(t, clusterconfig.LatestVersion)
	require.False(t, database.commitRowsAndObserve(makeRows(8, 0, 1, makeRandomValue(largeRowSize)), releaseLink))
	return database, releaseLink
}

func TestOnlyABacklogAboveTheLimitHoldsCommits(t *testing.T) {
	t.Parallel()
	smallRow, stagedRows := makeRows(9, 0, 1, "row"), makeRows(8, 0, 80, makeRandomValue(largeRowSize/80))
	for name, testCase := range map[string]struct {
		backlog, written rows
		expectedWait     bool
	}{
		"below the limit":      {backlog: makeRows(8, 0, 1, makeRandomValue(testBacklogLimit-1000)), written: smallRow},
		"one phase":            {backlog: makeRows(8, 0, 1, makeRandomValue(testBacklogLimit)), written: smallRow, expectedWait: true},
		"staged backlog":       {backlog: stagedRows, written: smallRow, expectedWait: true},
		"staged commit":        {backlog: stagedRows, written: makeRows(9, 0, 64, makeRandomValue(8<<10)), expectedWait: true},
		"commit in two ranges": {backlog: stagedRows, written: rows{makeKey(9, 0): "row", makeKey(11, 0): "row"}, expectedWait: true},
		"advisory lock":        {backlog: stagedRows, written: makeRows(keys.AdvisoryLockIndexID, 0, 1, "lease")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, releaseLink := newLimitedFixture(t, clusterconfig.LatestVersion)
			database.SplitDatabase("app", keys.AppendIndexID(nil, 10))
			backlog := database.commitRows(testCase.backlog)
			// The lag alone holds no commit.
			database.timeOffset.Add(int64(30 * time.Second))
			require.Equal(t, testCase.expectedWait, database.commitRowsAndObserve(testCase.written, releaseLink))
			require.Equal(t, testCase.expectedWait, database.isUploaded(backlog.version))
		})
	}
}

func TestHeaviestWritersWaitFirst(t *testing.T) {
	t.Parallel()
	heavy, releaseLink := newLimitedFixture(t, clusterconfig.LatestVersion)
	medium, small := heavy.createDatabase("medium"), heavy.createDatabase("small")
	heavy.commitRows(makeRows(8, 0, 1, makeRandomValue(3<<20)))
	require.False(t, heavy.commitAndObserve(9, 1, releaseLink))
	small.commitRows(makeRows(8, 0, 1, makeRandomValue(concurrency.MaxSmallBacklogSize-1000)))
	medium.commitRows(makeRows(8, 0, 1, makeRandomValue(3<<19)))
	require.InDelta(t, 9<<19, heavy.Server.GetBacklogSize(), 1000)
	require.False(t, small.commitAndObserve(9, 1, releaseLink))
	require.False(t, medium.commitAndObserve(9, 1, releaseLink))
	require.True(t, heavy.commitAndObserve(9, 1, releaseLink))
	heavy.flushChanges()
	medium.flushChanges()
	require.Zero(t, heavy.Server.GetBacklogSize())
}

func TestFailingBackupHoldsNoCommit(t *testing.T) {
	t.Parallel()
	for name, failBackup := range map[string]func(f *fixture){
		"outage":         func(f *fixture) { f.uploader.Load().pauseJobs() },
		"stalled upload": func(f *fixture) { f.config.Store.bucket.(*slowBucket).bucket.(*directoryBucket).recordStall() },
		"silent store":   func(f *fixture) { f.timeOffset.Add(int64(2 * idleInterval)) },
		"no progress":    func(f *fixture) { f.clockOffset.Add(int64(61 * time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, releaseLink := newDatabaseOverLimit(t)
			// A stall counts if it is within the backlog's age.
			database.timeOffset.Add(int64(10 * time.Minute))
			require.True(t, database.commitAndObserve(9, 1, sync.OnceFunc(func() { failBackup(database.fixture) })))
			require.False(t, database.commitAndObserve(10, 1, releaseLink))
			require.Greater(t, database.Server.GetBacklogSize(), testBacklogLimit)
		})
	}
}

func TestBlockWaitsForTheBackupOnlyBeforeItsFirstWrite(t *testing.T) {
	t.Parallel()
	database, releaseLink := newLimitedFixture(t, clusterconfig.LatestVersion)
	var retryCount atomic.Int64
	var observeRetry atomic.Pointer[func()]
	observeRetry.Store(&releaseLink)
	sender := retryObserver{database.Cluster, func() {
		retryCount.Add(1)
		(*observeRetry.Load())()
	}}
	session, _, _, err := database.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(t.Context(), "app", 0)
	require.NoError(t, err)
	beginBlock := func() kv.Txn {
		block := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), Interactive: true})
		t.Cleanup(block.Rollback)
		return block
	}
	readRow := func(block kv.Txn, index int, lock kv.LockMode) {
		_, err := block.Read(t.Context(), []kv.Read{{Start: []byte(makeKey(9, index))}}, kv.ReadOptions{Lock: lock})
		require.NoError(t, err)
	}
	earlyWriter := beginBlock()
	readRow(earlyWriter, 0, kv.LockWait)
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
	require.NoError(t, earlyWriter.Put([]byte(makeKey(9, 0)), []byte("row")))
	_, err = earlyWriter.Commit(t.Context())
	require.NoError(t, err)
	lateWriter := beginBlock()
	readRow(lateWriter, 1, 0)
	require.Zero(t, retryCount.Load(), "neither a holder of row locks nor a reader waits")

	observeRetry.Store(new(sync.OnceFunc(func() {
		locks, err := session.ListLocks(t.Context())
		assert.NoError(t, err)
		assert.LessOrEqual(t, len(locks), 1, "the waiter has only its read lock")
		releaseLink()
	})))
	readRow(lateWriter, 2, kv.LockWait)
	require.Positive(t, retryCount.Load())
}

func TestInsertWaitsForTheBackupBeforeItLocksItsSequence(t *testing.T) {
	t.Parallel()
	database, releaseLink := newLimitedFixture(t, clusterconfig.LatestVersion)
	sequence := kv.Sequence{ID: 10, Increment: 1, Min: 1, Max: 100}
	creation := database.beginTransaction()
	require.NoError(t, creation.CreateSequence(sequence.ID, kv.SequenceState{LastValue: 1}))
	_, err := creation.Commit(t.Context())
	require.NoError(t, err)
	backlog := database.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
	session, _, _, err := database.NewClient(kvclient.Config{Sender: retryObserver{database.Cluster, releaseLink}}).OpenDatabase(t.Context(), "app", 0)
	require.NoError(t, err)
	txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	txn.AnnounceInsert(9)
	_, _, err = txn.AdvanceSequence(t.Context(), sequence, 1)
	require.NoError(t, err)
	require.True(t, database.isUploaded(backlog.version))
}

// requestCounter counts the requests of each type.
type requestCounter struct {
	kv.Sender
	counts [message.TypeCount]atomic.Int64
}

func (c *requestCounter) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	c.counts[request[0]].Add(1)
	return c.Sender.Send(ctx, clusterKey, request)
}

func TestWaitersOfADatabaseShareOneRequestAndCanBeCanceled(t *testing.T) {
	t.Parallel()
	const waiterCount = 50
	database, releaseLink := newDatabaseOverLimit(t)
	counter := &requestCounter{Sender: database.Cluster}
	session, _, _, err := database.NewClient(kvclient.Config{Sender: counter}).OpenDatabase(t.Context(), "app", 0)
	require.NoError(t, err)
	commitRow := func(ctx context.Context, index int) error {
		txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		defer txn.Rollback()
		assert.NoError(t, txn.Put([]byte(makeKey(9, index)), []byte("row")))
		_, err := txn.Commit(ctx)
		return err
	}
	var waiters sync.WaitGroup
	defer waiters.Wait()
	defer releaseLink()
	for index := range waiterCount {
		waiters.Go(func() { assert.NoError(t, commitRow(t.Context(), index)) })
	}
	ctx, cancel := context.WithCancel(t.Context())
	outcomes := make(chan error, 1)
	go func() { outcomes <- commitRow(ctx, waiterCount) }()
	database.waitUntil("four waits have ended", func(Statistics) bool { return counter.counts[message.TypeAwaitBackup].Load() > 4 })
	require.EqualValues(t, waiterCount+1, counter.counts[message.TypeCommit].Load())
	require.Less(t, counter.counts[message.TypeAwaitBackup].Load(), int64(waiterCount))
	require.Zero(t, counter.counts[message.TypeHeartbeat].Load())
	cancel()
	require.ErrorIs(t, <-outcomes, context.Canceled)
	releaseLink()
	waiters.Wait()
	require.Len(t, exportRows(t, database.Client, "app"), 1+waiterCount)
}

func TestNextLeadershipInheritsTheBacklogAfterTheFinalization(t *testing.T) {
	t.Parallel()
	for version, expectedWait := range map[clusterconfig.Version]bool{clusterconfig.BacklogLimitVersion - 1: false, clusterconfig.BacklogLimitVersion: true} {
		database, releaseLink := newLimitedFixture(t, version)
		database.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
		former := database.Server
		database.SplitDatabase("app", keys.AppendIndexID(nil, 10))
		require.Zero(t, former.GetBacklogSize(), "the former leadership has ended")
		database.Restart()
		database.server.Store(database.Server)
		require.Equal(t, expectedWait, database.commitAndObserve(9, 1, releaseLink))
		releaseLink()
		database.flushChanges()
		database.Restart()
		database.server.Store(database.Server)
		require.False(t, database.commitAndObserve(9, 1, database.flushChanges))
	}
}

func TestGrowingBacklogIsUploadedBeforeTheNextRound(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	database.flushChanges()
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
	state := database.commitRows(makeRows(8, 1, 1, makeRandomValue(largeRowSize)))
	database.waitUntil("the backlog is uploaded", func(Statistics) bool { return database.isUploaded(state.version) })
}

func TestBaseImageHoldsNoCommit(t *testing.T) {
	t.Parallel()
	source, releaseLink := newDatabaseOverLimit(t)
	clone, _ := source.createClone("clone")
	require.False(t, clone.commitAndObserve(9, 1, releaseLink))
}
