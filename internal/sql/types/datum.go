// Package types defines SQL values and their types: input and output formats, ordering, hashing, and the
// encodings of keys and stored values. PostgreSQL 17 with collation C.UTF-8 is the specification.
package types

import (
	"math"
	"math/big"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// kind is the physical representation of a Datum. Several SQL types share one.
type kind uint8

const (
	kindNull     kind = iota
	kindInt           // word is the value.
	kindFloat         // word is the IEEE 754 bits.
	kindBytes         // pointer and word are a string's data and length.
	kindNumeric       // word or pointer is the coefficient; extra holds the scale and form.
	kindInterval      // pointer is an *Interval.
	kindTimeTZ        // word is the time of day; extra is the zone offset.
	kindArray         // pointer is an *Array.
	kindRecord        // pointer is a *Record.
)

// DatumSize is the size of a Datum in bytes, without the memory that it refers to.
const DatumSize = int(unsafe.Sizeof(Datum{}))

// MaxValueSize is the size of the largest value that a function builds.
const MaxValueSize = 256 << 20

// Datum is an immutable SQL value. The zero value is NULL. A Datum does not know its SQL type: the caller uses
// the accessor that belongs to the expression's *Type. Accessors of scalars return the zero value for NULL.
//
//	NewBool, Bool          boolean
//	NewInt, Int            smallint, integer, bigint, oid, xid, reg*; date (days since 2000-01-01);
//	                       timestamp and timestamptz (microseconds since 2000-01-01 UTC); time (microseconds)
//	NewFloat, Float        real, double precision; an enum (its label's SortOrder)
//	NewText, Text, Bytes   text, varchar, char(n), name, "char", unknown, json, bytea, void; uuid (16 bytes)
//	NewArray, Array        arrays, int2vector, oidvector
//	NewRecord, Record      row types
//
// numeric, interval, timetz, jsonb, inet, tsvector and tsquery have accessors of their own.
// Compare Datums with Type.Compare or Identical, never with ==.
type Datum struct {
	pointer unsafe.Pointer
	word    uint64
	tag     uint64 // The kind in the low 8 bits, and extra above them.
}

// Null is the NULL of every type.
var Null Datum

func (d Datum) getKind() kind { return kind(d.tag) }

func (d Datum) getExtra() int64 { return int64(d.tag) >> 8 }

// getPointer returns nil for another kind, so that a type confusion is a recoverable panic and not a wild read.
func (d Datum) getPointer(expected kind) unsafe.Pointer {
	if d.getKind() != expected {
		return nil
	}
	return d.pointer
}

func makeTag(k kind, extra int64) uint64 { return uint64(extra)<<8 | uint64(k) }

// IsNull reports whether d is NULL.
func (d Datum) IsNull() bool { return d.tag == 0 }

// NewBool returns a boolean.
func NewBool(value bool) Datum {
	if value {
		return NewInt(1)
	}
	return NewInt(0)
}

// GetBool returns a boolean's value, and false for NULL.
func (d Datum) GetBool() bool { return d.word != 0 }

// NewInt returns a value of any type that is represented by an integer.
func NewInt(value int64) Datum { return Datum{word: uint64(value), tag: uint64(kindInt)} }

// GetInt returns the value passed to NewInt.
func (d Datum) GetInt() int64 { return int64(d.word) }

// NewFloat returns a float. A value of type real must be representable as a float32.
func NewFloat(value float64) Datum {
	return Datum{word: math.Float64bits(value), tag: uint64(kindFloat)}
}

// GetFloat returns the value passed to NewFloat.
func (d Datum) GetFloat() float64 { return math.Float64frombits(d.word) }

// NewText returns a value of any type that is represented by a byte string.
func NewText(value string) Datum {
	if value == "" {
		return Datum{tag: uint64(kindBytes)}
	}
	return Datum{pointer: unsafe.Pointer(unsafe.StringData(value)), word: uint64(len(value)), tag: uint64(kindBytes)}
}

// NewBytes is NewText without a copy. The caller must never modify value afterwards.
func NewBytes(value []byte) Datum {
	return NewText(unsafe.String(unsafe.SliceData(value), len(value)))
}

// GetText returns the value passed to NewText or NewBytes.
func (d Datum) GetText() string { return unsafe.String((*byte)(d.pointer), d.word) }

// GetBytes is Text as a read-only slice.
func (d Datum) GetBytes() []byte { return unsafe.Slice((*byte)(d.pointer), d.word) }

// NewNumeric returns a numeric.
func NewNumeric(value decimal.Decimal) Datum {
	extra := int64(value.Scale)<<8 | int64(uint8(value.Form))
	return Datum{pointer: unsafe.Pointer(value.Big), word: uint64(value.Small), tag: makeTag(kindNumeric, extra)}
}

// GetNumeric returns the value passed to NewNumeric.
func (d Datum) GetNumeric() decimal.Decimal {
	extra := d.getExtra()
	return decimal.Decimal{Small: int64(d.word), Big: (*big.Int)(d.getPointer(kindNumeric)), Scale: int32(extra >> 8),
		Form: decimal.Form(extra)}
}

// NewInterval returns an interval.
func NewInterval(value datetime.Interval) Datum {
	return Datum{pointer: unsafe.Pointer(&value), tag: uint64(kindInterval)}
}

// GetInterval returns the value passed to NewInterval. d must not be NULL.
func (d Datum) GetInterval() datetime.Interval {
	return *(*datetime.Interval)(d.getPointer(kindInterval))
}

// NewTimeTZ returns a time with time zone. offset is in seconds east of UTC.
func NewTimeTZ(timeOfDay int64, offset int) Datum {
	return Datum{word: uint64(timeOfDay), tag: makeTag(kindTimeTZ, int64(offset))}
}

// GetTimeTZ returns the values passed to NewTimeTZ.
func (d Datum) GetTimeTZ() (timeOfDay int64, offset int) { return d.GetInt(), int(d.getExtra()) }

// NewJSONB returns a jsonb value, or NULL for an absent one.
func NewJSONB(value jsonb.Value) Datum {
	if value == "" {
		return Null
	}
	return NewText(string(value))
}

// GetJSONB returns the value passed to NewJSONB.
func (d Datum) GetJSONB() jsonb.Value { return jsonb.Value(d.GetText()) }

// Dimension is the extent of one dimension of an array.
type Dimension struct {
	Length     int
	LowerBound int
}

// Array is the content of an array value.
type Array struct {
	Elements   []Datum     // In row-major order.
	Dimensions []Dimension // Empty if and only if Elements is empty.

	// buffer is set on a long result of Extend.
	buffer *arrayBuffer
	// elementsSize is the memory size of Elements, or 0 until that is needed.
	elementsSize atomic.Int64
}

// NewArray returns a one-dimensional array with lower bound 1. It retains elements.
func NewArray(elements []Datum) Datum { return newLinearArray(elements, 1) }

// NewVector returns an int2vector or oidvector, whose lower bound is 0. It retains elements.
func NewVector(elements []Datum) Datum { return newLinearArray(elements, 0) }

func newLinearArray(elements []Datum, lowerBound int) Datum {
	storage := &struct {
		array      Array
		dimensions [1]Dimension
	}{Array{Elements: elements}, [1]Dimension{{len(elements), lowerBound}}}
	if len(elements) > 0 {
		storage.array.Dimensions = storage.dimensions[:]
	}
	return Datum{pointer: unsafe.Pointer(&storage.array), tag: uint64(kindArray)}
}

// NewShapedArray returns an array with the given dimensions, whose lengths must multiply to len(elements).
func NewShapedArray(elements []Datum, dimensions []Dimension) Datum {
	if len(elements) == 0 {
		dimensions = nil
	}
	return Datum{pointer: unsafe.Pointer(&Array{Elements: elements, Dimensions: dimensions}), tag: uint64(kindArray)}
}

// GetArray returns the read-only content of an array, and nil for NULL.
func (d Datum) GetArray() *Array { return (*Array)(d.getPointer(kindArray)) }

// Record is the content of a row value. It carries its type, because the pseudo-type record has no fields.
type Record struct {
	Type   *Type
	Values []Datum // One for each of Type.Fields.

	memorySize, depth int
}

// maxRecordDepth bounds every recursion over a value.
const maxRecordDepth = 1000

// getRecordDepth returns how deeply records are nested in values.
func getRecordDepth(values []Datum) (depth int) {
	for _, value := range values {
		switch value.getKind() {
		case kindRecord:
			depth = max(depth, value.GetRecord().depth)
		case kindArray:
			depth = max(depth, getRecordDepth(value.GetArray().Elements))
		}
	}
	return depth
}

// NewRecord returns a row value. It retains values, which must be complete. A loop can nest rows without bound, so
// it panics with an SQL error, which fails the statement, if the row is too deep or too large.
func NewRecord(rowType *Type, values []Datum) Datum {
	record := &Record{rowType, values, GetRowMemorySize(values), getRecordDepth(values) + 1}
	if record.depth > maxRecordDepth {
		panic(sqlstate.Errorf(sqlstate.StatementTooComplex, "stack depth limit exceeded").
			WithDetail("Row values can be nested %d levels deep.", maxRecordDepth))
	}
	RequireValueSize(record.memorySize)
	return Datum{pointer: unsafe.Pointer(record), tag: uint64(kindRecord)}
}

// GetRecord returns the read-only content of a row value, and nil for NULL.
func (d Datum) GetRecord() *Record { return (*Record)(d.getPointer(kindRecord)) }

// IsInline reports whether d refers to no memory.
func (d Datum) IsInline() bool { return d.pointer == nil }

// LoadFirstByte returns the first byte of a byte string, and otherwise 0. It serves to prefetch that memory.
func (d Datum) LoadFirstByte() byte {
	if first := (*byte)(d.getPointer(kindBytes)); first != nil {
		return *first
	}
	return 0
}

// GetMemorySize estimates the bytes that d occupies, including DatumSize.
func (d Datum) GetMemorySize() int {
	const headerSize = 64
	switch d.getKind() {
	case kindBytes:
		return DatumSize + int(d.word)
	case kindNumeric, kindInterval:
		if d.pointer != nil {
			return DatumSize + headerSize + d.GetNumeric().EstimateSize()/2
		}
	case kindArray:
		return DatumSize + headerSize + d.GetArray().getElementsSize()
	case kindRecord:
		return DatumSize + headerSize + d.GetRecord().memorySize
	}
	return DatumSize
}

// GetShallowSize estimates, in constant time, the bytes that an operation on d reads.
func (d Datum) GetShallowSize() int {
	switch d.getKind() {
	case kindBytes:
		return int(d.word)
	case kindNumeric:
		return d.GetNumeric().EstimateSize()
	case kindArray:
		return DatumSize * len(d.GetArray().Elements)
	case kindRecord:
		return d.GetRecord().memorySize
	}
	return 0
}

// GetRowMemorySize returns the sum of the values' GetMemorySize.
func GetRowMemorySize(values []Datum) int {
	size := 0
	for _, value := range values {
		size += value.GetMemorySize()
	}
	return size
}

// Clone returns a copy of d that aliases no caller's buffer, so that retaining it does not retain the buffer.
func (d Datum) Clone() Datum {
	switch d.getKind() {
	case kindBytes:
		return NewText(strings.Clone(d.GetText()))
	case kindArray:
		return NewShapedArray(CloneValues(d.GetArray().Elements), d.GetArray().Dimensions)
	case kindRecord:
		return NewRecord(d.GetRecord().Type, CloneValues(d.GetRecord().Values))
	}
	return d
}

// CloneValues returns the Clone of each value.
func CloneValues(values []Datum) []Datum {
	clones := make([]Datum, len(values))
	for i, value := range values {
		clones[i] = value.Clone()
	}
	return clones
}

// NewValueSizeError returns the error for a value above MaxValueSize.
func NewValueSizeError() error {
	return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "requested length too large").MarkRestriction().
		WithDetail("A value can hold at most %d bytes.", MaxValueSize)
}

// RequireValueSize panics with NewValueSizeError, which fails the statement, if size is above MaxValueSize. It is
// for constructors and output functions, which return no error.
func RequireValueSize(size int) {
	if size > MaxValueSize {
		panic(NewValueSizeError())
	}
}
