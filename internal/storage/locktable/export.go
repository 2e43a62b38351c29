package locktable

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

func (t *Table) listOwners() []*Owner {
	return slices.SortedFunc(maps.Values(t.owners), func(left, right *Owner) int { return cmp.Compare(left.arrival, right.arrival) })
}

// ListLocks returns the owners that hold or await locks, with the spans and modes of at most maxLockCount of each kind.
// The result aliases the table's immutable bytes.
func (t *Table) ListLocks(maxLockCount int) (listed []message.LockOwner) {
	copyLocks := func(locks []*lock) (copied []message.Lock) {
		for _, source := range locks[:min(len(locks), maxLockCount)] {
			copied = append(copied, message.Lock{Span: source.Span, Mode: source.Mode})
		}
		return copied
	}
	for _, owner := range t.listOwners() {
		entry := message.LockOwner{TxnID: owner.txnID, Locker: owner.locker}
		entry.Locker.Locks = copyLocks(owner.locks)
		if owner.request != nil {
			entry.Awaited = copyLocks(owner.request.locks)
			edges := t.listEdges(owner)
			for _, wait := range edges[:min(len(edges), maxLockCount)] {
				entry.Blockers = append(entry.Blockers, message.Locker{SessionID: wait.holder.locker.SessionID})
			}
		}
		if owner.size > 0 {
			listed = append(listed, entry)
		}
	}
	return listed
}

// ListKeyLocks returns, in key order, the granted row, existence and write locks of single keys in span, apart from those of
// excludedTxnID. It ends with the key that reaches maxLockCount. The result aliases the table's immutable bytes.
func (t *Table) ListKeyLocks(span keys.Span, excludedTxnID uint64, maxLockCount int) (listed []message.Lock) {
	t.visitOverlapping(span, func(held *lock) bool {
		if len(listed) >= maxLockCount && !bytes.Equal(held.Span.Start, listed[len(listed)-1].Span.Start) {
			return false
		} else if held.isGranted && held.owner.txnID != excludedTxnID && held.Span.IsPoint() && !held.Mode.IsRead() && held.Mode <= message.ModeWrite {
			listed = append(listed, message.Lock{Span: held.Span, Mode: held.Mode})
		}
		return true
	})
	return listed
}

// Export returns the owners with their granted locks, for Import. The result aliases the table's immutable bytes.
func (t *Table) Export(now time.Duration) (exported []message.LockOwner) {
	for _, owner := range t.listOwners() {
		entry := message.LockOwner{
			TxnID: owner.txnID, Locker: owner.locker, RemainingLease: owner.expiresAt - now, IdleTime: now - owner.busyAt,
			IsTerminated: owner.isTerminated,
		}
		if owner.request == nil {
			entry.TimeSinceRequest = now - owner.requestedAt
		}
		entry.Locker.Token, entry.Locker.Writes, entry.Locker.SkipsAdmission = owner.token, owner.hasWrites, owner.isAdmitted
		for index, held := range owner.locks {
			copied := held.Lock
			if index > 0 && held.predicate != nil && held.predicate == owner.locks[index-1].predicate {
				copied.Predicate, copied.RepeatsPredicate = nil, true
			}
			entry.Locker.Locks = append(entry.Locker.Locks, copied)
		}
		for _, reader := range owner.yieldedTo {
			if !reader.isEnded {
				entry.YieldedTo = append(entry.YieldedTo, reader.txnID)
			}
		}
		exported = append(exported, entry)
	}
	return exported
}

// Import replaces all owners by a result of Export, whose tokens stay valid. The time between the export and resumedAt
// counts toward no timeout.
func (t *Table) Import(owners []message.LockOwner, resumedAt, now time.Duration) {
	t.Close(now)
	for index := range owners {
		entry := &owners[index]
		owner := t.Enter(entry.TxnID, &entry.Locker, now)
		owner.token, owner.isTerminated = entry.Locker.Token, entry.IsTerminated
		owner.expiresAt, owner.busyAt = resumedAt+entry.RemainingLease, resumedAt-entry.IdleTime
		if entry.TimeSinceRequest > 0 {
			owner.requestedAt = resumedAt - entry.TimeSinceRequest
		}
		if owner.isAdmitted && entry.Locker.Class != 0 {
			t.tryAdmit(owner, now)
		}
		t.importLocks(owner, entry.Locker.Locks)
	}
	for index := range owners {
		writer := t.owners[owners[index].TxnID]
		for _, readerID := range owners[index].YieldedTo {
			if reader := t.owners[readerID]; reader != nil {
				writer.yieldedTo = append(writer.yieldedTo, reader)
			}
		}
	}
}

// importLocks grants locks that are known to be compatible with all others.
func (t *Table) importLocks(owner *Owner, locks []message.Lock) {
	var predicate *fields.Predicate
	for _, imported := range locks {
		if !imported.RepeatsPredicate {
			predicate = fields.LoadPredicate(bytes.Clone(imported.Predicate))
		}
		held := &lock{Lock: imported, owner: owner, predicate: predicate, isGranted: true}
		held.Predicate, held.RepeatsPredicate = predicate.GetEncoding(), false
		t.add(held, predicateOverhead*len(imported.Predicate))
		owner.locks, owner.hasPatches = append(owner.locks, held), owner.hasPatches || held.isPatch()
	}
}

// ExportStatistics returns what the table has learned, apart from the older generation of shapes.
func (t *Table) ExportStatistics(includesSerialBlockCounts bool) *message.LockStatistics {
	exported := &message.LockStatistics{BlockCount: t.statistics.blockCount, ContendedIndexes: t.GetContendedIndexes(), Limit: t.limiter.ConcurrencyLimit}
	for _, id := range slices.Sorted(maps.Keys(t.statistics.shapes)) {
		learned := t.statistics.shapes[id].ShapeStatistics
		if !includesSerialBlockCounts {
			learned.SerialBlockCount = 0
		}
		exported.Shapes = append(exported.Shapes, learned)
	}
	return exported
}

// ImportStatistics applies a result of ExportStatistics.
func (t *Table) ImportStatistics(imported *message.LockStatistics) {
	t.statistics.blockCount, t.limiter.ConcurrencyLimit = imported.BlockCount, imported.Limit
	for remaining := imported.ContendedIndexes; remaining != 0; remaining &= remaining - 1 {
		t.statistics.contention.add(remaining&-remaining, minRowWaitCount)
	}
	for _, learned := range imported.Shapes {
		t.statistics.get(learned.ID).ShapeStatistics = learned
	}
}

// IsWorthStoring reports whether the table has a lock, or statistics of many blocks. The table may be nil.
func (t *Table) IsWorthStoring() bool {
	return t != nil && (t.size > 0 || t.statistics.blockCount >= minObservedBlockCount)
}
