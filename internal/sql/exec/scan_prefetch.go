package exec

import (
	"slices"

	"bytes"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// lookahead passes its input through in batches, so that the scans that run for each row can see the next rows.
type lookahead struct {
	rowBatcher
	batchNumber int // Never decreases, so it identifies a batch across executions.
}

// getLookahead returns the operator of node, which the scans that use it may reference before it is built.
func (e *execution) getLookahead(node *plan.Lookahead) *lookahead {
	if e.lookaheads[node] == nil {
		if e.lookaheads == nil {
			e.lookaheads = map[*plan.Lookahead]*lookahead{}
		}
		e.lookaheads[node] = &lookahead{}
	}
	return e.lookaheads[node]
}

func (e *execution) buildLookahead(node *plan.Lookahead) operator {
	o := e.getLookahead(node)
	o.rowBatcher = e.newRowBatcher(node.Input, node.Input, node.Columns)
	return o
}

func (o *lookahead) next() (bool, error) {
	for !o.replay() {
		o.batchNumber++
		if hasRows, err := o.fill(func() error { return nil }); !hasRows {
			return false, err
		}
	}
	return true, nil
}

// iterateFollowingRows yields the stored rows in keyColumn and valueColumn of the batch's rows after the current one.
func (o *lookahead) iterateFollowingRows(keyColumn, valueColumn plan.ColumnID) table.StoredRows {
	keyIndex, valueIndex := slices.Index(o.columns, keyColumn), slices.Index(o.columns, valueColumn)
	return func(visit func(key, value []byte) bool) {
		for position := o.position; position < o.rows.rowCount; position++ {
			if row := o.rows.getRow(position); !row[keyIndex].IsNull() && !visit(row[keyIndex].GetBytes(), row[valueIndex].GetBytes()) {
				return
			}
		}
	}
}

// prefetcher serves the first request of a correlated scan for all the rows of a lookahead's batch in one round trip.
//
// A result is used only if the scan then builds the same read, so a wrong guess costs time and never a wrong row.
type prefetcher struct {
	source         *lookahead
	spans          spanBuilder
	savedRegisters []types.Datum
	batchNumber    int
	// positions has, for each row of the batch, the index of its read, or -1.
	positions []int
	reads     []kv.Read
	results   []kv.Result
	memory    memoryCharge
}

func (e *execution) newPrefetcher(node *plan.Scan) *prefetcher {
	if node.Lookahead == nil {
		return nil
	}
	p := &prefetcher{source: e.getLookahead(node.Lookahead), spans: e.newSpanBuilder(node), memory: memoryCharge{execution: e},
		savedRegisters: e.newScratch(len(node.Lookahead.Columns))}
	e.addCloser(p.reset)
	return p
}

func (p *prefetcher) reset() {
	p.positions, p.reads, p.results = p.positions[:0], resetSlice(p.reads), resetSlice(p.results)
	p.spans.reset()
	p.memory.clear()
}

// fillReader gives reader, which has just started, the result of its read if that can be prefetched.
func (p *prefetcher) fillReader(reader *pairReader) error {
	// The source has no current row if the scan belongs to a subquery that is also evaluated elsewhere.
	if len(reader.reads) != 1 || p.source.position == 0 || p.source.position > p.source.rows.rowCount ||
		reader.cache != nil && reader.cache.isComplete {
		return nil
	}
	if p.batchNumber != p.source.batchNumber {
		p.batchNumber = p.source.batchNumber
		if err := p.fetch(reader); err != nil {
			return err
		}
	}
	position, read := p.positions[p.source.position-1], &reader.reads[0]
	if position >= 0 && bytes.Equal(p.reads[position].Start, read.Start) && bytes.Equal(p.reads[position].End, read.End) {
		result := p.results[position]
		reader.states[0] = readState{Result: result, isComplete: !read.Advance(result)}
		reader.growBatch()
	}
	return nil
}

func (p *prefetcher) fetch(reader *pairReader) error {
	p.reset()
	e, source, current := p.memory.execution, p.source, p.source.position-1
	e.loadRegisters(p.savedRegisters, source.columns)
	for row := range source.rows.rowCount {
		position := -1
		if row >= current {
			source.rows.restore(row, source.columns)
			position = p.addRead(reader.batchSize)
		}
		p.positions = append(p.positions, position)
	}
	e.storeRegisters(source.columns, p.savedRegisters)
	results, err := reader.read(p.reads)
	if err != nil {
		return err
	}
	p.results = append(p.results, results...)
	size := 0
	for i := range results {
		size += results[i].GetMemorySize()
	}
	return p.memory.grow(size)
}

// addRead returns the index of the read for the current registers, or -1 unless there is exactly one. The scan
// reports an error itself if it reaches the row.
func (p *prefetcher) addRead(limit int) int {
	position := len(p.reads)
	reads, err := p.spans.appendReads(p.reads)
	if err != nil || len(reads) != position+1 {
		p.reads = reads[:position]
		return -1
	}
	p.reads = reads
	if reads[position].End != nil {
		reads[position].Limit = limit
	}
	return position
}
