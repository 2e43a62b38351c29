package mvcc

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
)

const (
	// A fill reads up to fillSegmentCount segments of segmentKeyCount keys, or for maxFilterFillCost.
	segmentKeyCount, fillSegmentCount = 2048, 4
	maxFilterFillCost                 = admission.Cost(4 * time.Millisecond)
	// A segment starts with 21 bits per key, and at least minSegmentWordCount words. With twice its keys, 2% of the absent ones match.
	keysPerWord, minSegmentWordCount = 3, 128
	// segmentOverheadSize is a segment's memory besides its words.
	segmentOverheadSize = 160
	// absenceReadCost is the CPU time in which the engine finds that a key is absent. Each such read earns that much filling.
	absenceReadCost = admission.Cost(20 * time.Microsecond)
	// minFillCredit spares the databases that rarely insert.
	minFillCredit = 64 * absenceReadCost
)

// AbsenceFilter answers from memory that a key has no record, which the engine can only do with a lookup in every level. It consists
// of Bloom filters for the spans of one incarnation that receive inserts, under one leadership, through which every change of those
// spans passes. See journal/disk-reads.md.
type AbsenceFilter struct {
	cache      *ScanCache
	nonce      uint64
	dataPrefix []byte
	// size is the part of the cache's filterSize that segments take.
	size *atomic.Int64

	// segments is replaced under mutex. The Raft loop and the connections read it without one, so that neither waits for the other.
	segments atomic.Pointer[segmentList]
	// isReading is set, under mutex, from before a fill reads the engine until its segments are published.
	isReading atomic.Bool

	mutex sync.Mutex
	// credit is the cost of the engine's reads that has not been spent on fills.
	credit admission.Cost
	// isFilling is set from when ReportMiss returns true until Fill ends.
	isFilling bool
	// addedKeys holds the keys that have been added while isReading is set.
	addedKeys [][]byte
}

// filterSegment is a Bloom filter in which a key sets five bits of one word.
type filterSegment struct {
	span  keys.Span
	words []atomic.Uint64
}

func (s *filterSegment) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	for shift := 0; shift < 30; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return &s.words[hash>>32*uint64(len(s.words))>>32], mask
}

func (s *filterSegment) addHash(hash uint64) {
	word, mask := s.locateBits(hash)
	word.Or(mask)
}

func (s *filterSegment) getSize() int64 { return int64(8*len(s.words) + segmentOverheadSize) }

// segmentList is sorted and disjoint. A segment matches every key of its span that has a record.
type segmentList []*filterSegment

// findKey returns the index of the first segment that ends above key, and whether it holds key.
func (l segmentList) findKey(key []byte) (index int, isCovered bool) {
	index = sort.Search(len(l), func(index int) bool { return bytes.Compare(l[index].span.End, key) > 0 })
	return index, index < len(l) && bytes.Compare(l[index].span.Start, key) <= 0
}

func (l segmentList) addKey(key []byte) {
	if index, isCovered := l.findKey(key); isCovered {
		l[index].addHash(maphash.Bytes(keyFilterSeed, key))
	}
}

// NewAbsenceFilter returns an empty filter, whose memory counts in c until it is unreachable.
func (c *ScanCache) NewAbsenceFilter(nonce uint64, dataPrefix []byte) *AbsenceFilter {
	filter := &AbsenceFilter{cache: c, nonce: nonce, dataPrefix: bytes.Clone(dataPrefix)}
	filter.segments.Store(new(segmentList))
	return filter
}

// BelongsTo reports whether f is the filter of an incarnation under a leadership. f may be nil.
func (f *AbsenceFilter) BelongsTo(nonce uint64, dataPrefix []byte) bool {
	return f != nil && f.nonce == nonce && bytes.Equal(f.dataPrefix, dataPrefix)
}

// IsAbsent reports true only if key has no record, apart from a write whose Add has not ended.
func (f *AbsenceFilter) IsAbsent(key []byte) bool {
	segments := *f.segments.Load()
	index, isCovered := segments.findKey(key)
	if !isCovered {
		return false
	}
	word, mask := segments[index].locateBits(maphash.Bytes(keyFilterSeed, key))
	return word.Load()&mask != mask
}

