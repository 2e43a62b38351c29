package exec

import (
	"hash/maphash"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// CopyField identifies the column that a field of COPY FROM fills, and the encoding of its values. It retains no catalog object.
type CopyField struct{ NameHash, TypeHash uint64 }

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
	return CopyField{NameHash: maphash.String(copyFieldSeed, name), TypeHash: hashEncoding(fieldType)}
}

// hashEncoding returns equal hashes for types whose values a client encodes alike.
func hashEncoding(t *types.Type) (hash uint64) {
	switch t.Family {
	case types.FamilyText, types.FamilyCIText, types.FamilyEnum:
		return uint64(types.Text.OID)
	case types.FamilyArray:
		return maphash.Comparable(copyFieldSeed, hashEncoding(t.Element))
	case types.FamilyRecord:
		for _, field := range t.Fields {
			encoded := makeCopyField(field.Name, field.Type)
			hash = maphash.Comparable(copyFieldSeed, [...]uint64{hash, encoded.NameHash, encoded.TypeHash})
		}
		return hash
	}
	return uint64(t.OID)
}
