package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// bindSelect binds SELECT, VALUES or a set operation. A target that is an untyped literal or parameter keeps the
// type unknown, for the caller to resolve with setTargetExpr.
func (b *Binder) bindSelect(parent *scope, statement *pg.SelectStmt) *plan.Query {
	return b.bindRecursiveSelect(parent, statement, nil)
}

// bindRecursiveSelect is bindSelect for the query of entry, which may reference itself unless it is nil.
func (b *Binder) bindRecursiveSelect(parent *scope, statement *pg.SelectStmt, entry *commonTableEntry) *plan.Query {
	b.enter()
	if statement.IntoClause != nil {
		b.failf(sqlstate.SyntaxError, "SELECT ... INTO is not allowed here")
	}
	s := newScope(parent)
	b.bindWith(s, statement.WithClause)
	switch {
	case statement.Op != pg.SetOperation_SETOP_NONE && statement.Larg != nil:
		b.selectAllColumns(s, b.bindSetOperation(s, statement, entry))
	case len(statement.ValuesLists) > 0:
		b.selectAllColumns(s, b.bindValues(s, statement.ValuesLists))
	default:
		b.bindSelectCore(s, statement)
	}
	b.bindOrderBy(s, statement.SortClause)
	b.bindDistinct(s, statement.DistinctClause)
	b.bindLimit(s, statement)
	b.shareSetFunctionKeys(s.query, s.query.GroupBy)
	b.shareSetFunctionKeys(s.query, listWindowKeys(s.query))
	b.checkGrouping(s.query)
	for _, clause := range statement.LockingClause {
		b.bindLockingClause(s, clause.GetLockingClause())
	}
	b.depth--
	return s.query
}

func (b *Binder) bindSelectCore(s *scope, statement *pg.SelectStmt) {
	b.bindFrom(s, statement.FromClause)
	if len(statement.GroupClause)+len(statement.DistinctClause) > 0 {
		s.subqueries = new([]boundSubquery)
	}
	b.declareWindows(s, statement.WindowClause)
	b.bindTargets(s.forClause("SELECT", allowAll), statement.TargetList)
	s.query.Where = b.bindWhere(s, statement.WhereClause)
	s.query.Having = b.bindCondition(s.forClause("HAVING", allowAggregate), "HAVING", statement.HavingClause)
	b.bindGroupBy(s, statement)
}

// selectAllColumns makes the query of s return the columns of source.
func (b *Binder) selectAllColumns(s *scope, source *plan.Source) {
	s.query.From = source
	s.relations = []*relation{b.newRelation("", source.Columns)}
	for _, column := range s.relations[0].columns {
		b.addTarget(s.query, column.name, column.expr)
	}
}

// bindTargets appends a select list or a RETURNING list to the targets of the query of s.
func (b *Binder) bindTargets(s *scope, nodes []*pg.Node) {
	for _, node := range nodes {
		target := node.GetResTarget()
		columns, isStar := b.expandStar(s, target.Val)
		for _, column := range columns {
			b.addTarget(s.query, column.name, column.expr)
		}
		if isStar {
			continue
		}
		expr, name := b.bindSharedExpr(s, target.Val, listUnselectedWindowKeys), target.Name
		if name == "" {
			name = deriveColumnName(target.Val, expr)
		}
		b.addTarget(s.query, name, expr)
	}
}

func (b *Binder) addTarget(query *plan.Query, name string, expr *plan.Expr) {
	b.checkListLength(len(query.Targets) + 1)
	column := plan.Column{Name: name, Type: expr.Type, ContainsRowAddress: b.containsRowAddress(expr)}
	if expr.Kind == plan.ExprColumn {
		column.TableOID, column.Number = b.Registers[expr.Column].TableOID, b.Registers[expr.Column].Number
	}
	query.Targets = append(query.Targets, plan.Target{Name: name, Expr: expr, Column: b.NewRegister(column)})
}

// setTargetExpr replaces the expression of a target by a conversion of it.
func (b *Binder) setTargetExpr(target *plan.Target, expr *plan.Expr) {
	target.Expr = expr
	b.Registers[target.Column].Type = expr.Type
}

