package kvclient

import (
	"cmp"
	"context"
	"errors"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A transaction that has only read continues without locks once home has ended them. Each of its statements still starts at
// the latest snapshot, for as long as its reads hold there, and ends by taking the locks again if that needs no wait.

// declineState is the part of lockState for such a transaction.
type declineState struct {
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
	t.locks.decline.hasStatementSnapshot, t.locks.decline.needsLatest = false, true
}

// HasOnlyRead implements kv.Txn.
func (t *txn) HasOnlyRead() bool { return t.hasOnlyRead() }

// MakeInteractive implements kv.Txn.
func (t *txn) MakeInteractive(ctx context.Context, hasWrites bool) error {
	t.isInteractive, t.locks.locksOnlyReads = true, false
	if hasWrites {
		return t.lockEarlierWrites(ctx)
	} else if !t.isProtected() && t.hasOnlyRead() {
		t.locks.isDeclined = true
		t.endLease(false)
	}
	return nil
}

// lockEarlierWrites takes the locks of the buffered writes and conditions, as if they had been lost.
func (t *txn) lockEarlierWrites(ctx context.Context) error {
	t.locks.forgetTokens()
	err := t.writes.iterateMutations(nil, func(mutation message.Mutation) (bool, error) {
		lock := message.Lock{Span: keys.Span{Start: mutation.Key}, Mode: message.ModeExists, LockOrigin: t.makeLockOrigin()}
		if mutation.IsWrite {
			lock, _ = t.makeWriteLock(mutation.Key, mutation.Value, message.ModeWrite, mutation.Condition.IsAbsent())
		}
		t.locks.hold(lock)
		return true, t.meter.Step(1)
	})
	if err != nil {
		return err
	}
	return t.retryRouting(ctx, func() error { return t.prepareLocks(ctx, true) })
}

// tryDeclineReadLocks undoes LockReads in a transaction that has only read, and reports whether it has. Its first write locks them again.
func (t *txn) tryDeclineReadLocks() bool {
	l := &t.locks
	if !l.locksOnlyReads || l.isDeclined || !t.hasOnlyRead() {
		return false
	}
	l.isDeclined, l.lockedScans = true, nil
	t.endLease(false)
	return true
}

// shouldAdvanceBefore reports whether advanceDeclined must precede reads. A continued scan keeps its snapshot.
func (t *txn) shouldAdvanceBefore(reads []kv.Read) bool {
	d := &t.locks.decline
	keepsSnapshot := t.locks.isDeclined || d.needsLatest && !t.wantsReadLocks()
	return keepsSnapshot && t.snapshot != 0 && !d.hasStatementSnapshot && (!d.isOutdated || d.needsLatest) && !reads[0].IsContinued
}

// isOutdatedError reports whether err states that the transaction's reads or its schema do not hold at the latest snapshot.
func isOutdatedError(err error) bool {
	return hasStatus(err, message.StatusConflict) || hasStatus(err, message.StatusSchemaChanged) || hasStatus(err, message.StatusTooOld)
}

// advanceDeclined keeps the snapshot if the reads hold only there.
func (t *txn) advanceDeclined(ctx context.Context) error {
	d, err := &t.locks.decline, t.refresh(ctx)
	if err != nil && (d.needsLatest || !isOutdatedError(err)) {
		return err
	}
	if hasStatus(err, message.StatusSchemaChanged) {
		if canFollow, err := t.canFollowSchema(ctx); err != nil {
			return err
		} else if canFollow {
			return message.StatusSchemaChanged
		}
	}
	*d = declineState{hasStatementSnapshot: true, isOutdated: err != nil, canRelock: err == nil}
	return nil
}

// canFollowSchema reports whether the statement can restart under the latest schema. It keeps the snapshot.
func (t *txn) canFollowSchema(ctx context.Context) (bool, error) {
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
func (t *txn) ignoreSchemaChange(ctx context.Context) error {
	l := &t.locks
	if l.options.SchemaPolicy == nil || !t.hasOnlyRead() || len(t.reads.checks) == 0 || t.isProvisional || !l.isDeclined && l.token == 0 {
		return kv.ErrSchemaChanged
	}
	version, err := l.options.SchemaPolicy.FindIgnorableSchema()
	if version == 0 {
		return cmp.Or(err, kv.ErrSchemaChanged)
	}
	l.decline.ignoredVersion = version
	// Home ignores the flag for a transaction that still has its locks.
	request := message.Request{Body: &message.Read{}, Flags: message.FlagKeepsSchema, Snapshot: t.snapshot}
	return t.retryRouting(ctx, func() error {
		if l.isDeclined {
			return t.call(ctx, t.database.prefix, &request, new(message.Response))
		} else if l.token == 0 {
			return message.StatusSchemaChanged
		}
		request.Body, request.Locker = &message.Acquire{}, t.makeLocker(kv.LockNone)
		return t.callWithLocker(ctx, &request, new(message.Response))
	})
}

// callIgnoringSchema sends body, which does not use the snapshot, under the latest schema version if ignoreSchemaChange allows that.
func (t *txn) callIgnoringSchema(ctx context.Context, clusterKey []byte, body message.Body, response *message.Response) error {
	err := t.sendSequenceRequest(ctx, clusterKey, body, response)
	for hasStatus(err, message.StatusSchemaChanged) {
		if ignoreErr := t.ignoreSchemaChange(ctx); ignoreErr != nil {
			if errors.Is(ignoreErr, kv.ErrSchemaChanged) {
				return err
			}
			return ignoreErr
		}
		ownVersion := t.schemaVersion
		t.schemaVersion = max(ownVersion, t.locks.decline.ignoredVersion)
		err = t.sendSequenceRequest(ctx, clusterKey, body, response)
		t.schemaVersion = ownVersion
	}
	return err
}

// checkIgnoredSchema repeats the test of ignoreSchemaChange, because the statement may have used more objects since.
func (t *txn) checkIgnoredSchema() error {
	if t.locks.decline.ignoredVersion <= t.schemaVersion || t.schemaVersion == 0 || !t.hasContactedHome {
		return nil
	} else if version, err := t.locks.options.SchemaPolicy.FindIgnorableSchema(); version == 0 {
		return cmp.Or(err, kv.ErrSchemaChanged)
	}
	return nil
}

// tryRelock follows advanceDeclined.
func (t *txn) tryRelock(ctx context.Context) error {
	l := &t.locks
	if !l.isDeclined || !l.decline.canRelock {
		return nil
	}
	l.decline.canRelock = false
	return t.retryRouting(ctx, func() error {
		l.isDeclined = false
		err := t.recoverLocks(ctx, kv.LockNoWait)
		if err != nil {
			l.isDeclined = true
			t.endLease(false)
		}
		if isOutdatedError(err) || hasStatus(err, message.StatusLockUnavailable) {
			return nil
		}
		return err
	})
}
