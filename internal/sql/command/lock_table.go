package command

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// lockTables executes LOCK TABLE.
func (e *Executor) lockTables(node *pg.LockStmt) error {
	isVisited := map[catalog.OID]bool{}
	for _, relation := range node.Relations {
		table, err := e.resolveTableToLock(relation.GetRangeVar(), node)
		if err == nil {
			err = e.lockRelation(table, e.environment.Access.RoleOID, node, isVisited)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resolveTableToLock lets a routine that has committed adopt the DDL that precedes the lock, before the table counts as used.
func (e *Executor) resolveTableToLock(name *pg.RangeVar, node *pg.LockStmt) (*catalog.Table, error) {
	for {
		resolvedCatalog := e.environment.Catalog
		table, err := e.resolveTable(name)
		if err != nil || table.Primary == nil ||
			resolvedCatalog.CheckPrivilege(e.environment.Access.RoleOID, table, listLockPrivileges(kv.SpanLockMode(node.Mode))) != nil ||
			!e.Runner.ShareRoutineTable(table.OID) {
			return table, err
		}
		if err := e.lockTableSpans(table, node); err != nil || e.environment.Catalog == resolvedCatalog {
			return table, err
		}
	}
}

// listLockPrivileges returns the privileges of which any one allows mode.
func listLockPrivileges(mode kv.SpanLockMode) catalog.Privileges {
	privileges := catalog.PrivilegeMaintain | catalog.PrivilegeUpdate | catalog.PrivilegeDelete | catalog.PrivilegeTruncate
	if mode <= kv.RowExclusive {
		privileges |= catalog.PrivilegeInsert
	}
	if mode == kv.AccessShare {
		privileges |= catalog.PrivilegeSelect
	}
	return privileges
}

// lockRelation locks a table, or the tables behind a view, with the privileges of roleOID.
func (e *Executor) lockRelation(table *catalog.Table, roleOID catalog.OID, node *pg.LockStmt, isVisited map[catalog.OID]bool) error {
	mode := kv.SpanLockMode(node.Mode)
	e.environment.CatalogObserver.RecordAccess(plan.ObjectAccess{ObjectOID: table.OID, RoleOID: roleOID})
	if err := e.environment.Catalog.CheckPrivilege(roleOID, table, listLockPrivileges(mode)); err != nil {
		return err
	}
	roleOID = table.GetOwner()
	if table.IsSecurityInvoker() {
		roleOID = e.environment.Access.RoleOID
	}
	isVisited[table.OID] = true
	e.environment.CatalogObserver.ReadTables([]*catalog.Table{table})
	for _, dependency := range table.Dependencies {
		if referenced := e.environment.Catalog.GetTable(dependency.OID); referenced != nil && !isVisited[referenced.OID] {
			if err := e.lockRelation(referenced, roleOID, node, isVisited); err != nil {
				return err
			}
		}
	}
	// The snapshot of a read-only block, such as pg_dump's, outlives any DDL.
	if table.Primary == nil || mode == kv.AccessShare && e.Runner.IsSnapshotOnly() {
		return nil
	}
	return e.lockTableSpans(table, node)
}

// lockTableSpans locks a table that stores rows.
func (e *Executor) lockTableSpans(table *catalog.Table, node *pg.LockStmt) error {
	mode := kv.SpanLockMode(node.Mode)
	spans := []keys.Span{keys.MakeIndexSpan(table.Primary.ID)}
	for _, index := range table.Indexes {
		if mode == kv.AccessExclusive {
			spans = append(spans, keys.MakeIndexSpan(index.ID))
		}
	}
	err := e.environment.Txn.LockSpans(e.environment.StatementContext, spans, mode, node.Nowait)
	if node.Nowait && sqlstate.HasCode(err, sqlstate.LockNotAvailable) {
		return sqlstate.Errorf(sqlstate.LockNotAvailable, `could not obtain lock on relation "%s"`, table.Name)
	}
	return err
}
