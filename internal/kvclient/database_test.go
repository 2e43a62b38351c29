package kvclient_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func countStoredKeys(t *testing.T, cluster *storagetest.Cluster, space keys.Space) (count int) {
	span := space.MakeSpan(keys.ClusterSpan)
	iterator, err := cluster.Engine.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	require.NoError(t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		count++
	}
	require.NoError(t, iterator.Close())
	return count
}

func waitUntilKeyCount(t *testing.T, cluster *storagetest.Cluster, space keys.Space, expected int) {
	require.Eventually(t, func() bool { return countStoredKeys(t, cluster, space) == expected }, 30*time.Second, 5*time.Millisecond)
}

// newClusterWithShortRetention returns a cluster that reclaims dropped spans almost at once.
func newClusterWithShortRetention(t *testing.T) *storagetest.Cluster {
	return storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: clock.System, HistoryRetention: 50 * time.Millisecond})
}

func loadRows(txn kv.Txn, rowCount int) error {
	for key := range rowCount {
		if err := txn.Insert(ctx, makeKey(key), bytes.Repeat([]byte{'x'}, 100), makeViolation); err != nil {
			return err
		}
	}
	return nil
}

func TestLargeTransactionSpillsAndDropReclaims(t *testing.T) {
	const rowCount = 30_000
	cluster := newClusterWithShortRetention(t)
	cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(rowCount/2))
	client := cluster.NewClient(kvclient.Config{SpillDirectory: t.TempDir(), SpillSize: 1 << 20})
	database, _, _, err := client.OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, rowCount) }))
	oldReader := beginTxn(database, false)
	pairs, err := scanAll(oldReader, kv.Read{Start: makeKey(0), End: makeKey(rowCount)}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, pairs, rowCount)

	require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
		txn.DropSpan(keys.MakeIndexSpan(keys.FirstUserIndexID))
		txn.MarkSchemaChanged()
		return nil
	}))
	waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
	waitUntilKeyCount(t, cluster, keys.TaskSpace, 0)
	usage, err := database.GetUsage(ctx)
	require.NoError(t, err)
	require.Zero(t, usage.StorageBytes)
	_, err = readNumber(oldReader, rowCount-1, kv.LockNone)
	require.ErrorIs(t, err, kv.ErrConflict, "a reclaimed row must not read as absent")
}

func TestDeletionIsFinal(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(5))
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return loadRows(txn, 10) }))
	_, err := cluster.CreateDatabase(ctx, "test", nil, admission.DefaultBudget)
	require.ErrorIs(t, err, kv.ErrDatabaseExists)
	open := beginTxn(database, true)
	require.NoError(t, addToNumber(open, 7, 1, kv.LockWait))

	require.NoError(t, cluster.DeleteDatabase(ctx, "test"))
	require.ErrorIs(t, cluster.DeleteDatabase(ctx, "test"), kv.ErrDatabaseNotFound)
	recreated := cluster.AddDatabase("test")
	open.StartStatement()
	_, err = readNumber(open, 8, kv.LockNone)
	require.True(t, sqlstate.HasCode(err, sqlstate.DatabaseDropped))
	_, err = open.Commit(ctx)
	require.True(t, sqlstate.HasCode(err, sqlstate.DatabaseDropped))
	open.Rollback()
	pairs, err := scanAll(beginTxn(recreated, false), kv.Read{Start: makeKey(0), End: makeKey(10)}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Empty(t, pairs)
	waitUntilKeyCount(t, cluster, keys.DataSpace, 0)
}

func TestSchemaChangeRejectsOldPlans(t *testing.T) {
	forEachLayout(t, func(t *testing.T, database kv.Database) {
		old, err := database.LoadCatalog(ctx, 0)
		require.NoError(t, err)
		planned := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), SchemaVersion: old.Version})
		require.NoError(t, addToNumber(planned, 0, 1, kv.LockNone))

		change := beginTxn(database, true)
		require.NoError(t, errors.Join(change.Put([]byte{keys.CatalogIndexID, 1}, []byte("table")), addToNumber(change, 2, 1, kv.LockNone)))
		change.MarkSchemaChanged()
		version := requireCommit(t, change)
		_, err = planned.Commit(ctx)
		require.ErrorIs(t, err, kv.ErrSchemaChanged)
		current, err := database.LoadCatalog(ctx, old.Version)
		require.NoError(t, err)
		require.Equal(t, kv.Catalog{Version: version, Pairs: []kv.Pair{{Key: []byte{0, 1}, Value: []byte("table")}}}, current)
		planned.SetSchemaVersion(version)
		requireCommit(t, planned)
	})
}

