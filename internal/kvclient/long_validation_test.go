package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