// convertTarget is setTargetExpr for a conversion that must not change what the query's own clauses compare.
func (b *Binder) convertTarget(query *plan.Query, index int, converted *plan.Expr) {
	target := &query.Targets[index]
	if converted != target.Expr && (query.Distinct || len(query.OrderBy)+len(query.DistinctOn)+len(query.SetFunctions) > 0) &&
		converted.Contains(func(node *plan.Expr) bool { return node == target.Expr }) {
		target.Unconverted = plan.Projection{Column: b.NewRegister(plan.Column{Name: target.Name, Type: target.Expr.Type}), Expr: target.Expr}
	}
	b.setTargetExpr(target, converted)
}

func (b *Binder) resolveUnknownTargets(query *plan.Query) {
	for i := range query.Targets {
		b.setTargetExpr(&query.Targets[i], b.resolveUnknown(query.Targets[i].Expr))
	}
}

// bindTargetReference binds an item of ORDER BY, DISTINCT ON or GROUP BY, which may be a target's name or position.
// With preferInput, a column of FROM hides a target of the same name. It also returns the target's index, or -1.
func (b *Binder) bindTargetReference(s *scope, node *pg.Node, preferInput bool) (*plan.Expr, int) {
	if location, ok := getLocation(node); ok {
		b.setLocation(location)
	}
	targets := s.query.Targets
	index := -1
	if constant := node.GetAConst(); constant != nil {
		if constant.GetIval() == nil {
			b.failf(sqlstate.SyntaxError, "non-integer constant in %s", s.clause)
		}
		if index = int(constant.GetIval().Ival) - 1; index < 0 || index >= len(targets) {
			b.failf(sqlstate.InvalidColumnReference, "%s position %d is not in select list", s.clause, index+1)
		}
	} else if fields := node.GetColumnRef().GetFields(); len(fields) == 1 && !endsWithStar(fields) {
		if name := fields[0].GetString_().Sval; !preferInput || b.findLocalColumn(s, name) == nil {
			index = b.findTarget(s, name)
		}
	}
	if index < 0 {
		expr := b.bindSharedExpr(s, node, listTargetsAndKeys)
		isEqual := func(target plan.Target) bool {
			return target.Expr.Equal(expr) || target.Expr.StripIdentity().Equal(expr) && (expr.IsFoldable() || expr.IsVolatile())
		}
		if index = slices.IndexFunc(targets, isEqual); index < 0 {
			return b.resolveUnknown(expr), index
		}
	}
	b.setTargetExpr(&targets[index], b.resolveUnknown(targets[index].Expr))
	return targets[index].Expr, index
}

// bindSortReference binds an item of ORDER BY. A volatile result column that has an equal one gets an identity, which
// tells the planner the one to compute. Storage formats 1 and 2 omit such keys, so their text keeps the columns independent.
func (b *Binder) bindSortReference(s *scope, node *pg.Node) *plan.Expr {
	expr, index := b.bindTargetReference(s, node, false)
	if index >= 0 && b.repeatsEarlierTarget(s.query, index) && !slices.ContainsFunc(s.query.GroupBy, expr.Equal) {
		return addTargetIdentity(s.query, index)
	}
	if index < 0 || !expr.IsVolatile() || expr.StripIdentity() != expr || slices.ContainsFunc(s.query.GroupBy, expr.Equal) ||
		b.isStoredText() && node.GetAConst() == nil {
		return expr
	}
	isEqual := func(other *plan.Expr) bool { return other.StripIdentity().Equal(expr) }
	if slices.ContainsFunc(slices.Delete(s.query.ListTargetExprs(), index, index+1), isEqual) {
		return addTargetIdentity(s.query, index)
	}
	return expr
}

func (b *Binder) findTarget(s *scope, name string) int {
	index := -1
	for i, target := range s.query.Targets {
		if target.Name != name {
			continue
		}
		if index < 0 {
			index = i
		} else if !b.hasSameDefinition(target.Expr, s.query.Targets[index].Expr) {
			b.failf(sqlstate.AmbiguousColumn, `%s "%s" is ambiguous`, s.clause, name)
		}
	}
	return index
}

