package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// withHandover makes an operation store the lock tables of its range and the right neighbor first, as placement does.
func (c *transactionCluster) withHandover(operation rangeOperation) rangeOperation {
	return func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
		rangeIDs := []kv.RangeID{descriptor.RangeID}
		if right, isLocal := store.FindRange(descriptor.Span.End); isLocal {
			rangeIDs = append(rangeIDs, right.Descriptor.RangeID)
		}
		leader := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.store == store })]
		leader.application.(*transactionApplication).HandOver(rangeIDs, func(done func(error)) { operation(store, descriptor, done) }, done)
	}
}

// awaitOperation is completeOperation for a coroutine.
func (c *transactionCluster) awaitOperation(runtime *clientRuntime, key []byte, operation rangeOperation) {
	isRunning, isComplete := false, false
	for deadline := c.now + settleTimeout; !isComplete; require.NoError(c.t, runtime.Sleep(c.t.Context(), 10*time.Millisecond)) {
		require.Less(c.t, c.now, deadline, "the range operation has not completed")
		if leader, status := c.findLeader(key); leader != nil && !isRunning {
			isRunning = true
			operation(leader.store, status.Descriptor, func(err error) { isRunning, isComplete = false, err == nil })
		}
	}
}

func (c *transactionCluster) transferToNextNode(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.store == store })
	store.TransferLeadership(descriptor.RangeID, c.nodes[(index+1)%len(c.nodes)].id, done)
}

// Handovers follow each other closely. With faults, a node crashes during one or just after it.
func TestRandomBlocksAcrossHandovers(t *testing.T) {
	runRandomBlocks(t, func(w *blockWorkload, splitsDatabase bool) {
		key := keys.GetDatabasePrefix(w.databases[0].dataPrefix)
		if splitsDatabase && w.drawBool(0.3) {
			key = slices.Concat(w.databases[0].dataPrefix, makeItemKey(itemCount/2))
		}
		leader, status := w.findLeader(key)
		if leader == nil {
			return
		}
		operation := drawElement(&w.scheduler, []rangeOperation{w.splitAt(key), w.mergeRight, w.transferToNextNode})
		w.withHandover(operation)(leader.store, status.Descriptor, func(error) {})
		w.AfterFunc(w.drawDuration(w.drawMilliseconds(10, 100)), func() {
			if victim, _ := w.findLeader(key); victim != nil && w.hasFaults && w.drawBool(0.1) && len(w.listRunningNodes()) == len(w.nodes) {
				victim.cutPower()
				w.AfterFunc(w.drawDuration(100*time.Millisecond), victim.start)
			}
		})
	}, 150, 300)
}

// The coordinator keeps the reads of this block only as one span, in which another row changes.
func TestLargeBlockCommitsAcrossHandovers(t *testing.T) {
	const rowCount = 6000
	makeKey := func(id uint32) []byte {
		return append(binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, itemIndexID), id), make([]byte, 175)...)
	}
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		block, reads := beginTransaction(database, true), make([]kv.Read, rowCount)
		for index := range reads {
			reads[index].Start = makeKey(uint32(index))
		}
		for len(reads) > 0 {
			results, err := block.Read(t.Context(), reads, kv.ReadOptions{Lock: kv.LockWait})
			require.NoError(t, err)
			reads = reads[len(results):]
		}
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), makeKey(rowCount)))
		runtime.Go(func() { _ = insertKeys(t.Context(), beginTransaction(database, false), makeKey(0)) })

		home := keys.GetDatabasePrefix(c.databases[0].dataPrefix)
		c.awaitOperation(runtime, home, c.withHandover(c.transferToNextNode))
		c.awaitOperation(runtime, home, c.withHandover(c.splitAt(home)))
		require.NoError(t, runtime.Sleep(t.Context(), time.Second))
		// Home is the right side of this merge.
		c.awaitOperation(runtime, home[:len(home)-1], c.withHandover(c.mergeRight))
		require.NoError(t, runtime.Sleep(t.Context(), 2*time.Second))
		require.NoError(t, insertKeys(t.Context(), block, makeKey(0)))
	})
}

