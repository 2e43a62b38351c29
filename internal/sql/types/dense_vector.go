package types

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tphakala/simd/f16"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// A vector or halfvec is a byte string of its finite elements, as little-endian IEEE 754 numbers of 32 or 16 bits, without
// a header. This is a stored format. The supported processors are little-endian and allow unaligned loads, so the elements
// of a vector are read in place.

// MaxVectorDimensions is pgvector's limit on the elements of a vector or halfvec.
const MaxVectorDimensions = 16000

func reinterpretSlice[To, From any](source []From) []To {
	size := len(source) * int(unsafe.Sizeof(*new(From)))
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(source))), size/int(unsafe.Sizeof(*new(To))))
}

// IsDenseVector reports whether t is vector or halfvec.
func (t *Type) IsDenseVector() bool {
	return t.Family == FamilyDenseVector || t.Family == FamilyHalfVector
}

func (t *Type) getVectorElementSize() int {
	if t.Is(HalfVector) {
		return 2
	}
	return 4
}

// CountVectorElements returns the number of dimensions of a vector or halfvec.
func (t *Type) CountVectorElements(d Datum) int { return len(d.GetText()) / t.getVectorElementSize() }

// GetVectorElements returns the read-only elements of a vector or halfvec.
func (t *Type) GetVectorElements(d Datum) []float32 {
	return t.GetVectorRange(d, 0, t.CountVectorElements(d), nil)
}

// GetVectorRange returns the read-only elements from index start to end. Those of a halfvec are converted into buffer, if they fit.
func (t *Type) GetVectorRange(d Datum, start, end int, buffer []float32) []float32 {
	if !t.Is(HalfVector) {
		return reinterpretSlice[float32](d.GetBytes())[start:end]
	}
	buffer = slices.Grow(buffer[:0], end-start)[:end-start]
	f16.ToFloat32Slice(buffer, reinterpretSlice[f16.Float16](d.GetBytes())[start:end])
	return buffer
}

// RoundVectorElement returns the nearest value of t's elements, which is infinite after an overflow.
func (t *Type) RoundVectorElement(value float32) float32 {
	if t.Is(HalfVector) {
		return f16.ToFloat32(f16.FromFloat32(value))
	}
	return value
}

// NewDenseVector returns a vector or halfvec, or pgvector's error for elements that it cannot hold. It retains elements.
func (t *Type) NewDenseVector(elements []float32) (Datum, error) {
	if err := t.CheckVectorDimensions(len(elements)); err != nil {
		return Null, err
	}
	for _, element := range elements {
		if err := t.checkVectorElement(element, ""); err != nil {
			return Null, err
		}
	}
	return t.encodeVector(elements), nil
}

func (t *Type) encodeVector(elements []float32) Datum {
	if !t.Is(HalfVector) {
		return NewBytes(reinterpretSlice[byte](elements))
	}
	halves := make([]f16.Float16, len(elements))
	f16.FromFloat32Slice(halves, elements)
	return NewBytes(reinterpretSlice[byte](halves))
}

// CheckVectorDimensions fails unless a vector or halfvec can have count elements.
func (t *Type) CheckVectorDimensions(count int) error {
	switch {
	case count < 1:
		return sqlstate.Errorf(sqlstate.DataException, "%s must have at least 1 dimension", t.Name)
	case count > MaxVectorDimensions:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "%s cannot have more than %d dimensions", t.Name, MaxVectorDimensions)
	}
	return nil
}

// checkVectorElement takes the text that value was parsed from, or "".
func (t *Type) checkVectorElement(value float32, text string) error {
	const halfOverflowThreshold = 65520
	switch magnitude := math.Abs(float64(value)); {
	case magnitude < halfOverflowThreshold:
	case math.IsNaN(magnitude):
		return sqlstate.Errorf(sqlstate.DataException, "NaN not allowed in %s", t.Name)
	case math.IsInf(magnitude, 0):
		return sqlstate.Errorf(sqlstate.DataException, "infinite value not allowed in %s", t.Name)
	case t.Is(HalfVector) && text == "":
		return t.newElementRangeError(Float4.FormatText(&Settings{}, NewFloat(float64(value))))
	case t.Is(HalfVector):
		return t.newElementRangeError(text)
	}
	return nil
}

func (t *Type) newElementRangeError(text string) error {
	return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, `"%s" is out of range for type %s`, text, t.Name)
}

// NewDimensionCountError returns the error for a vector or halfvec that does not have expectedCount elements.
func NewDimensionCountError(expectedCount, actualCount int) error {
	return sqlstate.Errorf(sqlstate.DataException, "expected %d dimensions, not %d", expectedCount, actualCount)
}

func (t *Type) encodeVectorModifier(dimensionCount int32) (int32, error) {
	switch {
	case dimensionCount < 1:
		return 0, newModifierError("dimensions for type %s must be at least 1", t.Name)
	case dimensionCount > MaxVectorDimensions:
		return 0, newModifierError("dimensions for type %s cannot exceed %d", t.Name, MaxVectorDimensions)
	}
	return dimensionCount, nil
}

