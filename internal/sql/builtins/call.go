package builtins

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// bindCall completes the call of the chosen candidate: its concrete types and its implementation.
func bindCall(site CallSite, match candidate) (*Call, error) {
	function := match.function
	call := &Call{Function: function, ParameterIndexes: match.indexes, writtenTypes: site.ArgumentTypes}
	if match.indexes == nil {
		call.ParameterIndexes = []int{0, 1}[:len(match.declared)]
	}
	if err := call.resolveTypes(site.ArgumentTypes, match.declared); err != nil {
		return nil, err
	}
	if site.ColumnDefinitions != nil && call.Result.Is(types.AnyRecord) && call.Result.Fields == nil {
		call.Result = types.NewRecordType(site.ColumnDefinitions)
	}
	call.deriveColumns()
	if last := len(match.declared) - 1; site.ExplicitVariadic && function.Variadic && match.declared[last].Is(types.Any) {
		call.spreadsArray = true
		if call.ArgumentTypes[last].Element == nil {
			return nil, sqlstate.Errorf(sqlstate.DatatypeMismatch, "VARIADIC argument must be an array")
		}
	}
	call.Implementation = function.Implementation
	if function.Specialize != nil {
		var err error
		if call.Implementation, err = function.Specialize(call); err != nil {
			return nil, err
		}
	}
	hasVariableSize := func(t *sqlType) bool { return t.Length < 0 }
	if function.Comparison == NotComparison && slices.ContainsFunc(call.ArgumentTypes, hasVariableSize) {
		call.meterArguments(call.Result, extraStepCounts[function.Name])
	}
	call.deriveEval()
	call.arrangeArguments(match.isExpanded)
	return call, nil
}

func (call *Call) resolveTypes(actual, declared []*sqlType) (err error) {
	function := call.Function
	binding, _ := bindPolymorphicTypes(actual, declared)
	call.ArgumentTypes = make([]*sqlType, len(actual))
	for i, parameter := range declared {
		switch {
		case parameter.Is(types.Any) && isUnknown(actual[i]):
			call.ArgumentTypes[i] = types.Text
		case parameter.Is(types.Any), parameter.Is(types.AnyRecord) && !isUnknown(actual[i]),
			parameter.Is(types.AnyArray) && actual[i].IsVector():
			call.ArgumentTypes[i] = actual[i]
		default:
			if call.ArgumentTypes[i], err = binding.substitute(parameter); err != nil {
				return err
			}
		}
	}
	if call.Result, err = binding.substitute(function.Result); err != nil {
		return err
	}
	if function.Kind == KindAggregate && (function.Name == "min" || function.Name == "max") && actual[0].IsVector() {
		call.Result = actual[0].StripDomain()
	}
	call.Columns = slices.Clone(function.Columns)
	for i, column := range call.Columns {
		if call.Columns[i].Type, err = binding.substitute(column.Type); err != nil {
			return err
		}
	}
	if len(call.Columns) > 1 && call.Result.Is(types.AnyRecord) {
		call.Result = types.NewRecordType(call.Columns)
	}
	return nil
}

// deriveColumns gives a set-returning function without OUT parameters its one column.
func (call *Call) deriveColumns() {
	if call.Columns == nil && call.Function.Kind == KindSetReturning {
		call.Columns = []types.Field{{Type: call.Result}}
	}
}

// The fixed work of a function of variable-size values, and of one that allocates its result.
const stepsPerCall, stepsPerAllocatingCall = 1, 4

// extraStepCounts is the further work of the functions that are slow even on small values.
var extraStepCounts = map[string]int{
	"to_char": 45, "to_date": 45, "to_timestamp": 45, "to_number": 45, "format": 8, "sqrt": 20, "sha256": 6, "sha512": 10, "digest": 10, "hmac": 30,
	"regexp_replace": 50, "regexp_match": 30, "regexp_substr": 30, "regexp_split_to_array": 50, "to_jsonb": 30,
	"jsonb_path_query_first": 10, "jsonb_path_query_array": 10, "jsonb_path_exists": 20, "jsonb_path_match": 20, "timezone": 5,
}

