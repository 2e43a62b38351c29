package builtins

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// isJSONNumber reports whether a value that is not NULL is written without quotes.
func isJSONNumber(t *sqlType, value datum) bool {
	switch t.Family {
	case types.FamilyFloat:
		return !math.IsNaN(value.GetFloat()) && !isInfinite(value.GetFloat())
	case types.FamilyNumeric:
		return value.GetNumeric().IsFinite()
	}
	return t.Family == types.FamilyInt
}

// appendJSONScalar appends the unquoted JSON text of a scalar that is not NULL.
func appendJSONScalar(ctx *Context, output []byte, t *sqlType, value datum) []byte {
	switch t.Family {
	case types.FamilyBool:
		return jsonb.NewBool(value.GetBool()).AppendText(output)
	case types.FamilyTimestamp:
		return datetime.AppendTimestamp(output, value.GetInt(), datetime.StyleJSON)
	case types.FamilyTimestampTZ:
		return datetime.AppendTimestampTZ(output, value.GetInt(), ctx.Location, datetime.StyleJSON)
	}
	return t.AppendText(&ctx.Settings, output, value)
}

// appendJSON appends what to_json makes of a value, which may be NULL.
func appendJSON(ctx *Context, output []byte, t *sqlType, value datum) []byte {
	switch {
	case value.IsNull():
		return append(output, "null"...)
	case t.Family == types.FamilyText || t.Family == types.FamilyBPChar:
		return jsonb.AppendQuoted(ctx.ReserveSpace(output, len(value.GetText())), value.GetText())
	case t.Family == types.FamilyArray || t.Family == types.FamilyRecord:
		return appendJSONContainer(ctx, output, t, value, ",")
	case t.Family == types.FamilyBool || t.Family == types.FamilyJSON || t.Family == types.FamilyJSONB || isJSONNumber(t, value):
		return appendJSONScalar(ctx, output, t, value)
	}
	// The text is formatted at the end of output, quoted after that, and moved back.
	start := len(output)
	output = appendJSONScalar(ctx, output, t, value)
	end := len(output)
	output = jsonb.AppendQuoted(output, types.NewBytes(output[start:]).GetText())
	return slices.Delete(output, start, end)
}

// stepsPerJSONItem is the work of encoding one field or element.
const stepsPerJSONItem = 4

// appendJSONContainer appends an array or record, with separator between its outermost entries.
func appendJSONContainer(ctx *Context, output []byte, t *sqlType, value datum, separator string) []byte {
	brackets := "[]"
	if t.Family == types.FamilyRecord {
		brackets = "{}"
	}
	output = append(output, brackets[0])
	for i := range countItems(t, value) {
		if i > 0 {
			output = append(output, separator...)
		}
		field, item := getItem(t, value, i)
		if t.Family == types.FamilyRecord {
			output = append(jsonb.AppendQuoted(output, field.Name), ':')
		}
		output = ctx.ReserveSpace(appendJSON(ctx, output, field.Type, item), 0)
		ctx.Meter.CountSteps(stepsPerJSONItem)
	}
	return append(output, brackets[1])
}

// countItems returns the number of a record's fields, or the length of an array's first dimension.
func countItems(t *sqlType, container datum) int {
	switch {
	case t.Family == types.FamilyRecord:
		return len(container.GetRecord().Values)
	case len(container.GetArray().Elements) == 0:
		return 0
	}
	return container.GetArray().Dimensions[0].Length
}

// getItem returns a record's field, an array's element, or a slice of a multidimensional array.
func getItem(t *sqlType, container datum, index int) (types.Field, datum) {
	if t.Family == types.FamilyRecord {
		return container.GetRecord().Type.Fields[index], container.GetRecord().Values[index]
	}
	array := container.GetArray()
	if len(array.Dimensions) == 1 {
		return types.Field{Type: t.Element}, array.Elements[index]
	}
	length := len(array.Elements) / array.Dimensions[0].Length
	return types.Field{Type: t}, types.NewShapedArray(array.Elements[index*length:][:length], array.Dimensions[1:])
}

