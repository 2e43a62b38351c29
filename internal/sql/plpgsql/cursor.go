package plpgsql

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// boundCursor is the query of a variable that is declared as CURSOR FOR.
type boundCursor struct {
	query *fragment
	// argumentSlots are the variables that the query reads its arguments from.
	argumentSlots []int
}

// parseCursorDeclaration parses what follows the name in "name [[NO] SCROLL] CURSOR [(arguments)] FOR query".
func (p *bodyParser) parseCursorDeclaration(name string) *boundCursor {
	p.skipScrollOption()
	p.expect("cursor")
	cursor, outerNames, outerLabel := new(boundCursor), p.names, p.label
	p.label = name
	if p.accept("(") {
		for len(cursor.argumentSlots) == 0 || p.accept(",") {
			argument := variable{name: p.parseIdentifier(), declaredType: p.parseType(",", ")")}
			cursor.argumentSlots = append(cursor.argumentSlots, p.declare(argument))
		}
		p.expect(")")
	}
	if !p.accept("for", "is") {
		p.failNear("syntax error")
	}
	cursor.query = p.parseSQL(p.readExpressionText(";"))
	cursor.query.isCursor = true
	p.names, p.label = outerNames, outerLabel
	return cursor
}

// skipScrollOption ignores SCROLL and NO SCROLL, because createCursor decides whether a cursor can move backward.
func (p *bodyParser) skipScrollOption() {
	if p.accept("no") {
		p.expect("scroll")
	} else {
		p.accept("scroll")
	}
}

// parseCursorVariable returns the slot of a variable of type refcursor.
func (p *bodyParser) parseCursorVariable() int {
	named := p.parseTarget()
	if declared := p.program.variables[named.slot]; len(named.fields) > 0 || !declared.declaredType.Is(types.RefCursor) {
		p.failf(sqlstate.DatatypeMismatch, `variable "%s" must be of type cursor or refcursor`, declared.name)
	}
	return named.slot
}

// parseCursorArguments parses the argument list, if any, of the bound cursor in slot.
func (p *bodyParser) parseCursorArguments(slot int) rowSource {
	declared := p.program.variables[slot]
	cursor := declared.cursor
	arguments := make([]*fragment, len(cursor.argumentSlots))
	if p.accept("(") {
		for position := 0; position == 0 || p.accept(","); position++ {
			index := position
			if matches(p.peekSecond(), ":=", "=>") {
				name := p.parseIdentifier()
				index = slices.IndexFunc(cursor.argumentSlots, func(slot int) bool { return p.program.variables[slot].name == name })
				p.advance()
			}
			if index < 0 || index >= len(arguments) || arguments[index] != nil {
				p.failf(sqlstate.SyntaxError, `argument %d of cursor "%s" is unknown or repeated`, position+1, declared.name)
			}
			arguments[index] = p.parseExpression(",", ")")
		}
		p.expect(")")
	}
	if slices.Contains(arguments, nil) {
		p.failf(sqlstate.SyntaxError, `not enough arguments for cursor "%s"`, declared.name)
	}
	return func(f *frame) (*query, []types.Datum, error) {
		for i, argument := range arguments {
			if err := f.initializeVariable(&target{slot: cursor.argumentSlots[i]}, argument); err != nil {
				return nil, nil, err
			}
		}
		planned, err := f.prepare(cursor.query)
		return planned, f.values, err
	}
}

func (p *bodyParser) parseOpen() action {
	slot := p.parseCursorVariable()
	var open rowSource
	if p.program.variables[slot].cursor != nil {
		open = p.parseCursorArguments(slot)
	} else {
		p.skipScrollOption()
		p.expect("for")
		open = p.parseRowSource(";", true)
	}
	return func(f *frame) (jump, error) { return jump{}, f.openCursor(slot, open) }
}

