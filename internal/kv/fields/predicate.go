package fields

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
)

// UnknownRow stands for a value that exists and may be any row.
var UnknownRow = []byte{0}

const (
	// maxSummarizedValueSize is the size above which a summary holds a field's digest in place of its value.
	maxSummarizedValueSize = 64
	digestSize             = 16
	// maxSummarySize is the size above which a summary is UnknownRow.
	maxSummarySize = 1024
)

// MakePredicate returns the encoding of what a reader depends on: the rows that pass the filter of program and, if
// isProjected is set, only their projected fields. An empty predicate depends on every write.
func MakePredicate(program []byte, isProjected bool) []byte {
	decoder := codec.NewDecoder(program)
	var layout rowBuilder
	decoder.ReadBool()
	layout.load(&decoder)
	if len(program) == 0 || len(layout.Columns) > 0 {
		return nil
	}
	return append(codec.AppendBool(make([]byte, 0, 1+len(program)), isProjected), program...)
}

// Predicate decides whether a write changes the result of a read. The nil Predicate is the empty one. It is not safe
// for concurrent use.
type Predicate struct {
	encoded     []byte
	selector    Selector
	isProjected bool
	// replacedLocations is a buffer for Changes.
	replacedLocations []Location
}

// LoadPredicate decodes a result of MakePredicate, which it aliases. A malformed one gives the empty predicate.
func LoadPredicate(encoded []byte) *Predicate {
	if len(encoded) == 0 {
		return nil
	}
	loaded := &Predicate{encoded: encoded, isProjected: encoded[0] != 0}
	if loaded.selector.Load(encoded[1:]) != nil {
		return nil
	}
	loaded.replacedLocations = make([]Location, len(loaded.selector.Projection.FieldIDs))
	return loaded
}

// GetEncoding returns the argument of LoadPredicate.
func (p *Predicate) GetEncoding() []byte {
	if p == nil {
		return nil
	}
	return p.encoded
}

// HasFilter reports whether the predicate has a test.
func (p *Predicate) HasFilter() bool { return len(p.getTests()) > 0 }

// HasSameFilter reports whether both predicates have the same tests.
func (p *Predicate) HasSameFilter(other *Predicate) bool {
	return slices.EqualFunc(p.getTests(), other.getTests(), func(left, right loadedTest) bool {
		return left.FieldID == right.FieldID && left.Passing == right.Passing && bytes.Equal(left.Operand, right.Operand)
	})
}

func (p *Predicate) getTests() []loadedTest {
	if p == nil {
		return nil
	}
	return p.selector.tests
}

// Changes reports whether replacing the value before by after can change the read's result. An empty value is an absent
// row. Either both values are summaries or neither is.
func (p *Predicate) Changes(before, after []byte) bool {
	if p == nil || isOpaqueValue(before) || isOpaqueValue(after) {
		return true
	}
	wasSelected, isSelected := len(before) > 0 && p.selector.Passes(before), len(after) > 0 && p.selector.Passes(after)
	if !wasSelected || !isSelected {
		return wasSelected || isSelected
	}
	return !p.isProjected || p.differ(before, after, p.selector.Projection.FieldIDs) || p.differ(before, after, p.selector.testedIDs)
}

func isOpaqueValue(value []byte) bool { return len(value) > 0 && value[0] != RowHeader }

func (p *Predicate) differ(before, after []byte, ids []uint64) bool {
	p.replacedLocations = slices.Grow(p.replacedLocations[:0], len(ids))[:len(ids)]
	if !Locate(before, ids, p.replacedLocations) || !Locate(after, ids, p.selector.locations) {
		return true
	}
	for index := range ids {
		if !bytes.Equal(p.replacedLocations[index].getValue(before), p.selector.locations[index].getValue(after)) {
			return true
		}
	}
	return false
}

func (l Location) getValue(row []byte) []byte {
	if l.End == 0 {
		return nil
	}
	return row[l.ValueStart:l.End]
}

// Summarize returns a short copy of value for Predicate.Changes, which then reports at least the same changes. A long
// field becomes an opaque digest, which passes every comparison. The result is empty only if value is.
func Summarize(value []byte) []byte {
	if len(value) == 0 {
		return nil
	} else if isOpaqueValue(value) {
		return UnknownRow
	}
	summary := append(make([]byte, 0, min(len(value), 256)), RowHeader)
	for rest := value[1:]; len(rest) > 0; {
		_, idSize := binary.Uvarint(rest)
		_, valueSize := LocatePayload(rest[max(idSize, 0):])
		if idSize <= 0 || valueSize < 0 || len(summary) > maxSummarySize {
			return UnknownRow
		}
		if field := rest[idSize:][:valueSize]; valueSize <= maxSummarizedValueSize {
			summary = append(summary, rest[:idSize+valueSize]...)
		} else {
			digest := sha256.Sum256(field)
			summary = codec.AppendBytes(append(append(summary, rest[:idSize]...), TagOpaque), digest[:digestSize])
		}
		rest = rest[idSize+valueSize:]
	}
	return summary
}

// ExistencePredicate depends only on whether a row exists.
var ExistencePredicate = MakePredicate(AppendProgram(nil, nil, Projection{}), true)
