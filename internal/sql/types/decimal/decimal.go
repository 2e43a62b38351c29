// Package decimal implements PostgreSQL's numeric type: exact arithmetic with PostgreSQL's result scales.
// A value whose coefficient fits in an int64 is computed without allocation.
package decimal

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// PostgreSQL's limits.
const (
	MaxIntegerDigits = 131072
	MaxScale         = 16383

	minSignificantDigits = 16   // Of an inexact result.
	maxResultScale       = 1000 // Of an inexact result.
	groupDigits          = 4    // PostgreSQL computes in base 10000, which shows in its result scales.
)

// Form distinguishes finite values from special ones. The values are in sort order.
type Form int8

// The forms.
const (
	NegativeInfinity Form = iota - 1
	Finite
	PositiveInfinity
	NaN
)

// Decimal is the immutable value coefficient * 10^-Scale. The zero value is 0.
type Decimal struct {
	Small int64    // The coefficient if Big is nil. Never math.MinInt64, so negation cannot overflow.
	Big   *big.Int // The coefficient if and only if Small cannot hold it.
	Scale int32    // The number of fractional digits that are printed; at least 0.
	Form  Form
}

var powersOfTen = func() (powers [19]int64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = powers[i-1] * 10
	}
	return powers
}()

// New returns coefficient * 10^-scale. scale must not be negative.
func New(coefficient int64, scale int) Decimal {
	if coefficient == math.MinInt64 {
		return Decimal{Big: big.NewInt(coefficient), Scale: int32(scale)}
	}
	return Decimal{Small: coefficient, Scale: int32(scale)}
}

// FromInt returns an integer as a Decimal.
func FromInt(value int64) Decimal { return New(value, 0) }

// FromBig returns coefficient * 10^-scale, and retains coefficient. scale may be negative.
func FromBig(coefficient *big.Int, scale int) Decimal {
	if scale < 0 {
		coefficient, scale = shiftLeft(coefficient, -scale), 0
	}
	if coefficient.IsInt64() {
		return New(coefficient.Int64(), scale)
	}
	return Decimal{Big: coefficient, Scale: int32(scale)}
}

// NewPowerOfTen returns 10 raised to an exponent that is not negative.
func NewPowerOfTen(exponent int) Decimal { return FromBig(getPowerOfTen(exponent), 0) }

func newInfinity(sign int) Decimal { return Decimal{Form: Form(sign)} }

func newOverflowError() error {
	return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "value overflows numeric format")
}

// getCoefficient returns the read-only coefficient.
func (d Decimal) getCoefficient() *big.Int {
	if d.Big != nil {
		return d.Big
	}
	return big.NewInt(d.Small)
}

var bigPowersOfTen = func() (powers [128]*big.Int) {
	powers[0] = big.NewInt(1)
	for i := 1; i < len(powers); i++ {
		powers[i] = new(big.Int).Mul(powers[i-1], big.NewInt(10))
	}
	return powers
}()

// getPowerOfTen returns a read-only value.
func getPowerOfTen(exponent int) *big.Int {
	if exponent < len(bigPowersOfTen) {
		return bigPowersOfTen[exponent]
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

func shiftLeft(value *big.Int, digitCount int) *big.Int {
	if digitCount == 0 || value.Sign() == 0 {
		return value
	}
	return new(big.Int).Mul(value, getPowerOfTen(digitCount))
}

func getMagnitude(value int64) uint64 { return uint64(max(value, -value)) }

// multiplySmall returns a*b, or false if the product is not a valid Small.
func multiplySmall(a, b int64) (int64, bool) {
	high, low := bits.Mul64(getMagnitude(a), getMagnitude(b))
	return a * b, high == 0 && low <= math.MaxInt64
}

// rescaleSmall returns d's coefficient at a scale that is not below d's, or false if it is not a valid Small.
func (d Decimal) rescaleSmall(scale int32) (int64, bool) {
	shift := int(scale - d.Scale)
	if d.Big != nil || shift >= len(powersOfTen) {
		return 0, false
	}
	if shift == 0 {
		return d.Small, true
	}
	return multiplySmall(d.Small, powersOfTen[shift])
}

func (d Decimal) rescaleBig(scale int32) *big.Int {
	return shiftLeft(d.getCoefficient(), int(scale-d.Scale))
}

// IsFinite reports whether d is neither infinite nor NaN.
func (d Decimal) IsFinite() bool { return d.Form == Finite }

// IsZero reports whether d equals 0.
func (d Decimal) IsZero() bool { return d.Form == Finite && d.Big == nil && d.Small == 0 }

// Sign returns -1, 0 or 1. The sign of NaN is 1, as it sorts above every number.
func (d Decimal) Sign() int {
	switch {
	case d.Form != Finite:
		return cmp.Compare(d.Form, Finite)
	case d.Big != nil:
		return d.Big.Sign()
	}
	return cmp.Compare(d.Small, 0)
}

// Negate returns -d.
func (d Decimal) Negate() Decimal {
	switch {
	case d.Form == NaN:
	case d.Form != Finite:
		d.Form = -d.Form
	case d.Big != nil:
		d.Big = new(big.Int).Neg(d.Big)
	default:
		d.Small = -d.Small
	}
	return d
}

// Abs returns the absolute value of d.
func (d Decimal) Abs() Decimal {
	if d.Sign() < 0 {
		return d.Negate()
	}
	return d
}

// Compare orders two values. NaN equals itself and is greater than any other value.
func Compare(a, b Decimal) int {
	if a.Form != Finite || b.Form != Finite {
		return cmp.Compare(a.Form, b.Form)
	}
	scale := max(a.Scale, b.Scale)
	x, xFits := a.rescaleSmall(scale)
	y, yFits := b.rescaleSmall(scale)
	if xFits && yFits {
		return cmp.Compare(x, y)
	}
	return a.rescaleBig(scale).Cmp(b.rescaleBig(scale))
}

// EstimateSize returns an upper bound of the digits that d prints, for cost accounting.
func (d Decimal) EstimateSize() int {
	if d.Big == nil {
		return len(powersOfTen) + int(d.Scale)
	}
	return d.Big.BitLen()/3 + int(d.Scale)
}

// getExponent returns floor(log10(|d|)) of a finite d other than 0.
func (d Decimal) getExponent() int {
	var scratch [24]byte
	return len(d.appendDigits(scratch[:0])) - int(d.Scale) - 1
}

// checkRange returns an error if d has more integer digits than PostgreSQL stores.
func checkRange(d Decimal) (Decimal, error) {
	if d.Big != nil && d.Big.BitLen() > 3*MaxIntegerDigits && d.getExponent() >= MaxIntegerDigits {
		return Decimal{}, newOverflowError()
	}
	return d, nil
}

// Int64 rounds a finite d to an integer, or returns false if that overflows.
func (d Decimal) Int64() (int64, bool) {
	rounded := d.Round(0)
	if rounded.Big != nil {
		return rounded.Big.Int64(), rounded.Big.IsInt64()
	}
	return rounded.Small, true
}

// IsInteger reports whether d has no fractional part. Infinities have none.
func (d Decimal) IsInteger() bool { return d.Form != NaN && Compare(d, d.Truncate(0)) == 0 }
