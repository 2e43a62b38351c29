package plpgsql

import (
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// parseSQLBody parses the body of an SQL function, whose last statement yields the result.
func (p *bodyParser) parseSQLBody() {
	compiled := p.program
	compiled.precedence = plan.ColumnWins
	statements, err := parser.Parse(p.text)
	p.check(err)
	isVoid := compiled.resultType.Is(types.Void)
	if !isVoid && (len(statements) == 0 || !isPlannable(statements[len(statements)-1].AST)) {
		p.check(compiled.newFinalStatementError())
	}
	for i, parsed := range statements {
		source := p.newFragment(parsed.Text, parsed.AST)
		run := func(f *frame) (jump, error) { return jump{}, f.discardResults(source) }
		if i == len(statements)-1 && !isVoid {
			run = func(f *frame) (jump, error) { return returnJump, f.returnResults(source) }
		}
		compiled.body = append(compiled.body, statement{line: i + 1, run: run})
	}
}

func (p *program) newMismatchError() *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InvalidFunctionDefinition, "return type mismatch in function declared to return %s", p.resultType)
}

func (p *program) newFinalStatementError() error {
	return p.newMismatchError().WithDetail("Function's final statement must be SELECT or INSERT/UPDATE/DELETE/MERGE RETURNING.")
}

func (f *frame) discardResults(source *fragment) error {
	if !isPlannable(source.node) {
		return f.runUtility(source.node, nil)
	}
	planned, err := f.prepare(source)
	if err == nil {
		_, err = f.runQuery(planned, f.values, nil)
	}
	return err
}

func (f *frame) returnResults(source *fragment) error {
	compiled := f.program
	expected := compiled.listResultFields()
	var resultTypes []*types.Type
	for _, field := range expected {
		resultTypes = append(resultTypes, field.Type)
	}
	planned, err := f.prepare(source, resultTypes...)
	if err != nil {
		return err
	}
	// A row can also be returned as one column.
	isWholeRow := compiled.resultType.Family == types.FamilyRecord && len(planned.Columns) == 1 &&
		planned.Columns[0].Type.Family == types.FamilyRecord && (len(expected) != 1 || expected[0].Type.Family != types.FamilyRecord)
	if err := compiled.checkFinalStatement(planned, expected, isWholeRow); err != nil {
		return err
	}
	_, err = f.runQuery(planned, f.values, func(row []types.Datum) (_ bool, err error) {
		if isWholeRow {
			f.result, err = f.convert(row[0], planned.Columns[0].Type, compiled.resultType)
		} else {
			f.result, err = f.makeResult(planned, row)
		}
		if err != nil || !compiled.function.ReturnsSet {
			return false, err
		}
		return true, f.addResult(f.result)
	})
	return err
}

func (p *program) checkFinalStatement(planned *query, expected []types.Field, isWholeRow bool) error {
	switch isScalar := p.resultType.Family != types.FamilyRecord; {
	case !planned.ReturnsRows:
		return p.newFinalStatementError()
	case isWholeRow || expected == nil:
		return nil
	case isScalar && len(planned.Columns) != 1:
		return p.newMismatchError().WithDetail("Final statement must return exactly one column.")
	case isScalar && !planned.Columns[0].Type.Is(p.resultType):
		return p.newMismatchError().WithDetail("Actual return type is %s.", planned.Columns[0].Type)
	case len(planned.Columns) > len(expected):
		return p.newMismatchError().WithDetail("Final statement returns too many columns.")
	case len(planned.Columns) < len(expected):
		return p.newMismatchError().WithDetail("Final statement returns too few columns.")
	}
	for i, field := range expected {
		if actual := planned.Columns[i].Type; !actual.Is(field.Type) {
			return p.newMismatchError().WithDetail("Final statement returns %s instead of %s at column %d.", actual, field.Type, i+1)
		}
	}
	return nil
}
