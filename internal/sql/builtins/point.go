package builtins

import (
	"cmp"
	"math"

	"github.com/baltra/baltradb/internal/sql/types"
)

// In this file and in cube.go, float64(a * b) prevents a fused operation, whose result would differ between processors.

// pointTolerance is the difference up to which PostgreSQL's geometric operators take two coordinates as equal.
const pointTolerance = 1e-6

func areNearlyEqual(a, b float64) bool { return a == b || math.Abs(a-b) <= pointTolerance }

func adaptPoints[R any](compute func(x1, y1, x2, y2 float64) (R, error)) Implementation {
	return adaptFallibleBinary(func(a, b datum) (R, error) {
		x1, y1 := a.GetPoint()
		x2, y2 := b.GetPoint()
		return compute(x1, y1, x2, y2)
	})
}

func registerPoints(r *registry) {
	addPredicate := func(names string, holds func(x1, y1, x2, y2 float64) bool) {
		r.add(names+"(point, point) bool", adaptPoints(func(x1, y1, x2, y2 float64) (bool, error) { return holds(x1, y1, x2, y2), nil }))
	}
	r.add("point(float8, float8) point", adaptPureBinary(types.NewPoint))
	r.add("point_distance <->(point, point) float8", adaptPoints(computePointDistance))
	addPredicate("point_eq ~=", areSamePoints)
	addPredicate("point_ne <>", func(x1, y1, x2, y2 float64) bool { return !areSamePoints(x1, y1, x2, y2) })
	addPredicate("<<", func(x1, _, x2, _ float64) bool { return x1+pointTolerance < x2 })
	addPredicate(">>", func(x1, _, x2, _ float64) bool { return x1 > x2+pointTolerance })
	addPredicate("<<| <^", func(_, y1, _, y2 float64) bool { return y1+pointTolerance < y2 })
	addPredicate("|>> >^", func(_, y1, _, y2 float64) bool { return y1 > y2+pointTolerance })
	addPredicate("?|", func(x1, _, x2, _ float64) bool { return areNearlyEqual(x1, x2) })
	addPredicate("?-", func(_, y1, _, y2 float64) bool { return areNearlyEqual(y1, y2) })
	addArithmetic := func(name string, compute func(c *checkedArithmetic, x1, y1, x2, y2 float64) (x, y float64)) {
		r.add(name+"(point, point) point", adaptPoints(func(x1, y1, x2, y2 float64) (datum, error) {
			var c checkedArithmetic
			x, y := compute(&c, x1, y1, x2, y2)
			return types.NewPoint(x, y), c.err
		}))
	}
	addArithmetic("+", func(c *checkedArithmetic, x1, y1, x2, y2 float64) (x, y float64) { return c.add(x1, x2), c.add(y1, y2) })
	addArithmetic("-", func(c *checkedArithmetic, x1, y1, x2, y2 float64) (x, y float64) {
		return c.add(x1, -x2), c.add(y1, -y2)
	})
	// Points are multiplied and divided as complex numbers.
	addArithmetic("*", (*checkedArithmetic).multiplyComplex)
	addArithmetic("/", func(c *checkedArithmetic, x1, y1, x2, y2 float64) (x, y float64) {
		divisor := c.add(c.multiply(x2, x2), c.multiply(y2, y2))
		x, y = c.multiplyComplex(x1, y1, x2, -y2)
		return c.record(divideFloats(x, divisor)), c.record(divideFloats(y, divisor))
	})
}

// checkedArithmetic keeps the first error of its operations.
type checkedArithmetic struct{ err error }

func (c *checkedArithmetic) record(value float64, err error) float64 {
	c.err = cmp.Or(c.err, err)
	return value
}

func (c *checkedArithmetic) add(a, b float64) float64 { return c.record(addFloats(a, b)) }

func (c *checkedArithmetic) multiply(a, b float64) float64 {
	return float64(c.record(multiplyFloats(a, b)))
}

func (c *checkedArithmetic) multiplyComplex(x1, y1, x2, y2 float64) (x, y float64) {
	return c.add(c.multiply(x1, x2), -c.multiply(y1, y2)), c.add(c.multiply(x1, y2), c.multiply(y1, x2))
}

// areSamePoints has no tolerance if a coordinate is NaN, which equals NaN.
func areSamePoints(x1, y1, x2, y2 float64) bool {
	if math.IsNaN(x1) || math.IsNaN(y1) || math.IsNaN(x2) || math.IsNaN(y2) {
		return cmp.Compare(x1, x2) == 0 && cmp.Compare(y1, y2) == 0
	}
	return areNearlyEqual(x1, x2) && areNearlyEqual(y1, y2)
}

func computePointDistance(x1, y1, x2, y2 float64) (float64, error) {
	var c checkedArithmetic
	width, height := math.Abs(c.add(x1, -x2)), math.Abs(c.add(y1, -y2))
	longer, shorter := max(width, height), min(width, height)
	switch {
	case isInfinite(width) || isInfinite(height):
		return math.Inf(1), c.err
	case shorter == 0:
		return longer, c.err
	}
	ratio := shorter / longer
	distance := c.record(checkFloat(longer*math.Sqrt(1+float64(ratio*ratio)), false, false))
	return distance, c.err
}
