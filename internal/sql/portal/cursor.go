package portal

import (
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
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
	// isLazy is set from MaterializeLazily until Persist.
	isLazy bool
	// account is nil for a cursor that streams.
	account      *admission.MemoryAccount
	rows         [][]types.Datum
	reservedSize int64
}

func (c *scrollState) release() {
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
	c.position = c.streamedRowCount + index
	if index == 0 || index > int64(len(c.rows)) {
		return nil
	}
	return c.rows[index-1]
}

// addRow charges a row to the tenant directly, because it can outlive the transaction.
func (c *scrollState) addRow(row []types.Datum) error {
	const rowOverhead = 24
	size := int64(rowOverhead + types.GetRowMemorySize(row))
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
	p.HasFailed = true
	err := scroll.readSource(position)
	p.HasFailed = err != nil
	return err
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

// seekRow moves a materialized cursor to position, and returns the row there or nil.
func (p *Portal) seekRow(position int64) ([]types.Datum, error) {
	if err := p.RoleGuard.CheckRole(); err != nil {
		return nil, err
	} else if err := p.computeRows(position); err != nil {
		return nil, err
	}
	return p.scroll.seek(position), nil
}

func (p *Portal) seekNextRow() ([]types.Datum, error) { return p.seekRow(p.scroll.position + 1) }

// MaterializeLazily makes the started query of p a cursor that can move in both directions. It computes each row once: when
// the cursor first reaches it, or in Persist.
func (p *Portal) MaterializeLazily(account *admission.MemoryAccount) {
	p.scroll.account, p.scroll.source, p.scroll.isLazy = account, &Execution{Cursor: p.Cursor}, true
	p.Cursor, p.ProduceRow = nil, p.seekNextRow
}

// NeedsPersist reports whether Persist must precede the commit of p's transaction.
func (p *Portal) NeedsPersist() bool { return p.IsHoldable && p.scroll.isLazy }

// IsMaterializedLazily is true from MaterializeLazily until Persist.
func (p *Portal) IsMaterializedLazily() bool { return p.scroll.isLazy }

// Persist computes the remaining rows of a lazily materialized cursor, unless that has failed. It cannot be repeated.
func (p *Portal) Persist() (err error) {
	if p.HasFailed {
		p.scroll.release()
	} else {
		err = p.computeRows(math.MaxInt64)
	}
	p.scroll.isLazy = false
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

// StartMotion returns the function that yields the rows which node passes.
func (p *Portal) StartMotion(node *pg.FetchStmt) func() ([]types.Datum, error) {
	var startErr error
	if node.Direction == pg.FetchDirection_FETCH_ABSOLUTE && p.scroll.account != nil && node.HowMany < 0 {
		_, startErr = p.seekRow(math.MaxInt64)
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
