package catalog

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Record is the stored form of one object. In a result of Diff, an empty Value means deletion.
type Record struct {
	OID   OID
	Value string
}

// countersOID is the OID of the record that holds the allocation counters.
const countersOID OID = 0

var initialCounters = counters{nextOID: FirstUserOID, nextIndexID: keys.FirstUserIndexID, bindsByIdentity: true, hasNoOrphanKeys: true}

// Empty is the catalog of a new database: it has no records, and only the schema public.
var Empty = newCatalog(initialCounters, nil)

// newCatalog returns a catalog whose records, which are in ascending OID order, are not decoded yet.
func newCatalog(counters counters, records []Record) *Catalog {
	c := &Catalog{counters: counters}
	items := make([]entryByOID, 0, len(records)+1)
	if !counters.isPublicExplicit {
		items = append(items, entryByOID{PublicSchemaOID, &entry{oid: PublicSchemaOID, object: implicitPublicSchema}})
	}
	for _, record := range records {
		items = append(items, entryByOID{record.OID, &entry{oid: record.OID, record: record.Value, isPending: true}})
	}
	for _, item := range items {
		c.countEntry(item.entry, 1)
	}
	c.entries, c.hash = newSortedList(items), c.computeHash()
	return c
}

// Load returns the catalog that consists of records, which must be in ascending OID order.
func Load(records []Record) (*Catalog, error) {
	if len(records) == 0 {
		return Empty, nil
	}
	storedCounters := initialCounters
	if records[0].OID == countersOID {
		decoder := Empty.newDecoder(records[0].Value)
		storedCounters.code(&decoder)
		if err := decoder.finish(countersOID); err != nil {
			return nil, err
		}
		records = records[1:]
	}
	c := newCatalog(storedCounters, records)
	if err := c.decodeEntries(c.iterateEntries(0)); err != nil {
		return nil, err
	}
	for decoded := range c.iterateEntries(0) {
		c.decodedSize += decoded.decodedSize
	}
	c.sharedIndexIDs = c.findSharedIndexIDs()
	return c, nil
}

