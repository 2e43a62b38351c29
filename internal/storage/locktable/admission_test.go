package locktable

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

// newLimiterFixture returns a table in which the classes up to 8 have left the serial slot.
func newLimiterFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for class := range uint32(8) {
		f.statistics.get(class + 1).SerialBlockCount = 0
	}
	return f
}

// startBlocks starts blockCount blocks that each read and lock a row of their own, and returns those that were admitted.
// It rolls back the others.
func startBlocks(f *fixture, blockCount int) (admitted []*transaction) {
	for range blockCount {
		if block := f.beginBlock(7); block.lockOwnRow() == Granted {
			admitted = append(admitted, block)
		} else {
			f.Finish(block.id, f.now)
		}
	}
	return admitted
}

func (x *transaction) lockOwnRow() Outcome {
	row := makeShownRead(7, int(x.id))
	row.Mode = message.ModeRow
	return x.acquire(row)
}

// runClosedLoop commits blockCount blocks of clientCount clients.
func runClosedLoop(f *fixture, clientCount, blockCount int) {
	var running []*transaction
	for remainingCount := blockCount; remainingCount > 0; remainingCount-- {
		for len(running) < min(clientCount, remainingCount) {
			running = append(running, f.beginBlock(7))
			running[len(running)-1].lockOwnRow()
		}
		require.Equal(f.t, Granted, running[0].poll())
		running[0].commit()
		running = running[1:]
	}
}

// failPairs makes each two of blocks deadlock, and then ends all.
func failPairs(f *fixture, blocks []*transaction) {
	for pair := range slices.Chunk(blocks, 2) {
		require.Equal(f.t, Waiting, pair[0].acquire(makeLock(message.ModeRow, int(pair[1].id))))
		require.Equal(f.t, Deadlock, pair[1].acquire(makeLock(message.ModeRow, int(pair[0].id))))
	}
	for _, block := range blocks {
		f.Finish(block.id, f.now)
	}
}

func TestLimitGrowsOnlyWithTheConcurrencyInUse(t *testing.T) {
	f := newLimiterFixture(t)
	runClosedLoop(f, 1, 1000)
	require.Equal(t, 1, f.limiter.getLimit())
	runClosedLoop(f, 8, 1000)
	require.InDelta(t, 16, len(startBlocks(f, 100)), 2)
}

func TestSimultaneousFailuresHalveTheLimitOnce(t *testing.T) {
	f := newLimiterFixture(t)
	f.limiter.ConcurrencyLimit = message.ConcurrencyLimit{Credit: 31 * steadyBlockCount, DecreaseCount: 2}
	for _, expected := range []int{16, 8, 4} {
		failPairs(f, startBlocks(f, 100))
		require.Equal(t, expected, f.limiter.getLimit())
	}
	runClosedLoop(f, 64, steadyBlockCount)
	require.Equal(t, 12, f.limiter.getLimit())
}

func TestFirstFailureLowersTheLimitByItsFrequency(t *testing.T) {
	for safeCount, expected := range map[int]int{100: 1, 10_000: 7} {
		f := newLimiterFixture(t)
		runClosedLoop(f, 8, safeCount)
		failPairs(f, startBlocks(f, 8))
		require.Equal(t, expected, f.limiter.getLimit(), "after %d blocks", safeCount)
	}
}

func TestLimitRecoversQuicklyFromASingleFailure(t *testing.T) {
	f := newLimiterFixture(t)
	runClosedLoop(f, 8, 100)
	for _, isRecovered := range []bool{true, false} {
		failPairs(f, startBlocks(f, 2))
		runClosedLoop(f, 8, 256)
		require.Equal(t, isRecovered, f.limiter.getLimit() >= 8)
	}
}

func TestFailureLimitsOnlyItsOwnAndNewClasses(t *testing.T) {
	const victimClass, survivorClass, unrelatedClass, newClass = 1, 2, 3, 4
	f := newLimiterFixture(t)
	runClosedLoop(f, 8, 100)
	startBlock := func(class uint32) *transaction {
		block := f.beginBlock(class)
		require.Equal(t, Granted, block.lockOwnRow())
		return block
	}
	for index := range uint32(unrelatedClass * minSafeCommitCount) {
		startBlock(1 + index%unrelatedClass).commit()
	}
	failPairs(f, []*transaction{startBlock(survivorClass), startBlock(victimClass)})
	expected := f.ExportStatistics(true)
	f.handOver()
	require.Equal(t, expected, f.ExportStatistics(true))
	startBlock(victimClass)
	for class, outcome := range map[uint32]Outcome{victimClass: Waiting, survivorClass: Waiting, unrelatedClass: Granted, newClass: Waiting} {
		require.Equal(t, outcome, f.beginBlock(class).lockOwnRow(), "class %d", class)
	}
}

