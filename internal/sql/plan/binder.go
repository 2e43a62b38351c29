package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of one statement after views are expanded. They bound the time and memory of compilation.
const (
	maxBindDepth      = 4000
	maxExprCount      = 1 << 20
	maxRegisterCount  = 1 << 15
	maxParameterCount = 1<<16 - 1
	maxTargetCount    = 1664
	maxJoinItemCount  = 128
)

// stepsPerExpr is the approximate cost of binding or planning one expression, in steps of the meter.
const stepsPerExpr = 50

// compiledExprSize is the approximate memory of one expression while it is bound and planned, in bytes.
const compiledExprSize, exprsPerMemoryCheck = 512, 1024

// binder holds the state of one compilation.
//
// Like encoding/json, it reports an error by panicking with a bindFailure, which the entry points recover, so its
// methods return only their result.
type binder struct {
	Binding
	options Options
	// storedTextDepth is positive while stored SQL text is bound, to which the statement's variables and
	// positions do not apply.
	storedTextDepth int
	// isDefinition is set if the statement is bound to be printed; see BindDefinition.
	isDefinition bool
	// usedColumns are the registers that the statement names.
	usedColumns columnSet
	// operatorSchemaName qualifies the innermost operator that is being bound, or is empty.
	operatorSchemaName string
	depth              int
	peakDepth          int // The highest depth so far, with the depth of the common tables that were referenced.
	exprCount          int
	writers            []*CommonTable
	openViews          []*catalog.Table // The views being expanded.
	// location is the one-based byte offset of the innermost node being bound, or 0.
	location int32
}

type bindFailure struct{ err error }

func newBinder(options Options) *binder {
	return &binder{options: options, Binding: Binding{
		ParameterTypes: slices.Clone(options.ParameterTypes),
		Registers:      make([]Column, 1, 32),
	}}
}

// recoverFailure stores the error of a bindFailure in err. Entry points defer it.
func recoverFailure(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case bindFailure:
		*err = recovered.err
	default:
		panic(recovered)
	}
}

// fail aborts the compilation with err, positioned at the node being bound.
func (b *binder) fail(err error) {
	if sqlError, ok := errors.AsType[*sqlstate.Error](err); ok && b.location > 0 && b.storedTextDepth == 0 {
		positioned := *sqlError
		positioned.Position = int(b.location)
		if b.options.Text != "" {
			positioned.Position = parser.ConvertPosition(b.options.Text, int(b.location)-1)
		}
		err = &positioned
	}
	panic(bindFailure{err})
}

func (b *binder) failf(code sqlstate.Code, format string, args ...any) {
	b.fail(sqlstate.Errorf(code, format, args...))
}

func (b *binder) failUnsupported(format string, args ...any) {
	b.fail(sqlstate.Unsupportedf(format, args...))
}

// check fails if err is not nil.
func (b *binder) check(err error) {
	if err != nil {
		b.fail(err)
	}
}

// setLocation positions later errors at a zero-based byte offset, which is -1 if unknown.
func (b *binder) setLocation(offset int32) { b.location = offset + 1 }

// setErrorPosition positions later errors at the leftmost token of expr.
func (b *binder) setErrorPosition(expr *Expr) {
	b.location = expr.location
	for len(expr.Args) > 0 {
		if expr = expr.Args[0]; expr.location > 0 && (b.location == 0 || expr.location < b.location) {
			b.location = expr.location
		}
	}
}

// enter counts one level of recursion. The caller decrements b.depth when it returns.
func (b *binder) enter() {
	b.depth++
	b.exprCount++
	b.step(stepsPerExpr)
	b.recordDepth(b.depth)
	if meter := b.options.Meter; meter != nil && b.exprCount%exprsPerMemoryCheck == 0 {
		b.check(meter.GetMemoryAccount().CheckAvailable(b.exprCount * compiledExprSize))
	}
}

// recordDepth fails if the statement has become too deep or too large.
func (b *binder) recordDepth(depth int) {
	b.peakDepth = max(b.peakDepth, depth)
	if depth > maxBindDepth || b.exprCount > maxExprCount {
		b.fail(sqlstate.Errorf(sqlstate.StatementTooComplex, "statement is too complex").WithDetail(
			"A statement may have %d expressions, nested %d deep, after views are expanded.", maxExprCount, maxBindDepth))
	}
}

// checkListLength bounds a list whose items are compared with each other. PostgreSQL counts them as targets.
func (b *binder) checkListLength(length int) {
	if length > maxTargetCount {
		b.failf(sqlstate.TooManyColumns, "target lists can have at most %d entries", maxTargetCount)
	}
}

