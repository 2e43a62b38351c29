package kvclient

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// maxReadSpanCount bounds the spans of one statement, and those of all earlier statements. Beyond it they are replaced
// by one span per index, which can only cause more conflicts.
const maxReadSpanCount = 4096

// readSet holds the keys, absent ones too, and the spans that a transaction has read.
type readSet struct {
	spans []keys.Span
	// statementStart is the index of the current statement's first span.
	statementStart int
	// followedCount is the number of keys that addFollowed has added in the current statement.
	followedCount int
	arena         []byte
}

func (s *readSet) add(span keys.Span) {
	if len(s.spans) > s.statementStart && !span.IsPoint() {
		// A scan arrives in consecutive pieces.
		switch last := &s.spans[len(s.spans)-1]; {
		case bytes.Equal(last.End, span.Start):
			last.End = bytes.Clone(span.End)
			return
		case !last.IsPoint() && bytes.Equal(last.Start, span.End):
			last.Start = bytes.Clone(span.Start)
			return
		}
	}
	s.spans = append(s.spans, keys.Span{Start: retain(&s.arena, span.Start), End: retain(&s.arena, span.End)})
	if len(s.spans)-s.statementStart > maxReadSpanCount {
		s.spans = append(s.spans[:s.statementStart], condenseSpans(s.spans[s.statementStart:])...)
	}
}

// addFollowed adds packed keys, or the span that holds them once the statement has followed too many to list.
func (s *readSet) addFollowed(packed []byte, span keys.Span) {
	if s.followedCount > maxReadSpanCount {
		s.add(span)
		return
	}
	for key, rest := fields.SplitPacked(packed); len(key) > 0; key, rest = fields.SplitPacked(rest) {
		s.add(keys.Span{Start: key})
		s.followedCount++
	}
}

func (s *readSet) startStatement() {
	s.followedCount = 0
	if len(s.spans) > maxReadSpanCount {
		s.spans = condenseSpans(s.spans)
	}
	s.statementStart = len(s.spans)
}

func (s *readSet) discardStatement() { s.spans, s.followedCount = s.spans[:s.statementStart], 0 }

// discardStatementScans keeps only the current statement's single keys.
func (s *readSet) discardStatementScans() {
	points := slices.DeleteFunc(s.spans[s.statementStart:], func(span keys.Span) bool { return !span.IsPoint() })
	s.spans = s.spans[:s.statementStart+len(points)]
}

// condenseSpans returns sorted spans that cover the given ones, about one per index.
func condenseSpans(spans []keys.Span) []keys.Span {
	slices.SortFunc(spans, func(left, right keys.Span) int { return bytes.Compare(left.Start, right.Start) })
	var condensed []keys.Span
	for _, span := range spans {
		condensed = extendSpans(condensed, span.Widen())
	}
	return condensed
}

// extendSpans makes condensed cover span, which starts at or after all of them. It copies the keys that it keeps.
func extendSpans(condensed []keys.Span, span keys.Span) []keys.Span {
	if len(condensed) == 0 || !keys.HaveSameIndex(condensed[len(condensed)-1].Start, span.Start) {
		return append(condensed, keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	if last := &condensed[len(condensed)-1]; bytes.Compare(span.End, last.End) > 0 {
		last.End = append(last.End[:0], span.End...)
	}
	return condensed
}

// retain copies data into an arena. A full arena is left to the keys that refer to it, so nothing is copied twice.
func retain(arena *[]byte, data []byte) []byte {
	if data == nil {
		return nil
	}
	if len(data) > cap(*arena)-len(*arena) {
		*arena = make([]byte, 0, max(len(data), min(max(128, 2*cap(*arena)), 64<<10)))
	}
	start := len(*arena)
	*arena = append(*arena, data...)
	return (*arena)[start:len(*arena):len(*arena)]
}
