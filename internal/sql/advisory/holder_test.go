package advisory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

var testLock = builtins.AdvisoryLock{Key: 7}

func acquireTestLock(t *testing.T, database kv.Database) *Holder {
	holder := NewHolder(database, admission.NewUnlimitedMeter(), time.Hour)
	t.Cleanup(holder.Close)
	isGranted, err := holder.TryAcquire(t.Context(), testLock)
	require.NoError(t, err)
	require.True(t, isGranted)
	return holder
}

// tryAcquireAt acts as another node whose clock shows now.
func tryAcquireAt(t *testing.T, holder *Holder, now time.Time) bool {
	isGranted, err := holder.store.createRecord(t.Context(), makeLockID(testLock), holderID{1}, now, time.Hour)
	require.NoError(t, err)
	return isGranted
}

func TestHolderOfRevokedLockCannotCommit(t *testing.T) {
	database := storagetest.NewDatabase(t)
	holder := acquireTestLock(t, database)
	commitWrite := func() error {
		txn := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		defer txn.Rollback()
		require.NoError(t, txn.Put(keys.AppendIndexID(nil, keys.FirstUserIndexID), []byte("value")))
		require.NoError(t, holder.RequireLeases(t.Context(), txn))
		_, err := txn.Commit(t.Context())
		return err
	}
	require.False(t, tryAcquireAt(t, holder, time.Now()))
	require.NoError(t, commitWrite())
	require.True(t, tryAcquireAt(t, holder, time.Now().Add(2*time.Hour)))
	holder.renewLeases()
	require.True(t, sqlstate.HasCode(commitWrite(), sqlstate.AdminShutdown))
}

func TestLeaseOfAFastClockEndsWithoutRenewals(t *testing.T) {
	const leaseDuration = 10 * time.Millisecond
	holder := acquireTestLock(t, storagetest.NewDatabase(t))
	tryAcquireLater := func() bool {
		time.Sleep(2 * leaseDuration)
		waiter := NewHolder(holder.store.database, admission.NewUnlimitedMeter(), leaseDuration)
		defer waiter.Close()
		isGranted, err := waiter.TryAcquire(t.Context(), testLock)
		require.NoError(t, err)
		return isGranted
	}
	for range 3 {
		require.False(t, tryAcquireLater())
		holder.renewLeases()
	}
	require.False(t, tryAcquireLater())
	require.True(t, tryAcquireLater())
}

func TestSharedLeasesOfAFastClockEndTogether(t *testing.T) {
	const leaseDuration = 10 * time.Millisecond
	records := store{database: storagetest.NewDatabase(t)}
	for index := range byte(3) {
		sharedID := makeLockID(builtins.AdvisoryLock{Key: testLock.Key, IsShared: true})
		isGranted, err := records.createRecord(t.Context(), sharedID, holderID{2, index}, time.Now().Add(time.Hour), leaseDuration)
		require.NoError(t, err)
		require.True(t, isGranted)
	}
	for _, isExpected := range []bool{false, true} {
		isGranted, err := records.createRecord(t.Context(), makeLockID(testLock), holderID{1}, time.Now(), leaseDuration)
		require.NoError(t, err)
		require.Equal(t, isExpected, isGranted)
		time.Sleep(2 * leaseDuration)
	}
}

func TestRenewalExtendsLease(t *testing.T) {
	holder := acquireTestLock(t, storagetest.NewDatabase(t))
	holder.leaseDuration = 3 * time.Hour
	holder.renewLeases()
	require.False(t, tryAcquireAt(t, holder, time.Now().Add(2*time.Hour)))
}

func TestReleaseCanBeUndoneUntilDeletion(t *testing.T) {
	holder := acquireTestLock(t, storagetest.NewDatabase(t))
	counts := holder.GetCounts()
	require.True(t, holder.Release(testLock))
	require.False(t, holder.Release(testLock))
	holder.RestoreCounts(counts)
	holder.DeleteUnused(nil)
	require.False(t, tryAcquireAt(t, holder, time.Now()))
	holder.ReleaseSessionLocks()
	holder.DeleteUnused(nil)
	require.True(t, tryAcquireAt(t, holder, time.Now()))
}

func TestThrottledDatabaseRenewsAndFreesItsLocks(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	holder := acquireTestLock(t, database)
	setRate := func(rate int64) {
		_, err := cluster.UpdateDatabase(t.Context(), "test", kv.DatabaseUpdate{RUPerSecond: &rate, BurstRU: &rate})
		require.NoError(t, err)
	}
	runThrottled := func(action func()) {
		setRate(1)
		require.NoError(t, database.ReportRunningCost(t.Context(), admission.StageCommit, 1000*admission.RequestUnit, 0))
		action()
		setRate(1e6)
	}
	holder.leaseDuration = 3 * time.Hour
	runThrottled(holder.renewLeases)
	require.False(t, tryAcquireAt(t, holder, time.Now().Add(2*time.Hour)))
	runThrottled(holder.Close)
	require.True(t, tryAcquireAt(t, holder, time.Now()))
}
