package portal

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// spareSource is a second execution of a query without side effects. It computes the rows of a cursor again, as PostgreSQL does,
// once the stored ones are stale.
type spareSource struct {
	Execution
	environment *exec.Environment
	// requiredHash is set if the query reads system relations, which must not show later schema changes.
	requiredHash *catalog.Hash
	// isCheckOnly is set once PostgreSQL may have kept a part of the results. The execution can then only confirm the stored rows.
	isCheckOnly bool
}

// KeepSpareSource follows Materialize or MaterializeLazily, and takes over second, a new execution of p.Compiled.
func (p *Portal) KeepSpareSource(second *exec.Cursor, environment *exec.Environment) {
	p.scroll.spareSource = &spareSource{Execution: Execution{Cursor: second}, environment: environment}
	p.scroll.retention = p.Compiled.GetRetention()
	if p.Compiled.ReadsSystemRelation() {
		p.scroll.spareSource.requiredHash = new(environment.Catalog.GetHash())
	}
}

func (c *scrollState) discardSpareSource() {
	if c.spareSource != nil {
		c.spareSource.CloseCursor()
		c.spareSource = nil
	}
}

// applyRetention follows a move at which PostgreSQL has run the query. The results that it keeps are not computed again.
func (c *scrollState) applyRetention() {
	if c.retention == exec.RetainsAll {
		c.discardSpareSource()
		c.watch, c.staleCount = nil, 0
	} else if c.retention == exec.RetainsUnknownPart && c.spareSource != nil {
		c.spareSource.isCheckOnly = true
	}
}

func (c *scrollState) hasUsableSpareSource() bool {
	spare := c.spareSource
	return spare != nil && (spare.requiredHash == nil || *spare.requiredHash == spare.environment.Catalog.GetHash())
}

// canRestart reports whether spareSource can replace the stored rows.
func (c *scrollState) canRestart() bool {
	return c.hasUsableSpareSource() && !c.spareSource.isCheckOnly
}

// restart discards the stored rows, and makes spareSource the source.
func (p *Portal) restart() {
	c := &p.scroll
	if c.source != nil {
		c.source.CloseCursor()
	}
	c.truncateRows(0)
	c.watch = NewSessionWatch(c.spareSource.environment, p.Compiled)
	c.getEffectCount, c.startEffectCount = func() int { return 0 }, 0
	c.source, c.spareSource, c.position, c.reachedRowCount, c.staleCount = &c.spareSource.Execution, nil, 0, 0, 0
}

// useSpareSource tries to make all positions current, and keeps that of the cursor. spareSource must repeat the rows up to there.
func (p *Portal) useSpareSource() error {
	scroll := &p.scroll
	if !scroll.hasUsableSpareSource() {
		return nil
	} else if scroll.spareSource.isCheckOnly {
		return p.confirmStoredRows()
	}
	position := scroll.position
	passedRows := scroll.rows[:min(position, int64(len(scroll.rows)))]
	p.restart()
	if err := p.computeRows(position); err != nil {
		return err
	} else if !slices.EqualFunc(passedRows, scroll.rows, areRowsIdentical) {
		return errSessionChanged
	}
	scroll.seek(position)
	return nil
}

func areRowsIdentical(a, b []types.Datum) bool { return slices.EqualFunc(a, b, types.AreIdentical) }

// confirmStoredRows uses up spareSource. If that repeats the stored rows, they are current whichever part PostgreSQL has kept.
// Otherwise they stay stale.
func (p *Portal) confirmStoredRows() error {
	scroll, spare, watch := &p.scroll, p.scroll.spareSource, p.scroll.watch
	defer scroll.discardSpareSource()
	expectedRows := scroll.rows
	if scroll.source == nil {
		expectedRows = append(slices.Clip(expectedRows), nil)
	}
	differsFromPrevious, hasSingleState := watch.differsFromLatest, scroll.staleCount == 0
	scroll.staleCount = scroll.getStaleCount()
	return watch.RecordReads(func() error {
		for _, expected := range expectedRows {
			row, err := spare.NextRow()
			if err != nil && !exec.IsCatchable(err) {
				return err
			} else if err != nil || (row == nil) != (expected == nil) || !areRowsIdentical(row, expected) {
				return nil
			}
		}
		scroll.staleCount = 0
		if hasSingleState {
			watch.differsFromPrevious = differsFromPrevious
		}
		return nil
	})
}

// recomputeAtCommit replaces all rows of a held cursor for which canRestart holds, and keeps its position, as PostgreSQL's COMMIT does.
func (p *Portal) recomputeAtCommit() error {
	position := p.scroll.position
	if position > int64(len(p.scroll.rows)) {
		position = math.MaxInt64
	}
	p.restart()
	err := p.computeRows(math.MaxInt64)
	p.scroll.seek(position)
	return err
}
