package plpgsql

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// intoClause receives the first row of a statement.
type intoClause struct {
	targets []*target
	// isStrict requires exactly one row, and isSingleRow at most one.
	isStrict, isSingleRow bool
	// readsAllRows runs the statement to its end, and counts its rows.
	readsAllRows bool
	// assignsColumns gives each target one column, even if the only target is a row variable.
	assignsColumns bool
}

func (p *bodyParser) parseInto() *intoClause {
	return &intoClause{isStrict: p.accept("strict"), targets: p.parseTargetList()}
}

// parseSQLStatement parses an SQL statement, and removes its INTO clause.
func (p *bodyParser) parseSQLStatement() action {
	var into *intoClause
	var previous parser.Token
	text, start := "", p.token.Start
	// bodyDepth counts the open BEGIN ATOMIC of a created routine, and the CASE expressions within it.
	isCreate := p.isAt("create") && matches(p.peekSecond(), "or", "function", "procedure")
	for bodyDepth := 0; bodyDepth > 0 || !p.isAt(";"); {
		switch {
		case p.token.Kind == parser.TokenEnd:
			p.failNear("syntax error")
		case matches(previous, "as", "."): // A column's name can be any keyword.
		case isCreate && p.isAt("atomic") && matches(previous, "begin"), bodyDepth > 0 && p.isAt("case"):
			bodyDepth++
		case bodyDepth > 0 && p.isAt("end"):
			bodyDepth--
		}
		if bodyDepth > 0 || !p.isAt("into") || matches(previous, "insert", "merge", "as", ".") {
			previous = p.advance()
			continue
		}
		if into != nil {
			p.failNear("INTO specified more than once")
		}
		text = p.text[start:p.advance().Start]
		into = p.parseInto()
		start = p.token.Start
	}
	source := p.parseSQL(text + p.text[start:max(start, p.consumedEnd)])
	if call := source.node.GetCallStmt(); call != nil {
		p.program.canEndTransaction, source.isCallStatement = true, true
		return makeCallAction(source, call)
	} else if nested := source.node.GetDoStmt(); nested != nil && slices.ContainsFunc(nested.Args, mayEndTransaction) {
		p.program.canEndTransaction = true
	}
	return func(f *frame) (jump, error) {
		return jump{}, f.runInContext(source.text, func() error { return f.runStatement(source, into) })
	}
}

// transactionEndExpression matches every body that can end the transaction, also through a DO within it.
var transactionEndExpression = regexp.MustCompile(`(?i)commit|rollback|call`)

func mayEndTransaction(doArgument *pg.Node) bool {
	return transactionEndExpression.MatchString(doArgument.GetDefElem().GetArg().GetString_().GetSval())
}

// parseTransactionEnd parses what follows COMMIT or ROLLBACK.
func (p *bodyParser) parseTransactionEnd(isCommit bool) action {
	isChained := p.accept("and")
	if isChained {
		isChained = !p.accept("no")
		p.expect("chain")
	}
	p.program.canEndTransaction = true
	return func(f *frame) (jump, error) {
		if f.runtime.atomicDepth > 0 || f.runtime.protectedDepth > 0 {
			return jump{}, sqlstate.Errorf(sqlstate.InvalidTransactionTermination, "invalid transaction termination")
		}
		if f.runtime.writingLoopDepth > 0 {
			return jump{}, sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "cannot perform transaction commands inside a cursor loop that is not read-only")
		}
		for _, loop := range f.runtime.bufferedLoops {
			if err := loop.readRows(math.MaxInt, math.MaxInt); err != nil {
				return jump{}, err
			}
		}
		return jump{}, f.runtime.host.EndTransaction(isCommit, isChained, f.runtime.loopCursorNames)
	}
}

func formatStatementContext(text string) string { return `SQL statement "` + text + `"` }

// runInContext calls run, which executes the SQL statement text, and names that statement in contexts.
func (f *frame) runInContext(text string, run func() error) error {
	const maxShownLength = 1 << 10
	f.statementText = text
	err := run()
	f.statementText = ""
	if err == nil || len(text)+len(sqlstate.Convert(err).Where) > maxShownLength {
		return err
	}
	return exec.AddErrorContext(err, formatStatementContext(text))
}

func (f *frame) runStatement(source *fragment, into *intoClause) error {
	if !isPlannable(source.node) {
		return f.runUtilityFragment(source, into)
	}
	planned, err := f.prepare(source)
	if err != nil {
		return err
	}
	if into == nil && planned.ReturnsRows {
		missing := sqlstate.Errorf(sqlstate.SyntaxError, "query has no destination for result data")
		if source.node.GetSelectStmt() != nil {
			missing.Hint = "If you want to discard the results of a SELECT, use PERFORM instead."
		}
		return missing
	}
	if into != nil && planned.Query != nil && planned.Query.Mutation != nil {
		into = &intoClause{targets: into.targets, isStrict: into.isStrict, isSingleRow: true}
	}
	if source.node.GetVariableShowStmt() != nil { // As a utility statement, it leaves FOUND unchanged.
		return f.runQueryInto(planned, f.values, into, func(rowCount int64) { f.rowCount = rowCount })
	}
	return f.runQueryInto(planned, f.values, into, f.setRowCountAndFound)
}

