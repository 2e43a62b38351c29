package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// evaluator returns the value of an expression for the current registers.
type evaluator func() (types.Datum, error)

// operand is an expression whose value is read without a call if it is a register, a parameter or a constant.
type operand struct {
	value    *types.Datum
	evaluate evaluator
}

func (o *operand) get() (types.Datum, error) {
	if o.value != nil {
		return *o.value, nil
	}
	return o.evaluate()
}

func (e *execution) compileOperand(expr *plan.Expr) operand {
	switch expr = expr.StripRelabeling(); {
	case expr.Kind == plan.ExprConstant:
		return operand{value: &expr.Value}
	case expr.Kind == plan.ExprParameter:
		return operand{value: &e.parameters[expr.Index]}
	case expr.IsRegister():
		return operand{value: &e.registers[expr.Column]}
	case !e.skipsCaching && isInvariant(expr):
		return operand{evaluate: e.compileInvariant(expr)}
	}
	return operand{evaluate: e.compileOperation(expr)}
}

func (e *execution) compileOperands(exprs []*plan.Expr) []operand {
	operands := make([]operand, len(exprs))
	for i, expr := range exprs {
		operands[i] = e.compileOperand(expr)
	}
	return operands
}

// compile returns the evaluator of expr, or nil if expr is nil.
func (e *execution) compile(expr *plan.Expr) evaluator {
	if expr == nil {
		return nil
	}
	compiled := e.compileOperand(expr)
	if value := compiled.value; value != nil {
		return func() (types.Datum, error) { return *value, nil }
	}
	return compiled.evaluate
}

// isInvariant reports whether expr has one value for a whole execution. A user's STABLE function does not count, because
// PostgreSQL calls it for each row, and generators of random IDs that are declared STABLE rely on that. Nor does
// pg_trigger_depth(), which changes when a foreign key's action reuses the writer of its statement.
func isInvariant(expr *plan.Expr) bool {
	return !expr.Contains(func(node *plan.Expr) bool {
		return node.IsRegister() || node.Kind == plan.ExprSubquery ||
			node.Call != nil && node.Call.Function.Volatility == builtins.Stable &&
				(node.Call.Function.Definition != nil || node.Call.Function.Name == "pg_trigger_depth")
	}) && expr.GetVolatility() != builtins.Volatile
}

// compileInvariant evaluates expr on first use, so that an error is raised only if the expression is reached. It
// evaluates expr again after a setting or the current user has changed, on which a STABLE function can depend.
func (e *execution) compileInvariant(expr *plan.Expr) evaluator {
	e.skipsCaching = true
	evaluate := e.compileOperation(expr)
	e.skipsCaching = false
	var value types.Datum
	var settingsVersion uint64
	var access catalog.Access
	isKnown := false
	e.addCloser(func() { value, isKnown = types.Null, false })
	return func() (_ types.Datum, err error) {
		if !isKnown || settingsVersion != e.environment.SettingsVersion || access != e.environment.Access {
			value, err = evaluate()
			isKnown, settingsVersion, access = err == nil, e.environment.SettingsVersion, e.environment.Access
		}
		return value, err
	}
}

// exprList evaluates several expressions into a slice that it reuses.
type exprList struct {
	operands []operand
	values   []types.Datum
}

func (e *execution) compileList(exprs []*plan.Expr) exprList {
	return exprList{e.compileOperands(exprs), e.newScratch(len(exprs))}
}

func (l *exprList) evaluate() ([]types.Datum, error) {
	return l.values, evaluateInto(l.values, l.operands)
}

func evaluateInto(values []types.Datum, operands []operand) (err error) {
	for i := range operands {
		if value := operands[i].value; value != nil {
			values[i] = *value
		} else if values[i], err = operands[i].evaluate(); err != nil {
			return err
		}
	}
	return nil
}

// testCondition reports whether condition is nil or true.
func testCondition(condition evaluator) (bool, error) {
	if condition == nil {
		return true, nil
	}
	value, err := condition()
	return err == nil && value.GetBool(), err
}

// chargeResult charges the latest result of an expression that allocates, which a register or an argument list may
// hold. Otherwise many expressions, each below the tenant's memory limit, could together exceed it.
func (e *execution) chargeResult(expr *plan.Expr, evaluate evaluator) evaluator {
	cost := getResultCost(expr)
	if expr.Type.Length >= 0 {
		return e.countSteps(cost.fixedStepCount, evaluate)
	}
	memory := e.newMemoryCharge()
	return func() (types.Datum, error) {
		value, err := evaluate()
		size := 0
		if err == nil && !value.IsInline() {
			size = value.GetMemorySize()
			err = memory.holdMemory(size)
		}
		e.meter.CountSteps(cost.getStepCount(size))
		return value, err
	}
}

func (e *execution) compileOperation(expr *plan.Expr) evaluator {
	switch expr.Kind {
	case plan.ExprCall, plan.ExprOperator:
		return e.chargeResult(expr, e.compileCall(expr))
	case plan.ExprCast:
		return e.chargeResult(expr, e.compileUnary(e.getCastFunc(expr), expr.Args[0], true))
	case plan.ExprDomain:
		return e.compileDomainCheck(expr)
	case plan.ExprAnd, plan.ExprOr:
		return e.compileLogical(expr)
	case plan.ExprNot:
		return e.compileUnary(negate, expr.Args[0], true)
	case plan.ExprIsNull:
		return e.compileNullTest(expr)
	case plan.ExprBooleanTest:
		return e.compileUnary(func(_ *builtins.Context, value types.Datum) (types.Datum, error) {
			return types.NewBool(types.AreIdentical(value, expr.Value) != expr.Negated), nil
		}, expr.Args[0], false)
	case plan.ExprDistinct:
		return e.compileDistinct(expr)
	case plan.ExprNullIf:
		return e.compileNullIf(expr)
	case plan.ExprCoalesce:
		return e.compileCoalesce(expr)
	case plan.ExprGreatest:
		return e.compileGreatest(expr)
	case plan.ExprCase:
		return e.compileCase(expr)
	case plan.ExprRowCompare:
		return e.compileRowComparison(expr)
	case plan.ExprAny, plan.ExprAll:
		return e.compileArrayComparison(expr)
	case plan.ExprArray, plan.ExprRow:
		return e.chargeResult(expr, e.compileConstructor(expr))
	case plan.ExprField:
		return e.compileField(expr)
	case plan.ExprSubscript:
		return e.compileSubscript(expr)
	case plan.ExprSlice:
		return e.chargeResult(expr, e.compileSubscript(expr))
	}
	return e.compileSubquery(expr)
}

