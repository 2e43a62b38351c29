package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"reflect"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// coder transfers fields between an object and its record, in either direction. While it encodes, it never
// writes through its arguments, because the object may be shared.
type coder struct {
	isDecoding bool
	output     []byte
	input      string   // The undecoded remainder. Decoded strings alias it, so a record costs one allocation for them.
	catalog    *Catalog // Resolves user-defined types while decoding.

	// decodedSize estimates the memory of the decoded lists.
	decodedSize     int
	typeDefinerOIDs []OID
	err             error
}

func (c *coder) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	c.input = ""
}

// codeVarint writes value and returns it, or ignores value and returns the next integer of the input.
func (c *coder) codeVarint(value uint64) uint64 {
	if !c.isDecoding {
		c.output = binary.AppendUvarint(c.output, value)
		return value
	}
	value = 0
	for i := range min(len(c.input), binary.MaxVarintLen64) {
		next := c.input[i]
		value |= uint64(next&0x7f) << (7 * i)
		if next < 0x80 {
			c.input = c.input[i+1:]
			return value
		}
	}
	c.fail("truncated integer")
	return 0
}

// codeLength is codeVarint for a count of items that each take at least one byte.
func (c *coder) codeLength(length int) int {
	coded := c.codeVarint(uint64(length))
	if c.isDecoding && coded > uint64(len(c.input)) {
		c.fail("length %d exceeds the remaining %d bytes", coded, len(c.input))
		return 0
	}
	return int(coded)
}

// hasOptionalSuffix reports whether the record has its last fields, which an encoder writes only if isNeeded.
func (c *coder) hasOptionalSuffix(isNeeded bool) bool {
	if c.isDecoding {
		return c.input != ""
	}
	return isNeeded
}

func assign[T any](c *coder, field *T, value T) {
	if c.isDecoding {
		*field = value
	}
}

// codeInteger codes non-negative integers.
func codeInteger[T ~uint8 | ~int16 | ~uint32](c *coder, fields ...*T) {
	for _, field := range fields {
		assign(c, field, T(c.codeVarint(uint64(*field))))
	}
}

func (c *coder) codeOID(fields ...*OID) { codeInteger(c, fields...) }

func (c *coder) codeSigned(fields ...*int64) {
	for _, field := range fields {
		zigzag := c.codeVarint(uint64(*field<<1) ^ uint64(*field>>63))
		assign(c, field, int64(zigzag>>1)^-int64(zigzag&1))
	}
}

// codeFloat reverses the bytes, so that round numbers are short.
func (c *coder) codeFloat(fields ...*float64) {
	for _, field := range fields {
		reversed := c.codeVarint(bits.ReverseBytes64(math.Float64bits(*field)))
		assign(c, field, math.Float64frombits(bits.ReverseBytes64(reversed)))
	}
}

// codeFlags packs booleans into one integer.
func (c *coder) codeFlags(fields ...*bool) {
	var packed uint64
	for i, field := range fields {
		if *field {
			packed |= 1 << i
		}
	}
	packed = c.codeVarint(packed)
	for i, field := range fields {
		assign(c, field, packed&(1<<i) != 0)
	}
}

func (c *coder) codeString(fields ...*string) {
	for _, field := range fields {
		length := c.codeLength(len(*field))
		if c.isDecoding {
			*field, c.input = c.input[:length], c.input[length:]
		} else {
			c.output = append(c.output, *field...)
		}
	}
}

func codeSlice[T any](c *coder, field *[]T, codeElement func(*T, *coder)) {
	if length := c.codeLength(len(*field)); c.isDecoding && length > 0 {
		*field = make([]T, length)
		c.decodedSize += length * (int(reflect.TypeFor[T]().Size()) + bytesPerElement)
	}
	for i := range *field {
		codeElement(&(*field)[i], c)
	}
}

func codePointers[T any](c *coder, field *[]*T, codeElement func(*T, *coder)) {
	codeSlice(c, field, func(element **T, c *coder) {
		if c.isDecoding {
			*element = new(T)
			c.decodedSize += int(reflect.TypeFor[T]().Size())
		}
		codeElement(*element, c)
	})
}

func (c *coder) codeStrings(field *[]string) {
	codeSlice(c, field, func(element *string, c *coder) { c.codeString(element) })
}

func (c *coder) codeColumnIDs(field *[]ColumnID) {
	codeSlice(c, field, func(element *ColumnID, c *coder) { codeInteger(c, element) })
}

func (c *coder) codeDependencies(field *[]Dependency) {
	codeSlice(c, field, func(element *Dependency, c *coder) {
		c.codeOID(&element.OID)
		codeInteger(c, &element.ColumnID)
	})
}

func (c *coder) codeType(field **types.Type) {
	var oid OID
	var typmod int64
	if !c.isDecoding {
		oid, typmod = (*field).GetCatalogOID(), int64((*field).Typmod)
	}
	c.codeOID(&oid)
	c.codeSigned(&typmod)
	if !c.isDecoding {
		return
	}
	if err := c.catalog.decodeTypeDefiner(oid); err != nil {
		c.fail("type %d is invalid: %v", oid, err)
	}
	decoded := c.catalog.GetType(oid)
	if decoded == nil {
		c.fail("type %d does not exist", oid)
		return
	}
	*field = decoded.WithTypmod(int32(typmod))
	if definerOID := GetDefiningOID(decoded); definerOID != 0 && !slices.Contains(c.typeDefinerOIDs, definerOID) {
		c.typeDefinerOIDs = append(c.typeDefinerOIDs, definerOID)
	}
}

func (c *coder) codeValue(valueType *types.Type, field *types.Datum) {
	var encoded string
	if !c.isDecoding {
		encoded = string(types.AppendValue(nil, *field))
	}
	c.codeString(&encoded)
	if c.isDecoding && c.err == nil {
		*field, _, c.err = valueType.DecodeValue([]byte(encoded))
	}
}
