package plpgsql

import (
	"math"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// subscript is [upper], or [lower:upper] if hasColon is set. An omitted bound is nil.
type subscript struct {
	lower, upper *fragment
	hasColon     bool
}

// parseSubscripts adds to destination the subscripts that follow it, and the fields and subscripts that follow those.
func (p *bodyParser) parseSubscripts(destination *target) {
	for {
		for p.accept("[") {
			var parsed subscript
			if !p.isAt(":") {
				parsed.upper = p.parseExpression("]", ":")
			}
			if p.accept(":") {
				parsed, destination.isSlice = subscript{lower: parsed.upper, hasColon: true}, true
				if !p.isAt("]") {
					parsed.upper = p.parseExpression("]")
				}
			}
			p.expect("]")
			destination.subscripts = append(destination.subscripts, parsed)
		}
		if !p.accept(".") {
			return
		}
		destination.elementPart = &target{slot: destination.slot, fields: p.parseDottedName()}
		destination = destination.elementPart
	}
}

// getSubscriptedType returns the type of what subscripts select in a value of containerType.
func getSubscriptedType(containerType *types.Type, isSlice bool) (*types.Type, error) {
	switch {
	case containerType.Is(types.JSONB) && isSlice:
		return nil, sqlstate.Errorf(sqlstate.DatatypeMismatch, "jsonb subscript does not support slices")
	case containerType.Is(types.JSONB):
		return types.JSONB, nil
	case containerType.Element == nil:
		return nil, sqlstate.Errorf(sqlstate.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", containerType)
	case isSlice:
		return containerType.Element.GetArrayType(), nil
	}
	return containerType.Element, nil
}

// replaceSubscripted returns container with the part that destination's subscripts select replaced by value.
func (f *frame) replaceSubscripted(destination *target, container types.Datum, containerType *types.Type,
	value types.Datum, valueType *types.Type) (types.Datum, error) {
	partType, err := getSubscriptedType(containerType, destination.isSlice)
	if err != nil {
		return types.Null, err
	}
	if containerType.Is(types.JSONB) {
		if value, err = f.convert(value, valueType, partType); err != nil {
			return types.Null, err
		}
		return f.replaceJSONPart(destination.subscripts, container, value)
	}
	indexes, value, err := f.evaluateReplacement(destination, container, partType, value, valueType)
	switch {
	case err != nil:
		return types.Null, err
	case !destination.isSlice:
		return container.GetArray().WithElement(indexes, value)
	case value.IsNull():
		return container, nil
	}
	return container.GetArray().WithSlice(indexes, value.GetArray())
}

// evaluateReplacement returns destination's subscripts, and the new value of the element or slice of container that they select.
func (f *frame) evaluateReplacement(destination *target, container types.Datum, partType *types.Type,
	value types.Datum, valueType *types.Type) ([]int, types.Datum, error) {
	indexes, err := f.evaluateArraySubscripts(destination)
	if err != nil {
		return nil, types.Null, err
	}
	if part := destination.elementPart; part != nil {
		value, err = f.replacePart(part, part.fields, getArrayElement(container, indexes), partType, value, valueType)
	} else {
		value, err = f.convert(value, valueType, partType)
	}
	return indexes, value, err
}

// evaluateArraySubscripts returns one index for each subscript, or its two bounds if destination is a slice.
func (f *frame) evaluateArraySubscripts(destination *target) (indexes []int, err error) {
	appendIndex := func(expression *fragment, defaultIndex int) {
		value := types.NewInt(int64(defaultIndex))
		if expression != nil && err == nil {
			value, err = f.evaluateAs(expression, types.Int4)
		}
		if err == nil && value.IsNull() {
			err = sqlstate.Errorf(sqlstate.NullValueNotAllowed, "array subscript in assignment must not be null")
		}
		if err == nil {
			indexes = append(indexes, int(value.GetInt()))
		}
	}
	for _, current := range destination.subscripts {
		if current.hasColon {
			appendIndex(current.lower, math.MinInt)
		} else if destination.isSlice {
			appendIndex(nil, 1)
		}
		appendIndex(current.upper, math.MaxInt)
	}
	return indexes, err
}

func getArrayElement(array types.Datum, indexes []int) types.Datum {
	if array.IsNull() {
		return types.Null
	}
	return array.GetArray().GetElement(indexes)
}

// replaceJSONPart returns document with value at the path of subscripts. A NULL document starts as an empty array if
// the first subscript is an integer, and as an empty object otherwise.
func (f *frame) replaceJSONPart(subscripts []subscript, document, value types.Datum) (types.Datum, error) {
	path, empty := make([]types.Datum, len(subscripts)), jsonb.NewObject(nil)
	for i, current := range subscripts {
		key, keyType, err := f.evaluate(current.upper, nil)
		if err != nil {
			return types.Null, err
		}
		if keyType.Family != types.FamilyText && keyType.Family != types.FamilyInt {
			return types.Null, sqlstate.Errorf(sqlstate.DatatypeMismatch, "subscript type %s is not supported", keyType)
		}
		if i == 0 && keyType.Family == types.FamilyInt {
			empty = jsonb.NewArray(nil)
		}
		if path[i], err = f.convert(key, keyType, types.Text); err != nil {
			return types.Null, err
		}
	}
	return builtins.NewJSONAssignmentCall(empty).Eval(&f.environment.Context, []types.Datum{document, types.NewArray(path), value})
}