func (b *Binder) makeSortKey(expr *plan.Expr, node *pg.SortBy) plan.SortKey {
	key := plan.SortKey{Expr: b.resolveUnknown(expr)}
	if !key.Expr.Type.IsComparable() {
		b.setErrorPosition(expr)
		b.Fail(sqlstate.Errorf(sqlstate.UndefinedFunction, "could not identify an ordering operator for type %s", expr.Type).
			WithHint("Use an explicit ordering operator or modify the query."))
	}
	b.rejectRowAddressOrder(key.Expr)
	key.Descending = node.SortbyDir == pg.SortByDir_SORTBY_DESC
	if node.SortbyDir == pg.SortByDir_SORTBY_USING {
		name := b.getOperatorName(node.UseOp)
		if name != "<" && name != ">" {
			b.failf(sqlstate.WrongObjectType, "operator %s is not a valid ordering operator", name)
		}
		key.Descending = name == ">"
	}
	key.NullsFirst = node.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST ||
		key.Descending && node.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST
	return key
}

func (b *Binder) bindOrderBy(s *scope, items []*pg.Node) {
	query := s.query
	s = s.forClause("ORDER BY", allowAll)
	b.checkListLength(len(items))
	for _, item := range items {
		key := b.makeSortKey(b.bindSortReference(s, item.GetSortBy().Node), item.GetSortBy())
		if query.From != nil && query.From.Kind == plan.SourceSetOperation && key.Expr.Kind != plan.ExprColumn {
			b.setErrorPosition(key.Expr)
			b.Fail(sqlstate.Errorf(sqlstate.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause").
				WithDetail("Only result column names can be used, not expressions or functions.").
				WithHint("Add the expression/function to every SELECT, or move the UNION into a FROM clause."))
		}
		if !slices.ContainsFunc(plan.ListSortExprs(query.OrderBy), key.Expr.Equal) {
			query.OrderBy = append(query.OrderBy, key)
		}
	}
}

func (b *Binder) bindDistinct(s *scope, items []*pg.Node) {
	query := s.query
	if len(items) == 0 {
		return
	}
	if items[0].GetNode() == nil {
		query.Distinct = true
		b.resolveUnknownTargets(query)
		targets := query.ListTargetExprs()
		for _, key := range query.OrderBy {
			if !slices.ContainsFunc(targets, key.Expr.Equal) {
				b.setErrorPosition(key.Expr)
				b.failf(sqlstate.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
			}
		}
		for _, target := range targets {
			b.requireEquality(target)
		}
		return
	}
	b.checkListLength(len(items))
	for _, item := range items {
		key, _ := b.bindTargetReference(s.forClause("DISTINCT ON", allowAll), item, false)
		b.requireEquality(key)
		// PostgreSQL 17 drops the key as redundant, and returns the constant or NULL, depending on its plan.
		if isNullableConstantKey(query, key) && !b.isStoredText() {
			b.failUnsupported("DISTINCT ON a constant key of grouping sets")
		}
		if !slices.ContainsFunc(query.DistinctOn, key.Equal) {
			query.DistinctOn = append(query.DistinctOn, key)
		}
	}
	for _, key := range query.OrderBy[:min(len(query.OrderBy), len(query.DistinctOn))] {
		if !slices.ContainsFunc(query.DistinctOn, key.Expr.Equal) {
			b.setErrorPosition(query.DistinctOn[0])
			b.failf(sqlstate.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
	}
}

func (b *Binder) bindLimit(s *scope, statement *pg.SelectStmt) {
	bindCount := func(construct string, node *pg.Node) *plan.Expr {
		if node == nil {
			return nil
		}
		count := b.coerceArgument(construct, b.bindExpr(s.forClause(construct, allowNone), node), types.Int8)
		b.checkVariableFree(s, construct, count)
		return count
	}
	s.query.Offset = bindCount("OFFSET", statement.LimitOffset)
	s.query.Limit = bindCount("LIMIT", statement.LimitCount)
	s.query.WithTies = statement.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES
	if s.query.WithTies && statement.LimitCount.GetAConst().GetIsnull() {
		b.failf(sqlstate.InvalidRowCountInLimitClause, "row count cannot be null in FETCH FIRST ... WITH TIES clause")
	}
}

// checkVariableFree fails if expr reads a column of the query level of s.
func (b *Binder) checkVariableFree(s *scope, construct string, expr *plan.Expr) {
	if !expr.CollectColumns().Subtract(b.startCounters).IsSubsetOf(s.query.OuterColumns) {
		b.setErrorPosition(expr)
		b.failf(sqlstate.InvalidColumnReference, "argument of %s must not contain variables", construct)
	}
}

func (b *Binder) bindLockingClause(s *scope, clause *pg.LockingClause) {
	lock := plan.RowLock{Strength: map[pg.LockClauseStrength]plan.LockStrength{
		pg.LockClauseStrength_LCS_FORKEYSHARE:    plan.LockKeyShare,
		pg.LockClauseStrength_LCS_FORSHARE:       plan.LockShare,
		pg.LockClauseStrength_LCS_FORNOKEYUPDATE: plan.LockNoKeyUpdate,
		pg.LockClauseStrength_LCS_FORUPDATE:      plan.LockUpdate,
	}[clause.Strength]}
	name := lock.Strength.String()
	switch clause.WaitPolicy {
	case pg.LockWaitPolicy_LockWaitSkip:
		lock.Wait = plan.WaitSkip
	case pg.LockWaitPolicy_LockWaitError:
		lock.Wait = plan.WaitError
	}
	b.LocksRows, s.query.HasLockingClause, b.location = true, true, 0
	b.recordVolatility(s, builtins.Volatile)
	b.checkLockable(s.query, name)
	if len(clause.LockedRels) == 0 {
		b.lockSource(s.query.From, lock, name)
	}
	for _, node := range clause.LockedRels {
		table := node.GetRangeVar()
		b.setLocation(table.Location)
		if table.Schemaname != "" {
			b.failf(sqlstate.SyntaxError, "%s must specify unqualified relation names", name)
		}
		found, owner := b.findRelation(s, "", table.Relname)
		if found == nil || owner.query != s.query {
			b.failf(sqlstate.UndefinedTable, `relation "%s" in %s clause not found in FROM clause`, table.Relname, name)
		}
		if found.source == nil {
			b.failf(sqlstate.FeatureNotSupported, "%s cannot be applied to a join", name)
		}
		b.lockSource(found.source, lock, name)
	}
	b.location = 0
	b.checkNullableLocks(s.query.From, false, plan.SplitConjunction(s.query.Where), name)
}

func (b *Binder) checkLockable(query *plan.Query, name string) {
	var conflict string
	switch {
	case query.From != nil && query.From.Kind == plan.SourceSetOperation:
		conflict = "UNION/INTERSECT/EXCEPT"
	case query.Distinct || len(query.DistinctOn) > 0:
		conflict = "DISTINCT clause"
	case len(query.GroupBy) > 0:
		conflict = "GROUP BY clause"
	case query.Having != nil:
		conflict = "HAVING clause"
	case query.IsGrouped():
		conflict = "aggregate functions"
	case len(query.Windows) > 0:
		conflict = "window functions"
	case len(query.SetFunctions) > 0:
		conflict = "set-returning functions in the target list"
	default:
		return
	}
	b.failf(sqlstate.FeatureNotSupported, "%s is not allowed with %s", name, conflict)
}

// lockSource applies lock to the stored tables of source, including those inside subqueries and views.
func (b *Binder) lockSource(source *plan.Source, lock plan.RowLock, name string) {
	source.VisitLeaves(func(leaf *plan.Source) {
		b.authorizeLock(leaf)
		if leaf.Table != nil && !slices.Contains(b.LockedTables, leaf.Table) {
			b.LockedTables = append(b.LockedTables, leaf.Table)
		}
		switch {
		case leaf.Kind == plan.SourceQuery:
			b.checkLockable(leaf.Query, name)
			b.lockSource(leaf.Query.From, lock, name)
		case leaf.Kind == plan.SourceTable && leaf.Table.Primary != nil:
			leaf.Lock = plan.RowLock{Strength: max(leaf.Lock.Strength, lock.Strength), Wait: max(leaf.Lock.Wait, lock.Wait)}
		}
	})
}

func (b *Binder) checkNullableLocks(source *plan.Source, isNullable bool, filters []*plan.Expr, name string) {
	switch {
	case source == nil:
	case source.Kind == plan.SourceJoin:
		kind := source.ReduceJoinKind(filters)
		b.checkNullableLocks(source.Left, isNullable || kind == plan.JoinRight || kind == plan.JoinFull, filters, name)
		b.checkNullableLocks(source.Right, isNullable || kind == plan.JoinLeft || kind == plan.JoinFull, filters, name)
	case isNullable && source.Lock.Strength != plan.LockNone:
		b.failf(sqlstate.FeatureNotSupported, "%s cannot be applied to the nullable side of an outer join", name)
	}
}
