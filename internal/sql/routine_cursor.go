package sql

import (
	"cmp"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sql/types"
)

// The cursors that PL/pgSQL opens are portals of the session, so a function can return one to the client.

func (h *host) OpenCursor(name string, columns []plan.Column, fill func(addRow func([]types.Datum) error) error) (string, error) {
	s := h.getSession()
	if err := cmp.Or(s.checkNotBorrowing(), s.checkRepeatable()); err != nil {
		return "", err
	}
	if name == "" {
		s.unnamedCursorCount++
		name = fmt.Sprintf("<unnamed portal %d>", s.unnamedCursorCount)
	}
	cursor := &portal{binding: binding{statement: emptyStatement}}
	cursor.isStarted, cursor.command, cursor.hasRowCount = true, "SELECT", true
	cursor.result, cursor.produceRow, cursor.scroll.account = Result{ReturnsRows: true, Columns: columns}, cursor.scroll.nextRow, s.tenant.memory
	err := fill(cursor.scroll.addRow)
	if err == nil {
		err = s.addPortal(name, cursor)
	}
	if err != nil {
		cursor.rewind()
		return "", err
	}
	if s.unit.firstCursorSerial == 0 {
		s.unit.firstCursorSerial = cursor.serial
	}
	return name, nil
}

// isUnitCursor reports whether a routine opened cursor in the current unit, whose restart therefore discards it.
func (s *Session) isUnitCursor(cursor *portal) bool {
	return cursor != nil && cursor.statement == emptyStatement && s.unit.firstCursorSerial != 0 && cursor.serial >= s.unit.firstCursorSerial
}

// discardUnitCursors closes the cursors that routines opened in the current unit.
func (s *Session) discardUnitCursors() {
	for name, cursor := range s.portals {
		if s.isUnitCursor(cursor) {
			s.ClosePortal(name)
		}
	}
}

// prepareCursorChange precedes a change of the named cursor, which only a restart of the unit that opened it can undo.
func (s *Session) prepareCursorChange(name string) error {
	if err := s.checkNotBorrowing(); err != nil || s.isUnitCursor(s.portals[name]) {
		return err
	}
	// A portal is marked as failed while it runs, so a routine cannot change the cursor that calls it.
	if cursor := s.portals[name]; cursor != nil && cursor.hasFailed {
		return errPortalFailed
	}
	return s.prepareFetch()
}

func (h *host) MoveCursor(request *pg.FetchStmt) (reached plpgsql.CursorPosition, err error) {
	s := h.getSession()
	cursor, produceRow, err := s.startMotion(request, func() error { return s.prepareCursorChange(request.Portalname) })
	if err != nil {
		return reached, err
	}
	for reached.Columns = cursor.result.Columns; ; reached.RowCount++ {
		row, err := produceRow()
		if row == nil {
			return reached, cmp.Or(err, s.meter.Step(int(reached.RowCount)))
		}
		reached.Row = row
	}
}

func (h *host) CloseCursor(name string) error {
	s := h.getSession()
	if _, err := s.findPortal(name); err != nil {
		return err
	}
	if err := s.prepareCursorChange(name); err != nil {
		return err
	}
	s.ClosePortal(name)
	return nil
}
