package builtins

import (
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func adaptAggregate(newAggregator func() Aggregator) Implementation {
	return Implementation{NewAggregator: newAggregator}
}

func registerAggregates(r *registry) {
	newCounter := adaptAggregate(func() Aggregator { return new(counter) })
	r.add("count() int8", newCounter)
	r.add("count(any) int8", newCounter)
	for _, name := range []string{"int2", "int4", "int8", "float4", "float8", "numeric", "text", "bpchar", "oid", "date",
		"time", "timetz", "timestamp", "timestamptz", "interval", "inet", "anyenum", "anyarray"} {
		signature := fmt.Sprintf("(%[1]s) %[1]s", name)
		r.addComparing("min"+signature, Function{Kind: KindAggregate}, selectExtreme(-1))
		r.addComparing("max"+signature, Function{Kind: KindAggregate}, selectExtreme(1))
	}
	r.add("any_value(anyelement) anyelement", fold(adaptPureBinary(func(first, _ datum) datum { return first })))
	r.add("bool_and every(bool) bool", fold(adaptPureBinary(func(a, b bool) bool { return a && b })))
	r.add("bool_or(bool) bool", fold(adaptPureBinary(func(a, b bool) bool { return a || b })))
	for _, t := range integerTypes {
		signature := fmt.Sprintf("(%[1]s) %[1]s", t.Name)
		r.add("bit_and"+signature, fold(adaptPureBinary(func(a, b int64) int64 { return a & b })))
		r.add("bit_or"+signature, fold(adaptPureBinary(func(a, b int64) int64 { return a | b })))
		r.add("bit_xor"+signature, fold(adaptPureBinary(func(a, b int64) int64 { return a ^ b })))
	}
	registerSums(r)
	newJoiner := adaptAggregate(func() Aggregator { return new(stringJoiner) })
	r.add("string_agg(text, text) text nullable", newJoiner)
	r.add("string_agg(bytea, bytea) bytea nullable", newJoiner)
	r.add("array_agg(anynonarray) anyarray nullable", collect(func(_ *Context, values []datum) (datum, error) {
		return types.NewArray(values), nil
	}))
	r.add("array_agg(anyarray) anyarray nullable", collect(stackAccumulatedArrays))
}

func registerSums(r *registry) {
	newIntegerSum := adaptAggregate(func() Aggregator { return new(integerSum) })
	r.add("sum(int2) int8", newIntegerSum)
	r.add("sum(int4) int8", newIntegerSum)
	r.add("sum(float4) float4", fold(adaptFallibleBinary(narrowResult(addFloats))))
	r.add("sum(float8) float8", fold(adaptFallibleBinary(addFloats)))
	r.add("sum(interval) interval", fold(adaptFallibleBinary(datetime.Interval.Add)))
	for _, name := range []string{"int8", "numeric"} {
		r.add("sum("+name+") numeric", adaptAggregate(func() Aggregator { return &numericSum{isInteger: name != "numeric"} }))
	}
	for _, name := range []string{"int2", "int4", "int8", "numeric"} {
		r.add("avg("+name+") numeric", adaptAggregate(func() Aggregator {
			return &numericSum{isInteger: name != "numeric", isAverage: true}
		}))
	}
	r.add("avg(interval) interval", makeAverage(adaptFallibleBinary(datetime.Interval.Add),
		adaptFallibleBinary(func(sum datetime.Interval, count int64) (datetime.Interval, error) { return sum.Divide(float64(count)) })))
}

type counter int64

func (c *counter) Add(*Context, []datum) error {
	*c++
	return nil
}

func (c *counter) GetResult(*Context) (datum, error) { return types.NewInt(int64(*c)), nil }

// reducer starts with the first value, and combines each further value with its state.
type reducer struct {
	state   datum
	count   int64
	combine BinaryFunc
	finish  BinaryFunc // Receives the state and the count; nil returns the state.
}

func fold(combine Implementation) Implementation { return makeAverage(combine, Implementation{}) }

func makeAverage(combine, divide Implementation) Implementation {
	return adaptAggregate(func() Aggregator { return &reducer{combine: combine.Binary, finish: divide.Binary} })
}

func (r *reducer) Add(ctx *Context, args []datum) (err error) {
	if r.count++; r.count == 1 {
		r.state = args[0].Clone()
		return ctx.Meter.Grow(r.state.GetShallowSize())
	}
	r.state, err = r.combine(ctx, r.state, args[0])
	return err
}

func (r *reducer) GetResult(ctx *Context) (datum, error) {
	if r.finish == nil || r.count == 0 {
		return r.state, nil
	}
	return r.finish(ctx, r.state, types.NewInt(r.count))
}

// selectExtreme specializes min for direction -1 and max for 1.
func selectExtreme(direction int) func(call *Call) Implementation {
	return func(call *Call) Implementation {
		argumentType := call.getOperandType()
		if argumentType.Is(types.OidVector) {
			// PostgreSQL uses the aggregate of arrays, whose order does not start with the length.
			argumentType = types.Oid.GetArrayType()
		}
		compare := argumentType.GetCollatedComparator(call.defaultOrder)
		return adaptAggregate(func() Aggregator { return &extreme{compare: compare, direction: direction} })
	}
}

// extreme is a minimum or maximum. Of equal values, the last one wins.
type extreme struct {
	best      datum
	compare   func(a, b datum) int
	direction int
}

func (e *extreme) Add(ctx *Context, args []datum) error {
	if e.best.IsNull() {
		e.best = args[0].Clone()
		return ctx.Meter.Grow(e.best.GetShallowSize())
	}
	if order := e.compare(e.best, args[0]); order != e.direction && (order != 0 || !types.AreIdentical(e.best, args[0])) {
		e.best = args[0].Clone()
	}
	return nil
}

func (e *extreme) GetResult(*Context) (datum, error) { return e.best, nil }

// integerSum is the sum of smallints or integers.
type integerSum struct {
	sum      int64
	hasValue bool
}

func (s *integerSum) Add(ctx *Context, args []datum) error {
	const safeMagnitude = 1 << 62
	s.hasValue = true
	if -safeMagnitude < s.sum && s.sum < safeMagnitude {
		s.sum += args[0].GetInt()
		return nil
	}
	return s.addChecked(ctx, args[0])
}

func (s *integerSum) addChecked(ctx *Context, value datum) error {
	sum, err := getIntegerRange(types.Int8).add(ctx, types.NewInt(s.sum), value)
	s.sum, s.hasValue = sum.GetInt(), true
	return err
}

func (s *integerSum) GetResult(*Context) (datum, error) {
	if !s.hasValue {
		return types.Null, nil
	}
	return types.NewInt(s.sum), nil
}

// numericSum is the exact sum or average of integers or numerics.
type numericSum struct {
	sum                  decimal.Decimal
	count                int64
	isInteger, isAverage bool
}

func getExactValue(value datum, isInteger bool) decimal.Decimal {
	if isInteger {
		return decimal.FromInt(value.GetInt())
	}
	return value.GetNumeric()
}

func (s *numericSum) Add(_ *Context, args []datum) (err error) {
	s.count++
	s.sum, err = decimal.Add(s.sum, getExactValue(args[0], s.isInteger))
	return err
}

func (s *numericSum) GetResult(*Context) (datum, error) {
	switch {
	case s.count == 0:
		return types.Null, nil
	case s.isAverage:
		quotient, err := decimal.Divide(s.sum, decimal.FromInt(s.count))
		return types.NewNumeric(quotient), err
	}
	return types.NewNumeric(s.sum), nil
}

// chargedBuffer is an append-only buffer whose capacity is charged to the meter. A result can alias its content.
type chargedBuffer struct {
	content     []byte
	chargedSize int
}

// charge accounts for the growth since the last call.
func (b *chargedBuffer) charge(ctx *Context) error {
	growth := cap(b.content) - b.chargedSize
	if len(b.content) > types.MaxValueSize {
		return types.NewValueSizeError()
	}
	b.chargedSize += growth
	return ctx.Meter.Grow(growth)
}

type stringJoiner struct {
	chargedBuffer
	hasValue bool
}

func (j *stringJoiner) Add(ctx *Context, args []datum) error {
	if args[0].IsNull() {
		return nil
	}
	if j.hasValue {
		j.content = ctx.AppendLargeText(j.content, args[1].GetText())
	}
	j.content, j.hasValue = ctx.AppendLargeText(j.content, args[0].GetText()), true
	return j.charge(ctx)
}

func (j *stringJoiner) GetResult(*Context) (datum, error) {
	if !j.hasValue {
		return types.Null, nil
	}
	return types.NewBytes(j.content), nil
}

// collector retains all arguments of all rows. Its result is NULL if there are none.
type collector struct {
	values []datum
	finish ScalarFunc // May retain the slice, but not modify it.
}

func collect(finish ScalarFunc) Implementation {
	return adaptAggregate(func() Aggregator { return &collector{finish: finish} })
}

func (c *collector) Add(ctx *Context, args []datum) error {
	for _, value := range args {
		c.values = append(c.values, value.Clone())
	}
	return ctx.Meter.Grow(types.GetRowMemorySize(args))
}

func (c *collector) GetResult(ctx *Context) (datum, error) {
	if len(c.values) == 0 {
		return types.Null, nil
	}
	return c.finish(ctx, slices.Clip(c.values))
}

func stackAccumulatedArrays(_ *Context, arrays []datum) (datum, error) {
	for i, array := range arrays {
		switch {
		case array.IsNull():
			return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "cannot accumulate null arrays")
		case i == 0 && isEmptyArray(array):
			return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "cannot accumulate empty arrays")
		case !slices.Equal(array.GetArray().Dimensions, arrays[0].GetArray().Dimensions):
			return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "cannot accumulate arrays of different dimensionality")
		}
	}
	return types.StackArrays(arrays)
}
