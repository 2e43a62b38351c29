package types

import (
	"encoding/binary"

	"github.com/baltra/baltradb/internal/kv/fields"
)

// TaggedField selects one value of a sequence of (varint ID, stored value) pairs.
type TaggedField struct {
	ID   uint64
	Slot int // Index into the output.
	Type *Type
	// MissingValue stands in if the sequence has no pair with the ID.
	MissingValue Datum
}

// DecodeTaggedValues writes the values of selected to output, where they alias data. Both selected and data are in
// ascending ID order, and it reads no further than the last field.
//
// This is the inner loop of every scan, so it handles integers, short strings and small numerics without a call.
func DecodeTaggedValues(data []byte, selected []TaggedField, output []Datum) (err error) {
	position := 0
	for i := range selected {
		field := &selected[i]
		output[field.Slot] = field.MissingValue
		for position < len(data) {
			id, start := uint64(data[position]), position+1
			if id >= 0x80 {
				var size int
				if id, size = binary.Uvarint(data[position:]); size <= 0 {
					return newCorruptionError()
				}
				start = position + size
			}
			if id > field.ID {
				break
			}
			if start >= len(data) {
				return newCorruptionError()
			}
			tag := data[start]
			if position = start + int(fields.FixedSizes[tag]); position == start {
				if start+1 < len(data) && data[start+1] < 0x80 {
					position += 2 + int(data[start+1])
				} else {
					_, size := fields.LocatePayload(data[start:])
					position += size
				}
			}
			if position <= start || position > len(data) {
				return newCorruptionError()
			}
			if id < field.ID {
				continue
			}
			switch value := &output[field.Slot]; {
			case tag >= fields.TagSmallInt:
				*value = NewInt(int64(tag - fields.TagSmallInt))
			case tag >= fields.TagShortBytes:
				*value = NewBytes(data[start+1 : position])
			case tag < fields.TagFloat && tag != fields.TagNull:
				*value = NewInt(fields.ReadBigEndian(data[start+1 : position]))
			case tag == fields.TagDecimal && position-start > 3 && data[start+1]|data[start+2] < 0x80:
				coefficient, _ := binary.Varint(data[start+3 : position])
				*value = newSmallNumeric(int64(data[start+2]>>1), coefficient)
			default:
				if *value, _, err = field.Type.DecodeValue(data[start:position]); err != nil {
					return err
				}
			}
			break
		}
	}
	return nil
}

// CanRepresent reports whether value has the physical representation of t. It does not examine the contents, and accepts
// any value for the rarer families.
func (t *Type) CanRepresent(value Datum) bool {
	expected, isKnown := familyKinds[t.Family]
	return !isKnown || value.IsNull() || value.getKind() == expected
}

var familyKinds = map[Family]kind{
	FamilyBool: kindInt, FamilyInt: kindInt, FamilyOID: kindInt, FamilyDate: kindInt, FamilyTime: kindInt, FamilyTimestamp: kindInt, FamilyTimestampTZ: kindInt,
	FamilyText: kindBytes, FamilyBPChar: kindBytes, FamilyBytea: kindBytes, FamilyUUID: kindBytes, FamilyJSON: kindBytes, FamilyJSONB: kindBytes,
	FamilyFloat: kindFloat, FamilyEnum: kindFloat, FamilyNumeric: kindNumeric, FamilyInterval: kindInterval, FamilyTimeTZ: kindTimeTZ,
	FamilyArray: kindArray, FamilyRecord: kindRecord,
}
