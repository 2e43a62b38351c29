package mvcc

import (
	"bytes"
	"container/list"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A page holds at least one record beyond these limits. They bound the work of filling it after a write.
	maxPageDataSize   = 32 << 10
	maxPageEntryCount = 512
	pageOverhead      = 512
	pageEntrySize     = 20
)

// page is an immutable copy of the latest values of all keys of a span, which lies within one index. It has no
// pointer per record.
type page struct {
	span keys.Span
	// data holds the key and then the value of each record.
	data []byte
	// entries has one more element than there are records, whose keyStart ends data.
	entries []pageEntry
	// prefixLength is the length of the prefix that all keys share. firstWord and lastWord are those of entries.
	prefixLength        int
	firstWord, lastWord uint32
	versions            []kv.Version
	maxVersion          kv.Version
	// hasDeletedKeys is set if the engine steps over many deleted keys in span.
	hasDeletedKeys bool
	// omitsUndo is set if a record has an Undo, which a page does not hold.
	omitsUndo bool

	// usedAt is the time of the last hit.
	usedAt atomic.Int64
	set    *PageSet
	// element is the page's position in its cache's queue, or nil. The cache's mutex guards it.
	element *list.Element
}

type pageEntry struct {
	keyStart, valueStart uint32
	// word holds the 4 bytes of the key that follow the shared prefix, so that a search rarely reads a key.
	word uint32
}

func (s *page) getCount() int { return len(s.entries) - 1 }

func (s *page) getSize() int {
	return pageOverhead + len(s.span.Start) + len(s.span.End) + len(s.data) + len(s.entries)*pageEntrySize
}

func (s *page) getKey(index int) []byte {
	entry := &s.entries[index]
	return s.data[entry.keyStart:entry.valueStart:entry.valueStart]
}

func (s *page) getValue(index int) []byte {
	end := s.entries[index+1].keyStart
	return s.data[s.entries[index].valueStart:end:end]
}

func (s *page) readWord(key []byte) uint32 {
	return uint32(keys.ReadWord(key[s.prefixLength:]) >> 32)
}

// countBelow returns the number of records whose key is below key. A search is bound by cache misses, so it starts at
// an interpolated position.
func (s *page) countBelow(key []byte) int {
	count := s.getCount()
	if order := bytes.Compare(key[:min(len(key), s.prefixLength)], s.data[:s.prefixLength]); order < 0 || count == 0 {
		return 0
	} else if order > 0 {
		return count
	}
	word := s.readWord(key)
	isAtOrAbove := func(index int) bool {
		other := s.entries[index].word
		return other > word || other == word && bytes.Compare(s.getKey(index), key) >= 0
	}
	offset := uint64(min(max(word, s.firstWord), s.lastWord) - s.firstWord)
	guess := int(offset * uint64(count-1) / max(uint64(s.lastWord-s.firstWord), 1))
	// The result is in [low, high].
	low, high := guess, guess
	for step := 1; low > 0 && isAtOrAbove(low-1); step *= 2 {
		low, high = max(low-1-step, 0), low-1
	}
	for step := 1; high >= guess && high < count && !isAtOrAbove(high); step *= 2 {
		low, high = high+1, min(high+1+step, count)
	}
	return low + sort.Search(high-low, func(index int) bool { return isAtOrAbove(low + index) })
}

// findRecords returns the interval of indexes whose keys are in span.
func (s *page) findRecords(span keys.Span) (first, end int) {
	if bytes.Compare(span.Start, s.span.Start) > 0 {
		first = s.countBelow(span.Start)
	}
	if bytes.Compare(span.End, s.span.End) < 0 {
		return first, s.countBelow(span.End)
	}
	return first, s.getCount()
}

// findKey returns the index of key, or -1.
func (s *page) findKey(key []byte) int {
	if index := s.countBelow(key); index < s.getCount() && bytes.Equal(s.getKey(index), key) {
		return index
	}
	return -1
}

// pageBuilder collects the records of a page in reusable buffers.
type pageBuilder struct {
	data      []byte
	entries   []pageEntry
	versions  []kv.Version
	omitsUndo bool
}

func (b *pageBuilder) reset() {
	*b = pageBuilder{data: b.data[:0], entries: b.entries[:0], versions: b.versions[:0]}
}

// add reports whether the record fitted.
func (b *pageBuilder) add(key []byte, record *Record) bool {
	if count := len(b.entries); count == maxPageEntryCount || count > 0 && len(b.data)+len(key)+len(record.Value) > maxPageDataSize {
		return false
	}
	b.entries = append(b.entries, pageEntry{keyStart: uint32(len(b.data)), valueStart: uint32(len(b.data) + len(key))})
	b.data, b.versions = append(append(b.data, key...), record.Value...), append(b.versions, record.Version)
	b.omitsUndo = b.omitsUndo || len(record.Undo) > 0
	return true
}

// build retains span.
func (b *pageBuilder) build(span keys.Span) *page {
	b.entries = append(b.entries, pageEntry{keyStart: uint32(len(b.data))})
	built := &page{span: span, data: bytes.Clone(b.data), entries: slices.Clone(b.entries), versions: slices.Clone(b.versions), omitsUndo: b.omitsUndo}
	if count := built.getCount(); count > 0 {
		first, last := built.getKey(0), built.getKey(count-1)
		for built.prefixLength < min(len(first), len(last)) && first[built.prefixLength] == last[built.prefixLength] {
			built.prefixLength++
		}
		for index := range count {
			built.entries[index].word = built.readWord(built.getKey(index))
		}
		built.firstWord, built.lastWord, built.maxVersion = built.readWord(first), built.readWord(last), slices.Max(b.versions)
	}
	if cap(b.data) > 2*maxPageDataSize {
		b.data = nil
	}
	return built
}
