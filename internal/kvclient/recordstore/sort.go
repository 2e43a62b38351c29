package recordstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
)

const (
	// maxComparedCount is the most records that are sorted by comparisons.
	maxComparedCount = 24
	// stepBatchSize is the number of records that one pass handles between two reports to the meter.
	stepBatchSize = 1024
)

// sortEntry holds eight bytes of a record's key, so that most of a sort does not touch the arena.
type sortEntry struct {
	word     uint64
	location location
}

var entryPool = sync.Pool{New: func() any { return new([]sortEntry) }}

// sorter orders records by key and then by age. It always finishes, and keeps the meter's first error.
type sorter struct {
	arena *arena
	meter *admission.Meter
	err   error
}

// step accounts for a pass over recordCount records.
func (s *sorter) step(recordCount int) {
	if s.err == nil {
		s.err = s.meter.Step(recordCount/4 + 1)
	}
}

func (s *sorter) compare(left, right location) int {
	return cmp.Or(bytes.Compare(s.arena.getKey(left), s.arena.getKey(right)), cmp.Compare(left, right))
}

// sort orders locations, which are ascending and whose keys are equal before offset, with a stable radix sort.
func (s *sorter) sort(locations []location, offset int) {
	if len(locations) <= maxComparedCount {
		slices.SortFunc(locations, s.compare)
		return
	}
	pooled := entryPool.Get().(*[]sortEntry)
	defer entryPool.Put(pooled)
	*pooled = slices.Grow((*pooled)[:0], 2*len(locations))
	entries := (*pooled)[:2*len(locations)]
	for index, at := range locations {
		entries[index].location = at
	}
	s.sortFromOffset(entries[:len(locations)], entries[len(locations):], offset)
	for index := range locations {
		locations[index] = entries[index].location
	}
}

// sortFromOffset orders entries whose keys are equal before offset.
func (s *sorter) sortFromOffset(entries, scratch []sortEntry, offset int) {
	// No key is a prefix of another, so the keys are equal if one has ended, and padding changes no order.
	if len(s.arena.getKey(entries[0].location)) <= offset {
		return
	}
	for batch := range slices.Chunk(entries, stepBatchSize) {
		for index := range batch {
			var word [8]byte
			key := s.arena.getKey(batch[index].location)
			copy(word[:], key[min(offset, len(key)):])
			batch[index].word = binary.BigEndian.Uint64(word[:])
		}
		s.step(len(batch))
	}
	s.sortByWord(entries, scratch, offset)
}

// sortByWord orders entries whose words hold their keys at offset.
func (s *sorter) sortByWord(entries, scratch []sortEntry, offset int) {
	if len(entries) <= maxComparedCount {
		s.sortByInsertion(entries)
		return
	}
	var difference uint64
	for index := range entries {
		difference |= entries[index].word ^ entries[0].word
	}
	if difference == 0 {
		s.sortFromOffset(entries, scratch, offset+8)
		return
	}
	start := 0
	for _, end := range s.distribute(entries, scratch, max(0, bits.Len64(difference)-8)) {
		if end-start > 1 {
			s.sortByWord(entries[start:end], scratch[start:end], offset)
		}
		start = end
	}
}

// distribute orders entries by the eight bits of their words from shift on, and returns the end of each bucket.
func (s *sorter) distribute(entries, scratch []sortEntry, shift int) (ends [256]int) {
	for index := range entries {
		ends[uint8(entries[index].word>>shift)]++
	}
	start := 0
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for batch := range slices.Chunk(entries, stepBatchSize) {
		for _, entry := range batch {
			digit := uint8(entry.word >> shift)
			scratch[ends[digit]] = entry
			ends[digit]++
		}
		s.step(len(batch))
	}
	copy(entries, scratch)
	return ends
}

func (s *sorter) sortByInsertion(entries []sortEntry) {
	for index, entry := range entries {
		for ; index > 0; index-- {
			previous := entries[index-1]
			if previous.word < entry.word || (previous.word == entry.word && s.compare(previous.location, entry.location) < 0) {
				break
			}
			entries[index] = previous
		}
		entries[index] = entry
	}
	s.step(len(entries))
}

// merge orders locations, whose parts before and from middle are ordered.
func (s *sorter) merge(locations []location, middle int) {
	left, right := slices.Clone(locations[:middle]), locations[middle:]
	for index := 0; len(left) > 0; index++ {
		if len(right) > 0 && s.compare(right[0], left[0]) < 0 {
			locations[index], right = right[0], right[1:]
		} else {
			locations[index], left = left[0], left[1:]
		}
		if index%stepBatchSize == 0 {
			s.step(min(len(locations), stepBatchSize))
		}
	}
}
