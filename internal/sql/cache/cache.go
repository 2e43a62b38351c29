// Package cache holds immutable values that the tenants of a query node share, with a quota for each tenant.
package cache

import (
	"hash/maphash"
	"slices"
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
	// dependencies are those of the insertions, least recently used first.
	dependencies []Dependency
}

type insertion struct {
	key            uint64
	size           int
	dependencyKeys [2]uint64
}

// Dependency is memory that values retain together and that their sizes omit, such as a catalog. The zero value is none.
type Dependency struct {
	Key  uint64
	Size int
}

// Dependencies are what one value retains.
type Dependencies struct {
	Retained [2]Dependency
	// ExemptKey names a dependency that the tenant holds, and is charged for, elsewhere.
	ExemptKey uint64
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
	c.PutDependent(quota, key, value, size, Dependencies{})
}

// PutDependent is Put for a value with dependencies. The tenant's other dependencies may take a further quarter of the quota,
// beyond which the values of the least recently used ones are evicted.
func (c *Shared[V]) PutDependent(quota *Quota, key uint64, value V, size int, dependencies Dependencies) {
	if size+entryOverhead <= c.getMaxEntrySize() && c.admitKey(key, size+entryOverhead) {
		c.Set(quota, key, value, size, dependencies)
	}
}

// Resize gives the cached value of key a new size. It evicts a value that Put would refuse.
func (c *Shared[V]) Resize(quota *Quota, key uint64, value V, size int) {
	c.Set(quota, key, value, size, Dependencies{})
}

func (c *Shared[V]) getMaxEntrySize() int { return c.quotaSize / 4 }

// Set is PutDependent that also admits a new key, and evicts the previous value of a refused one.
func (c *Shared[V]) Set(quota *Quota, key uint64, value V, size int, dependencies Dependencies) {
	if size += entryOverhead; size > c.getMaxEntrySize() {
		c.entries.Invalidate(key)
		return
	}
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	if dependencies != (Dependencies{}) {
		c.limitDependenciesLocked(quota, dependencies)
	}
	quota.insertions = append(quota.insertions, insertion{key, size, [2]uint64{dependencies.Retained[0].Key, dependencies.Retained[1].Key}})
	for quota.totalSize += size; quota.totalSize > c.quotaSize; quota.insertions = quota.insertions[1:] {
		c.entries.Invalidate(quota.insertions[0].key)
		quota.totalSize -= quota.insertions[0].size
	}
	c.entries.Set(key, sizedValue[V]{value, uint32(size)})
}

func (c *Shared[V]) limitDependenciesLocked(quota *Quota, added Dependencies) {
	var kept []Dependency
	otherSize := 0
	for _, dependency := range slices.Backward(quota.dependencies) {
		if dependency.Key == added.Retained[0].Key || dependency.Key == added.Retained[1].Key {
			continue
		} else if dependency.Key == added.ExemptKey {
			kept = append(kept, dependency)
		} else if otherSize+dependency.Size <= c.getMaxEntrySize() {
			kept, otherSize = append(kept, dependency), otherSize+dependency.Size
		} else {
			c.evictLocked(quota, func(inserted insertion) bool { return slices.Contains(inserted.dependencyKeys[:], dependency.Key) })
		}
	}
	slices.Reverse(kept)
	for _, dependency := range added.Retained {
		if dependency.Key != 0 {
			kept = append(kept, dependency)
		}
	}
	quota.dependencies = kept
}

// EvictAll evicts the insertions of a quota that is about to be discarded, after which nothing would bound their dependencies.
func (c *Shared[V]) EvictAll(quota *Quota) {
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	c.evictLocked(quota, func(insertion) bool { return true })
	quota.dependencies = nil
}

func (c *Shared[V]) evictLocked(quota *Quota, isEvicted func(insertion) bool) {
	quota.insertions = slices.DeleteFunc(quota.insertions, func(inserted insertion) bool {
		if !isEvicted(inserted) {
			return false
		}
		c.entries.Invalidate(inserted.key)
		quota.totalSize -= inserted.size
		return true
	})
}

func (c *Shared[V]) admitKey(key uint64, size int) bool {
	fingerprint := uint32(key>>32) | 1
	return c.fingerprints[key%fingerprintCount].Swap(fingerprint) == fingerprint || size <= maxUnfilteredSize && c.entries.EstimatedSize() < UnfilteredEntryCount
}

// GetMemorySize returns the bytes that the list itself retains.
func (q *Quota) GetMemorySize() int {
	const insertionSize = 32
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return insertionSize * cap(q.insertions)
}

// GetDependencySize returns the bytes that the tenant's insertions may retain besides their sizes.
func (q *Quota) GetDependencySize() (size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, dependency := range q.dependencies {
		size += dependency.Size
	}
	return size
}
