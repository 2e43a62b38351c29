package builtins

import (
	"fmt"
	"math"
	"strconv"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var integerTypes = []*sqlType{types.Int4, types.Int8, types.Int2}

// integerRange implements the overflow checks of one integer type.
type integerRange struct {
	integerType *sqlType
	low, high   int64
}

func getIntegerRange(t *sqlType) integerRange {
	unusedBits := 64 - 8*t.Length
	return integerRange{t, math.MinInt64 >> unusedBits, math.MaxInt64 >> unusedBits}
}

func (r integerRange) newError() error {
	return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "%s out of range", r.integerType)
}

func (r integerRange) check(value int64) (int64, error) {
	if value < r.low || value > r.high {
		return 0, r.newError()
	}
	return value, nil
}

// finish returns value, or an error if it is out of range or its computation overflowed 64 bits.
func (r integerRange) finish(value int64, hasOverflowed bool) (datum, error) {
	if hasOverflowed || value < r.low || value > r.high {
		return types.Null, r.newError()
	}
	return types.NewInt(value), nil
}

func (r integerRange) convertFloat(value float64) (datum, error) {
	rounded := math.RoundToEven(value)
	return r.finish(int64(rounded), math.IsNaN(value) || rounded < math.MinInt64 || rounded >= math.MaxInt64)
}

func (r integerRange) convertNumeric(value decimal.Decimal) (datum, error) {
	switch {
	case value.Form == decimal.NaN:
		return types.Null, sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot convert NaN to %s", r.integerType)
	case !value.IsFinite():
		return types.Null, sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot convert infinity to %s", r.integerType)
	}
	rounded, fits := value.Int64()
	return r.finish(rounded, !fits)
}

func (r integerRange) add(_ *Context, a, b datum) (datum, error) {
	sum := a.GetInt() + b.GetInt()
	return r.finish(sum, (sum > a.GetInt()) != (b.GetInt() > 0))
}

func (r integerRange) subtract(_ *Context, a, b datum) (datum, error) {
	difference := a.GetInt() - b.GetInt()
	return r.finish(difference, (difference < a.GetInt()) != (b.GetInt() > 0))
}

func (r integerRange) multiply(_ *Context, a, b datum) (datum, error) {
	x, y := a.GetInt(), b.GetInt()
	isSmall := x == int64(int32(x)) && y == int64(int32(y))
	return r.finish(x*y, !isSmall && x != 0 && (x*y/x != y || x == -1 && y == math.MinInt64))
}

func (r integerRange) divide(_ *Context, a, b datum) (datum, error) {
	if b.GetInt() == 0 {
		return types.Null, decimal.NewDivisionByZeroError()
	}
	return r.finish(a.GetInt()/b.GetInt(), a.GetInt() == math.MinInt64 && b.GetInt() == -1)
}

func (r integerRange) negatePredicate(value int64) (datum, error) {
	return r.finish(-value, value == math.MinInt64)
}

func (r integerRange) computeAbsolute(value int64) (datum, error) {
	return r.finish(max(value, -value), value == math.MinInt64)
}

func computeRemainder(_ *Context, a, b datum) (datum, error) {
	if b.GetInt() == 0 {
		return types.Null, decimal.NewDivisionByZeroError()
	}
	return types.NewInt(a.GetInt() % b.GetInt()), nil
}

// computeGCD returns the greatest common divisor, with either sign.
func computeGCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func registerIntegers(r *registry) {
	for _, left := range integerTypes {
		for _, right := range integerTypes {
			result := left
			if right.Length > left.Length {
				result = right
			}
			limits, signature := getIntegerRange(result), fmt.Sprintf("(%s, %s) %s", left.Name, right.Name, result.Name)
			r.add("+"+signature, adaptBinary(limits.add))
			r.add("-"+signature, adaptBinary(limits.subtract))
			r.add("*"+signature, adaptBinary(limits.multiply))
			r.add("/"+signature, adaptBinary(limits.divide))
		}
		registerIntegerType(r, left)
	}
}

func registerIntegerType(r *registry, t *sqlType) {
	limits := getIntegerRange(t)
	oneOperand, twoOperands := fmt.Sprintf("(%[1]s) %[1]s", t.Name), fmt.Sprintf("(%[1]s, %[1]s) %[1]s", t.Name)
	r.add("+"+oneOperand, passThrough)
	r.add("-"+oneOperand, adaptFallibleUnary(limits.negatePredicate))
	r.add("@ abs"+oneOperand, adaptFallibleUnary(limits.computeAbsolute))
	r.add("~"+oneOperand, adaptPureUnary(func(value int64) int64 { return ^value }))
	r.add("% mod"+twoOperands, adaptBinary(computeRemainder))
	r.add("&"+twoOperands, adaptPureBinary(func(a, b int64) int64 { return a & b }))
	r.add("|"+twoOperands, adaptPureBinary(func(a, b int64) int64 { return a | b }))
	r.add("#"+twoOperands, adaptPureBinary(func(a, b int64) int64 { return a ^ b }))
	// Shifts wrap, and take their count modulo the width of a machine register, as they do in PostgreSQL.
	unusedBits, countMask, shift := 64-8*t.Length, int64(max(32, 8*t.Length)-1), fmt.Sprintf("(%[1]s, int4) %[1]s", t.Name)
	r.add("<<"+shift, adaptPureBinary(func(value, count int64) int64 { return value << (count & countMask) << unusedBits >> unusedBits }))
	r.add(">>"+shift, adaptPureBinary(func(value, count int64) int64 { return value >> (count & countMask) }))
	if t == types.Int2 {
		return
	}
	r.add("gcd"+twoOperands, adaptFallibleBinary(func(a, b int64) (datum, error) { return limits.computeAbsolute(computeGCD(a, b)) }))
	r.add("lcm"+twoOperands, adaptBinary(func(ctx *Context, a, b int64) (datum, error) {
		if a != 0 {
			a /= computeGCD(a, b)
		}
		product, err := limits.multiply(ctx, types.NewInt(a), types.NewInt(b))
		if err != nil {
			return types.Null, err
		}
		return limits.computeAbsolute(product.GetInt())
	}))
	for name, base := range map[string]int{"to_hex": 16, "to_oct": 8, "to_bin": 2} {
		r.add(name+"("+t.Name+") text", adaptPureUnary(func(value int64) string {
			return strconv.FormatUint(uint64(value)<<unusedBits>>unusedBits, base)
		}))
	}
}
