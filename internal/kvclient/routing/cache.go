package routing

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Route says where a range is. It is a hint.
type Route struct {
	Descriptor *kv.RangeDescriptor
	// LeaderNodeID is the leader in the Raft term Term, or zero if that is unknown.
	LeaderNodeID kv.NodeID
	Term         uint64
}

// entry is the cached state of one descriptor.
type entry struct {
	descriptor *kv.RangeDescriptor
	// target is the ID of the node that the next request goes to: the leader, or after a failure another replica.
	target      atomic.Uint64
	isLookingUp atomic.Bool
	voter       voterCache
	// outage is nil unless the last request failed.
	outage atomic.Pointer[rangeOutage]

	// term changes only under the cache's mutex.
	term atomic.Uint64

	// The cache's mutex guards these fields. The sequence orders changes.
	leaderNodeID kv.NodeID
	sequence     uint64
}

// advanceTarget moves on from a node that did not serve a request, unless another request already has. The next one
// is random: a rotation can fall into step with a follower's outdated hint, and never reach the third replica.
func (e *entry) advanceTarget(failedNodeID kv.NodeID, randomIndex int) {
	replicas, index := e.descriptor.Replicas, randomIndex
	if replicas[index].NodeID == failedNodeID {
		index = (index + 1) % len(replicas)
	}
	e.target.CompareAndSwap(uint64(failedNodeID), uint64(replicas[index].NodeID))
}

// interval maps the keys from start up to the next interval's start. Its entry is nil if nothing is known.
type interval struct {
	start []byte
	entry *entry
}

// cache maps each key to the descriptor of the highest generation that has been seen to contain it. Lookups take
// no lock.
type cache struct {
	// intervals is sorted, starts at the empty key, and is replaced on change.
	intervals atomic.Pointer[[]interval]

	mutex    sync.Mutex
	sequence uint64
}

func newCache() *cache {
	c := &cache{}
	c.intervals.Store(&[]interval{{}})
	return c
}

func findInterval(intervals []interval, key []byte) int {
	return sort.Search(len(intervals), func(index int) bool { return bytes.Compare(intervals[index].start, key) > 0 }) - 1
}

// findOverlap returns the index range of the intervals that overlap span, which is not empty.
func findOverlap(intervals []interval, span keys.Span) (first, end int) {
	first, end = findInterval(intervals, span.Start), findInterval(intervals, span.End)
	if !bytes.Equal(intervals[end].start, span.End) {
		end++
	}
	return first, end
}

func (c *cache) findEntry(key []byte) *entry {
	intervals := *c.intervals.Load()
	return intervals[findInterval(intervals, key)].entry
}

// insertRoutes records what is newer than the cached state.
func (c *cache) insertRoutes(routes []Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	intervals, isCopied := *c.intervals.Load(), false
	for _, route := range routes {
		existing, hasOlder := compareOverlap(intervals, route.Descriptor)
		if hasOlder {
			if !isCopied {
				intervals, isCopied = slices.Clone(intervals), true
			}
			if existing == nil {
				existing = c.newEntryLocked(route.Descriptor, intervals)
			}
			intervals = overlayEntry(intervals, existing)
		}
		if existing != nil {
			c.updateLeaderLocked(existing, route)
		}
	}
	if isCopied {
		c.intervals.Store(&intervals)
	}
}

// compareOverlap returns the entry of descriptor if there is one, and whether descriptor is the newest for a key that
// does not map to it yet.
func compareOverlap(intervals []interval, descriptor *kv.RangeDescriptor) (existing *entry, hasOlder bool) {
	first, end := findOverlap(intervals, descriptor.Span)
	for _, interval := range intervals[first:end] {
		if interval.isOlderThan(descriptor) {
			hasOlder = true
		} else if cached := interval.entry.descriptor; cached.RangeID == descriptor.RangeID &&
			cached.Generation == descriptor.Generation {
			existing = interval.entry
		}
	}
	return existing, hasOlder
}

func (s interval) isOlderThan(descriptor *kv.RangeDescriptor) bool {
	return s.entry == nil || s.entry.descriptor.Generation < descriptor.Generation
}

// newEntryLocked keeps the previous target if it can, because splits and membership changes rarely move the leader.
func (c *cache) newEntryLocked(descriptor *kv.RangeDescriptor, intervals []interval) *entry {
	c.sequence++
	created := &entry{descriptor: descriptor, sequence: c.sequence}
	created.target.Store(uint64(descriptor.Replicas[0].NodeID))
	if previous := intervals[findInterval(intervals, descriptor.Span.Start)].entry; previous != nil {
		if replica, isMember := descriptor.FindReplica(kv.NodeID(previous.target.Load())); isMember {
			created.target.Store(uint64(replica.NodeID))
		}
	}
	return created
}

// overlayEntry maps the keys of added that have an older descriptor to added. It modifies intervals.
func overlayEntry(intervals []interval, added *entry) []interval {
	span := added.descriptor.Span
	for _, boundary := range [][]byte{span.Start, span.End} {
		if index := findInterval(intervals, boundary); !bytes.Equal(intervals[index].start, boundary) {
			intervals = slices.Insert(intervals, index+1, interval{start: boundary, entry: intervals[index].entry})
		}
	}
	first, end := findOverlap(intervals, span)
	for index := first; index < end; index++ {
		if intervals[index].isOlderThan(added.descriptor) {
			intervals[index].entry = added
		}
	}
	// The neighbors take part, because a boundary was inserted even where the cached descriptor is newer.
	first, end = max(first-1, 0), end+1
	kept := slices.CompactFunc(intervals[first:end], func(a, b interval) bool { return a.entry == b.entry })
	return slices.Delete(intervals, first+len(kept), end)
}

func (c *cache) updateLeaderLocked(cached *entry, route Route) {
	if route.LeaderNodeID == 0 || route.Term < cached.term.Load() {
		return
	}
	if route.Term > cached.term.Load() || route.LeaderNodeID != cached.leaderNodeID {
		c.sequence++
		cached.leaderNodeID, cached.sequence = route.LeaderNodeID, c.sequence
	}
	cached.target.Store(uint64(route.LeaderNodeID))
	cached.term.Store(route.Term)
}

func (c *cache) getLeaderNodeID(cached *entry) kv.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cached.leaderNodeID
}

// listRoutes returns, in key order, the routes for span that changed after afterSequence, and the current sequence.
// An outdated route can appear more than once, around newer ones.
func (c *cache) listRoutes(span keys.Span, afterSequence uint64) ([]Route, uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if afterSequence == c.sequence || span.IsEmpty() {
		return nil, c.sequence
	}
	intervals := *c.intervals.Load()
	first, end := findOverlap(intervals, span)
	var routes []Route
	for _, interval := range intervals[first:end] {
		if cached := interval.entry; cached != nil && cached.sequence > afterSequence {
			routes = append(routes, Route{Descriptor: cached.descriptor, LeaderNodeID: cached.leaderNodeID, Term: cached.term.Load()})
		}
	}
	return routes, c.sequence
}
