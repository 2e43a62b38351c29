// Package plan holds the forms of a compiled statement: the Query that the binder makes, and the tree of Nodes that the
// planner makes of it.
//
// Every column of a statement has its own register (ColumnID), so an expression means the same anywhere in the tree,
// and a correlated reference is an ordinary column.
package plan

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Options holds every input of compilation other than the syntax tree.
type Options struct {
	Catalog    *catalog.Catalog
	SearchPath catalog.SearchPath
	// Access selects the privileges and policies. It must be set for a client's statement.
	Access catalog.Access
	// Meter, if set, is stepped during compilation. It does not affect the result.
	Meter *admission.Meter
	// Text is the parsed text. It is optional, and converts the byte offsets of errors to character positions.
	Text string
	// ParameterTypes has the declared type of $1, $2 and so on. A nil or missing type is inferred.
	ParameterTypes []*types.Type
	// ForbidParameters makes a parameter beyond ParameterTypes an error, as in a simple query.
	ForbidParameters bool
	// IsStoredText is set by ForStoredText. An earlier release may have written the text.
	IsStoredText bool
	// HasOpaqueParameters is set in an SQL function, which PostgreSQL plans without the values of its parameters.
	HasOpaqueParameters bool
	// IsValidation is set for a plan that never runs, and omits the errors that PostgreSQL reports only at an execution.
	IsValidation bool
	// IsCursor is set for a query whose transaction can write between two of its rows.
	IsCursor bool
	// LookupSystemFunctions, if set, returns further functions of pg_catalog with the given name.
	LookupSystemFunctions func(name string) []*builtins.Function
	// CheckVersion7, if set, can reject each feature that a node of cluster version 6 lacks.
	CheckVersion7 func(feature string) error
	// ResolveVariable, if set, is tried for every column reference, with the parts of its dotted name.
	ResolveVariable func(names []string) (Variable, bool)
	// ResultTypes, if set, are the types to which the result columns are coerced, as in an assignment, where a cast
	// exists. A nil or missing type leaves the column as it is.
	ResultTypes []*types.Type
	// ResultRowType, if set, is the row type whose fields ResultTypes lists. A sole column that holds such a row is not taken as its first field.
	ResultRowType *types.Type
	// Format1Dependencies, if not nil, are the recorded dependencies of stored text of catalog format 1. A name then
	// prefers these functions and columns to those that were created after the text.
	Format1Dependencies []catalog.Dependency

	Measurements Measurements // Set by Recompile.
}

// ForStoredText returns the options that bind stored text of o.Catalog.
func (o Options) ForStoredText() Options {
	return Options{
		Catalog: o.Catalog, SearchPath: catalog.StoredSearchPath, Meter: o.Meter, ForbidParameters: true, IsStoredText: true,
		LookupSystemFunctions: o.LookupSystemFunctions, Format1Dependencies: o.Format1Dependencies, Access: o.Access, IsValidation: o.IsValidation,
	}
}

// Variable is an external value, such as a PL/pgSQL variable, that an execution receives as a parameter.
type Variable struct {
	Index int // Zero-based index into the parameters.
	Type  *types.Type
	// NameCount is the number of leading names that identify the variable. The others select fields of it.
	NameCount  int
	Precedence VariablePrecedence
}

// VariablePrecedence says what a name means that matches both a variable and a column.
type VariablePrecedence uint8

// The variable precedences.
const (
	AmbiguityIsError VariablePrecedence = iota
	ColumnWins
	VariableWins
)

