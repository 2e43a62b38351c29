package manifest

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
)

// filterBitCount keeps a segment's name within the 255 bytes of a file name, and gives each group of a cluster of 1,000 nodes bits of its own.
const filterBitCount = 512

// keyFilter has one bit for each equal part of keys.DatabasesSpan.
type keyFilter [filterBitCount / 8]byte

func getFilterBit(key []byte) int {
	return min(int(keys.GetHashShare(keys.Span{Start: keys.DatabasesSpan.Start, End: key})*filterBitCount), filterBitCount-1)
}

// makeBitBoundary returns the first key of bit, which may be filterBitCount.
func makeBitBoundary(bit int) []byte {
	return MakePartSpan(bit, filterBitCount).Start
}

// MakePartSpan returns the part at index of partCount equal parts of keys.DatabasesSpan.
func MakePartSpan(index, partCount int) keys.Span {
	makeBoundary := func(index int) []byte {
		if index == 0 {
			return keys.DatabasesSpan.Start
		} else if index >= partCount {
			return keys.DatabasesSpan.End
		}
		return keys.MakeHashBoundary(index, partCount)
	}
	return keys.Span{Start: makeBoundary(index), End: makeBoundary(index + 1)}
}

// getBitInterval returns the first and the last bit of a span that is not empty.
func getBitInterval(span keys.Span) (firstBit, lastBit int) {
	firstBit, lastBit = getFilterBit(span.Start), getFilterBit(span.End)
	if lastBit > firstBit && !span.Contains(makeBitBoundary(lastBit)) {
		lastBit--
	}
	return firstBit, lastBit
}

func makeFilter(spans ...keys.Span) (filter keyFilter) {
	for _, span := range spans {
		for bit, lastBit := getBitInterval(span); bit <= lastBit; bit++ {
			filter.setBit(bit)
		}
	}
	return filter
}

func (f *keyFilter) setBit(bit int) { f[bit/8] |= 1 << (bit % 8) }

func (f *keyFilter) addFilter(added keyFilter) {
	for index := range f {
		f[index] |= added[index]
	}
}

func (f *keyFilter) overlapsFilter(other keyFilter) bool {
	for index := range f {
		if f[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

// intersectSpan returns the parts of span that f may contain.
func (f *keyFilter) intersectSpan(span keys.Span) []keys.Span {
	var excluded []keys.Span
	for bit, lastBit := getBitInterval(span); bit <= lastBit; bit++ {
		if f[bit/8]&(1<<(bit%8)) == 0 {
			excluded = append(excluded, MakePartSpan(bit, filterBitCount))
		}
	}
	return span.Subtract(excluded)
}

// subtractCheckpoints returns the parts of spans outside the checkpoints for which isSelected is true.
func subtractCheckpoints(spans []keys.Span, checkpoints []Checkpoint, isSelected func(Checkpoint) bool) (remaining []keys.Span) {
	var covered []keys.Span
	for _, checkpoint := range checkpoints {
		if isSelected(checkpoint) {
			covered = append(covered, checkpoint.Spans...)
		}
	}
	for _, span := range spans {
		remaining = slices.Concat(remaining, span.Subtract(covered))
	}
	return remaining
}
