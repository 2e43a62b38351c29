package transaction

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/types"
)

// An implicit transaction takes no read or write locks, because a conflict executes all of it again. That ends with its
// first retry scope. If the transaction outlasts that, it must therefore lock and be replayable, as a block is. Whether it will
// is often unknown at its start, and the retry scope is then executed again in an interactive storage transaction.
//
// If that is too late, or would lock the table of a large load, it continues with locks on its reads only.

// errNeedsLocks restarts the retry scope in an interactive storage transaction.
var errNeedsLocks = errors.New("the transaction outlasts its first retryScope")

// ExpectFlush precedes the execution of a portal whose results the client awaits before it sends Sync.
func (r *Runner) ExpectFlush(p *portal.Portal, options portal.Options) {
	// A query with a row limit is a cursor, whose locks would delay writers for as long as it is open.
	isCursor := options.MaxRowCount > 0 && p.Statement.Command == "SELECT"
	if t := &r.transaction; t.state.isInBlock() || t.hasQueried || t.isReadOnly || t.savepoints != nil || p.Statement.Command == "" || isCursor {
		return
	}
	r.closeRetryScope()
	r.endPlanningTransaction()
	r.makeInteractive(r.MakeCheckpoint())
}

// makeInteractive applies to the next storage transaction. start is the transaction's state before its first query.
func (r *Runner) makeInteractive(start Checkpoint) {
	r.transaction.isInteractive = true
	if !start.isBlock {
		r.record.isReplayable, r.record.blockStart = true, start
	}
}

// makeStorageInteractive converts the open storage transaction at a BEGIN that cannot restart it, because its later statements
// must lock their writes, and not keep its snapshot.
func (r *Runner) makeStorageInteractive() error {
	t, s := &r.transaction, &r.storage
	if s.Txn == nil || s.isInteractive || !t.hasQueried || t.isAlwaysReadOnly() {
		return nil
	}
	if s.mayHaveStoredWrites {
		r.OpenUnit() // The locks can meet a schema change, which needs a retry.
	}
	t.isInteractive, s.isInteractive = true, true
	err := s.MakeInteractive(r.environment.StatementContext, s.mayHaveStoredWrites)
	if s.hasAcquiredAdvisoryLock {
		s.RequireLatestSnapshot()
	}
	for _, oid := range r.catalogReads.oids {
		s.shareObject(oid)
	}
	if err == nil && s.mayHaveStoredWrites {
		return r.Check() // This sends the locks of shareObject.
	}
	return err
}

// PrepareFlush is the action before the output of an open transaction is sent. isRequested is set if the client awaits it.
func (r *Runner) PrepareFlush(isRequested bool) error {
	if r.needsLocks(isRequested) {
		return errNeedsLocks
	}
	return r.CheckPostponed()
}

// canRestartWithLocks reports whether the transaction, which may write, relies on another execution of its retry scope in place of locks.
func (r *Runner) canRestartWithLocks() bool {
	t, scope := &r.transaction, &r.retryScope
	return r.execution == executingForClient && scope.isRetryable() && scope.isWholeTransaction && t.hasQueried && !t.isAlwaysReadOnly() && !r.storage.isInteractive
}

// RequireLocks precedes an effect that ends the retry scope, and that leaves work to later statements or to the commit.
func (r *Runner) RequireLocks() error {
	if r.canRestartWithLocks() {
		return errNeedsLocks
	}
	return nil
}

// RequireLocksForReads precedes a statement that no retry can undo. It is RequireLocks if a commit may have to validate the
// reads so far. isLast is set if no other statement follows.
func (r *Runner) RequireLocksForReads(isLast bool) error {
	if r.storage.Txn != nil && r.storage.hasRead && (!isLast || r.storage.mayHaveWrites) {
		return r.RequireLocks()
	}
	return nil
}

// needsLocks reports whether the retry scope must restart before it ends. A pipeline of inserts that is merely long need not,
// which keeps concurrent loads apart. Nor does a cursor.
func (r *Runner) needsLocks(isRequested bool) bool {
	steps := r.getRetrySteps()
	if len(steps) == 0 || !r.canRestartWithLocks() {
		return false
	} else if !r.storage.mayHaveWrites && slices.ContainsFunc(steps, func(finished step) bool { return !finished.portal.IsExhausted }) {
		return false
	}
	return isRequested || r.storage.hasRead
}

// StreamRows is Stream for a caller that returns its error, and so can be restarted with locks.
func (r *Runner) StreamRows() error {
	if r.storage.mayHaveWrites && r.storage.hasRead && r.canRestartWithLocks() {
		return errNeedsLocks
	}
	if err := r.advanceAfterAdvisoryLock(); err != nil {
		return err
	}
	return r.Stream()
}

// lockReadsUnlessRetryable accompanies each read and write. Once the transaction has done both and cannot be executed again, only locks
// keep its reads valid until the commit.
func (r *Runner) lockReadsUnlessRetryable() {
	s, scope := &r.storage, &r.retryScope
	if (!scope.isRetryable() || !scope.isWholeTransaction) && !s.isInteractive && s.hasRead && (s.mayHaveStoredWrites || r.input != nil) && r.execution == executingForClient {
		s.LockReads()
	}
}

// StreamNotices is Stream for a caller that cannot fail. After a conflict it keeps the notices, and the statement's next read or check
// meets that conflict again. A transaction that only reads stays at its snapshot, as it does for streamed rows.
func (r *Runner) StreamNotices() error {
	err := r.advanceAfterAdvisoryLock()
	if err == nil && r.canRestartWithLocks() && r.mayCommitWrites() {
		r.storage.LockReads()
		err = r.Check()
	}
	if IsRetryable(err) {
		return r.output.Charge()
	} else if err != nil {
		return err
	}
	return r.Stream()
}

// mayCommitWrites reports whether the implicit transaction has written or can still write. A STABLE routine can call any
// volatile function, which is unknown until that statement of its body is planned.
func (r *Runner) mayCommitWrites() bool {
	if r.storage.mayHaveWrites || !r.retryScope.isStatementReadOnly || !r.retryScope.isStatementLast {
		return true
	}
	for function := range catalog.IterateObjects[*catalog.Function](r.environment.Catalog) {
		if function.Volatility == catalog.Volatile && !function.IsProcedure && !function.ReturnType.Is(types.Trigger) {
			return true
		}
	}
	return false
}

// noticeOverhead is the memory of a short notice per byte of its message.
const noticeOverhead = 8

// ShouldHoldNotices reports whether the running statement's notices are to stay in memory, because a conflict can be
// retried only while they are unsent.
func (r *Runner) ShouldHoldNotices() bool {
	return r.canRestartWithLocks() && (r.storage.hasRead || r.input != nil) && r.canRetain(0, noticeOverhead*r.output.GetSize())
}
