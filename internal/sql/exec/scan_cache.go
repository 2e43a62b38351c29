package exec

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// The approximate costs of reads beyond those that storage reports.
const (
	roundTripCost   = admission.Cost(100 * time.Microsecond)
	lookupCost      = admission.Cost(500)
	receivedRowCost = admission.Cost(100)
	// minLoadCredit is the cost of lookups from which loading the index starts.
	minLoadCredit = admission.Cost(1500 * time.Microsecond)
	// loadBias is the cost of loading that one unit of lookups pays for. A join that has come so far usually goes on.
	loadBias = 2
	// maxIndexCacheSize is the size in bytes at which loading is abandoned.
	maxIndexCacheSize = 128 << 20
)

// indexCache replaces the lookups of a join or a correlated subquery by one scan, when they turn out to be many.
//
// The planner has no statistics, so it always chooses the index. The cache spends loadBias times as much on loading
// the whole index as the lookups have cost so far, which bounds the loss against the better strategy.
type indexCache struct {
	execution *execution
	node      *plan.Scan
	// selections is nil until the first load, which most executions never reach.
	selections *selectionBuilder
	// entryBuilder is set if the entries are derived from a scan of the table, which is far cheaper than following them.
	entryBuilder *entryBuilder
	// remaining is the part of the index or table that is not loaded, if its Start is not nil.
	remaining kv.Read
	// credit is the cost of the lookups that has not been matched by loading.
	credit                  admission.Cost
	rows                    *packedRows
	isComplete, isAbandoned bool
}

// mayReadWholeTable reports whether a scan may read more than its spans. That would widen a writer's read set.
func (e *execution) mayReadWholeTable(node *plan.Scan) bool {
	return e.statement != nil && !e.statement.ModifiesData && !e.statement.LocksRows && node.KeyColumn == 0 && node.ValueColumn == 0
}

// newIndexCache returns nil where reading the whole index is not allowed, or cannot pay.
func (e *execution) newIndexCache(node *plan.Scan) *indexCache {
	if !node.IsCorrelated || !e.mayReadWholeTable(node) {
		return nil
	}
	cache := &indexCache{execution: e, node: node, rows: e.newPackedRows()}
	e.onClose(func() {
		cache.remaining, cache.credit, cache.isComplete, cache.isAbandoned = kv.Read{}, 0, false, false
	})
	return cache
}

// readCosted is read without locks that also returns the approximate cost of the request.
func (e *execution) readCosted(reads []kv.Read) ([]kv.Result, admission.Cost, error) {
	startCost := e.environment.Txn.GetStorageCost()
	results, err := e.read(reads, kv.LockNone)
	cost := e.environment.Txn.GetStorageCost() - startCost + roundTripCost + lookupCost*admission.Cost(len(reads))
	for i := range results {
		cost += receivedRowCost * admission.Cost(results[i].GetRowCount())
	}
	return results, cost, err
}

// lookUp executes lookups in storage, and then loads more of the index if they have paid for it.
func (c *indexCache) lookUp(reads []kv.Read) ([]kv.Result, error) {
	results, cost, err := c.execution.readCosted(reads)
	if c.credit += loadBias * cost; c.remaining.Start == nil && c.credit < loadBias*minLoadCredit {
		return results, err
	}
	for err == nil && c.credit >= roundTripCost && !c.isComplete && !c.isAbandoned {
		err = c.loadMore()
	}
	return results, err
}

func (c *indexCache) startLoading() {
	if c.selections == nil {
		c.entryBuilder = c.execution.newEntryBuilder(c.node)
		c.selections = c.execution.newKeyedSelectionBuilder(c.node, c.entryBuilder != nil)
	}
	indexID := c.node.Index.ID
	if c.entryBuilder != nil {
		indexID = c.node.Table.Primary.ID
	}
	span := keys.MakeIndexSpan(indexID)
	c.remaining = kv.Read{Start: span.Start, End: span.End, Follow: c.node.FollowsEntries() && c.entryBuilder == nil,
		Selection: c.selections.getSelection()}
}

