package concurrency

import (
	"bytes"
	"sync"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A view remembers maxRecentDeletionCount keys of up to maxRecentDeletionSize bytes, for maxRecentDeletionAge microseconds.
	maxRecentDeletionCount, maxRecentDeletionSize = 512, 256
	maxRecentDeletionAge                          = 1_000_000
)

// recentDeletions lists a view's last deleted keys. The history is ordered by key, so a scan at the head of a queue would otherwise read
// all of the epoch's deletions to find the few above its snapshot. See journal/queues-and-lock-order.md.
type recentDeletions struct {
	mutex sync.Mutex
	// entries has every proposed deletion above floor.
	entries []recentDeletion
	floor   kv.Version
}

type recentDeletion struct {
	version kv.Version
	key     []byte
}

// add records a deletion of key, which is one of a command's mutationCount.
func (d *recentDeletions) add(key []byte, version kv.Version, mutationCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maxCount := invariants.VaryValue("maxRecentDeletionCount", maxRecentDeletionCount, 4)
	if len(key) > maxRecentDeletionSize || mutationCount > maxCount {
		d.floor = max(d.floor, version)
		return
	}
	for len(d.entries) >= maxCount || len(d.entries) > 0 && d.entries[0].version+maxRecentDeletionAge < version {
		d.floor = max(d.floor, d.entries[0].version)
		d.entries[0], d.entries = recentDeletion{}, d.entries[1:]
	}
	d.entries = append(d.entries, recentDeletion{version, bytes.Clone(key)})
}

// narrowSpan returns a part of span, which is no point, that holds all of its keys that were deleted above version.
func (d *recentDeletions) narrowSpan(span keys.Span, version kv.Version) keys.Span {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if version < d.floor {
		return span
	}
	var lowest, highest []byte
	for index := range d.entries {
		if entry := &d.entries[index]; entry.version > version && span.Contains(entry.key) {
			if lowest == nil || bytes.Compare(entry.key, lowest) < 0 {
				lowest = entry.key
			}
			if bytes.Compare(entry.key, highest) > 0 {
				highest = entry.key
			}
		}
	}
	if lowest == nil {
		return keys.Span{Start: span.Start, End: span.Start}
	}
	return keys.Span{Start: lowest, End: keys.MakeSuccessor(highest)}
}
