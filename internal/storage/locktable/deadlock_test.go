package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestConfirmedPredictionThatClosesACycleIsResolved(t *testing.T) {
	f := newFixture(t)
	statement, block, holder, other := f.begin(), f.beginBlock(7), f.begin(), f.beginBlock(7)
	other.locker.SkipsAdmission = true
	require.Equal(t, Granted, statement.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Granted, block.acquire(makeShownRead(1, 1)))
	require.Equal(t, Waiting, block.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Granted, holder.acquire(makeLock(message.ModeRow, 4)))
	require.Equal(t, Waiting, statement.acquire(makeLock(message.ModeRow, 1), makeLock(message.ModeRow, 4)))
	f.advance(TickInterval)
	// This write confirms the update lock of block, for which statement then waits too.
	require.Equal(t, Granted, other.acquire(makeShownRead(1, 3)))
	require.Equal(t, Granted, other.acquire(makeLock(message.ModeWrite, 3)))
	holder.commit()
	f.advance(TickInterval)
	require.NotEqual(t, Waiting, statement.poll())
}

func TestRollbackThatClosesACycleIsResolved(t *testing.T) {
	f := newFixture(t)
	first, second, holder := f.begin(), f.begin(), f.begin()
	undone, later := makeLock(message.ModeCommit, 1), makeLock(message.ModeRow, 2)
	undone.Position, later.Position = 1, 2
	require.Equal(t, Granted, first.acquire(undone))
	require.Equal(t, Granted, second.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Granted, holder.acquire(makeLock(message.ModeRow, 4)))
	require.Equal(t, Waiting, first.acquire(later))
	require.Equal(t, Waiting, second.acquire(makeLock(message.ModeCommit, 1), makeLock(message.ModeRow, 4)))
	f.advance(TickInterval)
	// The lock of the undone write becomes a read lock, which excludes the other write.
	f.RollBack(f.Find(first.id), &message.Locker{ReleaseStart: 1, ReleaseEnd: 2}, f.now)
	holder.commit()
	f.advance(TickInterval)
	require.Equal(t, Deadlock, second.poll())
}

func TestDeadlockedReaderPassesATableLockAndKeepsItsLocks(t *testing.T) {
	f := newFixture(t)
	writer, reader := f.begin(), f.begin()
	reader.locker.IsOptional = true
	otherTable := tableRead
	otherTable.Span = keys.MakeIndexSpan(keys.FirstUserIndexID + 1)
	tableLock := otherTable
	tableLock.Mode = message.ModeExcludeAll
	require.Equal(t, Granted, writer.acquire(tableLock))
	require.Equal(t, Granted, reader.acquire(makeShownRead(1, 1)))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	reader.acquire(otherTable)
	require.Equal(t, Granted, reader.poll())
	require.Equal(t, Waiting, writer.poll())
	reader.commit()
	require.Equal(t, Granted, writer.poll())
}

func TestAutocommitStatementLosesToTheBlockWhoseReadItChanges(t *testing.T) {
	for _, restartCount := range []int{0, 1} {
		f := newFixture(t)
		statement, block := f.begin(), f.beginBlock(7)
		statement.locker.ReplayCount = restartCount
		require.Equal(t, Granted, statement.acquire(makeLock(message.ModeRow, 2)))
		require.Equal(t, Granted, block.acquire(makeLock(message.ModeShared, 1)))
		require.Equal(t, Waiting, block.acquire(makeLock(message.ModeRow, 2)))
		require.Equal(t, Deadlock, statement.acquire(makeLock(message.ModeCommit, 1)))
	}
}