// step lets the meter, if there is one, cancel or deschedule a long compilation.
func (b *binder) step(stepCount int) {
	if b.options.Meter != nil {
		if err := b.options.Meter.Step(stepCount); err != nil {
			panic(bindFailure{err})
		}
	}
}

// newRegister allocates a register.
func (b *binder) newRegister(column Column) ColumnID {
	if len(b.Registers) >= maxRegisterCount {
		b.failf(sqlstate.StatementTooComplex, "statement has more than %d columns in all", maxRegisterCount)
	}
	b.Registers = append(b.Registers, column)
	return ColumnID(len(b.Registers) - 1)
}

// newColumnExpr returns a reference to a register.
func (b *binder) newColumnExpr(id ColumnID) *Expr {
	return &Expr{Kind: ExprColumn, Type: b.Registers[id].Type, Column: id, Name: b.Registers[id].Name}
}

func (b *binder) newColumnExprs(ids []ColumnID) []*Expr {
	exprs := make([]*Expr, len(ids))
	for i, id := range ids {
		exprs[i] = b.newColumnExpr(id)
	}
	return exprs
}

// useTable records that the statement reads or writes table.
func (b *binder) useTable(table *catalog.Table) {
	if !slices.Contains(b.Tables, table) {
		b.Tables = append(b.Tables, table)
	}
}

// getSearchPath returns the search path of the text that is being bound.
func (b *binder) getSearchPath() catalog.SearchPath {
	if b.storedTextDepth > 0 {
		return catalog.StoredSearchPath
	}
	return b.options.SearchPath
}

func (b *binder) resolveType(name *pg.TypeName) *types.Type {
	b.setLocation(name.Location)
	resolved, err := b.options.Catalog.ResolveType(b.getSearchPath(), name)
	b.check(err)
	if definer, isTable := b.options.Catalog.GetTypeDefiner(resolved.OID).(*catalog.Table); isTable {
		b.TypeTables = append(b.TypeTables, definer)
	}
	return resolved
}

// recordVolatility records a function or an effect of the given volatility in s and the scopes that enclose it.
func (b *binder) recordVolatility(s *scope, volatility builtins.Volatility) {
	b.Volatility = max(b.Volatility, volatility)
	for ; s != nil && volatility == builtins.Volatile; s = s.parent {
		s.query.isVolatile = true
	}
}

// bindStoredExpr binds the SQL text of a default, check or index expression over the given relations.
func (b *binder) bindStoredExpr(text string, relations ...*relation) *Expr {
	b.storedTextDepth++
	node, err := parser.ParseStoredExpression(text)
	b.check(err)
	s := newScope(nil)
	s.relations = relations
	expr := b.bindExpr(s.forClause("stored expressions", allowNone), node)
	b.storedTextDepth--
	return expr
}

// bindIndexExpr binds a key or the predicate of an index. columns has the value of each column of table.
func (b *binder) bindIndexExpr(text string, table *catalog.Table, columns []*Expr) *Expr {
	row := &relation{name: table.Name}
	for i, column := range columns {
		row.columns = append(row.columns, namedExpr{table.Columns[i].Name, column})
	}
	return b.bindStoredExpr(text, row)
}

// bindStatement binds a SELECT, INSERT, UPDATE or DELETE, and resolves its untyped result columns to text.
func (b *binder) bindStatement(parent *scope, node *pg.Node) *Query {
	query := b.bindUnresolvedStatement(parent, node)
	b.resolveUnknownTargets(query)
	return query
}

func (b *binder) bindUnresolvedStatement(parent *scope, node *pg.Node) *Query {
	switch statement := node.Node.(type) {
	case *pg.Node_SelectStmt:
		return b.bindSelect(parent, statement.SelectStmt)
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		b.ModifiesData = true
		if b.isDefinition {
			return b.bindWrittenMutation(parent, node)
		}
		query := b.bindMutation(parent, node)
		query.isVolatile = true
		b.recordVolatility(parent, builtins.Volatile)
		return query
	}
	b.failUnsupported("%s in this context", getNodeName(node))
	return nil
}

func getNodeName(node *pg.Node) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*pg_query.Node_")
}

// checkParameterTypes fails if the statement leaves a parameter without a type.
func (b *binder) checkParameterTypes() {
	b.location = 0
	for i, parameterType := range b.ParameterTypes {
		if parameterType == nil && b.options.ResolveVariable == nil {
			b.failf(sqlstate.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		}
	}
}
