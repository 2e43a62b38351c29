package advisory

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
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

const testTimeout = 20 * time.Second

var (
	sharedLock  = builtins.AdvisoryLock{Key: testLock.Key, IsShared: true}
	errInjected = errors.New("injected storage error")
)

// hookedDatabase runs each hook once, before the next Read or Commit.
type hookedDatabase struct {
	kv.Database
	readHook, commitHook hook
}

type hook struct{ action atomic.Pointer[func() error] }

func (h *hook) setAction(action func() error) { h.action.Store(&action) }

func (h *hook) runAction() error {
	if action := h.action.Swap(nil); action != nil {
		return (*action)()
	}
	return nil
}

type hookedTxn struct {
	kv.Txn
	database *hookedDatabase
}

func (d *hookedDatabase) Begin(options kv.TxnOptions) kv.Txn {
	return hookedTxn{d.Database.Begin(options), d}
}

func (t hookedTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if err := t.database.readHook.runAction(); err != nil {
		return nil, err
	}
	return t.Txn.Read(ctx, reads, options)
}

func (t hookedTxn) Commit(ctx context.Context) (kv.Version, error) {
	if err := t.database.commitHook.runAction(); err != nil {
		return 0, err
	}
	return t.Txn.Commit(ctx)
}

func requireGrant(t *testing.T, holder *Holder, lock builtins.AdvisoryLock) {
	isGranted, err := holder.TryAcquire(t.Context(), lock)
	require.NoError(t, err)
	require.True(t, isGranted)
}

func createHookedHolder(t *testing.T, lock builtins.AdvisoryLock) (*Holder, *hookedDatabase) {
	database := &hookedDatabase{Database: storagetest.NewDatabase(t)}
	holder := NewHolder(database, admission.NewUnlimitedMeter(), time.Hour)
	t.Cleanup(holder.Close)
	requireGrant(t, holder, lock)
	return holder, database
}

// revokeTestLock acquires and releases testLock as another node after the expiry of holder's lease.
func revokeTestLock(t *testing.T, holder *Holder) {
	require.True(t, tryAcquireAt(t, holder, time.Now().Add(2*time.Hour)))
	require.NoError(t, holder.store.runTransaction(t.Context(), admission.StageCommit, nil, func(txn kv.Txn) error {
		return txn.Delete(makeLockID(testLock).makeRecordKey(holderID{1}))
	}))
}

func commitTestWrite(t *testing.T, holder *Holder) error {
	txn := holder.store.database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	require.NoError(t, txn.Put(keys.AppendIndexID(nil, keys.FirstUserIndexID), []byte("value")))
	if err := holder.RequireLeases(t.Context(), txn); err != nil {
		return err
	}
	_, err := txn.Commit(t.Context())
	return err
}

func requireRevocation(t *testing.T, err error) {
	require.True(t, sqlstate.HasCode(err, sqlstate.AdminShutdown), "expected 57P01, got %v", err)
}

func TestCommitVerifiesReleasedLocks(t *testing.T) {
	for name, finishRelease := range map[string]func(*Holder, *hookedDatabase){
		"kept record":    func(*Holder, *hookedDatabase) {},
		"deleted record": func(holder *Holder, _ *hookedDatabase) { holder.DeleteUnused(nil) },
		"failed deletion": func(holder *Holder, database *hookedDatabase) {
			database.readHook.setAction(func() error { return errInjected })
			holder.DeleteUnused(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			holder, database := createHookedHolder(t, testLock)
			require.True(t, holder.Release(testLock))
			finishRelease(holder, database)
			require.NoError(t, commitTestWrite(t, holder))

			requireGrant(t, holder, testLock)
			revokeTestLock(t, holder)
			require.True(t, holder.Release(testLock))
			finishRelease(holder, database)
			requireRevocation(t, commitTestWrite(t, holder))
		})
	}
}

func TestRevokedTransactionLockEndsWithItsTransaction(t *testing.T) {
	holder, _ := createHookedHolder(t, builtins.AdvisoryLock{Key: testLock.Key, IsTransaction: true})
	revokeTestLock(t, holder)
	holder.RestoreTransactionCounts(nil)
	holder.DeleteUnused(nil)
	require.NoError(t, commitTestWrite(t, holder))
}

