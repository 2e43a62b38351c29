package locktable

import (
	"slices"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxOwnerSize is the memory of one owner's locks above which its requests lock whole indexes.
	maxOwnerSize = 4 << 20
	// Above the table's limit, that size is crowdedOwnerSize. Above twice maxTableSize, a request locks the whole database,
	// which leaves each owner one lock per mode.
	maxTableSize = 8 << 20
	// Once all tables hold maxNodeSize, the limit of each is crowdedTableSize, and halves with every further nodeSizeStep.
	maxNodeSize, crowdedTableSize, nodeSizeStep = 64 << 20, 1 << 20, 8 << 20
	crowdedOwnerSize                            = 16 << 10
	// An escalated request also locks the whole database after maxEscalatedCount locks, or beside maxSpanCount spans.
	maxEscalatedCount, maxSpanCount = 256, 4096
)

// getSizeLimit falls as the node fills, so that the databases with the most locks are escalated first.
func (t *Table) getSizeLimit() int {
	if excess := t.nodeSize.Load() - maxNodeSize; excess >= 0 {
		return crowdedTableSize >> (excess / nodeSizeStep)
	}
	return maxTableSize
}

// escalate returns locks, or fewer locks that cover them if they would take too much memory.
func (t *Table) escalate(owner *Owner, locks []message.Lock) []message.Lock {
	size := owner.size
	if owner.request != nil {
		// The request is being repeated, and must be escalated as before.
		for _, requested := range owner.request.locks {
			size -= requested.size
		}
	}
	for index := range locks {
		size += measureLock(&locks[index])
	}
	if size <= invariants.VaryValue("maxOwnerSize", crowdedOwnerSize, 1<<10) && t.size < 2*maxTableSize ||
		size <= invariants.VaryValue("maxOwnerSize", maxOwnerSize, 1<<10) && t.size-owner.size+size < t.getSizeLimit() {
		return locks
	}
	var escalated []message.Lock
	for _, requested := range locks {
		// Every request is compared with every span.
		isWhole := t.size >= 2*maxTableSize || len(escalated) >= maxEscalatedCount || len(t.index.spans) >= maxSpanCount
		if (requested.Mode > message.ModeCommit || (&lock{Lock: requested}).isRestartLock()) && !isWhole {
			escalated = append(escalated, requested)
			continue
		}
		wide := message.Lock{Span: keys.RelativeSpan, Mode: requested.Mode, ExcludesKeyShare: requested.Mode == message.ModeRow, LockOrigin: requested.LockOrigin}
		if index := keys.MakeEnclosingIndexSpan(requested.Span.Start); !isWhole && requested.Span.IsWithin(index) {
			wide.Span = index
		}
		wide.Shape = 0
		if wide.Mode.IsWrite() {
			wide.Before = fields.UnknownRow
		}
		// The wide lock replaces the owner's others of its mode, so it lasts as long as the first of them.
		if !slices.ContainsFunc(escalated, func(other message.Lock) bool { return other.Mode == wide.Mode && other.Span.ContainsSpan(wide.Span) }) {
			t.visitOverlapping(wide.Span, func(held *lock) bool {
				if held.owner == owner && held.Mode == wide.Mode {
					wide.Position = min(wide.Position, held.Position)
				}
				return true
			})
			escalated = append(escalated, wide)
		}
	}
	return escalated
}

// GetEscalatedSpan returns the span of the owner's last lock if that is an escalated row lock. Its reads there need no
// further lock.
func (o *Owner) GetEscalatedSpan() (span keys.Span, isFound bool) {
	if len(o.locks) == 0 {
		return keys.Span{}, false
	}
	last := o.locks[len(o.locks)-1]
	return last.Span, last.Mode == message.ModeRow && !last.Span.IsPoint()
}
