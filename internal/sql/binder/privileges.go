package binder

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// relationUse collects the privileges that one reference to a relation needs. A reference that no privilege or policy can
// restrict has none, so the methods accept nil.
type relationUse struct {
	table *catalog.Table
	// roleOID is the current user, or the owner of the view that has the reference.
	roleOID catalog.OID
	// columnIDs has an entry for each required privilege. No ID stands for any column, and the ID 0 for a system column.
	columnIDs map[catalog.Privileges][]catalog.ColumnID
	// scope has the FROM item, if the reference is one.
	scope *scope
}

// columnUse identifies a column that a name can denote.
type columnUse struct {
	*relationUse
	id catalog.ColumnID
}

// accessState is the part of Binder that privileges and policies need.
type accessState struct {
	// viewOwnerOID, unless it is 0, replaces the current user for the relations of the text that is being bound.
	viewOwnerOID catalog.OID
	uses         []*relationUse
	sourceUses   map[*plan.Source]*relationUse
	// columnUses is keyed by namedExpr.expr.
	columnUses map[*plan.Expr]columnUse
	// openPolicies are being expanded.
	openPolicies []*catalog.Policy
}

// newUse registers a reference to table. ownerOID is as accessState.viewOwnerOID.
func (b *Binder) newUse(table *catalog.Table, ownerOID catalog.OID) *relationUse {
	if access := (plan.ObjectAccess{ObjectOID: table.OID, RoleOID: ownerOID}); !slices.Contains(b.Accesses, access) {
		b.Accesses = append(b.Accesses, access)
	}
	schemas, roleOID := b.Options.Catalog, cmp.Or(ownerOID, b.Options.Access.RoleOID)
	if b.Options.Access.RoleOID == 0 || len(table.ACLs) == 0 && table.GetOwner() == roleOID && !schemas.EnforcesPolicies(catalog.Access{RoleOID: roleOID}, table) {
		return nil
	}
	if b.uses == nil {
		b.sourceUses, b.columnUses = map[*plan.Source]*relationUse{}, map[*plan.Expr]columnUse{}
	}
	b.uses = append(b.uses, &relationUse{table: table, roleOID: roleOID, columnIDs: map[catalog.Privileges][]catalog.ColumnID{}})
	return b.uses[len(b.uses)-1]
}

// requirePrivilege adds a privilege on the columns with ids.
func (u *relationUse) requirePrivilege(privilege catalog.Privileges, ids ...catalog.ColumnID) {
	if u != nil && (len(ids) != 1 || !slices.Contains(u.columnIDs[privilege], ids[0])) {
		u.columnIDs[privilege] = append(u.columnIDs[privilege], ids...)
	}
}

// trackColumns makes each reference to a column of row, which has the columns of use.table, require SELECT.
func (b *Binder) trackColumns(row *relation, use *relationUse) *relation {
	row.use = use
	if use != nil {
		for position, column := range row.columns {
			b.columnUses[column.expr] = columnUse{use, use.table.Columns[position].ID}
		}
	}
	return row
}

// recordColumnRead takes a namedExpr.expr.
func (b *Binder) recordColumnRead(column *plan.Expr) {
	read := b.columnUses[column]
	read.requirePrivilege(catalog.PrivilegeSelect, read.id)
}

// useViewOwner sets viewOwnerOID until the returned function is called.
func (b *Binder) useViewOwner(ownerOID catalog.OID) (restore func()) {
	previous := b.viewOwnerOID
	b.viewOwnerOID = ownerOID
	return func() { b.viewOwnerOID = previous }
}

// getViewOwner returns accessState.viewOwnerOID for the query of view.
func getViewOwner(view *catalog.Table) catalog.OID {
	if view.IsSecurityInvoker() {
		return 0
	}
	return view.GetOwner()
}

// bindReadTable is bindTable for a FROM item of s.
func (b *Binder) bindReadTable(s *scope, table *catalog.Table, alias *pg.Alias) (*plan.Source, *relation) {
	use := b.newUse(table, b.viewOwnerOID)
	source, row := b.bindTable(table, alias)
	if use != nil {
		use.scope, b.sourceUses[source] = s, use
		use.requirePrivilege(catalog.PrivilegeSelect)
		b.restrictSource(use, source, "select")
	}
	return source, b.trackColumns(row, use)
}

// authorizeLock applies the privilege and the policies of UPDATE to a source of a locking clause.
func (b *Binder) authorizeLock(source *plan.Source) {
	if use := b.sourceUses[source]; use != nil {
		delete(b.sourceUses, source)
		use.requirePrivilege(catalog.PrivilegeUpdate)
		b.restrictSource(use, source, "update")
	}
}

// findAccessError returns plan.Statement.AccessError.
func (b *Binder) findAccessError() *sqlstate.Error {
	schemas, roleOID := b.Options.Catalog, b.Options.Access.RoleOID
	for _, use := range b.uses {
		for privilege, ids := range use.columnIDs {
			b.Step(StepsPerExpr * (1 + len(ids)))
			if sequence := schemas.GetSequence(use.table.OID); sequence != nil {
				if !schemas.HasPrivilege(use.roleOID, sequence, privilege) {
					return catalog.NewPermissionError(sequence)
				}
			} else if !schemas.HasColumnPrivilege(use.roleOID, use.table, privilege, ids...) {
				return catalog.NewPermissionError(use.table)
			}
		}
	}
	for _, oid := range b.FunctionOIDs {
		if function := schemas.GetFunction(oid); roleOID != 0 && !schemas.HasPrivilege(roleOID, function, catalog.PrivilegeExecute) {
			return catalog.NewPermissionError(function)
		}
	}
	return nil
}
