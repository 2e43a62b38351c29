package plpgsql

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Where the transaction cannot end, PostgreSQL reads the rows of a FOR loop in batches of these sizes. They decide which
// writes of the body a volatile function or a locking clause sees.
const firstLoopBatchSize, laterLoopBatchSize = 10, 50

// maxStableBatchSize ends the batch of a query that is not volatile, so that a loop over large rows fits in the query memory.
const maxStableBatchSize = 1 << 20

func (f *frame) prefetchesLoopRows() bool {
	return f.runtime.atomicDepth > 0 || f.runtime.host.IsInBlock()
}

// loopBuffer holds the rows that a FOR loop has read and not yet visited.
type loopBuffer struct {
	meter       *admission.Meter
	cursor      *exec.Cursor // Nil after the last row.
	rows        [][]types.Datum
	chargedSize int
}

// readRows appends up to rowCount rows, until the buffer has maxSize bytes.
func (b *loopBuffer) readRows(rowCount, maxSize int) error {
	for ; rowCount > 0 && b.cursor != nil && b.chargedSize < maxSize; rowCount-- {
		row, err := b.cursor.Next()
		if row == nil || err != nil {
			b.closeCursor()
			return err
		}
		rowSize := types.DatumSize + types.GetRowMemorySize(row)
		if err := b.meter.Grow(rowSize); err != nil {
			return err
		}
		b.rows, b.chargedSize = append(b.rows, types.CloneValues(row)), b.chargedSize+rowSize
	}
	return nil
}

func (b *loopBuffer) releaseRows() {
	b.meter.Shrink(b.chargedSize)
	b.rows, b.chargedSize = nil, 0
}

func (b *loopBuffer) closeCursor() {
	if b.cursor != nil {
		b.cursor.Close()
		b.cursor = nil
	}
}

// visitBufferedRows is runQuery for a query that modifies no data, and a visit that may end the transaction.
func (f *frame) visitBufferedRows(planned *query, parameters []types.Datum, visit func(row []types.Datum) (bool, error)) error {
	r, meter := f.runtime, f.environment.Meter
	batchSize, laterBatchSize, maxSize := 1, 1, math.MaxInt
	if f.prefetchesLoopRows() {
		batchSize, laterBatchSize = firstLoopBatchSize, laterLoopBatchSize
	}
	if planned.Volatility != builtins.Volatile && f.canEndTransaction() {
		batchSize = math.MaxInt
	} else if planned.Volatility != builtins.Volatile {
		maxSize = maxStableBatchSize
	}
	instanceSize := f.getInstanceSize(planned)
	if err := meter.Grow(instanceSize); err != nil {
		return err
	}
	defer meter.Shrink(instanceSize)
	cursor, err := f.startQuery(planned, parameters)
	if err != nil {
		return err
	}
	buffer := &loopBuffer{meter: meter, cursor: cursor}
	r.bufferedLoops = append(r.bufferedLoops, buffer)
	defer func() {
		r.bufferedLoops = slices.Delete(r.bufferedLoops, len(r.bufferedLoops)-1, len(r.bufferedLoops))
		buffer.closeCursor()
		buffer.releaseRows()
	}()
	if _, err := cursor.AllowSuspension(); err != nil {
		return err
	}
	for ; buffer.cursor != nil; batchSize = laterBatchSize {
		buffer.releaseRows()
		if err := buffer.readRows(batchSize, maxSize); err != nil {
			return err
		}
		// The end of a transaction appends rows.
		for index := 0; index < len(buffer.rows); index++ {
			if isContinued, err := visit(buffer.rows[index]); !isContinued || err != nil {
				return err
			}
		}
	}
	return nil
}
