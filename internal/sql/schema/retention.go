package schema

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// MaxUntrackedSize is the memory of a catalog that any session may retain without a record.
	MaxUntrackedSize = 256 << 10
	// minRetainedCount is the number of replaced versions that sessions may retain whatever their size, such as that of a
	// dump and that of the statements which ran beside the last migration.
	minRetainedCount = 2
)

// MemoryLimits bounds the catalogs of one database.
type MemoryLimits struct {
	// Node is charged for them while the database is in use. The database's own account is not, because a schema within its
	// size limit could fill it, and then no statement could drop an object.
	Node *admission.MemoryAccount
	// MaxReplacedSize bounds what sessions retain besides the latest version.
	MaxReplacedSize int64
}

// retention records which large catalogs the sessions of a database retain.
type retention struct {
	limits      MemoryLimits
	chargedSize atomic.Int64

	mutex    sync.Mutex
	holders  map[*Snapshot]map[*Holder]struct{}
	isActive bool
}

// Holder stands for a session. Only the goroutine of that session may use it.
type Holder struct {
	// Terminate ends the session. It is called from any goroutine.
	Terminate func(cause error)
	held      [2]*Snapshot
}

// Hold records that holder retains only these snapshots, which may be nil.
func (c *Cache) Hold(holder *Holder, held [2]*Snapshot) {
	for index, snapshot := range held {
		if snapshot != nil && snapshot.Catalog.GetMemorySize() <= MaxUntrackedSize {
			held[index] = nil
		}
	}
	if held == holder.held {
		return
	}
	r, latest := &c.retention, c.latest.Load()
	isReplaced := func(snapshot *Snapshot) bool { return snapshot != nil && snapshot != latest }
	r.mutex.Lock()
	for _, snapshot := range holder.held {
		delete(r.holders[snapshot], holder)
		if len(r.holders[snapshot]) == 0 {
			delete(r.holders, snapshot)
		}
	}
	for _, snapshot := range held {
		if snapshot != nil && r.holders[snapshot] == nil {
			r.holders[snapshot] = map[*Holder]struct{}{}
		}
		if snapshot != nil {
			r.holders[snapshot][holder] = struct{}{}
		}
	}
	r.mutex.Unlock()
	previous := holder.held
	holder.held = held
	if c.latest.Load() != latest || slices.ContainsFunc(previous[:], isReplaced) || slices.ContainsFunc(held[:], isReplaced) {
		c.updateCharge()
	}
}

// SetActive follows the first use of a database, and the end of its last. In between, the cache of idle databases bounds it.
func (c *Cache) SetActive(isActive bool) {
	r := &c.retention
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isActive = isActive
	c.chargeLocked(c.listVersionsLocked())
}

// GetChargedSize returns what MemoryLimits.Node holds for the database's catalogs.
func (c *Cache) GetChargedSize() int64 { return c.retention.chargedSize.Load() }

// updateCharge terminates the holders of the oldest versions until the rest is within the limit, and charges that.
func (c *Cache) updateCharge() {
	r := &c.retention
	var terminated []*Holder
	r.mutex.Lock()
	versions := c.listVersionsLocked()
	for len(versions) > 1+minRetainedCount && getTotalSize(versions)-getTotalSize(versions[len(versions)-1:]) > r.limits.MaxReplacedSize {
		terminated = slices.AppendSeq(terminated, maps.Keys(r.holders[versions[0]]))
		delete(r.holders, versions[0])
		versions = versions[1:]
	}
	c.chargeLocked(versions)
	r.mutex.Unlock()
	for _, holder := range terminated {
		holder.Terminate(sqlstate.Errorf(sqlstate.OutOfMemory, "out of memory").
			WithDetail("The database's sessions retain more than %d bytes of replaced schemas, and this one the oldest.", r.limits.MaxReplacedSize).
			WithHint("End open transactions and drop temporary tables before a series of schema changes."))
	}
}

// listVersionsLocked returns the held snapshots and the latest, oldest first. It may omit one that has no charge.
func (c *Cache) listVersionsLocked() []*Snapshot {
	r, latest := &c.retention, c.latest.Load()
	if len(r.holders) == 0 && (latest == nil || latest.Catalog.GetMemorySize() <= admission.SmallTenantSize) {
		return nil
	}
	versions := slices.Collect(maps.Keys(r.holders))
	if latest != nil && r.holders[latest] == nil {
		versions = append(versions, latest)
	}
	slices.SortFunc(versions, func(left, right *Snapshot) int { return cmp.Compare(left.Version, right.Version) })
	return versions
}

// chargeLocked exempts admission.SmallTenantSize, which also exceeds every catalog that databases share.
func (c *Cache) chargeLocked(versions []*Snapshot) {
	r, size := &c.retention, int64(0)
	if r.isActive && len(versions) > 0 {
		size = max(0, getTotalSize(versions)-admission.SmallTenantSize)
	}
	if previousSize := r.chargedSize.Swap(size); size != previousSize {
		r.limits.Node.ReserveAllocated(size - previousSize)
	}
}

// getTotalSize returns the memory of versions, which are in ascending order.
func getTotalSize(versions []*Snapshot) (totalSize int64) {
	ancestors := map[kv.Version]*Snapshot{}
	for _, snapshot := range versions {
		size := snapshot.Catalog.GetMemorySize()
		if ancestor := ancestors[snapshot.loadedVersion]; ancestor != nil {
			size = min(size, snapshot.Catalog.GetUnsharedSize(ancestor.Catalog))
		}
		totalSize, ancestors[snapshot.loadedVersion] = totalSize+int64(size), snapshot
	}
	return totalSize
}

// reserveForLoad takes from the node what decoding stored may add to the latest catalog, by the rules for a statement's memory.
func (c *Cache) reserveForLoad(stored kv.Catalog) (release func(), err error) {
	const bytesPerStoredByte = 12
	var size int64
	for _, pair := range stored.Pairs {
		size += bytesPerStoredByte * int64(len(pair.Value))
	}
	limits := c.retention.limits
	size = max(0, min(size, limits.MaxReplacedSize)-c.GetChargedSize())
	account := admission.NewMemoryAccount(limits.Node, limits.MaxReplacedSize)
	return func() { account.Release(size) }, account.Reserve(size)
}
