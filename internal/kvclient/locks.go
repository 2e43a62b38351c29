package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxOptimisticRestartCount is the number of restarts after which a transaction that is not interactive locks its reads.
const maxOptimisticRestartCount = 2

// Deadlock victims that restart together can deadlock again forever. From minSerializedRestartCount restarts on, a
// transaction first takes restartLockSpan, which holds no key.
const minSerializedRestartCount = 3

var restartLockSpan = keys.Span{Start: []byte{keys.QueryLockIndexID}, End: []byte{keys.QueryLockIndexID, 0}}

// lockState is what a transaction knows about its locks.
//
// A transaction is protected while home holds a lock for each of its reads. Its snapshot then advances without
// validation. If home has lost or declined them, it keeps its snapshot until it needs locks again, and then requests
// all of them and validates its reads.
type lockState struct {
	lockMode
	options   kv.TxnOptions
	statement kv.Statement
	// class is message.Locker.Class.
	class        uint32
	timeout      time.Duration
	restartCount int
	writeAttempt writeAttempt
	// token is valid for every lock in held and, if the transaction locks its reads, for every read. It is zero otherwise.
	token uint64
	// isDeadlockVictim is set from releaseStatementLocks until the statement restarts.
	isDeadlockVictim bool
	// precedesRowLock is message.Locker.PrecedesRowLock, for the running read.
	precedesRowLock bool
	// hasImplicitRowLocks is set once a transaction that is not interactive has requested row locks, which held omits.
	hasImplicitRowLocks bool
	// hasValidationLocks is set from validateUnderLocks until the end of Commit.
	hasValidationLocks bool
	// hasQueryLock is set once the statement has called DescribeQuery.
	hasQueryLock bool
	// checksAccess is set once home has reported a lock that excludes readers.
	checksAccess bool

	// held are the granted locks that the read set does not imply. The statement must not end before pending are
	// granted. deferred go with the next request that takes locks.
	held, pending, deferred lockList
	// heldSpans are the granted span locks. Those of held may only stand for keys.
	heldSpans lockList
	// releaseStart and releaseEnd are those of the next message.Locker. lastPosition is that of the last one.
	releaseStart, releaseEnd, lastPosition kv.Savepoint
	// patchPosition, unless it is zero, is the position of the locks that are being taken.
	patchPosition kv.Savepoint
	// spanLockPosition is that of the last LockSpans, whose locks may be all that protects the later reads.
	spanLockPosition kv.Savepoint
	// frozenToken is the token of the first kv.FreezeSequence, or zero, and frozenPosition is its position.
	frozenToken    uint64
	frozenPosition kv.Savepoint
	// hasLostFreeze is set once frozenToken is known to be invalid.
	hasLostFreeze bool
	// lockedScans are the last unlimited scans that home has locked whole.
	lockedScans []message.Lock
}

// writeAttempt says whether the statement has written or locked a row, and whether it has restarted since.
type writeAttempt uint8

const (
	writeNotTried writeAttempt = iota
	writeTried
	writeRepeated
)

func (l *lockState) hold(locks ...message.Lock) {
	for _, lock := range locks {
		l.held.add(lock)
		if !lock.Span.IsPoint() {
			l.heldSpans.add(lock)
		}
	}
}

// forgetTokens follows a loss of the locks.
func (t *txn) forgetTokens() {
	t.locks.abandonValidation()
	t.locks.token, t.locks.lockedScans = 0, nil
	t.sequences.forgetLocks()
}

// holdAll empties granted.
func (l *lockState) holdAll(granted *lockList) {
	l.hold(granted.locks...)
	clear(granted.locks)
	*granted = lockList{locks: granted.locks[:0], arena: granted.arena}
}

// DescribeStatement implements kv.Txn.
func (t *txn) DescribeStatement(statement kv.Statement) {
	t.locks.statement, t.locks.hasQueryLock, t.sequences.targetCount = statement, false, 0
	t.unlocked.hasStatementSnapshot = false
	t.lease.setIdle(false, nil, usedKeys{})
}

