// Package locktable holds one database's locks, and decides who waits for whom. It is a deterministic state machine:
// the caller passes the time, excludes concurrent calls, and resumes the requests of the owners that TakeWoken returns.
//
// The invariant that readers rely on: while an owner keeps its token, no other owner is granted a write lock that
// changes the result of one of its granted reads. Whatever takes such a lock away also ends the token.
package locktable

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// LeaseDuration is how long locks outlive the last request of their coordinator.
const LeaseDuration = 1250 * time.Millisecond

const maxFinishedCount = 256

// Table is the lock table of one database.
type Table struct {
	owners map[uint64]*Owner
	index  lockIndex
	// waiters are the owners that have a request, in the order of those requests' arrival.
	waiters []*Owner
	// unsettled are the waiters whose blockers may have changed.
	unsettled []*Owner
	woken     []*Owner
	// serial orders arrivals, requests, grants and the caller's commits.
	serial uint64
	// lastTicketTime is the highest time of any ticket.
	lastTicketTime time.Duration
	// tokenBase makes tokens differ from those of every other table.
	tokenBase  uint64
	statistics statistics
	limiter    limiter
	// finishedIDs is a ring. Without it, a delayed request would hold its locks for a whole lease.
	finishedIDs   []uint64
	finishedCount int
	// nextSearchAt is the time from which Tick calls resolveAllDeadlocks.
	nextSearchAt time.Duration
	// size is the memory of the locks. nodeSize is its sum over the node's tables.
	size     int
	nodeSize *atomic.Int64
	// comparisonCount is the work since the last TakeComparisonCount.
	comparisonCount int
}

// New returns an empty table. tokenBase is random, and nodeSize is shared by the tables of one node.
func New(tokenBase uint64, nodeSize *atomic.Int64) *Table {
	return &Table{owners: map[uint64]*Owner{}, tokenBase: tokenBase, nodeSize: nodeSize}
}

// Owner is a transaction.
type Owner struct {
	// Waiter belongs to the caller.
	Waiter any

	txnID, token uint64
	// locker is that of the last request, without its locks.
	locker message.Locker
	// arrival is the serial of the first request, and grantSerial that of the last grant of a new lock.
	arrival, grantSerial uint64
	locks                []*lock
	size                 int
	// hasWrites is set once the owner has written or taken more than read locks.
	hasWrites bool
	// hasPatches is set once the owner has held the lock of a patch.
	hasPatches bool
	// hasUncheckedKeys is set if the last request has a bulk write, whose coordinator checks its keys after IdleHolder.
	hasUncheckedKeys bool
	// hasUnusedLocks is set if lock.isUnused may be set for one of locks.
	hasUnusedLocks bool
	// isAdmitted is set once the owner needs no admission, hasQueued if it has waited for that.
	isAdmitted, hasQueued bool
	// holdsSlot is set while the owner is among limiter.holders, which it joined at admittedAt and admissionSerial.
	holdsSlot       bool
	admittedAt      time.Duration
	admissionSerial uint64
	demotion        demotion
	// retainingRestartCount is the number of the transaction's owners that restartWithRowLocks has ended.
	retainingRestartCount int
	// isPinned keeps the locks of a commit that has its version, whatever its coordinator does.
	isPinned bool
	// isTerminated marks an owner that holds nothing, and remains to refuse the transaction's requests.
	isTerminated bool

	// activeAt is the time of the last request or grant. busyAt also counts the heartbeats of a running statement.
	expiresAt, activeAt, busyAt time.Duration
	// requestedAt is activeAt, except that Import does not restart it.
	requestedAt time.Duration
	// runningSince is the time of the first request, or of the last grant that has ended a wait.
	runningSince time.Duration

	request *request
	// outcome is that of a request that has ended without a grant, until Acquire returns it.
	outcome Outcome
	// dependents are waiters to settle when this owner's locks or request change. It may hold former ones.
	dependents []*Owner
	// yieldedTo are the owners whose reads pass this owner's write and table locks. It cannot commit until they have ended.
	yieldedTo []*Owner
	// precedesCommit is set from PrepareCommit until the next request.
	precedesCommit bool
	isEnded        bool
}

// Find returns the owner of a transaction, or nil. The table may be nil.
func (t *Table) Find(txnID uint64) *Owner {
	if t == nil {
		return nil
	}
	return t.owners[txnID]
}

// IsEmpty reports whether no lock is held or requested. The table may be nil.
func (t *Table) IsEmpty() bool { return t == nil || t.size == 0 }

// ListWaiters returns the owners that wait. While there are any, the caller keeps calling Tick.
func (t *Table) ListWaiters() []*Owner { return t.waiters }

