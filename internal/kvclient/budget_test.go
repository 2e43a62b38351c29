package kvclient_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const (
	overRateBudget    = "request unit budget (SQLSTATE 53400)"
	overStorageBudget = "storage budget (SQLSTATE 53400)"
)

func setBudget(t *testing.T, cluster *storagetest.Cluster, rate, burst, storage int64) {
	_, err := cluster.UpdateDatabase(ctx, "test", kv.DatabaseUpdate{RUPerSecond: &rate, BurstRU: &burst, MaxStorageSize: &storage})
	require.NoError(t, err)
}

func getUsage(t *testing.T, cluster *storagetest.Cluster) kv.Usage {
	info, err := cluster.GetDatabase(ctx, "test")
	require.NoError(t, err)
	return info.Usage
}

func TestRateBudgetRefusesNewWorkAndFinishesBegunWork(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	block := beginTxn(database, true)
	require.NoError(t, addToNumber(block, 2, 1, kv.LockWait))
	setBudget(t, cluster, 1, 50, 1500)
	var err error
	servedCount := 0
	for ; err == nil; servedCount++ {
		if servedCount == 30 {
			cluster.MergeAll()
		}
		_, err = readNumber(beginTxn(database, false), 1, kv.LockNone)
	}
	require.ErrorContains(t, err, overRateBudget)
	require.InDelta(t, 60, servedCount, 15, "the bucket must survive the change of leadership")
	require.ErrorContains(t, database.AdmitStatement(ctx, admission.NewUnlimitedMeter(), admission.StageNew), overRateBudget)
	require.Equal(t, []kv.Throttle{{Database: "test", Resource: kv.ResourceRequestUnits}}, cluster.Server.ListThrottles())

	block.StartStatement()
	require.NoError(t, addToNumber(block, 3, 1, kv.LockWait))
	requireCommit(t, block)

	costBefore := getUsage(t, cluster).Cost
	require.NoError(t, runImplicit(database.OpenForOperator(), func(txn kv.Txn) error { return addToNumber(txn, 3, 1, kv.LockWait) }))
	require.Equal(t, costBefore, getUsage(t, cluster).Cost)

	setBudget(t, cluster, 1e6, 1e6, 1500)
	require.Eventually(t, func() bool {
		return database.AdmitStatement(ctx, admission.NewUnlimitedMeter(), admission.StageNew) == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestStorageBudgetIsCheckedAtTheStatementsOfABlock(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		cluster := storagetest.NewCluster(t)
		database := cluster.AddDatabase("test")
		if isSplit {
			cluster.SplitDatabase("test", makeKey(5))
		}
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 10) }))
		setBudget(t, cluster, 1e6, 1e6, getUsage(t, cluster).StorageBytes+500)
		write := func(txn kv.Txn, key, size int) error {
			txn.StartStatement()
			require.NoError(t, txn.Put(makeKey(key), make([]byte, size)))
			return txn.Check(ctx)
		}
		refused := beginTxn(database, true)
		require.ErrorContains(t, write(refused, 50, 1000), overStorageBudget)
		refused.Rollback()
		require.ErrorContains(t, runImplicit(database, func(txn kv.Txn) error {
			require.NoError(t, txn.Check(ctx))
			return txn.Put(makeKey(50), make([]byte, 1000))
		}), overStorageBudget)

		// Each of two blocks fits, so both commit.
		first, second := beginTxn(database, true), beginTxn(database, true)
		require.NoError(t, write(first, 50, 400))
		require.NoError(t, write(second, 51, 400))
		requireCommit(t, first)
		requireCommit(t, second)

		// Over the budget, a block can replace rows, and add what it has deleted.
		block := beginTxn(database, true)
		require.NoError(t, write(block, 7, 100))
		beforeDeletion := block.Savepoint()
		require.NoError(t, block.Delete(makeKey(50)))
		require.NoError(t, write(block, 52, 300))
		block.RollbackTo(beforeDeletion)
		require.ErrorContains(t, write(block, 52, 300), overStorageBudget)
		block.Rollback()
	}
}

