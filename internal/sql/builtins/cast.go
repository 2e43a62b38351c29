package builtins

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// FindCast returns the conversion to target, including target's modifier, or false if the context allows none.
// The source types.Unknown converts a text Datum through target's input function in every context.
func FindCast(source, target *types.Type, context CastContext) (Cast, bool) {
	cast, exists := findConversion(source, target, context)
	if !exists || target.Typmod < 0 || source.Is(target) && source.Typmod == target.Typmod {
		return cast, exists
	}
	convert := cast.apply
	cast.Eval = func(ctx *Context, a datum) (datum, error) {
		converted, err := convert(ctx, a)
		if err == nil && (target.Is(types.BPChar) || target.Is(types.Bit)) {
			err = ctx.checkAllocation(int(target.Typmod))
		}
		if element := target.Element; err == nil && element != nil && (element.Is(types.BPChar) || element.Is(types.Bit)) && !converted.IsNull() {
			err = ctx.checkAllocation(int(target.Typmod) * len(converted.GetArray().Elements))
		}
		if err != nil {
			return types.Null, err
		}
		return target.ApplyTypmod(converted, context == Explicit)
	}
	return cast, true
}

// apply converts a value, which may be NULL.
func (c Cast) apply(ctx *Context, a datum) (datum, error) {
	if c.Eval == nil || a.IsNull() {
		return a, nil
	}
	return c.Eval(ctx, a)
}

// WithLeftCast returns a binary operator that applies cast to its left operand first.
func (c *Call) WithLeftCast(cast Cast) *Call {
	call, function := *c, *c.Function
	function.Volatility, call.Function = max(function.Volatility, cast.Volatility), &function
	call.Eval, call.Binary = func(ctx *Context, args []datum) (datum, error) {
		left, err := cast.apply(ctx, args[0])
		if err != nil {
			return types.Null, err
		}
		return c.Eval(ctx, []datum{left, args[1]})
	}, nil
	return &call
}

// canCoerce reports whether an implicit cast exists, without building it.
func canCoerce(source, target *sqlType) bool {
	switch {
	case source.Is(target) || isUnknown(source):
		return true
	case source.Element != nil && target.Element != nil:
		return !target.IsVector() && canCoerce(source.Element, target.Element)
	case source.Family == types.FamilyRecord && target.Family == types.FamilyRecord:
		return source.Is(types.AnyRecord) || target.Is(types.AnyRecord)
	}
	entry, exists := castTable[[2]types.OID{source.OID, target.OID}]
	return exists && entry.context == Implicit
}

func findConversion(source, target *sqlType, context CastContext) (Cast, bool) {
	if entry, exists := castTable[[2]types.OID{source.OID, target.OID}]; exists {
		return entry.Cast, entry.context <= context
	}
	switch {
	case source.Is(target):
		return Cast{}, true
	case target.Is(types.Bit) && (source.Is(types.Int4) || source.Is(types.Int8)):
		return newIntegerToBitCast(target), context == Explicit
	case source.Element != nil && target.Element != nil && !target.IsVector():
		return findArrayConversion(source, target, context)
	case source.Family == types.FamilyRecord && target.Family == types.FamilyRecord:
		return findRecordConversion(source, target, context)
	case isUnknown(source),
		target.Category == types.CategoryString && context >= Assignment,
		source.Category == types.CategoryString && context == Explicit:
		return NewTextConversion(source, target), true
	}
	return Cast{}, false
}

// NewTextConversion converts through the source's output function and the target's input function.
func NewTextConversion(source, target *sqlType) Cast {
	if !isUnknown(source) {
		target = target.StripIntervalModifier()
	}
	cast := Cast{Eval: func(ctx *Context, a datum) (datum, error) {
		text := source.FormatText(&ctx.Settings, a)
		if err := ctx.Meter.Step(len(text) / bytesPerStep); err != nil {
			return types.Null, err
		}
		return target.ParseText(&ctx.Settings, text)
	}}
	if source.HasStableOutput() || target.HasStableInput() {
		cast.Volatility = Stable
	}
	return cast
}

// NewVectorCast converts an ARRAY constructor to target, an oidvector or an int2vector. Other arrays have no such cast.
// As in PostgreSQL, the result keeps the lower bound 1.
func NewVectorCast(target *sqlType) Cast {
	return Cast{Eval: func(_ *Context, a datum) (datum, error) {
		array := a.GetArray()
		if len(array.Dimensions) != 1 || slices.ContainsFunc(array.Elements, datum.IsNull) {
			return types.Null, sqlstate.Errorf(sqlstate.DatatypeMismatch, "array is not a valid %s", target)
		}
		return a, nil
	}}
}

func findArrayConversion(source, target *sqlType, context CastContext) (Cast, bool) {
	elementCast, exists := findConversion(source.Element, target.Element, context)
	if elementCast.Eval == nil {
		return elementCast, exists
	}
	return Cast{Volatility: elementCast.Volatility, Eval: func(ctx *Context, a datum) (datum, error) {
		return a.GetArray().MapElements(func(element datum) (datum, error) { return elementCast.Eval(ctx, element) })
	}}, exists
}

func findRecordConversion(source, target *sqlType, context CastContext) (Cast, bool) {
	if target.Is(types.AnyRecord) || !source.Is(types.AnyRecord) {
		return Cast{}, target.Is(types.AnyRecord)
	}
	// Only a record's value is sure to know its fields.
	convert := func(ctx *Context, a datum) (datum, error) {
		record := a.GetRecord()
		casts, exist := findFieldCasts(record.Type, target, context)
		if !exist {
			return types.Null, sqlstate.Errorf(sqlstate.CannotCoerce, "cannot cast type record to %s", target)
		}
		values := make([]datum, len(casts))
		for i, cast := range casts {
			var err error
			if values[i], err = cast.apply(ctx, record.Values[i]); err != nil {
				return types.Null, err
			}
		}
		return types.NewRecord(target, values), nil
	}
	_, exist := findFieldCasts(source, target, context)
	return Cast{Eval: convert, Volatility: Stable}, exist || source.Fields == nil
}

func findFieldCasts(source, target *sqlType, context CastContext) (casts []Cast, exist bool) {
	exist = len(source.Fields) == len(target.Fields)
	casts = make([]Cast, len(source.Fields))
	for i := 0; exist && i < len(casts); i++ {
		casts[i], exist = FindCast(source.Fields[i].Type, target.Fields[i].Type, context)
	}
	return casts, exist
}
