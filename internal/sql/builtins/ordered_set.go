package builtins

import (
	"math"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// percentileFunc returns the value at a fraction from 0 to 1 of values, which are sorted and not empty.
type percentileFunc func(values []datum, fraction float64) (datum, error)

func registerOrderedSetAggregates(r *registry) {
	add := func(name, operand, arrayResult string, compute percentileFunc) {
		for fraction, result := range [...]string{operand, arrayResult} {
			r.insert(name+"("+[...]string{"float8", "float8[]"}[fraction]+", "+operand+") "+result, Function{
				IsOrderedSet: true, DirectCount: 1,
				Implementation: adaptAggregate(func() Aggregator { return &percentile{compute: compute, isArray: fraction == 1} }),
			})
		}
	}
	add("percentile_disc", "anyelement", "anyarray", func(values []datum, fraction float64) (datum, error) {
		return values[max(int(math.Ceil(fraction*float64(len(values))))-1, 0)], nil
	})
	add("percentile_cont", "float8", "float8[]", interpolate(func(low, high datum, weight float64) (datum, error) {
		return types.NewFloat(low.GetFloat() + float64(weight*(high.GetFloat()-low.GetFloat()))), nil
	}))
	add("percentile_cont", "interval", "interval[]", interpolate(interpolateIntervals))
	r.addComparing("mode(anyelement) anyelement", Function{Kind: KindAggregate, IsOrderedSet: true}, func(call *Call) Implementation {
		return adaptAggregate(func() Aggregator { return &modeFinder{valueType: call.ArgumentTypes[0]} })
	})
}

func interpolate(blend func(low, high datum, weight float64) (datum, error)) percentileFunc {
	return func(values []datum, fraction float64) (datum, error) {
		index, weight := math.Modf(fraction * float64(len(values)-1))
		if weight == 0 {
			return values[int(index)], nil
		}
		return blend(values[int(index)], values[int(index)+1], weight)
	}
}

func interpolateIntervals(low, high datum, weight float64) (datum, error) {
	result, err := high.GetInterval().Subtract(low.GetInterval())
	if err == nil {
		result, err = result.Multiply(weight)
	}
	if err == nil {
		result, err = result.Add(low.GetInterval())
	}
	return types.NewInterval(result), err
}

// percentile receives rows of a fraction, or an array of fractions, and a value.
type percentile struct {
	collector
	compute  percentileFunc
	isArray  bool
	fraction datum
}

func (p *percentile) Add(ctx *Context, args []datum) error {
	p.fraction = args[0]
	return p.collector.Add(ctx, args[1:])
}

func (p *percentile) GetResult(*Context) (datum, error) {
	compute := func(fraction datum) (datum, error) {
		if value := fraction.GetFloat(); value < 0 || value > 1 || math.IsNaN(value) {
			return types.Null, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", value)
		}
		return p.compute(p.values, fraction.GetFloat())
	}
	switch {
	case len(p.values) == 0:
		return types.Null, nil
	case p.isArray:
		return p.fraction.GetArray().MapElements(compute)
	}
	return compute(p.fraction)
}

// modeFinder keeps the first of the longest runs of equal values.
type modeFinder struct {
	valueType               *sqlType
	current, best           datum
	currentCount, bestCount int
}

func (m *modeFinder) Add(_ *Context, args []datum) error {
	if m.valueType.CompareNullable(m.current, args[0]) != 0 {
		m.current, m.currentCount = args[0], 0
	}
	if m.currentCount++; m.currentCount > m.bestCount {
		m.best, m.bestCount = m.current, m.currentCount
	}
	return nil
}

func (m *modeFinder) GetResult(*Context) (datum, error) { return m.best, nil }
