package sql

import (
	"hash/maphash"
	"sync"

	"github.com/maypok86/otter/v2"
)

// cacheQuotaDivisor is a shared cache's size divided by what one tenant can insert into it.
const cacheQuotaDivisor = 16

// hashSeed keys the hashes of all caches, so that a client cannot construct collisions.
var hashSeed = maphash.MakeSeed()

// sharedCache holds immutable values that all tenants share. A key is only a hash: the caller compares the value's
// inputs with its own.
type sharedCache[V any] struct {
	entries   *otter.Cache[uint64, cacheEntry[V]]
	quotaSize int
}

type cacheEntry[V any] struct {
	value V
	size  uint32
}

// cacheQuota lists what one tenant has inserted into one cache, oldest first. Past its quota a tenant evicts its own
// insertions, so it cannot flush the others'.
type cacheQuota struct {
	mutex      sync.Mutex
	insertions []cacheInsertion
	totalSize  int
}

type cacheInsertion struct {
	key  uint64
	size int
}

func newSharedCache[V any](size int) *sharedCache[V] {
	return &sharedCache[V]{
		quotaSize: size / cacheQuotaDivisor,
		entries: otter.Must(&otter.Options[uint64, cacheEntry[V]]{
			MaximumWeight: uint64(size),
			Weigher:       func(_ uint64, entry cacheEntry[V]) uint32 { return entry.size },
		}),
	}
}

func (c *sharedCache[V]) get(key uint64) (V, bool) {
	entry, found := c.entries.GetIfPresent(key)
	return entry.value, found
}

// put inserts a value of size bytes, unless it would take more than a quarter of the quota.
func (c *sharedCache[V]) put(quota *cacheQuota, key uint64, value V, size int) {
	const entryOverhead = 256
	if size += entryOverhead; size > c.quotaSize/4 {
		return
	}
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	quota.insertions = append(quota.insertions, cacheInsertion{key, size})
	for quota.totalSize += size; quota.totalSize > c.quotaSize; quota.insertions = quota.insertions[1:] {
		c.entries.Invalidate(quota.insertions[0].key)
		quota.totalSize -= quota.insertions[0].size
	}
	c.entries.Set(key, cacheEntry[V]{value, uint32(size)})
}

// getMemorySize returns the bytes that the list itself retains.
func (q *cacheQuota) getMemorySize() int {
	const insertionSize = 16
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return insertionSize * cap(q.insertions)
}
