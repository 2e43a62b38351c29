package kvclient_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func putKey(t *testing.T, database kv.Database, key int, value []byte) {
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(key), value) }))
}

func TestCommitVerifiesConditionsInDroppedSpans(t *testing.T) {
	for name, testCase := range map[string]struct {
		addConditions func(kv.Txn) error
		before, after []byte
	}{
		"insert":    {func(txn kv.Txn) error { return loadRows(txn, 3) }, nil, encodeNumber(1)},
		"bulk load": {func(txn kv.Txn) error { return loadRows(txn, 5000) }, nil, encodeNumber(1)},
		"reference": {func(txn kv.Txn) error { return txn.Require(ctx, makeKey(2), makeViolation) }, encodeNumber(1), nil},
	} {
		t.Run(name, func(t *testing.T) {
			forEachLayout(t, func(t *testing.T, database kv.Database) {
				putKey(t, database, 2, testCase.before)
				migration := beginTxn(database, false)
				defer migration.Rollback()
				require.NoError(t, testCase.addConditions(migration))
				require.NoError(t, migration.Check(ctx))
				putKey(t, database, 2, testCase.after)
				migration.DropSpan(keys.MakeIndexSpan(keys.FirstUserIndexID))
				migration.MarkSchemaChanged()
				require.NoError(t, migration.Put(makeIndexKey(keys.CatalogIndexID), encodeNumber(1)))
				_, err := migration.Commit(ctx)
				require.ErrorIs(t, err, kv.ErrConflict)
			})
		})
	}
}

// The success of a load shows that its keys were absent, even if a rollback then discards it.
func TestRolledBackBulkLoadRemainsARead(t *testing.T) {
	for _, keptCount := range []int{0, 5000} {
		t.Run(fmt.Sprint(keptCount, " kept rows"), func(t *testing.T) {
			forEachLayout(t, func(t *testing.T, database kv.Database) {
				loader := beginTxn(database, false)
				defer loader.Rollback()
				require.NoError(t, loadRows(loader, keptCount))
				savepoint := loader.Savepoint()
				for key := keptCount; key < keptCount+5000; key++ {
					require.NoError(t, loader.Insert(ctx, makeKey(key), encodeNumber(1), makeViolation))
				}
				require.NoError(t, loader.Check(ctx))
				loader.RollbackTo(savepoint)
				putKey(t, database, keptCount+7, encodeNumber(2))
				require.NoError(t, loader.Put(makeKey(20_000), encodeNumber(1)))
				_, err := loader.Commit(ctx)
				require.ErrorIs(t, err, kv.ErrConflict)
			})
		})
	}
}

func TestLostLocksVerifyAKeyThatIsNewerThanTheSnapshot(t *testing.T) {
	const parent, child = 5, 6
	for _, isRolledBack := range []bool{false, true} {
		var insertParent func()
		cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
			if request.GetType() == message.TypeCheckConditions && request.Locker == nil && insertParent != nil {
				insertParent()
			}
			return nil
		})
		cluster.SplitDatabase("test", makeKey(parent))
		other, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		// The parent commits after home has chosen the snapshot, and before its own range checks it.
		insertParent = func() { putKey(t, other, parent, makeCounterRow(1)) }
		block := beginTxn(database, true)
		require.NoError(t, block.Put(makeKey(child), makeCounterRow(1)))
		savepoint := block.Savepoint()
		require.NoError(t, block.Require(ctx, makeKey(parent), makeViolation))
		require.NoError(t, block.Check(ctx))
		if isRolledBack {
			block.RollbackTo(savepoint)
		}
		insertParent = nil
		cluster.Restart()
		putKey(t, other, parent, nil)
		_, err = block.Commit(ctx)
		require.ErrorIs(t, err, kv.ErrConflict, "rolled back: %v", isRolledBack)
		block.Rollback()
	}
}

// A span lock covers the write, so nothing else would send a request.
func TestWriteWithoutALockRequestNoticesADeletedDatabase(t *testing.T) {
	cluster, database := openInterceptedDatabase(t, func(*message.Request) *message.Response { return nil })
	block := beginTxn(database, true)
	defer block.Rollback()
	require.NoError(t, loadRows(block, 5000))
	require.NoError(t, block.Check(ctx))
	require.NoError(t, cluster.DeleteDatabase(ctx, "test"))
	block.StartStatement()
	block.DescribeStatement(kv.Statement{Writes: true})
	require.NoError(t, block.Create(makeKey(6000), encodeNumber(1)))
	require.True(t, sqlstate.HasCode(block.CheckWrite(ctx), sqlstate.DatabaseDropped))
}

