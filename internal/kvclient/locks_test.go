package kvclient_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// tryLock returns the SQLSTATE of a locking read of key 1, or nothing if it succeeds.
func tryLock(txn kv.Txn, mode kv.LockMode) sqlstate.Code {
	if _, err := readNumber(txn, 1, mode); err != nil {
		return sqlstate.Convert(err).Code
	}
	return ""
}

func TestSharedLocksExcludeOnlyWriters(t *testing.T) {
	forEachLayout(t, func(t *testing.T, database kv.Database) {
		first, second, writer := beginTxn(database, true), beginTxn(database, true), beginTxn(database, true)
		require.Empty(t, tryLock(first, kv.LockWait|kv.ForShare))
		require.Empty(t, tryLock(second, kv.LockNoWait|kv.ForShare))
		require.Equal(t, sqlstate.LockNotAvailable, tryLock(writer, kv.LockNoWait))
		require.Equal(t, sqlstate.LockNotAvailable, tryLock(first, kv.LockNoWait))
		second.Rollback()
		require.NoError(t, addToNumber(first, 1, 1, kv.LockWait))
		require.Equal(t, sqlstate.LockNotAvailable, tryLock(writer, kv.LockNoWait|kv.ForShare))
		requireCommit(t, first)
		number, err := readNumber(writer, 1, kv.LockWait|kv.ForShare)
		require.NoError(t, err)
		require.EqualValues(t, 1, number)
	})
}

func TestConcurrentUpgradesOfASharedLockDeadlock(t *testing.T) {
	database := storagetest.NewDatabase(t)
	txns, outcomes := []kv.Txn{beginTxn(database, true), beginTxn(database, true)}, make(chan sqlstate.Code, 2)
	for _, txn := range txns {
		require.Empty(t, tryLock(txn, kv.LockWait|kv.ForShare))
	}
	for _, txn := range txns {
		go func() {
			defer txn.Rollback()
			outcomes <- tryLock(txn, kv.LockWait)
		}()
	}
	require.Equal(t, sqlstate.DeadlockDetected, <-outcomes)
	require.Empty(t, <-outcomes)
}

// overtakenSender holds back each locking read until the transaction's TypeUnlock has been answered.
type overtakenSender struct {
	*storagetest.Cluster
	heldRequest []byte
	delivered   chan error
}

func (s *overtakenSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if err := request.Decode(encoded); err != nil {
		return nil, err
	}
	if read, isRead := request.Body.(*message.Read); isRead && read.Lock == kv.LockWait {
		s.heldRequest = request.Append(nil)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	reply, err := s.Cluster.Send(ctx, clusterKey, encoded)
	if request.GetType() == message.TypeUnlock {
		_, err := s.Cluster.Send(ctx, clusterKey, s.heldRequest)
		s.delivered <- err
	}
	return reply, err
}

func TestCanceledRequestTakesNoLockAfterTheRollback(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	sender := &overtakenSender{Cluster: cluster, delivered: make(chan error)}
	delayed, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	canceled := beginTxn(delayed, true)
	_, err = canceled.Read(canceledContext, []kv.Read{{Start: makeKey(1)}}, kv.ReadOptions{Lock: kv.LockWait})
	require.ErrorIs(t, err, context.Canceled)
	canceled.Rollback()
	require.NoError(t, <-sender.delivered)
	require.Empty(t, tryLock(beginTxn(database, true), kv.LockNoWait))
}

// Home waits for the proposal of a message.Request.Dependency only if the request names its snapshot.
func TestRegistrationNamesTheSnapshotOfItsReads(t *testing.T) {
	var registeredSnapshot atomic.Uint64
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRegister {
			registeredSnapshot.Store(uint64(request.Snapshot))
		}
		return nil
	})
	txn := beginTxn(database, false)
	require.NoError(t, addToNumber(txn, 1, 1, kv.LockWait))
	cluster.SplitDatabase("test", makeKey(1))
	requireCommit(t, txn)
	require.NotZero(t, registeredSnapshot.Load())
}

func TestRollbackOfABlockWaitsForTheReleaseOfItsRowLocks(t *testing.T) {
	var unlockCount atomic.Int32
	_, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeUnlock {
			unlockCount.Add(1)
		}
		return nil
	})
	for range 20 {
		block, previousCount := beginTxn(database, true), unlockCount.Load()
		require.Empty(t, tryLock(block, kv.LockWait))
		block.Rollback()
		require.Greater(t, unlockCount.Load(), previousCount)
	}
}

