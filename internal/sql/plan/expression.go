package plan

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// ExprKind selects the meaning of an Expr's fields.
type ExprKind uint8

// The expression kinds. Each comment lists the fields that the kind uses besides Type.
const (
	// ExprConstant is Value. A literal whose input depends on the session ('now'::timestamptz, 't'::regclass) is
	// an ExprCast of a constant of type unknown.
	ExprConstant ExprKind = iota
	// ExprParameter is the parameter or external variable with the zero-based Index.
	ExprParameter
	// ExprColumn is the register Column.
	ExprColumn
	// ExprCall is the function Call over Args. Name is its name.
	ExprCall
	// ExprOperator is the operator Call over one (prefix) or two Args. Name is its symbol.
	ExprOperator
	// ExprCast converts Args[0] with Cast. Explicit is set if the statement spells it out. A positive
	// Index is the position of a result column that is a grouping key apart from an equal one.
	ExprCast
	// ExprDomain is Args[0], which must satisfy the domains in Type. Explicit is set if it is a cast to a domain.
	ExprDomain
	// ExprAnd is the conjunction of Args.
	ExprAnd
	// ExprOr is the disjunction of Args.
	ExprOr
	// ExprNot is the negation of Args[0].
	ExprNot
	// ExprIsNull is Args[0] IS NULL, or IS NOT NULL if Negated.
	ExprIsNull
	// ExprBooleanTest is Args[0] IS TRUE, FALSE or UNKNOWN as Value is true, false or NULL; IS NOT if Negated.
	ExprBooleanTest
	// ExprDistinct is Args[0] IS DISTINCT FROM Args[1], or IS NOT DISTINCT if Negated. Call is the equality.
	ExprDistinct
	// ExprNullIf is NULLIF(Args[0], Args[1]). Call is the equality.
	ExprNullIf
	// ExprCoalesce is COALESCE(Args).
	ExprCoalesce
	// ExprGreatest is GREATEST(Args), or LEAST(Args) if Negated.
	ExprGreatest
	// ExprCase has Args condition, result, ..., default. With a CASE operand, that operand precedes them, and is
	// stored in the register Column, which the conditions read.
	ExprCase
	// ExprArray is ARRAY[Args]. Its Args are arrays themselves if the result is multidimensional.
	ExprArray
	// ExprRow is ROW(Args). Explicit is set if a cast that the statement spells out has converted it to Type.
	ExprRow
	// ExprField is the field of Args[0] with the zero-based Index and the name Name.
	ExprField
	// ExprSubscript is Args[0][Args[1]]...
	ExprSubscript
	// ExprSlice is Args[0][Args[1]:Args[2]]... An omitted bound is the constant math.MinInt or math.MaxInt.
	ExprSlice
	// ExprAny is Args[0] Name ANY (Args[1]) with the operator Call. An IN list binds to it.
	ExprAny
	// ExprAll is Args[0] Name ALL (Args[1]) with the operator Call. A NOT IN list binds to it.
	ExprAll
	// ExprRowCompare orders two rows with the operator Name. Args holds one ExprOperator per pair of fields.
	ExprRowCompare
	// ExprCollate is Args[0] COLLATE Name.
	ExprCollate
	// ExprSubquery is Subquery. For SubqueryAny and SubqueryAll, Args[0] is the comparison of the left operand
	// with the subquery's target columns.
	ExprSubquery
	// ExprAggregate is the aggregate Call over Args, with Aggregate. Its value is in the register Column.
	ExprAggregate
	// ExprWindow is the window function or aggregate Call over Args, with Aggregate and Window. Its value is in
	// the register Column.
	ExprWindow
	// ExprSetFunction is the set-returning Call over Args in a select list. Its value is in the register Column.
	ExprSetFunction
	// ExprGrouping is GROUPING(Args). Its value is in the register Column.
	ExprGrouping
)

