package exec

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// A policy usually compares a column with the result of a stable routine or of a subquery. The scan evaluates those before its first
// read, so that storage can test them, and its read lock covers no row that they hide. The filter then reuses their results.

// canEvaluateEarly reports whether expr has one value per execution unless a routine has an effect, which evaluateEarly detects. A statement
// without policies calls no routine early, because its conditions may guard a call that would not return.
func (b *selectionBuilder) canEvaluateEarly(expr *plan.Expr) bool {
	hasRoutine := expr.Contains(func(node *plan.Expr) bool { return node.Call != nil && isUserFunction(node.Call) })
	return b.execution.binding.HasPolicies && b.testsStableValues && !expr.IsVolatile() && !expr.Contains(func(node *plan.Expr) bool {
		// An interrupted subquery could not be evaluated again.
		return node.IsRegister() || node.Kind == plan.ExprDomain || node.Kind == plan.ExprSubquery && (hasRoutine || !isEarlySubquery(node.Subquery))
	})
}

// isEarlySubquery accepts only the subqueries of policies, which share no common table with their statement. An error therefore leaves
// no other operator in an unknown state.
func isEarlySubquery(subquery *plan.Subquery) bool {
	return subquery.IsInPolicy && len(subquery.Dependencies) == 0 && !subquery.Query.IsVolatile
}

// isReentered reports whether the scan runs below a routine of another statement with policies that reads the same table. A policy's
// routine can read the policy's own table if an earlier condition ends the recursion, which an early evaluation would skip.
func (b *selectionBuilder) isReentered() bool {
	isScanned := func(table *catalog.Table) bool { return table.OID == b.node.Table.OID }
	for caller := b.execution.environment.caller; caller != nil; caller = caller.caller {
		if caller != b.execution && caller.binding.HasPolicies && slices.ContainsFunc(caller.binding.Tables, isScanned) {
			return true
		}
	}
	return false
}

// evaluateEarly returns NULL if a routine has an effect, which the filter must repeat for each row. A subquery runs once in any case.
func (b *selectionBuilder) evaluateEarly(value operand, hasSubquery bool) (types.Datum, error) {
	environment := b.execution.environment
	if hasSubquery {
		return value.get()
	}
	defer func(previous bool) { environment.forbidsEffects = previous }(environment.forbidsEffects)
	environment.forbidsEffects = true
	result, err := value.get()
	if errors.Is(err, errSpeculativeEffect) {
		return types.Null, nil
	}
	return result, err
}

// recordError keeps an error that ends the statement. Any other is left to the scan's filter, which may never reach its expression.
func (b *selectionBuilder) recordError(err error) {
	if err != nil && b.err == nil && !canPostpone(err) {
		b.err = err
	}
}

// compileMembership tests "column IN (subquery)" by the subquery's values, if they are few.
func (b *selectionBuilder) compileMembership(condition *plan.Expr) testAppender {
	subquery := b.execution.quantifiedSubqueries[condition]
	if subquery == nil || subquery.hashed == nil || len(subquery.hashed.keyTypes) != 1 || !b.testsStableValues || !isEarlySubquery(condition.Subquery) {
		return nil
	}
	column := b.findColumn(condition.Args[0].Args[0])
	if column == nil || !isOrderedAsStored(column.Type) {
		return nil
	}
	return func(tests []fields.Test) ([]fields.Test, bool) {
		if b.isReentered() {
			return tests, false
		} else if err := subquery.runIfStale(subquery.load); err != nil {
			b.recordError(err)
			return tests, false
		}
		// A clause needs a test, also for an empty subquery.
		tests, ok := appendTest(tests, column, fields.Null, types.Null)
		values := subquery.hashed.keys
		ok = ok && values.rowCount < fields.MaxTestCount
		for index := 0; ok && index < values.rowCount; index++ {
			if value := values.getRow(index)[0]; !value.IsNull() {
				tests, ok = appendTest(tests, column, fields.Equal, value)
			}
		}
		return tests, ok
	}
}