// Enter returns the owner of a transaction, which it creates if necessary, and extends its lease.
func (t *Table) Enter(txnID uint64, locker *message.Locker, now time.Duration) *Owner {
	owner := t.owners[txnID]
	if owner == nil {
		owner = &Owner{txnID: txnID, arrival: t.IssueSerial(), runningSince: now}
		owner.token, t.owners[txnID] = t.tokenBase+owner.arrival<<1|1, owner
	}
	owner.locker, owner.precedesCommit = *locker, false
	owner.locker.Locks, owner.locker.RetainedReads = nil, nil
	owner.hasUncheckedKeys = !locker.HasCheckedKeys && !locker.IsCommitting && locker.HasBulkWrite()
	owner.isAdmitted = owner.isAdmitted || locker.SkipsAdmission
	if locker.Writes && !owner.hasWrites {
		t.statistics.recordWrite(owner)
	}
	owner.expiresAt, owner.activeAt, owner.requestedAt, owner.busyAt = now+LeaseDuration, now, now, now
	return owner
}

// ExtendLease records a heartbeat.
func (o *Owner) ExtendLease(isBusy bool, now time.Duration) {
	o.expiresAt = now + LeaseDuration
	if isBusy {
		o.busyAt = now
	}
}

// GetToken returns the value of message.Locker.Token that is valid for the owner, or zero if that is nil.
func (o *Owner) GetToken() uint64 {
	if o == nil {
		return 0
	}
	return o.token
}

// IsWritingBlock reports whether a loss of the owner's locks could fail a commit of writes that its client has seen
// succeed. The owner may be nil.
func (o *Owner) IsWritingBlock() bool { return o != nil && o.hasWrites && o.locker.Class != 0 }

// HasWrites reports whether the owner, which may be nil, has written or taken more than read locks.
func (o *Owner) HasWrites() bool { return o != nil && o.hasWrites }

// HasWritingBlock reports whether IsWritingBlock holds for any owner. The table may be nil.
func (t *Table) HasWritingBlock() bool {
	return t != nil && slices.ContainsFunc(t.listOwners(), (*Owner).IsWritingBlock)
}

// IsTerminated reports whether the transaction has lost its locks for idling.
func (o *Owner) IsTerminated() bool { return o.isTerminated }

// IssueSerial returns a number above every earlier result of GetGrantSerial.
func (t *Table) IssueSerial() uint64 {
	t.serial++
	return t.serial
}

// GetGrantSerial returns the serial of the owner's last new lock. A commit with a higher one has respected its locks.
func (o *Owner) GetGrantSerial() uint64 { return o.grantSerial }

// PrepareCommit precedes the Acquire of a commit, which then waits for every reader that has passed the owner's locks.
func (o *Owner) PrepareCommit() { o.precedesCommit = true }

// awaitsReader reports whether the owner's request waits for reader, an element of yieldedTo. Another lock of the owner could close the same
// deadlock again, but a speculative reader already has all of its locks.
func (o *Owner) awaitsReader(reader *Owner) bool {
	return !reader.isEnded && (o.precedesCommit || !reader.locker.IsSpeculative)
}

// Pin keeps the owner's locks until Unpin. It reports false, and does nothing, while a reader has passed them.
func (o *Owner) Pin() bool {
	o.isPinned = !slices.ContainsFunc(o.yieldedTo, func(reader *Owner) bool { return !reader.isEnded })
	return o.isPinned
}

// Unpin lets the owner's locks end again.
func (o *Owner) Unpin() { o.isPinned = false }

// TakeWoken returns the owners whose requests have ended since the last call.
func (t *Table) TakeWoken() (woken []*Owner) {
	woken, t.woken = t.woken, nil
	return woken
}

// TakeComparisonCount returns the number of lock pairs that were compared since the last call.
func (t *Table) TakeComparisonCount() (count int) {
	count, t.comparisonCount = t.comparisonCount, 0
	return count
}

// Release ends owner, unless it is pinned.
func (t *Table) Release(owner *Owner, now time.Duration) {
	t.end(owner)
	t.settle(now)
}

// Finish releases the locks of a transaction that will request no more.
func (t *Table) Finish(txnID uint64, now time.Duration) {
	if owner := t.owners[txnID]; owner != nil {
		t.Release(owner, now)
	}
	t.finishedCount++
	if len(t.finishedIDs) < maxFinishedCount {
		t.finishedIDs = append(t.finishedIDs, txnID)
	} else {
		t.finishedIDs[t.finishedCount%maxFinishedCount] = txnID
	}
}

