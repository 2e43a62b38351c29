package kvclient_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const groupSplitKey, groupWriterCount = 1 << 20, 100

var errDuplicateKey, errMissingKey = errors.New("duplicate key"), errors.New("missing key")

// openSlowSplitDatabase returns a database whose concurrent two-phase commits overlap. It has key 0.
func openSlowSplitDatabase(t *testing.T) (_ kv.Database, decisionCount *atomic.Int64) {
	decisionCount = new(atomic.Int64)
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRegister {
			time.Sleep(100 * time.Millisecond)
		} else if request.GetType() == message.TypeDecide {
			decisionCount.Add(1)
		}
		return nil
	})
	cluster.SplitDatabase("test", makeKey(groupSplitKey))
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(0), encodeNumber(1)) }))
	return database, decisionCount
}

// insertConcurrently makes writer i, from 1, insert the value i.
func insertConcurrently(database kv.Database, describeWriter func(writer int) (_ context.Context, key, requiredKey int)) []error {
	results := make([]error, 1+groupWriterCount)
	var writers sync.WaitGroup
	for writer := 1; writer <= groupWriterCount; writer++ {
		writers.Go(func() {
			ctx, key, requiredKey := describeWriter(writer)
			txn := beginTxn(database, false)
			defer txn.Rollback()
			err := errors.Join(txn.Require(ctx, makeKey(requiredKey), func() error { return errMissingKey }),
				txn.Insert(ctx, makeKey(groupSplitKey+key), encodeNumber(int64(writer)), func() error { return errDuplicateKey }))
			if err == nil {
				_, err = txn.Commit(ctx)
			}
			results[writer] = err
		})
	}
	writers.Wait()
	return results
}

func requireInsertedValue(t *testing.T, database kv.Database, key, expected int) {
	txn := beginTxn(database, false)
	defer txn.Rollback()
	value, err := readNumber(txn, groupSplitKey+key, kv.LockNone)
	require.NoError(t, err)
	require.EqualValues(t, expected, value, "key %d", key)
}

func TestInsertsShareTwoPhaseCommits(t *testing.T) {
	database, decisionCount := openSlowSplitDatabase(t)
	for writer, err := range insertConcurrently(database, func(writer int) (context.Context, int, int) { return ctx, writer, 0 }) {
		require.NoError(t, err)
		requireInsertedValue(t, database, writer, writer)
	}
	require.Less(t, int(decisionCount.Load()), groupWriterCount*3/4)
}

func TestViolatedConditionFailsOnlyItsGroupMember(t *testing.T) {
	database, _ := openSlowSplitDatabase(t)
	for writer, err := range insertConcurrently(database, func(writer int) (context.Context, int, int) { return ctx, writer, writer % 10 / 9 }) {
		if writer%10 == 9 {
			require.ErrorIs(t, err, errMissingKey)
			requireInsertedValue(t, database, writer, 0)
		} else {
			require.NoError(t, err)
			requireInsertedValue(t, database, writer, writer)
		}
	}
}

func TestGroupInsertsEachKeyOnce(t *testing.T) {
	database, _ := openSlowSplitDatabase(t)
	insertedCount := 0
	for writer, err := range insertConcurrently(database, func(writer int) (context.Context, int, int) { return ctx, (writer + 1) / 2, 0 }) {
		if err == nil {
			insertedCount++
			requireInsertedValue(t, database, (writer+1)/2, writer)
		} else {
			require.ErrorIs(t, err, errDuplicateKey)
		}
	}
	require.Equal(t, 1+groupWriterCount/2, insertedCount)
}

func TestLockWaitAndCancellationAffectOnlyTheirGroupMember(t *testing.T) {
	const blockedWriter = groupWriterCount / 2
	database, _ := openSlowSplitDatabase(t)
	holder := beginTxn(database, true)
	_, err := readNumber(holder, groupSplitKey+blockedWriter, kv.LockWait)
	require.NoError(t, err)
	shortContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	results := insertConcurrently(database, func(writer int) (context.Context, int, int) {
		if writer == blockedWriter {
			return shortContext, writer, 0
		}
		return ctx, writer, 0
	})
	holder.Rollback()
	for writer, err := range results {
		if writer == blockedWriter {
			require.ErrorIs(t, err, context.DeadlineExceeded)
			requireInsertedValue(t, database, writer, 0)
		} else if assert.NoError(t, err) {
			requireInsertedValue(t, database, writer, writer)
		}
	}
}
