package keys

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Span is the half-open key interval [Start, End).
type Span struct {
	Start, End []byte
}

// MakePrefixSpan returns the span of all keys that start with prefix.
func MakePrefixSpan(prefix []byte) Span { return Span{Start: prefix, End: MakePrefixEnd(prefix)} }

// MakePrefixEnd returns the least key above every key that starts with prefix. The prefix must hold a byte below 0xff.
func MakePrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// ReadWord returns the first 8 bytes of key, padded with zeros. Keys with different words are ordered as those are.
func ReadWord(key []byte) (word uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for _, next := range key {
		word = word<<8 | uint64(next)
	}
	return word << (8 * (8 - len(key)))
}

// MakeSuccessor returns the least key above key.
func MakeSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// Contains reports whether key is in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// ContainsSpan reports whether every key of other is in s.
func (s Span) ContainsSpan(other Span) bool {
	return bytes.Compare(s.Start, other.Start) <= 0 && bytes.Compare(other.End, s.End) <= 0
}

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool {
	return bytes.Compare(s.Start, other.End) < 0 && bytes.Compare(other.Start, s.End) < 0
}

// IsEmpty reports whether s holds no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Intersect returns the keys that are in both s and other.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s
}

// In lists of read or written keys, a Span with a nil End denotes the single key Start. The following methods accept
// that form.

// IsPoint reports whether s denotes a single key.
func (s Span) IsPoint() bool { return s.End == nil }

// Widen returns s with an End. Since keys are prefix-free, the result holds the same keys.
func (s Span) Widen() Span {
	if s.IsPoint() {
		return MakePrefixSpan(s.Start)
	}
	return s
}

// IsWithin reports whether every key of s is in bounds.
func (s Span) IsWithin(bounds Span) bool {
	if s.IsPoint() {
		return bounds.Contains(s.Start)
	}
	return bounds.ContainsSpan(s)
}

// MakeRelativeSpan returns the relative keys whose cluster keys, under dataPrefix, are in clusterSpan.
func MakeRelativeSpan(clusterSpan Span, dataPrefix []byte) Span {
	return Span{Start: makeRelativeBound(clusterSpan.Start, dataPrefix), End: makeRelativeBound(clusterSpan.End, dataPrefix)}
}

func makeRelativeBound(bound, dataPrefix []byte) []byte {
	switch {
	case bytes.Compare(bound, dataPrefix) <= 0:
		return RelativeSpan.Start
	case bytes.HasPrefix(bound, dataPrefix):
		return bound[len(dataPrefix):]
	}
	return RelativeSpan.End
}

// ListRemainingSpans returns the relative keys outside dropped, which it sorts.
func ListRemainingSpans(dropped []Span) []Span { return RelativeSpan.Subtract(dropped) }

// Subtract returns, in key order, the parts of s outside removed, which it sorts.
func (s Span) Subtract(removed []Span) (parts []Span) {
	slices.SortFunc(removed, func(left, right Span) int { return bytes.Compare(left.Start, right.Start) })
	for _, span := range removed {
		parts = append(parts, s.Intersect(Span{Start: s.Start, End: span.Start}))
		s = s.Intersect(Span{Start: span.Widen().End, End: s.End})
	}
	return slices.DeleteFunc(append(parts, s), Span.IsEmpty)
}