// measurementCounter counts the spans of message.Measure requests.
type measurementCounter struct {
	kv.Sender
	measuredSpanCount atomic.Int64
}

func (s *measurementCounter) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if request.Decode(encoded) == nil && request.GetType() == message.TypeMeasure {
		s.measuredSpanCount.Add(int64(len(request.Body.(*message.Measure).Spans)))
	}
	return s.Sender.Send(ctx, clusterKey, encoded)
}

func TestSmallStatementsOfALargeBlockObeyTheStorageBudget(t *testing.T) {
	const rowCount, rowSize = 1000, 1000
	cluster := storagetest.NewCluster(t)
	cluster.AddDatabase("test")
	sender := &measurementCounter{Sender: cluster}
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	putRows := func(txn kv.Txn, first, end, size int) error {
		txn.StartStatement()
		for key := first; key < end; key++ {
			require.NoError(t, txn.Put(makeKey(key), make([]byte, size)))
		}
		return txn.Check(ctx)
	}
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return putRows(txn, 0, 2*rowCount, rowSize) }))
	setBudget(t, cluster, 1e6, 1e6, getUsage(t, cluster).StorageBytes)
	for _, grownKey := range []int{0, rowCount, 2 * rowCount} {
		block := beginTxn(database, true)
		require.NoError(t, putRows(block, 0, rowCount, rowSize))
		require.NoError(t, block.Delete(makeKey(1)))
		require.NoError(t, block.Delete(makeKey(rowCount+1)))
		require.NoError(t, putRows(block, 3*rowCount, 3*rowCount+2, rowSize), "new rows take the space of the deleted ones")
		startCount := sender.measuredSpanCount.Load()
		require.NoError(t, putRows(block, rowCount-2, rowCount+1, rowSize))
		require.Equal(t, startCount+1, sender.measuredSpanCount.Load(), "the whole block is not measured again")
		require.ErrorContains(t, putRows(block, grownKey, grownKey+1, 2*rowSize), overStorageBudget)
		block.Rollback()
	}
}

func TestConcurrentBlocksAreRefusedAtAStatementAndNeverAtTheCommit(t *testing.T) {
	const budgetSize, rowSize = 4 << 20, 3 << 20
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	setBudget(t, cluster, 1e6, 1e6, budgetSize)
	var admitted []kv.Txn
	startBlock := func(key int) error {
		// Each handle has its own bound on uncommitted writes, as another query node does.
		block := beginTxn(database.OpenForOperator(), true)
		require.NoError(t, block.Put(makeKey(key), make([]byte, rowSize)))
		if err := block.Check(ctx); err != nil {
			block.Rollback()
			return err
		}
		admitted = append(admitted, block)
		return nil
	}
	admittedCount := int(admission.GetStorageCeiling(budgetSize) / rowSize)
	for key := range admittedCount {
		require.NoError(t, startBlock(key))
	}
	require.ErrorContains(t, startBlock(admittedCount), overStorageBudget)
	admitted[0].Rollback()
	require.Eventually(t, func() bool { return startBlock(admittedCount) == nil }, time.Minute, time.Millisecond)

	setBudget(t, cluster, 1e6, 1e6, 1)
	for _, block := range admitted[1:] {
		requireCommit(t, block)
	}
}

