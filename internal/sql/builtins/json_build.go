package builtins

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (f jsonFlavor) registerConstructors(r *registry) {
	r.addGeneric(f.expand("to_JSON(anyelement) JSON stable"), func(call *Call) Implementation {
		return adaptUnary(func(ctx *Context, value datum) (datum, error) {
			if !f.isBinary {
				return finishText(ctx, appendJSON(ctx, nil, call.ArgumentTypes[0], value))
			}
			converted, err := convertToJSONB(ctx, call.ArgumentTypes[0], value)
			return types.NewJSONB(converted), err
		})
	})
	for _, parameters := range []string{"()", "(variadic any)"} {
		r.addGeneric(f.expand("JSON_build_array"+parameters+" JSON stable nullable"), adaptVariadic(f.buildArray))
		r.addGeneric(f.expand("JSON_build_object"+parameters+" JSON stable nullable"), adaptVariadic(f.buildObject))
	}
	r.add(f.expand("JSON_object(text[]) JSON"), adaptUnary(f.buildObjectOfPairs))
	r.add(f.expand("JSON_object(text[], text[]) JSON"), adaptBinary(func(ctx *Context, keys, values *types.Array) (datum, error) {
		if err := checkOneDimensional(keys, values); err != nil {
			return types.Null, err
		}
		if len(keys.Elements) != len(values.Elements) {
			return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "mismatched array dimensions")
		}
		pairs := make([]datum, 0, 2*len(keys.Elements))
		for i, key := range keys.Elements {
			pairs = append(pairs, key, values.Elements[i])
		}
		return f.buildObjectOfPairs(ctx, types.NewArray(pairs).GetArray())
	}))
	r.add(f.expand("JSON_strip_nulls(JSON) JSON"), adaptUnary(func(ctx *Context, document string) (datum, error) {
		stripped, err := f.appendWithoutNulls(ctx, nil, document)
		if err != nil {
			return types.Null, err
		}
		return f.getType().ParseText(nil, string(stripped))
	}))
}

// finishText returns output as a string value, unless the tenant cannot hold it.
func finishText(ctx *Context, output []byte) (datum, error) {
	return types.NewBytes(output), ctx.checkAllocation(len(output))
}

func registerRowToJSON(r *registry) {
	specialize := func(call *Call) Implementation {
		return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
			separator := ","
			if len(args) > 1 && args[1].GetBool() {
				separator = ",\n "
			}
			return finishText(ctx, appendJSONContainer(ctx, nil, call.ArgumentTypes[0], args[0], separator))
		})
	}
	for _, suffix := range []string{") json stable", ", bool) json stable"} {
		r.addGeneric("row_to_json(record"+suffix, specialize)
		r.addGeneric("array_to_json(anyarray"+suffix, specialize)
	}
	r.add("jsonb_pretty(jsonb) text", adaptUnary(func(ctx *Context, value jsonb.Value) (datum, error) {
		if err := ctx.checkAllocation(value.EstimatePrettySize(0)); err != nil {
			return types.Null, err
		}
		return types.NewBytes(value.AppendPretty(nil)), nil
	}))
}

func (f jsonFlavor) buildArray(ctx *Context, args []datum, getType func(int) *sqlType) (datum, error) {
	builder := jsonBuilder{flavor: f}
	for i, value := range args {
		if err := builder.add(ctx, "", getType(i), value); err != nil {
			return types.Null, err
		}
	}
	return builder.finish(ctx)
}

func newNullKeyError() error {
	return sqlstate.Errorf(sqlstate.NullValueNotAllowed, "null value not allowed for object key")
}

