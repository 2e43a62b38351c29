package builtins

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// This file implements the assignments to a subscripted column. The new part is the last argument of each.

func readSubscripts(subscripts []datum) ([]int, error) {
	indexes := make([]int, len(subscripts))
	for i, subscript := range subscripts {
		if subscript.IsNull() {
			return nil, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "array subscript in assignment must not be null")
		}
		indexes[i] = getInt(subscript)
	}
	return indexes, nil
}

// setArrayElement returns array, which may be NULL, with the element at subscripts replaced.
func setArrayElement(array types.Datum, subscripts []types.Datum, element types.Datum) (types.Datum, error) {
	indexes, err := readSubscripts(subscripts)
	if err != nil {
		return types.Null, err
	}
	return array.GetArray().WithElement(indexes, element)
}

// NewArrayAssignmentCall returns the call that takes an array and its subscripts, or the two bounds of each if isSlice.
func NewArrayAssignmentCall(arrayType *types.Type, isSlice bool) *Call {
	return newSyntaxCall(KindScalar, arrayType, Immutable, adaptScalar(func(_ *Context, args []datum) (datum, error) {
		array, subscripts, part := args[0], args[1:len(args)-1], args[len(args)-1]
		if !isSlice {
			return setArrayElement(array, subscripts, part)
		}
		bounds, err := readSubscripts(subscripts)
		if err != nil || part.IsNull() {
			return array, err
		}
		return array.GetArray().WithSlice(bounds, part.GetArray())
	}))
}

// NewJSONAssignmentCall returns the call that takes a document and a path. A NULL document starts as empty.
func NewJSONAssignmentCall(empty jsonb.Value) *Call {
	return newSyntaxCall(KindScalar, types.JSONB, Immutable, adaptTernary(func(ctx *Context, document jsonb.Value, path *types.Array, part jsonb.Value) (jsonb.Value, error) {
		if path.HasNull() {
			return "", sqlstate.Errorf(sqlstate.NullValueNotAllowed, "jsonb subscript in assignment must not be null")
		}
		result, err := assignJSONPart(ctx, cmp.Or(document, empty), path.Elements, cmp.Or(part, jsonb.Null))
		if err != nil {
			return "", err
		}
		return result, result.CheckDepth()
	}))
}

// assignJSONPart creates the containers on the path that are absent, and pads arrays with nulls.
func assignJSONPart(ctx *Context, container jsonb.Value, path []datum, part jsonb.Value) (jsonb.Value, error) {
	const memberSize = 48
	if len(path) == 0 {
		return part, nil
	}
	key := path[0].GetText()
	index, isIndex := parsePathIndex(key)
	switch {
	case container == "":
		container = newJSONBContainer(nil, !isIndex)
	case container.IsScalar():
		return "", newJSONError("cannot replace existing key").WithDetail("The path assumes key is a composite object, but it is a scalar value.")
	}
	isObject := container.GetKind() == jsonb.KindObject
	members := listJSONBMembers(container, isObject)
	switch {
	case isObject:
		if index = slices.IndexFunc(members, func(member jsonb.Member) bool { return member.Key == key }); index < 0 {
			index = len(members)
		}
	case !isIndex:
		return "", sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `path element is not an integer: "%s"`, key)
	case index < -len(members):
		return "", newJSONError("path element is out of range: %d", index)
	case index < 0:
		index += len(members)
	}
	err := ctx.checkAllocation(len(container) + len(part) + memberSize*index)
	for ; err == nil && len(members) <= index; members = append(members, jsonb.Member{Key: key}) {
		if len(members) > container.Len() {
			members[len(members)-1].Value = jsonb.Null
		}
	}
	if err == nil {
		members[index].Value, err = assignJSONPart(ctx, members[index].Value, path[1:], part)
	}
	if err != nil {
		return "", err
	}
	return newJSONBContainer(members, isObject), ctx.Meter.Step(len(members[index].Value) / bytesPerStep)
}
