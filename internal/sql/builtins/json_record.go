package builtins

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// registerRecords registers the functions that convert objects to rows. The document is their last argument.
func (f jsonFlavor) registerRecords(r *registry) {
	for _, signature := range []string{
		"JSON_to_record(JSON) record stable",
		"JSON_to_recordset(JSON) setof record stable",
		"JSON_populate_record(anyelement, JSON) anyelement stable nullable",
		"JSON_populate_recordset(anyelement, JSON) setof anyelement stable nullable",
	} {
		r.insert(f.expand(signature), Function{Specialize: f.specializePopulate, BuildsValue: true})
	}
}

func (f jsonFlavor) specializePopulate(call *Call) (Implementation, error) {
	name, rowType := call.Function.Name, call.Result
	if rowType.Family != types.FamilyRecord {
		return Implementation{}, sqlstate.Errorf(sqlstate.DatatypeMismatch, "first argument of %s must be a row type", name)
	}
	if rowType.Is(types.AnyRecord) && rowType.Fields == nil {
		return Implementation{}, sqlstate.Errorf(sqlstate.SyntaxError,
			`a column definition list is required for functions returning "record"`)
	}
	split := func(args []datum) (base datum, document string) {
		if len(args) == 2 {
			base = args[0]
		}
		return base, args[len(args)-1].GetText()
	}
	if call.Function.Kind == KindScalar {
		return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
			base, document := split(args)
			if document == "" {
				return base, nil
			}
			return f.populateRecord(ctx, rowType, base, document)
		}), nil
	}
	return adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
		base, document := split(args)
		if document == "" {
			return iterateValues(nil), nil
		}
		if f.getKind(document) != jsonb.KindArray {
			return nil, newJSONError("cannot call %s on a non-array", name)
		}
		entries, err := f.listEntries(ctx, document)
		if err != nil {
			return nil, err
		}
		return iterateList(ctx, len(entries), func(index int, row []datum) (err error) {
			if f.getKind(entries[index].document) != jsonb.KindObject {
				return newJSONError("argument of %s must be an array of objects", name)
			}
			row[0], err = f.populateRecord(ctx, rowType, base, entries[index].document)
			return err
		})
	}), nil
}

// populateRecord returns base, which may be NULL, with the fields replaced that an object has members for.
func (f jsonFlavor) populateRecord(ctx *Context, rowType *sqlType, base datum, document string) (datum, error) {
	if kind := f.getKind(document); kind != jsonb.KindObject {
		return types.Null, f.newKindError("populate_composite", jsonb.KindObject, kind)
	}
	values := make([]datum, len(rowType.Fields))
	if !base.IsNull() {
		copy(values, base.GetRecord().Values)
	}
	entries, err := f.listEntries(ctx, document)
	for i := 0; i < len(entries) && err == nil; i++ {
		index := slices.IndexFunc(rowType.Fields, func(field types.Field) bool { return field.Name == entries[i].key })
		if index >= 0 {
			values[index], err = f.populateValue(ctx, rowType.Fields[index].Type, values[index], entries[i].document)
		}
	}
	return types.NewRecord(rowType, values), err
}

// populateValue converts a document. A row keeps the fields of base that the document lacks.
func (f jsonFlavor) populateValue(ctx *Context, target *sqlType, base datum, document string) (datum, error) {
	if err := ctx.Meter.Step(1 + len(document)/bytesPerStep); err != nil {
		return types.Null, err
	}
	switch kind := f.getKind(document); {
	case kind == jsonb.KindNull:
		return types.Null, nil
	case target.Family == types.FamilyJSON || target.Family == types.FamilyJSONB:
		return target.ParseText(nil, f.getType().FormatText(nil, types.NewText(document)))
	case kind == jsonb.KindString:
	case target.Family == types.FamilyRecord:
		return f.populateRecord(ctx, target, base, document)
	case target.Family == types.FamilyArray && kind == jsonb.KindArray:
		return f.populateArray(ctx, target, document)
	case target.Family == types.FamilyArray:
		return types.Null, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, "expected JSON array")
	}
	text, err := f.toText(document)
	if err != nil {
		return types.Null, err
	}
	return target.ParseAndCoerce(&ctx.Settings, text.GetText())
}

func (f jsonFlavor) populateArray(ctx *Context, target *sqlType, document string) (datum, error) {
	entries, err := f.listEntries(ctx, document)
	itemType, items := target.Element, make([]datum, len(entries))
	if len(entries) > 0 && f.getKind(entries[0].document) == jsonb.KindArray {
		itemType = target
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		items[i], err = f.populateValue(ctx, itemType, types.Null, entries[i].document)
	}
	if err == nil && itemType == target {
		return types.StackArrays(items)
	}
	return types.NewArray(items), err
}
