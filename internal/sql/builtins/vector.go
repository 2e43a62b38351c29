package builtins

import (
	"math"
	"slices"
	"strings"

	"github.com/tphakala/simd/f32"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// vectorType implements pgvector's functions for vector or for halfvec.
type vectorType struct{ *sqlType }

var vectorTypes = []vectorType{{types.Vector}, {types.HalfVector}}

// registerVectorExtension registers the functions of pgvector, except those of sparsevec.
func registerVectorExtension(r *registry) {
	for _, t := range vectorTypes {
		t.registerDistances(r)
		t.registerArithmetic(r)
		for _, operator := range comparisonOperators {
			operator.register(r, t.Name, t.Name)
		}
		r.add(t.expand("T_cmp(T, T) int4"), adaptPureBinary(t.Compare))
		r.add(t.expand("T_send(T) bytea"), adaptPureUnary(func(a datum) []byte { return t.AppendBinary(nil, a) }))
		r.add(t.expand("vector_dims(T) int4"), adaptPureUnary(t.CountVectorElements))
		r.add(t.expand("l2_normalize(T) T"), adaptFallibleUnary(t.normalize))
		r.add(t.expand("binary_quantize(T) bit"), adaptPureUnary(t.quantize))
		r.add(t.expand("subvector(T, int4, int4) T"), adaptTernary(t.extractRange))
		r.add(t.expand("sum(T) T"), fold(t.adaptElementWise(f32.Add, false)))
		r.add(t.expand("avg(T) T"), adaptAggregate(func() Aggregator { return &vectorAverage{vectorType: t} }))
	}
	r.add("vector_norm(vector) float8", adaptPureUnary(vectorType{types.Vector}.computeNorm))
	r.add("l2_norm(halfvec) float8", adaptPureUnary(vectorType{types.HalfVector}.computeNorm))
	r.add("hamming_distance <~>(bit, bit) float8", adaptBitDistance(func(unionCount, commonCount int) float64 { return float64(unionCount - commonCount) }))
	r.add("jaccard_distance <%>(bit, bit) float8", adaptBitDistance(func(unionCount, commonCount int) float64 {
		return 1 - float64(commonCount)/float64(max(unionCount, 1))
	}))
}

func (t vectorType) expand(signature string) string {
	return strings.ReplaceAll(signature, "T", t.Name)
}

func (t vectorType) registerDistances(r *registry) {
	// Each sum takes about one step for this many elements.
	const elementsPerStep = 192
	add := func(names string, sumCount int, compute func(a, b datum) float64) {
		r.insert(t.expand(names+"(T, T) float8"), Function{isSelfMetered: true, Implementation: adaptBinary(func(ctx *Context, a, b datum) (datum, error) {
			if err := t.checkSameDimensions(a, b); err != nil {
				return types.Null, err
			}
			if err := ctx.Meter.Step(sumCount * (1 + t.CountVectorElements(a)/elementsPerStep)); err != nil {
				return types.Null, err
			}
			return types.NewFloat(compute(a, b)), nil
		})})
	}
	sumProducts := func(a, b datum) float64 { return t.sumTerms(a, b, f32.Mul) }
	sumSquares := func(a, b datum) float64 {
		return t.sumTerms(a, b, computeSquaredDifferences)
	}
	add("l2_distance <->", 1, func(a, b datum) float64 { return math.Sqrt(sumSquares(a, b)) })
	add("T_l2_squared_distance", 1, sumSquares)
	add("inner_product", 1, sumProducts)
	add("T_negative_inner_product <#>", 1, func(a, b datum) float64 { return -sumProducts(a, b) })
	add("l1_distance <+>", 1, func(a, b datum) float64 {
		return t.sumTerms(a, b, computeAbsoluteDifferences)
	})
	add("cosine_distance <=>", 3, func(a, b datum) float64 {
		// The result is NaN for a zero vector, since min and max keep NaN.
		return 1 - max(-1, min(1, sumProducts(a, b)/math.Sqrt(sumProducts(a, a)*sumProducts(b, b))))
	})
}

func (t vectorType) checkSameDimensions(a, b datum) error {
	if len(a.GetText()) != len(b.GetText()) {
		return sqlstate.Errorf(sqlstate.DataException, "different %s dimensions %d and %d", t.Name, t.CountVectorElements(a), t.CountVectorElements(b))
	}
	return nil
}

func (t vectorType) registerArithmetic(r *registry) {
	r.add(t.expand("T_add +(T, T) T"), t.adaptElementWise(f32.Add, false))
	r.add(t.expand("T_sub -(T, T) T"), t.adaptElementWise(f32.Sub, false))
	r.add(t.expand("T_mul *(T, T) T"), t.adaptElementWise(f32.Mul, true))
	r.add(t.expand("T_concat ||(T, T) T"), adaptFallibleBinary(func(a, b datum) (datum, error) {
		return t.NewDenseVector(slices.Concat(t.GetVectorElements(a), t.GetVectorElements(b)))
	}))
}

// adaptElementWise checks the results of compute for an overflow, and those of a multiplication also for an underflow.
func (t vectorType) adaptElementWise(compute termsFunc, isMultiplication bool) Implementation {
	return adaptBinary(func(ctx *Context, a, b datum) (datum, error) {
		if err := t.checkSameDimensions(a, b); err != nil {
			return types.Null, err
		}
		left, right := t.GetVectorElements(a), t.GetVectorElements(b)
		results := make([]float32, len(left))
		compute(results, left, right)
		for i, result := range results {
			switch rounded := t.RoundVectorElement(result); {
			case math.IsInf(float64(rounded), 0):
				return types.Null, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "value out of range: overflow")
			case isMultiplication && rounded == 0 && left[i] != 0 && right[i] != 0:
				return types.Null, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "value out of range: underflow")
			}
		}
		ctx.Meter.CountSteps(len(results) / scalarElementsPerStep)
		return t.NewDenseVector(results)
	})
}

