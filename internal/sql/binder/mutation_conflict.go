package binder

import (
	"cmp"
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
	action := &plan.ConflictAction{}
	action.Arbiters, action.ArbiterConditions = m.inferArbiters(clause.Infer)
	if isUpdate && slices.ContainsFunc(action.Arbiters, func(index *catalog.Index) bool { return index.Constraint == catalog.ConstraintExclusion }) {
		m.failf(sqlstate.WrongObjectType, "ON CONFLICT DO UPDATE not supported with exclusion constraints")
	}
	for _, index := range slices.Clone(action.Arbiters) {
		if !index.Deferrable {
			continue
		}
		// PostgreSQL tries the indexes in the order of their creation, and fails when it reaches this one.
		action.Arbiters = slices.DeleteFunc(action.Arbiters, func(other *catalog.Index) bool { return other.OID >= index.OID })
		action.RequiresConflict = true
	}
	action.Exclusions, action.Arbiters = plan.Partition(action.Arbiters, (*catalog.Index).IsCheckedLater)
	if !isUpdate {
		return action
	}
	var excluded *relation
	excluded, action.Excluded = m.newTableRelation(m.table, "excluded")
	s := m.scope.withRelations([]*relation{m.output, m.exposeRow(excluded, nil)}, nil)
	assignments := m.bindSetClause(s, m.output, clause.TargetList)
	action.Update, action.Condition = &assignments, m.bindWhere(s, clause.WhereClause)
	return action
}

// inferArbiters returns the unique indexes that clause selects, which are all of them if it is nil, and plan.ConflictAction.ArbiterConditions.
func (m *mutationBinder) inferArbiters(clause *pg.InferClause) ([]*catalog.Index, map[*catalog.Index]*plan.Expr) {
	arbiters := slices.DeleteFunc(slices.Collect(m.table.IterateIndexes()), func(index *catalog.Index) bool { return !index.Unique && !index.IsCheckedLater() })
	if clause == nil {
		return arbiters, nil
	}
	if clause.Conname != "" {
		return []*catalog.Index{m.resolveArbiterConstraint(clause.Conname)}, nil
	}
	s := m.scope.withRelations([]*relation{m.output}, nil)
	keys := make([]*plan.Expr, len(clause.IndexElems))
	for i, node := range clause.IndexElems {
		keys[i] = m.normalizeInferredExpr(m.bindInferredKey(s.forClause("index expressions", forbidSubquery), node.GetIndexElem(), clause.Location))
	}
	condition := m.normalizeInferredExpr(m.bindCondition(s.forClause("index predicates", forbidSubquery), "WHERE", clause.WhereClause))
	arbiterConditions := map[*catalog.Index]*plan.Expr{}
	arbiters = slices.DeleteFunc(arbiters, func(index *catalog.Index) bool {
		if !index.IsDeclaredUnique() {
			return true
		}
		proof := m.inferIndex(index, keys, condition)
		if proof != nil && m.Options.HasOpaqueParameters {
			// The error belongs to the call, and not to CREATE FUNCTION.
			proof = cmp.Or(dropParameterProofs(proof), plan.NewConstant(types.NewBool(false), types.Bool))
		}
		if proof != nil && proof != proven {
			arbiterConditions[index] = proof
		}
		return proof == nil
	})
	if len(arbiters) == 0 && !m.Options.IsValidation {
		m.location = 0
		m.Fail(plan.NewMissingArbiterError())
	}
	return arbiters, arbiterConditions
}

// dropParameterProofs returns what remains of proof if no step can rely on the value of a parameter.
func dropParameterProofs(proof *plan.Expr) *plan.Expr {
	switch {
	case proof.Kind == plan.ExprAnd:
		return proveAll(proof.Args, dropParameterProofs)
	case proof.Kind == plan.ExprOr:
		return proveAny(proof.Args, dropParameterProofs)
	case proof.ContainsKind(plan.ExprParameter):
		return nil
	}
	return proof
}

func (m *mutationBinder) resolveArbiterConstraint(name string) *catalog.Index {
	m.location = 0
	if index := m.table.FindIndex(name); index != nil && index.Constraint != catalog.ConstraintNone {
		if m.target == m.table {
			m.targetUse.requirePrivilege(catalog.PrivilegeSelect, index.GetKeyColumnIDs()...)
		}
		m.targetUse.requirePrivilege(catalog.PrivilegeSelect)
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

// inferIndex returns the proof that index has exactly the given keys, in any order, and a
// predicate that condition implies.
func (m *mutationBinder) inferIndex(index *catalog.Index, keys []*plan.Expr, condition *plan.Expr) *plan.Expr {
	row := m.output.getUnderlying()
	indexKeys := make([]*plan.Expr, len(index.Keys))
	for i, key := range index.Keys {
		if key.Expression != "" {
			indexKeys[i] = m.normalizeInferredExpr(m.bindStoredExpr(key.Expression, row))
		} else {
			indexKeys[i] = row.columns[m.table.FindColumnByID(key.ColumnID)].expr
		}
	}
	containsAll := func(set, subset []*plan.Expr) *plan.Expr {
		return proveAll(subset, func(key *plan.Expr) *plan.Expr {
			return proveAny(set, func(other *plan.Expr) *plan.Expr { return m.matchExprs(key, other) })
		})
	}
	hasKeys := joinProofs(containsAll(keys, indexKeys), containsAll(indexKeys, keys))
	if hasKeys == nil || index.Predicate == "" {
		return hasKeys
	}
	return joinProofs(hasKeys, m.implyPredicate(condition, m.normalizeInferredExpr(m.bindStoredExpr(index.Predicate, row))))
}