func (t *Type) parseDenseVector(text string) (Datum, error) {
	newSyntaxError := func() *sqlstate.Error {
		return sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, t.Name, text)
	}
	rest, hasBracket := strings.CutPrefix(trimSpace(text), "[")
	if !hasBracket {
		return Null, newSyntaxError().WithDetail(`Vector contents must start with "[".`)
	}
	if strings.HasPrefix(trimSpace(rest), "]") {
		return Null, t.CheckVectorDimensions(0)
	}
	list, rest, isClosed := strings.Cut(rest, "]")
	elements := make([]float32, 0, min(strings.Count(list, ",")+1, MaxVectorDimensions))
	for item := range strings.SplitSeq(list, ",") {
		if len(elements) == MaxVectorDimensions {
			return Null, t.CheckVectorDimensions(len(elements) + 1)
		}
		item = trimSpace(item)
		value, err := parseCFloat(item, 32)
		if errors.Is(err, strconv.ErrRange) {
			return Null, t.newElementRangeError(item)
		} else if err != nil {
			return Null, newSyntaxError()
		}
		if err := t.checkVectorElement(float32(value), item); err != nil {
			return Null, err
		}
		elements = append(elements, float32(value))
	}
	switch {
	case !isClosed:
		return Null, newSyntaxError()
	case rest != "":
		return Null, newSyntaxError().WithDetail("Junk after closing right brace.")
	}
	return t.encodeVector(elements), nil
}

// trimSpace removes ASCII whitespace, and is fast if there is none.
func trimSpace(text string) string {
	if text != "" && text[0] > ' ' && text[len(text)-1] > ' ' {
		return text
	}
	return strings.Trim(text, whitespace)
}

// parseCFloat is strconv.ParseFloat without the digit separators that C's strtod lacks.
func parseCFloat(text string, bitSize int) (float64, error) {
	if strings.IndexByte(text, '_') >= 0 {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseFloat(text, bitSize)
}

// appendDenseVector ignores extra_float_digits, as pgvector does.
func (t *Type) appendDenseVector(settings *Settings, output []byte, d Datum) []byte {
	const typicalElementLength = 13
	elements, separator, shortest := t.GetVectorElements(d), byte('['), Settings{}
	output = settings.ReserveSpace(output, typicalElementLength*len(elements))
	for _, element := range elements {
		output, separator = Float4.appendFloat(&shortest, append(output, separator), float64(element)), ','
	}
	return append(output, ']')
}

// appendSwappedElements converts the elements in data between little-endian and big-endian order.
func (t *Type) appendSwappedElements(output, data []byte) []byte {
	output = slices.Grow(output, len(data))
	for element := range slices.Chunk(data, t.getVectorElementSize()) {
		if len(element) == 2 {
			output = append(output, element[1], element[0])
		} else {
			output = binary.BigEndian.AppendUint32(output, binary.LittleEndian.Uint32(element))
		}
	}
	return output
}

// The binary format has the number of elements and a zero in 16 bits each, and then the big-endian elements.
func (t *Type) appendBinaryDenseVector(output []byte, d Datum) []byte {
	return t.appendSwappedElements(appendInt32(output, t.CountVectorElements(d)<<16), d.GetBytes())
}

func (t *Type) parseBinaryDenseVector(reader *binaryReader) (Datum, error) {
	header := reader.readInt32()
	if reader.err != nil {
		return Null, reader.err
	}
	count, unused := header>>16, int16(header)
	if err := t.CheckVectorDimensions(count); err != nil {
		return Null, err
	}
	if unused != 0 {
		return Null, sqlstate.Errorf(sqlstate.DataException, "expected unused to be 0, not %d", unused)
	}
	result := NewBytes(t.appendSwappedElements(nil, reader.read(count*t.getVectorElementSize())))
	for _, element := range t.GetVectorElements(result) {
		if err := t.checkVectorElement(element, ""); err != nil {
			return Null, err
		}
	}
	return reader.finish(result)
}

func (t *Type) compareDenseVectors(a, b Datum) int {
	return slices.Compare(t.GetVectorElements(a), t.GetVectorElements(b))
}

// appendDenseVectorKey writes 4 bytes for each element. The first of them is not keyTerminator, because the elements are finite.
func (t *Type) appendDenseVectorKey(key []byte, d Datum) []byte {
	for _, element := range t.GetVectorElements(d) {
		ordered := math.Float32bits(element) | 1<<31 // This also maps -0 to 0.
		if element < 0 {
			ordered = ^math.Float32bits(element)
		}
		// The finite numbers range from 0x00800000 to 0xff7fffff.
		key = binary.BigEndian.AppendUint32(key, ordered+0x00800000)
	}
	return append(key, keyTerminator)
}
