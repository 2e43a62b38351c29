package kvclient_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestLongValidationRunsOutsideTheCommit(t *testing.T) {
	const rowCount, scanCount = 10_000, 100
	for name, testCase := range map[string]struct {
		changedKey    int
		expectedError error
		expectedTypes []message.Type
	}{
		"unrelated change": {changedKey: 2 * rowCount, expectedTypes: []message.Type{message.TypeCommit, message.TypeRefresh, message.TypeCommit}},
		"conflict":         {changedKey: 3 * rowCount, expectedError: kv.ErrConflict, expectedTypes: []message.Type{message.TypeCommit, message.TypeRefresh}},
	} {
		t.Run(name, func(t *testing.T) {
			var requestTypes []message.Type
			cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
				if request.GetType() == message.TypeCommit || request.GetType() == message.TypeRefresh {
					requestTypes = append(requestTypes, request.GetType())
				}
				return nil
			})
			other, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			for _, first := range []int{0, rowCount / 2} {
				require.NoError(t, runImplicit(other, func(txn kv.Txn) (err error) {
					for key := first; err == nil && key < first+rowCount/2; key++ {
						err = txn.Put(makeKey(key), encodeNumber(1))
					}
					return err
				}))
			}
			txn := beginTxn(database, false)
			defer txn.Rollback()
			for index := range scanCount {
				// The point read keeps the scans from merging. The last one has the key of the conflict.
				for _, read := range []kv.Read{{Start: makeKey(0), End: makeKey(rowCount)}, {Start: makeKey(3*rowCount + scanCount - 1 - index)}} {
					_, err := scanAll(txn, read, kv.ReadOptions{})
					require.NoError(t, err)
				}
			}
			require.NoError(t, txn.Put(makeKey(4*rowCount), encodeNumber(1)))
			putKey(t, other, testCase.changedKey, encodeNumber(1))
			_, err = txn.Commit(ctx)
			require.ErrorIs(t, err, testCase.expectedError)
			require.Equal(t, testCase.expectedTypes, requestTypes)
		})
	}
}

// longValidation is a transaction that has scanned the keys below longValidationRowCount for over a second, and written secondRangeKey.
type longValidation struct {
	txn   kv.Txn
	other kv.Database
}

const longValidationRowCount = 5_000

// prepareLongValidation calls intercept for the requests of the commit.
func prepareLongValidation(t *testing.T, version clusterconfig.Version, intercept func(longValidation, *message.Request) *message.Response) longValidation {
	var prepared longValidation
	var isPrepared atomic.Bool
	cluster, database := openInterceptedDatabaseAtVersion(t, version, func(request *message.Request) *message.Response {
		if !isPrepared.Load() {
			return nil
		}
		return intercept(prepared, request)
	})
	cluster.SplitDatabase("test", makeKey(secondRangeKey))
	other, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	require.NoError(t, runImplicit(other, func(txn kv.Txn) error { return loadRows(txn, longValidationRowCount) }))
	putKey(t, database, secondRangeKey, encodeNumber(1))
	txn := beginTxn(database, false)
	t.Cleanup(txn.Rollback)
	for txn.GetStorageCost() <= admission.Cost(time.Second) {
		_, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(longValidationRowCount)}, kv.ReadOptions{})
		require.NoError(t, err)
	}
	require.NoError(t, txn.Put(makeKey(secondRangeKey), encodeNumber(2)))
	prepared = longValidation{txn: txn, other: other}
	isPrepared.Store(true)
	return prepared
}

func (v longValidation) putWithTimeout(key int, timeout time.Duration) error {
	return runImplicit(v.other, func(txn kv.Txn) error {
		txn.SetLockTimeout(timeout)
		return txn.Put(makeKey(key), encodeNumber(2))
	})
}

func (v longValidation) beginWritingBlock(t *testing.T, key int) kv.Txn {
	block := beginTxn(v.other, true)
	t.Cleanup(block.Rollback)
	require.NoError(t, block.Put(makeKey(key), encodeNumber(2)))
	require.NoError(t, block.Check(ctx))
	return block
}

