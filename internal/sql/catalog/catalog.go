// Package catalog holds the schema of one database as an immutable value.
//
// A Catalog contains no database name and its OIDs are allocated deterministically, so databases that ran the same
// DDL have equal records and can share one Catalog. Load builds one from stored records, and an Editor derives a
// new one without modifying its source. The cost of an edit or a lookup is logarithmic in the number of objects.
package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// Catalog is one version of a database's schema. It is safe for concurrent use.
type Catalog struct {
	counters counters
	entries  sortedList[entryByOID] // Temporary objects come last.
	// temporaryCounters caches computeTemporaryCounters, or is zero.
	temporaryCounters counters
	// entryCount, recordSize and decodedSize sum up entries, and the two hashes the stored and the temporary ones.
	entryCount, recordSize, decodedSize int
	storedHash, temporaryHash           Hash
	hash                                Hash
	// temporarySize is the memory of the temporary objects, and editedSize that of all edits since the catalog was loaded.
	temporarySize, editedSize int

	names           directory[nameEntry]
	constraintNames directory[constraintName]
	mentions        directory[mention]
	dependents      directory[dependent]

	edgesOnce sync.Once
	edges     []DependencyEdge

	// sharedIndexIDs is set by Load, and inherited by each edit.
	sharedIndexIDs []IndexID

	// PrintedExpressions belongs to package deparse. It has at most one entry for each stored expression.
	PrintedExpressions sync.Map
	// RoutineEffects belongs to package binder. It has at most one entry for each function and type.
	RoutineEffects sync.Map
}

// counters is the allocation state of a catalog. It is stored as the record with OID 0.
type counters struct {
	nextOID     OID
	nextIndexID IndexID
	// isPublicExplicit is false while schema public exists unmodified, and therefore has no record.
	isPublicExplicit bool
	// bindsByIdentity is false until the first schema change of a catalog of format 1, whose stored text names functions
	// and parameters. Each load migrates such a catalog in memory.
	bindsByIdentity bool
	// hasNoOrphanKeys is false in a catalog of format 1 or 2, until the index IDs from nextIndexID on are known to have no keys.
	hasNoOrphanKeys bool
	// recoveryCount counts the forced recoveries of the home range while the database was split.
	recoveryCount uint32
	// defaultOrder is stored here because it never changes, and precedes every object.
	defaultOrder collation.Order
}

// entry is an object with its stored form. Catalogs share it once it is decoded.
type entry struct {
	oid    OID
	object Object
	record string // Empty for the implicit schema public.
	// decodedSize is coder.decodedSize of record.
	decodedSize int
	// typeDefinerOIDs are the objects whose types object points to. It must be decoded again when one of them changes.
	typeDefinerOIDs []OID
	isPending       bool // decodeEntries has yet to set object.
}

type entryByOID struct {
	oid   OID
	entry *entry
}

func (a entryByOID) compare(b entryByOID) int { return cmp.Compare(a.oid, b.oid) }

// findEntry returns the entry with the given OID, or nil.
func (c *Catalog) findEntry(oid OID) *entry {
	if found, _ := c.entries.findFirst(entryByOID{oid: oid}); found.oid == oid {
		return found.entry
	}
	return nil
}

// iterateEntries yields the entries from firstOID on.
func (c *Catalog) iterateEntries(firstOID OID) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		c.entries.iterateFrom(entryByOID{oid: firstOID})(func(item entryByOID) bool { return yield(item.entry) })
	}
}

// withEntry returns a catalog with the given counters, in which added stands for removed. Either may be nil.
func (c *Catalog) withEntry(counters counters, removed, added *entry) *Catalog {
	next := &Catalog{counters: counters, entries: c.entries, entryCount: c.entryCount, recordSize: c.recordSize, decodedSize: c.decodedSize,
		storedHash: c.storedHash, temporaryHash: c.temporaryHash, temporarySize: c.temporarySize, editedSize: c.editedSize + editOverhead,
		sharedIndexIDs: c.sharedIndexIDs}
	next.countEntry(removed, -1)
	next.countEntry(added, 1)
	if added != nil {
		next.entries = c.entries.with(entryByOID{added.oid, added})
	} else if removed != nil {
		next.entries = c.entries.without(entryByOID{oid: removed.oid})
	}
	next.hash = next.computeHash()
	next.names.setEdited(c.names.getList(c), removed, added)
	next.constraintNames.setEdited(c.constraintNames.getList(c), removed, added)
	next.mentions.setEdited(c.mentions.getList(c), removed, added)
	next.dependents.setEdited(c.dependents.getList(c), removed, added)
	return next
}

