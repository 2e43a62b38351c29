package portal

import (
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// scrollState is the position of a cursor and, for SCROLL or WITH HOLD, all its rows. Other cursors stream.
type scrollState struct {
	// position is 0 before the first row, and the row count plus 1 after the last.
	position int64
	// streamedRowCount is the number of rows that precede rows.
	streamedRowCount int64
	// source, if set, computes the rows that follow rows.
	source *Execution
	// getEffectCount is set from MaterializeLazily until Persist, and returned startEffectCount at first.
	getEffectCount   func() int
	startEffectCount int
	// environment is set from MaterializeLazily until Persist. It had rowIdentity for the rows after outdatedRowCount.
	environment *exec.Environment
	rowIdentity any
	// dependsOnIdentity is set once the computation of a row has read the role or the search_path.
	dependsOnIdentity bool
	// spareSource is nil, or set from KeepSpareSource until it becomes source or the transaction ends.
	spareSource *spareSource
	// retention is that of the query of spareSource.
	retention exec.Retention
	// hasEffects is set once the computation of a row has had one.
	hasEffects bool
	// outdatedRowCount is the number of first rows that PostgreSQL may compute again, with another result.
	outdatedRowCount int64
	// recomputation is nil, or set from KeepRecomputation until it becomes source or the transaction ends.
	recomputation *recomputation
	// rewindCheck and hasSessionChanged are nil, or set from KeepRewindCheck and WatchSession until the transaction ends.
	rewindCheck       *recomputation
	hasSessionChanged func() bool
	// reachedRowCount is the number of first rows that the cursor has reached.
	reachedRowCount int64
	// account is nil for a cursor that streams.
	account      *admission.MemoryAccount
	rows         [][]types.Datum
	reservedSize int64
}

func (c *scrollState) release() {
	c.stopWatchingInputs()
	if c.source != nil {
		c.source.CloseCursor()
		c.source = nil
	}
	if c.account != nil {
		c.account.Release(c.reservedSize)
		c.rows, c.reservedSize = nil, 0
	}
}

// seek moves a materialized cursor to position, and returns the row there or nil.
func (c *scrollState) seek(position int64) []types.Datum {
	index := min(max(position-c.streamedRowCount, 0), int64(len(c.rows))+1)
	c.position, c.reachedRowCount = c.streamedRowCount+index, max(c.reachedRowCount, min(index, int64(len(c.rows))))
	if index == 0 || index > int64(len(c.rows)) {
		return nil
	}
	return c.rows[index-1]
}

func getStoredRowSize(row []types.Datum) int64 {
	const rowOverhead = 24
	return int64(rowOverhead + types.GetRowMemorySize(row))
}

// truncateRows keeps the first count rows.
func (c *scrollState) truncateRows(count int64) {
	c.rows = slices.Clone(c.rows[:count])
	var keptSize int64
	for _, row := range c.rows {
		keptSize += getStoredRowSize(row)
	}
	releasedSize := max(c.reservedSize-keptSize, 0)
	c.account.Release(releasedSize)
	c.reservedSize -= releasedSize
}

// addRow charges a row to the tenant directly, because it can outlive the transaction.
func (c *scrollState) addRow(row []types.Datum) error {
	size := getStoredRowSize(row)
	if err := c.account.Reserve(size); err != nil {
		return err
	}
	c.reservedSize += size
	stored := make([]types.Datum, len(row))
	for index, value := range row {
		stored[index] = value.Clone()
	}
	c.rows = append(c.rows, stored)
	return nil
}

// computeRows extends the rows of a materialized cursor up to position. An error leaves the portal failed.
func (p *Portal) computeRows(position int64) error {
	scroll := &p.scroll
	if scroll.source == nil {
		return nil
	}
	p.HasFailed = true
	scroll.markRowsOfOtherIdentity()
	previousEffectCount := scroll.getEffectCount()
	if environment := scroll.environment; environment != nil {
		readCount := environment.GetIdentityReadCount()
		defer func() {
			scroll.dependsOnIdentity = scroll.dependsOnIdentity || p.Compiled.DependsOnIdentity(environment, readCount)
		}()
	}
	for scroll.source != nil && int64(len(scroll.rows)) < position {
		row, err := scroll.source.NextRow()
		if row != nil && err == nil {
			err = scroll.addRow(row)
		}
		if err != nil {
			return err
		} else if row == nil {
			scroll.source = nil
		}
	}
	p.HasFailed, scroll.hasEffects = false, scroll.hasEffects || scroll.getEffectCount() != previousEffectCount
	return nil
}

// Whether PostgreSQL calls a volatile function again for the same row depends on its plan. These errors replace the cases
// in which that would matter.
var (
	errRepeatedFetch = sqlstate.Unsupportedf("fetching a row of a query that calls functions again after its transaction has changed data, a sequence or the session").
				WithHint("Store the query's rows in a temporary table, and declare the cursor on that.")
	errRewindAtCommit = sqlstate.Unsupportedf("committing a scrollable WITH HOLD cursor whose fetched rows have had side effects").
				WithHint("Declare the cursor NO SCROLL, or close it before COMMIT.")
)

func (c *scrollState) markRowsOfOtherIdentity() {
	if c.environment == nil {
		return
	}
	identity := c.environment.GetComparableIdentity()
	if identity != c.rowIdentity && c.dependsOnIdentity {
		c.outdatedRowCount = int64(len(c.rows))
	}
	c.rowIdentity = identity
}

func (c *scrollState) markOutdatedRows() {
	c.markRowsOfOtherIdentity()
	if c.getEffectCount != nil && c.getEffectCount() != c.startEffectCount {
		c.outdatedRowCount = int64(len(c.rows))
	}
}

// seekRow moves a materialized cursor to position, and returns the row there or nil.
func (p *Portal) seekRow(position int64) ([]types.Datum, error) {
	if err := p.prepareMove(position); err != nil {
		return nil, err
	} else if err := p.continueUnderNewIdentity(position); err != nil {
		return nil, err
	} else if p.scroll.isSessionOutdated(position) {
		return nil, errSessionChanged
	}
	p.scroll.markOutdatedRows()
	if 0 < position && position <= p.scroll.outdatedRowCount {
		return nil, errRepeatedFetch
	} else if err := p.computeRows(position); err != nil {
		return nil, err
	}
	if position > 0 {
		p.scroll.applyRetention()
	}
	return p.scroll.seek(position), nil
}

func (p *Portal) seekNextRow() ([]types.Datum, error) {
	if p.scroll.position == 0 {
		p.scroll.restartUnderNewIdentity()
	}
	return p.seekRow(p.scroll.position + 1)
}

// MaterializeLazily makes the started query of p a cursor that can move in both directions. It computes each row when
// the cursor first reaches it, or in Persist. The result of getEffectCount changes with each side effect of the session,
// whose environment is given.
func (p *Portal) MaterializeLazily(account *admission.MemoryAccount, getEffectCount func() int, environment *exec.Environment) {
	p.scroll.environment, p.scroll.rowIdentity = environment, environment.GetComparableIdentity()
	p.scroll.account, p.scroll.source = account, &Execution{Cursor: p.Cursor}
	p.scroll.getEffectCount, p.scroll.startEffectCount = getEffectCount, getEffectCount()
	p.Cursor, p.ProduceRow = nil, p.seekNextRow
}

// NeedsPersist reports whether Persist must precede the commit of p's transaction.
func (p *Portal) NeedsPersist() bool {
	scroll := &p.scroll
	return p.IsHoldable && (scroll.getEffectCount != nil || scroll.needsRecomputation() || scroll.needsRewindCheck() ||
		scroll.isSessionOutdated(math.MaxInt64) || p.isRewindOutdated())
}

// isRewindOutdated reports whether PostgreSQL's COMMIT would compute the fetched rows of p again under another session state.
func (p *Portal) isRewindOutdated() bool {
	return !p.IsNoScroll && p.scroll.hasSessionChanged != nil && p.scroll.hasSessionChanged()
}

// IsMaterializedLazily is true from MaterializeLazily until Persist.
func (p *Portal) IsMaterializedLazily() bool { return p.scroll.getEffectCount != nil }

// Persist computes the remaining rows of a lazily materialized cursor, unless that has failed. It cannot be repeated.
func (p *Portal) Persist() (err error) {
	scroll := &p.scroll
	switch {
	case p.HasFailed:
		scroll.release()
	case scroll.hasEffects && !p.IsNoScroll:
		return errRewindAtCommit
	case p.IsHoldable && (!p.IsNoScroll || scroll.position == 0) && scroll.canRestart():
		err = p.recomputeAtCommit()
	default:
		if err = p.checkRewind(); err == nil {
			err = p.prepareMove(0)
		}
		if err == nil && p.IsHoldable && !p.IsNoScroll && scroll.needsSpareSource() {
			err = p.confirmStoredRows()
		}
		if err == nil {
			err = p.continueUnderNewIdentity(math.MaxInt64)
		}
		isRewindOutdated := p.isRewindOutdated()
		if err == nil && (scroll.isSessionOutdated(math.MaxInt64) || isRewindOutdated && p.Compiled.CanWrite) {
			err = errSessionChanged
		} else if err == nil {
			if isRewindOutdated {
				scroll.outdatedRowCount, scroll.hasSessionChanged = int64(len(scroll.rows)), nil
			}
			scroll.markOutdatedRows()
			err = p.computeRows(math.MaxInt64)
		}
	}
	scroll.getEffectCount, scroll.environment = nil, nil
	scroll.discardSpareSource()
	return err
}

// IsLocking reports whether p has the plan of a query with a locking clause.
func (p *Portal) IsLocking() bool { return p.Compiled != nil && p.Compiled.LocksRows }

// Materialize makes p a cursor that can move in both directions, over the rows that fill adds. A cursor that has
// streamed rows must be IsNoScroll.
func (p *Portal) Materialize(account *admission.MemoryAccount, fill func(addRow func([]types.Datum) error) error) error {
	p.scroll.account, p.scroll.streamedRowCount = account, p.scroll.position
	err := fill(p.scroll.addRow)
	p.IsExhausted, p.ProduceRow = false, p.seekNextRow
	return err
}

const scrollHint = "Declare it with SCROLL option to enable backward scan."

var (
	errForwardOnly = sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "cursor can only scan forward").WithHint(scrollHint)
	// errImplicitScroll is for a cursor that PostgreSQL would scroll if its plan allows that.
	errImplicitScroll = sqlstate.Unsupportedf("a backward scan of a cursor without SCROLL").WithHint(scrollHint)
)

