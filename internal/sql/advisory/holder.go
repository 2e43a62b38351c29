// Package advisory implements PostgreSQL's advisory locks across query nodes.
//
// A granted lock is a replicated record with a lease, which its holder renews. A waiter deletes a record whose lease
// has expired, and every commit of a holder requires its records to exist. Clocks therefore decide only when a lock
// is revoked: a session that has lost a lock commits nothing more.
package advisory

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// DefaultLeaseDuration is how long the locks of a failed query node stay granted.
	DefaultLeaseDuration = 15 * time.Second
	renewalsPerLease     = 5
	// maxLockCount is per session.
	maxLockCount = 1000
	// A waiter polls, doubling the interval between these bounds.
	minPollInterval = time.Millisecond
	maxPollInterval = 100 * time.Millisecond
	// A deadlock check asks every query node, so its interval also doubles.
	minDeadlockCheckInterval = 250 * time.Millisecond
	maxDeadlockCheckInterval = 4 * time.Second
)

// Counts holds how often a session has acquired each lock. A value that GetCounts returned is never modified.
type Counts map[builtins.AdvisoryLock]int

// Holder is one session's advisory locks. It is not safe for concurrent use.
//
// Releasing a lock only changes its count, so that a retry can undo that; DeleteUnused then frees it for others.
type Holder struct {
	id            holderID
	leaseDuration time.Duration
	counts        Counts
	store         store
	published     atomic.Pointer[lockState]

	// mutex guards the other fields against the renewal timer.
	mutex sync.Mutex
	// records holds the locks that have, or may have, a record.
	records map[lockID]struct{}
	// renewal is nil while records is empty.
	renewal *time.Timer
}

// lockState is what other goroutines can see of a Holder.
type lockState struct {
	// held has the locks with a record. A released one excludes other sessions until that is deleted.
	held    []lockID
	awaited *builtins.AdvisoryLock
}

// NewHolder returns a holder without locks.
func NewHolder(database kv.Database, sessionMeter *admission.Meter, leaseDuration time.Duration) *Holder {
	h := &Holder{
		leaseDuration: leaseDuration, store: store{database, sessionMeter},
		records: map[lockID]struct{}{},
	}
	_, _ = rand.Read(h.id[:]) // It never fails.
	return h
}

// TryAcquire reports whether the lock was granted without a wait.
func (h *Holder) TryAcquire(ctx context.Context, lock builtins.AdvisoryLock) (bool, error) {
	if !h.counts.has(makeLockID(lock)) {
		if isGranted, err := h.createRecord(ctx, makeLockID(lock)); !isGranted {
			return false, err
		}
	}
	h.setCount(lock, h.counts[lock]+1)
	return true, nil
}

// DeadlockCheck returns an error if a waiter must give up.
type DeadlockCheck func(ctx context.Context) error

// Acquire waits for the lock, and calls checkDeadlock at growing intervals.
func (h *Holder) Acquire(ctx context.Context, lock builtins.AdvisoryLock, checkDeadlock DeadlockCheck) error {
	h.published.Store(&lockState{h.listRecords(), &lock})
	defer func() { h.setCounts(h.counts) }()
	checkInterval, lastCheckTime := minDeadlockCheckInterval, time.Now()
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if isGranted, err := h.TryAcquire(ctx, lock); isGranted || err != nil {
			return err
		}
		if time.Since(lastCheckTime) >= checkInterval {
			if err := checkDeadlock(ctx); err != nil {
				return err
			}
			checkInterval, lastCheckTime = min(2*checkInterval, maxDeadlockCheckInterval), time.Now()
		}
	}
}

// List returns the locks that the session holds or awaits. It is safe for concurrent use.
func (h *Holder) List() (locks []activity.AdvisoryLock) {
	state := h.published.Load()
	if state == nil {
		return nil
	}
	for _, id := range state.held {
		locks = append(locks, activity.AdvisoryLock{AdvisoryLock: builtins.AdvisoryLock(id), IsGranted: true})
	}
	if state.awaited != nil {
		locks = append(locks, activity.AdvisoryLock{AdvisoryLock: *state.awaited})
	}
	return locks
}

func (h *Holder) setCounts(counts Counts) {
	h.counts = counts
	h.published.Store(&lockState{held: h.listRecords()})
}

// listRecords needs no mutex on the session's goroutine, which alone changes h.records.
func (h *Holder) listRecords() []lockID { return slices.Collect(maps.Keys(h.records)) }

