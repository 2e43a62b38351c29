// Package builtins holds the built-in functions, operators, casts and aggregates, and PostgreSQL's rules for
// choosing among overloads and for finding a common type.
package builtins

import (
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// Volatility is pg_proc.provolatile. The values are ordered, so max combines them.
type Volatility uint8

// The volatilities.
const (
	Immutable Volatility = iota // Depends only on its arguments, so a shared plan may hold its result.
	Stable                      // Constant within one statement.
	Volatile
)

// Kind says how a function is called.
type Kind uint8

// The function kinds.
const (
	KindScalar Kind = iota
	KindAggregate
	KindSetReturning
	KindWindow // Resolved here when passed as an extra candidate, and implemented by the executor.
)

// Comparison identifies an operator that agrees with the ordering and key encoding of its arguments.
type Comparison uint8

// The comparisons.
const (
	NotComparison Comparison = iota
	Equal
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
)

// ScalarFunc evaluates a function. It neither modifies nor retains the slice args.
type ScalarFunc func(ctx *Context, args []types.Datum) (types.Datum, error)

// UnaryFunc evaluates a function of one argument.
type UnaryFunc func(ctx *Context, a types.Datum) (types.Datum, error)

// BinaryFunc evaluates a function of two arguments.
type BinaryFunc func(ctx *Context, a, b types.Datum) (types.Datum, error)

// RowsFunc starts a set-returning function. It neither modifies nor retains the slice args. It charges the memory
// that the iterator retains, which the caller releases.
type RowsFunc func(ctx *Context, args []types.Datum) (RowIterator, error)

// RowIterator writes the next row into row, which has one element per Call.Columns, or returns false at the end.
type RowIterator func(row []types.Datum) (bool, error)

// Aggregator is the state of one aggregate over one group. It charges the memory that it retains.
type Aggregator interface {
	// Add accumulates one row. It does not retain the slice args.
	Add(ctx *Context, args []types.Datum) error
	// GetResult returns the aggregate of the rows so far. Add may follow it, as in a window frame.
	GetResult(ctx *Context) (types.Datum, error)
}

// Implementation is the code of a function. It is immutable, and shared between sessions.
//
// Unless Function.AcceptsNull is set, the caller handles NULL arguments: a scalar function's result is NULL, a
// set-returning function has no rows, and an aggregate skips the row.
type Implementation struct {
	Eval          ScalarFunc        // KindScalar. In a Call it is set whenever Unary or Binary is.
	Unary         UnaryFunc         // Optional equivalent of Eval that needs no slice.
	Binary        BinaryFunc        // Optional equivalent of Eval that needs no slice.
	Rows          RowsFunc          // KindSetReturning.
	NewAggregator func() Aggregator // KindAggregate.
}

// Function is one overload of a function or an operator.
type Function struct {
	OID            types.OID
	Name           string
	Kind           Kind
	Parameters     []*types.Type
	ParameterNames []string      // Optional; required for calls in named notation.
	Defaults       []types.Datum // Values of the last len(Defaults) parameters.
	Variadic       bool          // The last parameter is an array type, or types.Any, and takes one or more arguments.
	Result         *types.Type   // For a set-returning function, the type of one row.
	Columns        []types.Field // The OUT parameters, if any.
	Volatility     Volatility
	AcceptsNull    bool // The function is not strict.
	Comparison     Comparison
	// NeedsVersion7 is set if a node of cluster version 6 lacks the function.
	NeedsVersion7 bool
	// BuildsValue is set if the result is built from a document, so that the caller must check the domains in it.
	BuildsValue bool
	// ReturnsSingleColumn makes the result one column in FROM, even if it is a record.
	ReturnsSingleColumn bool
	// LazyArgumentStart, if positive, is the index from which arguments are evaluated only by Context.EvaluateArgument.
	LazyArgumentStart int
	Extension         string // The extension that provides an operator, if it is not built in.
	// IsOrderedSet marks an aggregate that needs WITHIN GROUP. Its arguments are DirectCount direct ones and then
	// the sort key, and it receives its rows sorted.
	IsOrderedSet bool
	DirectCount  int

	// Implementation receives one argument per parameter: defaults filled in, named arguments in position, and
	// variadic arguments packed into an array, unless the parameter is types.Any.
	Implementation
	// Specialize, if set, returns the implementation for a call's resolved types.
	Specialize func(call *Call) (Implementation, error)
	// Definition is for the supplier of a function that this package does not implement, such as a user's.
	Definition any
}

// Call is a function resolved for a list of arguments.
type Call struct {
	Function *Function
	// ArgumentTypes has the type to which the caller coerces each argument, implicitly. It is never polymorphic,
	// and it is text for an unknown argument of a types.Any parameter.
	ArgumentTypes []*types.Type
	// ParameterIndexes has the index in Function.Parameters of each argument.
	ParameterIndexes []int
	Result           *types.Type
	// Columns describes the rows of a set-returning function. Without OUT parameters there is one unnamed
	// column of type Result, which may be a row type.
	Columns   []types.Field
	Collation collation.Collation // Of the arguments; see WithCollation.
	// TextOrder is that of the strings that a comparison such as <, or min or max, orders.
	TextOrder collation.Order
	// IsAtomic forbids the called procedure to end the transaction.
	IsAtomic bool
	// Implementation receives the arguments as written. It is empty if the function has none.
	Implementation

	writtenTypes []*types.Type // The arguments' types before coercion.
	defaultOrder collation.Order
	spreadsArray bool // The last argument is a VARIADIC array whose elements stand for arguments of types.Any.
}

// CallSite describes a function call as written. An untyped literal, NULL or parameter has types.Unknown.
type CallSite struct {
	Name             string
	ArgumentTypes    []*types.Type
	ArgumentNames    []string // Nil, or one per argument with "" for a positional one.
	ExplicitVariadic bool     // The last argument is marked VARIADIC.
	// ColumnDefinitions is the list in FROM f(...) AS t(a int, b text), for a function that returns record.
	ColumnDefinitions []types.Field
}

// CastContext says where a cast may be applied. A later context also allows the casts of the earlier ones.
type CastContext uint8

// The cast contexts.
const (
	Implicit CastContext = iota
	Assignment
	Explicit
)

// Cast converts a non-NULL value.
type Cast struct {
	Eval       UnaryFunc // Nil if the representation is unchanged, as from integer to bigint or varchar to text.
	Volatility Volatility
}

// The types that nearly every declaration of this package mentions.
type (
	datum   = types.Datum
	sqlType = types.Type
)
