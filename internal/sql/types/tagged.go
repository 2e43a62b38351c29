package types

import "encoding/binary"

// TaggedField selects one value of a sequence of (varint ID, stored value) pairs.
type TaggedField struct {
	ID   uint64
	Slot int // Index into the output.
	Type *Type
	// MissingValue stands in if the sequence has no pair with the ID.
	MissingValue Datum
}

// DecodeTaggedValues writes the values of fields to output, where they alias data. Both fields and data are in
// ascending ID order, and it reads no further than the last field.
//
// This is the inner loop of every scan, so it handles integers and short strings without a call.
func DecodeTaggedValues(data []byte, fields []TaggedField, output []Datum) (err error) {
	position := 0
	for i := range fields {
		field := &fields[i]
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
			if position = start + int(fixedSizes[tag]); position == start {
				_, size := locatePayload(data[start:])
				position += size
			}
			if position <= start || position > len(data) {
				return newCorruptionError()
			}
			if id < field.ID {
				continue
			}
			switch value := &output[field.Slot]; {
			case tag >= valueSmallInt:
				*value = NewInt(int64(tag - valueSmallInt))
			case tag >= valueShortBytes:
				*value = NewBytes(data[start+1 : position])
			case tag < valueFloat && tag != valueNull:
				*value = NewInt(readBigEndian(data[start+1 : position]))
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

// fixedSizes has the size of a stored value by its first byte, or 0 if a length follows that byte.
var fixedSizes = func() (sizes [256]uint8) {
	for tag := range sizes {
		switch {
		case tag >= valueSmallInt:
			sizes[tag] = 1
		case tag >= valueShortBytes:
			sizes[tag] = uint8(1 + tag - valueShortBytes)
		case tag < valueFloat:
			sizes[tag] = uint8(1 + tag)
		}
	}
	return sizes
}()