// setRowCountAndFound records the outcome of a statement. One that fails leaves ROW_COUNT and FOUND unchanged.
func (f *frame) setRowCountAndFound(rowCount int64) {
	f.rowCount = rowCount
	f.setFound(rowCount > 0)
}

func newIntoError() error {
	return sqlstate.Errorf(sqlstate.SyntaxError, "INTO used with a command that cannot return data")
}

// runUtilityFragment is runUtility with the variables, which only the query of CREATE TABLE AS can read.
func (f *frame) runUtilityFragment(source *fragment, into *intoClause) (err error) {
	var arguments exec.Arguments
	if source.node.GetCreateTableAsStmt() != nil || source.node.GetSelectStmt() != nil {
		if arguments, err = f.getArguments(source, new(error)); err != nil {
			return err
		}
		clear(f.ownedArrays)
	}
	return f.runUtility(source.node, arguments, into)
}

func (f *frame) runUtility(node *pg.Node, arguments exec.Arguments, into *intoClause) error {
	switch {
	case into != nil:
		return newIntoError()
	case node.GetTransactionStmt() != nil:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "this transaction command in a routine is not supported")
	case node.GetCopyStmt() != nil:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot COPY to/from client in PL/pgSQL")
	case f.program.function.Volatility != catalog.Volatile:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "a utility statement is not allowed in a non-volatile function")
	}
	tag, err := f.runtime.host.ExecuteUtility(node, arguments)
	if err != nil {
		return clearPosition(err)
	}
	if f.runtime.protectedDepth > 0 {
		if err := f.checkTransaction(); err != nil {
			return err
		}
	}
	// Only CREATE TABLE AS has a row count, and any other tag gives 0.
	f.rowCount, _ = strconv.ParseInt(strings.TrimPrefix(tag, "SELECT "), 10, 64)
	return nil
}

// runQueryInto executes planned. It discards the rows if into is nil. As in PostgreSQL, it calls setRowCount, which may be nil,
// once the query has succeeded and before into can fail.
func (f *frame) runQueryInto(planned *query, parameters []types.Datum, into *intoClause, setRowCount func(int64)) error {
	if into == nil {
		rowCount, err := f.runQuery(planned, parameters, nil)
		if err == nil && setRowCount != nil {
			setRowCount(rowCount)
		}
		return err
	}
	if !planned.ReturnsRows {
		return newIntoError()
	}
	var first []types.Datum
	var rowCount int64
	forbidsSecondRow := into.isStrict || into.isSingleRow
	_, err := f.runQuery(planned, parameters, func(row []types.Datum) (bool, error) {
		if rowCount++; rowCount == 1 {
			first = slices.Clone(row)
		}
		return into.readsAllRows || forbidsSecondRow && rowCount == 1, nil
	})
	if err != nil {
		return err
	}
	if setRowCount != nil {
		setRowCount(rowCount)
	}
	switch {
	case rowCount == 0 && into.isStrict:
		return sqlstate.Errorf(sqlstate.NoDataFound, "query returned no rows")
	case rowCount > 1 && forbidsSecondRow:
		return sqlstate.Errorf(sqlstate.TooManyRows, "query returned more than one row").
			WithHint("Make sure the query returns a single row, or use LIMIT 1.")
	case into.assignsColumns && len(into.targets) == 1:
		valueType, declared := planned.rowType.Fields[0].Type, f.variables[into.targets[0].slot].declaredType
		if declared.Domain != nil && declared.Family == types.FamilyRecord && valueType.Family == types.FamilyRecord && !first[0].IsNull() {
			// assign would keep the value's own row type, which can lack the domain.
			record := first[0].GetRecord()
			return f.assignRow(into.targets, record.Values, types.NewRecordType(record.Type.Fields))
		}
		return f.assign(into.targets[0], first[0], valueType)
	}
	return f.assignRow(into.targets, first, planned.rowType)
}

func (p *bodyParser) parsePerform() action {
	source := p.parseSQL("SELECT " + p.readExpressionText(";"))
	return func(f *frame) (jump, error) {
		return jump{}, f.runInContext(source.text, func() error {
			planned, err := f.prepare(source)
			if err != nil {
				return err
			}
			return f.runQueryInto(planned, f.values, nil, f.setRowCountAndFound)
		})
	}
}

// dynamicSQL is the command string of EXECUTE, with its USING list.
type dynamicSQL struct {
	command   *fragment
	arguments []*fragment
}

func (p *bodyParser) parseArguments(terminators ...string) []*fragment {
	terminators = append(slices.Clip(terminators), ",")
	arguments := []*fragment{p.parseExpression(terminators...)}
	for p.accept(",") {
		arguments = append(arguments, p.parseExpression(terminators...))
	}
	return arguments
}

// dynamicCall is an evaluated dynamicSQL.
type dynamicCall struct {
	statements     []parser.Statement
	parameters     []types.Datum
	parameterTypes []*types.Type
}

