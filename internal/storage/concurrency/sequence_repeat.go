package concurrency

import (
	"slices"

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

// maxHistoryLength bounds sequenceCache.history. A quiet sequence stores fewer allocations during a failover.
const maxHistoryLength = 4 * hotReservationCount

// appliedRecord is a record and the version of the last message.SetSequence before it.
type appliedRecord struct {
	sequenceRecord
	version kv.Version
}

// rememberRecord keeps record for the repetition of its request, which can arrive after other allocations.
func (c *sequenceCache) rememberRecord(record appliedRecord) {
	if record.nonce == 0 || record.nonce&reservationBit != 0 || len(c.history) > 0 && c.history[len(c.history)-1] == record {
		return
	} else if len(c.history) == maxHistoryLength {
		c.history = slices.Delete(c.history, 0, 1)
	}
	c.history = append(c.history, record)
}

// tryRepeatStoredAllocation answers advance if an earlier delivery has stored its values, and reports whether it has. If the
// sequence has been set since, which changes storedVersion, it may issue those values again.
func (a *attempt) tryRepeatStoredAllocation(advance *message.AdvanceSequence, cache *sequenceCache, storedVersion kv.Version) bool {
	index := slices.IndexFunc(cache.history, func(record appliedRecord) bool { return record.nonce == advance.RequestID })
	if index < 0 || cache.history[index].version != storedVersion {
		return false
	}
	details := a.getDetails()
	details.SequenceState.LastValue = cache.history[index].state.LastValue - int64(advance.Count-1)*advance.Sequence.Increment
	details.Count, details.SequenceVersion, details.IsSequenceStored = advance.Count, storedVersion, true
	return true
}
