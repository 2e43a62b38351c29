package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// beginHolder starts a block that needs no slot, and locks the rows with the given IDs.
func beginHolder(f *fixture, ids ...int) *transaction {
	block := f.beginBlock(1)
	block.locker.SkipsAdmission = true
	for _, id := range ids {
		require.Equal(f.t, Granted, block.lockRow(id))
	}
	return block
}

func (x *transaction) lockRow(id int) Outcome { return x.acquire(makeLock(message.ModeRow, id)) }

func TestHoldersOfRowsPassNewcomersInTheirOwnOrder(t *testing.T) {
	f := newFixture(t)
	current := beginHolder(f, 1)
	newcomer, first, second := beginHolder(f), beginHolder(f, 2), beginHolder(f, 3)
	for _, waiter := range []*transaction{newcomer, first, second} {
		require.Equal(t, Waiting, waiter.lockRow(1))
		f.advance(TickInterval)
	}
	for _, expected := range []*transaction{first, second, newcomer} {
		require.Equal(t, Waiting, expected.poll())
		current.commit()
		require.Equal(t, Granted, expected.poll())
		current = expected
	}
}

func TestOldWaiterIsNotPassed(t *testing.T) {
	f := newFixture(t)
	current, newcomer := beginHolder(f, 1), beginHolder(f)
	require.Equal(t, Waiting, newcomer.lockRow(1))
	f.advance(maxPassedAge)
	holder := beginHolder(f, 2)
	require.Equal(t, Waiting, holder.lockRow(1))
	current.commit()
	require.Equal(t, Waiting, holder.poll())
	require.Equal(t, Granted, newcomer.poll())
}

func TestHolderPassesNoTableLock(t *testing.T) {
	f := newFixture(t)
	current, migration, holder := beginHolder(f, 1), beginHolder(f), beginHolder(f)
	otherTableRow := message.Lock{Span: keys.Span{Start: []byte{keys.FirstUserIndexID + 1, 1}}, Mode: message.ModeRow}
	require.Equal(t, Granted, holder.acquire(otherTableRow))
	require.Equal(t, Waiting, migration.acquire(message.Lock{Span: tableRead.Span, Mode: message.ModeExcludeAll}))
	f.advance(TickInterval)
	require.Equal(t, Waiting, holder.lockRow(1))
	current.commit()
	require.Equal(t, Waiting, holder.poll())
	require.Equal(t, Granted, migration.poll())
}

func TestCycleThroughAPassedRequestEndsAtOnce(t *testing.T) {
	f := newFixture(t)
	current, reader, writer, holder := beginHolder(f, 1), beginHolder(f), beginHolder(f, 2), beginHolder(f, 3)
	require.Equal(t, Granted, reader.acquire(makeLock(message.ModeShared, 4)))
	require.Equal(t, Waiting, reader.lockRow(1))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 4)))
	require.Equal(t, Waiting, holder.acquire(makeLock(message.ModeRow, 1), makeLock(message.ModeRow, 2)))
	f.checkInvariants()
	require.Nil(t, f.findCycle(f.Find(holder.id)))
	current.commit()
	require.Equal(t, Granted, reader.poll())
}

func TestActiveRowHolderRefusesWhatTryAcquireWould(t *testing.T) {
	f := newFixture(t)
	holder, worker := beginHolder(f, 1), beginHolder(f, 2)
	isHeld := func(mode message.LockMode, id int) bool {
		return f.HasActiveRowHolder(f.Find(worker.id), makeLock(mode, id), f.now)
	}
	require.True(t, isHeld(message.ModeRow, 1))
	require.False(t, f.TryAcquire(f.Find(worker.id), makeLock(message.ModeRow, 1), f.now))
	require.False(t, isHeld(message.ModeKeyShare, 1))
	require.False(t, isHeld(message.ModeRow, 2))
	require.False(t, isHeld(message.ModeRow, 3))
	f.now = f.Find(holder.id).expiresAt
	require.False(t, isHeld(message.ModeRow, 1))
	require.True(t, f.TryAcquire(f.Find(worker.id), makeLock(message.ModeRow, 1), f.now))
}
