package concurrency

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxTailSize bounds one tail, and so the work of a read that needs no slot. Each change counts tailEntrySize beside its encoding.
	maxTailSize, tailEntrySize = 128 << 10, 32
	// All tails together keep RequestMemorySize / tailMemoryDivisor.
	tailMemoryDivisor = 8
	// tailIdleTimeout ends a tail that nobody follows.
	tailIdleTimeout = 20 * time.Second
	// followTimeout bounds the wait of a follower for the next change.
	followTimeout = message.WaitTimeout / 2
)

// logTail is a cache of the end of a followed database's change log. The tenant's mutex guards it.
type logTail struct {
	// entries has every change above floor in version order, also the proposed ones. Those are above the resolved version.
	entries []tailEntry
	floor   kv.Version
	size    int
	// followers wait for a higher resolved version.
	followers  waitQueue
	lastReadAt time.Duration
}

type tailEntry struct {
	version kv.Version
	// encoded is immutable.
	encoded []byte
}

// tailTable has the views of a node that have a tail. Its mutex is taken after a tenant's.
type tailTable struct {
	mutex sync.Mutex
	views map[*view]bool
	size  atomic.Int64
}

// findAbove returns the index of the first entry above version.
func (t *logTail) findAbove(version kv.Version) int {
	return sort.Search(len(t.entries), func(index int) bool { return t.entries[index].version > version })
}

// addToTailLocked copies a logged change.
func (v *view) addToTailLocked(version kv.Version, encoded []byte) {
	tail, server := v.tail, v.leader.server
	if tail == nil || version <= tail.floor {
		return
	}
	previousSize, maxSize := tail.size, invariants.VaryValue("maxTailSize", maxTailSize, 1<<10)
	if len(encoded) > maxSize || server.tails.size.Load() > server.config.RequestMemorySize/tailMemoryDivisor {
		tail.floor = version
	} else {
		// A two-phase commit is logged after commits with higher versions.
		tail.entries = slices.Insert(tail.entries, tail.findAbove(version), tailEntry{version: version, encoded: bytes.Clone(encoded)})
		tail.size += tailEntrySize + len(encoded)
	}
	for len(tail.entries) > 0 && (tail.size > maxSize || tail.entries[0].version <= tail.floor) {
		tail.floor, tail.size = max(tail.floor, tail.entries[0].version), tail.size-tailEntrySize-len(tail.entries[0].encoded)
		tail.entries[0], tail.entries = tailEntry{}, tail.entries[1:]
	}
	server.tails.size.Add(int64(tail.size - previousSize))
}

// readChanges returns the changes in (after, resolved], unless t is nil or starts later.
func (t *logTail) readChanges(after, resolved kv.Version) (changes []kv.Pair, isComplete bool) {
	if t == nil || after < t.floor {
		return nil, false
	}
	for _, entry := range t.entries[t.findAbove(after):t.findAbove(max(after, resolved))] {
		changes = append(changes, kv.Pair{Value: entry.encoded})
	}
	return changes, true
}

// followLogLocked keeps a tail from now on, and waits if no change above after is resolved.
func (a *attempt) followLogLocked(after, resolved kv.Version) error {
	home, table := a.view, &a.server.tails
	if home.tail == nil {
		home.tail = &logTail{floor: home.loggedAt}
		table.mutex.Lock()
		table.views[home] = true
		table.mutex.Unlock()
	}
	home.tail.lastReadAt = a.now
	if remaining := a.arrivedAt + followTimeout - a.now; after >= min(resolved, home.loggedAt) && remaining > 0 && !a.hasTimedOut {
		return a.waitLocked(&home.tail.followers, remaining)
	}
	return nil
}

// wakeFollowersLocked follows each event that can raise the resolved version.
func (v *view) wakeFollowersLocked(granted []*operation) []*operation {
	if v.tail == nil {
		return granted
	}
	return v.tail.followers.drainInto(granted)
}

// endIdleTails also serves the views of former leaderships and of evicted databases.
func (s *Server) endIdleTails(now time.Duration) {
	s.tails.mutex.Lock()
	views := slices.Collect(maps.Keys(s.tails.views))
	s.tails.mutex.Unlock()
	for _, home := range views {
		home.tenant.mutex.Lock()
		if now-home.tail.lastReadAt > tailIdleTimeout {
			s.tails.size.Add(-int64(home.tail.size))
			home.tail = nil
			s.tails.mutex.Lock()
			delete(s.tails.views, home)
			s.tails.mutex.Unlock()
		}
		home.tenant.mutex.Unlock()
	}
}
