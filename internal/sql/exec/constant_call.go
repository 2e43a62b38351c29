package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// constantCall is the result of a call of a user's IMMUTABLE function whose arguments are constants or parameters. PostgreSQL
// evaluates it when it plans the query.
type constantCall struct {
	// value and err are valid if isFolded is set.
	value    types.Datum
	err      error
	isFolded bool
}

// registerConstantCall returns evaluate, the evaluator of the call expr, or one that also uses the result of FoldConstantCalls.
func (e *execution) registerConstantCall(expr *plan.Expr, evaluate evaluator) evaluator {
	if e.statement == nil || !isUserFunction(expr.Call) || expr.GetVolatility() != builtins.Immutable || expr.Contains((*plan.Expr).IsRegister) {
		return evaluate
	}
	if e.constantCalls == nil {
		e.constantCalls, e.constantEvaluators = map[*plan.Expr]*constantCall{}, map[*plan.Expr]evaluator{}
	}
	call := e.constantCalls[expr]
	if call == nil {
		call = new(constantCall)
		e.constantCalls[expr] = call
		e.addCloser(func() { *call = constantCall{} })
	}
	return func() (types.Datum, error) {
		if call.isFolded {
			return call.value, call.err
		}
		value, err := evaluate()
		if e.isFolding {
			*call = constantCall{value, err, true}
		}
		return value, err
	}
}

// FoldConstantCalls evaluates the constant calls that no constant condition skips. It precedes the first Next, which can run under
// another role or search_path. A catchable error is raised only if the query reaches its expression.
func (c *Cursor) FoldConstantCalls() error {
	if len(c.constantCalls) == 0 {
		return nil
	}
	if triggers := c.environment.Triggers; triggers != nil {
		defer triggers.SwapStableSavepoint(triggers.SwapStableSavepoint(c.savepoint))
	}
	folder := constantFolder{execution: &c.execution, isVisited: map[plan.Node]bool{}}
	c.isRunning, c.isFolding = true, true
	folder.foldNode(c.statement.Root)
	c.isRunning, c.isFolding = false, false
	return folder.err
}

// constantFolder visits the expressions of a plan in the order of PostgreSQL's constant folding.
type constantFolder struct {
	execution *execution
	isVisited map[plan.Node]bool
	// subjects are the registers that hold the constant subject of a CASE.
	subjects []plan.ColumnID
	// err is the first error that is not catchable. Nothing is evaluated after it.
	err error
}

// foldedValue is the outcome of folding an expression. value is NULL unless isConstant is set.
type foldedValue struct {
	value                 types.Datum
	isConstant, hasFailed bool
}

func (v foldedValue) isNull() bool { return v.isConstant && v.value.IsNull() }

// isBool reports whether v is the constant expected.
func (v foldedValue) isBool(expected bool) bool {
	return !v.value.IsNull() && v.value.GetBool() == expected
}

func (f *constantFolder) foldNode(node plan.Node) {
	if node == nil || f.isVisited[node] {
		return
	}
	f.isVisited[node] = true
	structure := node.GetStructure()
	expressions := structure.Expressions
	switch n := node.(type) {
	case *plan.Filter:
		if n.OneTime {
			if condition := f.foldExpr(n.Condition); condition.hasFailed || condition.isConstant && !condition.isBool(true) {
				return
			}
			expressions = nil
		}
	case *plan.CommonTableScan:
		f.foldNode(n.Table.Plan)
	case *plan.FunctionScan:
		expressions = slices.Clone(n.FinalExprs)
		for _, function := range n.Functions {
			if function.Expr.Call == nil || f.execution.constantCalls[function.Expr] != nil {
				expressions = append(expressions, function.Expr)
			} else {
				expressions = append(expressions, function.Expr.Args...)
			}
		}
	}
	for _, expr := range expressions {
		if expr.Contains(f.canHaveCall) {
			f.foldExpr(expr)
		}
	}
	for _, input := range structure.Inputs {
		f.foldNode(input)
	}
}

