// Package binder resolves the names and types of a parsed statement in a catalog, which gives a plan.Query.
package binder

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of one statement after views are expanded. They bound the time and memory of compilation.
const (
	maxBindDepth      = 4000
	maxExprCount      = 1 << 20
	maxRegisterCount  = 1 << 15
	maxParameterCount = 1<<16 - 1
	MaxTargetCount    = 1664
	MaxJoinItemCount  = 128
)

// StepsPerExpr is the approximate cost of binding or planning one expression, in steps of the meter.
const StepsPerExpr = 50

// compiledExprSize is the approximate memory of one expression while it is bound and planned, in bytes.
const compiledExprSize, exprsPerMemoryCheck = 512, 1024

// Binder holds the state of one compilation.
//
// Like encoding/json, it reports an error by panicking with a bindFailure, which the entry points recover, so its
// methods return only their result.
type Binder struct {
	plan.Binding
	Options plan.Options
	accessState
	// storedTextDepth is positive while stored SQL text is bound, to which the statement's variables and
	// positions do not apply.
	storedTextDepth int
	// isDefinition is set if the statement is bound to be printed; see BindDefinition.
	isDefinition bool
	// UsedColumns are the registers that the statement names.
	UsedColumns plan.ColumnSet
	// startCounters holds each Query.StartCounter. They are dependencies, but no columns of a query level.
	startCounters plan.ColumnSet
	// correlatedTables lists the correlated common tables that depend on no start counter.
	correlatedTables []*commonTableEntry
	// repeatedCalls lists the stateful calls that can run more than once in an execution.
	repeatedCalls []*builtins.Call
	// subquerySyntax has the syntax tree of the query of each subquery expression.
	subquerySyntax map[*plan.Subquery]*pg.Node
	// operatorSchemaName qualifies the innermost operator that is being bound, or is empty.
	operatorSchemaName string
	depth              int
	peakDepth          int // The highest depth so far, with the depth of the common tables that were referenced.
	ExprCount          int
	Writers            []*plan.CommonTable
	openViews          []*catalog.Table // The views being expanded.
	// location is the one-based byte offset of the innermost node being bound, or 0.
	location int32
	// foldingContext is nil before the first literal.
	foldingContext *builtins.Context
}

type bindFailure struct{ err error }

func New(options plan.Options) *Binder {
	b := &Binder{Options: options, Binding: plan.Binding{
		DefaultOrder:   options.Catalog.GetDefaultOrder(),
		ParameterTypes: slices.Clone(options.ParameterTypes),
		Registers:      make([]plan.Column, 1, 32),
	}}
	for _, parameterType := range options.ParameterTypes {
		b.useType(parameterType)
	}
	return b
}

// useType records that the statement depends on the definition of t, which may be nil.
func (b *Binder) useType(t *types.Type) {
	b.TypeDefinerOIDs = catalog.AppendDefinerOIDs(b.TypeDefinerOIDs, t)
}

// RecoverFailure stores the error of a bindFailure in err. Entry points defer it.
func RecoverFailure(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case bindFailure:
		*err = recovered.err
	default:
		panic(recovered)
	}
}

// Fail aborts the compilation with err, positioned at the node being bound.
func (b *Binder) Fail(err error) {
	if sqlError, ok := errors.AsType[*sqlstate.Error](err); ok && b.location > 0 && b.storedTextDepth == 0 {
		positioned := *sqlError
		positioned.Position = int(b.location)
		if b.Options.Text != "" {
			positioned.Position = parser.ConvertPosition(b.Options.Text, int(b.location)-1)
		}
		err = &positioned
	}
	panic(bindFailure{err})
}

func (b *Binder) failf(code sqlstate.Code, format string, args ...any) {
	b.Fail(sqlstate.Errorf(code, format, args...))
}

func (b *Binder) failUnsupported(format string, args ...any) {
	b.Fail(sqlstate.Unsupportedf(format, args...))
}

// check fails if err is not nil.
func (b *Binder) check(err error) {
	if err != nil {
		b.Fail(err)
	}
}

// setLocation positions later errors at a zero-based byte offset, which is -1 if unknown.
func (b *Binder) setLocation(offset int32) { b.location = offset + 1 }

// setErrorPosition positions later errors at the leftmost token of expr.
func (b *Binder) setErrorPosition(expr *plan.Expr) {
	b.location = expr.Location
	for len(expr.Args) > 0 {
		if expr = expr.Args[0]; expr.Location > 0 && (b.location == 0 || expr.Location < b.location) {
			b.location = expr.Location
		}
	}
}

// enter counts one level of recursion. The caller decrements b.depth when it returns.
func (b *Binder) enter() {
	b.depth++
	b.ExprCount++
	b.Step(StepsPerExpr)
	b.recordDepth(b.depth)
	if b.ExprCount%exprsPerMemoryCheck == 0 {
		b.checkMemory()
	}
}

// checkMemory fails if the tenant could not hold what has been bound so far.
func (b *Binder) checkMemory() {
	if meter := b.Options.Meter; meter != nil {
		b.check(meter.GetMemoryAccount().CheckAvailable(b.ExprCount*compiledExprSize + b.ConstantSize))
	}
}

