package decimal

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawDecimal favors coefficients at which the int64 paths overflow.
func drawDecimal(t *rapid.T) Decimal {
	boundaries := rapid.SampledFrom([]int64{math.MaxInt64, math.MinInt64, math.MinInt64 + 1, 1e18, -1e18, 3037000500})
	coefficient := big.NewInt(rapid.OneOf(rapid.Int64(), boundaries).Draw(t, "coefficient"))
	return FromBig(coefficient, rapid.IntRange(-3, 22).Draw(t, "scale"))
}

func toRational(t *rapid.T, d Decimal) *big.Rat {
	rational, isValid := new(big.Rat).SetString(d.String())
	require.True(t, isValid)
	return rational
}

// requireRounded compares with the exact result, rounded half away from zero to scale digits.
func requireRounded(t *rapid.T, exact *big.Rat, scale int, actual Decimal) {
	expected, err := Parse(exact.FloatString(scale))
	require.NoError(t, err)
	require.Equal(t, expected.String(), actual.String())
	require.Equal(t, expected.Big == nil, actual.Big == nil, "the representation must be canonical")
}

func TestArithmeticAgreesWithRationals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawDecimal(t), drawDecimal(t)
		x, y := toRational(t, a), toRational(t, b)
		require.Equal(t, x.Cmp(y), Compare(a, b))

		difference, err := Subtract(a, b)
		require.NoError(t, err)
		requireRounded(t, new(big.Rat).Sub(x, y), int(max(a.Scale, b.Scale)), difference)

		product, err := Multiply(a, b)
		require.NoError(t, err)
		requireRounded(t, new(big.Rat).Mul(x, y), int(a.Scale+b.Scale), product)

		scale := rapid.IntRange(0, 25).Draw(t, "roundingScale")
		requireRounded(t, x, scale, a.Round(scale))

		quotient, err := Divide(a, b)
		if b.IsZero() {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		requireRounded(t, new(big.Rat).Quo(x, y), int(quotient.Scale), quotient)
	})
}
