package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// BindDefinition is Bind for a statement that is only printed. A data-modifying statement keeps its written form: its
// target view, defaults and partial assignments are not expanded, and only Compile reports all of its errors.
func BindDefinition(options plan.Options, node *pg.Node) (statement *plan.Statement, err error) {
	defer RecoverFailure(&err)
	b := New(options)
	b.isDefinition = true
	return b.BindTopLevel(node), nil
}

// WrittenMutation is a data-modifying statement as a sequence of printable parts.
type WrittenMutation struct {
	Target   *plan.Source
	Excluded *plan.Source // The proposed row of ON CONFLICT DO UPDATE, or nil.
	// Parts has the text between WITH and RETURNING. Each is a string, an *Expr, a *Source, a *Query or one of the types below.
	Parts []any
}

// The parts of a writtenMutation that depend on the layout or on current names.
type (
	ClauseKeyword     string                      // Starts a line.
	TargetName        struct{ NeedsKeyword bool } // Only INSERT needs AS before an alias.
	TargetColumn      catalog.ColumnID
	TargetField       struct{ Field *plan.Expr }
	ArbiterConstraint catalog.OID // The OID of the constraint's index.
)

func (*WrittenMutation) PlanMutation(plan.Node) plan.Node {
	panic("a statement of BindDefinition is never planned")
}

// definitionBinder binds one writtenMutation.
type definitionBinder struct {
	*Binder
	*WrittenMutation
	scope *scope
	row   *relation // The target's row.
}

func (b *Binder) bindWrittenMutation(parent *scope, node *pg.Node) *plan.Query {
	w := &definitionBinder{Binder: b, WrittenMutation: &WrittenMutation{}, scope: newScope(parent)}
	w.scope.query.Mutation = w.WrittenMutation
	var returning []*pg.Node
	switch statement := node.Node.(type) {
	case *pg.Node_InsertStmt:
		w.bindInsert(statement.InsertStmt)
		returning = statement.InsertStmt.ReturningList
	case *pg.Node_UpdateStmt:
		w.bindUpdate(statement.UpdateStmt)
		returning = statement.UpdateStmt.ReturningList
	case *pg.Node_DeleteStmt:
		w.bindTarget(statement.DeleteStmt, " DELETE FROM ")
		w.bindJoinedItems(statement.DeleteStmt.UsingClause)
		w.appendFilter(" USING ", statement.DeleteStmt.WhereClause)
		returning = statement.DeleteStmt.ReturningList
	case *pg.Node_MergeStmt:
		w.bindMerge(statement.MergeStmt)
		returning = statement.MergeStmt.ReturningList
	}
	w.bindTargets(w.scope.forClause("RETURNING", allowNone), returning)
	return w.scope.query
}

func (w *definitionBinder) appendParts(parts ...any) { w.Parts = append(w.Parts, parts...) }

func (w *definitionBinder) appendPartsIf(condition bool, parts ...any) {
	if condition {
		w.appendParts(parts...)
	}
}

func (w *definitionBinder) bindTarget(statement mutationStatement, keywords string) {
	w.bindWith(w.scope, statement.GetWithClause())
	w.Target, w.row = w.newRowSource(w.resolveTable(statement.GetRelation()), statement.GetRelation().Alias)
	_, isInsert := statement.(*pg.InsertStmt)
	w.appendParts(keywords, TargetName{isInsert})
}

func (w *definitionBinder) newRowSource(table *catalog.Table, alias *pg.Alias) (*plan.Source, *relation) {
	source := &plan.Source{Kind: plan.SourceTable, Table: table}
	_, source.Columns = w.newTableRelation(table, table.Name)
	return source, w.nameSource(source, table.Name, alias)
}

func (w *definitionBinder) bindJoinedItems(items []*pg.Node) {
	w.scope.relations = []*relation{w.row}
	w.bindFrom(w.scope, items)
}

// appendFilter appends the joined items after fromKeyword, and the condition where, which may be nil.
func (w *definitionBinder) appendFilter(fromKeyword ClauseKeyword, where *pg.Node) {
	w.appendPartsIf(w.scope.query.From != nil, fromKeyword, w.scope.query.From)
	w.appendPartsIf(where != nil, ClauseKeyword(" WHERE "), w.bindWhere(w.scope, where))
}

