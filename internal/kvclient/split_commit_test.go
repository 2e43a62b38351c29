package kvclient_test

import (
	"bytes"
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
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const secondRangeKey, splitWriterCount = 1 << 20, 100

var errDuplicateKey, errMissingKey = errors.New("duplicate key"), errors.New("missing key")

// openSlowSplitDatabase returns a database whose concurrent two-phase commits overlap. It has key 0.
func openSlowSplitDatabase(t *testing.T) kv.Database {
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeRegister {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	cluster.SplitDatabase("test", makeKey(secondRangeKey))
	require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeKey(0), encodeNumber(1)) }))
	return database
}

// insertConcurrently makes writer i, from 1, insert the value i.
func insertConcurrently(database kv.Database, describeWriter func(writer int) (_ context.Context, key, requiredKey int)) []error {
	results := make([]error, 1+splitWriterCount)
	var writers sync.WaitGroup
	for writer := 1; writer <= splitWriterCount; writer++ {
		writers.Go(func() {
			ctx, key, requiredKey := describeWriter(writer)
			txn := beginTxn(database, false)
			defer txn.Rollback()
			err := errors.Join(txn.Require(ctx, makeKey(requiredKey), func() error { return errMissingKey }),
				txn.Insert(ctx, makeKey(secondRangeKey+key), encodeNumber(int64(writer)), func() error { return errDuplicateKey }))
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
	value, err := readNumber(txn, secondRangeKey+key, kv.LockNone)
	require.NoError(t, err)
	require.EqualValues(t, expected, value, "key %d", key)
}

func TestViolatedConditionFailsOnlyItsCommit(t *testing.T) {
	database := openSlowSplitDatabase(t)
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

func TestConcurrentCommitsInsertEachKeyOnce(t *testing.T) {
	database := openSlowSplitDatabase(t)
	insertedCount := 0
	for writer, err := range insertConcurrently(database, func(writer int) (context.Context, int, int) { return ctx, (writer + 1) / 2, 0 }) {
		if err == nil {
			insertedCount++
			requireInsertedValue(t, database, (writer+1)/2, writer)
		} else {
			require.ErrorIs(t, err, errDuplicateKey)
		}
	}
	require.Equal(t, 1+splitWriterCount/2, insertedCount)
}

func TestLockWaitAndCancellationAffectOnlyTheirCommit(t *testing.T) {
	const blockedWriter = splitWriterCount / 2
	database := openSlowSplitDatabase(t)
	holder := beginTxn(database, true)
	_, err := readNumber(holder, secondRangeKey+blockedWriter, kv.LockWait)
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

// outageSender delivers no request whose cluster key ends with suffix, while isUnavailable is set.
type outageSender struct {
	kv.Sender
	suffix        []byte
	isUnavailable atomic.Bool
	// onRefusal precedes each kv.ErrNotDelivered.
	onRefusal func(message.Type)
}

func (s *outageSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	if !s.isUnavailable.Load() || !bytes.HasSuffix(clusterKey, s.suffix) {
		return s.Sender.Send(ctx, clusterKey, encoded)
	}
	var request message.Request
	if err := request.Decode(encoded); err != nil {
		return nil, err
	}
	s.onRefusal(request.GetType())
	return nil, kv.ErrNotDelivered
}

func openDatabaseInOutage(t *testing.T, sender *outageSender) kv.Database {
	cluster := storagetest.NewCluster(t)
	cluster.AddDatabase("test")
	cluster.SplitDatabase("test", makeKey(secondRangeKey))
	sender.Sender = cluster
	database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	putKey(t, database, 0, encodeNumber(1))
	putKey(t, database, secondRangeKey, encodeNumber(1))
	sender.isUnavailable.Store(true)
	return database
}

func commitKey(ctx context.Context, database kv.Database, key int) error {
	txn := beginTxn(database, false)
	defer txn.Rollback()
	err := txn.Put(makeKey(key), encodeNumber(1))
	if err == nil {
		_, err = txn.Commit(ctx)
	}
	return err
}

func TestStalledCommitsDelayNoOtherCommit(t *testing.T) {
	const stalledCount, unavailableKey = 24, secondRangeKey + 1
	var startedCount atomic.Int64
	resumed := make(chan struct{})
	cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
		if prepare, ok := request.Body.(*message.Prepare); ok && bytes.Compare(prepare.Mutations[0].Key, makeKey(unavailableKey)) >= 0 {
			startedCount.Add(1)
			<-resumed
		}
		return nil
	})
	cluster.SplitDatabase("test", makeKey(secondRangeKey))
	putKey(t, database, secondRangeKey, encodeNumber(1))
	var writers sync.WaitGroup
	defer writers.Wait()
	defer close(resumed)
	for index := range stalledCount {
		writers.Go(func() { assert.NoError(t, commitKey(ctx, database, unavailableKey+index)) })
	}
	require.Eventually(t, func() bool { return startedCount.Load() >= stalledCount }, 30*time.Second, time.Millisecond)
	require.NoError(t, commitKey(ctx, database, secondRangeKey))
}

func TestCancellationEndsACommitThatNoLeaderHasReceived(t *testing.T) {
	for name, testCase := range map[string]struct {
		key    int
		suffix []byte
	}{
		"one phase":  {key: 1},
		"two phases": {key: secondRangeKey + 1, suffix: makeKey(secondRangeKey + 1)},
	} {
		t.Run(name, func(t *testing.T) {
			commitContext, cancel := context.WithCancel(ctx)
			defer cancel()
			sender := &outageSender{suffix: testCase.suffix, onRefusal: func(requestType message.Type) {
				if requestType == message.TypeCommit || requestType == message.TypePrepare {
					cancel()
				}
			}}
			database, startTime := openDatabaseInOutage(t, sender), time.Now()
			require.ErrorIs(t, commitKey(commitContext, database, testCase.key), context.Canceled)
			require.Less(t, time.Since(startTime), 10*time.Second, "the commit has waited until its retries ended")
			sender.isUnavailable.Store(false)
			requireInsertedValue(t, database, testCase.key-secondRangeKey, 0)
		})
	}
}

func TestCommitKeepsItsIntentsThroughAnAdoptedSchemaChange(t *testing.T) {
	for _, expectedError := range []error{nil, kv.ErrSchemaChanged} {
		var other kv.Database
		var schemaVersion kv.Version
		var registrationCount, changeCount int
		changeSchema := func() {
			txn := beginTxn(other, false)
			defer txn.Rollback()
			txn.MarkSchemaChanged()
			require.NoError(t, txn.Put(makeKey(1), encodeNumber(1)))
			version, err := txn.Commit(ctx)
			require.NoError(t, err)
			schemaVersion = version
		}
		cluster, database := openInterceptedDatabase(t, func(request *message.Request) *message.Response {
			if request.GetType() == message.TypeRegister {
				registrationCount++
			} else if request.GetType() == message.TypeTakeVersion && changeCount < 3 {
				changeCount++
				changeSchema()
			}
			return nil
		})
		cluster.SplitDatabase("test", makeKey(secondRangeKey))
		other, _, _, err := cluster.OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		putKey(t, database, secondRangeKey+1, encodeNumber(1))
		changeSchema()
		registrationCount = 0
		txn := beginTxn(database, false)
		txn.SetSchemaVersion(schemaVersion)
		txn.DescribeStatement(kv.Statement{Writes: true, AdoptSchema: func() (kv.Version, error) { return schemaVersion, expectedError }})
		_, err = readNumber(txn, secondRangeKey, kv.LockNone)
		require.NoError(t, err)
		require.NoError(t, txn.Put(makeKey(secondRangeKey), encodeNumber(1)))
		_, err = txn.Commit(ctx)
		txn.Rollback()
		require.ErrorIs(t, err, expectedError)
		require.Equal(t, 1, registrationCount)
		requireInsertedValue(t, database, 0, map[bool]int{true: 1}[expectedError == nil])
	}
}