func TestLockSpanDrainsAndQueuesWriters(t *testing.T) {
	database := storagetest.NewDatabase(t)
	writer, change := beginTxn(database, true), beginTxn(database, true)
	require.NoError(t, addToNumber(writer, 0, 1, kv.LockWait))
	locked := make(chan error)
	go func() { locked <- change.LockSpans(ctx, []keys.Span{keys.RelativeSpan}, kv.ExcludeWriters, false) }()
	require.Eventually(t, func() bool {
		probe := beginTxn(database, false)
		defer probe.Rollback()
		probe.SetLockTimeout(time.Millisecond)
		_, err := readNumber(probe, 5, kv.LockWait)
		return sqlstate.HasCode(err, sqlstate.LockNotAvailable)
	}, 10*time.Second, time.Millisecond)
	require.NoError(t, addToNumber(writer, 1, 1, kv.LockWait))
	requireCommit(t, writer)
	require.NoError(t, <-locked)

	inserted := make(chan error)
	go func() {
		inserted <- runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(2), encodeNumber(1)) })
	}()
	pairs, err := scanAll(change, kv.Read{Start: makeKey(0), End: makeKey(9)}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, pairs, 2)
	require.NoError(t, change.Put(makeKey(20), encodeNumber(1)))
	requireCommit(t, change)
	require.NoError(t, <-inserted)
}

// dyingSender stops delivering after the first request of one type.
type dyingSender struct {
	kv.Sender
	lastType message.Type
	isDead   atomic.Bool
	died     chan struct{}
}

func (s *dyingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if !s.isDead.Load() {
		reply, err := s.Sender.Send(ctx, clusterKey, request)
		if message.Type(request[0]) != s.lastType {
			return reply, err
		}
		if !s.isDead.Swap(true) {
			close(s.died)
		}
	}
	select {}
}

func TestReadersFinishTheCommitOfADeadCoordinator(t *testing.T) {
	for name, step := range map[string]struct {
		lastType message.Type
		expected int64
	}{
		"register": {message.TypeRegister, 0}, "prepare": {message.TypePrepare, 0}, "take version": {message.TypeTakeVersion, 0},
		"validate": {message.TypeValidate, 0}, "decide": {message.TypeDecide, 1}, "resolve": {message.TypeResolve, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := storagetest.NewCluster(t)
			survivor := cluster.AddDatabase("test")
			cluster.SplitDatabase("test", makeKey(1))
			sender := &dyingSender{Sender: cluster, lastType: step.lastType, died: make(chan struct{})}
			database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			addToBoth := func(txn kv.Txn) error {
				return errors.Join(addToNumber(txn, 0, 1, kv.LockWait), addToNumber(txn, 1, 1, kv.LockWait))
			}
			go func() { _ = runImplicit(database, addToBoth) }()
			<-sender.died
			requireBoth := func(expected int64) {
				reader := beginTxn(survivor, false)
				for key := range 2 {
					number, err := readNumber(reader, key, kv.LockNone)
					require.NoError(t, err)
					require.Equal(t, expected, number)
				}
			}
			requireBoth(step.expected)
			require.NoError(t, runImplicit(survivor, addToBoth))
			requireBoth(step.expected + 1)
			waitUntilKeyCount(t, cluster, keys.TaskSpace, 0)
		})
	}
}

func TestLoginResolvesCatalogIntents(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(0))
	sender := &dyingSender{Sender: cluster, lastType: message.TypeDecide, died: make(chan struct{})}
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	expected := []kv.Pair{{Key: []byte{keys.CatalogIndexID, 1}, Value: []byte("table")}}
	go func() {
		_ = runImplicit(database, func(txn kv.Txn) error {
			txn.MarkSchemaChanged()
			return errors.Join(txn.Put(expected[0].Key, expected[0].Value), txn.Put(makeKey(1), encodeNumber(1)))
		})
	}()
	<-sender.died
	_, _, catalog, err := cluster.OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	require.Equal(t, expected, catalog.Pairs)
}

