package binder

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const fromSubqueryClause = "FROM clause of their own query level"

// bindFrom cross joins the items of a FROM list to the query of s, and adds their relations to s. A relation that s
// already has, such as the target of an UPDATE, cannot be referenced laterally.
func (b *Binder) bindFrom(s *scope, items []*pg.Node) {
	b.CheckJoinItemCount(len(items))
	existingCount := len(s.relations)
	for _, item := range items {
		source, relations := b.bindFromItem(s.withRelations(s.relations[existingCount:], s.relations[:existingCount]), item)
		b.checkAliasConflicts(s.relations, relations)
		s.relations = slices.Concat(s.relations, relations)
		if s.query.From != nil {
			source = &plan.Source{Kind: plan.SourceJoin, Left: s.query.From, Right: source, Implicit: true}
		}
		s.query.From = source
	}
}

func (b *Binder) CheckJoinItemCount(count int) {
	if count > MaxJoinItemCount {
		b.failf(sqlstate.StatementTooComplex, "a query may join at most %d tables", MaxJoinItemCount)
	}
}

func (b *Binder) checkAliasConflicts(existing, added []*relation) {
	for _, first := range existing {
		for _, second := range added {
			isUnaliased := func(r *relation) bool { return r.table != nil && r.table.Name == r.name }
			if first.name == second.name && first.name != "" &&
				(!isUnaliased(first) || !isUnaliased(second) || first.table == second.table) {
				b.location = 0
				b.failf(sqlstate.DuplicateAlias, `table name "%s" specified more than once`, first.name)
			}
		}
	}
}

// bindFromItem binds one FROM item. The relations of s are those that it may reference laterally. The last of the
// returned relations has the item's columns.
func (b *Binder) bindFromItem(s *scope, node *pg.Node) (*plan.Source, []*relation) {
	var source *plan.Source
	var result *relation
	switch n := node.Node.(type) {
	case *pg.Node_JoinExpr:
		return b.bindJoin(s, n.JoinExpr)
	case *pg.Node_RangeVar:
		source, result = b.bindNamedRelation(s, n.RangeVar)
	case *pg.Node_RangeSubselect:
		source, result = b.bindFromSubquery(s, n.RangeSubselect)
	case *pg.Node_RangeFunction:
		source, result = b.bindFromFunctions(s, n.RangeFunction)
	case *pg.Node_JsonTable:
		source, result = b.bindJSONTable(s, n.JsonTable)
	case *pg.Node_RangeTableSample:
		b.failUnsupported("TABLESAMPLE")
	default:
		b.failUnsupported("FROM item %s", getNodeName(node))
	}
	return source, []*relation{result}
}

// nameSource returns the relation of source under alias, or under defaultName if alias is nil.
func (b *Binder) nameSource(source *plan.Source, defaultName string, alias *pg.Alias) *relation {
	if alias != nil {
		source.Alias, source.ColumnAliases = alias.Aliasname, catalog.GetStrings(alias.Colnames)
		defaultName = alias.Aliasname
	}
	b.checkAliasCount(defaultName, len(source.Columns), len(source.ColumnAliases))
	for i, name := range source.ColumnAliases {
		b.Registers[source.Columns[i]].Name = name
	}
	result := b.newRelation(defaultName, source.Columns)
	result.source, result.table = source, source.Table
	return result
}

func (b *Binder) checkAliasCount(name string, columnCount, aliasCount int) {
	if aliasCount > columnCount {
		b.location = 0
		b.failf(sqlstate.InvalidColumnReference, `table "%s" has %d columns available but %d columns specified`,
			name, columnCount, aliasCount)
	}
}

func (b *Binder) bindNamedRelation(s *scope, name *pg.RangeVar) (*plan.Source, *relation) {
	b.setLocation(name.Location)
	if entry := findCommonTable(s, name.Relname); entry != nil && name.Schemaname == "" {
		source := b.bindCommonTableReference(s, entry)
		return source, b.nameSource(source, name.Relname, name.Alias)
	}
	if rows, _ := b.findVariable([]string{TransitionTablePrefix + name.Relname}); rows != nil && name.Schemaname == "" {
		return b.bindTransitionTable(s, name)
	}
	if sequence := b.Options.Catalog.FindRelation(b.getSearchPath(), name.Schemaname, name.Relname).Sequence; sequence != nil {
		return b.bindReadTable(s, describeSequence(sequence), name.Alias)
	}
	source, result := b.bindReadTable(s, b.resolveTable(name), name.Alias)
	// A view is bound outside of s.
	if source.Query != nil && source.Query.CallsStableRoutine {
		s.recordStableCall()
	}
	if source.IsVolatile() {
		b.recordVolatility(s, builtins.Volatile)
		if source.Query.CanWrite {
			b.recordPossibleWrite(s)
		}
	}
	return source, result
}

// TransitionTablePrefix and the name of a trigger's transition table name the variable that is an array of its rows.
const TransitionTablePrefix = "\x00transition table "