func TestWriteVolumeBoundsReplacedRows(t *testing.T) {
	const budgetSize = 2 << 20
	// The larger rows need two-phase commits.
	for _, rowSize := range []int{400 << 10, 900 << 10} {
		cluster := storagetest.NewCluster(t)
		database := cluster.AddDatabase("test")
		setBudget(t, cluster, 1e9, 1e9, budgetSize)
		var replacementCount byte
		replaceRows := func(txn kv.Txn) error {
			replacementCount++
			row := bytes.Repeat([]byte{replacementCount}, rowSize)
			return errors.Join(txn.Put(makeKey(1), row), txn.Put(makeKey(2), row))
		}
		begun := beginTxn(database, true)
		require.NoError(t, errors.Join(begun.Put(makeKey(3), make([]byte, budgetSize*9/10)), begun.Check(ctx)))
		var err error
		writtenSize, maxVolume := 0, int(admission.GetMaxWriteVolume(budgetSize))
		for ; err == nil && writtenSize < 2*maxVolume; writtenSize += 2 * rowSize {
			err = runImplicit(database, replaceRows)
		}
		require.ErrorContains(t, err, overStorageBudget)
		require.Greater(t, writtenSize, maxVolume)
		requireCommit(t, begun)
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Delete(makeKey(3)) }))

		// A new leadership restores the volume, and refuses blocks at their statements.
		cluster.MergeAll()
		for writtenSize, err = 0, nil; err == nil; writtenSize += 2 * rowSize {
			require.Less(t, writtenSize, maxVolume/2)
			block := beginTxn(database, true)
			if err = errors.Join(replaceRows(block), block.Check(ctx)); err == nil {
				requireCommit(t, block)
			}
			block.Rollback()
		}
		require.ErrorContains(t, err, overStorageBudget)
		require.NoError(t, runImplicit(database.OpenForOperator(), replaceRows))
		setBudget(t, cluster, 1e9, 1e9, budgetSize-1)
		require.NoError(t, runImplicit(database, replaceRows), "lowering a budget creates no debt")
	}
}

func makeIndexKey(indexID uint32) []byte { return append(keys.AppendIndexID(nil, indexID), 1) }

func TestDropsMakeRoomOnlyForWhatTheyHeld(t *testing.T) {
	const budgetSize = 1 << 20
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	setBudget(t, cluster, 1e6, 1e6, budgetSize)
	replaceIndex := func(droppedID, writtenID uint32, size int) error {
		return runImplicit(database, func(txn kv.Txn) error {
			txn.DropSpan(keys.MakeIndexSpan(droppedID))
			txn.DropSpan(keys.MakeIndexSpan(droppedID))
			txn.MarkSchemaChanged()
			return txn.Put(makeIndexKey(writtenID), make([]byte, size))
		})
	}
	require.NoError(t, replaceIndex(10, 11, 900<<10))
	require.NoError(t, replaceIndex(11, 12, 900<<10), "a table that fills the budget can be truncated and reloaded")
	require.Eventually(t, func() bool { return getUsage(t, cluster).StorageBytes < budgetSize }, time.Minute, time.Millisecond)
	require.InDelta(t, 900<<10, getUsage(t, cluster).StorageBytes, 10)

	var err error
	for indexID := uint32(20); indexID < 60 && err == nil; indexID += 2 {
		err = replaceIndex(indexID, indexID+1, 60<<10)
	}
	require.ErrorContains(t, err, overStorageBudget)
	require.LessOrEqual(t, getUsage(t, cluster).StorageBytes, int64(budgetSize+64<<10))
}

// delayedTaskRunner starts tasks once isReleased is closed.
type delayedTaskRunner struct {
	concurrency.TaskRunner
	isReleased chan struct{}
}

func (r *delayedTaskRunner) StartTask(ctx context.Context, prefix []byte, task message.Task, done func(error)) {
	go func() {
		<-r.isReleased
		r.TaskRunner.StartTask(ctx, prefix, task, done)
	}()
}

