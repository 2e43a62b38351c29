package binder

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// truncateRepeatedCalls keeps the first callCount of repeatedCalls, and reports whether there were more. Those must run once,
// in a part of the plan whose completion the executor tracks.
func (b *Binder) truncateRepeatedCalls(callCount int) bool {
	hasMore := len(b.repeatedCalls) > callCount
	b.repeatedCalls, b.RepeatsStatefulCalls = b.repeatedCalls[:callCount], callCount > 0
	return hasMore
}

// isInRecursiveWith reports whether a reference in s can cause a common table outside of s to be bound.
func (s *scope) isInRecursiveWith() bool {
	return s != nil && (s.query.Recursive || s.parent.isInRecursiveWith())
}

// exemptResultCalls removes from repeatedCalls those in the select list of the top-level query, if that has one row and they are
// outside its aggregates. No batch of its input is pending when they run.
func (b *Binder) exemptResultCalls(query *plan.Query) {
	hasOneRow := query.From == nil || query.IsGrouped() && len(query.GroupBy) == 0
	if !b.RepeatsStatefulCalls || !hasOneRow || query.Mutation != nil || query.GroupingSets != nil || len(query.SetFunctions) > 0 {
		return
	}
	isSingle := map[*builtins.Call]bool{}
	for _, target := range query.Targets {
		// Contains visits neither the arguments of an aggregate nor the query of a subquery.
		target.Expr.Contains(func(node *plan.Expr) bool {
			isSingle[node.Call] = !node.IsRegister()
			return false
		})
	}
	b.repeatedCalls = slices.DeleteFunc(b.repeatedCalls, func(call *builtins.Call) bool { return isSingle[call] })
	b.RepeatsStatefulCalls = len(b.repeatedCalls) > 0
}
