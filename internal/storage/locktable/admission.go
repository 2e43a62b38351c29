package locktable

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Two blocks that each change what the other's client has seen cannot both commit, and locks find that out too late. The share of
// blocks that fail so is proportional to their concurrency, which one limit per database therefore bounds. See journal/concurrency-limit.md.

// admissionSpan is a key that no row has.
var admissionSpan = keys.Span{Start: keys.RelativeSpan.End}

const (
	// The limit grows by the factor e over slowStartBlockCount blocks, over recoveryBlockCount after the first failure, which may be
	// the only one, and then over steadyBlockCount. Each failure halves it, so at most about 1 / (steadyBlockCount * ln 2) of the writing blocks fail.
	slowStartBlockCount, recoveryBlockCount, steadyBlockCount = 16, 64, 2048
	// A block that loses its slot counts as that many blocks, because admission cannot protect it.
	slowStartReclaimWeight, steadyReclaimWeight = 8, 128
	// After the recovery, a block that only reads counts only if its class has ended minWriteFreeBlockCount blocks since its last write.
	minWriteFreeBlockCount = 512
	// A class with minSafeCommitCount commits is exempt from a limit that only the failures of other classes have lowered.
	minSafeCommitCount = 32
	// A block loses its slot to a waiter after admissionTimeout without a request, and at the latest after maxAdmissionDuration.
	admissionTimeout, maxAdmissionDuration = 200 * time.Millisecond, time.Second
)

// limiter bounds the concurrent blocks of the classes that can fail.
type limiter struct {
	message.ConcurrencyLimit
	// holders have a slot each. They exceed the limit only after a decrease.
	holders []*Owner
	// serialHolder has the serial slot, which the limit does not count, or is nil.
	serialHolder *Owner
	// decreaseSerial is the table's serial at the last decrease.
	decreaseSerial uint64
	// nextReclaimAt limits reclaimSlots to one pass per TickInterval.
	nextReclaimAt time.Duration
}

func (l *limiter) getLimit() int { return 1 + l.Credit/steadyBlockCount }

// addCredit counts blockCount blocks that have run beside the holders without a failure.
func (l *limiter) addCredit(blockCount int) {
	switch l.DecreaseCount {
	case 0:
		blockCount *= steadyBlockCount / invariants.VaryValue("slowStartBlockCount", slowStartBlockCount, 1)
	case 1:
		blockCount *= steadyBlockCount / recoveryBlockCount
	}
	l.Credit += blockCount * len(l.holders)
}

// admit precedes an owner's first lock.
func (t *Table) admit(owner *Owner, now time.Duration) Outcome {
	switch class := owner.locker.Class; {
	case class == 0 || owner.isAdmitted || len(owner.locks) > 0:
		return Granted
	case owner.IsAwaitingAdmission():
		return Waiting
	case owner.outcome == Granted && t.tryAdmit(owner, now):
		return Granted
	}
	owner.hasQueued = true
	return t.submit(owner, []*lock{{Lock: message.Lock{Span: admissionSpan, Mode: message.ModeAdmission}, owner: owner}}, false, now)
}

// tryAdmit reports false if owner needs a slot and none is free. No slot is free while a settled request awaits one.
func (t *Table) tryAdmit(owner *Owner, now time.Duration) bool {
	class := owner.locker.Class
	if t.statistics.needsSerialSlot(class) {
		if t.limiter.serialHolder != nil {
			return false
		}
		t.limiter.serialHolder = owner
	} else if t.statistics.needsAdmission(class) && (t.limiter.DecreaseCount == 0 || t.statistics.get(class).SafeCommitCount < minSafeCommitCount) {
		if len(t.limiter.holders) >= t.limiter.getLimit() {
			return false
		}
		t.limiter.holders, owner.holdsSlot = append(t.limiter.holders, owner), true
	}
	owner.isAdmitted, owner.admittedAt, owner.admissionSerial = true, now, t.IssueSerial()
	return true
}

func (t *Table) evaluateAdmission(waiter *Owner, now time.Duration) {
	if t.tryAdmit(waiter, now) {
		t.grant(waiter, now)
	} else {
		t.reclaimSlots(now)
	}
}

