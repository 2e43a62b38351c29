package types

import (
	"encoding/binary"
	"math"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// jsonbWireVersion precedes the text of jsonb and jsonpath in the binary format.
	jsonbWireVersion = 1
	canonicalNaN     = 0x7ff8 << 48
)

func appendInt32[T ~int | ~int32 | ~int64 | ~uint32](output []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(value))
}

// AppendBinary appends the binary wire format of d, which must not be NULL, without a length prefix.
func (t *Type) AppendBinary(output []byte, d Datum) []byte {
	switch t.Family {
	case FamilyFloat:
		if math.IsNaN(d.GetFloat()) {
			d.word = canonicalNaN
		}
		if t.Is(Float4) {
			return appendInt32(output, math.Float32bits(float32(d.GetFloat())))
		}
		fallthrough
	case FamilyBool, FamilyInt, FamilyOID, FamilyDate, FamilyTime, FamilyTimestamp, FamilyTimestampTZ:
		return fields.AppendBigEndian(output, d.word, int(t.Length))
	case FamilyNumeric:
		return d.GetNumeric().AppendBinary(output)
	case FamilyChar:
		return append(output, (d.GetText() + "\x00")[0])
	case FamilyTimeTZ:
		return appendInt32(fields.AppendBigEndian(output, d.word, 8), -d.getExtra())
	case FamilyInterval:
		interval := d.GetInterval()
		output = fields.AppendBigEndian(output, uint64(interval.Microseconds), 8)
		return appendInt32(appendInt32(output, interval.Days), interval.Months)
	case FamilyJSONB, FamilyJSONPath:
		return t.AppendText(nil, append(output, jsonbWireVersion), d)
	case FamilyNetwork:
		return t.appendBinaryNetwork(output, d.GetNetwork())
	case FamilyBitString:
		return appendBinaryBitString(output, d.GetText())
	case FamilyEnum:
		return append(output, t.getLabel(d)...)
	case FamilyRange:
		return t.appendBinaryRange(output, t.GetRange(d))
	case FamilyArray:
		return t.appendBinaryArray(output, d.GetArray())
	case FamilyRecord:
		record := d.GetRecord()
		output = appendInt32(output, len(record.Values))
		for i, field := range record.Type.Fields {
			output = field.Type.appendBinaryItem(appendInt32(output, t.getFieldOID(field.Type)), record.Values[i])
		}
		return output
	}
	return append(output, d.GetText()...)
}

// getFieldOID returns the OID that precedes a field of row type t. Drivers compare that of a named row type with pg_attribute.
func (t *Type) getFieldOID(fieldType *Type) OID {
	if fieldType.IsNamedByDomain() && !t.Is(AnyRecord) {
		return fieldType.GetCatalogOID()
	}
	return fieldType.GetWireOID()
}

// appendBinaryItem appends an element or field with its length, which is -1 for NULL.
func (t *Type) appendBinaryItem(output []byte, d Datum) []byte {
	output = appendInt32(output, -1)
	if d.IsNull() {
		return output
	}
	start := len(output)
	output = (*Settings)(nil).ReserveSpace(t.AppendBinary(output, d), 0)
	binary.BigEndian.PutUint32(output[start-4:], uint32(len(output)-start))
	return output
}

func (t *Type) appendBinaryArray(output []byte, array *Array) []byte {
	nullFlag := 0
	if array.HasNull() {
		nullFlag = 1
	}
	output = appendInt32(appendInt32(appendInt32(output, len(array.Dimensions)), nullFlag), t.Element.GetWireOID())
	for _, dimension := range array.Dimensions {
		output = appendInt32(appendInt32(output, dimension.Length), dimension.LowerBound)
	}
	for _, element := range array.Elements {
		output = t.Element.appendBinaryItem(output, element)
	}
	return output
}

func newShortDataError() error {
	return sqlstate.Errorf(sqlstate.ProtocolViolation, "insufficient data left in message")
}

func newBinaryFormatError() error {
	return sqlstate.Errorf(sqlstate.InvalidBinaryRepresentation, "incorrect binary data format")
}

// ParseBinary is t's receive function. It does not apply t's modifier. The result does not alias data.
func (t *Type) ParseBinary(data []byte) (Datum, error) {
	switch t.Family {
	case FamilyNetwork:
		return t.parseBinaryNetwork(data)
	case FamilyTSVector, FamilyTSQuery:
		return t.parseBinaryTextSearch(string(data))
	case FamilyBitString:
		return parseBinaryBitString(data)
	case FamilyBytea:
		return NewText(string(data)), nil
	case FamilyNumeric:
		value, err := decimal.ParseBinary(data)
		return NewNumeric(value), err
	case FamilyRange:
		return t.parseBinaryRange(data)
	case FamilyArray:
		return t.parseBinaryArray(&binaryReader{data: data})
	case FamilyRecord:
		return t.parseBinaryRecord(&binaryReader{data: data})
	case FamilyJSONB, FamilyJSONPath:
		if len(data) == 0 || data[0] != jsonbWireVersion {
			return Null, sqlstate.Errorf(sqlstate.InvalidBinaryRepresentation, "unsupported %s version number", t)
		}
		data = data[1:]
		fallthrough
	case FamilyText, FamilyBPChar, FamilyCIText, FamilyJSON, FamilyEnum, FamilyPseudo:
		text := string(data)
		if err := CheckEncoding(text); err != nil {
			return Null, err
		}
		return t.ParseText(nil, text)
	}
	switch {
	case len(data) < int(t.Length):
		return Null, newShortDataError()
	case len(data) > int(t.Length):
		return Null, newBinaryFormatError()
	}
	return t.parseFixedBinary(data)
}

