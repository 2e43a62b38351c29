package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

var restartLock = message.Lock{Span: queryLockSpan, Mode: message.ModeWrite}

// loseDeadlockToWorker returns an autocommit statement that has read the index entry 9 and requested rows 1 to 3, and the block
// that held row 1 and has now been granted the write of that entry.
func loseDeadlockToWorker(t *testing.T) (statement, worker *transaction) {
	f := newFixture(t)
	statement, worker = f.begin(), f.begin()
	statement.locker.ReplayCount, statement.locker.Writes = 3, true
	claim := makeLock(message.ModeRow, 1)
	claim.IsVisible = true
	require.Equal(t, Granted, worker.acquire(claim, makeLock(message.ModeWrite, 1)))
	require.Equal(t, Granted, statement.acquire(restartLock, makeLock(message.ModeShared, 9)))
	token := f.Find(statement.id).GetToken()
	require.Equal(t, Waiting, worker.acquire(makeLock(message.ModeWrite, 9)))
	read := makeShownRead(1, 1)
	read.IsVisible = false
	require.Equal(t, Granted, statement.acquire(read))
	require.Equal(t, Canceled, statement.acquire(makeLock(message.ModeRow, 1), makeLock(message.ModeRow, 2), makeLock(message.ModeRow, 3)))
	require.Equal(t, Granted, worker.poll())
	require.NotEqual(t, token, f.Find(statement.id).GetToken())
	return statement, worker
}

func TestRepeatedAutocommitVictimRetainsItsFreeRows(t *testing.T) {
	statement, worker := loseDeadlockToWorker(t)
	worker.commit()
	nextWorker := worker.begin()
	nextWorker.locker.IsNoWait = true
	require.Equal(t, Unavailable, nextWorker.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Granted, nextWorker.acquire(makeLock(message.ModeRow, 1)))
	require.Equal(t, Granted, statement.acquire(makeLock(message.ModeRow, 2), makeLock(message.ModeRow, 3)))
}

func TestRetainedRowLockMakesNoOtherTransactionAVictim(t *testing.T) {
	statement, worker := loseDeadlockToWorker(t)
	block := worker.begin()
	require.Equal(t, Granted, block.acquire(makeLock(message.ModeRow, 4)))
	require.Equal(t, Waiting, statement.acquire(makeLock(message.ModeRow, 4)))
	require.Equal(t, Granted, block.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Waiting, worker.acquire(makeLock(message.ModeRow, 3)))
}

func TestNoRequestQueuesBehindAWaitForTheRestartLock(t *testing.T) {
	f := newFixture(t)
	holder, waiter, writer := f.begin(), f.begin(), f.begin()
	require.Equal(t, Granted, holder.acquire(restartLock))
	require.Equal(t, Waiting, waiter.acquire(tableRead, restartLock))
	require.Equal(t, Granted, writer.acquire(makeLock(message.ModeWrite, 1)))
	holder.commit()
	require.Equal(t, Waiting, waiter.poll())
	writer.commit()
	require.Equal(t, Granted, waiter.poll())
	require.Len(t, f.Find(waiter.id).locks, 2)
}

// beginRestartedStatement returns the holder of the restart lock.
func beginRestartedStatement(f *fixture) *transaction {
	statement := f.begin()
	statement.locker.ReplayCount, statement.locker.Writes = 3, true
	require.Equal(f.t, Granted, statement.acquire(restartLock))
	return statement
}

// closeCycleWithBlock returns the outcome of the statement's request for the row of a block that waits for the statement's read.
func closeCycleWithBlock(statement, block *transaction) Outcome {
	claim := makeLock(message.ModeRow, 1)
	claim.IsVisible = true
	require.Equal(block.t, Granted, block.acquire(claim))
	require.Equal(block.t, Granted, statement.acquire(makeLock(message.ModeShared, 9)))
	require.Equal(block.t, Waiting, block.acquire(makeLock(message.ModeWrite, 9)))
	return statement.acquire(makeLock(message.ModeRow, 1))
}

func TestVictimRetainsNoRowThatAnyRequestAwaits(t *testing.T) {
	f := newFixture(t)
	statement, block, rowWaiter, restartWaiter := beginRestartedStatement(f), f.begin(), f.begin(), f.begin()
	require.Equal(t, Granted, statement.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Waiting, rowWaiter.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Waiting, restartWaiter.acquire(restartLock))
	require.Equal(t, Canceled, closeCycleWithBlock(statement, block))
	require.Equal(t, Granted, block.poll())
	require.Equal(t, Granted, rowWaiter.poll())
	require.Equal(t, Waiting, restartWaiter.poll())
}

func TestRestartsWithRowLocksAreBounded(t *testing.T) {
	f := newFixture(t)
	statement := beginRestartedStatement(f)
	for range maxRetainingRestartCount {
		block := f.begin()
		require.Equal(t, Canceled, closeCycleWithBlock(statement, block))
		block.commit()
	}
	require.Equal(t, Deadlock, closeCycleWithBlock(statement, f.begin()))
}
