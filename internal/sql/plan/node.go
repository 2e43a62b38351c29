package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Node is one operator of a physical plan. For each row it writes its registers, and it may read any register that
// an enclosing or preceding operator has written. Nodes are immutable once their statement is compiled.
type Node interface {
	GetStructure() Structure
}

// Structure describes a node to the passes that treat all nodes alike.
type Structure struct {
	Inputs      []Node     // A later input may read the registers of an earlier one.
	Expressions []*Expr    // Nil elements are allowed.
	Reads       []ColumnID // Registers that the node reads other than through expressions.
	Writes      []ColumnID
}

// Projection stores an expression's value in a register.
type Projection struct {
	Column ColumnID
	Expr   *Expr
}

func ListProjectionExprs(projections []Projection) []*Expr {
	exprs := make([]*Expr, len(projections))
	for i, projection := range projections {
		exprs[i] = projection.Expr
	}
	return exprs
}

func ListProjectionColumns(projections []Projection) []ColumnID {
	columns := make([]ColumnID, len(projections))
	for i, projection := range projections {
		columns[i] = projection.Column
	}
	return columns
}

// KeyMatch constrains one key column of an index to a value, or to each element of an array.
type KeyMatch struct {
	Value   *Expr
	IsArray bool
	// IsPaired matches each element only with the one at the same index of the previous array, which has the same length.
	IsPaired    bool
	MatchesNull bool // A NULL Value selects the entries with NULL instead of none.
}

// KeyBound is one end of a range of the key columns that follow the matched ones, in ascending value order.
type KeyBound struct {
	Values    []*Expr // More than one for a row comparison; none for a bound that only excludes NULL.
	Inclusive bool
}

// Scan reads the rows of a stored table through one of its indexes.
type Scan struct {
	Table *catalog.Table
	Alias string
	Index *catalog.Index
	// Columns has the register of each of Table.Columns, or 0 if the column is not needed.
	Columns                []ColumnID
	KeyColumn, ValueColumn ColumnID
	Matches                []KeyMatch
	Lower, Upper           *KeyBound
	// LikePattern, if set, restricts the key column that follows the matched ones to the pattern's literal prefix.
	LikePattern *Expr
	Reverse     bool
	// IsOrdered is set if the consumer may rely on the order of the index.
	IsOrdered bool
	Filter    *Expr
	Lock      RowLock
	// Lookahead, if set, buffers the next values of the registers that the key constraints read.
	Lookahead *Lookahead
	// PrefetchHints has the scans whose keys follow from this one's rows. IsPrefetched is set on their targets.
	PrefetchHints []*PrefetchHint
	IsPrefetched  bool
	// KeyLayout is set if the keys of a secondary index hold every column that the scan reads.
	KeyLayout *fields.KeyLayout

	Conditions   []*Expr // The conditions that the key constraints stand for.
	IsCorrelated bool    // The key constraints read registers.
}

// IsPointLookup reports whether each combination of Matches identifies at most one entry by its whole key.
func (n *Scan) IsPointLookup() bool {
	return n.Index.Unique && len(n.Matches) == len(n.Index.Keys) &&
		!slices.ContainsFunc(n.Matches, func(match KeyMatch) bool { return match.MatchesNull })
}

// CanReleaseRejectedRow reports whether the scan reads one row and its Filter has no effect, so that it can give up the
// row's lock by a rollback if Filter rejects the row.
func (n *Scan) CanReleaseRejectedRow() bool {
	return n.IsPointLookup() && !slices.ContainsFunc(n.Matches, func(match KeyMatch) bool { return match.IsArray }) &&
		!n.Filter.Contains(func(node *Expr) bool {
			return node.Kind == ExprSubquery || node.Kind == ExprDomain ||
				node.Call != nil && (node.Call.Function.Definition != nil || node.Call.Function.Volatility == builtins.Volatile)
		})
}