// DescribeQuery implements kv.Txn.
func (t *txn) DescribeQuery(parameters []byte) {
	if l := &t.locks; t.locks.isInteractive() && !l.hasQueryLock && l.statement.IsVisible {
		key := binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, keys.QueryLockIndexID), crc32.Update(l.statement.Shape, crc32.IEEETable, parameters))
		l.deferred.add(message.Lock{Span: keys.Span{Start: key}, LockOrigin: message.LockOrigin{Shape: l.statement.Shape, IsVisible: true}})
		l.hasQueryLock = true
	}
}

// MarkIdle implements kv.Txn.
func (t *txn) MarkIdle() {
	t.rows.collectUnusedKeys()
	t.publishLocks()
	t.lease.setIdle(true, t.rows.listUnusedLocks(), t.rows.usedKeys)
}

// SetLockTimeout implements kv.Txn.
func (t *txn) SetLockTimeout(timeout time.Duration) { t.locks.timeout = timeout }

// LockReads implements kv.Txn.
func (t *txn) LockReads() { t.locks.apply(eventLockReads) }

// lockEarlierReads completes LockReads, if no request has.
func (t *txn) lockEarlierReads(ctx context.Context) error {
	if !t.locks.isStreaming() || t.isProtected() {
		return nil
	}
	// The wait is not optional, because a write after a conflict could no longer be retried.
	err := t.retryRouting(ctx, func() error { return t.prepareLocks(ctx, false) })
	if sqlstate.HasCode(err, sqlstate.LockNotAvailable) && t.unlocked.tryDropReadLocks() {
		return nil
	}
	return err
}

// LocksReads implements kv.Txn.
func (t *txn) LocksReads() bool { return t.locks.needsReadLocks() && !t.locks.hasLostReadLocks }

// isProtected reports whether every read so far is locked.
func (t *txn) isProtected() bool {
	return t.LocksReads() && (t.locks.token != 0 || len(t.reads.checks) == 0)
}

// HasOnlyRead implements kv.Txn.
func (t *txn) HasOnlyRead() bool {
	l := &t.locks
	return (t.locks.isInteractive() || l.isStreaming() && l.writeAttempt == writeNotTried) && !l.statement.Writes && l.writeAttempt != writeRepeated &&
		t.writes.isEmpty() && t.schemaChangedAt == 0 && !l.held.hasMoreThanReads && len(l.pending.locks) == 0
}

// getReadFlags lets a block that has only read, and holds no lock, outlive a schema change. So does any other such
// transaction, within a statement whose schema home has confirmed.
func (t *txn) getReadFlags() message.Flags {
	isPlainQuery := !t.locks.isInteractive() && t.homeContact != contactNone && t.lease == nil && !t.locks.statement.Writes && t.writes.isEmpty()
	if (isPlainQuery || t.HasOnlyRead()) && len(t.reads.checks) > 0 {
		return message.FlagKeepsSchema
	}
	return 0
}

func (t *txn) makeLockOrigin() message.LockOrigin {
	return message.LockOrigin{Shape: t.locks.statement.Shape, Position: cmp.Or(t.locks.patchPosition, t.writes.usePosition()), IsVisible: t.locks.isInteractive() && t.locks.statement.IsVisible}
}

// prepareLocks precedes a request that takes locks. isRequired is set if that request needs more than a snapshot.
func (t *txn) prepareLocks(ctx context.Context, isRequired bool) error {
	l := &t.locks
	if !t.locks.needsReadLocks() {
		return t.sequences.recoverSequenceLocks(ctx)
	} else if l.hasLostReadLocks && !isRequired && t.HasOnlyRead() {
		return nil
	}
	l.apply(eventRelockReads)
	if l.token != 0 || len(t.reads.checks)+len(l.held.locks) == 0 {
		return nil
	}
	return t.recoverLocks(ctx, kv.LockWait)
}

// recoverLocks requests all of the transaction's locks, and verifies that what they protect still holds.
func (t *txn) recoverLocks(ctx context.Context, mode kv.LockMode) error {
	l, locker := &t.locks, t.makeLocker(mode)
	locker.SkipsAdmission, locker.Locks = true, t.appendReadLocks(slices.Concat(l.held.locks, l.deferred.locks), t.reads.checks)
	var response message.Response
	if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{IsRecovery: true}, Locker: locker, Snapshot: t.snapshot}, &response); err != nil {
		return err
	}
	if err := t.refresh(ctx); err != nil {
		return err
	}
	if err := t.conditions.verifyAgain(ctx); err != nil {
		return err
	}
	if err := t.sequences.verifySequenceValues(ctx); err != nil {
		return err
	}
	t.unlocked.isOutdated = false
	t.recordGrant(&response)
	return nil
}

