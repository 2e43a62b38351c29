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
func (t *txn) readAndLockAtHome(ctx context.Context, reads []kv.Read, call *readCall) ([]kv.Result, error) {
	mode := call.deriver.Mode
	body := new(call.makeBody(reads))
	request := message.Request{Body: body, Flags: t.getReadFlags(), Snapshot: t.snapshot, Locker: t.makeLocker(mode)}
	body.Lock, body.KeyPredicate, call.deriver.Origin = mode, call.KeyPredicate, request.Locker.LockOrigin
	needsNoChecks := t.isProtected() || len(t.reads.checks) == 0
	if body.CanAdvance = needsNoChecks || len(t.reads.checks) <= maxAttachedCheckCount; body.CanAdvance && !needsNoChecks {
		body.Checks = t.reads.checks
	}
	body.IsBlind = needsNoChecks && mode.IsExclusiveWait() && len(reads) == 1 && reads[0].End == nil && !reads[0].IndexJoin && (call.IsBlind || !t.isInteractive)
	isProvisional := !t.isInteractive && mode.LocksRows()
	// Validation reveals what a deposed leader has missed. Whatever leader answers is not behind a confirmed snapshot.
	if isProvisional && mode.IsValidated() || t.hasConfirmedStatement() && t.hasConfirmedSnapshot() {
		request.Flags |= message.FlagSkipConfirm
	}
	var response message.Response
	if err := t.callWithLocker(ctx, &request, &response); hasStatus(err, message.StatusStale) {
		return nil, t.refresh(ctx)
	} else if err != nil || t.shouldAdvanceBefore(reads) {
		return nil, err
	}
	t.mayBeStale = t.mayBeStale || t.snapshot == 0 && request.Flags&message.FlagSkipConfirm != 0
	if t.snapshot != response.Version {
		t.snapshot, t.isProvisional = response.Version, isProvisional
	}
	t.dependency = response.Dependency
	t.recordReads(reads, response.Results, call)
	if mode.LocksRows() && t.wantsReadLocks() {
		t.recordRowLocks(call.listLocks(reads, response.Results), response.Results, response.HasWriteLocks)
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
func (t *txn) readAndLockAcrossRanges(ctx context.Context, home target, reads []kv.Read, call *readCall) (results []kv.Result, err error) {
	call.deriver.Origin = t.makeLockOrigin()
	var locks []message.Lock
	for index := range reads {
		locks = call.deriver.AppendBefore(locks, &reads[index])
	}
	grant, err := t.lockAndAdvance(ctx, &message.Acquire{AddsWriteLocks: true}, locks, call)
	if err != nil || t.shouldAdvanceBefore(reads) {
		return nil, err
	}
	lockedBefore := len(locks)
	call.waitsForResolution = lockedBefore > 0 && !t.locks.isDeclined && (call.deriver.Predicate == nil || reads[0].End == nil)
	for {
		if results, err = t.readAcrossRanges(ctx, home, reads, call); err != nil {
			return nil, err
		}
		var added []message.Lock
		for index := range results {
			added = call.deriver.AppendAfter(added, &reads[index], &results[index])
		}
		isRepeated, err := t.lockResults(ctx, results, added, &locks, lockedBefore, call)
		if err != nil {
			return nil, err
		} else if !isRepeated {
			break
		}
	}
	t.recordReads(reads, results, call)
	t.recordRowLocks(locks, results, grant.HasWriteLocks && len(locks) == lockedBefore)
	return results, nil
}

// lockResults takes those of added that locks lacks, appends them to it, and reports whether the reads must be repeated.
// It removes the rows that kv.LockSkipLocked omits from results.
func (t *txn) lockResults(ctx context.Context, results []kv.Result, added []message.Lock, locks *[]message.Lock, start int, call *readCall) (isRepeated bool, err error) {
	isHeld := map[[2]string]bool{}
	for _, lock := range (*locks)[start:] {
		isHeld[[2]string{string(lock.Span.Start), string(lock.Span.End)}] = true
	}
	added = slices.DeleteFunc(added, func(lock message.Lock) bool { return isHeld[[2]string{string(lock.Span.Start), string(lock.Span.End)}] })
	if len(added) == 0 || t.locks.isDeclined && !call.deriver.Mode.LocksRows() {
		return false, nil
	}
	if !call.deriver.Mode.SkipsLocked() {
		*locks = append(*locks, added...)
		response, err := t.lockAndAdvance(ctx, &message.Acquire{}, added, call)
		return err == nil && response.HasChanged, err
	}
	response, err := t.lockAndAdvance(ctx, &message.Acquire{Candidates: added}, nil, call)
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
func (t *txn) lockAndAdvance(ctx context.Context, body *message.Acquire, locks []message.Lock, call *readCall) (*message.Response, error) {
	response, err := t.acquire(ctx, body, locks, call.deriver.Mode)
	if err != nil {
		return nil, err
	}
	if isEscalated := response.Details != nil && response.Details.Span.End != nil; (response.HasChanged || isEscalated) && t.snapshot < response.Version {
		return response, t.refresh(ctx)
	}
	return response, nil
}

// waitForAccess waits until no other transaction excludes readers from reads.
func (t *txn) waitForAccess(ctx context.Context, reads []kv.Read) error {
	locks := make([]message.Lock, len(reads))
	for index := range reads {
		locks[index] = message.Lock{Span: keys.Span{Start: reads[index].Start, End: reads[index].End}, Mode: message.ModeAccess}
	}
	locker := &message.Locker{Locks: locks, SessionID: t.locks.options.SessionID, IsReplayable: true}
	t.startLease(0)
	return t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{}, Locker: locker}, new(message.Response))
}
