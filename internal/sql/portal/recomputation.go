package portal

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A held cursor without side effects is computed at DECLARE, but PostgreSQL calls its volatile functions at FETCH. If its
// transaction changes a table that those have used, a second execution of the query computes the rows that are still to come.

// Inputs is what the functions of a cursor have used.
type Inputs interface {
	// HasChanged reports whether the transaction has written or altered one of their tables since.
	HasChanged() bool
	// IsUsedAfterFirstRow reports whether they have started a query on one of those tables after the cursor's first row.
	IsUsedAfterFirstRow() bool
	// RunUnchanged runs compute with the rows and the random values of the first execution.
	RunUnchanged(compute func() error) error
	// GetEffectCount is as for MaterializeLazily.
	GetEffectCount() int
}

// recomputation is the second execution, which has not produced a row.
type recomputation struct {
	Execution
	inputs           Inputs
	startEffectCount int
	// reachedPosition is the highest position to which the cursor has moved.
	reachedPosition int64
}

var errUnrepeatableRows = sqlstate.Unsupportedf("continuing a WITH HOLD cursor with unrepeatable rows after a change of a table that its volatile functions use").
	WithHint("Declare the functions STABLE, or fetch all rows before the change.")

// KeepRecomputation follows Materialize, and takes over second, a new execution of p's query, until the transaction ends.
func (p *Portal) KeepRecomputation(second *exec.Cursor, inputs Inputs) {
	p.scroll.recomputation = &recomputation{Execution: Execution{Cursor: second}, inputs: inputs, startEffectCount: inputs.GetEffectCount()}
}

func (c *scrollState) discardRecomputation() {
	if c.recomputation != nil {
		c.recomputation.CloseCursor()
		c.recomputation = nil
	}
}

// stopWatchingInputs ends KeepRecomputation, KeepRewindCheck, KeepSpareSource and WatchSession.
func (c *scrollState) stopWatchingInputs() {
	c.discardSpareSource()
	c.discardRecomputation()
	if c.rewindCheck != nil {
		c.rewindCheck.CloseCursor()
	}
	c.rewindCheck, c.watch = nil, nil
}

// KeepRewindCheck is KeepRecomputation for the execution that checkRewind uses.
func (p *Portal) KeepRewindCheck(execution *exec.Cursor, inputs Inputs) {
	p.scroll.rewindCheck = &recomputation{Execution: Execution{Cursor: execution}, inputs: inputs}
}

func (c *scrollState) needsRewindCheck() bool {
	return c.rewindCheck != nil && c.reachedRowCount > 0 && c.rewindCheck.inputs.HasChanged()
}

// checkRewind computes the reached rows again, as PostgreSQL's COMMIT may, and fails if they now have a side effect.
func (p *Portal) checkRewind() error {
	scroll := &p.scroll
	if !scroll.needsRewindCheck() {
		return nil
	}
	check := scroll.rewindCheck
	scroll.rewindCheck = nil
	defer check.CloseCursor()
	effectCount := check.inputs.GetEffectCount()
	for range scroll.reachedRowCount {
		if _, err := check.NextRow(); err != nil {
			return err
		} else if check.inputs.GetEffectCount() != effectCount {
			return errRewindAtCommit
		}
	}
	return nil
}

// HasStoredRows reports whether Materialize has stored a row so far.
func (p *Portal) HasStoredRows() bool { return len(p.scroll.rows) > 0 }

// needsRecomputation is false once the cursor has passed every use of its inputs, as after the first row of a function in FROM.
func (c *scrollState) needsRecomputation() bool {
	second := c.recomputation
	return second != nil && (second.reachedPosition == 0 || second.inputs.IsUsedAfterFirstRow()) && second.inputs.HasChanged()
}

// prepareMove precedes a move to position. If the inputs have changed, it discards the rows that the cursor has not reached,
// and continues as after MaterializeLazily. An error leaves the portal failed.
func (p *Portal) prepareMove(position int64) error {
	scroll := &p.scroll
	second := scroll.recomputation
	if !scroll.needsRecomputation() {
		if second != nil {
			second.reachedPosition = max(second.reachedPosition, position)
		}
		return nil
	}
	scroll.getEffectCount, scroll.startEffectCount = second.inputs.GetEffectCount, second.startEffectCount
	if second.reachedPosition > int64(len(scroll.rows)) {
		scroll.discardRecomputation()
		return nil
	}
	scroll.recomputation, scroll.source, p.HasFailed = nil, &second.Execution, true
	scroll.truncateRows(second.reachedPosition)
	scroll.staleCount = scroll.getStaleCount()
	err := scroll.watch.RecordReads(func() error { return second.inputs.RunUnchanged(p.skipReachedRows) })
	p.HasFailed = err != nil
	return err
}

// skipReachedRows advances the source past the stored rows, and verifies that it yields them in the same order.
func (p *Portal) skipReachedRows() error {
	columns := p.listRepeatableColumns()
	for _, stored := range p.scroll.rows {
		row, err := p.scroll.source.NextRow()
		if err != nil {
			return err
		} else if row == nil || slices.ContainsFunc(columns, func(index int) bool { return !types.AreIdentical(row[index], stored[index]) }) {
			return errUnrepeatableRows
		}
	}
	return nil
}

// listRepeatableColumns returns the indexes of the result columns that are not volatile, or of all if there is none.
func (p *Portal) listRepeatableColumns() []int {
	var repeatable, volatile []int
	for index := range p.Compiled.Columns {
		if targets := p.Compiled.Query.Targets; index < len(targets) && targets[index].Expr.IsVolatile() {
			volatile = append(volatile, index)
		} else {
			repeatable = append(repeatable, index)
		}
	}
	if repeatable == nil {
		return volatile
	}
	return repeatable
}