// scalarElementsPerStep is the number of elements that a loop without vector instructions processes in one step of the meter.
const scalarElementsPerStep = 16

func (t vectorType) computeNorm(a datum) float64 {
	sum := 0.0
	for _, element := range t.GetVectorElements(a) {
		sum += float64(element) * float64(element) // The product is exact, so a fused operation gives the same sum.
	}
	return math.Sqrt(sum)
}

func (t vectorType) normalize(a datum) (datum, error) {
	results := make([]float32, t.CountVectorElements(a))
	if norm := t.computeNorm(a); norm > 0 {
		for i, element := range t.GetVectorElements(a) {
			results[i] = float32(float64(element) / norm)
		}
	}
	return t.NewDenseVector(results)
}

func (t vectorType) quantize(a datum) []byte {
	digits := make([]byte, t.CountVectorElements(a))
	for i, element := range t.GetVectorElements(a) {
		digits[i] = '0'
		if element > 0 {
			digits[i] = '1'
		}
	}
	return digits
}

// extractRange takes a position that starts at 1, and omits the positions that a does not have.
func (t vectorType) extractRange(_ *Context, a datum, position, count int) (datum, error) {
	start, end := max(position-1, 0), min(position-1+count, t.CountVectorElements(a))
	if end <= start {
		return types.Null, t.CheckVectorDimensions(0)
	}
	return t.NewDenseVector(slices.Clone(t.GetVectorRange(a, start, end, nil)))
}

// adaptBitDistance passes the number of positions at which either operand has a 1, and at which both have.
func adaptBitDistance(compute func(unionCount, commonCount int) float64) Implementation {
	return adaptFallibleBinary(func(a, b string) (float64, error) {
		if len(a) != len(b) {
			return 0, sqlstate.Errorf(sqlstate.DataException, "different bit lengths %d and %d", len(a), len(b))
		}
		unionCount, commonCount := 0, 0
		for i := range len(a) {
			unionCount, commonCount = unionCount+int((a[i]|b[i])&1), commonCount+int(a[i]&b[i]&1)
		}
		return compute(unionCount, commonCount), nil
	})
}

