package mvcc

import (
	"bytes"
	"container/list"
	"sort"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A segment holds at least one record beyond these limits. They bound the work of filling it after a write.
	maxSegmentDataSize   = 32 << 10
	maxSegmentEntryCount = 512
	segmentOverhead      = 256
	segmentEntrySize     = 16
)

// segment is an immutable copy of the latest values of all keys of a span, which lies within one index. It has no
// pointer per record.
type segment struct {
	span keys.Span
	// data holds the key and then the value of each record.
	data []byte
	// entries has one more element than there are records, whose keyStart ends data.
	entries    []segmentEntry
	maxVersion kv.Version

	// usedAt is the time of the last hit.
	usedAt atomic.Int64
	set    *SegmentSet
	// element is the segment's position in its cache's queue, or nil. The cache's mutex guards it.
	element *list.Element
}

type segmentEntry struct {
	keyStart, valueStart uint32
	version              kv.Version
}

func (s *segment) getCount() int { return len(s.entries) - 1 }

func (s *segment) getSize() int {
	return segmentOverhead + len(s.span.Start) + len(s.span.End) + len(s.data) + len(s.entries)*segmentEntrySize
}

func (s *segment) getKey(index int) []byte {
	entry := &s.entries[index]
	return s.data[entry.keyStart:entry.valueStart:entry.valueStart]
}

func (s *segment) getValue(index int) []byte {
	end := s.entries[index+1].keyStart
	return s.data[s.entries[index].valueStart:end:end]
}

// countBelow returns the number of records whose key is below key.
func (s *segment) countBelow(key []byte) int {
	return sort.Search(s.getCount(), func(index int) bool { return bytes.Compare(s.getKey(index), key) >= 0 })
}

// findRecords returns the interval of indexes whose keys are in span.
func (s *segment) findRecords(span keys.Span) (first, end int) {
	if bytes.Compare(span.Start, s.span.Start) > 0 {
		first = s.countBelow(span.Start)
	}
	if bytes.Compare(span.End, s.span.End) < 0 {
		return first, s.countBelow(span.End)
	}
	return first, s.getCount()
}

// findKey returns the index of key, or -1.
func (s *segment) findKey(key []byte) int {
	if index := s.countBelow(key); index < s.getCount() && bytes.Equal(s.getKey(index), key) {
		return index
	}
	return -1
}

// segmentBuilder collects the records of a segment in reusable buffers.
type segmentBuilder struct {
	data       []byte
	entries    []segmentEntry
	maxVersion kv.Version
}

func (b *segmentBuilder) reset() { b.data, b.entries, b.maxVersion = b.data[:0], b.entries[:0], 0 }

// add reports whether the record fitted.
func (b *segmentBuilder) add(key []byte, record *Record) bool {
	if count := len(b.entries); count == maxSegmentEntryCount || count > 0 && len(b.data)+len(key)+len(record.Value) > maxSegmentDataSize {
		return false
	}
	b.entries = append(b.entries, segmentEntry{uint32(len(b.data)), uint32(len(b.data) + len(key)), record.Version})
	b.data, b.maxVersion = append(append(b.data, key...), record.Value...), max(b.maxVersion, record.Version)
	return true
}

// build retains span.
func (b *segmentBuilder) build(span keys.Span) *segment {
	b.entries = append(b.entries, segmentEntry{keyStart: uint32(len(b.data))})
	built := &segment{span: span, data: bytes.Clone(b.data), entries: append([]segmentEntry(nil), b.entries...), maxVersion: b.maxVersion}
	if cap(b.data) > 2*maxSegmentDataSize {
		b.data = nil
	}
	return built
}
