package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// mergeCase describes the rows that one kind of WHEN clause handles.
type mergeCase struct {
	condition   *plan.Expr
	scope       *scope
	isExhausted bool // A clause without a condition precedes.
}

// bindMerge reads the join of the source, on the left, with the target. The join is outer on each side whose
// unmatched rows a WHEN clause handles.
func (m *mutationBinder) bindMerge(statement *pg.MergeStmt) {
	if statement.WithClause.GetRecursive() {
		m.failf(sqlstate.SyntaxError, "WITH RECURSIVE is not supported for MERGE statement")
	}
	node, target, stored := m.bindStoredRows("Merge", statement.Relation)
	node.IsJoined = true
	s, storedRelations := m.scope, []*relation{stored}
	source, sourceRelations := m.bindFromItem(s.withRelations(nil, storedRelations), statement.SourceRelation)
	m.checkAliasConflicts(storedRelations, sourceRelations)
	s.relations = slices.Concat(sourceRelations, storedRelations)
	join := &plan.Source{Kind: plan.SourceJoin, Left: source, Right: target, JoinKind: chooseMergeJoin(statement.MergeWhenClauses)}
	join.Condition = m.restrictToViews(m.bindCondition(s.forClause("JOIN conditions", allowNone), "JOIN/ON", statement.JoinCondition))
	s.query.From = join

	hasTarget := plan.NewBoolean(plan.ExprIsNull, m.bindTargetMarker(node, stored))
	hasTarget.Negated = true
	cases := map[pg.MergeMatchKind]*mergeCase{
		pg.MergeMatchKind_MERGE_WHEN_MATCHED:               {condition: hasTarget, scope: s},
		pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET: {condition: plan.NewBoolean(plan.ExprNot, hasTarget), scope: s.withRelations(sourceRelations, storedRelations)},
	}
	if join.JoinKind == plan.JoinRight || join.JoinKind == plan.JoinFull {
		if source.Kind == plan.SourceJoin {
			m.failUnsupported("WHEN NOT MATCHED BY SOURCE with a join as the source")
		}
		hasSource := m.getComputedColumn(sourceRelations[0], "source exists", plan.NewConstant(types.NewBool(true), types.Bool))
		cases[pg.MergeMatchKind_MERGE_WHEN_MATCHED].condition = plan.NewBoolean(plan.ExprAnd, hasTarget, hasSource)
		cases[pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE] = &mergeCase{
			condition: m.restrictToViews(plan.NewBoolean(plan.ExprIsNull, hasSource)), scope: s.withRelations(storedRelations, sourceRelations),
		}
	}
	for _, item := range statement.MergeWhenClauses {
		clause := item.GetMergeWhenClause()
		node.Actions = append(node.Actions, m.bindMergeAction(clause, cases[clause.MatchKind], stored))
	}
	node.ActionColumn = m.NewRegister(plan.Column{Name: mergeActionName, Type: types.Text})
	m.output.systemColumns = []namedExpr{{mergeActionColumnName, m.NewColumnExpr(node.ActionColumn)}}
	m.bindReturning(statement.ReturningList, append(slices.Clip(sourceRelations), m.output))
}

const (
	mergeActionName = "merge_action"
	// mergeActionColumnName is the hidden column that merge_action() reads. No identifier can spell it.
	mergeActionColumnName = "\x00" + mergeActionName
)

func (b *Binder) bindMergeActionCall(s *scope) *plan.Expr {
	column := b.findUnqualifiedColumn(s, mergeActionColumnName)
	if column == nil {
		b.failf(sqlstate.SyntaxError, "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command")
	}
	return column
}

// bindTargetMarker returns a column of the target that is NULL only where the join found no row of it.
func (m *mutationBinder) bindTargetMarker(node *plan.Modify, stored *relation) *plan.Expr {
	if node.KeyColumn != 0 {
		return m.NewColumnExpr(node.KeyColumn)
	}
	return m.getComputedColumn(stored.getUnderlying(), "target exists", plan.NewConstant(types.NewBool(true), types.Bool))
}

var mergeEvents = map[pg.CmdType]catalog.TriggerType{
	pg.CmdType_CMD_INSERT: catalog.TriggerOnInsert, pg.CmdType_CMD_UPDATE: catalog.TriggerOnUpdate, pg.CmdType_CMD_DELETE: catalog.TriggerOnDelete,
}

func listMergeEvents(statement *pg.MergeStmt) []catalog.TriggerType {
	var events []catalog.TriggerType
	for _, clause := range statement.MergeWhenClauses {
		if event := mergeEvents[clause.GetMergeWhenClause().CommandType]; event != 0 {
			events = append(events, event)
		}
	}
	return events
}

func chooseMergeJoin(clauses []*pg.Node) plan.JoinKind {
	hasClause := func(kind pg.MergeMatchKind) bool {
		return slices.ContainsFunc(clauses, func(clause *pg.Node) bool { return clause.GetMergeWhenClause().MatchKind == kind })
	}
	keepsSource := hasClause(pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET)
	switch keepsTarget := hasClause(pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE); {
	case keepsSource && keepsTarget:
		return plan.JoinFull
	case keepsSource:
		return plan.JoinLeft
	case keepsTarget:
		return plan.JoinRight
	}
	return plan.JoinInner
}

func (m *mutationBinder) bindMergeAction(clause *pg.MergeWhenClause, rows *mergeCase, stored *relation) plan.Action {
	if rows.isExhausted {
		m.location = 0
		m.failf(sqlstate.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause")
	}
	action := plan.Action{Condition: rows.condition}
	if rows.isExhausted = clause.Condition == nil; !rows.isExhausted {
		condition := m.bindCondition(rows.scope.forClause("MERGE WHEN conditions", allowNone), "WHEN", clause.Condition)
		action.Condition = plan.NewBoolean(plan.ExprAnd, rows.condition, condition)
	}
	switch clause.CommandType {
	case pg.CmdType_CMD_UPDATE:
		action.Event, action.Assignments = catalog.TriggerOnUpdate, m.bindSetClause(rows.scope, stored, clause.TargetList)
	case pg.CmdType_CMD_DELETE:
		action.Event = catalog.TriggerOnDelete
		m.bindInbound()
	case pg.CmdType_CMD_INSERT:
		action.Event = catalog.TriggerOnInsert
		columns := m.bindInsertColumns(clause.TargetList, clause.Override)
		values := m.bindValueList(rows.scope.forClause("VALUES", allowNone), clause.Values)
		m.assignRow(&columns, values)
		action.Assignments = m.orderRowValues(columns.positions, values)
		action.DefaultPositions = m.bindOmittedColumns(action.Positions)
	}
	return action
}
