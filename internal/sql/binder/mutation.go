package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// mutationBinder binds one INSERT, UPDATE, DELETE or MERGE.
type mutationBinder struct {
	*Binder
	scope  *scope
	tables *tableBinder
	// target is the relation that the statement names, and table is the one that it writes, through views.
	target, table *catalog.Table
	views         []viewLayer
	// viewConditions select the stored rows that views show, unless one of them is a security barrier.
	viewConditions []*plan.Expr
	action         string // Names the statement in errors, as in "insert into".
	base           plan.MutationBase
	// output is the affected row, as RETURNING sees it.
	output *relation
	// targetUse belongs to target, and baseUses to the base of each of views. See registerUses.
	targetUse *relationUse
	baseUses  []*relationUse
	// storedSource reads the rows that the statement changes. It is nil for INSERT.
	storedSource *plan.Source
}

// mutationStatement has the clauses that all data-modifying statements share.
type mutationStatement interface {
	GetWithClause() *pg.WithClause
	GetRelation() *pg.RangeVar
}

func (b *Binder) bindMutation(parent *scope, node *pg.Node) *plan.Query {
	m := &mutationBinder{Binder: b, scope: newScope(parent), tables: newTableBinder(b.Options)}
	switch statement := node.Node.(type) {
	case *pg.Node_InsertStmt:
		m.bindTarget(statement.InsertStmt, "insert into", catalog.TriggerOnInsert)
		m.bindInsert(statement.InsertStmt)
	case *pg.Node_UpdateStmt:
		m.bindTarget(statement.UpdateStmt, "update", catalog.TriggerOnUpdate)
		m.bindUpdate(statement.UpdateStmt)
	case *pg.Node_DeleteStmt:
		m.bindTarget(statement.DeleteStmt, "delete from", catalog.TriggerOnDelete)
		m.bindDelete(statement.DeleteStmt)
	case *pg.Node_MergeStmt:
		m.bindTarget(statement.MergeStmt, "merge into", listMergeEvents(statement.MergeStmt)...)
		m.bindMerge(statement.MergeStmt)
	}
	m.authorizeMutation()
	for _, target := range m.tables.tables {
		for _, definition := range target.ListTables() {
			if !slices.Contains(b.Tables, definition) {
				b.Tables = append(b.Tables, definition)
			}
		}
	}
	b.ExprCount += m.tables.nodeCount
	return m.scope.query
}

func (m *mutationBinder) bindTarget(statement mutationStatement, action string, events ...catalog.TriggerType) {
	m.bindWith(m.scope, statement.GetWithClause())
	m.target, m.action = m.resolveTable(statement.GetRelation()), action
	m.useTable(m.target)
	m.location = 0
	m.resolveViews(events)
	m.check(CheckWritable(m.table))
	m.registerUses()
	m.TargetTables = append(m.TargetTables, m.target, m.table)
	var err error
	m.base.Target, err = m.tables.bindTable(m.table)
	m.check(err)
	m.base.Alias = m.target.Name
	if alias := statement.GetRelation().Alias; alias != nil {
		m.base.Alias = alias.Aliasname
	}
	m.output, m.base.Outputs = m.newTableRelation(m.table, m.base.Alias)
	m.output = m.exposeRow(m.output, func(layer viewLayer, condition *plan.Expr) {
		if layer.isChecked {
			m.base.ViewChecks = append(m.base.ViewChecks, plan.ViewCheck{ViewName: layer.view.Name, Condition: condition})
		}
	})
}

// bindStoredRows returns a Modify without actions, with the locking source and the relation of the rows it changes.
func (m *mutationBinder) bindStoredRows(command string, name *pg.RangeVar) (*plan.Modify, *plan.Source, *relation) {
	source, stored := m.bindTable(m.table, name.Alias)
	stored.name, m.storedSource = m.base.Alias, source
	node := &plan.Modify{MutationBase: m.base, Command: command}
	if m.table.Kind == catalog.KindView {
		node.ViewColumns = source.Columns
	} else {
		source.Lock = plan.RowLock{Strength: plan.LockNoKeyUpdate}
		source.KeyColumn = m.NewRegister(plan.Column{Name: "row key", Type: types.Bytea})
		source.ValueColumn = m.NewRegister(plan.Column{Name: "row value", Type: types.Bytea})
		node.KeyColumn, node.ValueColumn = source.KeyColumn, source.ValueColumn
	}
	m.scope.query.Mutation = node
	conditions := &m.viewConditions
	if slices.ContainsFunc(m.views, func(layer viewLayer) bool { return layer.view.IsSecurityBarrier() }) {
		conditions = &source.SecurityConditions
	}
	return node, source, m.exposeRow(stored, func(_ viewLayer, condition *plan.Expr) { *conditions = append(*conditions, condition) })
}

// restrictToViews returns condition, which may be nil, for only those stored rows that the target shows.
func (m *mutationBinder) restrictToViews(condition *plan.Expr) *plan.Expr {
	if len(m.viewConditions) == 0 {
		return condition
	}
	return plan.NewConjunction(slices.Concat(m.viewConditions, plan.SplitConjunction(condition)))
}

// bindFilteredRows binds the clauses that UPDATE and DELETE share. It returns the relation of the stored rows.
func (m *mutationBinder) bindFilteredRows(command string, name *pg.RangeVar, from []*pg.Node, where *pg.Node, returning []*pg.Node) (*plan.Modify, *relation) {
	node, source, stored := m.bindStoredRows(command, name)
	node.IsJoined = len(from) > 0
	s := m.scope
	s.query.From, s.relations = source, []*relation{stored}
	m.bindFrom(s, from)
	s.query.Where = m.restrictToViews(m.bindWhere(s, where))
	m.bindReturning(returning, append([]*relation{m.output}, s.relations[1:]...))
	return node, stored
}

func (m *mutationBinder) bindReturning(targets []*pg.Node, relations []*relation) {
	m.bindTargets(m.scope.withRelations(relations, nil).forClause("RETURNING", allowNone), targets)
}

func (m *mutationBinder) bindUpdate(statement *pg.UpdateStmt) {
	node, stored := m.bindFilteredRows("Update", statement.Relation, statement.FromClause, statement.WhereClause, statement.ReturningList)
	node.Actions = []plan.Action{{Event: catalog.TriggerOnUpdate, Assignments: m.bindSetClause(m.scope, stored, statement.TargetList)}}
}

func (m *mutationBinder) bindDelete(statement *pg.DeleteStmt) {
	node, _ := m.bindFilteredRows("Delete", statement.Relation, statement.UsingClause, statement.WhereClause, statement.ReturningList)
	node.Actions = []plan.Action{{Event: catalog.TriggerOnDelete}}
	m.bindInbound()
}

func (m *mutationBinder) bindInbound() {
	m.location = 0
	m.check(m.tables.bindInbound(m.base.Target))
}

// canChangeReferencedKey reports whether an update that assigns positions can change a column of a unique index,
// which is all that a foreign key can reference.
func (m *mutationBinder) canChangeReferencedKey(positions []int) bool {
	for index := range m.table.IterateIndexes() {
		for _, position := range plan.FindPositions(m.table, index.GetKeyColumnIDs()) {
			if index.Unique && position >= 0 && (slices.Contains(positions, position) || m.table.Columns[position].Generated != "") {
				return true
			}
		}
	}
	return m.base.Target.BeforeEvents.Has(catalog.TriggerOnUpdate)
}
