package kvclient_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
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
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// A state of smallPairCount pairs is one commit, and one of largePairCount is staged.
const smallPairCount, largePairCount = 10, 10_000

var unlimitedHeader = kv.Header{Budget: storagetest.UnlimitedBudget}

func makePairs(count int, fill byte) (pairs []kv.Pair) {
	for number := range count {
		pairs = append(pairs, kv.Pair{Key: makeKey(number), Value: bytes.Repeat([]byte{fill}, 100)})
	}
	return pairs
}

// makeState yields two halves of pairs, and between them the result of interrupt, which may be nil.
func makeState(pairs []kv.Pair, interrupt func() error) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		if yield(pairs[:len(pairs)/2], nil) && (interrupt == nil || yield(nil, interrupt())) {
			yield(pairs[len(pairs)/2:], nil)
		}
	}
}

func exportPairs(t *testing.T, cluster kv.Cluster, name string) (exported []kv.Pair) {
	_, _, state, err := cluster.ExportDatabase(ctx, name)
	require.NoError(t, err)
	for pairs, err := range state {
		require.NoError(t, err)
		exported = append(exported, pairs...)
	}
	return exported
}

func restoreDatabase(cluster kv.Cluster, state kv.State) error {
	database, err := cluster.GetDatabase(ctx, "test")
	if err == nil {
		_, err = cluster.RestoreDatabase(ctx, "test", kv.Snapshot{Incarnation: database.Header.Incarnation}, state)
	}
	return err
}

func TestRestoreReplacesRowsAndUsageAndEndsTransactions(t *testing.T) {
	for _, count := range []int{0, smallPairCount, largePairCount} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			old := cluster.AddDatabase("test")
			cluster.SplitDatabase("test", makeKey(25))
			require.NoError(t, runImplicit(old, func(txn kv.Txn) error { return loadRows(txn, 50) }))
			holder := beginTxn(old, true)
			defer holder.Rollback()
			require.NoError(t, addToNumber(holder, 7, 1, kv.LockWait))
			before, err := cluster.GetDatabase(ctx, "test")
			require.NoError(t, err)

			expected := makePairs(count, 'y')
			replaced, err := cluster.RestoreDatabase(ctx, "test", kv.Snapshot{Incarnation: before.Header.Incarnation, Label: "old"}, makeState(expected, nil))
			require.NoError(t, err)
			require.Equal(t, expected, exportPairs(t, cluster, "test"))
			require.EqualValues(t, count*104, getUsage(t, cluster).StorageBytes)
			header, snapshots, err := cluster.ListSnapshots(ctx, "test")
			require.NoError(t, err)
			require.Equal(t, []kv.Snapshot{replaced}, snapshots)
			require.Equal(t, before.Header.GetCreationVersion(), header.GetCreationVersion())

			restored, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			writer := beginTxn(restored, true)
			defer writer.Rollback()
			require.NoError(t, addToNumber(writer, 7, 1, kv.LockNoWait))
			_, err = holder.Commit(ctx)
			require.Equal(t, kv.NewRestoredError(), err)
			waitUntilKeyCount(t, cluster, keys.DataSpace, count)
		})
	}
}

func TestRestoreAtEachStepOfATwoPhaseCommitEndsIt(t *testing.T) {
	for _, step := range []message.Type{message.TypeRegister, message.TypePrepare, message.TypeTakeVersion, message.TypeDecide} {
		var cluster *storagetest.Cluster
		var restoringOnce sync.Once
		cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
			if request.GetType() == step {
				restoringOnce.Do(func() { require.NoError(t, restoreDatabase(cluster, nil)) })
			}
			return nil
		})
		cluster.SplitDatabase("test", makeKey(5))
		require.Equal(t, kv.NewRestoredError(), runImplicit(database, func(txn kv.Txn) error {
			if step == message.TypeTakeVersion {
				txn.MarkSchemaChanged() // Any other small commit skips that step.
			}
			return loadRows(txn, 10)
		}), step)
		waitUntilKeyCount(t, cluster, keys.IntentSpace, 0)
		require.Zero(t, countStoredKeys(t, cluster, keys.DataSpace))
	}
}

