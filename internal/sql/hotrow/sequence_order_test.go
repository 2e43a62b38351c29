package hotrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestBatchDiscardsSequenceValuesFromBeforeALock(t *testing.T) {
	ctx, database := t.Context(), storagetest.NewCluster(t).AddDatabase("shop")
	sequence := kv.Sequence{ID: keys.FirstUserIndexID + 1, Increment: 1, Min: 1, Max: 1000}
	beginTxn := func() kv.Txn { return database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()}) }
	takeValue := func(txn kv.Txn) int64 {
		value, _, err := txn.AdvanceSequence(ctx, sequence, 1)
		require.NoError(t, err)
		return value
	}
	creator := beginTxn()
	require.NoError(t, creator.CreateSequence(sequence.ID, kv.SequenceState{LastValue: 1}))
	_, err := creator.Commit(ctx)
	require.NoError(t, err)

	txn := &batchTxn{Txn: beginTxn(), database: database, ctx: ctx}
	defer txn.Rollback()
	txn.StartStatement()
	require.NoError(t, txn.lockRow(ctx, kv.Read{Start: []byte{keys.FirstUserIndexID, 100}}))
	executeMember := func(index int) int64 {
		txn.startMember(&member{}, 10-index)
		_, err := txn.Read(ctx, []kv.Read{{Start: []byte{keys.FirstUserIndexID, byte(index)}}}, kv.ReadOptions{Lock: kv.LockWait})
		require.NoError(t, err)
		return takeValue(txn)
	}
	require.Equal(t, []int64{1, 2, 11, 12, 13, 14},
		[]int64{executeMember(0), executeMember(1), takeValue(beginTxn()), executeMember(2), takeValue(beginTxn()), executeMember(3)})
}
