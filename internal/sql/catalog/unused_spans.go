package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// SelectUnusedSpans implements kv.DropFilter. Each of drops is the span of one index ID.
func SelectUnusedSpans(catalogPairs []kv.Pair, drops []keys.Span) ([]keys.Span, error) {
	records, err := ReadRecords(catalogPairs)
	if err != nil {
		return nil, err
	}
	loaded, err := Load(records)
	if err != nil {
		return nil, err
	}
	usedPrefixes := map[string]bool{}
	for stored := range loaded.iterateEntries(0) {
		for _, id := range listIndexIDs(stored.object) {
			usedPrefixes[string(keys.AppendIndexID(nil, id))] = true
		}
	}
	unallocated := loaded.counters.makeUnallocatedSpan()
	return slices.DeleteFunc(slices.Clone(drops), func(drop keys.Span) bool {
		return usedPrefixes[string(drop.Start)] || unallocated.Contains(drop.Start)
	}), nil
}

func (n *counters) makeUnallocatedSpan() keys.Span {
	return keys.Span{Start: keys.AppendIndexID(nil, n.nextIndexID), End: keys.AppendIndexID(nil, keys.FirstTemporaryIndexID)}
}

// GetUncheckedSpan returns the span of the unallocated index IDs, and whether it may hold keys.
func (e *Editor) GetUncheckedSpan() (span keys.Span, mayHaveKeys bool) {
	return e.counters.makeUnallocatedSpan(), !e.counters.hasNoOrphanKeys
}

// SkipOrphanKeys allocates every index ID up to that of lastKey, the last key in GetUncheckedSpan or nil if it has none.
func (e *Editor) SkipOrphanKeys(lastKey []byte) {
	for lastKey != nil && e.counters.makeUnallocatedSpan().Contains(lastKey) {
		e.counters.nextIndexID++
	}
	e.counters.hasNoOrphanKeys = true
}
