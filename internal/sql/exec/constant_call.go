package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// constantCall is a call of a user's IMMUTABLE function whose arguments are constants or parameters. PostgreSQL evaluates it when it
// plans the query.
type constantCall struct {
	evaluate evaluator
	// value and err are the result of evaluate if isFolded is set.
	value    types.Datum
	err      error
	isFolded bool
}

// registerConstantCall returns evaluate, the evaluator of the call expr, or one that also uses the result of FoldConstantCalls.
func (e *execution) registerConstantCall(expr *plan.Expr, evaluate evaluator) evaluator {
	if e.statement == nil || e.isGuarded || !isUserFunction(expr.Call) || expr.GetVolatility() != builtins.Immutable ||
		expr.Contains((*plan.Expr).IsRegister) {
		return evaluate
	}
	call := &constantCall{evaluate: evaluate}
	e.constantCalls = append(e.constantCalls, call)
	e.addCloser(func() { *call = constantCall{evaluate: evaluate} })
	return func() (types.Datum, error) {
		if call.isFolded {
			return call.value, call.err
		}
		return evaluate()
	}
}

// compileBranches applies compile to the arguments of an AND, OR, CASE or COALESCE. It sets isGuarded after one that can guard the others.
func compileBranches[T any](e *execution, expr *plan.Expr, compile func(*plan.Expr) T) []T {
	wasGuarded, branches := e.isGuarded, make([]T, len(expr.Args))
	for i, argument := range expr.Args {
		branches[i] = compile(argument)
		// The results of CASE guard nothing. They alternate with its conditions, and the last one precedes the default.
		isCase := expr.Kind == plan.ExprCase
		if e.isGuarded || isCase && i > 0 && (len(expr.Args)-i)%2 == 0 {
			continue
		}
		// A NULL operand makes a strict condition of CASE constant.
		e.isGuarded = canBeConstant(argument) || isCase && argument.Contains(canBeNullConstant)
	}
	e.isGuarded = wasGuarded
	return branches
}

// canBeConstant reports whether expr can have one value for all rows, given the values of the parameters.
func canBeConstant(expr *plan.Expr) bool {
	switch expr.Kind {
	case plan.ExprAnd, plan.ExprOr, plan.ExprNot, plan.ExprCase, plan.ExprCoalesce:
		return slices.ContainsFunc(expr.Args, canBeConstant)
	}
	return !expr.Contains((*plan.Expr).IsRegister)
}

func canBeNullConstant(expr *plan.Expr) bool {
	return expr.Kind == plan.ExprParameter || expr.Kind == plan.ExprConstant && expr.Value.IsNull()
}

// FoldConstantCalls evaluates each constantCall before the first Next, which can run under another role or search_path. A catchable
// error is raised only if the call is reached.
func (c *Cursor) FoldConstantCalls() error {
	if triggers := c.environment.Triggers; triggers != nil && len(c.constantCalls) > 0 {
		defer triggers.SwapStableSavepoint(triggers.SwapStableSavepoint(c.savepoint))
	}
	for _, call := range c.constantCalls {
		c.isRunning = true
		call.value, call.err = call.evaluate()
		c.isRunning, call.isFolded = false, true
		if call.err != nil && !IsCatchable(call.err) {
			return call.err
		}
	}
	return nil
}
