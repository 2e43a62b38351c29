package plpgsql

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (p *bodyParser) parseReturn() action {
	compiled := p.program
	if p.isAt("next", "query") {
		return p.parseSetReturn()
	}
	if !compiled.hasImplicitResult() {
		value := p.parseExpression(";")
		return func(f *frame) (jump, error) { return returnJump, f.setResult(value) }
	}
	switch {
	case p.isAt(";"):
	case compiled.function.ReturnsSet:
		p.check(sqlstate.Errorf(sqlstate.DatatypeMismatch, "RETURN cannot have a parameter in function returning set").
			WithHint("Use RETURN NEXT or RETURN QUERY."))
	case len(compiled.outputSlots) > 0:
		p.failf(sqlstate.DatatypeMismatch, "RETURN cannot have a parameter in function with OUT parameters")
	default:
		p.failf(sqlstate.DatatypeMismatch, "RETURN cannot have a parameter in function returning void")
	}
	return func(f *frame) (jump, error) { return returnJump, f.returnImplicitly() }
}

func (p *program) hasImplicitResult() bool {
	return p.function.ReturnsSet || len(p.outputSlots) > 0 || p.resultType.Is(types.Void)
}

// returnImplicitly sets the result of a routine that ends without returning an expression.
func (f *frame) returnImplicitly() error {
	switch compiled := f.program; {
	case compiled.isTrigger():
		return sqlstate.Errorf(sqlstate.FunctionExecutedNoReturnStatement, "control reached end of trigger procedure without RETURN")
	case !compiled.hasImplicitResult():
		return sqlstate.Errorf(sqlstate.FunctionExecutedNoReturnStatement, "control reached end of function without RETURN")
	case compiled.function.Language == catalog.LanguageSQL:
		f.result = types.Null
	case len(compiled.outputSlots) > 0:
		f.result = f.collectOutputs()
	default:
		f.result = types.VoidValue
	}
	return nil
}

func (f *frame) collectOutputs() types.Datum {
	slots := f.program.outputSlots
	if len(slots) == 1 {
		return f.shareVariable(slots[0])
	}
	values := make([]types.Datum, len(slots))
	for i, slot := range slots {
		values[i] = f.shareVariable(slot)
	}
	return types.NewRecord(f.program.resultType, values)
}

// setResult evaluates the expression of RETURN. The routine's own handlers must not catch the conversion to the result type, so
// under them it is left to runBody.
func (f *frame) setResult(expression *fragment) (err error) {
	if f.protectedDepth == 0 {
		// An earlier RETURN has set the type if closing its cursor loop failed and a handler caught that.
		f.unconvertedResultType = nil
		f.result, err = f.evaluateResult(expression)
	} else {
		f.result, f.unconvertedResultType, err = f.evaluateUnconvertedResult(expression, nil)
	}
	return err
}

func (f *frame) evaluateResult(expression *fragment) (types.Datum, error) {
	value, valueType, err := f.evaluateUnconvertedResult(expression, f.program.resultType.StripIntervalModifier())
	if err != nil {
		return types.Null, err
	}
	return f.convertResult(value, valueType)
}

// evaluateUnconvertedResult is evaluate for an argument of convertResult. After an error, the type is nil.
func (f *frame) evaluateUnconvertedResult(expression *fragment, preferredType *types.Type) (types.Datum, *types.Type, error) {
	value, valueType, err := f.evaluate(expression, preferredType)
	if err != nil {
		return types.Null, nil, err
	}
	if f.program.resultType.Family == types.FamilyRecord && !value.IsNull() && valueType.Family != types.FamilyRecord {
		return types.Null, nil, sqlstate.Errorf(sqlstate.DatatypeMismatch, "cannot return non-composite value from function returning composite type")
	}
	return value, valueType, nil
}

