package exec

import (
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// The approximate costs of reads beyond those that storage reports.
const (
	roundTripCost   = admission.Cost(100 * time.Microsecond)
	lookupCost      = admission.Cost(500)
	receivedRowCost = admission.Cost(100)
	loadedRowCost   = admission.Cost(130)
	// minCountingCost is the cost of lookups from which the index is counted.
	minCountingCost = admission.Cost(1500 * time.Microsecond)
	// loadBias is the cost of loading that one unit of lookups justifies. A join that has come so far usually goes on.
	loadBias = 3
	// maxIndexCacheSize is the size in bytes at which loading is abandoned.
	maxIndexCacheSize = 128 << 20
)

var errCacheTooLarge = errors.New("index exceeds maxIndexCacheSize")

// indexCache replaces the lookups of a join or a correlated subquery by one scan, when they turn out to be many.
//
// Unless a probe has counted the table, the planner chooses the index. The cache spends as much on counting the index as the
// lookups have cost so far, and loads it once they justify that. This bounds the loss against the better strategy.
type indexCache struct {
	execution *execution
	node      *plan.Scan
	// selections is nil until the first load, which most executions never reach.
	selections *selectionBuilder
	// entryBuilder is set if the entries are derived from a scan of the table, which is far cheaper than following them.
	entryBuilder *entryBuilder
	// uncounted is the part of the index or table that rowCount does not include, if its Start is not nil.
	uncounted                 kv.Read
	rowCount                  int
	isCounted                 bool
	lookupsCost, countingCost admission.Cost
	homeSlots                 []int
	rows                      *packedRows
	isComplete, isAbandoned   bool
}

// isReadOnly reports whether the statement may read more than it needs. That would widen a writer's read set.
func (e *execution) isReadOnly() bool {
	return e.statement != nil && !e.statement.ModifiesData && !e.statement.LocksRows
}

func (e *execution) mayReadWholeTable(node *plan.Scan) bool {
	return e.isReadOnly() && node.KeyColumn == 0 && node.ValueColumn == 0
}

// newIndexCache returns nil where reading the whole index is not allowed, or cannot pay.
func (e *execution) newIndexCache(node *plan.Scan) *indexCache {
	if !node.IsCorrelated || !e.mayReadWholeTable(node) {
		return nil
	}
	cache := &indexCache{execution: e, node: node, rows: e.newPackedRows()}
	e.addCloser(func() {
		cache.uncounted, cache.rowCount, cache.lookupsCost, cache.countingCost = kv.Read{}, 0, 0, 0
		cache.isCounted, cache.isComplete, cache.isAbandoned = false, false, false
	})
	return cache
}

// readCosted is read without locks that also returns the approximate cost of the request.
func (e *execution) readCosted(reads []kv.Read, hints *kv.PrefetchHints) ([]kv.Result, admission.Cost, error) {
	startCost := e.environment.Txn.GetStorageCost()
	results, err := e.readWithOptions(reads, kv.ReadOptions{PrefetchHints: hints})
	cost := e.environment.Txn.GetStorageCost() - startCost + roundTripCost + lookupCost*admission.Cost(len(reads))
	for i := range results {
		if reads[i].Selection != countSelection {
			cost += receivedRowCost * admission.Cost(results[i].GetRowCount())
		}
	}
	return results, cost, err
}

// lookUp executes lookups in storage, and then counts or loads the index if they have paid for it.
func (c *indexCache) lookUp(reads []kv.Read, hints *kv.PrefetchHints) ([]kv.Result, error) {
	results, cost, err := c.execution.readCosted(reads, hints)
	if c.lookupsCost += cost; c.lookupsCost < minCountingCost || c.isAbandoned {
		return results, err
	}
	for err == nil && !c.isCounted && c.countingCost < c.lookupsCost {
		err = c.countMore()
	}
	if err != nil || !c.isCounted || loadBias*c.lookupsCost < c.getLoadCost() {
		return results, err
	}
	err = c.load()
	c.isComplete = err == nil
	if isOutOfMemory(err) || errors.Is(err, errCacheTooLarge) {
		c.rows.reset()
		c.isAbandoned, err = true, nil
	}
	return results, err
}

// makeSourceRead returns the scan of the table if the entries can be derived from it, and otherwise that of the index.
func (c *indexCache) makeSourceRead(selection *kv.Selection) kv.Read {
	span := keys.MakeIndexSpan(c.node.Index.ID)
	if canDeriveEntries(c.node) {
		span = keys.MakeIndexSpan(c.node.Table.Primary.ID)
	}
	return kv.Read{Start: span.Start, End: span.End, Selection: selection}
}

func (c *indexCache) followsSource() bool {
	return c.node.NeedsIndexJoin() && !canDeriveEntries(c.node)
}

func (c *indexCache) getLoadCost() admission.Cost {
	if c.followsSource() && c.node.KeyLayout == nil {
		return indexJoinCostRatio * loadedRowCost * admission.Cost(c.rowCount)
	}
	return loadedRowCost * admission.Cost(c.rowCount)
}

func (c *indexCache) countMore() error {
	if c.uncounted.Start == nil {
		c.uncounted = c.makeSourceRead(countSelection)
	}
	results, cost, err := c.execution.readCosted([]kv.Read{c.uncounted}, nil)
	if err == nil {
		c.rowCount, c.countingCost, c.isCounted = c.rowCount+results[0].GetRowCount(), c.countingCost+cost, !c.uncounted.Advance(results[0])
	}
	return err
}

func (c *indexCache) load() error {
	if c.selections == nil {
		c.entryBuilder = c.execution.newEntryBuilder(c.node)
		c.selections = c.execution.newKeyedSelectionBuilder(c.node, c.entryBuilder != nil)
	}
	selection, err := c.selections.getSelection()
	if err != nil {
		return err
	}
	read := c.makeSourceRead(selection)
	read.IndexJoin = c.followsSource()
	for hasMore := true; hasMore; {
		results, err := c.execution.read([]kv.Read{read}, kv.LockNone)
		if err != nil {
			return err
		}
		if err := c.addRows(results[0]); err != nil {
			return err
		} else if c.rows.memory.size > maxIndexCacheSize {
			return errCacheTooLarge
		}
		hasMore = read.Advance(results[0])
	}
	return c.finishLoading()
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

// answer gives each pending state the rows of its read, from the complete cache. Each pass's cache misses overlap.
func (c *indexCache) answer(reads []kv.Read, states []readState) {
	rows, isPointLookup := c.rows, c.node.IsPointLookup()
	if isPointLookup {
		c.homeSlots = c.homeSlots[:0]
		for i := range states {
			c.homeSlots = append(c.homeSlots, rows.getHomeSlot(reads[i].Start))
		}
		for _, slot := range c.homeSlots {
			rows.touchedSum += byte(rows.entries[slot].word)
		}
	}
	for i := range states {
		switch state := &states[i]; {
		case !state.isPending():
		case isPointLookup:
			state.cached, state.isComplete = rows.findKey(reads[i].Start, c.homeSlots[i]), true
		default:
			first := rows.countBelow(reads[i].Start, 0)
			state.cached, state.isComplete = rows.entries[first:rows.countBelow(reads[i].End, first)], true
		}
	}
	const maxTouchedCount = 16
	for i := range states {
		rows.prefetchEntries(states[i].cached[:min(len(states[i].cached), maxTouchedCount)])
	}
}

// takeValue removes the first of a state's cached rows in the direction of the scan, and returns its value.
func (c *indexCache) takeValue(state *readState) []byte {
	var entry packedEntry
	if last := len(state.cached) - 1; c.node.Reverse {
		entry, state.cached = state.cached[last], state.cached[:last]
	} else {
		entry, state.cached = state.cached[0], state.cached[1:]
	}
	return c.rows.getValue(entry)
}