func (h *Holder) createRecord(ctx context.Context, id lockID) (bool, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, exists := h.records[id]; !exists && len(h.records) >= maxLockCount {
		return false, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a session can hold at most %d advisory locks", maxLockCount).MarkRestriction()
	}
	isGranted, err := h.store.createRecord(ctx, id, h.id, time.Now(), h.leaseDuration)
	// After an error the record may exist, and DeleteUnused removes it.
	if isGranted || err != nil {
		h.records[id] = struct{}{}
		if h.renewal == nil {
			h.renewal = time.AfterFunc(h.leaseDuration/renewalsPerLease, h.renewLeases)
		}
	}
	return isGranted && err == nil, err
}

func (h *Holder) renewLeases() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.renewal == nil {
		return
	}
	interval := h.leaseDuration / renewalsPerLease
	ctx, cancel := context.WithTimeout(context.Background(), interval)
	defer cancel()
	// If renewals keep failing, the lease expires, and RequireLeases detects a revocation.
	_ = h.store.renewRecords(ctx, h.listRecords(), h.id, time.Now().Add(h.leaseDuration))
	h.renewal.Reset(interval)
}

// has reports whether the lock is held at either level.
func (c Counts) has(id lockID) bool {
	lock := builtins.AdvisoryLock(id)
	sessionCount := c[lock]
	lock.IsTransaction = true
	return sessionCount+c[lock] > 0
}

func (h *Holder) setCount(lock builtins.AdvisoryLock, count int) {
	updated := make(Counts, len(h.counts)+1)
	maps.Copy(updated, h.counts)
	updated[lock] = count
	if count == 0 {
		delete(updated, lock)
	}
	h.setCounts(updated)
}

// Release undoes one acquisition, and reports whether there was one.
func (h *Holder) Release(lock builtins.AdvisoryLock) bool {
	count := h.counts[lock]
	if count > 0 {
		h.setCount(lock, count-1)
	}
	return count > 0
}

// GetCounts returns the current counts, for a later restore.
func (h *Holder) GetCounts() Counts { return h.counts }

// RestoreCounts undoes every change since GetCounts. DeleteUnused must have kept the locks of counts.
func (h *Holder) RestoreCounts(counts Counts) { h.setCounts(counts) }

// RestoreTransactionCounts undoes the transaction-level acquisitions since GetCounts. Nil releases all of them.
func (h *Holder) RestoreTransactionCounts(counts Counts) { h.setCounts(mergeCounts(h.counts, counts)) }

// ReleaseSessionLocks releases every session-level lock.
func (h *Holder) ReleaseSessionLocks() { h.setCounts(mergeCounts(nil, h.counts)) }

// mergeCounts takes the session-level counts from one argument and the transaction-level counts from the other.
func mergeCounts(sessionSource, transactionSource Counts) Counts {
	if len(sessionSource)+len(transactionSource) == 0 {
		return nil
	}
	merged := Counts{}
	for lock, count := range sessionSource {
		if !lock.IsTransaction {
			merged[lock] = count
		}
	}
	for lock, count := range transactionSource {
		if lock.IsTransaction {
			merged[lock] = count
		}
	}
	return merged
}

// DeleteUnused frees the released locks for other sessions, apart from those of kept. If that fails, their leases expire.
func (h *Holder) DeleteUnused(kept Counts) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var unused []lockID
	for id := range h.records {
		if !h.counts.has(id) && !kept.has(id) {
			unused = append(unused, id)
			delete(h.records, id)
		}
	}
	if len(unused) == 0 {
		return
	}
	h.setCounts(h.counts)
	if len(h.records) == 0 {
		h.renewal.Stop()
		h.renewal = nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), h.leaseDuration)
	defer cancel()
	_ = h.store.deleteRecords(ctx, unused, h.id)
}

// RequireLeases makes the commit of txn fail unless the session still holds its locks.
func (h *Holder) RequireLeases(ctx context.Context, txn kv.Txn) error {
	for lock := range h.counts {
		err := txn.Require(ctx, makeLockID(lock).makeRecordKey(h.id), func() error {
			return &sqlstate.Error{
				Severity: "FATAL", Code: sqlstate.AdminShutdown,
				Message: "terminating connection because the lease of its advisory lock expired",
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Close releases and frees every lock.
func (h *Holder) Close() {
	h.setCounts(nil)
	h.DeleteUnused(nil)
}
