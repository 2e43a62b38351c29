package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// The limits of one batch of new rows. They keep it small enough not to need a memory reservation.
const (
	maxInsertBatchValueCount = 16 << 10
	maxInsertBatchSize       = 1 << 20
)

// insertBatch gathers new rows, so that one round trip allocates their sequence values and one finds their conflicts.
type insertBatch struct {
	values          []types.Datum // The rows, concatenated.
	width, rowCount int
	isLast          bool
}

func (b *insertBatch) getRow(ordinal int) []types.Datum {
	return b.values[ordinal*b.width : (ordinal+1)*b.width]
}

// fill replaces the batch by rows that readRow writes, and completes them with defaults. A user function, or one that
// reads a sequence, must see each row written before the next is computed, so isSingleRow is set if readRow calls one.
func (b *insertBatch) fill(writer *tableWriter, defaultPositions []int, isSingleRow bool, readRow func(row []types.Datum) (bool, error)) error {
	target := writer.target
	isSingleRow = isSingleRow || target.ObservesSequences || target.RunsUserCode(catalog.TriggerOnInsert)
	b.values, b.rowCount, b.width = b.values[:0], 0, len(target.Defaults)
	for size := 0; size < maxInsertBatchSize && len(b.values) < maxInsertBatchValueCount && (b.rowCount == 0 || !isSingleRow); b.rowCount++ {
		b.values = slices.Grow(b.values, b.width)
		row := b.values[len(b.values):][:b.width]
		hasRow, err := readRow(row)
		if err != nil {
			return err
		}
		if b.isLast = !hasRow; b.isLast {
			break
		}
		b.values = b.values[:len(b.values)+b.width]
		size += types.DatumSize + types.GetRowMemorySize(row)
	}
	for _, position := range defaultPositions {
		if err := writer.fillDefaults(b.values, position); err != nil {
			return err
		}
	}
	return nil
}

// reset drops the references to values, and the storage of a large batch.
func (b *insertBatch) reset() {
	const maxRetainedValueCount = 256
	if cap(b.values) > maxRetainedValueCount {
		b.values = nil
	}
	clear(b.values[:cap(b.values)])
	b.rowCount, b.isLast = 0, false
}

// insertOperator executes INSERT.
type insertOperator struct {
	mutationOperator
	node *plan.Insert
	// readRow is readInputRow, bound once.
	readRow     func(row []types.Datum) (bool, error)
	batch       insertBatch
	nextOrdinal int
	conflicts   *conflictResolver // Nil without ON CONFLICT.
}

func (e *execution) buildInsert(node *plan.Insert) operator {
	o := &insertOperator{node: node}
	e.initializeMutation(&o.mutationOperator, &node.MutationBase)
	o.readRow, o.events = o.readInputRow, []triggerEvent{{event: catalog.TriggerOnInsert}}
	e.addCloser(o.batch.reset)
	if node.Conflict != nil {
		o.conflicts = newConflictResolver(&o.mutationOperator, node.Conflict)
	}
	return o
}

func (o *insertOperator) open(int) error {
	o.nextOrdinal = 0
	if o.conflicts != nil {
		if err := o.conflicts.selectArbiters(); err != nil {
			return err
		}
	}
	return o.start()
}

func (o *insertOperator) readInputRow(row []types.Datum) (bool, error) {
	hasRow, err := o.input.next()
	if !hasRow || err != nil {
		return false, err
	}
	for i, column := range o.node.Columns {
		row[o.node.Positions[i]] = o.execution.registers[column]
	}
	return true, nil
}

func (o *insertOperator) next() (bool, error) {
	for {
		if o.nextOrdinal < o.batch.rowCount {
			o.nextOrdinal++
			if isAffected, err := o.insertRow(o.nextOrdinal - 1); isAffected || err != nil {
				return err == nil, err
			}
		} else if o.batch.isLast {
			return false, o.end()
		} else if err := o.startBatch(); err != nil {
			return false, err
		}
	}
}

func (o *insertOperator) startBatch() error {
	o.nextOrdinal = 0
	isSingleRow := o.execution.statement.CallsUserFunctions || o.execution.hasPendingStatefulCalls() || o.node.CallsSequenceFunctions || o.canUpdateLockedRows()
	if err := o.batch.fill(o.writer, o.node.DefaultPositions, isSingleRow, o.readRow); err != nil || o.conflicts == nil {
		return err
	}
	return o.conflicts.prepareBatch(&o.batch)
}

// canUpdateLockedRows reports whether the conflict action can change a later row of a locking input, which must then skip that row.
func (o *insertOperator) canUpdateLockedRows() bool {
	locked, target := o.execution.statement.LockedTables, o.base.Target
	return len(locked) > 0 && o.conflicts != nil && o.node.Conflict.Update != nil && (target.RunsUserCode(catalog.TriggerOnUpdate) ||
		slices.ContainsFunc(locked, func(table *catalog.Table) bool { return table.OID == target.Table.OID }))
}

func (o *insertOperator) insertRow(ordinal int) (isAffected bool, err error) {
	row, isUpdated := o.batch.getRow(ordinal), false
	if o.conflicts == nil {
		isAffected, err = o.writer.insertRow(row)
	} else if isAffected, isUpdated, err = o.conflicts.upsertRow(ordinal, row); isUpdated {
		row = o.newRow
	}
	if isAffected {
		err = o.outputNewRow(row)
	}
	o.execution.registers[o.node.XmaxColumn] = types.NewBool(isUpdated)
	return isAffected, err
}