// appendReadLocks appends the locks of checks, which are part of the read set.
func (t *txn) appendReadLocks(locks []message.Lock, checks []message.Check) []message.Lock {
	for _, check := range checks {
		locks = append(locks, message.Lock{Span: check.Span, Predicate: check.Predicate, LockOrigin: message.LockOrigin{IsVisible: t.locks.isInteractive()}})
	}
	return locks
}

// makeLocker returns the locker of a request, with the deferred locks. Unless mode locks rows, they may be optional.
func (t *txn) makeLocker(mode kv.LockMode) *message.Locker {
	l := &t.locks
	restartCount := l.options.ReplayCount + l.restartCount
	if t.lease == nil && restartCount >= minSerializedRestartCount && !mode.IsNoWait() {
		l.deferred.add(message.Lock{Span: restartLockSpan, Mode: message.ModeWrite, LockOrigin: t.makeLockOrigin()})
	}
	t.startLease(0)
	l.hasImplicitRowLocks = l.hasImplicitRowLocks || !t.locks.isInteractive() && mode.LocksRows()
	if l.class == 0 && t.locks.isInteractive() {
		l.class = cmp.Or(l.statement.Shape, 1)
	}
	locker := &message.Locker{
		Locks: slices.Clip(l.deferred.locks), ReleaseStart: l.releaseStart, ReleaseEnd: l.releaseEnd, LockOrigin: t.makeLockOrigin(),
		LocksReads: t.LocksReads(), Class: l.class, Writes: l.statement.Writes || l.writeAttempt == writeRepeated || !t.locks.isInteractive() && !t.HasOnlyRead(),
		IsOptional: !mode.LocksRows() && t.HasOnlyRead(),
		IsNoWait:   mode.IsNoWait(), SkipsAdmission: mode.IsNoWait() || !mode.IsValidated(), IsSpeculative: l.policy == policyValidating,
		IsCommitting: t.locks.isInteractive() && t.costs.stage == admission.StageCommit, PrecedesRowLock: l.precedesRowLock, HasShownSequenceValue: t.sequences.hasShownValue,
		IsReplayable: (l.statement.IsReplayable || !t.locks.isInteractive()) && !l.isStreaming(), ReplayCount: restartCount, SessionID: l.options.SessionID,
	}
	if l.releaseEnd != 0 && l.spanLockPosition >= l.releaseStart {
		heldReads := slices.DeleteFunc(slices.Concat(l.held.locks, l.lockedScans), func(lock message.Lock) bool { return !lock.Mode.IsRead() })
		locker.RetainedReads = t.appendReadLocks(heldReads, t.reads.checks)
	}
	l.lastPosition = t.writes.usePosition()
	if locker.LocksReads {
		locker.Token = l.token
	} else if !t.locks.needsReadLocks() {
		locker.Token = t.sequences.token
	}
	locker.Token = cmp.Or(l.frozenToken, locker.Token)
	return locker
}

// makeEmptyLocker returns a locker that requests nothing.
func (t *txn) makeEmptyLocker() *message.Locker {
	locker := t.makeLocker(kv.LockWait)
	locker.Locks, locker.SkipsAdmission = nil, true
	return locker
}

// callWithLocker sends a request whose Locker is a result of makeLocker, and records what home has granted.
func (t *txn) callWithLocker(ctx context.Context, request *message.Request, response *message.Response) error {
	err := t.call(ctx, t.database.prefix, request, response)
	if err == nil {
		t.recordGrant(response)
	}
	return err
}

