package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (m *mutationBinder) bindConflictAction(clause *pg.OnConflictClause) *plan.ConflictAction {
	isUpdate := clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
	if isUpdate && clause.Infer == nil {
		m.setLocation(clause.Location)
		m.Fail(sqlstate.Errorf(sqlstate.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name").
			WithHint("For example, ON CONFLICT (column_name)."))
	}
	action := &plan.ConflictAction{Arbiters: m.inferArbiters(clause.Infer)}
	if slices.ContainsFunc(action.Arbiters, func(index *catalog.Index) bool { return index.Deferrable }) {
		m.failf(sqlstate.ObjectNotInPrerequisiteState, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters")
	}
	action.Exclusions, action.Arbiters = plan.Partition(action.Arbiters, (*catalog.Index).IsCheckedLater)
	if !isUpdate {
		return action
	}
	if len(action.Exclusions) > 0 {
		m.failf(sqlstate.WrongObjectType, "ON CONFLICT DO UPDATE not supported with exclusion constraints")
	}
	var excluded *relation
	excluded, action.Excluded = m.newTableRelation(m.table, "excluded")
	s := m.scope.withRelations([]*relation{m.output, m.exposeRow(excluded, nil)}, nil)
	assignments := m.bindSetClause(s, m.output, clause.TargetList)
	action.Update, action.Condition = &assignments, m.bindWhere(s, clause.WhereClause)
	return action
}

// inferArbiters returns the unique indexes that clause selects, which are all of them if it is nil.
func (m *mutationBinder) inferArbiters(clause *pg.InferClause) []*catalog.Index {
	arbiters := slices.DeleteFunc(slices.Collect(m.table.IterateIndexes()), func(index *catalog.Index) bool { return !index.Unique && !index.IsCheckedLater() })
	if clause == nil {
		return arbiters
	}
	if clause.Conname != "" {
		return []*catalog.Index{m.resolveArbiterConstraint(clause.Conname)}
	}
	s := m.scope.withRelations([]*relation{m.output}, nil)
	keys := make([]*plan.Expr, len(clause.IndexElems))
	for i, node := range clause.IndexElems {
		keys[i] = m.bindInferredKey(s.forClause("index expressions", forbidSubquery), node.GetIndexElem(), clause.Location)
	}
	conditions := listNormalizedTerms(m.bindCondition(s.forClause("index predicates", forbidSubquery), "WHERE", clause.WhereClause))
	arbiters = slices.DeleteFunc(arbiters, func(index *catalog.Index) bool {
		return !index.IsDeclaredUnique() || !m.isInferred(index, keys, conditions)
	})
	if len(arbiters) == 0 {
		m.location = 0
		m.failf(sqlstate.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return arbiters
}

func (m *mutationBinder) resolveArbiterConstraint(name string) *catalog.Index {
	m.location = 0
	if index := m.table.FindIndex(name); index != nil && index.Constraint != catalog.ConstraintNone {
		return index
	}
	if slices.ContainsFunc(m.table.Checks, func(check *catalog.Check) bool { return check.Name == name }) ||
		slices.ContainsFunc(m.table.ForeignKeys, func(foreignKey *catalog.ForeignKey) bool { return foreignKey.Name == name }) {
		m.failf(sqlstate.WrongObjectType, "constraint in ON CONFLICT clause has no associated index")
	}
	m.failf(sqlstate.UndefinedObject, `constraint "%s" for table "%s" does not exist`, name, m.table.Name)
	return nil
}

// bindInferredKey ignores a collation and an operator class, because neither affects equality here.
func (m *mutationBinder) bindInferredKey(s *scope, element *pg.IndexElem, location int32) *plan.Expr {
	m.setLocation(location)
	if element.Ordering != pg.SortByDir_SORTBY_DEFAULT {
		m.failf(sqlstate.InvalidColumnReference, "ASC/DESC is not allowed in ON CONFLICT clause")
	}
	if element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
		m.failf(sqlstate.InvalidColumnReference, "NULLS FIRST/LAST is not allowed in ON CONFLICT clause")
	}
	node := element.Expr
	if node == nil {
		node = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(element.Name)}, location)
	}
	return m.bindExpr(s, node)
}

// isInferred reports whether index has exactly the given keys, in any order, and a predicate that conditions imply.
func (m *mutationBinder) isInferred(index *catalog.Index, keys, conditions []*plan.Expr) bool {
	row := m.output.getUnderlying()
	indexKeys := make([]*plan.Expr, len(index.Keys))
	for i, key := range index.Keys {
		if key.Expression != "" {
			indexKeys[i] = m.bindStoredExpr(key.Expression, row)
		} else {
			indexKeys[i] = row.columns[m.table.FindColumnByID(key.ColumnID)].expr
		}
	}
	if !m.containsAllExprs(keys, indexKeys) || !m.containsAllExprs(indexKeys, keys) {
		return false
	}
	return index.Predicate == "" || m.containsAllExprs(conditions, listNormalizedTerms(m.bindStoredExpr(index.Predicate, row)))
}

func (m *mutationBinder) containsAllExprs(set, subset []*plan.Expr) bool {
	normalized := make([]*plan.Expr, len(set))
	for i, expr := range set {
		normalized[i] = expr.Rewrite(m.normalizeInferredNode)
	}
	return !slices.ContainsFunc(subset, func(expr *plan.Expr) bool {
		return !slices.ContainsFunc(normalized, expr.Rewrite(m.normalizeInferredNode).Equal)
	})
}

// normalizeInferredNode removes what differs between a statement and the stored text of the same expression: the spelling of a
// date or time literal, and the cast of NULLIF, which storage formats 1 and 2 lack. It returns nil for any other node.
func (m *mutationBinder) normalizeInferredNode(node *plan.Expr) *plan.Expr {
	if node.Kind != plan.ExprCast {
		return nil
	}
	switch arg := node.Args[0]; {
	case arg.Kind == plan.ExprNullIf && arg.Args[0].Kind == plan.ExprCast && arg.Args[0].Args[0].Type.Is(node.Type):
		return arg.Rewrite(m.normalizeInferredNode)
	case arg.Kind == plan.ExprConstant && arg.Type.Is(types.Unknown) && !arg.Value.IsNull() && node.Cast.Eval != nil && !needsCatalog(node.Type):
		if value, err := node.Cast.Eval(m.getFoldingContext(), arg.Value); err == nil {
			return plan.NewConstant(value, node.Type)
		}
	}
	return nil
}

// listNormalizedTerms splits a conjunction, and rewrites "x = true" as x and "x = false" as NOT x.
func listNormalizedTerms(condition *plan.Expr) []*plan.Expr {
	terms := plan.SplitConjunction(condition)
	for i, term := range terms {
		if term.Kind != plan.ExprOperator || term.Name != "=" {
			continue
		}
		if constant := term.Args[1]; constant.Kind == plan.ExprConstant && constant.Type.Is(types.Bool) && !constant.Value.IsNull() {
			terms[i] = term.Args[0]
			if !constant.Value.GetBool() {
				terms[i] = plan.NewBoolean(plan.ExprNot, term.Args[0])
			}
		}
	}
	return terms
}