// Add must follow every applied write of key, and precede its CacheScope.Update. It may retain key until the end of a fill.
func (f *AbsenceFilter) Add(key []byte) {
	// A fill that starts after this test finds key in the engine.
	if f.isReading.Load() {
		f.mutex.Lock()
		if f.isReading.Load() {
			f.addedKeys = append(f.addedKeys, key)
		}
		f.mutex.Unlock()
	}
	f.segments.Load().addKey(key)
}

// ReportMiss accounts for an absent key that only the engine could answer. If it returns true, the caller must call Fill.
func (f *AbsenceFilter) ReportMiss() (needsFill bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.credit = min(f.credit+absenceReadCost, maxFilterFillCost)
	needsFill = !f.isFilling && f.credit >= invariants.VaryValue("minFillCredit", minFillCredit, 0)
	f.isFilling = f.isFilling || needsFill
	return needsFill
}

// Fill covers the keys from missedKey on. If a segment holds that key, it has probably become too full, and is replaced.
// reader must belong to f's incarnation.
func (f *AbsenceFilter) Fill(reader *Reader, missedKey []byte) {
	var filled segmentList
	defer func() { f.finishFill(filled, reader.Cost) }()
	filled = readSegments(reader, f.chooseFillSpan(missedKey))
}

func (f *AbsenceFilter) chooseFillSpan(missedKey []byte) keys.Span {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isReading.Store(true)
	segments := *f.segments.Load()
	index, isCovered := segments.findKey(missedKey)
	if isCovered {
		return segments[index].span
	}
	span := keys.Span{Start: bytes.Clone(missedKey), End: keys.MakeIndexEnd(missedKey)}
	if index < len(segments) && bytes.Compare(segments[index].span.Start, span.End) < 0 {
		span.End = segments[index].span.Start
	}
	return span
}

// readSegments returns adjacent segments from the start of span, or nil if the engine fails.
func readSegments(reader *Reader, span keys.Span) (segments segmentList) {
	keyCount := invariants.VaryValue("segmentKeyCount", segmentKeyCount, 2)
	hashes := make([]uint64, 0, keyCount)
	endSegment := func(end []byte) {
		segment := &filterSegment{span: keys.Span{Start: span.Start, End: end}, words: make([]atomic.Uint64, max(minSegmentWordCount, len(hashes)/keysPerWord))}
		for _, hash := range hashes {
			segment.addHash(hash)
		}
		segments, hashes, span.Start = append(segments, segment), hashes[:0], end
	}
	isComplete := true
	err := reader.iterateSpace(keys.DataSpace, span, false, func(key, _ []byte) (bool, error) {
		if isOverCost := reader.Cost > maxFilterFillCost; len(hashes) == keyCount || isOverCost && len(hashes) > 0 {
			endSegment(bytes.Clone(key))
			isComplete = !isOverCost && len(segments) < fillSegmentCount
		}
		hashes = append(hashes, maphash.Bytes(keyFilterSeed, key))
		return isComplete, nil
	})
	if err != nil {
		return nil
	} else if isComplete {
		endSegment(span.End)
	}
	return segments
}

func (f *AbsenceFilter) finishFill(filled segmentList, cost admission.Cost) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(filled) > 0 {
		for _, key := range f.addedKeys {
			filled.addKey(key)
		}
		f.publishLocked(filled)
	}
	f.isReading.Store(false)
	f.isFilling, f.addedKeys, f.credit = false, nil, f.credit-max(cost, minFillCredit/8)
}

func (f *AbsenceFilter) publishLocked(filled segmentList) {
	segments := *f.segments.Load()
	index, isCovered := segments.findKey(filled[0].span.Start)
	following := segments[index:]
	if isCovered {
		f.addSizeLocked(-following[0].getSize())
		following = following[1:]
	}
	segments = slices.Concat(segments[:index], filled, following)
	for _, added := range filled {
		f.addSizeLocked(added.getSize())
	}
	// With ascending keys, the first segment is the one that no insert needs any more.
	for len(segments) > 0 && f.cache.filterSize.Load() > int64(f.cache.capacity/2) {
		f.addSizeLocked(-segments[0].getSize())
		segments[0], segments = nil, segments[1:]
	}
	f.segments.Store(&segments)
}

func (f *AbsenceFilter) addSizeLocked(size int64) {
	totalSize := &f.cache.filterSize
	if f.size == nil {
		f.size = new(atomic.Int64)
		runtime.AddCleanup(f, func(size *atomic.Int64) { totalSize.Add(-size.Load()) }, f.size)
	}
	f.size.Add(size)
	totalSize.Add(size)
}