// Commit is Finish for an owner whose commit is ordered.
func (t *Table) Commit(owner *Owner, now time.Duration) {
	if owner.IsWritingBlock() {
		t.statistics.recordCommit(owner)
		if owner == t.limiter.serialHolder && owner.hasQueued {
			t.statistics.compareSerialBlock(owner)
		}
	}
	t.Finish(owner.txnID, now)
}

// IsFinished reports whether the transaction is among the last ones that were passed to Finish. The table may be nil.
func (t *Table) IsFinished(txnID uint64) bool {
	return t != nil && slices.Contains(t.finishedIDs, txnID)
}

// end removes the owner's locks and request.
func (t *Table) end(owner *Owner) {
	if owner.isPinned || owner.isEnded {
		return
	}
	t.statistics.recordEnd(owner)
	t.releaseSlot(owner)
	owner.isEnded = true
	if owner.request != nil {
		t.finishRequest(owner, Canceled)
	}
	for _, held := range owner.locks {
		t.remove(held)
	}
	t.unsettleDependents(owner)
	owner.locks, owner.yieldedTo = nil, nil
	delete(t.owners, owner.txnID)
}

// RollBack releases the owner's locks with a position in the locker's interval. What it has read stays protected.
func (t *Table) RollBack(owner *Owner, locker *message.Locker, now time.Duration) {
	if locker.ReleaseEnd == 0 || owner.isPinned {
		return
	}
	if owner.request != nil && owner.request.locks[0].Position < locker.ReleaseEnd && owner.request.locks[0].Position >= locker.ReleaseStart {
		t.finishRequest(owner, Granted)
	}
	var retained []message.Lock
	owner.hasWrites = false
	owner.locks = slices.DeleteFunc(owner.locks, func(held *lock) bool {
		switch {
		case held.Mode.IsRead():
		case held.Position < locker.ReleaseStart || held.Position >= locker.ReleaseEnd:
			owner.hasWrites = true
		case !owner.locker.LocksReads || held.isPatch() || held.Mode > message.ModeCommit:
			if owner.locker.LocksReads && held.Mode.ExcludesRowWriters() {
				retained = appendOverlaps(retained, locker.RetainedReads, held.Span)
			}
			t.remove(held)
			return true
		case held.Mode == message.ModeKeyShare:
			held.Mode = message.ModeExists
		case held.Mode != message.ModeExists:
			held.Mode = message.ModeShared
		}
		return false
	})
	t.importLocks(owner, retained)
	t.settleChangedLocks(owner, now)
}

// settleChangedLocks follows the conversion of the owner's locks to read locks, which can conflict with other requests than before.
func (t *Table) settleChangedLocks(owner *Owner, now time.Duration) {
	if owner.request != nil {
		t.nextSearchAt = now
	}
	t.unsettleDependents(owner)
	t.settle(now)
}

// ReleaseRows applies message.Acquire.ReleasedRows.
func (t *Table) ReleaseRows(owner *Owner, rows []message.Lock, now time.Duration) {
	for _, row := range rows {
		points, _ := t.index.points.Get(string(row.Span.Start))
		for _, held := range points {
			if held.owner == owner && held.isGranted && held.Position >= row.Position && (held.Mode == message.ModeRow || held.isTentative()) {
				held.Mode, held.After = message.ModeShared, nil
			}
		}
	}
	t.settleChangedLocks(owner, now)
}

// appendOverlaps appends the parts of locks that lie in span.
func appendOverlaps(overlaps, locks []message.Lock, span keys.Span) []message.Lock {
	for _, overlap := range locks {
		switch {
		case !areOverlapping(overlap.Span, span):
			continue
		case span.IsPoint():
			overlap.Span = span
		case !overlap.Span.IsPoint():
			overlap.Span = overlap.Span.Intersect(span)
		}
		overlaps = append(overlaps, overlap)
	}
	return overlaps
}

// Resume undoes the mark of Finish, for a transaction whose commit has been rejected. The table may be nil.
func (t *Table) Resume(txnID uint64) {
	if t.IsFinished(txnID) {
		t.finishedIDs[slices.Index(t.finishedIDs, txnID)] = 0
	}
}

// ReleaseExpired removes the locks of dead coordinators that no one has waited for.
func (t *Table) ReleaseExpired(now time.Duration) {
	for _, owner := range t.listOwners() {
		if owner.expiresAt <= now {
			t.end(owner)
		}
	}
	t.settle(now)
}

// Close ends every owner, and so returns the table's memory to the node.
func (t *Table) Close(now time.Duration) {
	t.limiter.holders, t.limiter.serialHolder = nil, nil
	for _, owner := range t.listOwners() {
		// The block has not ended, so it must not count in the statistics of its class.
		owner.isPinned, owner.holdsSlot, owner.locker.Class = false, false, 0
		t.end(owner)
	}
	t.settle(now)
}