// SplitColumns divides Columns into those that Filter reads and the others. Both parallel Table.Columns.
func (n *Scan) SplitColumns() (filterColumns, otherColumns []ColumnID) {
	read := n.Filter.CollectColumns()
	return MaskColumns(n.Columns, read), MaskColumns(n.Columns, NewColumnSet(n.Columns...).Subtract(read))
}

// NeedsIndexJoin reports whether the scan reads a secondary index and needs more than the existence of its entries.
func (n *Scan) NeedsIndexJoin() bool { return n.Index.ID != n.Table.Primary.ID && n.NeedsRows() }

// NeedsRows reports whether the scan needs more than the existence of its rows.
func (n *Scan) NeedsRows() bool {
	return n.KeyColumn != 0 || n.ValueColumn != 0 || n.Lock.Strength != LockNone ||
		slices.ContainsFunc(n.Columns, func(id ColumnID) bool { return id != 0 })
}

// HasKeyConstraints reports whether the scan reads only a part of its index.
func (n *Scan) HasKeyConstraints() bool { return len(n.Conditions) > 0 }

// KeepColumns drops the registers that are not in needed.
func (n *Scan) KeepColumns(needed ColumnSet) {
	keys := MaskColumns([]ColumnID{n.KeyColumn, n.ValueColumn}, needed)
	n.Columns, n.KeyColumn, n.ValueColumn = MaskColumns(n.Columns, needed), keys[0], keys[1]
}

// HasArrayMatch reports whether one of Matches is an array.
func (n *Scan) HasArrayMatch() bool {
	return slices.ContainsFunc(n.Matches, func(match KeyMatch) bool { return match.IsArray })
}

func (n *Scan) ListKeyExprs() []*Expr {
	expressions := []*Expr{n.LikePattern}
	for _, match := range n.Matches {
		expressions = append(expressions, match.Value)
	}
	for _, bound := range []*KeyBound{n.Lower, n.Upper} {
		if bound != nil {
			expressions = append(expressions, bound.Values...)
		}
	}
	return expressions
}

func (n *Scan) GetStructure() Structure {
	return Structure{Expressions: append(n.ListKeyExprs(), n.Filter),
		Writes: append(slices.Clip(n.Columns), n.KeyColumn, n.ValueColumn)}
}

// SystemScan reads a relation of pg_catalog or information_schema.
type SystemScan struct {
	Table   *catalog.Table
	Alias   string
	Columns []ColumnID // As in Scan.
	// Equalities has, for some of Table.Columns, the value that an enclosing Filter requires; otherwise nil.
	Equalities []*Expr
}

func (n *SystemScan) GetStructure() Structure {
	return Structure{Expressions: n.Equalities, Writes: n.Columns}
}

// Values yields a list of rows.
type Values struct {
	Rows    [][]*Expr
	Columns []ColumnID
}

func (n *Values) GetStructure() Structure {
	return Structure{Expressions: slices.Concat(n.Rows...), Writes: n.Columns}
}

// FunctionScan zips the rows of functions, padding the shorter ones with NULL.
type FunctionScan struct {
	Functions  []TableFunction
	Ordinality ColumnID
	// FinalExprs are evaluated for their side effects after the last row. They read no result of Functions.
	FinalExprs []*Expr
}

func (n *FunctionScan) GetStructure() Structure {
	result := Structure{Writes: []ColumnID{n.Ordinality}}
	result.Expressions = append(result.Expressions, n.FinalExprs...)
	for _, function := range n.Functions {
		result.Expressions = append(result.Expressions, function.Expr)
		result.Writes = append(result.Writes, function.Columns...)
	}
	return result
}

// CommonTableScan reads the rows of a materialized common table, which are computed on demand and once.
type CommonTableScan struct {
	Table   *CommonTable
	Columns []ColumnID
}

func (n *CommonTableScan) GetStructure() Structure {
	return Structure{Reads: n.Table.Dependencies, Writes: n.Columns}
}

