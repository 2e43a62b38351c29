package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// A bulk transaction replaces the whole bulk index by its next generation, in a staged commit with chunks of both sizes.
const (
	bulkIndexID     = tokenIndexID + 1
	bulkKeyCount    = 48
	maxOnePhaseSize = 32 << 10
)

// bulkHistory bounds the generation that a database can have.
type bulkHistory struct{ acknowledgedGeneration, attemptedGeneration int }

// makeBulkValue returns nil for a key that the generation does not have.
func makeBulkValue(generation, position int) []byte {
	if generation == 0 || (generation+position)%3 == 0 {
		return nil
	}
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(generation)), 150+position*4)
}

func writeGeneration(txn kv.Txn, generation int) (err error) {
	for position := 0; position < bulkKeyCount && err == nil; position++ {
		if key, value := makeRelativeKey(bulkIndexID, position), makeBulkValue(generation, position); value == nil {
			err = txn.Delete(key)
		} else {
			err = txn.Put(key, value)
		}
	}
	return err
}

// readGeneration fails the test unless the bulk index holds exactly one generation.
func readGeneration(t *testing.T, txn kv.Txn, lock kv.LockMode, isReverse bool) (generation int, err error) {
	span := keys.MakeIndexSpan(bulkIndexID)
	values := make([][]byte, bulkKeyCount)
	for read, hasMore := (kv.Read{Start: span.Start, End: span.End, Reverse: isReverse}), true; hasMore; {
		results, err := txn.Read(context.Background(), []kv.Read{read}, kv.ReadOptions{Lock: lock})
		if err != nil {
			return 0, err
		}
		for _, pair := range results[0].Pairs {
			values[pair.Key[1]], generation = pair.Value, int(binary.BigEndian.Uint32(pair.Value))
		}
		hasMore = read.Advance(results[0])
	}
	if err := txn.Check(context.Background()); err != nil {
		return 0, err
	}
	for position, value := range values {
		require.True(t, bytes.Equal(makeBulkValue(generation, position), value), "key %d is not of generation %d", position, generation)
	}
	return generation, nil
}

func (c *transactionCluster) runBulkTransaction(database kv.Database, history *bulkHistory) error {
	txn, minGeneration, isWriter, lock := beginTransaction(database, c.drawBool(0.5)), history.acknowledgedGeneration, c.drawBool(0.3), kv.LockNone
	defer txn.Rollback()
	if isWriter && c.drawBool(0.5) {
		lock = kv.LockWait
	}
	generation, err := readGeneration(c.t, txn, lock, c.drawBool(0.3))
	if err != nil {
		return err
	}
	require.GreaterOrEqual(c.t, generation, minGeneration, "an acknowledged commit is not visible")
	require.LessOrEqual(c.t, generation, history.attemptedGeneration)
	if !isWriter {
		return nil
	}
	require.NoError(c.t, writeGeneration(txn, generation+1))
	history.attemptedGeneration = max(history.attemptedGeneration, generation+1)
	if _, err = txn.Commit(context.Background()); err == nil {
		require.NotEqual(c.t, history.acknowledgedGeneration, generation+1, "two commits replaced one generation")
		history.acknowledgedGeneration = max(history.acknowledgedGeneration, generation+1)
	}
	c.trace("generation %d: %v", generation+1, err)
	return err
}

func TestRandomBulkTransactions(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTransactionCluster(t, makeRandomOptions(seed, transactionLogSegmentBytes))
		c.bulkRate = 0.1
		c.runWithFaults()
		c.runToCompletion("the last generations are read", c.checkGenerations)
	})
}

// checkGenerations also compares each database's usage with its rows.
func (c *transactionCluster) checkGenerations(client *kvclient.Client) {
	for index := range c.databases {
		history := &c.databases[index]
		database := c.openDatabase(client, history)
		attempt := &transactionAttempt{cluster: c, txn: beginTransaction(database, false)}
		generation, err := readGeneration(c.t, attempt.txn, kv.LockNone, true)
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, generation, history.bulk.acknowledgedGeneration)
		pairs, err := attempt.readAll(context.Background(), kv.Read{Start: counterRowKey, End: keys.RelativeSpan.End}, kv.LockNone)
		require.NoError(c.t, err)
		var expectedSize int64
		for _, pair := range pairs {
			expectedSize += mvcc.GetSize(pair.Key, pair.Value)
		}
		usage, err := database.GetUsage(context.Background())
		require.NoError(c.t, err)
		require.Equal(c.t, expectedSize, usage.StorageBytes)
	}
}

// newClusterWithUnresolvedGeneration ends the coordinator of the first database's generation 1 before its resolution.
func newClusterWithUnresolvedGeneration(t *testing.T) *transactionCluster {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	history := &c.databases[0]
	coordinator, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "the commit is acknowledged", func() {
		txn := beginTransaction(c.openDatabase(coordinator, history), false)
		require.NoError(t, writeGeneration(txn, 1))
		_, err := txn.Commit(context.Background())
		require.NoError(t, err)
		history.bulk.acknowledgedGeneration, runtime.isEnded = 1, true
	})
	return c
}

func TestScansReadCommittedChunksWithoutResolvingThem(t *testing.T) {
	c := newClusterWithUnresolvedGeneration(t)
	c.runToCompletion("the generation is read", func(client *kvclient.Client) {
		txn := beginTransaction(c.openDatabase(client, &c.databases[0]), false)
		// This resolves one chunk, which tells the leader the commit's version.
		_, err := txn.Read(context.Background(), []kv.Read{{Start: makeRelativeKey(bulkIndexID, bulkKeyCount/2)}}, kv.ReadOptions{})
		require.NoError(t, err)
		for _, isReverse := range []bool{false, true} {
			generation, err := readGeneration(t, txn, kv.LockNone, isReverse)
			require.NoError(t, err)
			require.Equal(t, 1, generation)
		}
		leader, _ := c.findLeader(c.databases[0].dataPrefix)
		intents, err := mvcc.LoadIntents(leader.engine.DB, keys.MakePrefixSpan(c.databases[0].dataPrefix))
		require.NoError(t, err)
		require.Equal(t, 1, intents.GetCommitCount())
	})
}

func TestSplitsDivideUnresolvedChunks(t *testing.T) {
	c := newClusterWithUnresolvedGeneration(t)
	history := &c.databases[0]
	for position := bulkKeyCount - 1; position > bulkKeyCount-12; position-- {
		c.completeOperation(history.dataPrefix, c.splitAt(slices.Concat(history.dataPrefix, makeRelativeKey(bulkIndexID, position))))
	}
	for _, crashed := range c.nodes {
		crashed.crash()
	}
	c.removeFaults()
	c.runToCompletion("the generation is read", c.checkGenerations)
	c.checkConvergence()
}