// Binding holds what the binder learns about a statement or an expression.
type Binding struct {
	// DefaultOrder is that of the catalog's default collation.
	DefaultOrder collation.Order
	// ParameterTypes has the type of each parameter. It is nil only for an index that no external variable uses.
	ParameterTypes []*types.Type
	// Registers describes each register, indexed by ColumnID.
	Registers []Column
	// Tables lists the tables and views that are read or written, including those behind views. System relations
	// are listed too.
	Tables []*catalog.Table
	// Accesses has an entry for each role whose privileges and policies apply to a relation in Tables.
	Accesses []ObjectAccess
	// TypeTables lists the relations whose row types are named.
	TypeTables []*catalog.Table
	// TypeDefinerOIDs covers the types that are named, declared for a parameter, or in the signature of a called user-defined function.
	TypeDefinerOIDs []catalog.OID
	// FunctionOIDs lists the user-defined functions that are called.
	FunctionOIDs []catalog.OID
	// ModifiesData is set if there is an INSERT, UPDATE or DELETE at any level.
	ModifiesData bool
	// TargetTables lists the tables and views that those statements name, and the tables behind such views.
	TargetTables []*catalog.Table
	// LocksRows is set if there is a locking clause at any level.
	LocksRows bool
	// LockedTables lists the tables and views to which those clauses apply.
	LockedTables []*catalog.Table
	// CallsUserFunctions is set if there is a call of a user-defined function.
	CallsUserFunctions bool
	// HasHiddenCandidates is set if catalog.SearchPath.TrustedOwnerOIDs has hidden a function from a name.
	HasHiddenCandidates bool
	// HasStatefulCalls is set if a called function IsStateful, or reaches such a call. Each row must then reach its consumer before
	// a volatile expression is evaluated for the next.
	HasStatefulCalls bool
	// RepeatsStatefulCalls is set unless all such calls are in parts that run once: an uncorrelated common table without a FROM clause
	// or scalar subquery, a scalar function in the top-level FROM clause, or the top-level select list of one row.
	RepeatsStatefulCalls bool
	// ChangesStableValues extends HasStatefulCalls to stable expressions. It is set if a call can change a run-time parameter or
	// the catalog, or if a stable function or a domain's check reaches a stateful call.
	ChangesStableValues bool
	// CanChangeSettings is ChangesStableValues, or a row trigger of TargetTables that may change a run-time parameter. It
	// invalidates buffered results, but leaves the filter of a write to storage, where it narrows the locks.
	CanChangeSettings bool
	// HasPolicies is set if row-level security applies to one of Tables.
	HasPolicies bool
	// CanWrite is set if Query.CanWrite is at any level.
	CanWrite bool
	// Volatility is the highest of the functions that are called.
	Volatility builtins.Volatility
	// ConstantSize is the memory of the literals, including those of views and of the catalog's expressions.
	ConstantSize int
}

// Statement is a compiled SELECT, INSERT, UPDATE, DELETE or EXPLAIN. It is immutable and holds no tenant or session
// value.
type Statement struct {
	Binding
	// AccessError is set if Options.Access lacks a privilege. The statement can then be described, but not executed.
	AccessError *sqlstate.Error
	// Columns describes the result rows.
	Columns []Column
	// ReturnsRows is false for a data-modifying statement without RETURNING.
	ReturnsRows bool
	Query       *Query
	// Root writes each result row to the registers Results.
	Root    Node
	Results []ColumnID
	// Writers are the data-modifying common tables, which run to completion whether or not they are read.
	Writers []*CommonTable
	// Explain is set for an EXPLAIN statement, whose Columns describe the plan's text.
	Explain *ExplainOptions

	Choice

	ExprCount     int
	Recompilation *Recompilation // Nil unless measurements could give another plan.
}

// IsConstant reports whether s is a query that applies only immutable built-in functions to its literals and parameters.
func (s *Statement) IsConstant() bool {
	return s.Query != nil && s.Query.From == nil && s.Explain == nil && s.Volatility == builtins.Immutable &&
		len(s.Tables)+len(s.TypeDefinerOIDs) == 0 && !s.CallsUserFunctions
}

// GetMemorySize estimates the heap bytes that the statement retains.
func (s *Statement) GetMemorySize() int {
	const baseSize, exprSize, registerSize = 2048, 320, 320
	size := baseSize + s.ConstantSize + s.ExprCount*exprSize + len(s.Registers)*registerSize + len(s.Probes)*exprSize
	if s.Recompilation != nil {
		size += s.ExprCount * exprSize // The syntax tree.
	}
	return size
}

// ExplainOptions holds the options of EXPLAIN.
type ExplainOptions struct {
	Analyze bool
	Summary bool // Print the execution time, round trips and request units.
	JSON    bool
}

// Expression is a bound standalone expression.
type Expression struct {
	Binding
	Root *Expr
	// Inputs has the register of each column of the site's table, once per alias.
	Inputs []ColumnID
}

// ObjectAccess is the use of a relation or function by a role. The RoleOID 0 stands for the current user.
type ObjectAccess struct{ ObjectOID, RoleOID catalog.OID }