// A split replaces the leadership after the table is stored for a transfer, and before that transfer starts.
func TestOverlappingHandoversKeepLocks(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		holder, home := beginTransaction(database, true), keys.GetDatabasePrefix(c.databases[0].dataPrefix)
		require.NoError(t, lockKey(t, holder, firstRowKey))
		runtime.Go(func() { _ = insertKeys(t.Context(), beginTransaction(database, false), firstRowKey) })
		c.awaitOperation(runtime, home, c.withHandover(func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
			c.withHandover(c.splitAt(keys.MakePrefixEnd(home)))(store, descriptor, func(err error) {
				require.NoError(t, err)
				c.AfterFunc(500*time.Millisecond, func() { c.transferToNextNode(store, descriptor, done) })
			})
		}))
		require.NoError(t, runtime.Sleep(t.Context(), time.Second))
		require.NoError(t, insertKeys(t.Context(), holder, firstRowKey))
	})
}

// After a split of their database, blocks lock the rows of their deferred patches at the commit.
func TestDeferredPatchesCommitAfterASplit(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		rowKeys, holder := [][]byte{makeRelativeKey(patchedIndexID, 0), makeRelativeKey(patchedIndexID, 1)}, beginTransaction(database, true)
		for _, key := range rowKeys {
			require.NoError(t, lockKey(t, holder, key))
			require.NoError(t, holder.Put(key, initialCounterRow))
		}
		const contendedWaitCount = 64
		for range contendedWaitCount {
			waiter := beginTransaction(database, true)
			waiter.SetLockTimeout(time.Millisecond)
			require.Error(t, lockKey(t, waiter, rowKeys[0]))
			waiter.Rollback()
		}
		require.NoError(t, lockKey(t, holder, firstRowKey))
		_, err := holder.Commit(t.Context())
		require.NoError(t, err)

		blocks := []kv.Txn{beginTransaction(database, true), beginTransaction(database, true)}
		for _, block := range blocks {
			block.DescribeStatement(kv.Statement{Shape: 1, Writes: true})
			for _, key := range rowKeys {
				isDeferred, err := block.DeferPatch(t.Context(), key, fields.AppendAddition(nil, amountFieldID, 32, 1))
				require.NoError(t, err)
				require.True(t, isDeferred)
			}
		}
		splitKey := slices.Concat(c.databases[0].dataPrefix, rowKeys[0])
		c.awaitOperation(runtime, splitKey, c.withHandover(c.splitAt(splitKey)))
		var outcomes []error
		for _, block := range blocks {
			runtime.Go(func() {
				defer block.Rollback()
				_, err := block.Commit(t.Context())
				outcomes = append(outcomes, err)
			})
		}
		require.NoError(t, runtime.Sleep(t.Context(), time.Second))
		require.Equal(t, []error{nil, nil}, outcomes)
	})
}

// The statement loses its locks twice, more than the timeout for an unreachable leader apart.
func TestLongLockWaitOutlastsLostLockTables(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		holder, waiter, home := beginTransaction(database, true), beginTransaction(database, true), c.databases[0].dataPrefix
		require.NoError(t, lockKey(t, waiter, lastRowKey))
		c.awaitOperation(runtime, home, c.transferToNextNode)
		require.NoError(t, lockKey(t, holder, firstRowKey))
		isReleased := false
		runtime.Go(func() {
			require.NoError(t, runtime.Sleep(t.Context(), 11*time.Second))
			c.awaitOperation(runtime, home, c.transferToNextNode)
			require.NoError(t, runtime.Sleep(t.Context(), 2*time.Second))
			isReleased = true
			holder.Rollback()
		})
		require.NoError(t, lockKey(t, waiter, firstRowKey))
		require.True(t, isReleased, "the holder's heartbeats must recover its lock")
	})
}
