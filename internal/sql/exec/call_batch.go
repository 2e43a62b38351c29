package exec

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
)

const (
	// maxCallBatchRoundCount bounds the requests of a callBatch, and so the dependent reads of a routine that it covers.
	maxCallBatchRoundCount = 8
	maxCallBatchSize       = 4 << 20
	// firstCallBatchReadCount is the number of reads whose results estimate the size of the others.
	firstCallBatchReadCount = 32
	// maxSpeculativeStepCount bounds one speculative evaluation of a filter, whose row the query may never reach.
	maxSpeculativeStepCount = 1 << 15
	// maxAbandonedRowCount is the number of evaluations beyond that bound after which a callBatch ends.
	maxAbandonedRowCount = 32
)

// No routine can catch these errors, which end a speculative call.
var (
	errDeferredRead      = errors.New("the speculative call awaits a read")
	errSpeculativeEffect = errors.New("a speculative call cannot have an effect")
	errSpeculationLimit  = errors.New("too many speculative calls exceed maxSpeculativeStepCount")
)

// callBatch fills the callMemos of a scan's filter for many rows in few round trips. It evaluates the filter speculatively
// for each row until a routine needs a read, sends the reads of all rows in one request, and evaluates those rows again.
type callBatch struct {
	savepoint kv.Savepoint
	// results has a nil value for each read of pending.
	results map[batchedRead]*kv.Result
	pending []kv.Read
	// deferredCalls await pending, so rows with the same arguments need not repeat them.
	deferredCalls     map[deferredCall]bool
	abandonedRowCount int
	memory            memoryCharge
}

type deferredCall struct {
	memo *callMemo
	key  string
}

// isDeferred is false for a nil b.
func (b *callBatch) isDeferred(memo *callMemo) bool {
	return b != nil && b.deferredCalls[deferredCall{memo, string(memo.key)}]
}

// batchedRead identifies the result of a kv.Read without a Selection.
type batchedRead struct {
	start, end                 string
	limit                      int
	isReversed, followsEntries bool
}

func makeBatchedRead(read kv.Read) batchedRead {
	return batchedRead{string(read.Start), string(read.End), read.Limit, read.Reverse, read.IndexJoin}
}

// canBatchCalls reports whether filter can be evaluated speculatively. A subquery keeps state that an error would invalidate.
func canBatchCalls(filter *plan.Expr) bool {
	return !filter.IsVolatile() && !filter.Contains(func(node *plan.Expr) bool { return node.Kind == plan.ExprSubquery })
}

// read returns errDeferredRead unless an earlier round has fetched all of reads.
func (b *callBatch) read(reads []kv.Read, options kv.ReadOptions) (results []kv.Result, err error) {
	if options.Lock != kv.LockNone || options.Before != b.savepoint {
		return nil, errSpeculativeEffect
	}
	for _, read := range reads {
		key := makeBatchedRead(read)
		result, isRequested := b.results[key]
		if !isRequested {
			read.Start, read.End, read.Selection, read.IsContinued = slices.Clone(read.Start), slices.Clone(read.End), nil, false
			b.results[key], b.pending = nil, append(b.pending, read)
		}
		if result == nil {
			err = errDeferredRead
		} else {
			results = append(results, *result)
		}
	}
	if err != nil {
		return nil, err
	}
	return results, nil
}

// fetchPending fetches as many of the pending reads as fit in maxCallBatchSize. readSize is 0, or the largest average size of the
// results of one earlier request. It is updated.
func (b *callBatch) fetchPending(readSize *int) error {
	pending := b.pending
	b.pending = nil
	clear(b.deferredCalls)
	for len(pending) > 0 && b.memory.size < maxCallBatchSize {
		count, startSize := firstCallBatchReadCount, b.memory.size
		if *readSize > 0 {
			count = (maxCallBatchSize-startSize) / *readSize + 1
		}
		count = min(count, len(pending))
		if err := b.fetchReads(pending[:count]); err != nil {
			return err
		}
		pending, *readSize = pending[count:], max(*readSize, (b.memory.size-startSize)/count)
	}
	return nil
}

func (b *callBatch) fetchReads(reads []kv.Read) error {
	results, err := b.memory.execution.read(reads, kv.LockNone)
	for index := 0; err == nil && index < len(results); index++ {
		result := results[index]
		result.Pairs = slices.Clone(result.Pairs)
		key, remainder := makeBatchedRead(reads[index]), reads[index]
		b.results[key] = &result
		if remainder.Advance(result) && makeBatchedRead(remainder) == key {
			// The reply was full before this read.
			delete(b.results, key)
		}
		err = b.memory.grow(memoEntrySize + result.GetMemorySize())
	}
	return err
}

// batchCalls runs a callBatch for the fetched rows of the reads before end, and returns the number of rows that it has covered.
// It overwrites the registers of the filter.
func (o *scan) batchCalls(end int) (rowCount int, err error) {
	e := o.execution
	if e.environment.callBatch != nil || o.reader.lock != kv.LockNone || o.reader.substitute.isActive() || !canBatchCalls(o.node.Filter) {
		return maxLimitedBatchSize, nil
	}
	batch := &callBatch{savepoint: e.savepoint, results: map[batchedRead]*kv.Result{}, deferredCalls: map[deferredCall]bool{}, memory: memoryCharge{execution: e}}
	defer batch.memory.clear()
	var deferredRows [][]byte
	for _, state := range o.reader.states[o.reader.current:end] {
		for ; err == nil && state.GetRowCount() > 0 && len(deferredRows) < maxReadsPerRequest && len(batch.pending) < maxReadsPerRequest; rowCount++ {
			deferredRows, err = o.speculateFilter(batch, state.TakeRow(), deferredRows)
		}
	}
	for round := 0; err == nil && len(deferredRows) > 0 && round < maxCallBatchRoundCount && batch.memory.size < maxCallBatchSize; round++ {
		if err = batch.fetchPending(&o.batchedReadSize); err != nil && !isOutOfMemory(err) {
			return 0, err
		}
		rows := deferredRows
		for deferredRows = nil; err == nil && len(rows) > 0; rows = rows[1:] {
			deferredRows, err = o.speculateFilter(batch, rows[0], deferredRows)
		}
	}
	// The scan raises a row's own error, or does its work, if it reaches that row.
	if errors.Is(err, errSpeculativeEffect) || errors.Is(err, errSpeculationLimit) || isOutOfMemory(err) || IsCatchable(err) {
		return max(rowCount, maxReadsPerRequest), nil
	}
	return rowCount, err
}

// speculateFilter appends row to deferredRows if its filter awaits a read of batch.
func (o *scan) speculateFilter(batch *callBatch, row []byte, deferredRows [][]byte) ([][]byte, error) {
	environment := o.execution.environment
	if err := o.execution.meter.Step(o.stepsPerRow); err != nil {
		return nil, err
	}
	environment.callBatch = batch
	defer func() { environment.callBatch = nil }()
	var err error
	if environment.Meter.RunWithStepLimit(maxSpeculativeStepCount, func() { _, err = o.applyFilter(&kv.Pair{Value: row}) }) {
		if batch.abandonedRowCount++; batch.abandonedRowCount == maxAbandonedRowCount {
			return nil, errSpeculationLimit
		}
		return deferredRows, nil
	} else if errors.Is(err, errDeferredRead) {
		return append(deferredRows, row), nil
	}
	return deferredRows, err
}
