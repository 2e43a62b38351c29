package sql

import (
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxPortalCount = 1000
	// portalOverhead is the size of a portal and its step, without arguments.
	portalOverhead = 512
)

// Argument is the value of a parameter as the client sent it.
type Argument struct {
	Value  string
	IsNull bool
	Format Format
}

// binding is a statement with its arguments.
type binding struct {
	statement *statement
	signature signature
	// prepared is nil unless the arguments were bound to a prepared statement.
	prepared  *preparedStatement
	arguments []Argument
	// originalText is the client's text if the arguments were its literals. Outside a transaction block, it is valid
	// only during ExecuteQuery.
	originalText string
	formats      Formats
}

// portal is an executable binding: a protocol portal, a statement of a simple query, or a cursor.
type portal struct {
	binding
	serial uint64
	// isHoldable is set for a cursor that outlives its transaction.
	isHoldable bool
	// reservedSize is what the tenant's memory account holds for a named portal.
	reservedSize int64
	execution
}

// execution is the state of a portal that has started. Its zero value is a portal that has not.
type execution struct {
	isStarted, isExhausted, hasFailed bool
	result                            Result
	// command is the tag, without the row count if hasRowCount is set.
	command     string
	hasRowCount bool
	// A query has compiled, and a cursor until it is exhausted.
	compiled *exec.Statement
	cursor   *exec.Cursor
	// rowCount is the number of rows that a finished statement has affected.
	rowCount int64
	// produceRow, if set, yields the rows of a utility statement.
	produceRow func() ([]types.Datum, error)
	scroll     scrollState
	// inlineParameters spares a short parameter list an allocation.
	inlineParameters [4]types.Datum
}

var errPortalFailed = sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "portal cannot be run")

// nextRow returns nil after the last row.
func (e *execution) nextRow() (row []types.Datum, err error) {
	if e.hasFailed {
		return nil, errPortalFailed
	}
	// A panic leaves the execution failed.
	e.hasFailed = true
	switch {
	case e.cursor != nil:
		row, err = e.cursor.Next()
	case e.produceRow != nil && !e.isExhausted:
		row, err = e.produceRow()
	}
	e.hasFailed, e.isExhausted = false, row == nil
	if e.cursor != nil && row == nil {
		e.rowCount = e.cursor.GetRowCount()
		e.closeCursor()
	}
	e.hasFailed = err != nil
	return row, err
}

// hasWrites reports whether a finished statement is known to have written a row.
func (e *execution) hasWrites() bool {
	return e.compiled != nil && e.hasRowCount && e.rowCount > 0 && e.command != "SELECT"
}

// closeCursor abandons a cursor that has panicked, because closing returns it to a pool that tenants share.
func (e *execution) closeCursor() {
	if e.cursor != nil && !e.hasFailed {
		e.cursor.Close()
	}
	e.cursor = nil
}

// rewind returns the portal to its state before the first execution.
func (p *portal) rewind() {
	p.closeCursor()
	p.scroll.release()
	p.execution = execution{}
}

// Bind creates a portal. An empty name replaces the unnamed one. It retains arguments and formats, but not the names.
func (s *Session) Bind(portalName, statementName string, arguments []Argument, formats Formats) error {
	return s.perform(func() error {
		bound, source, err := s.findPrepared(statementName)
		if err != nil {
			return err
		}
		if len(arguments) != bound.parameterCount {
			return sqlstate.Errorf(sqlstate.ProtocolViolation,
				`bind message supplies %d parameters, but prepared statement "%s" requires %d`,
				len(arguments), statementName, bound.parameterCount)
		}
		created := s.allocatePortal(portalName, source, bound.signature)
		created.prepared, created.arguments, created.formats = bound, arguments, formats
		return s.addPortal(portalName, created)
	})
}

// allocatePortal returns a portal that has not started. An unnamed one replaces the previous, and reuses the
// session's memory unless a retry may need that.
func (s *Session) allocatePortal(name string, source *statement, declared signature) *portal {
	if name == "" {
		s.ClosePortal("")
	}
	if name != "" || len(s.unit.steps) > 0 {
		return &portal{binding: binding{statement: source, signature: declared}}
	}
	s.reusedPortal.rewind()
	s.reusedPortal = portal{binding: binding{statement: source, signature: declared}}
	return &s.reusedPortal
}