// Expr is a typed scalar expression. It is immutable once its statement is compiled, and subtrees may be shared.
type Expr struct {
	Kind     ExprKind
	Negated  bool
	Explicit bool
	// SQLSyntax marks a call that was written in the standard's special syntax, such as EXTRACT(x FROM y).
	SQLSyntax bool
	Variadic  bool // The last argument of a call is marked VARIADIC.
	Type      *types.Type
	Args      []*Expr
	Value     types.Datum
	Column    ColumnID
	Index     int
	Name      string
	// Keyword is set on the root of the expression that stands for CURRENT_DATE, CURRENT_TIMESTAMP(3) or the like.
	Keyword   string
	Call      *builtins.Call
	Cast      builtins.Cast
	Subquery  *Subquery
	Aggregate *AggregateOptions
	Window    *WindowDefinition

	// syntax, if set, is how a call is printed: text, the index of an argument, a *types.Type or a sortKeysPart each.
	Syntax   []any
	Location int32 // One-based byte offset in the statement; 0 if unknown.
	// Collation is valid if IsCollationDerived is set.
	Collation          DerivedCollation
	IsCollationDerived bool
}

// SubqueryKind says how the rows of a subquery become a value.
type SubqueryKind uint8

// The subquery kinds.
const (
	SubqueryScalar SubqueryKind = iota // The only row; a record if it has several columns.
	SubqueryExists
	SubqueryArray
	SubqueryAny
	SubqueryAll
)

// Subquery is a query inside an expression.
type Subquery struct {
	Kind  SubqueryKind
	Query *Query
	// Plan writes the registers of Query's targets. It is nil until the statement is planned.
	Plan Node
	// Dependencies are the registers outside Query that it reads. Its rows are constant while they are.
	Dependencies []ColumnID
	// HasStartDependency is set if Dependencies change whenever a volatile Query must run again.
	HasStartDependency bool
	// RepeatsStableCalls is set if Query reads a column of the enclosing level and has CallsStableRoutine. It then runs on every evaluation.
	RepeatsStableCalls bool
	// HasSingleCalls is set if Query has stateful calls that Binding.RepeatsStatefulCalls does not count.
	HasSingleCalls bool
	// IsInPolicy is set for a subquery of a policy's condition.
	IsInPolicy bool
	// Original, if set, is an earlier subquery of the same query with the same text and meaning.
	Original *Subquery
}

func (s *Subquery) isEquivalent(other *Subquery) bool {
	return s == other || s != nil && other != nil && cmp.Or(s.Original, s) == cmp.Or(other.Original, other)
}

// IsVolatile reports whether the subquery can give other rows for equal outer values. As in PostgreSQL, an uncorrelated
// one runs once, whatever it calls.
func (s *Subquery) IsVolatile() bool { return s.Query.IsVolatile && len(s.Dependencies) > 0 }

// AggregateOptions holds the clauses of an aggregate call.
type AggregateOptions struct {
	Distinct    bool
	WithinGroup bool // OrderBy is a WITHIN GROUP clause, and its expressions are the last of Args.
	Filter      *Expr
	OrderBy     []SortKey
}

// SortKey is one term of an ordering.
type SortKey struct {
	Expr *Expr
	types.KeyOrder
}

// NewConstant returns a constant of the given type.
func NewConstant(value types.Datum, valueType *types.Type) *Expr {
	return &Expr{Kind: ExprConstant, Type: valueType, Value: value}
}

func NewBoolean(kind ExprKind, args ...*Expr) *Expr {
	return &Expr{Kind: kind, Type: types.Bool, Args: args}
}

// NewConjunction returns the AND of conditions, or nil if there are none.
func NewConjunction(conditions []*Expr) *Expr {
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return NewBoolean(ExprAnd, conditions...)
}

// SplitConjunction returns the terms of nested ANDs. A nil or constant true condition has none.
func SplitConjunction(condition *Expr) []*Expr {
	if condition == nil || condition.Kind == ExprConstant && condition.Value.GetBool() {
		return nil
	}
	if condition.Kind != ExprAnd {
		return []*Expr{condition}
	}
	var terms []*Expr
	for _, term := range condition.Args {
		terms = append(terms, SplitConjunction(term)...)
	}
	return terms
}

// IsRegister reports whether e's value is read from the register e.Column.
func (e *Expr) IsRegister() bool { return e.Kind == ExprColumn || e.Kind >= ExprAggregate }

// StripRelabeling returns e without the outer casts and COLLATE clauses that leave the value unchanged.
func (e *Expr) StripRelabeling() *Expr {
	for e.Kind == ExprCollate || e.Kind == ExprCast && e.Cast.Eval == nil {
		e = e.Args[0]
	}
	return e
}

