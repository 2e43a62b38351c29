package locktable

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// fixture is a table with a clock. Every transaction sends heartbeats while it waits for its client.
type fixture struct {
	*Table
	t        *testing.T
	now      time.Duration
	nodeSize atomic.Int64
	lastID   uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	f.Table = New(0, &f.nodeSize)
	t.Cleanup(func() {
		f.checkInvariants()
		f.Close(f.now)
		require.Zero(t, f.nodeSize.Load())
	})
	return f
}

type transaction struct {
	*fixture
	id       uint64
	locker   message.Locker
	lastLock []message.Lock
}

// begin starts a transaction that needs no admission.
func (f *fixture) begin() *transaction {
	f.lastID++
	return &transaction{fixture: f, id: f.lastID, locker: message.Locker{LocksReads: true, IsReplayable: true}}
}

func (f *fixture) beginBlock(class uint32) *transaction {
	block := f.begin()
	block.locker.Class = class
	return block
}

func (x *transaction) acquire(locks ...message.Lock) Outcome {
	x.lastLock = locks
	return x.Acquire(x.Enter(x.id, &x.locker, x.now), locks, x.now)
}

// poll repeats the last request, as a woken one does.
func (x *transaction) poll() Outcome { return x.acquire(x.lastLock...) }

func (x *transaction) commit() { x.Commit(x.Find(x.id), x.now) }

func (f *fixture) advance(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now += TickInterval
		for _, owner := range f.owners {
			owner.ExtendLease(false, f.now)
		}
		f.Tick(f.now)
	}
}

func makeKey(id int) []byte { return fmt.Appendf([]byte{keys.FirstUserIndexID}, "%06d", id) }

func makeLock(mode message.LockMode, id int) message.Lock {
	return message.Lock{Span: keys.Span{Start: makeKey(id)}, Mode: mode, After: fields.UnknownRow}
}

func makeShownRead(shape uint32, id int) message.Lock {
	return message.Lock{Span: keys.Span{Start: makeKey(id)}, LockOrigin: message.LockOrigin{Shape: shape, IsVisible: true}}
}

var tableRead = message.Lock{Span: keys.MakeIndexSpan(keys.FirstUserIndexID), LockOrigin: message.LockOrigin{IsVisible: true}}

func TestWaitersAreServedInOrder(t *testing.T) {
	f := newFixture(t)
	reader, writer, lateReader := f.begin(), f.begin(), f.begin()
	require.Equal(t, Granted, reader.acquire(tableRead))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	require.Equal(t, Waiting, lateReader.acquire(tableRead))
	reader.commit()
	require.Equal(t, Waiting, lateReader.poll())
	require.Equal(t, Granted, writer.poll())
	writer.commit()
	require.Equal(t, Granted, lateReader.poll())
}

func TestExistenceLockExcludesOnlyDeletion(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, Granted, f.begin().acquire(makeLock(message.ModeExists, 1)))
	writer, deletion := f.begin(), makeLock(message.ModeWrite, 1)
	require.Equal(t, Granted, writer.acquire(makeLock(message.ModeRow, 1), makeLock(message.ModeWrite, 1)))
	deletion.After = nil
	require.Equal(t, Waiting, writer.acquire(deletion))
}

func TestBlocksThatInsertAndThenScanNeedNoVictim(t *testing.T) {
	f := newFixture(t)
	older, younger := f.begin(), f.begin()
	require.Equal(t, Granted, older.acquire(makeLock(message.ModeWrite, 1)))
	require.Equal(t, Granted, younger.acquire(makeLock(message.ModeWrite, 2)))
	require.Equal(t, Waiting, older.acquire(tableRead))
	require.Equal(t, Waiting, younger.acquire(tableRead))
	require.Equal(t, Granted, older.poll())
	require.False(t, f.Find(younger.id).Pin())
	older.commit()
	require.Equal(t, Granted, younger.poll())
}