func (w *definitionBinder) bindUpdate(statement *pg.UpdateStmt) {
	w.bindTarget(statement, " UPDATE ")
	w.bindJoinedItems(statement.FromClause)
	w.bindSetClause(w.scope, statement.TargetList)
	w.appendFilter(" FROM ", statement.WhereClause)
}

func (w *definitionBinder) bindSetClause(s *scope, targets []*pg.Node) {
	s = s.forClause("UPDATE", allowNone)
	w.appendParts(" SET ")
	for index := 0; index < len(targets); {
		w.appendPartsIf(index > 0, ", ")
		target := targets[index].GetResTarget()
		multiple := target.Val.GetMultiAssignRef()
		if multiple == nil {
			valueType := w.bindAssignedColumn(s, target)
			w.appendParts(" = ", w.convertValue(w.bindValue(s, target.Val), valueType))
			index++
			continue
		}
		valueTypes := w.bindColumnList(s, targets[index:index+int(multiple.Ncolumns)])
		index += len(valueTypes)
		if row := multiple.Source.GetRowExpr(); row != nil {
			w.appendParts(" = ROW")
			w.appendRow(w.bindValueList(s, row.Args), valueTypes, ", ")
		} else if link := multiple.Source.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
			w.appendParts(" = ", w.newSubqueryExpr(s, plan.SubqueryScalar, link))
		} else {
			w.appendParts(" = ", w.bindExpr(s, multiple.Source))
		}
	}
}

// bindColumnList appends a parenthesized list of assigned columns, and returns the types of their values.
func (w *definitionBinder) bindColumnList(s *scope, targets []*pg.Node) []*types.Type {
	valueTypes := make([]*types.Type, len(targets))
	w.appendParts("(")
	for index, target := range targets {
		w.appendPartsIf(index > 0, ", ")
		valueTypes[index] = w.bindAssignedColumn(s, target.GetResTarget())
	}
	w.appendParts(")")
	return valueTypes
}

// bindAssignedColumn appends a column with its fields and subscripts, and returns the type of the assigned value.
func (w *definitionBinder) bindAssignedColumn(s *scope, target *pg.ResTarget) *types.Type {
	w.setLocation(target.Location)
	column, err := w.Target.Table.ResolveColumn(target.Name)
	w.check(err)
	w.appendParts(TargetColumn(column.ID))
	part := plan.NewConstant(types.Null, column.Type)
	for steps := target.Indirection; len(steps) > 0; {
		if name := steps[0].GetString_(); name != nil {
			part, steps = w.selectField(part, name.Sval), steps[1:]
			w.appendParts(".", TargetField{part})
			continue
		}
		var subscripts []*pg.A_Indices
		for ; len(steps) > 0 && steps[0].GetAIndices() != nil; steps = steps[1:] {
			subscripts = append(subscripts, steps[0].GetAIndices())
			w.appendSubscript(s, steps[0].GetAIndices())
		}
		if len(subscripts) == 0 {
			w.failf(sqlstate.FeatureNotSupported, `row expansion via "*" is not supported here`)
		}
		part = w.bindSubscripts(s, part, subscripts)
	}
	return part.Type
}

func (w *definitionBinder) appendSubscript(s *scope, subscript *pg.A_Indices) {
	w.appendParts("[")
	if subscript.Lidx != nil {
		w.appendParts(w.bindExpr(s, subscript.Lidx))
	}
	w.appendPartsIf(subscript.IsSlice, ":")
	if subscript.Uidx != nil {
		w.appendParts(w.bindExpr(s, subscript.Uidx))
	}
	w.appendParts("]")
}

// bindValue returns nil for the keyword DEFAULT.
func (w *definitionBinder) bindValue(s *scope, node *pg.Node) *plan.Expr {
	if node.GetSetToDefault() != nil {
		return nil
	}
	return w.bindExpr(s, node)
}

// convertValue returns the part that prints value, in which a literal has valueType. A nil value is DEFAULT.
func (w *definitionBinder) convertValue(value *plan.Expr, valueType *types.Type) any {
	if value == nil {
		return "DEFAULT"
	}
	if value.Type.Is(types.Unknown) {
		return w.assignType(value, valueType.StripDomain())
	}
	return value
}

