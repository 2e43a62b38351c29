package sql

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"
)

const (
	// cacheQuotaDivisor is a shared cache's size divided by what one tenant can insert into it.
	cacheQuotaDivisor = 16
	// unfilteredEntryCount is the size up to which a cache admits a key at its first insertion.
	unfilteredEntryCount = 512
	fingerprintCount     = 1 << 18
)

// hashSeed keys the hashes of all caches, so that a client cannot construct collisions.
var hashSeed = maphash.MakeSeed()

// sharedCache holds immutable values that all tenants share. A key is only a hash: the caller compares the value's
// inputs with its own.
type sharedCache[V any] struct {
	entries   *otter.Cache[uint64, cacheEntry[V]]
	quotaSize int
	// fingerprints remembers the keys that were offered recently, and a key is admitted when it is offered again. Values
	// that are used once, such as a migration's plans, would only lengthen every garbage collection.
	fingerprints []atomic.Uint32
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
		quotaSize: size / cacheQuotaDivisor, fingerprints: make([]atomic.Uint32, fingerprintCount),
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

// put inserts a value of size bytes, unless it would take more than a quarter of the quota, or its key is new.
func (c *sharedCache[V]) put(quota *cacheQuota, key uint64, value V, size int) {
	const entryOverhead = 256
	if size += entryOverhead; size > c.quotaSize/4 || !c.admitKey(key) {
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

func (c *sharedCache[V]) admitKey(key uint64) bool {
	fingerprint := uint32(key>>32) | 1
	return c.fingerprints[key%fingerprintCount].Swap(fingerprint) == fingerprint || c.entries.EstimatedSize() < unfilteredEntryCount
}

// getMemorySize returns the bytes that the list itself retains.
func (q *cacheQuota) getMemorySize() int {
	const insertionSize = 16
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return insertionSize * cap(q.insertions)
}