func TestWriterWaitsForTheReaderThatPassedItsLock(t *testing.T) {
	f := newFixture(t)
	reader, writer, holder := f.begin(), f.begin(), f.begin()
	require.Equal(t, Granted, reader.acquire(makeLock(message.ModeRow, 1)))
	require.Equal(t, Granted, writer.acquire(makeLock(message.ModeWrite, 2)))
	require.Equal(t, Granted, holder.acquire(makeLock(message.ModeRow, 3)))
	require.Equal(t, Waiting, holder.acquire(makeLock(message.ModeRow, 1)))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeRow, 3)))
	require.Equal(t, Granted, reader.acquire(makeShownRead(0, 2)))
	f.Finish(holder.id, f.now)
	require.Equal(t, Waiting, writer.poll(), "no lock conflicts with the request, but the writer could not commit")
	reader.commit()
	require.Equal(t, Granted, writer.poll())
}

func TestDeadlockWithdrawsOnlyUnconfirmedPredictions(t *testing.T) {
	f := newFixture(t)
	settingsRead, counterRead, counterWrite := makeShownRead(1, 1), makeShownRead(2, 2), makeLock(message.ModeWrite, 2)
	earlier, first, second := f.beginBlock(7), f.beginBlock(7), f.beginBlock(7)
	require.Equal(t, Granted, earlier.acquire(counterRead))
	require.Equal(t, Granted, earlier.acquire(counterWrite))
	earlier.commit()

	first.locker.SkipsAdmission, second.locker.SkipsAdmission = true, true
	require.Equal(t, Granted, first.acquire(counterRead))
	require.Equal(t, Granted, second.acquire(settingsRead))
	require.Equal(t, Waiting, second.acquire(counterRead))
	require.Equal(t, Granted, first.acquire(settingsRead))
	require.Equal(t, Waiting, second.poll())
	require.Equal(t, Granted, first.acquire(counterWrite))
}

func TestVictimThatOnlyReadsContinuesWithoutLocks(t *testing.T) {
	f := newFixture(t)
	reader, writer := f.begin(), f.begin()
	reader.locker.IsOptional, writer.locker.IsReplayable = true, false
	require.Equal(t, Granted, reader.acquire(makeShownRead(1, 1)))
	require.Equal(t, Granted, writer.acquire(makeLock(message.ModeExcludeAll, 2)))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	require.Equal(t, Declined, reader.acquire(makeShownRead(2, 2)))
	require.Equal(t, Granted, writer.poll())
}

func TestVictimIsTheBlockWhoseReplayShowsNoDifference(t *testing.T) {
	for _, isOlderShown := range []bool{false, true} {
		f := newFixture(t)
		blocks := []*transaction{f.begin(), f.begin()}
		for index, block := range blocks {
			row := makeLock(message.ModeRow, index)
			row.IsVisible = isOlderShown == (index == 0)
			require.Equal(t, Granted, block.acquire(row))
		}
		require.Equal(t, Waiting, blocks[0].acquire(makeLock(message.ModeRow, 1)))
		outcomes := [2]Outcome{1: blocks[1].acquire(makeLock(message.ModeRow, 0))}
		outcomes[0] = blocks[0].poll()
		require.Equal(t, map[bool][2]Outcome{false: {Deadlock, Waiting}, true: {Waiting, Deadlock}}[isOlderShown], outcomes)
	}
}

func TestIdleReaderLosesItsLocksOnlyToAWaiter(t *testing.T) {
	f := newFixture(t)
	reader, writer := f.begin(), f.begin()
	require.Equal(t, Granted, reader.acquire(tableRead))
	f.advance(time.Minute)
	require.NotNil(t, f.Find(reader.id))
	require.Equal(t, Granted, reader.poll())
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	f.advance(readerTimeout - TickInterval)
	require.Equal(t, Waiting, writer.poll())
	f.advance(TickInterval)
	require.Equal(t, Granted, writer.poll())
	require.Nil(t, f.Find(reader.id))
}

