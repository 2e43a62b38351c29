package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxAttachedCheckCount is the largest read set that a locking read carries, to advance the snapshot by itself.
const maxAttachedCheckCount = 64

// readAndLockAtHome executes some of reads with their locks, in one request to a database that is one range.
func (c *readCall) readAndLockAtHome(ctx context.Context, reads []kv.Read) ([]kv.Result, error) {
	t := c.txn
	mode := c.deriver.Mode
	body := new(c.makeBody(reads))
	request := message.Request{Body: body, Flags: t.getReadFlags(), Snapshot: t.snapshot, Locker: t.makeLocker(mode)}
	body.Lock, body.KeyPredicate, c.deriver.Origin = mode, c.KeyPredicate, request.Locker.LockOrigin
	needsNoChecks := t.isProtected() || len(t.reads.checks) == 0
	if body.CanAdvance = needsNoChecks || len(t.reads.checks) <= maxAttachedCheckCount; body.CanAdvance && !needsNoChecks {
		body.Checks = t.reads.checks
	}
	body.IsBlind = needsNoChecks && mode.IsExclusiveWait() && len(reads) == 1 && reads[0].End == nil && !reads[0].IndexJoin && (c.IsBlind || !t.locks.isInteractive())
	isProvisional := !t.locks.isInteractive() && mode.LocksRows()
	// Validation reveals what a deposed leader has missed. Whatever leader answers is not behind a confirmed snapshot.
	if isProvisional && mode.IsValidated() || t.homeContact == contactInStatement && t.hasConfirmedSnapshot() {
		request.Flags |= message.FlagSkipConfirm
	}
	var response message.Response
	if err := t.callWithLocker(ctx, &request, &response); hasStatus(err, message.StatusStale) {
		return nil, t.refresh(ctx)
	} else if err != nil || t.unlocked.shouldAdvanceBefore(reads) {
		return nil, err
	}
	t.mayBeStale = t.mayBeStale || t.snapshot == 0 && request.Flags&message.FlagSkipConfirm != 0
	if t.snapshot != response.Version {
		t.snapshot, t.isProvisional = response.Version, isProvisional
	}
	t.dependency = response.Dependency
	c.recordReads(reads, response.Results)
	if mode.LocksRows() && t.locks.needsReadLocks() {
		t.rows.recordRowLocks(c.listLocks(reads, response.Results), response.Results, response.HasWriteLocks)
	}
	if response.Details != nil && response.Details.Span.End != nil && !t.isProtected() {
		// Plain reads follow under the escalated lock, so the snapshot must not precede it.
		return response.Results, t.refresh(ctx)
	}
	return response.Results, nil
}

// listLocks returns the locks of the reads that results answer.
func (c *readCall) listLocks(reads []kv.Read, results []kv.Result) (locks []message.Lock) {
	for index := range results {
		locks = c.deriver.AppendAfter(c.deriver.AppendBefore(locks, &reads[index]), &reads[index], &results[index])
	}
	return locks
}

// readAndLockAcrossRanges is readAndLockAtHome for a split database, whose reads and locks are separate requests. It
// follows no entry, and takes no row lock for a read that would.
func (c *readCall) readAndLockAcrossRanges(ctx context.Context, home target, reads []kv.Read) (results []kv.Result, err error) {
	t := c.txn
	c.deriver.Origin = t.makeLockOrigin()
	var locks []message.Lock
	for index := range reads {
		locks = c.deriver.AppendBefore(locks, &reads[index])
	}
	grant, err := c.lockAndAdvance(ctx, &message.Acquire{AddsWriteLocks: true}, locks)
	if err != nil || t.unlocked.shouldAdvanceBefore(reads) {
		return nil, err
	}
	lockedBefore := len(locks)
	c.waitsForResolution = lockedBefore > 0 && !t.locks.hasLostReadLocks && (c.deriver.Predicate == nil || reads[0].End == nil)
	for {
		if results, err = c.readAcrossRanges(ctx, home, reads); err != nil {
			return nil, err
		}
		var added []message.Lock
		for index := range results {
			added = c.deriver.AppendAfter(added, &reads[index], &results[index])
		}
		isRepeated, err := c.lockResults(ctx, results, added, &locks, lockedBefore)
		if err != nil {
			return nil, err
		} else if !isRepeated {
			break
		}
	}
	c.recordReads(reads, results)
	t.rows.recordRowLocks(locks, results, grant.HasWriteLocks && len(locks) == lockedBefore)
	return results, nil
}

// lockResults takes those of added that locks lacks, appends them to it, and reports whether the reads must be repeated.
// It removes the rows that kv.LockSkipLocked omits from results.
func (c *readCall) lockResults(ctx context.Context, results []kv.Result, added []message.Lock, locks *[]message.Lock, start int) (isRepeated bool, err error) {
	isHeld := map[[2]string]bool{}
	for _, lock := range (*locks)[start:] {
		isHeld[[2]string{string(lock.Span.Start), string(lock.Span.End)}] = true
	}
	added = slices.DeleteFunc(added, func(lock message.Lock) bool { return isHeld[[2]string{string(lock.Span.Start), string(lock.Span.End)}] })
	if len(added) == 0 || c.txn.locks.hasLostReadLocks && !c.deriver.Mode.LocksRows() {
		return false, nil
	}
	if !c.deriver.Mode.SkipsLocked() {
		*locks = append(*locks, added...)
		response, err := c.lockAndAdvance(ctx, &message.Acquire{}, added)
		return err == nil && response.HasChanged, err
	}
	response, err := c.lockAndAdvance(ctx, &message.Acquire{Candidates: added}, nil)
	if err != nil {
		return false, err
	}
	isSkipped, isAnyGranted := map[string]bool{}, false
	for index, lock := range added {
		isSkipped[string(lock.Span.Start)] = response.Details.Skipped[index] != 0
		if response.Details.Skipped[index] == 0 {
			*locks, isAnyGranted = append(*locks, lock), true
		}
	}
	for index := range results {
		results[index].Pairs = slices.DeleteFunc(results[index].Pairs, func(pair kv.Pair) bool { return isSkipped[string(pair.Key)] })
	}
	return isAnyGranted && response.HasChanged, nil
}

// lockAndAdvance is acquire that leaves a snapshot at which the locked keys have their latest values.
func (c *readCall) lockAndAdvance(ctx context.Context, body *message.Acquire, locks []message.Lock) (*message.Response, error) {
	t := c.txn
	response, err := t.acquire(ctx, body, locks, c.deriver.Mode)
	if err != nil {
		return nil, err
	}
	if isEscalated := response.Details != nil && response.Details.Span.End != nil; (response.HasChanged || isEscalated) && t.snapshot < response.Version {
		return response, t.refresh(ctx)
	}
	return response, nil
}

// waitForAccess waits until no other transaction excludes readers from reads.
func (c *readCall) waitForAccess(ctx context.Context, reads []kv.Read) error {
	t := c.txn
	locks := make([]message.Lock, len(reads))
	for index := range reads {
		locks[index] = message.Lock{Span: keys.Span{Start: reads[index].Start, End: reads[index].End}, Mode: message.ModeAccess}
	}
	locker := &message.Locker{Locks: locks, SessionID: t.locks.options.SessionID, IsReplayable: true}
	t.startLease(0)
	return t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{}, Locker: locker}, new(message.Response))
}
