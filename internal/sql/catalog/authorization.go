package catalog

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Access is the identity with which a statement runs.
type Access struct {
	// RoleOID is current_user. It is 0 for text that is only printed, and for the queries that enforce constraints: these
	// are subject to no privilege and no policy.
	RoleOID OID
	// RejectsPolicies is set while the parameter row_security is off.
	RejectsPolicies bool
	// IgnoresForce exempts owners from FORCE ROW LEVEL SECURITY, during a referential action.
	IgnoresForce bool
}

// IsOwner reports whether roleOID has the privileges of the owner of object.
func (c *Catalog) IsOwner(roleOID OID, object Object) bool {
	return c.IsMember(roleOID, object.GetHeader().GetOwner(), OptionInherit)
}

// SumPrivileges returns all that one list of object gives to roleOID, which may be PublicRoleOID.
func (c *Catalog) SumPrivileges(roleOID OID, object Object, scope ACLScope) ACLItem {
	if roleOID != PublicRoleOID && c.GetRole(roleOID) == nil {
		return ACLItem{}
	}
	header, grantees := object.GetHeader(), append(c.ListGrantedRoles(roleOID, OptionInherit), PublicRoleOID)
	sum := header.GetACL(scope).SumItems(grantees...)
	if slices.Contains(grantees, header.GetOwner()) {
		sum.GrantOptions = scope.Kind.GetPrivileges()
	}
	return sum
}

// HasPrivilege reports whether roleOID holds one of privileges on object.
func (c *Catalog) HasPrivilege(roleOID OID, object Object, privileges Privileges) bool {
	header, scope := object.GetHeader(), ACLScope{Kind: GetACLKind(object)}
	// Most checks need no membership.
	items, isStored := header.FindACL(scope)
	direct := items.SumItems(roleOID, PublicRoleOID).Privileges
	if !isStored && roleOID == header.GetOwner() {
		return true
	} else if !isStored {
		direct = scope.Kind.getPublicPrivileges()
	}
	return direct&privileges != 0 && c.GetRole(roleOID) != nil || c.SumPrivileges(roleOID, object, scope).Privileges&privileges != 0
}

// HasColumnPrivilege reports whether roleOID holds privilege on table, or else on each column of ids. If ids is empty, any column suffices.
func (c *Catalog) HasColumnPrivilege(roleOID OID, table *Table, privilege Privileges, ids ...ColumnID) bool {
	isDenied := func(id ColumnID) bool {
		return c.SumPrivileges(roleOID, table, ACLScope{Kind: ACLColumn, ColumnID: id}).Privileges&privilege == 0
	}
	if c.HasPrivilege(roleOID, table, privilege) {
		return true
	} else if len(ids) == 0 {
		return slices.ContainsFunc(table.Columns, func(column Column) bool { return !isDenied(column.ID) })
	}
	return !slices.ContainsFunc(ids, isDenied)
}

// CheckPrivilege is HasPrivilege with error 42501.
func (c *Catalog) CheckPrivilege(roleOID OID, object Object, privileges Privileges) error {
	if c.HasPrivilege(roleOID, object, privileges) {
		return nil
	}
	return NewPermissionError(object)
}

// NewPermissionError reports the lack of a privilege on object.
func NewPermissionError(object Object) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for %s %s", GetKindName(object), object.GetHeader().Name)
}

// GetKindName returns the word by which messages about privileges call object.
func GetKindName(object Object) string {
	if table, isTable := object.(*Table); isTable && !table.IsType() {
		return Relation{Table: table}.GetKindName()
	} else if function, isFunction := object.(*Function); isFunction && function.IsProcedure {
		return "procedure"
	}
	return [...]string{
		recordSchema: "schema", recordTable: "type", recordSequence: "sequence", recordEnum: "type", recordFunction: "function",
		recordExtension: "extension", recordDatabase: "database", recordRole: "role",
	}[getRecordKind(object)]
}

// EnforcesPolicies reports whether row-level security restricts access in table.
func (c *Catalog) EnforcesPolicies(access Access, table *Table) bool {
	if !table.RowSecurity || access.RoleOID == 0 {
		return false
	}
	role := c.GetRole(access.RoleOID)
	return role == nil || !role.BypassesRowSecurity && (table.ForcesRowSecurity && !access.IgnoresForce || !c.IsOwner(access.RoleOID, table))
}

// ListPolicies returns, in name order, the policies of table that apply to a command of roleOID.
func (c *Catalog) ListPolicies(roleOID OID, table *Table, command string) []*Policy {
	granted := c.ListGrantedRoles(roleOID, OptionInherit)
	policies := slices.DeleteFunc(slices.Clone(table.Policies), func(policy *Policy) bool {
		return policy.Command != "all" && policy.Command != command ||
			len(policy.RoleOIDs) > 0 && !slices.ContainsFunc(policy.RoleOIDs, func(oid OID) bool { return slices.Contains(granted, oid) })
	})
	slices.SortFunc(policies, func(a, b *Policy) int { return strings.Compare(a.Name, b.Name) })
	return policies
}

// NewRowSecurityOffError reports that a policy of table applies under Access.RejectsPolicies.
func NewRowSecurityOffError(table *Table) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `query would be affected by row-level security policy for table "%s"`, table.Name)
}

// CanSearch reports whether names are looked up in schema.
func (c *Catalog) CanSearch(path SearchPath, schema *Schema) bool {
	return path.RoleOID == 0 || schema.isBuiltIn() || c.HasPrivilege(path.RoleOID, schema, PrivilegeUsage)
}

// CheckUsage fails if a name that is qualified with schemaName, which may be empty, is not looked up for lack of USAGE.
func (c *Catalog) CheckUsage(path SearchPath, schemaName string) error {
	if schema := c.FindSchema(schemaName); schema != nil && !c.CanSearch(path, schema) {
		return NewPermissionError(schema)
	}
	return nil
}
