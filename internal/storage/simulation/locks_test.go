package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// runLockScenario runs scenario on a database with one range, or with three on two nodes.
func runLockScenario(t *testing.T, isSpread bool, scenario func(*transactionCluster, *clientRuntime, kv.Database)) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	if isSpread {
		c.spreadDatabase(&c.databases[0])
	}
	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "the scenario ends", func() { scenario(c, runtime, c.openDatabase(client, &c.databases[0])) })
}

func lockKey(t *testing.T, txn kv.Txn, key []byte) error {
	_, err := txn.Read(t.Context(), []kv.Read{{Start: key}}, kv.ReadOptions{Lock: kv.LockWait})
	return err
}

func TestDeadlockAcrossNodesIsFound(t *testing.T) {
	runLockScenario(t, true, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		txns, rowKeys := []kv.Txn{beginTransaction(database, true), beginTransaction(database, true)}, [][]byte{firstRowKey, lastRowKey}
		for index, txn := range txns {
			require.NoError(t, lockKey(t, txn, rowKeys[index]))
		}
		var outcomes []error
		for index, txn := range txns {
			runtime.Go(func() {
				defer txn.Rollback()
				err := lockKey(t, txn, rowKeys[1-index])
				outcomes = append(outcomes, err)
			})
		}
		require.NoError(t, runtime.Sleep(t.Context(), 400*time.Millisecond))
		require.Len(t, outcomes, 2, "at %v", c.now)
		require.True(t, sqlstate.HasCode(outcomes[0], sqlstate.DeadlockDetected))
		require.NoError(t, outcomes[1])
	})
}

func TestLockWaitAcrossNodesEndsOnlyAtItsTimeout(t *testing.T) {
	runLockScenario(t, true, func(c *transactionCluster, _ *clientRuntime, database kv.Database) {
		holder, waiter := beginTransaction(database, true), beginTransaction(database, true)
		require.NoError(t, lockKey(t, holder, firstRowKey))
		require.NoError(t, lockKey(t, waiter, lastRowKey))
		for _, timeout := range []time.Duration{30 * time.Millisecond, 8500 * time.Millisecond} {
			startTime := c.now
			waiter.SetLockTimeout(timeout)
			require.True(t, sqlstate.HasCode(lockKey(t, waiter, firstRowKey), sqlstate.LockNotAvailable))
			require.InDelta(t, timeout, c.now-startTime, float64(20*time.Millisecond))
		}
	})
}

// A blind read returns a write that its isolated leader never commits. Nothing else may reveal that write.
func TestBlindReadOfALostWriteFailsItsTransaction(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
		blind, reads := beginTransaction(database, true), []kv.Read{{Start: firstRowKey}}
		require.NoError(t, lockKey(t, blind, lastRowKey))

		c.isolate(c.nodes[0])
		runtime.Go(func() {
			txn := beginTransaction(database, false)
			require.NoError(t, txn.Put(firstRowKey, []byte{2}))
			_, _ = txn.Commit(t.Context())
		})
		require.NoError(t, runtime.Sleep(t.Context(), 50*time.Millisecond))

		blind.StartStatement()
		results, err := blind.Read(t.Context(), reads, kv.ReadOptions{Lock: kv.LockWait, IsBlind: true})
		require.NoError(t, err)
		require.Equal(t, []byte{2}, results[0].Pairs[0].Value)
		require.NoError(t, blind.Put(firstRowKey, []byte{3}))
		require.NoError(t, blind.CheckWrite(t.Context()))

		blind.StartStatement()
		_, err = blind.Read(t.Context(), reads, kv.ReadOptions{})
		require.NoError(t, err)
		require.ErrorIs(t, blind.CheckWrite(t.Context()), kv.ErrConflict)
		_, err = blind.Commit(t.Context())
		require.ErrorIs(t, err, kv.ErrConflict)
	})
}

