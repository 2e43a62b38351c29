package command

import (
	"cmp"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The bits of DeclareCursorStmt.Options.
const (
	cursorBinary   = 0x01
	cursorScroll   = 0x02
	cursorNoScroll = 0x04
	cursorHold     = 0x20
)

func (e *Executor) declareCursor(declaration *portal.Portal, node *pg.DeclareCursorStmt) error {
	cursor := &portal.Portal{Binding: declaration.Binding, IsHoldable: node.Options&cursorHold != 0, CanSuspend: true}
	cursor.Formats = ""
	if node.Options&cursorBinary != 0 {
		cursor.Formats = output.Formats([]byte{byte(output.FormatBinary)})
	}
	cursor.IsNoScroll = node.Options&cursorNoScroll != 0
	if !cursor.IsHoldable && !e.Runner.IsInAnyBlock() {
		return transaction.NewBlockRequiredError("DECLARE CURSOR")
	}
	defer e.discardUnregistered(node.Portalname, cursor)
	if err := e.bindAndStartQuery(cursor, node.Query, "SELECT"); err != nil {
		return err
	}
	if cursor.Compiled.ModifiesData {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "DECLARE CURSOR must not contain data-modifying statements in WITH")
	}
	cursor.IsStarted, cursor.Result.Formats = true, cursor.Formats
	// Later statements may write what follows from the cursor's rows.
	err := e.Runner.RequireLocksForReads(declaration.IsLast)
	if !declaration.IsLast {
		err = e.Runner.RequireLocks()
	}
	switch {
	case err != nil:
	case node.Options&(cursorScroll|cursorHold) == 0:
		err = e.readAhead(cursor)
	case cursor.Compiled.Volatility == builtins.Volatile && (e.Runner.IsBlock() || !declaration.IsLast):
		// A row that is never fetched has no side effect.
		cursor.MaterializeLazily(e.environment.Meter.GetMemoryAccount())
	default:
		err = e.materializeCursor(cursor)
	}
	if err != nil {
		return err
	}
	if err := e.Runner.TakeCursorSnapshot(); err != nil {
		return err
	}
	if err := e.prepareFetch(); err != nil {
		return err
	}
	return e.Portals.AddPortal(node.Portalname, cursor)
}

// readAhead keeps the commits after the start of p out of its rows, if p can be suspended and the snapshot would not do that.
func (e *Executor) readAhead(p *portal.Portal) error {
	if p.RoleGuard == nil || !e.Runner.AdvancesSnapshot() {
		return nil
	}
	return p.Cursor.ReadAhead()
}

// TakeBoundQueries returns the portals that must start before next runs, since a query sees its transaction as of Bind.
// next is nil for a Sync within a block.
func (e *Executor) TakeBoundQueries(next *portal.Portal) []*portal.Portal {
	if next != nil && (next.Statement.CanEndFailure() || next.Statement.IsBegin()) || e.Runner.CheckNotFailed() != nil {
		return nil
	}
	return e.Portals.TakeUnstarted(next)
}

// StartBoundQueries makes cursors of the result of TakeBoundQueries.
func (e *Executor) StartBoundQueries(bound []*portal.Portal) error {
	isFinished := false
	defer func() {
		for _, p := range bound {
			// As in PostgreSQL, a query that writes starts with its first Execute.
			if !isFinished || p.Compiled.ModifiesData {
				p.Rewind()
			}
		}
	}()
	for _, p := range bound {
		p.CanSuspend = true
		if err := e.startPortal(p); err != nil {
			return err
		}
		if err := e.readAhead(p); err != nil {
			return err
		}
		p.Result.Formats = p.Formats
	}
	err := e.Runner.TakeCursorSnapshot()
	if err == nil {
		err = e.prepareFetch()
	}
	isFinished = err == nil
	return err
}

// discardUnregistered releases the rows of a cursor that has failed to open. It is deferred, because limits can panic.
func (e *Executor) discardUnregistered(name string, cursor *portal.Portal) {
	if e.Portals.GetPortal(name) != cursor {
		cursor.Rewind()
	}
}

func (e *Executor) materializeCursor(cursor *portal.Portal) error {
	return cursor.Materialize(e.environment.Meter.GetMemoryAccount(), func(addRow func([]types.Datum) error) error {
		for {
			row, err := cursor.NextRow()
			if row == nil {
				return err
			}
			if err := addRow(row); err != nil {
				return err
			}
		}
	})
}

// prepareFetch verifies the database before the position of a portal changes, which cannot be undone.
func (e *Executor) prepareFetch() error { return e.Runner.PrepareFetch() }

// startMotion returns the cursor that node names, and the function that yields the rows which node passes.
func (e *Executor) startMotion(node *pg.FetchStmt, prepare func() error) (*portal.Portal, func() ([]types.Datum, error), error) {
	cursor, err := e.Portals.FindPortal(node.Portalname)
	if err != nil {
		return nil, nil, err
	}
	if !cursor.IsStarted {
		cursor.CanSuspend = true
		if err := e.startPortal(cursor); err != nil {
			cursor.Rewind()
			return nil, nil, err
		}
	}
	if cursor.HasFailed || cursor.HasUndeliveredRows {
		return nil, nil, portal.ErrNotRunnable
	}
	if err := prepare(); err != nil {
		return nil, nil, err
	}
	return cursor, cursor.StartMotion(node), nil
}

