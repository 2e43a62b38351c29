package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// addLookahead puts a Lookahead over the input of node if node runs correlated index scans for each of its rows, so
// that they can be batched. The subqueries of node, and the inner input of a NestedLoop, must be finished.
func addLookahead(node plan.Node) {
	var input *plan.Node
	repeated := plan.Structure{Expressions: node.GetStructure().Expressions}
	switch n := node.(type) {
	case *plan.NestedLoop:
		input, repeated.Inputs = &n.Outer, []plan.Node{n.Inner}
	case *plan.Project:
		input = &n.Input
	case *plan.Aggregate:
		input = &n.Input
	case *plan.Sort:
		input = &n.Input
	case *plan.Filter:
		input = &n.Input
		if n.OneTime {
			return
		}
	default:
		return
	}
	var lookahead *plan.Lookahead
	var available plan.ColumnSet
	visitScans(repeated, func(scan *plan.Scan) {
		if !scan.IsCorrelated || scan.Lookahead != nil || scan.Lock.Strength != plan.LockNone || yieldsOneRow(*input) {
			return
		}
		if available == nil {
			plan.CollectWrites(*input, &available)
		}
		if !hasKeysFrom(scan, available) {
			return
		}
		if lookahead == nil {
			lookahead = &plan.Lookahead{Input: *input}
		}
		scan.Lookahead = lookahead
	})
	if lookahead != nil {
		*input = lookahead
	}
}

// addWriteLookahead puts a Lookahead over the input of node if its writer reads the old entries of each row, so that those reads
// can be batched. A filter must not run before a trigger's change of settings.
func (p *planner) addWriteLookahead(node *plan.Modify) {
	readsEntries := slices.ContainsFunc(node.Target.Table.Indexes, func(index *catalog.Index) bool { return index.EntryListID != 0 })
	for _, expression := range node.Target.IndexExpressions {
		readsEntries = readsEntries || expression.CallsUserFunctions
	}
	if readsEntries && node.KeyColumn != 0 && !p.CanChangeSettings && !yieldsOneRow(node.Input) {
		node.Input = &plan.Lookahead{Input: node.Input}
	}
}

// visitScans calls visit for the scans of a finished subtree and its subqueries, other than those of a LookupJoin,
// which batches its own.
func visitScans(root plan.Structure, visit func(*plan.Scan)) {
	visited := map[plan.Node]bool{}
	var visitNode func(node plan.Node)
	visitChildren := func(parent plan.Structure) {
		for _, input := range parent.Inputs {
			visitNode(input)
		}
		for _, expr := range parent.Expressions {
			expr.Contains(func(part *plan.Expr) bool {
				if part.Kind == plan.ExprSubquery {
					visitNode(part.Subquery.Plan)
				}
				return false
			})
		}
	}
	visitNode = func(node plan.Node) {
		if visited[node] {
			return
		}
		visited[node] = true
		switch n := node.(type) {
		case *plan.Scan:
			visit(n)
		case *plan.LookupJoin:
			visitNode(n.Outer)
		default:
			visitChildren(node.GetStructure())
		}
	}
	visitChildren(root)
}

// hasKeysFrom reports whether the scan's keys are cheap to compute from columns alone.
func hasKeysFrom(n *plan.Scan, columns plan.ColumnSet) bool {
	for _, key := range n.ListKeyExprs() {
		if !key.CollectColumns().IsSubsetOf(columns) || key.ContainsKind(plan.ExprSubquery) {
			return false
		}
	}
	return true
}

// yieldsOneRow reports whether node evidently yields at most one row per start.
func yieldsOneRow(node plan.Node) bool {
	switch n := node.(type) {
	case *plan.Scan:
		return n.IsPointLookup() && !n.HasArrayMatch()
	case *plan.Aggregate:
		return len(n.Keys) == 0 && n.Sets == nil
	case *plan.Limit:
		return estimateCount(n.Count) == 1 && len(n.TieKeys) == 0 || yieldsOneRow(n.Input)
	case *plan.Values:
		return len(n.Rows) == 1
	case *plan.NestedLoop:
		return yieldsOneRow(n.Outer) && yieldsOneRow(n.Inner)
	case *plan.Project, *plan.Filter, *plan.Sort, *plan.Window, *plan.LockRows, *plan.Lookahead:
		return yieldsOneRow(node.GetStructure().Inputs[0])
	}
	return false
}
