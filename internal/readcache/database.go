package readcache

import (
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/kvclient"
)

// A copy must repay its cost, which is counted in the reads that save as much CPU time. See journal/read-cache.md.
const (
	// A load costs loadReadCount reads, and one more for each loadedBytesPerRead. It starts after that many misses.
	loadReadCount, loadedBytesPerRead = 32, 4 << 10
	// A load ends once it has cost maxLoadCostPerMiss reads for each miss before it, because no budget pays for it.
	maxLoadCostPerMiss = 2
	// Writes cost one read for each writtenBytesPerRead of the pages that they replace, and one for each eventsPerRead commits.
	writtenBytesPerRead, eventsPerRead = 12 << 10, 4
	// Each copy that has not repaid its load doubles the misses that the next one needs, up to maxPenalty times.
	maxPenalty = 8
	// After maxMissGap without a miss, the count starts again, because home may have evicted the database.
	maxMissGap = 10 * time.Second
)

// database implements kvclient.DatabaseCache. It holds only counters until the database is read often.
type database struct {
	cache  *Cache
	source kvclient.CacheSource
	// current is set from the start of a load until the copy is dropped.
	current atomic.Pointer[databaseCopy]
	// missCount is the number of reads without a copy between firstMissAt and lastMissAt. It tolerates lost updates.
	missCount, firstMissAt, lastMissAt atomic.Int64
	penalty                            atomic.Int32
	// loadedSize is what the last load has read. Unlike the size that home reports, it includes dropped tables that are not yet reclaimed.
	loadedSize atomic.Int64
}

// Covers implements kvclient.DatabaseCache.
func (d *database) Covers(target kvclient.CacheTarget) bool {
	if current := d.current.Load(); current != nil {
		return current.covers(target)
	}
	d.recordMiss()
	return false
}

func (d *database) recordMiss() {
	now := d.cache.config.Runtime.Now()
	if now-time.Duration(d.lastMissAt.Swap(int64(now))) > maxMissGap {
		d.missCount.Store(0)
		d.loadedSize.Store(0)
	}
	missCount := d.missCount.Add(1)
	if missCount == 1 {
		d.firstMissAt.Store(int64(now))
	}
	// Pages add about a quarter to the size of short rows and index entries.
	size := max(1, d.source.GetStorageBytes()*5/4)
	loadCost := computeLoadCost(max(size, d.loadedSize.Load()))
	if d.cache.config.Mode == ModeAuto && (missCount < loadCost<<d.penalty.Load() || missCount%loadReadCount != 0) || size > d.cache.getMaxDatabaseSize() {
		return
	}
	loaded := &databaseCopy{database: d, missCount: missCount, loadCost: loadCost, sweptAt: now}
	if !d.current.CompareAndSwap(nil, loaded) {
		return
	}
	readRate := float64(missCount) / max(now-time.Duration(d.firstMissAt.Load()), time.Second).Seconds()
	if d.cache.startLoad(loaded, size, readRate) {
		d.missCount.Store(0)
		loaded.startTask(loaded.load)
	} else {
		d.current.Store(nil)
	}
}

func computeLoadCost(size int64) int64 { return loadReadCount + size/loadedBytesPerRead }

// forgetCopy follows the drop of the current copy.
func (d *database) forgetCopy(hasRepaidLoad bool) {
	if hasRepaidLoad {
		d.penalty.Store(0)
	} else {
		d.penalty.Store(min(d.penalty.Load()+1, maxPenalty))
	}
	d.current.Store(nil)
}