func TestWriteWaitsForTheMeasurementOfAnEarlierDrop(t *testing.T) {
	runner := &delayedTaskRunner{isReleased: make(chan struct{})}
	release := sync.OnceFunc(func() { close(runner.isReleased) })
	defer release()
	cluster := storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: clock.System, Client: runner})
	runner.TaskRunner = cluster.Client
	cluster.AddDatabase("test")
	setBudget(t, cluster, 1e6, 1e6, 1<<20)
	var commitCount atomic.Int32
	sender := interceptingSender{cluster, func(request *message.Request) *message.Response {
		// The fourth is the repetition of the third, after its wait has timed out.
		if request.GetType() == message.TypeCommit && commitCount.Add(1) == 4 {
			release()
		}
		return nil
	}}
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	fillIndex := func(indexID uint32) error {
		return runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeIndexKey(indexID), make([]byte, 900<<10)) })
	}
	require.NoError(t, fillIndex(10))
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
		txn.DropSpan(keys.MakeIndexSpan(10))
		txn.MarkSchemaChanged()
		return nil
	}))
	require.NoError(t, fillIndex(11))
	require.ErrorContains(t, fillIndex(12), overStorageBudget)
}

func TestUncommittedWritesAreBoundedByTheStorageBudget(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	setBudget(t, cluster, 1e6, 1e6, 1<<20)
	fillBuffer := func(txn kv.Txn) (writeCount int) {
		require.NoError(t, txn.Check(ctx))
		for ; writeCount < 100; writeCount++ {
			if err := txn.Put(makeKey(writeCount), make([]byte, 1<<20)); err != nil {
				require.ErrorContains(t, err, overStorageBudget)
				break
			}
		}
		return writeCount
	}
	first, second := beginTxn(database, true), beginTxn(database, true)
	require.Equal(t, 19, fillBuffer(first))
	require.Zero(t, fillBuffer(second), "the transactions of a database share the bound")
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 10) }))
	first.Rollback()
	second.Rollback()
	third := beginTxn(database, true)
	defer third.Rollback()
	require.Equal(t, 19, fillBuffer(third))
}

func TestSnapshotReadsADroppedIndexUntilItIsReclaimed(t *testing.T) {
	for _, retention := range []time.Duration{time.Hour, time.Millisecond} {
		for _, isSplit := range []bool{false, true} {
			cluster := storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: clock.System, HistoryRetention: retention})
			database := cluster.AddDatabase("test")
			if isSplit {
				cluster.SplitDatabase("test", makeKey(0))
			}
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 10) }))
			reader := beginTxn(database, false)
			_, err := readNumber(reader, 99, kv.LockNone)
			require.NoError(t, err)

			require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
				txn.DropSpan(keys.MakeIndexSpan(keys.FirstUserIndexID))
				txn.MarkSchemaChanged()
				return nil
			}))
			require.Eventually(t, func() bool { return getUsage(t, cluster).StorageBytes == 0 }, time.Minute, time.Millisecond)
			if retention == time.Millisecond {
				waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
			}
			cluster.MergeAll()
			reader.StartStatement()
			pairs, err := scanAll(reader, kv.Read{Start: makeKey(0), End: makeKey(10)}, kv.ReadOptions{})
			if retention == time.Millisecond {
				require.ErrorIs(t, err, kv.ErrConflict)
			} else {
				require.NoError(t, err)
				require.Len(t, pairs, 10)
			}
		}
	}
}

func TestBackgroundWorkIsChargedUnlessTheOperatorCausedIt(t *testing.T) {
	for _, isOperator := range []bool{true, false} {
		cluster := newClusterWithShortRetention(t)
		database := cluster.AddDatabase("test")
		require.NoError(t, runImplicit(database.OpenForOperator(), func(txn kv.Txn) error { return loadRows(txn, 5000) }))
		if isOperator {
			database = database.OpenForOperator()
		}
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
			txn.DropSpan(keys.MakeIndexSpan(keys.FirstUserIndexID))
			txn.MarkSchemaChanged()
			return nil
		}))
		waitUntilKeyCount(t, cluster, keys.TaskSpace, 0)
		if cost := getUsage(t, cluster).Cost; isOperator {
			require.Zero(t, cost)
		} else {
			require.Greater(t, cost, 2*5000*admission.ScannedRowCost)
		}
	}
}

