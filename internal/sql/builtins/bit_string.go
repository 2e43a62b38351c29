package builtins

import (
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerBitStrings(r *registry) {
	r.add("||(varbit, varbit) varbit", adaptBinary(concatenate))
	r.add("length bit_length(bit) int4", adaptPureUnary(func(digits string) int { return len(digits) }))
	r.add("octet_length(bit) int4", adaptPureUnary(func(digits string) int { return (len(digits) + 7) / 8 }))
	r.add("bit_count(bit) int8", adaptPureUnary(func(digits string) int { return strings.Count(digits, "1") }))
	r.add("position(bit, bit) int4", adaptPureBinary(func(digits, part string) int { return min(strings.Index(digits, part)+1, len(digits)) }))
	r.add("get_bit(bit, int4) int4", adaptFallibleBinary(func(digits string, index int) (int, error) {
		if err := checkBitIndex(digits, index); err != nil {
			return 0, err
		}
		return int(digits[index] - '0'), nil
	}))
	r.add("set_bit(bit, int4, int4) bit", adaptTernary(setBit))
	r.add("~(bit) bit", adaptUnary(func(ctx *Context, digits string) (string, error) {
		return strings.Map(func(digit rune) rune { return digit ^ 1 }, digits), ctx.checkAllocation(len(digits))
	}))
	addOperator := func(name, operation string, combine func(a, b byte) byte) {
		r.add(name+"(bit, bit) bit", adaptBinary(func(ctx *Context, a, b string) ([]byte, error) {
			if len(a) != len(b) {
				return nil, sqlstate.Errorf(sqlstate.StringDataLengthMismatch, "cannot %s bit strings of different sizes", operation)
			}
			digits := make([]byte, len(a))
			for i := range digits {
				digits[i] = '0' | combine(a[i], b[i])
			}
			return digits, ctx.checkAllocation(len(digits))
		}))
	}
	addOperator("&", "AND", func(a, b byte) byte { return a & b })
	addOperator("|", "OR", func(a, b byte) byte { return a | b })
	addOperator("#", "XOR", func(a, b byte) byte { return a ^ b })
	r.add("<<(bit, int4) bit", adaptBinary(shiftBitsLeft))
	r.add(">>(bit, int4) bit", adaptBinary(func(ctx *Context, digits string, count int) (string, error) {
		return shiftBitsLeft(ctx, digits, -count)
	}))
}

func checkBitIndex(digits string, index int) error {
	if index < 0 || index >= len(digits) {
		return sqlstate.Errorf(sqlstate.ArraySubscriptError, "bit index %d out of valid range (0..%d)", index, len(digits)-1)
	}
	return nil
}

func setBit(ctx *Context, digits string, index, value int) (string, error) {
	if err := checkBitIndex(digits, index); err != nil {
		return "", err
	} else if value != 0 && value != 1 {
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "new bit must be 0 or 1")
	}
	return digits[:index] + strconv.Itoa(value) + digits[index+1:], ctx.checkAllocation(len(digits))
}

func shiftBitsLeft(ctx *Context, digits string, count int) (string, error) {
	zeros := strings.Repeat("0", min(max(count, -count), len(digits)))
	if count < 0 {
		return zeros + digits[:len(digits)-len(zeros)], ctx.checkAllocation(len(digits))
	}
	return digits[len(zeros):] + zeros, ctx.checkAllocation(len(digits))
}

func (c casts) addBitStringCasts() {
	c.add(types.Bit, types.VarBit, Implicit, relabel)
	c.add(types.VarBit, types.Bit, Implicit, relabel)
	for _, integer := range []*sqlType{types.Int4, types.Int8} {
		width := 8 * int(integer.Length)
		c.add(types.Bit, integer, Explicit, adaptFallibleUnary(func(digits string) (int64, error) {
			if len(digits) > width {
				return 0, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "%s out of range", integer)
			}
			value, err := strconv.ParseUint("0"+digits, 2, 64)
			return int64(value) << (64 - width) >> (64 - width), err
		}))
	}
}

// newIntegerToBitCast returns the cast that keeps as many of the least significant bits as target has.
func newIntegerToBitCast(target *sqlType) Cast {
	length := max(int(target.Typmod), 1)
	return Cast{Eval: func(ctx *Context, a datum) (datum, error) {
		return types.NewBytes(types.AppendBits(nil, a.GetInt(), length)), ctx.checkAllocation(length)
	}}
}
