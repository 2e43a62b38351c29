package kvclient_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const bulkRowCount = 24_000

// gatedSender holds back the requests of one type until its gate opens.
type gatedSender struct {
	kv.Sender
	gatedType   message.Type
	arrived     chan struct{}
	gate        chan struct{}
	hasArrived  atomic.Bool
	openingOnce sync.Once
}

func (s *gatedSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == s.gatedType {
		if !s.hasArrived.Swap(true) {
			close(s.arrived)
		}
		<-s.gate
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func (s *gatedSender) openGate() { s.openingOnce.Do(func() { close(s.gate) }) }

// gatedTaskRunner holds back the server's resolutions until gate opens. The search at the start of a leadership needs no timer to find them.
type gatedTaskRunner struct {
	concurrency.TaskRunner
	gate chan struct{}
}

func (r *gatedTaskRunner) StartTask(ctx context.Context, databasePrefix []byte, task message.Task, done func(error)) {
	go func() {
		if task.Kind == message.TaskResolve {
			<-r.gate
		}
		r.TaskRunner.StartTask(ctx, databasePrefix, task, done)
	}()
}

// openGatedDatabase returns one database through the cluster, and through a gate. No lease or task timer expires.
func openGatedDatabase(t *testing.T, gatedType message.Type) (cluster *storagetest.Cluster, direct, gated kv.Database, sender *gatedSender) {
	tasks := &gatedTaskRunner{gate: make(chan struct{})}
	cluster = storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: storagetest.SlowClock, HistoryRetention: time.Microsecond, Client: tasks})
	tasks.TaskRunner = cluster.Client
	direct = cluster.AddDatabase("test")
	sender = &gatedSender{Sender: cluster, gatedType: gatedType, arrived: make(chan struct{}), gate: tasks.gate}
	t.Cleanup(sender.openGate)
	gated, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	return cluster, direct, gated, sender
}

func insertEveryOtherKey(database kv.Database, first int) error {
	return runImplicit(database, func(txn kv.Txn) (err error) {
		for key := first; key < bulkRowCount && err == nil; key += 2 {
			err = txn.Insert(ctx, makeKey(key), encodeNumber(int64(key)), makeViolation)
		}
		return err
	})
}

func countRows(t *testing.T, txn kv.Txn, lock kv.LockMode) int {
	pairs, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(1 << 20)}, kv.ReadOptions{Lock: lock})
	require.NoError(t, err)
	return len(pairs)
}

func TestStagedCommitIsVisibleBeforeItsResolution(t *testing.T) {
	cluster, direct, gated, _ := openGatedDatabase(t, message.TypeResolve)
	oldReader := beginTxn(direct, false)
	require.Zero(t, countRows(t, oldReader, kv.LockNone))
	require.NoError(t, insertEveryOtherKey(gated, 0))
	require.Zero(t, countStoredKeys(t, cluster, keys.DataSpace))

	number, err := readNumber(beginTxn(direct, false), 100, kv.LockNone)
	require.NoError(t, err)
	require.EqualValues(t, 100, number)
	require.Less(t, countStoredKeys(t, cluster, keys.DataSpace), bulkRowCount/4, "a point read resolves one chunk")
	require.ErrorIs(t, runImplicit(direct, func(txn kv.Txn) error { return txn.Insert(ctx, makeKey(5000), encodeNumber(1), makeViolation) }), errViolation)

	cluster.SplitDatabase("test", makeKey(10_001), makeKey(10_002), makeKey(10_004), makeKey(15_000))
	require.Equal(t, bulkRowCount/2, countRows(t, beginTxn(direct, false), kv.LockNone))
	require.Zero(t, countRows(t, oldReader, kv.LockNone))
	// A resolution can still be running when the scan returns. The gate stays closed and no timer expires, so none starts later.
	require.Eventually(t, func() bool {
		return countStoredKeys(t, cluster, keys.IntentSpace)+countStoredKeys(t, cluster, keys.ChunkSpace) == 0
	}, 10*time.Second, time.Millisecond)
}

func TestLimitedScanResolvesOnlyTheChunksThatItReaches(t *testing.T) {
	cluster, direct, gated, _ := openGatedDatabase(t, message.TypeResolve)
	require.NoError(t, insertEveryOtherKey(gated, 0))
	for isReverse, expectedKey := range map[bool]int{false: 0, true: bulkRowCount - 2} {
		txn, read := beginTxn(direct, false), kv.Read{Start: makeKey(0), End: makeKey(1 << 20), Reverse: isReverse, Limit: 1}
		var pairs []kv.Pair
		for hasMore := true; hasMore && len(pairs) == 0; {
			results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
			require.NoError(t, err)
			pairs, hasMore = results[0].Pairs, read.Advance(results[0])
		}
		require.Len(t, pairs, 1)
		require.Equal(t, makeKey(expectedKey), pairs[0].Key)
	}
	require.Less(t, countStoredKeys(t, cluster, keys.DataSpace), bulkRowCount/4)
	pairs, err := scanAll(beginTxn(direct, false), kv.Read{Start: makeKey(0), End: makeKey(1 << 20), Reverse: true}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, pairs, bulkRowCount/2)
}

