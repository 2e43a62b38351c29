package binder

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// registerUses sets targetUse and baseUses, unless no relation from the target to the written table restricts the statement.
func (m *mutationBinder) registerUses() {
	uses := []*relationUse{m.newUse(m.target, 0)}
	for _, layer := range m.views {
		uses = append(uses, m.newUse(layer.base, getViewOwner(layer.view)))
	}
	if slices.ContainsFunc(uses, func(use *relationUse) bool { return use != nil }) {
		// Even an unrestricted target tells whether the statement reads a column.
		m.targetUse = cmp.Or(uses[0], &relationUse{table: m.target, columnIDs: map[catalog.Privileges][]catalog.ColumnID{}})
		m.baseUses = uses[1:]
	}
}

// requireAssignment requires privilege on a column of the target, and on the column that it stands for in each lower relation.
func (m *mutationBinder) requireAssignment(privilege catalog.Privileges, position int) {
	m.targetUse.requirePrivilege(privilege, m.target.Columns[position].ID)
	for index, use := range m.baseUses {
		if position = m.views[index].positions[position]; position < 0 {
			return
		}
		use.requirePrivilege(privilege, m.views[index].base.Columns[position].ID)
	}
}

var eventPrivileges = map[catalog.TriggerType]catalog.Privileges{
	catalog.TriggerOnInsert: catalog.PrivilegeInsert, catalog.TriggerOnUpdate: catalog.PrivilegeUpdate, catalog.TriggerOnDelete: catalog.PrivilegeDelete,
}

// mutationAuthorizer applies privileges and policies to a bound mutation.
type mutationAuthorizer struct {
	*mutationBinder
	node *plan.MutationBase
	// tableUse belongs to the written table.
	tableUse *relationUse
	// readsRows is set if the statement names a column of its target, so that the policies of SELECT apply too.
	readsRows bool
}

func (m *mutationBinder) authorizeMutation() {
	if m.targetUse == nil {
		return
	}
	a := &mutationAuthorizer{mutationBinder: m, tableUse: m.targetUse}
	_, a.readsRows = m.targetUse.columnIDs[catalog.PrivilegeSelect]
	for index, use := range m.baseUses {
		a.tableUse = use
		if a.readsRows {
			use.requirePrivilege(catalog.PrivilegeSelect, catalog.ListColumnIDs(m.views[index].view.Dependencies, m.views[index].base.OID)...)
		}
	}
	if a.tableUse != nil {
		a.tableUse.scope = m.scope
	}
	switch node := m.scope.query.Mutation.(type) {
	case *plan.Insert:
		a.node = &node.MutationBase
		a.authorizeEvent(catalog.TriggerOnInsert, a.readsRows)
		if node.Conflict != nil && node.Conflict.Update != nil {
			a.addChecks(plan.CheckConflictingRow, "update", getUsingClause, a.readsRows)
			a.authorizeEvent(catalog.TriggerOnUpdate, a.readsRows)
		}
	case *plan.Modify:
		a.node = &node.MutationBase
		a.authorizeModify(node)
	}
}

// authorizeModify hides the rows that UPDATE and DELETE may not change. MERGE fails for such a row instead.
func (a *mutationAuthorizer) authorizeModify(node *plan.Modify) {
	var events catalog.TriggerType
	for _, action := range node.Actions {
		events |= action.Event
	}
	if events == 0 {
		a.targetUse.requirePrivilege(catalog.PrivilegeSelect)
	}
	if a.readsRows || events == 0 {
		a.restrictSource(a.tableUse, a.storedSource, "select")
	}
	if events.Has(catalog.TriggerOnInsert) {
		a.authorizeEvent(catalog.TriggerOnInsert, a.readsRows && len(a.scope.query.Targets) > 0)
	}
	for _, change := range []struct {
		event catalog.TriggerType
		kind  plan.PolicyCheckKind
	}{{catalog.TriggerOnUpdate, plan.CheckMergeUpdate}, {catalog.TriggerOnDelete, plan.CheckMergeDelete}} {
		if !events.Has(change.event) {
			continue
		}
		if command := strings.ToLower(change.event.GetEventKeyword()); node.IsMerge() {
			a.addChecks(change.kind, command, getUsingClause, false)
		} else {
			a.restrictSource(a.tableUse, a.storedSource, command)
		}
		a.authorizeEvent(change.event, a.readsRows)
	}
}

// authorizeEvent requires the privilege of event on every relation, and checks the rows that it writes.
func (a *mutationAuthorizer) authorizeEvent(event catalog.TriggerType, isRowRead bool) {
	for _, use := range append([]*relationUse{a.targetUse}, a.baseUses...) {
		use.requirePrivilege(eventPrivileges[event])
	}
	switch event {
	case catalog.TriggerOnInsert:
		a.addChecks(plan.CheckInsertedRow, "insert", getCheckClause, isRowRead)
	case catalog.TriggerOnUpdate:
		a.addChecks(plan.CheckUpdatedRow, "update", getCheckClause, isRowRead)
	}
}

func (a *mutationAuthorizer) addChecks(kind plan.PolicyCheckKind, command string, getClause policyClause, isRowRead bool) {
	checks := a.bindPolicies(a.tableUse, a.node.Outputs, command, getClause)
	if isRowRead {
		checks = append(checks, a.bindPolicies(a.tableUse, a.node.Outputs, "select", getUsingClause)...)
	}
	for _, check := range checks {
		check.Kind = kind
		// As in PostgreSQL, a condition that the command shares with SELECT runs once.
		if !slices.ContainsFunc(a.node.PolicyChecks, func(other plan.PolicyCheck) bool {
			return other.Kind == kind && other.PolicyName == check.PolicyName && other.Condition.Equal(check.Condition)
		}) {
			a.node.PolicyChecks = append(a.node.PolicyChecks, check)
		}
	}
}
