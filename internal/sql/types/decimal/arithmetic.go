package decimal

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// NewDivisionByZeroError returns the error of any division by zero.
func NewDivisionByZeroError() error {
	return sqlstate.Errorf(sqlstate.DivisionByZero, "division by zero")
}

// Add returns a + b.
func Add(a, b Decimal) (Decimal, error) {
	if a.Form != Finite || b.Form != Finite {
		if a.Form == NaN || b.Form == NaN || a.Form == -b.Form {
			return Decimal{Form: NaN}, nil
		}
		return newInfinity(max(-1, min(1, int(a.Form+b.Form)))), nil
	}
	scale := max(a.Scale, b.Scale)
	x, xFits := a.rescaleSmall(scale)
	y, yFits := b.rescaleSmall(scale)
	if sum := x + y; xFits && yFits && (sum > x) == (y > 0) && sum != math.MinInt64 {
		return Decimal{Small: sum, Scale: scale}, nil
	}
	return checkRange(FromBig(new(big.Int).Add(a.rescaleBig(scale), b.rescaleBig(scale)), int(scale)))
}

// Subtract returns a - b.
func Subtract(a, b Decimal) (Decimal, error) { return Add(a, b.Negate()) }

// Multiply returns a * b.
func Multiply(a, b Decimal) (Decimal, error) {
	if a.Form != Finite || b.Form != Finite {
		if a.Form == NaN || b.Form == NaN || a.IsZero() || b.IsZero() {
			return Decimal{Form: NaN}, nil
		}
		return newInfinity(a.Sign() * b.Sign()), nil
	}
	scale := int(a.Scale + b.Scale)
	if product, fits := multiplySmall(a.Small, b.Small); fits && a.Big == nil && b.Big == nil && scale <= MaxScale {
		return Decimal{Small: product, Scale: int32(scale)}, nil
	}
	product := FromBig(new(big.Int).Mul(a.getCoefficient(), b.getCoefficient()), scale)
	return checkRange(product.Round(min(scale, MaxScale)))
}

// MultiplyExactly is Multiply without the limits on scale and magnitude, for an intermediate result.
func MultiplyExactly(a, b Decimal) (Decimal, error) {
	if a.Big == nil && b.Big == nil && a.Scale+b.Scale <= MaxScale || a.Form != Finite || b.Form != Finite {
		return Multiply(a, b)
	}
	return FromBig(new(big.Int).Mul(a.getCoefficient(), b.getCoefficient()), int(a.Scale+b.Scale)), nil
}

// Divide returns a / b with at least 16 significant digits.
func Divide(a, b Decimal) (Decimal, error) {
	if result, isSpecial, err := divideSpecial(a, b); isSpecial {
		return result, err
	}
	aWeight, aGroup := a.getLeadingGroup()
	bWeight, bGroup := b.getLeadingGroup()
	weight := aWeight - bWeight
	if aGroup <= bGroup {
		weight--
	}
	return checkRange(divideToScale(a, b, chooseScale(weight*groupDigits, a, b), true))
}

// DivideToInteger returns a / b truncated toward zero.
func DivideToInteger(a, b Decimal) (Decimal, error) {
	if result, isSpecial, err := divideSpecial(a, b); isSpecial {
		return result, err
	}
	return checkRange(divideToScale(a, b, 0, false))
}

// Modulo returns the remainder of DivideToInteger.
func Modulo(a, b Decimal) (Decimal, error) {
	switch {
	case a.Form == NaN || b.Form == NaN:
		return Decimal{Form: NaN}, nil
	case b.IsZero():
		return Decimal{}, NewDivisionByZeroError()
	case a.Form != Finite:
		return Decimal{Form: NaN}, nil
	case b.Form != Finite:
		return a, nil
	}
	scale := max(a.Scale, b.Scale)
	return FromBig(new(big.Int).Rem(a.rescaleBig(scale), b.rescaleBig(scale)), int(scale)), nil
}

// GCD returns the greatest common divisor of a and b.
func GCD(a, b Decimal) Decimal {
	if a.Form != Finite || b.Form != Finite {
		return Decimal{Form: NaN}
	}
	scale := max(a.Scale, b.Scale)
	return FromBig(new(big.Int).GCD(nil, nil, a.rescaleBig(scale), b.rescaleBig(scale)), int(scale))
}

func divideSpecial(a, b Decimal) (result Decimal, isSpecial bool, err error) {
	switch {
	case a.Form == NaN || b.Form == NaN || a.Form != Finite && b.Form != Finite:
		return Decimal{Form: NaN}, true, nil
	case b.IsZero():
		return Decimal{}, true, NewDivisionByZeroError()
	case a.Form != Finite:
		return newInfinity(a.Sign() * b.Sign()), true, nil
	}
	return Decimal{}, b.Form != Finite, nil
}

// chooseScale returns the scale of an inexact result whose decimal exponent is estimated as given.
func chooseScale(exponent int, a, b Decimal) int {
	return min(max(minSignificantDigits-exponent, int(a.Scale), int(b.Scale)), maxResultScale)
}