func TestShortIndexScanCostsTheSameFromTheScanCache(t *testing.T) {
	database := storagetest.NewDatabase(t)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
		for index := range byte(20) {
			rowKey := append(makeIndexKey(10), index)
			err = errors.Join(err, txn.Put(rowKey, make([]byte, 100)), txn.Put(append(makeIndexKey(11), index), rowKey))
		}
		return err
	}))
	measureScan := func() float64 {
		txn, span := beginTxn(database, false), keys.MakeIndexSpan(11)
		defer txn.Rollback()
		pairs, err := scanAll(txn, kv.Read{Start: span.Start, End: span.End, IndexJoin: true}, kv.ReadOptions{})
		require.NoError(t, err)
		require.Len(t, pairs, 20)
		return float64(txn.GetStorageCost())
	}
	uncachedCost := measureScan()
	for range 20 {
		measureScan()
	}
	require.InEpsilon(t, uncachedCost, measureScan(), 0.1)
}

func TestSmallBlocksTogetherStayWithinTheStorageCeiling(t *testing.T) {
	const budgetSize, rowSize = 128 << 10, 60_000
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	setBudget(t, cluster, 1e9, 1e9, budgetSize)
	var admitted []kv.Txn
	for key := range int(admission.GetStorageCeiling(budgetSize)/rowSize) + 1 {
		block := beginTxn(database, true)
		require.NoError(t, block.Put(makeKey(key), make([]byte, rowSize)))
		if err := block.Check(ctx); err != nil {
			require.ErrorContains(t, err, overStorageBudget)
			block.Rollback()
		} else {
			admitted = append(admitted, block)
		}
	}
	require.Greater(t, len(admitted), 100)
	require.LessOrEqual(t, int64(len(admitted)*rowSize), admission.GetStorageCeiling(budgetSize))
	for _, block := range admitted {
		requireCommit(t, block)
	}
}

// openBlocksUntilRefusal inserts one row in each of several blocks of a new query node, and returns those that the storage budget has admitted.
func openBlocksUntilRefusal(t *testing.T, cluster *storagetest.Cluster, firstKey, rowSize int) (admitted []kv.Txn) {
	database, _, _, err := cluster.NewClient(kvclient.Config{}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	for key := firstKey; ; key++ {
		block := beginTxn(database, true)
		if err := errors.Join(block.Put(makeKey(key), make([]byte, rowSize)), block.Check(ctx)); err != nil {
			require.ErrorContains(t, err, overStorageBudget)
			block.Rollback()
			return admitted
		}
		admitted = append(admitted, block)
	}
}

func TestLostReservationsStayWithinTheStorageCeiling(t *testing.T) {
	const budgetSize, rowSize = 1 << 20, 900_000
	for name, splitKeys := range map[string][][]byte{"one phase": nil, "two phases": {makeKey(0)}} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			cluster.AddDatabase("test")
			cluster.SplitDatabase("test", splitKeys...)
			setBudget(t, cluster, 1e9, 1e9, budgetSize)
			earlier := openBlocksUntilRefusal(t, cluster, 0, rowSize)
			cluster.Restart()
			later := openBlocksUntilRefusal(t, cluster, 1000, rowSize)
			later[0].Rollback()
			for _, block := range earlier {
				if _, err := block.Commit(ctx); err != nil {
					require.ErrorContains(t, err, "storage ceiling (SQLSTATE 40001)")
					block.Rollback()
				}
			}
			for _, block := range later[1:] {
				requireCommit(t, block)
			}
			require.LessOrEqual(t, getUsage(t, cluster).StorageBytes, admission.GetStorageCeiling(budgetSize))
		})
	}
}

