package locktable

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// An autocommit statement that has locked its scan deadlocks with each block that has locked one of those rows and then
// writes it. The statement is always the victim, since the block would fail. If it released its row locks each time, it
// could finish only at an instant at which no block holds any of its rows.

// maxRetainingRestartCount bounds the consecutive calls of restartWithRowLocks, which the coordinator does not count as attempts.
const maxRetainingRestartCount = 100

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

// submitRestartLockFirst is submit, but requests the restart lock alone. Its waiter then holds nothing, and no other request
// queues behind it, so it is in no cycle that a restart of the holder would leave intact.
func (t *Table) submitRestartLockFirst(owner *Owner, locks []*lock, now time.Duration) Outcome {
	if index := slices.IndexFunc(locks, (*lock).isRestartLock); index >= 0 && len(locks) > 1 {
		if outcome := t.submit(owner, []*lock{locks[index]}, owner.locker.IsNoWait, now); outcome != Granted {
			return outcome
		}
		locks = slices.Delete(locks, index, index+1)
	}
	return t.submit(owner, locks, owner.locker.IsNoWait, now)
}

// awaitsOnlyRestartLock requires a request.
func (o *Owner) awaitsOnlyRestartLock() bool {
	return len(o.locks) == 0 && len(o.request.locks) == 1 && o.request.locks[0].isRestartLock()
}

// restartWithRowLocks ends victim, and with it its token. A new owner of the same transaction gets its lock in queryLockSpan,
// and the row locks that it holds or has requested without a conflict, except those that another request awaits. The new
// owner is therefore in no cycle until another transaction makes a request.
// The coordinator requests all of its locks again and validates its reads, as after any loss.
func (t *Table) restartWithRowLocks(victim *Owner, now time.Duration) {
	if victim.retainingRestartCount == maxRetainingRestartCount {
		t.finishRequest(victim, Deadlock)
		return
	}
	isBlocked := map[*lock]bool{}
	t.visitBlockers(victim, func(requested, _ *lock, _ conflict) { isBlocked[requested] = true })
	var retained []message.Lock
	for _, candidate := range slices.Concat(victim.locks, victim.request.locks) {
		if !isBlocked[candidate] && (candidate.isSingleRowLock() || candidate.isRestartLock()) && !t.isLockAwaited(candidate) {
			retained = append(retained, candidate.Lock)
		}
	}
	t.end(victim)
	successor := t.Enter(victim.txnID, &victim.locker, now)
	successor.expiresAt, successor.grantSerial, successor.retainingRestartCount = victim.expiresAt, t.IssueSerial(), victim.retainingRestartCount+1
	t.importLocks(successor, retained)
	for _, held := range successor.locks {
		held.isRetained = true
	}
}
