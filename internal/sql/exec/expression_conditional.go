package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// termsPerStep is the number of terms of a long AND, OR or CASE that count as one step of the meter.
const termsPerStep = 8

func (e *execution) compileAll(exprs []*plan.Expr) []evaluator {
	evaluators := make([]evaluator, len(exprs))
	for i, expr := range exprs {
		evaluators[i] = e.compile(expr)
	}
	return evaluators
}

// addSteps meters an evaluator that may evaluate termCount terms, if those are many.
func (e *execution) addSteps(termCount int, evaluate evaluator) evaluator {
	if termCount < termsPerStep {
		return evaluate
	}
	return func() (types.Datum, error) {
		if err := e.meter.Step(termCount / termsPerStep); err != nil {
			return types.Null, err
		}
		return evaluate()
	}
}

func (e *execution) compileLogical(expr *plan.Expr) evaluator {
	terms, decisive := e.compileAll(expr.Args), expr.Kind == plan.ExprOr
	return e.addSteps(len(terms), func() (types.Datum, error) {
		result := types.NewBool(!decisive)
		for _, term := range terms {
			value, err := term()
			switch {
			case err != nil:
				return types.Null, err
			case value.IsNull():
				result = types.Null
			case value.GetBool() == decisive:
				return value, nil
			}
		}
		return result, nil
	})
}

func (e *execution) compileNullTest(expr *plan.Expr) evaluator {
	isNegated, isRecord := expr.Negated, expr.Args[0].Type.Family == types.FamilyRecord
	return e.compileUnary(func(_ *builtins.Context, value types.Datum) (types.Datum, error) {
		if !isRecord || value.IsNull() {
			return types.NewBool(value.IsNull() != isNegated), nil
		}
		// A row passes only if all its fields do.
		fails := func(field types.Datum) bool { return field.IsNull() == isNegated }
		return types.NewBool(!slices.ContainsFunc(value.GetRecord().Values, fails)), nil
	}, expr.Args[0], false)
}

func (e *execution) compileDistinct(expr *plan.Expr) evaluator {
	equal := getBinaryFunc(expr.Call)
	return e.compileBinary(func(ctx *builtins.Context, a, b types.Datum) (types.Datum, error) {
		if a.IsNull() || b.IsNull() {
			return types.NewBool((a.IsNull() == b.IsNull()) == expr.Negated), nil
		}
		isEqual, err := equal(ctx, a, b)
		return types.NewBool(isEqual.GetBool() == expr.Negated), err
	}, expr.Args, false)
}

func (e *execution) compileNullIf(expr *plan.Expr) evaluator {
	equal := getBinaryFunc(expr.Call)
	return e.compileBinary(func(ctx *builtins.Context, a, b types.Datum) (types.Datum, error) {
		if a.IsNull() || b.IsNull() {
			return a, nil
		}
		if isEqual, err := equal(ctx, a, b); err != nil || isEqual.GetBool() {
			return types.Null, err
		}
		return a, nil
	}, expr.Args, false)
}

func (e *execution) compileCoalesce(expr *plan.Expr) evaluator {
	args := e.compileOperands(expr.Args)
	return e.addSteps(len(args), func() (types.Datum, error) {
		for i := range args {
			if value, err := args[i].get(); err != nil || !value.IsNull() {
				return value, err
			}
		}
		return types.Null, nil
	})
}

func (e *execution) compileGreatest(expr *plan.Expr) evaluator {
	args, compare, sign := e.compileOperands(expr.Args), expr.Type.GetCollatedComparator(e.binding.DefaultOrder), 1
	if expr.Negated {
		sign = -1
	}
	return e.addSteps(len(args), func() (types.Datum, error) {
		result := types.Null
		for i := range args {
			value, err := args[i].get()
			if err != nil {
				return types.Null, err
			}
			if !value.IsNull() && (result.IsNull() || sign*compare(value, result) > 0) {
				result = value
			}
		}
		return result, nil
	})
}

func (e *execution) compileCase(expr *plan.Expr) evaluator {
	args := e.compileAll(expr.Args)
	var subject evaluator
	if expr.Column != 0 {
		subject, args = args[0], args[1:]
	}
	return e.addSteps(len(args), func() (_ types.Datum, err error) {
		if subject != nil {
			if e.registers[expr.Column], err = subject(); err != nil {
				return types.Null, err
			}
		}
		last := len(args) - 1
		for i := 0; i < last; i += 2 {
			isChosen, err := args[i]()
			if err != nil {
				return types.Null, err
			}
			if isChosen.GetBool() {
				return args[i+1]()
			}
		}
		return args[last]()
	})
}

func (e *execution) compileRowComparison(expr *plan.Expr) evaluator {
	orders := make([]evaluator, len(expr.Args))
	for i, pair := range expr.Args {
		compare := pair.Call.GetComparator()
		orders[i] = e.compileBinary(func(_ *builtins.Context, a, b types.Datum) (types.Datum, error) {
			return types.NewInt(int64(compare(a, b))), nil
		}, pair.Args, true)
	}
	acceptsLess, acceptsEqual := expr.Name[0] == '<', len(expr.Name) == 2
	return func() (types.Datum, error) {
		for _, evaluateOrder := range orders {
			order, err := evaluateOrder()
			if err != nil || order.IsNull() {
				return types.Null, err
			}
			if order.GetInt() != 0 {
				return types.NewBool(order.GetInt() < 0 == acceptsLess), nil
			}
		}
		return types.NewBool(acceptsEqual), nil
	}
}
