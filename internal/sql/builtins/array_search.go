package builtins

import (
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// elementFunc evaluates a function that compares the elements of its first argument, an array.
type elementFunc func(elementType *sqlType, args []datum) (datum, error)

func registerArraySearch(r *registry) {
	add := func(signature string, eval elementFunc) {
		r.insert(signature, Function{Specialize: func(call *Call) (Implementation, error) {
			elementType := call.ArgumentTypes[0].Element
			return adaptScalar(func(_ *Context, args []datum) (datum, error) {
				if args[0].IsNull() {
					return types.Null, nil
				}
				return eval(elementType, args)
			}), checkComparable(elementType)
		}})
	}
	add("@>(anyarray, anyarray) bool", func(elementType *sqlType, args []datum) (datum, error) {
		return types.NewBool(!findMembership(elementType, args[0].GetArray(), args[1].GetArray(), false)), nil
	})
	add("<@(anyarray, anyarray) bool", func(elementType *sqlType, args []datum) (datum, error) {
		return types.NewBool(!findMembership(elementType, args[1].GetArray(), args[0].GetArray(), false)), nil
	})
	add("&&(anyarray, anyarray) bool", func(elementType *sqlType, args []datum) (datum, error) {
		return types.NewBool(findMembership(elementType, args[0].GetArray(), args[1].GetArray(), true)), nil
	})
	add("array_position(anycompatiblearray, anycompatible) int4 nullable", findFirstPosition)
	add("array_position(anycompatiblearray, anycompatible, int4) int4 nullable", findFirstPosition)
	add(
		"array_positions(anycompatiblearray, anycompatible) int4[] nullable",
		func(elementType *sqlType, args []datum) (datum, error) {
			positions, err := findPositions(elementType, args[0].GetArray(), args[1])
			return types.NewArray(positions), err
		},
	)
	add("array_remove(anycompatiblearray, anycompatible) anycompatiblearray nullable", removeElements)
	add("array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray nullable", replaceElements)
	r.addGeneric("width_bucket(anycompatible, anycompatiblearray) int4", func(call *Call) Implementation {
		compare := call.GetComparator()
		return adaptFallibleBinary(func(operand datum, thresholds *types.Array) (int, error) {
			if err := checkOneDimensional(thresholds); err != nil {
				return 0, err
			}
			if thresholds.HasNull() {
				return 0, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "thresholds array must not contain NULLs")
			}
			return sort.Search(len(thresholds.Elements), func(i int) bool {
				return compare(operand, thresholds.Elements[i]) < 0
			}), nil
		})
	})
}

// findMembership reports whether any probe's presence in set equals isPresent. NULL is never present.
func findMembership(elementType *sqlType, set, probes *types.Array, isPresent bool) bool {
	const maxLinearProbeCount = 16
	elements, isSorted := set.Elements, len(probes.Elements) > maxLinearProbeCount
	if isSorted {
		elements = slices.SortedFunc(slices.Values(elements), elementType.CompareNullable)
	}
	return slices.ContainsFunc(probes.Elements, func(probe datum) bool {
		var found bool
		if isSorted {
			_, found = slices.BinarySearchFunc(elements, probe, elementType.CompareNullable)
		} else {
			found = slices.ContainsFunc(elements, matchElement(elementType, probe))
		}
		return (found && !probe.IsNull()) == isPresent
	})
}

func matchElement(elementType *sqlType, expected datum) func(datum) bool {
	return func(element datum) bool { return elementType.CompareNullable(element, expected) == 0 }
}

func findPositions(elementType *sqlType, array *types.Array, expected datum) (positions []datum, err error) {
	if len(array.Dimensions) > 1 {
		return nil, sqlstate.Errorf(sqlstate.FeatureNotSupported, "searching for elements in multidimensional arrays is not supported")
	}
	for i, element := range array.Elements {
		if elementType.CompareNullable(element, expected) == 0 {
			positions = append(positions, newInt(array.Dimensions[0].LowerBound+i))
		}
	}
	return positions, nil
}

func findFirstPosition(elementType *sqlType, args []datum) (datum, error) {
	if len(args) > 2 && args[2].IsNull() && len(args[0].GetArray().Dimensions) == 1 {
		return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "initial position must not be null")
	}
	positions, err := findPositions(elementType, args[0].GetArray(), args[1])
	for _, position := range positions {
		if len(args) == 2 || position.GetInt() >= args[2].GetInt() {
			return position, nil
		}
	}
	return types.Null, err
}

func removeElements(elementType *sqlType, args []datum) (datum, error) {
	array := args[0].GetArray()
	switch len(array.Dimensions) {
	case 0:
		return args[0], nil
	case 1:
		kept := slices.DeleteFunc(slices.Clone(array.Elements), matchElement(elementType, args[1]))
		return types.NewShapedArray(kept, []types.Dimension{{Length: len(kept), LowerBound: array.Dimensions[0].LowerBound}}), nil
	}
	return types.Null, sqlstate.Errorf(sqlstate.FeatureNotSupported, "removing elements from multidimensional arrays is not supported")
}

func replaceElements(elementType *sqlType, args []datum) (datum, error) {
	elements, size := slices.Clone(args[0].GetArray().Elements), 0
	for i, element := range elements {
		if elementType.CompareNullable(element, args[1]) == 0 {
			elements[i], size = args[2], size+args[2].GetShallowSize()
		}
	}
	if size > types.MaxValueSize {
		return types.Null, types.NewValueSizeError()
	}
	return types.NewShapedArray(elements, args[0].GetArray().Dimensions), nil
}
