package concurrency

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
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
	return true
}
