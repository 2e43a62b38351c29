package exec

import (
	"hash/maphash"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// CopyField identifies the column that a field of COPY FROM fills, and the encoding of its values. It retains no catalog object.
type CopyField struct {
	NameHash, TypeHash uint64
	// LayoutHash is TypeHash without the distinction between timestamp and timestamptz, whose bytes differ only in meaning.
	LayoutHash uint64
}

var copyFieldSeed = maphash.MakeSeed()

// ListDefaultCopyFields returns the fields of a COPY into definition that has no column list.
func ListDefaultCopyFields(definition *catalog.Table) []CopyField {
	return listCopyFields(definition, listDefaultCopyPositions(definition))
}

func listCopyFields(definition *catalog.Table, positions []int) []CopyField {
	fields := make([]CopyField, len(positions))
	for index, position := range positions {
		fields[index] = makeCopyField(definition.Columns[position].Name, definition.Columns[position].Type)
	}
	return fields
}

func makeCopyField(name string, fieldType *types.Type) CopyField {
	return CopyField{NameHash: maphash.String(copyFieldSeed, name), TypeHash: hashEncoding(fieldType, false), LayoutHash: hashEncoding(fieldType, true)}
}

// hashEncoding returns equal hashes for types whose values a client encodes alike.
func hashEncoding(t *types.Type, ignoresTimeZone bool) (hash uint64) {
	switch t.Family {
	case types.FamilyText, types.FamilyBPChar, types.FamilyCIText, types.FamilyEnum, types.FamilyJSON:
		return uint64(types.Text.OID)
	case types.FamilyNetwork:
		return uint64(types.Inet.OID)
	case types.FamilyBitString:
		return uint64(types.VarBit.OID)
	case types.FamilyTimestampTZ:
		if ignoresTimeZone {
			return uint64(types.Timestamp.OID)
		}
	case types.FamilyArray:
		return maphash.Comparable(copyFieldSeed, hashEncoding(t.Element, ignoresTimeZone))
	case types.FamilyRange:
		return maphash.Comparable(copyFieldSeed, [...]uint64{uint64(t.Family), hashEncoding(t.Subtype, ignoresTimeZone)})
	case types.FamilyRecord:
		for _, field := range t.Fields {
			hash = maphash.Comparable(copyFieldSeed, [...]uint64{hash, maphash.String(copyFieldSeed, field.Name), hashEncoding(field.Type, ignoresTimeZone)})
		}
		return hash
	}
	return uint64(t.OID)
}
