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
	// watch is nil, or set from MaterializeLazily or WatchSession until Persist or the end of the transaction.
	watch *SessionWatch
	// staleCount is the number of first positions that belong to an earlier session state than that of watch.
	staleCount int64
	// spareSource is nil, or set from KeepSpareSource until it becomes source or the transaction ends.
	spareSource *spareSource
	// retention is that of the query of spareSource.
	retention exec.Retention
	// hasEffects is set once the computation of a row has had one.
	hasEffects bool
	// outdatedRowCount is the number of first rows that PostgreSQL may compute again, with another result because of a side effect.
	outdatedRowCount int64
	// recomputation is nil, or set from KeepRecomputation until it becomes source or the transaction ends.
	recomputation *recomputation
	// rewindCheck is nil, or set from KeepRewindCheck until the transaction ends.
	rewindCheck *recomputation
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
	if scroll.source == nil || int64(len(scroll.rows)) >= position {
		return nil
	}
	p.HasFailed, scroll.staleCount = true, scroll.getStaleCount()
	previousEffectCount := scroll.getEffectCount()
	if err := scroll.watch.RecordReads(func() error { return scroll.readSource(position) }); err != nil {
		return err
	}
	p.HasFailed, scroll.hasEffects = false, scroll.hasEffects || scroll.getEffectCount() != previousEffectCount
	return nil
}

func (c *scrollState) readSource(position int64) error {
	for int64(len(c.rows)) < position {
		row, err := c.source.NextRow()
		if err != nil {
			return err
		} else if row == nil {
			c.source = nil
			return nil
		} else if err := c.addRow(row); err != nil {
			return err
		}
	}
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

func (c *scrollState) markOutdatedRows() {
	if c.getEffectCount != nil && c.getEffectCount() != c.startEffectCount {
		c.outdatedRowCount = int64(len(c.rows))
	}
}

// seekRow moves a materialized cursor to position, and returns the row there or nil.
func (p *Portal) seekRow(position int64) ([]types.Datum, error) {
	if err := p.prepareMove(position); err != nil {
		return nil, err
	} else if err := p.ensureCurrentRows(position); err != nil {
		return nil, err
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

func (p *Portal) seekNextRow() ([]types.Datum, error) { return p.seekRow(p.scroll.position + 1) }

// MaterializeLazily makes the started query of p a cursor that can move in both directions. It computes each row when
// the cursor first reaches it, or in Persist. The result of getEffectCount changes with each side effect of the session,
// whose environment is given.
func (p *Portal) MaterializeLazily(account *admission.MemoryAccount, getEffectCount func() int, environment *exec.Environment) {
	p.scroll.watch = NewSessionWatch(environment, p.Compiled)
	p.scroll.account, p.scroll.source = account, &Execution{Cursor: p.Cursor}
	p.scroll.getEffectCount, p.scroll.startEffectCount = getEffectCount, getEffectCount()
	p.Cursor, p.ProduceRow = nil, p.seekNextRow
}

// NeedsPersist reports whether Persist must precede the commit of p's transaction.
func (p *Portal) NeedsPersist() bool {
	scroll := &p.scroll
	return p.IsHoldable && (scroll.getEffectCount != nil || scroll.needsRecomputation() || scroll.needsRewindCheck() ||
		scroll.watch.hasChanged())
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
	default:
		if err = p.checkRewind(); err == nil {
			err = p.prepareMove(0)
		}
		if err == nil {
			err = p.computeRemainingRows()
		}
	}
	scroll.getEffectCount, scroll.watch = nil, nil
	scroll.discardSpareSource()
	return err
}

// computeRemainingRows is the part of Persist that depends on the session state. PostgreSQL's COMMIT rewinds a held cursor
// without NO SCROLL, computes all its rows, and skips to its position.
func (p *Portal) computeRemainingRows() error {
	scroll := &p.scroll
	isRewindStale := p.IsHoldable && !p.IsNoScroll && scroll.getStaleCount() > 0
	if isRewindStale && scroll.canRestart() {
		return p.recomputeAtCommit()
	} else if isRewindStale {
		if err := p.useSpareSource(); err != nil {
			return err
		}
		isRewindStale = scroll.getStaleCount() > 0
	}
	if isRewindStale && p.Compiled.CanWrite {
		return errSessionChanged
	} else if err := p.ensureCurrentRows(math.MaxInt64); err != nil {
		return err
	}
	scroll.staleCount = scroll.getStaleCount()
	scroll.markOutdatedRows()
	err := p.computeRows(math.MaxInt64)
	if isRewindStale && p.Compiled.SelectsRowsBySession() {
		scroll.staleCount = math.MaxInt64
	}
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

func (p *Portal) isAfterLastRow() bool {
	if p.scroll.account == nil {
		return p.IsExhausted
	}
	return p.scroll.position > p.scroll.streamedRowCount+int64(len(p.scroll.rows))
}

// staysAfterLastRow reports whether node leaves a cursor at its end without running the query. In PostgreSQL, only a rewind
// leaves the end of an empty result.
func (p *Portal) staysAfterLastRow(node *pg.FetchStmt) bool {
	isAbsolute := node.Direction == pg.FetchDirection_FETCH_ABSOLUTE
	isEmpty := p.scroll.account != nil && !p.IsNoScroll && p.scroll.position == 1
	return node.HowMany == 0 && !isAbsolute || isEmpty && (!isAbsolute || node.HowMany < 0)
}

// canCountFromFirstRow reports whether a rewind can precede FETCH ABSOLUTE position: PostgreSQL rewinds if the first row is
// nearer than the current one, and otherwise counts from the current one, which matters only if the set of rows can differ.
func (p *Portal) canCountFromFirstRow(position int64) bool {
	scroll := &p.scroll
	return 0 <= position && position-1 <= min(scroll.position, int64(len(scroll.rows)))/2 || scroll.canRestart() && !p.Compiled.SelectsRowsBySession()
}

// StartMotion returns the function that yields the rows which node passes.
func (p *Portal) StartMotion(node *pg.FetchStmt) func() ([]types.Datum, error) {
	var startErr error
	if node.Direction == pg.FetchDirection_FETCH_ABSOLUTE && p.scroll.account != nil {
		if !p.IsNoScroll && p.scroll.getStaleCount() > 0 && p.canCountFromFirstRow(node.HowMany) {
			p.scroll.position = 0
		}
		if node.HowMany < 0 {
			_, startErr = p.seekRow(math.MaxInt64)
		}
	}
	position, stride, remainingCount := planFetch(&p.scroll, node)
	if p.isAfterLastRow() && p.staysAfterLastRow(node) {
		remainingCount = 0
	}
	return func() ([]types.Datum, error) {
		if remainingCount == 0 || startErr != nil {
			return nil, startErr
		}
		row, err := moveCursor(p, position)
		position, remainingCount = position+stride, remainingCount-1
		return row, err
	}
}
