package plpgsql

import (
	"slices"
	"strconv"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// fragment is an SQL statement or expression in a body. An expression is parsed as the select list of a query.
type fragment struct {
	text  string
	node  *pg.Node
	names *namespace
	// variableSlot is the variable that the expression consists of, or -1.
	variableSlot int
	// parameterCount is the highest $n in the text.
	parameterCount int
	// isCursor is plan.Options.IsCursor.
	isCursor bool
	// isCallStatement is set for a CALL that is a statement of the body, and so can end the transaction.
	isCallStatement bool
	cached          atomic.Pointer[query]
}

// query is a planned statement, with the inputs that the plan is valid for.
type query struct {
	*exec.Statement
	scalar        *exec.Scalar // Nil unless the statement is a plain expression.
	rowType       *types.Type
	memorySize    int
	procedureCall *builtins.Call // Nil unless the statement is CALL.

	catalogHash catalog.Hash
	searchPath  catalog.SearchPath
	access      catalog.Access
	resultTypes []*types.Type
	// recordSlots are the variables that the plan reads and whose type can change.
	recordSlots []int
	// arraySlots and retainedArraySlots are the results of listArraySlots.
	arraySlots, retainedArraySlots []int
}

func (p *bodyParser) newFragment(text string, node *pg.Node) *fragment {
	result := &fragment{text: text, node: node, names: p.names, variableSlot: -1}
	lexer := parser.NewLexer(text)
	for token := lexer.Next(); token.Kind != parser.TokenEnd; token = lexer.Next() {
		if token.Kind == parser.TokenParameter {
			number, _ := strconv.Atoi(token.Text[1:])
			result.parameterCount = max(result.parameterCount, number)
		}
	}
	return result
}

func (p *bodyParser) parseSQL(text string) *fragment {
	node, err := parser.ParseStatement(text)
	p.check(err)
	return p.newFragment(text, node)
}

// parseExpression parses an expression up to one of terminators.
func (p *bodyParser) parseExpression(terminators ...string) *fragment {
	return p.makeExpression(p.readExpressionText(terminators...))
}

func (p *bodyParser) readExpressionText(terminators ...string) string {
	text := p.readText(terminators...)
	if text == "" {
		p.failNear("missing expression")
	}
	return text
}

func (p *bodyParser) makeExpression(text string) *fragment {
	result := p.parseSQL("SELECT " + text)
	result.text = text
	if targets := result.node.GetSelectStmt().GetTargetList(); len(targets) == 1 {
		if fields := targets[0].GetResTarget().GetVal().GetColumnRef().GetFields(); len(fields) == 1 && isSingleToken(text) {
			if slot, nameCount := p.names.resolve(catalog.GetStrings(fields), p.program.variables); nameCount == 1 {
				result.variableSlot = slot
			}
		}
	}
	return result
}

func isSingleToken(text string) bool {
	lexer := parser.NewLexer(text)
	return lexer.Next().Text == text
}

// isPlannable reports whether node has a plan, unlike a utility statement other than SHOW.
func isPlannable(node *pg.Node) bool {
	switch node.Node.(type) {
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_ExplainStmt, *pg.Node_CallStmt,
		*pg.Node_VariableShowStmt:
		return true
	}
	return node.GetSelectStmt() != nil && node.GetSelectStmt().IntoClause == nil
}

// compileShow plans the query that has the result of SHOW name.
func compileShow(options plan.Options, name string) (*exec.Statement, error) {
	if name == "all" {
		return nil, sqlstate.Unsupportedf("SHOW ALL in a routine")
	}
	node, err := parser.ParseStatement("SELECT pg_catalog.current_setting(" + types.QuoteLiteral(name) + ") AS " + types.QuoteIdentifier(settings.GetCanonicalName(name)))
	if err != nil {
		return nil, err
	}
	return exec.Compile(options, node)
}

// compileQuery plans node. expandsRecord is the parameter of compileCall.
func compileQuery(options plan.Options, node *pg.Node, expandsRecord bool) (*query, error) {
	if !isPlannable(node) {
		return nil, sqlstate.Errorf(sqlstate.InvalidCursorDefinition, "cannot use a statement that returns no rows as a query")
	}
	options.ForbidParameters = true
	var statement *exec.Statement
	var procedureCall *builtins.Call
	var err error
	if call := node.GetCallStmt(); call != nil {
		if statement, procedureCall, err = compileCall(options, call, expandsRecord); err == nil {
			procedureCall.IsAtomic = true
		}
	} else if show := node.GetVariableShowStmt(); show != nil {
		statement, err = compileShow(options, show.Name)
	} else {
		statement, err = exec.Compile(options, node)
	}
	if err != nil {
		return nil, clearPosition(err)
	}
	return &query{
		Statement: statement, scalar: exec.NewScalar(statement), rowType: makeRowType(statement.Columns), memorySize: statement.GetMemorySize(),
		catalogHash: options.Catalog.GetHash(), resultTypes: options.ResultTypes, procedureCall: procedureCall,
	}, nil
}

func makeRowType(columns []plan.Column) *types.Type {
	fields := make([]types.Field, len(columns))
	for i, column := range columns {
		fields[i] = types.Field{Name: column.Name, Type: column.Type}
	}
	return types.NewRecordType(fields)
}

// prepare is getPlan for a caller that may retain every variable that source reads.
func (f *frame) prepare(source *fragment, resultTypes ...*types.Type) (*query, error) {
	planned, err := f.getPlan(source, resultTypes...)
	if err == nil {
		f.releaseArrays(planned.arraySlots...)
	}
	return planned, err
}

// getPlan returns the plan of source for the current catalog and variable types. Where a cast exists, its columns
// have resultTypes.
func (f *frame) getPlan(source *fragment, resultTypes ...*types.Type) (*query, error) {
	return f.planWithLocks(func() (*query, error) { return f.getUnlockedPlan(source, resultTypes) })
}

// planWithLocks calls makePlan until Host.LockTables leaves the catalog unchanged.
func (f *frame) planWithLocks(makePlan func() (*query, error)) (*query, error) {
	for {
		planned, err := makePlan()
		if err != nil || len(planned.Tables) == 0 {
			return planned, err
		}
		plannedCatalog := f.environment.Catalog
		if err := f.runtime.host.LockTables(planned.Statement); err != nil || f.environment.Catalog == plannedCatalog {
			return planned, err
		}
	}
}

func (f *frame) getUnlockedPlan(source *fragment, resultTypes []*types.Type) (*query, error) {
	if err := f.refreshVariables(); err != nil {
		return nil, err
	}
	cached := source.cached.Load()
	if cached != nil && cached.catalogHash == f.environment.Catalog.GetHash() && cached.searchPath.Equal(f.environment.SearchPath) &&
		cached.access == f.environment.Access && slices.EqualFunc(cached.resultTypes, resultTypes, isSameType) &&
		!slices.ContainsFunc(cached.recordSlots, func(slot int) bool { return !isSameType(cached.ParameterTypes[slot], f.getType(slot)) }) {
		return cached, nil
	}
	planned, err := f.planFragment(f.runtime.host.GetPlanOptions(), source, slices.Clone(resultTypes))
	if err != nil {
		return nil, err
	}
	return planned, f.attachPlan(source, planned)
}

// attachPlan makes planned the plan of source. The program's cache entry weighs it, and the frame is charged for it, because
// the program may be too large for the cache.
func (f *frame) attachPlan(source *fragment, planned *query) error {
	const minChargedSize, minGrowthSize = 64 << 10, 32 << 10
	size := planned.memorySize
	if replaced := source.cached.Swap(planned); replaced != nil {
		size -= replaced.memorySize
	}
	if spareSize := f.program.spareSize.Add(int64(-size)); spareSize < 0 {
		growthSize := int(-spareSize) + minGrowthSize
		f.program.spareSize.Add(int64(growthSize))
		f.runtime.host.GrowPlan(f.program.cacheEntry, growthSize)
	}
	if size < minChargedSize {
		return nil
	}
	return f.charge(size)
}

// getArguments returns the parameters and variables that source can read. A reference to a missing field sets fieldErr.
func (f *frame) getArguments(source *fragment, fieldErr *error) (exec.Arguments, error) {
	arguments := exec.Arguments{Values: f.values}
	// The slots after the parameters must not be reachable as $n, with a type that the binder infers.
	if source.parameterCount > f.program.parameterCount {
		return arguments, sqlstate.Errorf(sqlstate.UndefinedParameter, "there is no parameter $%d", source.parameterCount)
	}
	for slot := range source.parameterCount {
		arguments.Types = append(arguments.Types, f.getType(slot))
	}
	arguments.ResolveVariable = func(names []string) (plan.Variable, bool) {
		slot, nameCount := source.names.resolve(names, f.variables)
		if nameCount == 0 {
			return plan.Variable{}, false
		}
		if variableType := f.getType(slot); nameCount < len(names) && variableType.Family == types.FamilyRecord {
			if _, err := f.resolveField(slot, variableType, names[nameCount]); err != nil {
				*fieldErr = err
				return plan.Variable{}, false
			}
		}
		return plan.Variable{Index: slot, Type: f.getType(slot), NameCount: nameCount, Precedence: f.program.precedence}, true
	}
	return arguments, nil
}

func (f *frame) planFragment(options plan.Options, source *fragment, resultTypes []*types.Type) (*query, error) {
	var fieldErr error
	arguments, err := f.getArguments(source, &fieldErr)
	if err != nil {
		return nil, err
	}
	sessionPath := options.SearchPath
	options.IsCursor = source.isCursor
	if f.program.function.HasStandardBody {
		options = options.ForStoredText()
	}
	options.ResultTypes, options.ParameterTypes, options.ResolveVariable = resultTypes, arguments.Types, arguments.ResolveVariable
	if f.program.function.Language == catalog.LanguageSQL {
		options.ResultRowType, options.HasOpaqueParameters = f.program.resultType, true
	}
	planned, err := compileQuery(options, source.node, len(resultTypes) > 0 || options.ResultRowType != nil)
	if fieldErr != nil && sqlstate.HasCode(err, sqlstate.UndefinedTable) {
		return nil, fieldErr
	}
	if err != nil {
		return nil, err
	}
	if source.isCallStatement {
		planned.procedureCall.IsAtomic = false
	}
	planned.searchPath, planned.access = sessionPath, options.Access
	planned.arraySlots, planned.retainedArraySlots = listArraySlots(planned.Statement)
	for slot, parameterType := range planned.ParameterTypes {
		if parameterType != nil && parameterType.Family == types.FamilyRecord {
			planned.recordSlots = append(planned.recordSlots, slot)
		}
	}
	return planned, nil
}

func (f *frame) checkVolatility(planned *query) error {
	if planned.ModifiesData && f.program.function.Volatility != catalog.Volatile {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "a data-modifying statement is not allowed in a non-volatile function")
	} else if planned.procedureCall != nil && f.program.function.Volatility != catalog.Volatile {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "CALL is not allowed in a non-volatile function")
	}
	return nil
}