func TestUndecidedChunksLockOnlyTheirKeys(t *testing.T) {
	_, direct, gated, sender := openGatedDatabase(t, message.TypeTakeVersion)
	committed := make(chan error)
	go func() { committed <- insertEveryOtherKey(gated, 0) }()
	<-sender.arrived
	require.Zero(t, countRows(t, beginTxn(direct, false), kv.LockNone))
	require.NoError(t, insertEveryOtherKey(direct, 1))
	require.Equal(t, bulkRowCount/2, countRows(t, beginTxn(direct, false), kv.LockNone))
	sender.openGate()
	require.NoError(t, <-committed)
	require.Equal(t, bulkRowCount, countRows(t, beginTxn(direct, false), kv.LockNone))
}

func TestDropCountsUnresolvedChunks(t *testing.T) {
	cluster, direct, gated, _ := openGatedDatabase(t, message.TypeResolve)
	require.NoError(t, insertEveryOtherKey(gated, 0))
	require.NoError(t, runImplicit(direct, func(txn kv.Txn) error {
		txn.DropSpan(keys.MakeIndexSpan(keys.FirstUserIndexID))
		txn.MarkSchemaChanged()
		return nil
	}))
	require.Eventually(t, func() bool {
		usage, err := direct.GetUsage(ctx)
		return err == nil && usage.StorageBytes == 0
	}, time.Minute, 5*time.Millisecond)
	waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
	require.Zero(t, countStoredKeys(t, cluster, keys.IntentSpace))
}

func TestLoadPastTheEndOfAnIndexVerifiesOnlyEarlierKeys(t *testing.T) {
	database := storagetest.NewDatabase(t)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(7), encodeNumber(1)) }))
	txn := beginTxn(database, true)
	defer txn.Rollback()
	for key := 8; key < 5*bulkRowCount; key++ {
		require.NoError(t, txn.Insert(ctx, makeKey(key), encodeNumber(1), makeViolation))
	}
	require.Less(t, txn.GetRoundTripCount(), 3)
	require.ErrorIs(t, txn.Insert(ctx, makeKey(bulkRowCount), encodeNumber(1), makeViolation), errViolation)
	require.ErrorIs(t, errors.Join(txn.Insert(ctx, makeKey(7), encodeNumber(1), makeViolation), txn.Check(ctx)), errViolation)
}

func TestLongLockingScanLocksTheRestOfItsSpan(t *testing.T) {
	database := storagetest.NewClusterWithClock(t, storagetest.SlowClock).AddDatabase("test")
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, bulkRowCount) }))
	holder, other := beginTxn(database, true), beginTxn(database, true)
	defer holder.Rollback()
	require.Equal(t, bulkRowCount, countRows(t, holder, kv.LockWait))
	for _, key := range []int{0, bulkRowCount - 1, bulkRowCount + 1} {
		_, err := readNumber(other, key, kv.LockNoWait)
		require.True(t, sqlstate.HasCode(err, sqlstate.LockNotAvailable), "key %d: %v", key, err)
	}
}

func TestLockingTheRowsOfALongScanNeedsFewRequests(t *testing.T) {
	const rowCount = 4 * bulkRowCount
	database := storagetest.NewClusterWithClock(t, storagetest.SlowClock).AddDatabase("test")
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, rowCount) }))
	holder := beginTxn(database, true)
	defer holder.Rollback()
	lockRequestCount := 0
	for scan, hasMore := (kv.Read{Start: makeKey(0), End: makeKey(rowCount)}), true; hasMore; {
		results, err := holder.Read(ctx, []kv.Read{scan}, kv.ReadOptions{})
		require.NoError(t, err)
		hasMore = scan.Advance(results[0])
		for _, pair := range results[0].Pairs {
			lockRequestCount -= holder.GetRoundTripCount()
			locked, err := holder.Read(ctx, []kv.Read{{Start: pair.Key}}, kv.ReadOptions{Lock: kv.LockWait, IsLockOnly: true})
			require.NoError(t, err)
			require.Len(t, locked[0].Pairs, 1)
			lockRequestCount += holder.GetRoundTripCount()
		}
	}
	require.Less(t, lockRequestCount, rowCount/4)
	for _, key := range []int{0, rowCount - 1} {
		_, err := readNumber(beginTxn(database, true), key, kv.LockNoWait)
		require.True(t, sqlstate.HasCode(err, sqlstate.LockNotAvailable), "key %d: %v", key, err)
	}
}

func TestScanSkipsTheOldVersionsOfABufferedKey(t *testing.T) {
	txn := beginTxn(storagetest.NewDatabase(t), true)
	defer txn.Rollback()
	savepoints := []kv.Savepoint{txn.Savepoint()}
	for number := int64(1); number <= 40; number++ {
		require.NoError(t, errors.Join(txn.Put(makeKey(1), encodeNumber(number)), txn.Put(makeKey(2), encodeNumber(number))))
		savepoints = append(savepoints, txn.Savepoint())
	}
	for number, savepoint := range savepoints[1:] {
		pairs, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(3), Reverse: number%2 == 0}, kv.ReadOptions{Before: savepoint})
		require.NoError(t, err)
		require.Len(t, pairs, 2)
		require.Equal(t, [2]int64{int64(number + 1), int64(number + 1)}, [2]int64{decodeNumber(pairs[0].Value), decodeNumber(pairs[1].Value)})
	}
}
