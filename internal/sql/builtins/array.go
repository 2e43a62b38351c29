package builtins

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerArrays(r *registry) {
	registerArrayShape(r)
	registerArraySearch(r)
	r.add("|| array_cat(anycompatiblearray, anycompatiblearray) anycompatiblearray nullable", adaptBinary(concatenateArrays))
	r.add("|| array_append(anycompatiblearray, anycompatible) anycompatiblearray nullable",
		adaptBinary(func(ctx *Context, array, element datum) (datum, error) {
			return insertElement(ctx, array, element, true)
		}))
	r.add("|| array_prepend(anycompatible, anycompatiblearray) anycompatiblearray nullable",
		adaptBinary(func(ctx *Context, element, array datum) (datum, error) {
			return insertElement(ctx, array, element, false)
		}))
	r.add("array_fill(anyelement, int4[]) anyarray nullable", adaptScalar(fillArray))
	r.add("array_fill(anyelement, int4[], int4[]) anyarray nullable", adaptScalar(fillArray))
	r.addGeneric("trim_array(anyarray, int4) anyarray", func(call *Call) Implementation {
		return adaptFallibleBinary(func(array datum, count int) (datum, error) {
			length := countItems(call.ArgumentTypes[0], array)
			if count < 0 || count > length {
				return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError,
					"number of elements to trim must be between 0 and %d", length)
			}
			return selectItems(array.GetArray(), length-count, false, func(index int) int { return index }), nil
		})
	})
	r.addGeneric("array_shuffle(anyarray) anyarray volatile", specializeSample)
	r.addGeneric("array_sample(anyarray, int4) anyarray volatile", specializeSample)
	r.add("unnest(anyarray) setof anyelement", adaptRows(func(_ *Context, args []datum) (RowIterator, error) {
		return iterateValues(args[0].GetArray().Elements), nil
	}))
	r.addGeneric("array_to_string(anyarray, text) text stable", specializeJoin)
	r.addGeneric("array_to_string(anyarray, text, text) text stable nullable", specializeJoin)
	for _, parameters := range []string{"(text, text)", "(text, text, text)"} {
		r.addSplitter("string_to", parameters, " nullable", splitString)
	}
}

// addSplitter registers the functions prefix_array and prefix_table. split returns nil for a NULL array.
func (r *registry) addSplitter(prefix, parameters, flags string, split func(ctx *Context, args []datum) ([]datum, error)) {
	r.add(prefix+"_array"+parameters+" text[]"+flags, adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		parts, err := split(ctx, args)
		if parts == nil {
			return types.Null, err
		}
		return types.NewArray(parts), err
	}))
	r.add(prefix+"_table"+parameters+" setof text"+flags, adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
		parts, err := split(ctx, args)
		if err != nil {
			return nil, err
		}
		return iterateValues(parts), ctx.Meter.Grow(len(parts) * types.DatumSize)
	}))
}

func registerArrayShape(r *registry) {
	describe := func(get func(types.Dimension) int) Implementation {
		return adaptPureBinary(func(array *types.Array, dimension int) datum {
			if dimension < 1 || dimension > len(array.Dimensions) {
				return types.Null
			}
			return newInt(get(array.Dimensions[dimension-1]))
		})
	}
	r.add("array_length(anyarray, int4) int4", describe(func(dimension types.Dimension) int { return dimension.Length }))
	r.add("array_lower(anyarray, int4) int4", describe(func(dimension types.Dimension) int { return dimension.LowerBound }))
	r.add("array_upper(anyarray, int4) int4", describe(types.Dimension.GetUpperBound))
	r.add("cardinality(anyarray) int4", adaptPureUnary(func(array *types.Array) int { return len(array.Elements) }))
	r.add("array_ndims(anyarray) int4", adaptPureUnary(func(array *types.Array) datum {
		if len(array.Elements) == 0 {
			return types.Null
		}
		return newInt(len(array.Dimensions))
	}))
	r.add("array_dims(anyarray) text", adaptPureUnary(func(array *types.Array) datum {
		if len(array.Elements) == 0 {
			return types.Null
		}
		return types.NewBytes(array.AppendBounds(nil))
	}))
	r.add("generate_subscripts(anyarray, int4, bool = false) setof int4", adaptRows(func(_ *Context, args []datum) (RowIterator, error) {
		var dimension types.Dimension
		if dimensions, number := args[0].GetArray().Dimensions, getInt(args[1]); number >= 1 && number <= len(dimensions) {
			dimension = dimensions[number-1]
		}
		isReversed := args[2].GetBool()
		return iterateIndexes(dimension.Length, func(index int, row []datum) error {
			row[0] = newInt(dimension.LowerBound + index)
			if isReversed {
				row[0] = newInt(dimension.GetUpperBound() - index)
			}
			return nil
		}), nil
	}))
}

func isEmptyArray(array datum) bool { return array.IsNull() || len(array.GetArray().Elements) == 0 }

// joinElements returns an array of the concatenated parts, in the given shape.
func joinElements(ctx *Context, dimensions []types.Dimension, first *types.Array, rest []datum) (datum, error) {
	count, err := types.CountElements(dimensions)
	if err == nil {
		err = ctx.checkAllocation(count * types.DatumSize)
	}
	if err != nil {
		return types.Null, err
	}
	return first.Extend(rest, dimensions), nil
}