func (f *constantFolder) canHaveCall(expr *plan.Expr) bool {
	return expr.Kind == plan.ExprSubquery || f.execution.constantCalls[expr] != nil
}

func (f *constantFolder) isVariable(expr *plan.Expr) bool {
	return expr.Kind == plan.ExprSubquery || expr.IsRegister() && !slices.Contains(f.subjects, expr.Column)
}

func (f *constantFolder) foldExpr(expr *plan.Expr) foldedValue {
	switch {
	case expr == nil || expr.IsRegister() && f.isVariable(expr):
		return foldedValue{}
	case !expr.Contains(f.isVariable) && expr.GetVolatility() == builtins.Immutable:
		return f.evaluateConstant(expr)
	case expr.Kind == plan.ExprAnd || expr.Kind == plan.ExprOr:
		return f.foldLogical(expr)
	case expr.Kind == plan.ExprCase:
		return f.foldCase(expr)
	case expr.Kind == plan.ExprCoalesce:
		return f.foldCoalesce(expr)
	case expr.Kind == plan.ExprNot:
		result := f.foldExpr(expr.Args[0])
		if !result.value.IsNull() {
			result.value = types.NewBool(!result.value.GetBool())
		}
		return result
	}
	hasNullArgument := false
	for _, argument := range expr.Args {
		result := f.foldExpr(argument)
		if result.hasFailed {
			return result
		}
		hasNullArgument = hasNullArgument || result.isNull()
	}
	if expr.Kind == plan.ExprSubquery {
		f.foldNode(expr.Subquery.Plan)
	}
	isStrict := (expr.Kind == plan.ExprCall || expr.Kind == plan.ExprOperator) && !expr.Call.Function.AcceptsNull
	return foldedValue{isConstant: isStrict && hasNullArgument}
}

func (f *constantFolder) evaluateConstant(expr *plan.Expr) foldedValue {
	if f.err != nil {
		return foldedValue{hasFailed: true}
	}
	e := f.execution
	if e.constantEvaluators[expr] == nil {
		e.constantEvaluators[expr] = e.compile(expr)
	}
	value, err := e.constantEvaluators[expr]()
	if err == nil {
		return foldedValue{value: value, isConstant: true}
	} else if !IsCatchable(err) {
		f.err = err
	}
	return foldedValue{hasFailed: true}
}

func (f *constantFolder) foldLogical(expr *plan.Expr) foldedValue {
	decisive := expr.Kind == plan.ExprOr
	result := foldedValue{value: types.NewBool(!decisive), isConstant: true}
	for _, argument := range expr.Args {
		switch term := f.foldExpr(argument); {
		case term.hasFailed || term.isBool(decisive):
			return term
		case result.isConstant && term.value.IsNull():
			result = term
		}
	}
	return result
}

func (f *constantFolder) foldCoalesce(expr *plan.Expr) foldedValue {
	isConstant := true
	for _, argument := range expr.Args {
		result := f.foldExpr(argument)
		if result.hasFailed || isConstant && !result.value.IsNull() {
			return result
		} else if !result.value.IsNull() {
			break
		}
		isConstant = isConstant && result.isConstant
	}
	return foldedValue{isConstant: isConstant}
}

func (f *constantFolder) foldCase(expr *plan.Expr) foldedValue {
	args := expr.Args
	if expr.Column != 0 {
		subject := f.foldExpr(args[0])
		if subject.hasFailed {
			return subject
		} else if subject.isConstant {
			f.execution.registers[expr.Column], f.subjects = subject.value, append(f.subjects, expr.Column)
			defer func() { f.subjects = f.subjects[:len(f.subjects)-1] }()
		}
		args = args[1:]
	}
	isConstant, last := true, args[len(args)-1]
	for ; len(args) > 1; args = args[2:] {
		condition := f.foldExpr(args[0])
		if condition.hasFailed {
			return condition
		} else if condition.isBool(true) {
			last = args[1]
			break
		} else if !condition.isConstant {
			isConstant = false
			f.foldExpr(args[1])
		}
	}
	if result := f.foldExpr(last); isConstant {
		return result
	}
	return foldedValue{}
}