func TestUnfinishedLoadIsInvisibleAndReclaimed(t *testing.T) {
	cluster, errSource := storagetest.NewCluster(t), errors.New("the source failed")
	large, small := makePairs(largePairCount, 'a'), makePairs(smallPairCount, 'b')
	_, err := cluster.CreateDatabaseFrom(ctx, "test", unlimitedHeader, makeState(large, func() error {
		_, err := cluster.GetDatabase(ctx, "test")
		require.ErrorIs(t, err, kv.ErrDatabaseNotFound)
		return errSource
	}))
	require.ErrorIs(t, err, errSource)
	waitUntilKeyCount(t, cluster, keys.DataSpace, 0)

	_, err = cluster.CreateDatabaseFrom(ctx, "test", unlimitedHeader, makeState(large, func() error {
		cluster.AddDatabase("test")
		return cluster.DeleteDatabase(ctx, "test")
	}))
	require.ErrorIs(t, err, kv.ErrLoadAborted)

	cluster.AddDatabase("test")
	for _, winner := range [][]kv.Pair{small, makePairs(largePairCount, 'c')} {
		err = restoreDatabase(cluster, makeState(large, func() error { return restoreDatabase(cluster, makeState(winner, nil)) }))
		require.ErrorIs(t, err, kv.ErrLoadAborted)
		require.Equal(t, winner, exportPairs(t, cluster, "test"))
	}

	err = restoreDatabase(cluster, makeState(large, func() error { return cluster.DeleteDatabase(ctx, "test") }))
	require.ErrorIs(t, err, kv.ErrLoadAborted)
	for _, space := range []keys.Space{keys.HeaderSpace, keys.DataSpace, keys.TaskSpace, keys.SnapshotSpace} {
		waitUntilKeyCount(t, cluster, space, 0)
	}
}

// chunkRecorder keeps every message.LoadChunk for a second delivery.
type chunkRecorder struct {
	kv.Sender
	mutex      sync.Mutex
	deliveries []func()
}

func (r *chunkRecorder) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == message.TypeLoadChunk {
		clusterKey, request := bytes.Clone(clusterKey), bytes.Clone(request)
		r.mutex.Lock()
		r.deliveries = append(r.deliveries, func() { _, _ = r.Sender.Send(ctx, clusterKey, request) })
		r.mutex.Unlock()
	}
	return r.Sender.Send(ctx, clusterKey, request)
}

func TestChunkDeliveredAfterItsLoadHasNoEffect(t *testing.T) {
	for _, sourceError := range []error{nil, errors.New("the source failed")} {
		cluster := storagetest.NewCluster(t)
		recorder := &chunkRecorder{Sender: cluster}
		var splittingOnce sync.Once
		client := cluster.NewClient(kvclient.Config{Sender: interceptingSender{recorder, func(request *message.Request) *message.Response {
			if request.GetType() == message.TypeLoadChunk {
				splittingOnce.Do(func() {
					cluster.AddDatabase("neighbor") // The new range then starts at a version above the load's.
					cluster.SplitIncarnation("test", request.Incarnation, makeKey(100))
				})
			}
			return nil
		}}})
		pairs := makePairs(largePairCount, 'a')
		_, err := client.CreateDatabaseFrom(ctx, "test", unlimitedHeader, makeState(pairs, func() error { return sourceError }))
		require.Equal(t, sourceError, err)
		if err == nil {
			require.Equal(t, pairs, exportPairs(t, cluster, "test"))
			database, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
				for _, pair := range pairs {
					err = errors.Join(err, txn.Delete(pair.Key))
				}
				return err
			}))
		}
		waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
		for _, deliver := range recorder.deliveries {
			deliver()
		}
		require.Zero(t, countStoredKeys(t, cluster, keys.DataSpace))
	}
}

