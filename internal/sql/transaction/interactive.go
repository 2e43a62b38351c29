package transaction

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/sql/portal"
)

// An implicit transaction takes no read or write locks, because a conflict executes all of it again. That ends with its
// first unit. If the transaction outlasts that, it must therefore lock and be replayable, as a block is. Whether it will
// is often unknown at its start, and the unit is then executed again in an interactive storage transaction.

// errNeedsLocks restarts the unit in an interactive storage transaction.
var errNeedsLocks = errors.New("the transaction outlasts its first unit")

// ExpectFlush precedes the execution of a portal whose results the client awaits before it sends Sync.
func (r *Runner) ExpectFlush(p *portal.Portal, options portal.Options) {
	// A query with a row limit is a cursor, whose locks would delay writers for as long as it is open.
	isCursor := options.MaxRowCount > 0 && p.Statement.Command == "SELECT"
	if t := &r.transaction; t.isBlock || t.hasQueried || t.isReadOnly || t.savepoints != nil || p.Statement.Command == "" || isCursor {
		return
	}
	r.closeUnit()
	r.endPlanningTransaction()
	r.makeInteractive(r.MakeCheckpoint())
}

// makeInteractive applies to the next storage transaction. start is the transaction's state before its first query.
func (r *Runner) makeInteractive(start Checkpoint) {
	r.transaction.isInteractive = true
	if !start.mode.isBlock {
		r.record.isReplayable, r.record.blockStart = true, start
	}
}

// PrepareFlush is the action before the output of an open transaction is sent. isRequested is set if the client awaits it.
func (r *Runner) PrepareFlush(isRequested bool) error {
	if r.needsLocks(isRequested) {
		return errNeedsLocks
	}
	return r.CheckPostponed()
}

// needsLocks reports whether the unit must restart before it ends. A pipeline of inserts that is merely long need not,
// which keeps concurrent loads apart. Nor does a cursor, or a unit whose second execution would see its first.
func (r *Runner) needsLocks(isRequested bool) bool {
	t, u, steps := &r.transaction, &r.unit, r.getUnitSteps()
	if len(steps) == 0 || u.isFinal || !u.isWholeTransaction || !t.hasQueried || t.isAlwaysReadOnly() || r.storage.isInteractive {
		return false
	} else if r.storage.hasExternalAccess || !r.storage.mayHaveWrites && slices.ContainsFunc(steps, func(finished step) bool { return !finished.portal.IsExhausted }) {
		return false
	}
	return isRequested || r.storage.hasRead
}
