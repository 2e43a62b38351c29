package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of PostgreSQL on grouping sets.
const (
	maxGroupingSetCount      = 4096
	maxCubeElementCount      = 12
	maxGroupingArgumentCount = 31
)

func (b *Binder) bindAggregateOptions(s *scope, node *pg.FuncCall, args []*plan.Expr) *plan.AggregateOptions {
	options := &plan.AggregateOptions{Distinct: node.AggDistinct, WithinGroup: node.AggWithinGroup}
	options.Filter = b.bindCondition(s.forClause("FILTER", s.permissions&forbidSubquery), "FILTER", node.AggFilter)
	b.checkListLength(len(node.AggOrder))
	if node.AggWithinGroup {
		args = nil // A sort key is never a direct argument.
	}
	for _, item := range node.AggOrder {
		key := b.bindSharedExpr(s, item.GetSortBy().Node, func(*plan.Query) []*plan.Expr { return args })
		options.OrderBy = append(options.OrderBy, b.makeSortKey(key, item.GetSortBy()))
	}
	return options
}

func (b *Binder) checkDistinctAggregate(call *plan.Expr) {
	if !call.Aggregate.Distinct {
		return
	}
	for _, arg := range call.Args {
		b.requireEquality(arg)
	}
	for _, key := range call.Aggregate.OrderBy {
		isKey := func(arg *plan.Expr) bool { return arg.StripRelabeling().Equal(key.Expr.StripRelabeling()) }
		if !slices.ContainsFunc(call.Args, isKey) {
			b.setErrorPosition(key.Expr)
			b.failf(sqlstate.InvalidColumnReference,
				"in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
	}
}

// saveOuterColumns returns the outer columns of s and of each enclosing scope.
func (s *scope) saveOuterColumns() []plan.ColumnSet {
	var saved []plan.ColumnSet
	for ; s != nil; s = s.parent {
		saved = append(saved, slices.Clone(s.query.OuterColumns))
	}
	return saved
}

// hasColumnReference reports whether expr reads a column other than through a WITH query outside it.
func hasColumnReference(expr *plan.Expr) bool {
	var removeDependencies func(node *plan.Expr) *plan.Expr
	removeDependencies = func(node *plan.Expr) *plan.Expr {
		if node.Kind != plan.ExprSubquery || node.Subquery.Query.HasOuterReference || len(node.Subquery.Dependencies) == 0 {
			return nil
		}
		uncorrelated := *node
		uncorrelated.Subquery = &plan.Subquery{Query: node.Subquery.Query}
		return uncorrelated.Rewrite(removeDependencies)
	}
	return !expr.Rewrite(removeDependencies).CollectColumns().IsEmpty()
}

// registerAggregate adds call to the innermost query level whose columns its arguments read. savedOuterColumns is
// from before the arguments were bound: the levels inside the owner read the aggregate, not its arguments.
func (b *Binder) registerAggregate(s *scope, call *plan.Expr, savedOuterColumns []plan.ColumnSet) *plan.Expr {
	var inputs plan.Structure
	inputs.AddCalls([]*plan.Expr{call})
	columns := plan.CollectAllColumns(inputs.Expressions).Subtract(b.startCounters)
	owner, hasReference := s, slices.ContainsFunc(inputs.Expressions, hasColumnReference)
	for i := 0; hasReference && !columns.IsEmpty() && columns.IsSubsetOf(owner.query.OuterColumns); i++ {
		owner.query.OuterColumns = savedOuterColumns[i]
		owner = owner.parent
	}
	if owner != s {
		clearStartDependencies(inputs.Expressions)
	}
	isNested := func(other *plan.Expr) bool { return columns.Contains(other.Column) }
	if owner.permissions&insideAggregate != 0 || slices.ContainsFunc(owner.query.Aggregates, isNested) {
		b.failf(sqlstate.GroupingError, "aggregate function calls cannot be nested")
	}
	if owner.permissions&allowAggregate == 0 {
		subject := "aggregate functions"
		if call.Kind == plan.ExprGrouping {
			subject = "grouping operations"
		}
		b.failf(sqlstate.GroupingError, "%s are not allowed in %s", subject, owner.clause)
	}
	call = b.registerCall(&owner.query.Aggregates, call)
	s.recordOuterColumns(owner, plan.NewColumnSet(call.Column))
	return call
}

func (b *Binder) bindGrouping(s *scope, node *pg.GroupingFunc) *plan.Expr {
	b.setLocation(node.Location)
	if len(node.Args) > maxGroupingArgumentCount {
		b.failf(sqlstate.TooManyArguments, "GROUPING must have fewer than %d arguments", maxGroupingArgumentCount+1)
	}
	saved := s.saveOuterColumns()
	args := b.bindExprs(s.forClause(s.clause, insideAggregate), node.Args)
	// ORDER BY is bound after bindGroupKeys has given a constant key its identity.
	for i, arg := range args {
		isKeyOfArg := func(key *plan.Expr) bool { return key.StripIdentity().Equal(arg) }
		if index := slices.IndexFunc(s.query.GroupBy, isKeyOfArg); index >= 0 && arg.IsFoldable() {
			args[i] = s.query.GroupBy[index]
		}
	}
	return b.registerAggregate(s, &plan.Expr{Kind: plan.ExprGrouping, Type: types.Int4, Name: "grouping", Args: args}, saved)
}

// addTargetIdentity makes a result column unequal to every other expression, and returns it.
func addTargetIdentity(query *plan.Query, index int) *plan.Expr {
	target := &query.Targets[index]
	target.Expr = &plan.Expr{Kind: plan.ExprCast, Type: target.Expr.Type, Args: []*plan.Expr{target.Expr}, Index: index + 1}
	return target.Expr
}

func (b *Binder) bindGroupBy(s *scope, statement *pg.SelectStmt) {
	s = s.forClause("GROUP BY", allowSetFunction)
	b.checkListLength(len(statement.GroupClause))
	sets := [][]int{nil}
	s.query.HasGroupingSets = slices.ContainsFunc(statement.GroupClause, func(item *pg.Node) bool { return item.GetGroupingSet() != nil })
	for _, item := range statement.GroupClause {
		var product [][]int
		itemSets := b.bindGroupingItem(s, item)
		b.checkGroupingSetCount(len(sets) * len(itemSets))
		for _, left := range sets {
			for _, right := range itemSets {
				product = append(product, slices.Concat(left, right))
			}
		}
		sets = product
	}
	if !s.query.HasGroupingSets {
		return
	}
	for _, set := range sets {
		slices.Sort(set)
		set = slices.Compact(set)
		isSame := func(other []int) bool { return slices.Equal(set, other) }
		if !statement.GroupDistinct || !slices.ContainsFunc(s.query.GroupingSets, isSame) {
			s.query.GroupingSets = append(s.query.GroupingSets, set)
		}
	}
}

func (b *Binder) checkGroupingSetCount(count int) {
	if count > maxGroupingSetCount {
		b.failf(sqlstate.StatementTooComplex, "too many grouping sets present (maximum %d)", maxGroupingSetCount)
	}
}

// bindGroupingItem returns the grouping sets that one item of GROUP BY stands for.
func (b *Binder) bindGroupingItem(s *scope, item *pg.Node) [][]int {
	set := item.GetGroupingSet()
	if set == nil {
		return [][]int{b.bindGroupKeys(s, item)}
	}
	sets := [][]int{nil}
	switch set.Kind {
	case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
		for _, element := range set.Content {
			sets = slices.Insert(sets, 0, slices.Concat(sets[0], b.bindGroupKeys(s, element)))
			b.checkGroupingSetCount(len(sets))
		}
	case pg.GroupingSetKind_GROUPING_SET_CUBE:
		if len(set.Content) > maxCubeElementCount {
			b.failf(sqlstate.TooManyColumns, "CUBE is limited to %d elements", maxCubeElementCount)
		}
		for _, element := range set.Content {
			keys := b.bindGroupKeys(s, element)
			for _, smaller := range sets {
				sets = append(sets, slices.Concat(smaller, keys))
			}
		}
	case pg.GroupingSetKind_GROUPING_SET_SETS:
		sets = nil
		for _, element := range set.Content {
			sets = append(sets, b.bindGroupingItem(s, element)...)
			b.checkGroupingSetCount(len(sets))
		}
	}
	return sets
}

// bindGroupKeys binds an expression or a parenthesized list, and returns the indexes into the query's GroupBy.
func (b *Binder) bindGroupKeys(s *scope, node *pg.Node) []int {
	if row := node.GetRowExpr(); row.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST {
		var indexes []int
		for _, arg := range row.Args {
			indexes = append(indexes, b.bindGroupKeys(s, arg)...)
		}
		return indexes
	}
	key, targetIndex := b.bindTargetReference(s, node, true)
	b.setErrorPosition(key)
	if containsThroughSetFunctions(key, plan.ExprAggregate) {
		b.failf(sqlstate.GroupingError, "aggregate functions are not allowed in GROUP BY")
	} else if containsThroughSetFunctions(key, plan.ExprWindow) {
		b.failf(sqlstate.WindowingError, "window functions are not allowed in GROUP BY")
	}
	b.requireEquality(key)
	query := s.query
	index := slices.IndexFunc(query.GroupBy, key.Equal)
	isGroupingOfKey := func(call *plan.Expr) bool {
		return call.Kind == plan.ExprGrouping && slices.ContainsFunc(call.Args, key.Equal)
	}
	isWindowOverKey := func(call *plan.Expr) bool {
		return slices.ContainsFunc(slices.Concat(call.Window.PartitionBy, plan.ListSortExprs(call.Window.OrderBy)), key.Equal)
	}
	isConstant := key.IsFoldable() && !slices.ContainsFunc(query.Aggregates, isGroupingOfKey) && !slices.ContainsFunc(query.Windows, isWindowOverKey)
	if query.HasGroupingSets && targetIndex >= 0 && (isConstant || index >= 0 && query.GroupKeyTargets[index] != targetIndex) {
		// Two result columns with one expression can be in different sets, so the second gets an identity of its own.
		// So does a constant, because equal constants elsewhere are not the key, unless GROUPING or a window names it.
		key, index = addTargetIdentity(query, targetIndex), -1
	}
	if index < 0 {
		index = len(query.GroupBy)
		query.GroupBy, query.GroupKeyTargets = append(query.GroupBy, key), append(query.GroupKeyTargets, targetIndex)
		b.checkListLength(len(query.GroupBy))
	}
	return []int{index}
}

// containsThroughSetFunctions is ContainsKind that also enters the arguments of set-returning calls.
func containsThroughSetFunctions(expr *plan.Expr, kind plan.ExprKind) bool {
	return expr.Contains(func(node *plan.Expr) bool {
		return node.Kind == kind || node.Kind == plan.ExprSetFunction &&
			slices.ContainsFunc(node.Args, func(arg *plan.Expr) bool { return containsThroughSetFunctions(arg, kind) })
	})
}

// isNullableConstantKey reports whether expr is a constant that some grouping sets of query have as a key, and others omit.
func isNullableConstantKey(query *plan.Query, expr *plan.Expr) bool {
	index := slices.IndexFunc(query.GroupBy, expr.Equal)
	return index >= 0 && expr.StripIdentity().IsFoldable() &&
		slices.ContainsFunc(query.GroupingSets, func(set []int) bool { return !slices.Contains(set, index) })
}

// listPostGroupExprs returns the expressions that are evaluated once per group.
func listPostGroupExprs(q *plan.Query) []*plan.Expr {
	exprs := slices.Concat(q.ListTargetExprs(), []*plan.Expr{q.Having}, q.DistinctOn, plan.ListSortExprs(q.OrderBy))
	for _, call := range q.Windows {
		window := plan.Window{PartitionBy: call.Window.PartitionBy, OrderBy: call.Window.OrderBy, Calls: []*plan.Expr{call}}
		exprs = append(exprs, window.GetStructure().Expressions...)
	}
	beforeGrouping := FindSetFunctions(q, q.GroupBy)
	for _, call := range q.SetFunctions {
		if !slices.Contains(beforeGrouping, call) {
			exprs = append(exprs, call.Args...)
		}
	}
	return exprs
}

// FindSetFunctions returns the set-returning calls that exprs need, inner calls first.
func FindSetFunctions(q *plan.Query, exprs []*plan.Expr) []*plan.Expr {
	if len(q.SetFunctions) == 0 {
		return nil
	}
	columns := plan.CollectAllColumns(exprs)
	var found []*plan.Expr
	for _, call := range slices.Backward(q.SetFunctions) {
		if columns.Contains(call.Column) {
			found = append(found, call)
			columns.AddSet(plan.CollectAllColumns(call.Args))
		}
	}
	slices.Reverse(found)
	return found
}

// checkGrouping fails if a grouped query reads a column that is not constant within a group.
func (b *Binder) checkGrouping(query *plan.Query) {
	if !query.IsGrouped() {
		return
	}
	for _, call := range query.Aggregates {
		isUngrouped := func(arg *plan.Expr) bool { return !slices.ContainsFunc(query.GroupBy, arg.Equal) }
		if call.Kind == plan.ExprGrouping && slices.ContainsFunc(call.Args, isUngrouped) {
			b.setErrorPosition(call.Args[0])
			b.failf(sqlstate.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
		}
	}
	ungrouped := query.From.CollectOutputs()
	for _, key := range query.GroupBy {
		if key.Kind == plan.ExprColumn {
			ungrouped = ungrouped.Subtract(plan.NewColumnSet(key.Column))
		}
	}
	determined := findDeterminedColumns(query)
	var carried plan.ColumnSet
	for _, expr := range listPostGroupExprs(query) {
		expr = expr.Rewrite(func(node *plan.Expr) *plan.Expr {
			b.Step(len(query.GroupBy))
			if slices.ContainsFunc(query.GroupBy, node.Equal) {
				return plan.NewConstant(types.Null, node.Type)
			}
			return nil
		})
		columns := expr.CollectColumns().Intersect(ungrouped)
		for id := range columns.Subtract(determined).IterateIDs() {
			b.failUngrouped(expr, id)
		}
		carried.AddSet(columns)
	}
	query.CarriedColumns = carried.ToSlice()
}

// findDeterminedColumns returns the columns of the tables whose primary key is in every grouping set.
func findDeterminedColumns(q *plan.Query) plan.ColumnSet {
	var keys, determined plan.ColumnSet
	for i, key := range q.GroupBy {
		lacksKey := func(set []int) bool { return !slices.Contains(set, i) }
		if key.Kind == plan.ExprColumn && !slices.ContainsFunc(q.GroupingSets, lacksKey) {
			keys.Add(key.Column)
		}
	}
	q.From.VisitLeaves(func(source *plan.Source) {
		if source.Kind != plan.SourceTable || !source.Table.HasPrimaryKey() {
			return
		}
		for _, key := range source.Table.Primary.Keys {
			if !keys.Contains(source.Columns[source.Table.FindColumnByID(key.ColumnID)]) {
				return
			}
		}
		determined.AddSet(source.CollectOutputs())
	})
	return determined
}

func (b *Binder) failUngrouped(expr *plan.Expr, id plan.ColumnID) {
	column := b.Registers[id]
	b.location = 0
	isDirect := expr.Contains(func(node *plan.Expr) bool {
		b.location = node.Location
		return node.Kind == plan.ExprColumn && node.Column == id
	})
	if !isDirect {
		b.failf(sqlstate.GroupingError, `subquery uses ungrouped column "%s.%s" from outer query`,
			column.Relation, column.Name)
	}
	b.failf(sqlstate.GroupingError,
		`column "%s.%s" must appear in the GROUP BY clause or be used in an aggregate function`,
		column.Relation, column.Name)
}
