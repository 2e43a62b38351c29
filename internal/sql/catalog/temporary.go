package catalog

import (
	"iter"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The objects of schema pg_temp belong to one session. They are part of that session's catalog, and are never stored.

func (c *Catalog) iterateTemporaryEntries() iter.Seq[*entry] {
	return c.iterateEntries(firstTemporaryOID)
}

// HasTemporaryObjects reports whether the catalog holds objects of schema pg_temp.
func (c *Catalog) HasTemporaryObjects() bool {
	_, exists := c.entries.findFirst(entryByOID{oid: firstTemporaryOID})
	return exists
}

// ListTemporaryObjects returns the objects of schema pg_temp in creation order.
func (c *Catalog) ListTemporaryObjects() []Object {
	var objects []Object
	for temporary := range c.iterateTemporaryEntries() {
		objects = append(objects, temporary.object)
	}
	return objects
}

// computeTemporaryCounters returns counters that follow every OID and index ID of schema pg_temp.
func (c *Catalog) computeTemporaryCounters() counters {
	next := counters{nextOID: firstTemporaryOID, nextIndexID: keys.FirstTemporaryIndexID}
	for temporary := range c.iterateTemporaryEntries() {
		next.nextOID = max(next.nextOID, temporary.oid+TypeOIDCount)
		next.skipIdentifiers(temporary.object)
	}
	return next
}

// ListStoredIndexes returns the primary index, even one of hidden row IDs, and the secondary indexes that have entries.
func (t *Table) ListStoredIndexes() []*Index {
	return slices.DeleteFunc(append([]*Index{t.Primary}, t.Indexes...), func(index *Index) bool { return index == nil || !index.IsStored() })
}

// checkNoTemporaryDependency fails if object, which other sessions see, references an object of schema pg_temp.
func (c *Catalog) checkNoTemporaryDependency(object Object) error {
	if slices.ContainsFunc(c.AppendEdges(nil, object), func(edge DependencyEdge) bool { return IsTemporary(edge.Referenced.OID) }) {
		return sqlstate.Unsupportedf(`a dependency of permanent object "%s" on a temporary object`, object.GetHeader().Name)
	}
	return nil
}

// WithoutTemporaryObjects returns the part of c that is stored.
func (c *Catalog) WithoutTemporaryObjects() *Catalog {
	stored := c
	for temporary := range c.iterateTemporaryEntries() {
		stored = stored.withEntry(c.counters, temporary, nil)
	}
	return stored
}

// HasSameStoredObjects reports whether c and other differ only in temporary objects.
func (c *Catalog) HasSameStoredObjects(other *Catalog) bool {
	return c.storedHash == other.storedHash && c.counters == other.counters
}

// WithTemporaryObjects returns c, which has no temporary objects, together with those of source. It omits an object
// that depends on one which another session has dropped or retyped.
func (c *Catalog) WithTemporaryObjects(source *Catalog) *Catalog {
	isOmitted := map[OID]bool{}
	isMissing := func(edge DependencyEdge) bool {
		if oid := edge.Referenced.OID; IsTemporary(oid) {
			return isOmitted[oid]
		}
		if id := edge.Referenced.ColumnID; id != 0 && c.GetTable(edge.Referenced.OID) != nil {
			old, current := source.GetTable(edge.Referenced.OID).GetColumn(id), c.GetTable(edge.Referenced.OID).GetColumn(id)
			return current == nil || current.Type.GetCatalogOID() != old.Type.GetCatalogOID()
		}
		return c.GetObject(edge.Referenced.OID) == nil && c.GetOwningTable(edge.Referenced.OID) == nil
	}
	for omittedCount := -1; omittedCount < len(isOmitted); {
		omittedCount = len(isOmitted)
		for temporary := range source.iterateTemporaryEntries() {
			if slices.ContainsFunc(source.AppendEdges(nil, temporary.object), isMissing) {
				isOmitted[temporary.oid] = true
			}
		}
	}
	next := c
	var typeUsers []Object
	for temporary := range source.iterateTemporaryEntries() {
		if isOmitted[temporary.oid] {
			continue
		}
		next = next.withEntry(c.counters, nil, temporary)
		if len(temporary.typeDefinerOIDs) > 0 {
			typeUsers = append(typeUsers, temporary.object)
		}
	}
	if err := next.decodeAgain(typeUsers); err != nil {
		return c
	}
	return next
}

// GetRelationSchemas is GetSearchedSchemas for a relation or a type, which pg_temp hides unless path lists it.
func (c *Catalog) GetRelationSchemas(path SearchPath, schemaName string) []*Schema {
	schemas := c.GetSearchedSchemas(path, schemaName)
	if schemaName == "" && c.HasTemporaryObjects() && !slices.Contains(path.Schemas, TemporarySchemaName) {
		return slices.Insert(schemas, 0, c.GetSchema(TemporarySchemaOID))
	}
	return schemas
}