// Contains reports whether e or an expression that is evaluated as part of it satisfies matches. It enters neither
// a subquery's Query nor the arguments of a register, which another operator evaluates.
func (e *Expr) Contains(matches func(*Expr) bool) bool {
	if e == nil {
		return false
	}
	if matches(e) {
		return true
	}
	return !e.IsRegister() && slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.Contains(matches) })
}

func (e *Expr) ContainsKind(kind ExprKind) bool {
	return e.Contains(func(node *Expr) bool { return node.Kind == kind })
}

// GetVolatility returns the highest volatility of the functions and casts in e.
func (e *Expr) GetVolatility() builtins.Volatility {
	volatility := builtins.Immutable
	e.Contains(func(node *Expr) bool {
		switch {
		case node.IsRegister():
		case node.Call != nil:
			volatility = max(volatility, node.Call.Function.Volatility)
		case node.Kind == ExprCast:
			volatility = max(volatility, node.Cast.Volatility)
		case node.Kind == ExprSubquery && node.Subquery.IsVolatile():
			volatility = builtins.Volatile
		case node.Kind == ExprSubquery:
			volatility = max(volatility, builtins.Stable)
		}
		return false
	})
	return volatility
}

func (e *Expr) IsVolatile() bool { return e.GetVolatility() == builtins.Volatile }

// IsFoldable reports whether PostgreSQL's planner would replace e by a constant.
func (e *Expr) IsFoldable() bool {
	return e.GetVolatility() == builtins.Immutable && !e.Contains(func(node *Expr) bool {
		return node.IsRegister() || node.Kind == ExprParameter || node.Kind == ExprCast && node.Index > 0
	})
}

// StripIdentity removes the cast that distinguishes a result column from equal ones, if e is such a cast.
func (e *Expr) StripIdentity() *Expr {
	if e.Kind == ExprCast && e.Index > 0 {
		return e.Args[0]
	}
	return e
}

// CollectColumns returns the registers that e reads and does not write itself.
func (e *Expr) CollectColumns() ColumnSet {
	var read, written ColumnSet
	e.Contains(func(node *Expr) bool {
		switch {
		case node.IsRegister():
			read.Add(node.Column)
		case node.Kind == ExprCase && node.Column != 0:
			written.Add(node.Column)
		case node.Kind == ExprSubquery:
			read.Add(node.Subquery.Dependencies...)
			written.Add(node.Subquery.Query.ListTargetColumns()...)
		}
		return false
	})
	if written == nil {
		return read
	}
	return read.Subtract(written)
}

// Rewrite returns e with every subtree for which replace returns non-nil replaced. It shares unchanged subtrees.
func (e *Expr) Rewrite(replace func(*Expr) *Expr) *Expr {
	if e == nil {
		return nil
	}
	if replacement := replace(e); replacement != nil {
		return replacement
	}
	if e.IsRegister() {
		return e
	}
	result := e
	for i, arg := range e.Args {
		rewritten := arg.Rewrite(replace)
		if rewritten == arg {
			continue
		}
		if result == e {
			clone := *e
			clone.Args = slices.Clone(e.Args)
			result = &clone
		}
		result.Args[i] = rewritten
	}
	return result
}

// Equal reports whether two expressions of one statement are structurally identical.
func (e *Expr) Equal(other *Expr) bool { return e.equalWithOperands(other, nil, nil) }

// EqualFunc is Equal in which isSame compares two distinct subqueries, or two calls of one kind with distinct registers.
func (e *Expr) EqualFunc(other *Expr, isSame func(a, b *Expr) bool) bool {
	return e.equalWithOperands(other, nil, isSame)
}

// equalWithOperands treats the registers of two corresponding CASE operands or subquery targets as equal.
func (e *Expr) equalWithOperands(other *Expr, operands [][2]ColumnID, isSame func(a, b *Expr) bool) bool {
	if e == other || e == nil || other == nil {
		return e == other
	}
	if !e.hasSameOperation(other) || !e.Subquery.isEquivalent(other.Subquery) && (isSame == nil || !isSame(e, other)) {
		return false
	}
	if e.IsRegister() {
		return e.Column == other.Column || slices.Contains(operands, [2]ColumnID{e.Column, other.Column}) ||
			e.Kind != ExprColumn && isSame != nil && isSame(e, other)
	}
	if e.Column != other.Column {
		operands = append(operands, [2]ColumnID{e.Column, other.Column})
	}
	if e.Subquery != other.Subquery {
		for i, target := range e.Subquery.Query.Targets {
			operands = append(operands, [2]ColumnID{target.Column, other.Subquery.Query.Targets[i].Column})
		}
	}
	return slices.EqualFunc(e.Args, other.Args, func(a, b *Expr) bool { return a.equalWithOperands(b, operands, isSame) })
}

