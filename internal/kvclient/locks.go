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
	options   kv.TxnOptions
	statement kv.Statement
	// class is message.Locker.Class.
	class        uint32
	timeout      time.Duration
	restartCount int
	// hasTriedWrite is set once the statement has written or locked a row, and repeatsWrite if it has restarted since.
	hasTriedWrite, repeatsWrite bool
	// isPessimistic is set once a transaction that is not interactive locks its reads. It had no write at that time.
	isPessimistic bool
	// locksOnlyReads is set by LockReads. Until the commit, no lock then protects a write or a verified condition.
	locksOnlyReads bool
	// token is valid for every lock in held and, if the transaction locks its reads, for every read. It is zero otherwise.
	token uint64
	// isDeadlockVictim is set from releaseStatementLocks until the statement restarts.
	isDeadlockVictim bool
	// isDeclined is set while a transaction that has only read continues without locks.
	isDeclined bool
	decline    declineState
	// precedesRowLock is message.Locker.PrecedesRowLock, for the running read.
	precedesRowLock bool
	// hasImplicitRowLocks is set once a transaction that is not interactive has requested row locks, which held omits.
	hasImplicitRowLocks bool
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
	// lockedRows has the rows that the statement has locked, as far as their write locks will need them.
	lockedRows map[string]lockedRow
	// hasRejectedRow is set if one of lockedRows may have had all of its reads rejected.
	hasRejectedRow bool
	// unusedKeys is the next message.Heartbeat.UnusedKeys, and unusedRowKeys has the lockedRow.rowKey of each.
	unusedKeys    []keys.Span
	unusedRowKeys [][]byte
	sequences     sequenceLocks
	// frozenToken is the token of the first kv.FreezeSequence, or zero, and frozenPosition is its position.
	frozenToken    uint64
	frozenPosition kv.Savepoint
	// hasLostFreeze is set once frozenToken is known to be invalid.
	hasLostFreeze bool
	// lockedScans are the last unlimited scans that home has locked whole.
	lockedScans []message.Lock
}

func (l *lockState) hold(locks ...message.Lock) {
	for _, lock := range locks {
		l.held.add(lock)
		if !lock.Span.IsPoint() {
			l.heldSpans.add(lock)
		}
	}
}

// forgetTokens follows a loss of the locks.
func (l *lockState) forgetTokens() {
	l.token, l.lockedScans = 0, nil
	l.sequences.forgetLocks()
}

// holdAll empties granted.
func (l *lockState) holdAll(granted *lockList) {
	l.hold(granted.locks...)
	clear(granted.locks)
	*granted = lockList{locks: granted.locks[:0], arena: granted.arena}
}

// DescribeStatement implements kv.Txn.
func (t *txn) DescribeStatement(statement kv.Statement) {
	t.locks.statement, t.locks.hasQueryLock, t.hasCheckedHeader, t.locks.sequences.targetCount = statement, false, false, 0
	t.locks.decline.hasStatementSnapshot = false
	t.lease.setIdle(false, nil)
}

// DescribeQuery implements kv.Txn.
func (t *txn) DescribeQuery(parameters []byte) {
	if l := &t.locks; t.isInteractive && !l.hasQueryLock && l.statement.IsVisible {
		key := binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, keys.QueryLockIndexID), crc32.Update(l.statement.Shape, crc32.IEEETable, parameters))
		l.deferred.add(message.Lock{Span: keys.Span{Start: key}, LockOrigin: message.LockOrigin{Shape: l.statement.Shape, IsVisible: true}})
		l.hasQueryLock = true
	}
}

// MarkIdle implements kv.Txn.
func (t *txn) MarkIdle() {
	t.collectUnusedKeys()
	t.publishLocks()
	t.lease.setIdle(true, t.locks.unusedKeys)
}

// SetLockTimeout implements kv.Txn.
func (t *txn) SetLockTimeout(timeout time.Duration) { t.locks.timeout = timeout }

// wantsReadLocks reports whether the transaction locks its reads, unless home declines.
func (t *txn) wantsReadLocks() bool {
	return t.wantsWriteLocks() || t.locks.locksOnlyReads && !t.locks.statement.IsReadOnly
}

// wantsWriteLocks reports whether each statement locks its writes and conditions.
func (t *txn) wantsWriteLocks() bool {
	return !t.locks.statement.IsReadOnly && (t.isInteractive || t.locks.isPessimistic)
}

// LockReads implements kv.Txn.
func (t *txn) LockReads() { t.locks.locksOnlyReads = !t.isInteractive }

// lockEarlierReads completes LockReads, if no request has.
func (t *txn) lockEarlierReads(ctx context.Context) error {
	if !t.locks.locksOnlyReads || t.isProtected() {
		return nil
	}
	// The wait is not optional, because a write after a conflict could no longer be retried.
	err := t.retryRouting(ctx, func() error { return t.prepareLocks(ctx, false) })
	if sqlstate.HasCode(err, sqlstate.LockNotAvailable) && t.tryDeclineReadLocks() {
		return nil
	}
	return err
}

// LocksReads implements kv.Txn.
func (t *txn) LocksReads() bool { return t.wantsReadLocks() && !t.locks.isDeclined }

// isProtected reports whether every read so far is locked.
func (t *txn) isProtected() bool {
	return t.LocksReads() && (t.locks.token != 0 || len(t.reads.checks) == 0)
}

// hasOnlyRead reports whether the transaction could continue at its snapshot without any lock.
func (t *txn) hasOnlyRead() bool {
	l := &t.locks
	return (t.isInteractive || l.locksOnlyReads && !l.hasTriedWrite) && !l.statement.Writes && !l.repeatsWrite && t.writes.isEmpty() && t.schemaChangedAt == 0 && !l.held.hasMoreThanReads && len(l.pending.locks) == 0
}