// countEntry adds e, which may be nil, to the sums if sign is 1, and subtracts it if sign is -1.
func (c *Catalog) countEntry(e *entry, sign int) {
	if e == nil {
		return
	}
	c.entryCount, c.recordSize = c.entryCount+sign, c.recordSize+sign*len(e.record)
	c.decodedSize += sign * e.decodedSize
	size := bytesPerObject + bytesPerRecordByte*len(e.record)
	c.editedSize += max(0, sign*size)
	if IsTemporary(e.oid) {
		c.temporarySize += sign * size
		c.temporaryHash.toggleRecord(Record{e.oid, e.record})
	} else {
		c.storedHash.toggleRecord(Record{e.oid, e.record})
	}
}

func findObject[T Object](c *Catalog, space namespace, schemaOID OID, name string) (object T) {
	key := nameEntry{name: name, schemaOID: schemaOID, namespace: space}
	if found, exists := c.names.getList(c).findFirst(key); exists && found.hasSameName(key) {
		return getObject[T](c, found.objectOID)
	}
	return object
}

// HasOtherObjectNamed reports whether a user object of any kind and schema, other than excludedOID, has the name. It seeks in
// each namespace of each schema.
func (c *Catalog) HasOtherObjectNamed(name string, excludedOID OID) bool {
	names := c.names.getList(c)
	for first, exists := names.findFirst(nameEntry{}); exists; {
		key := nameEntry{name: name, schemaOID: first.schemaOID, namespace: first.namespace}
		for found := range names.iterateFrom(key) {
			if !found.hasSameName(key) {
				break
			}
			// The entry of an index or a statistics object leads to its table.
			if found.objectOID != excludedOID && c.GetObject(found.objectOID).GetHeader().Name == name {
				return true
			}
		}
		first, exists = names.findFirst(nameEntry{schemaOID: first.schemaOID + 1, namespace: first.namespace})
	}
	return false
}

// GetObject returns the user object, system schema or system relation with the given OID, or nil.
func (c *Catalog) GetObject(oid OID) Object {
	if found := c.findEntry(oid); found != nil {
		return found.object
	}
	if oid < FirstUserOID {
		return getSystemObjects().byOID[oid]
	}
	return nil
}

func getObject[T Object](c *Catalog, oid OID) T {
	object, _ := c.GetObject(oid).(T)
	return object
}

// GetSchema returns the schema with the given OID, or nil.
func (c *Catalog) GetSchema(oid OID) *Schema { return getObject[*Schema](c, oid) }

// GetTable returns the table, view or system relation with the given OID, or nil.
func (c *Catalog) GetTable(oid OID) *Table { return getObject[*Table](c, oid) }

// GetSequence returns the sequence with the given OID, or nil.
func (c *Catalog) GetSequence(oid OID) *Sequence { return getObject[*Sequence](c, oid) }

// GetEnum returns the enum with the given OID, or nil.
func (c *Catalog) GetEnum(oid OID) *Enum { return getObject[*Enum](c, oid) }

// GetFunction returns the user-defined function with the given OID, or nil.
func (c *Catalog) GetFunction(oid OID) *Function { return getObject[*Function](c, oid) }

// GetSchemaName returns the name of the schema that holds object.
func (c *Catalog) GetSchemaName(object Object) string {
	return c.GetSchema(object.GetHeader().SchemaOID).Name
}

// IterateObjects yields the user objects of type T in OID order, which is creation order. T may be Object.
func IterateObjects[T Object](c *Catalog) iter.Seq[T] {
	return func(yield func(T) bool) {
		for e := range c.iterateEntries(0) {
			if object, ok := e.object.(T); ok && !yield(object) {
				return
			}
		}
	}
}

// InboundForeignKey is a foreign key together with the referencing table that declares it.
type InboundForeignKey struct {
	Table      *Table
	ForeignKey *ForeignKey
}

