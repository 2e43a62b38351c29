// Package schema keeps the newest committed catalog of each database that a query node has seen.
package schema

import (
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
)

// Snapshot is a database's catalog at one schema version. The catalog may be shared with other databases.
type Snapshot struct {
	Version kv.Version
	Catalog *catalog.Catalog
	// loadedVersion is that of the catalog from which this node's sessions have derived Catalog, with which it shares memory.
	loadedVersion kv.Version
}

// Cache holds the newest Snapshot of one database. It is a hint: the home range verifies its version. It is safe for
// concurrent use.
type Cache struct {
	database    kv.Database
	catalogs    *cache.Shared[*catalog.Catalog]
	quota       cache.Quota
	reloadCount prometheus.Counter
	latest      atomic.Pointer[Snapshot]
	// reloadSemaphore has one slot, so that concurrent sessions fetch a new catalog once.
	reloadSemaphore chan struct{}
	retention       retention
}

// NewCache returns an empty cache that shares equal catalogs through catalogs.
func NewCache(database kv.Database, catalogs *cache.Shared[*catalog.Catalog], limits MemoryLimits, reloadCount prometheus.Counter) *Cache {
	return &Cache{
		database: database, catalogs: catalogs, reloadCount: reloadCount, reloadSemaphore: make(chan struct{}, 1),
		retention: retention{limits: limits, holders: map[*Snapshot]map[*Holder]struct{}{}},
	}
}

// GetLatest returns the newest snapshot, or nil.
func (c *Cache) GetLatest() *Snapshot { return c.latest.Load() }

// Clear drops the snapshot of a database without sessions.
func (c *Cache) Clear() { c.latest.Store(nil) }

// GetMemorySize returns the bytes that the cache retains.
func (c *Cache) GetMemorySize() int {
	size := c.quota.GetMemorySize()
	if latest := c.latest.Load(); latest != nil {
		size += latest.Catalog.GetMemorySize()
	}
	return size
}

// Install publishes the catalog that storage returned to a request with the version of cached, which may be nil, and
// returns the newest snapshot.
func (c *Cache) Install(stored kv.Catalog, cached *Snapshot) (*Snapshot, error) {
	if cached != nil && cached.Version == stored.Version {
		return c.publish(cached), nil
	}
	release, err := c.reserveForLoad(stored)
	if err != nil {
		return nil, err
	}
	defer release()
	decoded, err := decodeCatalog(c.catalogs, stored)
	if err != nil {
		return nil, err
	}
	return c.InstallCommitted(stored.Version, decoded, nil), nil
}

// InstallOpened is Install for the result of kv.Cluster.OpenDatabase. Concurrent calls load an omitted catalog once.
func (c *Cache) InstallOpened(ctx context.Context, stored kv.Catalog, cached *Snapshot) (*Snapshot, error) {
	if !stored.IsOmitted || cached != nil && cached.Version == stored.Version {
		return c.Install(stored, cached)
	}
	select {
	case c.reloadSemaphore <- struct{}{}:
		defer func() { <-c.reloadSemaphore }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if latest := c.latest.Load(); latest != nil && latest.Version >= stored.Version {
		return latest, nil
	}
	stored, err := c.database.LoadCatalog(ctx, 0)
	if err != nil {
		return nil, err
	}
	return c.Install(stored, nil)
}

// decodeCatalog returns the catalog in catalogs that equals stored, or else a new one.
func decodeCatalog(catalogs *cache.Shared[*catalog.Catalog], stored kv.Catalog) (*catalog.Catalog, error) {
	records, err := catalog.ReadRecords(stored.Pairs)
	if err != nil {
		return nil, err
	} else if _, shared := findShared(catalogs, catalog.HashRecords(records)); shared != nil {
		return shared, nil
	}
	return ddl.LoadCatalog(records)
}

// InstallCommitted is Install for a catalog that is already decoded, such as one that a session of this node has derived from
// base, if that is not nil.
func (c *Cache) InstallCommitted(version kv.Version, committed *catalog.Catalog, base *Snapshot) *Snapshot {
	key, shared := findShared(c.catalogs, committed.GetHash())
	if shared == nil {
		shared = committed
		c.catalogs.Put(&c.quota, key, shared, shared.GetMemorySize())
	}
	snapshot := &Snapshot{Version: version, Catalog: shared, loadedVersion: version}
	if base != nil && shared == committed {
		snapshot.loadedVersion = base.loadedVersion
	}
	return c.publish(snapshot)
}

// FetchNewer returns a snapshot that is newer than current, if there is one.
func (c *Cache) FetchNewer(ctx context.Context, meter *admission.Meter, current *Snapshot) (*Snapshot, error) {
	meter.Pause()
	select {
	case c.reloadSemaphore <- struct{}{}:
		defer func() { <-c.reloadSemaphore }()
	case <-ctx.Done():
		meter.Resume()
		return nil, context.Cause(ctx)
	}
	if latest := c.latest.Load(); latest.Version > current.Version {
		meter.Resume()
		return latest, nil
	}
	stored, err := c.database.LoadCatalog(ctx, current.Version)
	meter.Resume()
	if err != nil {
		return nil, err
	}
	c.reloadCount.Inc()
	return c.Install(stored, current)
}

// findShared returns the key of hash in catalogs, and the catalog with that hash or nil.
func findShared(catalogs *cache.Shared[*catalog.Catalog], hash catalog.Hash) (key uint64, shared *catalog.Catalog) {
	key = maphash.Bytes(cache.Seed, hash[:])
	if cached, found := catalogs.Get(key); found && cached.GetHash() == hash {
		return key, cached
	}
	return key, nil
}

// publish makes candidate the latest snapshot, unless that is newer, and returns the newer of the two.
func (c *Cache) publish(candidate *Snapshot) *Snapshot {
	for {
		current := c.latest.Load()
		if current != nil && current.Version >= candidate.Version {
			return current
		}
		if c.latest.CompareAndSwap(current, candidate) {
			c.updateCharge()
			return candidate
		}
	}
}
