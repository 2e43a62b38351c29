package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxComparedConditionCount bounds the lists of conditions to which the optional, superlinear rules apply.
const maxComparedConditionCount = 128

// isEquality reports whether condition is true exactly if its two operands, which one hash function and one key
// encoding cover, are equal.
func isEquality(condition *plan.Expr) bool {
	return isEqualityOperator(condition) && !condition.IsVolatile()
}

func isEqualityOperator(condition *plan.Expr) bool {
	return condition.Kind == plan.ExprOperator && condition.Call.Function.Comparison == builtins.Equal &&
		condition.Args[0].Type.Family == condition.Args[1].Type.Family
}

// splitEqualities finds the conditions key = probe where key reads only the given columns and probe reads none of
// them. It also returns the other conditions.
func splitEqualities(conditions []*plan.Expr, columns plan.ColumnSet) (keys, probes, others []*plan.Expr) {
	for _, condition := range conditions {
		key, probe := orientEquality(condition, columns)
		if key == nil {
			others = append(others, condition)
			continue
		}
		keys, probes = append(keys, key), append(probes, probe)
	}
	return keys, probes, others
}

func orientEquality(condition *plan.Expr, columns plan.ColumnSet) (key, probe *plan.Expr) {
	if !isEquality(condition) || !condition.Args[0].Type.IsComparable() {
		return nil, nil
	}
	for side := range 2 {
		key, probe = condition.Args[side], condition.Args[1-side]
		if read := key.CollectColumns(); !read.IsEmpty() && read.IsSubsetOf(columns) &&
			!probe.CollectColumns().Intersects(columns) {
			return key, probe
		}
	}
	return nil, nil
}

// normalizeConditions rewrites the spellings of a condition that ORMs use into the forms that the planner matches.
func normalizeConditions(conditions []*plan.Expr) []*plan.Expr {
	var result []*plan.Expr
	for _, condition := range conditions {
		result = append(result, plan.SplitConjunction(normalizeCondition(condition))...)
	}
	return result
}

func normalizeCondition(condition *plan.Expr) *plan.Expr {
	args := condition.Args
	switch {
	case condition.Kind == plan.ExprNot && args[0].Kind == plan.ExprIsNull && args[0].Args[0].Type.Family != types.FamilyRecord:
		test := *args[0]
		test.Negated = !test.Negated
		return &test
	case condition.Kind == plan.ExprBooleanTest && !condition.Negated && !condition.Value.IsNull():
		return testBoolean(args[0], condition.Value)
	case isEquality(condition) && args[1].Kind == plan.ExprConstant && args[1].Type.Is(types.Bool) && !args[1].Value.IsNull():
		return testBoolean(args[0], args[1].Value)
	case condition.Kind == plan.ExprOr && len(args) > 1:
		return factorDisjunction(condition)
	}
	return condition
}

func testBoolean(expr *plan.Expr, expected types.Datum) *plan.Expr {
	if expected.GetBool() {
		return expr
	}
	return plan.NewBoolean(plan.ExprNot, expr)
}

// factorDisjunction adds to an OR the terms that all its branches share, which may be join or index conditions.
func factorDisjunction(disjunction *plan.Expr) *plan.Expr {
	// A subquery that became a join would share its registers with the copy inside the OR.
	shared := slices.DeleteFunc(plan.SplitConjunction(disjunction.Args[0]), func(term *plan.Expr) bool { return term.IsVolatile() || term.ContainsKind(plan.ExprSubquery) })
	if len(shared) > maxComparedConditionCount {
		return disjunction
	}
	for _, branch := range disjunction.Args[1:] {
		terms := plan.SplitConjunction(branch)
		shared = slices.DeleteFunc(shared, func(term *plan.Expr) bool { return !slices.ContainsFunc(terms, term.Equal) })
	}
	return plan.NewConjunction(append(shared, disjunction))
}

// propagateEqualities replaces "a = b" by "b = value" if "a = value" holds, where value reads none of outputs.
func (p *planner) propagateEqualities(conditions []*plan.Expr, outputs plan.ColumnSet) []*plan.Expr {
	keys, values, others := splitEqualities(conditions, outputs)
	links := slices.DeleteFunc(others, func(condition *plan.Expr) bool {
		return !isEquality(condition) || condition.Args[0].StripRelabeling().Kind != plan.ExprColumn ||
			condition.Args[1].StripRelabeling().Kind != plan.ExprColumn
	})
	for i := 0; i < len(keys); i++ {
		for _, link := range links {
			for side := range 2 {
				from, to := link.Args[side], link.Args[1-side]
				if !isSameKey(from, keys[i]) || values[i].ContainsKind(plan.ExprSubquery) || values[i].IsVolatile() ||
					slices.ContainsFunc(keys, func(key *plan.Expr) bool { return isSameKey(key, to) }) {
					continue
				}
				if _, err := builtins.ResolveOperator("=", to.Type, values[i].Type, p.HasExtension); err == nil {
					conditions = slices.DeleteFunc(conditions, func(condition *plan.Expr) bool { return condition == link })
					conditions = append(conditions, p.MakeOperator("=", to, values[i]))
					keys, values = append(keys, to), append(values, values[i])
				}
			}
		}
	}
	return conditions
}

// isSameKey reports whether two expressions have the same value and the same ordering.
func isSameKey(a, b *plan.Expr) bool {
	return a.Type.Family == b.Type.Family && a.StripRelabeling().Equal(b.StripRelabeling())
}

// implies reports whether predicate holds for every row for which all of conditions hold.
func implies(conditions []*plan.Expr, predicate *plan.Expr) bool {
	if slices.ContainsFunc(conditions, predicate.Equal) {
		return true
	}
	switch predicate.Kind {
	case plan.ExprIsNull:
		column := predicate.Args[0]
		return predicate.Negated && column.Kind == plan.ExprColumn && column.Type.Family != types.FamilyRecord &&
			slices.ContainsFunc(conditions, func(condition *plan.Expr) bool {
				return condition.RejectsNulls(plan.NewColumnSet(column.Column))
			})
	case plan.ExprOr:
		return slices.ContainsFunc(predicate.Args, func(branch *plan.Expr) bool { return implies(conditions, branch) })
	}
	return false
}
