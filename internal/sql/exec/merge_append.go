package exec

import (
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// mergeAppend interleaves two sorted inputs. They can share any register, so it keeps a copy of all that each writes.
type mergeAppend struct {
	execution *execution
	keyComparator
	sortKeys []operand
	inputs   [2]mergedInput
	// current is the input whose row was yielded last, or nil.
	current *mergedInput
}

type mergedInput struct {
	operator
	columns  []plan.ColumnID
	row, key []types.Datum
	hasRow   bool
}

func (e *execution) buildMergeAppend(node *plan.MergeAppend) operator {
	o := &mergeAppend{execution: e, keyComparator: e.newKeyComparator(node.Keys), sortKeys: e.compileOperands(plan.ListSortExprs(node.Keys))}
	for index, input := range node.Inputs {
		columns := node.ListInputColumns(index)
		o.inputs[index] = mergedInput{operator: e.build(input), columns: columns, row: e.newScratch(len(columns)), key: e.newScratch(len(node.Keys))}
	}
	return o
}

func (o *mergeAppend) open(rowGoal int) (err error) {
	o.current = nil
	for index := 0; index < len(o.inputs) && err == nil; index++ {
		if err = o.inputs[index].open(rowGoal); err == nil {
			err = o.readRow(&o.inputs[index])
		}
	}
	return err
}

func (o *mergeAppend) readRow(input *mergedInput) (err error) {
	if input.hasRow, err = input.next(); !input.hasRow {
		return err
	}
	o.execution.meter.CountSteps(1 + len(input.columns)/termsPerStep)
	o.execution.loadRegisters(input.row, input.columns)
	return evaluateInto(input.key, o.sortKeys)
}

func (o *mergeAppend) next() (bool, error) {
	if o.current != nil {
		if err := o.readRow(o.current); err != nil {
			return false, err
		}
	}
	switch first, second := &o.inputs[0], &o.inputs[1]; {
	case first.hasRow && (!second.hasRow || o.compareRows(first.key, second.key) <= 0):
		o.current = first
	case second.hasRow:
		o.current = second
	default:
		return false, nil
	}
	o.execution.storeRegisters(o.current.columns, o.current.row)
	return o.execution.step()
}
