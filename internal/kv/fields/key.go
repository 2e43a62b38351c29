package fields

import "math/bits"

// The order-preserving encoding of a field in a key. This is a stored format. In descending order, a value other than
// NULL is complemented.
const (
	KeyTerminator = 0x00 // Ends a string; it sorts below anything that could continue one.
	KeyNullFirst  = 0x01
	KeyNullLast   = 0xfe
	KeyValue      = 0x10 // Starts a value that has no marker of its own.
	keyIntZero    = 0x30 // A negative integer of n bytes has keyIntZero - n.
	keyIntLarge   = 0xf0 // An integer of n bytes above maxInlineInt has keyIntLarge + n.

	maxInlineInt = keyIntLarge - keyIntZero
)

// KeyFormat says how a field becomes a part of a key.
type KeyFormat uint8

// The key formats.
const (
	KeyNone KeyFormat = iota
	KeyInteger
	// KeyFixedBytes is for strings of 16 bytes.
	KeyFixedBytes
	// KeyText is for byte strings without a zero byte.
	KeyText
)

// AppendBigEndian appends the low size bytes of value.
func AppendBigEndian(output []byte, value uint64, size int) []byte {
	for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
		output = append(output, byte(value>>shift))
	}
	return output
}

// AppendIntKey appends the order-preserving, prefix-free encoding of value.
func AppendIntKey(key []byte, value int64) []byte {
	switch {
	case value < 0:
		size := max(1, (bits.Len64(uint64(^value))+7)/8)
		return AppendBigEndian(append(key, keyIntZero-byte(size)), uint64(value), size)
	case value <= maxInlineInt:
		return append(key, keyIntZero+byte(value))
	}
	size := (bits.Len64(uint64(value)) + 7) / 8
	return AppendBigEndian(append(key, keyIntLarge+byte(size)), uint64(value), size)
}

// AppendFieldKey appends a field of row as a part of a key. It returns false unless row has a value of that format.
func AppendFieldKey(key, row []byte, fieldID uint64, format KeyFormat) ([]byte, bool) {
	var locations [1]Location
	if !Locate(row, []uint64{fieldID}, locations[:]) || locations[0].End == 0 {
		return key, false
	}
	value := row[locations[0].ValueStart:locations[0].End]
	switch class := classes[value[0]]; {
	case format == KeyInteger && class == classInteger:
		return AppendIntKey(key, readInteger(value)), true
	case format == KeyFixedBytes && class == classBytes:
		return append(append(key, KeyValue), getPayload(value)...), true
	case format == KeyText && class == classBytes:
		return append(append(append(key, KeyValue), getPayload(value)...), KeyTerminator), true
	}
	return key, false
}
