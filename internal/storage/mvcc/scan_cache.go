package mvcc

import (
	"bytes"
	"container/list"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/keys"
)

const (
	// minPageResidence protects a page after each hit, so that a table that exceeds the cache keeps a part of
	// itself there and causes no garbage.
	minPageResidence = 10 * time.Second
	// maxEvictionStepCount bounds the protected pages that one search for room passes over.
	maxEvictionStepCount = 8
)

// ScanCache bounds the memory of a node's PageSets and AbsenceFilters. See journal/scan-cache.md.
type ScanCache struct {
	capacity int
	// filterSize is the memory of the AbsenceFilters, which may take half of capacity.
	filterSize atomic.Int64

	mutex sync.Mutex
	size  int
	// queue holds every *page of every set, in the order in which they are considered for eviction.
	queue list.List
	// sets holds those that are not empty, so that they outlast the state of an idle database.
	sets map[pageSetID]*PageSet
}

// NewScanCache returns a cache that grows to about capacity bytes of the Go heap.
func NewScanCache(capacity int) *ScanCache {
	return &ScanCache{capacity: capacity, sets: map[pageSetID]*PageSet{}}
}

type pageSetID struct {
	nonce          uint64
	databasePrefix string
}

// OpenSet returns the set of a database under the leadership with the given nonce. The previous caller with these
// arguments must no longer use its result.
func (c *ScanCache) OpenSet(nonce uint64, databasePrefix []byte) *PageSet {
	id := pageSetID{nonce, string(databasePrefix)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if set := c.sets[id]; set != nil {
		return set
	}
	return &PageSet{cache: c, id: id}
}

// evictUntilBelowCapacity evicts pages until the cache is below its capacity, and reports whether it is.
func (c *ScanCache) evictUntilBelowCapacity(now time.Duration) bool {
	for {
		victim, hasRoom := c.takeVictim(now)
		if victim == nil {
			return hasRoom
		}
		victim.set.evict(victim)
	}
}

func (c *ScanCache) takeVictim(now time.Duration) (victim *page, hasRoom bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.size+int(c.filterSize.Load()) < c.capacity {
		return nil, true
	}
	for range min(maxEvictionStepCount, c.queue.Len()) {
		candidate := c.queue.Front().Value.(*page)
		if now-time.Duration(candidate.usedAt.Load()) >= minPageResidence {
			c.removeLocked(candidate)
			return candidate, false
		}
		c.queue.MoveToBack(candidate.element)
	}
	return nil, false
}

func (c *ScanCache) removeLocked(removed *page) {
	if removed.element != nil {
		c.queue.Remove(removed.element)
		c.size, removed.element = c.size-removed.getSize(), nil
	}
}

// replace accounts for a change of set, whose mutex the caller holds. added may be nil.
func (c *ScanCache) replace(set *PageSet, removed []pageReference, added *page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, old := range removed {
		c.removeLocked(old.page)
	}
	if added != nil {
		c.size, added.element, c.sets[set.id] = c.size+added.getSize(), c.queue.PushBack(added), set
	} else if len(removed) == len(set.pages) {
		delete(c.sets, set.id)
	}
}

// PageSet holds copies of spans of one database's records, under one leadership, through which every change of
// those records passes. Its mutex is taken before its cache's.
type PageSet struct {
	cache *ScanCache
	id    pageSetID
	// isUsed spares the writes of a database that is never scanned the mutex.
	isUsed atomic.Bool
	// credit is the cost of misses that has not been spent on a fill.
	credit atomic.Int64
	// warmUpCost is the cost of the fills with PageScope.IsWarmingUp.
	warmUpCost atomic.Int64

	mutex sync.RWMutex
	// dataPrefix names the incarnation that the pages belong to.
	dataPrefix []byte
	// pages is sorted and disjoint.
	pages []pageReference
	fills []*pageFill
}

// pageReference has the words of its page's bounds, which decide most comparisons without a cache miss.
type pageReference struct {
	startWord, endWord uint64
	*page
}

// pageFill is a read of the engine for a new page. The page is discarded if one of its keys changed meanwhile.
type pageFill struct {
	// unchanged is the start of the span in which no key has changed since before the read.
	unchanged keys.Span
}

// Invalidate must follow every applied change of a key in span, which may be a point, before anything relies on that
// change.
func (s *PageSet) Invalidate(span keys.Span) {
	if !s.isUsed.Load() {
		return
	}
	if span.IsPoint() {
		span.End = append(append(make([]byte, 0, 64), span.Start...), 0)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, fill := range s.fills {
		if fill.unchanged.Overlaps(span) {
			fill.unchanged.End = bytes.Clone(span.Start)
		}
	}
	gap := s.makeLeadingGapLocked(span)
	s.replaceLocked(span, nil)
	if gap != nil {
		s.replaceLocked(gap.span, gap)
	}
}

// makeLeadingGapLocked returns an empty page for the keys that precede both changed and the first record of its
// page, or nil if the engine passes those quickly. It keeps the deleted head of a queue out of the next scan.
func (s *PageSet) makeLeadingGapLocked(changed keys.Span) *page {
	index := s.countEndingAtOrBelow(changed.Start)
	if index == len(s.pages) || bytes.Compare(s.pages[index].span.Start, changed.Start) > 0 {
		return nil
	}
	old := s.pages[index].page
	start, end, hasDeletedKeys := old.span.Start, changed.Start, old.hasDeletedKeys
	if index > 0 {
		previous := s.pages[index-1].page
		if previous.hasDeletedKeys && previous.getCount() == 0 && bytes.Equal(previous.span.End, start) &&
			bytes.Compare(start, keys.MakeIndexEnd(previous.span.Start)) < 0 {
			start, hasDeletedKeys = previous.span.Start, true
		}
	}
	if old.getCount() > 0 && bytes.Compare(old.getKey(0), end) < 0 {
		end = old.getKey(0)
	}
	if !hasDeletedKeys || bytes.Compare(start, end) >= 0 {
		return nil
	}
	gap := new(pageBuilder).build(keys.Span{Start: start, End: bytes.Clone(end)})
	gap.set, gap.hasDeletedKeys = s, true
	gap.usedAt.Store(old.usedAt.Load())
	return gap
}

// replaceLocked removes the pages that overlap span, and inserts added, whose span that is, unless it is nil.
func (s *PageSet) replaceLocked(span keys.Span, added *page) {
	first := s.countEndingAtOrBelow(span.Start)
	end := first
	for end < len(s.pages) && bytes.Compare(s.pages[end].span.Start, span.End) < 0 {
		end++
	}
	if first == end && added == nil {
		return
	}
	s.cache.replace(s, s.pages[first:end], added)
	if added == nil {
		s.pages = slices.Delete(s.pages, first, end)
	} else {
		s.pages = slices.Replace(s.pages, first, end, pageReference{keys.ReadWord(span.Start), keys.ReadWord(span.End), added})
	}
}

func (s *PageSet) countEndingAtOrBelow(key []byte) int {
	word := keys.ReadWord(key)
	return sort.Search(len(s.pages), func(index int) bool {
		reference := &s.pages[index]
		return reference.endWord > word || reference.endWord == word && bytes.Compare(reference.span.End, key) > 0
	})
}

// findHolder returns the page whose span holds key, or nil.
func (s *PageSet) findHolder(dataPrefix, key []byte) *page {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := s.countEndingAtOrBelow(key)
	if index == len(s.pages) || !bytes.Equal(s.dataPrefix, dataPrefix) {
		return nil
	}
	if reference := &s.pages[index]; reference.startWord < keys.ReadWord(key) || bytes.Compare(reference.span.Start, key) <= 0 {
		return reference.page
	}
	return nil
}

func (s *PageSet) evict(victim *page) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.countEndingAtOrBelow(victim.span.Start); index < len(s.pages) && s.pages[index].page == victim {
		s.replaceLocked(victim.span, nil)
	}
}

// findFirst returns the first page that overlaps span in the direction of a scan, or nil.
func (s *PageSet) findFirst(dataPrefix []byte, span keys.Span, isReverse bool) *page {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var index int
	if isReverse {
		index = sort.Search(len(s.pages), func(index int) bool { return bytes.Compare(s.pages[index].span.Start, span.End) >= 0 }) - 1
	} else {
		index = s.countEndingAtOrBelow(span.Start)
	}
	if index < 0 || index == len(s.pages) || !s.pages[index].span.Overlaps(span) || !bytes.Equal(s.dataPrefix, dataPrefix) {
		return nil
	}
	return s.pages[index].page
}

// startFill precedes the read of the engine. It retains span.
func (s *PageSet) startFill(span keys.Span) *pageFill {
	fill := &pageFill{unchanged: span}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUsed.Store(true)
	s.fills = append(s.fills, fill)
	return fill
}

// finishFill adds filled, unless it is nil or outdated.
func (s *PageSet) finishFill(fill *pageFill, filled *page, dataPrefix []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fills = slices.DeleteFunc(s.fills, func(other *pageFill) bool { return other == fill })
	if filled == nil || !fill.unchanged.ContainsSpan(filled.span) {
		return
	}
	if !bytes.Equal(s.dataPrefix, dataPrefix) {
		s.replaceLocked(keys.RelativeSpan, nil)
		s.dataPrefix = bytes.Clone(dataPrefix)
	}
	filled.set = s
	s.replaceLocked(filled.span, filled)
}
