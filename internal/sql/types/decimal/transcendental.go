package decimal

import (
	"math"
	"math/big"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// guardDigits are computed beyond the result's scale, so that rounding is correct in practice.
	guardDigits = 30
	// maxExpArgument bounds the argument of Exp, as in PostgreSQL, and with it the working precision.
	maxExpArgument = 6000
	// roundedLog10E is the constant from which PostgreSQL derives result scales.
	roundedLog10E = 0.434294481903252
)

// Sqrt returns the square root of d.
func Sqrt(d Decimal) (Decimal, error) {
	if d.Sign() < 0 {
		return Decimal{}, sqlstate.Errorf(sqlstate.InvalidArgumentForPowerFunction,
			"cannot take square root of a negative number")
	}
	weight, _ := d.getLeadingGroup()
	return SqrtToScale(d, chooseScale(weight*groupDigits/2+1, d, d)), nil
}

// SqrtToScale returns the square root of a non-negative d, rounded to scale digits.
func SqrtToScale(d Decimal, scale int) Decimal {
	if d.Form != Finite {
		return d
	}
	workingScale := max(scale+1, int(d.Scale+1)/2)
	return FromBig(new(big.Int).Sqrt(d.rescaleBig(int32(2*workingScale))), workingScale).Round(scale)
}

// Exp returns e raised to d.
func Exp(d Decimal) (Decimal, error) {
	if d.Form != Finite {
		return Decimal{Form: max(d.Form, Finite)}, nil
	}
	estimate := d.Float64()
	if estimate >= maxExpArgument {
		return Decimal{}, newOverflowError()
	}
	if estimate <= -maxExpArgument {
		return New(0, maxResultScale), nil
	}
	exponent := int(estimate * roundedLog10E)
	scale := chooseScale(exponent, d, d)
	return fromBigFloat(computeExp(d.toBigFloat(getPrecision(exponent+scale))), scale), nil
}

// Ln returns the natural logarithm of d.
func Ln(d Decimal) (Decimal, error) {
	if err := CheckLogarithmArgument(d.Sign()); err != nil || d.Form != Finite {
		return d, err
	}
	scale := chooseScale(d.estimateLnExponent(), d, d)
	return fromBigFloat(computeLn(d.toBigFloat(getPrecision(scale))), scale), nil
}

// Log returns the logarithm of d to the given base.
func Log(base, d Decimal) (Decimal, error) {
	if base.Form == NaN || d.Form == NaN {
		return Decimal{Form: NaN}, nil
	}
	if err := CheckLogarithmArgument(min(base.Sign(), d.Sign())); err != nil {
		return Decimal{}, err
	}
	switch {
	case base.Form != Finite && d.Form != Finite:
		return Decimal{Form: NaN}, nil
	case base.Form != Finite || d.Form != Finite:
		return Decimal{Form: d.Form}, nil
	case Compare(base, FromInt(1)) == 0:
		return Decimal{}, NewDivisionByZeroError()
	}
	baseExponent := base.estimateLnExponent()
	if baseExponent < -maxResultScale { // The working precision would make one call take seconds.
		return Decimal{}, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "the base of a logarithm is too close to 1")
	}
	scale := chooseScale(d.estimateLnExponent()-baseExponent, base, d)
	precision := getPrecision(scale + 2*max(0, -baseExponent))
	logarithm := computeLn(d.toBigFloat(precision))
	return fromBigFloat(logarithm.Quo(logarithm, computeLn(base.toBigFloat(precision))), scale), nil
}

