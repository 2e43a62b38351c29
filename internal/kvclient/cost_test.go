package kvclient_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// measureScanCost requires that txn sees rowCount rows.
func measureScanCost(t *testing.T, txn kv.Txn, rowCount int) admission.Cost {
	startCost := txn.GetStorageCost()
	pairs, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(1 << 23)}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, pairs, rowCount)
	return txn.GetStorageCost() - startCost
}

// writeRows deletes the rows if value is nil. Its transactions are small, so that they leave no intents.
func writeRows(t *testing.T, database kv.Database, rowCount int, getKey func(index int) int, value []byte) {
	const batchSize = 1000
	for start := 0; start < rowCount; start += batchSize {
		require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
			for index := start; index < start+batchSize && err == nil; index++ {
				if value == nil {
					err = txn.Delete(makeKey(getKey(index)))
				} else {
					err = txn.Put(makeKey(getKey(index)), value)
				}
			}
			return err
		}))
	}
}

func TestNewLeaderDoesNotChargeForItsEmptyCache(t *testing.T) {
	const rowCount = 20_000
	cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
	database := cluster.AddDatabase("test")
	writeRows(t, database, rowCount, func(index int) int { return index }, bytes.Repeat([]byte{'x'}, 100))
	firstCost := measureScanCost(t, beginTxn(database, false), rowCount)
	cachedCost := measureScanCost(t, beginTxn(database, false), rowCount)
	cluster.Restart()
	restartedCost := measureScanCost(t, beginTxn(database, false), rowCount)
	require.Greater(t, firstCost, 3*cachedCost/2)
	require.Less(t, restartedCost, 5*cachedCost/4)
}

// The keys are those of an index whose last column is incremented: each round deletes every entry, and inserts one behind it.
func TestScanAtOldSnapshotReadsItsHistoryOnce(t *testing.T) {
	const rowCount, roundCount = 4000, 8
	database := storagetest.NewClusterWithClock(t, storagetest.SlowClock).AddDatabase("test")
	writeRound := func(round int, value []byte) {
		writeRows(t, database, rowCount, func(index int) int { return index*(roundCount+1) + round }, value)
	}
	writeRound(0, []byte{1})
	reader := beginTxn(database, false)
	_, err := reader.Read(ctx, []kv.Read{{Start: makeKey(0)}}, kv.ReadOptions{})
	require.NoError(t, err)
	for round := range roundCount {
		writeRound(round, nil)
		writeRound(round+1, []byte{1})
	}
	require.Less(t, measureScanCost(t, reader, rowCount), rowCount*roundCount*admission.SeekCost)
}

// voterCountSender multiplies the voters of the cluster's one node.
type voterCountSender struct {
	kv.Sender
	voterCount int
}

func (s voterCountSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	if err != nil {
		return nil, err
	}
	var response message.Response
	err = response.Decode(reply)
	response.VoterCount *= s.voterCount
	return response.Append(nil), err
}

func TestLoopPaysForEachConfirmingFollower(t *testing.T) {
	const callCount = 2000
	measureCostPerCall := func(voterCount int) admission.Cost {
		cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
		require.NoError(t, runImplicit(cluster.AddDatabase("test"), func(txn kv.Txn) error { return txn.CreateSequence(9, kv.SequenceState{}) }))
		database, _, _, err := cluster.NewClient(kvclient.Config{Sender: voterCountSender{cluster, voterCount}}).OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		meter := admission.NewUnlimitedMeter()
		txn := database.Begin(kv.TxnOptions{Meter: meter})
		defer txn.Rollback()
		for range callCount {
			meter.ChargeWait() // The meter is stopped, so that it charges no CPU time.
			_, err := txn.GetSequence(ctx, 9)
			require.NoError(t, err)
		}
		return meter.GetTotalCost() / callCount
	}
	require.Equal(t, measureCostPerCall(1), measureCostPerCall(3))
	require.Greater(t, measureCostPerCall(5), 3*measureCostPerCall(3)/2)
}

func TestWriteCostGrowsWithTheReplicaCount(t *testing.T) {
	measureCommitCost := func(replicaCount int) admission.Cost {
		cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
		database, meter := cluster.AddDatabase("test"), admission.NewUnlimitedMeter()
		cluster.FollowerCount = replicaCount - 1
		cluster.Restart()
		txn := database.Begin(kv.TxnOptions{Meter: meter})
		require.NoError(t, txn.Put(makeKey(0), bytes.Repeat([]byte{'x'}, 50_000)))
		_, err := txn.Commit(ctx)
		require.NoError(t, err)
		require.Equal(t, replicaCount, meter.ReplicaCount)
		return txn.GetStorageCost()
	}
	require.InDelta(t, 2, float64(measureCommitCost(6))/float64(measureCommitCost(3)), 0.3)
}
