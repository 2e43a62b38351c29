package kvclient_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

var testSequence = kv.Sequence{ID: keys.FirstUserIndexID + 1, Increment: 1, Min: 1, Max: 1 << 62}

func forEachSequenceLayout(t *testing.T, test func(t *testing.T, cluster *storagetest.Cluster, database kv.Database)) {
	for name, isSplit := range map[string]bool{"at home": false, "outside home": true} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			database := cluster.AddDatabase("test")
			require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.CreateSequence(testSequence.ID, kv.SequenceState{LastValue: 1}) }))
			if isSplit {
				cluster.SplitDatabase("test", makeKey(1))
			}
			test(t, cluster, database)
		})
	}
}

func allocateValue(t *testing.T, database kv.Database) (value int64) {
	require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
		value, _, err = txn.AdvanceSequence(ctx, testSequence, 1)
		return err
	}))
	return value
}

// replyLosingSender loses the reply to the first request of lostType that is not fenced, after it has called onLoss.
type replyLosingSender struct {
	kv.Sender
	lostType message.Type
	onLoss   func()
}

func (s *replyLosingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	var response message.Response
	if err != nil || response.Decode(reply) != nil || response.Status == message.StatusFenced {
		return reply, err
	} else if onLoss := s.onLoss; onLoss != nil && message.Type(request[0]) == s.lostType {
		s.onLoss = nil
		onLoss()
		return nil, errors.New("the reply is lost")
	}
	return reply, nil
}

func TestResentSetvalAppliesOnce(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
		sender := &replyLosingSender{cluster, message.TypeSetSequence, func() { require.EqualValues(t, 1001, allocateValue(t, database)) }}
		setter, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		require.NoError(t, beginTxn(setter, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: 1000, IsCalled: true}, false))
		require.EqualValues(t, 1002, allocateValue(t, database))
	})
}

func TestSequenceRequestsHaveNoNewFieldsBeforeFinalization(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
		canceled, cancel := context.WithCancel(ctx)
		defer cancel()
		losing := &replyLosingSender{cluster, message.TypeSetSequence, func() {
			require.EqualValues(t, 1001, allocateValue(t, database))
			cancel()
		}}
		var setCount, advanceCount int
		sender := interceptingSender{losing, func(request *message.Request) *message.Response {
			switch body := request.Body.(type) {
			case *message.SetSequence:
				setCount++
				assert.Zero(t, body.Token)
			case *message.AdvanceSequence:
				advanceCount++
				assert.Zero(t, body.RequestID)
			}
			return nil
		}}
		settings := clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.LateRequestVersion - 1))
		setter, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender, Settings: settings}).OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		// Without a token, a cancellation must not abandon the request. Outside home, it ends the check that follows.
		err = beginTxn(setter, false).SetSequence(canceled, testSequence, kv.SequenceState{LastValue: 1000, IsCalled: true}, false)
		require.True(t, err == nil || errors.Is(err, context.Canceled), "error: %v", err)
		require.EqualValues(t, 1002, allocateValue(t, setter))
		require.Equal(t, []int{2, 1}, []int{setCount, advanceCount})
	})
}

func TestAbandonedSetvalHasNoEffectAfterALaterUse(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
		sender := &delayingSender{Sender: cluster}
		setter, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		allocateValue(t, database)
		for name, useSequence := range map[string]func() int64{
			"allocation": func() int64 { return allocateValue(t, database) },
			"read":       func() int64 { return readLastValue(t, database) },
			"new leader": func() int64 { cluster.Restart(); return readLastValue(t, database) },
		} {
			require.Error(t, beginTxn(setter, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: 1}, false))
			lastValue := useSequence()
			sender.deliver()
			require.Equal(t, lastValue+1, allocateValue(t, database), name)
		}
	})
}

func TestResentAllocationSkipsNoValue(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
			sender := &replyLosingSender{Sender: cluster, lostType: message.TypeAdvanceSequence}
			resending, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender}).OpenDatabase(ctx, "test", 0)
			require.NoError(t, err)
			sender.onLoss = func() {
				if changesLeader {
					cluster.Restart()
				}
				require.Equal(t, []int64{4, 5}, []int64{allocateValue(t, database), allocateValue(t, database)})
			}
			first, allocatedCount, err := beginTxn(resending, false).AdvanceSequence(ctx, testSequence, 3)
			require.NoError(t, err)
			require.Equal(t, []int64{1, 3, 6}, []int64{first, int64(allocatedCount), allocateValue(t, database)})

			sender.onLoss = func() {
				require.NoError(t, beginTxn(database, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: 7}, false))
				require.EqualValues(t, 7, allocateValue(t, database))
			}
			require.EqualValues(t, 8, allocateValue(t, resending), "the sequence has issued the first delivery's value again")
		})
	}
}