// CheckLogarithmArgument returns the error for the logarithm of a number with the given sign, if any.
func CheckLogarithmArgument(sign int) error {
	switch {
	case sign == 0:
		return sqlstate.Errorf(sqlstate.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	case sign < 0:
		return sqlstate.Errorf(sqlstate.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

// CheckPowerArguments returns the error for a power whose arguments have the given properties, if any.
func CheckPowerArguments(baseSign, exponentSign int, exponentIsInteger bool) error {
	switch {
	case baseSign == 0 && exponentSign < 0:
		return sqlstate.Errorf(sqlstate.InvalidArgumentForPowerFunction, "zero raised to a negative power is undefined")
	case baseSign < 0 && !exponentIsInteger:
		return sqlstate.Errorf(sqlstate.InvalidArgumentForPowerFunction,
			"a negative number raised to a non-integer power yields a complex result")
	}
	return nil
}

// Power returns base raised to exponent.
func Power(base, exponent Decimal) (Decimal, error) {
	if base.Form != NaN && exponent.Form != NaN {
		if err := CheckPowerArguments(base.Sign(), exponent.Sign(), exponent.IsInteger()); err != nil {
			return Decimal{}, err
		}
	}
	if base.Form != Finite || exponent.Form != Finite {
		return FromFloat(math.Pow(base.Float64(), exponent.Float64()), 1), nil
	}
	integer, fits := exponent.Int64()
	if fits && exponent.IsInteger() && integer == int64(int32(integer)) {
		return raiseToInteger(base, integer, exponent)
	}
	if base.IsZero() {
		return New(0, minSignificantDigits), nil
	}
	result, err := raiseToFraction(base.Abs(), exponent)
	if base.Sign() < 0 && exponent.Truncate(0).getCoefficient().Bit(0) == 1 {
		result = result.Negate()
	}
	return result, err
}

func raiseToInteger(base Decimal, count int64, exponent Decimal) (Decimal, error) {
	resultExponent := 0.0
	if !base.IsZero() {
		resultExponent = float64(count) * base.estimateLog10()
	}
	if resultExponent > MaxIntegerDigits {
		return Decimal{}, newOverflowError()
	}
	if resultExponent+1 < -maxResultScale {
		return New(0, maxResultScale), nil
	}
	scale := chooseScale(int(resultExponent), base, exponent)
	magnitude := max(count, -count)
	if magnitude*int64(base.EstimateSize()) <= maxExpArgument {
		// The exact power decides ties such as 0.5^17, which a binary approximation may round either way.
		coefficient := new(big.Int).Exp(base.getCoefficient(), big.NewInt(magnitude), nil)
		exact := FromBig(coefficient, int(magnitude)*int(base.Scale))
		if count < 0 {
			return divideToScale(FromInt(1), exact, scale, true), nil
		}
		return exact.Round(scale), nil
	}
	factor := base.toBigFloat(getPrecision(int(resultExponent) + scale))
	result := newBigFloat(1, factor)
	if count < 0 {
		factor.Quo(result, factor)
	}
	for ; magnitude > 0; magnitude >>= 1 {
		if magnitude&1 == 1 {
			result.Mul(result, factor)
		}
		factor.Mul(factor, factor)
	}
	return checkRange(fromBigFloat(result, scale))
}

func raiseToFraction(base, exponent Decimal) (Decimal, error) {
	// The result's scale derives from an estimate with 8 digits, whose rounding shows in results such as 100^0.5.
	const estimateDigits = 8
	estimateScale := max(0, estimateDigits-base.estimateLnExponent())
	product, err := Multiply(fromBigFloat(computeLn(base.toBigFloat(getPrecision(estimateScale))), estimateScale), exponent)
	if err != nil {
		return Decimal{}, err
	}
	estimate := product.Round(estimateScale).Float64()
	if estimate >= maxExpArgument {
		return Decimal{}, newOverflowError()
	}
	if estimate <= -maxExpArgument {
		return New(0, maxResultScale), nil
	}
	resultExponent := int(estimate * roundedLog10E)
	scale := chooseScale(resultExponent, base, exponent)
	// The logarithm of a base near 1 loses one digit for each leading zero of base - 1.
	precision := getPrecision(max(0, resultExponent+scale) + estimateScale)
	logarithm := computeLn(base.toBigFloat(precision))
	return fromBigFloat(computeExp(logarithm.Mul(logarithm, exponent.toBigFloat(precision))), scale), nil
}

// estimateLog10 returns log10(|d|) of a finite d other than 0, which may be beyond the range of float64.
func (d Decimal) estimateLog10() float64 {
	digits, exponent := d.AppendSignificand(nil)
	significand := 0.0
	for i := min(len(digits), minSignificantDigits) - 1; i >= 0; i-- {
		significand = significand/10 + float64(digits[i]-'0')
	}
	return math.Log10(significand) + float64(exponent)
}

// estimateLnExponent returns the approximate decimal exponent of ln(d), for a finite, positive d.
func (d Decimal) estimateLnExponent() int {
	if Compare(d, New(9, 1)) < 0 || Compare(d, New(11, 1)) > 0 {
		return int(math.Log10(math.Abs(d.estimateLog10() * math.Ln10)))
	}
	difference, _ := Add(d, FromInt(-1)) // It cannot overflow.
	if difference.IsZero() {
		return 0
	}
	return difference.getExponent()
}

// getPrecision returns the mantissa bits that hold digitCount digits and the guard digits.
func getPrecision(digitCount int) uint { return uint(max(digitCount, 0)+guardDigits) * 10 / 3 }

func newBigFloat(value int64, like *big.Float) *big.Float {
	return new(big.Float).SetPrec(like.Prec()).SetInt64(value)
}

func (d Decimal) toBigFloat(precision uint) *big.Float {
	numerator, denominator := new(big.Float).SetInt(d.getCoefficient()), new(big.Float).SetInt(getPowerOfTen(int(d.Scale)))
	return new(big.Float).SetPrec(precision).Quo(numerator, denominator)
}

func fromBigFloat(value *big.Float, scale int) Decimal {
	coefficient, _ := value.Mul(value, new(big.Float).SetInt(getPowerOfTen(scale+1))).Int(nil)
	return FromBig(coefficient, scale+1).Round(scale)
}

// reductionBits is how far below 1 a series' argument is scaled. Undoing that costs as many bits of precision.
const reductionBits = 16

func isNegligible(term *big.Float) bool {
	return term.Sign() == 0 || term.MantExp(nil) < -int(term.Prec())
}

// computeExp sums the Taylor series of x / 2^n, then squares n times.
func computeExp(x *big.Float) *big.Float {
	halvingCount := max(x.MantExp(nil), 0) + reductionBits
	x.SetMantExp(x, -halvingCount)
	sum, term := newBigFloat(1, x), newBigFloat(1, x)
	for n := int64(1); !isNegligible(term); n++ {
		term.Quo(term.Mul(term, x), new(big.Float).SetInt64(n))
		sum.Add(sum, term)
	}
	for range halvingCount {
		sum.Mul(sum, sum)
	}
	return sum
}

// computeLn takes square roots until x is near 1, then sums the series of 2 * atanh((x-1)/(x+1)).
func computeLn(x *big.Float) *big.Float {
	one, rootCount := newBigFloat(1, x), 0
	z := newBigFloat(0, x)
	rootBits := min(reductionBits, 2+int(x.Prec())/256) // A root costs about as much as ten terms of the series.
	for ; z.Sub(x, one).Sign() != 0 && z.MantExp(nil) > -rootBits; rootCount++ {
		x.Sqrt(x)
	}
	z.Quo(z, x.Add(x, one))
	sum, square, term := newBigFloat(0, x), newBigFloat(0, x).Mul(z, z), newBigFloat(0, x)
	for n := int64(1); !isNegligible(z); n += 2 {
		sum.Add(sum, term.Quo(z, new(big.Float).SetInt64(n)))
		z.Mul(z, square)
	}
	return sum.SetMantExp(sum, rootCount+1)
}
