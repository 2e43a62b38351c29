package builtins

import (
	"fmt"
	"math"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const radiansPerDegree = math.Pi / 180

func isInfinite(value float64) bool { return math.IsInf(value, 0) }

// checkFloat returns an error for a result that is infinite or zero only because of limited range.
func checkFloat(result float64, mayBeInfinite, mayBeZero bool) (float64, error) {
	switch {
	case isInfinite(result) && !mayBeInfinite:
		return 0, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "value out of range: overflow")
	case result == 0 && !mayBeZero:
		return 0, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "value out of range: underflow")
	}
	return result, nil
}

func narrowFloat(value float64) (float64, error) {
	return checkFloat(float64(float32(value)), isInfinite(value), value == 0)
}

func addFloats(a, b float64) (float64, error) {
	return checkFloat(a+b, isInfinite(a) || isInfinite(b), true)
}

func subtractFloats(a, b float64) (float64, error) { return addFloats(a, -b) }

func multiplyFloats(a, b float64) (float64, error) {
	return checkFloat(a*b, isInfinite(a) || isInfinite(b), a == 0 || b == 0)
}

func divideFloats(a, b float64) (float64, error) {
	if b == 0 && !math.IsNaN(a) {
		return 0, decimal.NewDivisionByZeroError()
	}
	return checkFloat(a/b, isInfinite(a), a == 0 || isInfinite(b))
}

// narrowResult computes a real operation in double precision, which rounds to the same float32.
func narrowResult(compute func(a, b float64) (float64, error)) func(a, b float64) (float64, error) {
	return func(a, b float64) (float64, error) {
		result, err := compute(a, b)
		if err != nil {
			return 0, err
		}
		return narrowFloat(result)
	}
}

// getFloatSign returns -1, 0 or 1. The sign of NaN is 1.
func getFloatSign(value float64) int {
	return types.Float8.Compare(types.NewFloat(value), types.NewFloat(0))
}

func raiseFloat(base, exponent float64) (float64, error) {
	if math.IsNaN(base) || math.IsNaN(exponent) {
		return math.Pow(base, exponent), nil
	}
	if err := decimal.CheckPowerArguments(getFloatSign(base), getFloatSign(exponent), exponent == math.Floor(exponent)); err != nil {
		return 0, err
	}
	hasInfinity := isInfinite(base) || isInfinite(exponent)
	return checkFloat(computePower(base, exponent), hasInfinity, hasInfinity || base == 0)
}

func computeSquareRoot(value float64) (float64, error) {
	if value < 0 {
		_, err := decimal.Sqrt(decimal.FromInt(-1))
		return 0, err
	}
	return math.Sqrt(value), nil
}

func registerFloats(r *registry) {
	for _, operator := range []struct {
		name    string
		compute func(a, b float64) (float64, error)
	}{{"+", addFloats}, {"-", subtractFloats}, {"*", multiplyFloats}, {"/", divideFloats}} {
		for _, operands := range []string{"float8, float8", "float4, float8", "float8, float4"} {
			r.add(operator.name+"("+operands+") float8", adaptFallibleBinary(operator.compute))
		}
		r.add(operator.name+"(float4, float4) float4", adaptFallibleBinary(narrowResult(operator.compute)))
	}
	for _, name := range []string{"float8", "float4"} {
		signature := fmt.Sprintf("(%[1]s) %[1]s", name)
		r.add("+"+signature, passThrough)
		r.add("-"+signature, adaptPureUnary(func(value float64) float64 { return -value }))
		r.add("@ abs"+signature, adaptPureUnary(math.Abs))
	}
	const signature = "(float8) float8"
	r.add("^ pow power(float8, float8) float8", adaptFallibleBinary(raiseFloat))
	r.add("|/ sqrt"+signature, adaptFallibleUnary(computeSquareRoot))
	r.add("||/ cbrt"+signature, adaptPureUnary(computeCubeRoot))
	r.add("round"+signature, adaptPureUnary(math.RoundToEven))
	r.add("trunc"+signature, adaptPureUnary(math.Trunc))
	r.add("ceil ceiling"+signature, adaptPureUnary(math.Ceil))
	r.add("floor"+signature, adaptPureUnary(math.Floor))
	r.add("sign"+signature, adaptPureUnary(func(value float64) float64 {
		if math.IsNaN(value) {
			return 0
		}
		return float64(getFloatSign(value))
	}))
	r.add("exp"+signature, adaptFallibleUnary(func(value float64) (float64, error) {
		return checkFloat(computeExp(value), isInfinite(value), isInfinite(value))
	}))
	r.add("ln"+signature, adaptFallibleUnary(func(value float64) (float64, error) {
		return computeLn(value), decimal.CheckLogarithmArgument(getFloatSign(value))
	}))
	r.add("log log10"+signature, adaptFallibleUnary(func(value float64) (float64, error) {
		return computeLog10(value), decimal.CheckLogarithmArgument(getFloatSign(value))
	}))
	r.add("width_bucket(float8, float8, float8, int4) int4", adaptScalar(findFloatBucket))
	registerTrigonometry(r)
}