func TestSchemaChangeSkipsNoSequenceValue(t *testing.T) {
	for name, test := range map[string]struct {
		beforeRetry   func(t *testing.T, database kv.Database, txn kv.Txn)
		needsNewValue bool
	}{
		"no other use":   {func(*testing.T, kv.Database, kv.Txn) {}, false},
		"next statement": {func(_ *testing.T, _ kv.Database, txn kv.Txn) { txn.StartStatement() }, true},
		"read of the state": {func(t *testing.T, _ kv.Database, txn kv.Txn) {
			_, err := txn.GetSequence(ctx, testSequence.ID)
			require.NoError(t, err)
		}, true},
		"later allocation": {func(t *testing.T, database kv.Database, _ kv.Txn) { allocateValue(t, database) }, true},
		"same value after setval": {func(t *testing.T, database kv.Database, _ kv.Txn) {
			require.NoError(t, beginTxn(database, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: 2}, false))
			require.EqualValues(t, 2, allocateValue(t, database))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSequenceLayout(t, func(t *testing.T, _ *storagetest.Cluster, database kv.Database) {
				require.EqualValues(t, 1, allocateValue(t, database))
				catalog, err := database.LoadCatalog(ctx, 0)
				require.NoError(t, err)
				require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
					txn.MarkSchemaChanged()
					return txn.Put(makeKey(1), []byte("value"))
				}))
				txn := beginTxn(database, false)
				defer txn.Rollback()
				txn.SetSchemaVersion(catalog.Version)
				for range 2 {
					_, _, err = txn.AdvanceSequence(ctx, testSequence, 1)
					require.ErrorIs(t, err, kv.ErrSchemaChanged)
				}
				catalog, err = database.LoadCatalog(ctx, 0)
				require.NoError(t, err)
				txn.SetSchemaVersion(catalog.Version)
				test.beforeRetry(t, database, txn)
				expected := int64(2)
				if test.needsNewValue {
					expected = readLastValue(t, database) + 1
				}
				for offset := range int64(2) {
					value, _, err := txn.AdvanceSequence(ctx, testSequence, 1)
					require.NoError(t, err)
					require.Equal(t, expected+offset, value)
				}
			})
		})
	}
}

func TestSequenceKeepsItsSize(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Put(makeIndexKey(keys.CatalogIndexID), []byte{1}) }))
		require.NoError(t, beginTxn(database, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: 1 << 61}, false))
		allocateValue(t, database)
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.Delete(keys.AppendIndexID(nil, testSequence.ID)) }))
		require.EqualValues(t, 3, getUsage(t, cluster).StorageBytes)
	})
}

func TestCopyOfASequenceFailsAfterALossOfItsLock(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
		for _, isInteractive := range []bool{false, true} {
			migration := beginTxn(database, isInteractive)
			require.NoError(t, migration.LockSpans(ctx, []keys.Span{{Start: keys.AppendIndexID(nil, testSequence.ID)}}, kv.FreezeSequence, false))
			state, err := migration.GetSequence(ctx, testSequence.ID)
			require.NoError(t, err)
			require.NoError(t, migration.CreateSequence(testSequence.ID+1, state))
			cluster.Restart()
			allocateValue(t, database)
			_, err = migration.Commit(ctx)
			require.ErrorIs(t, err, kv.ErrConflict)
			migration.Rollback()
		}
	})
}

func TestValueOfAnInsertIsVerifiedAfterALossOfItsLock(t *testing.T) {
	for _, isInteractive := range []bool{false, true} {
		forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
			commitAfter := func(disturb func(value int64)) error {
				inserter := beginTxn(database, isInteractive)
				defer inserter.Rollback()
				inserter.StartStatement()
				inserter.AnnounceInsert(keys.FirstUserIndexID)
				value, _, err := inserter.AdvanceSequence(ctx, testSequence, 1)
				require.NoError(t, err)
				require.NoError(t, inserter.Put(makeKey(int(value)), []byte{1}))
				cluster.Restart()
				disturb(value)
				_, err = inserter.Commit(ctx)
				return err
			}
			require.NoError(t, commitAfter(func(int64) { allocateValue(t, database) }))
			require.ErrorIs(t, commitAfter(func(value int64) {
				require.NoError(t, beginTxn(database, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: value}, false))
				require.Equal(t, value, allocateValue(t, database))
			}), kv.ErrConflict)
		})
	}
}

func readLastValue(t *testing.T, database kv.Database) int64 {
	state, err := beginTxn(database, false).GetSequence(ctx, testSequence.ID)
	require.NoError(t, err)
	return state.LastValue
}

