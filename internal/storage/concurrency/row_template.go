package concurrency

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// rowAllocation is the reply to the message.AdvanceSequence with serial, from a durable reservation. The database's latch guards it.
type rowAllocation struct {
	serial  uint64
	first   int64
	count   int
	version kv.Version
}

// findLastAllocation returns nil unless advance can be repeated.
func (a *attempt) findLastAllocation(advance *message.AdvanceSequence) *rowAllocation {
	if advance.Serial == 0 || !a.hasLocker() {
		return nil
	}
	return &a.lockOwner.Waiter.(*lockWaiter).lastAllocation
}

func (a *attempt) recordAllocation(advance *message.AdvanceSequence) {
	if last := a.findLastAllocation(advance); last != nil {
		details := a.getDetails()
		*last = rowAllocation{advance.Serial, details.SequenceState.LastValue, details.Count, details.SequenceVersion}
	}
}

// tryRepeatAllocation answers advance if its first reply was lost or unconfirmed, and reports whether it has.
func (a *attempt) tryRepeatAllocation(advance *message.AdvanceSequence) bool {
	last := a.findLastAllocation(advance)
	if last == nil || last.serial != advance.Serial {
		return false
	}
	details := a.getDetails()
	details.SequenceState.LastValue, details.Count, details.SequenceVersion = last.first, last.count, last.version
	a.checkRow(advance)
	return true
}

// checkRow is checkConditions for the row of the reply's sequence value, under the database's latch. It never waits, because
// another attempt would allocate another value. Unless it sets RowCheckedAt, the coordinator sends a message.CheckConditions.
func (a *attempt) checkRow(advance *message.AdvanceSequence) {
	if advance.Row == nil || !a.hasLocker() || !a.bounds.ContainsSpan(keys.RelativeSpan) {
		return
	}
	details := a.getDetails()
	row := advance.Row.SubstituteValue(details.SequenceState.LastValue)
	a.records = append(a.records[:0], make([]mvcc.Record, len(row.Conditions))...)
	if a.tryLockRow(row) && a.checkThreshold() == nil && a.loadRecords(row.Conditions) == nil {
		details.RowCheckedAt = a.appliedVersion
	}
}

// tryLockRow also reports false if a proposed command can change whether a condition of row holds.
func (a *attempt) tryLockRow(row *message.RowTemplate) bool {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	return !slices.ContainsFunc(row.Locks, func(lock message.Lock) bool { return a.tenant.locks.IsBlocked(a.request.TxnID, &lock, false) }) &&
		!slices.ContainsFunc(row.Locks, func(lock message.Lock) bool { return !a.tryAcquireLocked(lock) }) &&
		!slices.ContainsFunc(row.Conditions, func(condition message.Mutation) bool {
			pending := a.view.findPendingLocked(condition.Key)
			return pending != nil && !pending.satisfiesRequirement(&condition)
		})
}

// satisfiesRequirement reports whether mutation only requires a key that p stores.
func (p *proposal) satisfiesRequirement(mutation *message.Mutation) bool {
	return !mutation.IsWrite && mutation.Condition == message.ConditionExists && p.isOnePhase && p.findWrite(keys.Span{Start: mutation.Key}).Value != nil
}