func insertElement(ctx *Context, array, element datum, atEnd bool) (datum, error) {
	if isEmptyArray(array) {
		return types.NewArray([]datum{element}), nil
	}
	old := array.GetArray()
	if len(old.Dimensions) > 1 {
		return types.Null, sqlstate.Errorf(sqlstate.DataException, "argument must be empty or one-dimensional array")
	}
	dimensions := []types.Dimension{{Length: len(old.Elements) + 1, LowerBound: old.Dimensions[0].LowerBound}}
	if atEnd {
		return joinElements(ctx, dimensions, old, []datum{element})
	}
	return joinElements(ctx, dimensions, &types.Array{Elements: []datum{element}}, old.Elements)
}

func concatenateArrays(ctx *Context, a, b datum) (datum, error) {
	switch {
	case b.IsNull() || isEmptyArray(b) && !isEmptyArray(a):
		return a, nil
	case isEmptyArray(a):
		return b, nil
	}
	outer, inner := a.GetArray().Dimensions, b.GetArray().Dimensions
	if len(outer) < len(inner) {
		outer, inner = inner, outer
	}
	dimensions := slices.Clone(outer)
	dimensions[0].Length++
	if len(outer) == len(inner) {
		dimensions[0].Length, inner = outer[0].Length+inner[0].Length, inner[1:]
	}
	if !slices.Equal(outer[1:], inner) {
		return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "cannot concatenate incompatible arrays").
			WithDetail("Arrays with differing dimensions are not compatible for concatenation.")
	}
	return joinElements(ctx, dimensions, a.GetArray(), b.GetArray().Elements)
}

func fillArray(ctx *Context, args []datum) (datum, error) {
	for _, bounds := range args[1:] {
		switch {
		case bounds.IsNull():
			return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "dimension array or low bound array cannot be null")
		case len(bounds.GetArray().Dimensions) > 1 || len(bounds.GetArray().Elements) != len(args[1].GetArray().Elements):
			return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "wrong number of array subscripts")
		case bounds.GetArray().HasNull():
			return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "dimension values cannot be null")
		}
	}
	dimensions := make([]types.Dimension, len(args[1].GetArray().Elements))
	for i, length := range args[1].GetArray().Elements {
		dimensions[i] = (types.Dimension{Length: getInt(length), LowerBound: 1})
		if len(args) > 2 {
			dimensions[i].LowerBound = getInt(args[2].GetArray().Elements[i])
		}
	}
	count, err := types.CountElements(dimensions)
	if err == nil {
		err = ctx.checkAllocation(count * args[0].GetMemorySize())
	}
	if err != nil {
		return types.Null, err
	}
	return types.NewShapedArray(slices.Repeat(args[:1], count), dimensions), nil
}

// selectItems returns count items of an array's first dimension. getSource maps a new index to an old one.
func selectItems(array *types.Array, count int, keepsBound bool, getSource func(index int) int) datum {
	if count == 0 {
		return types.NewArray(nil)
	}
	length := len(array.Elements) / array.Dimensions[0].Length
	elements, dimensions := make([]datum, 0, count*length), slices.Clone(array.Dimensions)
	for i := range count {
		elements = append(elements, array.Elements[getSource(i)*length:][:length]...)
	}
	dimensions[0].Length = count
	if !keepsBound {
		dimensions[0].LowerBound = 1
	}
	return types.NewShapedArray(elements, dimensions)
}

func specializeSample(call *Call) Implementation {
	return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		order := rand.New(ctx.getRandomSource()).Perm(countItems(call.ArgumentTypes[0], args[0]))
		count := len(order)
		if len(args) > 1 {
			if count = getInt(args[1]); count < 0 || count > len(order) {
				return types.Null, sqlstate.Errorf(sqlstate.InvalidParameterValue, "sample size must be between 0 and %d", len(order))
			}
		}
		return selectItems(args[0].GetArray(), count, len(args) == 1, func(index int) int { return order[index] }), nil
	})
}

// specializeJoin is array_to_string(array, delimiter [, null_string]).
func specializeJoin(call *Call) Implementation {
	elementType := call.ArgumentTypes[0].Element
	return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		if args[0].IsNull() || args[1].IsNull() {
			return types.Null, nil
		}
		elements := args[0].GetArray().Elements
		if len(args) == 2 || args[2].IsNull() {
			return joinValues(ctx, args[1].GetText(), elements, func(int) *sqlType { return elementType })
		}
		texts := slices.Repeat(args[2:], len(elements))
		for i, element := range elements {
			if !element.IsNull() {
				texts[i] = types.NewText(elementType.FormatText(&ctx.Settings, element))
			}
		}
		return joinValues(ctx, args[1].GetText(), texts, func(int) *sqlType { return types.Text })
	})
}

// splitString is string_to_array(text, delimiter [, null_string]). A NULL delimiter separates all characters.
func splitString(ctx *Context, args []datum) ([]datum, error) {
	text, delimiter := args[0].GetText(), args[1].GetText()
	if args[0].IsNull() {
		return nil, nil
	}
	sequence, count := strings.SplitSeq(text, delimiter), strings.Count(text, delimiter)+1
	if delimiter == "" && !args[1].IsNull() {
		sequence, count = slices.Values([]string{text}), 1
	}
	if err := ctx.checkAllocation(count * types.DatumSize); err != nil || text == "" {
		return []datum{}, err
	}
	parts := make([]datum, 0, count)
	for part := range sequence {
		parts = append(parts, types.NewText(part))
		if len(args) > 2 && !args[2].IsNull() && part == args[2].GetText() {
			parts[len(parts)-1] = types.Null
		}
	}
	return parts, nil
}

func checkOneDimensional(arrays ...*types.Array) error {
	if slices.ContainsFunc(arrays, func(array *types.Array) bool { return len(array.Dimensions) > 1 }) {
		return sqlstate.Errorf(sqlstate.ArraySubscriptError, "wrong number of array subscripts")
	}
	return nil
}
