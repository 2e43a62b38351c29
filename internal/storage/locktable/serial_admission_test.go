package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

func TestNewClassesRunOneAtATimeUnderAHighLimit(t *testing.T) {
	f := newFixture(t)
	runClosedLoop(f, 8, 100)
	first, sameClass, otherClass := f.beginBlock(1), f.beginBlock(1), f.beginBlock(2)
	require.Equal(t, Granted, first.lockOwnRow())
	require.Equal(t, Waiting, sameClass.lockOwnRow())
	require.Equal(t, Waiting, otherClass.lockOwnRow())
	require.Len(t, startBlocks(f, 8), 8, "the known class does not wait for the new ones")
	first.commit()
	require.Equal(t, Granted, sameClass.poll())
	require.Equal(t, Waiting, otherClass.poll())
}

// runQueuedBlocks commits blockCount blocks that each wait for the one before, read a row of their own, and write getWrittenRow(index).
// It returns the number that ran before two were admitted together.
func runQueuedBlocks(f *fixture, blockCount int, getWrittenRow func(index int) int) (serialCount int) {
	current := f.beginBlock(1)
	current.acquire(makeShownRead(0, 0))
	for ; serialCount < blockCount; serialCount++ {
		require.Equal(f.t, Granted, current.poll())
		next := f.beginBlock(1)
		if next.acquire(makeShownRead(0, serialCount+1)) == Granted {
			break
		}
		require.Equal(f.t, Granted, current.acquire(makeLock(message.ModeWrite, getWrittenRow(serialCount))))
		current.commit()
		current = next
	}
	return serialCount
}

func TestClassStaysSerialWhileItsBlocksCouldDeadlock(t *testing.T) {
	const blockCount = 1000
	require.Less(t, runQueuedBlocks(newFixture(t), blockCount, func(index int) int { return index }), 2*initialSerialBlockCount)
	// The blocks 2n and 2n+1 each write the row that the other has read.
	require.Equal(t, blockCount, runQueuedBlocks(newFixture(t), blockCount, func(index int) int { return index ^ 1 }))
}

func TestVaryingClassesSkipTheSerialSlot(t *testing.T) {
	const unsafeClass, unseenClass = 1, 2
	f := newFixture(t)
	f.statistics.get(unsafeClass).SerialBlockCount = renewedSerialBlockCount
	var running []*transaction
	for class := range uint32(200) {
		running = append(running, f.beginBlock(100+class))
		running[len(running)-1].lockOwnRow()
		if len(running) == 8 {
			require.Equal(t, Granted, running[0].poll())
			running[0].commit()
			running = running[1:]
		}
	}
	for _, block := range running {
		require.Equal(t, Granted, block.poll())
	}
	for _, block := range running {
		block.commit()
	}
	require.True(t, f.statistics.needsSerialSlot(unsafeClass))
	require.False(t, f.statistics.needsSerialSlot(unseenClass))
	runClosedLoop(f, 8, 2*varyingClassScore)
	require.True(t, f.statistics.needsSerialSlot(unseenClass), "classes no longer vary")
}

func TestIdleBlocksLeaveTheSerialSlotEarly(t *testing.T) {
	f := newFixture(t)
	for range 8 {
		f.beginBlock(7).lockOwnRow()
	}
	f.advance(initialSerialBlockCount / slowStartReclaimWeight * admissionTimeout)
	require.False(t, f.statistics.needsSerialSlot(7))
}

func TestSerialBlockCountIsStoredOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	startBlocks(f, 1)
	f.handOver()
	require.Empty(t, startBlocks(f, 1))
	require.True(t, f.statistics.needsSerialSlot(7))
	for _, learned := range f.ExportStatistics(false).Shapes {
		require.Zero(t, learned.SerialBlockCount)
	}
}