// decodeEntries sets the object of each pending entry from its record. Schemas come first, and the definition of a
// type is decoded at its first use.
func (c *Catalog) decodeEntries(entries iter.Seq[*entry]) error {
	for _, isSchemaPass := range [...]bool{true, false} {
		for e := range entries {
			if e.isPending && (getStoredKind(e.record) == recordSchema) == isSchemaPass {
				if err := c.decodePending(e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// decodePending clears isPending first, so that a type which contains itself is an error and not a recursion.
func (c *Catalog) decodePending(e *entry) error {
	e.isPending = false
	decoded, err := c.decodeEntry(e.oid, e.record)
	if err == nil {
		*e = decoded
	}
	return err
}

// decodeTypeDefiner decodes the object that defines the type with the given OID, if that is pending.
func (c *Catalog) decodeTypeDefiner(typeOID OID) error {
	if typeOID < FirstUserOID {
		return nil
	}
	// An object reserves the OIDs that follow its own.
	for offset := range OID(TypeOIDCount) {
		if definer := c.findEntry(typeOID - offset); definer != nil && definer.isPending {
			return c.decodePending(definer)
		} else if definer != nil {
			break
		}
	}
	return nil
}

// recordHeaderSize counts the format version and the kind.
const recordHeaderSize = 2

func getStoredKind(record string) byte {
	if len(record) < recordHeaderSize {
		return recordCounters
	}
	return record[1]
}

func (c *Catalog) newDecoder(record string) coder {
	if len(record) < recordHeaderSize || record[0] < formatVersion || record[0] > keyOrderFormatVersion {
		return coder{isDecoding: true, catalog: c, err: fmt.Errorf("the format version is not from %d to %d", formatVersion, keyOrderFormatVersion)}
	}
	return coder{isDecoding: true, catalog: c, input: record[recordHeaderSize:]}
}

// finish returns the error, if any, of decoding the record with the given OID.
func (c *coder) finish(oid OID) error {
	if c.input != "" {
		c.fail("%d bytes follow the last field", len(c.input))
	}
	if c.err != nil {
		return sqlstate.Errorf(sqlstate.DataCorrupted, "catalog record %d is invalid: %v", oid, c.err)
	}
	return nil
}

func (c *Catalog) decodeEntry(oid OID, record string) (entry, error) {
	decoder := c.newDecoder(record)
	object := newObject(getStoredKind(record))
	if object == nil {
		decoder.fail("unknown record kind %d", getStoredKind(record))
		return entry{}, decoder.finish(oid)
	}
	object.GetHeader().OID = oid
	var fields []taggedField
	if record[0] >= taggedFormatVersion {
		codeSlice(&decoder, &fields, (*taggedField).code)
	}
	object.code(&decoder)
	decoder.decodeTaggedFields(object, fields)
	if table, ok := object.(*Table); ok {
		table.record = record
		// 063643c6 has kept such lists.
		table.RemoveDroppedColumnACLs()
	}
	if decoder.err == nil {
		decoder.err = c.deriveFields(object)
	}
	return entry{oid: oid, object: object, record: record, decodedSize: decoder.decodedSize, typeDefinerOIDs: decoder.typeDefinerOIDs}, decoder.finish(oid)
}

// deriveFields sets the fields of a decoded object that are not stored.
func (c *Catalog) deriveFields(object Object) error {
	header := object.GetHeader()
	if kind := getRecordKind(object); kind == recordSchema || kind == recordDatabase || kind == recordRole {
		return nil
	}
	schema := c.GetSchema(header.SchemaOID)
	if schema == nil {
		return fmt.Errorf("schema %d does not exist", header.SchemaOID)
	}
	arrayOID := header.OID + arrayTypeOffset
	switch object := object.(type) {
	case *Extension:
		if header.OID == types.CITextOID {
			object.Type = types.NewCITextType(schema.Name)
		}
	case *Enum:
		object.Type = types.NewEnumType(header.OID, arrayOID, schema.Name, header.Name, object.Labels)
	case *Table:
		if object.Kind == KindDomain {
			return object.deriveDomainType(schema)
		}
		object.RowType = types.NewCompositeType(header.OID+rowTypeOffset, arrayOID, schema.Name, header.Name, object.getFields())
		return object.deriveKeyTypes()
	}
	return nil
}

func (t *Table) deriveDomainType(schema *Schema) error {
	if len(t.Columns) != 1 {
		return fmt.Errorf("a domain has %d columns", len(t.Columns))
	}
	t.RowType = types.NewDomainType(types.Domain{
		OID: t.OID + rowTypeOffset, ArrayOID: t.OID + arrayTypeOffset, Schema: schema.Name, Name: t.Name,
		Base: t.Columns[0].GetCollatedType(), Default: t.Columns[0].GetDefault(),
	})
	return nil
}

func (t *Table) deriveKeyTypes() error {
	for index := range t.IterateIndexes() {
		for i := range index.Keys {
			if key := &index.Keys[i]; key.ColumnID != 0 {
				column := t.GetColumn(key.ColumnID)
				if column == nil {
					return errors.New("an index key names a dropped column")
				}
				key.Type = column.Type
			}
		}
	}
	return nil
}

func encodeObject(object Object) string {
	return encodeRecord(getRecordKind(object), object.code, encodeTaggedFields(object)...)
}

func encodeRecord(kind byte, code func(*coder), taggedFields ...taggedField) string {
	encoder := coder{output: []byte{formatVersion, kind}}
	if len(taggedFields) > 0 {
		encoder.output[0] = selectFormatVersion(taggedFields)
		codeSlice(&encoder, &taggedFields, (*taggedField).code)
	}
	code(&encoder)
	return string(encoder.output)
}

// getCountersRecord returns a record with an empty Value while the counters are those of a new database.
func (c *Catalog) getCountersRecord() Record {
	if c.counters == initialCounters {
		return Record{OID: countersOID}
	}
	return Record{countersOID, encodeRecord(recordCounters, c.counters.code)}
}

// ListRecords returns the records of the catalog in OID order, temporary objects included.
func (c *Catalog) ListRecords() []Record {
	records := append(make([]Record, 0, c.entryCount+1), c.getCountersRecord())
	for e := range c.iterateEntries(0) {
		records = append(records, Record{e.oid, e.record})
	}
	return slices.DeleteFunc(records, func(record Record) bool { return record.Value == "" })
}

// Diff returns the writes that turn the stored records of before into those of after.
func Diff(before, after *Catalog) []Record {
	var changes []Record
	if before.counters != after.counters {
		changes = append(changes, after.getCountersRecord())
	}
	old, current := before.entries.listUnsharedItems(after.entries)
	// The records that were migrated in memory are not known, so the end of a migration writes all of them.
	writesAll := before.NeedsMigration() && !after.NeedsMigration()
	if writesAll {
		old, current = before.entries.listItems(), after.entries.listItems()
	}
	for len(old)+len(current) > 0 {
		var oldRecord, record Record
		isInOld := len(current) == 0 || len(old) > 0 && old[0].oid <= current[0].oid
		isInCurrent := len(old) == 0 || len(current) > 0 && current[0].oid <= old[0].oid
		if isInOld {
			oldRecord, record.OID, old = Record{old[0].oid, old[0].entry.record}, old[0].oid, old[1:]
		}
		if isInCurrent {
			record, current = Record{current[0].oid, current[0].entry.record}, current[1:]
		}
		if !IsTemporary(record.OID) && (record.Value != oldRecord.Value || writesAll && record.Value != "") {
			changes = append(changes, record)
		}
	}
	return changes
}
