package builtins

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerJSONUpdates(r *registry) {
	r.add("|| jsonb_concat(jsonb, jsonb) jsonb", adaptBinary(concatenateJSONB))
	r.add("- jsonb_delete(jsonb, text) jsonb", adaptFallibleBinary(func(value jsonb.Value, key datum) (jsonb.Value, error) {
		return deleteKeys(value, types.NewArray([]datum{key}).GetArray())
	}))
	r.add("-(jsonb, text[]) jsonb", adaptFallibleBinary(deleteKeys))
	r.add("- jsonb_delete(jsonb, int4) jsonb", adaptFallibleBinary(func(value jsonb.Value, index int) (jsonb.Value, error) {
		switch {
		case value.IsScalar():
			return "", newJSONError("cannot delete from scalar")
		case value.GetKind() == jsonb.KindObject:
			return "", newJSONError("cannot delete from object using integer index")
		}
		return pathUpdate{}.updateArray(value, index, 0)
	}))
	r.add("#- jsonb_delete_path(jsonb, text[]) jsonb", adaptFallibleBinary(deletePath))
	r.add("jsonb_set(jsonb_in jsonb, path text[], replacement jsonb, create_if_missing bool = true) jsonb", adaptScalar(setPath))
	r.add("jsonb_set_lax(jsonb_in jsonb, path text[], replacement jsonb, create_if_missing bool = true, "+
		"null_value_treatment text = use_json_null) jsonb nullable", adaptScalar(setPathOrNull))
	r.add("jsonb_insert(jsonb_in jsonb, path text[], replacement jsonb, insert_after bool = false) jsonb",
		adaptScalar(func(ctx *Context, args []datum) (datum, error) {
			return pathUpdate{creates: true, inserts: true, isAfter: args[3].GetBool()}.store(ctx, args)
		}))
}

// listJSONBMembers returns an object's members, an array's elements, or else value itself as an element.
func listJSONBMembers(value jsonb.Value, asObject bool) []jsonb.Member {
	switch {
	case asObject:
		return slices.AppendSeq(make([]jsonb.Member, 0, value.Len()+1), value.IterateMembers())
	case value.GetKind() != jsonb.KindArray:
		return []jsonb.Member{{Value: value}}
	}
	members := make([]jsonb.Member, value.Len(), value.Len()+1)
	for i := range members {
		members[i].Value = value.GetElement(i)
	}
	return members
}

func newJSONBContainer(members []jsonb.Member, isObject bool) jsonb.Value {
	if isObject {
		return jsonb.NewObject(members)
	}
	return jsonb.NewArrayOfValues(members)
}

func concatenateJSONB(ctx *Context, a, b jsonb.Value) (jsonb.Value, error) {
	const memberSize = 32
	if err := ctx.checkAllocation(len(a) + len(b) + memberSize*(a.Len()+b.Len())); err != nil {
		return "", err
	}
	areObjects := a.GetKind() == jsonb.KindObject && b.GetKind() == jsonb.KindObject
	return newJSONBContainer(append(listJSONBMembers(a, areObjects), listJSONBMembers(b, areObjects)...), areObjects), nil
}

// deleteKeys removes an object's members, or an array's strings.
func deleteKeys(value jsonb.Value, keys *types.Array) (jsonb.Value, error) {
	if err := checkOneDimensional(keys); err != nil {
		return "", err
	}
	if value.IsScalar() {
		return "", newJSONError("cannot delete from scalar")
	}
	isDeleted := make(map[string]bool, len(keys.Elements))
	for _, key := range keys.Elements {
		isDeleted[key.GetText()] = isDeleted[key.GetText()] || !key.IsNull()
	}
	isObject := value.GetKind() == jsonb.KindObject
	return newJSONBContainer(slices.DeleteFunc(listJSONBMembers(value, isObject), func(member jsonb.Member) bool {
		if isObject {
			return isDeleted[member.Key]
		}
		return member.Value.GetKind() == jsonb.KindString && isDeleted[member.Value.GetText()]
	}), isObject), nil
}

func deletePath(value jsonb.Value, path *types.Array) (jsonb.Value, error) {
	if err := checkOneDimensional(path); err != nil {
		return "", err
	}
	if value.IsScalar() {
		return "", newJSONError("cannot delete path in scalar")
	}
	return pathUpdate{path: path.Elements}.apply(value, 0)
}

