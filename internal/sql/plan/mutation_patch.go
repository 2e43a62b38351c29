package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Patch describes an UPDATE of one row that storage can apply without the executor seeing the old row: it changes no
// index entry, and no constraint or trigger depends on it.
type Patch struct {
	Scan   *Scan
	Target *WritableTable
	// Changes is in ascending column order.
	Changes []ColumnChange
	// ResultPositions has the table's column for each result column.
	ResultPositions []int
	// KeyResults has an expression for each result column, if the statement is a blind update.
	KeyResults []*Expr
}

// ColumnChange gives a column the value of Operand or, if Sign is 1 or -1, adds or subtracts that integer.
type ColumnChange struct {
	Position int
	Operand  *Expr
	Sign     int64
}

// FindKeyUpdate returns the nodes of a statement that only updates the row with a given primary key, and runs no user code.
func (s *Statement) FindKeyUpdate() (*Modify, *Scan) {
	root := s.Root
	if project, isProject := root.(*Project); isProject {
		root = project.Input
	}
	update, isModify := root.(*Modify)
	if !isModify || update.Command != "Update" || len(update.Target.Triggers) > 0 || update.Target.CallsUserFunctions ||
		len(update.PolicyChecks) > 0 || s.LocksRows || s.CallsUserFunctions || len(s.Writers) > 0 || s.Explain != nil {
		return nil, nil
	}
	scan, isScan := update.Input.(*Scan)
	if !isScan || scan.Filter != nil || !scan.IsPointLookup() || scan.NeedsIndexJoin() {
		return nil, nil
	}
	return update, scan
}

// IsBlindUpdate reports whether a statement updates one row by its primary key, and shows the client only whether that row
// exists. Transaction blocks then pass the row's lock on without waiting for each other's replication.
func (s *Statement) IsBlindUpdate() bool {
	update, scan := s.FindKeyUpdate()
	return update != nil && invariants.VaryValue("blind updates", true, false) &&
		!slices.ContainsFunc(s.Results, func(register ColumnID) bool { return s.findKeyResult(update, scan, register) == nil })
}

// findKeyResult returns the value that selects the row if a result column only repeats it, and otherwise nil. In a type
// without a key format, equal values can differ, as 1.0 and 1.00 do.
func (s *Statement) findKeyResult(update *Modify, scan *Scan, register ColumnID) *Expr {
	position := slices.Index(update.Outputs, s.resolveAlias(register))
	if position < 0 || position >= len(scan.Table.Columns) || slices.Contains(update.Actions[0].Positions, position) ||
		position < len(update.Target.Generated) && update.Target.Generated[position] != nil {
		return nil
	}
	column := &scan.Table.Columns[position]
	for index, match := range scan.Matches {
		if scan.Index.Keys[index].ColumnID == column.ID && !match.IsArray && match.Value.Type.Family == column.Type.Family &&
			GetKeyFormat(column.Type) != fields.KeyNone {
			return match.Value
		}
	}
	return nil
}

// FindPatch returns nil unless the statement is a Patch.
func (s *Statement) FindPatch() *Patch {
	update, scan := s.FindKeyUpdate()
	if update == nil || !invariants.VaryValue("patches", true, false) || update.KeyColumn == 0 || len(update.ViewChecks) > 0 || update.Actions[0].Condition != nil ||
		!update.Target.isPatchable() || !scan.IsPrefetchable() ||
		slices.ContainsFunc(scan.Matches, func(match KeyMatch) bool { return !match.Value.IsRepeatable() }) {
		return nil
	}
	patch, assignments := &Patch{Scan: scan, Target: update.Target}, &update.Actions[0].Assignments
	for index, position := range assignments.Positions {
		change := makeColumnChange(position, assignments.Values[index], scan)
		if change.Operand == nil || !update.Target.isUnconstrained(position) {
			return nil
		}
		patch.Changes = append(patch.Changes, change)
	}
	slices.SortFunc(patch.Changes, func(left, right ColumnChange) int { return left.Position - right.Position })
	for _, register := range s.Results {
		patch.ResultPositions = append(patch.ResultPositions, slices.Index(update.Outputs, s.resolveAlias(register)))
		if s.IsBlindUpdate() {
			patch.KeyResults = append(patch.KeyResults, s.findKeyResult(update, scan, register))
		}
	}
	if slices.Contains(patch.ResultPositions, -1) {
		return nil
	}
	return patch
}

// resolveAlias returns the register that the root copies to register, or else register itself.
func (s *Statement) resolveAlias(register ColumnID) ColumnID {
	if project, isProject := s.Root.(*Project); isProject {
		for _, projection := range project.Projections {
			if projection.Column == register && projection.Expr.Kind == ExprColumn {
				return projection.Expr.Column
			}
		}
	}
	return register
}

// makeColumnChange returns a change without an Operand if value depends on the row in another way than by an addition.
func makeColumnChange(position int, value *Expr, scan *Scan) ColumnChange {
	if value.IsRepeatable() {
		return ColumnChange{Position: position, Operand: value}
	}
	columnType := scan.Table.Columns[position].Type
	if value.Kind != ExprOperator || len(value.Args) != 2 || !isInteger(columnType) || !value.Type.Is(columnType) {
		return ColumnChange{}
	}
	column, operand, sign := value.Args[0], value.Args[1], map[string]int64{"+": 1, "-": -1}[value.Name]
	// An addition to NULL does not apply, so the executor evaluates the other arguments if they matter.
	if column.Kind == ExprCoalesce && column.Type.Is(columnType) {
		column = column.Args[0]
	}
	if sign == 0 || column.Kind != ExprColumn || column.Column != scan.Columns[position] || !isInteger(operand.Type) || !operand.IsRepeatable() {
		return ColumnChange{}
	}
	return ColumnChange{Position: position, Operand: operand, Sign: sign}
}

func isInteger(candidate *types.Type) bool {
	return candidate.Is(types.Int2) || candidate.Is(types.Int4) || candidate.Is(types.Int8)
}

// isPatchable reports whether no expression of the table reads a whole updated row.
func (t *WritableTable) isPatchable() bool {
	return len(t.Checks) == 0 && len(t.IndexExpressions) == 0 &&
		!slices.ContainsFunc(t.Outbound, func(reference *Reference) bool { return reference.ForeignKey.NotValid }) &&
		!slices.ContainsFunc(t.Generated, func(generated *Expression) bool { return generated != nil })
}

// isUnconstrained reports whether the column at position is in no index, foreign key or domain.
func (t *WritableTable) isUnconstrained(position int) bool {
	column := &t.Table.Columns[position]
	hasColumn := func(index *catalog.Index) bool {
		return slices.ContainsFunc(index.Keys, func(key catalog.IndexKey) bool { return key.ColumnID == column.ID })
	}
	return !column.Type.ContainsDomain && !hasColumn(t.Table.Primary) && !slices.ContainsFunc(t.Table.Indexes, hasColumn) &&
		!slices.ContainsFunc(t.Outbound, func(reference *Reference) bool { return slices.Contains(reference.ChildPositions, position) })
}
