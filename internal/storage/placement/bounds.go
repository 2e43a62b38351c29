package placement

import (
	"bytes"
	"math/bits"
	"sort"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// planIsolation gives the hot databases that share a range ranges of their own.
func (p *planner) planIsolation(led *ledRange) *action {
	if led.isSystem() || led.size.DatabaseCount <= 1 {
		return nil
	}
	var prefixes [][]byte
	for _, database := range led.hottest {
		if database.dominantSampleCount >= hotSampleCount {
			prefixes = append(prefixes, database.prefix)
		}
	}
	if prefixes == nil {
		return nil
	}
	return &action{kind: actionIsolate, keys: prefixes}
}

func (p *planner) planSplit(led *ledRange) *action {
	if led.isSystem() {
		return nil
	}
	// In a new cluster, a range moves away first. Splitting first would put every range on the same few nodes.
	if p.getLoad(p.localID).LeaderCount < gridLeaderFactor*p.config.RangesPerNode {
		if key := p.locateInGrid(led).splitKey; key != nil {
			return &action{kind: actionSplit, keys: [][]byte{key}}
		}
	}
	if p.now >= led.splitAt && (led.size.Bytes > p.config.MaxRangeBytes || led.size.DatabaseCount > p.config.MaxRangeDatabases) {
		return &action{kind: actionSplit}
	}
	return nil
}

// getGridSize returns the number of equal parts into which the databases' keys are divided, whatever their size. It is
// a power of two, so that a growing cluster only adds boundaries and nodes with different views agree on them.
func (p *planner) getGridSize() int {
	return 1 << bits.Len(uint(max(1, p.config.RangesPerNode*len(p.topology.available))-1))
}

// gridLocation relates a descriptor's bounds to a grid. It is kept because an idle node plans for every range that it leads.
type gridLocation struct {
	descriptor     *kv.RangeDescriptor
	gridSize       int
	splitKey       []byte
	isEndProtected bool
}

func (p *planner) locateInGrid(led *ledRange) gridLocation {
	if span, gridSize := led.descriptor.Span, p.getGridSize(); led.grid.descriptor != led.descriptor || led.grid.gridSize != gridSize {
		led.grid = gridLocation{led.descriptor, gridSize, findGridKey(span, gridSize), p.isProtectedBoundary(span.End)}
	}
	return led.grid
}

// findGridKey returns the middle one of the grid's boundaries strictly inside span, or nil.
func findGridKey(span keys.Span, gridSize int) []byte {
	first := max(1, searchGrid(keys.MakeSuccessor(span.Start), gridSize))
	if end := searchGrid(span.End, gridSize); first < end {
		return keys.MakeHashBoundary((first+end-1)/2, gridSize)
	}
	return nil
}

// searchGrid returns the index of the first boundary that is not below key.
func searchGrid(key []byte, gridSize int) int {
	return sort.Search(gridSize, func(index int) bool { return bytes.Compare(keys.MakeHashBoundary(index, gridSize), key) >= 0 })
}

// isProtectedBoundary reports whether no merge removes key. The finer grid keeps the ranges when some nodes are down.
func (p *planner) isProtectedBoundary(key []byte) bool {
	if bytes.Equal(key, keys.DatabasesSpan.Start) || bytes.Equal(key, keys.DatabasesSpan.End) {
		return true
	}
	gridSize := 2 * p.getGridSize()
	return p.config.RangesPerNode > 0 && bytes.Equal(key, keys.MakeHashBoundary(searchGrid(key, gridSize)%gridSize, gridSize))
}

func (p *planner) isMergeCandidate(led *ledRange, size rangeSize) bool {
	return p.now-led.coolSince >= p.config.MergeDelay &&
		float64(size.Bytes) <= mergeFraction*float64(p.config.MaxRangeBytes) &&
		float64(size.DatabaseCount) <= max(1, mergeFraction*float64(p.config.MaxRangeDatabases))
}

// planMerge proposes a merge to the right neighbor, whose leader decides with canMergeInto.
func (p *planner) planMerge(led *ledRange) *action {
	if p.now < led.mergeAt || led.getMergeTarget(p.now) != nil || !p.isMergeCandidate(led, led.size) || !p.isSettled(led) ||
		p.locateInGrid(led).isEndProtected {
		return nil
	}
	return &action{kind: actionMerge}
}

// canMergeInto reports whether right agrees to be merged into its left neighbor.
func (p *planner) canMergeInto(right *ledRange, proposal mergeProposal) bool {
	left := proposal.Left
	if !bytes.Equal(left.Span.End, right.descriptor.Span.Start) ||
		!isValidRangeSpan(keys.Span{Start: left.Span.Start, End: right.descriptor.Span.End}) {
		return false
	}
	isMerging := p.now < right.mergingUntil
	if (isMerging && right.mergeTarget == nil) || (!isMerging && !p.isSettled(right)) {
		return false
	}
	return p.isMergeCandidate(right, rangeSize{
		Bytes: proposal.Size.Bytes + right.size.Bytes, DatabaseCount: proposal.Size.DatabaseCount + right.size.DatabaseCount,
	})
}

// isValidRangeSpan reports whether span holds whole databases, or a part of exactly one.
func isValidRangeSpan(span keys.Span) bool {
	for _, boundary := range [][]byte{span.Start, span.End} {
		if keys.IsInsideDatabase(boundary) && !keys.MakePrefixSpan(keys.GetDatabasePrefix(boundary)).ContainsSpan(span) {
			return false
		}
	}
	return true
}

// listSplitKeys returns the next splits of span toward a boundary at key: a database is isolated before it is divided.
// They are in descending order, so that each applies to the left side, which keeps its leader.
func listSplitKeys(span keys.Span, key []byte) [][]byte {
	if !keys.IsInsideDatabase(key) {
		return filterInside(span, key)
	}
	database := keys.MakePrefixSpan(keys.GetDatabasePrefix(key))
	if database.ContainsSpan(span) {
		return filterInside(span, key)
	}
	return filterInside(span, database.End, database.Start)
}

func filterInside(span keys.Span, candidates ...[]byte) [][]byte {
	var inside [][]byte
	for _, key := range candidates {
		if span.Contains(key) && !bytes.Equal(key, span.Start) {
			inside = append(inside, key)
		}
	}
	return inside
}