// getReadFlags lets a block that has only read, and holds no lock, outlive a schema change. So does any other such
// transaction, within a statement whose schema home has confirmed.
func (t *txn) getReadFlags() message.Flags {
	isPlainQuery := !t.isInteractive && t.hasContactedHome && t.lease == nil && !t.locks.statement.Writes && t.writes.isEmpty()
	if (isPlainQuery || t.hasOnlyRead()) && len(t.reads.checks) > 0 {
		return message.FlagKeepsSchema
	}
	return 0
}

func (t *txn) makeLockOrigin() message.LockOrigin {
	return message.LockOrigin{Shape: t.locks.statement.Shape, Position: cmp.Or(t.locks.patchPosition, t.writes.usePosition()), IsVisible: t.isInteractive && t.locks.statement.IsVisible}
}

// prepareLocks precedes a request that takes locks. isRequired is set if that request needs more than a snapshot.
func (t *txn) prepareLocks(ctx context.Context, isRequired bool) error {
	l := &t.locks
	if !t.wantsReadLocks() {
		return t.recoverSequenceLocks(ctx)
	} else if l.isDeclined && !isRequired && t.hasOnlyRead() {
		return nil
	}
	l.isDeclined = false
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
	if err := t.verifyConditionsAgain(ctx); err != nil {
		return err
	}
	if err := t.verifySequenceValues(ctx); err != nil {
		return err
	}
	l.decline.isOutdated = false
	t.recordGrant(&response)
	return nil
}

// appendReadLocks appends the locks of checks, which are part of the read set.
func (t *txn) appendReadLocks(locks []message.Lock, checks []message.Check) []message.Lock {
	for _, check := range checks {
		locks = append(locks, message.Lock{Span: check.Span, Predicate: check.Predicate, LockOrigin: message.LockOrigin{IsVisible: t.isInteractive}})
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
	l.hasImplicitRowLocks = l.hasImplicitRowLocks || !t.isInteractive && mode.LocksRows()
	if l.class == 0 && t.isInteractive {
		l.class = cmp.Or(l.statement.Shape, 1)
	}
	locker := &message.Locker{
		Locks: slices.Clip(l.deferred.locks), ReleaseStart: l.releaseStart, ReleaseEnd: l.releaseEnd, LockOrigin: t.makeLockOrigin(),
		LocksReads: t.LocksReads(), Class: l.class, Writes: l.statement.Writes || l.repeatsWrite || !t.isInteractive && !t.hasOnlyRead(), IsOptional: !mode.LocksRows() && t.hasOnlyRead(),
		IsNoWait: mode.IsNoWait(), SkipsAdmission: mode.IsNoWait() || !mode.IsValidated(),
		IsCommitting: t.isInteractive && t.stage == admission.StageCommit, PrecedesRowLock: l.precedesRowLock,
		IsReplayable: (l.statement.IsReplayable || !t.isInteractive) && !l.locksOnlyReads, ReplayCount: restartCount, SessionID: l.options.SessionID,
	}
	if l.releaseEnd != 0 && l.spanLockPosition >= l.releaseStart {
		heldReads := slices.DeleteFunc(slices.Concat(l.held.locks, l.lockedScans), func(lock message.Lock) bool { return !lock.Mode.IsRead() })
		locker.RetainedReads = t.appendReadLocks(heldReads, t.reads.checks)
	}
	l.lastPosition = t.writes.usePosition()
	if locker.LocksReads {
		locker.Token = l.token
	} else if !t.wantsReadLocks() {
		locker.Token = l.sequences.token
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
		t.acceptDecline()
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

// acceptDecline follows a reply for which home has ended the transaction's optional locks.
func (t *txn) acceptDecline() {
	t.locks.isDeclined, t.locks.lockedScans = true, nil
	t.endLease(true)
}

// acquire takes locks, with the deferred ones. If the transaction is protected, its snapshot advances. Unless home has
// declined, the reply tells whether the locked keys may have changed since the previous snapshot.
func (t *txn) acquire(ctx context.Context, body *message.Acquire, locks []message.Lock, mode kv.LockMode) (*message.Response, error) {
	request, response := message.Request{Body: body, Snapshot: t.snapshot, Locker: t.makeLocker(mode)}, new(message.Response)
	request.Locker.Locks = append(request.Locker.Locks, locks...)
	if len(locks) > 0 {
		request.Flags = t.getReadFlags()
	}
	if body.IsBlind && t.snapshot != 0 && t.hasConfirmedStatement() {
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
	l.sequences.lockedIDs = nil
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
		t.locks.forgetTokens()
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
	l.forgetTokens()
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

// continueLockWait follows StatusRetry, and returns nil if request is to be sent again.
func (t *txn) continueLockWait(request *message.Request, response *message.Response, startTime *time.Duration) error {
	if request.TxnID != 0 {
		// The transaction may now have a request in the lock table.
		t.startLease(request.TxnID)
		if request.Locker == nil && request.GetType() == message.TypeCommit {
			request.Locker = t.makeEmptyLocker()
		}
	}
	if t.locks.timeout == 0 {
		return nil
	}
	now := t.database.client.runtime.Now()
	isExplicit := response.Details != nil && response.Details.HasExplicitBlocker
	if response.Details != nil && response.Details.IsAwaitingAdmission || !isExplicit && t.isInteractive && t.stage == admission.StageCommit {
		*startTime = now
	}
	if request.LockTimeout = *startTime + t.locks.timeout - now; request.LockTimeout > 0 {
		return nil
	}
	failure := sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")
	if !isExplicit {
		return failure.MarkRestriction()
	}
	return failure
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
