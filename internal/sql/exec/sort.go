package exec

import (
	"math/bits"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

type sortOperator struct {
	execution *execution
	node      *plan.Sort
	input     operator
	keys      []operand
	row       []types.Datum
	sorter    *sorter
	// scan, if set, is the source of the input's rows, and fetchCount the number of its requests since open.
	scan       *scan
	fetchCount uint
}

func (e *execution) buildSort(node *plan.Sort) operator {
	o := &sortOperator{execution: e, node: node, input: e.build(node.Input),
		keys: e.compileOperands(plan.ListSortExprs(node.Keys)), row: e.newScratch(len(node.Keys) + len(node.Columns)),
		sorter: e.newSorter(node.Keys, e.listRegisterTypes(node.Columns))}
	if source := findScan(o.input); node.Bounded && !node.IsPresorted && source != nil && source.reader.selections != nil {
		o.scan, source.reader.onFetch = source, o.updateBound
	}
	return o
}

// findScan returns the scan whose rows input passes on without another effect, or nil.
func findScan(input operator) *scan {
	switch o := input.(type) {
	case *scan:
		return o
	case *countingOperator:
		return findScan(o.input)
	case *project:
		if !o.isVolatile {
			return findScan(o.operator)
		}
	}
	return nil
}

// updateBound tells storage which rows cannot be among the first. A change discards the reply that is being read ahead,
// so changes become rarer.
func (o *sortOperator) updateBound() {
	if o.fetchCount++; bits.OnesCount(o.fetchCount) == 1 {
		o.scan.reader.selections.setBound(o.node.Keys[0], o.sorter.getLastKey())
	}
}

func (o *sortOperator) open(rowGoal int) error {
	if !o.node.Bounded {
		rowGoal = 0
	}
	o.sorter.reset(rowGoal)
	o.fetchCount = 0
	if err := o.load(rowGoal); err != nil {
		return err
	}
	return o.sorter.sort()
}

// load reads the input. If that is presorted, it stops at the first change of the first key after bound rows.
func (o *sortOperator) load(bound int) error {
	if !o.node.IsPresorted {
		bound = 0
	}
	if err := o.input.open(2 * bound); err != nil {
		return err
	}
	var lastKey [1]types.Datum
	for rowCount := 0; ; rowCount++ {
		if hasRow, err := o.input.next(); !hasRow {
			return err
		}
		if err := evaluateInto(o.row, o.keys); err != nil {
			return err
		}
		if bound > 0 && rowCount >= bound && !equalKeys(o.sorter.comparators[:1], o.row, lastKey[:]) {
			return nil
		}
		lastKey[0] = o.row[0]
		o.execution.loadRegisters(o.row[len(o.keys):], o.node.Columns)
		if err := o.sorter.add(o.row); err != nil {
			return err
		}
	}
}

func (o *sortOperator) next() (bool, error) {
	payload, hasRow, err := o.sorter.next()
	if !hasRow {
		return false, err
	}
	o.execution.storeRegisters(o.node.Columns, payload)
	return o.execution.step()
}
