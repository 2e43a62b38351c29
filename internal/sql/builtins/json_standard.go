package builtins

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// This file implements the constructors and the predicate of standard SQL/JSON. They have a syntax of their own, so the
// binder asks for them here and not by name.

const duplicateJSONKey sqlstate.Code = "22030"

// newSyntaxCall returns a call of a function that is not in the registry.
func newSyntaxCall(kind Kind, result *sqlType, volatility Volatility, implementation Implementation) *Call {
	implementation.meterArguments(result, 0)
	function := &Function{Kind: kind, Result: result, Volatility: volatility, AcceptsNull: true}
	return &Call{Function: function, Result: result, Implementation: implementation}
}

// JSONArgument describes a value that becomes a part of a document.
type JSONArgument struct {
	Type *types.Type
	// IsFormatted is set by FORMAT JSON: a string or bytea holds JSON text.
	IsFormatted bool
}

// read returns the value and the type under which it is converted to JSON.
func (a JSONArgument) read(value datum) (*sqlType, datum, error) {
	if !a.IsFormatted || value.IsNull() || a.Type.Is(types.JSON) || a.Type.Is(types.JSONB) {
		return a.Type, value, nil
	}
	document, err := types.JSON.ParseBinary(value.GetBytes())
	return types.JSON, document, err
}

// JSONConstructor describes JSON_OBJECT, JSON_ARRAY or their aggregates.
type JSONConstructor struct {
	Arguments           []JSONArgument // For an object, keys and values alternate.
	Result              *types.Type
	IsObject            bool
	SkipsNull, IsUnique bool
}

// findJSONOutputCast returns the conversion of a document to the type of a RETURNING clause.
func findJSONOutputCast(source, target *sqlType) (Cast, error) {
	if target.Is(types.Bytea) {
		target = types.Text // It has the same representation.
	}
	context := Explicit
	if target.Category == types.CategoryString {
		context = Assignment // A document is never truncated.
	}
	if cast, exists := FindCast(source, target, context); exists {
		return cast, nil
	}
	return Cast{}, sqlstate.Errorf(sqlstate.CannotCoerce, "cannot cast type %s to %s", source, target)
}

// NewCall returns the call of the constructor, or of its aggregate.
func (c JSONConstructor) NewCall(isAggregate bool) (*Call, error) {
	flavor, volatility := jsonFlavor{isBinary: c.Result.Is(types.JSONB)}, Immutable
	cast, err := findJSONOutputCast(flavor.getType(), c.Result)
	for _, argument := range c.Arguments {
		if argument.Type.HasStableOutput() {
			volatility = Stable
		}
	}
	newAggregator := func() Aggregator {
		builder := jsonBuilder{flavor: flavor, isObject: c.IsObject, breaksLines: isAggregate && !c.IsObject}
		if isAggregate && c.IsObject {
			builder.padding = " "
		}
		return &jsonAggregator{JSONConstructor: c, builder: builder, cast: cast}
	}
	if isAggregate {
		return newSyntaxCall(KindAggregate, c.Result, volatility, adaptAggregate(newAggregator)), err
	}
	return newSyntaxCall(KindScalar, c.Result, volatility, adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		aggregator := newAggregator().(*jsonAggregator)
		if err := aggregator.addEntries(ctx, args); err != nil {
			return types.Null, err
		}
		return aggregator.GetResult(ctx)
	})), err
}

// jsonAggregator adds the entries of each row to an array or object.
type jsonAggregator struct {
	JSONConstructor
	builder jsonBuilder
	cast    Cast
	keys    map[string]bool // Set if IsUnique is.
	hasRow  bool
	// duplicateErr is the first duplicate key of a jsonb object, which PostgreSQL reports only after the last entry.
	duplicateErr error
}

func (a *jsonAggregator) Add(ctx *Context, args []datum) error {
	previousSize := a.builder.size
	if err := a.addEntries(ctx, args); err != nil {
		return err
	}
	const keySize = 64
	return ctx.Meter.Grow(a.builder.size - previousSize + keySize*min(1, len(a.keys)))
}

