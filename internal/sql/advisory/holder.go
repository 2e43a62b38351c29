// Package advisory implements PostgreSQL's advisory locks across query nodes.
//
// A granted lock is a replicated record with a lease, which its holder renews. A waiter deletes a record whose lease
// has expired, and every commit of a holder requires its records to exist. Clocks therefore decide only when a lock
// is revoked: a session that has lost a lock commits nothing more. A session-level lock can be released before the commit
// of the writes under it, so the deletion of its record also verifies that the record exists.
package advisory

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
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
	// renewalRetryDelay follows a failed renewal.
	renewalRetryDelay = 250 * time.Millisecond
	// deletionGracePeriod lets a canceled statement free its locks before its client gets the error.
	deletionGracePeriod = time.Second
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
	// deletions have not finished, or have not verified their records.
	deletions []*deletion
	// hasReleasedRevokedLock is set once a session-level lock had no record at its release.
	hasReleasedRevokedLock bool

	// mutex guards the other fields against the renewal timer and List. It is never held during a storage request.
	mutex sync.Mutex
	// records holds the locks that have, or may have, a record. Only the session's goroutine changes the map.
	records map[lockID]*recordState
	awaited *builtins.AdvisoryLock
	// renewal is nil while records is empty.
	renewal *time.Timer
}

// recordState describes one creation of a record.
type recordState struct {
	// isGranted is false if the creation has failed with an unknown outcome. It is immutable.
	isGranted bool
	// isSessionLevel is set by the first session-level acquisition. Only the session's goroutine uses it.
	isSessionLevel bool
	// isRevoked is set once a renewal has found no record.
	isRevoked bool
}

// deletion removes the records of released locks. Its goroutine owns the other fields until it closes done.
type deletion struct {
	done chan struct{}
	// unverifiedIDs are the session-level locks whose records have not been read since their release.
	unverifiedIDs  []lockID
	hasRevokedLock bool
	cost           commitCost
}

func makeRevocationError() error {
	return &sqlstate.Error{
		Severity: "FATAL", Code: sqlstate.AdminShutdown,
		Message: "terminating connection because the lease of its advisory lock expired",
	}
}

// NewHolder returns a holder without locks.
func NewHolder(database kv.Database, sessionMeter *admission.Meter, leaseDuration time.Duration) *Holder {
	h := &Holder{
		leaseDuration: leaseDuration, store: store{database, sessionMeter},
		records: map[lockID]*recordState{},
	}
	_, _ = rand.Read(h.id[:]) // It never fails.
	return h
}

// TryAcquire reports whether the lock was granted without a wait. It fails with 57P01 if an earlier grant has been revoked.
func (h *Holder) TryAcquire(ctx context.Context, lock builtins.AdvisoryLock) (bool, error) {
	// A running deletion could remove the new record.
	if err := h.finishDeletions(ctx); err != nil {
		return false, err
	}
	id := makeLockID(lock)
	if record := h.records[id]; record != nil && record.isGranted || h.counts.has(id) {
		// Creating the record again would hide a revocation from the commit.
		if exists, err := h.store.hasRecord(ctx, id, h.id); err != nil {
			return false, err
		} else if !exists || record == nil {
			return false, makeRevocationError()
		}
	} else if isGranted, err := h.createRecord(ctx, id); !isGranted {
		return false, err
	}
	if !lock.IsTransaction {
		h.records[id].isSessionLevel = true
	}
	h.setCount(lock, h.counts[lock]+1)
	return true, nil
}

// DeadlockCheck returns an error if a waiter must give up.
type DeadlockCheck func(ctx context.Context) error

