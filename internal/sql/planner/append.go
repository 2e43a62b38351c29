package planner

import (
	"github.com/baltra/baltradb/internal/sql/plan"
)

// needsFirstRows reports whether the consumer stops after the first rows of an order.
func (r request) needsFirstRows() bool { return r.rowGoal > 0 && len(r.order) > 0 }

// appendPaths returns the rows of first and then those of second.
func appendPaths(first, second path) path {
	return path{node: &plan.SetOperation{Operator: plan.Union, All: true, Inputs: [2]plan.Node{first.node, second.node}},
		rowCount: max(first.rowCount, 1) + max(second.rowCount, 1), setupCost: first.setupCost + second.setupCost,
		runCost: first.startupCost + first.runCost + second.startupCost + second.runCost}
}

// mergePaths returns the rows of both paths in the given order. It sorts a path unless that isOrdered.
func mergePaths(first, second path, order []plan.SortKey) path {
	for _, input := range []*path{&first, &second} {
		if !input.isOrdered {
			input.node = &plan.Sort{Input: input.node, Keys: order}
			input.addBlockingCost(sortedRowCost)
		}
	}
	result := appendPaths(first, second)
	result.node, result.isOrdered = &plan.MergeAppend{Inputs: [2]plan.Node{first.node, second.node}, Keys: order}, true
	result.startupCost, result.runCost = first.startupCost+second.startupCost, first.runCost+second.runCost+result.rowCount*memoryRowCost
	return result
}
