package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// minHashedArrayLength is the length from which an array that is searched repeatedly is hashed.
const minHashedArrayLength = 16

func (e *execution) compileConstructor(expr *plan.Expr) evaluator {
	args := e.compileOperands(expr.Args)
	isNested := len(args) > 0 && expr.Args[0].Type.Is(expr.Type)
	return e.addSteps(len(args), func() (types.Datum, error) {
		values := make([]types.Datum, len(args))
		switch err := evaluateInto(values, args); {
		case err != nil:
			return types.Null, err
		case expr.Kind == plan.ExprRow:
			return types.NewRecord(expr.Type, values), nil
		case isNested:
			return e.stackArrays(values)
		}
		return types.NewArray(values), nil
	})
}

// stackArrays returns the array whose elements are arrays, if the tenant's memory limit allows for it.
func (e *execution) stackArrays(arrays []types.Datum) (types.Datum, error) {
	size := types.GetRowMemorySize(arrays)
	if err := e.reserve(size); err != nil {
		return types.Null, err
	}
	defer e.release(size)
	return types.StackArrays(arrays)
}

func (e *execution) compileField(expr *plan.Expr) evaluator {
	return e.compileUnary(func(_ *builtins.Context, value types.Datum) (types.Datum, error) {
		record := value.GetRecord()
		if expr.Index >= len(record.Values) || !isReadableAs(record.Type.Fields[expr.Index].Type, expr.Type) {
			return types.Null, sqlstate.Errorf(sqlstate.DatatypeMismatch, `record has no field "%s" of type %s`,
				expr.Name, expr.Type)
		}
		return record.Values[expr.Index], nil
	}, expr.Args[0], true)
}

// isReadableAs reports whether a field of a record, whose type is known only at run time, is a value of expected.
func isReadableAs(actual, expected *types.Type) bool {
	return actual.Is(expected) || actual.Family == expected.Family &&
		(actual.Family == types.FamilyText || expected.Is(types.AnyRecord))
}

func (e *execution) compileSubscript(expr *plan.Expr) evaluator {
	args := e.compileList(expr.Args)
	var lower, upper []int
	return func() (types.Datum, error) {
		values, err := args.evaluate()
		if err != nil || hasNull(values) {
			return types.Null, err
		}
		lower, upper = lower[:0], upper[:0]
		for i, subscript := range values[1:] {
			if expr.Kind == plan.ExprSlice && i%2 == 0 {
				lower = append(lower, int(subscript.GetInt()))
			} else {
				upper = append(upper, int(subscript.GetInt()))
			}
		}
		if expr.Kind == plan.ExprSlice {
			return values[0].GetArray().GetSlice(lower, upper), nil
		}
		return values[0].GetArray().GetElement(upper), nil
	}
}

// arrayComparison evaluates ANY or ALL over an array.
type arrayComparison struct {
	execution *execution
	compare   builtins.BinaryFunc
	// decisive is the result of one comparison that decides the whole: true for ANY, false for ALL.
	decisive bool
	// elements is set if an element is decisive exactly when it equals the operand. It holds the elements of
	// lastArray if isHashed.
	elements  *keyTable
	lastArray *types.Array
	isHashed  bool
	key       []types.Datum
}

func (e *execution) compileArrayComparison(expr *plan.Expr) evaluator {
	c := &arrayComparison{execution: e, compare: getBinaryFunc(expr.Call), decisive: expr.Kind == plan.ExprAny}
	operandType, comparison := expr.Args[0].Type, expr.Call.Function.Comparison
	if (c.decisive && comparison == builtins.Equal || !c.decisive && comparison == builtins.NotEqual) &&
		operandType.Family == expr.Args[1].Type.Element.Family && operandType.Family != types.FamilyRecord &&
		operandType.IsComparable() {
		c.elements, c.key = e.newKeyTable([]*types.Type{operandType}), e.newScratch(1)
		e.addCloser(func() { c.lastArray, c.isHashed = nil, false })
	}
	return e.compileBinary(c.evaluate, expr.Args, false)
}

func (c *arrayComparison) evaluate(ctx *builtins.Context, value, array types.Datum) (types.Datum, error) {
	if array.IsNull() {
		return types.Null, nil
	}
	elements := array.GetArray().Elements
	if value.IsNull() && len(elements) > 0 {
		return types.Null, nil
	}
	if c.elements != nil && len(elements) >= minHashedArrayLength {
		if array.GetArray() == c.lastArray {
			return c.findElement(value)
		}
		c.lastArray, c.isHashed = array.GetArray(), false
	}
	result := types.NewBool(!c.decisive)
	for _, element := range elements {
		if element.IsNull() {
			result = types.Null
			continue
		}
		if outcome, err := c.compare(ctx, value, element); err != nil || outcome.GetBool() == c.decisive {
			return outcome, err
		}
	}
	return result, c.execution.meter.Step(len(elements) / termsPerStep)
}

func (c *arrayComparison) findElement(value types.Datum) (types.Datum, error) {
	if !c.isHashed {
		c.elements.reset()
		for i := range c.lastArray.Elements {
			if _, _, err := c.elements.insert(c.lastArray.Elements[i : i+1]); err != nil {
				return types.Null, err
			}
		}
		c.isHashed = true
	}
	c.key[0] = value
	if c.elements.find(c.key) >= 0 {
		return types.NewBool(c.decisive), nil
	}
	c.key[0] = types.Null
	if c.elements.find(c.key) >= 0 {
		return types.Null, nil
	}
	return types.NewBool(!c.decisive), nil
}