// runQuery executes planned and calls visit, which may be nil, with each row until it returns false. It returns the
// number of rows that were returned or affected.
func (f *frame) runQuery(planned *query, parameters []types.Datum, visit func(row []types.Datum) (bool, error)) (rowCount int64, err error) {
	if size := f.getInstanceSize(planned); size > 0 {
		if err := f.environment.Meter.Grow(size); err != nil {
			return 0, err
		}
		defer f.environment.Meter.Shrink(size)
	}
	cursor, err := f.startQuery(planned, parameters)
	if err != nil {
		return 0, err
	}
	defer cursor.Close()
	row, err := cursor.Next()
	// A violation that storage would report at commit must reach the enclosing EXCEPTION clause.
	if err == nil && planned.ModifiesData && f.runtime.protectedDepth > 0 {
		err = f.checkTransaction()
	}
	for ; err == nil && row != nil; row, err = cursor.Next() {
		if visit == nil {
			continue
		}
		if isContinued, err := visit(row); err != nil || !isContinued {
			return cursor.GetRowCount(), err
		}
	}
	return cursor.GetRowCount(), err
}

// getInstanceSize returns the bytes to charge while planned runs. Each level of a recursion instantiates the plan again,
// and evaluates it on the stack.
func (f *frame) getInstanceSize(planned *query) int {
	if f.environment.Meter.GetCallDepth() > 1 {
		return planned.memorySize
	}
	return 0
}

