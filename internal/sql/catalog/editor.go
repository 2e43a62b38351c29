package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Editor derives new catalogs from an existing one. They share all unchanged objects, and
// catalogs returned earlier stay valid.
type Editor struct {
	// OIDFloor applies to AllocateOIDs.
	OIDFloor OIDFloor
	current  *Catalog
	counters counters
	// temporaryCounters allocates for schema pg_temp. It is zero until its first use.
	temporaryCounters   counters
	isUnlimited         bool // MaxStoredSize does not apply.
	hasRepairedCounters bool
}

// NewEditor returns an editor whose current catalog is source.
func NewEditor(source *Catalog) *Editor {
	return &Editor{current: source, counters: source.counters, temporaryCounters: source.temporaryCounters}
}

// GetCatalog returns the catalog with every Put and Remove so far.
func (e *Editor) GetCatalog() *Catalog { return e.current }

// getCounters returns the counters for the objects of a schema. Those of pg_temp leave the stored catalog unchanged.
func (e *Editor) getCounters(schemaOID OID) *counters {
	if schemaOID != TemporarySchemaOID {
		e.repairCounters()
		return &e.counters
	}
	if e.temporaryCounters.nextOID == 0 {
		e.temporaryCounters = e.current.computeTemporaryCounters()
	}
	return &e.temporaryCounters
}

// AllocateOIDs returns the first of count consecutive unused OIDs for an object of the given schema.
func (e *Editor) AllocateOIDs(schemaOID OID, count int) OID {
	source := e.getCounters(schemaOID)
	source.nextOID = e.OIDFloor.skipOIDs(source.nextOID) + OID(count)
	return source.nextOID - OID(count)
}

// AllocateIndexID returns an unused index ID for an object of the given schema. Only pg_temp ever reuses one.
func (e *Editor) AllocateIndexID(schemaOID OID) IndexID {
	source := e.getCounters(schemaOID)
	source.nextIndexID++
	return source.nextIndexID - 1
}

// IsUnchanged reports whether the catalog already holds an object that equals object.
func (e *Editor) IsUnchanged(object Object) bool {
	current := e.current.GetObject(object.GetHeader().OID)
	if current == implicitPublicSchema {
		return encodeObject(object) == encodeObject(current)
	}
	return encodeObject(object) == e.current.getRecord(object.GetHeader().OID)
}

// Put adds object, or replaces the object with the same OID. The catalog holds a decoded copy with its derived
// fields set, so the caller may continue to modify object.
func (e *Editor) Put(object Object) error {
	if e.counters.nextOID >= types.CITextOID || e.counters.nextIndexID >= keys.FirstTemporaryIndexID {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "the database has used all %d object identifiers", types.CITextOID).MarkRestriction()
	}
	oid := object.GetHeader().OID
	record := encodeObject(object)
	if record == e.current.getRecord(oid) {
		return nil
	}
	if err := e.current.checkGrowth(len(record) - len(e.current.getRecord(oid))); err != nil && !e.isUnlimited {
		return err
	}
	added, err := e.current.decodeEntry(oid, record)
	if err != nil {
		return err
	}
	next := e.replaceEntry(oid, &added)
	if e.current.GetObject(oid) != nil {
		if err := next.relinkTypes(e.current.GetObject(oid), added.object); err != nil {
			return err
		}
	}
	if next.HasTemporaryObjects() && !IsTemporary(oid) {
		if err := next.checkNoTemporaryDependency(added.object); err != nil {
			return err
		}
	}
	next.temporaryCounters = e.temporaryCounters
	e.current = next
	return nil
}

// MaxStoredSize bounds the bytes of a catalog's records, because a query node loads all of them for a first query.
const MaxStoredSize = 8 << 20

// checkGrowth fails if addedSize more bytes would exceed MaxStoredSize.
func (c *Catalog) checkGrowth(addedSize int) error {
	if addedSize > 0 && c.recordSize+addedSize > MaxStoredSize {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "the database's schema would exceed the limit of %d bytes", MaxStoredSize).MarkRestriction().
			WithHint("Drop unused objects.")
	}
	return nil
}

// Remove deletes the object with the given OID. The caller also removes every reference to it.
func (e *Editor) Remove(oid OID) { e.current = e.replaceEntry(oid, nil) }

// replaceEntry returns a copy of the catalog in which replacement, which may be nil, stands for oid.
func (e *Editor) replaceEntry(oid OID, replacement *entry) *Catalog {
	if !IsTemporary(oid) {
		e.repairCounters()
	}
	e.counters.isPublicExplicit = e.counters.isPublicExplicit || oid == PublicSchemaOID
	return e.current.withEntry(e.counters, e.current.findEntry(oid), replacement)
}

// relinkTypes decodes again the objects whose types hold the name or the definition of old, which current has replaced.
func (c *Catalog) relinkTypes(old, current Object) error {
	oid := current.GetHeader().OID
	if _, isSchema := current.(*Schema); isSchema && old.GetHeader().Name != current.GetHeader().Name {
		members := c.ListDependentObjects(oid)
		memberOIDs := make([]OID, len(members))
		for index, member := range members {
			memberOIDs[index] = member.GetHeader().OID
		}
		return c.decodeAgain(append(members, c.ListTypeUsers(memberOIDs...)...))
	}
	if GetDefinedType(current) == nil {
		return nil
	}
	return c.decodeAgain(c.ListTypeUsers(oid))
}

// decodeAgain gives objects new entries in c, which no other goroutine has yet.
func (c *Catalog) decodeAgain(objects []Object) error {
	var entries []*entry
	for _, object := range objects {
		if old := c.findEntry(object.GetHeader().OID); old.record != "" && !old.isPending {
			entries = append(entries, &entry{oid: old.oid, record: old.record, isPending: true})
			c.entries = c.entries.with(entryByOID{old.oid, entries[len(entries)-1]})
		}
	}
	return c.decodeEntries(slices.Values(entries))
}

// Clone returns a deep copy of an object of c, to be modified and passed to Editor.Put.
func Clone[T Object](c *Catalog, object T) (T, error) {
	decoded, err := c.decodeEntry(object.GetHeader().OID, encodeObject(object))
	if err != nil {
		return object, err
	}
	return decoded.object.(T), nil
}
