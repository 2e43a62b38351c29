package plpgsql

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// A variable owns its array from the element assignment that copies it until the next read that can retain a reference
// to it. Only an owned array is modified in place, so every other array is immutable.

// shapeFunctions are the built-in functions that read only the dimensions of an array.
var shapeFunctions = []string{"array_length", "array_lower", "array_upper", "array_ndims", "cardinality"}

// listArraySlots returns the array variables that statement reads, and those that a complete evaluation can retain.
func listArraySlots(statement *exec.Statement) (readSlots, retainedSlots []int) {
	expression := statement.GetSoleExpression()
	for slot, parameterType := range statement.ParameterTypes {
		if parameterType == nil || parameterType.Element == nil {
			continue
		}
		readSlots = append(readSlots, slot)
		if expression == nil || canRetainArray(expression, slot) {
			retainedSlots = append(retainedSlots, slot)
		}
	}
	return readSlots, retainedSlots
}

// canRetainArray reports whether expr uses the array in slot for anything but reading an element or the dimensions.
func canRetainArray(expr *plan.Expr, slot int) bool {
	if expr.Kind == plan.ExprParameter {
		return expr.Index == slot
	}
	args := expr.Args
	isShapeCall := expr.Kind == plan.ExprCall && slices.Contains(shapeFunctions, expr.Name) && expr.Call.Function.Definition == nil
	if (isShapeCall || expr.Kind == plan.ExprSubscript) && args[0].StripRelabeling().Kind == plan.ExprParameter {
		args = args[1:]
	}
	return slices.ContainsFunc(args, func(arg *plan.Expr) bool { return canRetainArray(arg, slot) })
}

// releaseArrays ends the ownership of the arrays in slots.
func (f *frame) releaseArrays(slots ...int) {
	if f.ownedArrays != nil {
		for _, slot := range slots {
			f.ownedArrays[slot] = nil
		}
	}
}

// shareVariable returns the value in slot, which the caller may retain.
func (f *frame) shareVariable(slot int) types.Datum {
	f.releaseArrays(slot)
	return f.values[slot]
}

// assignElement assigns value to an element, or a part of an element, of an array variable whose type is not a domain.
func (f *frame) assignElement(destination *target, value types.Datum, valueType *types.Type) error {
	slot := destination.slot
	// The subscripts can release the array, so they are evaluated before the ownership test.
	indexes, value, err := f.evaluateReplacement(destination, f.values[slot], f.variables[slot].declaredType.Element, value, valueType)
	if err != nil {
		return err
	}
	array := f.values[slot].GetArray()
	isOwned := array != nil && f.ownedArrays != nil && f.ownedArrays[slot] == array
	hasElement := array != nil && array.HasElement(indexes)
	if isOwned && hasElement {
		growth := value.GetMemorySize() - array.GetElement(indexes).GetMemorySize()
		if err := f.charge(growth); err != nil {
			return err
		}
		f.sizes[slot] += growth
		array.SetElement(indexes, value)
		return f.environment.Meter.Step(value.GetMemorySize() / bytesPerStep)
	}
	result, err := array.WithElement(indexes, value)
	if err == nil {
		err = f.setVariable(slot, result)
	}
	// An array that has grown can share its buffer with the original.
	if err == nil && (isOwned || hasElement) {
		if f.ownedArrays == nil {
			f.ownedArrays = make([]*types.Array, len(f.values))
		}
		f.ownedArrays[slot] = result.GetArray()
	}
	return err
}
