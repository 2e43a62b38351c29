package binder

import "github.com/baltra/baltradb/internal/sql/plan"

// addStartDependency makes query, which s encloses, depend on a new outer row if it is volatile or calls a STABLE
// routine, and is correlated only with levels above s. It then runs once for each such row, even for equal values, like an
// InitPlan of PostgreSQL. It reports whether that applies.
func (b *Binder) addStartDependency(s *scope, query *plan.Query) bool {
	if !query.IsVolatile && !query.CallsStableRoutine {
		return false
	}
	owner := b.addStartCounter(s, query)
	if owner != nil {
		query.OuterColumns.Add(owner.query.StartCounter)
		s.recordOuterColumns(owner, plan.NewColumnSet(owner.query.StartCounter))
	}
	return owner != nil
}

// addCommonTableRestarts gives each correlated common table a start dependency under plan.Binding.CanChangeSettings. The
// buffers between the table and its counter need none, because they track the run-time parameters.
func (b *Binder) addCommonTableRestarts() {
	if !b.CanChangeSettings {
		return
	}
	for _, entry := range b.correlatedTables {
		if owner := b.addStartCounter(entry.scope, entry.table.Query); owner != nil {
			entry.table.Dependencies = append(entry.table.Dependencies, owner.query.StartCounter)
		}
	}
}

// addStartCounter returns the scope whose StartCounter changes with each outer row of query, or nil unless query is correlated
// only with levels above s.
func (b *Binder) addStartCounter(s *scope, query *plan.Query) *scope {
	columns := query.OuterColumns.Subtract(b.startCounters)
	if columns.IsEmpty() || !columns.IsSubsetOf(s.query.OuterColumns) {
		return nil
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
	return owner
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