// startFetch runs FETCH or MOVE.
func (e *Executor) startFetch(p *portal.Portal, node *pg.FetchStmt) error {
	cursor, produceRow, err := e.startMotion(node, e.prepareFetch)
	if err != nil {
		return err
	}
	p.HasRowCount, p.FetchedCursor, cursor.HasUndeliveredRows = true, cursor, true
	if !node.Ismove {
		p.Command, p.Result, p.ProduceRow = "FETCH", cursor.Result, produceRow
		return nil
	}
	for p.Command = "MOVE"; ; p.RowCount++ {
		if row, err := produceRow(); row == nil {
			return err
		}
	}
}

func (e *Executor) closeCursor(name string) (string, error) {
	if err := e.Runner.RecordEffect(transaction.EffectIrreversible); err != nil {
		return "", err
	}
	if name == "" {
		e.Portals.DiscardPortals(0)
		return "CLOSE CURSOR ALL", nil
	}
	_, err := e.Portals.FindPortal(name)
	e.Portals.ClosePortal(name)
	return "CLOSE CURSOR", err
}

// The cursors that PL/pgSQL opens are portals of the session, so a function can return one to the client.

func (h *host) OpenCursor(name string, statement *exec.Statement, fill func(addRow func([]types.Datum) error) error) (string, error) {
	guard := exec.NewRoleGuard(h.environment, &statement.Binding)
	return h.addRoutineCursor(name, statement.Columns, portal.Execution{RoleGuard: guard}, func(cursor *portal.Portal) error {
		return guard.WatchWrite(func() error { return cursor.Materialize(h.environment.Meter.GetMemoryAccount(), fill) })
	})
}

func (h *host) OpenStreamingCursor(name string, statement *exec.Statement, rows *exec.Cursor, isBuffered bool) (string, error) {
	return h.addRoutineCursor(name, statement.Columns, portal.Execution{Compiled: statement, Cursor: rows}, func(cursor *portal.Portal) (err error) {
		if cursor.RoleGuard, err = rows.AllowSuspension(); err != nil || !isBuffered {
			return err
		} else if err := rows.ReadAhead(); err != nil {
			return err
		}
		cursor.MaterializeLazily(h.environment.Meter.GetMemoryAccount())
		return nil
	})
}

func (h *host) addRoutineCursor(name string, columns []plan.Column, execution portal.Execution, prepare func(*portal.Portal) error) (string, error) {
	if name == "" {
		h.unnamedCursorCount++
		name = fmt.Sprintf("<unnamed portal %d>", h.unnamedCursorCount)
	}
	cursor := &portal.Portal{IsRoutineCursor: true, Execution: execution}
	cursor.Statement, cursor.Result = compiler.EmptyStatement, output.Result{ReturnsRows: true, Columns: columns}
	cursor.IsStarted, cursor.Command, cursor.HasRowCount = true, "SELECT", true
	cursor.IsNoScroll = cursor.IsLocking()
	defer (*Executor)(h).discardUnregistered(name, cursor)
	err := h.Runner.RecordEffect(transaction.EffectUnrepeatable)
	if err == nil {
		err = prepare(cursor)
	}
	if err == nil {
		err = h.Portals.AddPortal(name, cursor)
	}
	if err != nil {
		return "", err
	}
	return name, nil
}

// detachRoutineCursors precedes a routine's COMMIT or ROLLBACK, after which no cursor may read from the transaction.
func (e *Executor) detachRoutineCursors(loopCursorNames []string) (err error) {
	var loopCursors []*portal.Portal
	for _, name := range loopCursorNames {
		cursor := e.Portals.GetPortal(name)
		switch {
		case cursor == nil:
			continue
		case cursor.IsMaterializedLazily():
			err = cursor.Persist()
		case cursor.Cursor != nil && !cursor.HasFailed:
			err = e.materializeCursor(cursor)
		}
		if err != nil {
			return err
		}
		loopCursors = append(loopCursors, cursor)
	}
	e.Portals.ExpireRoutineCursors(loopCursors)
	return nil
}

// prepareCursorChange precedes a change of the named cursor, which only a retry of the unit that opened it can undo.
func (e *Executor) prepareCursorChange(name string) error {
	cursor := e.Portals.GetPortal(name)
	if err := e.Runner.RecordEffect(transaction.EffectSession); err != nil || e.Runner.IsRetryScopeCursor(cursor) {
		return err
	}
	// A portal is marked as failed while it runs, so a routine cannot change the cursor that calls it.
	if cursor != nil && cursor.HasFailed {
		return portal.ErrNotRunnable
	}
	return e.prepareFetch()
}

func (h *host) MoveCursor(request *pg.FetchStmt) (reached plpgsql.CursorPosition, err error) {
	e := (*Executor)(h)
	cursor, produceRow, err := e.startMotion(request, func() error { return e.prepareCursorChange(request.Portalname) })
	if err != nil {
		return reached, err
	}
	for reached.Columns = cursor.Result.Columns; ; reached.RowCount++ {
		row, err := produceRow()
		if row == nil {
			return reached, cmp.Or(err, e.environment.Meter.Step(int(reached.RowCount)))
		}
		reached.Row = row
	}
}

func (h *host) CloseCursor(name string) error {
	if _, err := h.Portals.FindPortal(name); err != nil {
		return err
	}
	if err := (*Executor)(h).prepareCursorChange(name); err != nil {
		return err
	}
	h.Portals.ClosePortal(name)
	return nil
}