// A deposed leader of the key's range could report a key that has been deleted, and the commit trusts the lock.
func TestConditionOutsideHomeNeedsAConfirmedLeader(t *testing.T) {
	var flags []message.Flags
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeCheckConditions && request.Locker == nil {
			flags = append(flags, request.Flags&message.FlagSkipConfirm)
		}
		return nil
	})
	cluster.SplitDatabase("test", makeKey(5))
	putKey(t, database, 5, encodeNumber(1))
	block := beginTxn(database, true)
	defer block.Rollback()
	require.NoError(t, addToNumber(block, 1, 1, kv.LockWait))
	require.NoError(t, block.Require(ctx, makeKey(5), makeViolation))
	require.NoError(t, block.CheckWrite(ctx))
	require.NotEmpty(t, flags)
	require.NotContains(t, flags, message.FlagSkipConfirm)
}

// The locks are lost between the request to home and the check in the key's range. A commit in between changes both the
// key and an earlier read, so no state has that read and the absence of the key.
func TestConditionOutsideHomeIsConsistentWithEarlierReads(t *testing.T) {
	var onRemoteCheck func()
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeCheckConditions && request.Locker == nil && onRemoteCheck != nil {
			interleave := onRemoteCheck
			onRemoteCheck = nil
			interleave()
		}
		return nil
	})
	other, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	putKey(t, other, 5, encodeNumber(1))
	cluster.SplitDatabase("test", makeKey(5))
	block := beginTxn(database, true)
	defer block.Rollback()
	_, err = readNumber(block, 6, kv.LockNone)
	require.NoError(t, err)
	onRemoteCheck = func() {
		cluster.Restart()
		require.NoError(t, runImplicit(other, func(txn kv.Txn) error {
			return errors.Join(txn.Delete(makeKey(5)), txn.Put(makeKey(6), encodeNumber(1)))
		}))
	}
	require.NoError(t, block.Insert(ctx, makeKey(5), encodeNumber(2), makeViolation))
	require.ErrorIs(t, block.Check(ctx), kv.ErrConflict)
}

func TestCondensedReadsKeepTheVersionOfACondition(t *testing.T) {
	forEachLayout(t, func(t *testing.T, database kv.Database) {
		prober := beginTxn(database, false)
		defer prober.Rollback()
		savepoint := prober.Savepoint()
		require.NoError(t, errors.Join(prober.Insert(ctx, makeKey(2), encodeNumber(1), makeViolation), prober.Check(ctx)))
		putKey(t, database, 2, encodeNumber(2))
		var reads []kv.Read
		for key := range 5000 {
			reads = append(reads, kv.Read{Start: makeKey(10 + key)})
		}
		// The snapshot has the key, which the insert has found absent. Only a blind read accepts that.
		_, err := prober.Read(ctx, reads[:1], kv.ReadOptions{Lock: kv.LockWait, IsBlind: true})
		require.NoError(t, err)
		prober.RollbackTo(savepoint)
		_, err = prober.Read(ctx, reads, kv.ReadOptions{})
		require.NoError(t, errors.Join(err, prober.Put(makeKey(3), encodeNumber(1))))
		_, err = prober.Commit(ctx)
		require.ErrorIs(t, err, kv.ErrConflict)
	})
}

func TestConditionThatHoldsOnlyAfterTheSnapshotAdvancesIt(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		cluster := storagetest.NewCluster(t)
		database := cluster.AddDatabase("test")
		if isSplit {
			cluster.SplitDatabase("test", makeKey(1))
		}
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(1), encodeNumber(1)) }))
		childWriter, reinserter := beginTxn(database, false), beginTxn(database, false)
		_, err := readNumber(childWriter, 0, kv.LockNone)
		require.NoError(t, err)
		_, err = readNumber(reinserter, 1, kv.LockNone)
		require.NoError(t, err)
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
			return errors.Join(txn.Delete(makeKey(1)), txn.Put(makeKey(2), encodeNumber(2)))
		}))

		require.NoError(t, childWriter.Require(ctx, makeKey(2), makeViolation))
		require.NoError(t, childWriter.Check(ctx))
		parent, err := readNumber(childWriter, 2, kv.LockNone)
		require.NoError(t, err)
		require.EqualValues(t, 2, parent)

		require.NoError(t, reinserter.Insert(ctx, makeKey(1), encodeNumber(1), makeViolation))
		require.ErrorIs(t, reinserter.Check(ctx), kv.ErrConflict)
	}
}

