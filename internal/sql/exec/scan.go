package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// scan reads the rows of a table through an index.
type scan struct {
	execution  *execution
	node       *plan.Scan
	spans      spanBuilder
	reader     pairReader
	prefetcher *prefetcher // Nil unless the scan has a Lookahead.
	filter     evaluator
	// filterDecoder decodes the columns that the filter reads, and decoder the others. Either may be nil.
	filterDecoder, decoder *table.Decoder
	stepsPerRow            int
	// batchedRowCount is the number of coming rows that batchCalls has covered.
	batchedRowCount int
	// batchedReadSize is the argument of callBatch.fetchPending.
	batchedReadSize int
	// needsCallBatch is set once a routine in the filter has read for another row.
	needsCallBatch bool
	first          firstRead
}

// firstRead is the initial memory of a scan's lists, so that a scan with one read is one object.
type firstRead struct {
	read, request [1]kv.Read
	state         [1]readState
	keyBytes      [64]byte
}

func (e *execution) buildScan(node *plan.Scan) *scan {
	o := &scan{execution: e, node: node, spans: e.newSpanBuilder(node), filter: e.compile(node.Filter),
		reader: pairReader{execution: e, lock: getLockMode(node.Lock), keyedTable: findKeyedTable(node), cache: e.newIndexCache(node),
			selections: e.newSelectionBuilder(node), substitute: e.newTableSubstitute(node),
			hintBuilder: e.newHintBuilder(node), prefetched: e.getPrefetchedResults(node),
			memory: memoryCharge{execution: e}}}
	o.prefetcher = e.newPrefetcher(node)
	if node.KeyColumn != 0 {
		e.lockedTables = append(e.lockedTables, node.Table)
	}
	filterColumns, otherColumns := node.SplitColumns()
	o.filterDecoder, o.decoder = newDecoder(node, filterColumns), newDecoder(node, otherColumns)
	o.reader.reads, o.reader.request, o.reader.states, o.spans.keyBytes = o.first.read[:0], o.first.request[:0], o.first.state[:0], o.first.keyBytes[:0]
	o.stepsPerRow = 2
	for _, id := range node.Columns {
		o.stepsPerRow += min(int(id), 1)
	}
	e.addCloser(func() {
		o.reset()
		o.reader.fetchedCount, o.batchedReadSize = 0, 0
		// A list that has outgrown its first element has left a copy there.
		o.first = firstRead{}
	})
	return o
}

// findKeyedTable returns the table of node if the scan yields the keys of its rows, by which a statement can find them again.
func findKeyedTable(node *plan.Scan) *catalog.Table {
	if node.KeyColumn != 0 {
		return node.Table
	}
	positions := plan.FindPositions(node.Table, node.Table.Primary.GetKeyColumnIDs())
	if len(positions) == 0 || slices.ContainsFunc(positions, func(position int) bool { return node.Columns[position] == 0 }) {
		return nil
	}
	return node.Table
}

// newDecoder returns the decoder of the columns whose register is not 0, or nil if there are none.
func newDecoder(node *plan.Scan, columns []plan.ColumnID) *table.Decoder {
	slots, isEmpty := make([]int, len(columns)), true
	for position, id := range columns {
		slots[position] = -1
		if id != 0 {
			slots[position], isEmpty = int(id), false
		}
	}
	if isEmpty {
		return nil
	}
	return table.NewDecoder(node.Table, slots)
}

func (o *scan) reset() {
	o.reader.reset()
	o.spans.reset()
	o.batchedRowCount, o.needsCallBatch = 0, false
}

// addReads appends the reads for the current registers.
func (o *scan) addReads() (err error) {
	o.reader.reads, err = o.spans.appendReads(o.reader.reads)
	return err
}

func (o *scan) open(rowGoal int) error {
	o.reset()
	if err := o.addReads(); err != nil {
		return err
	}
	if err := o.checkReads(rowGoal); err != nil {
		return err
	}
	if o.reader.lock.LocksRows() {
		o.reader.start(rowGoal)
		if rowGoal > 0 {
			o.reader.maxReadCount = min(rowGoal, maxReadsPerRequest)
		}
		return nil
	}
	o.reader.start(getPairGoal(o.node, rowGoal))
	if o.prefetcher != nil && o.reader.lock == kv.LockNone && o.reader.checkFetched == nil {
		return o.prefetcher.fillReader(&o.reader)
	}
	return nil
}

// openAfter is open for a consumer that discards the first offset rows. It passes over as many of them as it can
// without fetching them, and returns that number.
func (o *scan) openAfter(offset, rowGoal int) (skippedCount int, err error) {
	// Fewer rows cost less than the additional round trip.
	minSkippedCount := 1024
	if o.spans.followsEntries {
		minSkippedCount = 64
	}
	if err := o.open(rowGoal); err != nil || offset < minSkippedCount || o.filter != nil || o.reader.checkFetched != nil ||
		o.prefetcher != nil || o.reader.lock != kv.LockNone || len(o.reader.reads) != 1 || o.spans.isPointLookup {
		return 0, err
	}
	skippedCount, o.reader.states[0].isComplete, err = o.execution.skipRows(&o.reader.reads[0], offset)
	o.reader.batchSize = max(rowGoal-skippedCount, 0)
	return skippedCount, err
}

