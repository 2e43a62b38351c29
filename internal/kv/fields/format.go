// Package fields is the framing of a row value, and the filter and projection that storage applies to it. It knows
// integers, decimals, floats and byte strings, and nothing of SQL. This is a stored format:
//
//	row    <header byte>(<field ID as a varint><value>)*, in ascending ID order
//	value  <tag>[<payload length as a varint>]<payload>
package fields

import "encoding/binary"

// RowHeader is the version of the format. It also keeps a row without fields from being empty.
const RowHeader = 1

// The first byte of a value, from which its length follows.
const (
	TagNull = 0x00 // 0x01 to 0x08 start a big-endian integer of that many bytes.
	// TagFloat and the tags up to TagShortBytes are followed by the payload's length.
	TagFloat   = 0x09 // The bits, big-endian, without trailing zero bytes.
	TagBytes   = 0x0a
	TagDecimal = 0x0b // Varints: 4 * scale + form + 1, and the coefficient. The form of a finite value is 0.
	// TagOpaque is the first of the tags whose payload only the writer understands.
	TagOpaque     = 0x0c
	TagShortBytes = 0x11 // Plus the length, followed by the bytes.
	TagSmallInt   = 0x80 // Plus the integer.
)

// FixedSizes has the size of a value by its tag, or 0 if a length follows the tag.
var FixedSizes = func() (sizes [256]uint8) {
	for tag := range sizes {
		switch {
		case tag >= TagSmallInt:
			sizes[tag] = 1
		case tag >= TagShortBytes:
			sizes[tag] = uint8(1 + tag - TagShortBytes)
		case tag < TagFloat:
			sizes[tag] = uint8(1 + tag)
		}
	}
	return sizes
}()

// AppendByteString appends a value that holds text.
func AppendByteString[Text string | []byte](output []byte, text Text) []byte {
	if len(text) < TagSmallInt-TagShortBytes {
		return append(append(output, TagShortBytes+byte(len(text))), text...)
	}
	return append(binary.AppendUvarint(append(output, TagBytes), uint64(len(text))), text...)
}

// LocatePayload returns the bounds of the first value's payload. end is -1 if data is truncated.
func LocatePayload(data []byte) (start, end int) {
	if len(data) == 0 {
		return 0, -1
	}
	start, length := 1, uint64(FixedSizes[data[0]])-1
	if FixedSizes[data[0]] == 0 {
		var size int
		if length, size = binary.Uvarint(data[1:]); size <= 0 {
			return 0, -1
		}
		start += size
	}
	if length > uint64(len(data)-start) {
		return 0, -1
	}
	return start, start + int(length)
}

// ReadBigEndian returns the signed integer in data, which has 1 to 8 bytes.
func ReadBigEndian(data []byte) int64 {
	value := int64(int8(data[0]))
	for _, next := range data[1:] {
		value = value<<8 | int64(next)
	}
	return value
}

// Location is where a row holds one field. End is 0 if the row has no such field.
type Location struct {
	// Start is the offset of the field's ID.
	Start, ValueStart, End int
}

// Locate finds the fields with the given ascending IDs, and reports whether row is well-formed as far as it has read.
//
// This is the inner loop of every scan, so it handles one-byte IDs and lengths without a call.
func Locate(row []byte, ids []uint64, locations []Location) bool {
	position := 1
	for index, expectedID := range ids {
		location := &locations[index]
		location.End = 0
		for position+1 < len(row) {
			start := position
			id, valueStart := uint64(row[start]), start+1
			if id >= 0x80 {
				var size int
				if id, size = binary.Uvarint(row[start : len(row)-1]); size <= 0 {
					return false
				}
				valueStart = start + size
			}
			if id > expectedID {
				break
			}
			if size := FixedSizes[row[valueStart]]; size != 0 {
				position = valueStart + int(size)
			} else if valueStart+1 < len(row) && row[valueStart+1] < 0x80 {
				position = valueStart + 2 + int(row[valueStart+1])
			} else if _, end := LocatePayload(row[valueStart:]); end >= 0 {
				position = valueStart + end
			} else {
				return false
			}
			if id == expectedID {
				location.Start, location.ValueStart, location.End = start, valueStart, position
				break
			}
		}
	}
	return position <= len(row) && position+1 != len(row)
}

// FindLastID returns the ID of the last well-formed field of row, or 0.
func FindLastID(row []byte) (lastID uint64) {
	for position := 1; position < len(row); {
		id, idSize := binary.Uvarint(row[position:])
		if idSize <= 0 {
			break
		}
		_, valueSize := LocatePayload(row[position+idSize:])
		if valueSize < 0 {
			break
		}
		lastID, position = id, position+idSize+valueSize
	}
	return lastID
}
