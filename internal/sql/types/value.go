package types

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The first byte of a stored value, from which its length follows without its type. This is a stored format.
const (
	valueNull = 0x00 // 0x01 to 0x08 start a big-endian integer of that many bytes.
	// valueFloat to valueRecord are followed by the payload's length as a varint, and the payload.
	valueFloat      = 0x09 // The bits, big-endian, without trailing zero bytes.
	valueBytes      = 0x0a
	valueNumeric    = 0x0b // Varints: 4 * scale + form + 1, and the coefficient.
	valueBigNumeric = 0x0c // A varint of 2 * scale + 1 if negative, and the coefficient's magnitude.
	valueInterval   = 0x0d // Varints: months, days, microseconds.
	valueTimeTZ     = 0x0e // Varints: time of day, offset.
	valueArray      = 0x0f // Varints: dimension count, each length and lower bound. Then the elements.
	valueRecord     = 0x10 // The fields.
	valueShortBytes = 0x11 // Plus the length, followed by the bytes.
	valueSmallInt   = 0x80 // Plus the integer.
)

// AppendValue appends the self-delimiting stored encoding of d, which may be NULL.
func AppendValue(output []byte, d Datum) []byte {
	switch d.getKind() {
	case kindNull:
		return append(output, valueNull)
	case kindInt:
		if d.word < valueSmallInt {
			return append(output, valueSmallInt+byte(d.word))
		}
		size := bits.Len64(uint64(d.Int()^d.Int()>>63))/8 + 1
		return appendBigEndian(append(output, byte(size)), d.word, size)
	case kindBytes:
		if d.word < valueSmallInt-valueShortBytes {
			return append(append(output, valueShortBytes+byte(d.word)), d.Text()...)
		}
		return append(binary.AppendUvarint(append(output, valueBytes), d.word), d.Text()...)
	}
	start := len(output)
	output, tag := appendPayload(append(output, 0, 0), d)
	var header [1 + binary.MaxVarintLen64]byte
	return slices.Replace(output, start, start+2, binary.AppendUvarint(append(header[:0], tag), uint64(len(output)-start-2))...)
}

func appendVarints(output []byte, values ...int64) []byte {
	for _, value := range values {
		output = binary.AppendVarint(output, value)
	}
	return output
}

func appendValues(output []byte, values []Datum) []byte {
	for _, value := range values {
		output = AppendValue(output, value)
	}
	return output
}

func appendPayload(output []byte, d Datum) (result []byte, tag byte) {
	switch d.getKind() {
	case kindFloat:
		zeroCount := bits.TrailingZeros64(d.word) / 8
		return appendBigEndian(output, d.word>>(8*zeroCount), 8-zeroCount), valueFloat
	case kindNumeric:
		value := d.Numeric()
		if value.Big == nil {
			return appendVarints(output, 4*int64(value.Scale)+int64(value.Form)+1, value.Small), valueNumeric
		}
		return append(appendVarints(output, 2*int64(value.Scale)+int64(1-value.Sign())/2), value.Big.Bytes()...), valueBigNumeric
	case kindInterval:
		value := d.Interval()
		return appendVarints(output, int64(value.Months), int64(value.Days), value.Microseconds), valueInterval
	case kindTimeTZ:
		return appendVarints(output, d.Int(), d.getExtra()), valueTimeTZ
	case kindArray:
		output = appendVarints(output, int64(len(d.Array().Dimensions)))
		for _, dimension := range d.Array().Dimensions {
			output = appendVarints(output, int64(dimension.Length), int64(dimension.LowerBound))
		}
		return appendValues(output, d.Array().Elements), valueArray
	}
	return appendValues(output, d.Record().Values), valueRecord
}

func newCorruptionError() error {
	return sqlstate.Errorf(sqlstate.DataCorrupted, "a stored value is truncated or malformed")
}

