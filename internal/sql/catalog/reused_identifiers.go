package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Storage formats 1 and 2 could commit a schema change together with one that its functions ran, with the counters of the
// first. In such a catalog, two objects can have one index ID, and the counters can precede identifiers that are in use.

func listIndexIDs(object Object) (ids []IndexID) {
	switch object := object.(type) {
	case *Sequence:
		ids = append(ids, object.ID)
	case *Table:
		for _, index := range object.ListStoredIndexes() {
			ids = append(ids, index.ListIDs()...)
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

// ListIndexIDOwners returns the tables, secondary indexes and sequences that store keys under id. It visits every object.
func (c *Catalog) ListIndexIDOwners(id IndexID) (owners []Relation) {
	for stored := range c.iterateEntries(0) {
		switch object := stored.object.(type) {
		case *Sequence:
			if object.ID == id {
				owners = append(owners, Relation{Sequence: object})
			}
		case *Table:
			for _, index := range object.ListStoredIndexes() {
				if index.ID == id {
					owners = append(owners, makeIndexIDOwner(object, index))
				}
			}
		}
	}
	return owners
}

func makeIndexIDOwner(table *Table, index *Index) Relation {
	if index == table.Primary {
		return Relation{Table: table}
	}
	return Relation{Table: table, Index: index}
}

// CheckOwnStorage fails if the rows or an index of one of tables share their index ID with another object.
func (c *Catalog) CheckOwnStorage(tables []*Table) error {
	if len(c.sharedIndexIDs) == 0 {
		return nil
	}
	for _, table := range tables {
		for _, id := range listIndexIDs(table) {
			if err := c.CheckUnsharedIndexID(id); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckUnsharedIndexID fails if several objects have id.
func (c *Catalog) CheckUnsharedIndexID(id IndexID) error {
	if !c.MayShareIndexID(id) {
		return nil
	}
	return c.checkSoleOwner(id, c.ListIndexIDOwners(id))
}

// CheckOwnRows fails if another object has the index ID of the rows of table, which can be a definition that c has replaced.
func (c *Catalog) CheckOwnRows(table *Table) error {
	if !c.MayShareIndexID(table.Primary.ID) {
		return nil
	}
	others := slices.DeleteFunc(c.ListIndexIDOwners(table.Primary.ID), func(owner Relation) bool {
		return owner.Table != nil && owner.Index == nil && owner.Table.OID == table.OID
	})
	return c.checkSoleOwner(table.Primary.ID, append(others, Relation{Table: table}))
}

// SharedIndexIDAdvice is the next step for objects that share an index ID.
const SharedIndexIDAdvice = "Drop one of them, or give it new storage with TRUNCATE, REINDEX INDEX or ALTER SEQUENCE ... RESTART WITH an unused value. " +
	"To export a table first, drop the other object in a transaction, copy the table, and roll back."

func (c *Catalog) checkSoleOwner(id IndexID, owners []Relation) error {
	if len(owners) < 2 {
		return nil
	}
	var names []string
	for _, owner := range owners {
		names = append(names, fmt.Sprintf("%s %s", owner.GetKindName(), Names{Catalog: c}.FormatRelation(owner)))
	}
	return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "%s share index ID %d", strings.Join(names, " and "), id).
		WithDetail("An earlier release gave them the same storage, so each would read and change the data of the other.").
		WithHint(SharedIndexIDAdvice)
}