func TestIdleWriterTimesOutOnlyTheWaitsThatPostgreSQLLacks(t *testing.T) {
	f := newFixture(t)
	idle, updater, inserter, reader := f.begin(), f.begin(), f.begin(), f.begin()
	reader.locker.IsOptional = true
	require.Equal(t, Granted, idle.acquire(makeShownRead(0, 2), makeLock(message.ModeWrite, 1)))
	require.Equal(t, Waiting, reader.acquire(makeShownRead(0, 1)))
	require.Equal(t, Waiting, updater.acquire(makeLock(message.ModeRow, 1)))
	require.Equal(t, Waiting, inserter.acquire(makeLock(message.ModeWrite, 2)))
	f.advance(optionalWaitTimeout)
	require.Nil(t, f.Find(reader.id))
	f.advance(IdleWaitTimeout - optionalWaitTimeout)
	require.Equal(t, IdleHolder, inserter.poll())
	f.advance(2 * TerminationTimeout)
	require.Equal(t, Waiting, updater.poll())
	require.Equal(t, Granted, inserter.poll())
	require.True(t, f.Find(idle.id).IsTerminated())
	require.Equal(t, Granted, updater.poll())
}

func TestBulkWriteTerminatesAnIdleHolderOnlyAfterCheckingItsKeys(t *testing.T) {
	f := newFixture(t)
	idle, loader := f.begin(), f.begin()
	require.Equal(t, Granted, idle.acquire(makeLock(message.ModeWrite, 1)))
	f.advance(TerminationTimeout)
	loader.locker.Locks = []message.Lock{{Span: tableRead.Span, Mode: message.ModeWrite, Before: fields.UnknownRow, After: fields.UnknownRow}}
	require.Equal(t, Waiting, loader.acquire(loader.locker.Locks...))
	f.advance(IdleWaitTimeout)
	require.Equal(t, IdleHolder, loader.poll())
	require.False(t, f.Find(idle.id).IsTerminated())
	loader.locker.HasCheckedKeys = true
	require.Equal(t, Granted, loader.poll())
	require.True(t, f.Find(idle.id).IsTerminated())
}

func TestWaitForAnEscalatedRowLockEndsOnlyIfThatIsUnused(t *testing.T) {
	f := newFixture(t)
	idle, updater := f.begin(), f.begin()
	require.Equal(t, Granted, idle.acquire(message.Lock{Span: tableRead.Span, Mode: message.ModeRow}))
	require.Equal(t, Waiting, updater.acquire(makeLock(message.ModeRow, 1)))
	f.advance(2 * IdleWaitTimeout)
	require.Equal(t, Waiting, updater.poll())
	f.MarkUnused(f.Find(idle.id), []keys.Span{tableRead.Span})
	f.advance(TickInterval)
	require.Equal(t, IdleHolder, updater.poll())
}

func TestSpeculativeRequestEndsAndSparesAnIdleHolder(t *testing.T) {
	for mode, expectedOutcome := range map[message.LockMode]Outcome{message.ModeWrite: Granted, message.ModeCommit: Unavailable} {
		f := newFixture(t)
		idle, waiter := f.begin(), f.begin()
		require.Equal(t, Granted, idle.acquire(makeLock(mode, 1)))
		f.advance(TerminationTimeout)
		waiter.locker.IsSpeculative = true
		require.Equal(t, Waiting, waiter.acquire(tableRead))
		f.advance(optionalWaitTimeout)
		require.Equal(t, expectedOutcome, waiter.poll())
		require.False(t, f.Find(idle.id).IsTerminated())
		require.Equal(t, expectedOutcome == Unavailable, f.Find(idle.id).Pin())
	}
}

func TestHolderWaitsForASpeculativeReaderOnlyAtItsCommit(t *testing.T) {
	f := newFixture(t)
	holder, reader := f.begin(), f.begin()
	require.Equal(t, Granted, holder.acquire(makeLock(message.ModeWrite, 1)))
	reader.locker.IsSpeculative = true
	require.Equal(t, Waiting, reader.acquire(makeLock(message.ModeShared, 1)))
	f.advance(optionalWaitTimeout)
	require.Equal(t, Granted, reader.poll())

	holder.locker.IsNoWait = true
	require.Equal(t, Granted, holder.acquire(makeLock(message.ModeRow, 2)))
	holder.locker.IsNoWait = false
	require.Equal(t, Granted, holder.acquire())
	owner := f.Find(holder.id)
	require.False(t, owner.Pin())
	owner.PrepareCommit()
	require.Equal(t, Waiting, f.Acquire(owner, nil, f.now))
	reader.commit()
	require.Equal(t, Granted, holder.poll())
	require.True(t, owner.Pin())
}