func (e *Expr) hasSameOperation(other *Expr) bool {
	if e.Kind != other.Kind || e.Negated != other.Negated || e.Index != other.Index {
		return false
	}
	if e.Kind == ExprParameter || e.IsRegister() {
		return true
	}
	if e.Call != nil && (e.Call.Function.OID != other.Call.Function.OID || !e.Call.HasSameCollation(other.Call) || !e.HasSameName(other)) ||
		e.Kind == ExprCollate && e.Name != other.Name || e.Kind == ExprGreatest && e.Type.GetCollation() != other.Type.GetCollation() {
		return false
	}
	return e.Type.GetCatalogOID() == other.Type.GetCatalogOID() && e.Type.Typmod == other.Type.Typmod && types.AreIdentical(e.Value, other.Value)
}

// HasSameName reports whether two calls have the same name and the same clauses, and pass their arguments to the same parameters.
func (e *Expr) HasSameName(other *Expr) bool {
	// The arguments of a user-defined function are already in the order of its parameters.
	if e.Call != nil && other.Call != nil && e.Call.Function.Definition == nil &&
		(e.Variadic != other.Variadic || !slices.Equal(e.Call.ParameterIndexes, other.Call.ParameterIndexes)) {
		return false
	}
	return e.Name == other.Name && slices.EqualFunc(e.Syntax, other.Syntax, func(a, b any) bool {
		first, isType := a.(*types.Type)
		second, _ := b.(*types.Type)
		return a == b || isType && second != nil && first.Is(second) && first.Typmod == second.Typmod
	})
}

func EqualExprs(a, b []*Expr) bool { return slices.EqualFunc(a, b, (*Expr).Equal) }

func EqualSortKeys(a, b []SortKey) bool { return EqualSortKeysFunc(a, b, (*Expr).Equal) }

// EqualSortKeysFunc compares the expressions of the keys with isEqual.
func EqualSortKeysFunc(a, b []SortKey, isEqual func(a, b *Expr) bool) bool {
	return slices.EqualFunc(a, b, func(x, y SortKey) bool { return x.KeyOrder == y.KeyOrder && isEqual(x.Expr, y.Expr) })
}

// ListSortExprs returns the expression of each key.
func ListSortExprs(keys []SortKey) []*Expr {
	exprs := make([]*Expr, len(keys))
	for i, key := range keys {
		exprs[i] = key.Expr
	}
	return exprs
}

// ListTypes returns the type of each expression.
func ListTypes(exprs []*Expr) []*types.Type {
	result := make([]*types.Type, len(exprs))
	for i, expr := range exprs {
		result[i] = expr.Type
	}
	return result
}

// This file derives collations by PostgreSQL's rules. An expression's collation is a modifier of its Type, so that it
// reaches the registers, row types and variables that take their types from the expression.

// CollationStrength orders the sources of a collation. A stronger one overrides a weaker one.
type CollationStrength uint8

type DerivedCollation struct {
	collation.Collation
	Strength CollationStrength
}

// Partition splits items by predicate into new slices, in order.
func Partition[T any](items []T, predicate func(T) bool) (matching, others []T) {
	for _, item := range items {
		if predicate(item) {
			matching = append(matching, item)
		} else {
			others = append(others, item)
		}
	}
	return matching, others
}

// IsRepeatable reports whether e has one value for a whole execution, and can be evaluated early without an effect.
func (e *Expr) IsRepeatable() bool {
	return e.GetVolatility() != builtins.Volatile && !e.Contains(func(node *Expr) bool {
		return node.IsRegister() || node.Kind == ExprSubquery || node.Kind == ExprDomain ||
			node.Call != nil && node.Call.Function.Definition != nil
	})
}
