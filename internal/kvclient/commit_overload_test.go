package kvclient_test

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// manualRuntime is the system's runtime with a clock that only a test advances.
type manualRuntime struct {
	clock.Runtime
	now atomic.Int64
}

func (r *manualRuntime) Now() time.Duration { return time.Duration(r.now.Load()) }

func TestOverloadedSplitDatabaseRefusesOnlyAutocommitWrites(t *testing.T) {
	const splitKey, commitLimit = 1 << 20, 64
	cluster, runtime := storagetest.NewClusterWithClock(t, storagetest.SlowClock), &manualRuntime{Runtime: clock.SystemRuntime}
	cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(splitKey))
	var gate sync.RWMutex
	var arrivedCount, lastKey atomic.Int64
	sender := interceptingSender{cluster, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRegister {
			arrivedCount.Add(1)
			runtime.now.Add(1)
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}}
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender, Runtime: runtime}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	outcomes := make(chan error)
	addRead := func(txn kv.Txn) kv.Txn {
		_, err := readNumber(txn, 0, kv.LockNone)
		require.NoError(t, err)
		return txn
	}
	beginStatement := func() kv.Txn { return addRead(beginTxn(database, false)) }
	beginBlock := func() kv.Txn { return beginTxn(database, true) }
	// A block in one query is not interactive, so only the meter shows its COMMIT.
	beginOneQueryBlock := func() kv.Txn {
		meter := admission.NewUnlimitedMeter()
		meter.StartCommit(math.MaxInt64)
		return addRead(database.Begin(kv.TxnOptions{Meter: meter}))
	}
	startWrite := func(txn kv.Txn) {
		require.NoError(t, txn.Put(makeKey(splitKey+int(lastKey.Add(1))), encodeNumber(1)))
		go func() {
			defer txn.Rollback()
			_, err := txn.Commit(ctx)
			outcomes <- err
		}()
	}
	holdWrites := func(count int, begin func() kv.Txn) {
		expectedCount := arrivedCount.Load() + int64(count)
		for range count {
			startWrite(begin())
		}
		require.Eventually(t, func() bool { return arrivedCount.Load() == expectedCount }, time.Minute, time.Millisecond)
	}
	releaseWrites := func(count int) {
		gate.Unlock()
		for range count {
			require.NoError(t, <-outcomes)
		}
	}
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(splitKey), encodeNumber(1)) }))
	for range 2 {
		gate.Lock()
		holdWrites(commitLimit, beginStatement)
		runtime.now.Add(int64(200 * time.Millisecond))
		releaseWrites(commitLimit)
	}

	gate.Lock()
	holdWrites(commitLimit, beginStatement)
	defer releaseWrites(commitLimit + 2)
	holdWrites(1, beginBlock)
	holdWrites(1, beginOneQueryBlock)
	early := beginTxn(database, false)
	early.DescribeStatement(kv.Statement{Writes: true})
	require.ErrorContains(t, early.Put(makeKey(0), encodeNumber(1)), "SQLSTATE 53000")
	_, err = readNumber(early, 0, kv.LockNone)
	require.ErrorContains(t, err, "SQLSTATE 53000")
	startWrite(beginStatement())
	select {
	case err := <-outcomes:
		require.ErrorContains(t, err, "SQLSTATE 53000")
	case <-time.After(time.Minute):
		require.Fail(t, "the write beyond the limit was admitted")
	}
}