func (f jsonFlavor) buildObject(ctx *Context, args []datum, getType func(int) *sqlType) (datum, error) {
	if len(args)%2 != 0 {
		return types.Null, newJSONError("argument list must have even number of elements").
			WithHint("The arguments of %s_build_object() must consist of alternating keys and values.", f.getType())
	}
	builder := jsonBuilder{flavor: f, isObject: true}
	for i := 0; i < len(args); i += 2 {
		if args[i].IsNull() && f.isBinary {
			return types.Null, newJSONError("argument %d: key must not be null", i+1)
		}
		if err := builder.addMember(ctx, getType(i), args[i], getType(i+1), args[i+1]); err != nil {
			return types.Null, err
		}
	}
	return builder.finish(ctx)
}

func (b *jsonBuilder) addMember(ctx *Context, keyType *sqlType, key datum, valueType *sqlType, value datum) error {
	if key.IsNull() {
		return newNullKeyError()
	}
	keyText, err := formatJSONKey(ctx, keyType, key)
	if err != nil {
		return err
	}
	return b.add(ctx, keyText, valueType, value)
}

func (f jsonFlavor) buildObjectOfPairs(ctx *Context, pairs *types.Array) (datum, error) {
	problem := ""
	switch {
	case len(pairs.Dimensions) > 2:
		problem = "wrong number of array subscripts"
	case len(pairs.Dimensions) == 2 && pairs.Dimensions[1].Length != 2:
		problem = "array must have two columns"
	case len(pairs.Elements)%2 != 0:
		problem = "array must have even number of elements"
	}
	for i := 0; i < len(pairs.Elements) && problem == ""; i += 2 {
		if pairs.Elements[i].IsNull() {
			return types.Null, newNullKeyError()
		}
	}
	if problem != "" {
		return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "%s", problem)
	}
	return f.buildObject(ctx, pairs.Elements, func(int) *sqlType { return types.Text })
}

// appendWithoutNulls appends compact JSON text without the members whose value is null.
func (f jsonFlavor) appendWithoutNulls(ctx *Context, output []byte, document string) ([]byte, error) {
	kind := f.getKind(document)
	if kind == jsonb.KindString {
		text, err := f.toText(document)
		return jsonb.AppendQuoted(output, text.GetText()), err
	}
	if kind < jsonb.KindArray {
		return append(output, strings.TrimSpace(f.getType().FormatText(nil, types.NewText(document)))...), nil
	}
	if err := ctx.Meter.Step(len(document) / bytesPerStep); err != nil {
		return nil, err
	}
	entries, err := f.listEntries(ctx, document)
	brackets := (&jsonBuilder{isObject: kind == jsonb.KindObject}).getBrackets()
	output = append(output, brackets[0])
	for i, start := 0, len(output); i < len(entries) && err == nil; i++ {
		if kind == jsonb.KindObject && f.getKind(entries[i].document) == jsonb.KindNull {
			continue
		}
		if len(output) > start {
			output = append(output, ',')
		}
		if kind == jsonb.KindObject {
			output = append(jsonb.AppendQuoted(output, entries[i].key), ':')
		}
		output, err = f.appendWithoutNulls(ctx, output, entries[i].document)
	}
	return append(output, brackets[1]), err
}

func (f jsonFlavor) registerAggregates(r *registry) {
	for _, signature := range []string{
		"JSON_agg(anyelement)", "JSON_agg_strict(anyelement)", "JSON_object_agg(any, any)", "JSON_object_agg_strict(any, any)",
		"JSON_object_agg_unique(any, any)", "JSON_object_agg_unique_strict(any, any)",
	} {
		r.insert(f.expand(signature+" JSON stable nullable"), Function{Kind: KindAggregate, Specialize: func(call *Call) (Implementation, error) {
			constructor := JSONConstructor{Result: f.getType(), IsObject: len(call.ArgumentTypes) == 2,
				SkipsNull: strings.Contains(signature, "_strict"), IsUnique: strings.Contains(signature, "_unique")}
			for _, argumentType := range call.ArgumentTypes {
				constructor.Arguments = append(constructor.Arguments, JSONArgument{Type: argumentType})
			}
			aggregateCall, err := constructor.NewCall(true)
			return aggregateCall.Implementation, err
		}})
	}
}