// WorkTableScan reads the previous iteration's rows of the RecursiveUnion with the same Iteration.
type WorkTableScan struct {
	Name      string
	Iteration ColumnID
	Columns   []ColumnID
}

func (n *WorkTableScan) GetStructure() Structure {
	return Structure{Reads: []ColumnID{n.Iteration}, Writes: n.Columns}
}

// Filter passes the rows for which Condition is true.
type Filter struct {
	Input     Node
	Condition *Expr
	// OneTime is set if Condition does not read Input, so that it is evaluated once, before Input starts.
	OneTime bool
	// RowNumber, if set, is that of a Project below. Consecutive rows with the same number share one evaluation of Condition.
	RowNumber ColumnID
	// IsReordered extends that to all rows with the same number, which a HashRightJoin has separated.
	IsReordered bool
}

func (n *Filter) GetStructure() Structure {
	structure := Structure{Inputs: []Node{n.Input}, Expressions: []*Expr{n.Condition}}
	if n.RowNumber != 0 {
		structure.Reads = []ColumnID{n.RowNumber}
	}
	return structure
}

// CountStarts gives the register Counter a new value whenever Input starts. Buffered rows that depend on Counter are
// therefore computed again, as those of a volatile, correlated query must be even for equal outer values.
type CountStarts struct {
	Input   Node
	Counter ColumnID
}

// GetStructure omits Counter, so that no operator above saves and restores it.
func (n *CountStarts) GetStructure() Structure { return Structure{Inputs: []Node{n.Input}} }

// Project evaluates expressions for each row, in order.
type Project struct {
	Input       Node
	Projections []Projection
	// RowNumber, if set in place of Projections, receives a new value for each row.
	RowNumber ColumnID
}

func (n *Project) GetStructure() Structure {
	if n.RowNumber != 0 {
		return Structure{Inputs: []Node{n.Input}, Writes: []ColumnID{n.RowNumber}}
	}
	return Structure{Inputs: []Node{n.Input}, Expressions: ListProjectionExprs(n.Projections),
		Writes: ListProjectionColumns(n.Projections)}
}

// NestedLoop restarts Inner, which holds the join condition, for each row of Outer. Kind is neither JoinRight nor
// JoinFull. With an Inner that is a HashLookup it is a hash join.
type NestedLoop struct {
	Kind         JoinKind
	Outer, Inner Node
	InnerColumns []ColumnID // Set to NULL for an unmatched row of a left join.
	OuterColumns []ColumnID // The registers of Outer that are read above it, if Inner is a HashLookup.
}

func (n *NestedLoop) GetStructure() Structure { return Structure{Inputs: []Node{n.Outer, n.Inner}} }

// LookupJoin is a NestedLoop over an index that reads the matches of many outer rows in one round trip.
type LookupJoin struct {
	Kind         JoinKind
	Outer        Node
	Inner        *Scan
	OuterColumns []ColumnID // Buffered for each row of a batch.
}

func (n *LookupJoin) GetStructure() Structure { return Structure{Inputs: []Node{n.Outer, n.Inner}} }

// Lookahead passes Input through in batches. The scans that refer to it read the matches of a whole batch in one round
// trip, although they run once per row, inside a lateral or correlated subquery.
type Lookahead struct {
	Input   Node
	Columns []ColumnID
}

func (n *Lookahead) GetStructure() Structure { return Structure{Inputs: []Node{n.Input}} }

// HashLookup buffers Input once, and on each restart yields the rows whose Keys equal Probes. Without keys it yields
// every row.
type HashLookup struct {
	Input        Node
	Keys, Probes []*Expr
	Columns      []ColumnID
	// Dependencies are the registers outside Input that it reads. The buffer is rebuilt when one changes.
	Dependencies []ColumnID
	// SkipsDuplicates is set if the consumer reads only the first row of a key.
	SkipsDuplicates bool
	// IsFirstItem is set if the buffer spares the restarts of a subquery, and not those of a join's inner input.
	IsFirstItem bool
}

