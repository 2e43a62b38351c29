package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// rowsPerGroup is the guess that sizes the first request below a limit on groups.
const rowsPerGroup = 4

// runAggregate aggregates one run of input rows with equal RunKey at a time, so that a LIMIT above it stops its input.
type runAggregate struct {
	*aggregate
	runKey      exprList
	comparators []func(a, b types.Datum) int
	currentKey  []types.Datum
	// overwritten are the registers of the input that a group replaces. If hasNextRow, saved has their values in the
	// first row of the next run.
	overwritten []plan.ColumnID
	saved       []types.Datum
	hasNextRow  bool
}

func (e *execution) newRunAggregate(groups *aggregate) operator {
	key, overwritten := []*plan.Expr{groups.node.RunKey}, slices.Concat(groups.keyColumns, groups.node.Carried)
	return &runAggregate{aggregate: groups, runKey: e.compileList(key), comparators: listComparators(plan.ListTypes(key)),
		currentKey: e.newScratch(1), overwritten: overwritten, saved: e.newScratch(len(overwritten))}
}

func (o *runAggregate) open(rowGoal int) error {
	o.reset()
	if err := o.input.open(rowsPerGroup * rowGoal); err != nil {
		return err
	}
	err := o.readRow()
	o.execution.loadRegisters(o.saved, o.overwritten)
	return err
}

func (o *runAggregate) readRow() (err error) {
	if o.hasNextRow, err = o.input.next(); o.hasNextRow {
		_, err = o.runKey.evaluate()
	}
	return err
}

func (o *runAggregate) loadRun() error {
	o.reset()
	o.execution.storeRegisters(o.overwritten, o.saved)
	for o.currentKey[0] = o.runKey.values[0]; o.hasNextRow && equalKeys(o.comparators, o.currentKey, o.runKey.values); {
		if err := o.consumeGrouped(); err != nil {
			return err
		}
		if err := o.readRow(); err != nil {
			return err
		}
	}
	o.execution.loadRegisters(o.saved, o.overwritten)
	return o.finishGroups()
}

func (o *runAggregate) next() (bool, error) {
	if o.position == o.carried.rowCount && o.hasNextRow {
		if err := o.loadRun(); err != nil {
			return false, err
		}
	}
	return o.aggregate.next()
}
