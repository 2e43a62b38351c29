package exec

import (
	"math"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

type valuesScan struct {
	execution *execution
	columns   []plan.ColumnID
	rows      [][]operand
	position  int
}

func (e *execution) buildValues(node *plan.Values) operator {
	o := &valuesScan{execution: e, columns: node.Columns, rows: make([][]operand, len(node.Rows))}
	e.skipsCaching = true
	for i, row := range node.Rows {
		o.rows[i] = e.compileOperands(row)
	}
	e.skipsCaching = false
	return o
}

func (o *valuesScan) open(int) error {
	o.position = 0
	return nil
}

func (o *valuesScan) next() (bool, error) {
	if o.position == len(o.rows) {
		return false, nil
	}
	o.position++
	return o.execution.project(o.columns, o.rows[o.position-1])
}

// project evaluates values into registers, and returns the results of an operator's next method.
func (e *execution) project(columns []plan.ColumnID, values []operand) (_ bool, err error) {
	for i := range values {
		if e.registers[columns[i]], err = values[i].get(); err != nil {
			return false, err
		}
	}
	err = e.meter.Step(1 + len(values)/termsPerStep)
	return err == nil, err
}

type project struct {
	execution *execution
	operator
	columns    []plan.ColumnID
	values     []operand
	isVolatile bool
}

func (e *execution) newProject(node *plan.Project, input operator) operator {
	if node.RowNumber != 0 {
		return &rowCounter{operator: input, execution: e, register: node.RowNumber}
	}
	o := &project{execution: e, operator: input}
	if len(node.Projections) == 0 {
		return o.operator
	}
	for _, projection := range node.Projections {
		o.columns, o.values = append(o.columns, projection.Column), append(o.values, e.compileOperand(projection.Expr))
		o.isVolatile = o.isVolatile || projection.Expr.GetVolatility() == builtins.Volatile
	}
	return o
}

func (o *project) next() (bool, error) {
	if hasRow, err := o.operator.next(); !hasRow {
		return false, err
	}
	return o.execution.project(o.columns, o.values)
}

type filter struct {
	operator
	execution *execution
	condition evaluator
}

func (e *execution) buildFilter(node *plan.Filter) operator {
	if node.OneTime {
		return &oneTimeFilter{input: e.build(node.Input), condition: e.compile(node.Condition)}
	}
	o := &filter{e.build(node.Input), e, e.compile(node.Condition)}
	if node.IsReordered {
		o.condition = e.memoizeByRowNumber(o.condition, node.RowNumber)
	} else if node.RowNumber != 0 {
		evaluate, row, result := o.condition, e.newDependencyTracker([]plan.ColumnID{node.RowNumber}), types.Null
		o.condition = func() (_ types.Datum, err error) {
			if row.refresh() {
				result, err = evaluate()
			}
			return result, err
		}
	}
	return o
}

// memoizeByRowNumber returns an evaluator that calls condition once for each value of the register rowNumber.
func (e *execution) memoizeByRowNumber(condition evaluator, rowNumber plan.ColumnID) evaluator {
	const entrySize = 40
	var results map[int64]bool
	e.addCloser(func() { results = nil })
	return func() (types.Datum, error) {
		number := e.registers[rowNumber].GetInt()
		if isTrue, isFound := results[number]; isFound {
			return types.NewBool(isTrue), nil
		}
		isTrue, err := testCondition(condition)
		if err != nil {
			return types.Null, err
		}
		if results == nil {
			results = map[int64]bool{}
		}
		results[number] = isTrue
		return types.NewBool(isTrue), e.reserve(entrySize)
	}
}

func (o *filter) next() (bool, error) {
	for {
		if hasRow, err := o.operator.next(); !hasRow {
			return false, err
		}
		o.execution.meter.CountSteps(1)
		if passes, err := testCondition(o.condition); passes || err != nil {
			return passes, err
		}
	}
}

type oneTimeFilter struct {
	input     operator
	condition evaluator
	passes    bool
}

func (o *oneTimeFilter) open(rowGoal int) (err error) {
	if o.passes, err = testCondition(o.condition); !o.passes {
		return err
	}
	return o.input.open(rowGoal)
}

func (o *oneTimeFilter) next() (bool, error) {
	if !o.passes {
		return false, nil
	}
	return o.input.next()
}

type startCounter struct {
	operator
	execution *execution
	register  plan.ColumnID
	count     int64
}

func (o *startCounter) open(rowGoal int) error {
	o.count++
	o.execution.registers[o.register] = types.NewInt(o.count)
	return o.operator.open(rowGoal)
}

type rowCounter startCounter

func (o *rowCounter) next() (bool, error) {
	hasRow, err := o.operator.next()
	o.count++
	o.execution.registers[o.register] = types.NewInt(o.count)
	return hasRow, err
}

type distinct struct {
	input operator
	keys  exprList
	seen  *keyTable
}

func (o *distinct) open(rowGoal int) error {
	o.seen.reset()
	return o.input.open(rowGoal)
}

func (o *distinct) next() (bool, error) {
	for {
		if hasRow, err := o.input.next(); !hasRow {
			return false, err
		}
		key, err := o.keys.evaluate()
		if err != nil {
			return false, err
		}
		if _, isNew, err := o.seen.insert(key); isNew || err != nil {
			return err == nil, err
		}
	}
}

type limit struct {
	input         operator
	offset, count evaluator
	// skippedCount and passedCount are the numbers of rows still to skip and to pass.
	skippedCount, passedCount int64
	tieKeys                   exprList
	tieComparators            []func(a, b types.Datum) int
	lastKey                   []types.Datum
	passesTies                bool
}

func (e *execution) buildLimit(node *plan.Limit) operator {
	return &limit{input: e.build(node.Input), offset: e.compile(node.Offset), count: e.compile(node.Count),
		tieKeys: e.compileList(node.TieKeys), tieComparators: listComparators(plan.ListTypes(node.TieKeys)),
		lastKey: e.newScratch(len(node.TieKeys))}
}

// evaluateCount returns the value of a LIMIT or OFFSET expression, or nullValue if it is absent or NULL.
func evaluateCount(count evaluator, nullValue int64, clause string, code sqlstate.Code) (int64, error) {
	if count == nil {
		return nullValue, nil
	}
	value, err := count()
	switch {
	case err != nil || value.IsNull():
		return nullValue, err
	case value.GetInt() < 0:
		return 0, sqlstate.Errorf(code, "%s must not be negative", clause)
	}
	return value.GetInt(), nil
}

func (o *limit) open(int) (err error) {
	if o.skippedCount, err = evaluateCount(o.offset, 0, "OFFSET", sqlstate.InvalidRowCountInResultOffsetClause); err != nil {
		return err
	}
	o.passesTies = false
	o.passedCount, err = evaluateCount(o.count, math.MaxInt64, "LIMIT", sqlstate.InvalidRowCountInLimitClause)
	if err != nil || o.passedCount == 0 {
		return err
	}
	if o.passedCount > math.MaxInt32 || o.skippedCount > math.MaxInt32 {
		return o.input.open(0)
	}
	rowGoal := int(o.skippedCount + o.passedCount)
	if input, ok := o.input.(*scan); ok {
		skippedCount, err := input.openAfter(int(o.skippedCount), rowGoal)
		o.skippedCount -= int64(skippedCount)
		return err
	}
	return o.input.open(rowGoal)
}

func (o *limit) next() (bool, error) {
	if o.passedCount == 0 {
		return o.nextTie()
	}
	for ; o.skippedCount > 0; o.skippedCount-- {
		if hasRow, err := o.input.next(); !hasRow {
			return false, err
		}
	}
	hasRow, err := o.input.next()
	if o.passedCount--; hasRow && o.passedCount == 0 && len(o.lastKey) > 0 {
		o.passesTies, err = true, evaluateInto(o.lastKey, o.tieKeys.operands)
	}
	return hasRow && err == nil, err
}

func (o *limit) nextTie() (bool, error) {
	if !o.passesTies {
		return false, nil
	}
	if hasRow, err := o.input.next(); !hasRow {
		return false, err
	}
	key, err := o.tieKeys.evaluate()
	return err == nil && equalKeys(o.tieComparators, key, o.lastKey), err
}
