package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sqlstate"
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

// GetACLKind returns the kind of an object's own list, or zero for an extension.
func GetACLKind(object Object) ACLKind {
	if table, isTable := object.(*Table); isTable && table.IsType() {
		return ACLType
	}
	return [...]ACLKind{
		recordSchema: ACLSchema, recordTable: ACLTable, recordSequence: ACLSequence, recordEnum: ACLType, recordFunction: ACLFunction,
		recordDatabase: ACLDatabase,
	}[getRecordKind(object)]
}

// GetOwner returns the owner of an object that is not built in.
func (h *Header) GetOwner() OID {
	if h.OID == PublicSchemaOID {
		return DatabaseOwnerRoleOID
	}
	return UserRoleOID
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
	return scope.Kind.MakeInitialACL(h.GetOwner())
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

// ApplyDefaultPrivileges sets the list of an object that the user is creating.
func (c *Catalog) ApplyDefaultPrivileges(object Object) {
	header, kind := object.GetHeader(), GetACLKind(object)
	defaults := ACLScope{Kind: kind, CreatorOID: UserRoleOID}
	items := c.GetDatabase().GetACL(defaults)
	if schema := c.GetSchema(header.SchemaOID); schema != nil {
		for _, item := range schema.GetACL(defaults) {
			items = items.Grant(item)
		}
	}
	if items = items.sortByRoles(); !slices.Equal(items, kind.MakeInitialACL(UserRoleOID)) {
		header.SetACL(ACLScope{Kind: kind}, items)
	}
}

// HasPrivilege reports whether the user, who is a member of every grantee, holds one of privileges.
func (s *Schema) HasPrivilege(privileges Privileges) bool {
	items, isFound := s.FindACL(ACLScope{Kind: ACLSchema})
	return !isFound || slices.ContainsFunc(items, func(item ACLItem) bool { return item.Privileges&privileges != 0 })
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

// CheckPrivilege is HasPrivilege with error 42501.
func (s *Schema) CheckPrivilege(privileges Privileges) error {
	if !s.HasPrivilege(privileges) {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for schema %s", s.Name)
	}
	return nil
}

// canSearch reports whether names are looked up in schema. Those of stored text were looked up when it was stored.
func canSearch(path SearchPath, schema *Schema) bool {
	return schema.HasPrivilege(PrivilegeUsage) || IsStoredSearchPath(path)
}

// CheckUsage fails if a name that is qualified with schemaName, which may be empty, is not looked up for lack of USAGE.
func (c *Catalog) CheckUsage(path SearchPath, schemaName string) error {
	if schema := c.FindSchema(schemaName); schema != nil && !canSearch(path, schema) {
		return schema.CheckPrivilege(PrivilegeUsage)
	}
	return nil
}