// commitWithinStorageCeiling commits those of blocks whose space others have not taken, and checks the size of the database.
func commitWithinStorageCeiling(t *testing.T, cluster *storagetest.Cluster, blocks []kv.Txn, budgetSize int64) {
	for _, block := range blocks {
		if _, err := block.Commit(ctx); err != nil {
			require.ErrorContains(t, err, "storage ceiling (SQLSTATE 40001)")
			block.Rollback()
		}
	}
	require.LessOrEqual(t, getUsage(t, cluster).StorageBytes, admission.GetStorageCeiling(budgetSize))
}

func TestRollbackToSavepointKeepsTheStorageReservation(t *testing.T) {
	const budgetSize, rowSize, blockCount = 1 << 20, 900_000, 5
	for name, test := range map[string]struct {
		replacementSize   int
		losesReservations bool
	}{"smaller growth": {replacementSize: 70_000}, "no growth and a leader crash": {losesReservations: true}} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			database := cluster.AddDatabase("test")
			setBudget(t, cluster, 1e9, 1e9, budgetSize)
			var blocks []kv.Txn
			for key := range blockCount {
				block := beginTxn(database, true)
				require.NoError(t, errors.Join(block.Put(makeKey(key), make([]byte, rowSize)), block.Check(ctx)))
				savepoint := block.Savepoint()
				// The replaced write makes the check measure the growth.
				require.NoError(t, errors.Join(block.Put(makeKey(key), make([]byte, rowSize)), block.Delete(makeKey(key))))
				if test.replacementSize > 0 {
					require.NoError(t, block.Put(makeKey(key), make([]byte, test.replacementSize)))
				}
				require.NoError(t, block.Check(ctx))
				block.RollbackTo(savepoint)
				blocks = append(blocks, block)
			}
			if test.losesReservations {
				cluster.Restart()
			}
			commitWithinStorageCeiling(t, cluster, append(openBlocksUntilRefusal(t, cluster, 1000, rowSize), blocks...), budgetSize)
		})
	}
}

func TestGrowthBeyondTheReservationStaysWithinTheStorageCeiling(t *testing.T) {
	const budgetSize, rowSize, blockCount = 1 << 20, 900_000, 5
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	setBudget(t, cluster, 1e9, 1e9, budgetSize)
	var blocks []kv.Txn
	for key := range blockCount {
		block := beginTxn(database, true)
		require.NoError(t, errors.Join(block.Put(makeKey(key), make([]byte, rowSize)), block.Check(ctx)))
		blocks = append(blocks, block)
	}
	cluster.Restart()
	for key, block := range blocks {
		savepoint := block.Savepoint()
		require.NoError(t, errors.Join(block.Put(makeKey(key), make([]byte, 200_000)), block.Check(ctx)))
		block.RollbackTo(savepoint)
	}
	commitWithinStorageCeiling(t, cluster, append(blocks, openBlocksUntilRefusal(t, cluster, 1000, rowSize)...), budgetSize)
}

func TestRollbackOfLaterWritesKeepsTheCommitExemptFromTheStorageCeiling(t *testing.T) {
	const budgetSize, rowSize = 1 << 20, 900_000
	cluster := storagetest.NewCluster(t)
	block := beginTxn(cluster.AddDatabase("test"), true)
	setBudget(t, cluster, 1e9, 1e9, budgetSize)
	// The second write is less than 1/32 of the first, so it has no reservation.
	for key, size := range []int{rowSize, 25_000} {
		require.NoError(t, errors.Join(block.Put(makeKey(key), make([]byte, size)), block.Check(ctx)))
	}
	savepoint := block.Savepoint()
	require.NoError(t, errors.Join(block.Put(makeKey(2), make([]byte, 100)), block.Check(ctx)))
	block.RollbackTo(savepoint)
	for size := rowSize; size > 70_000; size -= 10_000 {
		openBlocksUntilRefusal(t, cluster, size, size)
	}
	requireCommit(t, block)
}

