package binder

import (
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// constrainToDomains returns expr, which has the representation of target, checked against the domains in target.
func constrainToDomains(expr *plan.Expr, target *types.Type, isExplicit bool) *plan.Expr {
	if !target.ContainsDomain {
		return expr
	}
	return &plan.Expr{Kind: plan.ExprDomain, Type: target, Args: []*plan.Expr{expr}, Explicit: isExplicit}
}

// isColumnOfDomain reports whether expr is a column of the domain target. PostgreSQL does not check such a value again,
// so the NULL of an outer join passes.
func isColumnOfDomain(expr *plan.Expr, target *types.Type) bool {
	return expr.Kind == plan.ExprColumn && expr.Type.Domain != nil && target.Domain != nil && expr.Type.Domain.OID == target.Domain.OID
}