func TestOnlyAPassedHolderWritesBesideASpeculativeReader(t *testing.T) {
	f := newFixture(t)
	holder, reader, other := f.begin(), f.begin(), f.begin()
	write := makeLock(message.ModeWrite, 1)
	require.Equal(t, Granted, holder.acquire(MakeTentativeWrite(write.Span.Start, write.LockOrigin)))
	reader.locker.IsSpeculative = true
	require.Equal(t, Waiting, reader.acquire(makeLock(message.ModeShared, 1), makeLock(message.ModeShared, 2)))
	f.advance(optionalWaitTimeout)
	require.Equal(t, Granted, reader.poll())

	holder.locker.IsNoWait, other.locker.IsNoWait = true, true
	require.Equal(t, Unavailable, other.acquire(makeLock(message.ModeWrite, 2)))
	require.Equal(t, Granted, holder.acquire(write, makeLock(message.ModeWrite, 2)))
	holder.locker.IsNoWait = false
	require.Equal(t, Granted, holder.acquire())
	owner := f.Find(holder.id)
	owner.PrepareCommit()
	require.Equal(t, Waiting, f.Acquire(owner, nil, f.now))
	reader.commit()
	require.Equal(t, Granted, holder.poll())
}

func TestSpeculativeRequestPassesNoPinnedHolder(t *testing.T) {
	f := newFixture(t)
	holder, waiter := f.begin(), f.begin()
	require.Equal(t, Granted, holder.acquire(makeLock(message.ModeWrite, 1)))
	require.True(t, f.Find(holder.id).Pin())
	waiter.locker.IsSpeculative = true
	require.Equal(t, Waiting, waiter.acquire(tableRead))
	f.advance(optionalWaitTimeout)
	require.Equal(t, Unavailable, waiter.poll())
}

func TestWaitBehindASpanEndsOnlyForAnUnusedKey(t *testing.T) {
	for _, mode := range []message.LockMode{message.ModeRow, message.ModeWrite} {
		f := newFixture(t)
		idle, usedWaiter, unusedWaiter := f.begin(), f.begin(), f.begin()
		require.Equal(t, Granted, idle.acquire(message.Lock{Span: tableRead.Span, Mode: mode}))
		require.Equal(t, Waiting, usedWaiter.acquire(makeLock(mode, 1)))
		require.Equal(t, Waiting, unusedWaiter.acquire(makeLock(mode, 2)))
		require.Equal(t, []message.Lock{{Span: keys.Span{Start: makeKey(1)}}, {Span: keys.Span{Start: makeKey(2)}}}, f.ListContestedKeys(f.Find(idle.id)))
		f.SetKeyUsages(f.Find(idle.id), []message.KeyUsage{{Key: makeKey(1), IsUsed: true}, {Key: makeKey(2)}})
		f.advance(2 * TerminationTimeout)
		require.Equal(t, []Outcome{Waiting, IdleHolder}, []Outcome{usedWaiter.poll(), unusedWaiter.poll()})
	}
}

func TestWaitBehindASpanEndsForManyUnusedKeys(t *testing.T) {
	f := newFixture(t)
	idle := f.begin()
	require.Equal(t, Granted, idle.acquire(message.Lock{Span: tableRead.Span, Mode: message.ModeRow}))
	waiters := make([]*transaction, 100)
	for index := range waiters {
		row := makeLock(message.ModeRow, index)
		row.Span.Start, waiters[index] = append(row.Span.Start, make([]byte, 300)...), f.begin()
		require.Equal(t, Waiting, waiters[index].acquire(row))
	}
	for range 2 {
		var usages []message.KeyUsage
		for _, contested := range f.ListContestedKeys(f.Find(idle.id)) {
			usages = append(usages, message.KeyUsage{Key: contested.Span.Start})
		}
		require.Less(t, len(usages), len(waiters))
		f.SetKeyUsages(f.Find(idle.id), usages)
	}
	f.advance(IdleWaitTimeout)
	for index, waiter := range waiters {
		require.Equal(t, IdleHolder, waiter.poll(), "waiter %d", index)
	}
}

