package exec

import (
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
	if e.statement == nil || !isUserFunction(expr.Call) || expr.GetVolatility() != builtins.Immutable || expr.Contains((*plan.Expr).IsRegister) {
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