// GetInboundForeignKeys returns the foreign keys that reference table, including its own, in creation order.
func (c *Catalog) GetInboundForeignKeys(table *Table) []InboundForeignKey {
	var inbound []InboundForeignKey
	for found := range c.mentions.getList(c).iterateFrom(mention{relationship: hasForeignKeyTo, oid: table.OID}) {
		if found.oid != table.OID {
			break
		}
		referencing := c.GetTable(found.objectOID)
		for _, key := range referencing.ForeignKeys {
			if key.ReferencedTableOID == table.OID {
				inbound = append(inbound, InboundForeignKey{referencing, key})
			}
		}
	}
	slices.SortFunc(inbound, func(a, b InboundForeignKey) int { return cmp.Compare(a.ForeignKey.OID, b.ForeignKey.OID) })
	return inbound
}

// ListDependentObjects returns, in OID order, the objects that depend on the object or part with the given OID, themselves
// or by a part. The table that has that OID or that part is always among them.
func (c *Catalog) ListDependentObjects(oid OID) []Object {
	var oids []OID
	if table := cmp.Or(c.GetTable(oid), c.GetOwningTable(oid)); table != nil {
		oids = append(oids, table.OID)
	}
	for found := range c.dependents.getList(c).iterateFrom(dependent{oid: oid}) {
		if found.oid != oid {
			break
		}
		oids = append(oids, found.objectOID)
	}
	slices.Sort(oids)
	objects := make([]Object, 0, len(oids))
	for _, objectOID := range slices.Compact(oids) {
		objects = append(objects, c.GetObject(objectOID))
	}
	return objects
}

// ListTypeUsers returns, in OID order, the objects that hold a type which one of definerOIDs defines, at any depth.
func (c *Catalog) ListTypeUsers(definerOIDs ...OID) []Object {
	isUser := map[OID]bool{}
	for pending := slices.Clone(definerOIDs); len(pending) > 0; pending = pending[1:] {
		for found := range c.dependents.getList(c).iterateFrom(dependent{oid: pending[0]}) {
			if found.oid != pending[0] {
				break
			}
			if !isUser[found.objectOID] && slices.Contains(c.findEntry(found.objectOID).typeDefinerOIDs, found.oid) {
				isUser[found.objectOID], pending = true, append(pending, found.objectOID)
			}
		}
	}
	var users []Object
	for _, oid := range slices.Sorted(maps.Keys(isUser)) {
		users = append(users, c.GetObject(oid))
	}
	return users
}

// GetOwnedSequences returns the sequences of the serial, identity and OWNED BY columns of table.
func (c *Catalog) GetOwnedSequences(table *Table) []*Sequence {
	var owned []*Sequence
	for _, object := range c.ListDependentObjects(table.OID) {
		if sequence, isSequence := object.(*Sequence); isSequence && sequence.OwnerTableOID == table.OID {
			owned = append(owned, sequence)
		}
	}
	return owned
}

// HasAllocatedIndexID reports whether this catalog or an earlier version of it has used id.
func (c *Catalog) HasAllocatedIndexID(id IndexID) bool { return id < c.counters.nextIndexID }

// editOverhead is the memory of the list nodes that one edit copies.
const bytesPerObject, bytesPerRecordByte, editOverhead = 256, 12, 4 << 10

// bytesPerElement covers what is derived from an element of an object's list, such as a column's field of the row type.
const bytesPerElement = 64

// GetMemorySize estimates the heap bytes that the catalog retains. Its texts alias the records, and may be printed once.
func (c *Catalog) GetMemorySize() int {
	return 3*bytesPerObject*c.entryCount + 2*c.recordSize + c.decodedSize
}

// GetTemporarySize returns the temporary objects' part of GetMemorySize.
func (c *Catalog) GetTemporarySize() int { return c.temporarySize }

// GetUnsharedSize estimates the heap bytes that c retains besides those of base, from which it was normally derived.
func (c *Catalog) GetUnsharedSize(base *Catalog) int {
	if size := c.editedSize - base.editedSize; size >= 0 {
		return min(size, bytesPerObject*c.entryCount+bytesPerRecordByte*c.recordSize)
	}
	return c.temporarySize
}
