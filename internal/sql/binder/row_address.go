package binder

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// makeRowAddress returns the value of ctid. The row's key makes it unique, and a digest of the row's value makes it change
// with an update.
func (b *Binder) makeRowAddress(source *plan.Source) *plan.Expr {
	if source.ValueColumn == 0 {
		source.ValueColumn = b.NewRegister(plan.Column{Name: "value", Type: types.Bytea})
	}
	key := b.CastExplicitly(b.NewColumnExpr(b.GetKeyColumn(source)), types.Text)
	address := b.MakeOperator("||", key, b.makeSystemCall(nil, "md5", b.NewColumnExpr(source.ValueColumn)))
	address.Type = types.TID
	return address
}

// containsRowAddress reports whether the value of expr contains a tid, or is computed from one within the statement.
// Booleans and counts depend only on its identity.
func (b *Binder) containsRowAddress(expr *plan.Expr) bool {
	switch {
	case expr == nil || expr.Type == nil || expr.Type.Category == types.CategoryBoolean || expr.Call != nil && expr.Name == "count":
		return false
	case containsTID(expr.Type):
		return true
	case expr.Kind == plan.ExprColumn:
		return b.Registers[expr.Column].ContainsRowAddress
	case expr.Subquery != nil:
		return slices.ContainsFunc(expr.Subquery.Query.Targets, func(target plan.Target) bool { return b.Registers[target.Column].ContainsRowAddress })
	}
	return slices.ContainsFunc(expr.Args, func(argument *plan.Expr) bool {
		// A field of a row, or a function of it, may not depend on the row's ctid.
		isPartial := expr.Kind != plan.ExprCast && expr.Type.Family != types.FamilyRecord && expr.Type.Element == nil
		return b.containsRowAddress(argument) && (argument.Type.Family != types.FamilyRecord || !isPartial)
	})
}

func containsTID(t *types.Type) bool {
	return t.Is(types.TID) || t.Element != nil && containsTID(t.Element) ||
		slices.ContainsFunc(t.Fields, func(field types.Field) bool { return containsTID(field.Type) })
}

// rejectRowAddressOrder fails if one of operands, which the caller orders, is a ctid. PostgreSQL's order is that of the
// heap, which is not stored here. A definition of storage formats 1 to 3 keeps the order of the keys, so that it can be read and dumped.
func (b *Binder) rejectRowAddressOrder(operands ...*plan.Expr) {
	if !b.isStoredText() && slices.ContainsFunc(operands, b.containsRowAddress) {
		b.Fail(sqlstate.Unsupportedf("ordering by ctid").
			WithHint("Order by a column. To keep any one of several duplicates, number them with row_number() OVER (PARTITION BY ...)."))
	}
}
