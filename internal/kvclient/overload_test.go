package kvclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// interceptingSender lets intercept see each request, and answer it by returning a response.
type interceptingSender struct {
	kv.Sender
	intercept func(*message.Request) *message.Response
}

func (s interceptingSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if err := request.Decode(encoded); err != nil {
		return nil, err
	}
	if response := s.intercept(&request); response != nil {
		return response.Append(nil), nil
	}
	return s.Sender.Send(ctx, clusterKey, encoded)
}

func openInterceptedDatabase(t *testing.T, intercept func(*message.Request) *message.Response) (*storagetest.Cluster, kv.Database) {
	return openInterceptedDatabaseAtVersion(t, clusterconfig.LatestVersion, intercept)
}

func openInterceptedDatabaseAtVersion(t *testing.T, version clusterconfig.Version, intercept func(*message.Request) *message.Response) (*storagetest.Cluster, kv.Database) {
	settings := clusterconfig.NewCache(clusterconfig.MakeInitialSettings(version))
	cluster := storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: clock.System, Settings: settings})
	cluster.AddDatabase("test")
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: interceptingSender{cluster, intercept}, Settings: settings}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	return cluster, database
}

func TestBusyNodeDelaysACommitAndAnOverloadedOneShedsIt(t *testing.T) {
	refusals := []message.Status{message.StatusBusy, message.StatusBusy, message.StatusBusy, message.StatusOverloaded}
	_, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() != message.TypeCommit {
			return nil
		}
		require.Zero(t, request.Flags&message.FlagResend)
		response := &message.Response{Status: refusals[0]}
		refusals = refusals[1:]
		return response
	})
	require.ErrorContains(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 1) }), "SQLSTATE 53000")
	require.Empty(t, refusals)
}

func TestDeletionOfLargeRowsIsDividedIntoBoundedCommands(t *testing.T) {
	const rowCount, rowSize = 24, 1 << 20
	var resolveCount atomic.Int64
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeResolve {
			resolveCount.Add(1)
		}
		return nil
	})
	for key := range rowCount {
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(key), make([]byte, rowSize)) }))
	}
	require.Zero(t, resolveCount.Load())
	reader := beginTxn(database, false)
	_, err := readNumber(reader, rowCount, kv.LockNone)
	require.NoError(t, err)

	deleter := beginTxn(database, false)
	for key := range rowCount {
		require.NoError(t, deleter.Delete(makeKey(key)))
	}
	requireCommit(t, deleter)
	require.Eventually(t, func() bool { return resolveCount.Load() >= rowCount/5 }, time.Minute, time.Millisecond, "a command moves at most 5 rows to history")
	require.Zero(t, getUsage(t, cluster).StorageBytes)
	pairs, err := scanAll(reader, kv.Read{Start: makeKey(0), End: makeKey(rowCount)}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, pairs, rowCount)
}

func TestScanIsChargedForDeletedKeys(t *testing.T) {
	const rowCount = 5000
	database := storagetest.NewDatabase(t)
	getScanCost := func() float64 {
		txn := beginTxn(database, false)
		pairs, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(rowCount), Reverse: true}, kv.ReadOptions{})
		require.NoError(t, err)
		require.Empty(t, pairs)
		return txn.GetStorageCost().ToRequestUnits()
	}
	require.Less(t, getScanCost(), 2.0)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
		for key := 0; key < rowCount && err == nil; key++ {
			err = txn.Delete(makeKey(key))
		}
		return err
	}))
	require.Greater(t, getScanCost(), 15.0)
}
