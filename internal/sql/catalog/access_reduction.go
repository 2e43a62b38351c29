package catalog

import (
	"reflect"
	"slices"
)

// MayReduceAccess reports whether the state of the object with oid in changed may take a login, a privilege or a row from a role.
func (c *Catalog) MayReduceAccess(changed *Catalog, oid OID) bool {
	before, after := c.GetObject(oid), changed.GetObject(oid)
	if oid == DatabaseOID {
		before, after = c.GetDatabase(), changed.GetDatabase()
	}
	if role, isRole := before.(*Role); isRole {
		return after == nil || role.mayLoseAccess(after.(*Role))
	} else if before == nil || after == nil {
		return false
	}
	table, isTable := before.(*Table)
	return before.GetHeader().losesPrivilege(after.GetHeader()) || isTable && table.mayHideRows(after.(*Table))
}

// mayLoseAccess ignores only added members, and the comment.
func (r *Role) mayLoseAccess(after *Role) bool {
	attributes := r.RoleAttributes
	attributes.Members = after.Members
	return r.Name != after.Name || !reflect.DeepEqual(attributes, after.RoleAttributes) || slices.ContainsFunc(r.Members, func(member Membership) bool {
		return !slices.Contains(after.Members, member)
	})
}

func (h *Header) losesPrivilege(after *Header) bool {
	return h.GetOwner() != after.GetOwner() || slices.ContainsFunc(slices.Concat(h.ACLs, after.ACLs), func(stored StoredACL) bool {
		return slices.ContainsFunc(h.GetACL(stored.ACLScope), func(item ACLItem) bool {
			kept := after.GetACL(stored.ACLScope).SumItems(item.Grantee)
			return item.Privileges&^kept.Privileges != 0 || item.GrantOptions&^kept.GrantOptions != 0
		})
	})
}

// mayHideRows includes the options of a view, which select the role and the barrier of its query.
func (t *Table) mayHideRows(after *Table) bool {
	if t.GetOption("security_invoker") != after.GetOption("security_invoker") || t.GetOption("security_barrier") != after.GetOption("security_barrier") {
		return true
	} else if !after.RowSecurity {
		return false
	}
	return !t.RowSecurity || !t.ForcesRowSecurity && after.ForcesRowSecurity || mayHideRowsByPolicy(t.Policies, after.Policies)
}

func mayHideRowsByPolicy(before, after []*Policy) bool {
	isIn := func(policy *Policy, policies []*Policy) bool {
		return slices.ContainsFunc(policies, func(other *Policy) bool { return reflect.DeepEqual(policy, other) })
	}
	return slices.ContainsFunc(before, func(policy *Policy) bool { return !isIn(policy, after) }) ||
		slices.ContainsFunc(after, func(policy *Policy) bool { return policy.Restrictive && !isIn(policy, before) })
}

// LosesReadPrivilege reports whether roleOID has a privilege that a query can need on object, and lacks it in changed. A
// dropped object loses none.
func (c *Catalog) LosesReadPrivilege(changed *Catalog, roleOID OID, object Object) bool {
	after := changed.GetObject(object.GetHeader().OID)
	if after == nil {
		return false
	}
	isLost := func(privilege Privileges) bool {
		// Without a stored ACL, the owner also has the privileges that do not apply to the object.
		return GetACLKind(object).GetPrivileges()&privilege != 0 && c.HasPrivilege(roleOID, object, privilege) && !changed.HasPrivilege(roleOID, after, privilege)
	}
	table, isTable := object.(*Table)
	if !isTable || table.IsType() {
		return slices.ContainsFunc([]Privileges{PrivilegeSelect, PrivilegeUsage, PrivilegeExecute}, isLost)
	}
	return slices.ContainsFunc(table.Columns, func(column Column) bool {
		return c.HasColumnPrivilege(roleOID, table, PrivilegeSelect, column.ID) && !changed.HasColumnPrivilege(roleOID, after.(*Table), PrivilegeSelect, column.ID)
	})
}

// MayLoseRows reports whether a query of roleOID may see fewer rows of table under the policies and view options of changed.
func (c *Catalog) MayLoseRows(changed *Catalog, roleOID OID, table *Table) bool {
	after, access := changed.GetTable(table.OID), Access{RoleOID: roleOID}
	if after == nil {
		return false
	} else if table.Primary == nil {
		return table.GetOwner() != after.GetOwner() || table.mayHideRows(after)
	}
	return changed.EnforcesPolicies(access, after) && (!c.EnforcesPolicies(access, table) ||
		mayHideRowsByPolicy(c.ListPolicies(roleOID, table, "select"), changed.ListPolicies(roleOID, after, "select")))
}

// DiffersOnlyInAccess reports whether changed has only other roles, and other privileges and policies of relations. It then
// describes the stored rows of c too.
func (c *Catalog) DiffersOnlyInAccess(changed *Catalog) bool {
	return !slices.ContainsFunc(Diff(c, changed), func(change Record) bool {
		before, after := c.GetTable(change.OID), changed.GetTable(change.OID)
		if before == nil || after == nil {
			isObject := c.GetObject(change.OID) != nil || changed.GetObject(change.OID) != nil
			return isObject && c.GetRole(change.OID) == nil && changed.GetRole(change.OID) == nil
		}
		expected := *before
		expected.ACLs, expected.Policies, expected.RowSecurity, expected.ForcesRowSecurity = after.ACLs, after.Policies, after.RowSecurity, after.ForcesRowSecurity
		return encodeObject(&expected) != after.record
	})
}
