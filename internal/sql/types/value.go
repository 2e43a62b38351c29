package types

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The tags of the stored values that storage cannot compare. This is a stored format.
const (
	valueBigNumeric = fields.TagOpaque + iota // A varint of 2 * scale + 1 if negative, and the coefficient's magnitude.
	valueInterval                             // Varints: months, days, microseconds.
	valueTimeTZ                               // Varints: time of day, offset.
	valueArray                                // Varints: dimension count, each length and lower bound. Then the elements.
	valueRecord                               // The fields.
)

// AppendValue appends the self-delimiting stored encoding of d, which may be NULL.
func AppendValue(output []byte, d Datum) []byte {
	switch d.getKind() {
	case kindNull:
		return append(output, fields.TagNull)
	case kindInt:
		return fields.AppendInteger(output, d.GetInt())
	case kindBytes:
		return fields.AppendByteString(output, d.GetText())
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
		return fields.AppendBigEndian(output, d.word>>(8*zeroCount), 8-zeroCount), fields.TagFloat
	case kindNumeric:
		value := d.GetNumeric()
		if value.Big == nil {
			return appendVarints(output, 4*int64(value.Scale)+int64(value.Form)+1, value.Small), fields.TagDecimal
		}
		return append(appendVarints(output, 2*int64(value.Scale)+int64(1-value.Sign())/2), value.Big.Bytes()...), valueBigNumeric
	case kindInterval:
		value := d.GetInterval()
		return appendVarints(output, int64(value.Months), int64(value.Days), value.Microseconds), valueInterval
	case kindTimeTZ:
		return appendVarints(output, d.GetInt(), d.getExtra()), valueTimeTZ
	case kindArray:
		output = appendVarints(output, int64(len(d.GetArray().Dimensions)))
		for _, dimension := range d.GetArray().Dimensions {
			output = appendVarints(output, int64(dimension.Length), int64(dimension.LowerBound))
		}
		return appendValues(output, d.GetArray().Elements), valueArray
	}
	return appendValues(output, d.GetRecord().Values), valueRecord
}

func newCorruptionError() error {
	return sqlstate.Errorf(sqlstate.DataCorrupted, "a stored value is truncated or malformed")
}

// DecodeValue decodes the value at the start of data and returns the remaining bytes. The result aliases data,
// which must never be modified afterwards.
func (t *Type) DecodeValue(data []byte) (Datum, []byte, error) {
	start, end := fields.LocatePayload(data)
	if end < 0 {
		return Null, nil, newCorruptionError()
	}
	tag, payload, rest := data[0], data[start:end], data[end:]
	switch {
	case tag >= fields.TagSmallInt:
		return NewInt(int64(tag - fields.TagSmallInt)), rest, nil
	case tag >= fields.TagShortBytes || tag == fields.TagBytes:
		return NewBytes(payload), rest, nil
	case tag == fields.TagNull:
		return Null, rest, nil
	case tag < fields.TagFloat:
		return NewInt(fields.ReadBigEndian(payload)), rest, nil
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
	case fields.TagFloat:
		var word [8]byte
		copy(word[:], r.data)
		return Datum{word: binary.BigEndian.Uint64(word[:]), tag: uint64(kindFloat)}
	case fields.TagDecimal:
		return newSmallNumeric(r.readVarint(), r.readVarint())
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

// newSmallNumeric takes the two varints of a fields.TagDecimal payload.
func newSmallNumeric(header, coefficient int64) Datum {
	return NewNumeric(decimal.Decimal{Small: coefficient, Scale: int32(header >> 2), Form: decimal.Form(header&3 - 1)})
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