func TestImplicitTransactionWaitsForTheReleaseOfItsRowLocks(t *testing.T) {
	for name, end := range map[string]func(kv.Txn){
		"rollback":              kv.Txn.Rollback,
		"commit without writes": func(txn kv.Txn) { requireCommit(t, txn) },
		"deadlock": func(txn kv.Txn) {
			_, err := readNumber(txn, 2, kv.LockWait)
			require.ErrorIs(t, err, kv.ErrConflict)
		},
	} {
		var unlockCount atomic.Int32
		var isEnding atomic.Bool
		_, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
			if request.GetType() == message.TypeUnlock {
				unlockCount.Add(1)
			} else if name == "deadlock" && isEnding.Load() {
				return &message.Response{Status: message.StatusDeadlock}
			}
			return nil
		})
		for range 20 {
			txn, previousCount := beginTxn(database, false), unlockCount.Load()
			require.Empty(t, tryLock(txn, kv.LockWait))
			isEnding.Store(true)
			end(txn)
			require.Greater(t, unlockCount.Load(), previousCount, name)
			isEnding.Store(false)
			txn.Rollback()
		}
	}
}

func TestRepeatedDeadlockVictimsRunOneAtATime(t *testing.T) {
	database := storagetest.NewDatabase(t)
	for key, replayCount := range []int{3, 2, 3} {
		txn := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), ReplayCount: replayCount})
		t.Cleanup(txn.Rollback)
		txn.SetLockTimeout(time.Millisecond)
		_, err := readNumber(txn, key, kv.LockWait)
		require.Equal(t, key == 2, sqlstate.HasCode(err, sqlstate.LockNotAvailable), "key %d: %v", key, err)
	}
}

// A session checks a statement again before it reports the error.
func TestViolationSurvivesAnUpdateOfTheExistingRow(t *testing.T) {
	forEachLayout(t, func(t *testing.T, database kv.Database) {
		inserter, errDuplicate := beginTxn(database, false), errors.New("duplicate key")
		require.NoError(t, inserter.Insert(ctx, makeKey(1), makeCounterRow(0), func() error { return errDuplicate }))
		for count := range 2 {
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(1), makeCounterRow(count)) }))
			require.ErrorIs(t, inserter.Check(ctx), errDuplicate)
		}
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Delete(makeKey(1)) }))
		require.NoError(t, inserter.Put(makeKey(2), makeCounterRow(0)))
		_, err := inserter.Commit(ctx)
		require.ErrorIs(t, err, kv.ErrConflict)
	})
}

// The retry of a block can repeat a read-only subtransaction while the block still holds the locks of its first execution.
func TestReadWithoutALockIsValidatedBesideEarlierLocks(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(1))
	block := beginTxn(database, true)
	defer block.Rollback()
	require.NoError(t, addToNumber(block, 1, 1, kv.LockWait))
	block.DescribeStatement(kv.Statement{IsReadOnly: true})
	_, err := readNumber(block, 2, kv.LockNone)
	require.NoError(t, err)
	putKey(t, database, 2, encodeNumber(1))
	block.DescribeStatement(kv.Statement{})
	_, err = block.Commit(ctx)
	require.ErrorIs(t, err, kv.ErrConflict)
}

func TestStatementThatContinuesAfterADeadlockLocksItsWritesAgain(t *testing.T) {
	_, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.Locker != nil && request.Locker.ReleaseEnd != 0 {
			return &message.Response{Status: message.StatusDeadlock}
		}
		return nil
	})
	txn := beginTxn(database, false)
	defer txn.Rollback()
	// After two restarts, the transaction locks its reads and writes.
	require.NoError(t, errors.Join(txn.RestartStatement(ctx), txn.RestartStatement(ctx), addToNumber(txn, 1, 1, kv.LockWait), txn.Check(ctx)))
	savepoint := txn.Savepoint()
	require.NoError(t, addToNumber(txn, 2, 1, kv.LockWait))
	txn.RollbackTo(savepoint)
	txn.ReleaseLocks(ctx)
	require.NoError(t, addToNumber(txn, 3, 1, kv.LockWait))
	locks, err := database.ListLocks(ctx)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(locks, func(lock kv.LockInfo) bool { return lock.Mode == "Write" && bytes.Equal(lock.Span.Start, makeKey(1)) }))
}