func (w *definitionBinder) appendRow(values []*plan.Expr, valueTypes []*types.Type, separator string) {
	w.appendParts("(")
	for index, value := range values {
		valueType := types.Text
		if index < len(valueTypes) {
			valueType = valueTypes[index]
		}
		w.appendPartsIf(index > 0, separator)
		w.appendParts(w.convertValue(value, valueType))
	}
	w.appendParts(")")
}

// bindInsertedColumns appends a column list, which is the first valueCount columns if targets is empty.
func (w *definitionBinder) bindInsertedColumns(s *scope, targets []*pg.Node, valueCount int, override pg.OverridingKind) []*types.Type {
	if columns := w.Target.Table.Columns; len(targets) == 0 {
		for _, column := range columns[:min(valueCount, len(columns))] {
			targets = append(targets, pg.MakeResTargetNodeWithName(column.Name, -1))
		}
	}
	var valueTypes []*types.Type
	if len(targets) > 0 {
		w.appendParts(" ")
		valueTypes = w.bindColumnList(s, targets)
	}
	w.appendPartsIf(override == pg.OverridingKind_OVERRIDING_SYSTEM_VALUE, " OVERRIDING SYSTEM VALUE")
	w.appendPartsIf(override == pg.OverridingKind_OVERRIDING_USER_VALUE, " OVERRIDING USER VALUE")
	return valueTypes
}

// bindInsertedRows appends a column list and VALUES.
func (w *definitionBinder) bindInsertedRows(s *scope, targets []*pg.Node, override pg.OverridingKind, lists ...[]*pg.Node) {
	rows := make([][]*plan.Expr, len(lists))
	for index, list := range lists {
		rows[index] = w.bindValueList(s, list)
	}
	valueTypes := w.bindInsertedColumns(s, targets, len(rows[0]), override)
	if len(rows) == 1 {
		w.appendParts(ClauseKeyword(" VALUES "))
		w.appendRow(rows[0], valueTypes, ", ")
		return
	}
	w.appendParts(" VALUES ")
	for index, row := range rows {
		w.appendPartsIf(index > 0, ", ")
		w.appendRow(row, valueTypes, ",")
	}
}

func (w *definitionBinder) bindInsert(statement *pg.InsertStmt) {
	w.bindTarget(statement, " INSERT INTO ")
	switch source := statement.SelectStmt.GetSelectStmt(); {
	case source == nil:
		w.appendParts(" DEFAULT VALUES")
	case isPlainValues(source):
		var lists [][]*pg.Node
		for _, list := range source.ValuesLists {
			lists = append(lists, list.GetList().Items)
		}
		w.bindInsertedRows(w.scope.forClause("VALUES", allowSetFunction), statement.Cols, statement.Override, lists...)
	default:
		s := w.scope.forClause(fromSubqueryClause, allowNone)
		query := w.bindSelect(s, source)
		valueTypes := w.bindInsertedColumns(s, statement.Cols, len(query.Targets), statement.Override)
		for index := range min(len(query.Targets), len(valueTypes)) {
			if target := &query.Targets[index]; target.Expr.Type.Is(types.Unknown) {
				w.setTargetExpr(target, w.assignType(target.Expr, valueTypes[index].StripDomain()))
			}
		}
		w.appendParts(" ", query)
	}
	w.scope.relations = []*relation{w.row}
	if statement.OnConflictClause != nil {
		w.bindConflictClause(statement.OnConflictClause)
	}
	w.row.systemColumns = []namedExpr{{"xmax", w.NewColumnExpr(w.NewRegister(plan.Column{Name: "xmax", Type: types.XID}))}}
}

