package sql

import (
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The bits of DeclareCursorStmt.Options.
const (
	cursorBinary = 0x01
	cursorScroll = 0x02
	cursorHold   = 0x20
)

// scrollState is the position of a cursor and, for SCROLL or WITH HOLD, all its rows. Other cursors stream.
type scrollState struct {
	// position is 0 before the first row, and the row count plus 1 after the last.
	position int64
	// account is nil for a cursor that streams.
	account      *admission.MemoryAccount
	rows         [][]types.Datum
	reservedSize int64
}

func (c *scrollState) release() {
	if c.account != nil {
		c.account.Release(c.reservedSize)
		c.rows, c.reservedSize = nil, 0
	}
}

// seek moves a materialized cursor to position, and returns the row there or nil.
func (c *scrollState) seek(position int64) []types.Datum {
	c.position = min(max(position, 0), int64(len(c.rows))+1)
	if c.position == 0 || c.position > int64(len(c.rows)) {
		return nil
	}
	return c.rows[c.position-1]
}

func (s *Session) declareCursor(declaration *portal, node *pg.DeclareCursorStmt) (err error) {
	cursor := &portal{binding: declaration.binding, isHoldable: node.Options&cursorHold != 0}
	if cursor.formats = ""; node.Options&cursorBinary != 0 {
		cursor.formats = Formats([]byte{byte(FormatBinary)})
	}
	if !cursor.isHoldable && len(declaration.statement.query.statements) == 1 {
		if err := s.requireBlock("DECLARE CURSOR"); err != nil {
			return err
		}
	}
	defer func() {
		if err != nil {
			cursor.rewind()
		}
	}()
	if err := s.bindAndStartQuery(cursor, node.Query, "SELECT"); err != nil {
		return err
	}
	if cursor.compiled.ModifiesData {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "DECLARE CURSOR must not contain data-modifying statements in WITH")
	}
	cursor.isStarted, cursor.result.Formats = true, cursor.formats
	if node.Options&(cursorScroll|cursorHold) != 0 {
		if err := s.materializeCursor(cursor); err != nil {
			return err
		}
	}
	if err := s.prepareFetch(); err != nil {
		return err
	}
	return s.addPortal(node.Portalname, cursor)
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

// nextRow moves a materialized cursor forward.
func (c *scrollState) nextRow() ([]types.Datum, error) { return c.seek(c.position + 1), nil }

func (s *Session) materializeCursor(cursor *portal) error {
	cursor.scroll.account = s.tenant.memory
	for {
		row, err := cursor.nextRow()
		if row == nil {
			cursor.isExhausted, cursor.produceRow = false, cursor.scroll.nextRow
			return err
		}
		if err := cursor.scroll.addRow(row); err != nil {
			return err
		}
	}
}

var errForwardOnly = sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "cursor can only scan forward").
	WithHint("Declare it with SCROLL option to enable backward scan.")

// moveCursor moves a cursor to position, and returns the row there or nil.
func moveCursor(cursor *portal, position int64) (row []types.Datum, err error) {
	scroll := &cursor.scroll
	if scroll.account != nil {
		return scroll.seek(position), nil
	}
	if position <= scroll.position && position != 0 || position < scroll.position {
		return nil, errForwardOnly
	}
	for scroll.position < position && !cursor.isExhausted && err == nil {
		row, err = cursor.nextRow()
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
			distance += int64(len(scroll.rows)) + 1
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

// startMotion returns the cursor that node names, and the function that yields the rows which node passes.
func (s *Session) startMotion(node *pg.FetchStmt, prepare func() error) (*portal, func() ([]types.Datum, error), error) {
	cursor, err := s.findPortal(node.Portalname)
	if err != nil {
		return nil, nil, err
	}
	if !cursor.isStarted {
		if err := s.startPortal(cursor); err != nil {
			cursor.rewind()
			return nil, nil, err
		}
	}
	if cursor.hasFailed {
		return nil, nil, errPortalFailed
	}
	if err := prepare(); err != nil {
		return nil, nil, err
	}
	position, stride, remainingCount := planFetch(&cursor.scroll, node)
	return cursor, func() ([]types.Datum, error) {
		if remainingCount == 0 {
			return nil, nil
		}
		row, err := moveCursor(cursor, position)
		position, remainingCount = position+stride, remainingCount-1
		return row, err
	}, nil
}

// startFetch runs FETCH or MOVE.
func (s *Session) startFetch(p *portal, node *pg.FetchStmt) error {
	cursor, produceRow, err := s.startMotion(node, s.prepareFetch)
	if err != nil {
		return err
	}
	p.hasRowCount = true
	if !node.Ismove {
		p.command, p.result, p.produceRow = "FETCH", cursor.result, produceRow
		return nil
	}
	for p.command = "MOVE"; ; p.rowCount++ {
		if row, err := produceRow(); row == nil {
			return err
		}
	}
}

func (s *Session) closeCursor(name string) (string, error) {
	s.unit.isIrreversible = true
	if name == "" {
		s.discardPortals(0)
		return "CLOSE CURSOR ALL", nil
	}
	_, err := s.findPortal(name)
	s.ClosePortal(name)
	return "CLOSE CURSOR", err
}
