package command

import (
	"cmp"
	"fmt"
	"strings"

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
		return err
	case node.Options&(cursorScroll|cursorHold) == 0:
	case cursor.Compiled.Volatility == builtins.Volatile && (e.Runner.IsBlock() || !declaration.IsLast):
		if err := e.materializeVolatileCursor(cursor, node.Query); err != nil {
			return err
		}
	default:
		if err := e.materializeRepeatableCursor(cursor, node.Query); err != nil {
			return err
		}
	}
	if err := e.Runner.TakeCursorSnapshot(); err != nil {
		return err
	}
	if err := e.prepareFetch(); err != nil {
		return err
	}
	return e.Portals.AddPortal(node.Portalname, cursor)
}

// materializeRepeatableCursor is materializeBeforeFetch for a query that can be computed again under another role or search_path.
func (e *Executor) materializeRepeatableCursor(cursor *portal.Portal, query *pg.Node) error {
	readCount := e.environment.GetIdentityReadCount()
	if err := e.materializeBeforeFetch(cursor); err != nil || !canComputeAgain(cursor.Compiled) ||
		!cursor.Compiled.DependsOnIdentity(e.environment, readCount) {
		return err
	}
	second := &portal.Portal{Binding: cursor.Binding, CanSuspend: true}
	err := e.bindAndStartQuery(second, query, "SELECT")
	if err != nil {
		return err
	}
	cursor.KeepSpareSource(second.Cursor, e.environment)
	return second.Cursor.FoldConstantCalls()
}

// canComputeAgain reports whether a second execution of statement has no side effect.
func canComputeAgain(statement *exec.Statement) bool {
	return statement.Volatility != builtins.Volatile && !statement.ModifiesData && !statement.LocksRows
}

// materializeVolatileCursor leaves the rows of a held cursor to FETCH and COMMIT only if they have side effects, because their
// reads could fail the COMMIT.
func (e *Executor) materializeVolatileCursor(cursor *portal.Portal, query *pg.Node) error {
	if cursor.IsHoldable {
		if hasRun, err := e.Runner.Cursors.RunWithoutEffects(func() error { return e.precomputeCursor(cursor, query) }); hasRun {
			return err
		}
	}
	cursor.MaterializeLazily(e.environment.Meter.GetMemoryAccount(), e.Runner.Cursors.GetEffectCount, e.environment)
	return nil
}

// precomputeCursor is materializeBeforeFetch for a query whose volatile routines must see the later writes of its transaction.
func (e *Executor) precomputeCursor(cursor *portal.Portal, query *pg.Node) error {
	if !cursor.Compiled.CanWrite {
		return e.materializeBeforeFetch(cursor)
	}
	reads, err := e.Runner.Cursors.WatchReads(func() error { return e.materializeBeforeFetch(cursor) }, cursor.HasStoredRows)
	if reads == nil {
		return err
	}
	second := &portal.Portal{Binding: cursor.Binding, CanSuspend: true}
	if err := e.bindAndStartQuery(second, query, "SELECT"); err != nil {
		return err
	}
	cursor.KeepRecomputation(second.Cursor, reads)
	if cursor.IsNoScroll || !reads.IsUsedAfterFirstRow() {
		return nil
	}
	third := &portal.Portal{Binding: cursor.Binding, CanSuspend: true}
	if err := e.bindAndStartQuery(third, query, "SELECT"); err != nil {
		return err
	}
	cursor.KeepRewindCheck(third.Cursor, reads)
	return nil
}

// materializeBeforeFetch is materializeCursor for rows that PostgreSQL computes at FETCH, under the session's state at that time.
func (e *Executor) materializeBeforeFetch(cursor *portal.Portal) error {
	watch := portal.NewSessionWatch(e.environment, cursor.Compiled)
	err := watch.RecordReads(func() error { return e.materializeCursor(cursor) })
	cursor.WatchSession(watch)
	return err
}

// recordSettingRead adds a setting to Environment.SessionReads. Beyond the limits, any change of the settings counts.
func (e *Executor) recordSettingRead(name string) {
	const maxReadCount, maxNameSize = 16, 128
	switch reads := e.environment.SessionReads; {
	case reads == nil || reads[name] != nil:
	case len(reads) >= maxReadCount || len(name) > maxNameSize:
		reads[e] = func() any { return e.Runner.Session.GetSettings() }
	default:
		retainedName := strings.Clone(name)
		reads[retainedName] = func() any {
			value, isDefined := e.getSetting(retainedName)
			return [2]any{value, isDefined}
		}
	}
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

func (h *host) OpenCursor(name string, statement *exec.Statement, fill func(addRow func([]types.Datum) error) error,
	startAgain func() (*exec.Cursor, error)) (string, error) {
	return h.addRoutineCursor(name, statement.Columns, portal.Execution{}, func(cursor *portal.Portal) error {
		environment := h.environment
		watch, readCount := portal.NewSessionWatch(environment, statement), environment.GetIdentityReadCount()
		err := watch.RecordReads(func() error { return cursor.Materialize(environment.Meter.GetMemoryAccount(), fill) })
		if err != nil || !statement.CallsSessionFunctions() && !statement.DependsOnIdentity(environment, readCount) {
			return err
		}
		watch.LimitToRoutineInputs(canComputeAgain(statement))
		cursor.WatchSession(watch)
		return h.keepSpareSource(cursor, statement, startAgain)
	})
}

// keepSpareSource lets cursor compute its rows again for the role that fetches, unless statement can have side effects.
func (h *host) keepSpareSource(cursor *portal.Portal, statement *exec.Statement, startAgain func() (*exec.Cursor, error)) error {
	if !canComputeAgain(statement) {
		return nil
	}
	second, err := startAgain()
	if err != nil {
		return err
	}
	cursor.Compiled = statement
	cursor.KeepSpareSource(second, h.environment)
	return second.FoldConstantCalls()
}

func (h *host) OpenStreamingCursor(name string, statement *exec.Statement, rows *exec.Cursor, isBuffered bool,
	startAgain func() (*exec.Cursor, error)) (string, error) {
	return h.addRoutineCursor(name, statement.Columns, portal.Execution{Compiled: statement, Cursor: rows}, func(cursor *portal.Portal) error {
		if err := rows.FoldConstantCalls(); err != nil || !isBuffered {
			return err
		}
		// With a constant effect count, a repeated fetch returns the buffered row.
		cursor.MaterializeLazily(h.environment.Meter.GetMemoryAccount(), func() int { return 0 }, h.environment)
		return h.keepSpareSource(cursor, statement, startAgain)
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
