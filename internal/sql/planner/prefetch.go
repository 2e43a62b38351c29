package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// These stand for a consumer that needs one row, and for a join that needs as many as its own consumer.
var (
	firstRowLimit = &plan.Limit{Count: plan.NewConstant(types.NewInt(1), types.Int8)}
	joinLimit     = &plan.Limit{}
)

// addPrefetchHints lets the scans of node's input prefetch for the scans that node runs per row. The subqueries of node,
// and the inner input of a join, must be finished.
func addPrefetchHints(node plan.Node) {
	description := node.GetStructure()
	if len(description.Inputs) == 0 {
		return
	}
	input := description.Inputs[0]
	switch n := node.(type) {
	case *plan.NestedLoop:
		prefetchFirstScan(input, n.Inner, getJoinLimit(n.Kind))
	case *plan.LookupJoin:
		prefetchFirstScan(input, n.Inner, getJoinLimit(n.Kind))
	case *plan.Project, *plan.Aggregate, *plan.Sort, *plan.Filter:
		if filter, ok := node.(*plan.Filter); ok && filter.OneTime {
			return
		}
		for _, expr := range description.Expressions {
			expr.Contains(func(part *plan.Expr) bool {
				if part.Kind == plan.ExprSubquery && part.Subquery.Kind == plan.SubqueryExists {
					prefetchFirstScan(input, part.Subquery.Plan, firstRowLimit)
				} else if part.Kind == plan.ExprSubquery {
					prefetchFirstScan(input, part.Subquery.Plan, nil)
				}
				return false
			})
		}
	}
}

func getJoinLimit(kind plan.JoinKind) *plan.Limit {
	if kind == plan.JoinSemi || kind == plan.JoinAnti {
		return firstRowLimit
	}
	return joinLimit
}

// findFirstScan returns the scan that node reads first, or nil, and the limit on its rows given that on node's.
func findFirstScan(node plan.Node, limit *plan.Limit) (*plan.Scan, *plan.Limit) {
	switch n := node.(type) {
	case *plan.Scan:
		return n, limit
	case *plan.Limit:
		return findFirstScan(n.Input, n)
	case *plan.Sort:
		if !n.IsPresorted {
			limit = nil
		}
		return findFirstScan(n.Input, limit)
	case *plan.Window:
		if !n.IsRowNumberOnly() {
			limit = nil
		}
		return findFirstScan(n.Input, limit)
	case *plan.Aggregate, *plan.HashLookup:
		return findFirstScan(node.GetStructure().Inputs[0], nil)
	case *plan.Project, *plan.Filter, *plan.Lookahead, *plan.Distinct, *plan.NestedLoop, *plan.LookupJoin:
		return findFirstScan(node.GetStructure().Inputs[0], limit)
	}
	return nil, nil
}

// prefetchFirstScan adds a hint for the first scan of repeated, which runs for each row of input.
func prefetchFirstScan(input, repeated plan.Node, limit *plan.Limit) {
	target, limit := findFirstScan(repeated, limit)
	if target == nil || target.IsPrefetched || !target.IsPrefetchable() {
		return
	}
	hint := &plan.PrefetchHint{Target: target, Fields: make([]plan.PrefetchField, len(target.Matches)), Limit: limit}
	if limit == joinLimit {
		hint.Limit, hint.IsJoined = nil, true
	}
	var source *plan.Scan
	for i, match := range target.Matches {
		if match.Value.IsRepeatable() {
			continue
		}
		value := match.Value.StripRelabeling()
		scan, column := findColumnSource(input, value)
		if scan == nil || source != nil && scan != source {
			return
		}
		source, hint.Fields[i] = scan, plan.PrefetchField{ColumnID: uint64(column.ID), Format: plan.GetKeyFormat(column.Type)}
		if key := &target.Index.Keys[i]; hint.Fields[i].Format == fields.KeyNone || key.Descending || key.Type.Family != column.Type.Family ||
			key.Order != collation.CodePoints {
			return
		}
	}
	if source == nil {
		source, _ = findFirstScan(input, nil)
	}
	if source != nil {
		source.PrefetchHints, target.IsPrefetched = append(source.PrefetchHints, hint), true
	}
}

// findColumnSource returns the scan within node whose column value is, unless node discards most of that scan's rows.
func findColumnSource(node plan.Node, value *plan.Expr) (*plan.Scan, *catalog.Column) {
	if value.Kind != plan.ExprColumn {
		return nil, nil
	}
	switch n := node.(type) {
	case *plan.Scan:
		if position := slices.Index(n.Columns, value.Column); position >= 0 {
			return n, &n.Table.Columns[position]
		}
		return nil, nil
	case *plan.Project:
		if index := slices.Index(plan.ListProjectionColumns(n.Projections), value.Column); index >= 0 {
			value = n.Projections[index].Expr.StripRelabeling()
		}
	case *plan.Sort:
		if n.Bounded && !n.IsPresorted {
			return nil, nil
		}
	case *plan.Filter, *plan.Limit, *plan.Lookahead, *plan.Window, *plan.Distinct, *plan.NestedLoop, *plan.LookupJoin:
	default:
		return nil, nil
	}
	for _, input := range node.GetStructure().Inputs {
		if scan, column := findColumnSource(input, value); scan != nil {
			return scan, column
		}
	}
	return nil, nil
}
