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
	// The limit grows by the factor e over slowStartBlockCount blocks, or over steadyBlockCount once a block has failed. Each
	// failure halves it, so at most about 1 / (steadyBlockCount * ln 2) of the blocks fail.
	slowStartBlockCount, steadyBlockCount = 16, 2048
	// A block that loses its slot counts as that many blocks, because admission cannot protect it.
	slowStartReclaimWeight, steadyReclaimWeight = 8, 128
	// A block loses its slot to a waiter after admissionTimeout without a request, and at the latest after maxAdmissionDuration.
	admissionTimeout, maxAdmissionDuration = 200 * time.Millisecond, time.Second
)

// limiter bounds the concurrent blocks of the classes that can fail.
type limiter struct {
	message.ConcurrencyLimit
	// holders have a slot each. They exceed the limit only after a decrease.
	holders []*Owner
	// decreaseSerial is the table's serial at the last decrease.
	decreaseSerial uint64
	// nextReclaimAt limits reclaimSlots to one pass per TickInterval.
	nextReclaimAt time.Duration
}

func (l *limiter) getLimit() int { return 1 + l.Credit/steadyBlockCount }

// addCredit counts blockCount blocks that have run beside the holders without a failure.
func (l *limiter) addCredit(blockCount int) {
	if !l.HasFailed {
		blockCount *= steadyBlockCount / invariants.VaryValue("slowStartBlockCount", slowStartBlockCount, 1)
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
	if t.statistics.needsAdmission(owner.locker.Class) {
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
	if l.HasFailed {
		weight = steadyReclaimWeight
	}
	for _, holder := range slices.Clone(l.holders) {
		if now-holder.activeAt < admissionTimeout && now-holder.admittedAt < maxAdmissionDuration {
			continue
		} else if !holder.hasWrites && holder.request == nil && now-holder.busyAt >= readerTimeout {
			t.statistics.recordIdleReader(holder)
		}
		// A lock wait is a sign of too much concurrency.
		if holder.request == nil {
			l.addCredit(weight)
		}
		t.releaseSlot(holder)
	}
}

// releaseSlot does nothing if owner has none.
func (t *Table) releaseSlot(owner *Owner) {
	if !owner.holdsSlot {
		return
	}
	l := &t.limiter
	otherCount := len(l.holders) - 1
	l.OverlapCount += otherCount
	// A limit far above the concurrency in use has not been tested.
	if owner.hasQueued || l.getLimit() < 2*otherCount {
		l.addCredit(1)
	}
	l.holders, owner.holdsSlot = deleteElement(l.holders, owner), false
	freeCount := l.getLimit() - len(l.holders)
	for index := 0; index < len(t.waiters) && freeCount > 0; index++ {
		if waiter := t.waiters[index]; waiter.IsAwaitingAdmission() {
			t.unsettled = append(t.unsettled, waiter)
			freeCount--
		}
	}
}

// recordFailure follows a deadlock that a replay of victim is unlikely to hide. The blocks that were admitted under an earlier
// limit cause no further decrease.
func (t *Table) recordFailure(victim *Owner) {
	l := &t.limiter
	if victim.locker.Class == 0 {
		return
	}
	t.statistics.get(victim.locker.Class).BlindCommitCount = -1
	if victim.admissionSerial <= l.decreaseSerial {
		return
	}
	l.Credit = min(l.Credit/2, (len(t.owners)-1)*steadyBlockCount)
	if !l.HasFailed {
		// The slow start has outrun the evidence: one failure in OverlapCount pairs of blocks.
		l.Credit, l.HasFailed = min(l.Credit, l.OverlapCount), true
	}
	l.decreaseSerial = t.serial
}
