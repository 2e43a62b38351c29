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
