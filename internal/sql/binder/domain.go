package binder

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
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

// castToDomains is CastExplicitly for a target that may contain domains.
func (b *Binder) castToDomains(expr *plan.Expr, target *types.Type) *plan.Expr {
	return constrainToDomains(b.CastExplicitly(b.applyDomainInput(expr, target), target.StripDomain()), target, target.IsNamedByDomain())
}

// applyDomainInput precedes an explicit cast of expr to target. PostgreSQL reads an untyped parameter, and the elements of an array
// literal or of a text, with the input function of their domain, which rejects a value that the cast would truncate.
func (b *Binder) applyDomainInput(expr *plan.Expr, target *types.Type) *plan.Expr {
	switch {
	case !target.IsNamedByDomain():
	case expr.Type.Category == types.CategoryString && target.Typmod != types.NoTypmod && stripOuterDomains(target).IsNamedByDomain():
		if cast, exists := builtins.FindCast(types.Unknown, target.StripDomain(), builtins.Assignment); exists {
			b.Volatility = max(b.Volatility, cast.Volatility)
			return &plan.Expr{Kind: plan.ExprCast, Type: target.StripDomain(), Args: []*plan.Expr{expr}, Cast: cast}
		}
	case !expr.Type.Is(types.Unknown):
	case expr.Kind == plan.ExprCollate:
		if arg := b.applyDomainInput(expr.Args[0], target); arg != expr.Args[0] {
			collated := *expr
			collated.Args, collated.Type = []*plan.Expr{arg}, arg.Type.WithCollation(expr.Collation.Collation)
			return &collated
		}
	case expr.Kind == plan.ExprParameter:
		expr = b.assignType(expr, target)
		b.ParameterTypes[expr.Index] = target.StripDomain()
	case expr.Kind == plan.ExprConstant && !expr.Value.IsNull() && stripOuterDomains(target).IsNamedByDomain():
		b.parseLiteral(expr, target.StripDomain())
	}
	return expr
}

// stripOuterDomains is types.Type.StripDomain that keeps the domain of an array's elements.
func stripOuterDomains(t *types.Type) *types.Type {
	for t.Domain != nil {
		t = t.Domain.Base
	}
	return t
}
