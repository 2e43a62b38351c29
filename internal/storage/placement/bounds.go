package placement

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/baltra/baltradb/internal/keys"
)

// A split inside a database turns its commits into two-phase commits, which cost several times as much. A database therefore stays
// in one range up to Config.MaxIsolatedRangeBytes, or busySizeFactor times that while it has busyCommitRate commits per second.
// See journal/large-ranges.md.
const (
	busyCommitRate = 1000
	busySizeFactor = 16
	// busySampleCount is the number of measurements for which a new leader assumes that rate, while clients find it.
	busySampleCount = 3
)

func (r *ledRange) recordCommitRate(config Config, now time.Duration, commitsPerSecond float64) {
	if commitsPerSecond >= busyCommitRate {
		r.busyUntil = now + config.MergeDelay
	}
}

func isPartOfDatabase(span keys.Span) bool {
	return keys.IsInsideDatabase(span.Start) || keys.IsInsideDatabase(span.End)
}

// A snapshot needs free space for a whole range, so a range takes at most these parts of a disk by default, and while it is busy.
const rangeDiskDivisor, busyRangeDiskDivisor = 8, 4

func (c Config) getDiskShare(divisor int64) int64 {
	return cmp.Or(c.diskBytes, math.MaxInt64) / divisor
}

func (c Config) getMaxBytes(span keys.Span) int64 {
	if keys.GetEnclosingDatabase(span) != nil {
		return c.MaxIsolatedRangeBytes
	}
	return c.MaxRangeBytes
}

// isLarge reports whether a range is too large to be packed, so that only a repair or the balance of bytes justifies copying it.
func (p *planner) isLarge(led *ledRange) bool {
	return led.size.Bytes > p.config.MaxRangeBytes && p.config.MaxIsolatedRangeBytes > p.config.MaxRangeBytes && p.locateRange(led).isWithinDatabase
}

// getSizeFactor returns the multiple of Config.getMaxBytes above which led splits.
func (p *planner) getSizeFactor(led *ledRange) int64 {
	span := led.descriptor.Span
	isWholeDatabase := led.size.DatabaseCount == 1 && keys.GetEnclosingDatabase(span) != nil && !isPartOfDatabase(span)
	if isWholeDatabase && (led.sampleCount < busySampleCount || p.now < led.busyUntil) {
		return min(busySizeFactor, max(1, p.config.getDiskShare(busyRangeDiskDivisor)/p.config.MaxIsolatedRangeBytes))
	}
	return 1
}

func (p *planner) planSizeSplit(led *ledRange) *action {
	isTooLarge := led.size.Bytes/p.getSizeFactor(led) > p.config.getMaxBytes(led.descriptor.Span) || led.size.DatabaseCount > p.config.MaxRangeDatabases
	if led.isSystem() || !isTooLarge || p.now < led.splitAt {
		return nil
	}
	// A range that spans slots splits at their boundaries first, and a half may then be small enough.
	if planned := p.planSlotSplit(led); planned != nil {
		return planned
	}
	return &action{kind: actionSplit}
}

// isMergeCandidate takes the span of the left side, and the size so far. Beyond Config.MaxRangeBytes only a home range absorbs
// its database's other ranges. The right side moves, so each of those moves once.
func (p *planner) isMergeCandidate(led *ledRange, left keys.Span, size rangeSize) bool {
	maxBytes := min(p.config.MaxRangeBytes, p.config.getMaxBytes(left))
	if !keys.IsInsideDatabase(left.Start) && keys.IsInsideDatabase(left.End) {
		maxBytes = p.config.MaxIsolatedRangeBytes
	}
	return p.now-led.coolSince >= p.config.MergeDelay && p.config.fitsMerge(size, maxBytes)
}

func (c Config) fitsMerge(size rangeSize, maxBytes int64) bool {
	return float64(size.Bytes) <= mergeFraction*float64(maxBytes) && float64(size.DatabaseCount) <= max(1, mergeFraction*float64(c.MaxRangeDatabases))
}

// planMerge proposes a merge to the right neighbor, whose leader decides with canMergeInto.
func (p *planner) planMerge(led *ledRange) *action {
	if p.locateRange(led).isEndProtected || p.now < led.mergeAt || led.getMergeTarget(p.now) != nil ||
		!p.isMergeCandidate(led, led.descriptor.Span, led.size) || !p.isSettled(led) {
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
	return p.isMergeCandidate(right, left.Span, rangeSize{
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
