package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/planner"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// subqueryRunner evaluates a subquery, and runs it again only when its dependencies have changed.
type subqueryRunner struct {
	execution    *execution
	expr         *plan.Expr
	input        operator
	columns      []plan.ColumnID
	dependencies *dependencyTracker
	// isVolatile is set for a correlated subquery that must run on every evaluation.
	isVolatile bool
	// err is the outcome of the last run. A scan's filter repeats that of an early evaluation.
	err error
}

// runIfStale calls run unless the last outcome is current.
func (r *subqueryRunner) runIfStale(run func() error) error {
	if r.isStale() {
		r.err = r.dependencies.settings.recordReads(run)
	}
	return r.err
}

func (r *subqueryRunner) isStale() bool {
	return r.dependencies.refresh() || r.isVolatile ||
		r.execution.missesCallerWrites() && len(r.expr.Subquery.Dependencies) > 0 && !r.expr.Subquery.HasStartDependency
}

// compileSubquery returns the evaluator of a subquery, which all occurrences of expr share.
func (e *execution) compileSubquery(expr *plan.Expr) evaluator {
	if evaluate, ok := e.subqueries[expr]; ok {
		return evaluate
	}
	subquery, skipsCaching := expr.Subquery, e.skipsCaching
	e.skipsCaching = false
	runner := &subqueryRunner{execution: e, expr: expr, input: e.build(subquery.Plan),
		columns: subquery.Query.ListTargetColumns(), dependencies: e.newDependencyTracker(subquery.Dependencies),
		isVolatile: subquery.IsVolatile() && !subquery.HasStartDependency || subquery.RepeatsStableCalls}
	e.skipsCaching = skipsCaching
	e.addCloser(func() { runner.err = nil })
	if len(subquery.Dependencies) > 0 {
		runner.dependencies.settings = e.newSettingsTracker(subquery.Plan)
	}
	var evaluate evaluator
	switch subquery.Kind {
	case plan.SubqueryScalar:
		read := e.chargeResult(expr, runner.readScalar)
		if subquery.HasSingleCalls {
			read = e.trackSingleCalls(read)
		}
		evaluate = runner.cacheValue(read)
	case plan.SubqueryExists:
		evaluate = runner.cacheValue(e.newMatchMemo(subquery.Plan).memoizeExists(runner.readExists))
	case plan.SubqueryArray:
		evaluate = runner.cacheValue(runner.newArrayReader())
	default:
		quantified := newQuantifiedSubquery(runner)
		if e.quantifiedSubqueries == nil {
			e.quantifiedSubqueries = map[*plan.Expr]*quantifiedSubquery{}
		}
		evaluate, e.quantifiedSubqueries[expr] = quantified.evaluate, quantified
	}
	if e.subqueries == nil {
		e.subqueries = map[*plan.Expr]evaluator{}
	}
	e.subqueries[expr] = evaluate
	return evaluate
}

func (r *subqueryRunner) cacheValue(read evaluator) evaluator {
	value := r.execution.newScratch(1)
	run := func() (err error) {
		value[0], err = read()
		return err
	}
	return func() (types.Datum, error) {
		err := r.runIfStale(run)
		return value[0], err
	}
}

func (r *subqueryRunner) readExists() (types.Datum, error) {
	if err := r.input.open(1); err != nil {
		return types.Null, err
	}
	hasRow, err := r.input.next()
	return types.NewBool(hasRow), err
}

func (r *subqueryRunner) readScalar() (types.Datum, error) {
	if err := r.input.open(2); err != nil {
		return types.Null, err
	}
	if hasRow, err := r.input.next(); !hasRow {
		return types.Null, err
	}
	value := r.execution.registers[r.columns[0]]
	if len(r.columns) > 1 {
		values := make([]types.Datum, len(r.columns))
		r.execution.loadRegisters(values, r.columns)
		value = types.NewRecord(r.expr.Type, values)
	}
	hasSecondRow, err := r.input.next()
	if hasSecondRow {
		err = sqlstate.Errorf(sqlstate.CardinalityViolation, "more than one row returned by a subquery used as an expression")
	}
	return value, err
}