func TestLongValidationOfTwoPhaseCommitPrecedesItsVersion(t *testing.T) {
	for _, interference := range []string{"none", "committed write", "uncommitted write"} {
		t.Run(interference, func(t *testing.T) {
			var hasLongValidation bool
			var readKeyError, unreadKeyError error
			var block kv.Txn
			report := prepareLongValidation(t, clusterconfig.LatestVersion, func(report longValidation, request *message.Request) *message.Response {
				if takeVersion, ok := request.Body.(*message.TakeVersion); ok {
					hasLongValidation = takeVersion.HasLongValidation
				} else if request.GetType() == message.TypeRegister {
					readKeyError, unreadKeyError = report.putWithTimeout(1, time.Millisecond), report.putWithTimeout(longValidationRowCount, time.Millisecond)
				}
				return nil
			})
			switch interference {
			case "committed write":
				putKey(t, report.other, 0, encodeNumber(2))
			case "uncommitted write":
				block = report.beginWritingBlock(t, 0)
				report.txn.SetLockTimeout(time.Millisecond)
			}
			version, err := report.txn.Commit(ctx)
			if interference == "committed write" {
				require.ErrorIs(t, err, kv.ErrConflict)
				require.False(t, report.txn.LocksReads())
				return
			}
			require.NoError(t, err)
			require.False(t, hasLongValidation)
			require.ErrorContains(t, readKeyError, "SQLSTATE 55P03")
			require.NoError(t, unreadKeyError)
			if block != nil {
				blockVersion, err := block.Commit(ctx)
				require.NoError(t, err)
				require.Greater(t, blockVersion, version)
			}
		})
	}
}

func TestLongValidationWaitsForWriteLocksWithoutReadLocks(t *testing.T) {
	report := prepareLongValidation(t, clusterconfig.LatestVersion, func(_ longValidation, request *message.Request) *message.Response {
		if acquire, ok := request.Body.(*message.Acquire); ok {
			require.False(t, acquire.IsRecovery, "the read locks precede the write locks")
		}
		return nil
	})
	report.beginWritingBlock(t, secondRangeKey)
	report.txn.SetLockTimeout(time.Millisecond)
	_, err := report.txn.Commit(ctx)
	require.ErrorContains(t, err, "SQLSTATE 55P03")
}

func TestFailedCommitReleasesItsValidationLocks(t *testing.T) {
	for status, expectedError := range map[message.Status]error{message.StatusSchemaChanged: kv.ErrSchemaChanged, message.StatusLockUnavailable: kv.ErrConflict} {
		report := prepareLongValidation(t, clusterconfig.LatestVersion, func(_ longValidation, request *message.Request) *message.Response {
			if request.GetType() == message.TypeRegister {
				return &message.Response{Status: status}
			}
			return nil
		})
		_, err := report.txn.Commit(ctx)
		require.ErrorIs(t, err, expectedError)
		require.NoError(t, report.putWithTimeout(0, 4*time.Second))
	}
}

func TestLongValidationFollowsItsVersionBeforeFinalization(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		var hasLongValidation bool
		report := prepareLongValidation(t, clusterconfig.SpeculativeLockVersion-1, func(_ longValidation, request *message.Request) *message.Response {
			assert.False(t, request.Locker != nil && request.Locker.IsSpeculative, "an older node would ignore IsSpeculative")
			if takeVersion, ok := request.Body.(*message.TakeVersion); ok {
				hasLongValidation = takeVersion.HasLongValidation
			}
			return nil
		})
		changedKey, expectedError := longValidationRowCount, error(nil)
		if hasConflict {
			changedKey, expectedError = 0, kv.ErrConflict
		}
		putKey(t, report.other, changedKey, encodeNumber(2))
		_, err := report.txn.Commit(ctx)
		require.ErrorIs(t, err, expectedError)
		require.True(t, hasLongValidation)
	}
}

func TestBlockThatAValidationHasPassedWaitsOnlyAtItsCommit(t *testing.T) {
	// The second key makes the block's commit two-phase.
	for _, otherKey := range []int{longValidationRowCount, secondRangeKey + 1} {
		var block kv.Txn
		var lockError, commitError error
		report := prepareLongValidation(t, clusterconfig.LatestVersion, func(_ longValidation, request *message.Request) *message.Response {
			if request.GetType() == message.TypeRegister {
				_, lockError = readNumber(block, otherKey, kv.LockNoWait)
				lockError = errors.Join(lockError, block.Put(makeKey(otherKey), encodeNumber(2)))
				limited, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
				defer cancel()
				startCount := block.GetRoundTripCount()
				_, commitError = block.Commit(limited)
				assert.LessOrEqual(t, block.GetRoundTripCount()-startCount, 1, "the commit must wait in its first request")
			}
			return nil
		})
		block = report.beginWritingBlock(t, 0)
		version, err := report.txn.Commit(ctx)
		require.NoError(t, errors.Join(err, lockError))
		require.ErrorIs(t, commitError, context.DeadlineExceeded)
		blockVersion, err := block.Commit(ctx)
		require.NoError(t, err)
		require.Greater(t, blockVersion, version)
	}
}