func TestReservedValuesEndWithAReadOnAnotherNode(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
		for _, changeBounds := range []func(){func() {}, func() { cluster.SplitDatabase("test", makeKey(2)) }, cluster.MergeAll} {
			for range 100 {
				allocateValue(t, database)
			}
			var lastValue int64
			cluster.RunOnAnotherNode(func() {
				lastValue = readLastValue(t, database)
				changeBounds()
			})
			require.Equal(t, lastValue, readLastValue(t, database))
			require.Equal(t, lastValue+1, allocateValue(t, database))
		}
		cluster.Restart()
		require.Equal(t, readLastValue(t, database)+1, allocateValue(t, database))
	})
}

// maintenanceClock stands still, and passes the callback of the server's maintenance timer to the test.
type maintenanceClock struct {
	now       atomic.Int64
	callbacks chan func()
}

const maintenanceInterval = 10 * time.Second

func (c *maintenanceClock) Now() time.Duration { return time.Hour + time.Duration(c.now.Load()) }

func (c *maintenanceClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	if delay == maintenanceInterval {
		c.callbacks <- callback
		callback = func() {}
	}
	return clock.System.AfterFunc(delay, callback)
}

func TestEvictionOfAnIdleDatabaseLeavesNoSequenceGap(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		source := &maintenanceClock{callbacks: make(chan func(), 16)}
		cluster := storagetest.NewClusterWithClock(t, source)
		database := cluster.AddDatabase("test")
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error { return txn.CreateSequence(testSequence.ID, kv.SequenceState{LastValue: 1}) }))
		if isSplit {
			cluster.SplitDatabase("test", makeKey(1))
		}
		for expected := int64(1); expected <= 301; expected++ {
			require.Equal(t, expected, allocateValue(t, database), "isSplit = %t", isSplit)
			for roundCount := 0; expected%100 == 0 && roundCount < 8; roundCount++ {
				source.now.Add(int64(maintenanceInterval))
				(<-source.callbacks)()
			}
		}
	}
}

func TestMissingSequenceRecordFailsUnlessTheSchemaHasChanged(t *testing.T) {
	forEachSequenceLayout(t, func(t *testing.T, _ *storagetest.Cluster, database kv.Database) {
		missing := testSequence
		missing.ID++
		catalog, err := database.LoadCatalog(ctx, 0)
		require.NoError(t, err)
		collectErrors := func() []error {
			txn := beginTxn(database, false)
			defer txn.Rollback()
			txn.SetSchemaVersion(catalog.Version)
			_, _, advanceError := txn.AdvanceSequence(ctx, missing, 1)
			_, getError := txn.GetSequence(ctx, missing.ID)
			_, keepError := txn.KeepSequenceValue(ctx, missing, 1, 0)
			return []error{advanceError, getError, keepError, txn.SetSequence(ctx, missing, kv.SequenceState{LastValue: 5}, false)}
		}
		for _, err := range collectErrors() {
			var failure *sqlstate.Error
			require.ErrorAs(t, err, &failure)
			require.Equal(t, sqlstate.DataCorrupted, failure.Code)
		}
		require.NoError(t, runImplicit(database, func(txn kv.Txn) error {
			txn.MarkSchemaChanged()
			return txn.Put(makeKey(1), []byte("value"))
		}))
		for _, err := range collectErrors() {
			require.ErrorIs(t, err, kv.ErrSchemaChanged)
		}
	})
}

func TestValueOfAnInsertIsVerifiedAfterItsOwnSetSequence(t *testing.T) {
	for _, isInteractive := range []bool{false, true} {
		forEachSequenceLayout(t, func(t *testing.T, cluster *storagetest.Cluster, database kv.Database) {
			resetSequence := func(value int64) {
				cluster.Restart()
				require.NoError(t, beginTxn(database, false).SetSequence(ctx, testSequence, kv.SequenceState{LastValue: value}, false))
			}
			commitAfter := func(beforeSet, afterSet func(value int64)) error {
				inserter := beginTxn(database, isInteractive)
				defer inserter.Rollback()
				inserter.StartStatement()
				inserter.AnnounceInsert(keys.FirstUserIndexID)
				value, _, err := inserter.AdvanceSequence(ctx, testSequence, 1)
				require.NoError(t, err)
				require.NoError(t, inserter.Put(makeKey(int(value)), []byte{1}))
				beforeSet(value)
				require.NoError(t, inserter.SetSequence(ctx, testSequence, kv.SequenceState{LastValue: value, IsCalled: true}, false))
				afterSet(value)
				_, err = inserter.Commit(ctx)
				return err
			}
			doNothing := func(int64) {}
			require.NoError(t, commitAfter(doNothing, doNothing))
			require.NoError(t, commitAfter(doNothing, func(int64) { cluster.Restart() }))
			for _, err := range []error{commitAfter(doNothing, resetSequence), commitAfter(resetSequence, doNothing)} {
				require.True(t, sqlstate.HasCode(err, sqlstate.SerializationFailure), err)
				require.NotErrorIs(t, err, kv.ErrConflict, "a retry would keep the value")
			}
		})
	}
}
