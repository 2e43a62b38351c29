package builtins

import (
	"cmp"
	"math"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
)

// dispersion describes one of the variance and standard deviation aggregates.
type dispersion struct {
	names      string
	correction int64 // Subtracted from the count: 1 for a sample.
	isRoot     bool
}

func registerStatistics(r *registry) {
	for _, measure := range []dispersion{
		{"var_pop", 0, false}, {"var_samp variance", 1, false}, {"stddev_pop", 0, true}, {"stddev_samp stddev", 1, true},
	} {
		for _, name := range []string{"int2", "int4", "int8", "numeric"} {
			r.add(measure.names+"("+name+") numeric", adaptAggregate(func() Aggregator {
				return &exactMoments{dispersion: measure, isInteger: name != "numeric"}
			}))
		}
		for _, name := range []string{"float4", "float8"} {
			r.addMoments(measure.names+"("+name+") float8", func(m *moments) (float64, bool) {
				variance := m.squaresX / (m.count - float64(measure.correction))
				if measure.isRoot {
					variance = math.Sqrt(variance)
				}
				return variance, m.count > float64(measure.correction)
			})
		}
	}
	for _, name := range []string{"float4", "float8"} {
		r.addMoments("avg("+name+") float8", func(m *moments) (float64, bool) { return m.sumX / m.count, true })
	}
	registerRegression(r)
}

func registerRegression(r *registry) {
	const signature = "(float8, float8) float8"
	r.add("regr_count(float8, float8) int8", adaptAggregate(func() Aggregator { return new(counter) }))
	r.addMoments("regr_sxx"+signature, func(m *moments) (float64, bool) { return m.squaresX, true })
	r.addMoments("regr_syy"+signature, func(m *moments) (float64, bool) { return m.squaresY, true })
	r.addMoments("regr_sxy"+signature, func(m *moments) (float64, bool) { return m.products, true })
	r.addMoments("regr_avgx"+signature, func(m *moments) (float64, bool) { return m.sumX / m.count, true })
	r.addMoments("regr_avgy"+signature, func(m *moments) (float64, bool) { return m.sumY / m.count, true })
	r.addMoments("covar_pop"+signature, func(m *moments) (float64, bool) { return m.products / m.count, true })
	r.addMoments("covar_samp"+signature, func(m *moments) (float64, bool) { return m.products / (m.count - 1), m.count > 1 })
	r.addMoments("corr"+signature, func(m *moments) (float64, bool) {
		return m.products / math.Sqrt(m.squaresX*m.squaresY), m.squaresX != 0 && m.squaresY != 0
	})
	r.addMoments("regr_slope"+signature, func(m *moments) (float64, bool) { return m.products / m.squaresX, m.squaresX != 0 })
	r.addMoments("regr_intercept"+signature, func(m *moments) (float64, bool) {
		return (m.sumY - m.sumX*m.products/m.squaresX) / m.count, m.squaresX != 0
	})
	r.addMoments("regr_r2"+signature, func(m *moments) (float64, bool) {
		if m.squaresY == 0 {
			return 1, m.squaresX != 0
		}
		return m.products * m.products / (m.squaresX * m.squaresY), m.squaresX != 0
	})
}

// moments accumulates rows (y, x), or (x), by the Youngs-Cramer algorithm, as PostgreSQL does.
type moments struct {
	count, sumX, sumY float64
	// The sums of the squares and products of the deviations from the means.
	squaresX, squaresY, products float64
	finish                       func(*moments) (result float64, isDefined bool)
}

func (r *registry) addMoments(signature string, finish func(*moments) (float64, bool)) {
	r.add(signature, adaptAggregate(func() Aggregator { return &moments{finish: finish} }))
}

func (m *moments) Add(_ *Context, args []datum) error {
	x, y := args[len(args)-1].GetFloat(), args[0].GetFloat()
	previous := *m
	m.count, m.sumX, m.sumY = m.count+1, m.sumX+x, m.sumY+y
	deviationX, deviationY := float64(x*m.count)-m.sumX, float64(y*m.count)-m.sumY
	if divisor := m.count * max(m.count-1, 1); len(args) == 1 {
		m.squaresX += deviationX * deviationX / divisor
	} else { // Multiplying by the reciprocal rounds differently, as it does in PostgreSQL.
		m.squaresX += float64(deviationX * deviationX * (1 / divisor))
		m.squaresY += float64(deviationY * deviationY * (1 / divisor))
		m.products += float64(deviationX * deviationY * (1 / divisor))
	}
	// An infinite result is an overflow, unless an input is infinite; then the deviation is undefined.
	hasInfiniteX, hasInfiniteY := isInfinite(x) || isInfinite(previous.sumX), isInfinite(y) || isInfinite(previous.sumY)
	return cmp.Or(checkMoment(&m.squaresX, m.sumX, hasInfiniteX), checkMoment(&m.squaresY, m.sumY, hasInfiniteY),
		checkMoment(&m.products, 0, hasInfiniteX || hasInfiniteY))
}

func checkMoment(moment *float64, sum float64, hasInfiniteInput bool) error {
	if !isInfinite(*moment) && !isInfinite(sum) {
		return nil
	}
	*moment = math.NaN()
	_, err := checkFloat(math.Inf(1), hasInfiniteInput, true)
	return err
}

func (m *moments) GetResult(*Context) (datum, error) {
	if result, isDefined := m.finish(m); isDefined && m.count > 0 {
		return types.NewFloat(result), nil
	}
	return types.Null, nil
}

// exactMoments computes the dispersion of integers or numerics from their exact sum and sum of squares.
type exactMoments struct {
	dispersion
	isInteger    bool
	count        int64
	sum, squares decimal.Decimal
}

func (m *exactMoments) Add(_ *Context, args []datum) error {
	var c calculator
	value := getExactValue(args[0], m.isInteger)
	m.count++
	m.sum, m.squares = c.apply(decimal.Add, m.sum, value), c.apply(decimal.Add, m.squares, c.apply(decimal.MultiplyExactly, value, value))
	return c.err
}

func (m *exactMoments) GetResult(*Context) (datum, error) {
	if m.count <= m.correction {
		return types.Null, nil
	}
	var c calculator
	count := decimal.FromInt(m.count)
	numerator := c.apply(decimal.Subtract, c.apply(decimal.MultiplyExactly, count, m.squares), c.apply(decimal.MultiplyExactly, m.sum, m.sum))
	if numerator.Sign() <= 0 {
		return types.NewNumeric(decimal.FromInt(0)), c.err
	}
	result := c.apply(decimal.Divide, numerator, c.apply(decimal.MultiplyExactly, count, decimal.FromInt(m.count-m.correction)))
	if m.isRoot {
		result = decimal.SqrtToScale(result, int(result.Scale))
	}
	return types.NewNumeric(result), c.err
}
