package explain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// describeExprs returns a property that lists the non-nil expressions, or no property if there are none.
func (p *printer) describeExprs(name string, exprs ...*plan.Expr) []nodeProperty {
	var texts []string
	for _, expr := range exprs {
		if expr != nil {
			texts = append(texts, p.formatExpr(expr))
		}
	}
	if len(texts) == 0 {
		return nil
	}
	return []nodeProperty{{name, strings.Join(texts, ", ")}}
}

func (p *printer) describeHashCondition(keys, probes []*plan.Expr) []nodeProperty {
	if len(keys) == 0 {
		return nil
	}
	terms := make([]string, len(keys))
	for i := range keys {
		terms[i] = "(" + p.formatExpr(keys[i]) + " = " + p.formatExpr(probes[i]) + ")"
	}
	return []nodeProperty{{"Hash Cond", strings.Join(terms, " AND ")}}
}

func formatRelation(name, alias string) string {
	if alias == "" || alias == name {
		return types.QuoteIdentifier(name)
	}
	return types.QuoteIdentifier(name) + " " + types.QuoteIdentifier(alias)
}

func describeLock(l plan.RowLock) []nodeProperty {
	if l.Strength == plan.LockNone {
		return nil
	}
	return []nodeProperty{{"Lock", l.Strength.String() + [...]string{"", " SKIP LOCKED", " NOWAIT"}[l.Wait]}}
}

// describeNode returns the title and the properties of node. An empty title omits the node.
func (p *printer) describeNode(node plan.Node) (string, []nodeProperty) {
	switch n := node.(type) {
	case *plan.Scan:
		return p.describeScan(n)
	case *plan.SystemScan:
		return "System Scan on " + formatRelation(n.Table.Name, n.Alias), nil
	case *plan.Values:
		return describeValues(n)
	case *plan.FunctionScan:
		return "Function Scan", p.describeExprs("Function Call", n.GetStructure().Expressions...)
	case *plan.CommonTableScan:
		return "CTE Scan on " + types.QuoteIdentifier(n.Table.Name), nil
	case *plan.WorkTableScan:
		return "WorkTable Scan on " + types.QuoteIdentifier(n.Name), nil
	case *plan.Filter:
		return p.describeFilter(n)
	case *plan.Project:
		return "", nil
	case *plan.NestedLoop:
		return describeNestedLoop(n)
	case *plan.LookupJoin:
		return "Lookup " + n.Kind.String(), nil
	case *plan.Lookahead:
		return "Lookahead", nil
	case *plan.HashLookup:
		return p.describeHashLookup(n)
	case *plan.HashRightJoin:
		return p.describeHashRightJoin(n)
	case *plan.Aggregate:
		return p.describeAggregate(n)
	case *plan.Window:
		return "WindowAgg", nil
	case *plan.Sort:
		return p.describeSort(n)
	case *plan.Distinct:
		return "Unique", nil
	case *plan.Limit:
		return "Limit", nil
	case *plan.LockRows:
		return "LockRows", describeLock(n.Lock)
	case *plan.SetOperation:
		return describeSetOperation(n)
	case *plan.Insert:
		return p.describeInsert(n)
	case *plan.Modify:
		return n.Command + " on " + formatRelation(n.Target.Table.Name, n.Alias), nil
	case *plan.MergeAppend:
		return p.describeMergeAppend(n)
	case *plan.SearchScan:
		return p.describeSearchScan(n)
	case *plan.SearchChoice:
		return "Adaptive Choice", nil
	case *plan.CountStarts:
		return "", nil
	}
	panic(fmt.Sprintf("plan node %T has no description", node))
}

func (p *printer) describeScan(n *plan.Scan) (string, []nodeProperty) {
	title := "Index Scan"
	if n.Index.ID != n.Table.Primary.ID && (!n.NeedsIndexJoin() || n.KeyLayout != nil) {
		title = "Index Only Scan"
	}
	if n.Reverse {
		title += " Backward"
	}
	title += " using " + types.QuoteIdentifier(n.Index.Name)
	if n.Index == n.Table.Primary && len(n.Conditions) == 0 && !n.Reverse {
		title = "Seq Scan"
	}
	return title + " on " + formatRelation(n.Table.Name, n.Alias), slices.Concat(
		p.describeExprs("Index Cond", plan.NewConjunction(n.Conditions)), p.describeExprs("Filter", n.Filter),
		describeLock(n.Lock))
}

