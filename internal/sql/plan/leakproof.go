package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// IsLeakproof reports whether e passes register values only to operations that cannot reveal them by an error or a side effect.
// Such a filter may run on rows that the user must not see.
func (e *Expr) IsLeakproof() bool {
	switch {
	case e.IsRegister():
		return true
	case e.isLeakproofOperation():
		return !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !arg.IsLeakproof() })
	}
	return !e.IsVolatile() && e.CollectColumns().IsEmpty()
}

// isLeakproofOperation is an allowlist, and ignores the operands of e.
func (e *Expr) isLeakproofOperation() bool {
	switch e.Kind {
	case ExprAnd, ExprOr, ExprNot, ExprIsNull, ExprBooleanTest, ExprCollate, ExprRowCompare:
		return true
	case ExprCast:
		source := e.Args[0].Type
		return e.Cast.Eval == nil || source.Is(types.Int2) && e.Type.Is(types.Int4) || (source.Is(types.Int2) || source.Is(types.Int4)) && e.Type.Is(types.Int8)
	case ExprOperator, ExprDistinct, ExprAny, ExprAll:
		// The comparison of containers can fail for some of their contents.
		operand := e.Args[0].Type
		return e.Call.Function.Comparison != 0 && operand.Element == nil && operand.Family != types.FamilyRecord
	}
	return false
}