func (b *Binder) bindTransitionTable(s *scope, name *pg.RangeVar) (*plan.Source, *relation) {
	rows := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(TransitionTablePrefix + name.Relname)}, -1)
	call := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(types.CatalogSchema), pg.MakeStrNode("unnest")}, []*pg.Node{rows}, -1)
	return b.bindFromFunctions(s, &pg.RangeFunction{
		Functions: []*pg.Node{pg.MakeListNode([]*pg.Node{call, {}})}, Alias: cmp.Or(name.Alias, &pg.Alias{Aliasname: name.Relname})})
}

// describeSequence returns the one-row system relation that holds the state of a sequence.
func describeSequence(sequence *catalog.Sequence) *catalog.Table {
	return &catalog.Table{Header: sequence.Header, Kind: catalog.KindSystem, Columns: []catalog.Column{
		{ID: 1, Name: "last_value", Type: types.Int8, NotNull: true},
		{ID: 2, Name: "log_cnt", Type: types.Int8, NotNull: true},
		{ID: 3, Name: "is_called", Type: types.Bool, NotNull: true},
	}}
}

// resolveTable returns the table or view with the given name.
func (b *Binder) resolveTable(name *pg.RangeVar) *catalog.Table {
	b.setLocation(name.Location)
	if name.Catalogname != "" {
		b.failf(sqlstate.FeatureNotSupported, `cross-database references are not implemented: "%s.%s.%s"`,
			name.Catalogname, name.Schemaname, name.Relname)
	}
	table, err := b.Options.Catalog.ResolveTable(b.getSearchPath(), name.Schemaname, name.Relname)
	b.check(err)
	return table
}

// bindTable returns the source and the relation that read a table or view. alias may be nil.
func (b *Binder) bindTable(table *catalog.Table, alias *pg.Alias) (*plan.Source, *relation) {
	b.useTable(table)
	source := &plan.Source{Kind: plan.SourceTable, Table: table}
	if table.Kind == catalog.KindView {
		b.bindView(source)
	} else {
		_, source.Columns = b.newTableRelation(table, table.Name)
	}
	return source, b.nameSource(source, table.Name, alias)
}

func (b *Binder) bindView(source *plan.Source) {
	view := source.Table
	if slices.Contains(b.openViews, view) {
		b.failf(sqlstate.InvalidObjectDefinition, `infinite recursion detected in rules for relation "%s"`, view.Name)
	}
	defer b.useViewOwner(getViewOwner(view))()
	b.openViews = append(b.openViews, view)
	b.storedTextDepth++
	node, err := parser.ParseStatement(view.Query)
	b.check(err)
	source.Kind, source.Query = plan.SourceQuery, b.bindStatement(nil, node)
	source.IsSecurityBarrier = view.IsSecurityBarrier()
	b.storedTextDepth--
	b.openViews = b.openViews[:len(b.openViews)-1]
	if len(source.Query.Targets) != len(view.Columns) {
		b.failf(sqlstate.InvalidObjectDefinition, `view "%s" has %d columns, but its query returns %d`,
			view.Name, len(view.Columns), len(source.Query.Targets))
	}
	source.Columns = source.Query.ListTargetColumns()
	for i, id := range source.Columns {
		// The text that an earlier version has stored lacks the cast of a column of JOIN ... USING.
		if expr, declared := source.Query.Targets[i].Expr, view.Columns[i].Type; !expr.Type.Is(declared) {
			b.convertTarget(source.Query, i, cmp.Or(b.tryCoerce(expr, declared.StripDomain(), builtins.Implicit), expr))
		}
		register := &b.Registers[id]
		register.Name, register.TableOID, register.Number = view.Columns[i].Name, view.OID, view.Columns[i].ID
	}
}

func (b *Binder) bindFromSubquery(s *scope, node *pg.RangeSubselect) (*plan.Source, *relation) {
	parent := s.forClause(fromSubqueryClause, allowNone)
	if !node.Lateral {
		parent = parent.withRelations(nil, slices.Concat(s.hiddenRelations, s.relations))
	}
	source := newQuerySource(b.bindStatement(parent, node.Subquery))
	source.Lateral = node.Lateral
	return source, b.nameSource(source, "", node.Alias)
}

// newQuerySource returns a source whose columns are the targets of query.
func newQuerySource(query *plan.Query) *plan.Source {
	return &plan.Source{Kind: plan.SourceQuery, Query: query, Columns: query.ListTargetColumns(), OuterColumns: query.OuterColumns}
}

var joinKinds = map[pg.JoinType]plan.JoinKind{
	pg.JoinType_JOIN_INNER: plan.JoinInner,
	pg.JoinType_JOIN_LEFT:  plan.JoinLeft,
	pg.JoinType_JOIN_RIGHT: plan.JoinRight,
	pg.JoinType_JOIN_FULL:  plan.JoinFull,
}

