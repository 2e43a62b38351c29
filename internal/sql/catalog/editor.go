package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Editor derives new catalogs from an existing one. Every edit copies the two sorted directories and shares
// all unchanged objects, so catalogs returned earlier stay valid.
type Editor struct {
	current  *Catalog
	counters counters
}

// NewEditor returns an editor whose current catalog is source.
func NewEditor(source *Catalog) *Editor { return &Editor{current: source, counters: source.counters} }

// GetCatalog returns the catalog with every Put and Remove so far.
func (e *Editor) GetCatalog() *Catalog { return e.current }

// AllocateOIDs returns the first of count consecutive unused OIDs.
func (e *Editor) AllocateOIDs(count int) OID {
	first := e.counters.nextOID
	e.counters.nextOID += OID(count)
	return first
}

// AllocateTemporaryOID returns an unused OID for an object of schema pg_temp. It leaves the stored catalog unchanged.
func (e *Editor) AllocateTemporaryOID() OID {
	if temporary := e.current.getTemporaryEntries(); len(temporary) > 0 {
		return temporary[len(temporary)-1].oid + 1
	}
	return firstTemporaryOID
}

// AllocateIndexID returns an index ID that the database has never used.
func (e *Editor) AllocateIndexID() IndexID {
	e.counters.nextIndexID++
	return e.counters.nextIndexID - 1
}

// Put adds object, or replaces the object with the same OID. The catalog holds a decoded copy with its derived
// fields set, so the caller may continue to modify object.
func (e *Editor) Put(object Object) error {
	if e.counters.nextOID >= firstTemporaryOID {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "the database has used all %d object identifiers", firstTemporaryOID)
	}
	oid := object.GetHeader().OID
	record := encodeObject(object)
	if record == e.current.getRecord(oid) {
		return nil
	}
	if err := e.current.checkGrowth(len(record) - len(e.current.getRecord(oid))); err != nil {
		return err
	}
	isReplacement := e.current.GetObject(oid) != nil
	next := e.copyWithout(oid)
	added, err := next.decodeEntry(oid, record)
	if err != nil {
		return err
	}
	next.insertEntry(added)
	if isReplacement {
		if err := next.relinkTypes(added.object); err != nil {
			return err
		}
	}
	e.current = next
	return nil
}

// MaxStoredSize bounds the bytes of a catalog's records, because a query node loads all of them for a first query.
const MaxStoredSize = 8 << 20

// checkGrowth fails if addedSize more bytes would exceed MaxStoredSize.
func (c *Catalog) checkGrowth(addedSize int) error {
	if addedSize > 0 && c.getStoredSize()+addedSize > MaxStoredSize {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "the database's schema would exceed the limit of %d bytes", MaxStoredSize).
			WithHint("Drop unused objects.")
	}
	return nil
}

// Remove deletes the object with the given OID. The caller also removes every reference to it.
func (e *Editor) Remove(oid OID) { e.current = e.copyWithout(oid) }

func (e *Editor) copyWithout(oid OID) *Catalog {
	e.counters.isPublicExplicit = e.counters.isPublicExplicit || oid == PublicSchemaOID
	return &Catalog{
		counters: e.counters,
		entries:  slices.DeleteFunc(slices.Clone(e.current.entries), func(e entry) bool { return e.oid == oid }),
		names:    slices.DeleteFunc(slices.Clone(e.current.names), func(n nameEntry) bool { return n.objectOID == oid }),
	}
}

func (c *Catalog) insertEntry(added entry) {
	position, _ := c.findEntry(added.oid)
	c.entries = slices.Insert(c.entries, position, added)
	for _, name := range appendNames(nil, added.object) {
		position, _ := slices.BinarySearchFunc(c.names, name, compareNames)
		c.names = slices.Insert(c.names, position, name)
	}
}

// relinkTypes decodes again the objects that can hold a previous name or definition of changed in a type.
func (c *Catalog) relinkTypes(changed Object) error {
	kind := getRecordKind(changed)
	return c.decodeEntries(getDecodingPass(kind)+1, func(e *entry) bool { return e.usesUserTypes || kind == recordSchema })
}

// Clone returns a deep copy of an object of c, to be modified and passed to Editor.Put.
func Clone[T Object](c *Catalog, object T) (T, error) {
	decoded, err := c.decodeEntry(object.GetHeader().OID, encodeObject(object))
	clone, _ := decoded.object.(T)
	return clone, err
}

func (c *Catalog) getTemporaryEntries() []entry {
	start, _ := c.findEntry(firstTemporaryOID)
	return c.entries[start:]
}

// HasTemporaryObjects reports whether the catalog holds objects of schema pg_temp, which are never stored.
func (c *Catalog) HasTemporaryObjects() bool { return len(c.getTemporaryEntries()) > 0 }

// WithTemporaryObjects returns c, which has no temporary objects, together with those of source.
// An object whose types no longer exist is omitted.
func (c *Catalog) WithTemporaryObjects(source *Catalog) *Catalog {
	if !source.HasTemporaryObjects() {
		return c
	}
	next := &Catalog{counters: c.counters, entries: slices.Clone(c.entries), names: slices.Clone(c.names)}
	for _, temporary := range source.getTemporaryEntries() {
		if added, err := next.decodeEntry(temporary.oid, temporary.record); err == nil {
			next.insertEntry(added)
		}
	}
	return next
}
