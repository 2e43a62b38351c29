// Package cache holds immutable values that the tenants of a query node share, with a quota for each tenant.
package cache

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"
)

const (
	// quotaDivisor is a shared cache's size divided by what one tenant can insert into it.
	quotaDivisor = 16
	// UnfilteredEntryCount is the size up to which a cache admits a key at its first insertion, if its value has at most
	// maxUnfilteredSize bytes.
	UnfilteredEntryCount, maxUnfilteredSize = 512, 32 << 10
	fingerprintCount                        = 1 << 18
	entryOverhead                           = 256
)

// Seed keys the hashes of all caches, so that a client cannot construct collisions.
var Seed = maphash.MakeSeed()

// Shared holds immutable values that all tenants share. A key is only a hash: the caller compares the value's
// inputs with its own.
type Shared[V any] struct {
	entries   *otter.Cache[uint64, sizedValue[V]]
	quotaSize int
	// fingerprints remembers the keys that were offered recently, and a key is admitted when it is offered again. Values
	// that are used once, such as a migration's plans, would only lengthen every garbage collection.
	fingerprints []atomic.Uint32
}

type sizedValue[V any] struct {
	value V
	size  uint32
}

// Quota lists what one tenant has inserted into one cache, oldest first. Past its quota a tenant evicts its own
// insertions, so it cannot flush the others'.
type Quota struct {
	mutex      sync.Mutex
	insertions []insertion
	totalSize  int
}

type insertion struct {
	key  uint64
	size int
}

// NewShared returns a cache of size bytes.
func NewShared[V any](size int) *Shared[V] {
	return &Shared[V]{
		quotaSize: size / quotaDivisor, fingerprints: make([]atomic.Uint32, fingerprintCount),
		entries: otter.Must(&otter.Options[uint64, sizedValue[V]]{
			MaximumWeight: uint64(size),
			Weigher:       func(_ uint64, entry sizedValue[V]) uint32 { return entry.size },
		}),
	}
}

// Get returns the value with the given key.
func (c *Shared[V]) Get(key uint64) (V, bool) {
	entry, found := c.entries.GetIfPresent(key)
	return entry.value, found
}

// Put inserts a value of size bytes, unless it would take more than a quarter of the quota, or its key is new.
func (c *Shared[V]) Put(quota *Quota, key uint64, value V, size int) {
	if size += entryOverhead; size <= c.getMaxEntrySize() && c.admitKey(key, size) {
		c.insert(quota, key, value, size)
	}
}

// Resize gives the cached value of key a new size. It evicts a value that Put would refuse.
func (c *Shared[V]) Resize(quota *Quota, key uint64, value V, size int) {
	if size += entryOverhead; size > c.getMaxEntrySize() {
		c.entries.Invalidate(key)
	} else {
		c.insert(quota, key, value, size)
	}
}

func (c *Shared[V]) getMaxEntrySize() int { return c.quotaSize / 4 }

func (c *Shared[V]) insert(quota *Quota, key uint64, value V, size int) {
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	quota.insertions = append(quota.insertions, insertion{key, size})
	for quota.totalSize += size; quota.totalSize > c.quotaSize; quota.insertions = quota.insertions[1:] {
		c.entries.Invalidate(quota.insertions[0].key)
		quota.totalSize -= quota.insertions[0].size
	}
	c.entries.Set(key, sizedValue[V]{value, uint32(size)})
}

func (c *Shared[V]) admitKey(key uint64, size int) bool {
	fingerprint := uint32(key>>32) | 1
	return c.fingerprints[key%fingerprintCount].Swap(fingerprint) == fingerprint || size <= maxUnfilteredSize && c.entries.EstimatedSize() < UnfilteredEntryCount
}

// GetMemorySize returns the bytes that the list itself retains.
func (q *Quota) GetMemorySize() int {
	const insertionSize = 16
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return insertionSize * cap(q.insertions)
}
