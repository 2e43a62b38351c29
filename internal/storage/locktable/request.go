package locktable

import (
	"bytes"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Outcome is the result of a request.
type Outcome uint8

// The outcomes.
const (
	// Granted means that the owner holds the locks.
	Granted Outcome = iota
	// Waiting means that TakeWoken will return the owner, which then repeats its request.
	Waiting
	// Unavailable refuses a request that must not wait.
	Unavailable
	// Deadlock makes the owner the victim of a deadlock. It keeps its other locks.
	Deadlock
	// IdleHolder ends a wait for a transaction whose client sends nothing.
	IdleHolder
	// Declined ends an owner whose locks are optional. It continues at its snapshot.
	Declined
	// Canceled means that the transaction has ended.
	Canceled
)

// request is a set of locks that are granted together. They are in the index, so later requests queue behind them.
type request struct {
	locks  []*lock
	ticket ticket
	since  time.Duration
	// blocker is the owner whose dependents has this request's owner.
	blocker *Owner
	// bypassesQueue is set if the request waits only for granted locks.
	bypassesQueue bool
}

func (r *request) isAdmission() bool { return r.locks[0].Mode == message.ModeAdmission }

// isEmpty reports whether the request only waits for the readers that its owner has yielded to.
func (r *request) isEmpty() bool {
	return !r.isAdmission() && bytes.Equal(r.locks[0].Span.Start, admissionSpan.Start)
}

// IsAwaitingAdmission reports whether the owner waits for a slot of the database's concurrency limit, to which no lock timeout applies.
func (o *Owner) IsAwaitingAdmission() bool { return o.request != nil && o.request.isAdmission() }

// Acquire requests locks, which it does not retain. Repeating a request keeps its position in the queue.
func (t *Table) Acquire(owner *Owner, locks []message.Lock, now time.Duration) Outcome {
	outcome := t.admit(owner, now)
	if outcome == Granted {
		t.releaseRevisitedPatches(owner, locks, now)
		outcome = t.submitRestartLockFirst(owner, t.prepare(owner, locks), now)
	}
	if outcome == Waiting {
		t.releaseSlotOfStalledWaiter(owner, now)
	}
	return outcome
}

// TryAcquire grants requested if no granted lock is in its way, and reports whether the owner then holds it.
func (t *Table) TryAcquire(owner *Owner, requested message.Lock, now time.Duration) bool {
	return t.submit(owner, t.prepare(owner, []message.Lock{requested}), true, now) == Granted
}

// Withdraw ends the owner's request, if it has one that it no longer needs.
func (t *Table) Withdraw(owner *Owner, now time.Duration) {
	if owner.request != nil {
		t.finishRequest(owner, Granted)
		t.settle(now)
	}
}

// IsBlocked reports whether a request of the transaction for one lock would have to wait. Unless ignoresQueue is set,
// that includes a wait behind earlier requests.
func (t *Table) IsBlocked(txnID uint64, requested *message.Lock, ignoresQueue bool) (isBlocked bool) {
	candidate := lock{Lock: *requested}
	t.visitOverlapping(requested.Span, func(other *lock) bool {
		isBlocked = other.owner.txnID != txnID && (other.isGranted || !ignoresQueue) && getConflict(&candidate, other) > predictedConflict
		return !isBlocked
	})
	return isBlocked
}

// HasOtherRowLock reports whether another transaction holds or requests message.ModeRow for the single key.
func (t *Table) HasOtherRowLock(owner *Owner, key []byte) bool {
	locks, _ := t.index.points.Get(string(key))
	return slices.ContainsFunc(locks, func(other *lock) bool { return other.owner != owner && other.Mode == message.ModeRow })
}

// HasActiveRowHolder reports true only if TryAcquire would refuse requested, the lock of a single row. It is far cheaper.
func (t *Table) HasActiveRowHolder(owner *Owner, requested message.Lock, now time.Duration) bool {
	locks, _ := t.index.points.Get(string(requested.Span.Start))
	candidate := lock{Lock: requested}
	return slices.ContainsFunc(locks, func(held *lock) bool {
		return held.owner != owner && held.isGranted && held.Mode == message.ModeRow && held.owner.isActive(now) &&
			getModeConflict(&candidate, held) == explicitConflict
	}) && !slices.ContainsFunc(locks, func(held *lock) bool { return held.owner == owner })
}

// maxComparedLockCount bounds the locks of one owner that RecordCommittedWrites and compareSerialBlock examine.
const maxComparedLockCount = 32

// RecordCommittedWrites learns which of the owner's reads precede writes. The locks of its last statement may reach the
// table only in this way.
func (t *Table) RecordCommittedWrites(owner *Owner, writes []message.Lock) {
	if !slices.ContainsFunc(owner.locks, func(held *lock) bool { return held.Mode.IsRead() && held.Shape != 0 }) {
		return
	}
	for index := range min(len(writes), maxComparedLockCount) {
		write := lock{Lock: writes[index]}
		t.visitOverlapping(write.Span, func(held *lock) bool {
			if held.owner == owner {
				t.statistics.recordOverlap(held, &write)
			}
			return true
		})
	}
}

// prepare returns the locks, in their final modes and sizes, that the owner does not hold yet.
func (t *Table) prepare(owner *Owner, locks []message.Lock) (missing []*lock) {
	var predicate *fields.Predicate
	for _, requested := range t.escalate(owner, locks) {
		if requested.Mode == message.ModeShared && t.takesUpdateMode(owner, &requested) {
			requested.Mode = message.ModeUpdate
		}
		candidate, isCovered := &lock{Lock: requested, owner: owner}, false
		t.visitOverlapping(requested.Span, func(held *lock) bool {
			if held.owner != owner || !held.isGranted {
				candidate.isContended = candidate.isContended || held.owner != owner && requested.Shape != 0 && held.Shape == requested.Shape && held.Mode.IsRead() && requested.Mode.IsRead()
				return true
			}
			candidate.isUpgrade = true
			if isCovered = held.covers(candidate); isCovered {
				held.IsVisible = held.IsVisible || requested.IsVisible
			}
			return !isCovered
		})
		if isCovered {
			continue
		}
		if !bytes.Equal(predicate.GetEncoding(), requested.Predicate) {
			predicate = fields.LoadPredicate(bytes.Clone(requested.Predicate))
		}
		candidate.predicate, candidate.Predicate = predicate, predicate.GetEncoding()
		missing = append(missing, candidate)
	}
	return missing
}

// submit makes locks the owner's request.
func (t *Table) submit(owner *Owner, locks []*lock, isNoWait bool, now time.Duration) (outcome Outcome) {
	if outcome, owner.outcome = owner.outcome, Granted; outcome != Granted {
		return outcome
	}
	owner.yieldedTo = slices.DeleteFunc(owner.yieldedTo, func(reader *Owner) bool { return reader.isEnded })
	submitted := &request{locks: locks, since: now, bypassesQueue: isNoWait}
	switch previous := owner.request; {
	case len(locks) == 0 && previous != nil && previous.isEmpty(), previous != nil && slices.EqualFunc(previous.locks, locks, haveSameTarget):
		return Waiting
	case len(locks) == 0 && (previous != nil || !slices.ContainsFunc(owner.yieldedTo, owner.awaitsReader)):
		// A read repeats its first request on the way to the one that it waits for.
		return Granted
	case len(locks) == 0:
		submitted.locks = []*lock{{Lock: message.Lock{Span: admissionSpan, Mode: message.ModeAccess}, owner: owner}}
	case previous != nil:
		t.finishRequest(owner, Granted)
	}
	var hasPassed bool
	submitted.ticket, hasPassed = t.issueTicket(owner, locks, now)
	for index, added := range submitted.locks {
		extraSize := 0
		if index == 0 || added.predicate != locks[index-1].predicate {
			extraSize = predicateOverhead * len(added.Predicate)
		}
		t.add(added, extraSize)
	}
	owner.request, t.waiters = submitted, append(t.waiters, owner)
	switch t.evaluate(owner, isNoWait, now); {
	case owner.request == nil:
	case isNoWait:
		t.finishRequest(owner, Unavailable)
	default:
		t.statistics.contention.recordWait(owner)
		if len(t.waiters) > 1 && (hasPassed || t.isAwaited(owner)) {
			t.resolveDeadlocks(owner, now)
		}
	}
	t.settle(now)
	if owner.request != nil {
		return Waiting
	}

	outcome, owner.outcome = owner.outcome, Granted
	return outcome
}

func haveSameTarget(left, right *lock) bool {
	return left.Mode == right.Mode && left.Position == right.Position && bytes.Equal(left.Span.Start, right.Span.Start) &&
		bytes.Equal(left.Span.End, right.Span.End) && bytes.Equal(left.Predicate, right.Predicate) &&
		bytes.Equal(left.Before, right.Before) && bytes.Equal(left.After, right.After)
}

// visitBlockers calls visit for each pair of a requested lock and a lock that is in its way.
func (t *Table) visitBlockers(waiter *Owner, visit func(requested, blocking *lock, reason conflict)) {
	pending := waiter.request
	for _, requested := range pending.locks {
		t.visitOverlapping(requested.Span, func(other *lock) bool {
			holder := other.owner
			if holder == waiter || !other.isGranted && (pending.bypassesQueue || requested.isUpgrade || holder.request.ticket.isAfter(pending.ticket)) ||
				requested.canPass(other) && slices.Contains(holder.yieldedTo, waiter) || waiter.canWriteBeside(requested, other) {
				return true
			}
			reason := refineByKeyUsage(getConflict(requested, other), requested, other)
			if reason == serializationConflict && t.standsForExplicitConflict(requested, other) {
				reason = explicitConflict
			}
			// An autocommit statement is a cheap victim, so it waits only for a prediction that has come true before.
			if reason > predictedConflict || reason == predictedConflict && (waiter.locker.Class != 0 || t.statistics.isConfirmed(requested) || t.statistics.isConfirmed(other)) {
				visit(requested, other, reason)
			}
			return true
		})
	}
}

// canWriteBeside reports whether requested is a write lock and held the read lock of a speculative reader in yieldedTo. The owner's commit
// waits for that reader, so the write cannot change what it has read.
func (o *Owner) canWriteBeside(requested, held *lock) bool {
	return requested.Mode == message.ModeWrite && held.isGranted && held.Mode.IsRead() && held.owner.locker.IsSpeculative && slices.Contains(o.yieldedTo, held.owner)
}

// evaluate grants the waiter's request, ends it, or attaches it to one of its blockers.
func (t *Table) evaluate(waiter *Owner, isNoWait bool, now time.Duration) {
	if waiter.request.isAdmission() {
		t.evaluateAdmission(waiter, now)
		return
	}
	var holders []holderConflict
	var blocker *Owner
	if waiter.request.since < now {
		// A prediction can expire during the wait.
		t.reviseUpdateLocks(waiter, waiter.request.locks)
	}
	t.visitBlockers(waiter, func(_, blocking *lock, reason conflict) {
		switch {
		case blocking.isGranted:
			holders = addHolder(holders, holderConflict{blocking.owner, reason})
		case blocker == nil || blocking.owner.request.ticket.isAfter(blocker.request.ticket):
			// Behind the last earlier request, a long queue costs one evaluation per grant.
			blocker = blocking.owner
		}
	})
	for _, reader := range waiter.yieldedTo {
		if waiter.awaitsReader(reader) {
			holders = addHolder(holders, holderConflict{reader, serializationConflict})
		}
	}
	for _, held := range holders {
		if isNoWait && held.reason == predictedConflict || t.override(held, waiter, now) {
			continue
		}
		if waiter.request == nil {
			return
		} else if blocker == nil {
			blocker = held.holder
		}
	}
	switch {
	case blocker == nil:
		t.grant(waiter, now)
	case blocker != waiter.request.blocker:
		waiter.request.blocker, blocker.dependents = blocker, append(blocker.dependents, waiter)
	}
}

// holderConflict is the strongest conflict of a request with the granted locks of one owner.
type holderConflict struct {
	holder *Owner
	reason conflict
}

func addHolder(holders []holderConflict, added holderConflict) []holderConflict {
	for index := len(holders) - 1; index >= 0; index-- {
		if holders[index].holder == added.holder {
			holders[index].reason = max(holders[index].reason, added.reason)
			return holders
		}
	}
	return append(holders, added)
}

func (t *Table) grant(owner *Owner, now time.Duration) {
	granted := owner.request.locks
	if owner.request.since < now {
		owner.runningSince = now
	}
	owner.request.locks = nil
	t.finishRequest(owner, Granted)
	for _, added := range granted {
		switch {
		case added.Mode == message.ModeAdmission:
			t.remove(added)
			continue
		case added.Mode == message.ModeAccess:
			t.remove(added)
			owner.grantSerial = t.IssueSerial()
			continue
		case !added.Mode.IsRead():
			t.statistics.recordWrite(owner)
			owner.hasPatches = owner.hasPatches || added.isPatch()
		}
		added.isGranted, owner.grantSerial = true, t.IssueSerial()
		t.absorb(added)
		owner.locks = append(owner.locks, added)
	}
	owner.activeAt, owner.requestedAt, owner.busyAt = now, now, now
}

// absorb removes the owner's locks that a newly granted one makes needless, and learns which reads precede a write.
func (t *Table) absorb(added *lock) {
	owner := added.owner
	var needless []*lock
	t.visitOverlapping(added.Span, func(held *lock) bool {
		if held.owner != owner || held == added || !held.isGranted {
			return true
		}
		t.statistics.recordOverlap(held, added)
		if held.Mode == added.Mode && !added.Span.IsPoint() && added.covers(held) || held.isRefinedBy(added) {
			needless, added.IsVisible = append(needless, held), added.IsVisible || held.IsVisible
		}
		return true
	})
	for _, held := range needless {
		t.remove(held)
		held.isGranted = false
	}
	if needless != nil {
		owner.locks = slices.DeleteFunc(owner.locks, func(held *lock) bool { return !held.isGranted })
	}
}

// MakeTentativeWrite returns the lock that a statement takes with a row lock, before it knows what it writes. It does
// not allow a deletion. A write lock of the same key and position replaces it.
func MakeTentativeWrite(key []byte, origin message.LockOrigin) message.Lock {
	return message.Lock{Span: keys.Span{Start: key}, Mode: message.ModeWrite, After: tentativeValue, LockOrigin: origin}
}

// tentativeValue is, like fields.UnknownRow, no row.
var tentativeValue = []byte{0, 0}

func (l *lock) isRefinedBy(precise *lock) bool {
	return l.isTentative() && !precise.isTentative() && precise.Mode == message.ModeWrite && precise.Span.IsPoint() && l.Position == precise.Position
}

func (l *lock) isTentative() bool {
	return l.Mode == message.ModeWrite && bytes.Equal(l.After, tentativeValue)
}

// finishRequest removes the owner's request from the table, and wakes the owner.
func (t *Table) finishRequest(owner *Owner, outcome Outcome) {
	for _, requested := range owner.request.locks {
		t.remove(requested)
	}
	owner.request, owner.outcome = nil, outcome
	t.waiters, t.woken = deleteElement(t.waiters, owner), append(t.woken, owner)
	t.unsettleDependents(owner)
}

func (t *Table) unsettleDependents(owner *Owner) {
	for _, waiter := range owner.dependents {
		if waiter.request != nil && waiter.request.blocker == owner {
			waiter.request.blocker, t.unsettled = nil, append(t.unsettled, waiter)
		}
	}
	owner.dependents = nil
}

// settle evaluates the requests whose blockers may have changed.
func (t *Table) settle(now time.Duration) {
	for index := 0; index < len(t.unsettled); index++ {
		if waiter := t.unsettled[index]; waiter.request != nil {
			t.evaluate(waiter, false, now)
		}
	}
	clear(t.unsettled)
	t.unsettled = t.unsettled[:0]
}