func TestSplitDuringRestoreKeepsTheCatalogAtHome(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	require.NoError(t, runImplicit(cluster.AddDatabase("test"), func(txn kv.Txn) error { return loadRows(txn, 1000) }))
	var splitKey []byte
	var replacedIncarnation kv.Version
	client := cluster.NewClient(kvclient.Config{Sender: interceptingSender{cluster, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRestore {
			size, err := cluster.Server.MeasureRight(1, keys.DatabasesSpan.Start)
			require.NoError(t, err)
			require.Greater(t, size, int64((1000+largePairCount)*104))
			splitKey, _, err = cluster.Server.ChooseSplit(1)
			require.NoError(t, err)
			replacedIncarnation = request.Incarnation
		}
		return nil
	}}})
	require.NoError(t, restoreDatabase(client, makeState(makePairs(largePairCount, 'a'), nil)))
	require.True(t, bytes.HasPrefix(splitKey, keys.AppendIncarnation(keys.GetDatabasePrefix(splitKey), uint64(replacedIncarnation))))
}

func TestScanOfReplacedRowsFailsAfterASplit(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	old := cluster.AddDatabase("test")
	require.NoError(t, runImplicit(old, func(txn kv.Txn) error { return loadRows(txn, 50) }))
	reader := beginTxn(old, false)
	_, err := readNumber(reader, 0, kv.LockNone)
	require.NoError(t, err)
	require.NoError(t, restoreDatabase(cluster, makeState(makePairs(smallPairCount, 'a'), nil)))
	waitUntilKeyCount(t, cluster, keys.DataSpace, smallPairCount)
	cluster.SplitDatabase("test", makeKey(5))
	_, err = readNumber(reader, 40, kv.LockNone)
	require.Equal(t, kv.NewRestoredError(), err)
}

// A coordinator with an outdated range cache does not ask home, and sends its read to the right side of the split.
func TestRangeWithoutTheHeaderRefusesReclaimedRows(t *testing.T) {
	for _, splitsReplacedRows := range []bool{false, true} {
		cluster := storagetest.NewCluster(t)
		header, err := cluster.CreateDatabaseFrom(ctx, "test", unlimitedHeader, makeState(makePairs(50, 'a'), nil))
		require.NoError(t, err)
		require.NoError(t, restoreDatabase(cluster, makeState(makePairs(smallPairCount, 'b'), nil)))
		waitUntilKeyCount(t, cluster, keys.DataSpace, smallPairCount)
		if splitsReplacedRows {
			cluster.SplitIncarnation("test", header.Incarnation, makeKey(5))
		} else {
			cluster.SplitDatabase("test", makeKey(5))
		}
		request := message.Request{Incarnation: header.Incarnation, Snapshot: header.SchemaVersion, Body: &message.Read{Reads: []kv.Read{{Start: makeKey(40)}}}}
		dataPrefix := keys.AppendIncarnation(cluster.OpenChangeLog("test").GetHomeKey(), uint64(header.Incarnation))
		reply, err := cluster.Send(ctx, append(dataPrefix, makeKey(40)...), request.Append(nil))
		require.NoError(t, err)
		var response message.Response
		require.NoError(t, response.Decode(reply))
		require.Equal(t, message.StatusTooOld, response.Status)
	}
}