func describeValues(n *plan.Values) (string, []nodeProperty) {
	if len(n.Columns) == 0 {
		return "Result", nil
	}
	return "Values Scan", nil
}

func (p *printer) describeFilter(n *plan.Filter) (string, []nodeProperty) {
	if n.OneTime {
		return "Filter", p.describeExprs("One-Time Filter", n.Condition)
	}
	return "Filter", p.describeExprs("Filter", n.Condition)
}

func describeNestedLoop(n *plan.NestedLoop) (string, []nodeProperty) {
	inner := n.Inner
	if filter, ok := inner.(*plan.Filter); ok {
		inner = filter.Input
	}
	if lookup, ok := inner.(*plan.HashLookup); ok && len(lookup.Keys) > 0 {
		return "Hash " + n.Kind.String(), nil
	}
	if n.Kind == plan.JoinInner {
		return "Nested Loop", nil
	}
	return "Nested Loop " + n.Kind.String(), nil
}

func (p *printer) describeHashLookup(n *plan.HashLookup) (string, []nodeProperty) {
	if len(n.Keys) == 0 {
		return "Materialize", nil
	}
	return "Hash", p.describeHashCondition(n.Keys, n.Probes)
}

func (p *printer) describeHashRightJoin(n *plan.HashRightJoin) (string, []nodeProperty) {
	return "Hash " + n.Kind.String(),
		append(p.describeHashCondition(n.Keys, n.Probes), p.describeExprs("Join Filter", n.Condition)...)
}

func (p *printer) describeAggregate(n *plan.Aggregate) (string, []nodeProperty) {
	if len(n.Keys) == 0 {
		return "Aggregate", nil
	}
	title := "HashAggregate"
	if n.RunKey != nil {
		title = "GroupAggregate"
	}
	return title, p.describeExprs("Group Key", plan.ListProjectionExprs(n.Keys)...)
}

func (p *printer) describeSort(n *plan.Sort) (string, []nodeProperty) {
	terms := make([]string, len(n.Keys))
	for i, key := range n.Keys {
		terms[i] = p.formatExpr(key.Expr) + deparse.FormatKeyOrder(key.KeyOrder)
	}
	title := "Sort"
	if n.Bounded {
		title = "Top-N Sort"
	}
	if n.IsPresorted {
		title = "Incremental Sort"
	}
	return title, []nodeProperty{{"Sort Key", strings.Join(terms, ", ")}}
}

func describeSetOperation(n *plan.SetOperation) (string, []nodeProperty) {
	title := [...]string{"Union", "Intersect", "Except"}[n.Operator]
	if n.All {
		title += " All"
	}
	if n.Iteration != 0 {
		title = "Recursive " + title
	}
	return title, nil
}

func (p *printer) describeInsert(n *plan.Insert) (string, []nodeProperty) {
	title := "Insert on " + formatRelation(n.Target.Table.Name, n.Alias)
	if n.Conflict == nil {
		return title, nil
	}
	resolution := "NOTHING"
	if n.Conflict.Update != nil {
		resolution = "UPDATE"
	}
	var names []string
	for _, index := range slices.Concat(n.Conflict.Arbiters, n.Conflict.Exclusions) {
		names = append(names, types.QuoteIdentifier(index.Name))
	}
	properties := []nodeProperty{{"Conflict Resolution", resolution}, {"Conflict Arbiter Indexes", strings.Join(names, ", ")}}
	return title, append(properties, p.describeExprs("Conflict Filter", n.Conflict.Condition)...)
}

func (p *printer) describeMergeAppend(n *plan.MergeAppend) (string, []nodeProperty) {
	_, properties := p.describeSort(&plan.Sort{Keys: n.Keys})
	return "Merge Append", properties
}

func (p *printer) describeSearchScan(n *plan.SearchScan) (string, []nodeProperty) {
	var names []string
	n.Condition.VisitComparisons(func(comparison *plan.SearchCondition) {
		if name := types.QuoteIdentifier(comparison.Index.Name); !slices.Contains(names, name) {
			names = append(names, name)
		}
	})
	return "Inverted Index Scan using " + strings.Join(names, ", ") + " on " + formatRelation(n.Rows.Table.Name, n.Rows.Alias),
		slices.Concat(p.describeExprs("Index Cond", plan.NewConjunction(n.Conditions)), p.describeExprs("Filter", n.ExactRows.Filter))
}
