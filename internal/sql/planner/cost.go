package planner

import (
	"math"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Without measurements, every table is assumed to have the same size. Costs are in microseconds, and only rank the plans
// of one statement. They are set so that an index that a filter constrains beats a scan of the table.
const (
	assumedTableRowCount       = 10_000
	assumedSystemTableRowCount = 1_000
	assumedFunctionRowCount    = 10
	assumedArrayLength         = 10
	assumedRowLimit            = 50
	// assumedRestartCount is the number of executions of a correlated or recursive query.
	assumedRestartCount = 100

	roundTripCost   = 60
	scannedRowCost  = 0.3
	followedRowCost = 0.8
	batchedSeekCost = 0.5
	bufferedRowCost = 0.3
	sortedRowCost   = 0.4
	memoryRowCost   = 0.05

	equalitySelectivity       = 0.001
	lowCardinalitySelectivity = 0.3
	rangeSelectivity          = 0.25
	otherSelectivity          = 0.5
)

// request describes what the consumer of a plan needs.
type request struct {
	// filters must hold for every row. They read the plan's outputs and registers that are set before it starts.
	filters []*plan.Expr
	// order is the order in which the consumer would otherwise sort the rows.
	order []plan.SortKey
	// rowGoal is the number of rows, in that order, after which the consumer is expected to stop; 0 if it reads all.
	rowGoal float64
	// isRestarted is set if the plan is expected to start many times in one execution.
	isRestarted bool
}

func (r request) getStartCount() float64 {
	if r.isRestarted {
		return assumedRestartCount
	}
	return 1
}

// path is a candidate plan with its estimates.
type path struct {
	node plan.Node
	// rowCount is per start. It is at most 1 only if the plan cannot yield more.
	rowCount    float64
	setupCost   float64      // Once per execution.
	startupCost float64      // Per start, before the first row.
	runCost     float64      // Per start, spread over the rows.
	isOrdered   bool         // The rows are in the request's order.
	estimate    scanEstimate // Describes node only if that is a scan, or buffers one.
}

// estimateCost returns the cost of starting p startCount times for the consumer r.
func (p path) estimateCost(r request, startCount float64) float64 {
	runCost := p.runCost
	if len(r.order) > 0 && !p.isOrdered {
		runCost += p.rowCount * sortedRowCost
	} else if r.rowGoal > 0 && r.rowGoal < p.rowCount {
		runCost *= r.rowGoal / p.rowCount
	}
	return p.setupCost + startCount*(p.startupCost+runCost)
}

// addBlockingCost accounts for an operator that consumes all of p, at rowCost per row, before it yields a row.
func (p *path) addBlockingCost(rowCost float64) {
	p.startupCost += p.runCost + p.rowCount*rowCost
	p.runCost = 0
}

// addFilters puts a Filter over p, unless there are no conditions.
func (p *path) addFilters(conditions []*plan.Expr) {
	if len(conditions) > 0 {
		p.node = &plan.Filter{Input: p.node, Condition: newFilterCondition(conditions)}
		p.runCost += p.rowCount * memoryRowCost
		p.rowCount = applySelectivity(p.rowCount, conditions)
	}
}

// newFilterCondition returns the conjunction of conditions, with those that run a subquery last.
func newFilterCondition(conditions []*plan.Expr) *plan.Expr {
	expensive, cheap := plan.Partition(conditions, func(condition *plan.Expr) bool { return condition.ContainsKind(plan.ExprSubquery) })
	return plan.NewConjunction(append(cheap, expensive...))
}

// scaleRowCount multiplies rowCount by factor, but never claims that a larger count is at most one row.
func scaleRowCount(rowCount, factor float64) float64 {
	return math.Min(max(rowCount*factor, min(rowCount, 2)), 1e15)
}

func applySelectivity(rowCount float64, conditions []*plan.Expr) float64 {
	for _, condition := range conditions {
		rowCount = scaleRowCount(rowCount, estimateSelectivity(condition))
	}
	return rowCount
}

func estimateSelectivity(condition *plan.Expr) float64 {
	switch condition.Kind {
	case plan.ExprOperator, plan.ExprAny:
		switch condition.Call.Function.Comparison {
		case builtins.Equal:
			selectivity := estimateEqualitySelectivity(condition.Args[0].Type)
			if condition.Kind == plan.ExprAny {
				return min(otherSelectivity, selectivity*assumedArrayLength)
			}
			return selectivity
		case builtins.Less, builtins.LessOrEqual, builtins.Greater, builtins.GreaterOrEqual:
			return rangeSelectivity
		}
	case plan.ExprSubquery:
		if condition.Subquery.Kind == plan.SubqueryAny && isEquality(condition.Args[0]) {
			return equalitySelectivity * assumedArrayLength
		}
	case plan.ExprOr:
		sum := 0.0
		for _, arg := range condition.Args {
			sum += estimateSelectivity(arg)
		}
		return min(otherSelectivity, sum)
	case plan.ExprAnd:
		return applySelectivity(assumedTableRowCount, condition.Args) / assumedTableRowCount
	}
	return otherSelectivity
}

func estimateEqualitySelectivity(t *types.Type) float64 {
	if t.Family == types.FamilyBool || t.Family == types.FamilyEnum || t.Family == types.FamilyChar {
		return lowCardinalitySelectivity
	}
	return equalitySelectivity
}
