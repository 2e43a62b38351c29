package exec

import (
	"cmp"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errReadAheadOutdated = sqlstate.Unsupportedf("continuing a query with a join, a subquery or a locking clause after a change of the role or a setting that selects its rows").
	WithHint("Start the query after the change, or read all its rows before.")

// readAheadCheck fails a suspended query whose batch holds rows that the filter of their scan rejects under the current role and
// settings. A join tests only the last of them.
type readAheadCheck struct {
	source *scan
	// settingsVersion and access are those under which source.lastPassedRow has passed.
	settingsVersion uint64
	access          catalog.Access
	savedRegisters  []types.Datum
}

// newReadAheadCheck returns nil unless the session can change which rows the outermost scan of input yields.
func (e *execution) newReadAheadCheck(input operator) *readAheadCheck {
	if !e.binding.IsSuspendable || e.binding.ChangesStableValues {
		return nil
	}
	source := findOutermostScan(input)
	if source == nil || source.node.Filter == nil || source.node.Filter.GetVolatility() != builtins.Stable {
		return nil
	}
	source.keepsPassedRow = true
	e.addCloser(func() { source.lastPassedRow = nil })
	return &readAheadCheck{source: source, savedRegisters: e.newScratch(len(source.node.Columns))}
}

func findOutermostScan(input operator) *scan {
	switch o := input.(type) {
	case *scan:
		if o.node.Filter.CollectColumns().Subtract(plan.NewColumnSet(o.node.Columns...)).IsEmpty() {
			return o
		}
	case *project:
		return findOutermostScan(o.operator)
	case *filter:
		return findOutermostScan(o.operator)
	case *oneTimeFilter:
		return findOutermostScan(o.input)
	case *lookahead:
		return findOutermostScan(o.input)
	case *hashPrefetcher:
		return findOutermostScan(o.input)
	case *lookupJoin:
		return findOutermostScan(o.outer.input)
	case *nestedLoop:
		return findOutermostScan(o.outer)
	}
	return nil
}

// recordSession reports whether the role or a setting has changed since its last call.
func (c *readAheadCheck) recordSession() (hasChanged bool) {
	environment := c.source.execution.environment
	settingsVersion := environment.SettingsVersion - environment.calls.undoneSettingsCount
	hasChanged = c.settingsVersion != settingsVersion || c.access != environment.Access
	c.settingsVersion, c.access = settingsVersion, environment.Access
	return hasChanged
}

// checkPendingRows precedes each row of the consumer of b.
func (b *rowBatcher) checkPendingRows() error {
	c := b.readAheadCheck
	if c == nil || !c.recordSession() || b.position == b.rows.rowCount {
		return nil
	}
	return c.checkRows(c.source.lastPassedRow)
}

// checkRows fails unless each of the stored rows passes the filter of source.
func (c *readAheadCheck) checkRows(rows ...[]byte) error {
	e := c.source.execution
	e.loadRegisters(c.savedRegisters, c.source.node.Columns)
	defer e.storeRegisters(c.source.node.Columns, c.savedRegisters)
	for _, row := range rows {
		if passes, err := c.source.applyFilter(&kv.Pair{Value: row}); err != nil || !passes {
			return cmp.Or(err, error(errReadAheadOutdated))
		}
	}
	return nil
}
