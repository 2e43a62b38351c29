package locktable

import (
	"slices"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv/message"
)

// checkInvariants verifies that no deadlock remains, that granted locks are compatible, and that sizes add up.
func (t *Table) checkInvariants() {
	size := 0
	for _, owner := range t.owners {
		invariants.Assert(owner.request == nil || t.findCycle(owner) == nil, "transaction %d is in a deadlock", owner.txnID)
		size += owner.size
		for _, held := range owner.locks {
			t.visitOverlapping(held.Span, func(other *lock) bool {
				hasYielded := slices.Contains(owner.yieldedTo, other.owner) || slices.Contains(other.owner.yieldedTo, owner)
				invariants.Assert(other.owner == owner || !other.isGranted || hasYielded || held.Mode == message.ModeAdmission || getConflict(held, other) <= predictedConflict,
					"transactions %d and %d hold conflicting locks in modes %v and %v", owner.txnID, other.owner.txnID, held.Mode, other.Mode)
				return true
			})
		}
	}
	invariants.Assert(size == t.size, "the owners hold %d bytes of locks, and the table %d", size, t.size)
}
