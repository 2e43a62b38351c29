package kvclient_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func beginSnapshot(t *testing.T, database kv.Database) kv.Txn {
	reader := beginTxn(database, false)
	_, err := reader.Read(ctx, []kv.Read{{Start: makeKey(0)}}, kv.ReadOptions{})
	require.NoError(t, err)
	return reader
}

// The writer appends rows in the direction of the scan, with four times as much storage work as the scan has had.
func TestScanOvertakesTheInsertsAfterItsSnapshot(t *testing.T) {
	const batchSize, firstBatchCount, maxRowCount, middleKey = 1000, 4, 10_000, 1 << 22
	const scanCostPerRow = admission.WrittenKeyCost / 4
	for _, isReverse := range []bool{false, true} {
		t.Run(fmt.Sprint("reverse=", isReverse), func(t *testing.T) {
			database := storagetest.NewClusterWithClock(t, storagetest.SlowClock).AddDatabase("test")
			reader, rowCount := beginSnapshot(t, database), 0
			startCost := reader.GetStorageCost()
			read := kv.Read{Start: makeKey(0), End: makeKey(2 * middleKey), Reverse: isReverse}
			for hasMore := true; hasMore; {
				for ; rowCount < firstBatchCount*batchSize+int((reader.GetStorageCost()-startCost)/scanCostPerRow); rowCount += batchSize {
					writeRows(t, database, batchSize, func(index int) int {
						if isReverse {
							return middleKey - rowCount - index
						}
						return middleKey + rowCount + index
					}, []byte{1})
				}
				require.Less(t, rowCount, maxRowCount)
				results, err := reader.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
				require.NoError(t, err)
				require.Empty(t, results[0].Pairs)
				hasMore = read.Advance(results[0])
			}
		})
	}
}

// Runs of keys are inserted, deleted, and updated with and without an inline undo, in several epochs.
func TestScansReturnTheirSnapshotsFromTheHistoryOfSeveralEpochs(t *testing.T) {
	const keyCount, roundCount, runCount, maxRunLength = 2000, 12, 20, 60
	cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
	database, random := cluster.AddDatabase("test"), rand.New(rand.NewPCG(1, 2))
	values, readers, states := make([][]byte, keyCount), []kv.Txn{}, [][][]byte{}
	for round := range roundCount {
		readers, states = append(readers, beginSnapshot(t, database)), append(states, slices.Clone(values))
		if round%4 == 3 {
			cluster.Server.ObserveVersionClock(cluster.Server.GetVersionClock() + kv.Version(mvcc.EpochDuration.Microseconds()))
		}
		for range runCount {
			value := [][]byte{nil, {byte(round)}, bytes.Repeat([]byte{byte(round)}, 100)}[random.IntN(3)]
			start := random.IntN(keyCount - maxRunLength)
			end := start + 1 + random.IntN(maxRunLength)
			require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
				for index := start; index < end && err == nil; index++ {
					values[index] = value
					if value == nil {
						err = txn.Delete(makeKey(index))
					} else {
						err = txn.Put(makeKey(index), value)
					}
				}
				return err
			}))
		}
	}
	for round, reader := range readers {
		for _, isReverse := range []bool{false, true} {
			pairs, err := scanAll(reader, kv.Read{Start: makeKey(0), End: makeKey(keyCount), Reverse: isReverse}, kv.ReadOptions{})
			require.NoError(t, err)
			if isReverse {
				slices.Reverse(pairs)
			}
			for index, expected := range states[round] {
				if expected != nil {
					require.NotEmpty(t, pairs)
					require.Equal(t, kv.Pair{Key: makeKey(index), Value: expected}, pairs[0], "round %d", round)
					pairs = pairs[1:]
				}
			}
			require.Empty(t, pairs)
		}
	}
}

func TestScanOfDeletedRowsCostsInProportionToThem(t *testing.T) {
	const rowCount = 60_000
	cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
	database := cluster.AddDatabase("test")
	writeKeyInterval(t, database, 0, rowCount, []byte{1})
	reader := beginSnapshot(t, database)
	writeKeyInterval(t, database, 0, rowCount, nil)
	cluster.Server.ObserveVersionClock(cluster.Server.GetVersionClock() + kv.Version(time.Minute.Microseconds()))
	for _, isReverse := range []bool{true, false} {
		startCost, scannedCount := reader.GetStorageCost(), 0
		read := kv.Read{Start: makeKey(0), End: makeKey(rowCount + 1), Reverse: isReverse}
		for hasMore := true; hasMore; {
			// The write invalidates a cached page that spans the tombstones.
			putKey(t, database, 0, []byte{2})
			results, err := reader.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
			require.NoError(t, err)
			scannedCount += len(results[0].Pairs)
			hasMore = read.Advance(results[0])
		}
		require.Equal(t, rowCount, scannedCount)
		require.Less(t, (reader.GetStorageCost()-startCost)/rowCount, 30*admission.ScannedRowCost, "reverse=%t", isReverse)
	}
}

// writeKeyInterval puts value at the keys [start, end), or deletes them if value is nil.
func writeKeyInterval(t *testing.T, database kv.Database, start, end int, value []byte) {
	const batchSize = 1000
	for first := start; first < end; first += batchSize {
		require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
			for key := first; key < min(first+batchSize, end) && err == nil; key++ {
				if value == nil {
					err = txn.Delete(makeKey(key))
				} else {
					err = txn.Put(makeKey(key), value)
				}
			}
			return err
		}))
	}
}

func TestScanNeedsFewRequestsForDeletedRowsThatItDoesNotRestore(t *testing.T) {
	const deletedCount, visibleCount = 30_000, 10
	for name, test := range map[string]struct {
		precedesSnapshot bool
		maxRequestCount  int
	}{"deleted before the snapshot": {true, 2}, "inserted after the snapshot": {false, deletedCount / 1000}} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
			database := cluster.AddDatabase("test")
			insertAndDeleteRows := func() {
				writeKeyInterval(t, database, 0, deletedCount, []byte{1})
				writeKeyInterval(t, database, 0, deletedCount, nil)
			}
			writeKeyInterval(t, database, deletedCount, deletedCount+visibleCount, []byte{1})
			if test.precedesSnapshot {
				insertAndDeleteRows()
			}
			reader := beginSnapshot(t, database)
			if !test.precedesSnapshot {
				insertAndDeleteRows()
			}
			writeKeyInterval(t, database, deletedCount, deletedCount+1, nil)
			cluster.Server.ObserveVersionClock(cluster.Server.GetVersionClock() + kv.Version(time.Minute.Microseconds()))
			for _, isReverse := range []bool{true, false} {
				startCount, scannedCount := reader.GetRoundTripCount(), 0
				read := kv.Read{Start: makeKey(0), End: makeKey(deletedCount + visibleCount), Reverse: isReverse}
				for hasMore := true; hasMore; {
					results, err := reader.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
					require.NoError(t, err)
					scannedCount += len(results[0].Pairs)
					hasMore = read.Advance(results[0])
				}
				require.Equal(t, visibleCount, scannedCount)
				require.LessOrEqual(t, reader.GetRoundTripCount()-startCount, test.maxRequestCount, "reverse=%t", isReverse)
			}
		})
	}
}
