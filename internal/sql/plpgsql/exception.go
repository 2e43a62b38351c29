package plpgsql

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// others is the condition that matches every error but a failed assertion and a restriction.
const others sqlstate.Code = ""

// noActiveHandler is the SQLSTATE of a statement that needs a running exception handler.
const noActiveHandler sqlstate.Code = "0Z002"

// handler is one WHEN clause of an EXCEPTION section.
type handler struct {
	conditions []sqlstate.Code
	body       []statement
}

func (h *handler) isMatch(err *sqlstate.Error) bool {
	code := err.Code
	return slices.ContainsFunc(h.conditions, func(condition sqlstate.Code) bool {
		if condition == others {
			return code != sqlstate.AssertFailure && !isRestriction(err)
		}
		return condition == code || condition[2:] == "000" && condition[:2] == code[:2]
	})
}

// isRestriction reports whether PostgreSQL might have executed the statement. Only a handler that names the condition expects
// such an error. Any other would silently skip the statement.
func isRestriction(err *sqlstate.Error) bool {
	return err.Routine == sqlstate.RestrictionRoutine || sqlstate.HasCode(err, sqlstate.StatementTooComplex)
}

func isValidCode(text string) bool {
	return len(text) == 5 && strings.Trim(text, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}

func lookupCondition(name string) (sqlstate.Code, error) {
	code, isFound := sqlstate.CodeByCondition[name]
	if !isFound {
		return "", sqlstate.Errorf(sqlstate.UndefinedObject, `unrecognized exception condition "%s"`, name)
	}
	return code, nil
}

// parseCondition parses a condition name or SQLSTATE 'code', and returns the code with its spelling.
func (p *bodyParser) parseCondition() (code sqlstate.Code, text string) {
	if p.accept("sqlstate") {
		if text = p.parseString(); !isValidCode(text) {
			p.failf(sqlstate.SyntaxError, `invalid SQLSTATE code at or near "'%s'"`, text)
		}
		return sqlstate.Code(text), text
	}
	text = p.parseIdentifier()
	code, err := lookupCondition(text)
	p.check(err)
	return code, text
}

// parseHandlers parses an EXCEPTION section, and returns the action that runs body under it.
func (p *bodyParser) parseHandlers(body []statement) action {
	codeSlot := p.declare(variable{name: "sqlstate", declaredType: types.Text, isConstant: true})
	messageSlot := p.declare(variable{name: "sqlerrm", declaredType: types.Text, isConstant: true})
	var handlers []handler
	for p.expect("when"); len(handlers) == 0 || p.accept("when"); {
		var conditions []sqlstate.Code
		for len(conditions) == 0 || p.accept("or") {
			code := others
			if !p.accept("others") {
				code, _ = p.parseCondition()
			}
			conditions = append(conditions, code)
		}
		p.expect("then")
		handlers = append(handlers, handler{conditions, p.parseStatements("when", "end")})
	}
	return func(f *frame) (jump, error) {
		result, matched, err := f.runProtected(body, handlers)
		if matched == nil {
			return result, err
		}
		outer := f.caught
		defer func() { f.caught = outer }()
		f.caught = sqlstate.Convert(err)
		f.environment.RecordCaughtError(f.caught)
		f.values[codeSlot], f.values[messageSlot] = types.NewText(string(f.caught.Code)), types.NewText(f.caught.Message)
		return f.runStatements(matched.body)
	}
}

// runProtected runs body in a subtransaction. If a handler matches its error, it rolls back and returns that handler.
func (f *frame) runProtected(body []statement, handlers []handler) (jump, *handler, error) {
	// A pending violation of an earlier statement must not be caught here.
	if err := f.checkTransaction(); err != nil {
		return jump{}, nil, err
	}
	block := f.current
	savepoint, savepointSize := f.runtime.host.Savepoint()
	if err := f.charge(savepointSize); err != nil {
		return jump{}, nil, err
	}
	defer func() { _ = f.charge(-savepointSize) }() // A release cannot fail.
	result, err := func() (jump, error) {
		f.runtime.protectedDepth++
		f.protectedDepth++
		defer func() { f.runtime.protectedDepth--; f.protectedDepth-- }()
		return f.runStatements(body)
	}()
	if err == nil {
		f.runtime.host.ReleaseSavepoint(savepoint)
	}
	if !exec.IsCatchable(err) {
		return result, nil, err
	}
	// The error may stem from a provisional read, or follow a violation that is still pending.
	if earlier := f.checkTransaction(); earlier != nil && !sqlstate.HasCode(earlier, sqlstate.Convert(err).Code) {
		if err = earlier; !exec.IsCatchable(err) {
			return jump{}, nil, err
		}
	}
	for i := range handlers {
		if handlers[i].isMatch(sqlstate.Convert(err)) {
			err = f.addContext(err)
			f.current = block
			if err := f.runtime.host.RollbackTo(savepoint, err); err != nil {
				return jump{}, nil, err
			}
			return jump{}, &handlers[i], err
		}
	}
	return jump{}, nil, err
}

// stackedItems are the items of GET STACKED DIAGNOSTICS.
var stackedItems = map[string]func(*sqlstate.Error) string{
	"returned_sqlstate":    func(e *sqlstate.Error) string { return string(e.Code) },
	"message_text":         func(e *sqlstate.Error) string { return e.Message },
	"pg_exception_detail":  func(e *sqlstate.Error) string { return e.Detail },
	"pg_exception_hint":    func(e *sqlstate.Error) string { return e.Hint },
	"pg_exception_context": func(e *sqlstate.Error) string { return e.Where },
	"schema_name":          func(e *sqlstate.Error) string { return e.Schema },
	"table_name":           func(e *sqlstate.Error) string { return e.Table },
	"column_name":          func(e *sqlstate.Error) string { return e.Column },
	"constraint_name":      func(e *sqlstate.Error) string { return e.Constraint },
	"pg_datatype_name":     func(e *sqlstate.Error) string { return e.DataType },
}

// parseDiagnostics parses what follows GET.
func (p *bodyParser) parseDiagnostics() action {
	isStacked := p.accept("stacked")
	if !isStacked {
		p.accept("current")
	}
	p.expect("diagnostics")
	var items []func(*frame) error
	for len(items) == 0 || p.accept(",") {
		destination := p.parseWritableTarget()
		if declared := p.program.variables[destination.slot]; len(destination.fields) == 0 && declared.declaredType.Family == types.FamilyRecord {
			p.failf(sqlstate.SyntaxError, `"%s" is not a scalar variable`, declared.name)
		}
		if !p.accept("=", ":=") {
			p.failNear("syntax error")
		}
		items = append(items, p.parseDiagnosticsItem(destination, isStacked))
	}
	return func(f *frame) (_ jump, err error) {
		if isStacked && f.caught == nil {
			err = sqlstate.Errorf(noActiveHandler, "GET STACKED DIAGNOSTICS cannot be used outside an exception handler")
		}
		for i := 0; i < len(items) && err == nil; i++ {
			err = items[i](f)
		}
		return jump{}, err
	}
}

func (p *bodyParser) parseDiagnosticsItem(destination *target, isStacked bool) func(*frame) error {
	name := p.parseIdentifier()
	switch getText := stackedItems[name]; {
	case isStacked && getText != nil:
		return func(f *frame) error { return f.assign(destination, types.NewText(getText(f.caught)), types.Text) }
	case !isStacked && name == "row_count":
		return func(f *frame) error { return f.assign(destination, types.NewInt(f.rowCount), types.Int8) }
	case !isStacked && name == "pg_routine_oid":
		return func(f *frame) error {
			return f.assign(destination, types.NewInt(int64(f.program.function.OID)), types.Oid)
		}
	case !isStacked && name == "pg_context":
		return func(f *frame) error { return f.assign(destination, types.NewText(f.describeCallStack()), types.Text) }
	}
	p.failf(sqlstate.SyntaxError, "diagnostics item %s is not allowed in this GET DIAGNOSTICS", strings.ToUpper(name))
	return nil
}