func (s *Session) addPortal(name string, created *portal) error {
	s.serial++
	created.serial = s.serial
	if name == "" {
		s.unnamedPortal = created
		return nil
	}
	if s.portals[name] != nil {
		return sqlstate.Errorf(sqlstate.DuplicateCursor, `cursor "%s" already exists`, name)
	}
	if len(s.portals) >= maxPortalCount {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a session can have at most %d cursors", maxPortalCount)
	}
	created.reservedSize = int64(len(name) + created.getMemorySize() + created.statement.getMemorySize())
	if err := s.tenant.memory.Reserve(created.reservedSize); err != nil {
		return err
	}
	if s.portals == nil {
		s.portals = map[string]*portal{}
	}
	s.portals[strings.Clone(name)] = created
	return nil
}

// getMemorySize returns the bytes that p retains before it starts.
func (p *portal) getMemorySize() int {
	size := portalOverhead + len(p.arguments)*int(unsafe.Sizeof(Argument{}))
	for index := range p.arguments {
		size += len(p.arguments[index].Value)
	}
	return size
}

func (s *Session) findPortal(name string) (*portal, error) {
	found := s.unnamedPortal
	if name != "" {
		found = s.portals[name]
	}
	if found == nil {
		return nil, sqlstate.Errorf(sqlstate.InvalidCursorName, `cursor "%s" does not exist`, name)
	}
	return found, nil
}

// ClosePortal removes a portal, if it exists.
func (s *Session) ClosePortal(name string) {
	closed := s.unnamedPortal
	if name == "" {
		s.unnamedPortal = nil
	} else if closed = s.portals[name]; closed != nil {
		delete(s.portals, name)
		s.tenant.memory.Release(closed.reservedSize)
	}
	if closed != nil {
		closed.closeCursor()
		closed.scroll.release()
	}
}

// discardPortals closes the portals that were created after serial.
func (s *Session) discardPortals(serial uint64) {
	for name, candidate := range s.portals {
		if candidate.serial > serial {
			s.ClosePortal(name)
		}
	}
	if s.unnamedPortal != nil && s.unnamedPortal.serial > serial {
		s.ClosePortal("")
	}
}

// discardTransactionPortals closes the portals that end with their transaction.
func (s *Session) discardTransactionPortals() {
	s.ClosePortal("")
	if len(s.portals) == 0 {
		return
	}
	for name, candidate := range s.portals {
		if !candidate.isHoldable {
			s.ClosePortal(name)
		}
	}
}

// DescribePortal returns the result of a portal, under the latest catalog.
func (s *Session) DescribePortal(name string) (result Result, err error) {
	err = s.perform(func() error {
		described, err := s.findPortal(name)
		if err != nil {
			return err
		}
		if described.isStarted {
			result = described.result
			return nil
		}
		if err := s.checkNotFailed(described.statement); err != nil {
			return err
		}
		if result, err = s.describeStatement(described.statement, described.signature); err != nil {
			return err
		}
		result.Formats = described.formats
		if err := s.checkTransaction(); err != nil {
			return err
		}
		// A schema change before the execution must not alter what the client has seen.
		pinned := *described.prepared
		pinned.recordDescription(nil, result.Columns)
		described.prepared = &pinned
		return pinned.checkColumns(result.Columns)
	})
	return result, err
}

// decodeArguments converts the portal's arguments to the types that its plan expects.
func (s *Session) decodeArguments(p *portal, parameterTypes []*types.Type) ([]types.Datum, error) {
	if len(p.arguments) == 0 {
		return nil, nil
	}
	parameters := slices.Grow(p.inlineParameters[:0], len(p.arguments))[:len(p.arguments)]
	for index, argument := range p.arguments {
		var err error
		switch expected := parameterTypes[index]; {
		case argument.IsNull:
		case argument.Format == FormatText:
			if err = types.CheckEncoding(argument.Value); err == nil {
				parameters[index], err = expected.ParseText(&s.environment.Settings, argument.Value)
			}
		case p.prepared.parameterTypes != nil && !p.prepared.parameterTypes[index].Is(expected):
			return nil, ErrStaleStatement
		default:
			parameters[index], err = expected.ParseBinary(types.NewText(argument.Value).GetBytes())
		}
		if err != nil {
			located := *sqlstate.Convert(err)
			located.Where = fmt.Sprintf("portal parameter $%d", index+1)
			return nil, &located
		}
	}
	return parameters, nil
}