func TestClassWithoutVisibleReadsNeedsNoAdmission(t *testing.T) {
	f := newFixture(t)
	commitBlock := func(locks ...message.Lock) {
		block := f.beginBlock(7)
		require.Equal(t, Granted, block.acquire(locks...))
		block.commit()
	}
	for range minBlindCommitCount {
		require.True(t, f.statistics.needsAdmission(7))
		commitBlock(makeLock(message.ModeRow, 1))
	}
	require.False(t, f.statistics.needsAdmission(7))
	commitBlock(makeShownRead(1, 2), makeLock(message.ModeRow, 1))
	require.True(t, f.statistics.needsAdmission(7))
}

func TestBlockTakesLocksAfterItsClassHasIdled(t *testing.T) {
	f := newFixture(t)
	beginReader := func() *transaction {
		block := f.beginBlock(7)
		block.locker.IsOptional = true
		return block
	}
	for range initialTrustCount + 1 {
		block := beginReader()
		require.Equal(t, Granted, block.acquire(tableRead))
		block.commit()
	}
	require.Equal(t, Granted, beginReader().acquire(tableRead))
	writer := f.begin()
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	f.advance(readerTimeout)
	require.Equal(t, Granted, writer.poll())
	writer.commit()
	require.True(t, f.IsEmpty())
	require.Equal(t, Granted, beginReader().acquire(tableRead))
	require.Equal(t, Waiting, f.begin().acquire(makeLock(message.ModeWrite, 1)))
}

func TestRunningReaderKeepsItsLocksForALimitedTime(t *testing.T) {
	f := newFixture(t)
	reader, writer := f.begin(), f.begin()
	require.Equal(t, Granted, reader.acquire(tableRead))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	for f.now < IdleWaitTimeout {
		require.Equal(t, Waiting, writer.poll(), "at %v", f.now)
		f.Find(reader.id).ExtendLease(true, f.now)
		f.advance(4 * TickInterval)
	}
	require.Equal(t, Granted, writer.poll())
}

func TestLockOfTheDatabaseLeavesOutAdvisoryLocks(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, Granted, f.begin().acquire(message.Lock{Span: keys.RelativeSpan, Mode: message.ModeExcludeAll}))
	require.Equal(t, Granted, f.begin().acquire(message.Lock{Span: keys.Span{Start: []byte{keys.AdvisoryLockIndexID, 1}}, Mode: message.ModeCommit}))
	require.Equal(t, Waiting, f.begin().acquire(makeLock(message.ModeCommit, 1)))
}

func TestRollbackKeepsOnlyTheProtectionOfReads(t *testing.T) {
	f := newFixture(t)
	block, kept, released := f.begin(), makeLock(message.ModeRow, 1), makeLock(message.ModeRow, 2)
	kept.Position, released.Position = 1, 2
	require.Equal(t, Granted, block.acquire(kept, released))
	f.RollBack(f.Find(block.id), &message.Locker{ReleaseStart: 2, ReleaseEnd: 3}, f.now)
	require.Equal(t, Waiting, f.begin().acquire(kept))
	other := f.begin()
	require.Equal(t, Granted, other.acquire(released))
	require.Equal(t, Waiting, other.acquire(makeLock(message.ModeWrite, 2)))
}

// handOver continues with a new table, which gets the encoding of the current one.
func (f *fixture) handOver() (encodedSize int) {
	stored := message.Response{Details: &message.Details{LockOwners: f.Export(f.now), LockStatistics: f.ExportStatistics(true)}}
	encoded := stored.Append(nil)
	var decoded message.Response
	require.NoError(f.t, decoded.Decode(encoded))
	f.Close(f.now)
	f.Table = New(f.tokenBase+1<<32, &f.nodeSize)
	f.ImportStatistics(decoded.Details.LockStatistics)
	f.Import(decoded.Details.LockOwners, f.now, f.now)
	return len(encoded)
}