func TestHandoverKeepsTheLimitAndItsSlots(t *testing.T) {
	f := newLimiterFixture(t)
	runClosedLoop(f, 8, 100)
	limit := f.limiter.getLimit()
	startBlocks(f, 3)
	expected := f.ExportStatistics(true)
	f.handOver()
	require.Equal(t, expected, f.ExportStatistics(true))
	require.Len(t, startBlocks(f, 100), limit-3)
}

func TestIdleOrLongBlockLosesItsSlot(t *testing.T) {
	for _, isActive := range []bool{false, true} {
		for _, f := range []*fixture{newFixture(t), newLimiterFixture(t)} {
			long, next := startBlocks(f, 1)[0], f.beginBlock(8)
			for ; next.lockOwnRow() == Waiting; f.advance(TickInterval) {
				if isActive {
					require.Equal(t, Granted, long.poll())
				}
			}
			require.Equal(t, map[bool]any{false: admissionTimeout, true: maxAdmissionDuration}[isActive], f.now)
		}
	}
}

func TestWaitersOfAnIdleOrLongBlockKeepNoSlot(t *testing.T) {
	for _, isActive := range []bool{false, true} {
		for _, f := range []*fixture{newFixture(t), newLimiterFixture(t)} {
			holder := startBlocks(f, 1)[0]
			f.advance(map[bool]time.Duration{false: admissionTimeout, true: maxAdmissionDuration}[isActive])
			if isActive {
				require.Equal(t, Granted, holder.poll())
			}
			for range 100 {
				waiter := f.beginBlock(7)
				require.Equal(t, Waiting, waiter.acquire(makeLock(message.ModeRow, int(holder.id))))
				require.False(t, f.Find(waiter.id).IsAwaitingAdmission())
			}
			require.Equal(t, Granted, f.beginBlock(8).lockOwnRow())
		}
	}
}

func TestWaiterOfARunningBlockKeepsItsSlot(t *testing.T) {
	f := newLimiterFixture(t)
	f.limiter.Credit = steadyBlockCount
	holder := startBlocks(f, 1)[0]
	require.Equal(t, Waiting, f.beginBlock(7).acquire(makeLock(message.ModeRow, int(holder.id))))
	require.Empty(t, startBlocks(f, 1))
}

func TestUpdateLocksFollowTheShareOfWrites(t *testing.T) {
	for _, test := range []struct {
		writeInterval                   int
		isContended, expectsUpdateLocks bool
	}{{10, true, true}, {200, true, false}, {200, false, true}} {
		f := newFixture(t)
		read := makeShownRead(1, 1)
		startReader := func() *transaction {
			block := f.beginBlock(1)
			block.locker.SkipsAdmission = true
			block.acquire(read)
			return block
		}
		for index := range 1000 {
			block := startReader()
			if test.isContended {
				earlier := block
				block = startReader()
				earlier.commit()
			}
			if index%test.writeInterval == 0 {
				require.Equal(t, Granted, block.acquire(makeLock(message.ModeWrite, 1)))
			}
			block.commit()
			require.True(t, index < 200 || f.statistics.predictsWrite(&read) == test.expectsUpdateLocks, "%+v, block %d", test, index)
		}
	}
}

func TestVictimIsTheBlockThatHasShownNoSequenceValue(t *testing.T) {
	f := newFixture(t)
	older, younger := f.begin(), f.begin()
	younger.locker.HasShownSequenceValue = true
	require.Equal(t, Granted, older.acquire(makeLock(message.ModeRow, 1)))
	require.Equal(t, Granted, younger.acquire(makeLock(message.ModeRow, 2)))
	require.Equal(t, Waiting, younger.acquire(makeLock(message.ModeRow, 1)))
	require.Equal(t, Deadlock, older.acquire(makeLock(message.ModeRow, 2)))
}

func TestViewsRaiseTheLimitOnlyAfterTheirClassHasStoppedWriting(t *testing.T) {
	f := newLimiterFixture(t)
	f.limiter.ConcurrencyLimit = message.ConcurrencyLimit{DecreaseCount: 2}
	runClosedLoop(f, 2, 2)
	runQueuedViews := func(count int) {
		running := f.beginBlock(7)
		require.Equal(t, Granted, running.acquire(makeShownRead(0, 0)))
		for range count {
			next := f.beginBlock(7)
			require.Equal(t, Waiting, next.acquire(makeShownRead(0, 0)))
			running.commit()
			require.Equal(t, Granted, next.poll())
			running = next
		}
		running.commit()
	}
	credit := f.limiter.Credit
	runQueuedViews(minWriteFreeBlockCount - 2)
	require.Equal(t, credit, f.limiter.Credit)
	runQueuedViews(100)
	require.Greater(t, f.limiter.Credit, credit+90)
}
