package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// MutationBase holds what every mutation node has. Such a node yields one row per affected row.
type MutationBase struct {
	Input  Node
	Target *WritableTable
	Alias  string
	// Outputs receive the affected row: the new one, or the deleted one.
	Outputs []ColumnID
	// ViewChecks must hold for a new row, once that is in Outputs.
	ViewChecks []ViewCheck
	// PolicyChecks is not empty if the statement inserts or updates rows under row-level security.
	PolicyChecks []PolicyCheck
}

func (n *MutationBase) listCheckConditions() []*Expr {
	var conditions []*Expr
	for _, check := range n.ViewChecks {
		conditions = append(conditions, check.Condition)
	}
	for _, check := range n.PolicyChecks {
		conditions = append(conditions, check.Condition)
	}
	return conditions
}

// Assignments gives values to the columns at Positions, in that order.
type Assignments struct {
	// Rows are evaluated first, once for each changed row. They are the volatile subqueries whose fields Values read.
	Rows      []Projection
	Positions []int
	Values    []*Expr
}

// SortByPosition makes the values be evaluated in the order of their columns, as in PostgreSQL.
func (a *Assignments) SortByPosition() {
	written, positions := slices.Clone(a.Values), slices.Sorted(slices.Values(a.Positions))
	for i, position := range positions {
		a.Values[i] = written[slices.Index(a.Positions, position)]
	}
	a.Positions = positions
}

func (a *Assignments) addTo(structure *Structure) {
	for _, row := range a.Rows {
		structure.Expressions, structure.Writes = append(structure.Expressions, row.Expr), append(slices.Clip(structure.Writes), row.Column)
	}
	structure.Expressions = append(structure.Expressions, a.Values...)
}

// Insert inserts one row for each row of Input.
type Insert struct {
	MutationBase
	// Columns has the register of the column at each of Positions. The columns at DefaultPositions take their defaults.
	Columns                     []ColumnID
	Positions, DefaultPositions []int
	Conflict                    *ConflictAction
	// XmaxColumn receives 0 for an inserted row and 1 for an updated one, which applications read as xmax.
	XmaxColumn ColumnID
	// CallsSequenceFunctions is set if Input, Conflict or RETURNING does, or the consumer of its rows can read their sequence values.
	CallsSequenceFunctions bool
}

// ConflictAction is an ON CONFLICT clause.
type ConflictAction struct {
	// Arbiters are the unique indexes, and Exclusions the exclusion constraints, whose conflicts take the action.
	Arbiters, Exclusions []*catalog.Index
	// ArbiterConditions has a condition over the parameters and literals for each of Arbiters that applies only if it holds.
	ArbiterConditions map[*catalog.Index]*Expr
	// RequiresConflict is set if a deferrable constraint follows the arbiters, so that a row without a conflict is an error.
	RequiresConflict bool
	// Update is nil for DO NOTHING. It and Condition read the existing row from Outputs, and the proposed row from
	// Excluded.
	Update    *Assignments
	Condition *Expr
	Excluded  []ColumnID
}

// NewMissingArbiterError returns the error of an ON CONFLICT clause that infers no index.
func NewMissingArbiterError() error {
	return sqlstate.Errorf(sqlstate.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
}

// NewDeferrableArbiterError returns the error of an ON CONFLICT clause that depends on a deferrable constraint.
func NewDeferrableArbiterError() error {
	return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters")
}

// Modify is UPDATE, DELETE or MERGE: for each row of Input, it takes the first action whose condition holds.
type Modify struct {
	MutationBase
	Command string // Update, Delete or Merge.
	// KeyColumn and ValueColumn hold the stored row. They are NULL for an unmatched source row of MERGE.
	KeyColumn, ValueColumn ColumnID
	// ViewColumns hold the row instead if the target is a view with INSTEAD OF triggers.
	ViewColumns []ColumnID
	// ActionColumn, which is set for MERGE, receives the keyword of the action taken.
	ActionColumn ColumnID
	Actions      []Action
	// IsJoined is set if Input can yield a stored row more than once.
	IsJoined bool
}

// Action is what Modify does with one row.
type Action struct {
	// Event is catalog.TriggerOnInsert, TriggerOnUpdate or TriggerOnDelete, or zero to do nothing.
	Event     catalog.TriggerType
	Condition *Expr // Nil is true.
	Assignments
	DefaultPositions []int // The other columns of an insertion.
}

// IsMerge reports whether affecting a row twice is an error.
func (n *Modify) IsMerge() bool { return n.Command == "Merge" }

func (n *Insert) PlanMutation(input Node) Node {
	n.Input = input
	n.CallsSequenceFunctions = n.CallsSequenceFunctions || hasSequenceCall(n)
	return n
}

func hasSequenceCall(node Node) bool {
	parts := node.GetStructure()
	return slices.ContainsFunc(parts.Expressions, CallsSequenceFunction) || slices.ContainsFunc(parts.Inputs, hasSequenceCall)
}

func (n *Modify) PlanMutation(input Node) Node {
	n.Input = input
	return n
}

func (n *Insert) GetStructure() Structure {
	result := Structure{Inputs: []Node{n.Input}, Reads: n.Columns, Writes: append(slices.Clip(n.Outputs), n.XmaxColumn)}
	result.Expressions = n.listCheckConditions()
	if n.Conflict != nil && n.Conflict.Update != nil {
		n.Conflict.Update.addTo(&result)
		result.Expressions = append(result.Expressions, n.Conflict.Condition)
		result.Writes = append(result.Writes, n.Conflict.Excluded...)
	}
	return result
}

func (n *Modify) GetStructure() Structure {
	result := Structure{Inputs: []Node{n.Input}, Reads: n.ViewColumns, Writes: n.Outputs, Expressions: n.listCheckConditions()}
	if n.KeyColumn != 0 {
		result.Reads = []ColumnID{n.KeyColumn, n.ValueColumn}
	}
	if n.IsMerge() {
		result.Writes = append(slices.Clip(n.Outputs), n.ActionColumn)
	}
	for _, action := range n.Actions {
		result.Expressions = append(result.Expressions, action.Condition)
		action.addTo(&result)
	}
	return result
}