func (n *HashLookup) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Input}, Expressions: slices.Concat(n.Keys, n.Probes)}
}

// HashRightJoin buffers Build and streams Probe. Kind is JoinInner, JoinRight, which yields every row of Build, or
// JoinFull.
type HashRightJoin struct {
	Kind                       JoinKind
	Build, Probe               Node
	Keys, Probes               []*Expr
	Condition                  *Expr
	BuildColumns, ProbeColumns []ColumnID
}

func (n *HashRightJoin) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Build, n.Probe}, Expressions: slices.Concat(n.Keys, n.Probes, []*Expr{n.Condition})}
}

// Aggregate groups its input. Without Keys and Sets it yields exactly one row.
type Aggregate struct {
	Input Node
	// Keys store each group's key. A key that is a plain column keeps that column's register.
	Keys []Projection
	Sets [][]int // As Query.GroupingSets.
	// Calls are ExprAggregate expressions, and ExprGrouping expressions whose Args are expressions of Keys.
	Calls []*Expr
	// Carried registers keep their value in the first row of each group.
	Carried []ColumnID
	// RunKey, if set, orders Input and is the same within a group. The groups of each of its values are yielded before
	// the next is read.
	RunKey *Expr
	// IsParallelizable is set if parts of the rows of one scan can be aggregated at the same time.
	IsParallelizable bool
}

func (n *Aggregate) GetStructure() Structure {
	result := Structure{Inputs: []Node{n.Input}, Expressions: ListProjectionExprs(n.Keys), Reads: n.Carried,
		Writes: ListProjectionColumns(n.Keys)}
	result.AddCalls(n.Calls)
	result.Expressions = append(result.Expressions, n.RunKey)
	return result
}

func (s *Structure) AddCalls(calls []*Expr) {
	for _, call := range calls {
		s.Writes = append(s.Writes, call.Column)
		s.Expressions = append(s.Expressions, call.Args...)
		if options := call.Aggregate; options != nil {
			s.Expressions = append(append(s.Expressions, options.Filter), ListSortExprs(options.OrderBy)...)
		}
	}
}

// Window evaluates window functions over an input that is sorted by PartitionBy and OrderBy.
type Window struct {
	Input       Node
	PartitionBy []*Expr
	OrderBy     []SortKey
	Calls       []*Expr
	Columns     []ColumnID
}

// IsRowNumberOnly reports whether every call is row_number, which needs no later row.
func (n *Window) IsRowNumberOnly() bool {
	return !slices.ContainsFunc(n.Calls, func(call *Expr) bool { return call.Name != "row_number" })
}

func (n *Window) GetStructure() Structure {
	result := Structure{Inputs: []Node{n.Input}, Expressions: slices.Concat(n.PartitionBy, ListSortExprs(n.OrderBy))}
	result.AddCalls(n.Calls)
	for _, call := range n.Calls {
		for _, bound := range []FrameBound{call.Window.Start, call.Window.End} {
			result.Expressions = append(result.Expressions, bound.Offset, bound.Boundary, bound.Key)
		}
	}
	return result
}

// Sort orders its input, stably.
type Sort struct {
	Input   Node
	Keys    []SortKey
	Columns []ColumnID
	// Bounded is set if the consumer reads no more rows than it announces, so that only those need to be kept.
	Bounded bool
	// IsPresorted is set if Input is ordered by the first key, so that a bounded sort can stop reading it.
	IsPresorted bool
}

func (n *Sort) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Input}, Expressions: ListSortExprs(n.Keys)}
}

// Distinct passes the first row of each distinct value of Keys.
type Distinct struct {
	Input Node
	Keys  []*Expr
}

func (n *Distinct) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Input}, Expressions: n.Keys}
}