// getCastFunc returns the implementation of a cast. One that reads a literal does so as of the statement's parsing.
func (e *execution) getCastFunc(expr *plan.Expr) builtins.UnaryFunc {
	if literal := expr.Args[0]; literal.Kind != plan.ExprConstant || !literal.Type.Is(types.Unknown) {
		return expr.Cast.Eval
	}
	return func(ctx *builtins.Context, text types.Datum) (types.Datum, error) {
		sessionLocation, transactionTime := ctx.Location, ctx.TransactionTime
		ctx.Location, ctx.TransactionTime = e.literalLocation, e.literalTime
		defer func() { ctx.Location, ctx.TransactionTime = sessionLocation, transactionTime }()
		if reads := e.environment.SessionReads; reads != nil && e.statement != nil {
			e.environment.SessionReads = nil
			defer func() { e.environment.SessionReads = reads }()
		}
		if e.statement != nil && !e.environment.SearchPath.Equal(e.literalPath) {
			sessionPath := e.environment.SearchPath
			e.environment.SearchPath = e.literalPath
			defer func() { e.environment.SearchPath = sessionPath }()
		}
		return expr.Cast.Eval(ctx, text)
	}
}

func negate(_ *builtins.Context, value types.Datum) (types.Datum, error) {
	return types.NewBool(!value.GetBool()), nil
}

func (e *execution) compileUnary(function builtins.UnaryFunc, arg *plan.Expr, isStrict bool) evaluator {
	input := e.compileOperand(arg)
	return func() (types.Datum, error) {
		value, err := input.get()
		if err != nil || isStrict && value.IsNull() {
			return types.Null, err
		}
		return function(e.context, value)
	}
}

func (e *execution) compileBinary(function builtins.BinaryFunc, args []*plan.Expr, isStrict bool) evaluator {
	left, right := e.compileOperand(args[0]), e.compileOperand(args[1])
	if a, b := left.value, right.value; a != nil && b != nil && isStrict {
		return func() (types.Datum, error) {
			if a.IsNull() || b.IsNull() {
				return types.Null, nil
			}
			return function(e.context, *a, *b)
		}
	}
	return func() (types.Datum, error) {
		a, err := left.get()
		if err != nil {
			return types.Null, err
		}
		b, err := right.get()
		if err != nil || isStrict && (a.IsNull() || b.IsNull()) {
			return types.Null, err
		}
		return function(e.context, a, b)
	}
}

// getBinaryFunc returns the implementation of an operator.
func getBinaryFunc(call *builtins.Call) builtins.BinaryFunc {
	if call.Binary != nil {
		return call.Binary
	}
	return func(ctx *builtins.Context, a, b types.Datum) (types.Datum, error) {
		return call.Eval(ctx, []types.Datum{a, b})
	}
}

func isUserFunction(call *builtins.Call) bool {
	_, ok := call.Function.Definition.(*catalog.Function)
	return ok
}

func (e *execution) compileCall(expr *plan.Expr) evaluator {
	call := expr.Call
	function, isStrict := call.Eval, !call.Function.AcceptsNull
	switch {
	case isUserFunction(call):
		function = e.compileUserCall(expr)
	case call.Function.BuildsValue && expr.Type.ContainsDomain:
		function = func(ctx *builtins.Context, args []types.Datum) (types.Datum, error) {
			value, err := call.Eval(ctx, args)
			if err != nil {
				return types.Null, err
			}
			return value, CheckDomains(e.environment, expr.Type, value)
		}
	case call.Unary != nil && len(expr.Args) == 1:
		return e.compileUnary(call.Unary, expr.Args[0], isStrict)
	case call.Binary != nil && len(expr.Args) == 2:
		return e.compileBinary(call.Binary, expr.Args, isStrict)
	}
	args := e.compileArguments(expr)
	return func() (types.Datum, error) {
		values, err := args.evaluate(e.context)
		if err != nil || isStrict && hasNull(values) {
			return types.Null, err
		}
		return function(e.context, values)
	}
}

// argumentList evaluates the arguments of a call.
type argumentList struct {
	eager exprList
	// evaluateLazy is nil unless the function evaluates some arguments itself.
	evaluateLazy func(index int) (types.Datum, error)
}

func (e *execution) compileArguments(expr *plan.Expr) argumentList {
	start := expr.Call.Function.LazyArgumentStart
	if start == 0 {
		return argumentList{eager: e.compileList(expr.Args)}
	}
	lazy := e.compileOperands(expr.Args[start:])
	return argumentList{e.compileList(expr.Args[:start]), func(index int) (types.Datum, error) { return lazy[index-start].get() }}
}

func (l *argumentList) evaluate(ctx *builtins.Context) ([]types.Datum, error) {
	values, err := l.eager.evaluate()
	if l.evaluateLazy != nil {
		ctx.EvaluateArgument = l.evaluateLazy
	}
	return values, err
}