// getLeadingGroup returns the weight and value of the first nonzero base-10000 digit; both are 0 for 0.
func (d Decimal) getLeadingGroup() (weight, group int) {
	if d.IsZero() {
		return 0, 0
	}
	var scratch [24]byte
	digits := d.appendDigits(scratch[:0])
	exponent := len(digits) - int(d.Scale) - 1
	for i := range exponent&(groupDigits-1) + 1 {
		group *= 10
		if i < len(digits) {
			group += int(digits[i] - '0')
		}
	}
	return exponent >> 2, group
}

// divideToScale divides finite values, and rounds half away from zero or truncates.
func divideToScale(a, b Decimal, scale int, round bool) Decimal {
	shift := scale + int(b.Scale) - int(a.Scale)
	// The power of ten is applied in two factors, of which the first must keep the dividend within 64 bits.
	lastShift := min(shift, len(powersOfTen)-1)
	if scaled, fits := a.rescaleSmall(a.Scale + int32(shift-lastShift)); fits && b.Big == nil && shift >= 0 {
		divisor := getMagnitude(b.Small)
		if high, low := bits.Mul64(getMagnitude(scaled), uint64(powersOfTen[lastShift])); high < divisor {
			if quotient, remainder := bits.Div64(high, low, divisor); quotient < math.MaxInt64 {
				if round && remainder >= divisor-remainder {
					quotient++
				}
				return New(int64(quotient)*int64(a.Sign()*b.Sign()), scale)
			}
		}
	}
	dividend, divisor := shiftLeft(a.getCoefficient(), max(shift, 0)), shiftLeft(b.getCoefficient(), max(-shift, 0))
	return FromBig(divideBig(dividend, divisor, round), scale)
}

func divideBig(dividend, divisor *big.Int, round bool) *big.Int {
	quotient, remainder := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
	if round && remainder.Lsh(remainder, 1).CmpAbs(divisor) >= 0 {
		quotient.Add(quotient, big.NewInt(int64(dividend.Sign()*divisor.Sign())))
	}
	return quotient
}

// Round rounds half away from zero to scale digits, which may be negative, and pads with zeros.
func (d Decimal) Round(scale int) Decimal { return d.setScale(scale, true) }

// Truncate is Round toward zero.
func (d Decimal) Truncate(scale int) Decimal { return d.setScale(scale, false) }

func (d Decimal) setScale(scale int, round bool) Decimal {
	scale = max(-MaxIntegerDigits-1, min(scale, MaxScale))
	dropped := int(d.Scale) - scale
	switch {
	case d.Form != Finite || dropped == 0:
		return d
	case dropped < 0:
		if coefficient, fits := d.rescaleSmall(int32(scale)); fits {
			return New(coefficient, scale)
		}
		return FromBig(d.rescaleBig(int32(scale)), scale)
	case dropped > d.EstimateSize()+1:
		return New(0, max(scale, 0))
	case d.Big == nil && scale >= 0 && dropped < len(powersOfTen):
		divisor := powersOfTen[dropped]
		quotient := d.Small / divisor
		if round && 2*getMagnitude(d.Small%divisor) >= uint64(divisor) {
			quotient += int64(d.Sign())
		}
		return New(quotient, scale)
	}
	return FromBig(divideBig(d.getCoefficient(), getPowerOfTen(dropped), round), scale)
}

// Floor returns the greatest integer that is not above d.
func (d Decimal) Floor() (Decimal, error) {
	truncated := d.Truncate(0)
	if Compare(truncated, d) > 0 {
		return Add(truncated, FromInt(-1))
	}
	return truncated, nil
}

// Ceil returns the least integer that is not below d.
func (d Decimal) Ceil() (Decimal, error) {
	floor, err := d.Negate().Floor()
	return floor.Negate(), err
}

// TrimScale returns d with the least scale that represents it exactly.
func (d Decimal) TrimScale() Decimal {
	if d.IsZero() || d.Form != Finite {
		return Decimal{Form: d.Form}
	}
	var scratch [24]byte
	digits, exponent := d.AppendSignificand(scratch[:0])
	return d.Truncate(max(0, len(digits)-exponent-1))
}

// Fit rounds d to the scale of numeric(precision, scale), and fails if it then exceeds the precision.
func (d Decimal) Fit(precision, scale int) (Decimal, error) {
	rounded, integerDigits := d.Round(scale), precision-scale
	if d.Form == NaN || d.Form == Finite && (rounded.IsZero() || rounded.getExponent() < integerDigits) {
		return rounded, nil
	}
	err := sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "numeric field overflow")
	const subject = "A field with precision %d, scale %d "
	switch {
	case d.Form != Finite:
		return Decimal{}, err.WithDetail(subject+"cannot hold an infinite value.", precision, scale)
	case integerDigits == 0:
		return Decimal{}, err.WithDetail(subject+"must round to an absolute value less than 1.", precision, scale)
	}
	return Decimal{}, err.WithDetail(subject+"must round to an absolute value less than 10^%d.",
		precision, scale, integerDigits)
}