// Limit skips Offset rows and passes Count rows, and then the rows that equal the last one in TieKeys.
type Limit struct {
	Input         Node
	Offset, Count *Expr
	TieKeys       []*Expr
}

func (n *Limit) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Input}, Expressions: append([]*Expr{n.Offset, n.Count}, n.TieKeys...)}
}

// LockRows takes the statement lock of the row whose key is in KeyColumn, unless that is NULL.
type LockRows struct {
	Input     Node
	KeyColumn ColumnID
	Lock      RowLock
	Columns   []ColumnID
	// ProtectedColumns are read only so that the read's lock blocks their update. ProtectedFieldIDs are their stored IDs, ascending.
	ProtectedColumns  []ColumnID
	ProtectedFieldIDs []uint64
	// SkipsWrittenRows omits the rows that the transaction has written since the statement started. Lock is then
	// zero if Input has locked the rows.
	SkipsWrittenRows bool
	// RefusesWrittenRows fails the statement at such a row instead. Lock is then empty.
	RefusesWrittenRows bool
}

func (n *LockRows) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Input}, Reads: append([]ColumnID{n.KeyColumn}, n.ProtectedColumns...)}
}

// SetOperation combines two inputs. It is recursive if Iteration is set: the second operand then runs repeatedly,
// until it yields no row.
type SetOperation struct {
	Operator  SetOperator
	All       bool
	Inputs    [2]Node // Each writes Columns.
	Columns   []ColumnID
	Types     []*types.Type
	Iteration ColumnID
}

func (n *SetOperation) GetStructure() Structure {
	result := Structure{Inputs: n.Inputs[:], Writes: []ColumnID{n.Iteration}}
	if !n.IsConcatenation() {
		result.Reads = n.Columns
	}
	return result
}

// IsConcatenation reports whether n only appends one input to the other.
func (n *SetOperation) IsConcatenation() bool {
	return n.Operator == Union && n.All && n.Iteration == 0
}

// PrefetchHint says that a scan's keys follow from the rows of an earlier scan, so that storage can read for both in one
// round trip.
type PrefetchHint struct {
	Target *Scan
	// Fields parallels Target.Matches.
	Fields []PrefetchField
	// Limit, if set, is what limits the rows that one start of Target yields.
	Limit *Limit
	// IsJoined is set if Target's rows stream to the consumer of the source's, and so share its row goal.
	IsJoined bool
}

// PrefetchField is the source's column that a key column must equal. Its Format is fields.KeyNone if the value is the same
// for a whole execution.
type PrefetchField struct {
	ColumnID uint64
	Format   fields.KeyFormat
}

// IsPrefetchable reports whether each start of the scan reads one key or prefix of a table in storage.
func (n *Scan) IsPrefetchable() bool {
	return len(n.Matches) > 0 && n.Lower == nil && n.Upper == nil && n.LikePattern == nil && !catalog.IsTemporary(n.Table.OID) &&
		!slices.ContainsFunc(n.Matches, func(match KeyMatch) bool { return match.IsArray || match.MatchesNull })
}

// MergeAppend interleaves two inputs that are sorted by Keys and write the same result registers.
type MergeAppend struct {
	Inputs [2]Node
	Keys   []SortKey
}

func (n *MergeAppend) GetStructure() Structure {
	return Structure{Inputs: n.Inputs[:], Expressions: ListSortExprs(n.Keys)}
}

// ListInputColumns returns every register that the input at index writes.
func (n *MergeAppend) ListInputColumns(index int) []ColumnID {
	var writes ColumnSet
	CollectWrites(n.Inputs[index], &writes)
	return writes.ToSlice()
}

// CollectWrites adds the registers that node and its inputs write to writes.
func CollectWrites(node Node, writes *ColumnSet) {
	description := node.GetStructure()
	writes.Add(description.Writes...)
	for _, input := range description.Inputs {
		CollectWrites(input, writes)
	}
}