// Acquire waits for the lock, and calls checkDeadlock at growing intervals.
func (h *Holder) Acquire(ctx context.Context, lock builtins.AdvisoryLock, checkDeadlock DeadlockCheck) error {
	h.setAwaited(&lock)
	defer h.setAwaited(nil)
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

func (h *Holder) setAwaited(lock *builtins.AdvisoryLock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.awaited = lock
}

// List returns the locks that the session holds or awaits. A released lock excludes other sessions, and is listed, until
// DeleteUnused. It is safe for concurrent use.
func (h *Holder) List() (locks []activity.AdvisoryLock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, record := range h.records {
		if !record.isRevoked {
			locks = append(locks, activity.AdvisoryLock{AdvisoryLock: builtins.AdvisoryLock(id), IsGranted: true})
		}
	}
	if h.awaited != nil {
		locks = append(locks, activity.AdvisoryLock{AdvisoryLock: *h.awaited})
	}
	return locks
}

func (h *Holder) createRecord(ctx context.Context, id lockID) (bool, error) {
	if _, exists := h.records[id]; !exists && len(h.records) >= maxLockCount {
		return false, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a session can hold at most %d advisory locks", maxLockCount).MarkRestriction()
	}
	startTime := time.Now()
	isGranted, err := h.store.createRecord(ctx, id, h.id, startTime, h.leaseDuration)
	if !isGranted && err == nil {
		return false, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// After an error the record may exist, and DeleteUnused removes it.
	h.records[id], h.awaited = &recordState{isGranted: err == nil}, nil
	interval := h.leaseDuration / renewalsPerLease
	if h.renewal == nil {
		h.renewal = time.AfterFunc(interval, h.renewLeases)
	}
	if time.Since(startTime) > interval {
		h.renewal.Reset(0) // A slow commit has consumed part of the lease.
	}
	return err == nil, err
}

func (h *Holder) renewLeases() {
	interval := h.leaseDuration / renewalsPerLease
	nextTime := time.Now().Add(interval)
	ctx, cancel := context.WithDeadline(context.Background(), nextTime)
	defer cancel()
	h.mutex.Lock()
	renewed := maps.Clone(h.records)
	h.mutex.Unlock()
	// Each attempt omits the records deleted since, so a lock that the session acquires in a loop causes at most one conflict.
	listIDs := func() []lockID {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		maps.DeleteFunc(renewed, func(id lockID, record *recordState) bool {
			return h.records[id] != record || !record.isGranted || record.isRevoked
		})
		return slices.Collect(maps.Keys(renewed))
	}
	missingIDs, err := h.store.renewRecords(ctx, listIDs, h.id, h.leaseDuration)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, id := range missingIDs {
		renewed[id].isRevoked = true
	}
	switch {
	case h.renewal == nil:
	case err != nil:
		// If renewals keep failing, the lease expires, and RequireLeases detects a revocation.
		h.renewal.Reset(min(renewalRetryDelay, interval))
	default:
		h.renewal.Reset(time.Until(nextTime))
	}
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
	h.counts = updated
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
func (h *Holder) RestoreCounts(counts Counts) { h.counts = counts }

// RestoreTransactionCounts undoes the transaction-level acquisitions since GetCounts. Nil releases all of them.
func (h *Holder) RestoreTransactionCounts(counts Counts) { h.counts = mergeCounts(h.counts, counts) }

// ReleaseSessionLocks releases every session-level lock.
func (h *Holder) ReleaseSessionLocks() { h.counts = mergeCounts(nil, h.counts) }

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
func (h *Holder) DeleteUnused(kept Counts) { h.DeleteUnusedContext(context.Background(), kept) }

// DeleteUnusedContext is DeleteUnused that waits at most deletionGracePeriod after ctx ends. The deletion then continues
// in the background.
func (h *Holder) DeleteUnusedContext(ctx context.Context, kept Counts) {
	unusedIDs, sessionLevelIDs := h.removeUnused(kept)
	if len(unusedIDs) == 0 {
		return
	}
	started := &deletion{done: make(chan struct{}), unverifiedIDs: sessionLevelIDs}
	h.deletions = append(h.deletions, started)
	deletionContext, cancel := context.WithTimeout(context.Background(), h.leaseDuration)
	go func() {
		defer close(started.done)
		defer cancel()
		_ = h.runDeletion(deletionContext, started, unusedIDs) // finishDeletions repeats a failed verification.
	}()
	select {
	case <-started.done:
	case <-ctx.Done():
		select {
		case <-started.done:
		case <-time.After(deletionGracePeriod):
			return
		}
	}
	started.cost.chargeMeter(h.store.sessionMeter)
}

// removeUnused ends the renewal of the released locks, apart from those of kept. sessionLevelIDs is a subset of unusedIDs.
func (h *Holder) removeUnused(kept Counts) (unusedIDs, sessionLevelIDs []lockID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, record := range h.records {
		if h.counts.has(id) || kept.has(id) {
			continue
		}
		delete(h.records, id)
		unusedIDs = append(unusedIDs, id)
		if record.isSessionLevel {
			sessionLevelIDs = append(sessionLevelIDs, id)
		}
	}
	if len(h.records) == 0 && h.renewal != nil {
		h.renewal.Stop()
		h.renewal = nil
	}
	return unusedIDs, sessionLevelIDs
}

// runDeletion deletes the records of ids, which include running.unverifiedIDs. The first read verifies those: a later
// revocation follows their release.
func (h *Holder) runDeletion(ctx context.Context, running *deletion, ids []lockID) (err error) {
	running.cost, err = h.store.deleteRecords(ctx, ids, h.id, func(missingIDs []lockID) {
		for _, id := range running.unverifiedIDs {
			running.hasRevokedLock = running.hasRevokedLock || slices.Contains(missingIDs, id)
		}
		running.unverifiedIDs = nil
	})
	return err
}

// finishDeletions waits for h.deletions, and fails unless every session-level lock had its record until its release.
func (h *Holder) finishDeletions(ctx context.Context) error {
	for len(h.deletions) > 0 {
		oldest := h.deletions[0]
		select {
		case <-oldest.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if len(oldest.unverifiedIDs) > 0 {
			if err := h.runDeletion(ctx, oldest, oldest.unverifiedIDs); len(oldest.unverifiedIDs) > 0 {
				return err
			}
		}
		h.hasReleasedRevokedLock = h.hasReleasedRevokedLock || oldest.hasRevokedLock
		h.deletions = slices.Delete(h.deletions, 0, 1)
	}
	if h.hasReleasedRevokedLock {
		return makeRevocationError()
	}
	return nil
}

// RequireLeases fails, or makes the commit of txn fail, if a lock has been revoked, even one that the session has released since.
func (h *Holder) RequireLeases(ctx context.Context, txn kv.Txn) error {
	if err := h.finishDeletions(ctx); err != nil {
		return err
	}
	for lock := range h.counts {
		if err := txn.Require(ctx, makeLockID(lock).makeRecordKey(h.id), makeRevocationError); err != nil {
			return err
		}
	}
	for id, record := range h.records {
		if record.isSessionLevel && !h.counts.has(id) {
			if err := txn.Require(ctx, id.makeRecordKey(h.id), makeRevocationError); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close releases and frees every lock.
func (h *Holder) Close() {
	h.counts = nil
	h.DeleteUnused(nil)
}