// openCursor opens a cursor. If the variable in slot is NULL, it receives a generated name.
func (f *frame) openCursor(slot int, open rowSource) error {
	if declared := f.variables[slot]; declared.isConstant && f.values[slot].IsNull() {
		return sqlstate.Errorf(sqlstate.ErrorInAssignment, `variable "%s" is declared CONSTANT`, declared.name)
	}
	if err := f.environment.RecordEffect(); err != nil {
		return err
	}
	planned, parameters, err := open(f)
	if err != nil {
		return err
	}
	name, err := f.createCursor(f.values[slot].GetText(), planned, parameters)
	if err != nil {
		return err
	}
	return f.setVariable(slot, types.NewText(name))
}

// createCursor runs a write to its end. Any other cursor keeps the rows that it has passed, so that it can move backward and outlive
// a transaction, unless they lock or, where the transaction cannot end, have side effects.
func (f *frame) createCursor(name string, planned *query, parameters []types.Datum) (string, error) {
	if planned.ModifiesData {
		return f.runtime.host.OpenCursor(name, planned.Statement, func(addRow func([]types.Datum) error) error {
			_, err := f.runQuery(planned, parameters, func(row []types.Datum) (bool, error) { return true, addRow(row) })
			return err
		})
	}
	// The execution can outlive the routine's variables.
	rows, err := f.startQuery(planned, planned.copyParameters(parameters))
	if err != nil {
		return "", err
	} else if err := rows.ChargeParameters(); err != nil {
		rows.Close()
		return "", err
	}
	isBuffered := !planned.LocksRows && (planned.Volatility != builtins.Volatile || f.canEndTransaction())
	return f.runtime.host.OpenStreamingCursor(name, planned.Statement, rows, isBuffered)
}

// copyParameters returns deep copies of the parameters that q uses, and NULL for the others.
func (q *query) copyParameters(parameters []types.Datum) []types.Datum {
	copies := make([]types.Datum, len(q.ParameterTypes))
	for index, parameterType := range q.ParameterTypes {
		if parameterType != nil {
			copies[index] = parameters[index].Clone()
		}
	}
	return copies
}

func (f *frame) getCursorName(slot int) (string, error) {
	if err := f.environment.RecordEffect(); err != nil {
		return "", err
	}
	if f.values[slot].IsNull() {
		return "", sqlstate.Errorf(sqlstate.NullValueNotAllowed, `cursor variable "%s" is null`, f.variables[slot].name)
	}
	return f.values[slot].GetText(), nil
}

func (p *bodyParser) parseClose() action {
	slot := p.parseCursorVariable()
	return func(f *frame) (jump, error) { return jump{}, f.closeCursor(slot) }
}

func (f *frame) closeCursor(slot int) error {
	name, err := f.getCursorName(slot)
	if err != nil {
		return err
	}
	return f.runtime.host.CloseCursor(name)
}

// cursorMotion is the direction clause of FETCH or MOVE. count, if set, replaces fixedCount.
type cursorMotion struct {
	direction  pg.FetchDirection
	fixedCount int64
	count      *fragment
}

var nextRowMotion = cursorMotion{direction: pg.FetchDirection_FETCH_FORWARD, fixedCount: 1}

// parseMotion also reports whether the motion can pass more than one row.
func (p *bodyParser) parseMotion() (motion cursorMotion, isMultiple bool) {
	motion = nextRowMotion
	switch {
	case p.accept("next") || p.isAt("from", "in"):
	case p.accept("prior"):
		motion.direction = pg.FetchDirection_FETCH_BACKWARD
	case p.accept("first"):
		motion.direction = pg.FetchDirection_FETCH_ABSOLUTE
	case p.accept("last"):
		motion.direction, motion.fixedCount = pg.FetchDirection_FETCH_ABSOLUTE, -1
	case p.accept("absolute"):
		motion.direction, motion.count = pg.FetchDirection_FETCH_ABSOLUTE, p.parseExpression("from", "in")
	case p.accept("relative"):
		motion.direction, motion.count = pg.FetchDirection_FETCH_RELATIVE, p.parseExpression("from", "in")
	case !p.isAt("forward", "backward", "all") && matches(p.peekSecond(), ";", "into", "."):
		return motion, false
	default:
		if !p.accept("forward") && p.accept("backward") {
			motion.direction = pg.FetchDirection_FETCH_BACKWARD
		}
		isMultiple = !p.isAt("from", "in")
		if p.accept("all") {
			motion.fixedCount = math.MaxInt64
		} else if isMultiple {
			motion.count = p.parseExpression("from", "in")
		}
	}
	p.accept("from", "in")
	return motion, isMultiple
}