func TestExportFollowsChangesAndOmitsDroppedSpans(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	var readCount atomic.Int64
	client := cluster.NewClient(kvclient.Config{Sender: interceptingSender{cluster, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRead {
			readCount.Add(1)
		}
		return nil
	}}})
	const sequenceID = keys.FirstUserIndexID + 1
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
		return errors.Join(loadRows(txn, smallPairCount), txn.CreateSequence(sequenceID, kv.SequenceState{LastValue: 1}))
	}))
	expected := slices.Concat(makePairs(smallPairCount, 'x'), []kv.Pair{{Key: []byte{sequenceID}, Value: message.EncodeSequenceRecord(kv.SequenceState{LastValue: 1}, 0)}})
	require.Equal(t, expected, exportPairs(t, client, "test"))
	readCount.Store(0)
	require.Equal(t, expected, exportPairs(t, client, "test"))
	require.Zero(t, readCount.Load())

	require.NoError(t, beginTxn(database, false).SetSequence(ctx, kv.Sequence{ID: sequenceID}, kv.SequenceState{LastValue: 9}, false))
	require.True(t, bytes.HasPrefix(exportPairs(t, client, "test")[smallPairCount].Value, message.AppendSequenceState(nil, kv.SequenceState{LastValue: 9})))

	_, _, earlier, err := cluster.ExportDatabase(ctx, "test")
	require.NoError(t, err)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
		txn.DropSpan(keys.MakeIndexSpan(keys.FirstUserIndexID))
		txn.MarkSchemaChanged()
		return txn.Put([]byte{keys.AdvisoryLockIndexID, 1}, []byte{1})
	}))
	_, _, later, err := client.ExportDatabase(ctx, "test")
	require.NoError(t, err)
	for expectedCount, state := range map[int]kv.State{smallPairCount + 1: earlier, 1: later} {
		name := fmt.Sprint("clone", expectedCount)
		_, err = cluster.CreateDatabaseFrom(ctx, name, unlimitedHeader, state)
		require.NoError(t, err)
		require.Len(t, exportPairs(t, cluster, name), expectedCount)
	}
}

func TestStorageEnforcesSuspensionAndDeleteProtection(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	increment := func(txn kv.Txn) error { return addToNumber(txn, 1, 1, kv.LockWait) }
	_, err := cluster.UpdateDatabase(ctx, "test", kv.DatabaseUpdate{IsSuspended: new(true), IsDeleteProtected: new(true)})
	require.NoError(t, err)
	cluster.Restart()
	require.True(t, sqlstate.HasCode(runImplicit(database, increment), sqlstate.AdminShutdown))
	require.NoError(t, runImplicit(database.OpenForOperator(), increment))
	_, err = cluster.UpdateDatabase(ctx, "test", kv.DatabaseUpdate{IsSuspended: new(false)})
	require.NoError(t, err)
	require.NoError(t, runImplicit(database, increment))
	require.ErrorIs(t, cluster.DeleteDatabase(ctx, "test"), kv.ErrDeleteProtected)
}

func TestSuspensionEndsAPreparedTwoPhaseCommit(t *testing.T) {
	for _, rowCount := range []int{smallPairCount, largePairCount} {
		var cluster *storagetest.Cluster
		cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
			if request.GetType() == message.TypeTakeVersion || request.GetType() == message.TypeDecide {
				_, err := cluster.UpdateDatabase(ctx, "test", kv.DatabaseUpdate{IsSuspended: new(true)})
				require.NoError(t, err)
			}
			return nil
		})
		cluster.SplitDatabase("test", makeKey(5))
		writeRows := func(txn kv.Txn) error { return loadRows(txn, rowCount) }
		require.Equal(t, kv.NewSuspendedError(), runImplicit(database, writeRows))
		require.Empty(t, exportPairs(t, cluster, "test"))
		require.NoError(t, runImplicit(database.OpenForOperator(), writeRows))
	}
}

func TestLoadKeepsItsLeaseWhileItsStateYieldsNoRow(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	var renewalCount atomic.Int64
	client := cluster.NewClient(kvclient.Config{Sender: interceptingSender{cluster, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRenewLoad {
			renewalCount.Add(1)
		}
		return nil
	}}})
	_, err := client.CreateDatabaseFrom(ctx, "test", unlimitedHeader, makeState(makePairs(largePairCount, 'a'), func() error {
		expectedCount := renewalCount.Load() + 2
		require.Eventually(t, func() bool { return renewalCount.Load() >= expectedCount }, 30*time.Second, 10*time.Millisecond)
		return nil
	}))
	require.NoError(t, err)
}