func (f *frame) evaluateDynamic(source *dynamicSQL) (call dynamicCall, err error) {
	text, isNull, err := f.evaluateText(source.command)
	if err != nil {
		return call, err
	}
	if isNull {
		return call, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "query string argument of EXECUTE is null")
	}
	for _, argument := range source.arguments {
		value, valueType, err := f.evaluate(argument, nil)
		if err != nil {
			return call, err
		}
		valueType = valueType.WithCollation(valueType.GetDeclaredCollation())
		call.parameters, call.parameterTypes = append(call.parameters, value), append(call.parameterTypes, getActualType(value, valueType))
	}
	// The transition tables follow the USING list.
	for _, slot := range f.program.transitionSlots {
		call.parameters = append(call.parameters, f.values[slot])
	}
	if err := f.environment.Meter.Step(len(text)); err != nil {
		return call, err
	}
	if call.statements, err = parser.Parse(text); err != nil {
		return call, clearPosition(err)
	}
	return call, nil
}

func (f *frame) getDynamicArguments(call dynamicCall) exec.Arguments {
	arguments := exec.Arguments{Types: call.parameterTypes, Values: call.parameters}
	if f.program.transitionNames != [2]string{} {
		arguments.ResolveVariable = func(names []string) (plan.Variable, bool) {
			name, isTable := strings.CutPrefix(names[0], binder.TransitionTablePrefix)
			if i := slices.Index(f.program.transitionNames[:], name); isTable && i >= 0 {
				return plan.Variable{Index: len(call.parameterTypes) + i, Type: f.getType(f.program.transitionSlots[i]), NameCount: 1}, true
			}
			return plan.Variable{}, false
		}
	}
	return arguments
}

func (f *frame) planDynamic(call dynamicCall, node *pg.Node, isCursor bool) (*query, error) {
	return f.planWithLocks(func() (*query, error) {
		options, arguments := f.runtime.host.GetPlanOptions(), f.getDynamicArguments(call)
		options.ParameterTypes, options.ResolveVariable, options.IsCursor = arguments.Types, arguments.ResolveVariable, isCursor
		return compileQuery(options, node, false)
	})
}

func (p *bodyParser) parseExecute() action {
	source := &dynamicSQL{command: p.parseExpression(";", "into", "using")}
	var into *intoClause
	for !p.isAt(";") {
		switch {
		case into == nil && p.accept("into"):
			into = p.parseInto()
			into.readsAllRows = true
		case source.arguments == nil && p.accept("using"):
			source.arguments = p.parseArguments(";", "into")
		default:
			p.failNear("syntax error")
		}
	}
	return func(f *frame) (jump, error) {
		call, err := f.evaluateDynamic(source)
		for i := 0; i < len(call.statements) && err == nil; i++ {
			destination := into
			if i < len(call.statements)-1 {
				destination = nil
			}
			err = f.runInContext(call.statements[i].Text, func() error { return f.runDynamic(call, call.statements[i].AST, destination) })
		}
		return jump{}, err
	}
}

func (f *frame) runDynamic(call dynamicCall, node *pg.Node, into *intoClause) error {
	if !isPlannable(node) {
		// As in PostgreSQL, a dynamic DO cannot end the transaction.
		f.runtime.atomicDepth++
		defer func() { f.runtime.atomicDepth-- }()
		return f.runUtility(node, f.getDynamicArguments(call), into)
	}
	planned, err := f.planDynamic(call, node, false)
	if err != nil {
		return err
	}
	return f.runQueryInto(planned, call.parameters, into, func(rowCount int64) { f.rowCount = rowCount })
}

// rowSource plans the query of FOR or RETURN QUERY, and returns it with its parameters.
type rowSource func(*frame) (*query, []types.Datum, error)

func (p *bodyParser) parseRowSource(terminator string, isCursor bool) rowSource {
	open := p.parseQueryOrExecute(terminator, isCursor)
	return func(f *frame) (*query, []types.Datum, error) {
		planned, parameters, err := open(f)
		if err == nil && !planned.ReturnsRows {
			err = sqlstate.Errorf(sqlstate.InvalidCursorDefinition, "cannot use a statement that returns no rows as a query")
		}
		return planned, parameters, err
	}
}

func (p *bodyParser) parseQueryOrExecute(terminator string, isCursor bool) rowSource {
	if !p.accept("execute") {
		source := p.parseSQL(p.readExpressionText(terminator))
		source.isCursor = isCursor
		return func(f *frame) (*query, []types.Datum, error) {
			planned, err := f.prepare(source)
			return planned, f.values, err
		}
	}
	source := &dynamicSQL{command: p.parseExpression(terminator, "using")}
	if p.accept("using") {
		source.arguments = p.parseArguments(terminator)
	}
	return func(f *frame) (*query, []types.Datum, error) {
		call, err := f.evaluateDynamic(source)
		if err != nil {
			return nil, nil, err
		}
		if len(call.statements) != 1 {
			return nil, nil, sqlstate.Errorf(sqlstate.InvalidCursorDefinition, "cannot open multi-query plan as cursor")
		}
		planned, err := f.planDynamic(call, call.statements[0].AST, isCursor)
		return planned, call.parameters, err
	}
}