// parseFetch parses FETCH or, if isMove is set, MOVE.
func (p *bodyParser) parseFetch(isMove bool) action {
	motion, isMultiple := p.parseMotion()
	slot := p.parseCursorVariable()
	var targets []*target
	if !isMove {
		p.expect("into")
		targets = p.parseTargetList()
		if isMultiple {
			p.failf(sqlstate.FeatureNotSupported, "FETCH statement cannot return multiple rows")
		}
	}
	return func(f *frame) (jump, error) {
		rowCount, err := f.moveCursor(slot, motion, targets)
		if err == nil {
			f.setRowCountAndFound(rowCount)
		}
		return jump{}, err
	}
}

// moveCursor assigns the row that the cursor reaches, or NULLs, to targets. It returns the number of rows passed.
func (f *frame) moveCursor(slot int, motion cursorMotion, targets []*target) (int64, error) {
	name, err := f.getCursorName(slot)
	if err != nil {
		return 0, err
	}
	request := &pg.FetchStmt{Portalname: name, Direction: motion.direction, HowMany: motion.fixedCount}
	if motion.count != nil {
		count, err := f.evaluateAs(motion.count, types.Int4)
		if err != nil {
			return 0, err
		}
		if count.IsNull() {
			return 0, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "relative or absolute cursor position is null")
		}
		request.HowMany = count.GetInt()
	}
	reached, err := f.runtime.host.MoveCursor(request)
	if err != nil || targets == nil {
		return reached.RowCount, err
	}
	if err := f.checkCursorColumns(targets, reached.Columns); err != nil {
		return 0, err
	}
	return reached.RowCount, f.assignRow(targets, reached.Row, makeRowType(reached.Columns))
}

// parseCursorLoop parses "record IN cursor [(arguments)]" if that follows, and otherwise returns nil.
func (p *bodyParser) parseCursorLoop() iterator {
	var recordName string
	var slot int
	isCursorLoop := p.tryParse(func() bool {
		if !isIdentifier(p.token) || !matches(p.peekSecond(), "in") {
			return false
		}
		recordName = p.parseIdentifier()
		p.advance()
		if !isIdentifier(p.token) {
			return false
		}
		var nameCount int
		slot, nameCount = p.names.resolve(p.parseDottedName(), p.program.variables)
		return nameCount > 0 && p.program.variables[slot].declaredType.Is(types.RefCursor)
	})
	if !isCursorLoop {
		return nil
	}
	if p.program.variables[slot].cursor == nil {
		p.failf(sqlstate.SyntaxError, "cursor FOR loop must use a bound cursor variable")
	}
	open := p.parseCursorArguments(slot)
	targets := []*target{{slot: p.declare(variable{name: recordName, declaredType: types.AnyRecord})}}
	return func(f *frame, runBody func() (bool, error)) error {
		givenName := f.values[slot]
		err := f.openCursor(slot, open)
		outerNames := f.runtime.loopCursorNames
		f.runtime.loopCursorNames = append(f.runtime.loopCursorNames, f.values[slot].GetText())
		defer func() { f.runtime.loopCursorNames = outerNames }()
		for isContinued := true; isContinued && err == nil; {
			var rowCount int64
			if rowCount, err = f.moveCursor(slot, nextRowMotion, targets); rowCount == 0 || err != nil {
				break
			}
			isContinued, err = runBody()
		}
		if err != nil {
			return err
		}
		return cmp.Or(f.closeCursor(slot), f.setVariable(slot, givenName))
	}
}