func TestViolationAfterAChangedReadIsAConflict(t *testing.T) {
	forEachLayout(t, func(t *testing.T, database kv.Database) {
		txn := beginTxn(database, true)
		defer txn.Rollback()
		_, err := scanAll(txn, kv.Read{Start: makeKey(0), End: makeKey(1)}, kv.ReadOptions{})
		require.NoError(t, err)
		require.NoError(t, runImplicit(database, func(other kv.Txn) error { return loadRows(other, 3) }))
		require.NoError(t, txn.Insert(ctx, makeKey(2), encodeNumber(1), makeViolation))
		require.ErrorIs(t, txn.Check(ctx), kv.ErrConflict)
	})
}

func TestSequencesIncreaseAcrossLeaderships(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	sequence := kv.Sequence{ID: 9, Increment: 2, Min: 1, Max: 999}
	creator := beginTxn(database, true)
	require.NoError(t, creator.CreateSequence(sequence.ID, kv.SequenceState{LastValue: 1}))
	first, count, err := creator.AdvanceSequence(ctx, sequence, 2)
	require.NoError(t, err)
	require.Equal(t, [2]int64{1, 2}, [2]int64{first, int64(count)})
	requireCommit(t, creator)
	for expected := int64(5); expected <= sequence.Max; expected += 2 {
		if expected%50 == 1 {
			cluster.MergeAll()
		}
		value, _, err := beginTxn(database, false).AdvanceSequence(ctx, sequence, 1)
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
	txn := beginTxn(database, false)
	_, _, err = txn.AdvanceSequence(ctx, sequence, 1)
	require.ErrorIs(t, err, kv.ErrSequenceExhausted)
	require.NoError(t, txn.SetSequence(ctx, sequence, kv.SequenceState{LastValue: 7}, false))
	state, err := txn.GetSequence(ctx, sequence.ID)
	require.NoError(t, err)
	require.Equal(t, kv.SequenceState{LastValue: 7}, state)
}

func TestDroppedHistoryRejectsOldSnapshots(t *testing.T) {
	// The version clock starts at the age of the process, and this test needs epoch 0.
	cluster := storagetest.NewClusterWithClock(t, storagetest.SlowClock)
	database := cluster.AddDatabase("test")
	incrementCount := 0
	increment := func() {
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return addToNumber(txn, 0, 1, kv.LockWait) }))
		incrementCount++
	}
	increment()
	old := beginTxn(database, false)
	_, err := readNumber(old, 1, kv.LockNone)
	require.NoError(t, err)
	for countStoredKeys(t, cluster, keys.MakeHistorySpace(keys.UpdateHistory, 0)) == 0 {
		increment()
	}
	current := beginTxn(database, false)
	_, err = readNumber(current, 1, kv.LockNone)
	require.NoError(t, err)

	cluster.Server.RaiseHistoryFloor(1)
	require.Zero(t, countStoredKeys(t, cluster, keys.MakeHistorySpace(keys.UpdateHistory, 0)))
	increment()
	_, err = readNumber(old, 0, kv.LockNone)
	require.ErrorIs(t, err, kv.ErrConflict)
	number, err := readNumber(current, 0, kv.LockNone)
	require.NoError(t, err, "a snapshot that lost no history stays valid")
	require.EqualValues(t, incrementCount-1, number)
}

func TestListDatabasesPages(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	expected := []string{"a", "b", "c", "d", "e"}
	for _, name := range expected {
		cluster.AddDatabase(name)
	}
	cluster.SplitDatabase("c", makeKey(0))
	var names []string
	for after := ""; ; after = names[len(names)-1] {
		page, err := cluster.ListDatabases(ctx, after, 2)
		require.NoError(t, err)
		if len(page) == 0 {
			break
		}
		for _, database := range page {
			names = append(names, database.Name)
		}
	}
	require.ElementsMatch(t, expected, names)
}