// vectorAverage adds in double precision.
type vectorAverage struct {
	vectorType
	sums     []float64
	rowCount int
}

func (v *vectorAverage) Add(ctx *Context, args []datum) error {
	elements := v.GetVectorElements(args[0])
	if v.sums == nil {
		const sumSize = 8
		if err := ctx.Meter.Grow(sumSize * len(elements)); err != nil {
			return err
		}
		v.sums = slices.Repeat([]float64{math.Copysign(0, -1)}, len(elements)) // The identity of addition is -0.
	} else if len(elements) != len(v.sums) {
		return types.NewDimensionCountError(len(v.sums), len(elements))
	}
	for i, element := range elements {
		v.sums[i] += float64(element)
	}
	v.rowCount++
	return ctx.Meter.Step(len(elements) / scalarElementsPerStep)
}

func (v *vectorAverage) GetResult(ctx *Context) (datum, error) {
	if v.rowCount == 0 {
		return types.Null, nil
	}
	averages := make([]float32, len(v.sums))
	for i, sum := range v.sums {
		averages[i] = float32(sum / float64(v.rowCount))
	}
	ctx.Meter.CountSteps(len(averages) / scalarElementsPerStep)
	return v.NewDenseVector(averages)
}

func (c casts) addVectorCasts() {
	toFloat := c[[2]types.OID{types.Numeric.OID, types.Float4.OID}].Eval
	for _, t := range vectorTypes {
		for element, convert := range map[*sqlType]UnaryFunc{
			types.Int4:    c[[2]types.OID{types.Int4.OID, types.Float4.OID}].Eval,
			types.Numeric: toFloat, types.Float4: passThrough.Unary, types.Float8: passThrough.Unary,
		} {
			c.add(element.GetArrayType(), t.sqlType, Assignment, adaptUnary(func(ctx *Context, array *types.Array) (datum, error) {
				return t.convertArray(ctx, array, convert)
			}))
		}
		// As in pgvector, only a vector is converted implicitly.
		context, other := Implicit, types.HalfVector
		if t.Is(types.HalfVector) {
			context, other = Assignment, types.Vector
		}
		c.add(t.sqlType, other, context, adaptUnary(func(ctx *Context, a datum) (datum, error) {
			ctx.Meter.CountSteps(t.CountVectorElements(a) / scalarElementsPerStep)
			return other.NewDenseVector(t.GetVectorElements(a))
		}))
		c.add(t.sqlType, types.Float4.GetArrayType(), context, adaptUnary(func(ctx *Context, a datum) (datum, error) {
			elements := make([]datum, t.CountVectorElements(a))
			for i, element := range t.GetVectorElements(a) {
				elements[i] = types.NewFloat(float64(element))
			}
			return types.NewArray(elements), ctx.Meter.Step(len(elements) * types.DatumSize / bytesPerStep)
		}))
	}
}

// convertArray takes the conversion of an element to a float.
func (t vectorType) convertArray(ctx *Context, array *types.Array, convert UnaryFunc) (datum, error) {
	switch {
	case len(array.Dimensions) > 1:
		return types.Null, sqlstate.Errorf(sqlstate.DataException, "array must be 1-D")
	case array.HasNull():
		return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "array must not contain nulls")
	}
	if err := t.CheckVectorDimensions(len(array.Elements)); err != nil {
		return types.Null, err
	}
	elements := make([]float32, len(array.Elements))
	for i, element := range array.Elements {
		converted, err := convert(ctx, element)
		if err != nil {
			return types.Null, err
		}
		elements[i] = float32(converted.GetFloat())
	}
	ctx.Meter.CountSteps(len(elements) * types.DatumSize / bytesPerStep)
	return t.NewDenseVector(elements)
}