func TestConditionMustHoldAtTheSnapshotOfALaterRead(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(kv.Txn) error
		expected error
	}{
		"deleted parent": {func(txn kv.Txn) error { return txn.Delete(makeKey(1)) }, kv.ErrConflict},
		"inserted key":   {func(txn kv.Txn) error { return txn.Put(makeKey(2), encodeNumber(2)) }, kv.ErrConflict},
		"updated parent": {func(txn kv.Txn) error { return txn.Put(makeKey(1), []byte{fields.RowHeader}) }, nil},
	} {
		for _, isSplit := range []bool{false, true} {
			for _, hasSnapshot := range []bool{false, true} {
				cluster := storagetest.NewCluster(t)
				database := cluster.AddDatabase("test")
				if isSplit {
					cluster.SplitDatabase("test", makeKey(1))
				}
				require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(1), []byte{fields.RowHeader}) }))
				childWriter := beginTxn(database, false)
				if hasSnapshot {
					_, err := readNumber(childWriter, 0, kv.LockNone)
					require.NoError(t, err)
				}
				require.NoError(t, childWriter.Require(ctx, makeKey(1), makeViolation))
				require.NoError(t, childWriter.Insert(ctx, makeKey(2), encodeNumber(1), makeViolation))
				require.NoError(t, childWriter.Check(ctx))
				require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
					return errors.Join(testCase.change(txn), txn.Put(makeKey(3), encodeNumber(3)))
				}))

				childWriter.StartStatement()
				_, err := readNumber(childWriter, 3, kv.LockWait)
				require.ErrorIs(t, err, testCase.expected, "%s, isSplit = %t, hasSnapshot = %t", name, isSplit, hasSnapshot)
				require.ErrorIs(t, childWriter.RestartStatement(ctx), testCase.expected)
				childWriter.Rollback()
			}
		}
	}
}

func TestBulkConditionMustHoldAtTheSnapshotOfTheOutput(t *testing.T) {
	const parentCount, childCount = 6000, 5000
	lastParent, lastChild := makeKey(parentCount-1), makeKey(parentCount+childCount-1)
	for name, testCase := range map[string]struct {
		change   func(kv.Txn) error
		expected error
	}{
		"deleted parent": {func(txn kv.Txn) error { return txn.Delete(lastParent) }, kv.ErrConflict},
		"inserted key":   {func(txn kv.Txn) error { return txn.Put(lastChild, encodeNumber(2)) }, kv.ErrConflict},
		"updated parent": {func(txn kv.Txn) error { return txn.Put(lastParent, encodeNumber(2)) }, nil},
		"other key":      {func(txn kv.Txn) error { return txn.Put(makeKey(parentCount+childCount), encodeNumber(2)) }, nil},
	} {
		// An interactive transaction loses its locks, in a split database.
		for _, isInteractive := range []bool{false, true} {
			cluster := storagetest.NewCluster(t)
			database := cluster.AddDatabase("test")
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, parentCount) }))
			if isInteractive {
				cluster.SplitDatabase("test", makeKey(parentCount/2))
			}
			loader := beginTxn(database, isInteractive)
			for index := range parentCount {
				require.NoError(t, loader.Require(ctx, makeKey(index), makeViolation))
			}
			for index := range childCount {
				require.NoError(t, loader.Insert(ctx, makeKey(parentCount+index), encodeNumber(1), makeViolation))
			}
			require.NoError(t, errors.Join(loader.Check(ctx), loader.CheckBulkConditions(ctx)))
			if isInteractive {
				cluster.Restart()
			}
			signal := []byte{keys.FirstUserIndexID + 1, 1}
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return errors.Join(testCase.change(txn), txn.Put(signal, encodeNumber(3))) }))

			loader.StartStatement()
			_, err := loader.Read(ctx, []kv.Read{{Start: signal}}, kv.ReadOptions{Lock: kv.LockWait})
			require.NoError(t, errors.Join(err, loader.Check(ctx)))
			require.ErrorIs(t, loader.CheckWrite(ctx), testCase.expected, "%s, isInteractive = %t", name, isInteractive)
			require.ErrorIs(t, loader.CheckBulkConditions(ctx), testCase.expected, "%s, isInteractive = %t", name, isInteractive)
			require.ErrorIs(t, loader.RestartStatement(ctx), testCase.expected)
			loader.Rollback()
		}
	}
}

