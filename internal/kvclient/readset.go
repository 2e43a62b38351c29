package kvclient

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxReadSpanCount bounds the spans of one statement, and those of all earlier statements. Beyond it they are replaced
// by one span per index, which can only cause more conflicts.
const maxReadSpanCount = 4096

// maxReadSetSize bounds the bytes of keys and predicates in the same way.
const maxReadSetSize = 1 << 20

// readSet holds the keys, absent ones too, and the spans that a transaction has read.
type readSet struct {
	checks []message.Check
	// statementStart is the index of the current statement's first check. statementSize and earlierSize are the bytes
	// of the checks from there and before.
	statementStart, statementSize, earlierSize int
	// condensedSize is the bytes of the keys that remained after the last condense. One key can exceed maxReadSetSize.
	condensedSize int
	// followedCount is the number of keys that addFollowed has added in the current statement.
	followedCount int
	// isWidened is set once checks covers keys that were not read, and so are not locked.
	isWidened bool
	// publishedCount is as in lockList.
	publishedCount int
	arena          []byte
	lastPredicate  []byte
}

// recycle returns an empty set that has the buffers of s, if they are small. It reuses no byte of a key.
func (s *readSet) recycle() readSet {
	const maxRecycledCheckCount, maxRecycledArenaSize = 8, 512
	if cap(s.checks) > maxRecycledCheckCount || cap(s.arena) > maxRecycledArenaSize {
		return readSet{}
	}
	clear(s.checks)
	return readSet{checks: s.checks[:0], arena: s.arena}
}

// internPredicate returns predicate, or an equal one that checks already refers to.
func (s *readSet) internPredicate(predicate []byte) []byte {
	if !bytes.Equal(predicate, s.lastPredicate) {
		s.lastPredicate, s.statementSize = predicate, s.statementSize+len(predicate)
	}
	return s.lastPredicate
}

// add retains the predicate of added, and copies its keys.
func (s *readSet) add(added message.Check) {
	span := added.Span
	if len(s.checks) > s.statementStart && !span.IsPoint() {
		// A scan arrives in consecutive pieces.
		switch last := &s.checks[len(s.checks)-1]; {
		case last.Span.IsPoint() || last.Version != added.Version || !bytes.Equal(last.Predicate, added.Predicate):
		case bytes.Equal(last.Span.End, span.Start):
			last.Span.End = bytes.Clone(span.End)
			return
		case bytes.Equal(last.Span.Start, span.End):
			last.Span.Start = bytes.Clone(span.Start)
			return
		}
	}
	added.Span = keys.Span{Start: retain(&s.arena, span.Start), End: retain(&s.arena, span.End)}
	s.checks, s.statementSize = append(s.checks, added), s.statementSize+len(span.Start)+len(span.End)
	if len(s.checks)-s.statementStart > invariants.VaryValue("maxReadSpanCount", maxReadSpanCount, 4) || s.statementSize > maxReadSetSize {
		s.condense(s.statementStart)
	}
}

// addFollowed adds packed keys like row, or the span that holds them once the statement has followed too many to list.
func (s *readSet) addFollowed(packed []byte, span keys.Span, row message.Check) {
	if s.followedCount > invariants.VaryValue("maxReadSpanCount", maxReadSpanCount, 4) {
		row.Span, s.isWidened = span, true
		s.add(row)
		return
	}
	for key, rest := fields.SplitPacked(packed); len(key) > 0; key, rest = fields.SplitPacked(rest) {
		row.Span = keys.Span{Start: key}
		s.add(row)
		s.followedCount++
	}
}

func (s *readSet) startStatement() {
	if s.earlierSize += s.statementSize; len(s.checks) > invariants.VaryValue("maxReadSpanCount", maxReadSpanCount, 4) || s.earlierSize > maxReadSetSize {
		s.condense(0)
		s.earlierSize = 0
	}
	s.statementStart, s.statementSize, s.followedCount = len(s.checks), 0, 0
}

func (s *readSet) discardStatement() {
	clear(s.checks[s.statementStart:])
	s.checks, s.statementSize, s.followedCount, s.publishedCount = s.checks[:s.statementStart], 0, 0, 0
}

// markValidated records that every read holds at the transaction's snapshot.
func (s *readSet) markValidated() {
	for index := range s.checks {
		s.checks[index].Version = 0
	}
}

// condense replaces the checks from start by about one per index and version.
func (s *readSet) condense(start int) {
	replaced := s.checks[start:]
	slices.SortFunc(replaced, func(left, right message.Check) int {
		return cmp.Or(cmp.Compare(left.Version, right.Version), bytes.Compare(left.Span.Start, right.Span.Start))
	})
	var condensed []message.Check
	for _, check := range replaced {
		condensed = extendChecks(condensed, check.Span.Widen(), check.Version)
	}
	clear(replaced)
	s.checks, s.statementSize, s.isWidened, s.publishedCount = append(s.checks[:start], condensed...), 0, true, 0
	s.arena, s.condensedSize = nil, 0
	for _, check := range s.checks {
		s.condensedSize += len(check.Span.Start) + len(check.Span.End)
	}
}

// getMemorySize returns the bytes that the set holds.
func (s *readSet) getMemorySize() int {
	return cap(s.checks)*checkSize + s.earlierSize + s.statementSize + s.condensedSize
}

const checkSize = int(unsafe.Sizeof(message.Check{}))

// extendChecks makes condensed cover span at version, which sorts at or after all of them. It copies the keys that it keeps.
func extendChecks(condensed []message.Check, span keys.Span, version kv.Version) []message.Check {
	index := len(condensed) - 1
	if index < 0 || condensed[index].Version != version || !keys.HaveSameIndex(condensed[index].Span.Start, span.Start) {
		return append(condensed, message.Check{Span: keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, Version: version})
	}
	if last := &condensed[index].Span; bytes.Compare(span.End, last.End) > 0 {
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