func (w *definitionBinder) bindConflictClause(clause *pg.OnConflictClause) {
	w.appendParts(" ON CONFLICT")
	if name := clause.Infer.GetConname(); name != "" {
		w.appendParts(" ON CONSTRAINT ")
		if index := w.Target.Table.FindIndex(name); index != nil {
			w.appendParts(ArbiterConstraint(index.OID))
		} else {
			w.appendParts(types.QuoteIdentifier(name))
		}
	} else if clause.Infer != nil {
		w.bindInferenceClause(clause.Infer)
	}
	if clause.Action != pg.OnConflictAction_ONCONFLICT_UPDATE {
		w.appendParts(" DO NOTHING")
		return
	}
	var proposedRow *relation
	w.Excluded, proposedRow = w.newRowSource(w.Target.Table, &pg.Alias{Aliasname: "excluded"})
	s := w.scope.withRelations([]*relation{w.row, proposedRow}, nil)
	w.appendParts(" DO UPDATE")
	w.bindSetClause(s, clause.TargetList)
	w.appendPartsIf(clause.WhereClause != nil, ClauseKeyword(" WHERE "), w.bindWhere(s, clause.WhereClause))
}

func (w *definitionBinder) bindInferenceClause(clause *pg.InferClause) {
	w.appendParts("(")
	for index, node := range clause.IndexElems {
		w.appendPartsIf(index > 0, ", ")
		if element := node.GetIndexElem(); element.Expr == nil {
			w.bindAssignedColumn(w.scope, &pg.ResTarget{Name: element.Name, Location: clause.Location})
		} else {
			w.appendParts("(", w.bindExpr(w.scope.forClause("index expressions", forbidSubquery), element.Expr), ")")
		}
	}
	w.appendParts(")")
	w.appendPartsIf(clause.WhereClause != nil, ClauseKeyword(" WHERE "), w.bindWhere(w.scope, clause.WhereClause))
}

func (w *definitionBinder) bindMerge(statement *pg.MergeStmt) {
	w.bindTarget(statement, " MERGE INTO ")
	s, targetRelations := w.scope, []*relation{w.row}
	source, sourceRelations := w.bindFromItem(s.withRelations(nil, targetRelations), statement.SourceRelation)
	w.checkAliasConflicts(targetRelations, sourceRelations)
	s.query.From, s.relations = source, slices.Concat(sourceRelations, targetRelations)
	w.appendParts(ClauseKeyword("  USING "), source, ClauseKeyword("  ON "),
		w.bindCondition(s.forClause("JOIN conditions", allowNone), "JOIN/ON", statement.JoinCondition))
	for _, item := range statement.MergeWhenClauses {
		switch clause := item.GetMergeWhenClause(); clause.MatchKind {
		case pg.MergeMatchKind_MERGE_WHEN_MATCHED:
			w.bindMergeAction(s, "  WHEN MATCHED", clause)
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
			w.bindMergeAction(s.withRelations(targetRelations, sourceRelations), "  WHEN NOT MATCHED BY SOURCE", clause)
		default:
			w.bindMergeAction(s.withRelations(sourceRelations, targetRelations), "  WHEN NOT MATCHED", clause)
		}
	}
	action := w.NewColumnExpr(w.NewRegister(plan.Column{Name: mergeActionName, Type: types.Text}))
	action.Keyword = "MERGE_ACTION()"
	w.row.systemColumns = []namedExpr{{mergeActionColumnName, action}}
}

func (w *definitionBinder) bindMergeAction(s *scope, keywords ClauseKeyword, clause *pg.MergeWhenClause) {
	w.appendParts(keywords)
	w.appendPartsIf(clause.Condition != nil, ClauseKeyword("   AND "),
		w.bindCondition(s.forClause("MERGE WHEN conditions", allowNone), "WHEN", clause.Condition))
	w.appendParts(ClauseKeyword("   THEN "))
	switch {
	case clause.CommandType == pg.CmdType_CMD_UPDATE:
		w.appendParts("UPDATE")
		w.bindSetClause(s, clause.TargetList)
	case clause.CommandType == pg.CmdType_CMD_DELETE:
		w.appendParts("DELETE")
	case clause.CommandType != pg.CmdType_CMD_INSERT:
		w.appendParts("DO NOTHING")
	case len(clause.Values) == 0:
		w.appendParts("INSERT DEFAULT VALUES")
	default:
		w.appendParts("INSERT")
		w.bindInsertedRows(s.forClause("VALUES", allowNone), clause.TargetList, clause.Override, clause.Values)
	}
}