// reclaimSlots takes the slots of the blocks that idle, wait or run for long, which must not hold up the whole database.
func (t *Table) reclaimSlots(now time.Duration) {
	l := &t.limiter
	if now < l.nextReclaimAt {
		return
	}
	l.nextReclaimAt = now + TickInterval
	weight := slowStartReclaimWeight
	if l.DecreaseCount > 1 {
		weight = steadyReclaimWeight
	}
	for _, holder := range append(slices.Clone(l.holders), l.serialHolder) {
		if holder == nil || now-holder.activeAt < admissionTimeout && now-holder.admittedAt < maxAdmissionDuration {
			continue
		} else if !holder.hasWrites && holder.request == nil && now-holder.busyAt >= readerTimeout {
			t.statistics.recordIdleReader(holder)
		}
		// A lock wait is a sign of too much concurrency.
		if holder.request == nil && holder == l.serialHolder {
			t.statistics.countSerialBlocks(holder, slowStartReclaimWeight)
		} else if holder.request == nil {
			l.addCredit(weight)
		}
		t.releaseSlot(holder)
	}
}

// releaseSlotOfStalledWaiter takes the slot of a block whose wait ends at a transaction that idles or runs for long. Otherwise each
// block of that queue would hold up the database for admissionTimeout.
func (t *Table) releaseSlotOfStalledWaiter(waiter *Owner, now time.Duration) {
	if !waiter.holdsSlot && waiter != t.limiter.serialHolder {
		return
	}
	root := waiter
	// The blockers of an unresolved deadlock form a cycle.
	for remainingCount := len(t.waiters); remainingCount > 0 && root.request != nil && root.request.blocker != nil; remainingCount-- {
		root = root.request.blocker
	}
	if root.request == nil && (now-root.activeAt >= admissionTimeout || now-root.runningSince >= maxAdmissionDuration) {
		t.releaseSlot(waiter)
		t.settle(now)
	}
}

// releaseSlot does nothing if owner has none.
func (t *Table) releaseSlot(owner *Owner) {
	l := &t.limiter
	switch {
	case owner == l.serialHolder:
		l.serialHolder = nil
		// The blocks of a single client are no sample of concurrent ones.
		if owner.hasQueued {
			t.statistics.countSerialBlocks(owner, 1)
		}
	case owner.holdsSlot:
		otherCount := len(l.holders) - 1
		l.OverlapCount += otherCount
		// A limit far above the concurrency in use has not been tested.
		if (owner.hasQueued || l.getLimit() < 2*otherCount) && t.earnsCredit(owner) {
			l.addCredit(1)
		}
		l.holders, owner.holdsSlot = deleteElement(l.holders, owner), false
	default:
		return
	}
	t.unsettleAdmissions()
}

// earnsCredit reports whether the block is evidence for a higher limit. One that only reads cannot fail, so page views would otherwise
// raise the limit until the failures of the writers among them were rare in relation to all blocks, and not to their own number.
func (t *Table) earnsCredit(owner *Owner) bool {
	return owner.hasWrites || t.limiter.DecreaseCount <= 1 ||
		t.statistics.get(owner.locker.Class).Writes.RemainingCount < renewedTrustCount-minWriteFreeBlockCount
}

// unsettleAdmissions selects the first waiter of each free slot.
func (t *Table) unsettleAdmissions() {
	freeCount, isSerialSlotFree := t.limiter.getLimit()-len(t.limiter.holders), t.limiter.serialHolder == nil
	for _, waiter := range t.waiters {
		switch {
		case !waiter.IsAwaitingAdmission():
		case t.statistics.needsSerialSlot(waiter.locker.Class):
			if isSerialSlotFree {
				t.unsettled, isSerialSlotFree = append(t.unsettled, waiter), false
			}
		case freeCount > 0:
			t.unsettled, freeCount = append(t.unsettled, waiter), freeCount-1
		}
	}
}

// recordFailure follows a cycle that a replay of victim is unlikely to hide. The blocks that were admitted under an earlier
// limit cause no further decrease.
func (t *Table) recordFailure(victim *Owner, cycle []edge) {
	l := &t.limiter
	if victim.locker.Class == 0 {
		return
	}
	t.statistics.get(victim.locker.Class).BlindCommitCount = -1
	for _, wait := range cycle {
		t.statistics.get(wait.holder.locker.Class).SafeCommitCount = -1
	}
	if victim.admissionSerial <= l.decreaseSerial {
		return
	}
	l.Credit = min(l.Credit/2, (len(t.owners)-1)*steadyBlockCount)
	if l.DecreaseCount++; l.DecreaseCount <= 2 {
		// The slow start or the recovery has outrun the evidence: DecreaseCount failures in OverlapCount pairs of blocks.
		l.Credit = min(l.Credit, l.OverlapCount/l.DecreaseCount)
	}
	l.decreaseSerial = t.serial
}