func TestSlowLeaderHandsOverItsLocks(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		holder, slow := beginTransaction(database, true), c.nodes[0]
		require.NoError(t, lockKey(t, holder, firstRowKey))
		runtime.Go(func() { _ = insertKeys(t.Context(), beginTransaction(database, false), firstRowKey) })
		slow.extraLogWriteDelay = 450 * time.Millisecond
		startTime := c.now
		for leader := slow; leader == slow || leader == nil; leader, _ = c.findLeader(c.databases[0].dataPrefix) {
			require.Less(t, c.now-startTime, 3*time.Second)
			runtime.Go(func() {
				txn := beginTransaction(database, false)
				require.NoError(t, txn.Put(lastRowKey, []byte{1}))
				_, _ = txn.Commit(t.Context())
			})
			require.NoError(t, runtime.Sleep(t.Context(), 20*time.Millisecond))
		}
		slow.extraLogWriteDelay = 0
		require.NoError(t, runtime.Sleep(t.Context(), time.Second))
		require.NoError(t, insertKeys(t.Context(), holder, firstRowKey))
	})
}

// An isolated leader has proposed the insert of a key, and the coordinator that would send it again has died.
func TestLostInsertSatisfiesNoCondition(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		child, errMissing := beginTransaction(database, true), errors.New("the required key is absent")
		require.NoError(t, lockKey(t, child, lastRowKey))
		inserter := &process{scheduler: &c.scheduler}
		client, inserterRuntime := c.newClient(inserter)
		inserterRuntime.Go(func() {
			txn := beginTransaction(c.openDatabase(client, &c.databases[0]), false)
			c.isolate(c.nodes[0])
			_ = insertKeys(t.Context(), txn, firstRowKey)
		})
		require.NoError(t, runtime.Sleep(t.Context(), 50*time.Millisecond))
		inserter.isEnded = true

		child.StartStatement()
		require.NoError(t, child.Require(t.Context(), firstRowKey, func() error { return errMissing }))
		require.ErrorIs(t, child.CheckWrite(t.Context()), errMissing)
	})
}

func TestIdleBlockRecoversItsLocksBeforeAConflictingWrite(t *testing.T) {
	for _, isSpread := range []bool{false, true} {
		runLockScenario(t, isSpread, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
			block := beginTransaction(database, true)
			_, err := block.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{})
			require.NoError(t, err)
			block.DescribeStatement(kv.Statement{Writes: true})
			require.NoError(t, errors.Join(block.Put(lastRowKey, []byte{1}), block.CheckWrite(t.Context())))
			block.MarkIdle()

			leader, _ := c.findLeader(c.databases[0].dataPrefix)
			leader.crash()
			isWritten := false
			runtime.Go(func() { isWritten = insertKeys(t.Context(), beginTransaction(database, false), firstRowKey) == nil })
			require.NoError(t, runtime.Sleep(t.Context(), 4*time.Second))
			require.False(t, isWritten)
			_, err = block.Commit(t.Context())
			require.NoError(t, err)
			require.NoError(t, runtime.Sleep(t.Context(), time.Second))
			require.True(t, isWritten)
		})
	}
}

func TestLargeBlockRecoversItsLastLock(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		block := beginTransaction(database, true)
		block.DescribeStatement(kv.Statement{Writes: true})
		require.NoError(t, errors.Join(block.Put(lastRowKey, []byte{1}), block.CheckWrite(t.Context())))
		block.MarkIdle()
		block.DescribeStatement(kv.Statement{})
		var reads []kv.Read
		for index := range 600 {
			reads = append(reads, kv.Read{Start: fmt.Append(slices.Clip(firstRowKey), index)})
		}
		_, err := block.Read(t.Context(), append(reads, kv.Read{Start: firstRowKey}), kv.ReadOptions{})
		require.NoError(t, err)
		block.MarkIdle()

		leader, _ := c.findLeader(c.databases[0].dataPrefix)
		leader.crash()
		runtime.Go(func() { _ = insertKeys(t.Context(), beginTransaction(database, false), firstRowKey) })
		require.NoError(t, runtime.Sleep(t.Context(), 4*time.Second))
		_, err = block.Commit(t.Context())
		require.NoError(t, err)
		require.NoError(t, runtime.Sleep(t.Context(), time.Second))
	})
}