// convertToJSONB returns what to_jsonb makes of a value, which may be NULL.
func convertToJSONB(ctx *Context, t *sqlType, value datum) (jsonb.Value, error) {
	switch {
	case value.IsNull():
		return jsonb.Null, nil
	case t.Family == types.FamilyText || t.Family == types.FamilyBPChar:
		return jsonb.NewString(value.GetText()), nil
	case t.Family == types.FamilyBool:
		return jsonb.NewBool(value.GetBool()), nil
	case t.Family == types.FamilyJSONB:
		return value.GetJSONB(), nil
	case t.Family == types.FamilyArray || t.Family == types.FamilyRecord:
		builder := jsonBuilder{flavor: binaryJSON, isObject: t.Family == types.FamilyRecord}
		for i := range countItems(t, value) {
			field, item := getItem(t, value, i)
			if err := builder.add(ctx, field.Name, field.Type, item); err != nil {
				return "", err
			}
		}
		result, err := builder.finish(ctx)
		return result.GetJSONB(), err
	}
	text := types.NewBytes(appendJSONScalar(ctx, nil, t, value)).GetText()
	if t.Family == types.FamilyJSON || isJSONNumber(t, value) {
		return ctx.ParseJSONB(text)
	}
	return jsonb.NewString(text), nil
}

// formatJSONKey returns the text of an object's key that is not NULL.
func formatJSONKey(ctx *Context, t *sqlType, key datum) (string, error) {
	switch t.Family {
	case types.FamilyText:
		return key.GetText(), nil
	case types.FamilyArray, types.FamilyRecord, types.FamilyJSON, types.FamilyJSONB:
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "key value must be scalar, not array, composite, or json")
	}
	return string(appendJSONScalar(ctx, nil, t, key)), nil
}

// jsonBuilder builds an array or object of either flavor.
type jsonBuilder struct {
	flavor   jsonFlavor
	isObject bool
	padding  string // Follows the opening bracket and precedes the closing one in json.
	// breaksLines starts each nested container of json on a new line, as json_agg does.
	breaksLines bool

	text    []byte         // The json so far, without the closing bracket.
	members []jsonb.Member // The jsonb so far.
	size    int            // The memory of text or members.
}

func (b *jsonBuilder) getBrackets() string {
	if b.isObject {
		return "{}"
	}
	return "[]"
}

// add appends an entry. An array ignores key.
func (b *jsonBuilder) add(ctx *Context, key string, t *sqlType, value datum) error {
	if b.flavor.isBinary {
		const memberSize = 48
		converted, err := convertToJSONB(ctx, t, value)
		if err != nil {
			return err
		}
		b.members, b.size = append(b.members, jsonb.Member{Key: key, Value: converted}), b.size+memberSize+len(key)+len(converted)
		return ctx.checkAllocation(b.size)
	}
	if b.text == nil {
		b.text = append(append(make([]byte, 0, 128), b.getBrackets()[0]), b.padding...)
	} else if b.breaksLines && !value.IsNull() && (t.Element != nil || t.Family == types.FamilyRecord) {
		b.text = append(b.text, ", \n "...)
	} else {
		b.text = append(b.text, ", "...)
	}
	if b.isObject {
		b.text = append(jsonb.AppendQuoted(b.text, key), " : "...)
	}
	if b.text = appendJSON(ctx, b.text, t, value); b.size == cap(b.text) {
		return nil
	}
	b.size = cap(b.text)
	return ctx.checkAllocation(b.size)
}

// finish returns the container so far. More entries may be added afterwards.
func (b *jsonBuilder) finish(ctx *Context) (datum, error) {
	if err := ctx.Meter.Step(b.size / bytesPerStep); err != nil {
		return types.Null, err
	}
	var value jsonb.Value
	switch {
	case !b.flavor.isBinary && b.text == nil:
		return types.NewText(b.getBrackets()[:1] + b.padding + b.padding + b.getBrackets()[1:]), nil
	case !b.flavor.isBinary:
		return types.NewText(string(b.text) + b.padding + b.getBrackets()[1:]), nil
	case b.isObject:
		value = jsonb.NewObject(slices.Clone(b.members))
	default:
		value = jsonb.NewArrayOfValues(b.members)
	}
	return types.NewJSONB(value), value.CheckDepth()
}