func TestBulkConditionsOfUnchangedIndexesNeedOneRequest(t *testing.T) {
	database := storagetest.NewDatabase(t)
	loader := beginTxn(database, false)
	defer loader.Rollback()
	require.NoError(t, loadRows(loader, 10_000))
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put([]byte{keys.FirstUserIndexID + 1, 1}, encodeNumber(1)) }))
	_, err := readNumber(loader, 10_000, kv.LockNone)
	require.NoError(t, errors.Join(err, loader.Check(ctx)))
	startCount := loader.GetRoundTripCount()
	require.NoError(t, errors.Join(loader.CheckBulkConditions(ctx), loader.CheckBulkConditions(ctx)))
	require.Equal(t, startCount+1, loader.GetRoundTripCount())
}

func TestInsertsAfterABulkWriteDoNotRepeatItsVerification(t *testing.T) {
	const rowCount = 10_000
	for _, readsFirst := range []bool{false, true} {
		database := storagetest.NewDatabase(t)
		loader := beginTxn(database, false)
		writeOtherKey := func() {
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put([]byte{keys.FirstUserIndexID + 1, 1}, encodeNumber(1)) }))
		}
		readAndCheck := func() {
			_, err := loader.Read(ctx, []kv.Read{{Start: []byte{keys.FirstUserIndexID + 2, 1}}}, kv.ReadOptions{})
			require.NoError(t, errors.Join(err, loader.Check(ctx), loader.CheckBulkConditions(ctx)))
		}
		if readsFirst {
			readAndCheck()
		}
		writeOtherKey()
		require.NoError(t, loadRows(loader, rowCount))
		writeOtherKey()
		readAndCheck()
		for _, insertCount := range []int{1, rowCount} {
			for index := range insertCount {
				require.NoError(t, loader.Insert(ctx, makeKey(rowCount+insertCount+index), encodeNumber(1), makeViolation))
			}
			require.NoError(t, loader.Check(ctx))
			startCount := loader.GetRoundTripCount()
			require.NoError(t, loader.CheckBulkConditions(ctx))
			require.Equal(t, startCount, loader.GetRoundTripCount(), "readsFirst = %t, insertCount = %d", readsFirst, insertCount)
		}
		loader.Rollback()
	}
}

func TestBulkInsertOfAKeyThatWasDeletedAfterTheSnapshotConflicts(t *testing.T) {
	const rowCount = 10_000
	database := storagetest.NewDatabase(t)
	lastKey := makeKey(rowCount - 1)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(lastKey, encodeNumber(1)) }))
	loader := beginTxn(database, false)
	defer loader.Rollback()
	_, err := readNumber(loader, rowCount-1, kv.LockNone)
	require.NoError(t, err)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Delete(lastKey) }))
	require.ErrorIs(t, errors.Join(loadRows(loader, rowCount), loader.Check(ctx), loader.CheckBulkConditions(ctx)), kv.ErrConflict)
}

func TestRowCountsAfterABulkWriteTakeABoundedNumberOfPasses(t *testing.T) {
	const rowCount = 10_000
	var validationCount atomic.Int64
	_, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeValidate {
			validationCount.Add(1)
		}
		return nil
	})
	loader := beginTxn(database, false)
	defer loader.Rollback()
	require.NoError(t, loadRows(loader, rowCount))
	for index := range 10 {
		validationCount.Store(0)
		putKey(t, database, rowCount+index, encodeNumber(1))
		loader.StartStatement()
		_, err := readNumber(loader, rowCount+index, kv.LockWait)
		require.NoError(t, errors.Join(err, loader.CheckWrite(ctx)))
		require.Equal(t, index < 4, validationCount.Load() > 0, "statement %d", index)
	}
}