func setPath(ctx *Context, args []datum) (datum, error) {
	return pathUpdate{creates: args[3].GetBool()}.store(ctx, args)
}

func setPathOrNull(ctx *Context, args []datum) (datum, error) {
	switch treatment := args[4].GetText(); {
	case args[0].IsNull() || args[1].IsNull() || args[3].IsNull():
		return types.Null, nil
	case !args[2].IsNull() && !args[4].IsNull():
		return setPath(ctx, args)
	case treatment == "use_json_null":
		return setPath(ctx, []datum{args[0], args[1], types.NewJSONB(jsonb.Null), args[3]})
	case treatment == "return_target":
		return args[0], nil
	case treatment == "delete_key":
		value, err := deletePath(args[0].GetJSONB(), args[1].GetArray())
		return types.NewJSONB(value), err
	case treatment == "raise_exception":
		return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "JSON value must not be null")
	}
	return types.Null, newJSONError(
		`null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception"`)
}

// pathUpdate changes the item at the end of a path. Nothing changes if an earlier step does not exist.
type pathUpdate struct {
	path        []datum
	replacement jsonb.Value // Absent to delete the item.
	creates     bool        // A missing last step is added.
	inserts     bool        // An existing array element is kept, after the new one unless isAfter is set.
	isAfter     bool
}

// store applies the update to the arguments target, path and replacement.
func (u pathUpdate) store(ctx *Context, args []datum) (datum, error) {
	if err := checkOneDimensional(args[1].GetArray()); err != nil {
		return types.Null, err
	}
	if args[0].GetJSONB().IsScalar() {
		return types.Null, newJSONError("cannot set path in scalar")
	}
	u.path, u.replacement = args[1].GetArray().Elements, args[2].GetJSONB()
	if err := ctx.checkAllocation(len(args[0].GetText()) + len(u.replacement)); err != nil {
		return types.Null, err
	}
	value, err := u.apply(args[0].GetJSONB(), 0)
	if err != nil {
		return types.Null, err
	}
	return types.NewJSONB(value), value.CheckDepth()
}

func (u pathUpdate) apply(value jsonb.Value, level int) (jsonb.Value, error) {
	switch {
	case len(u.path) == 0 || level == 0 && value.Len() == 0 && !u.creates:
		return value, nil
	case u.path[level].IsNull():
		return "", sqlstate.Errorf(sqlstate.NullValueNotAllowed, "path element at position %d is null", level+1)
	case value.IsScalar():
		return value, nil
	case value.GetKind() == jsonb.KindObject:
		return u.updateObject(value, u.path[level].GetText(), level)
	}
	index, isIndex := parsePathIndex(u.path[level].GetText())
	if !isIndex {
		return "", sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `path element at position %d is not an integer: "%s"`,
			level+1, u.path[level].GetText())
	}
	return u.updateArray(value, index, level)
}

func (u pathUpdate) updateObject(object jsonb.Value, key string, level int) (updated jsonb.Value, err error) {
	old, isLast := object.GetMember(key), level == len(u.path)-1
	switch updated = u.replacement; {
	case old == "" && (!isLast || !u.creates):
		return object, nil
	case !isLast:
		if updated, err = u.apply(old, level+1); err != nil {
			return "", err
		}
	case old != "" && u.inserts:
		return "", newJSONError("cannot replace existing key").
			WithHint("Try using the function jsonb_set to replace key value.")
	}
	members := slices.DeleteFunc(listJSONBMembers(object, true), func(member jsonb.Member) bool { return member.Key == key })
	if updated != "" {
		members = append(members, jsonb.Member{Key: key, Value: updated})
	}
	return jsonb.NewObject(members), nil
}

func (u pathUpdate) updateArray(array jsonb.Value, index, level int) (_ jsonb.Value, err error) {
	members, isLast := listJSONBMembers(array, false), level >= len(u.path)-1
	if index < 0 {
		index += len(members)
	}
	switch exists := index >= 0 && index < len(members); {
	case !exists && (!isLast || !u.creates):
		return array, nil
	case !isLast:
		members[index].Value, err = u.apply(members[index].Value, level+1)
	case u.replacement == "":
		members = slices.Delete(members, index, index+1)
	case exists && !u.inserts:
		members[index].Value = u.replacement
	default:
		if u.isAfter {
			index++
		}
		members = slices.Insert(members, max(0, min(index, len(members))), jsonb.Member{Value: u.replacement})
	}
	return jsonb.NewArrayOfValues(members), err
}
