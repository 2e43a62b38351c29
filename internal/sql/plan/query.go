package plan

import (
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Query is a bound SELECT, VALUES, set operation or data-modifying statement.
//
// VALUES and a set operation are a query over one source of that kind. The clauses apply in the order of the fields.
type Query struct {
	With      []*CommonTable
	Recursive bool    // WITH RECURSIVE.
	From      *Source // Nil for one row without columns. Comma-separated items are implicit cross joins.
	Where     *Expr
	// Mutation, if set, consumes the rows of From and Where, and Targets is its RETURNING list.
	Mutation Mutation

	GroupBy []*Expr
	// GroupingSets has the indexes into GroupBy of each set; it is nil for a plain GROUP BY.
	GroupingSets [][]int
	Aggregates   []*Expr // The distinct ExprAggregate and ExprGrouping expressions of this query level.
	Having       *Expr
	Windows      []*Expr // The ExprWindow expressions.
	SetFunctions []*Expr // The ExprSetFunction expressions, inner calls first.

	Targets    []Target
	Distinct   bool
	DistinctOn []*Expr
	OrderBy    []SortKey
	Offset     *Expr
	Limit      *Expr
	WithTies   bool

	// CarriedColumns are ungrouped columns that depend functionally on GroupBy.
	CarriedColumns []ColumnID
	// GroupKeyTargets has the index of the target that each of GroupBy names, or -1.
	GroupKeyTargets []int
	HasGroupingSets bool
	// HasLockingClause is not set by a clause of an enclosing query.
	HasLockingClause bool
	// OuterColumns are the registers outside the query that it reads.
	OuterColumns ColumnSet
	// HasOuterReference is set if the query names a column of an enclosing query. Those of a WITH query outside it do not count.
	HasOuterReference bool
	// IsVolatile is set if the query calls a volatile function, locks rows or modifies data.
	IsVolatile bool
	// CanWrite is set if the query calls a VOLATILE function of the user, or reads a data-modifying common table.
	CanWrite bool
	// CallsStableRoutine is set if the query calls a STABLE function of the user.
	CallsStableRoutine bool
	// StartCounter, if set, is the register of a CountStarts, on which volatile queries inside this one depend.
	StartCounter ColumnID
}

// Target is one result column of a Query.
type Target struct {
	Name   string
	Expr   *Expr
	Column ColumnID // The register that receives the value.
	// Unconverted is set if Expr converts it for the query's consumer. DISTINCT and ORDER BY use its value, in its register.
	Unconverted Projection
}

// ListTargetColumns returns the register of each target.
func (q *Query) ListTargetColumns() []ColumnID {
	columns := make([]ColumnID, len(q.Targets))
	for i, target := range q.Targets {
		columns[i] = target.Column
	}
	return columns
}

func (q *Query) ListTargetExprs() []*Expr {
	exprs := make([]*Expr, len(q.Targets))
	for i, target := range q.Targets {
		exprs[i] = target.Expr
	}
	return exprs
}

func (q *Query) IsGrouped() bool {
	return len(q.GroupBy) > 0 || len(q.Aggregates) > 0 || q.Having != nil || q.GroupingSets != nil
}

// Mutation is the bound form of INSERT, UPDATE or DELETE.
type Mutation interface {
	// PlanMutation returns the node that applies the mutation to the rows of input. That node yields one row per
	// affected row, and writes the registers that RETURNING reads.
	PlanMutation(input Node) Node
}

// CommonTable is one query of a WITH clause.
type CommonTable struct {
	Name         string
	ColumnNames  []string // The column list, as written.
	Query        *Query
	Materialized bool // Written with MATERIALIZED.
	// Plan writes the registers of Query's targets. It is set if a CommonTableScan reads the table, or if the
	// query modifies data.
	Plan Node
	// Dependencies are the registers outside Query that it reads. Its rows are constant while they are.
	Dependencies []ColumnID

	ReferenceCount int
}

// SourceKind selects the meaning of a Source's fields.
type SourceKind uint8

// The source kinds. Each comment lists the fields that the kind uses besides Alias and Columns.
const (
	// SourceTable is the stored or system Table. Columns parallels Table.Columns.
	SourceTable SourceKind = iota
	// SourceQuery is the subquery Query, or the view Table. Columns are the registers of Query's targets.
	SourceQuery
	// SourceCommonTable reads CommonTable.
	SourceCommonTable
	// SourceWorkTable is the self-reference of the recursive CommonTable; Iteration identifies its recursion.
	SourceWorkTable
	// SourceFunction zips the results of Functions, and appends a row number if Ordinality is set.
	SourceFunction
	// SourceValues is the list Rows.
	SourceValues
	// SourceJoin joins Left and Right by JoinKind and Condition. It has no Columns of its own.
	SourceJoin
	// SourceSetOperation combines the two Operands by SetOperator and All. It is recursive if Iteration is set.
	SourceSetOperation
)

// JoinKind is the type of a join.
type JoinKind uint8

// The join kinds.
const (
	JoinInner JoinKind = iota
	JoinLeft
	JoinRight
	JoinFull
	JoinSemi // Each left row that has a match, once.
	JoinAnti // Each left row that has no match.
)

// SetOperator is UNION, INTERSECT or EXCEPT.
type SetOperator uint8

// The set operators.
const (
	Union SetOperator = iota
	Intersect
	Except
)

// LockStrength is the mode of a locking clause. The values are ordered.
type LockStrength uint8

// The lock strengths.
const (
	LockNone LockStrength = iota
	LockKeyShare
	LockShare
	LockNoKeyUpdate
	LockUpdate
)

func (s LockStrength) String() string {
	return [...]string{"", "FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR UPDATE"}[s]
}

// LockWait says what a locking read does when another transaction holds the lock. The values are ordered.
type LockWait uint8

// The wait policies.
const (
	WaitBlock LockWait = iota
	WaitSkip
	WaitError
)

// RowLock describes the lock on the rows that a table contributes to a query.
type RowLock struct {
	Strength LockStrength
	Wait     LockWait
}

// Source is a bound FROM item.
type Source struct {
	Kind          SourceKind
	Alias         string   // As written; empty if there is none.
	ColumnAliases []string // As written.
	Columns       []ColumnID
	Lateral       bool

	Table *catalog.Table
	// KeyColumn and ValueColumn, if set, receive the stored key and value of each row of a stored table, as bytea.
	KeyColumn, ValueColumn ColumnID
	Lock                   RowLock

	// IsSecurityBarrier is set if the rows that Query discards are hidden from the consumer's filters.
	IsSecurityBarrier bool
	// SecurityConditions select the visible rows, lowest security level first. They read no other source.
	SecurityConditions []*Expr

	Query       *Query
	CommonTable *CommonTable
	// Iteration is a register that changes whenever a recursion's work table does.
	Iteration ColumnID

	Functions  []TableFunction
	Ordinality bool
	Rows       [][]*Expr

	JoinKind    JoinKind
	Left, Right *Source
	Condition   *Expr    // Nil for a cross join.
	Using       []string // The columns of USING or NATURAL, which Condition equates.
	Implicit    bool     // The join is a comma in the FROM list.

	SetOperator SetOperator
	All         bool
	Operands    [2]*Query

	// Computed holds the whole-row (see WholeRowName) and system columns that the statement references.
	Computed []Projection

	// OuterColumns are the registers outside the source that it reads. It is not set for a join.
	OuterColumns ColumnSet
}

// TableFunction is one function call in FROM.
type TableFunction struct {
	Expr    *Expr // A set-returning ExprCall, or any scalar expression, which yields one row.
	Columns []ColumnID
	// Definitions is the column definition list, whose names the function can read. An alias does not change them.
	Definitions []types.Field
	// ExpandsRecord is set if Expr yields one record per row, whose fields are the Columns.
	ExpandsRecord bool
	// IsInSelectList lets an SQL function compute its rows as they are read.
	IsInSelectList bool
	// HasSingleCalls is set if Expr has stateful calls that Binding.RepeatsStatefulCalls does not count.
	HasSingleCalls bool
}

// FrameMode is the unit of a window frame.
type FrameMode uint8

// The frame modes.
const (
	FrameRange FrameMode = iota
	FrameRows
	FrameGroups
)

// BoundKind is the type of one end of a window frame.
type BoundKind uint8

// The frame bound kinds.
const (
	UnboundedPreceding BoundKind = iota
	OffsetPreceding
	CurrentRow
	OffsetFollowing
	UnboundedFollowing
)

// FrameExclusion is the EXCLUDE clause of a window frame.
type FrameExclusion uint8

// The frame exclusions.
const (
	ExcludeNone FrameExclusion = iota
	ExcludeCurrentRow
	ExcludeGroup
	ExcludeTies
)

// FrameBound is one end of a window frame.
type FrameBound struct {
	Kind   BoundKind
	Offset *Expr
	// For an offset in RANGE mode, Boundary is the current row's ordering value moved by Offset, and Key is the
	// ordering value converted to Boundary's type. A float's Boundary is not moved yet, because SQL's addition fails on overflow.
	Boundary, Key *Expr
	// IgnoresDays is set for an ordering by time, which only the time field of Offset moves.
	IgnoresDays bool
}

// WindowDefinition is a bound OVER clause.
type WindowDefinition struct {
	PartitionBy   []*Expr
	OrderBy       []SortKey
	ExplicitFrame bool
	Mode          FrameMode
	Start, End    FrameBound
	Exclusion     FrameExclusion
}

func (k JoinKind) String() string {
	return [...]string{"Join", "Left Join", "Right Join", "Full Join", "Semi Join", "Anti Join"}[k]
}

func (o SetOperator) String() string { return [...]string{"UNION", "INTERSECT", "EXCEPT"}[o] }

// IsWholeRow reports whether the sole column of a function's query, of type column, is the function's result of type
// rowType, and not the first field of that.
func IsWholeRow(column, rowType *types.Type) bool {
	if column.Family != types.FamilyRecord || rowType.Family != types.FamilyRecord {
		return false
	}
	if len(rowType.Fields) != 1 {
		return true
	}
	return column.Is(rowType) || column.Is(types.AnyRecord) && rowType.Fields[0].Type.Family != types.FamilyRecord
}