// moveCursor moves a cursor to position, and returns the row there or nil.
func moveCursor(cursor *Portal, position int64) (row []types.Datum, err error) {
	scroll := &cursor.scroll
	switch isBackward := position <= scroll.position && position != 0 || position < scroll.position; {
	case isBackward && cursor.IsNoScroll:
		return nil, errForwardOnly
	case scroll.account != nil:
		return cursor.seekRow(position)
	case isBackward:
		return nil, errImplicitScroll
	}
	for scroll.position < position && !cursor.IsExhausted && err == nil {
		row, err = cursor.NextRow()
		scroll.position++
	}
	return row, err
}

// planFetch returns the position of the first row of a FETCH, the distance between its rows, and their number.
func planFetch(scroll *scrollState, node *pg.FetchStmt) (first, stride, count int64) {
	// FETCH ALL has the largest int64 as its count.
	distance := min(max(node.HowMany, -math.MaxInt64/2), math.MaxInt64/2)
	switch node.Direction {
	case pg.FetchDirection_FETCH_ABSOLUTE:
		if distance < 0 {
			distance += scroll.streamedRowCount + int64(len(scroll.rows)) + 1
			if scroll.account == nil {
				distance = -1
			}
		}
		return distance, 0, 1
	case pg.FetchDirection_FETCH_RELATIVE:
		return scroll.position + distance, 0, 1
	case pg.FetchDirection_FETCH_BACKWARD:
		distance = -distance
	}
	switch {
	case distance > 0:
		return scroll.position + 1, 1, distance
	case distance < 0:
		return scroll.position - 1, -1, -distance
	}
	return scroll.position, 0, 1
}

// StartMotion returns the function that yields the rows which node passes.
func (p *Portal) StartMotion(node *pg.FetchStmt) func() ([]types.Datum, error) {
	if node.Direction == pg.FetchDirection_FETCH_ABSOLUTE || p.scroll.position == 0 {
		p.scroll.restartUnderNewIdentity()
	}
	var startErr error
	if node.Direction == pg.FetchDirection_FETCH_ABSOLUTE && node.HowMany < 0 {
		if startErr = p.prepareMove(math.MaxInt64); startErr == nil {
			startErr = p.computeRows(math.MaxInt64)
		}
	}
	position, stride, remainingCount := planFetch(&p.scroll, node)
	return func() ([]types.Datum, error) {
		if remainingCount == 0 || startErr != nil {
			return nil, startErr
		}
		row, err := moveCursor(p, position)
		position, remainingCount = position+stride, remainingCount-1
		return row, err
	}
}
