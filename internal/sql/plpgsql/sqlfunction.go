package plpgsql

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// parseSQLBody parses the body of an SQL function, whose last statement yields the result.
func (p *bodyParser) parseSQLBody() {
	compiled := p.program
	compiled.precedence = plan.ColumnWins
	if compiled.function.HasStandardBody {
		p.text, _ = catalog.ConvertReturnBody(p.text)
	}
	statements, err := parser.Parse(p.text)
	p.check(err)
	isVoid := compiled.resultType.Is(types.Void)
	if !isVoid && (len(statements) == 0 || isUtility(statements[len(statements)-1].AST)) {
		p.check(compiled.newFinalStatementError())
	}
	for i, parsed := range statements {
		source := p.newFragment(parsed.Text, parsed.AST)
		if compiled.function.HasStandardBody && isUtility(parsed.AST) {
			p.failf(sqlstate.FeatureNotSupported, "a utility statement is not supported in an unquoted SQL function body")
		}
		compiled.sqlStatements = append(compiled.sqlStatements, source)
		run := func(f *frame) (jump, error) { return jump{}, f.discardResults(source) }
		if i == len(statements)-1 && !isVoid {
			source.isCursor = compiled.function.ReturnsSet
			run = func(f *frame) (jump, error) { return returnJump, f.returnResults(source) }
		}
		compiled.body = append(compiled.body, statement{line: i + 1, run: run})
	}
}

func isUtility(node *pg.Node) bool { return !isPlannable(node) || node.GetVariableShowStmt() != nil }

// checkSQLStatements plans the statements of an SQL function. An unsupported feature is reported only by a call.
func (p *program) checkSQLStatements(options plan.Options) error {
	f := &frame{program: p, variables: p.variables, values: make([]types.Datum, len(p.variables))}
	for i, source := range p.sqlStatements {
		var err error
		if i == len(p.sqlStatements)-1 && !p.resultType.Is(types.Void) {
			var planned *query
			if planned, err = f.planFragment(options, source, p.listResultTypes()); err == nil {
				err = p.checkFinalStatement(planned)
			}
		} else if isPlannable(source.node) {
			_, err = f.planFragment(options, source, nil)
		}
		if err != nil && !sqlstate.HasCode(err, sqlstate.FeatureNotSupported) {
			return exec.AddErrorContext(err, p.describe())
		}
	}
	return nil
}

func (p *program) listResultTypes() []*types.Type {
	var resultTypes []*types.Type
	for _, field := range p.listResultFields() {
		resultTypes = append(resultTypes, field.Type)
	}
	return resultTypes
}

// isWholeRow reports whether the final statement returns the function's result row as one column.
func (p *program) isWholeRow(planned *query) bool {
	return len(planned.Columns) == 1 && plan.IsWholeRow(planned.Columns[0].Type, p.resultType)
}

func (p *program) newMismatchError() *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InvalidFunctionDefinition, "return type mismatch in function declared to return %s", p.resultType)
}

func (p *program) newFinalStatementError() error {
	return p.newMismatchError().WithDetail("Function's final statement must be SELECT or INSERT/UPDATE/DELETE/MERGE RETURNING.")
}

func (f *frame) discardResults(source *fragment) error {
	if !isPlannable(source.node) {
		return f.runUtilityFragment(source, nil)
	}
	planned, err := f.prepare(source)
	if err == nil {
		_, err = f.runQuery(planned, f.values, nil)
	}
	return err
}

func (f *frame) returnResults(source *fragment) error {
	compiled := f.program
	planned, err := f.prepare(source, compiled.listResultTypes()...)
	if err != nil {
		return err
	}
	if err := compiled.checkFinalStatement(planned); err != nil {
		return err
	}
	if f.suspended != nil && !planned.ModifiesData {
		return f.suspended.startQuery(f, planned)
	}
	_, err = f.runQuery(planned, f.values, func(row []types.Datum) (_ bool, err error) {
		f.result, err = f.convertFinalRow(planned, row)
		if err != nil || !compiled.function.ReturnsSet {
			return false, err
		}
		return true, f.addResult(f.result)
	})
	return err
}

// convertFinalRow converts a row of the final statement to one result.
func (f *frame) convertFinalRow(planned *query, row []types.Datum) (types.Datum, error) {
	if !f.program.isWholeRow(planned) {
		return f.makeResult(planned, row)
	}
	if fields := f.program.resultType.Fields; fields != nil && planned.Columns[0].Type.Is(types.AnyRecord) && !row[0].IsNull() && len(row[0].GetRecord().Values) != len(fields) {
		return types.Null, sqlstate.Errorf(sqlstate.DatatypeMismatch, "function return row and query-specified return row do not match")
	}
	return f.convert(row[0], planned.Columns[0].Type, f.program.resultType)
}

func (p *program) checkFinalStatement(planned *query) error {
	expected := p.listResultFields()
	switch isScalar := p.resultType.Family != types.FamilyRecord; {
	case !planned.ReturnsRows:
		return p.newFinalStatementError()
	case p.isWholeRow(planned) || expected == nil:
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
