package binder

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Sessions share a plan, so the binder knows neither the parameters nor the time zone with which PostgreSQL compares an ON CONFLICT
// clause with an index. A proof is therefore nil if its claim is false, proven if it is true, and otherwise a condition over those values.
var proven = plan.NewConstant(types.NewBool(true), types.Bool)

// maxExpandedListLength is the length up to which PostgreSQL reasons about the elements of an IN list.
const maxExpandedListLength = 100

var comparisonNames = map[builtins.Comparison]string{
	builtins.Equal: "=", builtins.NotEqual: "<>", builtins.Less: "<", builtins.LessOrEqual: "<=", builtins.Greater: ">", builtins.GreaterOrEqual: ">=",
}

// The comparisons that hold exactly if the operands are swapped, and exactly if the key fails.
var (
	commutedNames = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
	negatedNames  = map[string]string{"=": "<>", "<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
)

// boundComparisons gives, for "x first a" and "x second b", the comparison of a with b under which the first implies the second.
var boundComparisons = map[[2]string]string{
	{"=", "="}: "=", {"=", "<>"}: "<>", {"=", "<"}: "<", {"=", "<="}: "<=", {"=", ">"}: ">", {"=", ">="}: ">=", {"<>", "<>"}: "=",
	{"<", "<"}: "<=", {"<", "<="}: "<=", {"<", "<>"}: "<=", {"<=", "<="}: "<=", {"<=", "<"}: "<", {"<=", "<>"}: "<",
	{">", ">"}: ">=", {">", ">="}: ">=", {">", "<>"}: ">=", {">=", ">="}: ">=", {">=", ">"}: ">", {">=", "<>"}: ">",
}

// proveAll returns the proof that prove holds for every item.
func proveAll[T any](items []T, prove func(T) *plan.Expr) *plan.Expr {
	var conditions []*plan.Expr
	for _, item := range items {
		if proof := prove(item); proof == nil {
			return nil
		} else if proof != proven {
			conditions = append(conditions, proof)
		}
	}
	if len(conditions) == 0 {
		return proven
	}
	return plan.NewConjunction(conditions)
}

// proveAny returns the proof that prove holds for some item.
func proveAny(items []*plan.Expr, prove func(*plan.Expr) *plan.Expr) *plan.Expr {
	var conditions []*plan.Expr
	for _, item := range items {
		if proof := prove(item); proof == proven {
			return proven
		} else if proof != nil {
			conditions = append(conditions, proof)
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	return unwrapSingleTerm(plan.NewBoolean(plan.ExprOr, conditions...))
}

func getSameProof(proof *plan.Expr) *plan.Expr { return proof }

func joinProofs(proofs ...*plan.Expr) *plan.Expr { return proveAll(proofs, getSameProof) }

// IsImplied reports whether predicate is known to hold for every row for which condition holds.
func (b *Binder) IsImplied(condition, predicate *plan.Expr) bool {
	return b.implyPredicate(b.normalizeInferredExpr(condition), b.normalizeInferredExpr(predicate)) == proven
}

// implyPredicate returns the proof that predicate holds for every row for which condition, which may be nil, holds. Both are normalized.
func (b *Binder) implyPredicate(condition, predicate *plan.Expr) *plan.Expr {
	b.Step(StepsPerExpr)
	impliesPart := func(part *plan.Expr) *plan.Expr { return b.implyPredicate(condition, part) }
	followsFromPart := func(part *plan.Expr) *plan.Expr { return b.implyPredicate(part, predicate) }
	switch {
	case len(plan.SplitConjunction(predicate)) == 0 || predicate.Equal(condition):
		return proven
	case condition == nil:
		return nil
	case predicate.Kind == plan.ExprAnd:
		return proveAll(predicate.Args, impliesPart)
	case condition.Kind == plan.ExprOr:
		return proveAll(condition.Args, followsFromPart)
	case condition.Kind == plan.ExprAnd && predicate.Kind == plan.ExprOr:
		return proveAny([]*plan.Expr{proveAny(condition.Args, followsFromPart), proveAny(predicate.Args, impliesPart)}, getSameProof)
	case condition.Kind == plan.ExprAnd:
		return proveAny(condition.Args, followsFromPart)
	case predicate.Kind == plan.ExprOr:
		return proveAny(predicate.Args, impliesPart)
	case predicate.Kind == plan.ExprIsNull && predicate.Negated && predicate.Args[0].Kind == plan.ExprColumn &&
		predicate.Args[0].Type.Family != types.FamilyRecord && condition.RejectsNulls(predicate.CollectColumns()):
		return proven
	case getComparisonName(condition) != "" && getComparisonName(predicate) != "" && isFixedValue(condition.Args[1]) && isFixedValue(predicate.Args[1]):
		name := boundComparisons[[2]string{getComparisonName(condition), getComparisonName(predicate)}]
		// The order of strings depends on the collation of the comparisons.
		if name != "" && (name == "=" || name == "<>" || !condition.Args[1].Type.IsCollatable()) {
			return joinProofs(b.matchExprs(condition.Args[0], predicate.Args[0]), b.compareValues(name, condition.Args[1], predicate.Args[1]))
		}
	}
	return b.matchExprs(condition, predicate)
}

// matchExprs returns the proof that two normalized expressions are the same.
func (b *Binder) matchExprs(left, right *plan.Expr) *plan.Expr {
	b.Step(StepsPerExpr)
	switch {
	case left.Equal(right):
		return proven
	case isFixedValue(left) && isFixedValue(right):
		return b.matchValues(left, right)
	case len(left.Args) != len(right.Args):
		return nil
	}
	withRightArgs := *left
	withRightArgs.Args = right.Args
	// The conditions of a CASE with an operand read its own register.
	if left.Kind == plan.ExprCase && left.Column != 0 && right.Column != 0 {
		return b.matchExprs(inlineCaseOperand(left), inlineCaseOperand(right))
	} else if !withRightArgs.Equal(right) {
		return nil
	}
	proofs := make([]*plan.Expr, len(left.Args))
	for i := range proofs {
		proofs[i] = b.matchExprs(left.Args[i], right.Args[i])
	}
	return joinProofs(proofs...)
}

// identityCall tests whether two values have the same representation.
var identityCall = &builtins.Call{Function: &builtins.Function{Name: "are_identical"}, Result: types.Bool,
	Implementation: builtins.Implementation{Eval: func(_ *builtins.Context, args []types.Datum) (types.Datum, error) {
		return types.NewBool(types.AreIdentical(args[0], args[1])), nil
	}}}

// matchValues returns the proof that two fixed values are interchangeable. Equality is not enough: 1 month equals 30 days, and 1.0 equals 1.00.
func (b *Binder) matchValues(left, right *plan.Expr) *plan.Expr {
	switch equality := b.compareValues("=", left, right); {
	case equality == nil || equality == proven && !types.AreIdentical(left.Value, right.Value):
		return nil
	case equality == proven:
		return proven
	}
	return &plan.Expr{Kind: plan.ExprCall, Type: types.Bool, Name: identityCall.Function.Name, Call: identityCall, Args: []*plan.Expr{left, right}}
}

// inlineCaseOperand returns the equivalent of a CASE with an operand, as a CASE without one.
func inlineCaseOperand(expr *plan.Expr) *plan.Expr {
	inlined := &plan.Expr{Kind: plan.ExprCase, Type: expr.Type, Args: expr.Args[1:]}
	return inlined.Rewrite(func(node *plan.Expr) *plan.Expr {
		if node.Kind == plan.ExprColumn && node.Column == expr.Column {
			return expr.Args[0]
		}
		return nil
	})
}

// compareValues returns the proof of the comparison name between two fixed values.
func (b *Binder) compareValues(name string, left, right *plan.Expr) *plan.Expr {
	if left.Type.Family != right.Type.Family || !left.Type.IsComparable() {
		return nil
	}
	if _, err := builtins.ResolveOperator(name, left.Type, right.Type, b.HasExtension); err != nil {
		return nil
	}
	comparison := b.MakeOperator(name, left, right)
	if left.Kind != plan.ExprConstant || right.Kind != plan.ExprConstant {
		// The plan retains one comparison for each pair of terms, which counts toward its limits.
		b.enter()
		b.depth--
		return comparison
	}
	if left.Value.IsNull() || right.Value.IsNull() {
		return nil
	}
	order := left.Type.Compare(left.Value, right.Value)
	if map[string]bool{"=": order == 0, "<>": order != 0, "<": order < 0, "<=": order <= 0, ">": order > 0, ">=": order >= 0}[name] {
		return proven
	}
	return nil
}

// isFixedValue reports whether PostgreSQL's planner would replace expr by a constant, given the statement's parameters.
func isFixedValue(expr *plan.Expr) bool {
	return expr.Rewrite(func(node *plan.Expr) *plan.Expr {
		if node.Kind == plan.ExprParameter || node.Kind == plan.ExprCast && node.Args[0].Kind == plan.ExprConstant && node.Args[0].Type.Is(types.Unknown) {
			return proven
		}
		return nil
	}).IsFoldable()
}

// getComparisonName returns "" unless expr is a comparison operator.
func getComparisonName(expr *plan.Expr) string {
	if expr.Kind != plan.ExprOperator {
		return ""
	}
	return comparisonNames[expr.Call.Function.Comparison]
}

// normalizeInferredExpr gives the equivalent spellings of expr, which may be nil, one form. The result is only compared, except for its fixed values.
func (b *Binder) normalizeInferredExpr(expr *plan.Expr) *plan.Expr {
	if expr == nil || len(expr.Args) == 0 {
		return expr
	}
	node := *expr
	node.Args = make([]*plan.Expr, len(expr.Args))
	for i, arg := range expr.Args {
		node.Args[i] = b.normalizeInferredExpr(arg)
	}
	first, name := node.Args[0], getComparisonName(&node)
	switch {
	case node.Kind == plan.ExprCast:
		return b.normalizeCast(&node)
	case node.Kind == plan.ExprNot:
		return b.negateCondition(first)
	case node.Kind == plan.ExprAny || node.Kind == plan.ExprAll:
		return expandArrayComparison(&node)
	case name != "" && isFixedValue(first) && !isFixedValue(node.Args[1]):
		return b.normalizeInferredExpr(b.makeCollatedOperator(commutedNames[name], node.Args[1], first))
	case (name == "=" || name == "<>") && node.Args[1].Kind == plan.ExprConstant && node.Args[1].Type.Is(types.Bool) && !node.Args[1].Value.IsNull():
		if node.Args[1].Value.GetBool() == (name == "=") {
			return first
		}
		return b.negateCondition(first)
	}
	return &node
}

// normalizeCast applies a cast to a constant, and to each element of an ARRAY constructor.
func (b *Binder) normalizeCast(cast *plan.Expr) *plan.Expr {
	switch arg := cast.Args[0]; {
	case arg.Kind == plan.ExprNullIf && arg.Args[0].Kind == plan.ExprCast && arg.Args[0].Args[0].Type.Is(cast.Type):
		// Storage formats 1 and 2 lack the cast of NULLIF.
		return arg
	case arg.Kind == plan.ExprArray && cast.Type.Element != nil && !cast.Type.IsVector() && !isNestedArray(arg):
		array := &plan.Expr{Kind: plan.ExprArray, Type: cast.Type}
		for _, element := range arg.Args {
			array.Args = append(array.Args, b.normalizeInferredExpr(b.CastExplicitly(element, cast.Type.Element)))
		}
		return array
	case arg.Kind != plan.ExprConstant || cast.Cast.Volatility != builtins.Immutable:
	case cast.Cast.Eval == nil || arg.Value.IsNull():
		return plan.NewConstant(arg.Value, cast.Type)
	case cast.Type.Typmod == types.NoTypmod:
		if value, err := cast.Cast.Eval(b.getFoldingContext(), arg.Value); err == nil {
			return plan.NewConstant(value, cast.Type)
		}
	}
	return cast
}

func isNestedArray(array *plan.Expr) bool {
	return slices.ContainsFunc(array.Args, func(element *plan.Expr) bool { return element.Type.Element != nil })
}

// negateCondition returns the normalized negation of a normalized condition.
func (b *Binder) negateCondition(condition *plan.Expr) *plan.Expr {
	switch name := getComparisonName(condition); {
	case condition.Kind == plan.ExprNot:
		return condition.Args[0]
	case condition.Kind == plan.ExprBooleanTest || condition.Kind == plan.ExprIsNull && condition.Args[0].Type.Family != types.FamilyRecord:
		negated := *condition
		negated.Negated = !negated.Negated
		return &negated
	case condition.Kind == plan.ExprAnd || condition.Kind == plan.ExprOr:
		negated := plan.NewBoolean(map[plan.ExprKind]plan.ExprKind{plan.ExprAnd: plan.ExprOr, plan.ExprOr: plan.ExprAnd}[condition.Kind])
		for _, arg := range condition.Args {
			negated.Args = append(negated.Args, b.negateCondition(arg))
		}
		return negated
	case name != "":
		if _, err := builtins.ResolveOperator(negatedNames[name], condition.Args[0].Type, condition.Args[1].Type, b.HasExtension); err == nil {
			return b.makeCollatedOperator(negatedNames[name], condition.Args[0], condition.Args[1])
		}
	}
	return plan.NewBoolean(plan.ExprNot, condition)
}

// expandArrayComparison rewrites ANY as OR, and ALL as AND, if the array is short and its elements are known.
func expandArrayComparison(comparison *plan.Expr) *plan.Expr {
	var elements []*plan.Expr
	switch array := comparison.Args[1]; {
	case array.Kind == plan.ExprArray && !isNestedArray(array):
		elements = array.Args
	case array.Kind == plan.ExprConstant && !array.Value.IsNull() && len(array.Value.GetArray().Elements) <= maxExpandedListLength:
		for _, value := range array.Value.GetArray().Elements {
			elements = append(elements, plan.NewConstant(value, array.Type.Element))
		}
	}
	if len(elements) == 0 || len(elements) > maxExpandedListLength {
		return comparison
	}
	expanded := plan.NewBoolean(map[plan.ExprKind]plan.ExprKind{plan.ExprAny: plan.ExprOr, plan.ExprAll: plan.ExprAnd}[comparison.Kind])
	for _, element := range elements {
		expanded.Args = append(expanded.Args,
			&plan.Expr{Kind: plan.ExprOperator, Type: types.Bool, Name: comparison.Name, Call: comparison.Call, Args: []*plan.Expr{comparison.Args[0], element}})
	}
	return expanded
}