// addConstantSize counts size more bytes of literals. Each use of a view has its own copies.
func (b *Binder) addConstantSize(size int) {
	const bytesPerMemoryCheck = 64 << 10
	previousSize := b.ConstantSize
	b.ConstantSize += size
	if b.ConstantSize/bytesPerMemoryCheck != previousSize/bytesPerMemoryCheck {
		b.checkMemory()
	}
}

// recordDepth fails if the statement has become too deep or too large.
func (b *Binder) recordDepth(depth int) {
	b.peakDepth = max(b.peakDepth, depth)
	if depth > maxBindDepth || b.ExprCount > maxExprCount {
		b.Fail(sqlstate.Errorf(sqlstate.StatementTooComplex, "statement is too complex").WithDetail(
			"A statement may have %d expressions, nested %d deep, after views are expanded.", maxExprCount, maxBindDepth))
	}
}

// checkListLength bounds a list whose items are compared with each other. PostgreSQL counts them as targets.
func (b *Binder) checkListLength(length int) {
	if length > MaxTargetCount {
		b.failf(sqlstate.TooManyColumns, "target lists can have at most %d entries", MaxTargetCount)
	}
}

// Step lets the meter, if there is one, cancel or deschedule a long compilation.
func (b *Binder) Step(stepCount int) {
	if b.Options.Meter != nil {
		if err := b.Options.Meter.Step(stepCount); err != nil {
			panic(bindFailure{err})
		}
	}
}

// NewRegister allocates a register.
func (b *Binder) NewRegister(column plan.Column) plan.ColumnID {
	if len(b.Registers) >= maxRegisterCount {
		b.failf(sqlstate.StatementTooComplex, "statement has more than %d columns in all", maxRegisterCount)
	}
	b.Registers = append(b.Registers, column)
	return plan.ColumnID(len(b.Registers) - 1)
}

// NewColumnExpr returns a reference to a register.
func (b *Binder) NewColumnExpr(id plan.ColumnID) *plan.Expr {
	return &plan.Expr{Kind: plan.ExprColumn, Type: b.Registers[id].Type, Column: id, Name: b.Registers[id].Name}
}

func (b *Binder) NewColumnExprs(ids []plan.ColumnID) []*plan.Expr {
	exprs := make([]*plan.Expr, len(ids))
	for i, id := range ids {
		exprs[i] = b.NewColumnExpr(id)
	}
	return exprs
}

// useTable records that the statement reads or writes table.
func (b *Binder) useTable(table *catalog.Table) {
	if !slices.Contains(b.Tables, table) {
		b.Tables = append(b.Tables, table)
	}
}

// getSearchPath returns the search path of the text that is being bound.
func (b *Binder) getSearchPath() catalog.SearchPath {
	if b.storedTextDepth > 0 {
		return catalog.StoredSearchPath
	}
	return b.Options.SearchPath
}

func (b *Binder) resolveType(name *pg.TypeName) *types.Type {
	b.setLocation(name.Location)
	resolved, err := b.Options.Catalog.ResolveType(b.getSearchPath(), name)
	b.check(err)
	b.useType(resolved)
	if definer, isTable := b.Options.Catalog.GetTypeDefiner(resolved.OID).(*catalog.Table); isTable {
		b.TypeTables = append(b.TypeTables, definer)
	}
	return resolved
}

func (b *Binder) isStoredText() bool { return b.storedTextDepth > 0 || b.Options.IsStoredText }

// recordVolatility records a function or an effect of the given volatility in s and the scopes that enclose it.
func (b *Binder) recordVolatility(s *scope, volatility builtins.Volatility) {
	b.Volatility = max(b.Volatility, volatility)
	for ; s != nil && volatility == builtins.Volatile; s = s.parent {
		s.query.IsVolatile = true
	}
}

// recordPossibleWrite sets plan.Query.CanWrite in s and the scopes that enclose it.
func (b *Binder) recordPossibleWrite(s *scope) {
	b.CanWrite = true
	for ; s != nil; s = s.parent {
		s.query.CanWrite = true
	}
}

// recordStableCall sets plan.Query.CallsStableRoutine in s, which may be nil, and the scopes that enclose it.
func (s *scope) recordStableCall() {
	for ; s != nil; s = s.parent {
		s.query.CallsStableRoutine = true
	}
}

// bindStatement binds a SELECT, INSERT, UPDATE or DELETE, and resolves its untyped result columns to text.
func (b *Binder) bindStatement(parent *scope, node *pg.Node) *plan.Query {
	query := b.bindUnresolvedStatement(parent, node)
	b.resolveUnknownTargets(query)
	return query
}

func (b *Binder) bindUnresolvedStatement(parent *scope, node *pg.Node) *plan.Query {
	switch statement := node.Node.(type) {
	case *pg.Node_SelectStmt:
		return b.bindSelect(parent, statement.SelectStmt)
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		b.ModifiesData = true
		if b.isDefinition {
			return b.bindWrittenMutation(parent, node)
		}
		query := b.bindMutation(parent, node)
		query.IsVolatile = true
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
func (b *Binder) checkParameterTypes() {
	b.location = 0
	for i, parameterType := range b.ParameterTypes {
		if parameterType == nil && b.Options.ResolveVariable == nil {
			b.failf(sqlstate.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		}
	}
}
