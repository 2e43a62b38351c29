package locktable

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Updates that show their clients nothing of a row need not exclude each other, if each is applied to the latest value at
// its commit. Such a patch holds message.ModeExists, and message.ModeCommit so that its commit need not wait. Blocks defer
// patches only in an index where they have queued for rows, because a later read of the row costs another request.

// minRowWaitCount is the number of waits that make an index contended. A block that reads a row which it has patched sets
// that count back by revisitPenalty.
const minRowWaitCount, revisitPenalty = 64, 8192

// contention counts, for each bit of a message.IndexSet, the waits of updates that show nothing of their rows.
type contention struct {
	waitCounts [64]int16
	indexes    message.IndexSet
}

// GetContendedIndexes returns the indexes in which blocks should defer their patches.
func (t *Table) GetContendedIndexes() message.IndexSet { return t.statistics.contention.indexes }

func (c *contention) add(index message.IndexSet, delta int16) {
	count := &c.waitCounts[bits.TrailingZeros64(uint64(index))]
	if *count = min(max(*count+delta, -revisitPenalty), minRowWaitCount); *count == minRowWaitCount {
		c.indexes |= index
	} else {
		c.indexes &^= index
	}
}

func (c *contention) recordWait(waiter *Owner) {
	if first := waiter.request.locks[0]; waiter.locker.Class != 0 && first.Mode == message.ModeRow && first.Span.IsPoint() && !first.IsVisible {
		c.add(message.MakeIndexSet(first.Span), invariants.VaryValue[int16]("row wait weight", 1, minRowWaitCount))
	}
}

// releaseRevisitedPatches precedes a request. Two owners that each wait for the other's patch lock would deadlock.
func (t *Table) releaseRevisitedPatches(owner *Owner, locks []message.Lock, now time.Duration) {
	for index := 0; owner.hasPatches && index < len(locks); index++ {
		if requested := &locks[index]; requested.Mode.IsRead() || requested.Mode == message.ModeRow {
			if released := t.ReleasePatchLocks(owner, requested.Span, now); released != nil {
				t.statistics.contention.add(message.MakeIndexSet(keys.Span{Start: released}), -revisitPenalty)
			}
		}
	}
}

// ReleasePatchLocks releases the locks of a block's patches in span, and returns one of their keys or nil. The commit
// then waits for whatever conflicts with those patches.
func (t *Table) ReleasePatchLocks(owner *Owner, span keys.Span, now time.Duration) (key []byte) {
	owner.locks = slices.DeleteFunc(owner.locks, func(held *lock) bool {
		if !held.isPatch() || !areOverlapping(held.Span, span) {
			return false
		}
		t.remove(held)
		key = held.Span.Start
		return true
	})
	if key != nil {
		t.unsettleDependents(owner)
		t.settle(now)
	}
	return key
}

// isPatch distinguishes a statement's lock from those that a commit takes.
func (l *lock) isPatch() bool {
	return l.Mode == message.ModeCommit && l.Span.IsPoint() && l.Shape != 0 && l.owner.locker.Class != 0
}

// ListPatches returns the deferred patches of key.
func (t *Table) ListPatches(key []byte) (patches [][]byte) {
	points, _ := t.index.points.Get(string(key))
	t.comparisonCount += len(points)
	for _, held := range points {
		if held.isGranted && held.isPatch() {
			patches = append(patches, bytes.TrimPrefix(held.After, fields.UnknownRow))
		}
	}
	return patches
}
