package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// Storage formats 1 and 2 could commit a schema change together with one that its functions ran, with the counters of the
// first. In such a catalog, two objects can have one index ID, and the counters can precede identifiers that are in use.

func listIndexIDs(object Object) (ids []IndexID) {
	switch object := object.(type) {
	case *Sequence:
		ids = append(ids, object.ID)
	case *Table:
		for _, index := range object.ListStoredIndexes() {
			ids = append(ids, index.ID)
		}
	}
	return ids
}

// skipIdentifiers raises n above the index IDs of object and the OIDs of its parts.
func (n *counters) skipIdentifiers(object Object) {
	for _, id := range listIndexIDs(object) {
		n.nextIndexID = max(n.nextIndexID, id+1)
	}
	switch object := object.(type) {
	case *Enum:
		for _, label := range object.Labels {
			n.nextOID = max(n.nextOID, label.OID+1)
		}
	case *Table:
		for oid := range object.IteratePartOIDs() {
			n.nextOID = max(n.nextOID, oid+1)
		}
	}
}

// repairCounters raises the counters of a catalog of an earlier format above every identifier of its stored objects. The editor of a
// migration leaves that to the next one, since the difference from the migrated catalog is what gets stored.
func (e *Editor) repairCounters() {
	if e.current.counters.hasNoOrphanKeys || e.hasRepairedCounters || e.isUnlimited {
		return
	}
	e.hasRepairedCounters = true
	for stored := range e.current.iterateEntries(FirstUserOID) {
		if stored.oid >= types.CITextOID || IsTemporary(stored.oid) {
			break
		}
		oidCount := OID(1)
		if GetDefinedType(stored.object) != nil {
			oidCount = TypeOIDCount
		}
		e.counters.nextOID = max(e.counters.nextOID, stored.oid+oidCount)
		e.counters.skipIdentifiers(stored.object)
	}
}

func (c *Catalog) findSharedIndexIDs() (shared []IndexID) {
	ids := make([]IndexID, 0, c.entryCount)
	for stored := range c.iterateEntries(0) {
		ids = append(ids, listIndexIDs(stored.object)...)
	}
	slices.Sort(ids)
	for position := 1; position < len(ids); position++ {
		if ids[position] == ids[position-1] {
			shared = append(shared, ids[position])
		}
	}
	return slices.Compact(shared)
}

// ListSharedIndexIDs returns the index IDs that several objects have. No edit adds one.
func (c *Catalog) ListSharedIndexIDs() []IndexID {
	return slices.DeleteFunc(slices.Clone(c.sharedIndexIDs), func(id IndexID) bool { return len(c.ListIndexIDOwners(id)) < 2 })
}

// MayShareIndexID reports, without a search, whether several objects had id when the catalog was loaded.
func (c *Catalog) MayShareIndexID(id IndexID) bool { return slices.Contains(c.sharedIndexIDs, id) }

// ListIndexIDOwners returns the tables and sequences that store keys under id, a table once for each such index. It visits every object.
func (c *Catalog) ListIndexIDOwners(id IndexID) (owners []*Header) {
	for stored := range c.iterateEntries(0) {
		for _, ownID := range listIndexIDs(stored.object) {
			if ownID == id {
				owners = append(owners, stored.object.GetHeader())
			}
		}
	}
	return owners
}