// locatePayload returns the bounds of the first value's payload. end is -1 if data is truncated.
func locatePayload(data []byte) (start, end int) {
	if len(data) == 0 {
		return 0, -1
	}
	start, length := 1, uint64(0)
	switch tag := data[0]; {
	case tag >= valueSmallInt:
	case tag >= valueShortBytes:
		length = uint64(tag - valueShortBytes)
	case tag < valueFloat:
		length = uint64(tag)
	default:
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

// SkipValue returns the bytes after the value at the start of data.
func SkipValue(data []byte) ([]byte, error) {
	if _, end := locatePayload(data); end >= 0 {
		return data[end:], nil
	}
	return nil, newCorruptionError()
}

// DecodeValue decodes the value at the start of data and returns the remaining bytes. The result aliases data,
// which must never be modified afterwards.
func (t *Type) DecodeValue(data []byte) (Datum, []byte, error) {
	start, end := locatePayload(data)
	if end < 0 {
		return Null, nil, newCorruptionError()
	}
	tag, payload, rest := data[0], data[start:end], data[end:]
	switch {
	case tag >= valueSmallInt:
		return NewInt(int64(tag - valueSmallInt)), rest, nil
	case tag >= valueShortBytes || tag == valueBytes:
		return NewBytes(payload), rest, nil
	case tag == valueNull:
		return Null, rest, nil
	case tag < valueFloat:
		return NewInt(readBigEndian(payload)), rest, nil
	}
	reader := payloadReader{data: payload}
	value := reader.decode(t, tag)
	if reader.isMalformed {
		return Null, nil, newCorruptionError()
	}
	return value, rest, nil
}

// payloadReader consumes the payload of one stored value.
type payloadReader struct {
	data        []byte
	isMalformed bool
}

func (r *payloadReader) readVarint() int64 {
	value, size := binary.Varint(r.data)
	r.data, r.isMalformed = r.data[max(size, 0):], r.isMalformed || size <= 0
	return value
}

func (r *payloadReader) readValue(valueType *Type) Datum {
	value, rest, err := valueType.DecodeValue(r.data)
	r.data, r.isMalformed = rest, r.isMalformed || err != nil
	return value
}

func (r *payloadReader) decode(t *Type, tag byte) Datum {
	switch tag {
	case valueFloat:
		var word [8]byte
		copy(word[:], r.data)
		return Datum{word: binary.BigEndian.Uint64(word[:]), tag: uint64(kindFloat)}
	case valueNumeric:
		header := r.readVarint()
		return NewNumeric(decimal.Decimal{Small: r.readVarint(), Scale: int32(header / 4), Form: decimal.Form(header%4 - 1)})
	case valueBigNumeric:
		header := r.readVarint()
		coefficient := new(big.Int).SetBytes(r.data)
		if header%2 == 1 {
			coefficient.Neg(coefficient)
		}
		return NewNumeric(decimal.FromBig(coefficient, int(header/2)))
	case valueInterval:
		return NewInterval(datetime.Interval{Months: int32(r.readVarint()), Days: int32(r.readVarint()), Microseconds: r.readVarint()})
	case valueTimeTZ:
		return NewTimeTZ(r.readVarint(), int(r.readVarint()))
	case valueArray:
		return r.decodeArray(t)
	}
	values := make([]Datum, len(t.Fields))
	for i := 0; i < len(values) && len(r.data) > 0; i++ { // Fields that were added later are NULL.
		values[i] = r.readValue(t.Fields[i].Type)
	}
	return NewRecord(t, values)
}

func (r *payloadReader) decodeArray(t *Type) Datum {
	dimensions := make([]Dimension, min(uint64(r.readVarint()), MaxDimensions+1))
	for i := range dimensions {
		dimensions[i] = Dimension{Length: int(r.readVarint()), LowerBound: int(r.readVarint())}
	}
	count, err := CountElements(dimensions)
	if err != nil || count > len(r.data) || t.Element == nil {
		r.isMalformed = true
		return Null
	}
	elements := make([]Datum, count)
	for i := range elements {
		elements[i] = r.readValue(t.Element)
	}
	return NewShapedArray(elements, dimensions)
}