func (f *frame) convertResult(value types.Datum, valueType *types.Type) (types.Datum, error) {
	resultType := f.program.resultType
	if resultType.Family != types.FamilyRecord || value.IsNull() {
		return f.convert(value, valueType, resultType)
	}
	if rowType := value.GetRecord().Type; resultType != types.AnyRecord && rowType != resultType && (!rowType.Is(resultType) || !isNamedRowType(resultType)) {
		message := "returned record type does not match expected record type"
		if f.program.isTrigger() {
			message = "returned row structure does not match the structure of the triggering table"
		}
		if err := checkStructure(message, rowType.Fields, resultType.Fields); err != nil {
			return types.Null, err
		}
	}
	return f.convert(value, valueType, resultType)
}

// checkStructure fails with message unless two rows have the same column types.
func checkStructure(message string, returned, expected []types.Field) error {
	for i := range min(len(returned), len(expected)) {
		if actual := returned[i].Type; !actual.Is(expected[i].Type) && !actual.Is(types.Unknown) {
			return sqlstate.Errorf(sqlstate.DatatypeMismatch, "%s", message).WithDetail(
				"Returned type %s does not match expected type %s in column %d.", actual.FormatName(), expected[i].Type.FormatName(), i+1)
		}
	}
	if len(returned) != len(expected) {
		return sqlstate.Errorf(sqlstate.DatatypeMismatch, "%s", message).WithDetail(
			"Number of returned columns (%d) does not match expected column count (%d).", len(returned), len(expected))
	}
	return nil
}

// parseSetReturn parses what follows RETURN in RETURN NEXT and RETURN QUERY.
func (p *bodyParser) parseSetReturn() action {
	keyword := "QUERY"
	if p.isAt("next") {
		keyword = "NEXT"
	}
	p.advance()
	if !p.program.function.ReturnsSet {
		p.failf(sqlstate.DatatypeMismatch, "cannot use RETURN %s in a non-SETOF function", keyword)
	}
	if keyword == "QUERY" {
		open := p.parseRowSource(";", false)
		return func(f *frame) (jump, error) { return jump{}, f.returnQuery(open) }
	}
	if len(p.program.outputSlots) > 0 {
		if !p.isAt(";") {
			p.failf(sqlstate.DatatypeMismatch, "RETURN NEXT cannot have a parameter in function with OUT parameters")
		}
		return func(f *frame) (jump, error) { return jump{}, f.addResult(f.collectOutputs()) }
	}
	expression := p.parseExpression(";")
	return func(f *frame) (jump, error) {
		value, err := f.evaluateResult(expression)
		if err != nil {
			return jump{}, err
		}
		// RETURN NEXT turns a null composite value into a row of NULLs.
		if resultType := f.program.resultType; value.IsNull() && resultType.Fields != nil {
			value = types.NewRecord(resultType, make([]types.Datum, len(resultType.Fields)))
		}
		return jump{}, f.addResult(value)
	}
}

// addResult stores a copy of value, because a substring would retain its uncharged source.
func (f *frame) addResult(value types.Datum) error {
	f.resultSet = append(f.resultSet, value.Clone())
	return f.charge(value.GetMemorySize())
}

// listResultFields returns the columns that a query must have to yield the routine's results, or nil if any will do.
func (p *program) listResultFields() []types.Field {
	if p.resultType.Family == types.FamilyRecord {
		return p.resultType.Fields
	}
	return []types.Field{{Type: p.resultType}}
}

// makeResult converts a row of planned, whose columns match listResultFields, to one result.
func (f *frame) makeResult(planned *query, row []types.Datum) (types.Datum, error) {
	if resultType := f.program.resultType; resultType.Family != types.FamilyRecord {
		return f.convert(row[0], planned.Columns[0].Type, resultType)
	}
	return f.convertRecord(types.NewRecord(planned.rowType, slices.Clone(row)), f.program.resultType)
}

func (f *frame) returnQuery(open rowSource) error {
	planned, parameters, err := open(f)
	if expected := f.program.listResultFields(); err == nil && expected != nil {
		err = checkStructure("structure of query does not match function result type", planned.rowType.Fields, expected)
	}
	if err != nil {
		return err
	}
	rowCount, err := f.runQuery(planned, parameters, func(row []types.Datum) (bool, error) {
		value, err := f.makeResult(planned, row)
		if err != nil {
			return false, err
		}
		return true, f.addResult(value)
	})
	if err == nil {
		f.setRowCountAndFound(rowCount)
	}
	return err
}
