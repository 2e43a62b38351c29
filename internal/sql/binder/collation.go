package binder

import (
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	strengthNone    plan.CollationStrength = iota // The type is not collatable.
	strengthDefault                               // The database's collation.
	strengthImplicit
	strengthConflict // Different implicit collations.
	strengthExplicit
)

func newImplicitCollation(value collation.Collation) plan.DerivedCollation {
	switch value {
	case collation.Unspecified:
		return plan.DerivedCollation{}
	case collation.Default:
		return plan.DerivedCollation{Collation: value, Strength: strengthDefault}
	case collation.Indeterminate:
		return plan.DerivedCollation{Collation: value, Strength: strengthConflict}
	}
	return plan.DerivedCollation{Collation: value, Strength: strengthImplicit}
}

// deriveCollation returns the collation of e. The first call for a node passes the collation of its arguments to its
// Call, and records its own in its Type.
func (b *Binder) deriveCollation(e *plan.Expr) plan.DerivedCollation {
	switch {
	case e.Kind == plan.ExprConstant || e.Kind == plan.ExprParameter || e.Kind == plan.ExprColumn:
		return newImplicitCollation(e.Type.GetCollation())
	case e.IsCollationDerived:
		return e.Collation
	}
	input := b.mergeCollations(listCollationInputs(e))
	if e.Call != nil {
		call, err := e.Call.WithCollation(input.Collation, b.DefaultOrder)
		b.check(err)
		e.Call = call
	}
	e.IsCollationDerived = true
	switch {
	case e.Kind == plan.ExprCollate:
		e.Collation = plan.DerivedCollation{Collation: collation.Lookup(e.Name), Strength: strengthExplicit}
	case !e.Type.IsCollatable():
		return e.Collation
	case e.Kind == plan.ExprField || e.Kind == plan.ExprSubquery:
		e.Collation = newImplicitCollation(e.Type.GetCollation())
	case input.Strength == strengthNone || e.Kind == plan.ExprDomain && !e.Type.GetDeclaredCollation().IsDefault():
		e.Collation = newImplicitCollation(e.Type.GetDeclaredCollation())
	default:
		e.Collation = input
	}
	e.Type = e.Type.WithCollation(e.Collation.Collation)
	return e.Collation
}

// listCollationInputs returns the arguments whose collations must agree.
func listCollationInputs(e *plan.Expr) []*plan.Expr {
	switch {
	case e.Kind == plan.ExprRow:
		return nil
	case e.Kind == plan.ExprCase && e.Column != 0:
		return e.Args[1:]
	}
	return e.Args
}

func (b *Binder) mergeCollations(exprs []*plan.Expr) (merged plan.DerivedCollation) {
	for _, expr := range exprs {
		switch next := b.deriveCollation(expr); {
		case next.Strength > merged.Strength:
			merged = next
		case next.Strength < merged.Strength || next == merged:
		case next.Strength == strengthExplicit:
			b.failf(sqlstate.CollationMismatch, `collation mismatch between explicit collations "%s" and "%s"`, merged, next)
		default:
			merged = newImplicitCollation(collation.Indeterminate)
		}
	}
	return merged
}

// applyCommonCollation returns common, the type of exprs, with their collation.
func (b *Binder) applyCommonCollation(common *types.Type, exprs []*plan.Expr) *types.Type {
	if !common.IsCollatable() {
		return common
	}
	return common.WithCollation(b.mergeCollations(exprs).Collation)
}

// makeCollatedOperator is MakeOperator for an expression that does not become part of a result of bindExpr.
func (b *Binder) makeCollatedOperator(name string, left, right *plan.Expr) *plan.Expr {
	operator := b.MakeOperator(name, left, right)
	b.deriveCollation(operator)
	return operator
}
