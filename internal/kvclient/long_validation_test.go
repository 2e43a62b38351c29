package kvclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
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

func TestLongValidationOfTwoPhaseCommitPrecedesItsVersion(t *testing.T) {
	const rowCount = 5_000
	for _, interference := range []string{"none", "committed write", "uncommitted write"} {
		t.Run(interference, func(t *testing.T) {
			var other kv.Database
			var hasLongValidation bool
			var readKeyError, unreadKeyError error
			putWithTimeout := func(key int) error {
				return runImplicit(other, func(txn kv.Txn) error {
					txn.SetLockTimeout(time.Millisecond)
					return txn.Put(makeKey(key), encodeNumber(2))
				})
			}
			cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
				if takeVersion, ok := request.Body.(*message.TakeVersion); ok {
					hasLongValidation = takeVersion.HasLongValidation
				} else if request.GetType() == message.TypeRegister && interference == "none" {
					readKeyError, unreadKeyError = putWithTimeout(0), putWithTimeout(rowCount)
				}
				return nil
			})
			cluster.SplitDatabase("test", makeKey(secondRangeKey))
			other, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			require.NoError(t, runImplicit(other, func(txn kv.Txn) error { return loadRows(txn, rowCount) }))
			putKey(t, database, secondRangeKey, encodeNumber(1))
			txn := beginTxn(database, false)
			defer txn.Rollback()
			for txn.GetStorageCost() <= admission.Cost(time.Second) {
				_, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(rowCount)}, kv.ReadOptions{})
				require.NoError(t, err)
			}
			require.NoError(t, txn.Put(makeKey(secondRangeKey), encodeNumber(2)))
			switch interference {
			case "committed write":
				require.NoError(t, putWithTimeout(0))
			case "uncommitted write":
				block := beginTxn(other, true)
				defer block.Rollback()
				require.NoError(t, block.Put(makeKey(0), encodeNumber(2)))
				require.NoError(t, block.Check(ctx))
			}
			_, err = txn.Commit(ctx)
			if interference == "committed write" {
				require.ErrorIs(t, err, kv.ErrConflict)
				require.False(t, txn.LocksReads())
				return
			}
			require.NoError(t, err)
			require.Equal(t, interference == "uncommitted write", hasLongValidation)
			if interference == "none" {
				require.ErrorContains(t, readKeyError, "SQLSTATE 55P03")
				require.NoError(t, unreadKeyError)
			}
		})
	}
}