func (ctx *Context) stepArguments(fixedStepCount, size int) error {
	return ctx.Meter.StepValue(fixedStepCount+size/bytesPerStep, size)
}

// A result is copied if the arguments have minDetachedSourceSize, and minDetachedRatio times its size. A larger one is usually an
// intermediate value, whose copy for each row would dominate a query.
const minDetachedSourceSize, minDetachedRatio = 16 << 10, 32

// detachResult copies a result that may be a small part of a large argument, because whoever keeps it is charged only its own size.
func detachResult(result datum, argumentSize int) datum {
	if argumentSize >= minDetachedSourceSize && result.GetShallowSize() < argumentSize/minDetachedRatio && result.GetMemorySize() < argumentSize/minDetachedRatio {
		return result.Clone()
	}
	return result
}

// meterArguments steps the meter in proportion to the arguments, so that large values reach its checks sooner.
func (m *Implementation) meterArguments(result *sqlType, extraStepCount int) {
	fixedStepCount := stepsPerCall + extraStepCount
	if result.Length < 0 {
		fixedStepCount = stepsPerAllocatingCall + extraStepCount
	}
	if eval := m.Unary; eval != nil {
		m.Unary = func(ctx *Context, a datum) (datum, error) {
			size := a.GetShallowSize()
			if err := ctx.stepArguments(fixedStepCount, size); err != nil {
				return types.Null, err
			}
			result, err := eval(ctx, a)
			return detachResult(result, size), err
		}
	}
	if eval := m.Binary; eval != nil {
		m.Binary = func(ctx *Context, a, b datum) (datum, error) {
			size := a.GetShallowSize() + b.GetShallowSize()
			if err := ctx.stepArguments(fixedStepCount, size); err != nil {
				return types.Null, err
			}
			result, err := eval(ctx, a, b)
			return detachResult(result, size), err
		}
	}
	if eval := m.Eval; eval != nil {
		m.Eval = func(ctx *Context, args []datum) (datum, error) {
			ctx.Meter.CountSteps(fixedStepCount)
			totalSize := 0
			for _, argument := range args {
				size := argument.GetShallowSize()
				if err := ctx.stepArguments(0, size); err != nil {
					return types.Null, err
				}
				totalSize += size
			}
			result, err := eval(ctx, args)
			return detachResult(result, totalSize), err
		}
	}
}

func (m *Implementation) deriveEval() {
	if eval := m.Unary; eval != nil {
		m.Eval = func(ctx *Context, args []datum) (datum, error) { return eval(ctx, args[0]) }
	}
	if eval := m.Binary; eval != nil {
		m.Eval = func(ctx *Context, args []datum) (datum, error) { return eval(ctx, args[0], args[1]) }
	}
}

// arrangeArguments makes the implementation accept the arguments as written, if they differ from the parameters.
func (call *Call) arrangeArguments(isExpanded bool) {
	function, indexes := call.Function, call.ParameterIndexes
	last := len(function.Parameters) - 1
	if isExpanded && function.Parameters[last].Is(types.Any) ||
		!isExpanded && len(indexes) == last+1 && slices.IsSorted(indexes) {
		return
	}
	arrange := func(args []datum) []datum {
		arranged := make([]datum, last+1)
		copy(arranged[last+1-len(function.Defaults):], function.Defaults)
		for i, index := range indexes {
			arranged[index] = args[i]
		}
		if isExpanded {
			arranged[last] = types.NewArray(slices.Clone(args[last:]))
		}
		return arranged
	}
	eval, start := call.Eval, call.Rows
	call.Unary, call.Binary = nil, nil
	if eval != nil {
		call.Eval = func(ctx *Context, args []datum) (datum, error) { return eval(ctx, arrange(args)) }
	}
	if start != nil {
		call.Rows = func(ctx *Context, args []datum) (RowIterator, error) { return start(ctx, arrange(args)) }
	}
}