func (a *jsonAggregator) addEntries(ctx *Context, args []datum) (err error) {
	a.hasRow = true
	for i := 0; i < len(args); i++ {
		key := ""
		if a.IsObject {
			if key, err = a.readKey(ctx, a.Arguments[i].Type, args[i]); err != nil {
				return err
			}
			i++
		}
		valueType, value, err := a.Arguments[i].read(args[i])
		if err == nil && (!a.SkipsNull || !value.IsNull()) {
			err = a.builder.add(ctx, key, valueType, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *jsonAggregator) readKey(ctx *Context, keyType *sqlType, key datum) (string, error) {
	switch {
	case key.IsNull() && a.builder.flavor.isBinary:
		return "", newJSONError("field name must not be null")
	case key.IsNull():
		return "", newNullKeyError()
	}
	text, err := formatJSONKey(ctx, keyType, key)
	if err != nil || !a.IsUnique {
		return text, err
	}
	if a.keys[text] && a.duplicateErr == nil {
		a.duplicateErr = sqlstate.Errorf(duplicateJSONKey, "duplicate JSON object key value: %s", jsonb.AppendQuoted(nil, text))
	}
	if a.duplicateErr != nil && !a.builder.flavor.isBinary {
		return "", a.duplicateErr
	}
	if a.keys == nil {
		a.keys = map[string]bool{}
	}
	a.keys[strings.Clone(text)] = true
	return text, nil
}

func (a *jsonAggregator) GetResult(ctx *Context) (datum, error) {
	if !a.hasRow || a.duplicateErr != nil {
		return types.Null, a.duplicateErr
	}
	document, err := a.builder.finish(ctx)
	if err != nil {
		return types.Null, err
	}
	return a.cast.apply(ctx, document)
}

// hasUniqueKeys reports whether no object in a valid json text repeats a key.
func hasUniqueKeys(ctx *Context, document string) (bool, error) {
	kind := textJSON.getKind(document)
	if kind < jsonb.KindArray {
		return true, nil
	}
	if err := ctx.Meter.Step(len(document) / bytesPerStep); err != nil {
		return false, err
	}
	entries, err := textJSON.listEntries(ctx, document)
	keys, isUnique := map[string]bool{}, true
	for i := 0; i < len(entries) && isUnique && err == nil; i++ {
		if kind == jsonb.KindObject && keys[entries[i].key] {
			return false, nil
		}
		keys[entries[i].key] = true
		isUnique, err = hasUniqueKeys(ctx, entries[i].document)
	}
	return isUnique, err
}

// newStrictCall returns a call of one argument that is NULL if the argument is.
func newStrictCall(result *sqlType, volatility Volatility, eval UnaryFunc) *Call {
	call := newSyntaxCall(KindScalar, result, volatility, Implementation{Unary: eval})
	call.Function.AcceptsNull = false
	call.deriveEval()
	return call
}

// NewJSONParseCall returns JSON(argument).
func NewJSONParseCall(argumentType *types.Type, isUnique bool) *Call {
	return newStrictCall(types.JSON, Immutable, func(ctx *Context, value datum) (datum, error) {
		valueType, document, err := JSONArgument{argumentType, true}.read(value)
		if err != nil {
			return types.Null, err
		}
		text := valueType.FormatText(nil, document)
		if isUnique {
			if hasUnique, err := hasUniqueKeys(ctx, text); err == nil && !hasUnique {
				return types.Null, sqlstate.Errorf(duplicateJSONKey, "duplicate JSON object key value")
			} else if err != nil {
				return types.Null, err
			}
		}
		return types.NewText(text), nil
	})
}

// NewJSONScalarCall returns JSON_SCALAR(argument).
func NewJSONScalarCall(argumentType *types.Type) *Call {
	return newStrictCall(types.JSON, Stable, func(ctx *Context, value datum) (datum, error) {
		return finishText(ctx, appendJSON(ctx, nil, argumentType, value))
	})
}

// NewJSONSerializeCall returns JSON_SERIALIZE(argument RETURNING result).
func NewJSONSerializeCall(argumentType, result *types.Type) (*Call, error) {
	parse := NewJSONParseCall(argumentType, false).Unary
	cast, err := findJSONOutputCast(types.JSON, result)
	return newStrictCall(result, Immutable, func(ctx *Context, value datum) (datum, error) {
		document, err := parse(ctx, value)
		if err != nil {
			return types.Null, err
		}
		return cast.apply(ctx, document)
	}), err
}

// NewJSONTestCall returns IS JSON. accepts tests the kind of the document.
func NewJSONTestCall(argumentType *types.Type, accepts func(jsonb.Kind) bool, isUnique bool) *Call {
	return newStrictCall(types.Bool, Immutable, func(ctx *Context, value datum) (datum, error) {
		if argumentType.Is(types.JSONB) {
			return types.NewBool(accepts(value.GetJSONB().GetKind())), nil
		}
		if err := types.CheckEncoding(value.GetText()); err != nil {
			return types.Null, err
		}
		isAccepted := jsonb.Validate(value.GetText()) == nil && accepts(textJSON.getKind(value.GetText()))
		if !isAccepted || !isUnique {
			return types.NewBool(isAccepted), nil
		}
		hasUnique, err := hasUniqueKeys(ctx, value.GetText())
		return types.NewBool(hasUnique), err
	})
}