// getPairGoal returns the number of pairs to request for rowGoal rows. Extra pairs cost less than another round trip.
func getPairGoal(node *plan.Scan, rowGoal int) int {
	const minFilteredPairCount = 16
	if node.Filter == nil || rowGoal == 0 {
		return rowGoal
	}
	return max(2*rowGoal, minFilteredPairCount)
}

func (o *scan) next() (bool, error) {
	if o.filter != nil && o.reader.lock.LocksRows() && o.execution.environment.Txn.LocksReads() {
		return o.lockMatchingRow()
	}
	return o.nextBefore(len(o.reader.reads))
}

// lockMatchingRow is next for a scan that CanReleaseRejectedRow. A rejected row keeps only the lock of a read.
func (o *scan) lockMatchingRow() (bool, error) {
	environment, fetchedCount := o.execution.environment, o.reader.fetchedCount
	savepoint := environment.Txn.Savepoint()
	hasRow, err := o.nextBefore(len(o.reader.reads))
	if !hasRow && err == nil && o.reader.fetchedCount > fetchedCount {
		environment.Txn.RollbackTo(savepoint)
		environment.Txn.ReleaseLocks(environment.StatementContext)
	}
	return hasRow, err
}

// nextBefore yields the next row of the reads before end that passes the filter.
func (o *scan) nextBefore(end int) (bool, error) {
	e := o.execution
	for {
		if o.needsCallBatch {
			var err error
			if o.batchedRowCount, err = o.batchCalls(end); err != nil {
				return false, err
			}
		}
		pair, err := o.reader.next(end)
		if pair == nil {
			return false, err
		}
		if err := e.meter.Step(o.stepsPerRow); err != nil {
			return false, err
		}
		if o.filter != nil {
			e.hasReadingCall = false
			passes, err := o.applyFilter(pair)
			o.batchedRowCount--
			o.needsCallBatch = e.hasReadingCall && o.batchedRowCount < 0
			if err != nil {
				return false, err
			} else if !passes {
				if o.reader.lock.LocksRows() {
					e.environment.Txn.RejectRow(pair.GetRowKey())
				}
				continue
			}
		}
		if o.node.KeyColumn != 0 || o.node.ValueColumn != 0 {
			o.storePair(pair)
		}
		if o.decoder != nil {
			err = o.decoder.Decode(pair.Value, e.registers)
		}
		return err == nil, err
	}
}

func (o *scan) applyFilter(pair *kv.Pair) (bool, error) {
	if o.filterDecoder != nil {
		if err := o.filterDecoder.Decode(pair.Value, o.execution.registers); err != nil {
			return false, err
		}
	}
	passes, err := o.filter()
	return passes.GetBool(), err
}

// storePair writes the stored row. Register 0, which nothing reads, takes the part that is not needed.
func (o *scan) storePair(pair *kv.Pair) {
	key := pair.RowKey
	if key == nil {
		key = pair.Key
	}
	registers := o.execution.registers
	registers[o.node.KeyColumn], registers[o.node.ValueColumn] = types.NewBytes(key), types.NewBytes(pair.Value)
}

// systemScan reads a computed relation.
type systemScan struct {
	execution  *execution
	node       *plan.SystemScan
	equalities exprList
	rows       [][]types.Datum
	memory     memoryCharge
}

func (e *execution) buildSystemScan(node *plan.SystemScan) operator {
	equalities := make([]*plan.Expr, len(node.Equalities))
	for i, value := range node.Equalities {
		equalities[i] = value
		if value == nil {
			equalities[i] = plan.NewConstant(types.Null, types.Unknown)
		}
	}
	o := &systemScan{execution: e, node: node, equalities: e.compileList(equalities), memory: memoryCharge{execution: e}}
	e.addCloser(o.reset)
	return o
}

func (o *systemScan) reset() {
	o.rows = nil
	o.memory.clear()
}

func (o *systemScan) open(int) error {
	o.reset()
	equalities, err := o.equalities.evaluate()
	if err != nil {
		return err
	}
	environment := o.execution.environment
	currentCatalog := environment.Catalog
	environment.Catalog = o.execution.startCatalog
	defer func() { environment.Catalog = currentCatalog }()
	if o.rows, err = environment.SystemTables.ScanSystemTable(environment, o.node.Table, equalities); err != nil {
		return err
	}
	return o.memory.grow(len(o.rows) * (rowOverheadSize + len(o.node.Columns)*types.DatumSize))
}

func (o *systemScan) next() (bool, error) {
	if len(o.rows) == 0 {
		return false, nil
	}
	o.execution.storeRegisters(o.node.Columns, o.rows[0])
	o.rows = o.rows[1:]
	return o.execution.step()
}
