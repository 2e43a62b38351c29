package types

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// A bit string is represented as its text output, which has the same ordering.

func parseBitString(text string) (Datum, error) {
	base, baseName, width := 2, "binary", 1
	if text != "" && strings.ContainsRune("bBxX", rune(text[0])) {
		if text[0] == 'x' || text[0] == 'X' {
			base, baseName, width = 16, "hexadecimal", 4
		}
		text = text[1:]
	}
	if len(text)*width > maxCharacterLength {
		return Null, newBitStringLengthError()
	}
	digits := make([]byte, 0, len(text)*width)
	for _, character := range text {
		value, err := strconv.ParseUint(string(character), base, width)
		if err != nil {
			return Null, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `"%c" is not a valid %s digit`, character, baseName)
		}
		digits = AppendBits(digits, int64(value), width)
	}
	return NewBytes(digits), nil
}

func newBitStringLengthError() error {
	return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "bit string length exceeds the maximum allowed (%d)", maxCharacterLength)
}

// AppendBits appends the count least significant bits of value, sign-extended, as binary digits.
func AppendBits(digits []byte, value int64, count int) []byte {
	for shift := count - 1; shift >= 0; shift-- {
		digits = append(digits, '0'+byte(value>>shift&1))
	}
	return digits
}

func appendBinaryBitString(output []byte, digits string) []byte {
	output = appendInt32(output, len(digits))
	for i := range len(digits) {
		if i%8 == 0 {
			output = append(output, 0)
		}
		output[len(output)-1] |= (digits[i] - '0') << (7 - i%8)
	}
	return output
}

func parseBinaryBitString(data []byte) (Datum, error) {
	if len(data) < 4 {
		return Null, newShortDataError()
	}
	count, packed := int(binary.BigEndian.Uint32(data)), data[4:]
	if len(packed) != (count+7)/8 {
		return Null, newBinaryFormatError()
	} else if count > maxCharacterLength {
		return Null, newBitStringLengthError()
	}
	digits := make([]byte, 0, 8*len(packed))
	for _, value := range packed {
		digits = AppendBits(digits, int64(value), 8)
	}
	return NewBytes(digits[:count]), nil
}

func (t *Type) fitBitString(digits string, explicit bool) (Datum, error) {
	length := int(t.Typmod)
	switch {
	case !explicit && t.Is(Bit) && len(digits) != length:
		return Null, sqlstate.Errorf(sqlstate.StringDataLengthMismatch, "bit string length %d does not match type bit(%d)", len(digits), length)
	case !explicit && len(digits) > length:
		return Null, sqlstate.Errorf(sqlstate.StringDataRightTruncation, "bit string too long for type bit varying(%d)", length)
	case len(digits) < length && t.Is(Bit):
		return NewText(digits + strings.Repeat("0", length-len(digits))), nil
	}
	return NewText(digits[:min(len(digits), length)]), nil
}
