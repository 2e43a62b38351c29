package planner

import (
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// maxPlanAttemptCount bounds the search: after so many sources are planned, the first valid plan is taken.
const maxPlanAttemptCount = 5000

// planner chooses the operators for bound queries. It may plan a query several times, for different requests.
type planner struct {
	*binder.Binder
	attemptCount int
	choice       plan.Choice
	indexes      map[*plan.Source][]*boundIndex
	groupKeys    map[*plan.Query][]plan.Projection
	// keepsWrittenRows is set while an input of a join or of IN is planned. Whether PostgreSQL locks the rows of such an input
	// before the statement writes them depends on its plan. It is also set below a query that filters those rows itself.
	keepsWrittenRows bool
	// joinedTables has the common tables that are read where keepsWrittenRows is set.
	joinedTables map[*plan.CommonTable]bool
	// guardedSources has the locked tables for which plan.LockRows.RefusesWrittenRows is set.
	guardedSources map[*plan.Source]bool
	// guardedTargets has the targets of the UPDATE and DELETE statements that have such a table.
	guardedTargets map[*plan.Source]bool
	// unusedColumns are the columns of volatile subqueries in FROM that their consumer does not read.
	unusedColumns plan.ColumnSet
}

func newPlanner(b *binder.Binder) *planner {
	return &planner{Binder: b, indexes: map[*plan.Source][]*boundIndex{}, groupKeys: map[*plan.Query][]plan.Projection{},
		joinedTables: map[*plan.CommonTable]bool{}, guardedSources: map[*plan.Source]bool{}, guardedTargets: map[*plan.Source]bool{}}
}

// swapKeepsWrittenRows sets keepsWrittenRows, and returns its previous value.
func (p *planner) swapKeepsWrittenRows(keeps bool) (previous bool) {
	previous, p.keepsWrittenRows = p.keepsWrittenRows, keeps
	return previous
}

// countAttempt accounts for planning one source, whose cost grows with its filters.
func (p *planner) countAttempt(r request) {
	const filtersPerAttempt = 16
	p.attemptCount += 1 + len(r.filters)/filtersPerAttempt
	p.Step(binder.StepsPerExpr * (filtersPerAttempt + len(r.filters)))
}

func (p *planner) isSearchExhausted() bool { return p.attemptCount > maxPlanAttemptCount }
