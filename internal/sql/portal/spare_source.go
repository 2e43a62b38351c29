package portal

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// spareSource is a second execution of a query without side effects. It computes the rows of a cursor again, as PostgreSQL does,
// once the stored ones belong to another role or search_path.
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
		c.environment, c.hasSessionChanged = nil, nil
	} else if c.retention == exec.RetainsUnknownPart && c.spareSource != nil {
		c.spareSource.isCheckOnly = true
	}
}

// canRestart reports whether the stored rows are outdated, and spareSource can replace them.
func (c *scrollState) canRestart() bool { return c.needsSpareSource() && !c.spareSource.isCheckOnly }

// needsSpareSource reports whether the stored rows are outdated, and spareSource can compute them again.
func (c *scrollState) needsSpareSource() bool {
	spare := c.spareSource
	if spare == nil || spare.requiredHash != nil && *spare.requiredHash != spare.environment.Catalog.GetHash() {
		return false
	}
	c.markRowsOfOtherIdentity()
	return c.outdatedRowCount > 0 || c.hasSessionChanged != nil && c.hasSessionChanged()
}

// restartUnderNewIdentity replaces outdated rows by those of spareSource. It precedes a move that counts from the first row, because
// the number of rows can differ.
func (c *scrollState) restartUnderNewIdentity() {
	if !c.canRestart() {
		return
	}
	if c.source != nil {
		c.source.CloseCursor()
	}
	c.truncateRows(0)
	c.environment, c.hasSessionChanged = c.spareSource.environment, nil
	c.getEffectCount, c.startEffectCount = func() int { return 0 }, 0
	c.source, c.spareSource, c.position, c.reachedRowCount, c.outdatedRowCount = &c.spareSource.Execution, nil, 0, 0, 0
}

// continueUnderNewIdentity precedes any other move to position. The cursor keeps its position if spareSource repeats the rows that
// it has reached. An error leaves the portal failed.
func (p *Portal) continueUnderNewIdentity(position int64) error {
	scroll := &p.scroll
	if !scroll.needsSpareSource() || !scroll.isSessionOutdated(position) && (position <= 0 || position > scroll.outdatedRowCount) {
		return nil
	} else if scroll.spareSource.isCheckOnly {
		return p.confirmStoredRows()
	}
	reachedRows, previousPosition := scroll.rows[:scroll.reachedRowCount], scroll.position
	scroll.restartUnderNewIdentity()
	if err := p.computeRows(max(int64(len(reachedRows)), previousPosition)); err != nil {
		return err
	}
	if !slices.EqualFunc(reachedRows, scroll.rows, areRowsIdentical) {
		p.HasFailed = true
		return errRepeatedFetch
	}
	scroll.position, scroll.reachedRowCount = previousPosition, int64(len(reachedRows))
	return nil
}

func areRowsIdentical(a, b []types.Datum) bool { return slices.EqualFunc(a, b, types.AreIdentical) }

// confirmStoredRows uses up spareSource. If that repeats the stored rows, they are current whichever part PostgreSQL has kept.
// Otherwise they stay outdated. An error leaves the portal failed.
func (p *Portal) confirmStoredRows() error {
	scroll, spare := &p.scroll, p.scroll.spareSource
	defer scroll.discardSpareSource()
	environment, expectedRows := spare.environment, scroll.rows
	// Casts and date functions read the time zone without its name.
	reads, enclosingReads := exec.SessionReads{&environment.Location: func() any { return environment.Location.String() }}, environment.SessionReads
	environment.SessionReads = reads
	defer func() { environment.SessionReads = enclosingReads }()
	environment.RecordIdentityRead()
	if scroll.source == nil {
		expectedRows = append(slices.Clip(expectedRows), nil)
	}
	for _, expected := range expectedRows {
		row, err := spare.NextRow()
		if err != nil && !exec.IsCatchable(err) {
			p.HasFailed = true
			return err
		} else if err != nil || (row == nil) != (expected == nil) || !areRowsIdentical(row, expected) {
			return nil
		}
	}
	scroll.outdatedRowCount = 0
	if differsFromFirst := scroll.hasSessionChanged; differsFromFirst != nil {
		differsFromSecond := reads.Watch()
		scroll.hasSessionChanged = func() bool { return differsFromFirst() && differsFromSecond() }
	}
	return nil
}

// recomputeAtCommit replaces all rows of a held cursor for which canRestart holds, and keeps its position, as PostgreSQL's COMMIT does.
func (p *Portal) recomputeAtCommit() error {
	position := p.scroll.position
	if position > int64(len(p.scroll.rows)) {
		position = math.MaxInt64
	}
	p.scroll.restartUnderNewIdentity()
	err := p.computeRows(math.MaxInt64)
	p.scroll.seek(position)
	return err
}
