package kvclient

import (
	"cmp"
	"context"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A transaction that has only read continues without locks once home has ended them. Each of its statements still starts at
// the latest snapshot, for as long as its reads hold there, and ends by taking the locks again if that needs no wait.

// unlockedReader advances the snapshot of such a transaction, and restores its locks.
type unlockedReader struct {
	txn *txn
	// hasStatementSnapshot is set once the statement has read, or has tried to advance the snapshot.
	hasStatementSnapshot bool
	// isOutdated is set once a read or the schema is known to have changed, and needsLatest by RequireLatestSnapshot.
	isOutdated, needsLatest bool
	// canRelock is set from an advance of the snapshot until the attempt to lock.
	canRelock bool
	// ignoredVersion is the schema version that ignoreSchemaChange has last ignored, or zero after a new read.
	ignoredVersion kv.Version
}

// RequireLatestSnapshot implements kv.Txn.
func (t *txn) RequireLatestSnapshot() {
	t.unlocked.hasStatementSnapshot, t.unlocked.needsLatest = false, true
}

// MakeInteractive implements kv.Txn.
func (t *txn) MakeInteractive(ctx context.Context, hasWrites bool) error {
	t.locks.apply(eventMakeInteractive)
	if hasWrites {
		return t.lockEarlierWrites(ctx)
	} else if !t.isProtected() && t.HasOnlyRead() {
		t.unlocked.dropReadLocks(false)
	}
	return nil
}

// lockEarlierWrites takes the locks of the buffered writes and conditions, as if they had been lost.
func (t *txn) lockEarlierWrites(ctx context.Context) error {
	t.forgetTokens()
	err := t.writes.iterateMutations(nil, func(mutation message.Mutation) (bool, error) {
		lock := message.Lock{Span: keys.Span{Start: mutation.Key}, Mode: message.ModeExists, LockOrigin: t.makeLockOrigin()}
		if mutation.IsWrite {
			lock, _ = t.rows.makeWriteLock(mutation.Key, mutation.Value, message.ModeWrite, mutation.Condition.IsAbsent())
		}
		t.locks.hold(lock)
		return true, t.meter.Step(1)
	})
	if err != nil {
		return err
	}
	return t.retryRouting(ctx, func() error { return t.prepareLocks(ctx, true) })
}

// tryDropReadLocks undoes LockReads in a transaction that has only read, and reports whether it has. Its first write locks them again.
func (u *unlockedReader) tryDropReadLocks() bool {
	l := &u.txn.locks
	if !l.isStreaming() || l.hasLostReadLocks || !u.txn.HasOnlyRead() {
		return false
	}
	u.dropReadLocks(false)
	return true
}

// shouldAdvanceBefore reports whether tryAdvanceSnapshot must precede reads. A continued scan keeps its snapshot.
func (u *unlockedReader) shouldAdvanceBefore(reads []kv.Read) bool {
	t := u.txn
	keepsSnapshot := t.locks.hasLostReadLocks || u.needsLatest && !t.locks.needsReadLocks()
	return keepsSnapshot && t.snapshot != 0 && !u.hasStatementSnapshot && (!u.isOutdated || u.needsLatest) && !reads[0].IsContinued
}

// isOutdatedError reports whether err states that the transaction's reads or its schema do not hold at the latest snapshot.
func isOutdatedError(err error) bool {
	return hasStatus(err, message.StatusConflict) || hasStatus(err, message.StatusSchemaChanged) || hasStatus(err, message.StatusTooOld)
}

// tryAdvanceSnapshot keeps the snapshot if the reads hold only there.
func (u *unlockedReader) tryAdvanceSnapshot(ctx context.Context) error {
	err := u.txn.refresh(ctx)
	if err != nil && (u.needsLatest || !isOutdatedError(err)) {
		return err
	}
	if hasStatus(err, message.StatusSchemaChanged) {
		if canFollow, err := u.canFollowSchema(ctx); err != nil {
			return err
		} else if canFollow {
			return message.StatusSchemaChanged
		}
	}
	*u = unlockedReader{txn: u.txn, hasStatementSnapshot: true, isOutdated: err != nil, canRelock: err == nil}
	return nil
}

// canFollowSchema reports whether the statement can restart under the latest schema. It keeps the snapshot.
func (u *unlockedReader) canFollowSchema(ctx context.Context) (bool, error) {
	t := u.txn
	if t.locks.options.SchemaPolicy == nil {
		return false, nil
	} else if canFollow, err := t.locks.options.SchemaPolicy.CanFollowSchema(); !canFollow {
		return false, err
	}
	snapshot, schemaVersion := t.snapshot, t.schemaVersion
	defer func() { t.snapshot, t.schemaVersion = snapshot, schemaVersion }()
	t.schemaVersion = 0
	err := t.refresh(ctx)
	if isOutdatedError(err) {
		return false, nil
	}
	return err == nil, err
}

// ignoreSchemaChange follows the kv.ErrSchemaChanged of a statement that has read no row. It returns that error unless the
// transaction has lost its locks, without which a restart may fail, and the change does not concern it.
func (u *unlockedReader) ignoreSchemaChange(ctx context.Context) error {
	t := u.txn
	l := &t.locks
	if l.options.SchemaPolicy == nil || !t.HasOnlyRead() || len(t.reads.checks) == 0 || t.isProvisional || !l.hasLostReadLocks && l.token == 0 {
		return kv.ErrSchemaChanged
	}
	version, err := l.options.SchemaPolicy.FindIgnorableSchema()
	if version == 0 {
		return cmp.Or(err, kv.ErrSchemaChanged)
	}
	u.ignoredVersion = version
	// Home ignores the flag for a transaction that still has its locks.
	request := message.Request{Body: &message.Read{}, Flags: message.FlagKeepsSchema, Snapshot: t.snapshot}
	return t.retryRouting(ctx, func() error {
		if l.hasLostReadLocks {
			return t.call(ctx, t.database.prefix, &request, new(message.Response))
		} else if l.token == 0 {
			return message.StatusSchemaChanged
		}
		request.Body, request.Locker = &message.Acquire{}, t.makeLocker(kv.LockNone)
		return t.callWithLocker(ctx, &request, new(message.Response))
	})
}

// checkIgnoredSchema repeats the test of ignoreSchemaChange, because the statement may have used more objects since.
func (u *unlockedReader) checkIgnoredSchema() error {
	t := u.txn
	if u.ignoredVersion <= t.schemaVersion || t.schemaVersion == 0 || t.homeContact == contactNone {
		return nil
	} else if version, err := t.locks.options.SchemaPolicy.FindIgnorableSchema(); version == 0 {
		return cmp.Or(err, kv.ErrSchemaChanged)
	}
	return nil
}

// tryRelock follows tryAdvanceSnapshot.
func (u *unlockedReader) tryRelock(ctx context.Context) error {
	t := u.txn
	l := &t.locks
	if !l.hasLostReadLocks || !u.canRelock {
		return nil
	}
	u.canRelock = false
	return t.retryRouting(ctx, func() error {
		l.apply(eventRelockReads)
		err := t.recoverLocks(ctx, kv.LockNoWait)
		if err != nil {
			u.dropReadLocks(false)
		}
		if isOutdatedError(err) || hasStatus(err, message.StatusLockUnavailable) {
			return nil
		}
		return err
	})
}

// dropReadLocks continues without locks. isReleased is set if home has already ended them.
func (u *unlockedReader) dropReadLocks(isReleased bool) {
	t := u.txn
	t.locks.apply(eventLoseReadLocks)
	t.locks.lockedScans = nil
	t.endLease(isReleased)
}