func (r *subqueryRunner) newArrayReader() evaluator {
	e := r.execution
	memory := e.newMemoryCharge()
	isNested := r.expr.Subquery.Query.Targets[0].Expr.Type.Is(r.expr.Type)
	return func() (types.Datum, error) {
		memory.clear()
		var elements []types.Datum
		err := drain(r.input, func() error {
			element := e.registers[r.columns[0]]
			elements = append(elements, element.Clone())
			return memory.grow(element.GetMemorySize())
		})
		switch {
		case err != nil:
			return types.Null, err
		case isNested && slices.ContainsFunc(elements, types.Datum.IsNull):
			return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "cannot accumulate null arrays")
		case isNested:
			return e.stackArrays(elements)
		}
		return types.NewArray(elements), nil
	}
}

// quantifiedSubquery evaluates IN, ANY or ALL over the buffered rows of a subquery.
type quantifiedSubquery struct {
	*subqueryRunner
	comparison evaluator
	// rows holds the rows that are not in hashed. It holds all rows unless the comparison is one equality.
	rows *rowBuffer
	// hashed, if set, holds the keys without a NULL of a comparison that is a conjunction of equalities.
	hashed       *keyTable
	keys, probes exprList
	hasNullKey   bool
	// nullRows holds those of rows whose key has a NULL.
	nullRows *rowBuffer
}

func newQuantifiedSubquery(runner *subqueryRunner) *quantifiedSubquery {
	e := runner.execution
	q := &quantifiedSubquery{subqueryRunner: runner, comparison: e.compile(runner.expr.Args[0]),
		rows: e.newRowBuffer(len(runner.columns))}
	if keys, probes := planner.SplitSubqueryComparison(runner.expr); keys != nil {
		q.hashed, q.keys, q.probes = e.newKeyTable(plan.ListTypes(keys)), e.compileList(keys), e.compileList(probes)
		q.nullRows = e.newRowBuffer(len(runner.columns))
	}
	return q
}

func (q *quantifiedSubquery) load() error {
	q.rows.reset()
	if q.hashed == nil {
		return drain(q.input, func() error { return q.rows.appendRegisters(q.columns) })
	}
	q.hashed.reset()
	q.nullRows.reset()
	q.hasNullKey = false
	return drain(q.input, func() error {
		key, err := q.keys.evaluate()
		if err != nil {
			return err
		}
		q.hasNullKey = q.hasNullKey || hasNull(key)
		if _, isNew, err := q.hashed.insert(key); !isNew || len(key) == 1 {
			return err
		}
		if err := q.rows.appendRegisters(q.columns); err != nil || !hasNull(key) {
			return err
		}
		return q.nullRows.appendRegisters(q.columns)
	})
}

func (q *quantifiedSubquery) evaluate() (types.Datum, error) {
	if err := q.runIfStale(q.load); err != nil {
		return types.Null, err
	}
	if q.hashed == nil {
		return q.compareRows(q.rows)
	}
	if q.hashed.keys.rowCount == 0 {
		return types.NewBool(false), nil
	}
	probe, err := q.probes.evaluate()
	switch {
	case err != nil:
		return types.Null, err
	case !hasNull(probe) && q.hashed.find(probe) >= 0:
		return types.NewBool(true), nil
	case !hasNull(probe) && !q.hasNullKey:
		return types.NewBool(false), nil
	case len(probe) == 1:
		return types.Null, nil
	}
	// Rows with a NULL compare as false or as unknown, depending on their other fields.
	if !hasNull(probe) {
		return q.compareRows(q.nullRows)
	}
	return q.compareRows(q.rows)
}

func (q *quantifiedSubquery) compareRows(rows *rowBuffer) (types.Datum, error) {
	decisive := q.expr.Subquery.Kind == plan.SubqueryAny
	result := types.NewBool(!decisive)
	for index := range rows.rowCount {
		if err := q.execution.meter.Step(1); err != nil {
			return types.Null, err
		}
		rows.restore(index, q.columns)
		outcome, err := q.comparison()
		if err != nil || !outcome.IsNull() && outcome.GetBool() == decisive {
			return outcome, err
		}
		if outcome.IsNull() {
			result = types.Null
		}
	}
	return result, nil
}