func (t *Type) parseFixedBinary(data []byte) (Datum, error) {
	value := fields.ReadBigEndian(data[:min(8, len(data))])
	result, isInRange := NewInt(value), true
	switch t.Family {
	case FamilyBool:
		result = NewBool(value != 0)
	case FamilyOID:
		result = NewInt(int64(uint32(value)))
	case FamilyFloat:
		result = NewFloat(math.Float64frombits(uint64(value)))
		if t.Is(Float4) {
			result = NewFloat(float64(math.Float32frombits(uint32(value))))
		}
	case FamilyChar:
		result = NewChar(data[0])
	case FamilyUUID:
		result = NewText(string(data))
	case FamilyDate:
		isInRange = !datetime.IsFiniteDate(value) || datetime.IsDateInRange(value)
	case FamilyTimestamp, FamilyTimestampTZ:
		isInRange = !datetime.IsFinite(value) || datetime.IsInRange(value)
	case FamilyTime:
		isInRange = value >= 0 && value <= datetime.Day
	case FamilyTimeTZ:
		offset := -int(fields.ReadBigEndian(data[8:]))
		result, isInRange = NewTimeTZ(value, offset), value >= 0 && value <= datetime.Day && max(offset, -offset) < 16*3600
	case FamilyInterval:
		result = NewInterval(datetime.Interval{Microseconds: value, Days: int32(fields.ReadBigEndian(data[8:12])),
			Months: int32(fields.ReadBigEndian(data[12:]))})
	}
	if !isInRange {
		return Null, datetime.NewRangeError(t.Name)
	}
	return result, nil
}

// binaryReader consumes the binary format of an array or record. Its first error is sticky.
type binaryReader struct {
	data []byte
	err  error
}

func (r *binaryReader) read(size int) []byte {
	if r.err == nil && (size < 0 || size > len(r.data)) {
		r.err = newShortDataError()
	}
	if r.err != nil {
		return nil
	}
	item := r.data[:size]
	r.data = r.data[size:]
	return item
}

func (r *binaryReader) readInt32() int {
	if data := r.read(4); r.err == nil {
		return int(fields.ReadBigEndian(data))
	}
	return 0
}

func (r *binaryReader) readItem(itemType *Type) (item Datum) {
	if length := r.readInt32(); length != -1 {
		if data := r.read(length); r.err == nil {
			item, r.err = itemType.ParseBinary(data)
		}
	}
	return item
}

// checkOID reads a type's OID. As in PostgreSQL, only a built-in type must match.
func (r *binaryReader) checkOID(expected *Type) {
	if actual := LookupOID(OID(r.readInt32())); actual != nil && LookupOID(expected.OID) != nil && actual.OID != expected.GetWireOID() {
		r.err = sqlstate.Errorf(sqlstate.DatatypeMismatch,
			"binary data has array element type %d (%s) instead of expected %d (%s)", actual.OID, actual, expected.OID, expected)
	}
}

func (r *binaryReader) finish(result Datum) (Datum, error) {
	if r.err == nil && len(r.data) > 0 {
		return Null, newBinaryFormatError()
	}
	return result, r.err
}

func (t *Type) parseBinaryArray(reader *binaryReader) (Datum, error) {
	dimensionCount := reader.readInt32()
	reader.readInt32() // The NULL flag is redundant.
	reader.checkOID(t.Element)
	if dimensionCount < 0 || dimensionCount > MaxDimensions {
		return Null, sqlstate.Errorf(sqlstate.InvalidBinaryRepresentation, "invalid number of dimensions: %d", dimensionCount)
	}
	dimensions := make([]Dimension, dimensionCount)
	for i := range dimensions {
		dimensions[i] = Dimension{Length: reader.readInt32(), LowerBound: reader.readInt32()}
	}
	elementCount, err := CountElements(dimensions)
	if err != nil {
		return Null, err
	}
	var elements []Datum
	for size := 0; len(elements) < elementCount && reader.err == nil; {
		elements = append(elements, reader.readItem(t.Element))
		if size += elements[len(elements)-1].GetMemorySize(); size > maxInputArraySize {
			return Null, newArraySizeError()
		}
	}
	return reader.finish(NewShapedArray(elements, dimensions))
}

func (t *Type) parseBinaryRecord(reader *binaryReader) (Datum, error) {
	if t.Is(AnyRecord) {
		return Null, newAnonymousInputError()
	}
	if count := reader.readInt32(); count != len(t.Fields) {
		return Null, sqlstate.Errorf(sqlstate.DatatypeMismatch, "wrong number of columns: %d, expected %d", count, len(t.Fields))
	}
	values := make([]Datum, len(t.Fields))
	for i, field := range t.Fields {
		reader.checkOID(field.Type)
		values[i] = reader.readItem(field.Type)
	}
	return reader.finish(NewRecord(t, values))
}
