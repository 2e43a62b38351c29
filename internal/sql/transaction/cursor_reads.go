package transaction

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
)

// CursorWatcher detects the side effects and writes that could change the rows of a cursor which are computed before their FETCH.
type CursorWatcher struct {
	runner *Runner
	// effectCount is the result of GetEffectCount.
	effectCount int
}

// errHasEffect restarts the retry scope after RunWithoutEffects has met an effect.
var errHasEffect = fmt.Errorf("the query has a side effect: %w", kv.ErrConflict)

// CursorReads is what the routines of a started query have used while its rows were computed ahead of their FETCH. It
// implements portal.Inputs, until its transaction ends.
type CursorReads struct {
	runner *Runner
	tables []*catalog.Table
	// hasRows reports whether the first row has been computed.
	hasRows             func() bool
	isUsedAfterFirstRow bool
	// These are the state at the start of the computation.
	catalog      *catalog.Catalog
	savepoint    kv.Savepoint
	effectCount  int
	randomSource rand.ChaCha8
}

// WatchReads runs compute, which must have no side effect. It returns nil if that starts no plan with a relation.
func (w *CursorWatcher) WatchReads(compute func() error, hasRows func() bool) (*CursorReads, error) {
	r := w.runner
	reads := &CursorReads{
		runner: r, hasRows: hasRows, catalog: r.environment.Catalog, savepoint: r.storage.Savepoint(), effectCount: w.effectCount, randomSource: *r.record.getRandomSource(),
	}
	r.catalogReads.cursorReads = reads
	defer func() { r.catalogReads.cursorReads = nil }()
	if err := compute(); err != nil || len(reads.tables) == 0 {
		return nil, err
	}
	t := &r.transaction
	if t.lastWriteCounts == nil {
		t.lastWriteCounts = map[string]int{}
	}
	for _, table := range reads.tables {
		prefix := getRowKeyPrefix(table)
		if _, isWatched := t.lastWriteCounts[prefix]; !isWatched {
			t.lastWriteCounts[prefix] = 0
		}
	}
	return reads, nil
}

// getRowKeyPrefix is empty for a relation without stored rows.
func getRowKeyPrefix(table *catalog.Table) string {
	if table.Primary == nil {
		return ""
	}
	return string(keys.AppendIndexID(nil, table.Primary.ID))
}

func (c *CursorReads) addTable(table *catalog.Table) {
	if c == nil {
		return
	}
	c.isUsedAfterFirstRow = c.hasRows()
	if !slices.Contains(c.tables, table) {
		c.tables = append(c.tables, table)
	}
}

// recordWatchedWrite follows countEffect for a write of key.
func (w *CursorWatcher) recordWatchedWrite(key []byte) {
	if counts := w.runner.transaction.lastWriteCounts; counts != nil {
		prefix := string(keys.MakeEnclosingIndexSpan(key).Start)
		if _, isWatched := counts[prefix]; isWatched {
			counts[prefix] = w.effectCount
		}
	}
}

// HasChanged implements portal.Inputs.
func (c *CursorReads) HasChanged() bool {
	r := c.runner
	return slices.ContainsFunc(c.tables, func(table *catalog.Table) bool {
		return r.transaction.lastWriteCounts[getRowKeyPrefix(table)] > c.effectCount ||
			c.catalog.GetTable(table.OID) != nil && !c.catalog.HasSameTable(r.environment.Catalog, table.OID)
	})
}

// IsUsedAfterFirstRow implements portal.Inputs.
func (c *CursorReads) IsUsedAfterFirstRow() bool { return c.isUsedAfterFirstRow }

// RunUnchanged implements portal.Inputs.
func (c *CursorReads) RunUnchanged(compute func() error) error {
	r := c.runner
	writeLimit, randomSource := r.storage.visibleWriteLimit, r.record.running.randomSource
	defer func() { r.storage.visibleWriteLimit, r.record.running.randomSource = writeLimit, randomSource }()
	r.storage.visibleWriteLimit, r.record.running.randomSource = c.savepoint, &c.randomSource
	return compute()
}

// GetEffectCount implements portal.Inputs.
func (c *CursorReads) GetEffectCount() int { return c.runner.Cursors.effectCount }

// GetEffectCount returns a number that changes whenever the session writes or locks a row, or changes a sequence or a
// session-level lock.
func (w *CursorWatcher) GetEffectCount() int { return w.effectCount }

// countEffect precedes each change of GetEffectCount's result.
func (w *CursorWatcher) countEffect() error {
	if scope := &w.runner.retryScope; scope.forbidsEffects && scope.isRetryable() {
		scope.hasMetEffect = true
		return errHasEffect
	}
	w.effectCount++
	return nil
}

// RunWithoutEffects runs compute, and restarts the retry scope before the first effect that GetEffectCount would count. In the
// restarted retry scope it reports false, and runs nothing.
func (w *CursorWatcher) RunWithoutEffects(compute func() error) (hasRun bool, err error) {
	r := w.runner
	if r.retryScope.hasMetEffect {
		return false, nil
	}
	r.retryScope.forbidsEffects = true
	defer func() { r.retryScope.forbidsEffects = false }()
	return true, compute()
}
