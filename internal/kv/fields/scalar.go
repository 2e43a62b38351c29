package fields

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// class is a group of values that compare with each other.
type class uint8

const (
	classOpaque class = iota
	classNull
	classInteger
	classDecimal
	classFloat
	classBytes
)

var classes = func() (byTag [256]class) {
	for tag := range byTag {
		switch {
		case tag == TagNull:
			byTag[tag] = classNull
		case tag < TagFloat || tag >= TagSmallInt:
			byTag[tag] = classInteger
		case tag == TagFloat:
			byTag[tag] = classFloat
		case tag == TagDecimal:
			byTag[tag] = classDecimal
		case tag == TagBytes || tag >= TagShortBytes:
			byTag[tag] = classBytes
		}
	}
	return byTag
}()

// The functions below take one whole value of their class.

func getPayload(value []byte) []byte {
	switch {
	case FixedSizes[value[0]] != 0:
		return value[1:]
	case value[1] < 0x80:
		return value[2:]
	}
	start, _ := LocatePayload(value)
	return value[start:]
}

func readInteger(value []byte) int64 {
	if value[0] >= TagSmallInt {
		return int64(value[0] - TagSmallInt)
	}
	return ReadBigEndian(value[1:])
}

func readFloat(value []byte) float64 {
	var word [8]byte
	copy(word[:], getPayload(value))
	return math.Float64frombits(binary.BigEndian.Uint64(word[:]))
}

// decimal is coefficient / 10^scale.
type decimal struct {
	coefficient, scale int64
	isFinite           bool
}

func readDecimal(value []byte) decimal {
	payload := getPayload(value)
	header, size := binary.Varint(payload)
	if size <= 0 {
		return decimal{}
	}
	coefficient, size := binary.Varint(payload[size:])
	return decimal{coefficient, header / 4, header%4 == 1 && size > 0}
}

func compareDecimals(left, right decimal) Outcomes {
	for left.scale != right.scale && left.isFinite && right.isFinite {
		if left.scale < right.scale {
			left = left.appendZero()
		} else {
			right = right.appendZero()
		}
	}
	if !left.isFinite || !right.isFinite {
		return NotNull
	}
	return compareNumbers(left.coefficient, right.coefficient)
}

// appendZero returns d with one more digit. The result is not finite unless that fits, which also bounds the digits
// that compareDecimals appends to zero.
func (d decimal) appendZero() decimal {
	const maxScale, maxCoefficientBits = 40, 59
	fits := d.scale < maxScale && bits.Len64(uint64(max(d.coefficient, -d.coefficient))) <= maxCoefficientBits
	return decimal{d.coefficient * 10, d.scale + 1, fits}
}

func compareNumbers[Number int | int64 | float64](left, right Number) Outcomes {
	switch {
	case left < right:
		return Less
	case left > right:
		return Greater
	case left == right:
		return Equal
	}
	return NotNull
}
