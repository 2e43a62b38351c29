package locktable

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// lock is a granted or requested lock. It owns its bytes once it is in the index.
type lock struct {
	message.Lock
	owner     *Owner
	predicate *fields.Predicate
	isGranted bool
	// isUpgrade is set if the owner holds an overlapping lock, which the earlier requests may be waiting for.
	isUpgrade bool
	// isUnused is set if the key is among the last message.Heartbeat.UnusedKeys.
	isUnused bool
	// isRetained is set if restartWithRowLocks has granted the lock.
	isRetained bool
	// isContended is set if the read has met another owner's of the same shape, and isCredited once a write has followed it.
	isContended, isCredited bool
	// isKeyUsed is the message.KeyUsage of a requested key, from the owner whose arrival is usageReporter.
	isKeyUsed     bool
	usageReporter uint64
	size          int
}

const (
	// pointOverhead is the memory of a lock and its index entry, beyond its bytes.
	pointOverhead = 320
	// spanOverhead is higher than the memory, because every lookup compares every span.
	spanOverhead = 8 * pointOverhead
	// predicateOverhead is the memory of a loaded predicate per byte of its encoding.
	predicateOverhead = 16
)

func measureLock(measured *message.Lock) int {
	size := 2*len(measured.Span.Start) + len(measured.Span.End) + len(measured.Before) + len(measured.After)
	if measured.Span.IsPoint() {
		return size + pointOverhead
	}
	return size + spanOverhead
}

// lockIndex finds locks by key.
type lockIndex struct {
	points btree.Map[string, []*lock]
	spans  []*lock
	// spanCounts has, for each first byte of a key, an upper bound on the spans that hold such keys. It is nil until the first.
	spanCounts *[256]int32
	// hadExcludeAll is set if spans has held a lock in message.ModeExcludeAll since it was last empty.
	hadExcludeAll bool
}

// add copies the bytes of added, apart from its predicate, and indexes it.
func (t *Table) add(added *lock, extraSize int) {
	added.Span = keys.Span{Start: bytes.Clone(added.Span.Start), End: bytes.Clone(added.Span.End)}
	added.Before, added.After = bytes.Clone(added.Before), bytes.Clone(added.After)
	added.size = measureLock(&added.Lock) + extraSize
	t.resize(added.owner, added.size)
	if added.Span.IsPoint() {
		key := string(added.Span.Start)
		others, _ := t.index.points.Get(key)
		t.index.points.Set(key, append(others, added))
	} else {
		t.index.hadExcludeAll = t.index.hadExcludeAll && len(t.index.spans) > 0 || added.Mode == message.ModeExcludeAll
		t.index.spans = append(t.index.spans, added)
		t.index.countSpan(added.Span, 1)
	}
}

func (i *lockIndex) countSpan(span keys.Span, delta int32) {
	if i.spanCounts == nil {
		i.spanCounts = new([256]int32)
	}
	end := int(span.End[0]) + min(len(span.End)-1, 1)
	for firstByte := int(span.Start[0]); firstByte < end; firstByte++ {
		i.spanCounts[firstByte] += delta
	}
}

func (t *Table) remove(removed *lock) {
	t.resize(removed.owner, -removed.size)
	if !removed.Span.IsPoint() {
		t.index.spans = deleteElement(t.index.spans, removed)
		t.index.countSpan(removed.Span, -1)
		return
	}
	key := string(removed.Span.Start)
	if others, _ := t.index.points.Delete(key); len(others) > 1 {
		t.index.points.Set(key, deleteElement(others, removed))
	}
}

func deleteElement[T comparable](list []T, element T) []T {
	index := slices.Index(list, element)
	return slices.Delete(list, index, index+1)
}

func (t *Table) resize(owner *Owner, delta int) {
	owner.size, t.size = owner.size+delta, t.size+delta
	t.nodeSize.Add(int64(delta))
}

// visitOverlapping calls visit with each lock that shares a key with span, until it returns false. visit must not
// change the index.
func (t *Table) visitOverlapping(span keys.Span, visit func(*lock) bool) {
	spans := t.index.spans
	if len(spans) > 0 && span.IsPoint() && t.index.spanCounts[span.Start[0]] == 0 {
		spans = nil
	}
	t.comparisonCount += len(spans)
	for _, other := range spans {
		if (span.IsPoint() && other.Span.Contains(span.Start) || !span.IsPoint() && other.Span.Overlaps(span)) && !visit(other) {
			return
		}
	}
	visitKey := func(_ string, locks []*lock) bool {
		t.comparisonCount += len(locks)
		return !slices.ContainsFunc(locks, func(other *lock) bool { return !visit(other) })
	}
	if span.IsPoint() {
		locks, _ := t.index.points.Get(string(span.Start))
		visitKey("", locks)
		return
	}
	t.index.points.Ascend(string(span.Start), func(key string, locks []*lock) bool { return key < string(span.End) && visitKey(key, locks) })
}

// ExcludesReaders reports whether a granted lock makes plain reads wait. The table may be nil.
func (t *Table) ExcludesReaders() bool {
	return t != nil && t.index.hadExcludeAll && slices.ContainsFunc(t.index.spans, func(held *lock) bool {
		return held.Mode == message.ModeExcludeAll && held.isGranted
	})
}
