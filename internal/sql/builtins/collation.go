package builtins

import (
	"regexp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// collationDependentNames matches the built-in functions and operators that classify, convert or order characters.
var collationDependentNames = regexp.MustCompile(`^(lower|upper|initcap|regexp_.*|!?~\*?|!?~~\*|[<>]=?|min|max)$`)

// WithCollation returns the call for arguments whose common collation is input, in a database whose default one has defaultOrder.
func (call *Call) WithCollation(input collation.Collation, defaultOrder collation.Order) (*Call, error) {
	isBuiltIn, name := call.Function.Definition == nil, call.Function.Name
	isOrdering := isBuiltIn && slices.Contains([]string{"<", "<=", ">", ">=", "min", "max", "width_bucket"}, name)
	if defaultOrder == collation.ICUOrder && input.IsDefault() && isBuiltIn && (name == "lower" || name == "upper") {
		input = collation.ICUUS
	}
	if input.IsDefault() && (!isOrdering || defaultOrder == collation.CodePoints) {
		return call, nil
	} else if input == collation.Indeterminate {
		if call.Function.Definition != nil || collationDependentNames.MatchString(call.Function.Name) {
			return nil, newIndeterminateCollationError(call.Function.Name)
		}
		return call, nil
	}
	collated := *call
	collated.Collation = input
	if isOrdering {
		return &collated, collated.applyTextOrder(defaultOrder)
	}
	if call.Function.Comparison != NotComparison {
		return &collated, nil
	}
	if eval := call.Eval; eval != nil {
		collated.Unary, collated.Binary = nil, nil
		collated.Eval = func(ctx *Context, args []datum) (datum, error) {
			defer ctx.swapCollation(ctx.swapCollation(input))
			return eval(ctx, args)
		}
	}
	if start := call.Rows; start != nil {
		collated.Rows = func(ctx *Context, args []datum) (RowIterator, error) {
			defer ctx.swapCollation(ctx.swapCollation(input))
			return start(ctx, args)
		}
	}
	return &collated, nil
}

// HasSameCollation reports whether the collations of two calls of one function give the same results.
func (call *Call) HasSameCollation(other *Call) bool {
	return call.TextOrder == other.TextOrder && (call.Function.Comparison != NotComparison || call.Collation == other.Collation)
}

// applyTextOrder specializes a call that orders its arguments again, unless code points determine that order both before and after.
func (call *Call) applyTextOrder(defaultOrder collation.Order) (err error) {
	call.defaultOrder = defaultOrder
	call.TextOrder = call.getOperandType().GetTextOrder(defaultOrder)
	if max(call.TextOrder, call.ArgumentTypes[0].GetTextOrder(collation.CodePoints)) != collation.CodePoints {
		call.Implementation, err = call.Function.Specialize(call)
		call.deriveEval()
	}
	return err
}

// GetComparator returns the order that a call of an operator such as < tests.
func (call *Call) GetComparator() func(a, b datum) int {
	return call.getOperandType().GetCollatedComparator(call.defaultOrder)
}

func (call *Call) getOperandType() *sqlType {
	return call.ArgumentTypes[0].WithCollation(call.Collation)
}

// newIndeterminateCollationError returns the error for an operation whose inputs have conflicting collations.
func newIndeterminateCollationError(operation string) error {
	return sqlstate.Errorf(sqlstate.IndeterminateCollation, "could not determine which collation to use for %s", operation).
		WithHint("Use the COLLATE clause to set the collation explicitly.")
}

func (ctx *Context) swapCollation(next collation.Collation) (previous collation.Collation) {
	previous, ctx.collation = ctx.collation, next
	return previous
}