func TestRollbackOfARefusedWriteAllowsReadsAndDeletes(t *testing.T) {
	const budgetSize, rowSize = 1 << 20, 900_000
	cluster := storagetest.NewCluster(t)
	block := beginTxn(cluster.AddDatabase("test"), true)
	setBudget(t, cluster, 1e9, 1e9, budgetSize)
	require.NoError(t, errors.Join(block.Put(makeKey(0), make([]byte, 100)), block.Check(ctx)))
	savepoint := block.Savepoint()
	openBlocksUntilRefusal(t, cluster, 1000, rowSize)
	require.ErrorContains(t, errors.Join(block.Put(makeKey(1), make([]byte, rowSize)), block.Check(ctx)), overStorageBudget)
	block.RollbackTo(savepoint)
	require.NoError(t, block.Check(ctx))
	block.RollbackTo(savepoint)
	require.NoError(t, errors.Join(block.Delete(makeKey(2)), block.Check(ctx)))
	requireCommit(t, block)
}

func TestEstimatedGrowthRefusesNoRewrite(t *testing.T) {
	const budgetSize, rowSize, blockCount = 8 << 20, 100_000, 20
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	setBudget(t, cluster, 1e9, 1e9, budgetSize)
	for key := range blockCount {
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(key), make([]byte, rowSize)) }))
	}
	var blocks []kv.Txn
	rewriteRow := func(key, writeCount int) {
		for range writeCount {
			require.NoError(t, errors.Join(blocks[key].Put(makeKey(key), make([]byte, rowSize)), blocks[key].Check(ctx)))
		}
	}
	// The sum of the estimates exceeds the ceiling.
	for key := range blockCount {
		blocks = append(blocks, beginTxn(database, true))
		rewriteRow(key, 16)
	}
	// A replaced write of more than the estimate makes each block measure its growth, which releases the estimate.
	for key, block := range blocks[:4] {
		require.NoError(t, block.Put(makeKey(key), make([]byte, 2<<20)))
		rewriteRow(key, 1)
	}
	insertingBlocks := openBlocksUntilRefusal(t, cluster, 1000, 5<<20)
	require.Len(t, insertingBlocks, 2)
	for _, block := range append(insertingBlocks, blocks...) {
		requireCommit(t, block)
	}
}

func TestReturningLeaderDiscardsStorageReservationsOfItsEarlierTerm(t *testing.T) {
	const budgetSize, rowSize = 1 << 20, 900_000
	cluster := storagetest.NewCluster(t)
	cluster.AddDatabase("test")
	setBudget(t, cluster, 1e9, 1e9, budgetSize)
	earlier := openBlocksUntilRefusal(t, cluster, 0, rowSize)
	cluster.RunOnAnotherNode(func() {
		commitWithinStorageCeiling(t, cluster, openBlocksUntilRefusal(t, cluster, 1000, rowSize), budgetSize)
	})
	commitWithinStorageCeiling(t, cluster, earlier, budgetSize)
}

func TestBlocksWithinTheStorageCeilingCommitAfterLeaderCrash(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	cluster.AddDatabase("test")
	setBudget(t, cluster, 1e9, 1e9, 1<<20)
	blocks := openBlocksUntilRefusal(t, cluster, 0, 900_000)
	cluster.Restart()
	for _, block := range blocks {
		requireCommit(t, block)
	}
}

func TestOpeningADatabaseKeepsItsBudgetLevel(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database, meter := cluster.AddDatabase("test"), admission.NewUnlimitedMeter()
	meter.SetClassifier(database.GetClassifier())
	database.GetClassifier().SetLevel(admission.LevelElastic | admission.LevelOnlyCheap)
	reopened, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	require.Same(t, database.GetClassifier(), reopened.GetClassifier())
	require.True(t, meter.NeedsName())
	_, err = readNumber(beginTxn(database, false), 1, kv.LockNone)
	require.NoError(t, err)
	require.False(t, meter.NeedsName(), "the reply to a charged request must end the level")
}
