package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// minPrefetchedKeyCount is the size from which a hash table does not stay in the processor's cache.
	minPrefetchedKeyCount = 4096
	prefetchedRowCount    = 64
)

// hashPrefetcher passes the probe side of a hash join through. A probe of a large table is a chain of cache misses, so it
// reads ahead, and takes each step of that chain for a batch of rows in one pass, in which the misses overlap.
type hashPrefetcher struct {
	execution *execution
	input     operator
	index     *rowIndex
	// columns are the registers of a row. The first keyWidth are its join key.
	columns  []plan.ColumnID
	keyWidth int
	// batch holds the rows that are read ahead, and pending its part that is not passed on yet.
	batch, pending        []types.Datum
	readsAll, isExhausted bool
}

// prefetchProbes returns input itself unless the probes are registers of it, and reading ahead has no effect.
func (e *execution) prefetchProbes(input operator, columns []plan.ColumnID, probes []*plan.Expr, index *rowIndex) operator {
	if !e.isReadOnly() || e.binding.HasStatefulCalls || len(probes) == 0 {
		return input
	}
	o := &hashPrefetcher{execution: e, input: input, index: index, keyWidth: len(probes)}
	for _, probe := range probes {
		if probe = probe.StripRelabeling(); !probe.IsRegister() || !slices.Contains(columns, probe.Column) {
			return input
		}
		o.columns = append(o.columns, probe.Column)
	}
	o.columns = append(o.columns, slices.DeleteFunc(slices.Clone(columns), func(id plan.ColumnID) bool { return slices.Contains(o.columns, id) })...)
	e.addCloser(func() { o.batch, o.pending = nil, nil })
	return o
}

func (o *hashPrefetcher) open(rowGoal int) error {
	o.pending, o.readsAll, o.isExhausted = nil, rowGoal == 0, false
	return o.input.open(rowGoal)
}

func (o *hashPrefetcher) next() (bool, error) {
	for len(o.pending) == 0 {
		if o.isExhausted {
			return false, nil
		} else if !o.readsAll || len(o.index.chains) < minPrefetchedKeyCount {
			return o.input.next()
		} else if err := o.readBatch(); err != nil {
			return false, err
		}
		o.prefetchMatches()
	}
	o.execution.storeRegisters(o.columns, o.pending)
	o.pending = o.pending[len(o.columns):]
	return true, nil
}

// readBatch bounds the size of the batch, which is not charged.
func (o *hashPrefetcher) readBatch() error {
	const maxSize = 32 << 10
	o.batch = o.batch[:0]
	for rowCount, size := 0, 0; rowCount < prefetchedRowCount && size < maxSize; rowCount++ {
		hasRow, err := o.input.next()
		if err != nil {
			return err
		} else if !hasRow {
			o.isExhausted = true
			break
		}
		for _, id := range o.columns {
			value := o.execution.registers[id]
			o.batch, size = append(o.batch, value), size+value.GetMemorySize()
		}
	}
	clear(o.batch[len(o.batch):cap(o.batch)])
	o.pending = o.batch
	return nil
}

func (o *hashPrefetcher) prefetchMatches() {
	index, width := o.index, len(o.columns)
	for start := 0; start < len(o.batch); start += width {
		index.keys.prefetchSlot(o.batch[start : start+o.keyWidth])
	}
	matches := make([]int, 0, prefetchedRowCount)
	for start := 0; start < len(o.batch); start += width {
		if number := index.keys.find(o.batch[start : start+o.keyWidth]); number >= 0 {
			matches = append(matches, number)
		}
	}
	for position, number := range matches {
		matches[position] = int(index.chains[number].first)
	}
	var touchedSum uint32
	for _, row := range matches {
		touchedSum += uint32(index.links[row])
		for _, value := range index.rows.getRow(row) {
			touchedSum += uint32(value.GetInt())
		}
	}
	for _, row := range matches {
		for _, value := range index.rows.getRow(row) {
			touchedSum += uint32(value.LoadFirstByte())
		}
	}
	index.keys.touchedSum += touchedSum
}
