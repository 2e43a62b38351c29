// Package portal holds a session's prepared statements, portals and cursors.
package portal

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// portalOverhead is the size of a portal and its step, without arguments.
const portalOverhead = 512

// ErrNotRunnable reports a portal that has failed, is running, or has no rows to fetch.
var ErrNotRunnable = sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "portal cannot be run")

// Options says how to execute a portal.
type Options struct {
	// MaxRowCount suspends the portal after that many rows. Zero is no limit.
	MaxRowCount int
	// Describe puts the description before the rows. It then costs no round trip, unlike a separate description.
	Describe bool
	// IsLast says that Sync follows. An implicit transaction then commits before the statement completes, with no
	// separate round trip for the statement's checks.
	IsLast bool
	// IsFlushed says that Flush follows, and that Sync has not arrived.
	IsFlushed bool
	// IsSimple is set for a statement of a simple query, which describes only a result that has rows.
	IsSimple bool
}

// Binding is the input of a portal.
type Binding struct {
	compiler.Binding
	// Prepared is nil unless the arguments were bound to a prepared statement.
	Prepared *Prepared
	// Executed is the statement that EXECUTE has found.
	Executed *Prepared
	Formats  output.Formats
	// IsFirstUse is set if Prepared was unused at the Bind. Only the retry of such a portal can replace the statement's description.
	IsFirstUse bool
}

// Portal is an executable binding: a protocol portal, a statement of a simple query, or a cursor.
type Portal struct {
	Binding
	// IsHoldable is set for a cursor that outlives its transaction, and IsRoutineCursor for one that PL/pgSQL opened.
	IsHoldable, IsRoutineCursor bool
	// IsNoScroll is set for a cursor that was declared NO SCROLL.
	IsNoScroll bool
	// CanSuspend is set, before the portal starts, if other statements can run before its last row.
	CanSuspend bool
	// IsLast is Options.IsLast of the execution that starts the portal.
	IsLast bool
	serial Serial
	// reservedSize is what the tenant's memory account holds for a named portal, and planSize is its plan's part of that.
	reservedSize, planSize int64
	Execution
}

// Execution is the state of a portal that has started. Its zero value is a portal that has not.
type Execution struct {
	// HasFailed is also set while the portal produces a row.
	IsStarted, IsExhausted, HasFailed bool
	// HasUndeliveredRows is set while the client fetches. It stays set after an error, which discards the rows that
	// the portal has passed, so the portal cannot continue.
	HasUndeliveredRows bool
	// FetchedCursor is the cursor of a FETCH or a MOVE.
	FetchedCursor *Portal
	Result        output.Result
	// Command is the tag, without the row count if HasRowCount is set.
	Command     string
	HasRowCount bool
	// A query has Compiled, and a Cursor until it is exhausted.
	Compiled *exec.Statement
	Cursor   *exec.Cursor
	// RoleGuard is set for a query that can be suspended, until its transaction ends.
	RoleGuard *exec.RoleGuard
	// RowCount is the number of rows that a finished statement has affected.
	RowCount int64
	// ProduceRow, if set, yields the rows of a utility statement.
	ProduceRow func() ([]types.Datum, error)
	scroll     scrollState
	// inlineParameters spares a short parameter list an allocation.
	inlineParameters [4]types.Datum
}

// NextRow returns nil after the last row.
func (e *Execution) NextRow() (row []types.Datum, err error) {
	if e.HasFailed {
		return nil, ErrNotRunnable
	}
	// A panic leaves the execution failed.
	e.HasFailed = true
	switch {
	case e.Cursor != nil:
		row, err = e.Cursor.Next()
	case e.ProduceRow != nil && !e.IsExhausted:
		row, err = e.ProduceRow()
	}
	e.HasFailed, e.IsExhausted = false, row == nil
	if e.Cursor != nil && row == nil {
		e.RowCount = e.Cursor.GetRowCount()
		e.CloseCursor()
	}
	e.HasFailed = err != nil
	return row, err
}

// MarkDelivered states that the output holds every row that the execution has passed.
func (e *Execution) MarkDelivered() {
	e.HasUndeliveredRows = false
	if e.FetchedCursor != nil {
		e.FetchedCursor.HasUndeliveredRows = false
	}
}

// HasWrites reports whether a finished statement is known to have written a row.
func (e *Execution) HasWrites() bool {
	return e.Compiled != nil && e.HasRowCount && e.RowCount > 0 && e.Command != "SELECT"
}

// CloseCursor abandons a cursor that has panicked, because closing returns it to a pool that tenants share.
func (e *Execution) CloseCursor() {
	if e.Cursor != nil && !e.HasFailed {
		e.Cursor.Close()
	}
	e.Cursor = nil
}

// AppendTag appends the command tag of an exhausted portal.
func (e *Execution) AppendTag(tag []byte) []byte {
	tag = append(tag, e.Command...)
	if e.Command == "INSERT" {
		tag = append(tag, " 0"...)
	}
	if e.HasRowCount {
		tag = strconv.AppendInt(append(tag, ' '), e.RowCount, 10)
	}
	return tag
}

// Rewind returns the portal to its state before the first execution.
func (p *Portal) Rewind() {
	p.CloseCursor()
	p.scroll.release()
	p.Execution = Execution{}
}

// GetMemorySize returns the bytes that p retains before it starts.
func (p *Portal) GetMemorySize() int { return portalOverhead + p.GetArgumentSize() }

// GetPlanSize returns the bytes that p retains through its plan. A small plan counts as none, since it is normally shared.
func (p *Portal) GetPlanSize() int {
	const minPlanSize = 32 << 10
	if p.Compiled == nil || p.Compiled.GetMemorySize() < minPlanSize {
		return 0
	}
	return p.Compiled.GetMemorySize()
}

// GetInputSize returns the bytes of p's statement and arguments, as the client has sent them.
func (p *Portal) GetInputSize() int {
	if p.OriginalText != "" {
		return len(p.OriginalText)
	}
	size := len(p.Statement.Text)
	for index := range p.Arguments {
		size += len(p.Arguments[index].Value)
	}
	return size
}

// GetSerial returns the serial of a registered portal, and otherwise zero.
func (p *Portal) GetSerial() Serial { return p.serial }

// DecodeArguments converts the portal's arguments to the types that its plan expects.
func (p *Portal) DecodeArguments(settings *types.Settings, parameterTypes []*types.Type) ([]types.Datum, error) {
	if len(p.Arguments) == 0 {
		return nil, nil
	}
	parameters := slices.Grow(p.inlineParameters[:0], len(p.Arguments))[:len(p.Arguments)]
	for index, argument := range p.Arguments {
		var err error
		switch expected := parameterTypes[index]; {
		case argument.IsNull:
		case argument.Format == output.FormatText:
			if err = types.CheckEncoding(argument.Value); err == nil {
				parameters[index], err = expected.ParseText(settings, argument.Value)
			}
		default:
			parameters[index], err = expected.ParseBinary(types.NewText(argument.Value).GetBytes())
		}
		if err == nil && !argument.IsNull {
			// Only the type of a domain has a modifier.
			parameters[index], err = parameterTypes[index].ApplyTypmod(parameters[index], false)
		}
		if err != nil {
			located := *sqlstate.Convert(err)
			located.Where = fmt.Sprintf("portal parameter $%d", index+1)
			return nil, &located
		}
	}
	return parameters, nil
}
