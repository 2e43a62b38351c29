package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
)

// WritableTable holds the bound rules that every write of a table follows. A position is an index into Table.Columns.
type WritableTable struct {
	Table      *catalog.Table
	SchemaName string
	Decoder    *table.Decoder // Decodes whole rows.
	// Defaults has, by position, the defaults that the statement can use; nil stands for NULL.
	Defaults []*Default
	// Generated has, by position, the expression of each generated column.
	Generated        []*Expression
	Checks           []*Expression          // Parallels Table.Checks.
	IndexExpressions map[string]*Expression // Key expressions and predicates, by stored text.
	Triggers         []*Trigger             // The enabled ones, in firing order.
	Outbound         []*Reference
	// Inbound has the foreign keys that reference the table, if the statement can delete or update its rows.
	Inbound []*Reference
	// CallsUserFunctions is set if one of the expressions does. BeforeEvents has the events with BEFORE or INSTEAD OF
	// triggers.
	CallsUserFunctions bool
	BeforeEvents       catalog.TriggerType
	// ObservesSequences is set if allocating the sequence values of several rows at once could change their values.
	ObservesSequences bool

	IsInboundBound bool
}

// RunsUserCode reports whether a function can run, and so read or write the table, while rows undergo event.
func (t *WritableTable) RunsUserCode(event catalog.TriggerType) bool {
	return t.CallsUserFunctions || t.BeforeEvents.Has(event)
}

// Default is the bound default of a column.
type Default struct {
	Expression *Expression
	// Sequence is set if Expression is only nextval of it, converted by Cast, so that values can be allocated in batches.
	Sequence *catalog.Sequence
	Cast     builtins.Cast
	// IsIdentity is set if Sequence belongs to an identity column, and so needs no privilege.
	IsIdentity bool
}

// Trigger is a bound trigger.
type Trigger struct {
	*catalog.Trigger
	Function *catalog.Function
	// Condition is the WHEN clause over the old row followed by the new row, or nil.
	Condition       *Expression
	UpdatePositions []int
}

func CallsSequenceFunction(expr *Expr) bool {
	return expr.Contains(func(node *Expr) bool {
		return node.Kind == ExprCall && slices.Contains([]string{"nextval", "currval", "lastval", "setval"}, node.Name) ||
			node.Kind == ExprSubquery && node.Subquery.Query.IsVolatile
	})
}

// ListTables returns the table and those that its foreign keys connect it to. It may repeat one.
func (t *WritableTable) ListTables() []*catalog.Table {
	tables := []*catalog.Table{t.Table}
	for _, reference := range slices.Concat(t.Outbound, t.Inbound) {
		tables = append(tables, reference.Parent, reference.Child)
	}
	return tables
}

func FindPositions(definition *catalog.Table, ids []catalog.ColumnID) []int {
	positions := make([]int, len(ids))
	for i, id := range ids {
		positions[i] = definition.FindColumnByID(id)
	}
	return positions
}

// ViewCheck is the condition of a view WITH CHECK OPTION, over the written row.
type ViewCheck struct {
	ViewName  string
	Condition *Expr
}