func TestRevokedLockIsNotGrantedAgain(t *testing.T) {
	holder, _ := createHookedHolder(t, testLock)
	revokeTestLock(t, holder)
	_, err := holder.TryAcquire(t.Context(), testLock)
	requireRevocation(t, err)
	require.True(t, holder.Release(testLock))
	_, err = holder.TryAcquire(t.Context(), testLock)
	requireRevocation(t, err)
}

func TestRenewalUnlistsRevokedLock(t *testing.T) {
	holder, _ := createHookedHolder(t, testLock)
	holder.renewLeases()
	require.Len(t, holder.List(), 1)
	revokeTestLock(t, holder)
	holder.renewLeases()
	require.Empty(t, holder.List())
}

func TestAcquisitionKeepsOwnExpiredRecordOfOtherMode(t *testing.T) {
	holder, _ := createHookedHolder(t, sharedLock)
	isGranted, err := holder.store.createRecord(t.Context(), makeLockID(testLock), holder.id, time.Now().Add(2*time.Hour), time.Hour)
	require.NoError(t, err)
	require.True(t, isGranted)
	require.NoError(t, commitTestWrite(t, holder))
}

func TestSharedAcquisitionsDoNotConflict(t *testing.T) {
	holder, database := createHookedHolder(t, builtins.AdvisoryLock{Key: 1})
	other := NewHolder(database.Database, admission.NewUnlimitedMeter(), time.Hour)
	t.Cleanup(other.Close)
	database.commitHook.setAction(func() error {
		requireGrant(t, other, sharedLock)
		database.commitHook.setAction(func() error { return errors.New("the acquisition was retried after a conflict") })
		return nil
	})
	requireGrant(t, holder, sharedLock)
}

func TestSharedAcquisitionConflictsWithConcurrentExclusiveOne(t *testing.T) {
	holder, database := createHookedHolder(t, builtins.AdvisoryLock{Key: 1})
	database.commitHook.setAction(func() error {
		acquireTestLock(t, database.Database)
		return nil
	})
	isGranted, err := holder.TryAcquire(t.Context(), sharedLock)
	require.NoError(t, err)
	require.False(t, isGranted)
}

func TestRenewalRunsDuringAcquisition(t *testing.T) {
	holder, database := createHookedHolder(t, testLock)
	database.commitHook.setAction(func() error {
		done := make(chan struct{})
		go func() {
			holder.renewLeases()
			close(done)
		}()
		select {
		case <-done:
			return nil
		case <-time.After(testTimeout):
			return errors.New("renewLeases waits for the acquisition")
		}
	})
	requireGrant(t, holder, builtins.AdvisoryLock{Key: 1})
}

func TestFailedRenewalIsRetriedBeforeTheNextInterval(t *testing.T) {
	holder, database := createHookedHolder(t, testLock)
	var isRetried atomic.Bool
	database.readHook.setAction(func() error { return errInjected })
	database.commitHook.setAction(func() error {
		isRetried.Store(true)
		return nil
	})
	holder.renewLeases()
	require.Eventually(t, isRetried.Load, testTimeout, 10*time.Millisecond)
}

func TestCanceledReleaseContinuesInTheBackground(t *testing.T) {
	holder, database := createHookedHolder(t, testLock)
	resumed := make(chan struct{})
	resumeDeletion := sync.OnceFunc(func() { close(resumed) })
	defer resumeDeletion()
	database.readHook.setAction(func() error {
		<-resumed
		return nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	timer := time.AfterFunc(testTimeout, resumeDeletion)
	require.True(t, holder.Release(testLock))
	holder.DeleteUnusedContext(ctx, nil)
	require.True(t, timer.Stop(), "DeleteUnusedContext waited for storage after the end of ctx")

	_, err := holder.TryAcquire(ctx, testLock)
	require.ErrorIs(t, err, context.Canceled)
	resumeDeletion()
	require.NoError(t, commitTestWrite(t, holder))
	require.True(t, tryAcquireAt(t, holder, time.Now()))
}
