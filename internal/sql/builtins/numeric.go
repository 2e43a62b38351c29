package builtins

import (
	"math/big"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// transcendentalSteps makes the meter check its limits before each series evaluation, which takes 10 µs or more.
const transcendentalSteps = 1000

func registerNumerics(r *registry) {
	const oneOperand, twoOperands = "(numeric) numeric", "(numeric, numeric) numeric"
	r.add("+"+twoOperands, numericOperator(decimal.Add))
	r.add("-"+twoOperands, numericOperator(decimal.Subtract))
	r.add("*"+twoOperands, numericOperator(decimal.Multiply))
	r.add("/"+twoOperands, numericOperator(decimal.Divide))
	r.add("% mod"+twoOperands, numericOperator(decimal.Modulo))
	r.add("div"+twoOperands, numericOperator(decimal.DivideToInteger))
	r.add("gcd"+twoOperands, pure2(decimal.GCD))
	r.add("lcm"+twoOperands, fallible2(computeNumericLCM))
	r.add("+"+oneOperand, passThrough)
	r.add("-"+oneOperand, pure1(decimal.Decimal.Negate))
	r.add("@ abs"+oneOperand, pure1(decimal.Decimal.Abs))
	r.add("ceil ceiling"+oneOperand, fallible1(decimal.Decimal.Ceil))
	r.add("floor"+oneOperand, fallible1(decimal.Decimal.Floor))
	r.add("round"+oneOperand, pure1(func(value decimal.Decimal) decimal.Decimal { return value.Round(0) }))
	r.add("trunc"+oneOperand, pure1(func(value decimal.Decimal) decimal.Decimal { return value.Truncate(0) }))
	r.add("round(numeric, int4) numeric", pure2(decimal.Decimal.Round))
	r.add("trunc(numeric, int4) numeric", pure2(decimal.Decimal.Truncate))
	r.add("trim_scale"+oneOperand, pure1(decimal.Decimal.TrimScale))
	r.add("scale(numeric) int4", pure1(getScale))
	r.add("min_scale(numeric) int4", pure1(func(value decimal.Decimal) datum { return getScale(value.TrimScale()) }))
	r.add("sign"+oneOperand, pure1(func(value decimal.Decimal) decimal.Decimal {
		if value.Form == decimal.NaN {
			return value
		}
		return decimal.FromInt(int64(value.Sign()))
	}))
	r.add("sqrt"+oneOperand, fallible1(decimal.Sqrt))
	r.add("exp"+oneOperand, transcendental(fallible1(decimal.Exp)))
	r.add("ln"+oneOperand, transcendental(fallible1(decimal.Ln)))
	r.add("log log10"+oneOperand, transcendental(fallible1(func(value decimal.Decimal) (decimal.Decimal, error) {
		return decimal.Log(decimal.FromInt(10), value)
	})))
	r.add("log"+twoOperands, transcendental(fallible2(decimal.Log)))
	r.add("^ pow power"+twoOperands, transcendental(fallible2(decimal.Power)))
	r.add("factorial(int8) numeric", transcendental(fallible1(computeFactorial)))
	r.add("width_bucket(numeric, numeric, numeric, int4) int4", scalar(findBucket))
}

func numericOperator(compute func(a, b decimal.Decimal) (decimal.Decimal, error)) Implementation {
	return binary(func(_ *Context, a, b datum) (datum, error) {
		result, err := compute(a.Numeric(), b.Numeric())
		return types.NewNumeric(result), err
	})
}

func transcendental(implementation Implementation) Implementation {
	implementation.deriveEval()
	return scalar(func(ctx *Context, args []datum) (datum, error) {
		if err := ctx.Meter.Step(transcendentalSteps); err != nil {
			return types.Null, err
		}
		return implementation.Eval(ctx, args)
	})
}

func getScale(value decimal.Decimal) datum {
	if !value.IsFinite() {
		return types.Null
	}
	return types.NewInt(int64(value.Scale))
}

// calculator chains numeric operations. Its first error is sticky.
type calculator struct{ err error }

func (c *calculator) apply(
	compute func(a, b decimal.Decimal) (decimal.Decimal, error),
	a, b decimal.Decimal,
) (result decimal.Decimal) {
	if c.err == nil {
		result, c.err = compute(a, b)
	}
	return result
}

func computeNumericLCM(a, b decimal.Decimal) (decimal.Decimal, error) {
	divisor := decimal.GCD(a, b)
	if divisor.IsZero() {
		return divisor, nil
	}
	var c calculator
	multiple := c.apply(decimal.Multiply, c.apply(decimal.DivideToInteger, a, divisor), b)
	return multiple.Abs().Round(int(divisor.Scale)), c.err
}

func computeFactorial(value int64) (decimal.Decimal, error) {
	const largestArgument = 32177 // The next factorial has more digits than a numeric holds.
	switch {
	case value < 0:
		return decimal.Decimal{}, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "factorial of a negative number is undefined")
	case value > largestArgument:
		return decimal.Decimal{}, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "value overflows numeric format")
	}
	return decimal.FromBig(new(big.Int).MulRange(1, value), 0), nil
}

// findBucket is width_bucket(operand, low, high, count).
func findBucket(_ *Context, args []datum) (datum, error) {
	operand, low, high, count := args[0].Numeric(), args[1].Numeric(), args[2].Numeric(), args[3].Int()
	direction, problem := decimal.Compare(high, low), ""
	switch {
	case count <= 0:
		problem = "count must be greater than zero"
	case operand.Form == decimal.NaN || low.Form == decimal.NaN || high.Form == decimal.NaN:
		problem = "operand, lower bound, and upper bound cannot be NaN"
	case !low.IsFinite() || !high.IsFinite():
		problem = "lower and upper bounds must be finite"
	case direction == 0:
		problem = "lower bound cannot equal upper bound"
	case decimal.Compare(operand, low) == -direction:
		return types.NewInt(0), nil
	case decimal.Compare(operand, high) != -direction:
		return getIntegerRange(types.Int4).finish(count+1, false)
	}
	if problem != "" {
		return types.Null, sqlstate.Errorf(sqlstate.InvalidArgumentForWidthBucketFunction, "%s", problem)
	}
	var c calculator
	scaled := c.apply(decimal.Multiply, c.apply(decimal.Subtract, operand, low), decimal.FromInt(count))
	index, _ := c.apply(decimal.DivideToInteger, scaled, c.apply(decimal.Subtract, high, low)).Int64() // It is below count.
	return types.NewInt(index + 1), c.err
}