func registerTrigonometry(r *registry) {
	const signature = "(float8) float8"
	r.add("pi() float8", adaptConstant(types.NewFloat(math.Pi)))
	r.add("radians"+signature, adaptFallibleUnary(func(value float64) (float64, error) { return multiplyFloats(value, radiansPerDegree) }))
	r.add("degrees"+signature, adaptFallibleUnary(func(value float64) (float64, error) { return divideFloats(value, radiansPerDegree) }))
	r.add("atan2(float8, float8) float8", adaptPureBinary(computeAtan2))
	r.add("atan2d(float8, float8) float8", adaptPureBinary(func(y, x float64) float64 { return toDegrees(computeAtan2(y, x)) }))
	for _, function := range []struct {
		name    string
		compute func(float64) float64
	}{
		{"sin", computeSin}, {"cos", computeCos}, {"tan", computeTan}, {"asin", computeAsin}, {"acos", computeAcos},
		{"atan", computeAtan}, {"cot", func(value float64) float64 { return 1 / computeTan(value) }},
		{"sind", computeSinOfDegrees}, {"cosd", computeCosOfDegrees},
		{"tand", func(value float64) float64 { return computeSinOfDegrees(value)/computeCosOfDegrees(value) + 0 }},
		{"cotd", func(value float64) float64 { return computeCosOfDegrees(value)/computeSinOfDegrees(value) + 0 }},
		{"asind", func(value float64) float64 { return toDegrees(computeAsin(value)) }},
		{"acosd", func(value float64) float64 { return toDegrees(computeAcos(value)) }},
		{"atand", func(value float64) float64 { return toDegrees(computeAtan(value)) }},
		{"sinh", computeSinh}, {"cosh", computeCosh}, {"tanh", computeTanh}, {"asinh", computeAsinh}, {"acosh", computeAcosh},
		{"atanh", computeAtanh}, {"erf", computeErf}, {"erfc", computeErfc},
	} {
		r.add(function.name+signature, adaptFallibleUnary(func(value float64) (float64, error) {
			result := function.compute(value)
			if math.IsNaN(result) && !math.IsNaN(value) {
				return 0, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "input is out of range")
			}
			return result, nil
		}))
	}
}

// toDegrees is exact for the angles whose sine, cosine or tangent is 0, 0.5 or 1.
func toDegrees(radians float64) float64 {
	degrees := radians / radiansPerDegree
	if nearest := math.Round(degrees/15) * 15; nearest != 0 && math.Abs(degrees-nearest) < 1e-13 {
		return nearest
	}
	return degrees
}

// computeSinOfDegrees is exact where the sine is 0, 0.5 or 1.
func computeSinOfDegrees(degrees float64) float64 {
	angle := math.Remainder(degrees, 360)
	if math.Abs(angle) > 90 {
		angle = math.Copysign(180, angle) - angle
	}
	if math.Abs(angle) == 30 {
		return math.Copysign(0.5, angle)
	}
	return computeSin(angle * radiansPerDegree)
}

func computeCosOfDegrees(degrees float64) float64 {
	return computeSinOfDegrees(90 - math.Abs(math.Remainder(degrees, 360)))
}

// findFloatBucket divides in floating point, as PostgreSQL does. The exact computation checks the arguments, and
// decides what lies outside the bounds.
func findFloatBucket(ctx *Context, args []datum) (datum, error) {
	converted := []datum{3: args[3]}
	for i := range 3 {
		converted[i] = types.NewNumeric(decimal.FromFloat(args[i].GetFloat(), -1))
	}
	bucket, err := findBucket(ctx, converted)
	if err != nil || bucket.GetInt() < 1 || bucket.GetInt() > args[3].GetInt() {
		return bucket, err
	}
	operand, first, last := args[0].GetFloat(), args[1].GetFloat(), args[2].GetFloat()
	if isInfinite(last - first) {
		operand, first, last = operand/2, first/2, last/2
	}
	return types.NewInt(min(int64(float64(args[3].GetInt())*((operand-first)/(last-first)))+1, args[3].GetInt())), nil
}
