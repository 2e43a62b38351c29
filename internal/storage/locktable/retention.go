package locktable

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// An autocommit statement that has locked its scan deadlocks with each block that has locked one of those rows and then
// writes it. The statement is always the victim, since the block would fail. If it released its row locks each time, it
// could finish only at an instant at which no block holds any of its rows.

// isRestartedStatement reports whether the owner is an autocommit statement that locks its reads after restarts. It can restart
// again, and detects lost locks by its token.
func (o *Owner) isRestartedStatement() bool {
	locker := &o.locker
	return locker.Class == 0 && locker.ReplayCount > 0 && locker.IsReplayable && locker.LocksReads && locker.Writes && !o.isPinned
}

// canRetainLocks holds for at most one owner at a time.
func (o *Owner) canRetainLocks() bool {
	return o.isRestartedStatement() && slices.ContainsFunc(o.locks, (*lock).isRestartLock)
}

// isRestartLock reports whether l is the lock under which transactions run one at a time after several restarts.
func (l *lock) isRestartLock() bool {
	return l.Mode == message.ModeWrite && l.Span.IsWithin(queryLockSpan)
}

// demoteBlockedReads makes the owner's requested update locks shared if one of them waits for a row lock, and reports whether it
// has. The statement can then read those rows, and learn which of them it has to lock.
func (t *Table) demoteBlockedReads(owner *Owner) (isDemoted bool) {
	t.visitBlockers(owner, func(requested, blocking *lock, _ conflict) {
		isDemoted = isDemoted || requested.Mode == message.ModeUpdate && blocking.Mode == message.ModeRow
	})
	if isDemoted {
		owner.demotion = demotesAll
		t.reviseUpdateLocks(owner, owner.request.locks)
	}
	return isDemoted
}

func (l *lock) isSingleRowLock() bool {
	return (l.Mode == message.ModeRow || l.Mode == message.ModeRowShare) && l.Span.IsPoint()
}

// restartWithRowLocks ends broken.holder, and with it its token. A new owner of the same transaction gets its lock in
// queryLockSpan, and the row locks that it holds or has requested without a conflict, except those that broken.waiter needs.
// The coordinator requests all of its locks again and validates its reads, as after any loss.
func (t *Table) restartWithRowLocks(broken edge, now time.Duration) {
	victim, isContested := broken.holder, map[*lock]bool{}
	t.visitBlockers(victim, func(requested, _ *lock, _ conflict) { isContested[requested] = true })
	t.visitBlockers(broken.waiter, func(_, blocking *lock, _ conflict) { isContested[blocking] = true })
	var retained []message.Lock
	for _, candidate := range slices.Concat(victim.locks, victim.request.locks) {
		if !isContested[candidate] && (candidate.isSingleRowLock() || candidate.isRestartLock()) {
			retained = append(retained, candidate.Lock)
		}
	}
	t.end(victim)
	successor := t.Enter(victim.txnID, &victim.locker, now)
	successor.expiresAt, successor.grantSerial = victim.expiresAt, t.IssueSerial()
	t.importLocks(successor, retained)
	for _, held := range successor.locks {
		held.isRetained = true
	}
}