func (b *Binder) bindJoin(s *scope, node *pg.JoinExpr) (*plan.Source, []*relation) {
	b.enter()
	defer func() { b.depth-- }()
	source := &plan.Source{Kind: plan.SourceJoin, JoinKind: joinKinds[node.Jointype]}
	var leftRelations, rightRelations []*relation
	source.Left, leftRelations = b.bindFromItem(s, node.Larg)
	source.Right, rightRelations = b.bindFromItem(
		s.withRelations(slices.Concat(s.relations, leftRelations), s.hiddenRelations), node.Rarg)
	if (source.JoinKind == plan.JoinRight || source.JoinKind == plan.JoinFull) &&
		source.Right.CollectOuterColumns().Intersects(source.Left.CollectOutputs()) {
		b.Fail(sqlstate.Errorf(sqlstate.InvalidColumnReference, `invalid reference to FROM-clause entry for table "%s"`,
			leftRelations[0].name).WithDetail("The combining JOIN type must be INNER or LEFT for a LATERAL reference."))
	}
	b.checkAliasConflicts(leftRelations, rightRelations)
	relations := slices.Concat(leftRelations, rightRelations)
	b.CheckJoinItemCount(len(relations) - 1)
	left, right := leftRelations[len(leftRelations)-1], rightRelations[len(rightRelations)-1]

	source.Using = catalog.GetStrings(node.UsingClause)
	if node.IsNatural {
		source.Using = findCommonNames(left, right)
	}
	joined := &relation{columns: b.bindUsing(source, left, right)}
	if node.Quals != nil {
		conditionScope := s.withRelations(relations, slices.Concat(s.hiddenRelations, s.relations))
		source.Condition = b.bindCondition(conditionScope.forClause("JOIN conditions", allowNone), "JOIN/ON", node.Quals)
	}
	for side, isExtended := range [...]bool{source.JoinKind == plan.JoinRight, source.JoinKind == plan.JoinLeft} {
		for _, r := range [...][]*relation{leftRelations, rightRelations}[side] {
			r.isNullExtended = r.isNullExtended || isExtended || source.JoinKind == plan.JoinFull
		}
	}
	if node.Alias != nil {
		source.Alias, source.ColumnAliases = node.Alias.Aliasname, catalog.GetStrings(node.Alias.Colnames)
		b.checkAliasCount(source.Alias, len(joined.columns), len(source.ColumnAliases))
		joined.name = source.Alias
		for i, name := range source.ColumnAliases {
			joined.columns[i].name = name
		}
		return source, []*relation{joined}
	}
	// The inputs stay visible by name; of an unnamed inner join nothing remains.
	relations = slices.DeleteFunc(relations, func(r *relation) bool { return r.name == "" })
	for _, r := range relations {
		r.qualifiedOnly = true
	}
	if alias := node.JoinUsingAlias; alias != nil {
		merged := &relation{name: alias.Aliasname, columns: joined.columns[:len(source.Using)], qualifiedOnly: true}
		b.checkAliasConflicts(relations, []*relation{merged})
		relations = append(relations, merged)
	}
	return source, append(relations, joined)
}

func findCommonNames(left, right *relation) []string {
	var names []string
	for _, column := range left.columns {
		if slices.ContainsFunc(right.columns, func(other namedExpr) bool { return other.name == column.name }) {
			names = append(names, column.name)
		}
	}
	return names
}

// bindUsing sets the condition of a join from its USING list, which may be empty, and returns the join's columns.
func (b *Binder) bindUsing(join *plan.Source, left, right *relation) []namedExpr {
	var columns []namedExpr
	var conditions []*plan.Expr
	b.location = 0
	for i, name := range join.Using {
		if slices.Contains(join.Using[:i], name) {
			b.failf(sqlstate.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name)
		}
		pair := []*plan.Expr{b.findUsingColumn(left, name, "left"), b.findUsingColumn(right, name, "right")}
		leftColumn, rightColumn := pair[0], pair[1]
		common := b.unifyTypes("JOIN/USING", pair)
		conditions = append(conditions, b.makeComparison("JOIN/USING", "=", leftColumn, rightColumn))
		// Stored text prints the merged column as its expression, and omits an implicit cast.
		for side, column := range [...]*plan.Expr{leftColumn, rightColumn} {
			pair[side].Explicit = pair[side].Explicit || pair[side] != column
		}
		merged := pair[0]
		switch {
		case join.JoinKind == plan.JoinRight, join.JoinKind == plan.JoinInner && pair[0] != leftColumn && pair[1] == rightColumn:
			merged = pair[1]
		case join.JoinKind == plan.JoinFull:
			merged = &plan.Expr{Kind: plan.ExprCoalesce, Type: common, Args: pair}
		}
		columns = append(columns, namedExpr{name, merged})
	}
	join.Condition = plan.NewConjunction(conditions)
	for _, column := range slices.Concat(left.columns, right.columns) {
		if !slices.Contains(join.Using, column.name) {
			columns = append(columns, column)
		}
	}
	return columns
}

func (b *Binder) findUsingColumn(r *relation, name, side string) *plan.Expr {
	var found *plan.Expr
	for _, column := range r.columns {
		if column.name != name {
			continue
		}
		if found != nil {
			b.failf(sqlstate.AmbiguousColumn, `common column name "%s" appears more than once in %s table`, name, side)
		}
		found = column.expr
	}
	if found == nil {
		b.failf(sqlstate.UndefinedColumn, `column "%s" specified in USING clause does not exist in %s table`, name, side)
	}
	b.recordColumnRead(found)
	return found
}
