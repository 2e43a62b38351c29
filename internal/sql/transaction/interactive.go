package transaction

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/sql/portal"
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

// convertToInteractive converts the open storage transaction at a BEGIN that cannot restart it, because its later statements
// must lock their writes, and not keep its snapshot.
func (t *storageTxn) convertToInteractive() error {
	r := t.runner
	current := &r.transaction
	if t.Txn == nil || t.isInteractive || !current.hasQueried || current.isAlwaysReadOnly() {
		return nil
	}
	if t.mayHaveStoredWrites {
		r.OpenRetryScope() // The locks can meet a schema change, which needs a retry.
	}
	current.isInteractive, t.isInteractive = true, true
	err := t.MakeInteractive(r.environment.StatementContext, t.mayHaveStoredWrites)
	if t.hasAcquiredAdvisoryLock {
		t.RequireLatestSnapshot()
	}
	for _, oid := range r.catalogReads.oids {
		t.shareObject(oid)
	}
	if err == nil && t.mayHaveStoredWrites {
		return r.Verifier.Check() // This sends the locks of shareObject.
	}
	return err
}

// PrepareFlush is the action before the output of an open transaction is sent. isRequested is set if the client awaits it.
func (r *Runner) PrepareFlush(isRequested bool) error {
	if err := r.lockBeforeScopeEnd(isRequested); err != nil {
		return err
	}
	return r.Verifier.CheckPostponed()
}

// lockBeforeScopeEnd precedes the end of the retry scope in an open transaction. One that writes without locks still makes DDL on
// its objects wait, because that would fail its commit.
func (r *Runner) lockBeforeScopeEnd(isRequested bool) error {
	if r.needsLocks(isRequested) {
		return errNeedsLocks
	} else if !r.canRestartWithLocks() || !r.storage.mayHaveStoredWrites {
		return nil
	}
	t := &r.storage
	t.sharesCatalog, t.statement.SharesCatalog = true, true
	t.DescribeStatement(t.statement)
	for _, oid := range r.catalogReads.oids {
		t.shareObject(oid)
	}
	return r.Verifier.Check()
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

// lockReadsUnlessRetryable accompanies each read and write. Once the transaction has done both and cannot be executed again, only locks
// keep its reads valid until the commit.
func (t *storageTxn) lockReadsUnlessRetryable() {
	r := t.runner
	scope := &r.retryScope
	if (!scope.isRetryable() || !scope.isWholeTransaction) && !t.isInteractive && t.hasRead && (t.mayHaveStoredWrites || r.Client.input != nil) && r.execution == executingForClient {
		t.LockReads()
	}
}
