package catalog

import (
	"cmp"
	"slices"
)

// PublicRoleOID is the grantee that stands for every role.
const PublicRoleOID OID = 0

// ACLScope selects one of the lists in an object's record.
type ACLScope struct {
	Kind ACLKind
	// ColumnID is set for ACLColumn.
	ColumnID ColumnID
	// CreatorOID, if set, selects the default privileges of that role's future objects in a schema, or in the database.
	CreatorOID OID
}

// StoredACL is a list that a statement has changed.
type StoredACL struct {
	ACLScope
	Items ACL
}

var initialPublicSchemaACL = ACLSchema.MakeInitialACL(DatabaseOwnerRoleOID).
	Grant(ACLItem{Grantee: PublicRoleOID, Grantor: DatabaseOwnerRoleOID, Privileges: PrivilegeUsage})

// GetACLKind returns the kind of an object's own list, or zero for an extension or a role.
func GetACLKind(object Object) ACLKind {
	if table, isTable := object.(*Table); isTable && table.IsType() {
		return ACLType
	}
	return [...]ACLKind{
		recordSchema: ACLSchema, recordTable: ACLTable, recordSequence: ACLSequence, recordEnum: ACLType, recordFunction: ACLFunction,
		recordDatabase: ACLDatabase, recordRole: 0,
	}[getRecordKind(object)]
}

func (h *Header) isBuiltIn() bool {
	return h.OID < FirstUserOID && h.OID != PublicSchemaOID && h.OID != DatabaseOID
}

// GetOwner returns the role that owns the object.
func (h *Header) GetOwner() OID {
	switch {
	case h.ownerOID != 0:
		return h.ownerOID
	case h.OID == PublicSchemaOID:
		return DatabaseOwnerRoleOID
	case h.isBuiltIn():
		return SystemRoleOID
	}
	return UserRoleOID
}

// SetOwner gives the object to ownerOID, with the privileges that its previous owner holds and has granted.
func (h *Header) SetOwner(ownerOID OID) {
	previous := h.GetOwner()
	h.ownerOID = 0
	if h.GetOwner() != ownerOID {
		h.ownerOID = ownerOID
	}
	for _, stored := range h.ACLs {
		if stored.CreatorOID == 0 {
			h.SetACL(stored.ACLScope, stored.Items.replaceRole(previous, ownerOID))
		}
	}
}

// FindACL reports false where PostgreSQL's catalogs have NULL, or no row.
func (h *Header) FindACL(scope ACLScope) (ACL, bool) {
	for _, stored := range h.ACLs {
		if stored.ACLScope == scope {
			return stored.Items, true
		}
	}
	if h.OID == PublicSchemaOID && scope == (ACLScope{Kind: ACLSchema}) {
		return initialPublicSchemaACL, true
	}
	return nil, false
}

// GetACL returns the list that is in force.
func (h *Header) GetACL(scope ACLScope) ACL {
	if items, isFound := h.FindACL(scope); isFound {
		return items
	}
	return h.MakeInitialACL(scope)
}

// MakeInitialACL is empty for a schema's default privileges, which only add to the database's.
func (h *Header) MakeInitialACL(scope ACLScope) ACL {
	if scope.CreatorOID != 0 && h.OID != DatabaseOID {
		return nil
	}
	items := scope.Kind.MakeInitialACL(cmp.Or(scope.CreatorOID, h.GetOwner()))
	if h.isBuiltIn() {
		return items.Grant(ACLItem{Grantor: SystemRoleOID, Privileges: scope.Kind.GetPrivileges() & (PrivilegeSelect | PrivilegeUsage)})
	}
	return items
}

// SetACL replaces a list. As in PostgreSQL, an object's own list stays stored when it returns to its initial value.
func (h *Header) SetACL(scope ACLScope, items ACL) {
	if scope.CreatorOID != 0 {
		items = items.sortByRoles()
	}
	// A repeated statement leaves the record, and so the schema version, unchanged.
	if stored, isFound := h.FindACL(scope); isFound && slices.Equal(stored, items) {
		return
	}
	h.ACLs = slices.DeleteFunc(slices.Clone(h.ACLs), func(stored StoredACL) bool { return stored.ACLScope == scope })
	if scope == (ACLScope{Kind: scope.Kind}) || !slices.Equal(items, h.MakeInitialACL(scope)) {
		h.ACLs = append(h.ACLs, StoredACL{scope, items})
	}
}

// RemoveDroppedColumnACLs removes the lists of the columns that t no longer has.
func (t *Table) RemoveDroppedColumnACLs() {
	t.ACLs = slices.DeleteFunc(slices.Clone(t.ACLs), func(stored StoredACL) bool {
		return stored.Kind == ACLColumn && !slices.ContainsFunc(t.Columns, func(column Column) bool { return column.ID == stored.ColumnID })
	})
}

// MayLackRevocation reports whether f can date from storage format 3 or earlier, which acknowledged REVOKE without storing it.
func (f *Function) MayLackRevocation() bool { return !f.recordsRevocations && len(f.ACLs) == 0 }

// InitializePrivileges sets the owner and the list of a new object.
func (c *Catalog) InitializePrivileges(object Object, ownerOID OID) {
	header, kind := object.GetHeader(), GetACLKind(object)
	header.SetOwner(ownerOID)
	header.recordsRevocations = kind == ACLFunction
	defaults := ACLScope{Kind: kind, CreatorOID: ownerOID}
	items := c.GetDatabase().GetACL(defaults)
	if schema := c.GetSchema(header.SchemaOID); schema != nil {
		for _, item := range schema.GetACL(defaults) {
			items = items.Grant(item)
		}
	}
	if items = items.sortByRoles(); !slices.Equal(items, kind.MakeInitialACL(ownerOID)) {
		header.SetACL(ACLScope{Kind: kind}, items)
	}
}

// applyChangedGrants reads the grants of storage format 3: for each of three roles, two bits that invert USAGE and CREATE.
func (s *Schema) applyChangedGrants(changedGrants Privileges) {
	scope := ACLScope{Kind: ACLSchema}
	for index, grantee := range []OID{DatabaseOwnerRoleOID, PublicRoleOID, UserRoleOID} {
		s.SetACL(scope, s.GetACL(scope).updateItem(ACLItem{Grantee: grantee, Grantor: s.GetOwner()}, func(item *ACLItem) {
			item.Privileges ^= (changedGrants >> (2 * index) & 3) * PrivilegeUsage
		}))
	}
}
