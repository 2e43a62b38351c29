package binder

import "github.com/baltra/baltradb/internal/sql/plan"

// addStartDependency makes query, which s encloses, depend on a new outer row if it is volatile or calls a STABLE
// routine, and is correlated only with levels above s. It then runs once for each such row, even for equal values, like an
// InitPlan of PostgreSQL. It reports whether that applies.
func (b *Binder) addStartDependency(s *scope, query *plan.Query) bool {
	columns := query.OuterColumns.Subtract(b.startCounters)
	if !query.IsVolatile && !query.CallsStableRoutine || columns.IsEmpty() || !columns.IsSubsetOf(s.query.OuterColumns) {
		return false
	}
	// The query of owner starts once for each row of the innermost level that columns belong to.
	owner := s
	for owner.parent != nil && columns.IsSubsetOf(owner.parent.query.OuterColumns) {
		owner = owner.parent
	}
	if owner.query.StartCounter == 0 {
		owner.query.StartCounter = b.NewRegister(plan.Column{})
		b.startCounters.Add(owner.query.StartCounter)
	}
	query.OuterColumns.Add(owner.query.StartCounter)
	s.recordOuterColumns(owner, plan.NewColumnSet(owner.query.StartCounter))
	return true
}

// clearStartDependencies makes the volatile subqueries of exprs, which move to an outer level, run on every evaluation.
func clearStartDependencies(exprs []*plan.Expr) {
	for _, expr := range exprs {
		expr.Contains(func(node *plan.Expr) bool {
			if node.Kind == plan.ExprSubquery {
				node.Subquery.HasStartDependency = false
			}
			return false
		})
	}
}
