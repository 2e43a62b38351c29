// Package readcache keeps copies of small, active databases on a query node. Each statement still waits for one round trip, a
// freshness check that it shares with the other waiting statements, and that also fetches the changes. See docs/read-cache.md.
package readcache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/routing"
)

// Mode says which databases are cached.
type Mode string

// The modes. ModeAlways ignores whether a copy repays its cost, and is for tests.
const (
	ModeAuto   Mode = "auto"
	ModeAlways Mode = "always"
	ModeNever  Mode = "never"
)

const (
	// One database takes at most Config.Size / databaseShareDivisor.
	databaseShareDivisor = 4
	maxLoadCount         = 2
	// A copy is dropped after a whole sweepInterval without a read.
	sweepInterval = 20 * time.Second
	// evictionSampleCount is the number of copies that a load considers evicting.
	evictionSampleCount = 64
)

// Router is the part of a routing.Router that freshness checks use.
type Router interface {
	FindQuorum(clusterKey []byte) routing.Quorum
	SendToQuorum(ctx context.Context, quorum routing.Quorum, clusterKey, voters, request []byte) ([]byte, error)
}

// Config configures a Cache. Every field is required.
type Config struct {
	Router  Router
	Runtime clock.Runtime
	Mode    Mode
	// Size bounds the memory of all copies, in bytes.
	Size int64
}

// Statistics counts a cache's events.
type Statistics struct {
	// ReadCount is the read requests that it has answered, and CheckCount the freshness checks that it has sent.
	ReadCount, CheckCount, LoadCount atomic.Int64
	// Size is the memory of the copies and of the loads in progress, in bytes.
	Size atomic.Int64
}

// Cache is the read cache of one query node.
type Cache struct {
	Statistics Statistics
	config     Config
	// ctx ends the loads.
	ctx        context.Context
	checks     checkTable
	waiterPool sync.Pool

	// mutex is taken before that of a copy.
	mutex  sync.Mutex
	copies map[*databaseCopy]struct{}
	// loadCount is the number of loads in progress.
	loadCount        int
	isSweepScheduled bool
}

// New returns an empty cache, which loads databases until ctx ends.
func New(ctx context.Context, config Config) *Cache {
	return &Cache{
		config: config, ctx: ctx, copies: map[*databaseCopy]struct{}{},
		checks: checkTable{openRounds: map[queueKey]*round{}, sentCounts: map[queueKey]int{}}, waiterPool: sync.Pool{New: func() any { return new(waiter) }},
	}
}

// OpenDatabase is kvclient.Config.OpenCache.
func (c *Cache) OpenDatabase(source kvclient.CacheSource) kvclient.DatabaseCache {
	if c.config.Mode == ModeNever {
		return nil
	}
	return &database{cache: c, source: source}
}

func (c *Cache) getMaxDatabaseSize() int64 { return c.config.Size / databaseShareDivisor }

// startLoad reserves size bytes for a new copy of a database that has had readRate reads per second. It may evict copies that get
// less than half as many reads per byte.
func (c *Cache) startLoad(loaded *databaseCopy, size int64, readRate float64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loadCount >= maxLoadCount {
		return false
	}
	// The rest is for the growth of the copies.
	maxSize, sampleCount := c.config.Size/8*7, 0
	for other := range c.copies {
		if sampleCount++; sampleCount > evictionSampleCount || c.Statistics.Size.Load()+size <= maxSize {
			break
		} else if other.dropIfColderThan(readRate/float64(2*size), loaded.sweptAt) {
			delete(c.copies, other)
		}
	}
	if c.Statistics.Size.Load()+size > maxSize {
		return false
	}
	c.Statistics.Size.Add(size)
	c.Statistics.LoadCount.Add(1)
	loaded.size, c.copies[loaded], c.loadCount = size, struct{}{}, c.loadCount+1
	if !c.isSweepScheduled {
		c.isSweepScheduled = true
		c.config.Runtime.AfterFunc(sweepInterval, c.sweepCopies)
	}
	return true
}

func (c *Cache) finishLoad() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loadCount--
}

func (c *Cache) sweepCopies() {
	now := c.config.Runtime.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for swept := range c.copies {
		if swept.dropIfIdle(now) {
			delete(c.copies, swept)
		}
	}
	if c.isSweepScheduled = len(c.copies) > 0; c.isSweepScheduled {
		c.config.Runtime.AfterFunc(sweepInterval, c.sweepCopies)
	}
}
