package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// window buffers one partition at a time and evaluates its calls for each row.
//
// A buffered row holds the input's registers, the partition key, the ordering key and the inputs of each call.
type window struct {
	execution            *execution
	node                 *plan.Window
	input                operator
	values               []operand // The parts of a row after the registers.
	partitionComparators []func(a, b types.Datum) int
	orderComparators     []func(a, b types.Datum) int
	calls                []*windowCall
	partition            partition
	// nextRow is the last row read from the input. If hasNextRow, it is the first of the next partition.
	nextRow     []types.Datum
	hasNextRow  bool
	isExhausted bool
	position    int
}

// partition is the rows of one window partition, divided into groups of peers.
type partition struct {
	rows *rowBuffer
	// groupStarts has the first row of each group, and then the number of rows.
	groupStarts []int
	// row and group are those being evaluated.
	row, group int
}

func (e *execution) buildWindow(node *plan.Window) operator {
	if node.IsRowNumberOnly() {
		return e.buildRowNumbering(node)
	}
	orderKeys := plan.ListSortExprs(node.OrderBy)
	o := &window{execution: e, node: node, input: e.build(node.Input),
		partitionComparators: listComparators(plan.ListTypes(node.PartitionBy)),
		orderComparators:     listComparators(plan.ListTypes(orderKeys))}
	values := slices.Concat(node.PartitionBy, orderKeys)
	for _, expr := range node.Calls {
		o.calls = append(o.calls, e.newWindowCall(expr, &o.partition, func(value *plan.Expr) int {
			values = append(values, value)
			return len(node.Columns) + len(values) - 1
		}))
	}
	width := len(node.Columns) + len(values)
	o.values, o.nextRow, o.partition.rows = e.compileOperands(values), e.newScratch(width), e.newRowBuffer(width)
	e.addCloser(func() { o.partition.groupStarts = resetSlice(o.partition.groupStarts) })
	return o
}

func (o *window) open(int) error {
	o.partition.rows.reset()
	o.position, o.hasNextRow, o.isExhausted = 0, false, false
	for _, call := range o.calls {
		if err := call.frame.evaluateOffsets(); err != nil {
			return err
		}
	}
	return o.input.open(0)
}

func (o *window) readRow() (err error) {
	if o.hasNextRow, err = o.input.next(); !o.hasNextRow {
		o.isExhausted = true
		return err
	}
	o.execution.loadRegisters(o.nextRow, o.node.Columns)
	return evaluateInto(o.nextRow[len(o.node.Columns):], o.values)
}

func (o *window) loadPartition() (err error) {
	p, partitionOffset := &o.partition, len(o.node.Columns)
	orderOffset := partitionOffset + len(o.node.PartitionBy)
	p.rows.reset()
	o.position, p.group, p.groupStarts = 0, 0, p.groupStarts[:0]
	if o.hasNextRow {
		o.execution.storeRegisters(o.node.Columns, o.nextRow)
	} else if !o.isExhausted {
		err = o.readRow()
	}
	for err == nil && o.hasNextRow {
		startsGroup := true
		if count := p.rows.rowCount; count > 0 {
			last := p.rows.getRow(count - 1)
			if !equalKeys(o.partitionComparators, last[partitionOffset:], o.nextRow[partitionOffset:]) {
				break
			}
			startsGroup = !equalKeys(o.orderComparators, last[orderOffset:], o.nextRow[orderOffset:])
		}
		if startsGroup {
			p.groupStarts = append(p.groupStarts, p.rows.rowCount)
		}
		if err = p.rows.appendRow(o.nextRow); err == nil {
			err = o.readRow()
		}
	}
	p.groupStarts = append(p.groupStarts, p.rows.rowCount)
	return err
}

func (o *window) next() (_ bool, err error) {
	p := &o.partition
	if o.position == p.rows.rowCount {
		if err := o.loadPartition(); err != nil || p.rows.rowCount == 0 {
			return false, err
		}
	}
	if p.row = o.position; p.row == p.groupStarts[p.group+1] {
		p.group++
	}
	o.position++
	p.rows.restore(p.row, o.node.Columns)
	for _, call := range o.calls {
		if p.row == 0 {
			call.frame.start.minRow, call.frame.end.minRow = 0, 0
		}
		if o.execution.registers[call.expr.Column], err = call.evaluate(); err != nil {
			return false, err
		}
	}
	return o.execution.step()
}

// rowNumbering evaluates row_number without buffering, so that a LIMIT above it stops its input.
type rowNumbering struct {
	execution   *execution
	node        *plan.Window
	input       operator
	key         exprList
	comparators []func(a, b types.Datum) int
	lastKey     []types.Datum
	rowNumber   int64
}

func (e *execution) buildRowNumbering(node *plan.Window) operator {
	return &rowNumbering{execution: e, node: node, input: e.build(node.Input), key: e.compileList(node.PartitionBy),
		comparators: listComparators(plan.ListTypes(node.PartitionBy)), lastKey: e.newScratch(len(node.PartitionBy))}
}

func (o *rowNumbering) open(rowGoal int) error {
	o.rowNumber = 0
	return o.input.open(rowGoal)
}

func (o *rowNumbering) next() (bool, error) {
	if hasRow, err := o.input.next(); !hasRow {
		return false, err
	}
	key, err := o.key.evaluate()
	if err != nil {
		return false, err
	}
	if !equalKeys(o.comparators, key, o.lastKey) {
		o.rowNumber = 0
		copy(o.lastKey, key)
	}
	o.rowNumber++
	for _, call := range o.node.Calls {
		o.execution.registers[call.Column] = types.NewInt(o.rowNumber)
	}
	return true, nil
}