func (c *indexCache) loadMore() error {
	if c.remaining.Start == nil {
		c.startLoading()
	}
	results, cost, err := c.execution.readCosted([]kv.Read{c.remaining})
	if err != nil {
		return err
	}
	c.credit -= cost
	isLast := !c.remaining.Advance(results[0])
	if err = c.addRows(results[0]); err == nil && isLast {
		err = c.finishLoading()
	}
	if isOutOfMemory(err) || c.rows.memory.size > maxIndexCacheSize {
		c.rows.reset()
		c.isAbandoned = true
		return nil
	}
	c.isComplete = isLast && err == nil
	return err
}

func (c *indexCache) addRows(result kv.Result) (err error) {
	for result.GetRowCount() > 0 && err == nil {
		key, value := result.TakeKeyedRow()
		if c.entryBuilder != nil {
			if key, err = c.entryBuilder.buildKey(key, value); err != nil {
				return err
			}
		}
		err = c.rows.add(key, value)
	}
	return err
}

func (c *indexCache) finishLoading() error {
	switch {
	case c.node.IsPointLookup():
		return c.rows.hashKeys()
	case c.entryBuilder != nil:
		return c.rows.sort()
	}
	return nil
}

// cachedRows is the part of a complete cache that answers one read.
type cachedRows struct {
	position, count int
}

// find returns the rows of read, from the complete cache.
func (c *indexCache) find(read *kv.Read) cachedRows {
	if read.End == nil {
		position := c.rows.findKey(read.Start)
		return cachedRows{position, min(position+1, 1)}
	}
	first := c.rows.countBelow(read.Start, 0)
	end := c.rows.countBelow(read.End, first)
	if read.Reverse {
		return cachedRows{end - 1, end - first}
	}
	return cachedRows{first, end - first}
}

// takeValue removes the first of rows, and returns its value.
func (c *indexCache) takeValue(rows *cachedRows) []byte {
	value := c.rows.getValue(rows.position)
	if rows.count--; c.node.Reverse {
		rows.position--
	} else {
		rows.position++
	}
	return value
}

// entryBuilder computes the keys that a secondary index stores for rows. A read that started in the index can therefore
// continue on rows from a scan of the table.
type entryBuilder struct {
	decoder *table.Decoder
	encoder *table.IndexEncoder
	row     []types.Datum
	key     []byte
}

// canDeriveEntries reports whether node follows the entries of an index that has one for every row, keyed by plain columns.
func canDeriveEntries(node *plan.Scan) bool {
	index := node.Table.GetIndex(node.Index.OID)
	return node.FollowsEntries() && index.Predicate == "" && !slices.Contains(index.GetKeyColumnIDs(), 0)
}

// newEntryBuilder returns nil unless canDeriveEntries.
func (e *execution) newEntryBuilder(node *plan.Scan) *entryBuilder {
	if !canDeriveEntries(node) {
		return nil
	}
	// The encoder can fail only to compile an expression.
	encoder, _ := table.NewIndexEncoder(node.Table, node.Table.GetIndex(node.Index.OID), nil)
	slots := slices.Repeat([]int{-1}, len(node.Columns))
	for _, id := range encoder.Index.GetKeyColumnIDs() {
		position := node.Table.FindColumnByID(id)
		slots[position] = position
	}
	b := &entryBuilder{decoder: table.NewDecoder(node.Table, slots), encoder: encoder, row: e.newScratch(len(node.Columns))}
	// The encoder keeps the last key values.
	e.onClose(func() { _, _, _ = encoder.GetKeyValues(b.row) })
	return b
}

// buildKey returns the key of a row's entry, which is valid until the next call.
func (b *entryBuilder) buildKey(rowKey, value []byte) (_ []byte, err error) {
	if err = b.decoder.Decode(value, b.row); err == nil {
		b.key, err = b.encoder.AppendEntryKey(b.key[:0], rowKey, b.row)
	}
	return b.key, err
}