const stepsPerQuery, stepsPerExpression = 8, 4

func (f *frame) startQuery(planned *query, parameters []types.Datum) (*exec.Cursor, error) {
	if err := f.checkVolatility(planned); err != nil {
		return nil, err
	} else if err := f.runtime.host.PaceTransaction(); err != nil {
		return nil, err
	}
	f.environment.Meter.CountSteps(stepsPerQuery)
	if planned.Volatility == builtins.Volatile || planned.LocksRows {
		if err := f.environment.RecordEffect(); err != nil {
			return nil, err
		}
	}
	if planned.ModifiesData || planned.LocksRows {
		if err := f.runtime.host.CheckAccessMode(planned.getCommand(), planned.Statement); err != nil {
			return nil, err
		}
	}
	cursor, err := planned.Start(f.environment, parameters[:len(planned.ParameterTypes)])
	if savepoint := f.runtime.stableSavepoint; err == nil && savepoint != 0 {
		cursor.HideWritesSince(savepoint)
	}
	return cursor, err
}

// getCommand returns the keyword of the statement.
func (q *query) getCommand() string {
	switch mutation := q.Query.Mutation.(type) {
	case *plan.Insert:
		return "INSERT"
	case *plan.Modify:
		return commandKeywords[mutation.Command]
	}
	return "SELECT"
}

