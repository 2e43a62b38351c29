package kvclient_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

var incrementPatch = fields.AppendAddition(nil, 1, 64, 1)

func makeCounterRow(count int) []byte { return fields.AppendInteger([]byte{1, 1}, int64(count)) }

// Each increment must return its own value, although replies are lost and leaderships end.
func TestPatchesApplyExactlyOnce(t *testing.T) {
	const workerCount, incrementCount = 6, 200
	cluster := storagetest.NewCluster(t)
	require.NoError(t, runImplicit(cluster.AddDatabase("test"), func(txn kv.Txn) error { return txn.Put(makeKey(0), makeCounterRow(0)) }))
	sender := &lossySender{Sender: cluster}
	defer sender.delayed.Wait()
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	var returnedRows sync.Map
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() error {
			for count := 0; count < incrementCount; {
				if worker == 0 && count%10 == 0 {
					cluster.MergeAll()
				}
				result, err := beginTxn(database, false).CommitPatch(ctx, makeKey(0), incrementPatch, true)
				if result.IsApplied {
					returnedRows.Store(string(result.Value), true)
					count++
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	for count := 1; count <= workerCount*incrementCount; count++ {
		_, isReturned := returnedRows.Load(string(makeCounterRow(count)))
		require.True(t, isReturned, "count %d", count)
	}
}

func TestPatchWaitsForLockAndLeavesAbsentRowAlone(t *testing.T) {
	database := storagetest.NewDatabase(t)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(1), makeCounterRow(0)) }))
	holder := beginTxn(database, true)
	require.Empty(t, tryLock(holder, kv.LockWait))
	result, err := beginTxn(database, false).CommitPatch(ctx, makeKey(0), incrementPatch, false)
	require.NoError(t, err)
	require.False(t, result.IsApplied)
	timedOut := beginTxn(database, false)
	timedOut.SetLockTimeout(time.Millisecond)
	_, err = timedOut.CommitPatch(ctx, makeKey(1), incrementPatch, false)
	require.True(t, sqlstate.HasCode(err, sqlstate.LockNotAvailable), err)
	timedOut.Rollback()
	var waiter errgroup.Group
	waiter.Go(func() (err error) {
		result, err = beginTxn(database, false).CommitPatch(ctx, makeKey(1), incrementPatch, true)
		return err
	})
	require.NoError(t, holder.Put(makeKey(1), makeCounterRow(5)))
	requireCommit(t, holder)
	require.NoError(t, waiter.Wait())
	require.Equal(t, makeCounterRow(6), result.Value)
}

func TestResultOfAResentPatchIsNotThrottled(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	putKey(t, cluster.AddDatabase("test"), 1, makeCounterRow(1))
	throttling := interceptingSender{cluster, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRead && request.Stage != admission.StageCommit {
			return &message.Response{Status: message.StatusThrottled, Details: &message.Details{RetryDelay: time.Second}}
		}
		return nil
	}}
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: &replyLosingSender{throttling, message.TypeCommit, func() {}}}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	result, err := beginTxn(database, false).CommitPatch(ctx, makeKey(1), fields.AppendAddition(nil, 1, 64, 1), true)
	require.NoError(t, err)
	require.Equal(t, makeCounterRow(2), result.Value)
}
