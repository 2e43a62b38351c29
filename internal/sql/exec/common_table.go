package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// commonTable buffers the rows of a WITH query as its scans ask for them.
type commonTable struct {
	input        operator
	columns      []plan.ColumnID
	dependencies *dependencyTracker
	rows         *rowBuffer
	isExhausted  bool
}

func (e *execution) getCommonTable(definition *plan.CommonTable) *commonTable {
	if table, ok := e.commonTables[definition]; ok {
		return table
	}
	columns := definition.Query.ListTargetColumns()
	table := &commonTable{input: e.build(definition.Plan), columns: columns,
		dependencies: e.newDependencyTracker(definition.Dependencies), rows: e.newRowBuffer(len(columns))}
	if e.commonTables == nil {
		e.commonTables = map[*plan.CommonTable]*commonTable{}
	}
	e.commonTables[definition] = table
	return table
}

// hasPendingStatefulCalls reports whether the rest of the execution can make a stateful call.
func (e *execution) hasPendingStatefulCalls() bool {
	if !e.binding.HasStatefulCalls || e.binding.RepeatsStatefulCalls {
		return e.binding.HasStatefulCalls
	}
	for definition, table := range e.commonTables {
		if definition.Query.IsVolatile && definition.Query.From == nil && (!table.dependencies.isValid || table.rows.rowCount == 0 && !table.isExhausted) {
			return true
		}
	}
	return slices.ContainsFunc(e.singleRunCounts, func(runCount *int) bool { return *runCount != 1 })
}

// trackSingleCalls returns evaluate, whose stateful calls are pending unless it has completed exactly once.
func (e *execution) trackSingleCalls(evaluate evaluator) evaluator {
	runCount := new(int)
	e.singleRunCounts = append(e.singleRunCounts, runCount)
	e.addCloser(func() { *runCount = 0 })
	return func() (types.Datum, error) {
		value, err := evaluate()
		*runCount++
		return value, err
	}
}

// start runs the query from its beginning, unless it has already started with the same dependencies.
func (t *commonTable) start() error {
	if !t.dependencies.refresh() {
		return nil
	}
	t.rows.reset()
	t.isExhausted = false
	return t.input.open(0)
}

func (t *commonTable) advance() (hasRow bool, err error) {
	if !t.isExhausted {
		hasRow, err = t.input.next()
		t.isExhausted = !hasRow
	}
	return hasRow, err
}

// exhaust runs the rest of the query for its effects.
func (t *commonTable) exhaust() error {
	err := t.start()
	for err == nil && !t.isExhausted {
		_, err = t.advance()
	}
	return err
}

type commonTableScan struct {
	table    *commonTable
	columns  []plan.ColumnID
	position int
}

func (o *commonTableScan) open(int) error {
	o.position = 0
	return o.table.start()
}

func (o *commonTableScan) next() (bool, error) {
	rows := o.table.rows
	if o.position == rows.rowCount {
		if hasRow, err := o.table.advance(); !hasRow {
			return false, err
		}
		if err := rows.appendRegisters(o.table.columns); err != nil {
			return false, err
		}
	}
	rows.restore(o.position, o.columns)
	o.position++
	return rows.memory.execution.step()
}