var commandKeywords = map[string]string{"Update": "UPDATE", "Delete": "DELETE", "Merge": "MERGE"}

func (f *frame) checkTransaction() error {
	return f.environment.Txn.Check(f.environment.StatementContext)
}

// evaluate returns the value of expression, converted to preferredType, which may be nil, if a cast exists.
func (f *frame) evaluate(expression *fragment, preferredType *types.Type) (value types.Datum, valueType *types.Type, err error) {
	f.environment.Meter.CountSteps(stepsPerExpression)
	if slot := expression.variableSlot; slot >= 0 {
		return f.shareVariable(slot), f.getType(slot), nil
	}
	if preferredType != nil && preferredType.Family == types.FamilyRecord {
		preferredType = nil
	}
	planned, err := f.getPlan(expression, preferredType)
	if err != nil {
		return value, nil, err
	}
	f.releaseArrays(planned.retainedArraySlots...)
	if count := len(planned.Columns); count != 1 {
		return value, nil, sqlstate.Errorf(sqlstate.SyntaxError, "query returned %d columns", count)
	}
	if planned.scalar != nil {
		value, err = planned.scalar.Evaluate(f.environment, f.values)
		return value, planned.Columns[0].Type, err
	}
	hasRow := false
	_, err = f.runQuery(planned, f.values, func(row []types.Datum) (bool, error) {
		if hasRow {
			return false, sqlstate.Errorf(sqlstate.CardinalityViolation, "query returned more than one row")
		}
		value, hasRow = row[0], true
		return true, nil
	})
	return value, planned.Columns[0].Type, err
}

func (f *frame) evaluateAs(expression *fragment, target *types.Type) (types.Datum, error) {
	value, valueType, err := f.evaluate(expression, target)
	if err != nil {
		return types.Null, err
	}
	return f.convert(value, valueType, target)
}

// isTrue evaluates a condition. A nil condition is true.
func (f *frame) isTrue(condition *fragment) (bool, error) {
	if condition == nil {
		return true, nil
	}
	value, err := f.evaluateAs(condition, types.Bool)
	return err == nil && value.GetBool(), err
}

// evaluateText returns the text output of expression.
func (f *frame) evaluateText(expression *fragment) (text string, isNull bool, err error) {
	value, valueType, err := f.evaluate(expression, nil)
	if err != nil || value.IsNull() {
		return "", true, err
	}
	return valueType.FormatText(&f.environment.Settings, value), false, nil
}