func (t *txn) recordGrant(response *message.Response) {
	l := &t.locks
	l.holdAll(&l.deferred)
	l.releaseStart, l.releaseEnd = 0, 0
	switch {
	case response.Token == 0:
		t.unlocked.dropReadLocks(true)
	case t.LocksReads():
		l.token = response.Token
		t.database.contendedIndexes.Store(uint64(response.ContendedIndexes))
	}
	if response.Details != nil && response.Details.Span.End != nil {
		escalated := message.Lock{Span: response.Details.Span, Mode: message.ModeRow}
		escalated.Position = l.lastPosition
		l.hold(escalated)
	}
}

// acquire takes locks, with the deferred ones. If the transaction is protected, its snapshot advances. Unless home has
// declined, the reply tells whether the locked keys may have changed since the previous snapshot.
func (t *txn) acquire(ctx context.Context, body *message.Acquire, locks []message.Lock, mode kv.LockMode) (*message.Response, error) {
	request, response := message.Request{Body: body, Snapshot: t.snapshot, Locker: t.makeLocker(mode)}, new(message.Response)
	request.Locker.Locks = append(request.Locker.Locks, locks...)
	if len(locks) > 0 {
		request.Flags = t.getReadFlags()
	}
	if body.IsBlind && t.snapshot != 0 && t.homeContact == contactInStatement {
		request.Flags |= message.FlagSkipConfirm
	}
	canAdvance := t.isProtected() || len(t.reads.checks) == 0
	if err := t.callWithLocker(ctx, &request, response); err != nil {
		return nil, err
	}
	if canAdvance && response.Version >= t.snapshot {
		t.snapshot, t.dependency = response.Version, 0
	}
	return response, nil
}

// maxLockedSpanCount is the number of spans above which LockSpans locks the whole database.
const maxLockedSpanCount = 512

// LockSpans implements kv.Txn.
func (t *txn) LockSpans(ctx context.Context, spans []keys.Span, mode kv.SpanLockMode, isNoWait bool) error {
	locks, waitMode := make([]message.Lock, len(spans)), kv.LockWait
	if isNoWait {
		waitMode = kv.LockNoWait
	}
	for index, span := range spans {
		locks[index] = message.Lock{Span: span, Mode: message.ModeExcludeWriters + message.LockMode(min(mode, kv.AccessExclusive)), LockOrigin: t.makeLockOrigin()}
	}
	return t.acquireSpanLocks(ctx, locks, waitMode, mode == kv.FreezeSequence)
}

// LockRecords implements kv.Txn.
func (t *txn) LockRecords(ctx context.Context, records []kv.RecordLock) error {
	locks := make([]message.Lock, len(records))
	for index, record := range records {
		locks[index] = message.Lock{
			Span: record.Span, Mode: message.ModeWrite, Before: fields.UnknownRow, LockOrigin: t.makeLockOrigin(),
			ImpliedMode: message.ModeTableShare, ImpliedIndexID: record.IndexID,
		}
		if record.IsExclusive {
			locks[index].ImpliedMode = message.ModeExcludeAll
		}
		if record.ExcludesOnlyWriters {
			locks[index].Mode, locks[index].Before = message.ModeExcludeWriters, nil
		}
	}
	return t.acquireSpanLocks(ctx, locks, kv.LockWait, false)
}

// acquireSpanLocks takes locks, which have one mode.
func (t *txn) acquireSpanLocks(ctx context.Context, locks []message.Lock, waitMode kv.LockMode, freezesSequence bool) error {
	if len(locks)+len(t.locks.heldSpans.wide) > maxLockedSpanCount && !locks[0].Span.IsPoint() {
		locks = []message.Lock{{Span: keys.RelativeSpan, Mode: locks[0].Mode, Before: locks[0].Before, LockOrigin: locks[0].LockOrigin}}
	}
	t.locks.spanLockPosition = t.writes.usePosition()
	return t.retryRouting(ctx, func() error {
		if err := t.prepareLocks(ctx, true); err != nil {
			return err
		}
		response, err := t.acquire(ctx, &message.Acquire{}, locks, waitMode)
		if err != nil {
			return err
		} else if freezesSequence && t.locks.frozenToken == 0 {
			t.locks.frozenToken, t.locks.frozenPosition = response.Token, locks[0].Position
		}
		t.locks.hold(locks...)
		if t.isProtected() || len(t.reads.checks) == 0 {
			return nil
		}
		return t.refresh(ctx)
	})
}