func TestHandoverKeepsAWriterBehindTheReaderThatPassedItsLock(t *testing.T) {
	f := newFixture(t)
	reader, writer := f.begin(), f.begin()
	require.Equal(t, Granted, reader.acquire(makeLock(message.ModeWrite, 1)))
	require.Equal(t, Granted, writer.acquire(makeLock(message.ModeWrite, 2)))
	require.Equal(t, Waiting, reader.acquire(tableRead))
	require.Equal(t, Waiting, writer.acquire(tableRead))
	token := f.Find(reader.id).GetToken()
	f.handOver()
	require.Equal(t, token, f.Find(reader.id).GetToken())
	require.Equal(t, Granted, reader.poll())
	require.False(t, f.Find(writer.id).Pin())
}

func TestHandoverStoresASharedPredicateOnce(t *testing.T) {
	const lockCount, operandSize = 1000, 100
	f := newFixture(t)
	operand := codec.AppendBytes([]byte{fields.TagOpaque}, make([]byte, operandSize))
	program := fields.AppendProgram(nil, []fields.Test{{FieldID: 1, Passing: fields.Equal, Operand: operand, EndsClause: true}}, fields.Projection{})
	locks := make([]message.Lock, lockCount)
	for index := range locks {
		locks[index] = message.Lock{Span: keys.Span{Start: makeKey(index)}, Predicate: fields.MakePredicate(program, false)}
	}
	require.Greater(t, len(locks[0].Predicate), operandSize)
	reader := f.begin()
	require.Equal(t, Granted, reader.acquire(locks...))
	size := f.size
	require.Less(t, f.handOver(), lockCount*operandSize/2)
	require.Equal(t, size, f.size)
	require.Equal(t, locks[0].Predicate, f.Find(reader.id).locks[lockCount-1].Predicate)
}

func TestManyExclusiveSpansBecomeOne(t *testing.T) {
	f := newFixture(t)
	var locks []message.Lock
	for index := range uint32(20_000) {
		locks = append(locks, message.Lock{Span: keys.MakeIndexSpan(keys.FirstUserIndexID + index), Mode: message.ModeExcludeWriters})
	}
	require.Equal(t, Granted, f.begin().acquire(locks...))
	require.Less(t, f.TakeComparisonCount(), 1_000_000)
	require.Equal(t, Waiting, f.begin().acquire(message.Lock{Span: keys.Span{Start: locks[len(locks)-1].Span.Start}, Mode: message.ModeWrite}))
}

func TestFullTableEscalatesAndSkipsNoLock(t *testing.T) {
	const ownerCount, lockCount = 40, 20_000
	f := newFixture(t)
	for index := range ownerCount {
		reader := f.begin()
		for id := 0; id < lockCount; id += 500 {
			var locks []message.Lock
			for offset := range 500 {
				locks = append(locks, makeShownRead(0, index*lockCount+id+offset))
			}
			require.Equal(t, Granted, reader.acquire(locks...))
			require.Less(t, f.size, 2*maxTableSize)
		}
	}
	for id := 0; id < ownerCount*lockCount; id += 997 {
		require.True(t, f.IsBlocked(0, new(makeLock(message.ModeWrite, id)), true))
	}
}

func TestHandoverKeepsTheTimeoutOfARunningReader(t *testing.T) {
	f := newFixture(t)
	reader, writer := f.begin(), f.begin()
	require.Equal(t, Granted, reader.acquire(tableRead))
	require.Equal(t, Waiting, writer.acquire(makeLock(message.ModeWrite, 1)))
	runReaderUntil := func(end time.Duration) {
		for f.now < end {
			f.Find(reader.id).ExtendLease(true, f.now)
			f.advance(TickInterval)
		}
	}
	for _, handoverTime := range []time.Duration{time.Second, IdleWaitTimeout - time.Second} {
		runReaderUntil(handoverTime)
		f.handOver()
		require.Equal(t, Waiting, writer.poll())
	}
	runReaderUntil(IdleWaitTimeout - TickInterval)
	require.Equal(t, Waiting, writer.poll())
	f.advance(2 * TickInterval)
	require.Equal(t, Granted, writer.poll())
}