// rollBackLocks makes the next request release the locks that were taken after savepoint.
func (t *txn) rollBackLocks(savepoint kv.Savepoint) {
	l := &t.locks
	l.held.rollBackTo(savepoint)
	l.heldSpans.rollBackTo(savepoint)
	t.sequences.lockedIDs = nil
	t.publishLocks()
	if t.lease != nil && l.lastPosition >= savepoint {
		l.releaseStart, l.releaseEnd = min(cmp.Or(l.releaseStart, savepoint), savepoint), t.Savepoint()
	}
}

// ReleaseLocks implements kv.Txn.
func (t *txn) ReleaseLocks(ctx context.Context) {
	if t.locks.releaseEnd == 0 || t.lease == nil {
		return
	}
	sendRelease := func() error {
		request := message.Request{Body: &message.Acquire{IsBlind: true}, Flags: message.FlagSkipConfirm, Locker: t.makeEmptyLocker(), Snapshot: t.snapshot}
		return t.call(ctx, t.database.prefix, &request, new(message.Response))
	}
	err := sendRelease()
	if hasStatus(err, message.StatusLocksLost) {
		// A heartbeat may have recovered the locks under another token.
		t.forgetTokens()
		err = sendRelease()
	}
	if err == nil {
		t.locks.releaseStart, t.locks.releaseEnd = 0, 0
	}
}

// releaseStatementLocks lets the other members of a deadlock proceed. The statement runs again, and then requests the
// locks of the earlier ones too. If it continues, as after ReleaseLocks, it also requests its own.
func (t *txn) releaseStatementLocks() {
	t.releaseAllLocks()
	l := &t.locks
	l.heldSpans, l.releaseStart, l.releaseEnd, l.isDeadlockVictim = lockList{}, 0, 0, true
	t.forgetTokens()
}

// isLocked reports whether the transaction holds span locks that make those of reads needless.
func (t *txn) isLocked(reads []kv.Read, deriver *message.ReadLocks) bool {
	l := &t.locks
	return len(l.heldSpans.wide)+len(l.lockedScans) > 0 && !slices.ContainsFunc(reads, func(read kv.Read) bool {
		span := keys.Span{Start: read.Start, End: read.End}
		return read.IndexJoin || !slices.ContainsFunc(l.heldSpans.wide, func(held message.Lock) bool {
			return held.Mode.ExcludesRowWriters() && span.IsWithin(held.Span)
		}) && (deriver.Mode.LocksRows() || !read.IsContinued || !slices.ContainsFunc(l.lockedScans, func(held message.Lock) bool {
			return span.IsWithin(held.Span) && (held.Predicate == nil || bytes.Equal(held.Predicate, deriver.Predicate))
		}))
	})
}

func newIdleHolderError() error {
	failure := sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to a lock of a transaction that is idle")
	failure.Routine = sqlstate.SerializabilityWaitRoutine
	return failure.
		WithHint("Another connection's open transaction has read what this statement changes, or has changed what it reads. " +
			"If the application waits for this statement before it ends that transaction, run the statement inside it.")
}

func newTerminationError() error {
	return sqlstate.Errorf(sqlstate.IdleInTransactionSessionTimeout, "terminating connection because its idle transaction blocked other transactions")
}

// ListLocks implements kv.Database.
func (d *database) ListLocks(ctx context.Context) (locks []kv.LockInfo, err error) {
	response, err := d.open(ctx, &message.Request{Body: &message.ListLocks{}})
	if err != nil {
		return nil, err
	}
	for _, owner := range response.Details.LockOwners {
		var blockers []uint64
		for _, blocker := range owner.Blockers {
			blockers = append(blockers, blocker.SessionID)
		}
		for _, lock := range owner.Locker.Locks {
			locks = append(locks, kv.LockInfo{SessionID: owner.Locker.SessionID, Span: lock.Span, Mode: lock.Mode.String(), IsGranted: true})
		}
		for _, lock := range owner.Awaited {
			locks = append(locks, kv.LockInfo{SessionID: owner.Locker.SessionID, Span: lock.Span, Mode: lock.Mode.String(), BlockerSessionIDs: blockers})
		}
	}
	return locks, nil
}
